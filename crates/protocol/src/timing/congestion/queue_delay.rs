//! Separates the delay of a queue from that of pauses, which less load would not shorten.

use crate::time::{Micros, SECOND};
use crate::timing::estimators::{BASELINE_WINDOW, WindowedMinimum};
use crate::timing::{MAX_SLACK, QUERY_DEADLINE, ThreadWaits};

/// How long the baseline is 0, since the first samples may be from an overload.
const FIRST_BASELINE_TIME: Micros = 2 * SECOND;
/// The standing delay is the least of one to two such windows. A pause and its backlog rarely span them.
const STANDING_WINDOW: Micros = QUERY_DEADLINE * 2 / 5;
/// The same for a delay beyond [`MAX_SLACK`], which few pauses cause. A flood must show sooner.
const NEWEST_WINDOW: Micros = QUERY_DEADLINE / 10;
/// The time constant of the mean delay.
const MEAN_TIME: Micros = QUERY_DEADLINE / 4;
/// The percentage of a node's cores that other processes use from which the cores may be saturated.
const BUSY_CONTENTION_PERCENT: u64 = 76;
/// The mean run-queue wait of the node's thread from which they then are.
const SATURATED_CORE_WAIT: Micros = 100;

/// How much other processes, which are probably other nodes, use a node's cores. Stolen time does not count.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum CoreUse {
    #[default]
    Low,
    High,
    /// The node's thread also waits for them.
    Saturated,
}

/// The time that the first two hops of a query spend in queues, beyond the least of the last 8 to 16 s.
///
/// Those hops pass the gateway's and the aggregators' threads, cores and interfaces, but wait for no member and no disk.
/// A saturated FIFO queue delays every sample and a pause only some, so the least recent sample counts, as in CoDel.
/// On saturated shared cores, threads wait at random, so there the mean counts.
#[derive(Default)]
pub(super) struct QueueDelay {
    baseline: WindowedMinimum<BASELINE_WINDOW>,
    standing: WindowedMinimum<STANDING_WINDOW>,
    newest: WindowedMinimum<NEWEST_WINDOW>,
    /// The exponentially decaying sum and number of the samples.
    sum: f64,
    weight: f64,
    first_sampled_at: Option<Micros>,
    sampled_at: Micros,
    pub core_use: CoreUse,
}

impl QueueDelay {
    pub fn add_sample(&mut self, delay: Micros, now: Micros) {
        self.baseline.add_sample(delay, now);
        self.standing.add_sample(delay, now);
        self.newest.add_sample(delay, now);
        let decay = MEAN_TIME as f64 / (MEAN_TIME + now.saturating_sub(self.sampled_at)) as f64;
        self.sum = decay * self.sum + delay as f64;
        self.weight = decay * self.weight + 1.0;
        self.first_sampled_at.get_or_insert(now);
        self.sampled_at = now;
    }

    pub fn observe_waits(&mut self, waits: ThreadWaits) {
        self.core_use = match (waits.contention_percent, waits.core) {
            (..BUSY_CONTENTION_PERCENT, _) => CoreUse::Low,
            (_, ..SATURATED_CORE_WAIT) => CoreUse::High,
            _ => CoreUse::Saturated,
        };
    }

    /// Returns whether there has been a sample in the last half of a deadline.
    pub fn is_measured(&self, now: Micros) -> bool {
        now < self.sampled_at + QUERY_DEADLINE / 2
    }

    fn subtract_baseline(&self, delay: Micros, now: Micros) -> Micros {
        let baseline = match self.first_sampled_at {
            _ if !self.is_measured(now) => return 0,
            Some(time) if now >= time + FIRST_BASELINE_TIME => self.baseline.get(),
            _ => None,
        };
        delay.saturating_sub(baseline.unwrap_or_default())
    }

    /// Returns the least delay of the newest samples, which shows a queue sooner than [`Self::get`], but some pauses too.
    pub fn get_newest(&self, now: Micros) -> Micros {
        self.subtract_baseline(self.newest.get().unwrap_or_default(), now)
    }

    /// Returns the delay, or 0 unless [`Self::is_measured`].
    pub fn get(&self, uses_mean: bool, now: Micros) -> Micros {
        let delay = match uses_mean {
            true => (self.sum / self.weight) as Micros,
            false => (self.standing.get().unwrap_or_default()).max(
                self.newest
                    .get()
                    .unwrap_or_default()
                    .saturating_sub(MAX_SLACK),
            ),
        };
        self.subtract_baseline(delay, now)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::time::MILLISECOND;

    /// Adds one sample in each millisecond of `times_ms`, and returns the highest delay meanwhile.
    fn add_samples(delay: &mut QueueDelay, times_ms: Range<u64>, samples_ms: &[u64]) -> u64 {
        let samples = times_ms.zip(samples_ms.iter().cycle());
        let delays = samples.map(|(time_ms, sample_ms)| {
            delay.add_sample(sample_ms * MILLISECOND, time_ms * MILLISECOND);
            delay.get(delay.core_use == CoreUse::Saturated, time_ms * MILLISECOND) / MILLISECOND
        });
        delays.max().unwrap()
    }

    #[test]
    fn a_pause_is_no_standing_delay() {
        let delay = &mut QueueDelay::default();
        add_samples(delay, 0..1_000, &[0]);
        assert_eq!(add_samples(delay, 3_000..3_001, &[2_000]), 0);
        assert_eq!(add_samples(delay, 3_030..3_200, &[0]), 0);
    }

    #[test]
    fn a_queue_is_a_standing_delay_until_it_becomes_the_baseline() {
        let delay = &mut QueueDelay::default();
        add_samples(delay, 0..1_000, &[0]);
        assert_eq!(add_samples(delay, 1_000..1_041, &[65]), 40);
        assert_eq!(add_samples(delay, 1_041..1_161, &[65]), 65);
        assert_eq!(delay.get(false, 2 * SECOND), 0, "the samples are too old");
        add_samples(delay, 1_161..17_000, &[65]);
        assert_eq!(add_samples(delay, 17_000..17_100, &[65]), 0);
    }

    #[test]
    fn a_delay_from_the_first_sample_on_soon_becomes_the_baseline() {
        let delay = &mut QueueDelay::default();
        assert_eq!(add_samples(delay, 0..1_000, &[30]), 30);
        add_samples(delay, 1_000..2_001, &[30]);
        assert_eq!(add_samples(delay, 2_001..3_000, &[30]), 0);
    }

    #[test]
    fn random_waits_count_only_on_saturated_cores() {
        for (contention_percent, core, expected_ms) in [(90, 300, 15), (90, 20, 0), (20, 300, 0)] {
            let delay = &mut QueueDelay::default();
            delay.observe_waits(ThreadWaits {
                input: 0,
                core,
                contention_percent,
            });
            assert_eq!(add_samples(delay, 0..1_000, &[0, 30]), expected_ms);
        }
    }
}
