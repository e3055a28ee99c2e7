//! Time as the state machines see it.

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

/// Returns the `rank`-th smallest of `values`, counting from 1.
pub(crate) fn select_smallest(values: impl Iterator<Item = u64>, rank: usize) -> Option<u64> {
    let mut values: smallvec::SmallVec<[u64; 8]> = values.collect();
    values.sort_unstable();
    values.get(rank.checked_sub(1)?).copied()
}

/// The two middle readings of several wall clocks, which are one reading if the count is odd. The true
/// time is between them if half of the clocks are right. Only `earliest_ms` may expire a value.
#[derive(Clone, Copy, Debug)]
pub struct MedianClocks {
    /// The lower median.
    pub earliest_ms: u64,
    /// The upper median.
    pub latest_ms: u64,
}

impl From<u64> for MedianClocks {
    fn from(unix_ms: u64) -> Self {
        Self {
            earliest_ms: unix_ms,
            latest_ms: unix_ms,
        }
    }
}

/// Returns the medians of wall clock `readings`, if there are at least `minimum_count`.
pub(crate) fn select_median_clock(
    readings: impl Iterator<Item = u64> + Clone,
    minimum_count: usize,
) -> Option<MedianClocks> {
    let count = readings.clone().count();
    (count >= minimum_count).then_some(MedianClocks {
        earliest_ms: select_smallest(readings.clone(), count.div_ceil(2))?,
        latest_ms: select_smallest(readings, count / 2 + 1)?,
    })
}
