//! The query IDs whose values a committee may have lost, and how each may still be answered.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::timestamp_set::TimestampSet;

/// The most distinct [`Lookup`]s in one [`SuspectIds`].
const MAX_LOOKUPS: usize = 4;

/// Which existing value may answer a suspect ID. It never gets a new one. Stricter lookups sort lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lookup {
    /// Values were lost before this epoch. A value counts only if a quorum has voted for it in one ballot of an
    /// earlier epoch, since an unaware gateway may have had another one chosen afterwards.
    VotedBefore(u32),
    /// A loss is neither shown nor excluded. The value that phase 1 finds counts, so intact disks lose no answer.
    AnyValue,
}

/// Sets of query ID timestamps, by ascending [`Lookup`]. It stays small by merging its strictest sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Lookup, TimestampSet)>")]
pub struct SuspectIds(Vec<(Lookup, TimestampSet)>);

impl SuspectIds {
    /// The set without any ID.
    pub const EMPTY: Self = Self(Vec::new());

    /// Returns whether no ID is suspect.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Restricts the IDs with `timestamps` to `lookup`, unless they have a stricter one.
    pub fn insert_timestamps(&mut self, lookup: Lookup, timestamps: &TimestampSet) {
        if timestamps.list_ranges().is_empty() {
            return;
        }
        match self.0.binary_search_by_key(&lookup, |entry| entry.0) {
            Ok(index) => self.0[index].1.merge(timestamps),
            Err(index) => self.0.insert(index, (lookup, timestamps.clone())),
        }
        if self.0.len() > MAX_LOOKUPS {
            let (_, second) = self.0.remove(1);
            self.0[0].1.merge(&second);
        }
    }

    /// Adds every ID of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (lookup, timestamps) in &other.0 {
            self.insert_timestamps(*lookup, timestamps);
        }
    }

    /// Returns the IDs for which both sets show a loss, each with the less strict lookup.
    pub fn intersect_losses(&self, other: &Self) -> Self {
        let pairs = self.0.iter().flat_map(|first| {
            (other.0.iter())
                .map(|second| (first.0.max(second.0), first.1.intersect_with(&second.1)))
        });
        Vec::from_iter(pairs.filter(|(lookup, _)| *lookup != Lookup::AnyValue)).into()
    }

    /// Lists the ranges that have `timestamp_ms`, with their lookups.
    pub fn find_ranges(&self, timestamp_ms: u64) -> impl Iterator<Item = (Lookup, &Range<u64>)> {
        (self.0.iter())
            .filter_map(move |(lookup, set)| Some((*lookup, set.find_range(timestamp_ms)?)))
    }
}

impl From<Vec<(Lookup, TimestampSet)>> for SuspectIds {
    fn from(entries: Vec<(Lookup, TimestampSet)>) -> Self {
        let mut ids = Self::default();
        ids.merge(&Self(entries));
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::Lookup::{AnyValue, VotedBefore};
    use super::*;

    fn create_ids(entries: &[(Lookup, u64)]) -> SuspectIds {
        let sets = (entries.iter()).map(|&(lookup, end)| (lookup, TimestampSet::from(0..end)));
        Vec::from_iter(sets).into()
    }

    fn find_lookup(ids: &SuspectIds, timestamp_ms: u64) -> Option<Lookup> {
        ids.find_ranges(timestamp_ms).map(|entry| entry.0).min()
    }

    #[test]
    fn full_set_only_makes_lookups_stricter() {
        let entries = Vec::from_iter((1..=9).map(|epoch| (VotedBefore(epoch), 10 * epoch as u64)));
        let ids = create_ids(&entries);
        assert_eq!(ids.0.len(), MAX_LOOKUPS);
        for (lookup, end) in entries {
            assert!(find_lookup(&ids, end - 1).is_some_and(|found| found <= lookup));
        }
        assert_eq!(find_lookup(&ids, 89), Some(VotedBefore(9)));
    }

    #[test]
    fn intersection_has_only_losses_and_the_less_strict_lookup() {
        let first = create_ids(&[(VotedBefore(0), 20), (AnyValue, 90)]);
        let shared = first.intersect_losses(&create_ids(&[(VotedBefore(5), 30), (AnyValue, 90)]));
        assert_eq!(shared, create_ids(&[(VotedBefore(5), 20)]));
    }
}
