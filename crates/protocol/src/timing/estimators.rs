//! The estimators of the query path: a minimum, a quantile and an upper bound.

use super::{MAX_MARGIN, MIN_MARGIN, QUERY_DEADLINE};
use crate::time::{Micros, SECOND};

/// How long the least of a series of times stands for its value without queues. After a change of
/// route, the new round trip applies within twice this time.
pub(crate) const BASELINE_WINDOW: Micros = 8 * SECOND;
/// The fewest samples in a window. A few slow ones at a gateway with little traffic are no queue.
const MIN_SAMPLE_COUNT: u8 = 4;

/// The least sample of the last one to two windows. Only a sample starts a new window, so a burst of
/// delayed samples after a pause does not displace those from before it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WindowedMinimum<const WINDOW: Micros, T = Micros> {
    /// The minima of the previous and the current window.
    minima: Option<(T, T)>,
    window_end: Micros,
    sample_count: u8,
}

impl<const WINDOW: Micros, T: Copy + Ord> WindowedMinimum<WINDOW, T> {
    pub fn add_sample(&mut self, sample: T, now: Micros) {
        let (previous, current) = self.minima.unwrap_or((sample, sample));
        self.minima = Some(
            if now < self.window_end || self.sample_count < MIN_SAMPLE_COUNT {
                self.sample_count = self.sample_count.saturating_add(1);
                (previous, current.min(sample))
            } else {
                (self.window_end, self.sample_count) = (now + WINDOW, 1);
                (current, sample)
            },
        );
    }

    pub fn get(&self) -> Option<T> {
        self.minima.map(|(previous, current)| previous.min(current))
    }
}

/// A round trip without queues.
pub(crate) type RoundTrip = WindowedMinimum<BASELINE_WINDOW>;

/// The least sample of the last 40 to 80 ms. That exceeds a round trip, so it is not from one pause.
pub(crate) type RecentMinimum = WindowedMinimum<{ QUERY_DEADLINE / 5 }>;

/// The time, between [`MIN_MARGIN`] and [`MAX_MARGIN`], that one sample in `period` exceeds.
///
/// It needs only to know whether a sample exceeds it. A request that timed out or was hedged therefore
/// counts as well as one that finished, and a long pause counts no more than a short one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Margin {
    value: f64,
    /// How much a sample above the margin raises it.
    step: f64,
    period: f64,
    bounds: [Micros; 2],
}

impl Margin {
    pub fn new(initial: Micros, step: Micros, period: u64) -> Self {
        Self {
            value: initial as f64,
            step: step as f64,
            period: period as f64,
            bounds: [MIN_MARGIN, MAX_MARGIN],
        }
    }

    /// Replaces the default bounds.
    pub fn with_bounds(mut self, min: Micros, max: Micros) -> Self {
        self.bounds = [min, max];
        self
    }

    pub fn add_sample(&mut self, time: Micros) {
        let change = if time > self.get() {
            self.step
        } else {
            -self.step / (self.period - 1.0)
        };
        self.value = (self.value + change).clamp(self.bounds[0] as f64, self.bounds[1] as f64);
    }

    pub fn get(&self) -> Micros {
        self.value as Micros
    }
}

/// A time that about one sample in a thousand exceeds, from the smoothed mean and deviation.
///
/// Unlike a [`Margin`], it follows a change within a few dozen samples, in both directions.
/// A *prior* stands in for the samples that it lacks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpperBound {
    mean: f64,
    deviation: f64,
    prior: f64,
    /// What the samples' weights lack to 1.
    prior_weight: f64,
    sampled_at: Micros,
}

impl UpperBound {
    const DEVIATION_FACTOR: f64 = 9.0;
    /// The weight of a new sample.
    const GAIN: f64 = 1.0 / 32.0;
    /// The weight of the prior below which the bound counts as measured: after 22 samples.
    const MAX_MEASURED_PRIOR_WEIGHT: f64 = 0.5;

    pub fn new(prior: Micros) -> Self {
        let mut bound = Self {
            mean: 0.0,
            deviation: 0.0,
            prior: 0.0,
            prior_weight: 1.0,
            sampled_at: 0,
        };
        bound.set_prior(prior);
        bound
    }

    /// A third of `prior` counts as the mean.
    pub fn set_prior(&mut self, prior: Micros) {
        let prior = prior as f64;
        let change = self.prior_weight * (prior - std::mem::replace(&mut self.prior, prior));
        self.mean += change / 3.0;
        self.deviation += change * 2.0 / 3.0 / Self::DEVIATION_FACTOR;
    }

    /// Takes `time`, which counts as at most [`MAX_MARGIN`].
    pub fn add_sample(&mut self, time: Micros, now: Micros) {
        let error = time.min(MAX_MARGIN) as f64 - self.mean;
        self.mean += Self::GAIN * error;
        self.deviation += Self::GAIN * (error.abs() - self.deviation);
        self.prior_weight *= 1.0 - Self::GAIN;
        self.sampled_at = now;
    }

    pub fn get(&self) -> Micros {
        (self.mean + Self::DEVIATION_FACTOR * self.deviation) as Micros
    }

    /// Returns the bound without the prior, if there are enough samples, and a recent one.
    pub fn get_measured(&self, now: Micros) -> Option<Micros> {
        let sampled_part = self.get() as f64 - self.prior_weight * self.prior;
        (self.prior_weight < Self::MAX_MEASURED_PRIOR_WEIGHT && now < self.sampled_at + SECOND)
            .then(|| (sampled_part / (1.0 - self.prior_weight)) as Micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    #[test]
    fn an_upper_bound_follows_the_jitter_in_both_directions() {
        let mut bound = UpperBound::new(28 * MILLISECOND);
        let mut add_samples = |times_ms: [u64; 2]| {
            for time_ms in times_ms.repeat(100) {
                bound.add_sample(time_ms * MILLISECOND, 0);
            }
            bound.get() / MILLISECOND
        };
        assert_eq!(add_samples([4, 6]), 14);
        assert_eq!(add_samples([4, 14]), 54);
        assert_eq!(add_samples([4, 6]), 14);
    }

    #[test]
    fn an_upper_bound_follows_its_prior_until_it_has_samples_and_never_reports_it_as_measured() {
        let mut bound = UpperBound::new(28 * MILLISECOND);
        bound.set_prior(15 * MILLISECOND);
        let round = |time: Micros| (time + MILLISECOND / 2) / MILLISECOND;
        assert_eq!(round(bound.get()), 15);
        for _ in 0..22 {
            assert_eq!(bound.get_measured(0), None);
            bound.add_sample(5 * MILLISECOND, 0);
        }
        bound.set_prior(45 * MILLISECOND);
        assert_eq!(round(bound.get()), 25);
        assert_eq!(bound.get_measured(0).map(round), Some(5));
        assert_eq!(bound.get_measured(SECOND), None);
    }

    #[test]
    fn a_margin_finds_its_quantile_and_counts_timeouts() {
        let mut margin = Margin::new(MIN_MARGIN, MILLISECOND / 10, 10);
        let mut add_samples = |timeout_count| {
            for number in 0..40_000 {
                let time_ms = number * 17 % 40;
                let is_timeout = time_ms < timeout_count;
                margin.add_sample(if is_timeout {
                    Micros::MAX
                } else {
                    time_ms * MILLISECOND
                });
            }
            margin.get() / MILLISECOND
        };
        assert!((34..=36).contains(&add_samples(0)));
        assert_eq!(add_samples(8), MAX_MARGIN / MILLISECOND - 1);
    }
}
