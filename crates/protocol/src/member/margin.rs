//! Learns how much longer than its round trips a step takes: jitter, disk syncs and busy threads.

use crate::time::{MILLISECOND, Micros};

/// The most by which one sample counts as above the margin, so that a pause is soon forgotten.
const MAX_OVERRUN: Micros = 15 * MILLISECOND;

/// Moving averages of the excess time and of its deviation, as in TCP's retransmission timer.
pub(super) struct Margin {
    mean: Micros,
    deviation: Micros,
}

impl Default for Margin {
    fn default() -> Self {
        Self {
            mean: 3 * MILLISECOND,
            deviation: 2 * MILLISECOND,
        }
    }
}

impl Margin {
    /// Takes the excess time of one step.
    pub fn add_sample(&mut self, excess_time: Micros) {
        let sample = excess_time.min(self.get() + MAX_OVERRUN);
        self.deviation = (15 * self.deviation + sample.abs_diff(self.mean)) / 16;
        self.mean = (15 * self.mean + sample) / 16;
    }

    /// Returns the excess time that about 99 steps of 100 stay within.
    pub fn get(&self) -> Micros {
        self.mean + 4 * self.deviation
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn margin_covers_slow_steps_and_ignores_a_single_timeout() {
        let mut margin = Margin::default();
        let mut add_samples = |samples_ms: &[Micros], count| {
            for sample_ms in samples_ms.iter().cycle().take(count) {
                margin.add_sample(sample_ms * MILLISECOND);
            }
            margin.get() / MILLISECOND
        };
        assert!((3..=6).contains(&add_samples(&[1, 2, 3], 100)));
        assert!(add_samples(&[1_000], 1) < 12);
        assert!((30..=50).contains(&add_samples(&[5, 10, 15, 30], 100)));
        assert!((3..=6).contains(&add_samples(&[1, 2, 3], 150)));
    }
}
