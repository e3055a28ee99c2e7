//! The time that a member's nodes have seen elapse on their monotonic clocks, which no wall clock can advance.

use nilhaven_protocol::member::MAX_CLOCK_DIFFERENCE_MS;
use serde::{Deserialize, Serialize};

/// The origin follows wall clocks that agree with it by at most 1 ms in this many, which is twice
/// the largest frequency error that NTP corrects.
const SLEW_PERIOD_MS: u64 = 1000;

/// One reading of the wall clocks, in Unix milliseconds.
#[derive(Clone, Copy)]
pub struct WallClocks {
    /// See [`nilhaven_protocol::member::MemberNode::get_agreed_unix_ms`].
    pub agreed_ms: u64,
    pub local_ms: u64,
}

/// A trusted reading of the wall clocks, and the monotonic time since. Their sum is never ahead of
/// the real time, unless that reading was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedTime {
    /// How often an operator has replaced the origin.
    pub confirmation_count: u32,
    pub origin_unix_ms: u64,
    pub elapsed_ms: u64,
    /// Whether time may have passed that `elapsed_ms` lacks, as during a reboot.
    pub has_gap: bool,
}

pub fn is_same_time(first_ms: u64, second_ms: u64) -> bool {
    first_ms.abs_diff(second_ms) <= MAX_CLOCK_DIFFERENCE_MS
}

impl ObservedTime {
    pub fn new(origin_unix_ms: u64, confirmation_count: u32) -> Self {
        Self {
            confirmation_count,
            origin_unix_ms,
            elapsed_ms: 0,
            has_gap: false,
        }
    }

    pub fn get_unix_ms(self) -> u64 {
        self.origin_unix_ms.saturating_add(self.elapsed_ms)
    }

    /// Returns whether a node with `other` adopts `self`. The longer observation wins, so a node that
    /// is new, or was down or paused, follows its siblings and does not mislead them.
    pub fn supersedes(self, other: Self) -> bool {
        (self.confirmation_count, self.elapsed_ms) > (other.confirmation_count, other.elapsed_ms)
    }

    /// Corrects the drift of the last `interval_ms` towards `agreed_ms`, unless that has jumped.
    pub fn follow_agreed_time(&mut self, agreed_ms: u64, interval_ms: u64) {
        if is_same_time(agreed_ms, self.get_unix_ms()) {
            let max_step_ms = (interval_ms / SLEW_PERIOD_MS) as i64;
            let error_ms = agreed_ms.wrapping_sub(self.get_unix_ms()) as i64;
            let step_ms = error_ms.clamp(-max_step_ms, max_step_ms);
            self.origin_unix_ms = self.origin_unix_ms.saturating_add_signed(step_ms);
            self.has_gap = false;
        }
    }

    /// Returns the time by which reports expire. If it cannot be told which clock is wrong, that
    /// is the earlier time, which hides no report.
    pub fn select_expiry_time(self, clocks: WallClocks) -> u64 {
        let WallClocks {
            agreed_ms,
            local_ms,
        } = clocks;
        let observed_ms = self.get_unix_ms();
        if is_same_time(agreed_ms, observed_ms) {
            agreed_ms
        } else if is_same_time(local_ms, observed_ms) {
            local_ms
        } else if !self.has_gap {
            agreed_ms.min(observed_ms)
        } else if local_ms > observed_ms && !is_same_time(local_ms, agreed_ms) {
            agreed_ms.min(local_ms)
        } else {
            agreed_ms
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn wall_clocks_advance_the_expiry_time_only_after_a_gap() {
        // The errors of the agreed and the local clock, the length of the gap, and the resulting error.
        let cases = [
            (0, -2, 0, 0),
            (0, 2, 0, 0),
            (2, 0, 0, 0),
            (-2, 0, 0, 0),
            (2, 2, 0, 0),
            (2, -2, 0, 0),
            (-2, -2, 0, -2),
            (0, 0, 1, 0),
            (0, -2, 1, 0),
            (0, 2, 1, 0),
            (2, 0, 1, 0),
            (2, 2, 1, 2),
        ];
        let add_days = |days: i64| TRUE_MS.saturating_add_signed(days * DAY_MS as i64);
        for case @ (agreed_days, local_days, gap_days, expected_days) in cases {
            let observed = ObservedTime {
                has_gap: gap_days > 0,
                ..ObservedTime::new(add_days(-gap_days), 0)
            };
            let selected_ms = observed.select_expiry_time(WallClocks {
                agreed_ms: add_days(agreed_days),
                local_ms: add_days(local_days),
            });
            assert_eq!(selected_ms, add_days(expected_days), "{case:?}");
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
