//! The monotonic clock of the lease.

use rustix::time::{ClockId, clock_gettime};

/// Returns `CLOCK_BOOTTIME`, which unlike `Instant` keeps counting while the machine is suspended.
pub(crate) fn get_boot_time_ms() -> u64 {
    #[cfg(test)]
    if let Some(process) = super::runtime::simulated::Process::find_current() {
        return process.get_boot_time().as_millis() as u64;
    }
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}
