//! The aggregator's disk store for accepted Paxos values.
//!
//! Proposals go to an append-only log of checksummed segments. A sync thread does every write, so
//! the calling thread touches the disk only to read a key that is stored.

mod bucket;
mod cache;
mod error;
pub mod format;
mod load;
mod log;
mod marker;
mod metadata;
mod range_reader;
mod segment_file;
mod version_1;
mod version_2;
mod writer;

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use nilhaven_protocol::decision_store::{
    BucketDigest, BucketSnapshot, DecisionStore, DiskEvidence, LogMetadata, Marks, Sequence,
    hash_vote,
};
use nilhaven_protocol::log_history::LogPosition;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::value::{Accepted, Proposal};
use parking_lot::{Condvar, Mutex};

use crate::bucket::{Bucket, KeyHasher};
use crate::cache::ProposalCache;
pub use crate::error::DecisionError;
use crate::format::{Location, Record, encode_frame};
use crate::log::{Log, QueuedRecord, Summary, get_first_live_bucket};
use crate::marker::{
    LogMarker, SyncedLog, find_former_recovery_epochs, find_undamaged_position, verify_log,
};
pub use crate::range_reader::DecisionReader;
use crate::range_reader::read_bucket;
use crate::writer::Writer;

/// How many buckets keep a large hash table. New queries fall into the last second or two.
const MAX_UNSEALED_BUCKETS: usize = 8;

/// Settings of a [`DiskStore`].
#[derive(Clone, Copy, Debug)]
pub struct DiskOptions {
    /// A new segment starts once the current one is this long. Expiry frees whole segments.
    pub segment_bytes: u64,
    /// A write fails if this much is waiting for the disk.
    pub max_queued_bytes: usize,
    /// The disk counts as full with less free space than this.
    pub min_free_bytes: u64,
    /// Values that are past the retention period stay only while the disk has this much free space.
    pub min_spare_disk_bytes: u64,
    /// They also stay only while the whole index is smaller than this.
    pub max_index_bytes: usize,
    /// Whether blocks that give an I/O error count as corrupt. Otherwise they fail the opening.
    pub skips_unreadable_blocks: bool,
}

impl Default for DiskOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 16 << 20,
            max_queued_bytes: 256 << 20,
            min_free_bytes: 1 << 20,
            min_spare_disk_bytes: 1 << 30,
            max_index_bytes: 1 << 30,
            skips_unreadable_blocks: false,
        }
    }
}

/// Resource use of a [`DiskStore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// Size of the segments.
    pub disk_bytes: u64,
    /// Size of the in-memory index.
    pub memory_bytes: usize,
    /// Size of the records that are not synced yet.
    pub queued_bytes: usize,
}

/// A [`DecisionStore`] in one directory. Dropping it blocks until queued writes are synced.
pub struct DiskStore {
    log: Arc<Log>,
    hasher: KeyHasher,
    buckets: BTreeMap<u64, Bucket>,
    /// The buckets that are worth sealing, in the order in which they became so.
    unsealed_buckets: VecDeque<u64>,
    cache: RefCell<ProposalCache>,
    marks: Marks,
    vote_count: u64,
    metadata: LogMetadata,
    evidence: DiskEvidence,
    saved_ages: Vec<(u64, Micros)>,
    undamaged_position: Option<LogPosition>,
    next_offset: u64,
    last_sequence: Sequence,
    options: DiskOptions,
    /// The sum of [`Bucket::count_bytes`] over `buckets`.
    index_bytes: usize,
    sync_thread: Option<JoinHandle<()>>,
}

impl DiskStore {
    /// Opens or creates the store in `directory`. Torn and corrupt records are dropped with a
    /// warning, so the caller must recover from its peers before it votes.
    ///
    /// The sync thread calls `on_sync` with increasing sequence numbers as writes become durable,
    /// or once with an error, after which every write fails.
    pub fn open(
        directory: impl AsRef<Path>,
        options: DiskOptions,
        on_sync: impl FnMut(io::Result<Sequence>) + Send + 'static,
    ) -> io::Result<Self> {
        Self::open_with_marker(directory.as_ref(), None, options, on_sync)
    }

