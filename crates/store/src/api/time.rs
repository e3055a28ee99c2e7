//! The store's time, as lookups and reads use it.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::Duration;

use nilhaven_api::TimeRange;
use tokio::time::{Instant, sleep};

use crate::api::store::Store;
use crate::replication::expiry_check::{
    MAX_INITIAL_EXPIRY_LAG_MS, TimeRangeSource, check_expiry, refresh_time,
};
use crate::state::expiry::timeline::DAY_MS;
use crate::state::schema::Progress;
use crate::types::clock::get_boot_time_ms;
use crate::types::report::{ReportRecord, ReportState};

/// How far a batch's timestamp may be from the store's time, and still select the levels. Clocks that
/// differ by this much count as agreeing, and their holders must select the same day.
const MAX_BATCH_OFFSET_MS: u64 = 30_000;

const TIME_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Store {
    /// Sets the source that says when the clock of [`Self::set_unix_clock`] is unknown or disputed.
    pub fn set_time_range_source(&self, source: TimeRangeSource) {
        *self.inner.node.expiry_check.time_range_source.write() = Some(source);
    }

    /// Sets how far another node's clock may be behind that of [`Self::set_unix_clock`] while the two
    /// agree. The leader expires reports by its own clock, so a follower allows for that much.
    pub fn set_leader_clock_offset(&self, offset_ms: u64) {
        let check = &self.inner.node.expiry_check;
        check.leader_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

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

    /// Returns the time whose levels answer a batch with the timestamp `batch_unix_ms`. That is the
    /// timestamp, so that all members change their levels in the same batch, unless the store's time
    /// contradicts it. An unknown time counts as the earliest possible one, which hides no report.
    pub fn resolve_time(&self, batch_unix_ms: u64) -> u64 {
        select_batch_time(batch_unix_ms, self.inner.node.expiry_check.get_unix_ms())
    }

    /// Returns the range of [`Self::resolve_time`] over all times that the present may have.
    pub fn resolve_time_range(&self, batch_unix_ms: u64) -> RangeInclusive<u64> {
        let Some(offsets_ms) = *self.inner.node.expiry_check.possible_offsets_ms.read() else {
            return 0..=u64::MAX;
        };
        let boot_time_ms = get_boot_time_ms();
        let [earliest_ms, latest_ms] = offsets_ms.map(|offset_ms| {
            select_batch_time(batch_unix_ms, boot_time_ms.saturating_add_signed(offset_ms))
        });
        earliest_ms..=latest_ms
    }

    /// Replaces the result of [`Self::get_time_range`] while `range_ms` is set. No report's state or level depends on it.
    pub fn set_provisional_time_range(&self, range_ms: Option<RangeInclusive<u64>>) {
        let boot_time_ms = get_boot_time_ms();
        let compute_offset = |unix_ms: u64| unix_ms.wrapping_sub(boot_time_ms) as i64;
        *self.inner.node.expiry_check.provisional_offsets_ms.write() =
            range_ms.map(|range_ms| [*range_ms.start(), *range_ms.end()].map(compute_offset));
    }

    /// Returns the times by which credentials and approvals expire, as of the last reading of the time sources.
    pub fn get_time_range(&self) -> TimeRange {
        let check = &self.inner.node.expiry_check;
        let provisional_offsets_ms = *check.provisional_offsets_ms.read();
        convert_offsets(provisional_offsets_ms.or_else(|| *check.possible_offsets_ms.read()))
    }

    /// Returns the UTC day, or `None` while the times that the present may have span several.
    pub fn get_unix_day(&self) -> Option<u32> {
        let range = convert_offsets(*self.inner.node.expiry_check.possible_offsets_ms.read());
        let [first_day, last_day] =
            [range.earliest_ms, range.latest_ms].map(|time_ms| time_ms.div_euclid(DAY_MS));
        (u32::try_from(first_day).ok()).filter(|_| first_day == last_day)
    }

    /// Reads the time sources for [`Self::resolve_time`]. The store itself reads them only with each
    /// lease, and a holder also answers without one.
    pub fn refresh_time(&self) {
        refresh_time(&self.inner.node);
    }

    /// Returns whether an unscheduled report's expiry is overdue, or its state or level depends on a time that
    /// is in doubt, or on a maximum report age that the store has not applied. The node then is not ready and answers no lookup, and as leader builds no shard.
    pub fn is_expiry_uncertain(&self) -> bool {
        self.inner.node.expiry_check.is_failing()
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
        let read_exact_time = || node.get_unix_time_ms().map(|time_ms| time_ms..=time_ms);
        while let Some(time_range) = check.read_time_range().or_else(read_exact_time) {
            for record in records
                .iter_mut()
                .filter(|record| is_overdue(record, *time_range.start()))
            {
                record.state = ReportState::Expired;
            }
            let is_in_doubt = records
                .iter()
                .any(|record| is_overdue(record, *time_range.end()));
            if !is_in_doubt || check.is_failure_lasting() || Instant::now() >= deadline {
                return;
            }
            sleep(TIME_POLL_INTERVAL).await;
        }
    }
}

fn convert_offsets(offsets_ms: Option<[i64; 2]>) -> TimeRange {
    offsets_ms.map_or(TimeRange::UNKNOWN, |offsets_ms| {
        let boot_time_ms = get_boot_time_ms();
        let [earliest_ms, latest_ms] =
            offsets_ms.map(|offset_ms| offset_ms.saturating_add_unsigned(boot_time_ms));
        TimeRange::between(earliest_ms, latest_ms)
    })
}

fn select_batch_time(batch_unix_ms: u64, own_ms: u64) -> u64 {
    match batch_unix_ms.abs_diff(own_ms) {
        ..=MAX_BATCH_OFFSET_MS => batch_unix_ms,
        _ => own_ms,
    }
}
