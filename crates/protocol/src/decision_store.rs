//! What an acceptor needs of its disk, and an in-memory reference implementation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

pub use nilhaven_attestation::DiskState;
use serde::{Deserialize, Serialize};

use crate::fence::FenceTable;
use crate::log_history::{LogHistory, LogPosition, RestartId};
use crate::message::RecoveryEpochs;
use crate::query::QueryKey;
use crate::time::Micros;
use crate::value::{Accepted, Ballot, Proposal};

/// Numbers the writes since the store was opened, from 1.
///
/// A write is readable as soon as its call returns. It survives a crash only once the store's owner
/// has been told that this or a later sequence number is synced. All that a store holds when it has
/// just been opened is synced.
pub type Sequence = u64;

/// The two monotonic numbers that an acceptor keeps on disk besides its values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The highest epoch that the acceptor has been told of.
    pub epoch: u32,
    /// Query IDs with an earlier timestamp are expired. The store may drop their values, but only
    /// after this watermark is synced.
    pub watermark_ms: u64,
}

/// What an acceptor keeps on disk besides its values and marks. It is small, changes rarely and never expires.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMetadata {
    /// The epoch of the last recovery that has ended on this disk, or 0 for a log of version 1 or 2.
    pub recovery_epoch: u32,
    /// The committee's recoveries without a voting quorum.
    pub history: LogHistory,
    /// The members' fences, which a handover copies too.
    pub fences: FenceTable,
    /// The epoch of each node's last recovery that the acceptor knows of. Logs before version 4 lack it.
    pub recovery_epochs: Option<RecoveryEpochs>,
    /// The restarts in `history` for which [`RestartAge::has_markers`](crate::log_history::RestartAge::has_markers)
    /// is known to hold. Messages carry that in the ages instead.
    #[serde(skip)]
    pub attested_restarts: Vec<RestartId>,
}

impl LogMetadata {
    /// Adds what a recovery must keep of the metadata of `source`, which is in the local committee.
    pub fn merge(&mut self, source: &Self) {
        self.history.merge(&source.history);
    }
}

/// What a store records outside its disk, so that it outlives the process but not the machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskEvidence {
    /// A store that is opened reports `Intact` only if it has verified its contents.
    pub state: DiskState,
    /// The newest manifest version that the acceptor has had. Manifests are in another directory.
    pub manifest_version: u32,
    /// See [`crate::message::SourceState::confirmed_epoch`]. Releases up to 0.6.0 do not record it.
    pub confirmed_epoch: Option<u32>,
}

/// The most entries for [`DecisionStore::write_ages`].
pub const MAX_SAVED_AGES: usize = 12;

/// A summary of the registers in one time bucket, by which two acceptors find their differences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketDigest {
    /// See [`QueryKey::get_bucket`].
    pub bucket: u64,
    /// The XOR of [`hash_vote`] over each register of the bucket, with its highest ballot.
    pub digest: u64,
}