    /// Like [`Self::open`], with an attestation marker in `runtime_directory`.
    pub fn open_with_marker(
        directory: &Path,
        runtime_directory: Option<&Path>,
        options: DiskOptions,
        on_sync: impl FnMut(io::Result<Sequence>) + Send + 'static,
    ) -> io::Result<Self> {
        let locked_directory = load::lock_directory(directory)?;
        let log = Arc::new(Log {
            directory: directory.to_owned(),
            min_free_bytes: options.min_free_bytes,
            skips_unreadable_blocks: options.skips_unreadable_blocks,
            marker: Mutex::new(LogMarker::open(
                runtime_directory,
                directory,
                SyncedLog::keep_lower_bounds,
            )?),
            state: Mutex::default(),
            work_available: Condvar::new(),
            #[cfg(test)]
            scanned_bytes: Mutex::default(),
        });
        let hasher = KeyHasher::default();
        let mut loaded = load::load_log(&log, &hasher)?;
        let undamaged_position = find_undamaged_position(&log.marker.lock(), &loaded);
        let evidence = {
            let mut marker = log.marker.lock();
            verify_log(&mut marker, &loaded)?;
            let former_epochs = find_former_recovery_epochs(&marker, loaded.summary.marks);
            loaded.metadata.recovery_epochs = loaded.metadata.recovery_epochs.or(former_epochs);
            DiskEvidence {
                state: marker.get_state(),
                manifest_version: marker.get_summary().manifest_version,
                confirmed_epoch: marker.get_summary().confirmed_epoch,
            }
        };
        let saved_ages = log.marker.lock().get_summary().list_ages();
        let (marks, vote_count) = (loaded.summary.marks, loaded.summary.vote_count);
        let writer = Writer::new(
            Arc::clone(&log),
            locked_directory,
            options,
            loaded.summary,
            loaded.metadata_files,
        );
        let sync_thread = thread::Builder::new()
            .name("decision-sync".into())
            .spawn(move || writer.run(on_sync))
            .map_err(DecisionError::with_path(directory))?;
        Ok(Self {
            log,
            hasher,
            index_bytes: count_index_bytes(&loaded.buckets),
            buckets: loaded.buckets,
            unsealed_buckets: VecDeque::new(),
            cache: RefCell::default(),
            marks,
            vote_count,
            metadata: loaded.metadata,
            evidence,
            saved_ages,
            undamaged_position,
            next_offset: loaded.next_offset,
            last_sequence: 0,
            options,
            sync_thread: Some(sync_thread),
        })
    }

    /// Returns a handle through which other threads read proposals.
    pub fn create_reader(&self) -> DecisionReader {
        DecisionReader(Arc::clone(&self.log))
    }

    /// Measures the store, in time proportional to the number of segments.
    pub fn get_usage(&self) -> Usage {
        let state = self.log.state.lock();
        Usage {
            disk_bytes: state.segments.values().map(|segment| segment.length).sum(),
            memory_bytes: self.index_bytes,
            queued_bytes: state.queued_bytes,
        }
    }

    fn queue_record(&mut self, record: &Record<'_>) -> Result<Location, DecisionError> {
        let frame = encode_frame(record, self.next_offset);
        let location = Location {
            offset: self.next_offset,
            length: frame.len() as u32,
        };
        self.queue_write(frame, Summary::from_record(record), None)?;
        Ok(location)
    }

