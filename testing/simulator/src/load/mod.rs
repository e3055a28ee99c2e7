//! Open-loop traffic over realistic delays and finite cores, which shows latency and what a failure loses.

mod admission;
mod committees;
mod geography;
mod named;
mod national;
mod run;
mod summary;

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_manifest::{Manifest, MemberId, NamedHolders, NodeId};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_scoring::ScoringInjection;

pub use self::committees::{Committees, Region};
pub use self::named::list_named_loads;
pub use self::run::{run_load, run_seeds};
pub use self::summary::{LoadResult, QueryRecord, Summary};
use crate::cluster::LOAD_NODES_PER_MEMBER;
use crate::{Delays, Fixture, Hardware, Mode, RoundTrips, Scenario};

/// What happens one query deadline into the measured interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Nothing.
    None,
    /// This many aggregators stop, and their connections close.
    KillAggregators(usize),
    /// This many aggregators send and receive nothing for this long, and their connections stay open.
    PauseAggregators(usize, Micros),
    /// This many aggregators lose all their links, and the connections stay open.
    IsolateAggregators(usize),
    /// This many aggregators lose their links to this many members, and the connections stay open.
    PartitionAggregators(usize, usize),
    /// The disks of this many aggregators stop syncing.
    StallDisks(usize),
    /// Every sync takes this much longer.
    SlowDisks(Micros),
    /// Node 0 of this many members stops. Its clients resend their queries to the next node.
    KillGateways(usize),
    /// Node 0 of this many members is paused for good. Its clients move on, and their queries in flight are not measured.
    PauseGateways(usize),
    /// Every link becomes slower by this much, in each direction.
    DelayLinks(Micros),
    /// The round trip of these links grows by this much.
    DelayRoundTrips(SlowLinks, Micros),
    /// The same for several sets. A link gets the delay of the last set that has it.
    DelayLinkSets(&'static [(SlowLinks, Micros)]),
    /// Every sync of aggregator 0 takes this much longer.
    SlowDisk(Micros),
}

/// A set of links of member 0 or of aggregator 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowLinks {
    /// Every link between two organizations.
    All,
    /// Between every node of the member and the aggregators.
    Member,
    /// Between the member's node 0 and the aggregators.
    UplinkNode,
    /// Between that node and its siblings.
    Siblings,
    /// Between the member and the aggregator.
    MemberToAggregator,
    /// Every link of the aggregator.
    Aggregator,
    /// Between the aggregator and its peers.
    AggregatorToPeers,
    /// Between the aggregator and the members.
    AggregatorToMembers,
    /// Between the aggregator and this many members, from member 1.
    AggregatorToOtherMembers(u16),
    /// Between aggregators 0 and 1, and the other three.
    MinorityToMajority,
    /// Between aggregators 0 and 1 and the members, and between every aggregator and this many members, from member 1.
    MinorityAndOtherMembers(u16),
    /// Between each aggregator and the members in its bitmap.
    MembersByAggregator([u64; 5]),
}

impl SlowLinks {
    /// Returns whether the set has the link between `first` and `second`, for one order of the two.
    pub(crate) fn contains_link(self, first: NodeId, second: NodeId) -> bool {
        let is_member = matches!(first, NodeId::Member { member, .. } if member.0 == 0);
        let is_uplink = is_member && matches!(first, NodeId::Member { node: 0, .. });
        let is_aggregator = matches!(first, NodeId::Aggregator { aggregator: 0, .. });
        let is_to_aggregator = matches!(second, NodeId::Aggregator { .. });
        match self {
            Self::All => is_to_aggregator,
            Self::Member => is_member && is_to_aggregator,
            Self::UplinkNode => is_uplink && is_to_aggregator,
            Self::Siblings => is_uplink && !is_to_aggregator,
            Self::MemberToAggregator => {
                is_member && matches!(second, NodeId::Aggregator { aggregator: 0, .. })
            }
            Self::Aggregator => is_aggregator,
            Self::AggregatorToPeers => is_aggregator && is_to_aggregator,
            Self::AggregatorToMembers => is_aggregator && !is_to_aggregator,
            Self::AggregatorToOtherMembers(count) => {
                is_aggregator
                    && matches!(second, NodeId::Member { member, .. } if (1..=count).contains(&member.0))
            }
            Self::MinorityToMajority => {
                matches!(first, NodeId::Aggregator { aggregator, .. } if aggregator < 2)
                    && matches!(second, NodeId::Aggregator { aggregator, .. } if aggregator >= 2)
            }
            Self::MinorityAndOtherMembers(count) => matches!(
                (first, second),
                (NodeId::Aggregator { aggregator, .. }, NodeId::Member { member, .. })
                    if aggregator < 2 || (1..=count).contains(&member.0)
            ),
            Self::MembersByAggregator(bitmaps) => matches!(
                (first, second),
                (NodeId::Aggregator { aggregator, .. }, NodeId::Member { member, .. })
                    if bitmaps[usize::from(aggregator)] >> member.0 & 1 == 1
            ),
        }
    }
}

