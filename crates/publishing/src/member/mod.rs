//! A member node's side of the protocol: always a holder, and the publisher while it leads its store.

mod flag_key_floor;
mod holding;
mod persistence;
mod plan_check;
mod recent_writes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::{MAX_MEMBER_NODES, MAX_MEMBERS, MemberId, NodeId};
use nilhaven_standby::Holdings;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::assessment::{Maintenance, Predictions};
use crate::coverage::{Coverage, Uncovered};
use crate::holder::Holder;
use crate::holder::mirror::DiskMirror;
use crate::inventory::InventorySender;
use crate::message::{
    FrameError, MemberMessage, RelayMessage, Transmit, decode_value, encode_value,
};
use crate::minimum::{Authenticator, Session};
use crate::outbox::Outbox;
use crate::publisher::Publisher;
use crate::relay_epochs::RelayEpochs;
use crate::relays::Relays;
use crate::siblings::Siblings;
use crate::sizing::Sizing;
use crate::store::{LeaderTerm, LogPosition, StoreReply, StoreRequest};
use crate::timing::{HELD_VERSION_COUNT, INVENTORY_INTERVAL, Micros, compute_repeat_time};
use crate::topology::{Assignment, Topology, get_relay_id, get_relay_index};
use crate::witness::{Witness, WitnessKey};
use crate::witness_reader::WitnessReader;
use flag_key_floor::FlagKeyFloor;
use plan_check::PlanCheck;
use recent_writes::RecentWrites;

/// What the holder and the publisher share.
pub(crate) struct Context {
    pub member: MemberId,
    pub topology: Arc<Topology>,
    pub authenticator: Arc<dyn Authenticator>,
    /// The source of the member's flag keys.
    pub secret_key: EncryptionSecretKey,
    pub witness_key: WitnessKey,
    /// Whether this member is known to have signed a minimum. Before its first, there is nothing to withdraw.
    pub has_minimum: bool,
    /// From when each holder's refusal alone suffices to raise the store's epoch.
    pub next_refusal_times: BTreeMap<MemberId, Micros>,
    pub sizing: Sizing,
    pub rng: StdRng,
    pub relays: Relays,
    pub relay_epochs: RelayEpochs,
    pub siblings: Siblings,
    pub outbox: Outbox,
    pub store_requests: VecDeque<StoreRequest>,
}

impl Context {
    pub fn get_assignment(&self) -> &Assignment {
        &self.topology.owners[&self.member]
    }

    pub fn has_holders(&self) -> bool {
        !self.get_assignment().holders.is_empty()
    }

    /// Returns a generator for one table, whose entries decide how much randomness it consumes.
    pub fn fork_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.rng)
    }

    /// Sends `message` to every relay.
    pub fn broadcast_message(&mut self, message: &MemberMessage) {
        let frame = encode_value(message);
        for relay in 0..self.topology.aggregator_count {
            self.outbox.push_frame(get_relay_id(relay), frame.clone());
        }
    }
}

/// The state machine of one member node.
///
/// After each `handle_*` or `set_*` call, the driver drains the `poll_*` methods.
pub struct StandbyMember {
    context: Context,
    holder: Holder,
    /// `None` if the driver has no disk.
    mirror: Option<DiskMirror>,
    publisher: Option<Publisher>,
    /// Starts at random in each process, because a restored store repeats terms.
    session_count: u32,
    witness: Witness,
    witness_reader: WitnessReader,
    inventories: InventorySender,
    predictions: Predictions,
    plan_check: PlanCheck,
    recent_writes: RecentWrites,
    flag_key_floor: FlagKeyFloor,
    /// See [`Self::take_holdings_due`].
    are_holdings_due: bool,
    /// Whether a sibling has sent a payload since the end of its last batch.
    has_sibling_payload: bool,
    next_inventory_at: Micros,
    /// Since when no relay has been current.
    isolated_since: Option<Micros>,
}

impl StandbyMember {
    /// Creates a node of `member`, which every `topology` must name. `seed` must be secret and fresh.
    pub fn new(
        member: MemberId,
        secret_key: EncryptionSecretKey,
        authenticator: Arc<dyn Authenticator>,
        topology: Arc<Topology>,
        sizing: Sizing,
        seed: [u8; 32],
    ) -> Self {
        let mut context = Context {
            member,
            relays: Relays::new((member.0 % u16::from(topology.aggregator_count)) as u8),
            topology,
            authenticator,
            secret_key: secret_key.clone(),
            witness_key: WitnessKey::new(&secret_key),
            has_minimum: false,
            next_refusal_times: BTreeMap::new(),
            relay_epochs: RelayEpochs::default(),
            sizing,
            rng: StdRng::from_seed(seed),
            siblings: Siblings::new(member),
            outbox: Outbox::default(),
            store_requests: VecDeque::new(),
        };
        Self {
            holder: Holder::new(secret_key, &context),
            session_count: context.rng.random::<u32>() >> 16,
            witness: Witness::default(),
            witness_reader: WitnessReader::default(),
            flag_key_floor: FlagKeyFloor::new(context.topology.manifest_version),
            context,
            mirror: None,
            publisher: None,
            inventories: InventorySender::default(),
            predictions: Predictions::default(),
            plan_check: PlanCheck::Pending,
            recent_writes: RecentWrites::default(),
            are_holdings_due: false,
            has_sibling_payload: false,
            next_inventory_at: 0,
            isolated_since: None,
        }
    }

