//! The search hashes whose recheck has failed, and when and in which batches they are retried.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use tokio::time::Instant;

use super::MAX_BATCH_SIZE;
use crate::rechecks::MAX_ENTRY_COUNT;

/// A batch that times out or loses its connection is retried in this many parts, so four failures isolate one identifier.
const PART_COUNT: usize = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
struct Retry {
    due_at: Instant,
    /// Below [`MAX_BATCH_SIZE`] exactly if a call with the hash has timed out or lost its connection.
    batch_size: usize,
    /// Grows while that happens to the hash alone.
    delay: Duration,
}

#[derive(Default)]
pub(super) struct FailedRechecks {
    retries: HashMap<u64, Retry>,
    due_order: BTreeSet<(Instant, u64)>,
}

impl FailedRechecks {
    /// Returns whether the service may hang or exit on `hash`, which must then stay out of other batches.
    pub(super) fn is_excluded(&self, hash: u64) -> bool {
        (self.retries.get(&hash)).is_some_and(|retry| retry.batch_size < MAX_BATCH_SIZE)
    }

    /// Returns the batch that has been due for longest, or no hash.
    pub(super) fn select_due_batch(&self, now: Instant) -> BTreeSet<u64> {
        let due_hashes = (self.due_order.range(..=(now, u64::MAX))).map(|&(_, hash)| hash);
        let get_batch_size = |hash: u64| self.retries[&hash].batch_size;
        let batch_size = due_hashes.clone().next().map_or(0, get_batch_size);
        (due_hashes.take(batch_size))
            .take_while(|&hash| get_batch_size(hash) == batch_size)
            .collect()
    }

    /// Records a failed call for `hashes`. `downtime` is for how long it may have blocked the service.
    pub(super) fn record_failure(
        &mut self,
        hashes: &BTreeSet<u64>,
        downtime: Option<Duration>,
        now: Instant,
    ) {
        for &hash in hashes {
            let mut retry = self.remove_hash(hash).unwrap_or(Retry {
                due_at: now,
                batch_size: MAX_BATCH_SIZE,
                delay: Duration::ZERO,
            });
            retry.due_at = now;
            match downtime {
                Some(downtime) if retry.batch_size == 1 => {
                    retry.delay = MAX_RETRY_DELAY.min(2 * retry.delay.max(downtime));
                    retry.due_at += retry.delay;
                }
                Some(_) => retry.batch_size = hashes.len().div_ceil(PART_COUNT),
                None => {}
            }
            self.insert_retry(hash, retry);
        }
    }

    /// Makes the retries of `hashes` due by `now`. Their next failure still doubles the delay.
    pub(super) fn advance_retries(&mut self, hashes: &BTreeSet<u64>, now: Instant) {
        for &hash in hashes {
            if let Some(mut retry) = self.remove_hash(hash) {
                retry.due_at = retry.due_at.min(now);
                self.insert_retry(hash, retry);
            }
        }
    }

    fn insert_retry(&mut self, hash: u64, retry: Retry) {
        if self.retries.len() < MAX_ENTRY_COUNT {
            self.retries.insert(hash, retry);
            self.due_order.insert((retry.due_at, hash));
        }
    }

    pub(super) fn remove_hashes(&mut self, hashes: &BTreeSet<u64>) {
        for &hash in hashes {
            self.remove_hash(hash);
        }
    }

    fn remove_hash(&mut self, hash: u64) -> Option<Retry> {
        let retry = self.retries.remove(&hash)?;
        self.due_order.remove(&(retry.due_at, hash));
        Some(retry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_keeps_doubling_after_an_advanced_retry_of_an_unavailable_service() {
        let (mut failed, now) = (FailedRechecks::default(), Instant::now());
        let (hashes, downtime) = (BTreeSet::from([7]), Duration::from_secs(10));
        failed.record_failure(&hashes, Some(downtime), now);
        failed.record_failure(&hashes, Some(downtime), now);
        assert!(failed.select_due_batch(now).is_empty());
        failed.advance_retries(&hashes, now);
        assert_eq!(failed.select_due_batch(now), hashes);
        failed.record_failure(&hashes, None, now);
        assert_eq!(failed.select_due_batch(now), hashes);
        failed.record_failure(&hashes, Some(downtime), now);
        assert!(failed.select_due_batch(now + 3 * downtime).is_empty());
        assert_eq!(failed.select_due_batch(now + 4 * downtime), hashes);
    }

    #[test]
    fn four_timeouts_isolate_a_hash_whose_delay_then_doubles() {
        const HANGING_HASH: u64 = 500;
        let (mut failed, start) = (FailedRechecks::default(), Instant::now());
        let timeout = Some(Duration::from_secs(10));
        failed.record_failure(&(0..1_000).collect(), timeout, start);
        let mut hanging_calls = Vec::new();
        for age_s in 1..1_500 {
            let now = start + Duration::from_secs(age_s);
            let hashes = failed.select_due_batch(now);
            if hashes.contains(&HANGING_HASH) {
                hanging_calls.push((hashes.len(), age_s));
                failed.record_failure(&hashes, timeout, now);
            } else {
                failed.remove_hashes(&hashes);
            }
        }
        let (sizes, ages_s): (Vec<_>, Vec<_>) = hanging_calls.into_iter().unzip();
        assert_eq!(sizes[..4], [125, 16, 2, 1]);
        let delays_s = Vec::from_iter(ages_s[3..].windows(2).map(|pair| pair[1] - pair[0]));
        assert_eq!(delays_s, [20, 40, 80, 160, 320, 600]);
        assert!((0..1_000).all(|hash| failed.is_excluded(hash) == (hash == HANGING_HASH)));
    }
}
