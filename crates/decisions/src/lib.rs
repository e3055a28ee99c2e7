//! The aggregator's disk store for accepted Paxos values.
//!
//! Proposals go to an append-only log of checksummed segments. A sync thread does every write, so
//! the calling thread touches the disk only to read a key that is stored.

mod bucket;
mod error;
pub mod format;
mod load;
mod log;
mod range_reader;
mod writer;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nilhaven_protocol::decision_store::{BucketDigest, DecisionStore, Marks, Sequence, hash_vote};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::value::{Accepted, Proposal};
use parking_lot::{Condvar, Mutex};

use crate::bucket::{Bucket, KeyHasher};
pub use crate::error::DecisionError;
use crate::format::{Location, Record, encode_frame};
use crate::log::{Log, QueuedRecord, RecordReader, Summary, get_first_live_bucket};
pub use crate::range_reader::DecisionReader;
use crate::writer::Writer;

/// Settings of a [`DiskStore`].
#[derive(Clone, Copy, Debug)]
pub struct DiskOptions {
    /// A new segment starts once the current one is this long. Expiry frees whole segments.
    pub segment_bytes: u64,
    /// A write fails if this much is waiting for the disk.
    pub max_queued_bytes: usize,
    /// Least time between the starts of two commits. It trades latency under load for CPU time.
    pub min_sync_interval: Duration,
}

impl Default for DiskOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 16 << 20,
            max_queued_bytes: 256 << 20,
            min_sync_interval: Duration::from_millis(2),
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
    marks: Marks,
    next_offset: u64,
    last_sequence: Sequence,
    max_queued_bytes: usize,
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
        let directory = directory.as_ref();
        let locked_directory = load::lock_directory(directory)?;
        let log = Arc::new(Log {
            directory: directory.to_owned(),
            state: Mutex::default(),
            work_available: Condvar::new(),
        });
        let hasher = KeyHasher::default();
        let loaded = load::load_log(&log, &hasher)?;
        let marks = loaded.summary.marks;
        let writer = Writer::new(Arc::clone(&log), locked_directory, options, loaded.summary);
        let sync_thread = thread::Builder::new()
            .name("decision-sync".into())
            .spawn(move || writer.run(on_sync))
            .map_err(DecisionError::with_path(directory))?;
        Ok(Self {
            log,
            hasher,
            buckets: loaded.buckets,
            marks,
            next_offset: loaded.next_offset,
            last_sequence: 0,
            max_queued_bytes: options.max_queued_bytes,
            sync_thread: Some(sync_thread),
        })
    }

    /// Returns a handle through which other threads read proposals.
    pub fn create_reader(&self) -> DecisionReader {
        DecisionReader(Arc::clone(&self.log))
    }

    /// Measures the store, in time proportional to the number of buckets.
    pub fn get_usage(&self) -> Usage {
        let memory_bytes = self.buckets.values().map(Bucket::count_bytes).sum();
        let state = self.log.state.lock();
        Usage {
            disk_bytes: state.segments.values().map(|segment| segment.length).sum(),
            memory_bytes,
            queued_bytes: state.queued_bytes,
        }
    }

    fn queue_record(&mut self, record: &Record<'_>) -> Result<Location, DecisionError> {
        let frame = encode_frame(record, self.next_offset);
        let location = Location {
            offset: self.next_offset,
            length: frame.len() as u32,
        };
        let queued = Arc::new(QueuedRecord {
            offset: self.next_offset,
            sequence: self.last_sequence + 1,
            frame,
            summary: Summary::from_record(record),
        });
        let mut state = self.log.state.lock();
        if state.has_failed {
            return Err(DecisionError::Failed);
        }
        if state.queued_bytes >= self.max_queued_bytes {
            return Err(DecisionError::QueueFull {
                max_queued_bytes: self.max_queued_bytes,
            });
        }
        state.queued_bytes += queued.frame.len();
        state.queue.push_back(queued);
        drop(state);
        self.log.work_available.notify_one();
        self.next_offset += u64::from(location.length);
        self.last_sequence += 1;
        Ok(location)
    }
}

impl DecisionStore for DiskStore {
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        let Some(bucket) = self.buckets.get(&key.get_bucket()) else {
            return Ok(None);
        };
        let mut reader = RecordReader::new(&self.log);
        // A key's ballots ascend through the log, so its newest record has the highest.
        for location in bucket.find_candidates(self.hasher.hash_key(key)) {
            let Proposal {
                ballot,
                basis,
                entries,
            } = reader.read_proposal(location)?;
            if let Some(entry) = entries.into_iter().find(|entry| entry.key == *key) {
                return Ok(Some(Accepted {
                    ballot,
                    basis,
                    entry,
                }));
            }
        }
        Ok(None)
    }

    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        let keys = proposal.entries.iter().map(|entry| &entry.key);
        // All reads precede the first insertion, so that none of them can find `proposal` itself.
        let hash_stored_vote = |key| {
            Ok(self
                .get(key)?
                .map_or(0, |stored| hash_vote(key, stored.ballot)))
        };
        let superseded_hashes = keys
            .clone()
            .map(hash_stored_vote)
            .collect::<io::Result<Vec<_>>>()?;
        let location = self.queue_record(&Record::Proposal(Cow::Borrowed(proposal)))?;
        for (key, superseded_hash) in keys.zip(superseded_hashes) {
            let bucket = self.buckets.entry(key.get_bucket()).or_default();
            bucket.insert_key(key.get_bucket(), self.hasher.hash_key(key), location)?;
            bucket.digest ^= superseded_hash ^ hash_vote(key, proposal.ballot);
        }
        Ok(self.last_sequence)
    }

    fn get_marks(&self) -> Marks {
        self.marks
    }

    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence> {
        self.queue_record(&Record::Marks(marks))?;
        self.marks = marks;
        let live_buckets = self.buckets.split_off(&get_first_live_bucket(marks));
        let expired_buckets = std::mem::replace(&mut self.buckets, live_buckets);
        self.log.state.lock().expired_buckets.push(expired_buckets);
        Ok(self.last_sequence)
    }

    fn get_bucket_digests(&self) -> Vec<BucketDigest> {
        self.buckets
            .iter()
            .map(|(&bucket, index)| BucketDigest {
                bucket,
                digest: index.digest,
            })
            .collect()
    }

    fn read_bucket(&self, bucket: u64) -> io::Result<Vec<Proposal>> {
        let locations = self
            .buckets
            .get(&bucket)
            .map_or([].as_slice(), |index| &index.records);
        let mut reader = RecordReader::new(&self.log);
        // Reading in log order lets the kernel read ahead.
        let mut proposals = locations
            .iter()
            .map(|location| reader.read_proposal(*location))
            .collect::<Result<Vec<_>, _>>()?;
        let mut seen_keys = foldhash::HashSet::default();
        for proposal in proposals.iter_mut().rev() {
            proposal
                .entries
                .retain(|entry| entry.key.get_bucket() == bucket && seen_keys.insert(entry.key));
        }
        proposals.retain(|proposal| !proposal.entries.is_empty());
        Ok(proposals)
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
