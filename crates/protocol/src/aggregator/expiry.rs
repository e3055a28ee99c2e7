//! Decides when an acceptor deletes values, and so how far its watermark rises.
//!
//! The watermark can never fall, so it passes only IDs that are deleted. The clock drives the
//! *horizon*, which is in memory and falls again when a clock is corrected.
//!
//! A wall clock that is ahead must not shorten the retention period. A bucket is therefore deleted only once
//! the monotonic clock shows its age too: by the time since an earlier horizon, or since its first write.
//!
//! Nor may it move the watermark past the real time, which would stop the committee after the correction. While the
//! store has spare capacity, deletion therefore also waits for the *observed time*, which no jump of a clock advances.

use std::collections::BTreeMap;

use crate::decision_store::DecisionStore;

/// The horizon rises at most this many times as fast as the monotonic clock.
const MAX_HORIZON_SPEED: u64 = 2;
/// How many buckets one step deletes ahead of the observed time, if the store has no spare capacity.
const MAX_EVICTED_BUCKETS: usize = 64;

pub(super) struct Expiry {
    /// No bucket that ends after this time is deleted.
    horizon_ms: Option<u64>,
    /// A horizon that rises only as fast as the monotonic clock, and so never makes up for a downtime.
    verified_horizon_ms: Option<u64>,
    /// When this run first wrote to each bucket. This and the following are on the monotonic clock.
    first_writes_ms: BTreeMap<u64, u64>,
    /// A Unix time that counts as observed, and when it was read: the members', or else this run's first.
    observation_ms: Option<(u64, u64)>,
    started_at_ms: u64,
    advanced_at_ms: u64,
}

impl Expiry {
    pub fn new(now_ms: u64) -> Self {
        Self {
            horizon_ms: None,
            verified_horizon_ms: None,
            first_writes_ms: BTreeMap::new(),
            observation_ms: None,
            started_at_ms: now_ms,
            advanced_at_ms: now_ms,
        }
    }

    /// Records that `buckets` have been written to by `now_ms`.
    pub fn observe_writes(&mut self, buckets: impl IntoIterator<Item = u64>, now_ms: u64) {
        for bucket in buckets {
            self.first_writes_ms.entry(bucket).or_insert(now_ms);
        }
    }

    /// Takes the median of the times that the members have observed. Their `confirm-time` moves it after a real gap.
    pub fn set_members_time(&mut self, unix_ms: u64, now_ms: u64) {
        self.observation_ms = Some((unix_ms, now_ms));
    }

    /// Moves the horizon towards `unix_ms - retention_ms`, and returns the watermark that deletes
    /// the buckets of `store` before it, if there are any.
    pub fn advance_horizon(
        &mut self,
        store: &impl DecisionStore,
        unix_ms: u64,
        retention_ms: u64,
        now_ms: u64,
    ) -> Option<u64> {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.advanced_at_ms, now_ms);
        let (target_ms, watermark_ms) = (
            unix_ms.saturating_sub(retention_ms),
            store.get_marks().watermark_ms,
        );
        let advance = |horizon_ms: Option<u64>, speed: u64| {
            let previous_ms = horizon_ms.or_else(|| find_initial_horizon(store, retention_ms))?;
            Some(
                target_ms.min(
                    previous_ms
                        .max(watermark_ms)
                        .saturating_add(speed * elapsed_ms),
                ),
            )
        };
        let horizon_ms = advance(self.horizon_ms, MAX_HORIZON_SPEED).unwrap_or(target_ms);
        self.horizon_ms = Some(horizon_ms);
        self.verified_horizon_ms = advance(self.verified_horizon_ms, 1);

        self.first_writes_ms = self.first_writes_ms.split_off(&(watermark_ms / 1000));
        let is_recent = |time_ms: u64| now_ms < time_ms + retention_ms;
        let retained_from_ms = if is_recent(self.started_at_ms) {
            0
        } else {
            let mut writes = self.first_writes_ms.iter();
            let recent = writes.find(|(_, written_at_ms)| is_recent(**written_at_ms));
            recent.map_or(u64::MAX, |(bucket, _)| bucket * 1000)
        };
        let (origin_ms, read_at_ms) = *self.observation_ms.get_or_insert((unix_ms, now_ms));
        let end_ms = horizon_ms.min(retained_from_ms.max(self.verified_horizon_ms?));
        // The buckets that only the observed time retains can be many.
        self.first_writes_ms = self.first_writes_ms.split_off(&(end_ms / 1000));

        let observed_ms = origin_ms.saturating_add(now_ms.saturating_sub(read_at_ms));
        let mut end_bucket = observed_ms.saturating_sub(retention_ms) / 1000;
        if end_bucket < end_ms / 1000 && !store.has_spare_capacity() {
            let oldest = store.list_bucket_digests(0, MAX_EVICTED_BUCKETS);
            end_bucket = end_bucket.max(oldest.last()?.bucket + 1);
        }
        let bucket = store.find_last_bucket_before(end_bucket.min(end_ms / 1000))?;
        Some((bucket + 1) * 1000)
    }
}

