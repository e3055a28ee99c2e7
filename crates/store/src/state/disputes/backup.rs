//! The disputes in a backup. A page holds the effects of decisions, and a restore merges those: pages
//! can be restored in any order, repeatedly, and before or after the reports.

use std::io;

use nilhaven_api::Decision;
use nilhaven_api::limits::MAX_DISPUTED_REPORTS;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::decisions::MatchedDispute;
use super::rows::{OwnDispute, Receipt, Table};
use super::version_4::MatchedDisputeV4;
use crate::state::applied::State;
use crate::state::transaction::Transaction;
use crate::types::codec::encode;

/// A page ends with the entry that reaches this size, and a [`DisputePart`] with the report ID that does.
const PAGE_BYTES: usize = 64 << 10;

/// An entry of a page. Its encoding is part of the backup format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SavedDispute {
    Own(OwnDispute),
    /// From release 0.6.0, with its receipt while that exists.
    MatchedV4(MatchedDisputeV4, Option<Receipt>),
    Matched(DisputePart),
}

/// A matched dispute with some of its reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DisputePart {
    pub dispute: MatchedDispute,
    /// With the ballot. `None` once it is deleted.
    pub receipt: Option<Receipt>,
    /// The reports that the decision suspends or has retracted.
    pub affected_ids: Vec<String>,
    /// Further reports that name the token.
    pub other_ids: Vec<String>,
    /// The scoring service's level of the token before its latest suspension, or 0.
    pub service_level: u8,
}

impl SavedDispute {
    /// Returns the reports whose records a merge of this entry can change.
    pub(crate) fn list_changed_reports(&self) -> &[String] {
        match self {
            Self::MatchedV4(dispute, _) => &dispute.report_ids,
            Self::Matched(part) if part.dispute.decision == Some(Decision::Retract) => {
                &part.affected_ids
            }
            Self::Own(_) | Self::Matched(_) => &[],
        }
    }

    pub(crate) fn count_reports(&self) -> usize {
        match self {
            Self::Own(_) => 0,
            Self::MatchedV4(dispute, _) => dispute.report_ids.len(),
            Self::Matched(part) => part.affected_ids.len() + part.other_ids.len(),
        }
    }
}

/// The last entry that a backup has read. The tables are read in this order, since a migration moves
/// disputes from the first to the second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BackupPosition {
    MatchedV4(Vec<u8>),
    Matched(Vec<u8>, Option<PartPosition>),
    Own(Vec<u8>),
}

impl Default for BackupPosition {
    fn default() -> Self {
        Self::MatchedV4(Vec::new())
    }
}

/// The end of a part that is not its dispute's last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartPosition {
    /// If it changes, the earlier parts are outdated, and are read again.
    phase: DecisionPhase,
    last_report_id: String,
}

/// The decision, and whether it has further steps.
type DecisionPhase = (Option<Decision>, bool);

fn get_phase(dispute: &MatchedDispute) -> DecisionPhase {
    (dispute.decision, dispute.resume_after.is_some())
}

impl State {
    /// Returns the entries that follow `position`, and the position after them.
    pub(crate) fn read_dispute_page(
        &self,
        mut position: BackupPosition,
    ) -> io::Result<(Vec<SavedDispute>, BackupPosition)> {
        let (mut page, mut page_bytes, mut report_count) = (Vec::new(), 0, 0);
        while page_bytes < PAGE_BYTES
            && report_count < MAX_DISPUTED_REPORTS
            && let Some((entry, next)) = self.read_next_entry(&position)?
        {
            page_bytes += encode(&entry).len();
            report_count += entry.count_reports();
            position = next;
            page.push(entry);
        }
        Ok((page, position))
    }

