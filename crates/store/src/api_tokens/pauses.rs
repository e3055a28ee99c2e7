//! Detects a pause of the process, during which a node can neither learn of a revocation nor read the witness.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::clock::get_boot_time_ms;
use crate::lease::LEASE_DURATION;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two ticks is a pause.
const MAX_TICK_GAP_MS: u64 = LEASE_DURATION.as_millis() as u64;
/// The time in which a resumed node renews its lease or reads the witness.
const RECOVERY_DURATION_MS: u64 = 3_000;

/// Any thread may read it without a lock. It detects nothing before [`Self::record_ticks`].
#[derive(Default)]
pub(super) struct PauseDetector {
    /// The boot time of the last tick, or 0.
    tick_ms: AtomicU64,
    /// The boot time at which the last pause stops being recent.
    recovery_end_ms: AtomicU64,
}

impl PauseDetector {
    pub async fn record_ticks(&self) {
        loop {
            self.record_tick(get_boot_time_ms());
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    pub fn has_recent_pause(&self, now_ms: u64) -> bool {
        self.is_tick_overdue(now_ms) || now_ms < self.recovery_end_ms.load(Ordering::Acquire)
    }

    fn is_tick_overdue(&self, now_ms: u64) -> bool {
        let tick_ms = self.tick_ms.load(Ordering::Acquire);
        tick_ms != 0 && now_ms > tick_ms + MAX_TICK_GAP_MS
    }

    fn record_tick(&self, now_ms: u64) {
        if self.is_tick_overdue(now_ms) {
            (self.recovery_end_ms).store(now_ms + RECOVERY_DURATION_MS, Ordering::Release);
        }
        self.tick_ms.store(now_ms, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_is_recent_before_the_next_tick_and_for_3_s_after_it() {
        let detector = PauseDetector::default();
        for (time_s, expected) in [
            (10, false),
            (11, false),
            (60, true),
            (62, true),
            (63, false),
        ] {
            assert_eq!(
                detector.has_recent_pause(time_s * 1_000),
                expected,
                "{time_s}"
            );
            detector.record_tick(time_s * 1_000);
        }
    }
}
