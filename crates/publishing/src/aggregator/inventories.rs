//! Which member nodes an aggregator reaches, and the versions that each has.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;
use nilhaven_standby::HolderKind;

use crate::coverage::HolderCounts;
use crate::inventory::{Inventory, InventoryChanges};
use crate::message::MemberNodeId;
use crate::minimum::Stamp;
use crate::payload::PayloadId;
use crate::timing::{INVENTORY_TIMEOUT, Micros};
use crate::topology::Topology;

/// A reachable node of one owner's holder.
#[derive(Clone, Copy)]
pub(super) struct HolderNode<'a> {
    pub id: MemberNodeId,
    /// The kind that the manifest assigns, of which the node gets new payloads.
    pub kind: HolderKind,
    /// The kind of `versions`. It differs until the owner has published for a new assignment.
    pub held_kind: HolderKind,
    /// Its complete versions of that owner.
    pub versions: &'a [(Stamp, PayloadId)],
    pub linked_siblings: u16,
    /// When its inventory arrived.
    pub listed_at: Micros,
}

impl HolderNode<'_> {
    pub fn has_version(&self, id: PayloadId) -> bool {
        self.versions.iter().any(|version| version.1 == id)
    }
}

/// Splits `nodes`, which are in ascending order, by member.
pub(super) fn group_by_member<'a, 'b>(
    nodes: &'a [HolderNode<'b>],
) -> impl Iterator<Item = &'a [HolderNode<'b>]> {
    nodes.chunk_by(|first, second| first.id.member == second.id.member)
}

pub(super) fn count_holders(nodes: &[HolderNode]) -> HolderCounts {
    group_by_member(nodes).map(|group| group[0].kind).collect()
}

/// One node's latest inventory.
#[derive(Default)]
pub(super) struct Listing {
    pub inventory: Inventory,
    /// See [`InventoryChanges`].
    pub linked_siblings: u16,
    next_sequence: u64,
    received_at: Micros,
}

#[derive(Default)]
pub(super) struct Inventories(BTreeMap<MemberNodeId, Listing>);

impl Inventories {
    /// Returns the listing that results from `changes`, or `None` if earlier changes are missing.
    pub fn apply_changes(&self, node: MemberNodeId, changes: InventoryChanges) -> Option<Listing> {
        let mut listing = Listing::default();
        if !changes.is_whole {
            let previous = self.0.get(&node);
            let previous =
                previous.filter(|previous| previous.next_sequence == changes.sequence)?;
            listing.inventory = previous.inventory.clone();
        }
        listing.next_sequence = changes.sequence.wrapping_add(1);
        listing.linked_siblings = changes.linked_siblings;
        changes.apply_to(&mut listing.inventory);
        Some(listing)
    }

    pub fn insert_listing(&mut self, node: MemberNodeId, mut listing: Listing, now: Micros) {
        listing.received_at = now;
        self.0.insert(node, listing);
    }

    pub fn get_inventory(&self, node: MemberNodeId) -> Option<&Inventory> {
        Some(&self.0.get(&node)?.inventory)
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.0
            .range(MemberNodeId::list_all(member))
            .next()
            .is_some()
    }

    /// Returns the owner, stamp and ID of each version that `node` has.
    pub fn list_versions(
        &self,
        node: MemberNodeId,
    ) -> impl Iterator<Item = (MemberId, Stamp, PayloadId)> {
        let lists = (self.0.get(&node).into_iter()).flat_map(|listing| &listing.inventory);
        lists.flat_map(|(&owner, list)| {
            (list.versions.iter()).map(move |&(stamp, id)| (owner, stamp, id))
        })
    }

    pub fn remove_node(&mut self, node: MemberNodeId) {
        self.0.remove(&node);
    }

    pub fn remove_expired(&mut self, now: Micros) {
        (self.0).retain(|_, listing| now < listing.received_at + INVENTORY_TIMEOUT);
    }

    /// Returns the nodes in ascending order, except those that decline `owner`.
    pub fn list_holder_nodes(&self, owner: MemberId, topology: &Topology) -> Vec<HolderNode<'_>> {
        let mut nodes = Vec::new();
        for (member, kind) in topology.list_holders(owner) {
            let listings = self.0.range(MemberNodeId::list_all(member));
            nodes.extend(listings.filter_map(|(&id, listing)| {
                let list = listing.inventory.get(&owner)?;
                Some(HolderNode {
                    id,
                    kind,
                    held_kind: list.kind,
                    versions: &list.versions,
                    linked_siblings: listing.linked_siblings,
                    listed_at: listing.received_at,
                })
            }));
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inventory::InventorySender;
    use crate::message::{MemberMessage, decode_value};
    use crate::outbox::Outbox;
    use crate::topology::get_relay_id;

    #[test]
    fn changes_to_a_whole_inventory_that_was_dropped_are_refused() {
        let (relay, member) = (get_relay_id(0), MemberId(0));
        let node = MemberNodeId { member, node: 0 };
        let (mut sender, mut outbox) = (InventorySender::default(), Outbox::default());
        outbox.handle_connect(relay);
        let [first, _dropped, third] = [true, true, false].map(|is_whole| {
            if is_whole {
                sender.reset_peer(relay);
            }
            sender.send_inventory(None, &Inventory::new(), 0, &mut outbox);
            match decode_value(&outbox.pop_transmit().unwrap().frame).unwrap() {
                MemberMessage::InventoryChanges(changes) => changes,
                other => panic!("unexpected message {other:?}"),
            }
        });
        let mut inventories = Inventories::default();
        let listing = inventories.apply_changes(node, first).unwrap();
        inventories.insert_listing(node, listing, 0);
        assert!(inventories.apply_changes(node, third).is_none());
    }
}
