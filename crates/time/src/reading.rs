//! What a member node knows of the present.

use std::ops::RangeInclusive;

use crate::{MAX_TIME_LAG_MS, TimeRange, is_same_time};

const DAY_MS: i64 = 86_400_000;
/// How long before midnight an owner pins its day. It exceeds the tolerance of clocks, plus the time to replace a version.
const DAY_PIN_LEAD_MS: i64 = 60_000;

/// The result of [`crate::MemberClock::read_time`], in Unix milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeReading {
    /// The time by which reports expire, or `None` if it is unknown.
    pub expiry_ms: Option<i64>,
    /// The times that the present may have, or `None` if `expiry_ms` is beyond doubt.
    pub doubt: Option<TimeRange>,
    /// Replaces `doubt` for credentials while a first start awaits other members. No report depends on it.
    pub provisional_times: Option<TimeRange>,
    /// How far a sibling's `expiry_ms` may be behind this one, although both are right.
    pub sibling_offset_ms: u64,
}

/// Which levels answer one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LevelTime {
    /// The time of the member's own levels.
    pub unix_ms: u64,
    /// The range of `unix_ms` over all times that the present may have.
    pub possible_ms: RangeInclusive<u64>,
    /// See [`TimeReading::is_lagging`].
    pub is_lagging: bool,
}

impl TimeReading {
    /// Returns the reading of a clock that is beyond doubt.
    pub fn from_exact_time(unix_ms: i64) -> Self {
        Self {
            expiry_ms: Some(unix_ms),
            ..Self::default()
        }
    }

    /// Returns this reading `interval_ms` later.
    pub fn advance_by(self, interval_ms: u64) -> Self {
        let advance = |time_ms: i64| time_ms.saturating_add_unsigned(interval_ms);
        let advance_range = |times: TimeRange| {
            TimeRange::between(advance(times.earliest_ms), advance(times.latest_ms))
        };
        Self {
            expiry_ms: self.expiry_ms.map(advance),
            doubt: self.doubt.map(advance_range),
            provisional_times: self.provisional_times.map(advance_range),
            ..self
        }
    }

    /// Returns the times that the present may have.
    pub fn get_possible_times(self) -> TimeRange {
        let exact = (self.expiry_ms).map(|time_ms| TimeRange::between(time_ms, time_ms));
        self.doubt.or(exact).unwrap_or(TimeRange::UNKNOWN)
    }

    /// Returns the times by which credentials and approvals expire.
    pub fn get_credential_times(self) -> TimeRange {
        (self.provisional_times).unwrap_or(self.get_possible_times())
    }

    /// Returns whether `expiry_ms` may be behind, by at most [`MAX_TIME_LAG_MS`], and cannot be ahead. The member
    /// then answers by `expiry_ms`, which hides no live report, and says that expired ones may count.
    pub fn is_lagging(self) -> bool {
        self.doubt.is_some_and(|times| {
            self.expiry_ms == Some(times.earliest_ms)
                && (1..=MAX_TIME_LAG_MS).contains(&times.latest_ms.abs_diff(times.earliest_ms))
        })
    }

    /// Returns the times throughout which the member's levels must be the same, if it is to answer.
    /// `None` means that only those at `expiry_ms` matter.
    pub fn get_blocking_doubt(self) -> Option<TimeRange> {
        self.doubt.filter(|_| !self.is_lagging())
    }

    /// Returns the UTC day, or `None` while the times that the present may have span several.
    pub fn get_unix_day(self) -> Option<u32> {
        let times = self.get_possible_times();
        let [first_day, last_day] =
            [times.earliest_ms, times.latest_ms].map(|time_ms| time_ms.div_euclid(DAY_MS));
        (u32::try_from(first_day).ok()).filter(|_| first_day == last_day)
    }

    /// Returns whether the node knows which day's levels to publish as an owner, and to use as a holder.
    pub fn has_level_day(self) -> bool {
        self.is_lagging() || self.get_unix_day().is_some()
    }

    /// Returns whether an owner must publish only the levels of its own day. Holders with a later time
    /// would otherwise reach the next day first, and its cover would differ from its live answers.
    pub fn must_pin_day(self) -> bool {
        let times = self.get_possible_times();
        self.is_lagging()
            && times.earliest_ms / DAY_MS
                != times.latest_ms.saturating_add(DAY_PIN_LEAD_MS) / DAY_MS
    }

    /// Returns the time for a batch with the timestamp `batch_unix_ms`. That is the timestamp, so that all
    /// members change their levels in the same batch, unless this reading contradicts it. An unknown time
    /// counts as the earliest possible one, which hides no report.
    pub fn resolve_batch_time(self, batch_unix_ms: u64) -> LevelTime {
        let select_time = |own_ms: i64| match own_ms.max(0) as u64 {
            own_ms if is_same_time(own_ms, batch_unix_ms) => batch_unix_ms,
            own_ms => own_ms,
        };
        let times = self.get_possible_times();
        LevelTime {
            unix_ms: select_time(self.expiry_ms.unwrap_or(times.earliest_ms)),
            possible_ms: select_time(times.earliest_ms)..=select_time(times.latest_ms),
            is_lagging: self.is_lagging(),
        }
    }
}

