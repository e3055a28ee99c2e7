//! Separates the wait in a queue from pauses and from longer routes, which less load would not shorten.

use super::{ONSET_WAIT, TARGET_WAIT, TOLERATED_WAIT};
use crate::time::{MILLISECOND, Micros, SECOND};

/// The most update intervals whose samples count.
const MAX_INTERVAL_COUNT: usize = 8;
/// The fewest samples that count. A few slow ones at a gateway with little traffic are no queue.
const MIN_SAMPLE_COUNT: u64 = 4;
/// The wait at which no query finishes in time, so that a refusal costs nothing.
const FATAL_WAIT: Micros = 65 * MILLISECOND;
/// For how long a shorter wait must exceed [`TOLERATED_WAIT`]. Bursts of frames pass sooner, whatever the rate of queries.
const PERSISTENCE_TIME: Micros = 300 * MILLISECOND;
/// How much it must also have grown meanwhile. A longer route adds its delay at once.
const MIN_GROWTH: Micros = 20 * MILLISECOND;
/// The length of two periods whose minima are compared.
const BASELINE_PERIOD: Micros = SECOND / 2;
/// The difference of those minima below which a wait is constant.
const MAX_BASELINE_DRIFT: Micros = 3 * MILLISECOND;

#[derive(Clone, Copy, Default)]
struct Samples {
    count: u64,
    least: Option<Micros>,
    sum: Micros,
}

impl Samples {
    fn merge(&mut self, other: Self) {
        self.least = self.least.into_iter().chain(other.least).min();
        self.count += other.count;
        self.sum = self.sum.saturating_add(other.sum);
    }
}

/// The wait that all recent samples have had, beyond a constant *baseline*.
///
/// A saturated FIFO queue delays every sample and a pause only some, so the least one counts, as in CoDel.
/// On saturated shared cores, threads wait at random, so there the mean counts.
#[derive(Default)]
pub(super) struct StandingWait {
    /// The newest first.
    intervals: [Samples; MAX_INTERVAL_COUNT],
    baseline: Micros,
    /// The least measurements of the previous and the current period.
    period_minima: [Micros; 2],
    period_end: Micros,
    /// The start and the least of the consecutive waits above [`TOLERATED_WAIT`].
    excess: Option<(Micros, Micros)>,
    /// `None` without recent samples.
    pub wait: Option<Micros>,
    previous_wait: Option<Micros>,
}

impl StandingWait {
    pub fn add_sample(&mut self, wait: Micros) {
        self.intervals[0].merge(Samples {
            count: 1,
            least: Some(wait),
            sum: wait,
        });
    }

    /// Combines the newest intervals with samples, and at least two.
    fn measure_wait(&self, uses_mean: bool) -> Option<Micros> {
        let recent = &self.intervals[..MAX_INTERVAL_COUNT / 2];
        recent.iter().find(|interval| interval.count > 0)?;
        let mut samples = Samples::default();
        let intervals = self.intervals.iter().filter(|interval| interval.count > 0);
        intervals.enumerate().find(|&(index, &interval)| {
            samples.merge(interval);
            index > 0 && samples.count >= MIN_SAMPLE_COUNT
        })?;
        match uses_mean {
            true => Some(samples.sum / samples.count),
            false => samples.least,
        }
    }

    fn update_baseline(&mut self, measurement: Micros, min_rise: Micros, now: Micros) {
        self.baseline = self.baseline.min(measurement);
        self.period_minima[1] = self.period_minima[1].min(measurement);
        if now < self.period_end {
            return;
        }
        let [previous, current] = self.period_minima;
        let least = previous.min(current);
        // A full queue has a constant wait too, but a fatal one.
        if previous.abs_diff(current) < MAX_BASELINE_DRIFT
            && (self.baseline + min_rise..FATAL_WAIT).contains(&least)
        {
            self.baseline = least;
        }
        (self.period_minima, self.period_end) = ([current, measurement], now + BASELINE_PERIOD);
    }

