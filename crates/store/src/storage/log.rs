//! The Raft log with group commit.
//!
//! An appended entry is readable at once, from memory, so the leader replicates it while its own
//! sync is under way. It is durable when its callback runs. All other writes are durable on return.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use itertools::Itertools;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::log_database::{LogDatabase, LogSummary, LogWrite};
use crate::engine::attestation::Attestor;
use crate::engine::directory::DataDirectory;
use crate::engine::executor::DiskExecutor;
use crate::state::operations::{Entry, Types};
use crate::types::codec::{create_corruption_error, encode};
use crate::types::generation_record::GenerationRecord;
use crate::types::log_ids::{LogId, Vote};
use crate::types::runtime::spawn;

/// Entries after the first are added to a replication request only up to this size.
const MAX_REPLICATION_BYTES: u64 = 1 << 20;
/// The state machine reads the further entries of a batch itself, one at a time.
pub(super) const MAX_APPLY_BATCH_BYTES: usize = 8 << 20;
/// Durable entries that stay in memory for replication and apply.
const CACHED_ENTRY_COUNT: usize = 32;
const MAX_QUEUED_WRITES: usize = 1024;

type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

struct LogCache {
    summary: LogSummary,
    /// The end of the log, which includes every entry that is not yet durable.
    tail: VecDeque<Entry>,
    unsynced_entry_count: usize,
    total_bytes: u64,
}

impl LogCache {
    /// Forgets the entries outside `kept`, a range at the start or the end of the log.
    fn retain(&mut self, kept: Range<u64>) {
        let mut indexes = self.summary.get_index_range();
        self.summary
            .entry_sizes
            .retain(|_| indexes.next().is_some_and(|index| kept.contains(&index)));
        self.tail.retain(|entry| kept.contains(&entry.log_id.index));
        self.total_bytes = self
            .summary
            .entry_sizes
            .iter()
            .copied()
            .map(u64::from)
            .sum();
    }
}

#[derive(Clone)]
pub(crate) struct LogStore {
    cache: Arc<Mutex<LogCache>>,
    pub(super) database: LogDatabase,
    writes: mpsc::Sender<(Vec<LogWrite>, Completion)>,
    vote_syncs: watch::Sender<Option<Duration>>,
    attestor: Arc<Attestor>,
    disk: DiskExecutor,
}

impl LogStore {
    pub(crate) async fn open(
        directory: Arc<DataDirectory>,
        disk: DiskExecutor,
    ) -> io::Result<Self> {
        let attestor = directory.attestor.clone();
        let open = move || {
            LogDatabase::open(&directory)
                .and_then(|database| Ok((database.read_summary()?, database)))
        };
        let (summary, database) = disk.run(open).await?;
        attestor.verify_log(summary.vote, summary.last)?;
        let mut cache = LogCache {
            summary,
            tail: VecDeque::new(),
            unsynced_entry_count: 0,
            total_bytes: 0,
        };
        cache.retain(0..u64::MAX);
        let (writes, receiver) = mpsc::channel(MAX_QUEUED_WRITES);
        spawn(run_group_commit(database.clone(), receiver, disk.clone()));
        Ok(Self {
            cache: Arc::new(Mutex::new(cache)),
            database,
            writes,
            attestor,
            vote_syncs: watch::Sender::new(Some(Duration::ZERO)),
            disk,
        })
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        self.cache.lock().summary.vote
    }

    pub(crate) fn get_generation_record(&self) -> GenerationRecord {
        self.cache.lock().summary.generations.clone()
    }

    /// Writes `record` and `vote` atomically.
    pub(crate) async fn save_generation_record(
        &self,
        record: GenerationRecord,
        vote: Vote,
    ) -> io::Result<()> {
        let writes = vec![
            LogWrite::SetGenerations(record.clone()),
            LogWrite::SetVote(vote),
        ];
        self.write(writes).await?;
        self.attestor.record_vote(vote)?;
        let summary = &mut self.cache.lock().summary;
        (summary.generations, summary.vote) = (record, Some(vote));
        Ok(())
    }

    /// The value is `None` during a sync of the vote, and then the duration of that sync.
    pub(crate) fn watch_vote_syncs(&self) -> watch::Receiver<Option<Duration>> {
        self.vote_syncs.subscribe()
    }

    pub(crate) fn get_last_log_id(&self) -> Option<LogId> {
        self.cache.lock().summary.last
    }

    pub(crate) fn get_purged_log_id(&self) -> Option<LogId> {
        self.cache.lock().summary.purged
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.cache.lock().total_bytes
    }

