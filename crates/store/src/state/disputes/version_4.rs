//! The matched disputes of data directory format 4, in which a suspension replaced the report's
//! `expires_at_ms`, and their migration. Backups of format 3 have the same rows.
//!
//! No node creates the operations of that format any more. They keep their effect because the nodes of
//! a group are upgraded at different log positions. For the same reason a log entry migrates the rows.

use std::collections::HashMap;
use std::io;

use nilhaven_api::limits::MAX_REVISION;
use nilhaven_api::{Decision, FIRST_REVISION};
use nilhaven_crypto::Token;
use nilhaven_disputes::NoticeId;
use serde::{Deserialize, Serialize};

use super::backup::{DisputePart, SavedDispute};
use super::decisions::MatchedDispute;
use super::rows::{DisputeOutcome, OwnDispute, Receipt, Table};
use crate::state::expiry::cursor::CLOCK_TOLERANCE_MS;
use crate::state::transaction::Transaction;
use crate::types::report::{ReportState, StoredReport};

/// A dispute about a token that this member flags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MatchedDisputeV4 {
    /// The receipt, without its ballot.
    pub receipt: Receipt,
    /// The disputed token.
    pub token: Token,
    /// The reports that flagged it.
    pub report_ids: Vec<String>,
    /// The latest decision.
    pub decision: Option<Decision>,
    /// Whether the first decision was within the review period.
    pub(crate) is_reviewed: bool,
    /// After `Suspend`, those that it takes part in; after another decision, those that it has lifted.
    suspensions: Vec<Suspension>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Suspension {
    pub report_id: String,
    /// The report's revision before the decision. A backup may have read the report that early.
    pub former_revision: u64,
    /// The expiry that the suspension has set. If the report has another one later, that stays.
    pub expires_at_ms: i64,
    pub former_expires_at_ms: Option<i64>,
}

impl Suspension {
    fn has_set_expiry_of(&self, report: &StoredReport) -> bool {
        // A client may have written the time back in whole seconds.
        let time_ms = self.expires_at_ms;
        ([time_ms, time_ms - time_ms.rem_euclid(1000)].map(Some))
            .contains(&report.content.expires_at_ms)
    }
}

/// A report's suspension, which lasts until each of the disputes that asked for it is decided.
#[derive(Serialize, Deserialize)]
struct SharedSuspension {
    pub suspension: Suspension,
    pub dispute_ids: Vec<NoticeId>,
}

