//! The timing model: every duration of the query path, derived from the deadline.
//!
//! - A [`Budget`] gives each hop its measured time, and reserves a round trip for a
//!   hedge. The rest of the deadline is spare.
//! - The *queue time*, how long work waits for a processor, is the load signal.
//! - A [`Pacer`] spends spare time on batching in proportion to the queue time. It refuses a
//!   proportion of new queries by the queue time, the delay of OPRF requests and recent timeouts.
//!
//! `journal/timing-model.md` has the measurements behind the model.

use crate::time::{MILLISECOND, Micros, SECOND};
use crate::tuning::Tuning;

/// The time within which a client gets its response.
pub const QUERY_DEADLINE: Micros = 200 * MILLISECOND;
/// The part of the deadline that is left for the client's own network and scheduling.
const CLIENT_MARGIN: Micros = QUERY_DEADLINE / 50;
/// The longest that a gateway works on a query.
pub const GATEWAY_TIMEOUT: Micros = QUERY_DEADLINE - CLIENT_MARGIN;
/// How long a coordinator works on a query. A value that is chosen late still serves a retry.
pub const QUERY_LIFETIME: Micros = 3 * QUERY_DEADLINE;

/// The least time that a step may take beyond its round trip before it is late. Margins are learned
/// from recent steps, between this and [`MAX_MARGIN`].
pub const MIN_MARGIN: Micros = QUERY_DEADLINE / 25;
/// See [`MIN_MARGIN`].
pub const MAX_MARGIN: Micros = QUERY_DEADLINE / 4;
/// How late a node must be to count as stalled, so that nothing waits for it.
pub const STALL_TIMEOUT: Micros = QUERY_DEADLINE / 2;
/// The longest that a message waits for another on its link, while its query waits for a farther node
/// or does not need it unless a node fails.
pub const MAX_SLACK: Micros = QUERY_DEADLINE / 8;

/// How often an aggregator sends a heartbeat to each peer. A query survives its coordinator only if
/// the failure is noticed within a small part of the deadline.
pub const HEARTBEAT_INTERVAL: Micros = QUERY_DEADLINE / 40;
/// The same once the committee has had no query for [`LINK_TIMEOUT`].
pub const IDLE_HEARTBEAT_INTERVAL: Micros = QUERY_DEADLINE / 2;
/// How often estimates that follow from many links, such as routes and budgets, are computed again.
pub const REFRESH_INTERVAL: Micros = QUERY_DEADLINE / 2;
/// How often a member node pings each aggregator node and each of its siblings.
pub const PING_INTERVAL: Micros = SECOND / 2;
/// The silence after which a link is down: two lost pings.
pub const LINK_TIMEOUT: Micros = 2 * PING_INTERVAL + QUERY_DEADLINE + STALL_TIMEOUT;

/// The least batching time, however little is spare. With less, packets exhaust the processors.
const MIN_BATCHING_TIME: Micros = QUERY_DEADLINE / 32;
/// The batching time that each microsecond of queue time buys.
const BATCHING_GAIN: Micros = 40;
/// A generous count of the times that a request and its reply wait for a step.
const WAITS_PER_ROUND_TRIP: Micros = 12;
/// The most refusals for each timeout beyond one in a hundred queries.
const REFUSALS_PER_TIMEOUT: f64 = 12.0;
/// The number of members above which batch frames, not queries, decide a coordinator's cost.
const LARGE_CONSORTIUM_SIZE: Micros = 80;

/// The round trips from which each hop's time follows. They exclude queues: otherwise load would
/// shrink the spare time, and less batching would add more load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Budget {
    /// From the gateway to its t-th nearest aggregator.
    pub quorum_round_trip: Micros,
    /// From a coordinator to its farthest members.
    pub member_round_trip: Micros,
}

impl Budget {
    const fn get_path_time(&self) -> Micros {
        let evaluation = self.quorum_round_trip;
        let submission = self.quorum_round_trip / 2;
        let scoring = self.member_round_trip + MIN_MARGIN;
        let opening = self.quorum_round_trip;
        evaluation + submission + scoring + opening
    }

    /// Returns what is left of the deadline after the hops and a hedge, which goes to near nodes.
    pub const fn get_spare_time(&self) -> Micros {
        GATEWAY_TIMEOUT.saturating_sub(self.get_path_time() + self.member_round_trip * 2 / 3)
    }
}

