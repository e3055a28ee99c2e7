//! The Paxos registers of one acceptor: promises in memory, accepted values in the store.

use std::collections::BTreeSet;
use std::io;

use foldhash::HashMap;

use super::attestation::Attestor;
use super::restart_ages::RestartAges;
use crate::decision_store::{DecisionStore, LogMetadata, Marks, Sequence};
use crate::message::{Prepare, PrepareKind, Promise, PromiseException};
use crate::query::QueryKey;
use crate::time::{Micros, SECOND};
use crate::timing::QUERY_DEADLINE;
use crate::value::{Accepted, Ballot, Proposal};

/// How long a promise keeps other coordinators out, unless they preempt.
const IN_FLIGHT_TIME: Micros = QUERY_DEADLINE;
/// The age at which an unused promise is folded into the floor, which bounds memory.
const PROMISE_LIFETIME: Micros = 5 * SECOND;

#[derive(Clone, Copy)]
struct PromisedBallot {
    ballot: Ballot,
    promised_at: Micros,
    /// Whether its coordinator proposes no new value, so that no other needs to wait for it.
    is_released: bool,
}

/// All registers of one acceptor.
pub(super) struct Registers<S> {
    pub store: S,
    pub attestor: Attestor,
    pub restart_ages: RestartAges,
    /// Promises that are higher than the register's accepted ballot. They need no disk: after a
    /// restart the acceptor votes only in an epoch that it has never acted in.
    promises: HashMap<QueryKey, PromisedBallot>,
    /// A promise that holds for every register.
    floor: Ballot,
    /// The buckets that have been written to since the owner last took them.
    pub written_buckets: BTreeSet<u64>,
    /// The last write of any kind.
    pub last_sequence: Sequence,
    /// The last write of an epoch.
    pub epoch_sequence: Sequence,
    /// The last write of the metadata.
    pub metadata_sequence: Sequence,
}

impl<S: DecisionStore> Registers<S> {
    pub fn new(store: S) -> Self {
        Self {
            attestor: Attestor::new(&store),
            restart_ages: RestartAges::default(),
            store,
            promises: HashMap::default(),
            floor: Ballot::default(),
            written_buckets: BTreeSet::new(),
            last_sequence: 0,
            epoch_sequence: 0,
            metadata_sequence: 0,
        }
    }

    /// Writes `epoch`, unless the store already holds one as high.
    pub fn raise_epoch(&mut self, epoch: u32) -> io::Result<()> {
        let marks = self.store.get_marks();
        if epoch > marks.epoch {
            self.last_sequence = self.store.write_marks(Marks { epoch, ..marks })?;
            self.epoch_sequence = self.last_sequence;
        }
        Ok(())
    }

    /// Writes `watermark_ms`, unless the store already holds one as high.
    pub fn raise_watermark(&mut self, watermark_ms: u64) -> io::Result<()> {
        let marks = self.store.get_marks();
        if watermark_ms > marks.watermark_ms {
            self.last_sequence = self.store.write_marks(Marks {
                watermark_ms,
                ..marks
            })?;
        }
        Ok(())
    }

    /// Applies `change` to the metadata, and writes the result if it differs.
    pub fn update_metadata(&mut self, change: impl FnOnce(&mut LogMetadata)) -> io::Result<()> {
        let previous = self.store.get_metadata();
        let mut metadata = previous.clone();
        change(&mut metadata);
        metadata.attested_restarts = self.restart_ages.list_attested_restarts(&metadata.history);
        if metadata != previous {
            self.last_sequence = self.store.write_metadata(metadata)?;
            self.metadata_sequence = self.last_sequence;
        }
        Ok(())
    }

    /// Keeps the ages of the restarts for the next process on this machine.
    pub fn save_restart_ages(&mut self, now: Micros) -> io::Result<()> {
        let ages = (self.restart_ages).list_saved_ages(&self.store.get_metadata(), now);
        self.store.write_ages(&ages)
    }

    /// Rejects every ballot of an epoch below `epoch` from now on.
    pub fn fence(&mut self, epoch: u32) {
        self.floor = self.floor.max(Ballot {
            epoch,
            ..Ballot::default()
        });
    }

    /// Folds old promises into the floor.
    pub fn compact_promises(&mut self, now: Micros) {
        self.promises.retain(|_, promise| {
            let is_recent = now < promise.promised_at + PROMISE_LIFETIME;
            if !is_recent {
                self.floor = self.floor.max(promise.ballot);
            }
            is_recent
        });
    }

    fn is_expired(&self, key: &QueryKey) -> bool {
        key.query_id.get_timestamp_ms() < self.store.get_marks().watermark_ms
    }

    /// Runs phase 1 on the keys for which `is_owned` holds, and blocks the others. The promise may
    /// be sent once `epoch_sequence` is synced.
    pub fn prepare(
        &mut self,
        prepare: &Prepare,
        is_owned: impl Fn(&QueryKey) -> bool,
        now: Micros,
    ) -> io::Result<Promise> {
        self.raise_epoch(prepare.ballot.epoch)?;
        let mut exceptions = Vec::new();
        for (index, key) in (0..).zip(&prepare.keys) {
            if !is_owned(key) {
                exceptions.push((index, PromiseException::Blocked(self.floor)));
            } else if let Some(exception) = self.prepare_key(prepare, key, now)? {
                exceptions.push((index, exception));
            }
        }
        Ok(Promise {
            ballot: prepare.ballot,
            exceptions,
        })
    }

