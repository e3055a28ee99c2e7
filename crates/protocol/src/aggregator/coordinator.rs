//! The coordinator: admits queries, batches them, and tells member nodes the committee's state.

use std::collections::BTreeMap;

use nilhaven_manifest::{AggregatorSecrets, MemberId, NodeId};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::absences::Absences;
use super::acceptor::AcceptorState;
use super::collection::{Collection, Context, PendingQuery};
use super::peers::{HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVAL, Peers};
use super::position::Position;
use super::proposer::{Proposer, QUERY_LIFETIME};
use super::quotas::{Quotas, Resource};
use super::responders::Responders;
use crate::consortium::Versions;
use crate::message::{
    AcceptorMessage, AggregatorMessage, CoordinatorMessage, Heartbeat, MAX_BATCH_TOKENS,
    MemberMessage, NodeBits, Outbox, Rejection, Status, Submit,
};
use crate::query::{MAX_FUTURE_MS, MAX_IDENTIFIERS, QueryKey};
use crate::time::{MILLISECOND, Micros, Now, smooth_queue_time};
use crate::tuning::Tuning;

/// How often links are checked for absences.
const LINK_CHECK_INTERVAL: Micros = 100 * MILLISECOND;
/// How long after the committee's last query a node counts as idle.
const IDLE_TIME: Micros = 2_000 * MILLISECOND;
/// How late a tick must be to show that the process was not running.
const PAUSE_THRESHOLD: Micros = 15 * MILLISECOND;
/// How long after a pause the node reads its sockets before it blames anybody for being late.
const CATCH_UP_TIME: Micros = 3 * MILLISECOND;
/// How late a tick is on an idle machine.
const TIMER_SLACK: Micros = 2 * MILLISECOND;
/// The most queries in a batch.
const MAX_BATCH_QUERIES: usize = MAX_BATCH_TOKENS / MAX_IDENTIFIERS;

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
    proposer: Proposer,
    /// The members' quotas, which the node's OPRF server charges too.
    pub quotas: Quotas,
    /// The queries of the next batch, by manifest version.
    pending: BTreeMap<u32, Vec<PendingQuery>>,
    collections: BTreeMap<u64, Collection>,
    next_batch_id: u64,
    scoring_time: Micros,
    /// The smoothed waits of the ticks and of the acceptor's messages.
    queue_times: [Micros; 2],
    suspected: NodeBits,
    /// The voting, coordinating and suspicion state that member nodes were last sent.
    announced: (bool, bool, NodeBits),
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
            tuning,
            versions,
            peers: Peers::new(position, now),
            responders: Responders::new(usize::from(position.aggregator + position.committee)),
            absences: Absences::default(),
            // Random, so that a response to an earlier process's batch matches none of this one's.
            next_batch_id: rand::Rng::next_u64(&mut rng) >> 1,
            proposer: Proposer::new(position, rng),
            quotas: Quotas::default(),
            pending: BTreeMap::new(),
            collections: BTreeMap::new(),
            scoring_time: 0,
            queue_times: [0; 2],
            suspected: 1 << position.aggregator,
            announced: (false, false, 0),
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
        self.queue_times[1] = smooth_queue_time(self.queue_times[1], wait);
    }

    /// Returns how long work currently waits for one of the node's threads.
    pub fn get_queue_time(&self) -> u32 {
        self.queue_times[0].max(self.queue_times[1]) as u32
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
            linked_node_count: replicas.map_or(0, |replicas| replicas.count_linked(now)),
            response_time: replicas.and_then(|replicas| replicas.get_response_time(now)),
            outage: self.absences.get_outage(member, now),
        }
    }

    /// Charges `member` for `unit_count` units. Returns false if its quota is used up.
    pub fn try_charge(
        &mut self,
        member: MemberId,
        resource: Resource,
        unit_count: usize,
        now: Micros,
    ) -> bool {
        let consortium = self.versions.get_newest();
        self.quotas
            .try_charge(consortium, member, resource, unit_count, now)
    }

    /// Handles the loss of the link to `peer`.
    pub fn handle_disconnect(&mut self, peer: NodeId) {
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
                if let Err(rejection) = self.admit_query(member, node, submit, now) {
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
                if let Some(replicas) = self.responders.members.get_mut(&member) {
                    replicas.handle_response(node, batch_id, now.monotonic);
                }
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
        match message {
            CoordinatorMessage::Heartbeat(heartbeat) => {
                self.peers.handle_heartbeat(sender, &heartbeat, now);
                self.proposer.observe_epoch(heartbeat.usable_epoch);
                self.absences.observe_peer(&heartbeat.absences, now);
            }
            CoordinatorMessage::Promise(promise) => {
                self.proposer.handle_promise(sender, promise, outbox)
            }
        }
    }

    /// Learns ballots, quota use and absences from a message on its way to the local acceptor.
    pub fn observe_acceptor_message(&mut self, sender: u8, message: &AcceptorMessage, now: Micros) {
        match message {
            AcceptorMessage::Prepare(prepare) if sender != self.position.aggregator => {
                self.observe_query(now);
                self.proposer.observe_ballot(prepare.ballot);
                let consortium = self.versions.get_newest();
                for key in &prepare.keys {
                    self.quotas
                        .debit(consortium, key.member, Resource::Queries, 1, now);
                }
            }
            AcceptorMessage::Accept(accept) if accept.is_new => {
                let basis = &accept.proposal.basis;
                if let Some(scoring) = &basis.scoring
                    && let Some(version) = self.versions.get(basis.manifest_version)
                {
                    self.absences
                        .observe_batch(&version.consortium, &scoring.answered, now);
                }
            }
            _ => {}
        }
    }

    /// Returns to frequent heartbeats, at once if the node was idle.
    fn observe_query(&mut self, now: Micros) {
        if now >= std::mem::replace(&mut self.idle_at, now + IDLE_TIME) {
            self.next_heartbeat_at = now;
            self.next_tick_at = self.next_tick_at.min(now);
        }
    }

    fn admit_query(
        &mut self,
        member: MemberId,
        node: u8,
        submit: Submit,
        now: Now,
    ) -> Result<(), Rejection> {
        let key = QueryKey {
            query_id: submit.query_id,
            member,
        };
        if self.proposer.join_query(key, node, &submit) {
            return Ok(());
        }
        if now.monotonic >= submit.expires_at {
            return Err(Rejection::Overloaded);
        }
        let newest = self.versions.get_newest();
        let version = self
            .versions
            .get_current(submit.manifest_version, now.monotonic);
        let querier_index = version.and_then(|version| version.consortium.get_member_index(member));
        let unix_ms = self.get_committee_unix_ms(now).unwrap_or(now.unix_ms);
        let is_servable = self.is_coordinating(now.monotonic)
            && key.select_committee(&newest.manifest) == self.position.committee
            && key.query_id.get_timestamp_ms() <= unix_ms.saturating_add(2 * MAX_FUTURE_MS);
        let querier_index = querier_index
            .filter(|_| is_servable)
            .ok_or(Rejection::Unavailable)?;

        // Half of the limit is open to anybody. The other half is reserved in equal shares.
        let limit = self.tuning.coordinator_query_limit as usize;
        let (total_count, member_count) = self.proposer.count_queries(member);
        if total_count >= limit / 2
            && member_count >= (limit / 2).div_ceil(newest.manifest.members.len())
        {
            return Err(Rejection::Overloaded);
        }
        if !self.try_charge(member, Resource::Queries, 1, now.monotonic) {
            return Err(Rejection::QuotaExceeded);
        }
        self.proposer.start_query(key, node, &submit, now.monotonic);
        if submit.preempts {
            // A hedge has no time to spare. Others from the same failure arrive within moments.
            self.next_batch_at = self.next_batch_at.min(now.monotonic + 2 * MILLISECOND);
        }
        let pending = self.pending.entry(submit.manifest_version).or_default();
        pending.push(PendingQuery {
            key,
            querier_index,
            submit,
        });
        if pending.len() >= MAX_BATCH_QUERIES {
            self.next_batch_at = now.monotonic;
        }
        Ok(())
    }

    /// Larger batches cost less per query, so the interval grows, up to twice, with the queueing time.
    fn get_batch_interval(&self) -> Micros {
        let interval = Micros::from(self.tuning.batch_interval_ms) * MILLISECOND;
        let queue_time = Micros::from(self.get_queue_time()).saturating_sub(TIMER_SLACK);
        interval
            + if self.tuning.adaptive_intervals {
                (2 * queue_time).min(interval)
            } else {
                0
            }
    }

    fn send_due_batches(&mut self, now: Now, outbox: &mut Outbox) {
        if self.pending.is_empty() || now.monotonic < self.next_batch_at {
            return;
        }
        self.next_batch_at = now.monotonic + self.get_batch_interval();
        let unix_ms = self.get_committee_unix_ms(now).unwrap_or(now.unix_ms);
        let first_batch_id = self.next_batch_id;
        for (manifest_version, mut queries) in std::mem::take(&mut self.pending) {
            let Some(version) = self.versions.get(manifest_version) else {
                continue;
            };
            // After a pause, a pending query can outlive its proposer state and be admitted again.
            queries.sort_by_key(|query| query.key);
            queries.dedup_by_key(|query| query.key);
            let batch_id = self.next_batch_id;
            self.next_batch_id += 1;
            let collection =
                Collection::new(batch_id, version.clone(), queries, unix_ms, now.monotonic);
            self.collections.insert(batch_id, collection);
        }
        self.proposer.send_prepares(now.monotonic, outbox);
        self.poll_collections(first_batch_id..=self.next_batch_id, now.monotonic, outbox);
    }

    fn poll_collections(
        &mut self,
        batch_ids: std::ops::RangeInclusive<u64>,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let mut context = Context {
            responders: &mut self.responders,
            absences: &self.absences,
            tuning: &self.tuning,
            may_refuse: self.peers.is_warm(now)
                && now >= self.caught_up_at
                && now < self.next_tick_at + PAUSE_THRESHOLD,
            now,
            outbox,
        };
        let finished = self.collections.extract_if(batch_ids, |_, collection| {
            if now >= collection.created_at + QUERY_LIFETIME {
                return true;
            }
            for group in collection.poll(&mut context) {
                self.proposer.handle_values(group, context.outbox);
            }
            collection.is_finished()
        });
        finished.for_each(drop);
    }

    /// Returns when [`Self::handle_tick`] is next due.
    pub fn get_next_tick(&self) -> Micros {
        self.next_tick_at
    }

    /// Sends heartbeats and due batches, hedges, and closes batches at their cut-off.
    pub fn handle_tick(&mut self, now: Now, outbox: &mut Outbox) {
        let time = now.monotonic;
        self.queue_times[0] =
            smooth_queue_time(self.queue_times[0], time.saturating_sub(self.next_tick_at));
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
            self.scoring_time = self.responders.estimate_scoring_time(time);
            for member in &self.versions.get_newest().manifest.members {
                let is_linked = self.responders.is_available(member.id, time);
                self.absences.observe_link(member.id, is_linked, time);
            }
        }
        self.announce_changes(now, outbox);
        self.poll_collections(0..=u64::MAX, time, outbox);
        if self
            .proposer
            .handle_tick(self.peers.get_quorum_round_trip(time), time)
            && self.pending.is_empty()
        {
            self.proposer.send_prepares(time, outbox);
        }
    }

    fn send_heartbeats(&self, now: Now, outbox: &mut Outbox) {
        let newest = self.versions.get_newest();
        let absences = self.absences.list_outages(newest, now.monotonic);
        for aggregator in
            (0..self.position.aggregator_count).filter(|&peer| peer != self.position.aggregator)
        {
            let heartbeat = Heartbeat {
                now,
                echo: self.peers.get_echo(aggregator, now.monotonic),
                manifest_version: newest.manifest.version,
                is_voting: self.peers.acceptor.is_voting,
                is_isolated: self.suspected & (1 << self.position.aggregator) != 0,
                is_idle: now.monotonic >= self.idle_at,
                usable_epoch: self.proposer.get_epoch(),
                absences: absences.clone(),
            };
            outbox.send(
                self.position.get_node(aggregator),
                CoordinatorMessage::Heartbeat(heartbeat),
            );
        }
    }

    /// Tells every member node at once when the committee's state changes, so that gateways hedge.
    fn announce_changes(&mut self, now: Now, outbox: &mut Outbox) {
        self.suspected = self.peers.get_suspected(now.monotonic);
        self.proposer.may_preempt = self.suspected != 0 || self.peers.is_any_isolated();
        let state = (
            self.peers.acceptor.is_voting,
            self.is_coordinating(now.monotonic),
            self.suspected,
        );
        if std::mem::replace(&mut self.announced, state) == state {
            return;
        }
        for destination in self.responders.list_linked(now.monotonic) {
            if let NodeId::Member { member, .. } = destination {
                outbox.send(destination, self.create_status(member, None, now));
            }
        }
    }

    fn create_status(&self, member: MemberId, echo: Option<Micros>, now: Now) -> AggregatorMessage {
        let newest = self.versions.get_newest();
        let narrow = |duration: Micros| u32::try_from(duration).unwrap_or(u32::MAX);
        let round_trips = self.peers.list_round_trips(now.monotonic);
        AggregatorMessage::Status(Status {
            echo,
            now,
            manifest_version: newest.manifest.version,
            is_voting: self.peers.acceptor.is_voting,
            is_coordinating: self.is_coordinating(now.monotonic),
            suspected: self.suspected,
            peer_round_trips: round_trips
                .map(|round_trip| round_trip.map(narrow))
                .collect(),
            scoring_time: narrow(self.scoring_time),
            queue_time: self.get_queue_time(),
            neighbour_outage: self
                .absences
                .get_neighbour_outage(newest, member, now.monotonic),
            has_unseen_neighbour: self.absences.has_unseen_neighbour(newest, member),
        })
    }
}