    /// Applies a newer manifest version.
    pub fn set_topology(&mut self, topology: Arc<Topology>, now: Micros) {
        let previous_digest = self.context.get_assignment().digest;
        self.context.topology = topology;
        self.holder.apply_topology(&self.context);
        self.schedule_disk_comparison();
        if self.context.get_assignment().digest != previous_digest {
            self.update_publisher(now, Publisher::handle_new_holders);
        } else {
            self.update_publisher(now, |_, _| {});
        }
    }

    /// Sets the term in which this node leads its store and has applied an entry of that term.
    pub fn set_leader_term(&mut self, term: Option<LeaderTerm>, now: Micros) {
        if term != self.get_leader_term() {
            self.context.store_requests.clear();
            self.session_count += 1;
            self.publisher = term.map(|term| {
                let session = Session::new(term, self.session_count, self.witness);
                Publisher::new(session, self.witness, &mut self.context)
            });
            self.update_publisher(now, |_, _| {});
        }
    }

    /// Sets the newest entry that survives the store's bad disks, for the next minimum. It is from
    /// the current leader, or else the result of a read during its term. Set it before the term.
    pub fn set_witness(&mut self, witness: Witness) {
        self.witness = witness;
        if let Some(publisher) = &mut self.publisher {
            publisher.set_witness(witness);
        }
    }

    /// Returns whether the session has no stamps left. The driver then ends the term, and sets it again.
    pub fn is_session_exhausted(&self) -> bool {
        (self.publisher.as_ref()).is_some_and(|publisher| publisher.gate.is_exhausted())
    }

    /// Asks the relays for the witness of this member's highest minimum.
    pub fn start_witness_read(&mut self) {
        self.witness_reader.start_read(&mut self.context);
    }

    /// Returns the result of [`Self::start_witness_read`] once. It is the default if the member has
    /// never stored a minimum.
    pub fn poll_witness(&mut self) -> Option<Witness> {
        self.witness_reader.poll_witness(&self.context)
    }

    /// Returns the argument of the last [`Self::set_leader_term`].
    pub fn get_leader_term(&self) -> Option<LeaderTerm> {
        self.publisher.as_ref().map(Publisher::get_term)
    }

    fn update_publisher(&mut self, now: Micros, update: impl FnOnce(&mut Publisher, &mut Context)) {
        if let Some(publisher) = &mut self.publisher {
            self.context.outbox.advance_time(now);
            update(publisher, &mut self.context);
            publisher.advance_state(&mut self.context, now);
        }
        self.advance_recent_writes(now);
    }

    /// Returns the number of `peer` if it is a node of this member.
    fn find_sibling(&self, peer: NodeId) -> Option<u8> {
        let NodeId::Member { member, node } = peer else {
            return None;
        };
        (member == self.context.member && node < MAX_MEMBER_NODES).then_some(node)
    }

    /// Handles a new connection to `peer`, which is an aggregator node or a sibling.
    pub fn handle_connect(&mut self, peer: NodeId) {
        self.context.outbox.handle_connect(peer);
        if let Some(node) = self.find_sibling(peer) {
            return self.context.siblings.handle_connect(node);
        }
        if let Some(relay) = get_relay_index(peer) {
            self.context.relay_epochs.reset_connection(relay);
            self.witness_reader.handle_connect(relay, &mut self.context);
        }
        self.send_whole_inventory(peer);
    }

