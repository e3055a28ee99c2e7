//! The times that running members have observed, which aggregators relay to a member at its first start.

use std::collections::BTreeMap;

use crate::time::{MILLISECOND, Micros, SECOND};

/// The uptime from which an aggregator answers without every member's report. A node reports each
/// second while the wall clocks contradict it.
pub(crate) const REPORT_TIMEOUT: Micros = 5 * SECOND;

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

    /// Returns the lower median of the times, each advanced to `now`.
    pub fn compute_median(&self, now: Micros) -> Option<u64> {
        let mut times_ms = Vec::from_iter(self.0.values().filter_map(|&(unix_ms, arrived_at)| {
            Some(unix_ms?.saturating_add(now.saturating_sub(arrived_at) / MILLISECOND))
        }));
        let index = times_ms.len().checked_sub(1)? / 2;
        Some(*times_ms.select_nth_unstable(index).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
