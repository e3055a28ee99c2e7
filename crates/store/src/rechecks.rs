//! Schedules further calls of the scoring service for identifiers whose reports have changed.
//!
//! The first call follows a report at once, so a service that polls for its cases does not know it
//! yet. Every node keeps the schedule in memory, from the replies that it applies.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// Round `n` is due 2<sup>n</sup> s after the first reply.
const ROUND_COUNT: usize = 10;
pub(crate) const MAX_ENTRY_COUNT: usize = 1 << 16;
/// If more identifiers change, as in an import, a sweep follows this long after the last excess.
const SWEEP_DELAY: Duration = Duration::from_secs(60);
/// How long an identifier stays in the schedule.
pub(crate) const RECHECK_DURATION: Duration = compute_delay(ROUND_COUNT);

const fn compute_delay(round: usize) -> Duration {
    Duration::from_secs(1 << round)
}

#[derive(Default)]
pub(crate) struct RecheckSchedule {
    /// The time of each first reply and its search hash, oldest first.
    entries: VecDeque<(Instant, u64)>,
    /// The index of each round's next entry.
    next_indexes: [usize; ROUND_COUNT],
    sweep_at: Option<Instant>,
}

impl RecheckSchedule {
    pub(crate) fn add_hash(&mut self, hash: u64, now: Instant) {
        while let Some(&(scored_at, _)) = self.entries.front() {
            if now < scored_at + RECHECK_DURATION {
                if self.entries.len() < MAX_ENTRY_COUNT {
                    break;
                }
                self.sweep_at = Some(now + SWEEP_DELAY);
            }
            self.entries.pop_front();
            self.next_indexes = self.next_indexes.map(|index| index.saturating_sub(1));
        }
        self.entries.push_back((now, hash));
    }

    /// Returns up to `limit` hashes that are due, once each, and the most recently changed first.
    pub(crate) fn take_due_hashes(&mut self, limit: usize, now: Instant) -> BTreeSet<u64> {
        let mut hashes = BTreeSet::new();
        for (round, index) in self.next_indexes.iter_mut().enumerate() {
            while hashes.len() < limit
                && let Some(&(scored_at, hash)) = self.entries.get(*index)
                && now >= scored_at + compute_delay(round)
            {
                *index += 1;
                // Otherwise a later round is due too.
                if now < scored_at + compute_delay(round + 1) {
                    hashes.insert(hash);
                }
            }
        }
        hashes
    }

    pub(crate) fn is_sweep_due(&self, now: Instant) -> bool {
        self.sweep_at.is_some_and(|sweep_at| now >= sweep_at)
    }

    /// The tolerance is for the node that requested the sweep, which may have applied the replies earlier.
    pub(crate) fn record_sweep_request(&mut self, now: Instant) {
        if self.is_sweep_due(now + SWEEP_DELAY / 10) {
            self.sweep_at = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_is_due_at_doubling_delays_and_a_missed_round_is_skipped() {
        let start = Instant::now();
        for (first_s, expected) in [
            (0, vec![1, 2, 4, 8, 16, 32, 64, 128, 256, 512]),
            (200, vec![200, 256, 512]),
        ] {
            let mut schedule = RecheckSchedule::default();
            schedule.add_hash(7, start);
            let is_due = |&age_s: &u64| {
                let now = start + Duration::from_secs(age_s);
                schedule.take_due_hashes(1, now).contains(&7)
            };
            assert_eq!(Vec::from_iter((first_s..2_000).filter(is_due)), expected);
        }
    }

    #[test]
    fn only_an_overflow_causes_a_sweep() {
        let (mut schedule, start) = (RecheckSchedule::default(), Instant::now());
        let now = start + RECHECK_DURATION;
        schedule.add_hash(0, start);
        (0..MAX_ENTRY_COUNT as u64).for_each(|hash| schedule.add_hash(hash, now));
        assert!(!schedule.is_sweep_due(now + SWEEP_DELAY));
        schedule.add_hash(0, now);
        assert_eq!(schedule.entries.len(), MAX_ENTRY_COUNT);
        schedule.record_sweep_request(now);
        assert!(!schedule.is_sweep_due(now) && schedule.is_sweep_due(now + SWEEP_DELAY));
        schedule.record_sweep_request(now + SWEEP_DELAY);
        assert!(!schedule.is_sweep_due(now + SWEEP_DELAY));
    }
}
