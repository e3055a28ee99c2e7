//! The times that running members have observed, which aggregators relay to a member at its first start
//! and after a reboot.

use std::collections::BTreeMap;

use crate::{MAX_CLOCK_DIFFERENCE_MS, MAX_TIME_LAG_MS};

/// A reading of the local monotonic clock, in microseconds.
type Micros = u64;

/// The uptime from which an aggregator answers without every member's report. A node reports each
/// second while the wall clocks contradict it.
const REPORT_TIMEOUT: Micros = 5_000_000;

/// Each source's last Unix time in milliseconds, if it had one, and the local time of its arrival.
pub struct ReportedTimes<K>(BTreeMap<K, (Option<u64>, Micros)>);

impl<K> Default for ReportedTimes<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> ReportedTimes<K> {
    /// `None` keeps an earlier time, which may be from another node of `source`.
    pub fn record_time(&mut self, source: K, unix_ms: Option<u64>, now: Micros) {
        let entry = self.0.entry(source).or_default();
        if unix_ms.is_some() {
            *entry = (unix_ms, now);
        }
    }

    /// Returns the number of sources that have reported, with or without a time.
    pub fn count_sources(&self) -> usize {
        self.0.len()
    }

    /// Returns the times in ascending order, each advanced to `now`.
    fn list_times(&self, now: Micros) -> Vec<u64> {
        let mut times_ms = Vec::from_iter(self.0.values().filter_map(|&(unix_ms, arrived_at)| {
            Some(unix_ms?.saturating_add(now.saturating_sub(arrived_at) / 1_000))
        }));
        times_ms.sort_unstable();
        times_ms
    }

    /// Returns the lower median of the times.
    pub fn compute_median(&self, now: Micros) -> Option<u64> {
        let times_ms = self.list_times(now);
        Some(times_ms[times_ms.len().checked_sub(1)? / 2])
    }

    /// Returns the latest time that more than half of `source_count` sources have reached.
    pub fn compute_majority_time(&self, source_count: usize, now: Micros) -> Option<u64> {
        self.list_times(now).into_iter().nth_back(source_count / 2)
    }
}

/// An aggregator's answer to a member's report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeReply {
    /// For a first start: the median of the members' observed times, or else of their provisional times, if any.
    Median(Option<u64>),
    /// The latest time that most of the manifest's members have observed.
    Majority(u64),
}

/// One aggregator's record of the members' times.
pub struct TimeRelay<K> {
    observed: ReportedTimes<K>,
    provisional: ReportedTimes<K>,
    started_at: Micros,
}

impl<K: Ord> TimeRelay<K> {
    /// Creates the record of a process that starts at `now`.
    pub fn new(now: Micros) -> Self {
        Self {
            observed: ReportedTimes::default(),
            provisional: ReportedTimes::default(),
            started_at: now,
        }
    }

    /// Records the first reading of wall clocks at a `member` that has no observed time.
    pub fn record_provisional_time(&mut self, member: K, unix_ms: u64, now: Micros) {
        self.provisional.record_time(member, Some(unix_ms), now);
    }

    /// Records the observed time of `member`, or that it has none, and returns the reply if there is one yet.
    pub fn handle_report(
        &mut self,
        (member, unix_ms): (K, Option<u64>),
        (member_count, min_responders): (usize, usize),
        now: Micros,
    ) -> Option<TimeReply> {
        self.observed.record_time(member, unix_ms, now);
        if unix_ms.is_some() {
            let majority_ms = self.observed.compute_majority_time(member_count, now);
            return majority_ms.map(TimeReply::Majority);
        }
        // The absence of any time means a founding only if k members report it: the others may still be starting.
        let (median_ms, source_count) = (self.compute_median(now), self.observed.count_sources());
        let has_evidence = median_ms.is_some() || source_count >= min_responders;
        let has_waited = now.saturating_sub(self.started_at) >= REPORT_TIMEOUT;
        (source_count >= member_count || (has_waited && has_evidence))
            .then(|| TimeReply::Median(median_ms.or(self.provisional.compute_median(now))))
    }

    /// Returns the median of the members' observed times.
    pub fn compute_median(&self, now: Micros) -> Option<u64> {
        self.observed.compute_median(now)
    }
}

/// Returns `median_ms`, a result of [`TimeRelay::compute_median`], if members with that time keep answering
/// although it is behind the committee's clock `unix_ms`.
pub fn find_lagging_time(median_ms: u64, unix_ms: u64) -> Option<u64> {
    let lag_ms = unix_ms.saturating_sub(median_ms);
    (lag_ms > MAX_CLOCK_DIFFERENCE_MS && lag_ms <= MAX_TIME_LAG_MS).then_some(median_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;

    #[test]
    fn first_start_is_answered_only_with_a_time_or_reports_of_k_members() {
        for (reports, uptime, expected) in [
            (&[None][..], 3_600 * SECOND, false),
            (&[None; 3], 3_600 * SECOND, false),
            (&[None; 4], 0, false),
            (&[None; 4], REPORT_TIMEOUT, true),
            (&[Some(1), None], REPORT_TIMEOUT, true),
            (&[None; 6], 0, true),
        ] {
            let (mut relay, mut reply) = (TimeRelay::new(0), None);
            for report in reports.iter().copied().enumerate() {
                reply = relay.handle_report(report, (6, 4), uptime);
            }
            assert_eq!(reply.is_some(), expected, "{reports:?} after {uptime}");
        }
    }

    #[test]
    fn majority_time_needs_more_than_half_of_all_sources() {
        let mut times = ReportedTimes::default();
        let results = [u64::MAX, 9_000, 5_000, 0].map(|unix_ms| {
            times.record_time(unix_ms, Some(unix_ms), 0);
            times.compute_majority_time(4, SECOND)
        });
        assert_eq!(results, [None, None, Some(6_000), Some(6_000)]);
    }

    #[test]
    fn median_advances_and_ignores_outliers_and_sources_without_a_time() {
        let mut times = ReportedTimes::default();
        times.record_time(0, None, 0);
        assert_eq!((times.count_sources(), times.compute_median(0)), (1, None));
        for (source, unix_ms) in [
            (1, Some(0)),
            (2, Some(70_000)),
            (3, Some(u64::MAX)),
            (2, None),
        ] {
            times.record_time(source, unix_ms, SECOND);
        }
        assert_eq!(times.compute_median(3 * SECOND), Some(72_000));
    }
}
