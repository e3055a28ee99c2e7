//! Open-loop traffic over realistic delays and finite cores, which shows latency and what a failure loses.

use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_protocol::tuning::Tuning;
use nilhaven_protocol::value::MemberCounts;
use nilhaven_scoring::ScoringInjection;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_distr::Exp1;

use crate::{
    Cluster, Cores, Delays, Mode, Request, Scenario, SimulationRng, Statistics, TraceEntry,
    Violation,
};

/// How long nodes take to recover, connect, measure their links and publish their tables.
const START_TIME: Micros = 4 * SECOND;
/// The extra reply delay of a slow member.
const SLOW_MEMBER_DELAY: Micros = 300 * MILLISECOND;

/// What happens one query deadline into the measured interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Nothing.
    None,
    /// This many aggregators stop, and their connections close.
    KillAggregators(usize),
    /// This many aggregators send and receive nothing for this long, and their connections stay open.
    PauseAggregators(usize, Micros),
    /// This many aggregators lose their links to this many members, and the connections stay open.
    PartitionAggregators(usize, usize),
    /// The disks of this many aggregators stop syncing.
    StallDisks(usize),
    /// One node each of this many members stops. Its clients resend their queries to the next node.
    KillGateways(usize),
    /// Every link becomes slower by this much, in each direction.
    DelayLinks(Micros),
}

/// A consortium of five aggregators, with k half of its members, and its traffic.
#[derive(Clone, Debug)]
pub struct Load {
    /// The number of members.
    pub member_count: u16,
    /// How many members stop before the traffic begins, after they have published their tables.
    pub absent_member_count: usize,
    /// How many other members reply 300 ms late.
    pub slow_member_count: u16,
    /// How many aggregators stop before the traffic begins.
    pub absent_aggregator_count: usize,
    /// Queries per second: a Poisson process, spread evenly over the gateways.
    pub rate: f64,
    /// How long traffic flows before it is measured.
    pub warm_up_time: Micros,
    /// The length of the measured interval.
    pub duration: Micros,
    /// The links and scorers.
    pub delays: Delays,
    /// The processors.
    pub cores: Cores,
    /// Every node's tuning.
    pub tuning: Tuning,
    /// The failure.
    pub failure: Failure,
    /// Whether to fill [`Loss::trace`].
    pub traces_losses: bool,
}

impl Default for Load {
    /// The delays of `workloads/peak.toml`.
    fn default() -> Self {
        Self {
            member_count: 40,
            absent_member_count: 0,
            slow_member_count: 0,
            absent_aggregator_count: 0,
            rate: 2_000.0,
            warm_up_time: SECOND,
            duration: SECOND,
            delays: Delays {
                round_trips: [10 * MILLISECOND, 40 * MILLISECOND],
                jitter: 2 * MILLISECOND,
                bandwidth_mbit_s: 10_000,
                scoring: ScoringInjection {
                    median_ms: 3.0,
                    sigma: 0.7,
                    node_stall_fraction: 0.04,
                    member_stall_fraction: 0.02,
                    stall_ms: [50.0, 800.0],
                    ..ScoringInjection::default()
                },
            },
            cores: Cores {
                count: 28,
                stolen_fraction: 0.0,
                mean_stolen_time: 4 * MILLISECOND,
            },
            tuning: Tuning::default(),
            failure: Failure::None,
            traces_losses: false,
        }
    }
}

impl Load {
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
            if self.is_slow(member) {
                SLOW_MEMBER_DELAY
            } else {
                0
            },
        )
    }
}

/// A query without a verdict within the deadline.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The virtual time of its arrival.
    pub started_at: Micros,
    /// Its first gateway.
    pub gateway: NodeId,
    /// The refusal, or `None` if there was no response within the deadline.
    pub outcome: Option<Outcome>,
    /// The messages about it.
    pub trace: Vec<TraceEntry>,
}

/// The queries that arrived in the measured interval.
#[derive(Clone, Debug, Default)]
pub struct LoadResult {
    /// The latency and the member counts of each verdict within the deadline.
    pub verdicts: Vec<(Micros, MemberCounts)>,
    /// The other queries.
    pub losses: Vec<Loss>,
    /// The virtual time of the failure.
    pub failed_at: Micros,
    /// What the cluster did during that interval.
    pub statistics: Statistics,
}

struct Run {
    cluster: Cluster,
    rng: SimulationRng,
    rate: f64,
    /// The running aggregators, members and gateways, each in random order.
    aggregators: Vec<NodeId>,
    members: Vec<MemberId>,
    gateways: Vec<NodeId>,
    /// Each measured query with its gateway and its arrival time.
    in_flight: BTreeMap<QueryKey, (Request, NodeId, Micros)>,
    result: LoadResult,
}

/// Runs `load` on the topology and traffic that `seed` determines.
pub fn run_load(load: &Load, seed: u64) -> Result<LoadResult, Violation> {
    let mut run = Run::start(load, seed);
    run.offer_queries(load.warm_up_time, false);
    run.cluster.checker.statistics = Statistics::default();
    run.cluster.traces = load.traces_losses.then(BTreeMap::new);
    let end = run.cluster.get_time() + load.duration;
    run.offer_queries(QUERY_DEADLINE.min(load.duration), true);
    run.result.failed_at = run.cluster.get_time();
    run.inject_failure(load.failure, end - run.result.failed_at);
    run.offer_queries(end - run.cluster.get_time(), true);
    run.result.statistics = run.cluster.checker.statistics;
    run.offer_queries(QUERY_DEADLINE, false);
    for (key, (_, gateway, started_at)) in std::mem::take(&mut run.in_flight) {
        run.record_loss(key, gateway, started_at, None);
    }
    run.cluster.check_history().map(|()| run.result)
}

