//! A member node's messages as a holder: payloads, fetches and inventories.

use nilhaven_manifest::{MemberId, NodeId};
use serde::Serialize;

use super::StandbyMember;
use crate::holder::Source;
use crate::message::{MemberMessage, MemberNodeId, SiblingMessage, Transmit, encode_value};
use crate::outbox::{Lane, Ticket};
use crate::payload::{PayloadId, SealedPayload};
use crate::siblings::list_nodes;
use crate::timing::{
    INVENTORY_INTERVAL, ISOLATION_TIMEOUT, Micros, SIBLING_BATCH_MARGIN, URGENT_INVENTORY_DELAY,
};

/// With fewer holders of its kind, a version must not wait on one node of each.
const MIN_HOLDERS_FOR_BATCHES: usize = 3;

impl StandbyMember {
    /// Sets the most memory for other members' tables. The node declines those that exceed it.
    pub fn set_memory_limit(&mut self, limit_bytes: usize, now: Micros) {
        (self.holder).set_memory_limit(limit_bytes, &self.context, now);
    }

    /// Sets whether this node can tell the UTC day, which selects the levels of every version.
    pub fn set_day_known(&mut self, is_known: bool, now: Micros) {
        if std::mem::replace(&mut self.holder.is_day_known, is_known) != is_known {
            self.next_inventory_at = self.next_inventory_at.min(now + URGENT_INVENTORY_DELAY);
        }
    }

    /// Erases what this node holds, because its member has left the consortium.
    pub fn discard_holdings(&mut self) {
        self.holder.discard_all();
    }

    pub(super) fn discard_if_isolated(&mut self, now: Micros) {
        if self.context.relays.count_current(now) > 0 {
            self.isolated_since = None;
        } else if now >= *self.isolated_since.get_or_insert(now) + ISOLATION_TIMEOUT {
            self.isolated_since = None;
            self.holder.discard_all();
            self.holder.apply_topology(&self.context);
        }
    }

    /// Returns the owners whose tables this node has no memory for.
    pub fn list_declined_owners(&self) -> Vec<MemberId> {
        self.holder.list_declined_owners().collect()
    }

    /// Returns true once after each inventory, discarded table and change of the outdated versions. Coordinators ask only for listed
    /// versions, so a driver need not wake the query path for [`Self::poll_holdings`] at other times.
    pub fn take_holdings_due(&mut self) -> bool {
        std::mem::take(&mut self.are_holdings_due) | std::mem::take(&mut self.holder.has_discarded)
    }

    pub(super) fn update_outdated_versions(&mut self, now: Micros) {
        let majority = self.context.topology.majority;
        let versions = self.context.relays.list_outdated_versions(majority, now);
        self.are_holdings_due |= self.holder.set_outdated_versions(versions);
    }

    pub(super) fn send_whole_inventory(&mut self, aggregator: NodeId) {
        self.inventories.reset_peer(aggregator);
        self.send_inventory(Some(aggregator));
    }

    /// Sends the inventory to `destination`, or with `None` to every aggregator node.
    pub(super) fn send_inventory(&mut self, destination: Option<NodeId>) {
        self.are_holdings_due = true;
        self.inventories.send_inventory(
            destination,
            &self.holder.create_inventory(),
            self.context.siblings.get_linked_bitmap(),
            &mut self.context.outbox,
        );
    }

