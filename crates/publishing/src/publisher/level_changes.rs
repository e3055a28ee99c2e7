//! Tracks the changes of the store's levels that no signed minimum includes.
//!
//! Expiry, rescoring, a new scorer and a new history change levels without a write at the gate, so
//! the publisher compares each read of the store with the previous one.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::store::Changes;
use crate::timing::{Micros, WITHDRAWAL_TIMEOUT};

struct PendingChange {
    /// The sequence number of the first version that includes the change.
    sequence: u64,
    withdraw_at: Micros,
}

#[derive(Default)]
pub(super) struct LevelChanges {
    /// Of the last read. A session does not know what its predecessor published, so it starts with `None`.
    fingerprint: Option<u64>,
    /// In ascending order of `sequence`.
    pending: VecDeque<PendingChange>,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Identifies the levels of `view`, whatever the order of its changes. Returns `None` if the store
/// has discarded a shard, or has too many changes for a version.
fn compute_fingerprint(view: &Changes) -> Option<u64> {
    let hashes =
        (view.changes.as_ref()?.iter()).map(|change| compute_hash((change.token, change.levels)));
    Some(hashes.fold(compute_hash(&view.shards), u64::wrapping_add))
}

impl LevelChanges {
    /// Handles a read that precedes version `sequence`. `view` is `None` if the levels are unknown.
    pub fn handle_read(&mut self, view: Option<&Changes>, sequence: u64, now: Micros) {
        let fingerprint = view.and_then(compute_fingerprint);
        let withdraw_at = match std::mem::replace(&mut self.fingerprint, fingerprint) {
            _ if fingerprint.is_none() => now,
            previous if previous == fingerprint => return,
            _ => now + WITHDRAWAL_TIMEOUT,
        };
        self.add_change(sequence, withdraw_at, now);
    }

    /// Handles a read that lacked the day. The published days may be past, so the owner withdraws, unless the
    /// doubt ends as soon as that of an ordinary start does.
    pub fn handle_unknown_day(&mut self, sequence: u64, now: Micros) {
        self.add_change(sequence, now + WITHDRAWAL_TIMEOUT, now);
    }

    fn add_change(&mut self, sequence: u64, withdraw_at: Micros, now: Micros) {
        match self
            .pending
            .back_mut()
            .filter(|last| last.sequence == sequence)
        {
            Some(last) => last.withdraw_at = last.withdraw_at.min(withdraw_at),
            None => self.pending.push_back(PendingChange {
                sequence,
                withdraw_at,
            }),
        }
        // An overdue change excludes every version that an earlier change does.
        let last_overdue = (self.pending.iter()).rposition(|change| now >= change.withdraw_at);
        self.pending.drain(..last_overdue.unwrap_or(0));
    }

    /// Forgets the changes that the confirmed version `sequence` includes.
    pub fn handle_confirmed(&mut self, sequence: u64) {
        self.pending.retain(|change| change.sequence > sequence);
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns whether the owner must be withdrawn.
    pub fn is_overdue(&self, now: Micros) -> bool {
        self.list_deadlines().any(|deadline| now >= deadline)
    }

    pub fn list_deadlines(&self) -> impl Iterator<Item = Micros> {
        self.pending.iter().map(|change| change.withdraw_at)
    }
}
