//! An aggregator node's side of the protocol: it forwards payloads, stores minimums, and chooses
//! the version with which its coordinator covers each owner.

mod assessments;
mod choice;
mod epochs;
mod inventories;
mod minimum_format;
mod minimums;
mod outdated_versions;
mod plan_checks;
mod reads;
mod recovery;
mod relay;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_manifest::{MAX_MEMBER_NODES, MAX_MEMBERS, MemberId, NodeId};
use nilhaven_standby::CoverPlan;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::coverage::{Coverage, HolderCounts, Uncovered};
use crate::inventory::Inventory;
use crate::message::{
    FrameError, MemberMessage, MemberNodeId, PeerMessage, ReadReply, RelayMessage, Status,
    Transmit, decode_value, encode_value,
};
use crate::minimum::{Authenticator, Session, SignedMinimum};
use crate::outbox::{Lane, Outbox};
use crate::payload::PayloadId;
use crate::relay_epochs::{EpochAnnouncement, RelayEpochs};
use crate::timing::{HELD_VERSION_COUNT, Micros, READ_INTERVAL, STATUS_INTERVAL};
use crate::topology::{Topology, get_relay_id, get_relay_index};
use assessments::Assessments;
use choice::{Choice, choose_version};
use inventories::{Inventories, Listing, count_holders};
use minimums::MinimumTable;
use outdated_versions::SentLists;
use reads::Reads;
use recovery::Recovery;
pub use recovery::{DiskEvidence, Readiness};

/// The state machine of one aggregator node.
///
/// After each `handle_*` or `set_*` call, the driver drains the `poll_*` methods.
pub struct StandbyAggregator {
    local: NodeId,
    topology: Arc<Topology>,
    authenticator: Arc<dyn Authenticator>,
    rng: StdRng,
    outbox: Outbox,
    inventories: Inventories,
    sent_statuses: BTreeMap<MemberNodeId, (Status, Micros)>,
    assessments: Assessments,
    outdated_lists: SentLists,
    minimums: MinimumTable,
    reads: Reads,
    next_read_at: Micros,
    recovery: Recovery,
    relay_epochs: RelayEpochs,
    announcement: EpochAnnouncement,
    choices: BTreeMap<MemberId, Choice>,
    has_new_choices: bool,
}

impl StandbyAggregator {
    /// Creates the state of node `local`, whose process has just started.
    pub fn new(
        local: NodeId,
        authenticator: Arc<dyn Authenticator>,
        topology: Arc<Topology>,
        seed: [u8; 32],
        now: Micros,
    ) -> Self {
        Self {
            local,
            topology,
            authenticator,
            rng: StdRng::from_seed(seed),
            outbox: Outbox::default(),
            inventories: Inventories::default(),
            sent_statuses: BTreeMap::new(),
            assessments: Assessments::default(),
            outdated_lists: SentLists::new(),
            minimums: MinimumTable::default(),
            reads: Reads::default(),
            next_read_at: now,
            recovery: Recovery::new(now),
            relay_epochs: RelayEpochs::default(),
            announcement: EpochAnnouncement::default(),
            choices: BTreeMap::new(),
            has_new_choices: false,
        }
    }

    /// Loads a result of [`Self::poll_sync`] from the disk, before any other call. It may be old.
    pub fn load_minimums(&mut self, contents: &[u8]) -> Result<(), FrameError> {
        for signed in minimum_format::decode_minimums(contents)? {
            self.minimums.insert_minimum(signed);
        }
        self.minimums.apply_topology(&self.topology);
        Ok(())
    }

    /// Keeps each of `minimums` that is its owner's highest. Returns false if one had to be left out
    /// because it is not authentic. With `accepts_retired_ca`, it suffices that it once was.
    fn merge_minimums(&mut self, minimums: Vec<SignedMinimum>, accepts_retired_ca: bool) -> bool {
        let (authenticator, topology) = (&*self.authenticator, &self.topology);
        let mut is_complete = true;
        for signed in minimums {
            if !self.minimums.is_higher(&signed) {
                continue;
            }
            if signed.is_authentic(authenticator, topology)
                || (accepts_retired_ca && signed.was_authentic(authenticator, topology))
            {
                self.minimums.insert_minimum(signed);
            } else {
                is_complete = false;
            }
        }
        is_complete
    }

    /// Applies a newer manifest version, which the authenticator must already use.
    pub fn set_topology(&mut self, topology: Arc<Topology>, now: Micros) {
        self.minimums.apply_topology(&topology);
        self.topology = topology;
        self.choose_versions(now);
    }