    /// Returns the disputes that suspend `report_id`, each with only that report.
    pub(crate) fn read_suspensions(&self, report_id: &str) -> io::Result<Vec<SavedDispute>> {
        let Some(report) = self
            .read_record(report_id)?
            .and_then(|record| record.report)
        else {
            return Ok(Vec::new());
        };
        let mut page = Vec::new();
        for token in self.select_disputed_tokens(&report.tokens) {
            for id in self.read_link(token, report_id)?.suspending_ids {
                let dispute: Option<MatchedDispute> =
                    self.read_value(&Table::Matched.create_key(&id.0))?;
                if let Some(dispute) = dispute.filter(MatchedDispute::is_pending) {
                    page.push(SavedDispute::Matched(DisputePart {
                        service_level: self.read_suspended_level(token)?,
                        dispute,
                        receipt: self.read_value(&Table::Receipt.create_key(&id.0))?,
                        affected_ids: vec![report_id.to_owned()],
                        other_ids: Vec::new(),
                    }));
                }
            }
        }
        Ok(page)
    }

    fn read_next_row<T: DeserializeOwned>(
        &self,
        table: Table,
        after: &[u8],
    ) -> io::Result<Option<(Vec<u8>, T)>> {
        Ok(self.list_dispute_rows(table, after, 1, |_| true)?.pop())
    }

    fn read_next_entry(
        &self,
        position: &BackupPosition,
    ) -> io::Result<Option<(SavedDispute, BackupPosition)>> {
        match position {
            BackupPosition::MatchedV4(after) => {
                match self.read_next_row(Table::MatchedV4, after)? {
                    Some((id, dispute)) => {
                        let receipt = self.read_value(&Table::Receipt.create_key(&id))?;
                        let entry = SavedDispute::MatchedV4(dispute, receipt);
                        Ok(Some((entry, BackupPosition::MatchedV4(id))))
                    }
                    None => self.read_next_entry(&BackupPosition::Matched(Vec::new(), None)),
                }
            }
            BackupPosition::Matched(after, part_position) => {
                let id = match part_position {
                    Some(_) => after.clone(),
                    None => match self.read_next_row::<MatchedDispute>(Table::Matched, after)? {
                        Some((id, _)) => id,
                        None => return self.read_next_entry(&BackupPosition::Own(Vec::new())),
                    },
                };
                match self.read_dispute_part(&id, part_position.as_ref())? {
                    Some((part, next)) => Ok(Some((
                        SavedDispute::Matched(part),
                        BackupPosition::Matched(id, next),
                    ))),
                    None => self.read_next_entry(&BackupPosition::Matched(id, None)),
                }
            }
            BackupPosition::Own(after) => Ok((self.read_next_row(Table::Own, after)?)
                .map(|(id, dispute)| (SavedDispute::Own(dispute), BackupPosition::Own(id)))),
        }
    }

    /// Reads the part of the matched dispute `id` that follows `position`, and the position of the next one.
    pub(crate) fn read_dispute_part(
        &self,
        id: &[u8],
        position: Option<&PartPosition>,
    ) -> io::Result<Option<(DisputePart, Option<PartPosition>)>> {
        let read_dispute = || self.read_value::<MatchedDispute>(&Table::Matched.create_key(id));
        // A dispute has few phases and steps, so this ends.
        while let Some(dispute) = read_dispute()? {
            let (phase, notice_id) = (get_phase(&dispute), dispute.compute_id());
            let position = position.filter(|position| position.phase == phase);
            let after = position.map_or("", |position| &position.last_report_id);
            let (mut affected_ids, mut other_ids) = (Vec::new(), Vec::new());
            let (mut byte_count, mut next) = (0, None);
            self.visit_links(dispute.token, after, |report_id, link| {
                // A restore runs no steps, so it gets the reports that the remaining ones will suspend.
                let awaits_suspension = link.is_named
                    && dispute.decision == Some(Decision::Suspend)
                    && (dispute.resume_after.as_deref()).is_some_and(|last| report_id > last);
                match awaits_suspension || dispute.has_affected(notice_id, &link) {
                    true => affected_ids.push(report_id.to_owned()),
                    false if link.is_named => other_ids.push(report_id.to_owned()),
                    false => return Ok(true),
                }
                byte_count += report_id.len();
                let is_full = byte_count >= PAGE_BYTES
                    || affected_ids.len() + other_ids.len() >= MAX_DISPUTED_REPORTS;
                next = is_full.then(|| PartPosition {
                    phase,
                    last_report_id: report_id.to_owned(),
                });
                Ok(!is_full)
            })?;
            let is_unchanged = |later: MatchedDispute| {
                get_phase(&later) == phase && later.resume_after == dispute.resume_after
            };
            if read_dispute()?.is_some_and(is_unchanged) {
                let part = DisputePart {
                    service_level: self.read_suspended_level(dispute.token)?,
                    dispute,
                    receipt: self.read_value(&Table::Receipt.create_key(id))?,
                    affected_ids,
                    other_ids,
                };
                return Ok(Some((part, next)));
            }
        }
        Ok(None)
    }
}