    /// Returns whether `log_id` is in the log or is its last purged entry, so that the log can continue from it.
    pub(crate) async fn can_continue_from(&self, log_id: Option<LogId>) -> io::Result<bool> {
        let Some(log_id) = log_id else {
            return Ok(false);
        };
        let entries = self.read_entries(log_id.index..=log_id.index, 0).await?;
        Ok(entries
            .first()
            .map(|entry| entry.log_id)
            .or(self.get_purged_log_id())
            == Some(log_id))
    }

    /// If the log is larger than `max_bytes`, returns the last index to purge so that about
    /// `kept_bytes` remain.
    pub(crate) fn find_purge_index(&self, max_bytes: u64, kept_bytes: u64) -> Option<u64> {
        let cache = self.cache.lock();
        let mut remaining_bytes = Some(cache.total_bytes).filter(|&bytes| bytes > max_bytes)?;
        let mut sizes = cache
            .summary
            .get_index_range()
            .zip(&cache.summary.entry_sizes);
        sizes.find_map(|(index, &size)| {
            remaining_bytes -= u64::from(size);
            (remaining_bytes <= kept_bytes).then_some(index)
        })
    }

    /// Syncs the log, and restarts it after `applied` if it does not contain that entry.
    ///
    /// The state can be ahead of the log after a snapshot or a power loss. The entries dropped here
    /// are then either applied already or in conflict with an applied entry.
    pub(crate) async fn align_with(&mut self, applied: Option<LogId>) -> io::Result<()> {
        self.write(Vec::new()).await?;
        let purged = self.cache.lock().summary.purged;
        if applied.next_index() < purged.next_index() {
            let error = create_corruption_error(format!(
                "the state is at {applied:?}, but the log starts after {purged:?}"
            ));
            self.disk.record_failure(&error);
            return Err(error);
        }
        let Some(applied) = applied.filter(|&applied| Some(applied) != purged) else {
            return Ok(());
        };
        let entries = self
            .try_get_log_entries(applied.index..=applied.index)
            .await?;
        if entries.first().is_none_or(|entry| entry.log_id != applied) {
            self.truncate_after(purged).await?;
            self.purge(applied).await?;
        }
        Ok(())
    }

    pub(crate) async fn append_and_sync(&mut self, entry: Entry) -> io::Result<()> {
        self.append([entry], IOFlushed::noop()).await?;
        self.write(Vec::new()).await
    }

    async fn write(&self, writes: Vec<LogWrite>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit(writes, Box::new(move |result| drop(sender.send(result))))
            .await?;
        receiver.await.map_err(io::Error::other)?
    }

    async fn submit(&self, writes: Vec<LogWrite>, completion: Completion) -> io::Result<()> {
        self.writes
            .send((writes, completion))
            .await
            .map_err(|_| io::Error::other("the log writer has stopped"))
    }
}

/// Commits everything that queued up during the previous sync with one more sync. It stops at the
/// first error, because a later write would leave a gap.
async fn run_group_commit(
    database: LogDatabase,
    mut receiver: mpsc::Receiver<(Vec<LogWrite>, Completion)>,
    disk: DiskExecutor,
) {
    let mut queued = Vec::new();
    while receiver.recv_many(&mut queued, MAX_QUEUED_WRITES).await > 0 {
        let (groups, completions): (Vec<_>, Vec<_>) = queued.drain(..).unzip();
        let database = database.clone();
        let _timer = disk.writes.start_write();
        #[cfg(test)]
        disk.inject_log_faults().await;
        let result = disk
            .run(move || database.write_and_sync(groups))
            .await
            .map_err(|error| error.kind());
        for completion in completions {
            completion(result.map_err(io::Error::from));
        }
        if result.is_err() {
            return;
        }
    }
}

impl LogStore {
    async fn read_entries(
        &self,
        range: impl RangeBounds<u64>,
        max_loaded_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        let (on_disk, in_memory) = {
            let cache = self.cache.lock();
            let stored = cache.summary.get_index_range();
            let start = match range.start_bound() {
                Bound::Included(&index) => index,
                Bound::Excluded(&index) => index.saturating_add(1),
                Bound::Unbounded => 0,
            };
            let end = match range.end_bound() {
                Bound::Included(&index) => index.saturating_add(1),
                Bound::Excluded(&index) => index,
                Bound::Unbounded => u64::MAX,
            };
            let tail_start = stored.end - cache.tail.len() as u64;
            let in_memory: Vec<_> = cache
                .tail
                .iter()
                .filter(|entry| range.contains(&entry.log_id.index))
                .cloned()
                .collect();
            (start.max(stored.start)..end.min(tail_start), in_memory)
        };
        if on_disk.is_empty() {
            return Ok(in_memory);
        }
        let database = self.database.clone();
        let mut entries = self
            .disk
            .run(move || database.read_entries(on_disk, max_loaded_bytes))
            .await?;
        entries.extend(in_memory);
        Ok(entries)
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        self.read_entries(range, usize::MAX).await
    }