const _: () = {
    // With round trips of 10 to 40 ms, a typical query can be scored again after its coordinator fails.
    let regional = Budget {
        quorum_round_trip: 25 * MILLISECOND,
        member_round_trip: 40 * MILLISECOND,
    };
    let takeover_time = 2 * HEARTBEAT_INTERVAL
        + regional.quorum_round_trip / 2
        + regional.member_round_trip
        + MIN_MARGIN;
    assert!(regional.get_path_time() + MIN_BATCHING_TIME + takeover_time <= GATEWAY_TIMEOUT);
    // With 30 to 60 ms, it fits if nothing fails.
    let continental = Budget {
        quorum_round_trip: 45 * MILLISECOND,
        member_round_trip: 60 * MILLISECOND,
    };
    assert!(continental.get_path_time() + MIN_BATCHING_TIME + MIN_MARGIN <= GATEWAY_TIMEOUT);
    assert!(MAX_MARGIN < STALL_TIMEOUT && QUERY_LIFETIME < LINK_TIMEOUT);
};

/// Turns a node's budget and load into its batching intervals and its admission rate.
#[derive(Clone, Debug)]
pub struct Pacer {
    /// The node's current budget.
    pub budget: Budget,
    /// The queue time of the other nodes that this node's work passes through.
    pub downstream_queue_time: Micros,
    local_queue_time: Micros,
    /// The sum of the queue times in hops 1 and 2.
    evaluation_queue_time: Micros,
    /// Its last sample.
    last_evaluation_queue_time: Micros,
    /// The fraction of recent queries that missed their deadline.
    timeout_fraction: f64,
    idle_batching_time: Micros,
    max_batching_time: Micros,
    queue_target: Micros,
}

