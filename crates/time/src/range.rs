//! The times that the present may have.

use crate::MAX_TIME_LAG_MS;

/// An inclusive range of Unix times in milliseconds that contains the present.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeRange {
    /// The earliest possible time.
    pub earliest_ms: i64,
    /// The latest possible time.
    pub latest_ms: i64,
}

impl TimeRange {
    /// The range of a node that does not know the time.
    pub const UNKNOWN: Self = Self::between(i64::MIN, i64::MAX);

    /// Creates the range between two clock readings, in either order.
    pub const fn between(first_ms: i64, second_ms: i64) -> Self {
        let (earliest_ms, latest_ms) = match first_ms <= second_ms {
            true => (first_ms, second_ms),
            false => (second_ms, first_ms),
        };
        Self {
            earliest_ms,
            latest_ms,
        }
    }

    /// Returns whether `time_ms` has been reached, or `None` if that differs within the range.
    pub fn has_reached(self, time_ms: i64) -> Option<bool> {
        let is_reached = self.earliest_ms >= time_ms;
        (is_reached || self.latest_ms < time_ms).then_some(is_reached)
    }

    /// Returns the start of a period that begins now, or `None` if the range exceeds [`MAX_TIME_LAG_MS`].
    /// A period that is started thus, and ends by `earliest_ms`, is never cut short.
    pub fn find_period_start(self) -> Option<i64> {
        (self.latest_ms.abs_diff(self.earliest_ms) <= MAX_TIME_LAG_MS).then_some(self.latest_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_time_outside_the_range_has_a_definite_result() {
        let results = [9, 10, 11, 20, 21].map(|time| TimeRange::between(20, 10).has_reached(time));
        assert_eq!(results, [Some(true), Some(true), None, None, Some(false)]);
        assert_eq!(TimeRange::UNKNOWN.has_reached(0), None);
    }
}
