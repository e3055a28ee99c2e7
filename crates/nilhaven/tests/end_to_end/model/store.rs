//! The contents of one tenant's store, and the rules that the manual gives for them.
//!
//! Nothing here uses or follows the product's code. Change a rule only when its page changes.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use uuid::Uuid;

use super::write::{Content, Decision, LevelChange, Outcome};

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub revision: u64,
    pub content: Content,
    /// The revision of the last write that was not a change of the level.
    pub content_revision: u64,
    /// The [`Store::loss_count`] of that write.
    pub content_loss_count: u32,
    /// The content of revision 1.
    pub original: Content,
    /// The [`Store::loss_count`] when a client wrote the revision, or when it was purged.
    pub loss_count: u32,
}

impl Report {
    /// Returns whether this is a save or an amendment that the purge of `purged` has not seen.
    fn is_renewal_of(&self, purged: &Self) -> bool {
        self.content_loss_count > purged.loss_count
            || self.content_revision > purged.content_revision
            || (self.content_revision == purged.content_revision
                && self.content.expires_at != purged.content.expires_at)
    }

    /// An expiry is either months ahead, or past before the next comparison.
    pub fn has_passed_expiry(&self) -> bool {
        let tomorrow = Timestamp::now() + SignedDuration::from_hours(24);
        self.content.expires_at.is_some_and(|time| time < tomorrow)
    }