    /// Replaces what is known of the disk. A driver that ever attests it calls this before any frame.
    pub fn set_disk_evidence(&mut self, evidence: DiskEvidence) {
        self.recovery.evidence = evidence;
    }

    /// Returns whether this node covers members, and whether another relay may restart.
    pub fn get_readiness(&self, now: Micros) -> Readiness {
        let is_recovered =
            (self.recovery.is_complete() && !self.is_superseded()) || !self.is_relay();
        match (is_recovered, self.reads.has_result()) {
            (true, true) => Readiness::Ready,
            (true, false) => Readiness::Isolated,
            (false, false) if self.recovery.uses_attestation(now) => {
                let (relays, recovered_relays) = self.reads.get_replying_relays(&self.relay_epochs);
                Readiness::Waiting {
                    missing_relays: (((1 << self.topology.aggregator_count) - 1) & !relays) as u16,
                    unattested_relays: (relays & !recovered_relays) as u16,
                }
            }
            (false, _) => Readiness::Recovering,
        }
    }

    /// Handles the end of the connection to `peer`.
    pub fn handle_disconnect(&mut self, peer: NodeId, now: Micros) {
        self.outbox.handle_disconnect(peer);
        if let Some(relay) = get_relay_index(peer) {
            self.relay_epochs.reset_connection(relay);
        }
        if let NodeId::Member { member, node } = peer {
            self.assessments.sent.remove(&MemberNodeId { member, node });
            self.outdated_lists.remove(&MemberNodeId { member, node });
            self.sent_statuses.remove(&MemberNodeId { member, node });
            self.inventories.remove_node(MemberNodeId { member, node });
            self.choose_versions(now);
        }
    }

    /// Handles a frame from `sender`.
    pub fn handle_frame(
        &mut self,
        sender: NodeId,
        frame: &[u8],
        now: Micros,
    ) -> Result<(), FrameError> {
        let Some(received) = self.outbox.receive_frame(sender, frame, now)? else {
            return Ok(());
        };
        let (frame, lane) = (&received.frame, received.lane);
        match sender {
            NodeId::Member { member, node } if node < MAX_MEMBER_NODES => self
                .handle_member_message(
                    MemberNodeId { member, node },
                    decode_value(frame)?,
                    lane,
                    now,
                ),
            NodeId::Member { .. } => Err(FrameError::Invalid("node number is out of range")),
            NodeId::Aggregator { .. } => {
                self.handle_peer_message(sender, decode_value(frame)?, now);
                Ok(())
            }
        }
    }

    fn is_relay(&self) -> bool {
        get_relay_index(self.local).is_some()
    }

    fn handle_member_message(
        &mut self,
        sender: MemberNodeId,
        message: MemberMessage,
        lane: Lane,
        now: Micros,
    ) -> Result<(), FrameError> {
        match message {
            MemberMessage::InventoryChanges(changes) => {
                match self.inventories.apply_changes(sender, changes) {
                    Some(listing) => self.handle_inventory(sender, listing, now)?,
                    None => self
                        .outbox
                        .push_message(sender, &RelayMessage::RequestInventory),
                }
            }
            MemberMessage::CheckPlan => self.check_plan(sender, now),
            _ if !self.is_relay() => return Err(FrameError::Invalid("receiver is not a relay")),
            MemberMessage::Publish(payload) if payload.header.owner == sender.member => {
                self.forward_payload(sender, payload, lane, now);
            }
            MemberMessage::StoreMinimum { request_id, signed }
                if signed.minimum.owner == sender.member =>
            {
                if self.check_session(sender, signed.minimum.stamp.session)
                    && self.merge_minimums(vec![signed], false)
                    && self.recovery.may_confirm()
                {
                    self.minimums.next_sync.requests.insert(sender, request_id);
                }
                self.assessments.published_at.insert(sender.member, now);
                self.announce_withdrawal(sender.member);
                self.release_allowed_versions(sender.member, now);
            }
            MemberMessage::Publish(_) | MemberMessage::StoreMinimum { .. } => {
                return Err(FrameError::Invalid("sender is not the owner"));
            }
            MemberMessage::CheckSession(session) => {
                self.check_session(sender, session);
            }
            MemberMessage::Receipt { publisher, receipt } => {
                self.forward_receipt(sender.member, publisher, receipt);
            }
            MemberMessage::Fetch { owner, id } => self.forward_fetch(sender, owner, id),
            MemberMessage::FetchReply { requester, payload } => {
                self.forward_fetch_reply(sender.member, requester, payload, lane);
            }
        }
        Ok(())
    }

