//! Sets of query ID timestamps.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The most ranges in a [`TimestampSet`]. Each step of the committee's clock can add one.
pub const MAX_TIMESTAMP_RANGES: usize = 8;

/// A set of Unix times in milliseconds, as ascending ranges. It stays small by filling its shortest gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>")]
pub struct TimestampSet(Vec<Range<u64>>);

impl TimestampSet {
    /// The set without any timestamp.
    pub const EMPTY: Self = Self(Vec::new());

    /// Returns the ranges, in ascending order. No two touch.
    pub fn list_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    /// Returns the range that has `timestamp_ms`.
    pub fn find_range(&self, timestamp_ms: u64) -> Option<&Range<u64>> {
        self.0.iter().find(|range| range.contains(&timestamp_ms))
    }

    /// Adds `range`.
    pub fn insert_range(&mut self, mut range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|other| other.end < range.start);
        let end = self.0.partition_point(|other| other.start <= range.end);
        for other in self.0.drain(first..end) {
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        self.0.insert(first, range);
        if self.0.len() > MAX_TIMESTAMP_RANGES
            && let Some(index) =
                (1..self.0.len()).min_by_key(|&index| self.0[index].start - self.0[index - 1].end)
        {
            self.0[index - 1].end = self.0.remove(index).end;
        }
    }

    /// Adds every range of `other`.
    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|range| self.insert_range(range.clone()));
    }

    /// Returns the timestamps that are in both sets.
    pub fn intersect_with(&self, other: &Self) -> Self {
        let overlaps = self.0.iter().flat_map(|first| {
            (other.0.iter()).map(|second| first.start.max(second.start)..first.end.min(second.end))
        });
        Vec::from_iter(overlaps).into()
    }
}

impl From<Vec<Range<u64>>> for TimestampSet {
    fn from(ranges: Vec<Range<u64>>) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert_range(range));
        set
    }
}

impl From<Range<u64>> for TimestampSet {
    fn from(range: Range<u64>) -> Self {
        let mut set = Self::default();
        set.insert_range(range);
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_merge_and_intersect() {
        let set = TimestampSet::from(vec![20..30, 0..5, 5..8, 9..9, 25..40, 50..60]);
        assert_eq!(set.list_ranges(), [0..8, 20..40, 50..60]);
        let overlap = set.intersect_with(&vec![7..21, 40..51].into());
        assert_eq!(overlap.list_ranges(), [7..8, 20..21, 50..51]);
    }

    #[test]
    fn full_set_fills_its_shortest_gap_and_loses_no_timestamp() {
        let starts = [0, 100, 200, 300, 310, 400, 500, 600, 700];
        let set = TimestampSet::from(starts.map(|start| start..start + 1).to_vec());
        assert_eq!(set.list_ranges().len(), MAX_TIMESTAMP_RANGES);
        assert_eq!(set.find_range(305), Some(&(300..311)));
        assert!(starts.iter().all(|&start| set.find_range(start).is_some()));
    }
}