    fn prepare_key(
        &mut self,
        prepare: &Prepare,
        key: &QueryKey,
        now: Micros,
    ) -> io::Result<Option<PromiseException>> {
        if self.is_expired(key) {
            return Ok(Some(PromiseException::Expired));
        }
        let ballot = prepare.ballot;
        let accepted = self.store.get(key)?;
        let promised = self.promises.get(key);
        let highest = self.get_highest_ballot(
            promised.map(|promise| promise.ballot),
            accepted.as_ref().map(|value| value.ballot),
        );
        let is_in_flight_elsewhere = promised.is_some_and(|promise| {
            promise.ballot.incarnation != ballot.incarnation
                && !promise.is_released
                && now < promise.promised_at + IN_FLIGHT_TIME
        });
        let preempts = matches!(
            prepare.kind,
            PrepareKind::Preempting | PrepareKind::Takeover(_)
        );
        if ballot < highest || (is_in_flight_elsewhere && !preempts) {
            return Ok(Some(PromiseException::Blocked(highest)));
        }
        let promise = PromisedBallot {
            ballot,
            promised_at: now,
            is_released: prepare.kind == PrepareKind::RetryOnly,
        };
        self.promises.insert(*key, promise);
        Ok(accepted.map(PromiseException::Accepted))
    }

    /// Lets other coordinators prepare `keys` at once, if the coordinator of `ballot` holds their promises.
    pub fn release_promises(&mut self, ballot: Ballot, keys: &[QueryKey]) {
        for key in keys {
            if let Some(promise) = self.promises.get_mut(key) {
                promise.is_released |=
                    promise.ballot.incarnation == ballot.incarnation && promise.ballot <= ballot;
            }
        }
    }

    /// Returns the unexpired value of `key`, unless it is only a copy.
    pub fn get_vote(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        if self.is_expired(key) || self.store.is_copy(key)? {
            return Ok(None);
        }
        self.store.get(key)
    }

    fn get_highest_ballot(&self, promised: Option<Ballot>, accepted: Option<Ballot>) -> Ballot {
        self.floor.max(promised.max(accepted).unwrap_or_default())
    }

    /// Runs phase 2 on the entries that `votes` marks, and unmarks those that it rejects. A vote may
    /// be sent once `last_sequence` is synced.
    pub fn accept(&mut self, proposal: &Proposal, votes: &mut [bool]) -> io::Result<()> {
        self.raise_epoch(proposal.ballot.epoch)?;
        // In a loop of their own, the cache misses of these lookups overlap.
        let promised: Vec<Option<Ballot>> = proposal
            .entries
            .iter()
            .map(|entry| Some(self.promises.get(&entry.key)?.ballot))
            .collect();
        let mut is_new = vec![false; votes.len()];
        for (index, entry) in proposal.entries.iter().enumerate() {
            if !votes[index] || self.is_expired(&entry.key) {
                votes[index] = false;
                continue;
            }
            let accepted = self.store.get(&entry.key)?.map(|value| value.ballot);
            votes[index] = proposal.ballot >= self.get_highest_ballot(promised[index], accepted);
            if votes[index] {
                self.promises.remove(&entry.key);
                is_new[index] =
                    accepted != Some(proposal.ballot) || self.store.is_copy(&entry.key)?;
            }
        }
        self.append_selected(proposal, &is_new, S::append)
    }

    /// Copies the entries of a peer's `proposal` whose ballot is higher than the local one.
    pub fn merge(&mut self, proposal: &Proposal) -> io::Result<()> {
        let mut is_higher = Vec::with_capacity(proposal.entries.len());
        for entry in &proposal.entries {
            let accepted = self.store.get(&entry.key)?.map(|value| value.ballot);
            is_higher.push(!self.is_expired(&entry.key) && accepted < Some(proposal.ballot));
        }
        self.append_selected(proposal, &is_higher, S::append_copy)
    }

    fn append_selected(
        &mut self,
        proposal: &Proposal,
        is_selected: &[bool],
        append: fn(&mut S, &Proposal) -> io::Result<Sequence>,
    ) -> io::Result<()> {
        if !is_selected.contains(&true) {
            return Ok(());
        }
        let entries = proposal.entries.iter().zip(is_selected);
        let new_entries = entries.filter(|(_, is_selected)| **is_selected);
        (self.written_buckets).extend(new_entries.map(|(entry, _)| entry.key.get_bucket()));
        self.last_sequence = if is_selected.contains(&false) {
            let mut selected = proposal.clone();
            let mut is_selected = is_selected.iter();
            selected
                .entries
                .retain(|_| is_selected.next() == Some(&true));
            append(&mut self.store, &selected)?
        } else {
            append(&mut self.store, proposal)?
        };
        Ok(())
    }
}
