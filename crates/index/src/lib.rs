//! The in-memory index from [`Token`] to [`Features`], with incremental checkpoints.
//!
//! The index keeps only the [`TokenHash`] of each token.

mod bucket;
mod catalog;
mod disk;
mod entry;
mod entry_file;
mod error;
mod features;
mod migration;
mod resize;
mod snapshot;
mod table;
mod tables;
mod worker;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use nilhaven_crypto::{Token, TokenHash};
use parking_lot::Mutex;

use crate::catalog::Catalog;
pub use crate::catalog::FORMAT_VERSION;
use crate::disk::Disk;
use crate::entry::{Entry, Key, SHARD_COUNT};
pub use crate::error::IndexError;
pub use crate::features::{CATEGORY_COUNT, Features, MAX_AMOUNT_DIGITS, MAX_REPORT_COUNT};
use crate::resize::Resize;
pub use crate::snapshot::{Snapshot, SnapshotReceiver};
use crate::table::Table;
use crate::tables::Tables;
pub use crate::worker::Pending;
use crate::worker::Worker;

/// Threads that load or build shards.
const MAX_BULK_THREADS: usize = 4;
/// Less work than this, about half a second, does not get a thread of its own.
const MIN_ENTRIES_PER_THREAD: usize = 4_000_000;

/// A map from tokens to features, for one writer and any number of concurrent readers.
///
/// An update is readable when [`Index::apply`] returns, and survives a crash once a later
/// [`Index::checkpoint`] has completed. Dropping the index waits for queued checkpoints.
pub struct Index {
    tables: Tables,
    /// Updates since the last checkpoint. The lock also serializes writers.
    changes: Mutex<Vec<Entry>>,
    durable_marker: Arc<Mutex<Option<Vec<u8>>>>,
    worker: Worker,
}

impl Index {
    /// Loads the last checkpoint in `directory`, or creates an empty index there.
    ///
    /// The result is exactly the state at [`Index::get_durable_marker`]. Every byte is verified:
    /// a missing, truncated or altered file gives [`IndexError::Corrupt`].
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, IndexError> {
        let disk = Disk::open(directory.as_ref())?;
        Ok(Self {
            tables: load_tables(&disk.directory, &disk.catalog)?,
            changes: Mutex::default(),
            durable_marker: Arc::new(Mutex::new(disk.catalog.marker.clone())),
            worker: Worker::start(disk)?,
        })
    }

    /// Writes a checkpoint of `entries`, in any order, to a `directory` that is not open, and
    /// replaces any checkpoint there. The features of a repeated token are merged. Uses 20 bytes
    /// of memory per entry. A copy of the directory is a valid replica.
    pub fn build(
        directory: impl AsRef<Path>,
        entries: impl IntoIterator<Item = (Token, Features)>,
        marker: Vec<u8>,
    ) -> Result<(), IndexError> {
        let mut disk = Disk::open(directory.as_ref())?;
        let mut shards = vec![Vec::new(); SHARD_COUNT];
        for (token, features) in entries {
            let key = Key::from_token(&token);
            shards[key.get_shard()].push(Entry::new(key, Some(features)));
        }
        let entry_count = shards.iter().map(Vec::len).sum();
        let shards = map_shards(shards, entry_count, |_, mut entries| {
            entries.sort_unstable_by_key(|entry| entry.key);
            entries.dedup_by(|duplicate, kept| {
                let is_duplicate = duplicate.key == kept.key;
                if is_duplicate {
                    let features = kept
                        .get_features()
                        .into_iter()
                        .chain(duplicate.get_features());
                    *kept = Entry::new(kept.key, features.reduce(Features::merge));
                }
                is_duplicate
            });
            entry_file::append_entries(&disk.directory, &disk.allocator.allocate_file(), &entries)
        })?;
        disk.commit_catalog(Catalog {
            may_have_save_times: false,
            marker: Some(marker),
            shards,
            logs: Vec::new(),
        })
    }

    /// Sets each token's features, in order; `None` removes the token. Does no I/O. Each update
    /// holds 20 bytes until the next checkpoint.
    pub fn apply(&self, updates: &[(Token, Option<Features>)]) {
        let mut changes = self.changes.lock();
        let start = changes.len();
        changes.extend(
            updates
                .iter()
                .map(|(token, features)| Entry::new(Key::from_token(token), *features)),
        );
        self.tables.apply_entries(&changes[start..]);
    }

    /// Writes the features of `tokens[i]` to `output[i]`. Takes no lock. A match and a miss execute
    /// the same instructions and read the same two cache lines.
    ///
    /// # Panics
    /// If `tokens` and `output` differ in length.
    pub fn lookup_all(&self, tokens: &[Token], output: &mut [Option<Features>]) {
        assert_eq!(
            tokens.len(),
            output.len(),
            "tokens and output must have equal lengths"
        );
        self.tables.lookup_all(tokens, output);
    }

    /// Returns the features of one token.
    pub fn get(&self, token: &Token) -> Option<Features> {
        let mut output = [None];
        self.lookup_all(std::slice::from_ref(token), &mut output);
        output[0]
    }

