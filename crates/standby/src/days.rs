//! A token's levels on consecutive days, which tables store side by side.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The number of consecutive UTC days for which a table has levels.
pub const DAY_COUNT: usize = 4;
const MILLISECONDS_PER_DAY: u64 = 86_400_000;

/// One level for each of up to [`DAY_COUNT`] consecutive days. A day's column is its number modulo
/// [`DAY_COUNT`], so tables that were built on different days agree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DayLevels(pub(crate) [u8; DAY_COUNT]);

impl DayLevels {
    /// Calls `get_level` for the first [`DAY_COUNT`] of `unix_days`. Other columns are 0.
    #[inline]
    pub fn from_fn(unix_days: RangeInclusive<u32>, mut get_level: impl FnMut(u32) -> u8) -> Self {
        let mut levels = Self::default();
        for unix_day in unix_days.take(DAY_COUNT) {
            levels.0[select_column(unix_day)] = get_level(unix_day);
        }
        levels
    }

    /// Returns the level in the column of `unix_day`.
    pub fn get_level(self, unix_day: u32) -> u8 {
        self.0[select_column(unix_day)]
    }
}

/// The same level on every day.
impl From<u8> for DayLevels {
    fn from(level: u8) -> Self {
        Self([level; DAY_COUNT])
    }
}

pub(crate) fn select_column(unix_day: u32) -> usize {
    unix_day as usize % DAY_COUNT
}

/// Returns the one of `unix_days` that is nearest to `unix_ms`.
pub(crate) fn select_day(unix_days: &RangeInclusive<u32>, unix_ms: u64) -> u32 {
    let unix_day = u32::try_from(unix_ms / MILLISECONDS_PER_DAY).unwrap_or(u32::MAX);
    // `clamp` would panic on an empty range, which an owner can send.
    unix_day.min(*unix_days.end()).max(*unix_days.start())
}
