//! The time by which reports expire, and how this node's wall clock compares with it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_protocol::member::{MAX_CLOCK_DIFFERENCE_MS, MemberNode};
use nilhaven_protocol::time::{MILLISECOND, Now};
use nilhaven_store::StoreError;

use crate::clock::read_clocks;
use crate::driver::Driver;

/// Rejects a jump of the aggregators' clocks that this node's clocks have not made.
#[derive(Default)]
struct JumpFilter {
    /// The last accepted time minus the monotonic time of that reading, or 0 before the first.
    offset_ms: AtomicU64,
}

impl JumpFilter {
    /// Returns whether `agreed_ms` matches the local wall clock or continues the last accepted time.
    fn accept_time(&self, agreed_ms: u64, now: Now) -> bool {
        let offset_ms = agreed_ms.saturating_sub(now.monotonic / MILLISECOND);
        let previous_offset_ms = self.offset_ms.load(Ordering::Relaxed);
        let is_accepted = previous_offset_ms == 0
            || offset_ms.abs_diff(previous_offset_ms) <= MAX_CLOCK_DIFFERENCE_MS
            || agreed_ms.abs_diff(now.unix_ms) <= MAX_CLOCK_DIFFERENCE_MS;
        if is_accepted {
            self.offset_ms.store(offset_ms, Ordering::Relaxed);
        }
        is_accepted
    }
}

/// Reads [`MemberNode::get_agreed_unix_ms`].
pub struct AgreedClock {
    driver: Arc<Driver<MemberNode>>,
    filter: JumpFilter,
}

impl AgreedClock {
    pub fn new(driver: Arc<Driver<MemberNode>>) -> Self {
        Self {
            driver,
            filter: JumpFilter::default(),
        }
    }

    /// Returns the agreed time and the local wall clock, or `None` if the time is unknown.
    fn read_times(&self) -> Option<(u64, u64)> {
        let (state, now) = (self.driver.lock_node(), read_clocks());
        let agreed_ms = state.get_agreed_unix_ms(now)?;
        (self.filter.accept_time(agreed_ms, now)).then_some((agreed_ms, now.unix_ms))
    }

    /// Returns the agreed time, if it is known.
    pub fn read_unix_ms(&self) -> Option<u64> {
        self.read_times().map(|(agreed_ms, _)| agreed_ms)
    }

    /// Returns why reports do not expire, or else how far this node's clock is from the agreed time.
    pub fn describe_error(&self) -> Option<String> {
        match self.read_times() {
            Some((agreed_ms, local_ms)) => describe_difference(agreed_ms, local_ms),
            None => Some(StoreError::UnknownTime.to_string()),
        }
    }

    /// Fails if the agreed time is unknown or ahead of this node's clock, which may be the right
    /// one. Unlike an expiry, a purge is not undone when the clocks are corrected.
    pub fn check_for_purge(&self) -> Result<(), String> {
        let times = self.read_times();
        let (agreed_ms, local_ms) = times.ok_or_else(|| StoreError::UnknownTime.to_string())?;
        match describe_difference(agreed_ms, local_ms).filter(|_| local_ms < agreed_ms) {
            Some(error) => Err(format!("{error}; correct the clocks before a purge")),
            None => Ok(()),
        }
    }
}

fn describe_difference(agreed_ms: u64, local_ms: u64) -> Option<String> {
    let error_ms = local_ms.abs_diff(agreed_ms);
    let direction = match local_ms < agreed_ms {
        true => "behind",
        false => "ahead of",
    };
    (error_ms > MAX_CLOCK_DIFFERENCE_MS).then(|| {
        let error_s = error_ms / 1000;
        format!("this node's clock is {error_s} s {direction} the aggregators' clocks")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jump_of_the_agreed_time_is_accepted_only_if_the_local_clock_confirms_it() {
        const DAY_MS: i64 = 86_400_000;
        let filter = JumpFilter::default();
        // The readings are an hour apart. Each has the errors of the agreed and of the local time.
        let readings = [
            (0, -DAY_MS, true),
            (0, DAY_MS, true),
            (DAY_MS, 0, false),
            (DAY_MS, 0, false),
            (-DAY_MS, 0, false),
            (0, -DAY_MS, true),
            (DAY_MS, DAY_MS, true),
            (0, 0, true),
        ];
        for (hour, (agreed_error_ms, local_error_ms, expected)) in (0..).zip(readings) {
            let elapsed_ms: u64 = hour * 3_600_000;
            let true_ms = 1_800_000_000_000 + elapsed_ms;
            let now = Now {
                monotonic: elapsed_ms * MILLISECOND,
                unix_ms: true_ms.saturating_add_signed(local_error_ms),
            };
            let agreed_ms = true_ms.saturating_add_signed(agreed_error_ms);
            assert_eq!(filter.accept_time(agreed_ms, now), expected, "hour {hour}");
        }
    }
}