/// Returns a lower bound of the horizon before a restart, or `None` if `store` has no values.
///
/// The newest bucket is no such bound: its IDs may have their timestamps from a clock that is ahead.
/// Nor is the oldest bucket itself, which may be younger than `retention_ms`.
fn find_initial_horizon(store: &impl DecisionStore, retention_ms: u64) -> Option<u64> {
    let oldest_ms = store.list_bucket_digests(0, 1).first()?.bucket * 1000;
    let watermark_ms = store.get_marks().watermark_ms;
    Some(oldest_ms.saturating_sub(retention_ms).max(watermark_ms))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::decision_store::{Marks, MemoryStore};
    use crate::query::{Fingerprint, QueryKey};
    use crate::value::{Ballot, Basis, Entry, Proposal};

    const NOW_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    fn create_store(timestamps_ms: &[u64]) -> MemoryStore {
        let create_entry = |timestamp_ms| Entry {
            key: QueryKey::create_first_in_bucket(timestamp_ms / 1000),
            fingerprint: Fingerprint([0; 16]),
            masked_sums: Vec::new().into(),
        };
        let proposal = Proposal {
            ballot: Ballot::default(),
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: None,
            }),
            entries: timestamps_ms.iter().map(create_entry).collect(),
        };
        let mut store = MemoryStore::default();
        store.append(&proposal).unwrap();
        store
    }

    /// Advances once per second while the clock runs through `clock_ms`. Returns the highest watermark.
    fn run_clock(
        expiry: &mut Expiry,
        store: &MemoryStore,
        clock_ms: std::ops::Range<u64>,
    ) -> Option<u64> {
        let advance = |unix_ms| {
            let now_ms = expiry.advanced_at_ms + 1000;
            expiry.advance_horizon(store, unix_ms, HOUR_MS, now_ms)
        };
        clock_ms.step_by(1000).filter_map(advance).max()
    }

    #[test]
    fn value_is_deleted_after_the_retention_period() {
        let (mut expiry, store) = (Expiry::new(0), create_store(&[NOW_MS, NOW_MS + 9000]));
        let due_ms = NOW_MS + HOUR_MS + 1000;
        assert_eq!(run_clock(&mut expiry, &store, NOW_MS..due_ms), None);
        assert_eq!(
            run_clock(&mut expiry, &store, due_ms..due_ms + 5000),
            Some(NOW_MS + 1000)
        );
    }

    #[test]
    fn start_with_a_wrong_clock_deletes_nothing_for_half_the_retention_period() {
        let wrong_ms = NOW_MS + 8 * HOUR_MS;
        for store in [create_store(&[]), create_store(&[NOW_MS])] {
            let mut expiry = Expiry::new(0);
            assert_eq!(
                run_clock(&mut expiry, &store, wrong_ms..wrong_ms + HOUR_MS / 2),
                None
            );
            let store = create_store(&[NOW_MS, wrong_ms]);
            assert_eq!(
                run_clock(&mut expiry, &store, NOW_MS + HOUR_MS / 2..NOW_MS + HOUR_MS),
                None
            );
        }
    }

    #[test]
    fn restart_with_a_wrong_clock_ignores_a_value_with_that_timestamp() {
        let wrong_ms = NOW_MS + 2 * HOUR_MS;
        let store = create_store(&[NOW_MS, NOW_MS + 60_000, wrong_ms]);
        let clock_ms = wrong_ms..wrong_ms + HOUR_MS / 2;
        assert_eq!(run_clock(&mut Expiry::new(0), &store, clock_ms), None);
    }

    #[test]
    fn restart_resumes_deletion_at_the_watermark_with_the_speed_limit() {
        let timestamps_ms = (NOW_MS - HOUR_MS..NOW_MS).step_by(1000);
        let wrong_ms = NOW_MS + 2 * HOUR_MS;
        let mut store = create_store(&Vec::from_iter(timestamps_ms.chain([wrong_ms])));
        let watermark_ms = NOW_MS - HOUR_MS;
        let marks = Marks {
            epoch: 0,
            watermark_ms,
        };
        store.write_marks(marks).unwrap();
        for (start_ms, expected_rise_ms) in [(NOW_MS, 9000), (wrong_ms, 10_000)] {
            assert_eq!(
                run_clock(&mut Expiry::new(0), &store, start_ms..start_ms + 10_000),
                Some(watermark_ms + expected_rise_ms)
            );
        }
    }

    #[test]
    fn clock_that_is_ahead_deletes_no_value_within_the_retention_period() {
        let (mut expiry, mut store) = (Expiry::new(0), create_store(&[]));
        let mut timestamps_ms = Vec::new();
        for now_ms in (0..4 * HOUR_MS).step_by(60_000) {
            timestamps_ms.push(NOW_MS + now_ms);
            expiry.observe_writes([(NOW_MS + now_ms) / 1000], now_ms);
            let marks = store.get_marks();
            store = create_store(&timestamps_ms);
            store.write_marks(marks).unwrap();
            let unix_ms = NOW_MS + now_ms + if now_ms > HOUR_MS / 2 { 8 * HOUR_MS } else { 0 };
            if let Some(watermark_ms) = expiry.advance_horizon(&store, unix_ms, HOUR_MS, now_ms) {
                assert!(
                    watermark_ms <= NOW_MS + now_ms - HOUR_MS + 1000,
                    "at {now_ms} ms"
                );
                store
                    .write_marks(Marks {
                        watermark_ms,
                        ..marks
                    })
                    .unwrap();
            }
        }
        assert!(store.get_marks().watermark_ms > NOW_MS + 3 * HOUR_MS - 120_000);
    }

    #[test]
    fn deletion_makes_up_for_a_downtime_and_for_time_without_a_quorum() {
        let mut store = create_store(&[NOW_MS, NOW_MS + 2 * HOUR_MS - 1000]);
        let marks = Marks {
            epoch: 0,
            watermark_ms: NOW_MS,
        };
        store.write_marks(marks).unwrap();
        let watermark_ms =
            Expiry::new(0).advance_horizon(&store, NOW_MS + 5 * HOUR_MS, HOUR_MS, HOUR_MS);
        assert_eq!(watermark_ms, Some(NOW_MS + 2 * HOUR_MS));
    }

    /// Stores an ID each minute for 12 hours, while the clock is 8 hours ahead from the second minute on.
    /// Returns the store, and the real time at the end.
    fn run_long_clock_error(
        expiry: &mut Expiry,
        max_bucket_count: Option<usize>,
    ) -> (MemoryStore, u64) {
        let (mut store, mut timestamps_ms) = (create_store(&[]), Vec::new());
        for now_ms in (0..=12 * HOUR_MS).step_by(60_000) {
            let unix_ms = NOW_MS + now_ms + if now_ms > 0 { 8 * HOUR_MS } else { 0 };
            timestamps_ms.push(unix_ms);
            expiry.observe_writes([unix_ms / 1000], now_ms);
            let mut marks = store.get_marks();
            store = create_store(&timestamps_ms);
            store.max_bucket_count = max_bucket_count;
            store.write_marks(marks).unwrap();
            if let Some(watermark_ms) = expiry.advance_horizon(&store, unix_ms, HOUR_MS, now_ms) {
                marks.watermark_ms = watermark_ms;
                store.write_marks(marks).unwrap();
            }
        }
        (store, NOW_MS + 12 * HOUR_MS)
    }

    #[test]
    fn long_clock_error_keeps_the_watermark_behind_the_real_time() {
        let (store, real_ms) = run_long_clock_error(&mut Expiry::new(0), None);
        assert_eq!(
            store.get_marks().watermark_ms,
            real_ms - HOUR_MS - 60_000 + 1000
        );
    }

    #[test]
    fn store_without_spare_capacity_deletes_only_its_oldest_buckets_beyond_the_observed_time() {
        let (store, _) = run_long_clock_error(&mut Expiry::new(0), Some(300));
        let bucket_count = store.get_bucket_digests().len();
        assert!(
            (300 - MAX_EVICTED_BUCKETS..300).contains(&bucket_count),
            "{bucket_count} buckets"
        );
    }

    #[test]
    #[should_panic(expected = "current IDs are expired")]
    fn known_issue_a_clock_error_beyond_the_capacity_moves_the_watermark_past_the_real_time() {
        let (store, real_ms) = run_long_clock_error(&mut Expiry::new(0), Some(300));
        let watermark_ms = store.get_marks().watermark_ms;
        assert!(watermark_ms <= real_ms, "current IDs are expired");
    }

    #[test]
    fn members_time_limits_deletion_after_a_start_with_a_wrong_clock_until_it_is_confirmed() {
        let wrong_ms = NOW_MS + 8 * HOUR_MS;
        let (mut expiry, store) = (Expiry::new(0), create_store(&[wrong_ms]));
        expiry.set_members_time(NOW_MS, 0);
        let end_ms = wrong_ms + 2 * HOUR_MS;
        assert_eq!(run_clock(&mut expiry, &store, wrong_ms..end_ms), None);
        expiry.set_members_time(end_ms, 2 * HOUR_MS);
        assert_eq!(
            run_clock(&mut expiry, &store, end_ms..end_ms + 1000),
            Some(wrong_ms + 1000)
        );
    }

    #[test]
    fn long_clock_error_stops_the_watermark_at_the_newest_deleted_id() {
        let wrong_ms = NOW_MS + 8 * HOUR_MS;
        let (mut expiry, store) = (Expiry::new(0), create_store(&[NOW_MS, wrong_ms]));
        assert_eq!(run_clock(&mut expiry, &store, NOW_MS..NOW_MS + 1000), None);
        assert_eq!(
            run_clock(&mut expiry, &store, wrong_ms..wrong_ms + 4 * HOUR_MS),
            Some(NOW_MS + 1000)
        );
    }
}
