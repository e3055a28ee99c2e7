//! The intervals at which nodes step, and send frames and batches.

use super::{GATEWAY_TIMEOUT, HEARTBEAT_INTERVAL, MIN_MARGIN};
use crate::time::{MILLISECOND, Micros};
use crate::tuning::Tuning;

/// The number of members above which batch frames, not queries, decide a coordinator's cost.
const LARGE_CONSORTIUM_SIZE: Micros = 80;

/// The round trips from which each hop's time follows. They exclude queues: otherwise load would
/// shorten the intervals, and shorter intervals would add load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathTimes {
    /// From the gateway to its t-th nearest aggregator.
    pub quorum_round_trip: Micros,
    /// From a coordinator to its farthest members.
    pub member_round_trip: Micros,
}

impl PathTimes {
    /// Returns the time of hops 3 to 7.
    pub const fn get_decision_time(&self) -> Micros {
        let submission = self.quorum_round_trip / 2;
        let scoring = self.member_round_trip + MIN_MARGIN;
        let opening = self.quorum_round_trip;
        submission + scoring + opening
    }

    /// Returns what is left of the deadline after the seven hops.
    pub const fn get_spare_time(&self) -> Micros {
        GATEWAY_TIMEOUT.saturating_sub(self.quorum_round_trip + self.get_decision_time())
    }
}

const _: () = {
    // With round trips of 10 to 40 ms, a typical query can be scored again after its coordinator fails.
    let regional = PathTimes {
        quorum_round_trip: 25 * MILLISECOND,
        member_round_trip: 40 * MILLISECOND,
    };
    let takeover_time = 2 * HEARTBEAT_INTERVAL
        + regional.quorum_round_trip / 2
        + regional.member_round_trip
        + MIN_MARGIN;
    assert!(takeover_time < regional.get_spare_time());
    // With 30 to 60 ms, it fits if nothing fails.
    let continental = PathTimes {
        quorum_round_trip: 45 * MILLISECOND,
        member_round_trip: 60 * MILLISECOND,
    };
    assert!(MIN_MARGIN < continental.get_spare_time());
};

/// A node's intervals. A packet or a wake-up costs far more than the queries in it, so each interval
/// buys CPU time with latency. An idle node or link waits for none of them.
#[derive(Clone, Debug)]
pub struct Pacing {
    /// The node's current path times.
    pub path: PathTimes,
    configured_interval: Micros,
}

impl Pacing {
    /// Creates the pacing of a node that has measured no link.
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            path: PathTimes::default(),
            configured_interval: Micros::from(tuning.batch_interval_ms) * MILLISECOND,
        }
    }

    /// Returns the configured batch interval, or down to a quarter of it where the links leave little spare time.
    fn get_base_interval(&self) -> Micros {
        let configured = self.configured_interval;
        (self.path.get_spare_time() / 6).clamp(configured / 4, configured)
    }

    /// Returns the time between two steps of a busy member node.
    pub fn get_member_interval(&self) -> Micros {
        self.get_base_interval() * crate::knob!("X_MEMBER", 4) / 16
    }

    /// Returns the time between two steps of a busy aggregator node.
    pub fn get_aggregator_interval(&self) -> Micros {
        self.get_base_interval() * crate::knob!("X_AGGREGATOR", 2) / 16
    }

    /// Returns the least time between two frames of a link, unless one of them is urgent.
    pub fn get_frame_interval(&self) -> Micros {
        self.get_base_interval() * crate::knob!("X_FRAME", 4) / 16
    }

    /// Returns the time between two batches of a busy coordinator.
    pub fn get_batch_interval(&self, member_count: usize) -> Micros {
        let member_count = (member_count as Micros).max(LARGE_CONSORTIUM_SIZE);
        self.get_base_interval() * crate::knob!("X_BATCH", 16) / 16 * member_count
            / LARGE_CONSORTIUM_SIZE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_shrink_only_where_the_links_leave_little_spare_time() {
        let get_interval = |quorum_ms, member_ms| {
            let mut pacing = Pacing::new(&Tuning::default());
            pacing.path = PathTimes {
                quorum_round_trip: quorum_ms * MILLISECOND,
                member_round_trip: member_ms * MILLISECOND,
            };
            pacing.get_batch_interval(40)
        };
        assert_eq!(get_interval(0, 0), get_interval(35, 40));
        assert_eq!(get_interval(60, 60), get_interval(0, 0) / 4);
    }
}
