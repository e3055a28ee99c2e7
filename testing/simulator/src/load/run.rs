//! The clients and the failures of one run of a load.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools as _;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_distr::Gamma;
use rayon::prelude::*;

use super::{Failure, Load, LoadResult, Phase, QueryRecord};
use crate::{Cluster, Request, SimulationRng, Statistics, Violation};

/// How long nodes take to recover, connect, measure their links and publish their tables.
const START_TIME: Micros = 4 * SECOND;
/// The longest that a client takes to notice a response.
const CLIENT_INTERVAL: Micros = MILLISECOND;
/// The lengths of the pauses of [`Load::paused_fractions`].
const FREQUENT_PAUSE_DURATIONS: [Micros; 2] = [2 * MILLISECOND, 20 * MILLISECOND];

/// A client's query.
struct Call {
    request: Request,
    /// The node that has the current attempt.
    node: u8,
    retry_count: u8,
    record: QueryRecord,
}

struct Run<'a> {
    load: &'a Load,
    cluster: Cluster,
    rng: SimulationRng,
    /// The running aggregators and members, each in random order.
    aggregators: Vec<NodeId>,
    members: Vec<MemberId>,
    /// The nodes that get new queries, each with its weight.
    gateways: Vec<(NodeId, f64)>,
    calls: BTreeMap<QueryKey, Call>,
    call_count: u16,
    /// When the screening sends its next query.
    next_background_at: Micros,
    /// When each node with a paused fraction is next paused.
    next_pauses: BTreeSet<(Micros, NodeId)>,
}

/// Runs `load` on the topology and traffic that `seed` determines.
pub fn run_load(load: &Load, seed: u64) -> Result<LoadResult, Violation> {
    let mut run = Run::start(load, seed);
    (load.warm_up.iter()).for_each(|&phase| run.offer_queries(phase));
    run.cluster.checker.statistics = Statistics::default();
    run.cluster.traces = load.traces_losses.then(BTreeMap::new);
    let start = run.cluster.get_time();
    let end = start + load.measured.duration;
    let failed_at = end.min(start + QUERY_DEADLINE);
    run.offer_queries_until(failed_at);
    run.inject_failure(end);
    run.offer_queries_until(end);
    let statistics = run.cluster.checker.statistics;
    run.offer_queries_until(end + QUERY_DEADLINE);
    run.cluster.check_history()?;
    Ok(LoadResult {
        queries: run.collect_records(start..end),
        started_at: start,
        failed_at,
        statistics,
    })
}

/// Runs `load` with each of `seeds`, in parallel.
pub fn run_seeds(load: &Load, seeds: Range<u64>) -> Result<Vec<LoadResult>, Violation> {
    let seeds = Vec::from_iter(seeds).into_par_iter().with_max_len(1);
    seeds.map(|seed| run_load(load, seed)).collect()
}

impl<'a> Run<'a> {
    fn start(load: &'a Load, seed: u64) -> Self {
        let mut rng = SimulationRng::seed_from_u64(seed);
        let mut seeded_load = load.clone();
        seeded_load.delays.scoring.seed = seed;
        let mut cluster = Cluster::from_load(seeded_load, rng.random());
        let mut aggregators = cluster.list_nodes();
        aggregators.retain(|node| matches!(node, NodeId::Aggregator { .. }));
        aggregators.shuffle(&mut rng);
        let mut members = Vec::from_iter(cluster.fixture.list_members());
        members.shuffle(&mut rng);
        members
            .sort_by_key(|&member| (load.is_slow(member), Some(member) != load.uncovered_member));
        // The random part varies the phase of the failure against pings and versions.
        cluster.run_for(START_TIME + rng.random_range(0..SECOND / 2));
        for member in members.drain(..load.absent_member_count) {
            cluster
                .list_member_nodes(member)
                .into_iter()
                .for_each(|node| cluster.kill_node(node));
        }
        let list_gateways = |&member: &MemberId| {
            let weight = f64::from(member.0 + 1).powf(-load.member_skew);
            let nodes = cluster.list_member_nodes(member).into_iter();
            nodes.map(move |node| (node, weight))
        };
        let mut gateways = Vec::from_iter(members.iter().sorted().flat_map(list_gateways));
        if load.has_one_gateway {
            gateways.truncate(1);
        }
        let mut run = Self {
            next_background_at: cluster.get_time(),
            load,
            cluster,
            rng,
            aggregators,
            members,
            gateways,
            calls: BTreeMap::new(),
            call_count: 0,
            next_pauses: BTreeSet::new(),
        };
        for node in run.cluster.list_nodes() {
            run.schedule_pause(node, run.cluster.get_time());
        }
        run.kill_aggregators(load.absent_aggregator_count);
        run
    }