    /// Ends an update interval. A constant wait of at least `min_baseline_rise` joins the baseline.
    pub fn update_wait(&mut self, uses_mean: bool, min_baseline_rise: Micros, now: Micros) {
        let measurement = self.measure_wait(uses_mean);
        self.intervals.rotate_right(1);
        self.intervals[0] = Samples::default();
        self.previous_wait = self.wait.take();
        if let Some(measurement) = measurement {
            self.update_baseline(measurement, min_baseline_rise, now);
            let wait = *self.wait.insert(measurement - self.baseline);
            let (started_at, least) = self.excess.unwrap_or((now, wait));
            self.excess = (wait >= TOLERATED_WAIT).then_some((started_at, least.min(wait)));
        }
    }

    /// Returns whether the wait behaves as only that of an overloaded queue does. `is_surge` makes that likely at once.
    pub fn shows_overload(&self, is_surge: bool, now: Micros) -> bool {
        let Some((wait, (started_at, least))) = self.wait.zip(self.excess) else {
            return false;
        };
        let is_rising = (self.previous_wait)
            .is_some_and(|previous| (TARGET_WAIT..wait - MIN_GROWTH / 4).contains(&previous));
        self.wait.min(self.previous_wait) > Some(FATAL_WAIT)
            || (is_surge && wait > ONSET_WAIT && is_rising)
            || (now >= started_at + PERSISTENCE_TIME && wait > least + MIN_GROWTH)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Adds the sample `draw_sample_ms(time_ms)` in each millisecond of `times_ms`. Returns the highest wait in
    /// milliseconds, and whether any has shown an overload.
    fn add_samples(
        standing: &mut StandingWait,
        times_ms: Range<u64>,
        uses_mean: bool,
        draw_sample_ms: impl Fn(u64) -> u64,
    ) -> (u64, bool) {
        times_ms.fold((0, false), |(max_wait_ms, has_overload), time_ms| {
            standing.add_sample(draw_sample_ms(time_ms) * MILLISECOND);
            if time_ms % 24 != 23 {
                return (max_wait_ms, has_overload);
            }
            standing.update_wait(uses_mean, 0, time_ms * MILLISECOND);
            let wait_ms = standing.wait.unwrap_or_default() / MILLISECOND;
            (
                max_wait_ms.max(wait_ms),
                has_overload || standing.shows_overload(false, time_ms * MILLISECOND),
            )
        })
    }

    #[test]
    fn a_pause_is_no_standing_wait() {
        let standing = &mut StandingWait::default();
        add_samples(standing, 0..1_000, false, |_| 0);
        assert_eq!(add_samples(standing, 3_000..3_001, false, |_| 2_000).0, 0);
        assert_eq!(add_samples(standing, 3_030..3_200, false, |_| 0).0, 0);
    }

    #[test]
    fn a_constant_wait_shows_no_overload_and_becomes_the_baseline() {
        for start_ms in [0, 1_000] {
            let standing = &mut StandingWait::default();
            let draw_sample_ms = |time_ms| 60 * u64::from(time_ms >= start_ms);
            let end_ms = start_ms + 1_600;
            assert_eq!(
                add_samples(standing, 0..end_ms, false, draw_sample_ms),
                (60, false)
            );
            assert_eq!(
                add_samples(standing, end_ms..4_000, false, draw_sample_ms),
                (0, false)
            );
        }
    }

    #[test]
    fn a_growing_wait_and_a_full_queue_show_an_overload() {
        for growth_ms_per_s in [25, 200, 1_000_000] {
            let draw_sample_ms = |time_ms: u64| (time_ms * growth_ms_per_s / 1_000).min(150);
            let standing = &mut StandingWait::default();
            assert!(add_samples(standing, 0..2_000, false, draw_sample_ms).1);
            assert!(add_samples(standing, 2_000..9_000, false, draw_sample_ms).1);
            assert_eq!(standing.wait, Some(150 * MILLISECOND));
        }
    }

    #[test]
    fn old_samples_give_no_wait() {
        let standing = &mut StandingWait::default();
        add_samples(standing, 0..240, false, |_| 40);
        (0..4).for_each(|_| standing.update_wait(false, 0, SECOND));
        assert_eq!(standing.wait, None);
    }

    #[test]
    fn random_waits_count_only_in_the_mean() {
        for (uses_mean, expected_ms) in [(true, 15), (false, 0)] {
            let draw_sample_ms = |time_ms| time_ms % 2 * 30;
            let result = add_samples(
                &mut StandingWait::default(),
                0..400,
                uses_mean,
                draw_sample_ms,
            );
            assert_eq!(result.0, expected_ms);
        }
    }
}
