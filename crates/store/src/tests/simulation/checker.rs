//! Decides whether a response is possible, given what the clients have sent and got.
//!
//! Every object only moves to higher versions. So a response must show a version that some client has sent,
//! and none below an earlier acknowledgement. A write that has failed may take effect at any later time.

use std::collections::{BTreeMap, BTreeSet};

use nilhaven_api::Decision;
use tokio::time::Instant;

use crate::LEASE_DURATION;

pub const ABSENT: u64 = 0;
/// The first revision of a report, a valid token, or an audit entry in the log.
pub const CREATED: u64 = 1;
/// A retracted report, a revoked token or a pruned audit entry.
pub const REMOVED: u64 = u64::MAX;

pub type CheckResult = Result<(), String>;

/// The versions of one object.
#[derive(Clone, Debug, Default)]
pub struct Register {
    sent: BTreeSet<u64>,
    acknowledged: Vec<(Instant, u64)>,
    /// What reads have returned.
    observed: Vec<(Instant, u64)>,
}

fn find_highest_before(events: &[(Instant, u64)], time: Instant) -> u64 {
    let earlier = events.iter().filter(|(event_time, _)| *event_time < time);
    earlier.map(|&(_, version)| version).max().unwrap_or(ABSENT)
}

impl Register {
    pub fn record_request(&mut self, version: u64) {
        self.sent.insert(version);
    }

    pub fn record_acknowledgement(&mut self, version: u64) {
        self.acknowledged.push((Instant::now(), version));
    }

    pub fn was_sent(&self, version: u64) -> bool {
        self.sent.contains(&version)
    }

    /// Returns the highest version that was sent, apart from a removal.
    pub fn get_highest_sent(&self) -> u64 {
        self.sent
            .range(..REMOVED)
            .last()
            .map_or(ABSENT, |&last| last)
    }

    pub fn get_acknowledged_before(&self, time: Instant) -> u64 {
        find_highest_before(&self.acknowledged, time)
    }

    pub fn get_acknowledged(&self) -> u64 {
        let versions = self.acknowledged.iter().map(|&(_, version)| version);
        versions.max().unwrap_or(ABSENT)
    }

    /// Checks that a request which started at `started_at` can have found `version`.
    pub fn check_version(&self, version: u64, started_at: Instant) -> CheckResult {
        let acknowledged = self.get_acknowledged_before(started_at);
        let observed = find_highest_before(&self.observed, started_at);
        if version < acknowledged {
            Err(format!(
                "lost write: version {version} follows the acknowledgement of {acknowledged}"
            ))
        } else if version < observed {
            Err(format!(
                "stale read: version {version} follows a read of {observed}"
            ))
        } else if version != ABSENT && !self.was_sent(version) {
            Err(format!(
                "unsent write: no client can have caused version {version}"
            ))
        } else {
            Ok(())
        }
    }

    pub fn check_read(&mut self, version: u64, started_at: Instant) -> CheckResult {
        self.check_version(version, started_at)?;
        self.observed.push((Instant::now(), version));
        Ok(())
    }

    /// Checks the response to a write, which says that the object durably has `version`.
    pub fn check_write(&mut self, version: u64, started_at: Instant) -> CheckResult {
        self.check_version(version, started_at)?;
        self.record_acknowledgement(version);
        Ok(())
    }
}

/// The expiry time of a report's first revision. An amendment has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Expiry {
    #[default]
    Never,
    /// Every clock has passed it, so a purge applies.
    LongAgo,
    /// It is within the range of the clock jumps, at this Unix time.
    Near(i64),
}

pub fn get_decision_version(decision: Option<Decision>) -> u64 {
    match decision {
        None => ABSENT,
        Some(Decision::Suspend) => SUSPENDED,
        Some(Decision::Uphold) => SUSPENDED + 1,
        Some(Decision::Retract) => SUSPENDED + 2,
    }
}
const SUSPENDED: u64 = 1;

