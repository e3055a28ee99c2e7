//! The time that a member's nodes have seen elapse on their monotonic clocks, which no wall clock can advance.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{MAX_CLOCK_DIFFERENCE_MS, WallClocks, is_same_time};

/// The origin follows wall clocks that agree with it by at most 1 ms in this many, which is twice
/// the largest frequency error that NTP corrects.
const SLEW_PERIOD_MS: u64 = 1000;

/// A trusted reading of the wall clocks, and the monotonic time since. Their sum is never ahead of
/// the real time, unless that reading was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedTime {
    /// How often an operator has replaced the origin.
    pub confirmation_count: u32,
    /// The trusted reading.
    pub origin_unix_ms: u64,
    /// The time that is known to have passed since.
    pub elapsed_ms: u64,
    /// Whether time may have passed that `elapsed_ms` lacks, as during a reboot.
    pub has_gap: bool,
}

impl ObservedTime {
    pub(crate) fn new(origin_unix_ms: u64, confirmation_count: u32) -> Self {
        Self {
            confirmation_count,
            origin_unix_ms,
            elapsed_ms: 0,
            has_gap: false,
        }
    }

    /// Starts a member's first observation. If the running members' time `members_ms` is behind the
    /// wall clocks, either may be right, which is the doubt that a gap leaves. If it is ahead, there is no
    /// observation: a later correction of the clocks could not be told from a jump.
    pub(crate) fn start_first(agreed_ms: u64, members_ms: Option<u64>) -> Option<Self> {
        match members_ms.filter(|&time_ms| !is_same_time(time_ms, agreed_ms)) {
            None => Some(Self::new(agreed_ms, 0)),
            Some(time_ms) => (time_ms < agreed_ms).then_some(Self {
                has_gap: true,
                ..Self::new(time_ms, 0)
            }),
        }
    }

    /// Returns the Unix time in milliseconds.
    pub fn get_unix_ms(self) -> u64 {
        self.origin_unix_ms.saturating_add(self.elapsed_ms)
    }

    /// Returns what a node with this observation keeps after it has seen `sibling`. The later confirmation wins,
    /// and then the longer observation, so a node that is new, or was down or paused, follows its siblings.
    ///
    /// A gap never replaces a time that `agreed_ms` confirms, or may yet confirm. That time then supersedes `sibling`.
    pub(crate) fn merge_sibling_time(self, sibling: Self, agreed_ms: Option<u64>) -> Self {
        let get_rank = |time: Self| (time.confirmation_count, time.elapsed_ms);
        if get_rank(sibling) <= get_rank(self) {
            return self;
        }
        if self.has_gap || !sibling.has_gap {
            return sibling;
        }
        match agreed_ms.map(|agreed_ms| is_same_time(agreed_ms, self.get_unix_ms())) {
            None => self,
            Some(false) => sibling,
            Some(true) => {
                // The sibling's count continues while its reply is in transit.
                let elapsed_ms = sibling.elapsed_ms.saturating_add(MAX_CLOCK_DIFFERENCE_MS);
                Self {
                    confirmation_count: sibling.confirmation_count,
                    origin_unix_ms: self.get_unix_ms().saturating_sub(elapsed_ms),
                    elapsed_ms,
                    has_gap: false,
                }
            }
        }
    }

    /// Corrects the drift of the last `interval_ms` towards `agreed_ms`, unless that has jumped.
    pub(crate) fn follow_agreed_time(&mut self, agreed_ms: u64, interval_ms: u64) {
        if is_same_time(agreed_ms, self.get_unix_ms()) {
            let max_step_ms = (interval_ms / SLEW_PERIOD_MS) as i64;
            let error_ms = agreed_ms.wrapping_sub(self.get_unix_ms()) as i64;
            let step_ms = error_ms.clamp(-max_step_ms, max_step_ms);
            self.origin_unix_ms = self.origin_unix_ms.saturating_add_signed(step_ms);
            self.has_gap = false;
        }
    }

    /// Adds the time that this member's nodes did not count, if `lower_bound_ms` shows that it passed.
    pub(crate) fn advance_to(&mut self, lower_bound_ms: u64) {
        let missed_ms = lower_bound_ms.saturating_sub(self.get_unix_ms());
        if self.has_gap || missed_ms > MAX_CLOCK_DIFFERENCE_MS {
            self.elapsed_ms += missed_ms;
        }
    }

