//! Detects that queries arrive at a gateway much faster than they recently did.

use crate::time::{Micros, SECOND};

/// The time constant of the usual rate.
const MEMORY: f64 = 0.7 * SECOND as f64;
/// The multiple of the usual rate that is no surge.
const TOLERANCE: f64 = 1.25;
/// The queries beyond that multiple that show a surge. Poisson arrivals reach it 0.1% of the time.
const SURGE_COUNT: f64 = 16.0;

/// A leaky bucket that drains a little faster than queries usually arrive.
#[derive(Debug, Default)]
pub(super) struct SurgeDetector {
    arrived_at: Option<Micros>,
    /// Exponentially weighted sums, whose ratio is the usual rate.
    query_count: f64,
    duration: f64,
    excess_count: f64,
}

impl SurgeDetector {
    pub fn add_arrival(&mut self, now: Micros) {
        let gap = now.saturating_sub(self.arrived_at.replace(now).unwrap_or(now)) as f64;
        let drained_count = TOLERANCE * gap * self.query_count / self.duration.max(1.0);
        self.excess_count =
            ((self.excess_count - drained_count).max(0.0) + 1.0).min(4.0 * SURGE_COUNT);
        let weight = MEMORY / (MEMORY + gap);
        self.query_count = weight * self.query_count + 1.0;
        self.duration = weight * (self.duration + gap);
    }

    pub fn is_surging(&self) -> bool {
        self.excess_count > SURGE_COUNT
    }
}