    /// Visits each entry whose hash starts with 32 bits in `prefixes`, once and in no order. An
    /// entry that is updated during the call has its old or its new value. Updates wait for the
    /// scan of at most 1/64 of the index; lookups do not wait.
    pub fn scan_prefixes(
        &self,
        prefixes: RangeInclusive<u32>,
        visit: impl FnMut(TokenHash, Features),
    ) {
        self.tables.scan_prefixes(prefixes, visit);
    }

    /// Makes the current state durable in the background, by appending the updates since the last
    /// checkpoint. `marker` is the caller's position in its own log. After a failure, the next
    /// checkpoint writes this one's updates too.
    pub fn checkpoint(&self, marker: Vec<u8>) -> Pending<()> {
        let mut guard = self.changes.lock();
        let changes = std::mem::take(&mut *guard);
        let durable_marker = Arc::clone(&self.durable_marker);
        self.worker.submit_job(move |disk| {
            disk.write_checkpoint(changes, marker)?;
            durable_marker.lock().clone_from(&disk.catalog.marker);
            Ok(())
        })
    }

    /// Merges the checkpoints requested so far into the shard files, after which no file holds a
    /// token that they removed. Later checkpoints proceed between its steps.
    pub async fn compact_files(&self) -> Result<(), IndexError> {
        let read_last_log_id = |disk: &mut Disk| Ok(disk.catalog.logs.last().map(|log| log.id));
        let last_log_id = self.worker.submit_job(read_last_log_id).await?;
        let advance_compaction = move |disk: &mut Disk| {
            let is_unfinished = disk
                .catalog
                .logs
                .iter()
                .any(|log| Some(log.id) == last_log_id);
            if is_unfinished {
                disk.advance_compaction()?;
            }
            Ok(is_unfinished)
        };
        while self.worker.submit_job(advance_compaction).await? {}
        Ok(())
    }

    /// Describes the corrupt file that a background compaction has found, if any. Lookups are still
    /// right, but the index cannot be opened again.
    pub fn get_corruption(&self) -> Option<&str> {
        self.worker.corruption.get().map(String::as_str)
    }

    /// Returns the marker of the last completed checkpoint, if there is one.
    pub fn get_durable_marker(&self) -> Option<Vec<u8>> {
        self.durable_marker.lock().clone()
    }

    /// Opens a snapshot of the last checkpoint, after those already requested have ended.
    pub fn open_snapshot(&self) -> Pending<Snapshot> {
        self.worker.submit_job(|disk| Snapshot::open(disk))
    }

    /// Returns the number of tokens.
    pub fn len(&self) -> usize {
        self.tables.count_entries()
    }

    /// Returns whether the index has no tokens.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the size of the tables. A resize in progress adds up to 2% to it.
    pub fn memory_bytes(&self) -> usize {
        self.tables.count_bytes()
    }
}

fn load_tables(directory: &Path, catalog: &Catalog) -> Result<Tables, IndexError> {
    let changes = entry_file::read_changes(directory, &catalog.logs)?;
    let entry_count = catalog
        .list_files()
        .map(|file| file.entry_count as usize)
        .sum();
    let tables = map_shards(changes, entry_count, |shard, changes| {
        let file = &catalog.shards[shard];
        let mut table = Table::with_capacity(file.entry_count as usize + changes.len());
        entry_file::read_entries(directory, file, |entries| {
            table.insert_entries(entries);
            Ok(())
        })?;
        table.insert_entries(&changes);
        Ok(Resize::finish_if_due(shard, table))
    })?;
    Ok(Tables::new(tables))
}

/// Calls `process` with each shard's number and entries, on enough threads for `entry_count`.
///
/// One core stays free for queries. A low priority would not do: the kernel clears a huge page
/// without preemption, which can take milliseconds in a virtual machine
/// (journal/design/member-restarts.md).
fn map_shards<T: Send>(
    mut shards: Vec<Vec<Entry>>,
    entry_count: usize,
    process: impl Fn(usize, Vec<Entry>) -> Result<T, IndexError> + Sync,
) -> Result<Vec<T>, IndexError> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (entry_count / MIN_ENTRIES_PER_THREAD)
        .min(core_count - 1)
        .clamp(1, MAX_BULK_THREADS);
    let process_group = |group: &mut [(usize, &mut Vec<Entry>)]| {
        let results = group
            .iter_mut()
            .map(|(shard, entries)| process(*shard, std::mem::take(entries)));
        results.collect::<Vec<_>>()
    };
    let mut shards: Vec<_> = shards.iter_mut().enumerate().collect();
    let group_size = SHARD_COUNT.div_ceil(thread_count);
    let (own_group, other_groups) = shards.split_at_mut(group_size);
    thread::scope(|scope| {
        let threads: Vec<_> = other_groups
            .chunks_mut(group_size)
            .map(|group| scope.spawn(|| process_group(group)))
            .collect();
        let other_results = threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a shard thread panicked"));
        process_group(own_group)
            .into_iter()
            .chain(other_results)
            .collect()
    })
}
