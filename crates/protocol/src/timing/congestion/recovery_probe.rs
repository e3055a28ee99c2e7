//! Ends a window whose cause may have been a short loss of capacity, such as the start of another process.
//!
//! A window grows by a fraction of a percent at a time on busy cores, so it would refuse queries for seconds longer.

use super::RATE_NOISE;
use super::queue_delay::CoreUse;
use super::window::Feedback;
use crate::time::{Micros, SECOND};
use crate::timing::QUERY_DEADLINE;

/// For how long no query may have timed out before each probe of an episode. A failed probe loses queries, so after
/// the last one only the window's own growth finds the capacity.
const PROBE_DELAYS: [Micros; 2] = [QUERY_DEADLINE, 4 * QUERY_DEADLINE];
/// The time without a window that ends an episode.
const EPISODE_GAP: Micros = 2 * SECOND;
/// The factor by which the offered rate may exceed the one that was served before the episode.
const MAX_RATE_FACTOR: f64 = 1.1;
/// The fraction of that rate that an update keeps. That halves it in 3.5 s.
const RATE_DECAY: f64 = 0.995;

/// The state of an *episode*, which is a series of windows with short gaps.
#[derive(Default)]
pub(super) struct RecoveryProbe {
    /// The queries per second before its first window.
    pub served_rate: f64,
    probe_count: usize,
    /// Whether other processes have used most cores. Otherwise a window grows quickly by itself.
    had_busy_cores: bool,
    /// When it ends unless there is a window again.
    ends_at: Micros,
    /// The last update with timeouts or without a binding window.
    harmless_since: Micros,
}

impl RecoveryProbe {
    /// Takes an update without a binding window.
    pub fn observe_service(&mut self, served_rate: f64, now: Micros) {
        if now >= self.ends_at {
            // A load above 1 lowers `served_rate` before the window is binding.
            self.served_rate = served_rate.max(RATE_DECAY * self.served_rate);
            (self.probe_count, self.had_busy_cores) = (0, false);
        }
        self.harmless_since = now;
    }

    /// Takes an update with a binding window, and returns whether to end that window now.
    pub fn poll_probe(&mut self, feedback: &Feedback, has_timeouts: bool, now: Micros) -> bool {
        self.ends_at = now + EPISODE_GAP;
        self.had_busy_cores |= feedback.core_use != CoreUse::Low;
        if has_timeouts {
            self.harmless_since = now;
        }
        let is_due = (PROBE_DELAYS.get(self.probe_count))
            .is_some_and(|delay| now >= self.harmless_since + delay)
            && self.had_busy_cores
            && feedback.offered_rate
                < MAX_RATE_FACTOR * self.served_rate + RATE_NOISE.min(self.served_rate);
        self.probe_count += usize::from(is_due);
        is_due
    }
}
