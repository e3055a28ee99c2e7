//! An aggregator's copy of each owner's highest minimum, and its batched disk syncs.

use std::collections::BTreeMap;

use bytes::Bytes;
use nilhaven_manifest::MemberId;

use super::minimum_format::encode_minimums;
use crate::message::MemberNodeId;
use crate::minimum::{Minimum, SignedMinimum, Stamp};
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
    /// An entry stays in force after the retirement of its signer's CA: it is the only witness of the owner's store.
    entries: BTreeMap<MemberId, SignedMinimum>,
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

    /// Returns whether `signed` supersedes its owner's entry, if there is one.
    pub fn is_higher(&self, signed: &SignedMinimum) -> bool {
        (self.get_minimum(signed.minimum.owner))
            .is_none_or(|current| current.minimum.stamp < signed.minimum.stamp)
    }

    pub fn insert_minimum(&mut self, signed: SignedMinimum) {
        self.entries.insert(signed.minimum.owner, signed);
    }

    /// Removes the entries of owners that `topology` lacks.
    pub fn apply_topology(&mut self, topology: &Topology) {
        (self.entries).retain(|owner, _| topology.owners.contains_key(owner));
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
        Some(encode_minimums(&self.entries.values().collect::<Vec<_>>()))
    }

    pub fn finish_sync(&mut self) -> SyncWaiters {
        self.running_sync.take().unwrap_or_default()
    }
}
