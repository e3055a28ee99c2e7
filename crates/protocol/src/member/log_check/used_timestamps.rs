//! Bounds the timestamps of the query IDs that a member's nodes may have opened, whatever the clocks do.
//!
//! A gateway admits IDs up to [`MAX_FUTURE_MS`] ahead of the committee's clock, so a node that follows that
//! clock also bounds its siblings' IDs. The times that a step forward skips stay unused.

use crate::query::MAX_FUTURE_MS;
use crate::time::{MILLISECOND, Micros};
use crate::timestamp_set::TimestampSet;

/// A reading that differs from the expected one by more than this is a step of the clock.
pub(super) const MAX_DRIFT_MS: u64 = 1_000;
pub(super) const MARGIN_MS: u64 = MAX_FUTURE_MS + MAX_DRIFT_MS;

/// A reading of the committee's clock, which the monotonic clock continues.
#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    read_at: Micros,
}

impl Reading {
    fn get_unix_ms(self, time: Micros) -> u64 {
        (self.unix_ms.saturating_add(time / MILLISECOND)).saturating_sub(self.read_at / MILLISECOND)
    }
}

#[derive(Clone, Copy)]
struct Readings {
    /// The one that gives the earliest time. Retries make every ID before it a possible one.
    lowest: Reading,
    last: Reading,
    /// The earliest time at which the clock may have made its last step.
    stepped_at: Micros,
}

#[derive(Default)]
pub(super) struct UsedTimestamps {
    /// This node's own openings, and all that precedes the clock's last step or this process.
    recorded: TimestampSet,
    /// What a process may have opened before the first reading of a running one: `recorded` at the start
    /// of this process, and all that the clock allowed before a step back.
    earlier: TimestampSet,
    readings: Option<Readings>,
}

impl UsedTimestamps {
    pub fn new(recorded: TimestampSet) -> Self {
        Self {
            earlier: recorded.clone(),
            recorded,
            readings: None,
        }
    }

    /// Returns the end of the last range that earlier processes may have used and that starts before `limit_ms`.
    pub fn get_earlier_end_ms(&self, limit_ms: u64) -> u64 {
        let mut ranges = self.earlier.list_ranges().iter();
        (ranges.rfind(|range| range.start < limit_ms)).map_or(0, |range| range.end)
    }

    /// Takes the committee's clock, while a majority is heard. Returns whether it has stepped back.
    pub fn observe_clock(&mut self, unix_ms: u64, now: Micros) -> bool {
        let last = Reading {
            unix_ms,
            read_at: now,
        };
        let mut readings = self.readings.unwrap_or(Readings {
            lowest: last,
            last,
            stepped_at: now,
        });
        let expected_ms = readings.last.get_unix_ms(now);
        let is_step_back = expected_ms > unix_ms.saturating_add(MAX_DRIFT_MS);
        // A sibling that now starts without its record bounds its earlier IDs by the lower reading.
        if is_step_back {
            (self.earlier).insert_range(expected_ms..expected_ms.saturating_add(MARGIN_MS));
        }
        if expected_ms.abs_diff(unix_ms) > MAX_DRIFT_MS {
            self.recorded = self.list_older_than(0, now);
            readings.stepped_at = readings.last.read_at;
        }
        if unix_ms < readings.lowest.get_unix_ms(now) {
            readings.lowest = last;
        }
        self.readings = Some(Readings { last, ..readings });
        is_step_back
    }

    pub fn observe_opening(&mut self, timestamp_ms: u64) {
        if self.recorded.find_range(timestamp_ms).is_none() {
            let is_after_step = self.readings.is_some_and(|Readings { lowest, last, .. }| {
                timestamp_ms.saturating_sub(MARGIN_MS) > lowest.get_unix_ms(last.read_at)
            });
            let start_ms = if is_after_step { timestamp_ms } else { 0 };
            (self.recorded).insert_range(start_ms..timestamp_ms + MAX_DRIFT_MS);
        }
    }

    /// Returns the timestamps of the IDs that may have been opened at least `age` before `now`.
    pub fn list_older_than(&self, age: Micros, now: Micros) -> TimestampSet {
        let mut timestamps = self.recorded.clone();
        if let Some(Readings {
            lowest,
            last,
            stepped_at,
        }) = self.readings
        {
            let get_end_ms = |reading: Reading| {
                reading
                    .get_unix_ms(now)
                    .saturating_add(MARGIN_MS)
                    .saturating_sub(age / MILLISECOND)
            };
            let start_ms = last.get_unix_ms(stepped_at).saturating_sub(MARGIN_MS);
            timestamps.insert_range(0..get_end_ms(lowest));
            timestamps.insert_range(start_ms..get_end_ms(last));
        }
        timestamps
    }
}
