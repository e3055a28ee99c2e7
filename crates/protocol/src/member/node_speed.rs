//! Compares the time that a query takes through each of a member's nodes (journal/design/uplink-selection.md).

use crate::message::SiblingStatus;
use crate::time::{Micros, SECOND};
use crate::timing::estimators::WindowedMinimum;
use crate::timing::{MAX_ROUND_TRIP_EXCESS, MIN_MARGIN};

/// How long a node that was slow ranks behind the others. Slowness tends to recur.
const HOLD_DOWN_TIME: Micros = 10 * SECOND;
/// A query waits three times for the node that serves it, and the longest waits are about four times the mean.
const WAIT_WEIGHT: Micros = 12;
/// The least and the most time by which a node may be slower than the fastest.
const TOLERANCES: [Micros; 2] = [MIN_MARGIN / 2, 2 * MIN_MARGIN];

/// What is known of one node's speed.
#[derive(Default)]
pub(super) struct NodeSpeed {
    /// See [`SiblingStatus::quorum_round_trip`].
    pub quorum_round_trip: Option<Micros>,
    /// See [`SiblingStatus::input_wait`].
    pub input_wait: Micros,
    /// See [`SiblingStatus::is_saturated`].
    pub is_saturated: bool,
    /// When the status was last set.
    pub updated_at: Micros,
    /// From the local node, without queues.
    link_round_trip: Micros,
    slow_until: Micros,
}

impl NodeSpeed {
    /// Returns the part of a query's time that depends on the node. Hops 1, 2, 3 and 7 use its links.
    fn get_query_time(&self) -> Option<Micros> {
        Some(2 * self.quorum_round_trip? + self.link_round_trip + WAIT_WEIGHT * self.input_wait)
    }

    /// Returns whether a query through this node takes over `tolerance` more than through `other`.
    fn is_slower(&self, other: &Self, tolerance: Micros) -> bool {
        // Where every node waits, the estimates differ by chance.
        let tolerance = tolerance + WAIT_WEIGHT * other.input_wait;
        // An older status would not show a delay that has just begun at every node. A saturated node
        // waits less only while it has less work.
        let is_comparable = other.updated_at >= self.updated_at && !other.is_saturated;
        (is_comparable || self.has_slower_links(other))
            && (self.get_query_time().zip(other.get_query_time()))
                .is_some_and(|(own, other)| own > other + tolerance)
    }

    /// Returns whether the node's round trip to a quorum exceeds that of `other` by more than any jitter.
    pub fn has_slower_links(&self, other: &Self) -> bool {
        (self.quorum_round_trip.zip(other.quorum_round_trip))
            .is_some_and(|(own, other)| own > other + MAX_ROUND_TRIP_EXCESS)
    }

    /// Returns a key that is least for the nodes that are not slow, or else for the one that was slow longest ago.
    pub fn get_rank(&self, now: Micros) -> Micros {
        self.slow_until.saturating_sub(now)
    }

    /// Takes the `status` of a sibling, whose clock `clock` follows.
    pub fn observe_status(&mut self, status: &SiblingStatus, clock: &SiblingClock, now: Micros) {
        self.updated_at = now;
        self.quorum_round_trip = status.quorum_round_trip.map(Micros::from);
        (self.input_wait, self.is_saturated) = (status.input_wait.into(), status.is_saturated);
        let differences = clock.get_difference().zip(status.clock_difference);
        let round_trip =
            differences.map_or(0, |(inbound, outbound)| inbound.wrapping_add(outbound));
        self.link_round_trip = round_trip.clamp(0, SECOND as i64) as Micros;
    }
}

/// Holds down each of `nodes` that would take over a quarter of `spare_time` more than the fastest.
pub(super) fn mark_slow_nodes(nodes: &mut [&mut NodeSpeed], spare_time: Micros, now: Micros) {
    let tolerance = (spare_time / 4).clamp(TOLERANCES[0], TOLERANCES[1]);
    for index in 0..nodes.len() {
        if (nodes.iter()).any(|other| nodes[index].is_slower(other, tolerance)) {
            nodes[index].slow_until = now + HOLD_DOWN_TIME;
        }
    }
}

/// The round trip to a quorum without short delays: a large increase counts at once, and a small one if it lasts.
#[derive(Default)]
pub(super) struct RoundTripFilter([Option<Micros>; 2]);

impl RoundTripFilter {
    /// Takes the newest `round_trip`, and returns the filtered one.
    pub fn filter_sample(&mut self, round_trip: Option<Micros>) -> Option<Micros> {
        let previous = self.0;
        self.0 = [previous[1], round_trip];
        let round_trip = round_trip?;
        let least = previous.into_iter().flatten().fold(round_trip, Micros::min);
        Some(least.max(round_trip.saturating_sub(MAX_ROUND_TRIP_EXCESS)))
    }
}

/// The local monotonic clock at the arrival of a sibling's message, less the sibling's when it was sent.
#[derive(Default)]
pub(super) struct SiblingClock(WindowedMinimum<SECOND, i64>);

impl SiblingClock {
    pub fn add_sample(&mut self, sent_at: Micros, now: Micros) {
        self.0.add_sample(now.wrapping_sub(sent_at) as i64, now);
    }

    /// Returns the least recent difference.
    pub fn get_difference(&self) -> Option<i64> {
        self.0.get()
    }

    /// Returns the time on the sibling's clock at which a message must leave to arrive at `local_time`.
    pub fn get_send_time(&self, local_time: Micros) -> Micros {
        (self.get_difference()).map_or(Micros::MAX, |difference| {
            local_time.saturating_sub_signed(difference)
        })
    }
}
