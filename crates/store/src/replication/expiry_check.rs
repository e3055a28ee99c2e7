//! Each node's check that expiry and decay are at the time of the store's clock.

use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_scoring::ScorerSettings;
use nilhaven_time::{TimeRange, TimeReading};
use parking_lot::{Mutex, RwLock};

use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::schema::Progress;
use crate::types::clock::get_boot_time_ms;

/// How long after its expiry time a report may still count on a node that answers lookups.
pub(crate) const MAX_EXPIRY_LAG_MS: i64 = 5_000;

/// The same limit for a node that is to begin answering.
pub(crate) const MAX_INITIAL_EXPIRY_LAG_MS: i64 = 1_500;

/// How long expiry is uncertain before the shards are discarded. It covers the first moments after a
/// start, in which the time is unknown.
const DISCARD_DELAY_MS: u64 = 5_000;

/// Whether the states and levels of a node's reports are right at every time that the present may have.
#[derive(Default)]
pub(crate) struct ExpiryCheck {
    /// The argument of [`crate::Store::require_report_age`].
    pub required_age_days: RwLock<Option<Option<u32>>>,
    /// Serializes the checks, so that none overwrites a result for a later requirement.
    update_lock: Mutex<()>,
    /// The boot time since which the check has failed, or 0.
    failing_since_ms: AtomicU64,
    /// The last reading of the time source, and its boot time.
    last_reading: RwLock<(TimeReading, u64)>,
}

impl ExpiryCheck {
    /// Returns the last reading of the time source, advanced to the present. It does not call the source.
    pub(crate) fn get_time(&self) -> TimeReading {
        let (reading, read_at_ms) = *self.last_reading.read();
        reading.advance_by(get_boot_time_ms().saturating_sub(read_at_ms))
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

/// Reads the time source, and caches the result for lookups.
pub(crate) fn refresh_time(node: &Node) -> TimeReading {
    let reading = node.read_time();
    *node.expiry_check.last_reading.write() = (reading, get_boot_time_ms());
    reading
}

/// Updates the node's [`ExpiryCheck`]. It runs before each lease, because a lookup cannot read the clock.
pub(crate) fn check_expiry(node: &Node, replica: &Replica) {
    let check = &node.expiry_check;
    let reading = refresh_time(node);
    let mut lag_ms = match node.is_ready() {
        true => MAX_EXPIRY_LAG_MS,
        false => MAX_INITIAL_EXPIRY_LAG_MS,
    };
    if !replica.raft.is_leader() {
        // The leader expires reports by its own clock.
        lag_ms += reading.sibling_offset_ms as i64;
    }
    let _guard = check.update_lock.lock();
    let is_certain =
        replica
            .storage
            .machine
            .inspect_progress(|progress| match reading.get_blocking_doubt() {
                _ if !check.has_required_age(progress) => false,
                Some(time_range) => is_valid_throughout(progress, time_range, lag_ms),
                None => reading
                    .expiry_ms
                    .is_none_or(|time_ms| is_valid_at(progress, time_ms, lag_ms)),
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

/// Returns whether the state gives the levels of each of `times`, with the same allowance.
pub(crate) fn is_valid_throughout(progress: &Progress, times: TimeRange, lag_ms: i64) -> bool {
    let (earliest_ms, latest_ms) = (times.earliest_ms, times.latest_ms - lag_ms);
    let is_day_uncertain =
        progress.is_day_outdated(earliest_ms) || progress.is_day_outdated(latest_ms);
    progress.has_expired_through(latest_ms)
        && !progress.is_cursor_ahead_of(earliest_ms)
        && !(has_decay(progress) && is_day_uncertain)
}