    /// `openraft` collects this stream for the state machine, with all entries by which that lags.
    async fn entries_stream<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> impl Stream<Item = io::Result<Entry>> + Send {
        let entries = self.read_entries(range, MAX_APPLY_BATCH_BYTES).await;
        stream::iter(std::iter::once(entries).flatten_ok())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let entry_count = {
            let cache = self.cache.lock();
            let skipped_count = start.saturating_sub(cache.summary.get_index_range().start);
            let sizes = cache
                .summary
                .entry_sizes
                .iter()
                .skip(skipped_count as usize);
            let mut total_bytes = 0;
            let fitting_sizes =
                sizes
                    .take(end.saturating_sub(start) as usize)
                    .take_while(|&&size| {
                        total_bytes += u64::from(size);
                        total_bytes <= MAX_REPLICATION_BYTES
                    });
            fitting_sizes.count().max(1) as u64
        };
        self.try_get_log_entries(start..end.min(start + entry_count))
            .await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let summary = &self.cache.lock().summary;
        Ok(LogState {
            last_purged_log_id: summary.purged,
            last_log_id: summary.last,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let started_at = Instant::now();
        self.vote_syncs.send_replace(None);
        self.write(vec![LogWrite::SetVote(*vote)]).await?;
        self.attestor.record_vote(*vote)?;
        self.vote_syncs.send_replace(Some(started_at.elapsed()));
        self.cache.lock().summary.vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let mut writes = Vec::new();
        for entry in entries {
            let encoded_entry = encode(&entry);
            let mut cache = self.cache.lock();
            cache.summary.last = Some(entry.log_id);
            cache
                .summary
                .entry_sizes
                .push_back(encoded_entry.len() as u32);
            cache.total_bytes += encoded_entry.len() as u64;
            cache.unsynced_entry_count += 1;
            writes.push(LogWrite::Append {
                index: entry.log_id.index,
                encoded_entry,
            });
            cache.tail.push_back(entry);
        }
        let (cache, entry_count) = (self.cache.clone(), writes.len());
        let (attestor, last_log_id) = (self.attestor.clone(), self.get_last_log_id());
        let completion = move |result: io::Result<()>| {
            let result = result.and_then(|()| attestor.record_last_log_id(last_log_id));
            if result.is_ok() {
                let mut cache = cache.lock();
                cache.unsynced_entry_count -= entry_count;
                let evicted_count = cache
                    .tail
                    .len()
                    .saturating_sub(cache.unsynced_entry_count + CACHED_ENTRY_COUNT);
                cache.tail.drain(..evicted_count);
            }
            callback.io_completed(result);
        };
        self.submit(writes, Box::new(completion)).await
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        let deleted = {
            let mut cache = self.cache.lock();
            let stored = cache.summary.get_index_range();
            let deleted = last_kept.next_index().max(stored.start)..stored.end;
            if deleted.is_empty() {
                return Ok(());
            }
            cache.retain(0..deleted.start);
            cache.summary.last = if deleted.start == stored.start {
                cache.summary.purged
            } else {
                last_kept
            };
            deleted
        };
        self.write(vec![LogWrite::Delete(deleted)]).await?;
        self.attestor.record_last_log_id(self.get_last_log_id())
    }

    async fn purge(&mut self, last_purged: LogId) -> io::Result<()> {
        let deleted = {
            let mut cache = self.cache.lock();
            let stored = cache.summary.get_index_range();
            cache.retain(last_purged.index + 1..u64::MAX);
            cache.summary.purged = Some(last_purged);
            if cache.summary.entry_sizes.is_empty() {
                cache.summary.last = Some(last_purged);
            }
            stored.start..stored.end.min(last_purged.index + 1)
        };
        self.write(vec![
            LogWrite::Delete(deleted),
            LogWrite::SetPurged(last_purged),
        ])
        .await?;
        self.attestor.record_last_log_id(self.get_last_log_id())
    }
}