    /// Handles the end of the connection to `peer`.
    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.context.outbox.handle_disconnect(peer);
        self.inventories.remove_peer(peer);
        self.predictions.handle_disconnect(peer);
        self.plan_check.set_result(peer, true);
        if let Some(node) = self.find_sibling(peer) {
            self.context.siblings.handle_disconnect(node);
        }
        if let Some(relay) = get_relay_index(peer) {
            self.context.relays.handle_disconnect(relay);
            self.context.relay_epochs.reset_connection(relay);
            self.witness_reader.handle_disconnect(relay);
        }
    }

    /// Handles a frame from `sender`.
    pub fn handle_frame(
        &mut self,
        sender: NodeId,
        frame: &[u8],
        now: Micros,
    ) -> Result<(), FrameError> {
        let Some(received) = self.context.outbox.receive_frame(sender, frame, now)? else {
            return Ok(());
        };
        if let Some(node) = self.find_sibling(sender) {
            self.handle_sibling_message(node, decode_value(&received.frame)?, now);
            return Ok(());
        }
        let message = decode_value(&received.frame)?;
        match message {
            RelayMessage::RequestInventory => self.send_whole_inventory(sender),
            RelayMessage::Assessment(assessment) => {
                self.predictions.handle_assessment(sender, assessment, now);
            }
            RelayMessage::Planned(is_planned) => self.plan_check.set_result(sender, is_planned),
            _ => {}
        }
        let Some(relay) = get_relay_index(sender) else {
            // The statuses of other committees only keep their connections alive.
            return Ok(());
        };
        match message {
            RelayMessage::Status(status) => {
                let majority = self.context.topology.majority;
                self.context
                    .relays
                    .handle_status(relay, &status, majority, now);
                self.witness_reader.handle_status(relay, &status);
                let is_loading = self.is_loading();
                for offer in status.offers.into_iter().filter(|_| !is_loading) {
                    (self.holder).handle_offer(relay, offer, &mut self.context, now);
                }
                self.advance_plan_check(now);
                self.update_publisher(now, |_, _| {});
            }
            RelayMessage::Assessment(assessment) => {
                self.context.relays.handle_assessment(relay, assessment);
            }
            RelayMessage::OutdatedVersions(versions) => {
                if versions.len() > MAX_MEMBERS * HELD_VERSION_COUNT {
                    return Err(FrameError::Invalid("too many outdated versions"));
                }
                self.context
                    .relays
                    .handle_outdated_versions(relay, versions, now);
                self.update_outdated_versions(now);
            }
            RelayMessage::ChosenManifestVersion(version) => {
                let majority = self.context.topology.majority;
                if (self.flag_key_floor).handle_choice(relay, version, majority, now) {
                    (self.holder.has_changed, self.are_holdings_due) = (true, true);
                }
            }
            RelayMessage::Epochs(announcement) => {
                (self.context.relay_epochs).handle_announcement(relay, announcement);
            }
            RelayMessage::Superseded(signed) => {
                self.context.has_minimum = true;
                self.witness_reader.handle_minimum(relay, signed.clone());
                let session = signed.minimum.stamp.session;
                if self.witness_reader.is_trusted(&signed, &self.context) {
                    self.update_publisher(now, |publisher, context| {
                        publisher.handle_superseded(session, context)
                    });
                }
            }
            RelayMessage::Payload {
                receipt_node,
                payload,
            } => drop(self.handle_payload(sender, receipt_node, payload, now)),
            RelayMessage::SharedPayload {
                receipt_node,
                siblings,
                payload,
            } => self.share_payload(
                sender,
                receipt_node,
                (siblings, received.lane),
                payload,
                now,
            ),
            RelayMessage::RequestInventory | RelayMessage::Planned(_) => {}
            RelayMessage::Queued(ids) => {
                ids.iter()
                    .for_each(|&id| self.holder.handle_queued(id, now));
                self.update_publisher(now, |publisher, _| {
                    ids.iter().for_each(|&id| publisher.handle_queued(id, now));
                });
            }
            RelayMessage::Receipt { holder, receipt } => {
                self.update_publisher(now, |publisher, context| {
                    publisher.handle_receipt(holder, &receipt, context, now)
                });
            }
            RelayMessage::Fetch {
                requester,
                owner,
                id,
            } => {
                let create_reply = |payload| MemberMessage::FetchReply { requester, payload };
                self.answer_fetch(sender, requester, (owner, id), create_reply);
            }
            RelayMessage::MinimumStored { request_id } => {
                self.update_publisher(now, |publisher, context| {
                    (publisher.gate).handle_stored(relay, request_id, context, now)
                });
            }
        }
        Ok(())
    }

    /// Handles the result of a [`StoreRequest`] of the current leader term.
    pub fn handle_store_reply(&mut self, reply: StoreReply, now: Micros) {
        self.update_publisher(now, |publisher, context| {
            publisher.handle_store_reply(reply, context, now)
        });
    }

    /// Registers a committed write, whose acknowledgement waits for [`Self::get_write_outcome`].
    pub fn handle_write(&mut self, position: LogPosition, is_import: bool, now: Micros) {
        if self.get_write_outcome(position) != Some(false) {
            self.recent_writes.add_write(position);
            self.update_publisher(now, |publisher, _| {
                publisher.handle_write(position, is_import, now)
            });
        }
    }

    /// Handles the store's number of levels that differ from their shards', after a write.
    pub fn handle_change_count(&mut self, change_count: usize, now: Micros) {
        if (self.publisher.as_ref())
            .is_some_and(|publisher| publisher.is_rebuild_certain(change_count, now))
        {
            (self.context.store_requests).push_back(StoreRequest::ClearLabels);
        }
    }

    /// Returns `Some(true)` if the write at `position` may be acknowledged, `Some(false)` if only
    /// another leader can decide that, and `None` while it must wait.
    pub fn get_write_outcome(&self, position: LogPosition) -> Option<bool> {
        match &self.publisher {
            Some(publisher) if position.term <= publisher.get_term() => {
                publisher.gate.is_released(position).then_some(true)
            }
            _ => Some(false),
        }
    }

    /// Publishes a version ahead of schedule, and starts no further withdrawal, before a shutdown.
    pub fn start_flush(&mut self, now: Micros) {
        self.recent_writes.is_stopping = true;
        (self.context.siblings).send_batches(&mut self.context.outbox, now);
        self.update_publisher(now, |publisher, _| publisher.start_flush(now));
    }

    /// Returns whether the version of [`Self::start_flush`] is the stored minimum, or cannot be.
    /// A follower waits while its member is withdrawn, because the leader needs a quorum to rebuild shards.
    pub fn is_flushed(&self, now: Micros) -> bool {
        match &self.publisher {
            Some(publisher) => publisher.is_flushed(&self.context, now),
            None => self.get_coverage(now) != Err(Uncovered::Withdrawn),
        }
    }

    /// Does the work that is due at [`Self::get_next_timeout`].
    pub fn handle_timeout(&mut self, now: Micros) {
        self.context.outbox.advance_time(now);
        self.send_due_receipts(now);
        if now >= self.next_inventory_at {
            self.next_inventory_at =
                compute_repeat_time(self.context.member, INVENTORY_INTERVAL, now);
            self.run_periodic_work(now);
        }
        self.advance_plan_check(now);
        self.update_publisher(now, |_, _| {});
    }

    fn run_periodic_work(&mut self, now: Micros) {
        self.context.relay_epochs.remove_expired(now);
        self.update_outdated_versions(now);
        self.discard_if_isolated(now);
        self.witness_reader.send_checks(&mut self.context);
        (self.context.siblings).send_batches(&mut self.context.outbox, now);
        self.send_inventory(None);
        self.schedule_disk_comparison();
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_next_timeout(&self) -> Micros {
        let timeouts = [
            self.publisher.as_ref().map(Publisher::get_next_timeout),
            self.mirror.as_ref().and_then(DiskMirror::get_next_timeout),
            self.plan_check.get_next_timeout(),
            self.recent_writes.lease_end,
        ];
        (timeouts.into_iter().flatten()).fold(self.next_inventory_at, Ord::min)
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.context.outbox.pop_transmit()
    }

    /// Returns the next operation to start on the store.
    pub fn poll_store_request(&mut self) -> Option<StoreRequest> {
        self.context.store_requests.pop_front()
    }

    /// Returns the versions that this node can answer from, if they may have changed.
    pub fn poll_holdings(&mut self) -> Option<Holdings> {
        let mut holdings = self.holder.poll_holdings()?;
        holdings.min_flag_key_version = self.flag_key_floor.get_min_version();
        Some(holdings)
    }

    /// Returns whether a majority of the aggregators could cover this node's member.
    pub fn get_coverage(&self, now: Micros) -> Coverage {
        if !self.context.has_holders() {
            return Err(Uncovered::NoHolders);
        }
        let counts = (self.context.relays).get_coverage(self.context.topology.majority, now)?;
        match &self.publisher {
            Some(publisher) if publisher.gate.is_withdrawing() => Err(Uncovered::Withdrawn),
            _ => Ok(counts),
        }
    }

    /// Returns whether this node hears enough relays to store a minimum.
    pub fn has_relay_majority(&self, now: Micros) -> bool {
        self.context.relays.count_current(now) >= self.context.topology.majority as usize
    }

    /// Returns what would happen if this node's member stopped, if a majority of every committee says so.
    pub fn get_maintenance(&self, now: Micros) -> Option<Maintenance> {
        let predicted = self
            .predictions
            .get_maintenance(&self.context.topology, now);
        predicted.max(
            self.get_coverage(now)
                .err()
                .map(|_| Maintenance::NotCovered),
        )
    }

    /// Returns whether this node has loaded its files, and has fetched what its siblings hold of absent
    /// owners. Until then, restarting them would lose data that no owner can send again. It also waits until
    /// coordinators ask it as a holder, so that another member can stop.
    pub fn has_caught_up(&self) -> bool {
        self.plan_check.is_finished()
    }

    /// Returns the number of owners of which this node has a complete version, and has no newer one to fetch.
    pub fn count_held_owners(&self, now: Micros) -> usize {
        self.holder.count_owners(now)
    }

    /// Returns the size of the shards and versions that this node holds.
    pub fn count_held_bytes(&self) -> usize {
        self.holder.count_bytes()
    }
}
