//! The manifest versions that a node holds, indexed for the query path.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use nilhaven_manifest::{Holders, Manifest, MemberId};
use nilhaven_standby::{HolderKind, OwnerCover};

use crate::time::{Micros, SECOND};

/// How long a gateway waits before it uses a new version, so that the version reaches every node.
pub(crate) const ACTIVATION_DELAY: Micros = 3 * SECOND;
/// How long a superseded version still serves new queries. Retries use it without limit.
pub(crate) const GRACE_PERIOD: Micros = 15 * SECOND;

/// One manifest version with its lookup tables.
#[derive(Debug)]
pub struct Consortium {
    /// The manifest.
    pub manifest: Manifest,
    /// The manifest's hash.
    pub hash: [u8; 32],
    /// The member indices of each cohort.
    pub cohorts: Vec<Vec<usize>>,
    /// The cohort index of each member index; `None` for a staged member.
    pub cohort_indices: Vec<Option<usize>>,
    /// [`nilhaven_manifest::Grouping::get_successor`] for each cohort index.
    pub cohort_successors: Vec<Option<usize>>,
    /// The number of members that are not staged.
    pub counted_member_count: usize,
    /// The holders of each member index.
    pub holders: Vec<Holders>,
    /// [`Manifest::hash_holders`] for each member index.
    holders_hashes: Vec<[u8; 32]>,
    /// Of each member's holders, those that had the other kind in an earlier version, under that
    /// kind. They answer from what they hold until the member, which may be absent, publishes again.
    pub former_holders: Vec<Holders>,
    /// For each member index, the last version that removed all of its holders of one kind, or 0.
    min_flag_key_versions: Vec<u32>,
    member_indices: HashMap<MemberId, usize>,
}

impl Consortium {
    /// Indexes a manifest that has passed [`Manifest::validate`].
    pub fn new(manifest: Manifest) -> Self {
        let member_ids = manifest.members.iter().map(|member| member.id);
        let member_indices: HashMap<_, _> = member_ids.zip(0..).collect();
        let cohorts: Vec<Vec<usize>> = manifest
            .cohorts
            .iter()
            .map(|cohort| cohort.iter().map(|id| member_indices[id]).collect())
            .collect();
        let mut cohort_indices = vec![None; manifest.members.len()];
        for (cohort_index, cohort) in cohorts.iter().enumerate() {
            for &member_index in cohort {
                cohort_indices[member_index] = Some(cohort_index);
            }
        }
        let holders = manifest.assign_holders();
        let grouping = manifest.get_grouping();
        Self {
            cohort_successors: (0..cohorts.len())
                .map(|index| grouping.get_successor(index))
                .collect(),
            counted_member_count: manifest.list_counted_ids().count(),
            hash: manifest.hash(),
            holders_hashes: (holders.iter().enumerate())
                .map(|(index, holders)| manifest.hash_holders(index, holders))
                .collect(),
            holders,
            former_holders: vec![Holders::default(); manifest.members.len()],
            min_flag_key_versions: vec![0; manifest.members.len()],
            manifest,
            cohorts,
            cohort_indices,
            member_indices,
        }
    }

    /// Derives [`Self::former_holders`] and `min_flag_key_versions` from the preceding version.
    fn inherit_holders(&mut self, previous: &Self) {
        let members = &self.manifest.members;
        let get_previous_index = |index: usize| previous.get_member_index(members[index].id);
        for (owner_index, holders) in self.holders.iter().enumerate() {
            let Some(previous_index) = get_previous_index(owner_index) else {
                continue;
            };
            let earlier = previous.list_possible_holders(previous_index);
            let intersect = |indices: &[usize], earlier_indices: &[usize]| -> Vec<usize> {
                let is_earlier = |&index: &usize| {
                    get_previous_index(index).is_some_and(|index| earlier_indices.contains(&index))
                };
                indices.iter().copied().filter(is_earlier).collect()
            };
            self.former_holders[owner_index] = Holders {
                table: intersect(&holders.key, &earlier.table),
                key: intersect(&holders.table, &earlier.key),
            };
            let all_holders = [&holders.table[..], &holders.key].concat();
            let keeps_both_kinds = [&earlier.table, &earlier.key]
                .iter()
                .all(|indices| !intersect(&all_holders, indices).is_empty());
            self.min_flag_key_versions[owner_index] = if keeps_both_kinds {
                previous.min_flag_key_versions[previous_index]
            } else {
                self.manifest.version
            };
        }
    }

    fn list_possible_holders(&self, owner_index: usize) -> Holders {
        let (current, former) = (
            &self.holders[owner_index],
            &self.former_holders[owner_index],
        );
        Holders {
            table: [&current.table[..], &former.table].concat(),
            key: [&current.key[..], &former.key].concat(),
        }
    }

    /// Returns the holders of `cover` that may answer for `owner_index`. The two lists are disjoint.
    pub fn list_cover_holders(&self, owner_index: usize, cover: &OwnerCover) -> Holders {
        let get_kind = |&index: &usize| cover.get_kind(self.manifest.members[index].id);
        let mut holders = self.list_possible_holders(owner_index);
        (holders.table).retain(|index| get_kind(index) == Some(HolderKind::Table));
        (holders.key).retain(|index| get_kind(index) == Some(HolderKind::Key));
        holders
    }

