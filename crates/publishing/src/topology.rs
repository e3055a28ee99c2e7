//! What publishing needs from a manifest.

use std::collections::BTreeMap;

use nilhaven_crypto::envelope::EncryptionPublicKey;
use nilhaven_manifest::{Manifest, MemberId, NodeId, hash_value};
use nilhaven_standby::HolderKind;

/// The committee whose nodes (the *relays*) forward payloads and store minimums. The nodes of other
/// committees read the minimums from it, so a change of the committee count moves no state.
pub const RELAY_COMMITTEE: u8 = 0;

pub(crate) fn get_relay_id(aggregator: u8) -> NodeId {
    NodeId::Aggregator {
        aggregator,
        committee: RELAY_COMMITTEE,
    }
}

pub(crate) fn get_relay_index(node: NodeId) -> Option<u8> {
    match node {
        NodeId::Aggregator {
            aggregator,
            committee: RELAY_COMMITTEE,
        } => Some(aggregator),
        _ => None,
    }
}

/// The holders of one owner.
#[derive(Debug)]
pub(crate) struct Assignment {
    pub holders: BTreeMap<MemberId, (HolderKind, EncryptionPublicKey)>,
    /// A hash of `holders`.
    pub digest: [u8; 8],
    /// See [`Manifest::hash_holders`]. Unlike `digest`, it changes with each manifest version.
    pub holders_hash: [u8; 32],
    pub declared_capacity: u64,
}

/// The aggregators and the holder assignment of one manifest version.
#[derive(Debug)]
pub struct Topology {
    pub(crate) consortium: String,
    pub(crate) manifest_version: u32,
    pub(crate) aggregator_count: u8,
    pub(crate) majority: u32,
    /// The committees that get queries, now or from a later time.
    pub(crate) committee_count: u8,
    pub(crate) min_responders: u16,
    pub(crate) cohort_size: u16,
    /// See [`Manifest::get_required_report_age`].
    pub(crate) required_report_age: Option<Option<u32>>,
    /// The hash of the newest version that the local member has approved.
    pub(crate) approved_hash: [u8; 32],
    pub(crate) owners: BTreeMap<MemberId, Assignment>,
}

impl Topology {
    /// Indexes a valid `manifest`.
    pub fn new(manifest: &Manifest) -> Self {
        let mut owners = BTreeMap::new();
        for (owner_index, indices) in manifest.assign_holders().into_iter().enumerate() {
            let owner = &manifest.members[owner_index];
            let holders_hash = manifest.hash_holders(owner_index, &indices);
            let mut holders = BTreeMap::new();
            for (kind, indices) in [
                (HolderKind::Table, indices.table),
                (HolderKind::Key, indices.key),
            ] {
                for holder in indices.into_iter().map(|index| &manifest.members[index]) {
                    holders.insert(holder.id, (kind, holder.keys.encryption));
                }
            }
            let hash = hash_value("nilhaven v1 holder assignment", &holders);
            let assignment = Assignment {
                holders,
                holders_hash,
                digest: std::array::from_fn(|index| hash[index]),
                declared_capacity: owner.declaration.table_capacity.unwrap_or(0),
            };
            owners.insert(owner.id, assignment);
        }
        Self {
            consortium: manifest.consortium.clone(),
            manifest_version: manifest.version,
            aggregator_count: manifest.aggregator_count(),
            majority: manifest.threshold().into(),
            committee_count: manifest.count_routed_committees(),
            min_responders: manifest.min_responders,
            cohort_size: manifest.cohort_size,
            required_report_age: manifest.get_required_report_age(),
            approved_hash: manifest.hash(),
            owners,
        }
    }

    /// Sets the manifest hash that the local member's minimums name, if it is not that of this version.
    pub fn with_approved_hash(self, approved_hash: [u8; 32]) -> Self {
        Self {
            approved_hash,
            ..self
        }
    }

    /// Returns what `member` holds for `owner`, if anything.
    pub(crate) fn get_kind(&self, owner: MemberId, member: MemberId) -> Option<HolderKind> {
        Some(self.owners.get(&owner)?.holders.get(&member)?.0)
    }

    pub(crate) fn list_holders(
        &self,
        owner: MemberId,
    ) -> impl Iterator<Item = (MemberId, HolderKind)> {
        let assignment = self.owners.get(&owner).into_iter();
        assignment
            .flat_map(|assignment| &assignment.holders)
            .map(|(&member, &(kind, _))| (member, kind))
    }
}