impl LevelTime {
    /// Returns the time of a node that takes the batch's timestamp `unix_ms` as it is.
    pub fn from_exact_time(unix_ms: u64) -> Self {
        Self {
            unix_ms,
            possible_ms: unix_ms..=unix_ms,
            is_lagging: false,
        }
    }

    /// Returns the times that must select one day of an owner's tables, if this node is to answer from them.
    ///
    /// `lagging_ms` is the coordinator's [`crate::find_lagging_time`]. Every result contains it or the
    /// present, so all holders that answer one batch use one day. It can make a holder refuse, but not select its day.
    pub fn get_cover_times(&self, lagging_ms: Option<u64>) -> RangeInclusive<u64> {
        let (earliest_ms, latest_ms) = self.possible_ms.clone().into_inner();
        match lagging_ms {
            None => earliest_ms..=latest_ms,
            Some(time_ms) if self.is_lagging => earliest_ms.min(time_ms)..=earliest_ms.max(time_ms),
            Some(time_ms) => earliest_ms.min(time_ms)..=latest_ms.max(time_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: i64 = 1_900_000_000_000;

    fn create_reading(expiry_ms: Option<i64>, earliest_ms: i64, latest_ms: i64) -> TimeReading {
        TimeReading {
            expiry_ms,
            doubt: Some(TimeRange::between(earliest_ms, latest_ms)),
            ..TimeReading::default()
        }
    }

    #[test]
    fn only_a_time_that_is_at_most_a_day_behind_lets_the_member_answer() {
        for (expiry_ms, earliest_ms, latest_ms, is_lagging) in [
            (Some(NOW_MS - 35_000), NOW_MS - 35_000, NOW_MS, true),
            (Some(NOW_MS - DAY_MS), NOW_MS - DAY_MS, NOW_MS, true),
            (Some(NOW_MS - DAY_MS), NOW_MS - DAY_MS, NOW_MS + 1, false),
            // The wall clocks are behind, so the observed time may hide live reports.
            (Some(NOW_MS), NOW_MS - 60_000, NOW_MS, false),
            (Some(NOW_MS), NOW_MS - 60_000, i64::MAX, false),
            (None, NOW_MS - 60_000, NOW_MS, false),
        ] {
            let reading = create_reading(expiry_ms, earliest_ms, latest_ms).advance_by(1_000);
            assert_eq!(reading.is_lagging(), is_lagging, "{reading:?}");
            assert_eq!(reading.get_blocking_doubt().is_none(), is_lagging);
        }
    }

    #[test]
    fn batch_time_applies_only_if_it_agrees_with_the_reading() {
        let batch_ms = NOW_MS as u64;
        for (offset_ms, expected_offset_ms) in [(-30_000, 0), (30_000, 0), (-30_001, -30_001)] {
            let time =
                TimeReading::from_exact_time(NOW_MS + offset_ms).resolve_batch_time(batch_ms);
            let expected_ms = batch_ms.saturating_add_signed(expected_offset_ms);
            assert_eq!(time, LevelTime::from_exact_time(expected_ms));
        }
        let unknown = TimeReading::default().resolve_batch_time(batch_ms);
        assert!(unknown.unix_ms == 0 && unknown.possible_ms.contains(&batch_ms));
    }

    #[test]
    fn owner_pins_its_day_from_before_the_real_midnight_until_its_own() {
        for (after_midnight_s, is_pinned) in [(-61, false), (-60, true), (599, true), (600, false)]
        {
            let now_ms = 20_000 * DAY_MS + after_midnight_s * 1000;
            let reading = create_reading(Some(now_ms - 600_000), now_ms - 600_000, now_ms);
            assert_eq!(reading.must_pin_day(), is_pinned, "{after_midnight_s}");
            assert!(reading.has_level_day());
            assert!(!TimeReading::from_exact_time(now_ms).must_pin_day());
        }
    }

    #[test]
    fn holders_that_answer_one_batch_select_one_day() {
        let now_ms = NOW_MS / DAY_MS * DAY_MS + 3_600_000;
        let get_day = |time_ms: u64| time_ms / DAY_MS as u64;
        let today = get_day(now_ms as u64);
        // The last holder is in doubt by over a day.
        let holders = [0, 60_000, 7_200_000, 2 * DAY_MS].map(|lag_ms| {
            let reading = match lag_ms {
                0 => TimeReading::from_exact_time(now_ms),
                _ => create_reading(Some(now_ms - lag_ms), now_ms - lag_ms, now_ms),
            };
            reading.resolve_batch_time(now_ms as u64)
        });
        for (lag_ms, expected) in [
            (None, [Some(today), Some(today), None, None]),
            (Some(60_000), [Some(today), Some(today), None, None]),
            (Some(7_200_000), [None, None, Some(today - 1), None]),
        ] {
            let days = holders.each_ref().map(|holder| {
                let times = holder.get_cover_times(lag_ms.map(|lag_ms| now_ms as u64 - lag_ms));
                (get_day(*times.start()) == get_day(*times.end())).then(|| get_day(holder.unix_ms))
            });
            assert_eq!(days, expected, "{lag_ms:?}");
        }
    }
}
