//! A simulated consortium: its nodes, and the loop that delivers their events.

mod control;

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::aggregator::Position;
use nilhaven_protocol::member::{AggregatorAddress, KeyState, Outcome};
use nilhaven_protocol::message::{
    AcceptorMessage, AggregatorMessage, MemberMessage, Message, Outbox,
};
use nilhaven_protocol::time::{GATEWAY_TIMEOUT, MILLISECOND, Micros, Now, PING_INTERVAL};
use nilhaven_protocol::tuning::Tuning;
use rand::RngExt as _;

use crate::aggregator_host::{AggregatorHost, Front};
use crate::faults::corrupt_frame;
use crate::link_model::LinkModel;
use crate::member_host::MemberHost;
use crate::network::{Event, Network};
use crate::{Checker, Delays, Fixture, Frame, Mode, Request, START_UNIX_MS, Scenario, Violation};

/// The number of nodes of each member in [`Mode::System`].
pub(crate) const NODES_PER_MEMBER: u8 = 2;
/// The same in [`Mode::Load`].
pub(crate) const LOAD_NODES_PER_MEMBER: usize = 3;

/// What a node has in either role.
struct Machine {
    /// The newest manifest version on its disk.
    manifest_version: u32,
    clock_offset_ms: i64,
    /// The origin of its monotonic clock.
    started_at: Micros,
    paused_until: Micros,
    /// Counts its starts, and its store's.
    run: u32,
    next_tick_at: Micros,
}

/// Every node of a scenario, in virtual time.
pub struct Cluster {
    /// The manifests and secrets.
    pub fixture: Arc<Fixture>,
    /// The history so far.
    pub checker: Checker,
    /// Every query that has ended at a gateway, in order.
    pub outcomes: Vec<(Request, Outcome)>,
    network: Network,
    machines: BTreeMap<NodeId, Machine>,
    aggregators: BTreeMap<NodeId, AggregatorHost>,
    /// The member nodes that run.
    members: BTreeMap<NodeId, MemberHost>,
    /// What a correct wall clock showed at time 0.
    origin_unix_ms: u64,
    first_violation: Option<Violation>,
    corruption_probability: f64,
    /// Every node's tuning; `None` draws one for each start.
    tuning: Option<Tuning>,
}