/// One report, which is the only one on its own token, and the only dispute about that token.
#[derive(Clone, Debug, Default)]
pub struct ReportHistory {
    pub expiry: Expiry,
    pub revision: Register,
    /// The revision of the last save or amendment.
    pub content: Register,
    /// The level of each revision that is a change of the level.
    pub levels: BTreeMap<u64, u8>,
    /// Since when it must count. A staged report need not until its commit.
    pub counted_at: Option<Instant>,
    pub is_reported_as_created: bool,
    pub may_be_purged: bool,
    pub decision: Register,
    /// Whether a read has found it after its suspension was acknowledged.
    pub has_outlived_suspension: bool,
}

impl ReportHistory {
    /// A purge spares a report that an amendment has renewed, or that is suspended.
    fn may_be_removed(&self) -> bool {
        let is_suspended =
            self.has_outlived_suspension && self.decision.get_highest_sent() == SUSPENDED;
        self.revision.was_sent(REMOVED)
            || (self.may_be_purged && !is_suspended && self.content.get_acknowledged() <= CREATED)
    }

    /// Returns whether a purge that started at `started_at` and has succeeded must have removed it.
    pub fn must_be_purged(&self, started_at: Instant) -> bool {
        self.expiry == Expiry::LongAgo
            && self.counted_at.is_some_and(|time| time < started_at)
            && self.revision.get_highest_sent() == CREATED
            && !self.decision.was_sent(SUSPENDED)
    }

    /// Checks the revision that a read or, if `is_durable`, a write has found.
    pub fn check_revision(
        &mut self,
        revision: u64,
        started_at: Instant,
        is_durable: bool,
    ) -> CheckResult {
        if revision == REMOVED {
            if !self.may_be_removed() {
                return Err("unsent write: nothing can have retracted the report".to_owned());
            }
            let events = match is_durable {
                true => &mut self.revision.acknowledged,
                false => &mut self.revision.observed,
            };
            events.push((Instant::now(), REMOVED));
            Ok(())
        } else if is_durable {
            self.revision.check_write(revision, started_at)
        } else {
            self.revision.check_read(revision, started_at)
        }
    }

    /// Checks a response that says that the request has created the report.
    pub fn check_creation(&mut self, started_at: Instant) -> CheckResult {
        self.revision.check_version(ABSENT, started_at)?;
        match std::mem::replace(&mut self.is_reported_as_created, true) {
            true => Err("double count: two requests have created the report".to_owned()),
            false => Ok(()),
        }
    }

    fn permits_suspension(&self, is_suspended: bool, acknowledged_before: Instant) -> bool {
        let acknowledged = self.decision.get_acknowledged_before(acknowledged_before);
        match is_suspended {
            true => self.decision.was_sent(SUSPENDED) && acknowledged <= SUSPENDED,
            false => acknowledged != SUSPENDED || self.decision.get_highest_sent() > SUSPENDED,
        }
    }

    pub fn check_suspension(&mut self, is_suspended: bool, started_at: Instant) -> CheckResult {
        self.has_outlived_suspension |=
            self.decision.get_acknowledged_before(started_at) == SUSPENDED;
        (self
            .permits_suspension(is_suspended, started_at)
            .then_some(()))
        .ok_or_else(|| format!("wrong suspension: is_suspended is {is_suspended}"))
    }

    /// Checks a lookup of the report's own token, which reflects every write that is older than a lease.
    pub fn check_level(&self, level: u8) -> CheckResult {
        let due_at = Instant::now() - LEASE_DURATION;
        let due_revision = self.revision.get_acknowledged_before(due_at);
        let is_possible = if level == 0 {
            self.counted_at.is_none_or(|time| time >= due_at)
                || self.may_be_removed()
                || self.permits_suspension(true, due_at)
                || (self.expiry != Expiry::Never
                    && self.content.get_acknowledged_before(due_at) <= CREATED)
        } else {
            let mut revisions = self.revision.sent.range(due_revision..REMOVED);
            self.permits_suspension(false, due_at)
                && revisions.any(|revision| *self.levels.get(revision).unwrap_or(&1) == level)
        };
        (is_possible.then_some(())).ok_or_else(|| format!("wrong lookup: level {level}"))
    }
}

