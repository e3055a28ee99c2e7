//! The process's clocks, in the protocol's units.
//!
//! The protocol's monotonic time is `CLOCK_BOOTTIME`, so that a lease expires while the machine is
//! suspended. `Instant` and Tokio's timers use `CLOCK_MONOTONIC`, which stops then.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use nilhaven_protocol::time::{MILLISECOND, Micros, Now};
use rustix::time::{ClockId, Timespec, clock_gettime};

static CLOCK: LazyLock<BootClock> = LazyLock::new(|| BootClock::new(read_boot_time()));
static WALL_CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// Counts boot time from its creation, and converts between that count and `Instant`.
struct BootClock {
    boot_origin: Micros,
    instant_origin: Instant,
    /// The largest lower bound so far on the suspended time. Unlike a new measurement it has no
    /// jitter, so equal times convert to equal deadlines.
    suspended_time: AtomicU64,
}

impl BootClock {
    fn new(boot_origin: Micros) -> Self {
        Self {
            boot_origin,
            instant_origin: Instant::now(),
            suspended_time: AtomicU64::new(0),
        }
    }

    fn read_time(&self) -> Micros {
        read_boot_time() - self.boot_origin
    }

    fn measure_suspended_time(&self) -> Micros {
        // In this order, a delay between the two readings only lowers the result.
        let boot_time = self.read_time();
        let measured =
            boot_time.saturating_sub(self.instant_origin.elapsed().as_micros() as Micros);
        let known = self.suspended_time.load(Ordering::Relaxed);
        if measured > known {
            self.suspended_time.fetch_max(measured, Ordering::Relaxed);
        }
        known.max(measured)
    }

    fn convert_to_micros(&self, instant: Instant) -> Micros {
        let running_time = instant.saturating_duration_since(self.instant_origin);
        running_time.as_micros() as Micros + self.measure_suspended_time()
    }

    fn convert_to_instant(&self, time: Micros) -> Instant {
        let running_time = time.saturating_sub(self.measure_suspended_time());
        self.instant_origin + Duration::from_micros(running_time)
    }
}

/// Reads `CLOCK_BOOTTIME`, whose origin is the same for every process until a reboot.
pub fn read_boot_time() -> Micros {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Micros * 1_000_000 + time.tv_nsec as Micros / 1_000
}

/// Adds an injected error to the wall clock that [`read_clocks`] returns.
pub fn set_wall_clock_offset(offset_ms: i64) {
    WALL_CLOCK_OFFSET_MS.store(offset_ms, Ordering::Relaxed);
}

/// Converts `instant` to the protocol's monotonic time.
pub fn convert_to_micros(instant: Instant) -> Micros {
    CLOCK.convert_to_micros(instant)
}

/// Converts the protocol's monotonic `time` to a timer deadline.
pub fn convert_to_instant(time: Micros) -> tokio::time::Instant {
    CLOCK.convert_to_instant(time).into()
}

/// Converts the protocol's monotonic `time` to a reading of `CLOCK_BOOTTIME`.
pub fn convert_to_boot_time(time: Micros) -> Timespec {
    let boot_time = CLOCK.boot_origin.saturating_add(time);
    Timespec {
        tv_sec: (boot_time / 1_000_000) as i64,
        tv_nsec: (boot_time % 1_000_000 * 1_000) as i64,
    }
}

/// Returns the reading of `CLOCK_BOOTTIME` at which the protocol's monotonic time was 0.
pub fn get_boot_origin() -> Micros {
    CLOCK.boot_origin
}

/// Converts `duration` to milliseconds, for display.
pub fn convert_to_ms(duration: Micros) -> f64 {
    duration as f64 / MILLISECOND as f64
}

/// Reads the monotonic clock.
pub fn read_monotonic() -> Micros {
    CLOCK.read_time()
}

/// Reads both clocks.
pub fn read_clocks() -> Now {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now {
        monotonic: read_monotonic(),
        unix_ms: (since_epoch.as_millis() as u64)
            .saturating_add_signed(WALL_CLOCK_OFFSET_MS.load(Ordering::Relaxed)),
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_publishing::timing::MINIMUM_LEASE;

    use super::*;

    #[test]
    fn lease_and_its_timer_expire_during_a_suspension() {
        // The boot time has advanced by two leases since the origin, and `Instant` has not.
        let clock = BootClock::new(read_boot_time() - 2 * MINIMUM_LEASE);
        assert!(clock.read_time() > MINIMUM_LEASE);
        assert!(clock.convert_to_micros(Instant::now()) > MINIMUM_LEASE);
        assert!(clock.convert_to_instant(MINIMUM_LEASE) <= Instant::now());

        let started_at = Instant::now();
        let deadline = clock.convert_to_instant(clock.read_time() + MINIMUM_LEASE);
        let lease = Duration::from_micros(MINIMUM_LEASE);
        assert!((started_at + lease / 2..Instant::now() + lease * 3 / 2).contains(&deadline));
    }
}
