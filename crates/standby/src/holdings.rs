//! What a holder has, and which versions a coordinator may request.

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_manifest::MemberId;

use crate::{HeldVersion, HolderKind, VersionId};

/// The complete versions that one node holds, by owner. Clones share the versions.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    versions: BTreeMap<MemberId, Arc<[Arc<HeldVersion>]>>,
    /// No cover of the node's own member uses the flag keys of a manifest version below this one.
    pub min_flag_key_version: u32,
}

impl Holdings {
    /// Returns version `id` of `owner`.
    pub fn get(&self, owner: MemberId, id: VersionId) -> Option<&Arc<HeldVersion>> {
        let versions = self.versions.get(&owner)?;
        versions.iter().find(|version| version.id() == id)
    }

    /// Replaces all versions of `owner`.
    pub fn set_versions(&mut self, owner: MemberId, versions: Vec<Arc<HeldVersion>>) {
        if versions.is_empty() {
            self.versions.remove(&owner);
        } else {
            self.versions.insert(owner, versions.into());
        }
    }
}

/// The owners that a coordinator can cover.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CoverPlan {
    /// An owner without an entry is uncovered.
    pub owners: BTreeMap<MemberId, OwnerCover>,
    /// The approved cohort size of each member that has signed a minimum, covered or not.
    pub cohort_sizes: BTreeMap<MemberId, u16>,
    /// The hash of the newest manifest version that each member has approved, by its minimum.
    pub approved_hashes: BTreeMap<MemberId, [u8; 32]>,
    /// Whether reads of the minimums do not complete, so that every cover has expired or soon will.
    pub lacks_minimums: bool,
}

impl CoverPlan {
    /// Returns the cover of `owner`, unless it has expired at the local monotonic time `now`.
    pub fn find_cover(&self, owner: MemberId, now: u64) -> Option<&OwnerCover> {
        (self.owners.get(&owner)).filter(|cover| now < cover.valid_until)
    }
}

/// The version to request for one owner, and the nodes that have it.
#[derive(Clone, Debug, PartialEq)]
pub struct OwnerCover {
    /// The version to request.
    pub version_id: VersionId,
    /// Each holder, with a bitmap of its nodes that have the version.
    pub holder_nodes: Vec<(MemberId, u16)>,
    /// The holders that have the version's keys. The others have its tables.
    pub key_holders: Vec<MemberId>,
    /// When the version may no longer be used, in local monotonic microseconds.
    pub valid_until: u64,
    /// The least k that the owner is known to have approved.
    pub min_responders: u16,
    /// The same for the cohort size.
    pub cohort_size: u16,
}

impl OwnerCover {
    /// Returns whether the owner may be covered under a manifest with these values. An absent owner cannot
    /// approve lower ones.
    pub fn allows_privacy(&self, min_responders: u16, cohort_size: u16) -> bool {
        min_responders >= self.min_responders && cohort_size >= self.cohort_size
    }

    /// Returns which part of the version `member` has, if any.
    pub fn get_kind(&self, member: MemberId) -> Option<HolderKind> {
        if self.key_holders.contains(&member) {
            return Some(HolderKind::Key);
        }
        let mut holders = self.holder_nodes.iter();
        (holders.any(|holder| holder.0 == member)).then_some(HolderKind::Table)
    }
}
