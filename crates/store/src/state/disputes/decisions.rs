//! Matched disputes and their decisions. A decision is applied in steps of up to
//! [`MAX_DISPUTED_REPORTS`] reports, so that no log entry has unbounded work.

use std::cmp::Ordering;
use std::io;

use nilhaven_api::Decision;
use nilhaven_api::limits::MAX_DISPUTED_REPORTS;
use nilhaven_crypto::Token;
use nilhaven_disputes::NoticeId;
use nilhaven_identifier::NormalizedIdentifier;
use serde::{Deserialize, Serialize};

use super::links::ReportLink;
use super::rows::{DisputeChange, DisputeOutcome, Receipt, Table};
use crate::state::applied::State;
use crate::state::transaction::Transaction;

/// A dispute about a token that this member flagged when it arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchedDispute {
    /// The receipt, without its ballot.
    pub receipt: Receipt,
    /// The disputed token.
    pub token: Token,
    /// The latest decision.
    pub decision: Option<Decision>,
    /// Whether the first decision was within the review period.
    pub(crate) is_reviewed: bool,
    /// While the decision has further steps, the last report ID of the previous one.
    pub(crate) resume_after: Option<String>,
    /// The number of links that it suspends.
    pub(crate) suspension_count: u64,
}

impl MatchedDispute {
    pub(crate) fn new(receipt: &Receipt, token: Token) -> Self {
        Self {
            receipt: Receipt {
                ballot: None,
                ..receipt.clone()
            },
            token,
            decision: None,
            is_reviewed: false,
            resume_after: None,
            suspension_count: 0,
        }
    }

    /// Returns the ID, which is the same at every member.
    pub fn compute_id(&self) -> NoticeId {
        self.receipt.notice.compute_id()
    }

    /// Returns whether the staff have yet to uphold or retract.
    pub fn is_pending(&self) -> bool {
        self.decision < Some(Decision::Uphold)
    }

    /// Returns whether the decision has yet to reach some reports.
    pub(crate) fn is_unfinished(&self) -> bool {
        self.resume_after.is_some() || (!self.is_pending() && self.suspension_count > 0)
    }

    /// Returns whether the decision on this dispute, whose ID is `id`, has suspended or retracted the report of `link`.
    pub(crate) fn has_affected(&self, id: NoticeId, link: &ReportLink) -> bool {
        match self.decision {
            Some(Decision::Suspend) => link.suspending_ids.contains(&id),
            Some(Decision::Retract) => link.retracting_id == Some(id),
            Some(Decision::Uphold) | None => false,
        }
    }
}

/// The reports of a matched dispute. Each list has the first [`MAX_DISPUTED_REPORTS`] IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DisputedReports {
    /// The disputed identifier, while a report has it.
    pub identifier: Option<NormalizedIdentifier>,
    /// After `Suspend` or `Retract`, the reports that it has suspended or retracted; otherwise all that name the identifier.
    pub report_ids: Vec<String>,
    /// The number of those, without a limit.
    pub report_count: u64,
    /// The number of reports in which any dispute suspends the identifier.
    pub suspended_count: u64,
    /// The reports that name the identifier, and that `Suspend` or `Retract` has preceded.
    pub later_report_ids: Vec<String>,
}

/// One step of a decision. It is self-contained, so that a write copy also has its effect in a
/// store that lacks the dispute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DecisionStep {
    pub dispute: MatchedDispute,
    pub decision: Decision,
    pub unix_ms: i64,
    /// Empty in the first step.
    after: String,
    /// Each is checked again when the step is applied.
    pub report_ids: Vec<String>,
    has_more: bool,
}

impl State {
    /// Reads the step of `decision` for the reports after `after`.
    pub(crate) fn read_decision_step(
        &self,
        dispute: MatchedDispute,
        (decision, unix_ms): (Decision, i64),
        after: String,
    ) -> io::Result<DecisionStep> {
        let id = dispute.compute_id();
        let mut report_ids =
            self.list_linked_reports((dispute.token, &after), MAX_DISPUTED_REPORTS + 1, |link| {
                (link.is_named && decision != Decision::Uphold) || link.suspending_ids.contains(&id)
            })?;
        let has_more = report_ids.len() > MAX_DISPUTED_REPORTS;
        report_ids.truncate(MAX_DISPUTED_REPORTS);
        Ok(DecisionStep {
            dispute,
            decision,
            unix_ms,
            after,
            report_ids,
            has_more,
        })
    }

    /// Reads the next step of the decision on `id`, if it has one. No report up to `lifted_through` is
    /// known to have a suspension to lift.
    pub(crate) fn read_next_step(
        &self,
        id: NoticeId,
        lifted_through: &str,
    ) -> io::Result<Option<DisputeChange>> {
        let dispute: Option<MatchedDispute> = self.read_value(&Table::Matched.create_key(&id.0))?;
        let Some(dispute) = dispute.filter(MatchedDispute::is_unfinished) else {
            return Ok(None);
        };
        if let Some((decision, after)) = dispute.decision.zip(dispute.resume_after.clone()) {
            // Only the first step's time can count as a review.
            let step = self.read_decision_step(dispute, (decision, i64::MAX), after)?;
            return Ok(Some(DisputeChange::Decide(step)));
        }
        let start = (dispute.token, lifted_through);
        let report_ids = self.list_linked_reports(start, MAX_DISPUTED_REPORTS, |link| {
            link.suspending_ids.contains(&id)
        })?;
        Ok(Some(DisputeChange::Lift(id, report_ids)))
    }

