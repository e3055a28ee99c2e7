//! The times that running members have observed, which aggregators relay to a member at its first start
//! and after a reboot.

use std::collections::BTreeMap;

use nilhaven_manifest::Manifest;

use crate::time::{MILLISECOND, Micros, SECOND};

/// The uptime from which an aggregator answers without every member's report. A node reports each
/// second while the wall clocks contradict it.
const REPORT_TIMEOUT: Micros = 5 * SECOND;

/// Each source's last Unix time in milliseconds, if it had one, and the local time of its arrival.
pub(crate) struct ObservedTimes<K>(BTreeMap<K, (Option<u64>, Micros)>);

impl<K> Default for ObservedTimes<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> ObservedTimes<K> {
    /// `None` keeps an earlier time, which may be from another node of `source`.
    pub fn record_time(&mut self, source: K, unix_ms: Option<u64>, now: Micros) {
        let entry = self.0.entry(source).or_default();
        if unix_ms.is_some() {
            *entry = (unix_ms, now);
        }
    }

    pub fn count_sources(&self) -> usize {
        self.0.len()
    }

    /// Returns the times in ascending order, each advanced to `now`.
    fn list_times(&self, now: Micros) -> Vec<u64> {
        let mut times_ms = Vec::from_iter(self.0.values().filter_map(|&(unix_ms, arrived_at)| {
            Some(unix_ms?.saturating_add(now.saturating_sub(arrived_at) / MILLISECOND))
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

    /// Returns whether an aggregator with `uptime` has enough reports for a member's first start. The absence
    /// of any time means a founding only if k members report it: the others may still be starting.
    pub fn can_answer_first_start(&self, manifest: &Manifest, uptime: Micros) -> bool {
        let has_evidence = self.0.values().any(|(unix_ms, _)| unix_ms.is_some())
            || self.count_sources() >= manifest.min_responders.into();
        self.count_sources() >= manifest.members.len() || (uptime >= REPORT_TIMEOUT && has_evidence)
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn first_start_is_answered_only_with_a_time_or_reports_of_k_members() {
        let mut manifest = generate_consortium(6, 3, 2, 2, &mut StdRng::seed_from_u64(1)).manifest;
        manifest.min_responders = 4;
        for (reports, uptime, expected) in [
            (&[None][..], 3_600 * SECOND, false),
            (&[None; 3], 3_600 * SECOND, false),
            (&[None; 4], 0, false),
            (&[None; 4], REPORT_TIMEOUT, true),
            (&[None, Some(1)], REPORT_TIMEOUT, true),
            (&[None; 6], 0, true),
        ] {
            let mut times = ObservedTimes::default();
            for (source, &unix_ms) in reports.iter().enumerate() {
                times.record_time(source, unix_ms, 0);
            }
            let can_answer = times.can_answer_first_start(&manifest, uptime);
            assert_eq!(can_answer, expected, "{reports:?} after {uptime}");
        }
    }

    #[test]
    fn majority_time_needs_more_than_half_of_all_sources() {
        let mut times = ObservedTimes::default();
        let results = [u64::MAX, 9_000, 5_000, 0].map(|unix_ms| {
            times.record_time(unix_ms, Some(unix_ms), 0);
            times.compute_majority_time(4, SECOND)
        });
        assert_eq!(results, [None, None, Some(6_000), Some(6_000)]);
    }

    #[test]
    fn median_advances_and_ignores_outliers_and_sources_without_a_time() {
        let mut times = ObservedTimes::default();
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