    fn queue_write(
        &mut self,
        frame: Vec<u8>,
        summary: Summary,
        metadata: Option<LogMetadata>,
    ) -> Result<(), DecisionError> {
        let frame_bytes = frame.len();
        let queued = Arc::new(QueuedRecord {
            offset: self.next_offset,
            sequence: self.last_sequence + 1,
            frame,
            metadata,
            summary,
        });
        let mut state = self.log.state.lock();
        if state.has_failed {
            return Err(DecisionError::Failed);
        }
        if state.queued_bytes >= self.options.max_queued_bytes {
            return Err(DecisionError::QueueFull {
                max_queued_bytes: self.options.max_queued_bytes,
            });
        }
        state.queued_bytes += frame_bytes;
        state.queue.push_back(queued);
        self.log.notify_writer(state);
        self.next_offset += frame_bytes as u64;
        self.last_sequence += 1;
        Ok(())
    }

    /// Returns the value of `key`, and the record that holds it.
    fn find_value(&self, key: &QueryKey) -> Result<Option<(Location, Accepted)>, DecisionError> {
        let Some(bucket) = self.buckets.get(&key.get_bucket()) else {
            return Ok(None);
        };
        let mut cache = self.cache.borrow_mut();
        // A key's ballots ascend through the log, so its newest record has the highest.
        for location in bucket.find_candidates(self.hasher.hash_key(key)) {
            let proposal = &cache.read_proposal(&self.log, location)?.proposal;
            if let Some(entry) = proposal.entries.iter().find(|entry| entry.key == *key) {
                let accepted = Accepted {
                    ballot: proposal.ballot,
                    basis: Arc::clone(&proposal.basis),
                    entry: entry.clone(),
                };
                return Ok(Some((location, accepted)));
            }
        }
        Ok(None)
    }

    /// Queues `record`, which holds `proposal`, and indexes its keys.
    fn append_values(&mut self, proposal: &Proposal, record: &Record<'_>) -> io::Result<Sequence> {
        let keys = proposal.entries.iter().map(|entry| &entry.key);
        // All reads precede the first insertion, so that none of them can find `proposal` itself.
        let mut superseded_votes = Vec::with_capacity(keys.len());
        for key in keys.clone() {
            let value = self.find_value(key)?;
            superseded_votes
                .push(value.map(|(location, value)| (location, hash_vote(key, value.ballot))));
        }
        let location = self.queue_record(record)?;
        for (key, superseded_vote) in keys.zip(superseded_votes) {
            let (superseded_location, superseded_hash) = superseded_vote.unzip();
            let number = key.get_bucket();
            let bucket = match self.buckets.entry(number) {
                Entry::Occupied(entry) => {
                    self.index_bytes -= entry.get().count_bytes();
                    entry.into_mut()
                }
                Entry::Vacant(entry) => entry.insert(Bucket::default()),
            };
            let hash = self.hasher.hash_key(key);
            let result = bucket.insert_key(number, hash, location, superseded_location);
            self.index_bytes += bucket.count_bytes();
            result?;
            bucket.digest ^= superseded_hash.unwrap_or(0) ^ hash_vote(key, proposal.ballot);
            if bucket.is_worth_sealing() && !self.unsealed_buckets.contains(&number) {
                self.unsealed_buckets.push_back(number);
            }
        }
        self.seal_old_buckets();
        Ok(self.last_sequence)
    }

    fn seal_old_buckets(&mut self) {
        let excess_count = self
            .unsealed_buckets
            .len()
            .saturating_sub(MAX_UNSEALED_BUCKETS);
        for number in self.unsealed_buckets.drain(..excess_count) {
            if let Some(bucket) = self.buckets.get_mut(&number) {
                self.index_bytes -= bucket.count_bytes();
                bucket.seal_slots();
                self.index_bytes += bucket.count_bytes();
            }
        }
    }
}

fn count_index_bytes(buckets: &BTreeMap<u64, Bucket>) -> usize {
    buckets.values().map(Bucket::count_bytes).sum()
}