    /// Starts the load's failure. The measured interval ends at `end`.
    fn inject_failure(&mut self, end: Micros) {
        if self.load.fails_busiest {
            self.sort_aggregators_by_load();
        }
        match self.load.failure {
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
                let resume_at = self.cluster.get_time() + duration;
                if resume_at < end {
                    self.offer_queries_until(resume_at);
                    self.cluster.hold_packets(|_, _| false);
                }
            }
            Failure::IsolateAggregators(count) => {
                let isolated = self.aggregators[..count].to_vec();
                self.cluster.hold_packets(move |sender, receiver| {
                    isolated.contains(&sender) || isolated.contains(&receiver)
                });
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
            Failure::SlowDisks(delay) => {
                (self.aggregators.iter()).for_each(|&node| self.cluster.delay_syncs(node, delay))
            }
            Failure::KillGateways(count) => self.stop_gateways(count, None),
            Failure::PauseGateways(count) => self.stop_gateways(count, Some(end + QUERY_DEADLINE)),
            Failure::DelayLinks(delay) => self.cluster.delay_links(delay),
            Failure::DelayRoundTrips(links, delay) => (self.cluster)
                .delay_round_trips(delay, |first, second| links.contains_link(first, second)),
            Failure::DelayLinkSets(sets) => {
                for &(links, delay) in sets {
                    (self.cluster).delay_round_trips(delay, |first, second| {
                        links.contains_link(first, second)
                    });
                }
            }
            Failure::SlowDisk(delay) => {
                let node = NodeId::Aggregator {
                    aggregator: 0,
                    committee: 0,
                };
                self.cluster.delay_syncs(node, delay);
            }
        }
    }

    /// Puts first the aggregator that has got the most queries in the last two deadlines.
    fn sort_aggregators_by_load(&mut self) {
        let since = self.cluster.get_time() - 2 * QUERY_DEADLINE;
        let attempts = &self.cluster.checker.attempts;
        let counts = (self.calls.iter())
            .filter(|(_, call)| call.record.started_at >= since)
            .filter_map(|(key, _)| attempts.get_attempts(key).first_coordinator)
            .map(|aggregator| NodeId::Aggregator {
                aggregator,
                committee: 0,
            })
            .counts();
        (self.aggregators).sort_by_key(|node| std::cmp::Reverse(counts.get(node)));
    }

    fn kill_aggregators(&mut self, count: usize) {
        let killed: Vec<_> = self.aggregators.drain(..count).collect();
        killed.iter().for_each(|&node| self.cluster.kill_node(node));
        self.cluster
            .hold_packets(move |sender, _| killed.contains(&sender));
    }

    /// Pauses node 0 of `count` members until `resume_at`, or kills it if that is `None`.
    fn stop_gateways(&mut self, count: usize, resume_at: Option<Micros>) {
        for &member in &self.members[..count] {
            let stopped = NodeId::Member { member, node: 0 };
            self.gateways.retain(|gateway| gateway.0 != stopped);
            let is_in_flight =
                |call: &Call| call.record.gateway == stopped && call.record.response.is_none();
            if let Some(resume_at) = resume_at {
                (self.cluster).pause_node(stopped, resume_at - self.cluster.get_time());
                self.calls.retain(|_, call| !is_in_flight(call));
                continue;
            }
            self.cluster.kill_node(stopped);
            for call in self.calls.values_mut().filter(|call| is_in_flight(call)) {
                call.node = 1;
                self.cluster.submit_request(call.request, call.node);
            }
        }
    }

    fn offer_queries_until(&mut self, end: Micros) {
        self.offer_queries(Phase {
            duration: end - self.cluster.get_time(),
            ..self.load.measured
        });
    }

    /// Draws the time of `count` events of a Poisson process with `rate` events per second.
    fn draw_gap(&mut self, count: f64, rate: f64) -> f64 {
        let distribution = Gamma::new(count, 1.0).expect("count is positive");
        self.rng.sample(distribution) * SECOND as f64 / rate
    }

    /// Draws the next frequent pause of `node`, which runs from `resumed_at`.
    fn schedule_pause(&mut self, node: NodeId, resumed_at: Micros) {
        let fractions = &self.load.paused_fractions;
        let fraction = *fractions.by_node.get(&node).unwrap_or(&fractions.common);
        if fraction > 0.0 {
            let mean_duration = FREQUENT_PAUSE_DURATIONS.iter().sum::<Micros>() as f64 / 2.0;
            let rate = fraction / (1.0 - fraction) * SECOND as f64 / mean_duration;
            let pause_at = resumed_at + self.draw_gap(1.0, rate) as Micros;
            self.next_pauses.insert((pause_at, node));
        }
    }

