//! Each node's check that expiry and decay are at the time of the store's clock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use nilhaven_scoring::ScorerSettings;
use parking_lot::{Mutex, RwLock};

use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::schema::Progress;
use crate::types::clock::get_boot_time_ms;

/// How long after its expiry time a report may still count on a node that answers lookups.
const MAX_EXPIRY_LAG_MS: i64 = 5_000;

/// The same limit for a node that is to begin answering.
pub(crate) const MAX_INITIAL_EXPIRY_LAG_MS: i64 = 1_500;

/// How long expiry is uncertain before the shards are discarded. It covers the first moments after a
/// start, in which the time is unknown.
const DISCARD_DELAY_MS: u64 = 5_000;

/// Returns the Unix times in milliseconds that the present may have, or `None` if the store's
/// clock is beyond doubt.
pub type TimeRangeSource = Arc<dyn Fn() -> Option<RangeInclusive<i64>> + Send + Sync>;

/// Whether the states and levels of a node's reports are right at every time that the present may have.
#[derive(Default)]
pub(crate) struct ExpiryCheck {
    pub time_range_source: RwLock<Option<TimeRangeSource>>,
    /// How far the leader's clock may be behind this node's, although both are right.
    pub leader_offset_ms: AtomicU64,
    /// The argument of [`crate::Store::require_report_age`].
    pub required_age_days: RwLock<Option<Option<u32>>>,
    /// Serializes the checks, so that none overwrites a result for a later requirement.
    update_lock: Mutex<()>,
    /// The boot time since which the check has failed, or 0.
    failing_since_ms: AtomicU64,
    /// The store's Unix time, or else the earliest possible one, minus the boot time. 0 before the first check.
    time_offset_ms: AtomicI64,
    /// The earliest and the latest possible Unix time, minus the boot time. `None` before the first reading.
    pub possible_offsets_ms: RwLock<Option<[i64; 2]>>,
    /// The same for the argument of [`crate::Store::set_provisional_time_range`].
    pub provisional_offsets_ms: RwLock<Option<[i64; 2]>>,
}

impl ExpiryCheck {
    pub(crate) fn read_time_range(&self) -> Option<RangeInclusive<i64>> {
        let source = self.time_range_source.read().clone();
        source.and_then(|read| read())
    }

    /// Returns the store's time, or else the earliest possible one, without a lock.
    pub(crate) fn get_unix_ms(&self) -> u64 {
        get_boot_time_ms().saturating_add_signed(self.time_offset_ms.load(Ordering::Relaxed))
    }

    pub(crate) fn has_required_age(&self, progress: &Progress) -> bool {
        (self.required_age_days.read())
            .is_none_or(|days| progress.age_limit.get_applied_days() == Some(days))
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.failing_since_ms.load(Ordering::Acquire) != 0
    }

    /// While this is true, the member must have no standby shards.
    pub(crate) fn is_failure_lasting(&self) -> bool {
        let since_ms = self.failing_since_ms.load(Ordering::Acquire);
        since_ms != 0 && get_boot_time_ms().saturating_sub(since_ms) >= DISCARD_DELAY_MS
    }

    /// Makes a current failure count as lasting.
    pub(crate) fn skip_discard_delay(&self) {
        let since_ms = get_boot_time_ms().saturating_sub(DISCARD_DELAY_MS).max(1);
        self.failing_since_ms.fetch_min(since_ms, Ordering::AcqRel);
    }
}

/// Returns the readings of the [`TimeRangeSource`] and the store's clock, and caches them for lookups.
pub(crate) fn refresh_time(node: &Node) -> (Option<RangeInclusive<i64>>, Option<i64>) {
    let check = &node.expiry_check;
    let (time_range, time_ms) = (check.read_time_range(), node.get_unix_time_ms());
    let bounds_ms = (time_range.as_ref()).map(|range| [*range.start(), *range.end()]);
    if let Some(bounds_ms) = bounds_ms.or(time_ms.map(|time_ms| [time_ms; 2])) {
        let boot_time_ms = get_boot_time_ms();
        let compute_offset = |unix_ms: i64| unix_ms.saturating_sub_unsigned(boot_time_ms);
        let offset_ms = compute_offset(time_ms.unwrap_or(bounds_ms[0]));
        check.time_offset_ms.store(offset_ms, Ordering::Relaxed);
        *check.possible_offsets_ms.write() = Some(bounds_ms.map(compute_offset));
    }
    (time_range, time_ms)
}

/// Updates the node's [`ExpiryCheck`]. It runs before each lease, because a lookup cannot read the clock.
pub(crate) fn check_expiry(node: &Node, replica: &Replica) {
    let check = &node.expiry_check;
    let (time_range, time_ms) = refresh_time(node);
    let mut lag_ms = match node.is_ready() {
        true => MAX_EXPIRY_LAG_MS,
        false => MAX_INITIAL_EXPIRY_LAG_MS,
    };
    if !replica.raft.is_leader() {
        lag_ms += check.leader_offset_ms.load(Ordering::Relaxed) as i64;
    }
    let _guard = check.update_lock.lock();
    let is_certain = replica
        .storage
        .machine
        .inspect_progress(|progress| match time_range {
            _ if !check.has_required_age(progress) => false,
            Some(time_range) => is_valid_throughout(progress, time_range, lag_ms),
            None => time_ms.is_none_or(|time_ms| is_valid_at(progress, time_ms, lag_ms)),
        });
    if is_certain == check.is_failing() {
        let since_ms = if is_certain { 0 } else { get_boot_time_ms() };
        check.failing_since_ms.store(since_ms, Ordering::Release);
    }
}

fn has_decay(progress: &Progress) -> bool {
    progress.live_report_count > 0
        && (progress.scorer.as_ref()).is_some_and(ScorerSettings::depends_on_day)
}

/// Returns whether the state gives the levels of a time at most `lag_ms` before `time_ms`.
pub(crate) fn is_valid_at(progress: &Progress, time_ms: i64, lag_ms: i64) -> bool {
    let is_day_outdated =
        progress.is_day_outdated(time_ms) && progress.is_day_outdated(time_ms - lag_ms);
    progress.has_scheduled_through(time_ms - lag_ms)
        && !progress.is_cursor_ahead_of(time_ms)
        && !(has_decay(progress) && is_day_outdated)
}

fn is_valid_throughout(progress: &Progress, time_range: RangeInclusive<i64>, lag_ms: i64) -> bool {
    let (earliest_ms, latest_ms) = (*time_range.start(), time_range.end() - lag_ms);
    let is_day_uncertain =
        progress.is_day_outdated(earliest_ms) || progress.is_day_outdated(latest_ms);
    progress.has_expired_through(latest_ms)
        && !progress.is_cursor_ahead_of(earliest_ms)
        && !(has_decay(progress) && is_day_uncertain)
}