    /// No report is within a day of a maximum age, so midnight changes nothing.
    pub fn is_expired(&self, max_age_days: Option<i64>) -> bool {
        let age_days = (Timestamp::now().duration_since(self.content.confirmed_at)).as_hours() / 24;
        self.has_passed_expiry() || max_age_days.is_some_and(|maximum| age_days > maximum)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct IncomingDispute {
    pub device: &'static str,
    pub decision: Option<Decision>,
    /// The reports that named `device` at the decision.
    pub decided_report_ids: BTreeSet<String>,
}

/// The result of a write for one report, outcome or other row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    Changed,
    Duplicate,
    Conflict,
    /// The manual does not say which a save of the amended content gets.
    DuplicateOrConflict,
    Retracted,
    NotFound,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Store {
    /// The number of losses so far.
    pub loss_count: u32,
    pub reports: BTreeMap<String, Report>,
    pub retracted_ids: BTreeSet<String>,
    /// The last state of each report that only a purge has retracted.
    pub purged_reports: BTreeMap<String, Report>,
    pub own_disputes: BTreeSet<String>,
    /// By the disputer's `dispute_id`.
    pub incoming_disputes: BTreeMap<String, IncomingDispute>,
    pub outcomes: BTreeMap<Uuid, Outcome>,
    pub token_names: BTreeSet<String>,
    pub approved_callers: BTreeSet<String>,
    /// The `Nilhaven-Reason` of each write, which identifies its audit entry.
    pub audit_reasons: BTreeSet<String>,
}

/// The writes of docs/api.md, docs/disputes.md and docs/outcomes.md.
impl Store {
    pub fn save_report(&mut self, report_id: &str, content: &Content) -> Receipt {
        if self.retracted_ids.contains(report_id) {
            return Receipt::Retracted;
        }
        let Some(report) = self.reports.get(report_id) else {
            let report = Report {
                revision: 1,
                content_revision: 1,
                content_loss_count: self.loss_count,
                content: content.clone(),
                original: content.clone(),
                loss_count: self.loss_count,
            };
            self.reports.insert(report_id.to_owned(), report);
            return Receipt::Changed;
        };
        match content {
            _ if report.original == *content => Receipt::Duplicate,
            _ if report.content != *content => Receipt::Conflict,
            _ => Receipt::DuplicateOrConflict,
        }
    }

    pub fn amend_report(&mut self, report_id: &str, revision: u64, content: &Content) -> Receipt {
        match self.reports.get_mut(report_id) {
            None if self.retracted_ids.contains(report_id) => Receipt::Retracted,
            None => Receipt::NotFound,
            Some(report) if revision > report.revision => {
                (report.revision, report.content) = (revision, content.clone());
                (report.content_revision, report.loss_count) = (revision, self.loss_count);
                report.content_loss_count = self.loss_count;
                Receipt::Changed
            }
            Some(report) if revision == report.revision && report.content == *content => {
                Receipt::Duplicate
            }
            Some(_) => Receipt::Conflict,
        }
    }

    pub fn change_level(&mut self, change: &LevelChange) -> Receipt {
        let Some(report) = self.reports.get(&change.report_id) else {
            return match self.retracted_ids.contains(&change.report_id) {
                true => Receipt::Retracted,
                false => Receipt::NotFound,
            };
        };
        let content_write = (report.content_revision, report.content_loss_count);
        let mut content = report.content.clone();
        content.level = change.level;
        let receipt = self.amend_report(&change.report_id, change.revision, &content);
        let report = self.reports.get_mut(&change.report_id).unwrap();
        (report.content_revision, report.content_loss_count) = content_write;
        receipt
    }

    pub fn retract_report(&mut self, report_id: &str) -> Receipt {
        self.purged_reports.remove(report_id);
        let is_known = self.reports.remove(report_id).is_some();
        match self.retracted_ids.insert(report_id.to_owned()) {
            true if !is_known => Receipt::NotFound,
            _ => Receipt::Retracted,
        }
    }

    pub fn retract_revision(&mut self, report_id: &str, revision: u64) -> Receipt {
        match self.reports.get(report_id) {
            Some(report) if report.revision != revision => Receipt::Conflict,
            _ => self.retract_report(report_id),
        }
    }

    /// The maximum age purges nothing, and a suspension spares its report.
    pub fn purge_reports(&mut self) {
        for (report_id, report) in self.reports.clone() {
            if report.has_passed_expiry() && self.list_suspended_devices(&report_id).is_empty() {
                self.retract_report(&report_id);
                let loss_count = self.loss_count;
                self.purged_reports.insert(
                    report_id,
                    Report {
                        loss_count,
                        ..report
                    },
                );
            }
        }
    }

    pub fn decide_dispute(&mut self, dispute_id: &str, decision: Decision) -> Receipt {
        let report_ids = self.list_report_ids(self.incoming_disputes[dispute_id].device);
        let dispute = self.incoming_disputes.get_mut(dispute_id).unwrap();
        match Some(decision).cmp(&dispute.decision) {
            std::cmp::Ordering::Less => return Receipt::Conflict,
            std::cmp::Ordering::Equal => return Receipt::Duplicate,
            std::cmp::Ordering::Greater => {}
        }
        dispute.decision = Some(decision);
        dispute.decided_report_ids = report_ids.clone();
        if decision == Decision::Retract {
            for report_id in &report_ids {
                self.retract_report(report_id);
            }
        }
        Receipt::Changed
    }

    pub fn record_outcome(&mut self, query_id: Uuid, outcome: &Outcome) -> Receipt {
        match self.outcomes.get(&query_id) {
            Some(saved) if saved == outcome => Receipt::Duplicate,
            Some(saved) if saved.revision >= outcome.revision => Receipt::Conflict,
            _ => {
                self.outcomes.insert(query_id, outcome.clone());
                Receipt::Changed
            }
        }
    }
}

/// The reads of docs/disputes.md and docs/scoring.md.
impl Store {
    /// Lists the live and expired reports that name `device` as a suspect.
    pub fn list_report_ids(&self, device: &str) -> BTreeSet<String> {
        (self.reports.iter())
            .filter(|(_, report)| report.content.suspects.contains(&device))
            .map(|(report_id, _)| report_id.clone())
            .collect()
    }

    /// Lists the report's suspects for which a dispute has suspended it.
    pub fn list_suspended_devices(&self, report_id: &str) -> Vec<&'static str> {
        let mut devices = self.reports[report_id].content.suspects.clone();
        devices.retain(|device| {
            self.incoming_disputes.values().any(|dispute| {
                (dispute.device, dispute.decision) == (*device, Some(Decision::Suspend))
                    && dispute.decided_report_ids.contains(report_id)
            })
        });
        devices
    }

    pub fn has_live_report(&self, device: &str, max_age_days: Option<i64>) -> bool {
        (self.list_report_ids(device).iter()).any(|id| !self.reports[id].is_expired(max_age_days))
    }

    /// Lists the `level` of each report that counts for `device`.
    pub fn list_own_levels(&self, device: &str, max_age_days: Option<i64>) -> Vec<Option<u8>> {
        (self.list_report_ids(device).iter())
            .filter(|id| !self.reports[*id].is_expired(max_age_days))
            .filter(|id| !self.list_suspended_devices(id).contains(&device))
            .map(|id| self.reports[id].content.level)
            .collect()
    }
}

/// Returns the level of reports with `own_levels`, under the scorer `report_count` with its default thresholds.
pub fn compute_level(own_levels: impl Iterator<Item = Option<u8>> + Clone) -> u8 {
    let scored_level = match own_levels.clone().filter(Option::is_none).count() {
        0 => 0,
        1 => 1,
        2 => 2,
        3 | 4 => 3,
        _ => 4,
    };
    own_levels.flatten().fold(scored_level, u8::max)
}

/// The files of docs/import.md.
impl Store {
    /// Returns what an export of the store has.
    pub fn export_reports(&self) -> Self {
        let mut incoming_disputes = self.incoming_disputes.clone();
        incoming_disputes.retain(|_, dispute| {
            let named_ids = self.list_report_ids(dispute.device);
            (dispute.decided_report_ids).retain(|report_id| named_ids.contains(report_id));
            dispute.decision == Some(Decision::Suspend) && !dispute.decided_report_ids.is_empty()
        });
        Self {
            reports: self.reports.clone(),
            incoming_disputes,
            ..Self::default()
        }
    }