    /// Returns the wall clock time that confirms this one, if there is one. After a gap, the local
    /// clock confirms nothing: a machine may boot with the last time that it saved.
    fn find_confirming_time(self, clocks: WallClocks) -> Option<u64> {
        let local_ms = (!self.has_gap).then_some(clocks.local_ms);
        let mut candidates = [Some(clocks.agreed_ms), local_ms].into_iter().flatten();
        candidates.find(|&time_ms| is_same_time(time_ms, self.get_unix_ms()))
    }

    /// Returns the time by which reports expire, which no jump of wall clocks moves.
    pub(crate) fn select_expiry_time(self, clocks: WallClocks) -> u64 {
        self.find_confirming_time(clocks)
            .unwrap_or(self.get_unix_ms())
    }

    /// Returns the times that the present may have, or `None` if this one is beyond doubt.
    ///
    /// Wall clocks that are ahead of an observation without a gap have jumped. Those that are behind
    /// it may have been corrected since the origin, which would have hidden live reports.
    pub(crate) fn find_possible_times(
        self,
        clocks: Option<WallClocks>,
    ) -> Option<RangeInclusive<u64>> {
        let observed_ms = self.get_unix_ms();
        if clocks.is_some_and(|clocks| {
            self.find_confirming_time(clocks).is_some()
                || (!self.has_gap && clocks.agreed_ms > observed_ms)
        }) {
            return None;
        }
        let agreed_ms = clocks.map_or(observed_ms, |clocks| clocks.agreed_ms);
        let latest_ms = match self.has_gap && agreed_ms <= observed_ms {
            true => u64::MAX,
            false => agreed_ms.max(observed_ms),
        };
        Some(agreed_ms.min(observed_ms)..=latest_ms)
    }
}

/// When the process of each aggregator started, in observed time. With the processes' uptimes, that
/// gives a lower bound on the time after a gap. It holds for a later process too, whose uptime is shorter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AggregatorStarts(BTreeMap<u8, u64>);

impl AggregatorStarts {
    /// Returns the latest time that `majority` of the aggregators in `uptimes_ms` show to have passed.
    pub(crate) fn find_lower_bound(
        &self,
        uptimes_ms: &[(u8, u64)],
        majority: usize,
    ) -> Option<u64> {
        let mut bounds = Vec::from_iter(uptimes_ms.iter().filter_map(|(aggregator, uptime_ms)| {
            Some(self.0.get(aggregator)?.saturating_add(*uptime_ms))
        }));
        bounds.sort_unstable();
        bounds.into_iter().nth_back(majority - 1)
    }

    pub(crate) fn record_uptimes(&mut self, uptimes_ms: &[(u8, u64)], time: ObservedTime) {
        for &(aggregator, uptime_ms) in uptimes_ms {
            let start_ms = time.get_unix_ms().saturating_sub(uptime_ms);
            let recorded_ms = self.0.entry(aggregator).or_default();
            // With a gap, `time` is only a lower bound.
            if !time.has_gap || start_ms > *recorded_ms {
                *recorded_ms = start_ms;
            }
        }
    }