    /// Returns whether `payload` was stored.
    pub(super) fn handle_payload(
        &mut self,
        sender: NodeId,
        receipt_node: Option<u8>,
        payload: SealedPayload,
        now: Micros,
    ) -> bool {
        let member = payload.header.owner;
        let previous_session = self.holder.get_session(member);
        let source = self
            .find_sibling(sender)
            .map_or(Source::Relay, |_| Source::Sibling);
        let Some(receipt) = self
            .holder
            .handle_payload(payload, source, &mut self.context, now)
        else {
            return false;
        };
        let id = receipt.id;
        if let Some(mirror) = &mut self.mirror
            && !self.holder.is_shard(member, id)
        {
            mirror.record_version(member, receipt_node.is_some(), now);
        }
        // The owner would rebuild missing shards, which may be among the files that are still to load.
        let is_conclusive = receipt.missing_shards.is_empty() || !self.is_loading();
        if let Some(node) = receipt_node.filter(|_| is_conclusive) {
            let publisher = MemberNodeId { member, node };
            let frame = encode_value(&MemberMessage::Receipt { publisher, receipt });
            let destination = sender;
            match &mut self.mirror {
                Some(mirror) => {
                    mirror.delay_receipt((member, id), Transmit { destination, frame }, now)
                }
                None => self.context.outbox.push_frame(destination, frame),
            }
        }
        self.schedule_disk_comparison();
        self.send_due_receipts(now);
        if self.holder.get_session(member) != previous_session {
            self.next_inventory_at = self.next_inventory_at.min(now + URGENT_INVENTORY_DELAY);
        }
        true
    }

    /// Stores `payload`, which arrived in `lane`, and passes it to the bitmap `siblings`.
    pub(super) fn share_payload(
        &mut self,
        relay: NodeId,
        receipt_node: u8,
        (siblings, lane): (u16, Lane),
        payload: SealedPayload,
        now: Micros,
    ) {
        let (owner, kind) = (payload.header.owner, payload.header.kind);
        let frame = encode_value(&SiblingMessage::Payload(payload.clone()));
        if !self.handle_payload(relay, Some(receipt_node), payload, now) {
            return;
        }
        let context = &mut self.context;
        let holders = context.topology.list_holders(owner);
        let holder_count = holders.filter(|holder| holder.1 == kind).count();
        if lane != Lane::Shard && holder_count >= MIN_HOLDERS_FOR_BATCHES {
            return context.siblings.add_to_batches(siblings, &frame);
        }
        for node in list_nodes(siblings & context.siblings.get_linked_bitmap()) {
            let member = context.member;
            (context.outbox).push_payload(MemberNodeId { member, node }, lane, frame.clone(), None);
        }
    }

    /// Sends payload `id` of `owner` to `destination`, for `requester`. Returns false if it is not held.
    pub(super) fn answer_fetch<M: Serialize>(
        &mut self,
        destination: NodeId,
        requester: MemberNodeId,
        (owner, id): (MemberId, PayloadId),
        create_reply: impl FnOnce(SealedPayload) -> M,
    ) -> bool {
        let Some((payload, is_shard)) = self.holder.reseal_payload(owner, id) else {
            return false;
        };
        let frame = encode_value(&create_reply(payload));
        let lane = match is_shard {
            true => Lane::Shard,
            false => Lane::select_for_version(frame.len()),
        };
        let requester = Some(requester);
        (self.context.outbox).push_payload(
            destination,
            lane,
            frame,
            Some(Ticket { id, requester }),
        );
        true
    }

    pub(super) fn handle_sibling_message(
        &mut self,
        node: u8,
        message: SiblingMessage,
        now: Micros,
    ) {
        let member = self.context.member;
        let sibling = MemberNodeId { member, node };
        match message {
            SiblingMessage::Payload(payload) => {
                self.has_sibling_payload |= self.handle_payload(sibling.into(), None, payload, now);
            }
            SiblingMessage::EndOfBatch => {
                if std::mem::take(&mut self.has_sibling_payload) {
                    self.next_inventory_at = now + INVENTORY_INTERVAL + SIBLING_BATCH_MARGIN;
                    self.run_periodic_work(now);
                }
            }
            SiblingMessage::Fetch { owner, id } => {
                if !self.answer_fetch(
                    sibling.into(),
                    sibling,
                    (owner, id),
                    SiblingMessage::Payload,
                ) {
                    (self.context.outbox)
                        .push_message(sibling, &SiblingMessage::Missing { owner, id });
                }
            }
            SiblingMessage::Missing { owner, id } => {
                (self.holder).handle_missing(owner, id, &mut self.context, now);
            }
        }
    }
}