impl Transaction<'_> {
    pub(crate) fn merge_dispute(&mut self, entry: &SavedDispute) -> io::Result<()> {
        match entry {
            SavedDispute::Own(dispute) => self.merge_own_dispute(dispute),
            SavedDispute::MatchedV4(dispute, receipt) => {
                self.migrate_dispute(dispute.receipt.notice.compute_id())?;
                self.merge_receipt(receipt.as_ref())?;
                self.merge_dispute_v4(dispute, false)
            }
            SavedDispute::Matched(part) => {
                self.migrate_dispute(part.dispute.compute_id())?;
                self.merge_dispute_part(part)
            }
        }
    }

    fn merge_own_dispute(&mut self, dispute: &OwnDispute) -> io::Result<()> {
        let id = dispute.dispute_id.as_bytes();
        let saved = self.read_row::<OwnDispute>(Table::Own, id)?;
        if saved.is_none_or(|saved| saved.offer == dispute.offer && saved.count.is_none()) {
            self.write_row(Table::Own, id, dispute);
        }
        Ok(())
    }

    pub(crate) fn merge_receipt(&mut self, receipt: Option<&Receipt>) -> io::Result<()> {
        if let Some(receipt) = receipt {
            let id = receipt.notice.compute_id();
            let saved = self.read_row::<Receipt>(Table::Receipt, &id.0)?;
            // A frozen ballot may have been sent.
            if saved.is_none_or(|saved| saved.ballot.is_none()) {
                self.write_row(Table::Receipt, &id.0, receipt);
            }
        }
        Ok(())
    }

    /// Of two decisions, the later one stays. It changes only the reports that `part` lists as affected.
    pub(crate) fn merge_dispute_part(&mut self, part: &DisputePart) -> io::Result<()> {
        self.merge_receipt(part.receipt.as_ref())?;
        let (id, restored) = (part.dispute.compute_id(), &part.dispute);
        let mut dispute = self.load_matched_dispute(restored, false)?;
        self.move_dispute(&mut dispute, part)?;
        dispute.is_reviewed |= restored.is_reviewed;
        if restored.receipt.received_at_ms < dispute.receipt.received_at_ms {
            dispute.receipt = restored.receipt.clone();
        }
        let is_newer = restored.decision > dispute.decision;
        self.merge_suspended_level(dispute.token, part.service_level, is_newer)?;
        if is_newer {
            (dispute.decision, dispute.resume_after) = (restored.decision, None);
        }
        for report_id in &part.affected_ids {
            if restored.decision == Some(Decision::Retract) {
                self.retract_linked_report((dispute.token, report_id), id)?;
            } else if dispute.decision == Some(Decision::Suspend) {
                self.update_suspension((id, &mut dispute), report_id, true)?;
            }
        }
        for report_id in part.affected_ids.iter().chain(&part.other_ids) {
            self.refresh_link(dispute.token, report_id)?;
            if !dispute.is_pending() {
                self.update_suspension((id, &mut dispute), report_id, false)?;
            }
        }
        self.write_matched_dispute(&dispute);
        Ok(())
    }
}