    /// Returns whether `session` is current, and otherwise tells `publisher` what supersedes it.
    fn check_session(&mut self, publisher: MemberNodeId, session: Session) -> bool {
        let highest = self.minimums.get_minimum(publisher.member);
        let superseding = highest.filter(|signed| signed.minimum.stamp.session > session);
        let Some(signed) = superseding.cloned() else {
            return true;
        };
        self.send_announcement(publisher.into());
        (self.outbox).push_message(publisher, &RelayMessage::Superseded(signed));
        false
    }

    fn handle_inventory(
        &mut self,
        sender: MemberNodeId,
        listing: Listing,
        now: Micros,
    ) -> Result<(), FrameError> {
        let inventory = &listing.inventory;
        if inventory.len() > MAX_MEMBERS
            || (inventory.values()).any(|list| list.versions.len() > HELD_VERSION_COUNT)
        {
            return Err(FrameError::Invalid("inventory lists too many versions"));
        }
        let nodes = (self.inventories).list_holder_nodes(sender.member, &self.topology);
        let reachable = count_holders(&nodes);
        let status = Status {
            reachable,
            coverage: self.get_coverage(sender.member, reachable),
            offers: match self.is_relay() {
                true => self.list_offers(inventory),
                false => Vec::new(),
            },
        };
        let is_known = (self.sent_statuses.get(&sender))
            .is_some_and(|(sent, sent_at)| *sent == status && now < sent_at + STATUS_INTERVAL);
        if !is_known || !status.offers.is_empty() {
            self.send_assessment(sender, &status, now);
            self.send_chosen_manifest_version(sender);
            self.sent_statuses.insert(sender, (status.clone(), now));
            (self.outbox).push_message(sender, &RelayMessage::Status(status));
        }
        self.inventories.insert_listing(sender, listing, now);
        Ok(())
    }

    fn send_chosen_manifest_version(&mut self, receiver: MemberNodeId) {
        let version = (self.choices.get(&receiver.member))
            .filter(|choice| choice.holder_counts.has_both_kinds())
            .map(|choice| choice.cover.version_id.get_manifest_version());
        if let Some(version) = version.filter(|&version| version > 1 && self.is_relay()) {
            (self.outbox).push_message(receiver, &RelayMessage::ChosenManifestVersion(version));
        }
    }

    /// Returns the chosen versions that `inventory` lacks, and another holder of its kind has.
    fn list_offers(&self, inventory: &Inventory) -> Vec<(MemberId, PayloadId)> {
        let offers = inventory.iter().filter_map(|(&owner, list)| {
            let choice = self.choices.get(&owner)?;
            let id = PayloadId(choice.cover.version_id.0);
            let is_missing = list.versions.iter().all(|version| version.1 != id);
            (is_missing && choice.holder_counts.get_count(list.kind) > 0).then_some((owner, id))
        });
        offers.collect()
    }

    /// Returns whether the manifest is weaker than `owner` has approved. Its chosen version is then
    /// only offered to holders, who need it if a later manifest reverts the change.
    fn is_suspended(&self, owner: MemberId) -> bool {
        (self.minimums.get_minimum(owner))
            .is_some_and(|signed| !signed.minimum.allows_topology(&self.topology))
    }

    fn get_coverage(&self, owner: MemberId, reachable: HolderCounts) -> Coverage {
        if !self.reads.has_result() {
            Err(Uncovered::AggregatorsUnavailable)
        } else if !reachable.has_both_kinds() {
            Err(Uncovered::HoldersUnreachable)
        } else if self.minimums.is_withdrawn(owner) {
            Err(Uncovered::Withdrawn)
        } else {
            let choice = self
                .choices
                .get(&owner)
                .filter(|_| !self.is_suspended(owner));
            let counts = choice.map(|choice| choice.holder_counts);
            (counts.filter(|counts| counts.has_both_kinds())).ok_or(Uncovered::Publishing)
        }
    }

    fn handle_peer_message(&mut self, sender: NodeId, message: PeerMessage, now: Micros) {
        match message {
            PeerMessage::Read { .. } if !self.recovery.has_started(now) => {}
            PeerMessage::Read { request_id, known } => {
                let reply = PeerMessage::ReadReply(ReadReply {
                    request_id,
                    is_recovered: self.recovery.counts_in_reads(now),
                    minimums: self.minimums.list_higher(&known),
                });
                if sender == self.local {
                    self.handle_peer_message(sender, reply, now);
                } else {
                    self.send_announcement(sender);
                    self.outbox.push_message(sender, &reply);
                }
            }
            PeerMessage::ReadReply(reply) => self.handle_read_reply(sender, reply, now),
            PeerMessage::Epochs(announcement) => {
                if let Some(relay) = get_relay_index(sender) {
                    self.handle_announcement(relay, announcement, now);
                }
            }
        }
    }

