//! The intervals at which nodes step, and send OPRF requests and batches.

use super::schedule::MAX_SLOT_LENGTH;
use super::{GATEWAY_TIMEOUT, HEARTBEAT_INTERVAL, MAX_SLACK, MIN_MARGIN};
use crate::message::MAX_MERGED_ELEMENTS;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::tuning::Tuning;

/// The number of members above which batch frames, not queries, decide a coordinator's cost.
const LARGE_CONSORTIUM_SIZE: Micros = 80;

/// The number of members up to which a slot has the configured length.
const BASE_MEMBER_COUNT: f64 = 40.0;
/// 400 members have slots of 2.5 times that length.
const SLOT_LENGTH_EXPONENT: f64 = 0.4;
/// The mean number of queries in a slot below which slots would save few batches.
const MIN_QUERIES_PER_SLOT: u64 = 4;
/// A rotation ends only once its conditions are missed by this factor.
const ROTATION_HYSTERESIS: f64 = 1.25;
/// The spare time that slots leave for the opening's margin and for hedges.
const SLOT_RESERVED_TIME: Micros = 5 * MIN_MARGIN;

/// The mean waits for a core from which cores are scarce, and from which steps are longest.
const SCARCE_CORE_WAITS: [Micros; 2] = [100, 300];
/// The same for the percentage of the cores that other processes use. With many cores, waits only grow at about 85%,
/// when queries already miss their deadline. Longer intervals lower the use, so it settles in this range
/// (journal/design/wake-pacing.md).
const SCARCE_CONTENTION_PERCENTS: [u64; 2] = [50, 80];
/// The spare time that no interval may use.
const RESERVED_TIME: Micros = 2 * MIN_MARGIN;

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

/// What one step has waited for. The wake interval does not count.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadWaits {
    /// The longest that one of the step's inputs has waited while the thread worked or lacked a core.
    pub input: Micros,
    /// How long the thread has waited behind other threads for a core. Its own work would grow with its
    /// interval, and time that a hypervisor takes does not shrink with it, so neither counts.
    pub core: Micros,
    /// How much of the node's cores other processes use, which predicts that wait.
    pub contention_percent: u64,
}

/// A node's intervals. A packet or a wake-up costs far more than the queries in it, so each interval
/// buys CPU time with latency. An idle node waits for none of them.
#[derive(Clone, Debug)]
pub struct Pacing {
    /// The node's current path times.
    pub path: PathTimes,
    /// The length of the slots for which this member node's queries wait, or 0.
    pub slot_length: Micros,
    configured_interval: Micros,
    min_rotation_rate: f64,
    /// Smoothed.
    waits: ThreadWaits,
}