/// Pauses of whole processes at random times.
#[derive(Clone, Copy, Debug)]
pub struct Pauses {
    /// The pauses per second of each aggregator node.
    pub aggregator_rate: f64,
    /// The same of each member node.
    pub member_rate: f64,
    /// The inclusive range of their uniformly distributed lengths.
    pub durations: [Micros; 2],
}

/// Frequent pauses of 2 to 20 ms, like those of `scripts/steal_cpu.py`.
#[derive(Clone, Debug, Default)]
pub struct PausedFractions {
    /// The fraction of the time for which a node is paused, below 1, unless it is in `by_node`.
    pub common: f64,
    /// The same for single nodes.
    pub by_node: BTreeMap<NodeId, f64>,
}

/// An interval of traffic.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    /// Queries per second, before [`Hardware::scale`] divides them: a Poisson process.
    pub rate: f64,
    /// Its length.
    pub duration: Micros,
}

/// A consortium and its traffic.
#[derive(Clone, Debug)]
pub struct Load {
    /// The number of members.
    pub member_count: u16,
    /// k, unless it is half of the members.
    pub min_responders: Option<u16>,
    /// The number of nodes of each member.
    pub nodes_per_member: u8,
    /// The number of aggregators. [`RoundTrips::Sites`] has room for five.
    pub aggregator_count: u8,
    /// The committees. Failures of aggregators assume that there is one.
    pub committees: Committees,
    /// How many members stop before the traffic begins, after they have published their tables.
    pub absent_member_count: usize,
    /// A member without holders. Failures of random members hit it first.
    pub uncovered_member: Option<MemberId>,
    /// How many other members reply late.
    pub slow_member_count: u16,
    /// How many nodes of each of them do so, from node 0.
    pub slow_node_count: u8,
    /// How late they reply.
    pub slow_reply_delay: Micros,
    /// How many aggregators stop before the traffic begins.
    pub absent_aggregator_count: usize,
    /// The traffic before the measured interval.
    pub warm_up: Vec<Phase>,
    /// The measured interval.
    pub measured: Phase,
    /// The exponent of the Zipf distribution of queries over members. Each spreads its own evenly over its nodes.
    pub member_skew: f64,
    /// Whether every query goes to node 0 of the first member instead.
    pub has_one_gateway: bool,
    /// Whether every identifier is in the gateways' token caches, so that queries skip the OPRF.
    pub has_cached_tokens: bool,
    /// How many times a client sends a query again, at once and to the next node, after a provisional refusal.
    pub retry_count: u8,
    /// The time between two simulated background queries at node 0 of member 0, which are not measured.
    pub background_interval: Option<Micros>,
    /// The links and scorers.
    pub delays: Delays,
    /// The machines.
    pub hardware: Hardware,
    /// The random pauses.
    pub pauses: Option<Pauses>,
    /// The frequent pauses.
    pub paused_fractions: PausedFractions,
    /// Every node's tuning.
    pub tuning: Tuning,
    /// The failure.
    pub failure: Failure,
    /// Whether it hits the aggregators that have coordinated the most recent queries, instead of random ones.
    pub fails_busiest: bool,
    /// Whether to fill [`QueryRecord::trace`].
    pub traces_losses: bool,
}