    /// Adds `backup`, as a restore does. It has no approvals, and repeats no decision.
    pub fn merge_backup(&mut self, backup: &Self) {
        for report_id in &backup.retracted_ids {
            let Some(purged) = backup.purged_reports.get(report_id) else {
                self.retract_report(report_id);
                continue;
            };
            if let Some(saved) = self.purged_reports.get_mut(report_id) {
                let loss_count = saved.loss_count.max(purged.loss_count);
                if purged.content_revision > saved.content_revision {
                    *saved = purged.clone();
                }
                saved.loss_count = loss_count;
            } else if !(self.reports.get(report_id))
                .is_some_and(|report| report.is_renewal_of(purged))
                && self.retracted_ids.insert(report_id.clone())
            {
                (self.purged_reports).insert(report_id.clone(), purged.clone());
            }
        }
        for (report_id, backed_up) in &backup.reports {
            if (self.purged_reports.get(report_id))
                .is_some_and(|purged| backed_up.is_renewal_of(purged))
            {
                self.purged_reports.remove(report_id);
                self.retracted_ids.remove(report_id);
            }
            let report = (self.reports.entry(report_id.clone())).or_insert(backed_up.clone());
            let mut earlier = backed_up.clone();
            if earlier.revision > report.revision {
                std::mem::swap(report, &mut earlier);
            }
            // A change of the level does not undo an amendment that a loss has hidden from it.
            if earlier.content_revision > report.content_revision {
                earlier.content.level = report.content.level;
                (report.content, report.content_revision) =
                    (earlier.content, earlier.content_revision);
                report.content_loss_count = earlier.content_loss_count;
            }
        }
        (self.reports).retain(|report_id, _| !self.retracted_ids.contains(report_id));
        for (dispute_id, backed_up) in &backup.incoming_disputes {
            let entry = self.incoming_disputes.entry(dispute_id.clone());
            let dispute = entry.or_insert(backed_up.clone());
            if backed_up.decision > dispute.decision {
                *dispute = backed_up.clone();
            } else if backed_up.decision == dispute.decision {
                (dispute.decided_report_ids).extend(backed_up.decided_report_ids.clone());
            }
        }
        for (query_id, outcome) in &backup.outcomes {
            self.record_outcome(*query_id, outcome);
        }
        self.own_disputes.extend(backup.own_disputes.clone());
        self.token_names.extend(backup.token_names.clone());
        self.audit_reasons.extend(backup.audit_reasons.clone());
    }

    /// Returns whether `backup` has a report, a revision or a retraction that the store lacks.
    pub fn lacks_reports_of(&self, backup: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge_backup(backup);
        for (report_id, report) in &mut merged.reports {
            // The same content from another write is no loss.
            if let Some(own) = self.reports.get(report_id) {
                report.content_revision = own.content_revision;
                report.content_loss_count = own.content_loss_count;
            }
        }
        (&merged.reports, &merged.retracted_ids) != (&self.reports, &self.retracted_ids)
    }
}