/// The migration.
impl Transaction<'_> {
    /// Replaces the row of format 4 of the dispute `id`, if it has one.
    pub(crate) fn migrate_dispute(&mut self, NoticeId(id): NoticeId) -> io::Result<()> {
        if let Some(dispute) = self.read_row::<MatchedDisputeV4>(Table::MatchedV4, &id)? {
            self.delete_row(Table::MatchedV4, &id);
            for suspension in &dispute.suspensions {
                self.delete_row(Table::SuspendedV4, suspension.report_id.as_bytes());
            }
            self.merge_dispute_v4(&dispute, true)?;
        }
        Ok(())
    }

    /// Gives the reports of `dispute` their own expiry back, and merges it as a current dispute.
    /// `is_migration` is whether it is this store's own row.
    pub(crate) fn merge_dispute_v4(
        &mut self,
        dispute: &MatchedDisputeV4,
        is_migration: bool,
    ) -> io::Result<()> {
        let NoticeId(id) = dispute.receipt.notice.compute_id();
        let saved = self.read_row::<MatchedDispute>(Table::Matched, &id)?;
        // Only in a store that has applied the decision does a live report show that an amendment has ended it.
        let has_applied_decision =
            is_migration || saved.is_some_and(|saved| saved.decision == dispute.decision);
        let suspensions: HashMap<_, _> = (dispute.suspensions.iter())
            .map(|suspension| (&suspension.report_id, suspension))
            .collect();
        let mut part = DisputePart {
            dispute: MatchedDispute {
                decision: dispute.decision,
                is_reviewed: dispute.is_reviewed,
                ..MatchedDispute::new(&dispute.receipt, dispute.token)
            },
            receipt: None,
            affected_ids: Vec::new(),
            other_ids: Vec::new(),
            service_level: 0,
        };
        for report_id in &dispute.report_ids {
            let is_affected = match dispute.decision {
                Some(Decision::Suspend) => {
                    let suspension = suspensions.get(report_id).copied();
                    !(has_applied_decision && self.is_counted_again(report_id, suspension)?)
                }
                // The row does not say which reports the decision has spared.
                Some(Decision::Retract) => {
                    (self.read_record(report_id)?).is_some_and(|record| record.is_erased)
                }
                Some(Decision::Uphold) | None => false,
            };
            match is_affected {
                true => part.affected_ids.push(report_id.clone()),
                false => part.other_ids.push(report_id.clone()),
            }
        }
        self.merge_dispute_part(&part)?;
        let is_lifted = dispute.decision != Some(Decision::Suspend);
        (dispute.suspensions.iter())
            .try_for_each(|suspension| self.restore_own_expiry(suspension, is_lifted))
    }

    /// Returns whether the report is live because a client has changed its expiry since `suspension`, or without one.
    fn is_counted_again(
        &self,
        report_id: &str,
        suspension: Option<&Suspension>,
    ) -> io::Result<bool> {
        let Some((report, ReportState::Live)) = self.read_live_or_expired_report(report_id)? else {
            return Ok(false);
        };
        let is_ended = suspension.is_none_or(|suspension| {
            report.content.revision > suspension.former_revision
                && !suspension.has_set_expiry_of(&report)
        });
        // The migration of another dispute may have given the expiry back.
        let migrated = self.read_row::<u64>(Table::MigratedRevision, report_id.as_bytes())?;
        Ok(is_ended && migrated.is_none())
    }

    /// Undoes `suspension` in its report, under the next revision. With `is_lifted`, only a backup that
    /// has read the report before the decision can still have it.
    fn restore_own_expiry(&mut self, suspension: &Suspension, is_lifted: bool) -> io::Result<()> {
        match self.read_live_or_expired_report(&suspension.report_id)? {
            Some((report, state))
                if suspension.has_set_expiry_of(&report)
                    && report.content.expires_at_ms != suspension.former_expires_at_ms
                    && (!is_lifted || report.content.revision <= suspension.former_revision) =>
            {
                let revision = get_next_revision(&report);
                let key = suspension.report_id.as_bytes();
                self.write_row(Table::MigratedRevision, key, &revision);
                self.replace_expiry(&report, state, suspension.former_expires_at_ms)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the save of `report` must replace `saved`, whose revision only the migration has
    /// made: release 0.6.0 may have given the same number to a later amendment. It is true only once.
    pub(crate) fn take_migrated_revision(
        &mut self,
        saved: &StoredReport,
        report: &StoredReport,
    ) -> io::Result<bool> {
        let (key, revision) = (saved.content.report_id.as_bytes(), saved.content.revision);
        let is_replaced = revision > FIRST_REVISION
            && report.content.revision == revision
            && !saved.has_same_content(report)
            && self.read_row(Table::MigratedRevision, key)? == Some(revision);
        if is_replaced {
            self.delete_row(Table::MigratedRevision, key);
        }
        Ok(is_replaced)
    }
}

fn get_next_revision(report: &StoredReport) -> u64 {
    MAX_REVISION.min(report.content.revision + 1)
}

/// The operations.
impl Transaction<'_> {
    pub(crate) fn resolve_dispute_v4(
        &mut self,
        NoticeId(id): NoticeId,
        report_ids: &[String],
    ) -> io::Result<()> {
        let token = self.read_row(Table::Unresolved, &id)?;
        let receipt = self.read_row(Table::Receipt, &id)?;
        (self.pending_rows).insert(Table::Unresolved.create_key(&id), None);
        let is_restored = (self.read_row::<MatchedDisputeV4>(Table::MatchedV4, &id)?).is_some();
        let is_new = !report_ids.is_empty() && !is_restored;
        if let Some((token, receipt)) = token.zip(receipt).filter(|_| is_new) {
            let dispute = MatchedDisputeV4 {
                receipt: Receipt {
                    ballot: None,
                    ..receipt
                },
                token,
                report_ids: report_ids.to_vec(),
                decision: None,
                is_reviewed: false,
                suspensions: Vec::new(),
            };
            self.write_row(Table::MatchedV4, &id, &dispute);
        }
        Ok(())
    }

    pub(crate) fn decide_dispute_v4(
        &mut self,
        NoticeId(id): NoticeId,
        decision: Decision,
        unix_ms: i64,
    ) -> io::Result<DisputeOutcome> {
        let Some(mut dispute) = self.read_row::<MatchedDisputeV4>(Table::MatchedV4, &id)? else {
            return Ok(DisputeOutcome::NotFound);
        };
        match dispute.decision.cmp(&Some(decision)) {
            std::cmp::Ordering::Less => {}
            std::cmp::Ordering::Equal => return Ok(DisputeOutcome::Duplicate),
            std::cmp::Ordering::Greater => return Ok(DisputeOutcome::Conflict),
        }
        let mut ended_suspensions = Vec::new();
        for suspension in std::mem::take(&mut dispute.suspensions) {
            ended_suspensions.extend(self.leave_suspension(NoticeId(id), &suspension.report_id)?);
        }
        match decision {
            Decision::Suspend => {
                let reports = self.list_disputed_reports(&dispute)?;
                let is_unconfirmed = |(report, state): &(StoredReport, ReportState)| {
                    *state == ReportState::Live && report.content.confirmed_at_ms >= unix_ms
                };
                if reports.iter().any(is_unconfirmed) {
                    return Ok(DisputeOutcome::FutureConfirmation);
                }
                for (report, state) in reports {
                    let suspension = self.suspend_report(NoticeId(id), &report, state, unix_ms)?;
                    dispute.suspensions.extend(suspension);
                }
            }
            Decision::Uphold => {}
            Decision::Retract => {
                for (report, _) in self.list_disputed_reports(&dispute)? {
                    self.retract_report(&report.content.report_id)?;
                }
            }
        }
        // A retraction spares the reports that no longer name the token, so it lifts theirs too.
        for suspension in ended_suspensions {
            (dispute.suspensions).extend(self.lift_suspension(suspension)?);
        }
        dispute.is_reviewed |= unix_ms <= dispute.receipt.get_review_end_ms();
        dispute.decision = Some(decision);
        self.write_row(Table::MatchedV4, &id, &dispute);
        Ok(DisputeOutcome::Decided)
    }

    /// Returns the reports of `dispute` that still name its token.
    fn list_disputed_reports(
        &self,
        dispute: &MatchedDisputeV4,
    ) -> io::Result<Vec<(StoredReport, ReportState)>> {
        let mut reports = Vec::new();
        for report_id in &dispute.report_ids {
            let report = self.read_live_or_expired_report(report_id)?;
            reports.extend(report.filter(|(report, _)| report.tokens.contains(&dispute.token)));
        }
        Ok(reports)
    }

    fn read_live_or_expired_report(
        &self,
        report_id: &str,
    ) -> io::Result<Option<(StoredReport, ReportState)>> {
        let record = self.read_record(report_id)?;
        Ok(record.and_then(|record| Some((record.report?.into_owned(), record.state))))
    }

    /// Adds `dispute_id` to the suspension of `report`, or starts one unless it has expired otherwise.
    fn suspend_report(
        &mut self,
        dispute_id: NoticeId,
        report: &StoredReport,
        state: ReportState,
        unix_ms: i64,
    ) -> io::Result<Option<Suspension>> {
        let content = &report.content;
        let key = content.report_id.as_bytes();
        let mut shared = match self.read_row::<SharedSuspension>(Table::SuspendedV4, key)? {
            Some(shared) if content.expires_at_ms == Some(shared.suspension.expires_at_ms) => {
                shared
            }
            _ if state != ReportState::Live => return Ok(None),
            _ => {
                // The margin puts the expiry behind the leader's clock too.
                let expires_at_ms = (unix_ms - CLOCK_TOLERANCE_MS).max(content.confirmed_at_ms + 1);
                self.replace_expiry(report, state, Some(expires_at_ms))?;
                SharedSuspension {
                    suspension: Suspension {
                        report_id: content.report_id.clone(),
                        former_revision: content.revision,
                        expires_at_ms,
                        former_expires_at_ms: content.expires_at_ms,
                    },
                    dispute_ids: Vec::new(),
                }
            }
        };
        shared.dispute_ids.push(dispute_id);
        self.write_row(Table::SuspendedV4, key, &shared);
        Ok(Some(shared.suspension))
    }

    /// Removes `dispute_id` from the suspension of `report_id`, and returns that if it was the last.
    fn leave_suspension(
        &mut self,
        dispute_id: NoticeId,
        report_id: &str,
    ) -> io::Result<Option<Suspension>> {
        let key = report_id.as_bytes();
        let Some(mut shared) = self.read_row::<SharedSuspension>(Table::SuspendedV4, key)? else {
            return Ok(None);
        };
        shared.dispute_ids.retain(|id| *id != dispute_id);
        if !shared.dispute_ids.is_empty() {
            self.write_row(Table::SuspendedV4, key, &shared);
            return Ok(None);
        }
        (self.pending_rows).insert(Table::SuspendedV4.create_key(key), None);
        Ok(Some(shared.suspension))
    }

    /// Returns `None` if the report has another expiry by now.
    fn lift_suspension(&mut self, mut suspension: Suspension) -> io::Result<Option<Suspension>> {
        match self.read_live_or_expired_report(&suspension.report_id)? {
            Some((report, state))
                if report.content.expires_at_ms == Some(suspension.expires_at_ms) =>
            {
                self.replace_expiry(&report, state, suspension.former_expires_at_ms)?;
                suspension.former_revision = report.content.revision;
                Ok(Some(suspension))
            }
            _ => Ok(None),
        }
    }

    fn replace_expiry(
        &mut self,
        saved: &StoredReport,
        state: ReportState,
        expires_at_ms: Option<i64>,
    ) -> io::Result<()> {
        let mut amended = saved.clone();
        amended.content.expires_at_ms = expires_at_ms;
        amended.content.revision = get_next_revision(saved);
        let record = self.read_record(&saved.content.report_id)?;
        let history = record.map_or(0, |record| record.history);
        self.replace_report((saved, state), &amended, (history, None))
    }

    fn restore_matched_dispute(
        &mut self,
        id: NoticeId,
        mut dispute: MatchedDisputeV4,
    ) -> io::Result<()> {
        let saved = self.read_row::<MatchedDisputeV4>(Table::MatchedV4, &id.0)?;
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
        self.write_row(Table::MatchedV4, &id.0, &dispute);
        match decision {
            // At that time, it does not count as a review.
            Some(decision) => self.decide_dispute_v4(id, decision, i64::MAX).map(drop),
            None => Ok(()),
        }
    }

    fn restore_suspension(&mut self, id: NoticeId, suspension: &Suspension) -> io::Result<()> {
        self.repeat_expiry_change(suspension, Some(suspension.expires_at_ms))?;
        let key = suspension.report_id.as_bytes();
        let mut shared =
            (self.read_row(Table::SuspendedV4, key)?).unwrap_or_else(|| SharedSuspension {
                suspension: suspension.clone(),
                dispute_ids: Vec::new(),
            });
        if !shared.dispute_ids.contains(&id) {
            shared.dispute_ids.push(id);
            self.write_row(Table::SuspendedV4, key, &shared);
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

    pub(crate) fn restore_dispute_v4(&mut self, entry: &SavedDispute) -> io::Result<()> {
        match entry {
            SavedDispute::Own(dispute) => {
                let id = dispute.dispute_id.as_bytes();
                if self.read_row::<OwnDispute>(Table::Own, id)?.is_none() {
                    self.write_row(Table::Own, id, dispute);
                }
                Ok(())
            }
            SavedDispute::MatchedV4(dispute, receipt) => {
                self.merge_receipt(receipt.as_ref())?;
                self.restore_matched_dispute(dispute.receipt.notice.compute_id(), dispute.clone())
            }
            SavedDispute::Matched(_) => self.merge_dispute(entry),
        }
    }
}