impl Default for Load {
    /// The delays of `workloads/peak.toml`.
    fn default() -> Self {
        let phase = Phase {
            rate: 2_000.0,
            duration: SECOND,
        };
        Self {
            member_count: 40,
            min_responders: None,
            nodes_per_member: LOAD_NODES_PER_MEMBER,
            aggregator_count: 5,
            committees: Committees::default(),
            absent_member_count: 0,
            uncovered_member: None,
            slow_member_count: 0,
            slow_node_count: LOAD_NODES_PER_MEMBER,
            slow_reply_delay: 300 * MILLISECOND,
            absent_aggregator_count: 0,
            warm_up: vec![phase],
            measured: phase,
            member_skew: 0.0,
            has_one_gateway: false,
            has_cached_tokens: false,
            retry_count: 0,
            background_interval: None,
            delays: Delays {
                round_trips: RoundTrips::Uniform([10 * MILLISECOND, 40 * MILLISECOND]),
                jitter: 2 * MILLISECOND,
                loss_probability: 0.0,
                scoring: ScoringInjection {
                    median_ms: 3.0,
                    sigma: 0.7,
                    node_stall_fraction: 0.04,
                    member_stall_fraction: 0.02,
                    stall_ms: [50.0, 800.0],
                    ..ScoringInjection::default()
                },
            },
            hardware: Hardware::ONE_MACHINE,
            pauses: None,
            paused_fractions: PausedFractions::default(),
            tuning: Tuning::default(),
            failure: Failure::None,
            fails_busiest: false,
            traces_losses: false,
        }
    }
}

impl Load {
    /// Returns the tuning with its threshold for a committee in simulated queries per second.
    pub(crate) fn get_scaled_tuning(&self) -> Tuning {
        let scale_rate = |rate| (f64::from(rate) / self.hardware.scale) as u32;
        Tuning {
            min_rotation_rate: scale_rate(self.tuning.min_rotation_rate),
            ..self.tuning.clone()
        }
    }

    /// Returns the load with `rate` in the measured interval, and in one second of warm-up.
    pub fn with_rate(mut self, rate: f64) -> Self {
        self.warm_up = vec![Phase {
            rate,
            duration: SECOND,
        }];
        self.measured.rate = rate;
        self
    }

    pub(crate) fn create_fixture(&self) -> Arc<Fixture> {
        let scenario = Scenario {
            mode: Mode::Load(self.member_count),
            aggregator_count: self.aggregator_count,
            committee_count: 1 + self.committees.added_count,
            retention_s: 3_600,
        };
        match (self.uncovered_member, self.min_responders) {
            (None, None) if scenario.committee_count == 1 => Fixture::load(scenario),
            _ => Fixture::generate_with_manifests(scenario, |manifests| {
                (manifests.iter_mut()).for_each(|manifest| self.edit_manifest(manifest));
            }),
        }
    }

    /// Applies `min_responders`, `uncovered_member` and `committees` to `manifest`.
    fn edit_manifest(&self, manifest: &mut Manifest) {
        manifest.min_responders = self.min_responders.unwrap_or(manifest.min_responders);
        self.assign_committees(manifest);
        if let Some(member) = self.uncovered_member {
            let entry = &mut manifest.members[usize::from(member.0)];
            entry.declaration.holders = Some(NamedHolders::default());
        }
    }

    fn is_slow(&self, member: MemberId) -> bool {
        member.0 < self.slow_member_count
    }

    /// Returns the distribution of a node's reply delays, and its fixed delay.
    pub(crate) fn get_reply_delays(
        &self,
        member: MemberId,
        node: u8,
    ) -> (ScoringInjection, Micros) {
        let scoring = ScoringInjection {
            member: member.0,
            node,
            ..self.delays.scoring
        };
        (
            scoring,
            if self.is_slow(member) && node < self.slow_node_count {
                self.slow_reply_delay
            } else {
                0
            },
        )
    }
}
