//! The disputes in a backup. They are read after its reports, so a restore repeats each decision
//! that the restored reports lack.

use std::io;

use nilhaven_api::Decision;
use nilhaven_disputes::NoticeId;
use serde::{Deserialize, Serialize};

use super::disputes::{MatchedDispute, OwnDispute, Receipt, SharedSuspension, Suspension, Table};
use super::state::State;
use super::transaction::Transaction;
use crate::codec::encode;

/// A page ends with the dispute that reaches this size.
const PAGE_BYTES: usize = 64 << 10;

/// Its encoding is part of the backup format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SavedDispute {
    Own(OwnDispute),
    /// With its receipt, while that exists.
    Matched(MatchedDispute, Option<Receipt>),
}

impl State {
    /// Returns the disputes whose keys follow `after`, and the last one's key.
    pub(crate) fn read_dispute_page(
        &self,
        after: &[u8],
    ) -> io::Result<(Vec<SavedDispute>, Vec<u8>)> {
        let (mut page, mut page_bytes, mut last_key) = (Vec::new(), 0, after.to_vec());
        while page_bytes < PAGE_BYTES
            && let Some((key, dispute)) = self.read_next_dispute(&last_key)?
        {
            (page_bytes, last_key) = (page_bytes + encode(&dispute).len(), key);
            page.push(dispute);
        }
        Ok((page, last_key))
    }

    fn read_next_dispute(&self, after: &[u8]) -> io::Result<Option<(Vec<u8>, SavedDispute)>> {
        let own_id = after.strip_prefix(&Table::Own.create_key(&[])[..]);
        if own_id.is_none() {
            let id = after.get(2..).unwrap_or_default();
            if let Some((id, dispute)) = self
                .list_dispute_rows(Table::Matched, id, 1, |_| true)?
                .pop()
            {
                let receipt = self.read_value(&Table::Receipt.create_key(&id))?;
                return Ok(Some((
                    Table::Matched.create_key(&id),
                    SavedDispute::Matched(dispute, receipt),
                )));
            }
        }
        let row = self
            .list_dispute_rows(Table::Own, own_id.unwrap_or_default(), 1, |_| true)?
            .pop();
        Ok(row.map(|(id, dispute)| (Table::Own.create_key(&id), SavedDispute::Own(dispute))))
    }
}

impl Transaction<'_> {
    /// Of two decisions, the later one stays.
    pub(super) fn restore_dispute(&mut self, dispute: &SavedDispute) -> io::Result<()> {
        match dispute {
            SavedDispute::Own(dispute) => {
                let id = dispute.dispute_id.as_bytes();
                if self.read_row::<OwnDispute>(Table::Own, id)?.is_none() {
                    self.write_row(Table::Own, id, dispute);
                }
                Ok(())
            }
            SavedDispute::Matched(dispute, receipt) => {
                let id = dispute.receipt.notice.compute_id();
                let saved = self.read_row::<Receipt>(Table::Receipt, &id.0)?;
                // A frozen ballot may have been sent.
                if let Some(receipt) = receipt
                    && saved.is_none_or(|saved| saved.ballot.is_none())
                {
                    self.write_row(Table::Receipt, &id.0, receipt);
                }
                self.restore_matched_dispute(id, dispute.clone())
            }
        }
    }

    fn restore_matched_dispute(
        &mut self,
        id: NoticeId,
        mut dispute: MatchedDispute,
    ) -> io::Result<()> {
        let saved = self.read_row::<MatchedDispute>(Table::Matched, &id.0)?;
        for suspension in &dispute.suspensions {
            match dispute.decision {
                Some(Decision::Suspend) => self.restore_suspension(id, suspension)?,
                _ => self.repeat_expiry_change(suspension, suspension.former_expires_at_ms)?,
            }
        }
        let decision = dispute
            .decision
            .max(saved.as_ref().and_then(|saved| saved.decision));
        if let Some(saved) = saved {
            dispute.is_reviewed |= saved.is_reviewed;
            let is_saved_suspended = saved.decision == Some(Decision::Suspend);
            dispute.report_ids.extend(saved.report_ids);
            dispute.report_ids.sort_unstable();
            dispute.report_ids.dedup();
            if dispute.decision != Some(Decision::Suspend) {
                dispute.suspensions.retain(|_| !is_saved_suspended);
            }
            if is_saved_suspended {
                let is_new = |new: &Suspension| {
                    (saved.suspensions.iter()).all(|old| old.report_id != new.report_id)
                };
                dispute.suspensions.retain(is_new);
                dispute.suspensions.extend(saved.suspensions);
                dispute.decision = saved.decision;
            }
        }
        // A retraction is repeated, since the backup may have its reports.
        dispute
            .decision
            .take_if(|decision| *decision == Decision::Retract);
        self.write_row(Table::Matched, &id.0, &dispute);
        match decision {
            // At that time, it does not count as a review.
            Some(decision) => self.decide_dispute(id, decision, i64::MAX).map(drop),
            None => Ok(()),
        }
    }

    fn restore_suspension(&mut self, id: NoticeId, suspension: &Suspension) -> io::Result<()> {
        self.repeat_expiry_change(suspension, Some(suspension.expires_at_ms))?;
        let key = suspension.report_id.as_bytes();
        let mut shared =
            (self.read_row(Table::Suspended, key)?).unwrap_or_else(|| SharedSuspension {
                suspension: suspension.clone(),
                dispute_ids: Vec::new(),
            });
        if !shared.dispute_ids.contains(&id) {
            shared.dispute_ids.push(id);
            self.write_row(Table::Suspended, key, &shared);
        }
        Ok(())
    }

    /// Sets `expires_at_ms` if the report's revision precedes the decision of `suspension`.
    fn repeat_expiry_change(
        &mut self,
        suspension: &Suspension,
        expires_at_ms: Option<i64>,
    ) -> io::Result<()> {
        match self.read_live_or_expired_report(&suspension.report_id)? {
            Some((mut report, state)) if report.content.revision <= suspension.former_revision => {
                report.content.revision = suspension.former_revision;
                self.replace_expiry(&report, state, expires_at_ms)
            }
            _ => Ok(()),
        }
    }
}