    fn handle_read_reply(&mut self, sender: NodeId, reply: ReadReply, now: Micros) {
        // No read completes without a minimum that a majority stored. So while reads complete, an
        // unknown one under a retired CA is not needed, and may have been signed after the retirement.
        let accepts_retired_ca = !self.reads.has_recent_result(now);
        // A minimum that only a newer manifest can verify keeps the reply from being counted.
        if let Some(relay) = get_relay_index(sender)
            && self.merge_minimums(reply.minimums, accepts_retired_ca)
            && let Some(started_at) = self.reads.count_reply(
                reply.request_id,
                (relay, reply.is_recovered),
                &self.minimums,
                &self.relay_epochs,
                &self.topology,
                now,
            )
        {
            if self.is_relay()
                && !self.recovery.is_complete()
                && self.recovery.accepts_read(started_at)
            {
                self.minimums.next_sync.recovery_read_at = Some(started_at);
            }
            self.choose_versions(now);
        }
    }

    fn choose_owner_version(&self, owner: MemberId, now: Micros) -> Option<Choice> {
        let mut nodes = self.inventories.list_holder_nodes(owner, &self.topology);
        for node in &mut nodes {
            node.kind = node.held_kind;
        }
        let minimum = (self.minimums.get_minimum(owner)).map(|signed| &signed.minimum);
        choose_version(owner, minimum, &nodes, &self.reads, now)
    }

    fn choose_versions(&mut self, now: Micros) {
        let owners = self.topology.owners.keys();
        let choices =
            owners.filter_map(|&owner| Some((owner, self.choose_owner_version(owner, now)?)));
        self.choices = choices.collect();
        self.has_new_choices = true;
    }

    /// Does the work that is due at [`Self::get_next_timeout`].
    pub fn handle_timeout(&mut self, now: Micros) {
        self.outbox.advance_time(now);
        if now < self.next_read_at {
            return;
        }
        self.next_read_at = now + READ_INTERVAL;
        let request_id = self.rng.random();
        self.reads.start_read(request_id, now);
        let minimums = self.minimums.list_minimums();
        let known = (minimums.map(|minimum| (minimum.owner, minimum.stamp))).collect();
        let read = PeerMessage::Read { request_id, known };
        let frame = encode_value(&read);
        for relay in (0..self.topology.aggregator_count).map(get_relay_id) {
            if relay != self.local {
                self.outbox.push_frame(relay, frame.clone());
            }
        }
        self.handle_peer_message(self.local, read, now);
        self.report_queued_shards(now);
        self.inventories.remove_expired(now);
        self.relay_epochs.remove_expired(now);
        self.send_outdated_versions(self.sent_statuses.keys().copied().collect(), now);
        self.choose_versions(now);
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_next_timeout(&self) -> Micros {
        let timeouts = [
            self.minimums.get_sync_time(),
            self.outbox.get_next_timeout(),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.next_read_at, Ord::min)
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_transmit()
    }

    /// Returns contents that must atomically replace those on the disk. There is no further result
    /// before [`Self::handle_sync_result`].
    pub fn poll_sync(&mut self, now: Micros) -> Option<Bytes> {
        self.minimums.poll_sync(now)
    }

    /// Handles the end of a sync. After a failure, the next request or read causes another.
    pub fn handle_sync_result(&mut self, is_durable: bool) {
        let waiters = self.minimums.finish_sync();
        if is_durable {
            self.recovery.synced_read_at =
                self.recovery.synced_read_at.max(waiters.recovery_read_at);
            for (publisher, request_id) in waiters.requests {
                self.send_announcement(publisher.into());
                (self.outbox).push_message(publisher, &RelayMessage::MinimumStored { request_id });
            }
        }
    }

    /// Returns the coordinator's plan, if it may have changed.
    pub fn poll_cover_plan(&mut self) -> Option<CoverPlan> {
        std::mem::take(&mut self.has_new_choices).then(|| CoverPlan {
            owners: (self.choices.iter())
                .filter(|&(&owner, choice)| {
                    choice.holder_counts.has_both_kinds() && !self.is_suspended(owner)
                })
                .map(|(&owner, choice)| (owner, choice.cover.clone()))
                .collect(),
            cohort_sizes: (self.minimums.list_minimums())
                .map(|minimum| (minimum.owner, minimum.cohort_size))
                .collect(),
            approved_hashes: (self.minimums.list_minimums())
                .filter_map(|minimum| Some((minimum.owner, minimum.approved_hash?)))
                .collect(),
            lacks_minimums: !self.reads.has_lasting_result(),
        })
    }
}