impl DecisionStore for DiskStore {
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        Ok(self.find_value(key)?.map(|(_, accepted)| accepted))
    }

    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        self.vote_count += 1;
        self.append_values(proposal, &Record::Proposal(Cow::Borrowed(proposal)))
    }

    fn append_copy(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        self.append_values(proposal, &Record::Copy(Cow::Borrowed(proposal)))
    }

    fn is_copy(&self, key: &QueryKey) -> io::Result<bool> {
        let Some((location, _)) = self.find_value(key)? else {
            return Ok(false);
        };
        let mut cache = self.cache.borrow_mut();
        Ok(cache.read_proposal(&self.log, location)?.is_copy)
    }

    fn get_vote_count(&self) -> u64 {
        self.vote_count
    }

    fn get_metadata(&self) -> LogMetadata {
        self.metadata.clone()
    }

    fn write_metadata(&mut self, metadata: LogMetadata) -> io::Result<Sequence> {
        self.queue_write(Vec::new(), Summary::default(), Some(metadata.clone()))?;
        self.metadata = metadata;
        Ok(self.last_sequence)
    }

    fn get_marks(&self) -> Marks {
        self.marks
    }

    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence> {
        self.queue_record(&Record::Marks(marks))?;
        if marks.watermark_ms > self.marks.watermark_ms {
            self.vote_count = 0;
        }
        self.marks = marks;
        let live_buckets = self.buckets.split_off(&get_first_live_bucket(marks));
        let expired_buckets = std::mem::replace(&mut self.buckets, live_buckets);
        self.index_bytes -= count_index_bytes(&expired_buckets);
        self.log.state.lock().expired_buckets.push(expired_buckets);
        Ok(self.last_sequence)
    }

    fn is_full(&self) -> io::Result<bool> {
        Ok(self.log.is_full()?)
    }

    fn has_spare_capacity(&self) -> bool {
        let lacks_space = self.log.lacks_space(self.options.min_spare_disk_bytes);
        self.index_bytes < self.options.max_index_bytes && matches!(lacks_space, Ok(false))
    }

    fn get_undamaged_position(&self) -> Option<LogPosition> {
        self.undamaged_position
    }

    fn get_evidence(&self) -> DiskEvidence {
        self.evidence
    }

    fn write_evidence(&mut self, evidence: DiskEvidence) -> io::Result<()> {
        self.evidence = evidence;
        self.log.marker.lock().update(|state, synced| {
            (*state, synced.manifest_version) = (evidence.state, evidence.manifest_version);
            synced.confirmed_epoch = evidence.confirmed_epoch;
        })
    }

    fn get_saved_ages(&self) -> &[(u64, Micros)] {
        &self.saved_ages
    }

    fn write_ages(&mut self, ages: &[(u64, Micros)]) -> io::Result<()> {
        (self.log.marker.lock()).update(|_, synced| synced.set_ages(ages))
    }

    fn get_bucket_digests(&self) -> Vec<BucketDigest> {
        self.list_bucket_digests(0, usize::MAX)
    }

    fn list_bucket_digests(&self, start: u64, max_count: usize) -> Vec<BucketDigest> {
        self.buckets
            .range(start..)
            .take(max_count)
            .map(|(&bucket, index)| BucketDigest {
                bucket,
                digest: index.digest,
            })
            .collect()
    }

    fn find_last_bucket_before(&self, end: u64) -> Option<u64> {
        Some(*self.buckets.range(..end).next_back()?.0)
    }

    fn snapshot_bucket(&self, bucket: u64) -> BucketSnapshot {
        let index = self.buckets.get(&bucket);
        let locations = index.map(|index| index.records.clone()).unwrap_or_default();
        let log = Arc::clone(&self.log);
        BucketSnapshot {
            max_value_count: index.map_or(0, Bucket::count_slots),
            read_values: Box::new(move || Ok(read_bucket(&log, bucket, &locations)?)),
        }
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        self.log.state.lock().is_closing = true;
        self.log.work_available.notify_one();
        if let Some(sync_thread) = self.sync_thread.take() {
            // A panic of that thread has been printed already.
            let _ = sync_thread.join();
        }
    }
}
