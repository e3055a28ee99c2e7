//! An aggregator's copy of each owner's highest minimum, and its batched disk syncs.

use std::collections::BTreeMap;

use bytes::Bytes;
use nilhaven_manifest::MemberId;

use crate::message::{MemberNodeId, encode_value};
use crate::minimum::{Minimum, SignedMinimum, Stamp};
use crate::timing::{Micros, SYNC_INTERVAL};

/// What waits for a sync.
#[derive(Default)]
pub(super) struct SyncWaiters {
    /// Each publisher's latest request ID.
    pub requests: BTreeMap<MemberNodeId, u64>,
    pub completes_recovery: bool,
}

#[derive(Default)]
pub(super) struct MinimumTable {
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

    /// Keeps `signed` if it is its owner's highest. Returns false if it is, but fails `is_authentic`.
    pub fn merge_minimum(
        &mut self,
        signed: SignedMinimum,
        is_authentic: impl FnOnce(&SignedMinimum) -> bool,
    ) -> bool {
        let current = self.get_minimum(signed.minimum.owner);
        if current.is_none_or(|current| current.minimum.stamp < signed.minimum.stamp) {
            if !is_authentic(&signed) {
                return false;
            }
            self.entries.insert(signed.minimum.owner, signed);
        }
        true
    }

    pub fn retain_minimums(&mut self, is_authentic: impl Fn(&SignedMinimum) -> bool) {
        self.entries.retain(|_, signed| is_authentic(signed));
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
        let is_needed = !self.next_sync.requests.is_empty() || self.next_sync.completes_recovery;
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
