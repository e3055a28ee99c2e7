//! The coordinator: its state, and the dispatch of messages and ticks.

mod announcements;
mod batching;
mod takeover;

use std::collections::BTreeMap;

use nilhaven_manifest::{AggregatorSecrets, MemberId, NodeId};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use self::announcements::AnnouncedState;
use self::takeover::Origin;
use super::absences::Absences;
use super::acceptor::AcceptorState;
use super::collection::{Collection, PendingQuery};
use super::peers::{HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVAL, Peers};
use super::position::Position;
use super::proposer::Proposer;
use super::quotas::{Quotas, Resource};
use super::responders::{BatchTimes, Responders};
use super::standby::Standby;
use crate::consortium::Versions;
use crate::load::{LoadMeter, QueryRate};
use crate::message::{
    AcceptorMessage, AggregatorMessage, CoordinatorMessage, MemberMessage, MemberQuery, NodeBits,
    Outbox,
};
use crate::time::{MILLISECOND, Micros, Now, smooth_queue_time};
use crate::tuning::Tuning;

/// How often links are checked for absences.
const LINK_CHECK_INTERVAL: Micros = 100 * MILLISECOND;
/// How late a tick must be to show that the process was not running.
const PAUSE_THRESHOLD: Micros = 15 * MILLISECOND;
/// How long after a pause the node reads its sockets before it blames anybody for being late.
const CATCH_UP_TIME: Micros = 3 * MILLISECOND;

/// What an aggregator's operator may see of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberHealth {
    /// The nodes that have pinged recently.
    pub linked_node_count: usize,
    /// The usual time from sending a batch to the response, if a node is ready.
    pub response_time: Option<Micros>,
    /// How long the member has been absent, if that is an outage.
    pub outage: Option<Micros>,
}

/// The part of an aggregator node that needs no disk.
pub struct Coordinator {
    position: Position,
    tuning: Tuning,
    versions: Versions<AggregatorSecrets>,
    peers: Peers,
    responders: Responders,
    absences: Absences,
    load_meter: LoadMeter,
    proposer: Proposer,
    standby: Standby,
    /// The number of queries taken over from failed peers.
    pub takeover_count: u64,
    /// For each aggregator, the queries of its next handoff.
    handoffs: Vec<Vec<MemberQuery>>,
    /// The members' query quotas.
    pub quotas: Quotas,
    /// The queries of the next batch, by manifest version.
    pending: BTreeMap<u32, Vec<PendingQuery>>,
    collections: BTreeMap<u64, Collection>,
    next_batch_id: u64,
    scoring_times: BatchTimes,
    /// The smoothed lateness of ticks.
    tick_wait: Micros,
    /// The smoothed wait of the local acceptor's messages.
    acceptor_wait: Micros,
    suspected: NodeBits,
    announced: AnnouncedState,
    last_batch_at: Micros,
    /// The earliest cut-off among `pending`.
    pending_cut_off: Micros,
    next_batch_at: Micros,
    next_heartbeat_at: Micros,
    next_link_check_at: Micros,
    next_tick_at: Micros,
    idle_at: Micros,
    caught_up_at: Micros,
}

