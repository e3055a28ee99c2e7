//! Which member nodes an aggregator reaches, and the versions that each has.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;
use nilhaven_standby::HolderKind;

use crate::coverage::HolderCounts;
use crate::message::{Inventory, MemberNodeId};
use crate::minimum::Stamp;
use crate::payload::PayloadId;
use crate::timing::{INVENTORY_TIMEOUT, Micros};
use crate::topology::Topology;

/// A reachable node of one owner's holder.
#[derive(Clone, Copy)]
pub(super) struct HolderNode<'a> {
    pub id: MemberNodeId,
    pub kind: HolderKind,
    /// Its complete versions of that owner.
    pub versions: &'a [(Stamp, PayloadId)],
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

/// Each node's latest inventory, and when it arrived.
#[derive(Default)]
pub(super) struct Inventories(BTreeMap<MemberNodeId, (Inventory, Micros)>);

impl Inventories {
    pub fn insert_inventory(&mut self, node: MemberNodeId, inventory: Inventory, now: Micros) {
        self.0.insert(node, (inventory, now));
    }

    pub fn remove_node(&mut self, node: MemberNodeId) {
        self.0.remove(&node);
    }

    pub fn remove_expired(&mut self, now: Micros) {
        (self.0).retain(|_, (_, received_at)| now < *received_at + INVENTORY_TIMEOUT);
    }

    /// Returns the nodes in ascending order.
    pub fn list_holder_nodes(&self, owner: MemberId, topology: &Topology) -> Vec<HolderNode<'_>> {
        let mut nodes = Vec::new();
        for (member, kind) in topology.list_holders(owner) {
            let [first, last] = [0, u8::MAX].map(|node| MemberNodeId { member, node });
            for (&id, (inventory, _)) in self.0.range(first..=last) {
                let list = inventory.get(&owner).filter(|list| list.kind == kind);
                let versions = list.map_or(&[][..], |list| &list.versions);
                nodes.push(HolderNode { id, kind, versions });
            }
        }
        nodes
    }
}
