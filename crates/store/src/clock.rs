//! The monotonic clock of the lease, and store time.

use std::sync::atomic::{AtomicI64, Ordering};

use rustix::time::{ClockId, clock_gettime};

/// Store time of a new group. Preloaded history has time 0, so it is never recent.
const INITIAL_STORE_TIME_MS: u64 = 86_400_000;

/// Returns `CLOCK_BOOTTIME`, which unlike `Instant` keeps counting while the machine is suspended.
pub(crate) fn get_boot_time_ms() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}

/// This node's estimate of store time: the member's logical clock, which runs at the rate of the
/// leader's boot time and stands still while the whole group is down.
pub(crate) struct StoreClock {
    offset_from_boot_time_ms: AtomicI64,
}

impl StoreClock {
    pub(crate) fn new() -> Self {
        Self {
            offset_from_boot_time_ms: AtomicI64::new(compute_offset_ms(INITIAL_STORE_TIME_MS)),
        }
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        get_boot_time_ms()
            .saturating_add_signed(self.offset_from_boot_time_ms.load(Ordering::Relaxed))
    }

    /// Adopts the leader's time, even if it is earlier: the leader's clock stamps new reports.
    pub(crate) fn set_time_ms(&self, time_ms: u64) {
        self.offset_from_boot_time_ms
            .store(compute_offset_ms(time_ms), Ordering::Relaxed);
    }

    /// Moves the clock forward to `time_ms` if it is behind, and returns the resulting time.
    pub(crate) fn advance_to_ms(&self, time_ms: u64) -> u64 {
        self.offset_from_boot_time_ms
            .fetch_max(compute_offset_ms(time_ms), Ordering::Relaxed);
        self.get_time_ms()
    }
}

fn compute_offset_ms(time_ms: u64) -> i64 {
    (time_ms as i64).saturating_sub(get_boot_time_ms() as i64)
}

pub(crate) fn convert_to_seconds(time_ms: u64) -> u32 {
    u32::try_from(time_ms / 1000).unwrap_or(u32::MAX)
}
