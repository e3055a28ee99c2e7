//! Bounds the packets that a busy aggregator node sends to member nodes.
//!
//! A packet costs both ends far more than the frames in it (journal/wake-ups.md). The interval between
//! two writes to one link therefore grows with the node's frame rate, and is 0 at a low rate.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use nilhaven_protocol::message::Urgency;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};

/// How often the frame rate is measured.
const MEASUREMENT_INTERVAL: Micros = 50 * MILLISECOND;
/// The frames per second that add one millisecond to the write interval.
const FRAME_RATE_PER_MS: u64 = 8_000;
/// How many write intervals a spare frame may wait.
const SPARE_INTERVAL_COUNT: u64 = 5;

/// The write interval of a node's member links.
#[derive(Default)]
pub struct WritePacing {
    max_interval_ms: u64,
    interval_ms: AtomicU64,
    frame_count: AtomicU64,
    measured_at: AtomicU64,
}

impl WritePacing {
    pub fn new(max_interval_ms: u8) -> Self {
        Self {
            max_interval_ms: max_interval_ms.into(),
            ..Self::default()
        }
    }

    /// Counts a frame of `urgency`, and returns its interval for `Endpoint::send_paced`.
    pub fn count_frame(&self, urgency: Urgency) -> u64 {
        let interval_count = match urgency {
            Urgency::Immediate => return 0,
            Urgency::Paced => 1,
            Urgency::Spare => SPARE_INTERVAL_COUNT,
        };
        self.frame_count.fetch_add(1, Relaxed);
        interval_count * self.interval_ms.load(Relaxed)
    }

    /// Adapts the interval to the recent frame rate. Only one task may call it.
    pub fn update_interval(&self, now: Micros) {
        let elapsed = now - self.measured_at.load(Relaxed);
        if elapsed >= MEASUREMENT_INTERVAL {
            self.measured_at.store(now, Relaxed);
            let frame_rate = self.frame_count.swap(0, Relaxed) * SECOND / elapsed;
            let interval_ms = (frame_rate / FRAME_RATE_PER_MS).min(self.max_interval_ms);
            self.interval_ms.store(interval_ms, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_frame_rate_up_to_its_limit() {
        let pacing = WritePacing::new(4);
        for (second, (frame_rate, expected_ms)) in
            (1..).zip([(1_000, 0), (20_000, 2), (100_000, 4), (0, 0)])
        {
            for _ in 0..frame_rate {
                pacing.count_frame(Urgency::Paced);
            }
            pacing.update_interval(second * SECOND);
            let intervals = [Urgency::Immediate, Urgency::Paced, Urgency::Spare]
                .map(|urgency| pacing.count_frame(urgency));
            assert_eq!(intervals, [0, expected_ms, 5 * expected_ms]);
        }
    }
}
