//! The store's time, as lookups and reads use it.

use std::time::Duration;

use nilhaven_time::{TimeRange, TimeReading};
use tokio::time::{Instant, sleep};

use crate::api::store::Store;
use crate::replication::expiry_check::{
    MAX_EXPIRY_LAG_MS, MAX_INITIAL_EXPIRY_LAG_MS, check_expiry, is_valid_throughout, refresh_time,
};
use crate::state::schema::Progress;
use crate::types::report::{ReportRecord, ReportState};

const TIME_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Store {
    /// Makes expiry uncertain while the maximum report age that applies to all reports is not `required_days`.
    /// `None` allows any maximum, and a sweep.
    pub fn require_report_age(&self, required_days: Option<Option<u32>>) {
        let node = &self.inner.node;
        let previous = std::mem::replace(
            &mut *node.expiry_check.required_age_days.write(),
            required_days,
        );
        if previous != required_days
            && let Ok(replica) = node.get_replica()
        {
            check_expiry(node, &replica);
        }
    }

    /// Returns whether this node is up to date, but its store has yet to apply [`Self::require_report_age`].
    pub fn awaits_report_age(&self) -> bool {
        let node = &self.inner.node;
        let lacks_age = |progress: &Progress| !node.expiry_check.has_required_age(progress);
        node.is_up_to_date()
            && (node.get_replica())
                .is_ok_and(|replica| replica.storage.machine.inspect_progress(lacks_age))
    }

    /// Returns whether this node is up to date, but [`Self::is_restore_unfinished`].
    pub fn awaits_restore(&self) -> bool {
        self.inner.node.is_up_to_date() && self.is_restore_unfinished()
    }

    /// Returns the last reading of the time source, advanced to the present.
    pub fn get_time(&self) -> TimeReading {
        self.inner.node.expiry_check.get_time()
    }

    /// Returns the times by which credentials and approvals expire.
    pub fn get_time_range(&self) -> TimeRange {
        self.get_time().get_credential_times()
    }

    /// Reads the time source for [`Self::get_time`]. The store itself reads it only with each
    /// lease, and a holder also answers without one.
    pub fn refresh_time(&self) {
        refresh_time(&self.inner.node);
    }

    /// Returns whether an unscheduled report's expiry is overdue, or its state or level depends on a time that
    /// is in doubt and does not merely lag, or on a maximum report age that the store has not applied. The node then is not ready and answers no lookup, and as leader builds no shard.
    pub fn is_expiry_uncertain(&self) -> bool {
        self.inner.node.expiry_check.is_failing()
    }

    /// Returns whether lookups may count a report that has expired, or has decayed, because the time lags.
    pub fn may_count_expired_reports(&self) -> bool {
        let reading = self.get_time();
        let is_valid = |progress: &Progress| {
            is_valid_throughout(progress, reading.get_possible_times(), MAX_EXPIRY_LAG_MS)
        };
        reading.is_lagging()
            && !(self.inner.node.get_replica())
                .is_ok_and(|replica| replica.storage.machine.inspect_progress(is_valid))
    }

    /// Marks the `records` whose expiry is overdue as expired, since reads are also served before the
    /// leader has caught up. One whose expiry is in doubt keeps its state, after a wait for the time
    /// to become known, as it does just after a start. The caller's runtime needs a timer.
    pub async fn mark_overdue_records(&self, records: &mut [ReportRecord]) {
        let (node, check) = (&self.inner.node, &self.inner.node.expiry_check);
        let deadline = Instant::now() + node.get_request_timeout();
        let age_limit = node
            .get_replica()
            .map(|replica| replica.get_age_limit())
            .unwrap_or_default();
        let is_overdue = |record: &ReportRecord, time_ms: i64| {
            let expires_at_ms = (record.report.as_ref())
                .and_then(|report| age_limit.get_expiry_ms(&report.content));
            record.state == ReportState::Live
                && expires_at_ms
                    .is_some_and(|expiry_ms| expiry_ms <= time_ms - MAX_INITIAL_EXPIRY_LAG_MS)
        };
        loop {
            let reading = node.read_time();
            let exact = (reading.expiry_ms).map(|time_ms| TimeRange::between(time_ms, time_ms));
            let Some(times) = reading.get_blocking_doubt().or(exact) else {
                return;
            };
            for record in records
                .iter_mut()
                .filter(|record| is_overdue(record, times.earliest_ms))
            {
                record.state = ReportState::Expired;
            }
            let is_in_doubt = records
                .iter()
                .any(|record| is_overdue(record, times.latest_ms));
            if !is_in_doubt || check.is_failure_lasting() || Instant::now() >= deadline {
                return;
            }
            sleep(TIME_POLL_INTERVAL).await;
        }
    }
}