impl Pacer {
    /// Creates the pacer of an idle node.
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            budget: Budget::default(),
            downstream_queue_time: 0,
            local_queue_time: 0,
            evaluation_queue_time: 0,
            last_evaluation_queue_time: 0,
            timeout_fraction: 0.0,
            idle_batching_time: Micros::from(tuning.batching_ms) * MILLISECOND,
            max_batching_time: Micros::from(tuning.max_batching_ms) * MILLISECOND,
            queue_target: Micros::from(tuning.queue_target_ms) * MILLISECOND,
        }
    }

    /// Takes one step's queue time.
    pub fn observe_queue_time(&mut self, queue_time: Micros) {
        let sample = queue_time.min(2 * MIN_MARGIN);
        self.local_queue_time = (7 * self.local_queue_time + sample) / 8;
    }

    /// Takes the time of one OPRF request beyond its round trip. A single pause refuses no query.
    pub fn observe_evaluation_delay(&mut self, delay: Micros) {
        let batching_time = self.get_member_interval() + 3 * self.get_aggregator_interval();
        let sample = delay
            .saturating_sub(batching_time)
            .min(2 * self.queue_target);
        self.last_evaluation_queue_time = sample;
        self.evaluation_queue_time = (15 * self.evaluation_queue_time + sample) / 16;
    }

    /// Takes the end of one query.
    pub fn observe_query(&mut self, has_timed_out: bool) {
        self.timeout_fraction +=
            (f64::from(u8::from(has_timed_out)) - self.timeout_fraction) / 128.0;
    }

    /// Returns the node's own smoothed queue time.
    pub fn get_local_queue_time(&self) -> Micros {
        self.local_queue_time
    }

    fn get_queue_time(&self) -> Micros {
        self.local_queue_time.max(self.downstream_queue_time)
    }

    /// Returns the mean time that a query waits, over all its hops, to share work with others. The
    /// three intervals below divide it: a query waits about three member intervals, ten aggregator
    /// intervals and half a batch interval.
    fn get_batching_time(&self) -> Micros {
        let affordable = self.budget.get_spare_time().max(MIN_BATCHING_TIME);
        (BATCHING_GAIN * self.get_queue_time())
            .max(self.idle_batching_time)
            .min(affordable.min(self.max_batching_time))
    }

    /// Returns the time between two steps of a busy member node.
    pub fn get_member_interval(&self) -> Micros {
        self.get_batching_time() / 7
    }

    /// Returns the time between two steps of a busy aggregator node.
    pub fn get_aggregator_interval(&self) -> Micros {
        self.get_batching_time() / 24
    }

    /// Returns the time between two batches of a busy coordinator.
    pub fn get_batch_interval(&self, member_count: usize) -> Micros {
        let interval = self.get_batching_time() / 3 + MIN_BATCHING_TIME * 3 / 4;
        let scaled = interval * member_count as Micros / LARGE_CONSORTIUM_SIZE;
        interval.max(scaled.min(self.budget.get_spare_time()))
    }

    /// Returns the same if a query cannot wait. Extra batches would feed an overload or a congested
    /// network, so it is shorter only if the load is low and the links alone leave no spare time.
    pub fn get_min_batch_interval(&self, member_count: usize) -> Micros {
        self.get_batch_interval(member_count)
            .min(self.budget.get_spare_time().max(8 * self.local_queue_time))
    }

    /// Returns the fraction of new queries to refuse: none at the target queue time, and nearly all
    /// at one and a half times that. The rest keep the signal current.
    pub fn get_refusal_fraction(&self) -> f64 {
        // A delay that the waits for processors cannot explain is a slower network, which refusals do not help.
        let queue_time = self
            .evaluation_queue_time
            .min(WAITS_PER_ROUND_TRIP * self.get_queue_time());
        let excess = queue_time.saturating_sub(self.queue_target);
        // Nor do they help while the queries still finish in time.
        let limit = REFUSALS_PER_TIMEOUT * (self.timeout_fraction - 0.01).max(0.0);
        (2.0 * excess as f64 / self.queue_target as f64)
            .min(limit)
            .max(self.get_surge_fraction())
            .min(0.95)
    }

    /// Returns the same for a surge, in which queues outgrow the deadline before a gateway has enough
    /// samples. One delayed request suffices if steps wait long too.
    fn get_surge_fraction(&self) -> f64 {
        if self.last_evaluation_queue_time < self.queue_target {
            return 0.0;
        }
        (3 * self.get_queue_time()).saturating_sub(self.queue_target) as f64
            / self.queue_target as f64
    }

    /// Returns how long a gateway may work on a query that it reads now. The request may have waited for
    /// this step, and both it and the answer wait for a processor.
    pub fn get_gateway_timeout(&self) -> Micros {
        GATEWAY_TIMEOUT
            - (self.get_member_interval() + 4 * self.local_queue_time).min(MAX_MARGIN / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pacer(round_trip_ms: Micros, queue_time: Micros) -> Pacer {
        let mut pacer = Pacer::new(&Tuning::default());
        let round_trip = round_trip_ms * MILLISECOND;
        pacer.budget = Budget {
            quorum_round_trip: round_trip,
            member_round_trip: round_trip + 15 * MILLISECOND,
        };
        (0..200).for_each(|_| pacer.observe_queue_time(queue_time));
        pacer
    }

    #[test]
    fn batching_grows_with_the_load_within_the_spare_time() {
        let idle = create_pacer(30, 0);
        assert_eq!(idle.get_batching_time(), idle.idle_batching_time);
        let busy = create_pacer(30, 5 * MILLISECOND);
        assert_eq!(busy.get_batching_time(), busy.budget.get_spare_time());
        assert!(busy.get_batching_time() > idle.get_batching_time());
        let far = create_pacer(45, 5 * MILLISECOND);
        assert_eq!(far.get_batching_time(), MIN_BATCHING_TIME);
    }

    #[test]
    fn a_surge_refuses_queries_after_one_delayed_request() {
        let mut pacer = create_pacer(25, 10 * MILLISECOND);
        assert_eq!(pacer.get_refusal_fraction(), 0.0);
        pacer.observe_evaluation_delay(QUERY_DEADLINE);
        assert_eq!(pacer.get_refusal_fraction(), 0.95);
    }

    #[test]
    fn a_standing_queue_refuses_queries_and_a_pause_does_not() {
        let mut pacer = create_pacer(25, MILLISECOND);
        let delay_requests = |pacer: &mut Pacer, count| {
            (0..20).for_each(|_| pacer.observe_query(true));
            (0..count).for_each(|_| pacer.observe_evaluation_delay(SECOND));
            pacer.get_refusal_fraction()
        };
        assert_eq!(delay_requests(&mut pacer, 8), 0.0);
        assert_eq!(delay_requests(&mut pacer, 200), 0.95);
        (0..1_000).for_each(|_| pacer.observe_query(false));
        assert_eq!(pacer.get_refusal_fraction(), 0.0, "queries finish in time");
        let idle = &mut create_pacer(25, MILLISECOND / 4);
        assert_eq!(
            delay_requests(idle, 200),
            0.0,
            "a slower network is no overload"
        );
    }
}
