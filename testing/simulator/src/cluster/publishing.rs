//! Runs each node's publishing state machine, and passes its holdings or its plan to the node.

use std::sync::{Arc, Mutex};

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::time::{Micros, SECOND};
use nilhaven_publishing::testing::{HashAuthenticator, MemoryStore};
use nilhaven_publishing::{
    FrameError, LeaderTerm, LogPosition, Sizing, StandbyAggregator, StandbyMember, StoreReply,
    Transmit,
};
use nilhaven_standby::Holdings;
use rand::RngExt as _;

use super::Cluster;
use crate::checker::Snapshot;
use crate::frame_weight::FrameWeight;
use crate::levels::draw_levels;
use crate::network::{Channel, Event, Packet};
use crate::process::Process;
use crate::{DiskFault, Levels, Violation};

/// Tiny tables, whose shards are rebuilt several times in one schedule.
const SIZING: Sizing = Sizing {
    min_capacity: 32,
    max_shard_capacity: 16,
    min_delta_capacity: 16,
    max_delta_capacity: 64,
    rotation_period: 8 * SECOND,
};

pub(crate) enum PublishingInput {
    Timeout,
    Connect(NodeId),
    Disconnect(NodeId),
    Packet(NodeId, Vec<u8>),
    LeaderTerm(LeaderTerm),
    Write(LogPosition),
    Store(LeaderTerm, Box<StoreReply>),
    Synced(Vec<u8>),
}

pub(super) enum Publishing {
    Member(Box<StandbyMember>, Holdings),
    Aggregator(Box<StandbyAggregator>),
}

/// One member's replicated store. It is available while any of the member's nodes runs.
#[derive(Default)]
pub(super) struct MemberStore {
    pub levels: Arc<Mutex<Levels>>,
    pub snapshots: Vec<Snapshot>,
    /// The position of each unacknowledged write, and the index of its snapshot.
    pending_writes: Vec<(LogPosition, usize)>,
    store: MemoryStore,
    leader: Option<NodeId>,
}

impl Cluster {
    /// Returns the current levels of `member`.
    pub fn get_levels(&self, member: MemberId) -> Levels {
        let levels = &self.member_stores[usize::from(member.0)].levels;
        *levels.lock().expect("no thread has panicked")
    }

    /// Replaces every level of `member` in one write, if one of its nodes runs.
    pub fn change_levels(&mut self, member: MemberId) {
        let state = &mut self.member_stores[usize::from(member.0)];
        let Some(leader) = state.leader else {
            return;
        };
        let (levels, mut position) = (draw_levels(&mut self.network.rng), LogPosition::default());
        for (token, level) in self.fixture.reported_tokens.iter().zip(levels) {
            position = state.store.set_level(token.to_hash(), level);
        }
        *state.levels.lock().expect("no thread has panicked") = levels;
        state.pending_writes.push((position, state.snapshots.len()));
        state.snapshots.push(Snapshot {
            levels,
            acknowledged_at: None,
        });
        self.notify_publishing(leader, PublishingInput::Write(position));
    }

    /// Gives coordinators no later cover plan, as if their publishing threads had stalled.
    pub fn freeze_cover_plans(&mut self) {
        self.has_frozen_plans = true;
    }

    /// Attests the disk of a running relay, as its marker does after a restart without a reboot.
    pub fn attest_relay(&mut self, node: NodeId) {
        if let Some(Publishing::Aggregator(state)) = &mut self.get_machine(node).publishing {
            state.set_disk_evidence(nilhaven_publishing::DiskEvidence {
                is_run_recorded: true,
                is_attested: true,
            });
        }
    }

    /// Returns whether every write of `member` has been acknowledged.
    pub fn is_acknowledged(&self, member: MemberId) -> bool {
        self.member_stores[usize::from(member.0)]
            .pending_writes
            .is_empty()
    }

    pub(super) fn notify_publishing(&mut self, node: NodeId, input: PublishingInput) {
        self.schedule_event(node, 0, Event::Publishing(input));
    }