    fn start_due_pauses(&mut self, now: Micros) {
        while let Some(&(pause_at, node)) = self.next_pauses.first()
            && pause_at <= now
        {
            self.next_pauses.pop_first();
            let [shortest, longest] = FREQUENT_PAUSE_DURATIONS;
            let duration = self.rng.random_range(shortest..=longest);
            self.cluster.pause_node(node, duration);
            self.schedule_pause(node, pause_at + duration);
        }
    }

    fn offer_queries(&mut self, phase: Phase) {
        let (start, scale) = (self.cluster.get_time(), self.load.hardware.scale);
        let mut pausable = Vec::new();
        if let Some(pauses) = self.load.pauses {
            pausable.extend((self.aggregators.iter()).map(|&node| (node, pauses.aggregator_rate)));
            pausable.extend((self.gateways.iter()).map(|gateway| (gateway.0, pauses.member_rate)));
        }
        let pause_rate = pausable.iter().fold(0.0, |sum, node| sum + node.1);
        let mut query_at = start as f64 + self.draw_gap(scale, phase.rate);
        let mut pause_at = start as f64 + self.draw_gap(1.0, pause_rate);
        let (mut now, end) = (start, start + phase.duration);
        while now < end {
            let next = (query_at.min(pause_at) as Micros)
                .min(now + CLIENT_INTERVAL)
                .min(end);
            self.cluster.run_for(next - now);
            self.collect_answers();
            now = next;
            self.start_due_pauses(now);
            self.start_background_queries(now);
            if now >= query_at as Micros {
                self.start_call();
                query_at += self.draw_gap(scale, phase.rate);
            }
            if let Some(pauses) = self.load.pauses.filter(|_| now >= pause_at as Micros) {
                let [shortest, longest] = pauses.durations;
                let (node, duration) = (
                    choose_node(&pausable, &mut self.rng),
                    self.rng.random_range(shortest..=longest),
                );
                self.cluster.pause_node(node, duration);
                pause_at += self.draw_gap(1.0, pause_rate);
            }
        }
    }

    fn start_background_queries(&mut self, now: Micros) {
        while let Some(interval) = self.load.background_interval
            && self.next_background_at <= now
        {
            self.next_background_at += interval;
            self.call_count = self.call_count.wrapping_add(1);
            let mut request = Request::new(0, self.cluster.get_unix_ms(), self.call_count);
            request.is_background = true;
            self.cluster.submit_request(request, 0);
        }
    }

    fn start_call(&mut self) {
        let gateway = choose_node(&self.gateways, &mut self.rng);
        let NodeId::Member { member, node } = gateway else {
            unreachable!("a gateway is a member node");
        };
        // Serials that are multiples of 8 have only cached identifiers.
        let increment = if self.load.has_cached_tokens { 8 } else { 1 };
        self.call_count = self.call_count.wrapping_add(increment);
        let request = Request::new(member.0, self.cluster.get_unix_ms(), self.call_count);
        let call = Call {
            request,
            node,
            retry_count: 0,
            record: QueryRecord::new(self.cluster.get_time(), gateway),
        };
        self.calls.insert(request.key, call);
        self.cluster.submit_request(request, node);
    }

    fn collect_answers(&mut self) {
        for answer in std::mem::take(&mut self.cluster.answers) {
            let Some(call) = self.calls.get_mut(&answer.request.key) else {
                continue;
            };
            if matches!(answer.outcome, Outcome::Rejected(_))
                && call.retry_count < self.load.retry_count
            {
                call.retry_count += 1;
                if !self.load.has_one_gateway {
                    call.node = (call.node + 1) % self.load.nodes_per_member;
                }
                self.cluster.submit_request(call.request, call.node);
            }
            let latency = answer.sent_at - call.record.started_at;
            if latency <= QUERY_DEADLINE {
                call.record.response = Some((latency, answer.outcome));
            }
        }
    }

    /// Returns the queries that arrived in `interval`, in order.
    fn collect_records(mut self, interval: Range<Micros>) -> Vec<QueryRecord> {
        let mut traces = self.cluster.traces.take().unwrap_or_default();
        let checker = &self.cluster.checker;
        (self.calls.into_iter())
            .filter(|(_, call)| interval.contains(&call.record.started_at))
            .map(|(key, Call { record, .. })| QueryRecord {
                attempts: checker.attempts.get_attempts(&key),
                rejected_accept_count: checker.count_rejected_accepts(&key),
                trace: (traces.remove(&key).filter(|_| record.is_lost())).unwrap_or_default(),
                ..record
            })
            .sorted_by_key(|record| record.started_at)
            .collect()
    }
}

fn choose_node(weighted_nodes: &[(NodeId, f64)], rng: &mut SimulationRng) -> NodeId {
    let choice = weighted_nodes.choose_weighted(rng, |node| node.1);
    choice.expect("a node has a positive weight").0
}
