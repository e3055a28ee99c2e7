//! The versions that a member node holds, and their encoding as changes to its previous list.

use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_standby::HolderKind;
use serde::{Deserialize, Serialize};

use crate::message::MemberMessage;
use crate::minimum::Stamp;
use crate::outbox::Outbox;
use crate::payload::PayloadId;

/// The complete versions that one node has of one owner, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionList {
    pub kind: HolderKind,
    pub versions: Vec<(Stamp, PayloadId)>,
}

/// It omits an owner whose table the node declines.
pub(crate) type Inventory = BTreeMap<MemberId, VersionList>;

/// How many of a list's oldest versions are gone, and the versions to append.
pub(crate) type ListChange = (u8, VersionList);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InventoryChanges {
    /// Counts the connection's messages of this type, so that a dropped one leaves a gap.
    pub sequence: u64,
    /// Whether the changes are to an empty inventory, instead of to the previous one.
    pub is_whole: bool,
    /// A bitmap of the sender's siblings that it can pass payloads to.
    pub linked_siblings: u16,
    /// `None` removes an owner.
    pub owners: Vec<(MemberId, Option<ListChange>)>,
}

impl InventoryChanges {
    pub fn apply_to(self, inventory: &mut Inventory) {
        for (owner, change) in self.owners {
            let previous = inventory.remove(&owner).into_iter();
            if let Some((dropped_count, mut list)) = change {
                let retained = previous.flat_map(|list| list.versions);
                (list.versions).splice(..0, retained.skip(dropped_count.into()));
                inventory.insert(owner, list);
            }
        }
    }
}

fn compute_changes(
    previous: &Inventory,
    current: &Inventory,
) -> Vec<(MemberId, Option<ListChange>)> {
    let removed = previous.keys().filter(|owner| !current.contains_key(owner));
    let changed = (current.iter()).filter(|(owner, list)| previous.get(owner) != Some(list));
    let changed = changed.map(|(&owner, list)| {
        let mut retained = previous.get(&owner).map_or(&[][..], |list| &list.versions);
        let mut dropped_count = 0;
        while !list.versions.starts_with(retained) {
            retained = &retained[1..];
            dropped_count += 1;
        }
        let appended = VersionList {
            kind: list.kind,
            versions: list.versions[retained.len()..].to_vec(),
        };
        (owner, Some((dropped_count, appended)))
    });
    removed.map(|&owner| (owner, None)).chain(changed).collect()
}

/// For each connected aggregator node, the next sequence number and the inventory that it has, if any.
#[derive(Default)]
pub(crate) struct InventorySender(BTreeMap<NodeId, (u64, Option<Inventory>)>);

impl InventorySender {
    /// Makes the next message to `aggregator` list the whole inventory.
    pub fn reset_peer(&mut self, aggregator: NodeId) {
        self.0.entry(aggregator).or_default().1 = None;
    }

    pub fn remove_peer(&mut self, aggregator: NodeId) {
        self.0.remove(&aggregator);
    }

    pub fn list_peers(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Sends `inventory` to `destination`, or with `None` to every aggregator node.
    pub fn send_inventory(
        &mut self,
        destination: Option<NodeId>,
        inventory: &Inventory,
        linked_siblings: u16,
        outbox: &mut Outbox,
    ) {
        let peers = self.0.iter_mut();
        for (&peer, (sequence, previous)) in
            peers.filter(|(peer, _)| destination.is_none_or(|only| only == **peer))
        {
            let message = MemberMessage::InventoryChanges(InventoryChanges {
                sequence: *sequence,
                is_whole: previous.is_none(),
                linked_siblings,
                owners: compute_changes(&previous.take().unwrap_or_default(), inventory),
            });
            outbox.push_message(peer, &message);
            (*sequence, *previous) = (*sequence + 1, Some(inventory.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::minimum::Session;

    fn generate_inventory(rng: &mut StdRng) -> Inventory {
        let mut inventory = Inventory::new();
        for owner in (0..3).map(MemberId) {
            let (term, nonce) = Default::default();
            let session = Session { term, nonce };
            let sequences = (0..5).filter(|_| rng.random());
            let create_version = |sequence| (Stamp { session, sequence }, PayloadId([0; 16]));
            let versions = sequences.map(create_version).collect();
            let kind = [HolderKind::Table, HolderKind::Key][rng.random_range(0..2)];
            if rng.random_bool(0.8) {
                inventory.insert(owner, VersionList { kind, versions });
            }
        }
        inventory
    }

    #[test]
    fn changes_turn_any_inventory_into_any_other() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut inventory = Inventory::new();
        for sequence in 0..1_000 {
            let expected = generate_inventory(rng);
            let changes = InventoryChanges {
                sequence,
                is_whole: false,
                linked_siblings: 0,
                owners: compute_changes(&inventory, &expected),
            };
            changes.apply_to(&mut inventory);
            assert_eq!(inventory, expected);
            assert_eq!(compute_changes(&inventory, &expected), []);
        }
    }
}
