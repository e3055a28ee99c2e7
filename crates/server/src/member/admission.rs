//! What HTTP threads know of the state machine without its lock, so that a refusal never waits for a step.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU16, AtomicU64};

use nilhaven_protocol::member::MemberNode;
use nilhaven_protocol::time::{MILLISECOND, Micros, Now};
use nilhaven_protocol::timing::{MAX_SLACK, REFRESH_INTERVAL};

const NANOSECONDS_PER_MICROSECOND: u64 = 1_000;
/// How far the filter's rate exceeds the congestion controller's. The controller thus still refuses some
/// queries, which tells it that the overload lasts.
const RATE_FACTOR: f64 = 1.125;
/// The queries that may pass at once, beyond those of [`MAX_SLACK`]. It covers the controller's own burst.
const BURST_COUNT: u64 = 4;

/// Refuses most of the queries that the congestion controller would, by the generic cell rate algorithm.
/// A refusal writes no shared memory.
#[derive(Default)]
pub struct AdmissionFilter {
    /// The mean time between two queries that pass, or 0 without a limit.
    interval_ns: AtomicU64,
    /// When the next query would arrive at exactly that rate.
    expected_at_ns: AtomicU64,
    min_responders: AtomicU16,
    /// The committee's clock less the monotonic one, modulo 2^64.
    clock_offset_ms: AtomicU64,
    /// Until when these copies are used.
    valid_until: AtomicU64,
}

impl AdmissionFilter {
    /// Copies the current values of `state`.
    pub fn copy_state(&self, state: &MemberNode, now: Now) {
        let manifest = &state.get_versions().get_newest().manifest;
        self.min_responders.store(manifest.min_responders, Relaxed);
        let unix_ms = state.get_committee_unix_ms(now);
        self.clock_offset_ms
            .store(unix_ms.wrapping_sub(now.monotonic / MILLISECOND), Relaxed);
        self.set_rate_limit(state.get_load().rate_limit, now.monotonic);
    }

    fn set_rate_limit(&self, rate_limit: Option<f64>, now: Micros) {
        let interval_ns = rate_limit.map_or(0, |rate| (1e9 / (RATE_FACTOR * rate)) as u64);
        self.interval_ns.store(interval_ns, Relaxed);
        self.valid_until.store(now + REFRESH_INTERVAL, Release);
    }

    /// Returns whether a query that arrives at `now` goes on to the state machine.
    pub fn pass_query(&self, now: Micros) -> bool {
        let interval_ns = self.interval_ns.load(Relaxed);
        if interval_ns == 0 || now >= self.valid_until.load(Acquire) {
            return true;
        }
        let now_ns = now * NANOSECONDS_PER_MICROSECOND;
        let tolerance_ns = MAX_SLACK * NANOSECONDS_PER_MICROSECOND + BURST_COUNT * interval_ns;
        let advance = |expected_at_ns: u64| {
            (expected_at_ns <= now_ns + tolerance_ns)
                .then(|| expected_at_ns.max(now_ns) + interval_ns)
        };
        (self.expected_at_ns.fetch_update(Relaxed, Relaxed, advance)).is_ok()
    }

    /// Returns k as of the last query that the state machine took.
    pub fn get_min_responders(&self) -> u16 {
        self.min_responders.load(Relaxed)
    }

    /// Returns the committee's clock, if a query has recently reached the state machine.
    pub fn get_committee_unix_ms(&self, now: Micros) -> Option<u64> {
        (now < self.valid_until.load(Acquire))
            .then(|| (now / MILLISECOND).wrapping_add(self.clock_offset_ms.load(Relaxed)))
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_protocol::time::SECOND;

    use super::*;

    /// Offers 80,000 queries within a second from `start`, and returns how many pass.
    fn count_passed_queries(
        filter: &AdmissionFilter,
        rate_limit: Option<f64>,
        start: Micros,
    ) -> usize {
        let times = (0..80_000).map(|index| start + index * SECOND / 80_000);
        let passed = times.filter(|&now| filter.pass_query(now));
        passed
            .inspect(|&now| filter.set_rate_limit(rate_limit, now))
            .count()
    }

    #[test]
    fn slightly_more_than_the_limit_passes_and_everything_once_it_is_lifted() {
        let filter = AdmissionFilter::default();
        assert_eq!(count_passed_queries(&filter, None, 0), 80_000);
        let passed_count = count_passed_queries(&filter, Some(10_000.0), SECOND);
        assert!((11_250..11_600).contains(&passed_count), "{passed_count}");
        assert!(count_passed_queries(&filter, None, 2 * SECOND) > 79_990);
    }

    #[test]
    fn old_copies_are_not_used() {
        let filter = AdmissionFilter::default();
        filter.set_rate_limit(Some(1.0), 0);
        while filter.pass_query(0) {}
        assert!(filter.get_committee_unix_ms(0).is_some());
        assert!(filter.pass_query(REFRESH_INTERVAL));
        assert_eq!(filter.get_committee_unix_ms(REFRESH_INTERVAL), None);
    }
}
