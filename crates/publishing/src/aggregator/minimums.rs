//! An aggregator's copy of each owner's highest minimum, and its batched disk syncs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nilhaven_manifest::MemberId;

use crate::message::{MemberNodeId, encode_value};
use crate::minimum::{Authenticator, Minimum, SignedMinimum, Stamp};
use crate::timing::{Micros, SYNC_INTERVAL};
use crate::topology::Topology;

/// What waits for a sync.
#[derive(Default)]
pub(super) struct SyncWaiters {
    /// Each publisher's latest request ID.
    pub requests: BTreeMap<MemberNodeId, u64>,
    /// The start of the read with which the sync completes a recovery.
    pub recovery_read_at: Option<Micros>,
}

#[derive(Default)]
pub(super) struct MinimumTable {
    entries: BTreeMap<MemberId, SignedMinimum>,
    /// The owners whose entry fails verification under the current manifest, as after the retirement
    /// of a CA. Such an entry stays in force, and is the only witness of the owner's store.
    unverified_owners: BTreeSet<MemberId>,
    pub next_sync: SyncWaiters,
    running_sync: Option<SyncWaiters>,
    earliest_sync_at: Micros,
}

impl MinimumTable {
    pub fn get_minimum(&self, owner: MemberId) -> Option<&SignedMinimum> {
        self.entries.get(&owner)
    }

    pub fn is_withdrawn(&self, owner: MemberId) -> bool {
        (self.get_minimum(owner)).is_some_and(|signed| signed.minimum.version_sequence.is_none())
    }

    pub fn is_verified(&self, owner: MemberId) -> bool {
        !self.unverified_owners.contains(&owner)
    }

    /// Returns whether `signed` supersedes its owner's entry, if there is one.
    pub fn is_higher(&self, signed: &SignedMinimum) -> bool {
        (self.get_minimum(signed.minimum.owner))
            .is_none_or(|current| current.minimum.stamp < signed.minimum.stamp)
    }

    pub fn insert_minimum(&mut self, signed: SignedMinimum, is_verified: bool) {
        let owner = signed.minimum.owner;
        self.entries.insert(owner, signed);
        if is_verified {
            self.unverified_owners.remove(&owner);
        } else {
            self.unverified_owners.insert(owner);
        }
    }

    /// Removes the entries of owners that `topology` lacks, and verifies the others again.
    pub fn apply_topology(&mut self, authenticator: &dyn Authenticator, topology: &Topology) {
        (self.entries).retain(|owner, _| topology.owners.contains_key(owner));
        self.unverified_owners = (self.entries.iter())
            .filter(|(_, signed)| !signed.is_authentic(authenticator, topology))
            .map(|(&owner, _)| owner)
            .collect();
    }

    pub fn list_minimums(&self) -> impl Iterator<Item = Minimum> {
        self.entries.values().map(|signed| signed.minimum)
    }

    pub fn list_higher(&self, known: &BTreeMap<MemberId, Stamp>) -> Vec<SignedMinimum> {
        let is_higher = |signed: &&SignedMinimum| {
            Some(&signed.minimum.stamp) > known.get(&signed.minimum.owner)
        };
        self.entries.values().filter(is_higher).cloned().collect()
    }

    pub fn get_sync_time(&self) -> Option<Micros> {
        let is_needed =
            !self.next_sync.requests.is_empty() || self.next_sync.recovery_read_at.is_some();
        (is_needed && self.running_sync.is_none()).then_some(self.earliest_sync_at)
    }

    pub fn poll_sync(&mut self, now: Micros) -> Option<Bytes> {
        self.get_sync_time().filter(|&time| now >= time)?;
        self.earliest_sync_at = now + SYNC_INTERVAL;
        self.running_sync = Some(std::mem::take(&mut self.next_sync));
        Some(encode_value(&self.entries.values().collect::<Vec<_>>()))
    }

    pub fn finish_sync(&mut self) -> SyncWaiters {
        self.running_sync.take().unwrap_or_default()
    }
}
