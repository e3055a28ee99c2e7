//! Open-loop traffic over realistic delays, which shows latency and what a failure loses.
//!
//! Nodes take no time to compute, so the results are those of the protocol alone.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::{MILLISECOND, Micros, QUERY_DEADLINE, SECOND};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_scoring::ScoringInjection;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::LOAD_NODES_PER_MEMBER;
use crate::{
    Cluster, Delays, DiskFault, Mode, Request, Scenario, SimulationRng, Statistics, Violation,
};

/// The resolution of arrivals and latencies.
const STEP: Micros = 100;
/// How long nodes take to recover, connect and measure their links.
const START_TIME: Micros = 3 * SECOND;
/// How long traffic flows before it is measured.
const WARM_UP_TIME: Micros = SECOND;

/// What happens one query deadline into the measured interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Nothing.
    None,
    /// This many aggregators stop, and their connections close.
    KillAggregators(usize),
    /// This many aggregators send and receive nothing for this long, and their connections stay open.
    PauseAggregators(usize, Micros),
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
    /// How many members never start.
    pub absent_member_count: usize,
    /// How many aggregators stop before the traffic begins.
    pub absent_aggregator_count: usize,
    /// Queries per second, spread evenly over the gateways.
    pub rate: f64,
    /// The length of the measured interval.
    pub duration: Micros,
    /// The links and scorers.
    pub delays: Delays,
    /// Every node's tuning.
    pub tuning: Tuning,
    /// The failure.
    pub failure: Failure,
}

impl Default for Load {
    /// The delays of `workloads/peak.toml`.
    fn default() -> Self {
        Self {
            member_count: 40,
            absent_member_count: 0,
            absent_aggregator_count: 0,
            rate: 2_000.0,
            duration: SECOND,
            delays: Delays {
                round_trips: [10 * MILLISECOND, 40 * MILLISECOND],
                jitter: 2 * MILLISECOND,
                scoring: ScoringInjection {
                    median_ms: 3.0,
                    sigma: 0.7,
                    node_stall_fraction: 0.04,
                    member_stall_fraction: 0.02,
                    stall_ms: [50.0, 800.0],
                    ..ScoringInjection::default()
                },
            },
            tuning: Tuning::default(),
            failure: Failure::None,
        }
    }
}

/// The queries that arrived in the measured interval.
#[derive(Clone, Debug, Default)]
pub struct LoadResult {
    /// The number of queries.
    pub query_count: usize,
    /// The latency and the responder count of each verdict within the deadline.
    pub verdicts: Vec<(Micros, u16)>,
    /// What the cluster did from the start of that interval.
    pub statistics: Statistics,
}

struct Run {
    cluster: Cluster,
    rng: SimulationRng,
    aggregators: Vec<NodeId>,
    gateways: Vec<NodeId>,
    /// Each measured query with its gateway and its arrival time.
    in_flight: BTreeMap<QueryKey, (Request, NodeId, Micros)>,
    result: LoadResult,
}

