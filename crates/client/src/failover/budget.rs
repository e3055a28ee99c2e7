//! Limits the extra attempts that could add to an overload.

use std::time::Duration;

use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(1);
/// Extra attempts per window that are allowed at any call rate.
const MIN_ATTEMPTS: u32 = 10;
/// When one of 2 nodes pauses, it holds the calls of up to 200 ms: a tenth of a window's calls.
const CALLS_PER_ATTEMPT: u32 = 10;

pub(super) struct AttemptBudget {
    window_start: Instant,
    previous_call_count: u32,
    call_count: u32,
    attempt_count: u32,
}

impl AttemptBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            window_start: now,
            previous_call_count: 0,
            call_count: 0,
            attempt_count: 0,
        }
    }

    pub(super) fn record_call(&mut self, now: Instant) {
        self.advance_window(now);
        self.call_count += 1;
    }

    /// Counts one extra attempt and returns true, unless the window's limit is reached.
    pub(super) fn try_acquire_attempt(&mut self, now: Instant) -> bool {
        self.advance_window(now);
        let call_count = self.call_count.max(self.previous_call_count);
        let is_allowed = self.attempt_count < MIN_ATTEMPTS + call_count / CALLS_PER_ATTEMPT;
        self.attempt_count += u32::from(is_allowed);
        is_allowed
    }

    fn advance_window(&mut self, now: Instant) {
        if now >= self.window_start + WINDOW {
            *self = Self {
                previous_call_count: self.call_count,
                ..Self::new(now)
            };
        }
    }
}