impl Run {
    fn start(load: &Load, seed: u64) -> Self {
        let scenario = Scenario {
            mode: Mode::Load(load.member_count),
            aggregator_count: 5,
            committee_count: 1,
            retention_s: 3_600,
        };
        let mut rng = SimulationRng::seed_from_u64(seed);
        let mut seeded_load = load.clone();
        seeded_load.delays.scoring.seed = seed;
        let mut cluster = Cluster::start(scenario, rng.random(), Some(seeded_load));
        let mut aggregators = cluster.list_nodes();
        aggregators.retain(|node| matches!(node, NodeId::Aggregator { .. }));
        aggregators.shuffle(&mut rng);
        let mut members = Vec::from_iter(cluster.fixture.list_members());
        members.shuffle(&mut rng);
        members.sort_by_key(|&member| load.is_slow(member));
        // The random part varies the phase of the failure against pings and versions.
        cluster.run_for(START_TIME + rng.random_range(0..SECOND / 2));
        for member in members.drain(..load.absent_member_count) {
            cluster
                .list_member_nodes(member)
                .into_iter()
                .for_each(|node| cluster.kill_node(node));
        }
        let mut run = Self {
            gateways: members
                .iter()
                .flat_map(|&member| cluster.list_member_nodes(member))
                .collect(),
            cluster,
            rng,
            rate: load.rate,
            aggregators,
            members,
            in_flight: BTreeMap::new(),
            result: LoadResult::default(),
        };
        run.kill_aggregators(load.absent_aggregator_count);
        run
    }

    fn inject_failure(&mut self, failure: Failure, remaining_time: Micros) {
        match failure {
            Failure::None => {}
            Failure::KillAggregators(count) => self.kill_aggregators(count),
            Failure::PauseAggregators(count, duration) => {
                let paused = self.aggregators[..count].to_vec();
                paused
                    .iter()
                    .for_each(|&node| self.cluster.pause_node(node, duration));
                // As with a local cluster's injected delays, frames on their way are held too.
                self.cluster
                    .hold_packets(move |sender, _| paused.contains(&sender));
                if duration < remaining_time {
                    self.offer_queries(duration, true);
                    self.cluster.hold_packets(|_, _| false);
                }
            }
            Failure::PartitionAggregators(aggregator_count, member_count) => {
                let (aggregators, members) = (
                    self.aggregators[..aggregator_count].to_vec(),
                    self.members[..member_count].to_vec(),
                );
                let is_cut = move |first, second| {
                    aggregators.contains(&first)
                        && matches!(second, NodeId::Member { member, .. } if members.contains(&member))
                };
                self.cluster.hold_packets(move |sender, receiver| {
                    is_cut(sender, receiver) || is_cut(receiver, sender)
                });
            }
            Failure::StallDisks(count) => self.aggregators[..count]
                .iter()
                .for_each(|&node| self.cluster.set_disk_stalled(node, true)),
            Failure::KillGateways(count) => self.kill_gateways(count),
            Failure::DelayLinks(delay) => self.cluster.delay_links(delay),
        }
    }

    fn kill_aggregators(&mut self, count: usize) {
        let killed: Vec<_> = self.aggregators.drain(..count).collect();
        killed.iter().for_each(|&node| self.cluster.kill_node(node));
        self.cluster
            .hold_packets(move |sender, _| killed.contains(&sender));
    }

    fn kill_gateways(&mut self, count: usize) {
        for &member in &self.members[..count] {
            let killed = NodeId::Member { member, node: 0 };
            self.gateways.retain(|&gateway| gateway != killed);
            self.cluster.kill_node(killed);
            for query in self.in_flight.values().filter(|query| query.1 == killed) {
                self.cluster.submit_request(query.0, 1);
            }
        }
    }

    fn offer_queries(&mut self, duration: Micros, is_measured: bool) {
        let end = self.cluster.get_time() + duration;
        loop {
            let gap =
                (self.rng.sample::<f64, _>(Exp1) * SECOND as f64 / self.rate).round() as Micros;
            self.cluster.run_for(gap.min(end - self.cluster.get_time()));
            self.collect_answers();
            if self.cluster.get_time() == end {
                return;
            }
            let gateway = *self.gateways.choose(&mut self.rng).expect("a member runs");
            let NodeId::Member { member, node } = gateway else {
                unreachable!("a gateway is a member node");
            };
            let request = Request::new(member.0, self.cluster.get_unix_ms(), self.rng.random());
            if is_measured {
                self.in_flight.entry(request.key).or_insert((
                    request,
                    gateway,
                    self.cluster.get_time(),
                ));
            }
            self.cluster.submit_request(request, node);
        }
    }

    fn collect_answers(&mut self) {
        for answer in std::mem::take(&mut self.cluster.answers) {
            let Some((request, gateway, started_at)) = self.in_flight.remove(&answer.request.key)
            else {
                continue;
            };
            let latency = answer.sent_at - started_at;
            match Some(answer.outcome).filter(|_| latency <= QUERY_DEADLINE) {
                Some(Outcome::Verdict { counts, .. }) => {
                    self.result.verdicts.push((latency, counts))
                }
                outcome => self.record_loss(request.key, gateway, started_at, outcome),
            }
        }
    }

    fn record_loss(
        &mut self,
        key: QueryKey,
        gateway: NodeId,
        started_at: Micros,
        outcome: Option<Outcome>,
    ) {
        let trace = self
            .cluster
            .traces
            .as_mut()
            .and_then(|traces| traces.remove(&key));
        self.result.losses.push(Loss {
            started_at,
            gateway,
            outcome,
            trace: trace.unwrap_or_default(),
        });
    }
}
