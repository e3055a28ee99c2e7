//! Forwarding between member nodes. A relay keeps no payload, and cannot decrypt one.

use nilhaven_manifest::MemberId;
use rand::seq::IndexedRandom;

use super::StandbyAggregator;
use super::inventories::group_by_member;
use crate::message::{MemberNodeId, Receipt, RelayMessage, encode_value};
use crate::payload::{PayloadId, SealedPayload};

impl StandbyAggregator {
    pub(super) fn forward_payload(&mut self, publisher: MemberNodeId, payload: SealedPayload) {
        let mut nodes = (self.inventories).list_holder_nodes(publisher.member, &self.topology);
        nodes.retain(|node| node.kind == payload.header.kind);
        let [without_receipt, with_receipt] = [None, Some(publisher.node)].map(|receipt_node| {
            encode_value(&RelayMessage::Payload {
                receipt_node,
                payload: payload.clone(),
            })
        });
        for group in group_by_member(&nodes) {
            let most_current = group.iter().max_by_key(|node| node.versions.last());
            for node in group {
                let is_asked = most_current.is_some_and(|other| other.id == node.id);
                let frame = if is_asked {
                    &with_receipt
                } else {
                    &without_receipt
                };
                self.outbox.push_frame(node.id, frame.clone());
            }
        }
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
        let kind = self.topology.get_kind(owner, requester.member);
        let mut sources = self.inventories.list_holder_nodes(owner, &self.topology);
        sources.retain(|node| Some(node.kind) == kind && node.id != requester);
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
    ) {
        let header = &payload.header;
        let is_holder = |member| self.topology.get_kind(header.owner, member) == Some(header.kind);
        if is_holder(source) && is_holder(requester.member) {
            let message = RelayMessage::Payload {
                receipt_node: None,
                payload,
            };
            self.outbox.push_message(requester, &message);
        }
    }
}
