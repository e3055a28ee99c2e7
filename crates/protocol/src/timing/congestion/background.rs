//! How the rate of a gateway's background queries follows the capacity that live queries leave.

use crate::time::{Micros, convert_to_seconds};

/// The identifiers per second to which the rate returns while the queries do not use it up. It is admitted before any
/// feedback, so it must be a small part of any capacity.
pub(super) const INITIAL_RATE: f64 = 1_000.0;
/// The least rate without a window. Its queries measure whether the queue has drained.
const MIN_RATE: f64 = 100.0;
/// How much the rate grows in a second. A queue shows after about 0.2 s, so the rate overshoots by a fifth of this.
const GROWTH_PER_S: f64 = 2_000.0;
/// The fraction of the rate that an update with congestion leaves. Four such updates, or 100 ms, halve it.
const DECREASE_FACTOR: f64 = 0.85;
/// The fraction of background queries that may be shed or time out without being evidence of congestion.
const MAX_LOSS_FRACTION: f64 = 0.05;

/// What a gateway has measured since the last update.
pub(super) struct BackgroundFeedback {
    /// Whether a queue stands on the path, although no live query need be late yet.
    pub has_queue: bool,
    /// Whether the filter has refused a background query.
    pub has_refused: bool,
}

/// An additive increase and a multiplicative decrease of the admitted identifiers per second.
pub(super) struct BackgroundRate {
    pub per_second: f64,
    finished_count: u32,
    lost_count: u32,
}

impl Default for BackgroundRate {
    fn default() -> Self {
        Self {
            per_second: INITIAL_RATE,
            finished_count: 0,
            lost_count: 0,
        }
    }
}

impl BackgroundRate {
    pub fn observe_outcome(&mut self, is_lost: bool) {
        self.finished_count += 1;
        self.lost_count += u32::from(is_lost);
    }

    pub fn adjust_rate(&mut self, feedback: &BackgroundFeedback, elapsed: Micros) {
        let finished_count = f64::from(std::mem::take(&mut self.finished_count));
        let lost_count = f64::from(std::mem::take(&mut self.lost_count));
        let rate = self.per_second;
        let step = GROWTH_PER_S * convert_to_seconds(elapsed);
        self.per_second = if feedback.has_queue || lost_count > MAX_LOSS_FRACTION * finished_count {
            (rate * DECREASE_FACTOR).max(MIN_RATE)
        } else if feedback.has_refused {
            rate + step
        } else {
            // An unused rate is no evidence of capacity.
            INITIAL_RATE.clamp(rate - step / 4.0, rate + step)
        };
    }
}
