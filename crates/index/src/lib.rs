//! The in-memory index from [`Token`] to [`Features`], with incremental checkpoints.
//!
//! The index keeps a 96-bit hash of each token, so it cannot list its tokens. Among 2 billion
//! entries a lookup matches falsely with probability 2.5e-20.

mod bucket;
mod catalog;
mod disk;
mod entry;
mod entry_file;
mod error;
mod features;
mod resize;
mod snapshot;
mod table;
mod tables;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use nilhaven_crypto::Token;
use parking_lot::Mutex;

use crate::catalog::Catalog;
pub use crate::catalog::FORMAT_VERSION;
use crate::disk::{Disk, FileAllocator};
use crate::entry::{Entry, Key, SHARD_COUNT};
pub use crate::error::IndexError;
pub use crate::features::{CATEGORY_COUNT, Features, MAX_AMOUNT_DIGITS, MAX_REPORT_COUNT};
pub use crate::snapshot::{Snapshot, SnapshotReceiver};
use crate::table::Table;
use crate::tables::Tables;
pub use crate::worker::Pending;
use crate::worker::Worker;

/// Threads that load or build shards.
const MAX_BULK_THREADS: usize = 4;

/// A map from tokens to features, for one writer and any number of concurrent readers.
///
/// An update is readable when [`Index::apply`] returns, and survives a crash once a later
/// [`Index::checkpoint`] has completed. Dropping the index waits for queued checkpoints.
pub struct Index {
    tables: Tables,
    /// Updates since the last checkpoint. The lock also serializes writers.
    changes: Mutex<Vec<Entry>>,
    durable_marker: Arc<Mutex<Option<Vec<u8>>>>,
    directory: PathBuf,
    allocator: FileAllocator,
    worker: Worker,
}

impl Index {
    /// Loads the last checkpoint in `directory`, or creates an empty index there.
    ///
    /// The result is exactly the state at [`Index::get_durable_marker`]. Every byte is verified:
    /// a missing, truncated or altered file gives [`IndexError::Corrupt`].
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, IndexError> {
        let disk = Disk::open(directory.as_ref())?;
        let tables = Tables::new();
        load_tables(&disk.directory, &disk.catalog, &tables)?;
        Ok(Self {
            tables,
            changes: Mutex::default(),
            durable_marker: Arc::new(Mutex::new(disk.catalog.marker.clone())),
            directory: disk.directory.clone(),
            allocator: disk.allocator.clone(),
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
        let shards = map_shards(shards, |_, mut entries| {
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
        disk.replace_checkpoint(Catalog {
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

    /// Returns the marker of the last completed checkpoint, if there is one.
    pub fn get_durable_marker(&self) -> Option<Vec<u8>> {
        self.durable_marker.lock().clone()
    }

    /// Opens a snapshot of the last checkpoint, after those already requested have ended.
    pub fn open_snapshot(&self) -> Pending<Snapshot> {
        self.worker.submit_job(|disk| Snapshot::open(disk))
    }

    /// Creates a sink for another replica's snapshot.
    pub fn create_snapshot_receiver(&self) -> SnapshotReceiver {
        SnapshotReceiver::new(self.directory.clone(), self.allocator.clone())
    }

    /// Replaces the checkpoint, the marker and the tables by a received snapshot. Blocks for as
    /// long as [`Index::open`], during which readers see a mixture of both states. After any error
    /// but [`IndexError::InvalidSnapshot`], drop the index and open it again.
    pub fn install_snapshot(&self, receiver: SnapshotReceiver) -> Result<(), IndexError> {
        self.replace_state(receiver.finish()?)
    }

    /// Durably removes every entry and the marker, for example to free disk space for a snapshot.
    pub fn clear(&self) -> Result<(), IndexError> {
        self.replace_state(Catalog::default())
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

    fn replace_state(&self, catalog: Catalog) -> Result<(), IndexError> {
        let mut changes = self.changes.lock();
        // Loading comes first, because a compaction may delete the files once they are committed.
        load_tables(&self.directory, &catalog, &self.tables)?;
        *changes = Vec::new();
        let marker = catalog.marker.clone();
        self.worker
            .submit_job(|disk| disk.replace_checkpoint(catalog))
            .wait()?;
        *self.durable_marker.lock() = marker;
        Ok(())
    }
}

fn load_tables(directory: &Path, catalog: &Catalog, tables: &Tables) -> Result<(), IndexError> {
    let changes = entry_file::read_changes(directory, &catalog.logs)?;
    map_shards(changes, |shard, changes| {
        let file = &catalog.shards[shard];
        let mut table = Table::with_capacity(file.entry_count as usize + changes.len());
        entry_file::read_entries(directory, file, |entries| {
            table.insert_entries(entries);
            Ok(())
        })?;
        table.insert_entries(&changes);
        tables.replace_shard(shard, table);
        Ok(())
    })?;
    Ok(())
}

/// Calls `process` with each shard's number and entries, on up to [`MAX_BULK_THREADS`] threads.
fn map_shards<T: Send>(
    mut shards: Vec<Vec<Entry>>,
    process: impl Fn(usize, Vec<Entry>) -> Result<T, IndexError> + Sync,
) -> Result<Vec<T>, IndexError> {
    let thread_count = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(MAX_BULK_THREADS);
    let mut shards: Vec<_> = shards.iter_mut().enumerate().collect();
    thread::scope(|scope| {
        let threads: Vec<_> = shards
            .chunks_mut(SHARD_COUNT.div_ceil(thread_count))
            .map(|group| {
                scope.spawn(|| {
                    let results = group
                        .iter_mut()
                        .map(|(shard, entries)| process(*shard, std::mem::take(entries)));
                    results.collect::<Vec<_>>()
                })
            })
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a shard thread panicked"))
            .collect()
    })
}