/// Runs `load` on the topology and traffic that `seed` determines.
pub fn run_load(load: &Load, seed: u64) -> Result<LoadResult, Violation> {
    let mut run = Run::start(load, seed);
    run.offer_queries(load.rate, WARM_UP_TIME, false);
    run.cluster.checker.statistics = Statistics::default();
    run.offer_queries(load.rate, QUERY_DEADLINE.min(load.duration), true);
    let mut remaining = load.duration.saturating_sub(QUERY_DEADLINE);
    match load.failure {
        Failure::None => {}
        Failure::KillAggregators(count) => run.kill_aggregators(count),
        Failure::PauseAggregators(count, duration) => {
            let paused = run.aggregators[..count].to_vec();
            (paused.iter()).for_each(|&node| run.cluster.pause_node(node, duration));
            // As with a local cluster's injected delays, frames on their way are held too.
            run.cluster
                .hold_frames(move |frame| paused.contains(&frame.sender));
            run.offer_queries(load.rate, duration.min(remaining), true);
            if duration < remaining {
                run.cluster.hold_frames(|_| false);
            }
            remaining = remaining.saturating_sub(duration);
        }
        Failure::KillGateways(count) => run.kill_gateways(count),
        Failure::DelayLinks(delay) => run.cluster.delay_links(delay),
    }
    run.offer_queries(load.rate, remaining, true);
    run.result.statistics = run.cluster.checker.statistics;
    run.offer_queries(load.rate, QUERY_DEADLINE, false);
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
        let mut delays = load.delays.clone();
        delays.scoring.seed = seed;
        let mut cluster = Cluster::new_timed(scenario, rng.random(), &load.tuning, delays);
        let (mut aggregators, mut gateways): (Vec<_>, Vec<_>) = (cluster.list_nodes().into_iter())
            .partition(|node| matches!(node, NodeId::Aggregator { .. }));
        aggregators.shuffle(&mut rng);
        let mut members: Vec<_> = gateways.chunks(LOAD_NODES_PER_MEMBER).collect();
        members.shuffle(&mut rng);
        gateways = members.concat();
        for node in gateways.drain(..LOAD_NODES_PER_MEMBER * load.absent_member_count) {
            cluster.crash_node(node, DiskFault::UnsyncedLost);
        }
        cluster.run_for(START_TIME);
        let mut run = Self {
            cluster,
            rng,
            aggregators,
            gateways,
            in_flight: BTreeMap::new(),
            result: LoadResult::default(),
        };
        run.kill_aggregators(load.absent_aggregator_count);
        run
    }

    fn kill_node(&mut self, node: NodeId) {
        self.cluster.reset_links(node);
        self.cluster.crash_node(node, DiskFault::UnsyncedLost);
    }

    fn kill_aggregators(&mut self, count: usize) {
        let killed: Vec<_> = self.aggregators.drain(..count).collect();
        killed.iter().for_each(|&node| self.kill_node(node));
        self.cluster
            .hold_frames(move |frame| killed.contains(&frame.sender));
    }

    fn kill_gateways(&mut self, count: usize) {
        for index in (0..count).rev() {
            let killed = self.gateways.remove(LOAD_NODES_PER_MEMBER * index);
            self.kill_node(killed);
            // The clients never get the refusals that closing its links has caused.
            self.cluster.outcomes.clear();
            let queries = self.in_flight.values().filter(|query| query.1 == killed);
            for request in Vec::from_iter(queries.map(|query| query.0)) {
                self.cluster.submit_request(request, 1);
            }
        }
    }

    fn offer_queries(&mut self, rate: f64, duration: Micros, is_measured: bool) {
        let queries_per_step = rate * STEP as f64 / SECOND as f64;
        for _ in 0..duration / STEP {
            let now = self.cluster.get_time();
            for _ in 0..(queries_per_step + self.rng.random::<f64>()) as usize {
                let gateway = *self.gateways.choose(&mut self.rng).expect("a member runs");
                let NodeId::Member { member, node } = gateway else {
                    unreachable!("a gateway is a member node");
                };
                let request = Request::new(member.0, self.cluster.get_unix_ms(), self.rng.random());
                if is_measured {
                    let earlier = self.in_flight.insert(request.key, (request, gateway, now));
                    self.result.query_count += usize::from(earlier.is_none());
                }
                self.cluster.submit_request(request, node);
            }
            self.cluster.run_for(STEP);
            for (request, outcome) in self.cluster.outcomes.drain(..) {
                if let Some((.., started_at)) = self.in_flight.remove(&request.key)
                    && let Outcome::Verdict {
                        responder_count, ..
                    } = outcome
                    && now + STEP <= started_at + QUERY_DEADLINE
                {
                    let latency = now + STEP - started_at;
                    self.result.verdicts.push((latency, responder_count));
                }
            }
        }
    }
}