impl Pacing {
    /// Creates the pacing of a node that has measured no link.
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            path: PathTimes::default(),
            waits: ThreadWaits::default(),
            slot_length: 0,
            min_rotation_rate: tuning.min_rotation_rate.into(),
            configured_interval: Micros::from(tuning.batch_interval_ms) * MILLISECOND,
        }
    }

    /// Replaces the configured values, and keeps the measured ones.
    pub fn set_tuning(&mut self, tuning: &Tuning) {
        *self = Self {
            path: self.path,
            slot_length: self.slot_length,
            waits: self.waits,
            ..Self::new(tuning)
        };
    }

    /// Takes the waits of one step.
    pub fn observe_waits(&mut self, waits: ThreadWaits) {
        self.waits.input = (7 * self.waits.input + waits.input.min(2 * MIN_MARGIN)) / 8;
        self.waits.core = (31 * self.waits.core + waits.core.min(MIN_MARGIN / 2)) / 32;
        self.waits.contention_percent = waits.contention_percent;
    }

    /// Returns how long a gateway may work on a query that has passed through `node_count` nodes of its
    /// member. At each, the request may have waited for a step, and both it and the answer for the thread.
    pub fn get_gateway_timeout(&self, node_count: Micros) -> Micros {
        // A longer interval makes each step longer, but that work is part of the interval.
        let thread_wait = (4 * self.waits.input).saturating_sub(self.get_contention_growth() / 2);
        GATEWAY_TIMEOUT - (node_count * (self.get_member_interval() + thread_wait)).min(MAX_SLACK)
    }

    /// Returns the configured batch interval, or down to an eighth of it where the links leave little spare time.
    fn get_base_interval(&self) -> Micros {
        let affordable = self.path.get_spare_time().saturating_sub(RESERVED_TIME) / 6;
        affordable.clamp(self.configured_interval / 8, self.configured_interval)
    }

    /// Returns 0 while cores are idle, and up to the base interval while they are scarce. Fewer steps then
    /// shorten every wait for a core by more than they add.
    fn get_growth(&self) -> Micros {
        self.get_wait_growth().max(self.get_contention_growth())
    }

    fn get_wait_growth(&self) -> Micros {
        self.interpolate_growth(self.waits.core, SCARCE_CORE_WAITS)
    }

    /// Returns 0 while other processes leave the node's cores idle, and up to the base interval while they use most.
    ///
    /// They are then probably other nodes, so work that this node causes elsewhere delays it too
    /// (journal/design/load-amplification.md).
    pub fn get_contention_growth(&self) -> Micros {
        self.interpolate_growth(self.waits.contention_percent, SCARCE_CONTENTION_PERCENTS)
    }

    fn interpolate_growth(&self, signal: u64, [low, high]: [u64; 2]) -> Micros {
        self.get_base_interval() * (signal.clamp(low, high) - low) / (high - low)
    }

    /// Returns whether other processes use so much of the cores that the node's own requests would slow them.
    pub fn has_contended_cores(&self) -> bool {
        self.get_contention_growth() > self.get_base_interval() / 4
    }

    /// Returns whether the node's cores are so busy that any further work would wait for them.
    pub fn has_saturated_cores(&self) -> bool {
        self.waits.core >= SCARCE_CORE_WAITS[0]
            || self.waits.contention_percent >= SCARCE_CONTENTION_PERCENTS[1]
    }

    /// Returns whether cores are so scarce that optional work would soon cause a queue.
    pub fn lacks_idle_cores(&self) -> bool {
        self.has_contended_cores() || self.get_wait_growth() > self.get_base_interval() / 2
    }

    /// Returns the detour that a query may take so that fewer coordinators send batches. It is 0 unless cores are scarce.
    pub fn get_concentration_time(&self) -> Micros {
        self.get_wait_growth().max(3 * self.get_contention_growth())
    }

    /// Returns the time between two steps of a busy member node.
    pub fn get_member_interval(&self) -> Micros {
        // Slots already take spare time, and their inputs come in a few bursts, so longer steps save little.
        let factor = if self.slot_length > 0 { 1 } else { 3 };
        (self.get_base_interval() + factor * self.get_growth()) / 8
    }

    /// Returns the time between two steps of a busy aggregator node.
    pub fn get_aggregator_interval(&self) -> Micros {
        (self.get_base_interval() + self.get_growth()) / 16
    }

    /// Returns the elements from which an OPRF server's job takes no further request. Small jobs run side by side,
    /// which needs idle cores, and each leaves part of a vector empty.
    pub fn get_evaluation_job_size(&self) -> usize {
        MAX_MERGED_ELEMENTS * if self.has_contended_cores() { 2 } else { 1 }
    }

    /// Returns [`Status::tick_interval`](crate::message::Status::tick_interval). The queries of one tick share their
    /// frames on every hop, so no link needs an interval of its own.
    pub fn get_tick_interval(&self) -> u16 {
        let interval = 3 * (self.get_base_interval() + self.get_growth()) / 4;
        interval.try_into().unwrap_or(u16::MAX)
    }

    /// Returns the time between two batches of a committee with `query_rate` queries per second, or `None` if
    /// queries should not wait for slots. `has_slots` says whether they do so now.
    ///
    /// The wait grows with the length, and the CPU time with its inverse, so the length grows with the members.
    /// It follows less than their square root, because more batches then need time for a cover.
    pub fn get_slot_length(
        &self,
        member_count: usize,
        query_rate: u64,
        has_slots: bool,
    ) -> Option<Micros> {
        let member_factor = (member_count as f64 / BASE_MEMBER_COUNT).max(1.0);
        let tolerance = if has_slots { ROTATION_HYSTERESIS } else { 1.0 };
        let min_rate = self.min_rotation_rate / member_factor.powi(3);
        if tolerance * (query_rate as f64) < min_rate {
            return None;
        }
        let affordable = self
            .path
            .get_spare_time()
            .saturating_sub(SLOT_RESERVED_TIME)
            / 2;
        let length = ((self.configured_interval as f64 * member_factor.powf(SLOT_LENGTH_EXPONENT))
            as Micros)
            .min(affordable)
            .min(MAX_SLOT_LENGTH);
        (2 * length >= self.configured_interval
            && tolerance * (length * query_rate) as f64 >= (MIN_QUERIES_PER_SLOT * SECOND) as f64)
            .then_some(length)
    }

    /// Returns the time between two batches of a busy coordinator outside its slots.
    pub fn get_batch_interval(&self, member_count: usize) -> Micros {
        let interval = self.get_base_interval() + 2 * self.get_growth() / 3;
        let member_count = (member_count as Micros).max(LARGE_CONSORTIUM_SIZE);
        let interval = interval.max(self.configured_interval / 2);
        let scaled = interval * member_count / LARGE_CONSORTIUM_SIZE;
        interval.max(scaled.min(self.path.get_spare_time()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_grow_with_the_wait_for_a_core_and_not_with_their_own_work() {
        let get_interval = |input, core| {
            let mut pacing = Pacing::new(&Tuning::default());
            let waits = ThreadWaits {
                input,
                core,
                contention_percent: 0,
            };
            (0..500).for_each(|_| pacing.observe_waits(waits));
            pacing.get_member_interval()
        };
        assert_eq!([get_interval(0, 0), get_interval(5_000, 0)], [1_000; 2]);
        assert!((3_900..=4_000).contains(&get_interval(5_000, 5_000)));
    }

    #[test]
    fn steps_and_ticks_grow_with_the_load_of_other_processes_before_a_thread_waits() {
        let intervals = [50, 62, 80, 100].map(|contention_percent| {
            let mut pacing = Pacing::new(&Tuning::default());
            pacing.observe_waits(ThreadWaits {
                contention_percent,
                ..ThreadWaits::default()
            });
            [
                pacing.get_member_interval(),
                pacing.get_aggregator_interval(),
                pacing.get_tick_interval().into(),
            ]
        });
        let longest = [4_000, 1_000, 12_000];
        assert_eq!(
            intervals,
            [[1_000, 500, 6_000], [2_200, 700, 8_400], longest, longest]
        );
    }

    #[test]
    fn steps_in_a_rotation_grow_less_with_other_processes() {
        let intervals = [50, 65, 80].map(|contention_percent| {
            let mut pacing = Pacing::new(&Tuning::default());
            pacing.slot_length = 8 * MILLISECOND;
            pacing.observe_waits(ThreadWaits {
                contention_percent,
                ..ThreadWaits::default()
            });
            pacing.get_member_interval()
        });
        assert_eq!(intervals, [1_000, 1_500, 2_000]);
    }

    fn create_contended_pacing(contention_percent: u64, input: Micros) -> Pacing {
        let mut pacing = Pacing::new(&Tuning::default());
        let waits = ThreadWaits {
            input,
            core: 0,
            contention_percent,
        };
        (0..500).for_each(|_| pacing.observe_waits(waits));
        pacing
    }

    #[test]
    fn aggregators_merge_jobs_only_on_contended_cores() {
        let sizes = [50, 80].map(|contention_percent| {
            create_contended_pacing(contention_percent, 0).get_evaluation_job_size()
        });
        assert_eq!(sizes, [64, 128]);
    }

    #[test]
    fn a_gateway_reserves_time_for_long_steps_but_not_for_work_within_its_interval() {
        let get_reserved_time =
            |input| GATEWAY_TIMEOUT - create_contended_pacing(80, input).get_gateway_timeout(2);
        assert_eq!([0, 1_000].map(get_reserved_time), [8_000; 2]);
        assert_eq!(get_reserved_time(4_000), MAX_SLACK);
    }

    #[test]
    fn slots_start_with_the_rate_and_the_members_and_end_later() {
        for (member_count, query_rate, contention_percent, expected) in [
            (40, 80_000, 0, [false, false]),
            (40, 140_000, 0, [false, true]),
            (40, 150_000, 0, [true, true]),
            (40, 60_000, 70, [false, false]),
            (200, 2_000, 70, [true, true]),
        ] {
            let mut pacing = Pacing::new(&Tuning::default());
            pacing.observe_waits(ThreadWaits {
                contention_percent,
                ..ThreadWaits::default()
            });
            let lengths = [false, true]
                .map(|has_slots| pacing.get_slot_length(member_count, query_rate, has_slots));
            assert_eq!(
                lengths.map(|length| length.is_some()),
                expected,
                "{member_count} members, {query_rate}/s, {contention_percent}%"
            );
        }
    }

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
        assert_eq!(get_interval(0, 0), get_interval(30, 40));
        assert_eq!(get_interval(60, 60), get_interval(0, 0) / 2);
    }

    #[test]
    fn the_batch_interval_of_a_large_consortium_fits_in_the_spare_time() {
        let mut pacing = Pacing::new(&Tuning::default());
        pacing.path = PathTimes {
            quorum_round_trip: 30 * MILLISECOND,
            member_round_trip: 40 * MILLISECOND,
        };
        assert!(pacing.get_batch_interval(200) > pacing.get_batch_interval(40));
        assert_eq!(
            pacing.get_batch_interval(1_024),
            pacing.path.get_spare_time()
        );
    }
}
