//! Schedules further calls of the scoring service for identifiers whose reports have changed.
//!
//! The first call follows a report at once, so a service that polls for its cases does not know it
//! yet. Every node keeps the schedule in memory, from the replies that it applies. Entries that
//! a restart or an overflow has lost are replaced by sweeps, whose delays double too.

mod superseded_levels;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use self::superseded_levels::SupersededLevels;

/// Round `n` is due 2<sup>n</sup> s after the first reply.
const ROUND_COUNT: usize = 17;
pub(crate) const MAX_ENTRY_COUNT: usize = 1 << 18;
/// The delay of the first sweep that replaces the rounds of a lost entry.
const SWEEP_DELAY: Duration = Duration::from_secs(60);
/// How long an identifier stays in the schedule. It exceeds the longest default time between sweeps.
const RECHECK_DURATION: Duration = compute_delay(ROUND_COUNT);

const fn compute_delay(round: usize) -> Duration {
    Duration::from_secs(1 << round)
}

#[derive(Default)]
pub(crate) struct RecheckSchedule {
    /// The time of each first reply and its search hash, oldest first.
    entries: VecDeque<(Instant, u64)>,
    /// The index of each round's next entry.
    next_indexes: [usize; ROUND_COUNT],
    lost_entry_time: Option<Instant>,
    sweep_requested_at: Option<Instant>,
    pub superseded_levels: SupersededLevels,
}

impl RecheckSchedule {
    pub(crate) fn add_hash(&mut self, hash: u64, now: Instant) {
        while let Some(&(scored_at, _)) = self.entries.front() {
            if now < scored_at + RECHECK_DURATION {
                if self.entries.len() < MAX_ENTRY_COUNT {
                    break;
                }
                self.record_loss(scored_at);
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

    /// Records that identifiers which were scored up to `scored_at` may be missing from the schedule.
    pub(crate) fn record_loss(&mut self, scored_at: Instant) {
        self.lost_entry_time = Some(scored_at);
    }

    /// Returns whether the age of the newest lost entry has doubled since the last sweep's request.
    pub(crate) fn is_sweep_due(&self, now: Instant) -> bool {
        self.lost_entry_time.is_some_and(|scored_at| {
            let requested_at = self.sweep_requested_at.unwrap_or(scored_at);
            now >= scored_at
                + SWEEP_DELAY.max(2 * requested_at.saturating_duration_since(scored_at))
        })
    }

    pub(crate) fn record_sweep_request(&mut self, now: Instant) {
        self.sweep_requested_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_is_due_at_doubling_delays_and_a_missed_round_is_skipped() {
        let start = Instant::now();
        for (first_s, mut expected) in [(0, vec![1, 2, 4, 8, 16, 32, 64, 128]), (200, vec![200])] {
            let mut schedule = RecheckSchedule::default();
            schedule.add_hash(7, start);
            let is_due = |&age_s: &u64| {
                let now = start + Duration::from_secs(age_s);
                schedule.take_due_hashes(1, now).contains(&7)
            };
            expected.extend([256, 512, 1024, 2048, 4096, 8192, 16_384, 32_768, 65_536]);
            assert_eq!(Vec::from_iter((first_s..200_000).filter(is_due)), expected);
        }
    }

    #[test]
    fn overflow_causes_sweeps_at_doubling_delays() {
        let (mut schedule, start) = (RecheckSchedule::default(), Instant::now());
        let now = start + RECHECK_DURATION;
        schedule.add_hash(0, start);
        (0..MAX_ENTRY_COUNT as u64).for_each(|hash| schedule.add_hash(hash, now));
        assert!(!schedule.is_sweep_due(now + SWEEP_DELAY));
        schedule.add_hash(0, now);
        assert_eq!(schedule.entries.len(), MAX_ENTRY_COUNT);
        let request_if_due = |&age_s: &u64| {
            let time = now + Duration::from_secs(age_s);
            let is_due = schedule.is_sweep_due(time);
            // A sweep for another reason counts too.
            if is_due || age_s == 300 {
                schedule.record_sweep_request(time);
            }
            is_due
        };
        let sweep_ages_s = Vec::from_iter((0..3_000).filter(request_if_due));
        assert_eq!(sweep_ages_s, [60, 120, 240, 600, 1_200, 2_400]);
    }
}
