//! Time as the state machines see it.

pub use nilhaven_time::MedianClocks;
pub(crate) use nilhaven_time::{select_median_clock, select_smallest};
use serde::{Deserialize, Serialize};

/// Microseconds: a duration, or a reading of one node's monotonic clock.
pub type Micros = u64;

/// One millisecond.
pub const MILLISECOND: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// A reading of both of a node's clocks. Only availability may depend on `unix_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Now {
    /// The monotonic clock.
    pub monotonic: Micros,
    /// The wall clock, in milliseconds since the Unix epoch.
    pub unix_ms: u64,
}

/// Returns `time` in seconds.
pub fn convert_to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// Returns `time` in milliseconds, modulo 2^16.
pub(crate) fn wrap_milliseconds(time: Micros) -> u16 {
    (time / MILLISECOND) as u16
}