impl Cluster {
    /// Starts every node of `scenario`, with an empty disk and manifest version 1.
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        Self::start(scenario, seed, None)
    }

    /// Starts every node of `scenario` with `tuning`, on links that have `delays`.
    pub(crate) fn new_timed(
        scenario: Scenario,
        seed: u64,
        tuning: &Tuning,
        delays: Delays,
    ) -> Self {
        let mut cluster = Self::start(scenario, seed, Some(tuning.clone()));
        let model = LinkModel::new(delays, &cluster.list_nodes(), &mut cluster.network.rng);
        cluster.network.link_model = Some(model);
        cluster
    }

    fn start(scenario: Scenario, seed: u64, tuning: Option<Tuning>) -> Self {
        let fixture = Fixture::load(scenario);
        let mut aggregators = BTreeMap::new();
        for committee in 0..scenario.committee_count {
            for aggregator in 0..scenario.aggregator_count {
                let position = Position {
                    aggregator,
                    committee,
                    aggregator_count: scenario.aggregator_count,
                };
                aggregators.insert(position.get_node(aggregator), AggregatorHost::new(position));
            }
        }
        let mut nodes = Vec::from_iter(aggregators.keys().copied());
        let node_count = match scenario.mode {
            Mode::Registers => 0,
            Mode::System => NODES_PER_MEMBER,
            Mode::Load(_) => LOAD_NODES_PER_MEMBER as u8,
        };
        for member in (0..fixture.member_secrets.len() as u16).map(MemberId) {
            nodes.extend((0..node_count).map(|node| NodeId::Member { member, node }));
        }
        let create_machine = || Machine {
            manifest_version: 1,
            clock_offset_ms: 0,
            started_at: 0,
            paused_until: 0,
            run: 0,
            next_tick_at: 0,
        };
        let mut cluster = Self {
            checker: Checker::new(fixture.clone()),
            fixture,
            outcomes: Vec::new(),
            network: Network::new(seed),
            machines: nodes.iter().map(|&node| (node, create_machine())).collect(),
            aggregators,
            members: BTreeMap::new(),
            origin_unix_ms: START_UNIX_MS,
            first_violation: None,
            corruption_probability: 0.0,
            tuning,
        };
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Micros {
        self.network.now
    }

    /// Returns what a correct wall clock shows.
    pub fn get_unix_ms(&self) -> u64 {
        self.origin_unix_ms + self.network.now / MILLISECOND
    }

    /// Returns the first violation so far.
    pub fn check_history(&self) -> Result<(), Violation> {
        self.first_violation.clone().map_or(Ok(()), Err)?;
        self.checker.check_unchosen_values()
    }

    /// Records a violation if some quorum of acceptors would now overlook a chosen value.
    pub fn check_stores(&mut self) {
        let lost = self
            .checker
            .list_quorums()
            .find(|(key, committee, ballot)| {
                let hosts = self
                    .aggregators
                    .values()
                    .filter(|host| host.position.committee == *committee);
                hosts.filter(|host| host.is_unaware(key, *ballot)).count()
                    >= self.fixture.get_threshold()
            });
        self.record_result(lost.map_or(Ok(()), |(key, ..)| Err(Violation::ChosenValueLost(key))));
    }

    /// Handles every event of the next `duration`.
    pub fn run_for(&mut self, duration: Micros) {
        self.run_until_frame(duration, |_| false);
    }

    /// Runs until a frame that satisfies `is_last` has been handled, or for `timeout`. Returns that
    /// frame's sender and receiver.
    pub fn run_until_frame(
        &mut self,
        timeout: Micros,
        mut is_last: impl FnMut(&Frame) -> bool,
    ) -> Option<(NodeId, NodeId)> {
        let deadline = self.network.now + timeout;
        while let Some((node, event)) = self.network.pop_event(deadline) {
            // In `Mode::Registers` shares are addressed to member nodes that do not exist.
            let Some(machine) = self.machines.get(&node) else {
                continue;
            };
            if machine.paused_until > self.network.now {
                self.network
                    .schedule_event(node, machine.paused_until - self.network.now, event);
                continue;
            }
            let last_link = match event {
                Event::Tick { run } | Event::Synced { run, .. } if run != machine.run => continue,
                Event::Tick { .. } if self.network.now < machine.next_tick_at => continue,
                Event::Frame(ref frame) if is_last(frame) => Some((frame.sender, node)),
                _ => None,
            };
            let result = match node {
                NodeId::Aggregator { .. } => self.handle_aggregator_event(node, event),
                NodeId::Member { .. } => self.handle_member_event(node, event),
            };
            self.record_result(result);
            if last_link.is_some() {
                return last_link;
            }
        }
        None
    }

    fn record_result(&mut self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            self.first_violation.get_or_insert(violation);
        }
    }

    fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines
            .get_mut(&node)
            .expect("node is in the scenario")
    }

    fn read_clocks(&self, node: NodeId) -> Now {
        let machine = &self.machines[&node];
        Now {
            monotonic: self.network.now - machine.started_at,
            unix_ms: self
                .get_unix_ms()
                .saturating_add_signed(machine.clock_offset_ms),
        }
    }

    /// Makes the node's next tick happen after at most `delay`.
    fn schedule_tick(&mut self, node: NodeId, delay: Micros) {
        let now = self.network.now;
        let machine = self.get_machine(node);
        if now + delay < machine.next_tick_at {
            machine.next_tick_at = now + delay;
            let run = machine.run;
            self.network
                .schedule_event(node, delay, Event::Tick { run });
        }
    }

    fn handle_aggregator_event(&mut self, node: NodeId, event: Event) -> Result<(), Violation> {
        let now = self.read_clocks(node);
        if let Event::Tick { .. } = event {
            self.get_machine(node).next_tick_at = Micros::MAX;
        }
        let host = self
            .aggregators
            .get_mut(&node)
            .expect("node is in the scenario");
        let Some(process) = &mut host.process else {
            return Ok(());
        };
        let mut outbox = Outbox::default();
        let result = match event {
            Event::Frame(frame) => process.handle_frame(*frame, now, &mut outbox),
            Event::Tick { .. } => process.handle_tick(now, &mut outbox),
            Event::Synced { sequence, .. } => {
                process.synced_sequence = process.synced_sequence.max(sequence);
                process.acceptor.handle_synced(sequence, &mut outbox);
                Ok(())
            }
            Event::Connected(_) | Event::Timeout(_) => unreachable!("these are a member node's"),
        };
        process.publish_state();
        if let Front::Coordinator(coordinator) = &mut process.front {
            self.checker.statistics.takeover_count +=
                std::mem::take(&mut coordinator.takeover_count);
        }
        if !process.has_voted && process.acceptor.get_state().is_voting {
            process.has_voted = true;
            self.checker.statistics.recovery_count += 1;
            self.checker.statistics.bad_disk_count +=
                u64::from(std::mem::take(&mut host.has_bad_disk));
        }
        let sequence = process.acceptor.get_store().get_last_sequence();
        if sequence > process.requested_sequence && !host.is_disk_stalled {
            process.requested_sequence = sequence;
            let run = self.machines[&node].run;
            self.network
                .schedule_delayed(node, Event::Synced { run, sequence });
        }
        let tick_delay = process.get_tick_delay(now.monotonic);
        self.schedule_tick(node, tick_delay);
        self.send_frames(node, outbox);
        result.map_err(|error| Violation::BrokenContract(error.to_string()))
    }

    fn handle_member_event(&mut self, node: NodeId, event: Event) -> Result<(), Violation> {
        let now = self.read_clocks(node);
        let Some(host) = self.members.get_mut(&node) else {
            return Ok(());
        };
        let mut outbox = Outbox::default();
        let mut result = Ok(());
        match event {
            Event::Frame(frame) => {
                if let (Some(sender), Message::Aggregator(message)) =
                    (AggregatorAddress::from_node_id(frame.sender), frame.message)
                {
                    host.handle_message(sender, message, now, &mut self.checker, &mut outbox);
                }
            }
            Event::Connected(peer) => {
                host.gateway
                    .handle_connect(peer, now.monotonic, &mut outbox);
                host.gateway.set_key_state(peer, KeyState::Verified);
            }
            Event::Timeout(ticket) => {
                host.gateway
                    .handle_timeout(ticket, now.monotonic, &mut outbox);
                if host.gateway.get_timeout(ticket).is_some() {
                    let (request, received_at) = host.requests[&ticket];
                    if now.monotonic >= received_at + GATEWAY_TIMEOUT {
                        result = Err(Violation::MissedDeadline(request.key));
                    } else {
                        host.new_tickets.push(ticket);
                    }
                }
            }
            Event::Tick { .. } => {
                host.gateway.handle_tick(true, now.monotonic, &mut outbox);
                self.get_machine(node).next_tick_at = Micros::MAX;
                self.schedule_tick(node, PING_INTERVAL / 2);
            }
            Event::Synced { .. } => unreachable!("a member node has no decision store"),
        }
        self.send_frames(node, outbox);
        result
    }

    /// Decodes, checks and sends the frames of `sender`, and checks the outcomes at its gateway.
    fn send_frames(&mut self, sender: NodeId, mut outbox: Outbox) {
        let (now, mut outcomes) = (self.read_clocks(sender).monotonic, Vec::new());
        if let Some(host) = self.members.get_mut(&sender) {
            outcomes = host.take_outcomes(now, &mut outbox);
            for ticket in host.new_tickets.drain(..) {
                if let Some(timeout) = host.gateway.get_timeout(ticket) {
                    // The deadline is checked even if the gateway asks for a later timeout.
                    let deadline = host.requests[&ticket].1 + GATEWAY_TIMEOUT;
                    let delay = timeout.min(deadline).saturating_sub(now);
                    self.network
                        .schedule_event(sender, delay, Event::Timeout(ticket));
                }
            }
        }
        for frame in outbox.frames {
            let (receiver, mut bytes) = (frame.destination, frame.bytes);
            self.checker.statistics.frame_count += 1;
            if self.network.rng.random_bool(self.corruption_probability) {
                bytes = corrupt_frame(&bytes, &mut self.network.rng).into();
            }
            let result = Message::decode(sender, receiver, &bytes)
                .map_err(|error| Violation::BrokenContract(error.to_string()))
                .and_then(|message| {
                    let frame = Frame {
                        sender,
                        receiver,
                        message,
                    };
                    let result = self.observe_frame(&frame);
                    self.network.send_frame(frame);
                    result
                });
            self.record_result(result);
        }
        for (request, outcome) in outcomes {
            let result = self.checker.observe_outcome(request, &outcome);
            self.record_result(result);
            self.outcomes.push((request, outcome));
        }
    }

    fn observe_frame(&mut self, frame: &Frame) -> Result<(), Violation> {
        let statistics = &mut self.checker.statistics;
        match &frame.message {
            Message::Aggregator(AggregatorMessage::Batch(_)) => statistics.batch_frame_count += 1,
            Message::Member(MemberMessage::Evaluate(_)) => statistics.oprf_request_count += 1,
            _ => {}
        }
        let sender = AggregatorAddress::from_node_id(frame.sender);
        let Some(sender) = sender.filter(|_| self.corruption_probability == 0.0) else {
            return Ok(());
        };
        match (&frame.message, frame.receiver) {
            (Message::Acceptor(AcceptorMessage::Accept(accept)), _) => self
                .checker
                .observe_proposal(sender.committee, &accept.proposal),
            (
                Message::Aggregator(AggregatorMessage::Shares(votes)),
                NodeId::Member { member, .. },
            ) => (votes.iter())
                .try_for_each(|shares| self.checker.observe_vote(sender, member, shares)),
            _ => Ok(()),
        }
    }
}
