//! Forwarding between member nodes. A relay only queues a payload, and cannot decrypt one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, NodeId};
use rand::seq::IndexedRandom;

use super::StandbyAggregator;
use super::inventories::{HolderNode, group_by_member};
use crate::message::{MemberNodeId, Receipt, RelayMessage, encode_value};
use crate::outbox::{Lane, Ticket};
use crate::payload::{PayloadId, SealedPayload};
use crate::siblings::create_bitmap;
use crate::timing::{LATE_INVENTORY_AGE, Micros, READ_INTERVAL};
use crate::topology::get_relay_index;

/// Payloads keep this many fifths of the bandwidth under any load of queries. That carries the steady
/// state of 2 billion tokens by default, even to nodes that each need their own copy.
const MIN_PAYLOAD_FIFTHS: u64 = 2;
/// A node counts as current if it has one of this many newest versions of its most current sibling.
const CURRENT_VERSION_COUNT: usize = 3;

/// Selects the node of one holder that confirms a payload and passes it to its siblings. All relays
/// prefer the lowest number, so that one node collects the versions of all owners.
fn select_entry_node<'a>(group: &[HolderNode<'a>], now: Micros) -> HolderNode<'a> {
    let most_current = group.iter().max_by_key(|node| node.versions.last());
    let versions = most_current.map_or(&[][..], |node| node.versions);
    let get_rank = |node: &&HolderNode| {
        let mut newest = versions.iter().rev().take(CURRENT_VERSION_COUNT);
        let is_current = newest.any(|version| node.has_version(version.1));
        let is_responsive = now < node.listed_at + LATE_INVENTORY_AGE;
        (is_current, is_responsive, Reverse(node.id))
    };
    *(group.iter().max_by_key(get_rank)).expect("a group has a node")
}

impl StandbyAggregator {
    /// Handles a new connection to `peer`.
    pub fn handle_connect(&mut self, peer: NodeId) {
        self.outbox.handle_connect(peer);
        if let Some(relay) = get_relay_index(peer) {
            self.relay_epochs.reset_connection(relay);
        }
        self.send_announcement(peer);
    }

    /// Limits payloads to what the node's `query_bytes_per_s` leave of `total_bytes_per_s`. Before the
    /// first call there is no limit.
    pub fn set_bandwidth(&mut self, total_bytes_per_s: u64, query_bytes_per_s: u64, now: Micros) {
        let min_bytes_per_s = total_bytes_per_s / 5 * MIN_PAYLOAD_FIFTHS;
        let free_bytes_per_s = total_bytes_per_s.saturating_sub(query_bytes_per_s);
        (self.outbox).set_rate(free_bytes_per_s.max(min_bytes_per_s), now);
    }

    /// Returns the size of the payloads that wait for the budget or for their receivers.
    pub fn get_queued_bytes(&self) -> usize {
        self.outbox.get_queued_bytes()
    }

    /// Returns the number of payloads that a full queue or their age has dropped so far.
    pub fn get_dropped_count(&self) -> u64 {
        self.outbox.get_dropped_count()
    }

    /// Tells the nodes that wait for queued shards not to send or request them again.
    pub(super) fn report_queued_shards(&mut self, now: Micros) {
        let mut ids_by_requester = BTreeMap::<_, Vec<_>>::new();
        for ticket in (self.outbox).list_delayed_shards(now.saturating_sub(READ_INTERVAL)) {
            let ids = ids_by_requester.entry(ticket.requester).or_default();
            if !ids.contains(&ticket.id) {
                ids.push(ticket.id);
            }
        }
        for (requester, ids) in ids_by_requester {
            if let Some(requester) = requester {
                (self.outbox).push_message(requester, &RelayMessage::Queued(ids));
            }
        }
    }

    pub(super) fn forward_payload(
        &mut self,
        publisher: MemberNodeId,
        payload: SealedPayload,
        lane: Lane,
        now: Micros,
    ) {
        let mut nodes = (self.inventories).list_holder_nodes(publisher.member, &self.topology);
        nodes.retain(|node| node.kind == payload.header.kind);
        let ticket = Ticket {
            id: payload.header.id,
            requester: Some(publisher),
        };
        // Equal frames share their memory in the queue.
        let mut frames = BTreeMap::new();
        let mut send_payload = |destination, receipt_node: Option<u8>, siblings: u16| {
            let frame = frames.entry((receipt_node, siblings)).or_insert_with(|| {
                let payload = payload.clone();
                encode_value(&match receipt_node.filter(|_| siblings != 0) {
                    Some(receipt_node) => RelayMessage::SharedPayload {
                        receipt_node,
                        siblings,
                        payload,
                    },
                    None => RelayMessage::Payload {
                        receipt_node,
                        payload,
                    },
                })
            });
            (self.outbox).push_payload(destination, lane, frame.clone(), Some(ticket));
        };
        let mut unlinked_nodes = Vec::new();
        for group in group_by_member(&nodes) {
            let entry = select_entry_node(group, now);
            let others = group
                .iter()
                .map(|node| node.id)
                .filter(|&id| id != entry.id);
            let siblings = create_bitmap(others.clone().map(|id| id.node)) & entry.linked_siblings;
            send_payload(entry.id, Some(publisher.node), siblings);
            unlinked_nodes.extend(others.filter(|id| siblings & 1 << id.node == 0));
        }
        // Last, because no receipt waits for them.
        (unlinked_nodes.into_iter()).for_each(|node| send_payload(node, None, 0));
    }

    pub(super) fn forward_receipt(
        &mut self,
        holder: MemberId,
        publisher: MemberNodeId,
        receipt: Receipt,
    ) {
        if self.topology.get_kind(publisher.member, holder).is_some() {
            (self.outbox).push_message(publisher, &RelayMessage::Receipt { holder, receipt });
        }
    }

    /// Passes the request to a random node that lists version `id` or, for a shard, the chosen one.
    pub(super) fn forward_fetch(
        &mut self,
        requester: MemberNodeId,
        owner: MemberId,
        id: PayloadId,
    ) {
        if self.outbox.is_queued(
            requester,
            Ticket {
                id,
                requester: Some(requester),
            },
        ) {
            return;
        }
        let kind = self.topology.get_kind(owner, requester.member);
        let mut sources = self.inventories.list_holder_nodes(owner, &self.topology);
        sources.retain(|node| {
            Some(node.kind) == kind && node.held_kind == node.kind && node.id != requester
        });
        let is_version = sources.iter().any(|node| node.has_version(id));
        let chosen = (self.choices.get(&owner)).map(|choice| PayloadId(choice.cover.version_id.0));
        let version = if is_version { Some(id) } else { chosen };
        sources.retain(|node| version.is_some_and(|version| node.has_version(version)));
        if let Some(source) = sources.choose(&mut self.rng) {
            let fetch = RelayMessage::Fetch {
                requester,
                owner,
                id,
            };
            self.outbox.push_message(source.id, &fetch);
        }
    }

    pub(super) fn forward_fetch_reply(
        &mut self,
        source: MemberId,
        requester: MemberNodeId,
        payload: SealedPayload,
        lane: Lane,
    ) {
        let header = &payload.header;
        let is_holder = |member| self.topology.get_kind(header.owner, member) == Some(header.kind);
        if is_holder(source) && is_holder(requester.member) {
            let ticket = Ticket {
                id: header.id,
                requester: Some(requester),
            };
            let message = RelayMessage::Payload {
                receipt_node: None,
                payload,
            };
            (self.outbox).push_payload(requester, lane, encode_value(&message), Some(ticket));
        }
    }
}