    pub(super) fn start_publishing(&mut self, node: NodeId) {
        let (topology, seed) = (self.fixture.topology.clone(), self.network.rng.random());
        if let NodeId::Member { member, .. } = node {
            let key = self.fixture.member_keys[usize::from(member.0)]
                .encryption
                .clone();
            let state = StandbyMember::new(
                member,
                key,
                Arc::new(HashAuthenticator(member)),
                topology,
                SIZING,
                seed,
            );
            self.get_machine(node).publishing =
                Some(Publishing::Member(state.into(), Holdings::default()));
            self.elect_leader(member);
            let snapshots = &mut self.member_stores[usize::from(member.0)].snapshots;
            if snapshots.is_empty() {
                snapshots.push(Snapshot {
                    levels: Levels::default(),
                    acknowledged_at: None,
                });
                self.change_levels(member);
            }
        } else {
            let verifier = Arc::new(HashAuthenticator(MemberId(u16::MAX)));
            let mut state = StandbyAggregator::new(node, verifier, topology, seed, 0);
            let machine = self.get_machine(node);
            if let Some(contents) = machine.minimum_files.last() {
                state.load_minimums(contents).expect("the file is intact");
            }
            machine.publishing = Some(Publishing::Aggregator(state.into()));
        }
        self.get_machine(node).publishing_timeout = 0;
        self.notify_publishing(node, PublishingInput::Timeout);
    }

    pub(super) fn stop_publishing(&mut self, node: NodeId, fault: DiskFault) {
        self.get_machine(node).publishing = None;
        match node {
            NodeId::Member { member, .. } => self.elect_leader(member),
            // Minimums recover later than decisions, so only a fixed minority ever loses them.
            NodeId::Aggregator { aggregator, .. }
                if fault.is_bad_disk()
                    && usize::from(aggregator) + 1 < self.fixture.get_threshold() =>
            {
                let file_count = self
                    .network
                    .rng
                    .random_range(0..=self.machines[&node].minimum_files.len());
                self.get_machine(node)
                    .minimum_files
                    .truncate(if fault == DiskFault::Restored {
                        file_count
                    } else {
                        0
                    });
            }
            NodeId::Aggregator { .. } => {}
        }
    }

    /// Starts a new term on a running node of `member`, unless its leader runs.
    fn elect_leader(&mut self, member: MemberId) {
        let index = usize::from(member.0);
        if self.member_stores[index]
            .leader
            .is_some_and(|leader| self.is_running(leader))
        {
            return;
        }
        let leader = self
            .list_member_nodes(member)
            .into_iter()
            .find(|&node| self.is_running(node));
        let state = &mut self.member_stores[index];
        state.leader = leader;
        if let Some(leader) = leader {
            state.store.start_term();
            let term = state.store.get_term();
            self.notify_publishing(leader, PublishingInput::LeaderTerm(term));
        }
    }

    pub(super) fn handle_publishing_input(
        &mut self,
        node: NodeId,
        input: PublishingInput,
    ) -> Result<(), Violation> {
        let now = self.read_clocks(node).monotonic;
        let machine = self.get_machine(node);
        if let PublishingInput::Timeout = input {
            if now < machine.publishing_timeout {
                return Ok(());
            }
            machine.publishing_timeout = Micros::MAX;
        }
        let (transmits, timeout) = match node {
            NodeId::Member { member, .. } => self.drive_member(node, member, input, now),
            NodeId::Aggregator { .. } => self.drive_aggregator(node, input, now),
        }
        .map_err(Violation::from_error)?;
        for Transmit { destination, frame } in transmits {
            let packet = Packet {
                link: [node, destination],
                channel: Channel::Publishing,
                weight: FrameWeight::from_length(frame.len()),
                bytes: frame.into(),
            };
            self.send_packet(packet, 0);
        }
        if timeout < self.machines[&node].publishing_timeout {
            self.get_machine(node).publishing_timeout = timeout;
            self.schedule_event(
                node,
                timeout.saturating_sub(now),
                Event::Publishing(PublishingInput::Timeout),
            );
        }
        Ok(())
    }