    pub(crate) fn read_disputed_reports(
        &self,
        dispute: &MatchedDispute,
    ) -> io::Result<DisputedReports> {
        let (id, mut reports) = (dispute.compute_id(), DisputedReports::default());
        self.visit_links(dispute.token, "", |report_id, link| {
            let is_listed = match dispute.decision {
                None | Some(Decision::Uphold) => link.is_named,
                Some(Decision::Suspend) => link.is_named && dispute.has_affected(id, &link),
                Some(Decision::Retract) => dispute.has_affected(id, &link),
            };
            reports.report_count += u64::from(is_listed);
            reports.suspended_count += u64::from(link.is_named && link.is_suspended());
            let list = match is_listed {
                true => &mut reports.report_ids,
                false => &mut reports.later_report_ids,
            };
            if (is_listed || link.is_named) && list.len() < MAX_DISPUTED_REPORTS {
                list.push(report_id.to_owned());
            }
            Ok(true)
        })?;
        reports.identifier = self.find_linked_identifier(dispute.token)?;
        Ok(reports)
    }
}

impl Transaction<'_> {
    /// Returns the stored row of `dispute`, after adding an undecided one if there is none.
    /// `is_new` says that the dispute has just arrived, and does not come from a backup or a write copy.
    pub(crate) fn load_matched_dispute(
        &mut self,
        dispute: &MatchedDispute,
        is_new: bool,
    ) -> io::Result<MatchedDispute> {
        if let Some(saved) = self.read_row(Table::Matched, &dispute.compute_id().0)? {
            return Ok(saved);
        }
        let added = MatchedDispute::new(&dispute.receipt, dispute.token);
        self.add_token_reference(added.token, is_new)?;
        self.write_matched_dispute(&added);
        Ok(added)
    }

    pub(crate) fn write_matched_dispute(&mut self, dispute: &MatchedDispute) {
        let NoticeId(id) = dispute.compute_id();
        self.write_row(Table::Matched, &id, dispute);
        match dispute.is_unfinished() {
            true => self.write_row(Table::Unfinished, &id, &()),
            false => self.delete_row(Table::Unfinished, &id),
        }
    }

    pub(crate) fn delete_matched_dispute(&mut self, id: &[u8]) -> io::Result<()> {
        let dispute = self.read_row::<MatchedDispute>(Table::Matched, id)?;
        if let Some(dispute) = dispute.filter(|row| !row.is_pending() && !row.is_unfinished()) {
            self.delete_row(Table::Matched, id);
            self.remove_token_reference(dispute.token)?;
        }
        Ok(())
    }

    /// Makes `dispute`, whose ID is `id`, suspend its token in `report_id`, or not.
    pub(crate) fn update_suspension(
        &mut self,
        (id, dispute): (NoticeId, &mut MatchedDispute),
        report_id: &str,
        is_suspending: bool,
    ) -> io::Result<()> {
        if self.set_suspension((dispute.token, report_id), id, is_suspending)? {
            let change = if is_suspending { 1 } else { -1 };
            dispute.suspension_count = dispute.suspension_count.saturating_add_signed(change);
        }
        Ok(())
    }

    pub(crate) fn apply_decision_step(
        &mut self,
        step: &DecisionStep,
    ) -> io::Result<DisputeOutcome> {
        let mut dispute = self.load_matched_dispute(&step.dispute, false)?;
        match dispute.decision.cmp(&Some(step.decision)) {
            Ordering::Less => {
                dispute.is_reviewed |= step.unix_ms <= dispute.receipt.get_review_end_ms();
                dispute.decision = Some(step.decision);
            }
            Ordering::Equal if dispute.resume_after.as_ref() == Some(&step.after) => {}
            Ordering::Equal => return Ok(DisputeOutcome::Duplicate),
            Ordering::Greater => return Ok(DisputeOutcome::Conflict),
        }
        let id = dispute.compute_id();
        for report_id in &step.report_ids {
            let is_named = self.refresh_link(dispute.token, report_id)?;
            if is_named && step.decision == Decision::Retract {
                self.retract_linked_report((dispute.token, report_id), id)?;
            }
            let is_suspending = is_named && step.decision == Decision::Suspend;
            self.update_suspension((id, &mut dispute), report_id, is_suspending)?;
        }
        dispute.resume_after = step.report_ids.last().filter(|_| step.has_more).cloned();
        self.write_matched_dispute(&dispute);
        Ok(DisputeOutcome::Decided)
    }

    /// Ends the suspensions of `report_ids` by a dispute that is upheld or retracted. Its steps miss
    /// those of a concurrent `Suspend`, and a restored decision has no steps.
    pub(crate) fn lift_suspensions(
        &mut self,
        id: NoticeId,
        report_ids: &[String],
    ) -> io::Result<()> {
        let dispute = self.read_row::<MatchedDispute>(Table::Matched, &id.0)?;
        if let Some(mut dispute) = dispute.filter(|dispute| !dispute.is_pending()) {
            for report_id in report_ids {
                self.update_suspension((id, &mut dispute), report_id, false)?;
            }
            self.write_matched_dispute(&dispute);
        }
        Ok(())
    }
}