    /// Returns whether both have the same aggregators, with starts that agree.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.0.keys().eq(other.0.keys())
            && (self.0.values().zip(other.0.values()))
                .all(|(&own, &other)| is_same_time(own, other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn expiry_time_is_right_or_else_the_possible_times_include_the_right_one() {
        let add_days = |days: i64| TRUE_MS.saturating_add_signed(days * DAY_MS as i64);
        let read_clocks = |agreed_days, local_days| WallClocks {
            agreed_ms: add_days(agreed_days),
            local_ms: add_days(local_days),
        };
        for gap_days in [0, 1] {
            let observed = ObservedTime {
                has_gap: gap_days > 0,
                ..ObservedTime::new(add_days(-gap_days), 0)
            };
            for agreed_days in [-2, 0, 2] {
                for local_days in [-2, -1, 0, 2] {
                    let clocks = read_clocks(agreed_days, local_days);
                    let case = (gap_days, agreed_days, local_days);
                    assert_eq!(observed.select_expiry_time(clocks), add_days(-gap_days));
                    match observed.find_possible_times(Some(clocks)) {
                        Some(times) => assert!(times.contains(&TRUE_MS), "{case:?}"),
                        None => assert_eq!(gap_days, 0, "{case:?}"),
                    }
                    if gap_days == 0 && (agreed_days >= 0 || local_days == 0) {
                        assert_eq!(observed.find_possible_times(Some(clocks)), None);
                    }
                }
            }
        }
        // Every clock was ahead at the origin, and has been corrected.
        let observed = ObservedTime::new(add_days(2), 0);
        let times = observed.find_possible_times(Some(read_clocks(0, 0)));
        assert_eq!(times, Some(TRUE_MS..=add_days(2)));
    }

    #[test]
    fn first_start_ahead_of_the_running_members_is_in_doubt_until_the_clocks_are_corrected() {
        let read_clocks = |time_ms| {
            Some(WallClocks {
                agreed_ms: time_ms,
                local_ms: time_ms,
            })
        };
        let ahead_ms = TRUE_MS + DAY_MS;
        let observed = ObservedTime::start_first(ahead_ms, Some(TRUE_MS)).unwrap();
        assert_eq!(
            observed.find_possible_times(read_clocks(ahead_ms)),
            Some(TRUE_MS..=ahead_ms)
        );
        assert_eq!(observed.find_possible_times(read_clocks(TRUE_MS)), None);
        for members_ms in [None, Some(TRUE_MS - 1_000), Some(TRUE_MS + 1_000)] {
            assert_eq!(
                ObservedTime::start_first(TRUE_MS, members_ms),
                Some(ObservedTime::new(TRUE_MS, 0))
            );
        }
    }

    #[test]
    fn first_start_behind_the_running_members_begins_no_observation() {
        assert_eq!(
            ObservedTime::start_first(TRUE_MS - DAY_MS, Some(TRUE_MS)),
            None
        );
    }

    #[test]
    fn confirmation_with_a_gap_replaces_only_a_time_that_the_clocks_contradict() {
        let rebooted = ObservedTime {
            has_gap: true,
            elapsed_ms: 5_000,
            ..ObservedTime::new(TRUE_MS - 60_000, 1)
        };
        let right = ObservedTime::new(TRUE_MS, 0);
        let merged = right.merge_sibling_time(rebooted, Some(TRUE_MS));
        assert_eq!((merged.get_unix_ms(), merged.has_gap), (TRUE_MS, false));
        assert_eq!(rebooted.merge_sibling_time(merged, Some(TRUE_MS)), merged);
        assert_eq!(right.merge_sibling_time(merged, Some(TRUE_MS)), merged);
        assert_eq!(right.merge_sibling_time(rebooted, None), right);

        let wrong = ObservedTime::new(TRUE_MS + DAY_MS, 0);
        assert_eq!(wrong.merge_sibling_time(rebooted, Some(TRUE_MS)), rebooted);
    }

    #[test]
    fn uptimes_of_a_majority_close_a_gap_and_never_overstate_it() {
        let mut starts = AggregatorStarts::default();
        let before_gap = ObservedTime::new(TRUE_MS - DAY_MS, 0);
        starts.record_uptimes(&[(0, 1_000), (1, 2_000), (2, 3_000)], before_gap);
        let [continued, restarted, overstated] = [DAY_MS + 2_000, 5_000, 9 * DAY_MS];
        for (uptimes_ms, is_closed) in [
            ([DAY_MS + 1_000, continued, restarted], true),
            ([overstated, continued, restarted], true),
            ([restarted, continued, restarted], false),
        ] {
            let uptimes_ms = Vec::from_iter((0..).zip(uptimes_ms));
            let mut observed = ObservedTime {
                has_gap: true,
                ..before_gap
            };
            observed.advance_to(starts.find_lower_bound(&uptimes_ms, 2).unwrap());
            observed.follow_agreed_time(TRUE_MS, 0);
            assert!(observed.get_unix_ms() <= TRUE_MS);
            assert_eq!(observed.has_gap, !is_closed, "{uptimes_ms:?}");
        }
    }

    #[test]
    fn drift_is_followed_and_a_clock_at_twice_the_speed_is_not() {
        const INTERVAL_MS: u64 = 10_000;
        for (excess_ms, expected_error_ms) in [(5, 5 * 8640), (INTERVAL_MS, 30)] {
            let (mut observed, mut agreed_ms) = (ObservedTime::new(TRUE_MS, 0), TRUE_MS);
            while observed.elapsed_ms < DAY_MS {
                observed.elapsed_ms += INTERVAL_MS;
                agreed_ms += INTERVAL_MS + excess_ms;
                observed.follow_agreed_time(agreed_ms, INTERVAL_MS);
            }
            assert_eq!(observed.get_unix_ms(), TRUE_MS + DAY_MS + expected_error_ms);
        }
    }
}
