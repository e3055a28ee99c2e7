//! Tells a rate that has crept past the capacity from an outage, when nearly all queries time out without a measured delay.

use super::{HIDDEN_QUEUE_TIMEOUT_FRACTION, MAX_TIMEOUT_FRACTION, RATE_NOISE, UPDATE_INTERVAL};
use crate::time::SECOND;

/// The updates that each of the two rates needs, so that they hardly differ by chance.
const MIN_UPDATE_COUNT: f64 = (SECOND / UPDATE_INTERVAL) as f64;
/// The weight that an update leaves to the earlier ones, which gives a time constant of 5 s.
const DECAY: f64 = 0.995;
/// The factor by which the rate must have risen.
const MIN_RISE_FACTOR: f64 = 1.1;

/// An exponentially weighted mean of queries per second.
#[derive(Default)]
struct MeanRate {
    sum: f64,
    weight: f64,
}

impl MeanRate {
    fn add_sample(&mut self, rate: f64) {
        (self.sum, self.weight) = (DECAY * self.sum + rate, DECAY * self.weight + 1.0);
    }

    fn get_mean(&self) -> Option<f64> {
        (self.weight >= MIN_UPDATE_COUNT).then(|| self.sum / self.weight)
    }
}

/// The admitted rates while queries were served, and since nearly all time out.
#[derive(Default)]
pub(super) struct RateHistory {
    served: MeanRate,
    failing: MeanRate,
}

impl RateHistory {
    /// Takes the admitted `rate` of an update.
    pub fn add_sample(&mut self, rate: f64, timeout_fraction: f64) {
        if timeout_fraction > HIDDEN_QUEUE_TIMEOUT_FRACTION {
            self.failing.add_sample(rate);
        } else if timeout_fraction < MAX_TIMEOUT_FRACTION {
            self.served.add_sample(rate);
            self.failing = MeanRate::default();
        }
    }

    /// Returns the rate that was served, if queries time out at a higher one.
    pub fn find_exceeded_rate(&self) -> Option<f64> {
        let (served, failing) = self.served.get_mean().zip(self.failing.get_mean())?;
        (failing > MIN_RISE_FACTOR * served + RATE_NOISE).then_some(served)
    }
}