/// Returns one register's term of a [`BucketDigest`].
pub fn hash_vote(key: &QueryKey, ballot: Ballot) -> u64 {
    let mut input = [0; 38];
    input[..16].copy_from_slice(&key.query_id.0);
    input[16..18].copy_from_slice(&key.member.0.to_le_bytes());
    input[18..22].copy_from_slice(&ballot.epoch.to_le_bytes());
    input[22..30].copy_from_slice(&ballot.round.to_le_bytes());
    input[30..].copy_from_slice(&ballot.incarnation.to_le_bytes());
    let hash = blake3::hash(&input);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// One bucket as it was at one moment. Taking it reads no disk, and any thread may read it later.
pub struct BucketSnapshot {
    /// At least the number of registers in the bucket.
    pub max_value_count: usize,
    /// Returns every register once, with its highest ballot, in any grouping and order. It may
    /// return none if the bucket has expired since the snapshot was taken.
    pub read_values: Box<dyn FnOnce() -> io::Result<Vec<Proposal>> + Send>,
}

/// Durable storage of accepted values.
///
/// After any error the acceptor is discarded. Its owner reopens the store and starts a recovery.
pub trait DecisionStore {
    /// Returns the value with the highest ballot for `key`. A value that was stored since the store
    /// was opened, is not expired and cannot be read must give an error, never `None`.
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>>;

    /// Stores every entry of `proposal` as a vote. The caller guarantees that no key is expired, and that
    /// `proposal.ballot` is higher than the stored ballot of each key, or equal to that of a copy.
    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence>;

    /// Like [`Self::append`], for values that a recovery has read from a peer. They are no votes.
    fn append_copy(&mut self, proposal: &Proposal) -> io::Result<Sequence>;

    /// Returns whether the value of `key` was last stored by [`Self::append_copy`].
    fn is_copy(&self, key: &QueryKey) -> io::Result<bool>;

    /// Returns the number of calls of [`Self::append`] since the watermark last rose. Their records are unexpired,
    /// so the store can count them again when it is opened.
    fn get_vote_count(&self) -> u64;

    /// Returns the metadata last written, or the default for an empty store.
    fn get_metadata(&self) -> LogMetadata;

    /// Replaces the metadata.
    fn write_metadata(&mut self, metadata: LogMetadata) -> io::Result<Sequence>;

    /// Returns the position after the last write, or `None` if the store has never recovered.
    fn get_position(&self) -> Option<LogPosition> {
        let watermark_ms = self.get_marks().watermark_ms;
        (watermark_ms > 0).then(|| LogPosition {
            recovery_epoch: self.get_metadata().recovery_epoch,
            watermark_ms,
            vote_count: self.get_vote_count(),
        })
    }

    /// Returns the position before the first damaged record, if the store was opened as [`DiskState::Altered`] only
    /// for such records, and all that its last recovery has copied precedes them.
    fn get_undamaged_position(&self) -> Option<LogPosition> {
        None
    }

    /// Returns the marks last written, or the default for an empty store.
    fn get_marks(&self) -> Marks;

    /// Replaces the marks. Neither number decreases.
    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence>;

    /// Returns whether the disk has no space for values. Marks can still be written, so that values expire.
    fn is_full(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Returns whether memory and disk have room for values that are past the retention period.
    fn has_spare_capacity(&self) -> bool {
        self.is_full().is_ok_and(|is_full| !is_full)
    }

    /// Returns the evidence last written, as far as it still holds. By default there is none.
    fn get_evidence(&self) -> DiskEvidence {
        DiskEvidence::default()
    }

    /// Replaces the evidence before it returns.
    fn write_evidence(&mut self, _evidence: DiskEvidence) -> io::Result<()> {
        Ok(())
    }

    /// Returns the entries of the last [`Self::write_ages`] since the machine booted, with the ages that they had
    /// when the store was opened. By default there are none.
    fn get_saved_ages(&self) -> &[(u64, Micros)] {
        &[]
    }

    /// Replaces the keys and ages that are kept with the evidence. `ages` has at most [`MAX_SAVED_AGES`] entries.
    fn write_ages(&mut self, _ages: &[(u64, Micros)]) -> io::Result<()> {
        Ok(())
    }

    /// Returns the digests of all non-empty buckets in ascending order. Buckets that end before the
    /// watermark may be omitted.
    fn get_bucket_digests(&self) -> Vec<BucketDigest>;

    /// Returns at most `max_count` of [`Self::get_bucket_digests`], from bucket `start` on.
    fn list_bucket_digests(&self, start: u64, max_count: usize) -> Vec<BucketDigest> {
        let digests = self.get_bucket_digests().into_iter();
        digests
            .filter(|digest| digest.bucket >= start)
            .take(max_count)
            .collect()
    }

    /// Returns the highest bucket below `end` that [`Self::get_bucket_digests`] lists.
    fn find_last_bucket_before(&self, end: u64) -> Option<u64> {
        let mut buckets = self
            .get_bucket_digests()
            .into_iter()
            .map(|digest| digest.bucket);
        buckets.rfind(|&bucket| bucket < end)
    }

    /// Returns a snapshot of `bucket`.
    fn snapshot_bucket(&self, bucket: u64) -> BucketSnapshot;
}

/// A [`DecisionStore`] without a disk, for tests and simulation.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    buckets: BTreeMap<u64, BTreeMap<QueryKey, Accepted>>,
    copied_keys: BTreeSet<QueryKey>,
    marks: Marks,
    metadata: LogMetadata,
    vote_count: u64,
    last_sequence: Sequence,
    /// The store is full while it holds this many buckets.
    pub max_bucket_count: Option<usize>,
}

impl MemoryStore {
    /// Returns the sequence number of the last write.
    pub fn get_last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    fn insert_values(&mut self, proposal: &Proposal) -> Sequence {
        for entry in &proposal.entries {
            let accepted = Accepted {
                ballot: proposal.ballot,
                basis: proposal.basis.clone(),
                entry: entry.clone(),
            };
            let registers = self.buckets.entry(entry.key.get_bucket()).or_default();
            registers.insert(entry.key, accepted);
        }
        self.take_sequence()
    }

    fn take_sequence(&mut self) -> Sequence {
        self.last_sequence += 1;
        self.last_sequence
    }
}

impl DecisionStore for MemoryStore {
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        let registers = self.buckets.get(&key.get_bucket());
        Ok(registers.and_then(|registers| registers.get(key)).cloned())
    }

    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        for entry in &proposal.entries {
            self.copied_keys.remove(&entry.key);
        }
        self.vote_count += 1;
        Ok(self.insert_values(proposal))
    }

    fn append_copy(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        (self.copied_keys).extend(proposal.entries.iter().map(|entry| entry.key));
        Ok(self.insert_values(proposal))
    }

    fn is_copy(&self, key: &QueryKey) -> io::Result<bool> {
        Ok(self.copied_keys.contains(key))
    }

    fn get_vote_count(&self) -> u64 {
        self.vote_count
    }

    fn get_metadata(&self) -> LogMetadata {
        self.metadata.clone()
    }

    fn write_metadata(&mut self, metadata: LogMetadata) -> io::Result<Sequence> {
        self.metadata = metadata;
        Ok(self.take_sequence())
    }

    fn get_marks(&self) -> Marks {
        self.marks
    }

    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence> {
        if marks.watermark_ms > self.marks.watermark_ms {
            self.vote_count = 0;
        }
        self.marks = marks;
        let first_bucket = marks.watermark_ms / 1000;
        self.buckets = self.buckets.split_off(&first_bucket);
        (self.copied_keys).retain(|key| key.get_bucket() >= first_bucket);
        Ok(self.take_sequence())
    }

    fn is_full(&self) -> io::Result<bool> {
        Ok((self.max_bucket_count).is_some_and(|count| self.buckets.len() >= count))
    }

    fn get_bucket_digests(&self) -> Vec<BucketDigest> {
        let compute_digest = |(&bucket, registers): (&u64, &BTreeMap<QueryKey, Accepted>)| {
            let digest = registers.iter().fold(0, |digest, (key, value)| {
                digest ^ hash_vote(key, value.ballot)
            });
            BucketDigest { bucket, digest }
        };
        self.buckets.iter().map(compute_digest).collect()
    }

    fn snapshot_bucket(&self, bucket: u64) -> BucketSnapshot {
        let registers = self.buckets.get(&bucket).into_iter().flatten();
        let proposals: Vec<Proposal> = registers
            .map(|(_, accepted)| Proposal {
                ballot: accepted.ballot,
                basis: accepted.basis.clone(),
                entries: vec![accepted.entry.clone()],
            })
            .collect();
        BucketSnapshot {
            max_value_count: proposals.len(),
            read_values: Box::new(|| Ok(proposals)),
        }
    }
}
