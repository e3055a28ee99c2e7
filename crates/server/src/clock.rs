//! The process's clocks, in the protocol's units.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use nilhaven_protocol::time::{MILLISECOND, Micros, Now};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static WALL_CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// Adds an injected error to the wall clock that [`read_clocks`] returns.
pub fn set_wall_clock_offset(offset_ms: i64) {
    WALL_CLOCK_OFFSET_MS.store(offset_ms, Ordering::Relaxed);
}

/// Converts `instant` to the protocol's monotonic time.
pub fn convert_to_micros(instant: Instant) -> Micros {
    instant.saturating_duration_since(*ORIGIN).as_micros() as Micros
}

/// Converts the protocol's monotonic `time` to a timer deadline.
pub fn convert_to_instant(time: Micros) -> tokio::time::Instant {
    (*ORIGIN + Duration::from_micros(time)).into()
}

/// Converts `duration` to milliseconds, for display.
pub fn convert_to_ms(duration: Micros) -> f64 {
    duration as f64 / MILLISECOND as f64
}

/// Reads the monotonic clock.
pub fn read_monotonic() -> Micros {
    convert_to_micros(Instant::now())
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