impl Coordinator {
    /// Creates the coordinator of a starting node. `seed` must be fresh randomness.
    pub fn new(
        position: Position,
        tuning: Tuning,
        versions: Versions<AggregatorSecrets>,
        seed: [u8; 32],
        now: Micros,
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            position,
            standby: Standby::new(
                position.aggregator,
                position.aggregator_count,
                tuning.coordinator_query_limit as usize,
            ),
            tuning,
            versions,
            peers: Peers::new(position, now),
            responders: Responders::new(usize::from(position.aggregator + position.committee)),
            absences: Absences::default(),
            load_meter: LoadMeter::default(),
            // Random, so that a response to an earlier process's batch matches none of this one's.
            next_batch_id: rand::Rng::next_u64(&mut rng) >> 1,
            proposer: Proposer::new(position, rng),
            quotas: Quotas::default(),
            takeover_count: 0,
            handoffs: vec![Vec::new(); position.aggregator_count.into()],
            pending: BTreeMap::new(),
            collections: BTreeMap::new(),
            scoring_times: BatchTimes::default(),
            tick_wait: 0,
            acceptor_wait: 0,
            suspected: 1 << position.aggregator,
            announced: AnnouncedState::default(),
            last_batch_at: now,
            pending_cut_off: Micros::MAX,
            next_batch_at: now,
            next_heartbeat_at: now,
            next_link_check_at: now,
            next_tick_at: now,
            idle_at: now,
            caught_up_at: now,
        }
    }

    /// Replaces the manifest versions after a new one was installed.
    pub fn set_versions(&mut self, versions: Versions<AggregatorSecrets>) {
        self.versions = versions;
    }

    /// Takes the state of the local acceptor.
    pub fn set_acceptor_state(&mut self, state: AcceptorState) {
        self.peers.acceptor = state;
        self.proposer.observe_epoch(state.usable_epoch);
    }

    /// Takes the time that the local acceptor's last input waited for it.
    pub fn observe_acceptor_wait(&mut self, wait: Micros) {
        self.acceptor_wait = smooth_queue_time(self.acceptor_wait, wait);
    }

    /// Returns how long work currently waits for one of the node's threads.
    pub fn get_queue_time(&self) -> u32 {
        self.tick_wait.max(self.acceptor_wait) as u32
    }

    /// Returns the committee's recent query rate.
    pub fn get_query_rate(&self) -> QueryRate {
        self.load_meter.rate
    }

    /// Returns the current interval between paced writes to one member node.
    pub fn get_write_interval_ms(&self) -> u64 {
        self.load_meter
            .rate
            .get_write_interval_ms()
            .min(self.tuning.max_write_interval_ms.into())
    }

    /// Returns whether the node can coordinate a query.
    pub fn is_coordinating(&self, now: Micros) -> bool {
        self.proposer.get_epoch() > 0 && self.peers.has_voting_quorum(now)
    }

    /// Returns the median wall clock of the committee, if a quorum is heard.
    pub fn get_committee_unix_ms(&self, now: Now) -> Option<u64> {
        self.peers.get_committee_unix_ms(now)
    }

    /// Returns the round-trip time to a peer that is heard, and whether it votes.
    pub fn get_peer_health(&self, aggregator: u8, now: Micros) -> Option<(Micros, bool)> {
        let round_trip = self.peers.list_round_trips(now).nth(aggregator.into())??;
        Some((round_trip, self.peers.is_voting(aggregator)))
    }

    /// Returns the health of `member`.
    pub fn get_member_health(&self, member: MemberId, now: Micros) -> MemberHealth {
        let replicas = self.responders.members.get(&member);
        MemberHealth {
            linked_node_count: replicas
                .map_or(0, |replicas| replicas.get_linked(now).count_ones() as usize),
            response_time: replicas.and_then(|replicas| replicas.get_response_time(now)),
            outage: self.absences.get_outage(member, now),
        }
    }

    /// Handles the loss of the link to `peer`.
    pub fn handle_disconnect(&mut self, peer: NodeId, now: Micros) {
        match peer {
            NodeId::Aggregator {
                aggregator,
                committee,
            } if committee == self.position.committee => {
                self.peers.handle_disconnect(aggregator);
            }
            NodeId::Aggregator { .. } => {}
            NodeId::Member { member, node } => {
                if let Some(replicas) = self.responders.members.get_mut(&member) {
                    replicas.handle_disconnect(node);
                    self.proposer.recent_accepts.handle_disconnect(
                        member,
                        node,
                        replicas.get_linked(now),
                        now,
                    );
                }
            }
        }
    }

    /// Handles a message from `node` of `member`. OPRF requests are not the coordinator's.
    pub fn handle_member_message(
        &mut self,
        member: MemberId,
        node: u8,
        message: MemberMessage,
        now: Now,
        outbox: &mut Outbox,
    ) {
        let sender = NodeId::Member { member, node };
        match message {
            MemberMessage::Ping(ping) => {
                self.responders
                    .handle_ping(member, node, &ping, now.monotonic);
                outbox.send(sender, self.create_status(member, Some(ping.sent_at), now));
            }
            MemberMessage::Submit(submit) => {
                let query_id = submit.query_id;
                self.next_tick_at = self.next_tick_at.min(now.monotonic + MILLISECOND);
                self.observe_query(now.monotonic);
                let query = MemberQuery {
                    member,
                    node,
                    submit,
                };
                if let Err(rejection) = self.admit_query(query, Origin::Gateway, now) {
                    outbox.send(
                        sender,
                        AggregatorMessage::Rejected {
                            query_id,
                            rejection,
                        },
                    );
                }
                self.send_due_batches(now, outbox);
            }
            MemberMessage::Scores(scores) => {
                let batch_id = scores.batch_id;
                self.responders
                    .handle_response(member, node, batch_id, now.monotonic);
                let collection = self.collections.get_mut(&batch_id);
                if collection.is_some_and(|collection| collection.add_scores(member, scores)) {
                    self.poll_collections(batch_id..=batch_id, now.monotonic, outbox);
                }
            }
            MemberMessage::Decline { batch_id } => {
                if let Some(replicas) = self.responders.members.get_mut(&member) {
                    replicas.handle_decline(node, batch_id);
                }
            }
            MemberMessage::Evaluate(_) => {}
        }
    }

    /// Handles a message from aggregator number `sender` of the local committee.
    pub fn handle_peer_message(
        &mut self,
        sender: u8,
        message: CoordinatorMessage,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        self.peers.observe_frame(sender, now);
        match message {
            CoordinatorMessage::Handoff(handoff) => {
                let sent_at = now.saturating_sub(self.peers.get_one_way_time(sender));
                self.standby.add_handoff(sender, handoff, sent_at);
            }
            CoordinatorMessage::Heartbeat(heartbeat) => {
                self.peers.handle_heartbeat(sender, &heartbeat, now);
                self.proposer.observe_epoch(heartbeat.usable_epoch);
                let threshold = self.position.get_threshold();
                self.absences
                    .observe_peer(sender, &heartbeat.absences, threshold, now);
            }
            CoordinatorMessage::Promise(promise) => {
                self.proposer.handle_promise(sender, promise, now, outbox)
            }
        }
    }

    /// Learns ballots, quota use and absences from a message on its way to the local acceptor.
    pub fn observe_acceptor_message(&mut self, sender: u8, message: &AcceptorMessage, now: Micros) {
        if let AcceptorMessage::Prepare(prepare) = message {
            self.load_meter.add_queries(prepare.keys.len());
        }
        match message {
            AcceptorMessage::Prepare(prepare) if sender != self.position.aggregator => {
                self.peers.observe_frame(sender, now);
                self.observe_query(now);
                self.proposer.observe_ballot(prepare.ballot);
                let consortium = self.versions.get_newest();
                for key in &prepare.keys {
                    self.quotas
                        .debit(consortium, key.member, Resource::Queries, 1, now);
                }
            }
            AcceptorMessage::Accept(accept) => {
                self.peers.observe_frame(sender, now);
                self.standby.observe_proposal(sender, &accept.proposal, now);
                let basis = &accept.proposal.basis;
                if accept.is_new
                    && let Some(scoring) = &basis.scoring
                    && let Some(version) = self.versions.get(basis.manifest_version)
                {
                    self.absences
                        .observe_batch(&version.consortium, &scoring.answered, now);
                }
            }
            _ => {}
        }
    }

    /// Returns when [`Self::handle_tick`] is next due.
    pub fn get_next_tick(&self) -> Micros {
        self.next_tick_at
    }

    /// Sends heartbeats and due batches, hedges, and closes batches at their cut-off.
    pub fn handle_tick(&mut self, now: Now, outbox: &mut Outbox) {
        let time = now.monotonic;
        self.load_meter.handle_tick(time);
        self.tick_wait = smooth_queue_time(self.tick_wait, time.saturating_sub(self.next_tick_at));
        if time >= self.next_tick_at + PAUSE_THRESHOLD
            && time >= self.caught_up_at + PAUSE_THRESHOLD * 2
        {
            self.caught_up_at = time + CATCH_UP_TIME;
        }

        self.peers.check_isolation(time);
        if time >= self.next_heartbeat_at {
            self.next_heartbeat_at = time
                + if time < self.idle_at {
                    HEARTBEAT_INTERVAL
                } else {
                    IDLE_HEARTBEAT_INTERVAL
                };
            self.send_heartbeats(now, outbox);
            self.send_handoffs(time, outbox);
        }
        self.send_due_batches(now, outbox);
        self.next_tick_at = if self.proposer.is_idle() {
            self.next_heartbeat_at
        } else {
            time + MILLISECOND
        };
        if time < self.caught_up_at {
            return;
        }
        if time >= self.next_link_check_at {
            self.next_link_check_at = time + LINK_CHECK_INTERVAL;
            self.scoring_times = self
                .responders
                .estimate_batch_times(self.versions.get_newest(), time);
            for member in &self.versions.get_newest().manifest.members {
                let is_linked = self.responders.is_available(member.id, time);
                self.absences.observe_link(member.id, is_linked, time);
            }
        }
        self.announce_changes(now, outbox);
        for accept in self.proposer.recent_accepts.poll_replays(time) {
            outbox.send_to_all(self.position.list_nodes(), AcceptorMessage::Accept(accept));
        }
        self.take_over_queries(now, outbox);
        if !self.proposer.is_idle() {
            self.next_tick_at = time + MILLISECOND;
        }
        self.poll_collections(0..=u64::MAX, time, outbox);
        if self
            .proposer
            .handle_tick(self.peers.get_longest_round_trip(time), time)
        {
            self.proposer.send_prepares(time, outbox);
        }
    }
}
