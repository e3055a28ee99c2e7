//! Learns how much longer than its round trips a step takes: jitter, disk syncs and busy threads.

use crate::time::Micros;
use crate::timing::{MAX_MARGIN, MIN_MARGIN};

/// Moving averages of the excess time and of its deviation, as in TCP's retransmission timer.
#[derive(Default)]
pub(super) struct Margin {
    mean: Micros,
    deviation: Micros,
}

impl Margin {
    /// Takes the excess time of one step. A pause counts as twice the margin, and is soon forgotten.
    pub fn add_sample(&mut self, excess_time: Micros) {
        let sample = excess_time.min(2 * self.get());
        self.deviation = (15 * self.deviation + sample.abs_diff(self.mean)) / 16;
        self.mean = (15 * self.mean + sample) / 16;
    }

    /// Returns the excess time that about 99 steps of 100 stay within.
    pub fn get(&self) -> Micros {
        (self.mean + 4 * self.deviation).clamp(MIN_MARGIN, MAX_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    #[test]
    fn margin_covers_slow_steps_and_ignores_a_single_timeout() {
        let mut margin = Margin::default();
        let mut add_samples = |samples_ms: &[Micros], count| {
            for sample_ms in samples_ms.iter().cycle().take(count) {
                margin.add_sample(sample_ms * MILLISECOND);
            }
            margin.get() / MILLISECOND
        };
        assert!(add_samples(&[1, 2, 3], 100) == MIN_MARGIN / MILLISECOND);
        assert!(add_samples(&[1_000], 1) < 12);
        assert!((30..=50).contains(&add_samples(&[5, 10, 15, 30], 100)));
        assert!(add_samples(&[1, 2, 3], 150) == MIN_MARGIN / MILLISECOND);
    }
}