    fn drive_member(
        &mut self,
        node: NodeId,
        member: MemberId,
        input: PublishingInput,
        now: Micros,
    ) -> Result<(Vec<Transmit>, Micros), FrameError> {
        let machine = self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario");
        let (Some(Publishing::Member(state, holdings)), Some(Process::Member(process))) =
            (&mut machine.publishing, &mut machine.process)
        else {
            unreachable!("only a running node gets events");
        };
        match input {
            PublishingInput::Timeout => state.handle_timeout(now),
            PublishingInput::Connect(peer) => state.handle_connect(peer),
            PublishingInput::Disconnect(peer) => state.handle_disconnect(peer),
            PublishingInput::Packet(peer, bytes) => state.handle_frame(peer, &bytes, now)?,
            PublishingInput::LeaderTerm(term) => state.set_leader_term(Some(term), now),
            PublishingInput::Write(position) => state.handle_write(position, false, now),
            PublishingInput::Store(term, reply) if state.get_leader_term() == Some(term) => {
                state.handle_store_reply(*reply, now)
            }
            PublishingInput::Store(..) | PublishingInput::Synced(_) => {}
        }
        if let Some(changed) = state.poll_holdings() {
            process.driver.node.set_holdings(changed.clone());
            *holdings = changed;
        }
        let MemberStore {
            store,
            pending_writes,
            snapshots,
            ..
        } = &mut self.member_stores[usize::from(member.0)];
        while let Some(request) = state.poll_store_request() {
            let term = state
                .get_leader_term()
                .expect("only a leader uses the store");
            if let Some(reply) = store.handle_request(request, term) {
                let (delay, input) = (
                    self.network.draw_delay(),
                    PublishingInput::Store(term, reply.into()),
                );
                self.network.schedule_event(
                    node,
                    Some(machine.run),
                    delay,
                    Event::Publishing(input),
                );
            }
            state.set_leader_term(Some(store.get_term()), now);
        }
        if state.get_leader_term() == Some(store.get_term()) {
            state.set_witness(store.get_witness());
        }
        for (_, index) in
            pending_writes.extract_if(.., |write| state.get_write_outcome(write.0) == Some(true))
        {
            snapshots[index].acknowledged_at = Some(self.network.now);
        }
        Ok((
            std::iter::from_fn(|| state.poll_transmit()).collect(),
            state.get_next_timeout(),
        ))
    }

    fn drive_aggregator(
        &mut self,
        node: NodeId,
        input: PublishingInput,
        now: Micros,
    ) -> Result<(Vec<Transmit>, Micros), FrameError> {
        let machine = self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario");
        let (Some(Publishing::Aggregator(state)), Some(Process::Aggregator(driver))) =
            (&mut machine.publishing, &mut machine.process)
        else {
            unreachable!("only a running node gets events");
        };
        match input {
            PublishingInput::Timeout => state.handle_timeout(now),
            PublishingInput::Connect(peer) => state.handle_connect(peer),
            PublishingInput::Disconnect(peer) => state.handle_disconnect(peer, now),
            PublishingInput::Packet(peer, bytes) => state.handle_frame(peer, &bytes, now)?,
            PublishingInput::Synced(contents) => {
                machine.minimum_files.push(contents);
                state.handle_sync_result(true);
            }
            _ => {}
        }
        if let Some(contents) = state.poll_sync(now) {
            let (delay, input) = (
                self.network.draw_delay(),
                PublishingInput::Synced(contents.into()),
            );
            self.network
                .schedule_event(node, Some(machine.run), delay, Event::Publishing(input));
        }
        if let Some(plan) = state.poll_cover_plan().filter(|_| !self.has_frozen_plans) {
            driver.node.set_cover_plan(plan);
        }
        Ok((
            std::iter::from_fn(|| state.poll_transmit()).collect(),
            state.get_next_timeout(),
        ))
    }
}
