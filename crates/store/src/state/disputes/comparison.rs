//! The differences between the store's disputes and a backup's: what a change adds, and what a loss has removed.

use std::io;

use nilhaven_disputes::NoticeId;

use super::backup::{DisputePart, SavedDispute};
use super::decisions::MatchedDispute;
use super::links::{ReportLink, create_link_id};
use super::rows::{DisputeChange, OwnDispute, Table};
use super::version_4::MatchedDisputeV4;
use crate::state::applied::State;

impl State {
    /// Returns the present state of what `change` has touched. A backup from before it is complete with these entries.
    pub(crate) fn read_changed_disputes(
        &self,
        change: &DisputeChange,
    ) -> io::Result<Vec<SavedDispute>> {
        let read_own = |id: &str| Ok(self.read_own_dispute(id)?.map(SavedDispute::Own));
        let entries: io::Result<Vec<_>> = match change {
            DisputeChange::Open(dispute) => read_own(&dispute.dispute_id).map(|own| vec![own]),
            DisputeChange::Close(counts) => counts.iter().map(|(id, _)| read_own(id)).collect(),
            DisputeChange::Match(ids) | DisputeChange::Freeze(ids, _) => {
                ids.iter().map(|&id| self.read_links(id, &[])).collect()
            }
            DisputeChange::Decide(step) => (self
                .read_links(step.dispute.compute_id(), &step.report_ids))
            .map(|part| vec![part]),
            DisputeChange::Lift(id, report_ids) => {
                self.read_links(*id, report_ids).map(|part| vec![part])
            }
            DisputeChange::Merge(entries) => return Ok(entries.clone()),
            // A restore searches again, and the migration that follows an operation of format 4 is a merge.
            DisputeChange::Receive(_)
            | DisputeChange::Flag(_)
            | DisputeChange::Search { .. }
            | DisputeChange::Delete(_)
            | DisputeChange::ResolveV4(..)
            | DisputeChange::DecideV4 { .. }
            | DisputeChange::RestoreV4(_) => Ok(Vec::new()),
        };
        Ok(entries?.into_iter().flatten().collect())
    }

    /// Returns whether this store has the dispute of `entry`, with its count, and its decision or a later one.
    pub(crate) fn has_dispute(&self, entry: &SavedDispute) -> io::Result<bool> {
        let (NoticeId(id), decision) = match entry {
            SavedDispute::Own(own) => {
                let saved = self.read_own_dispute(&own.dispute_id)?;
                return Ok(saved.is_some_and(|saved| saved.count.is_some() || own.count.is_none()));
            }
            SavedDispute::MatchedV4(dispute, _) => {
                (dispute.receipt.notice.compute_id(), dispute.decision)
            }
            SavedDispute::Matched(part) => (part.dispute.compute_id(), part.dispute.decision),
        };
        // In this order, a concurrent migration cannot hide the row.
        let former: Option<MatchedDisputeV4> =
            self.read_value(&Table::MatchedV4.create_key(&id))?;
        let present: Option<MatchedDispute> = self.read_value(&Table::Matched.create_key(&id))?;
        Ok(former.is_some_and(|saved| saved.decision >= decision)
            || present.is_some_and(|saved| saved.decision >= decision))
    }

    fn read_own_dispute(&self, dispute_id: &str) -> io::Result<Option<OwnDispute>> {
        self.read_value(&Table::Own.create_key(dispute_id.as_bytes()))
    }

    /// Returns the matched dispute `id`, with only `report_ids` of its reports.
    fn read_links(&self, id: NoticeId, report_ids: &[String]) -> io::Result<Option<SavedDispute>> {
        let Some(dispute) = self.read_value::<MatchedDispute>(&Table::Matched.create_key(&id.0))?
        else {
            return Ok(None);
        };
        let mut part = DisputePart {
            service_level: self.read_suspended_level(dispute.token)?,
            dispute,
            receipt: self.read_value(&Table::Receipt.create_key(&id.0))?,
            affected_ids: Vec::new(),
            other_ids: Vec::new(),
        };
        for report_id in report_ids {
            let key = Table::Link.create_key(&create_link_id(part.dispute.token, report_id));
            let link: ReportLink = self.read_value(&key)?.unwrap_or_default();
            match part.dispute.has_affected(id, &link) {
                true => part.affected_ids.push(report_id.clone()),
                false => part.other_ids.push(report_id.clone()),
            }
        }
        Ok(Some(SavedDispute::Matched(part)))
    }
}