    /// Returns what determines the flag keys of `owner` in this version.
    pub fn get_holders_hash(&self, owner: MemberId) -> Option<[u8; 32]> {
        Some(self.holders_hashes[self.get_member_index(owner)?])
    }

    /// Returns whether this version's batches may name the flag keys that `owner` had in `key_version`. They
    /// may not if no cover can use them, because two former holders would recognize the owner's flags.
    pub fn allows_flag_key_version(&self, owner: MemberId, key_version: u32) -> bool {
        (self.get_member_index(owner))
            .is_some_and(|index| key_version >= self.min_flag_key_versions[index])
    }

    /// Returns the index of `member` in this version's member list.
    pub fn get_member_index(&self, member: MemberId) -> Option<usize> {
        self.member_indices.get(&member).copied()
    }

    /// Returns whether the member at `member_index` is not staged.
    pub fn is_counted(&self, member_index: usize) -> bool {
        self.cohort_indices[member_index].is_some()
    }

    /// Returns the number of aggregators that make a quorum.
    pub fn get_threshold(&self) -> usize {
        usize::from(self.manifest.threshold())
    }
}

/// One manifest version with the secrets that it seals to this node's organization.
#[derive(Debug)]
pub struct Version<S> {
    /// The public part.
    pub consortium: Consortium,
    /// The opened secrets.
    pub secrets: S,
    /// When the running node received the version; `None` if the node started with it.
    pub installed_at: Option<Micros>,
}

impl<S> Version<S> {
    pub(crate) fn is_older_than(&self, age: Micros, now: Micros) -> bool {
        self.installed_at.is_none_or(|time| now >= time + age)
    }
}

/// Every manifest version that names this node's organization. Never empty.
#[derive(Debug)]
pub struct Versions<S> {
    by_number: BTreeMap<u32, Arc<Version<S>>>,
    /// The highest version that removes a member that was not staged.
    last_removal: Option<Arc<Version<S>>>,
    /// The versions that weaken the local member's privacy, and that its operator has not approved.
    pub unapproved: BTreeSet<u32>,
}

impl<S> Clone for Versions<S> {
    fn clone(&self) -> Self {
        Self {
            by_number: self.by_number.clone(),
            last_removal: self.last_removal.clone(),
            unapproved: self.unapproved.clone(),
        }
    }
}

impl<S> Versions<S> {
    /// Starts with one version.
    pub fn new(first: Version<S>) -> Self {
        let mut versions = Self {
            by_number: BTreeMap::new(),
            last_removal: None,
            unapproved: BTreeSet::new(),
        };
        versions.insert(first);
        versions
    }

    /// Adds a version. Versions are added in ascending order.
    pub fn insert(&mut self, mut version: Version<S>) {
        let number = version.consortium.manifest.version;
        let mut is_removal = false;
        if let Some((_, previous)) = self.by_number.range(..number).next_back() {
            version.consortium.inherit_holders(&previous.consortium);
            is_removal = (previous.consortium.manifest.list_counted_ids())
                .any(|member| version.consortium.get_member_index(member).is_none());
        }
        let version = Arc::new(version);
        if is_removal {
            self.last_removal = Some(version.clone());
        }
        self.by_number.insert(number, version);
    }

    /// Lists the versions up to `manifest_version`, in ascending order.
    pub(crate) fn list_manifests(&self, manifest_version: u32) -> Vec<&Manifest> {
        let versions = self.by_number.range(..=manifest_version);
        (versions.map(|(_, version)| &version.consortium.manifest)).collect()
    }

    /// Returns the highest version that removes a member.
    pub(crate) fn find_last_removal(&self) -> Option<&Arc<Version<S>>> {
        self.last_removal.as_ref()
    }

    /// Returns the version numbered `manifest_version`.
    pub fn get(&self, manifest_version: u32) -> Option<&Arc<Version<S>>> {
        self.by_number.get(&manifest_version)
    }

    /// Returns the highest version.
    pub fn get_newest(&self) -> &Consortium {
        let newest = self.by_number.values().next_back().expect("never empty");
        &newest.consortium
    }

    /// Returns whether the highest version is among [`Self::unapproved`].
    pub fn awaits_approval(&self) -> bool {
        self.unapproved
            .contains(&self.get_newest().manifest.version)
    }

    /// Returns the version under which a gateway submits new queries. A removal applies at once,
    /// since the removed member's cohort is no longer whole under any earlier version.
    pub fn get_active(&self, now: Micros) -> &Arc<Version<S>> {
        let mut descending = self.by_number.values().rev();
        let is_removal = |version| {
            self.find_last_removal()
                .is_some_and(|last| Arc::ptr_eq(last, version))
        };
        descending
            .find(|version| version.is_older_than(ACTIVATION_DELAY, now) || is_removal(version))
            .or_else(|| self.by_number.values().next())
            .expect("never empty")
    }

    /// Returns the version numbered `manifest_version`, if new batches may still be scored under it.
    pub fn get_current(&self, manifest_version: u32, now: Micros) -> Option<&Arc<Version<S>>> {
        let successor = self
            .by_number
            .range(manifest_version.checked_add(1)?..)
            .next();
        if successor.is_some_and(|(_, version)| version.is_older_than(GRACE_PERIOD, now)) {
            return None;
        }
        self.get(manifest_version)
    }
}