/// Everything that the clients know. Each object's number is its index.
#[derive(Default)]
pub struct Ledger {
    pub reports: Vec<ReportHistory>,
    pub tokens: Vec<Register>,
    pub audit_entries: Vec<Register>,
    pub is_purge_sent: bool,
}

impl Ledger {
    /// In a group of three, two disks can take a write with them that a read has shown, but nobody has acknowledged.
    pub fn forget_reads(&mut self) {
        let reports = self.reports.iter_mut();
        (reports.flat_map(|report| [&mut report.revision, &mut report.content]))
            .chain(&mut self.tokens)
            .chain(&mut self.audit_entries)
            .for_each(|register| register.observed.clear());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    fn get_kind(result: CheckResult) -> Option<String> {
        Some(result.err()?.split(':').next()?.to_owned())
    }

    async fn create_saved_report(expiry: Expiry) -> ReportHistory {
        let mut report = ReportHistory {
            expiry,
            counted_at: Some(Instant::now()),
            ..ReportHistory::default()
        };
        for register in [&mut report.revision, &mut report.content] {
            register.record_request(CREATED);
            register.record_acknowledgement(CREATED);
        }
        sleep(Duration::from_millis(1)).await;
        report
    }

    #[tokio::test(start_paused = true)]
    async fn rejects_lost_stale_and_unsent_versions() {
        let started_at = Instant::now();
        let mut register = create_saved_report(Expiry::Never).await.revision;
        register.record_request(2);
        assert_eq!(register.check_version(ABSENT, started_at), Ok(()));
        assert_eq!(register.check_read(2, Instant::now()), Ok(()));
        sleep(Duration::from_millis(1)).await;
        let kinds =
            [0, 1, 2, 3].map(|version| get_kind(register.check_version(version, Instant::now())));
        let expected = [
            Some("lost write"),
            Some("stale read"),
            None,
            Some("unsent write"),
        ];
        assert_eq!(kinds.each_ref().map(Option::as_deref), expected);
    }

    #[tokio::test(start_paused = true)]
    async fn rejects_lookups_that_miss_revive_or_double_a_report() {
        let mut report = create_saved_report(Expiry::Never).await;
        let list_permitted =
            |report: &ReportHistory| [0, 1, 2].map(|level| report.check_level(level).is_ok());
        assert_eq!(list_permitted(&report), [true, true, false]);
        sleep(LEASE_DURATION).await;
        assert_eq!(list_permitted(&report), [false, true, false]);
        report.decision.record_request(SUSPENDED);
        assert_eq!(list_permitted(&report), [true, true, false]);
        report.decision.record_acknowledgement(SUSPENDED);
        sleep(2 * LEASE_DURATION).await;
        assert_eq!(list_permitted(&report), [true, false, false]);
        report.decision = Register::default();
        report.revision.record_request(REMOVED);
        report.revision.record_acknowledgement(REMOVED);
        sleep(2 * LEASE_DURATION).await;
        assert_eq!(list_permitted(&report), [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn rejects_the_purge_of_a_renewed_report_and_a_second_creation() {
        let started_at = Instant::now();
        let mut report = create_saved_report(Expiry::LongAgo).await;
        report.may_be_purged = true;
        assert_eq!(
            report.check_revision(REMOVED, Instant::now(), false),
            Ok(())
        );
        report.content.record_acknowledgement(2);
        assert!(
            report
                .check_revision(REMOVED, Instant::now(), false)
                .is_err()
        );
        assert_eq!(report.check_creation(started_at), Ok(()));
        assert!(report.check_creation(started_at).is_err());
    }
}
