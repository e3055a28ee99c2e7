//! Decides when an acceptor deletes values, and so how far its watermark rises.
//!
//! The watermark can never fall, so it passes only IDs that are deleted. The clock drives the
//! *horizon*, which is in memory and falls again when a clock is corrected.

use crate::decision_store::DecisionStore;

/// The horizon rises at most this many times as fast as the monotonic clock.
const MAX_HORIZON_SPEED: u64 = 2;

#[derive(Default)]
pub(super) struct Expiry {
    /// Buckets that end by this time are deleted.
    horizon_ms: Option<u64>,
}

impl Expiry {
    /// Moves the horizon towards `unix_ms - retention_ms`, and returns the watermark that deletes
    /// the buckets of `store` before it, if there are any.
    pub fn advance_horizon(
        &mut self,
        store: &impl DecisionStore,
        unix_ms: u64,
        retention_ms: u64,
        elapsed_ms: u64,
    ) -> Option<u64> {
        let previous_ms = (self.horizon_ms).or_else(|| find_initial_horizon(store, retention_ms));
        let limit_ms = previous_ms.map_or(u64::MAX, |previous_ms| {
            previous_ms.saturating_add(MAX_HORIZON_SPEED * elapsed_ms)
        });
        let horizon_ms = unix_ms.saturating_sub(retention_ms).min(limit_ms);
        self.horizon_ms = Some(horizon_ms);
        let bucket = store.find_last_bucket_before(horizon_ms / 1000)?;
        Some((bucket + 1) * 1000)
    }
}

/// Returns a lower bound of the horizon before a restart, or `None` if `store` has no values.
///
/// The newest bucket is no such bound: its IDs may have their timestamps from a clock that is ahead.
/// Nor is the oldest bucket itself, which may be younger than `retention_ms`.
fn find_initial_horizon(store: &impl DecisionStore, retention_ms: u64) -> Option<u64> {
    let oldest_ms = store.get_bucket_digests().first()?.bucket * 1000;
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
        let advance = |unix_ms| expiry.advance_horizon(store, unix_ms, HOUR_MS, 1000);
        clock_ms.step_by(1000).filter_map(advance).max()
    }

    #[test]
    fn value_is_deleted_after_the_retention_period() {
        let (mut expiry, store) = (Expiry::default(), create_store(&[NOW_MS, NOW_MS + 9000]));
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
            let mut expiry = Expiry::default();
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
        assert_eq!(run_clock(&mut Expiry::default(), &store, clock_ms), None);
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
        for (start_ms, expected_rise_ms) in [(NOW_MS, 9000), (wrong_ms, 20_000)] {
            assert_eq!(
                run_clock(&mut Expiry::default(), &store, start_ms..start_ms + 10_000),
                Some(watermark_ms + expected_rise_ms)
            );
        }
    }

    #[test]
    fn long_clock_error_stops_the_watermark_at_the_newest_deleted_id() {
        let wrong_ms = NOW_MS + 8 * HOUR_MS;
        let (mut expiry, store) = (Expiry::default(), create_store(&[NOW_MS, wrong_ms]));
        assert_eq!(run_clock(&mut expiry, &store, NOW_MS..NOW_MS + 1000), None);
        assert_eq!(
            run_clock(&mut expiry, &store, wrong_ms..wrong_ms + 4 * HOUR_MS),
            Some(NOW_MS + 1000)
        );
    }
}
