//! How the store opens `fjall`, and what its errors mean.

use std::io;
use std::path::Path;
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, LsmError, PersistMode};

use super::database_check::verify_database;
use super::directory::{create_private_directory, sync_path};
use crate::types::codec::create_corruption_error;

/// It bounds what a restart replays. With less, the journal would cut a memtable of the records short.
const MAX_JOURNAL_BYTES: u64 = 128 << 20;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;
/// The keyspace that grows with the store, in random key order
/// (journal/measurements/import-at-scale.md).
pub(crate) const RECORDS_KEYSPACE: &str = "records";
const MAX_RECORDS_MEMTABLE_BYTES: u64 = 64 << 20;
/// A row is rewritten about half this many times on each level. The default of 10 costs twice the merges.
const RECORDS_LEVEL_RATIO: f32 = 4.0;
/// The flushed tables that start a merge. `fjall` delays writes from 20.
const RECORDS_MERGE_TABLES: u8 = 8;
/// The other keyspaces are queues, so a late merge finds most of their rows deleted.
const QUEUE_MERGE_TABLES: u8 = 12;
/// A smaller memtable is not worth a table file.
const MIN_FLUSH_BYTES: u64 = 256 << 10;
/// A lone worker rotates no memtable during a compaction, so memory has no bound, and it can block
/// on its own full queue (`journal/bugs/library-mismatches.md`).
const MIN_WORKER_COUNT: usize = 2;
/// One worker flushes, and the others merge different levels at once.
const MAX_WORKER_COUNT: usize = 4;
const CORES_PER_WORKER: usize = 2;
const MAX_CACHED_FILES: usize = 256;
/// No checksum covers a journal's sequence numbers, and `fjall` panics when they reach 2^63.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 62;

/// Verifies and opens a database that [`create_database`] made.
pub(crate) fn open_database(path: &Path, cache_bytes: u64) -> io::Result<Database> {
    let open = || {
        verify_database(path)?;
        let database = create_database(path, cache_bytes)?;
        if database.seqno() > MAX_SEQUENCE_NUMBER {
            return Err(create_corruption_error(
                "a journal has an invalid sequence number",
            ));
        }
        Ok(database)
    };
    open().map_err(|error| {
        let kind = match error.kind() {
            // The result of seeking to the trailer of a table file that is shorter than a trailer.
            io::ErrorKind::InvalidInput => io::ErrorKind::InvalidData,
            kind => kind,
        };
        io::Error::new(kind, format!("cannot open {}: {error}", path.display()))
    })
}

pub(crate) fn create_database(path: &Path, cache_bytes: u64) -> io::Result<Database> {
    // `fjall` creates its files with the process's umask, and their keys hold report IDs.
    create_private_directory(path)?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Database::builder(path)
        .cache_size(cache_bytes)
        .worker_threads((core_count / CORES_PER_WORKER).clamp(MIN_WORKER_COUNT, MAX_WORKER_COUNT))
        // Ciphertext does not compress.
        .journal_compression(CompressionType::None)
        .max_journaling_size(MAX_JOURNAL_BYTES)
        .max_cached_files(Some(MAX_CACHED_FILES))
        .open()
        .map_err(convert_error)
}

/// Opens a keyspace that [`create_keyspace`] made.
pub(crate) fn open_keyspace(database: &Database, name: &str) -> io::Result<Keyspace> {
    if !database.keyspace_exists(name) {
        return Err(create_corruption_error(format!(
            "keyspace {name} is missing"
        )));
    }
    create_keyspace(database, name)
}

/// Creates a keyspace whose filters and block indexes are paged through the cache, so that its
/// memory does not grow with its size. `lsm_tree`'s warning about small cache shards concerns
/// unpartitioned filters, so it does not apply. Only the unmerged tables of the records, which every
/// lookup checks, keep their filters in memory.
pub(crate) fn create_keyspace(database: &Database, name: &str) -> io::Result<Keyspace> {
    let is_records = name == RECORDS_KEYSPACE;
    let (memtable_bytes, strategy) = match is_records {
        true => (
            MAX_RECORDS_MEMTABLE_BYTES,
            (Leveled::default().with_l0_threshold(RECORDS_MERGE_TABLES))
                .with_level_ratio_policy(vec![RECORDS_LEVEL_RATIO]),
        ),
        false => (
            MAX_MEMTABLE_BYTES,
            Leveled::default().with_l0_threshold(QUEUE_MERGE_TABLES),
        ),
    };
    let create_options = || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(memtable_bytes)
            .compaction_strategy(Arc::new(strategy))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            .filter_block_partitioning_policy(PartitioningPolicy::new([!is_records, true]))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::new([is_records, false]))
            .index_block_pinning_policy(PinningPolicy::all(false))
    };
    let keyspace = (database.keyspace(name, create_options)).map_err(convert_error)?;
    // `fjall` does not sync the entry of a new keyspace, and neither did earlier releases.
    keyspace.path().parent().map(sync_path).transpose()?;
    Ok(keyspace)
}

/// Starts writing the memtables of `keyspaces` to table files, unless they are nearly empty.
pub(crate) fn flush_memtables<'a>(
    database: &Database,
    keyspaces: impl Iterator<Item = &'a Keyspace>,
) -> io::Result<()> {
    if database.write_buffer_size() >= MIN_FLUSH_BYTES {
        for keyspace in keyspaces {
            keyspace.rotate_memtable().map_err(convert_error)?;
        }
    }
    Ok(())
}

pub(crate) fn sync_database(database: &Database) -> io::Result<()> {
    database
        .persist(PersistMode::SyncData)
        .map_err(convert_error)
}

pub(crate) fn convert_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => error,
        fjall::Error::Poisoned | fjall::Error::Locked => io::Error::other(error),
        _ => create_corruption_error(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_of_a_new_keyspace_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database(directory.path(), 1 << 20).unwrap();
        create_keyspace(&database, "rows").unwrap();
        let paths = crate::engine::directory::sync_faults::SYNCED_PATHS.take();
        assert_eq!(paths, [directory.path().join("keyspaces")]);
    }

    #[test]
    fn memtables_stay_bounded_during_compactions() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database(directory.path(), 1 << 20).unwrap();
        let keyspace = create_keyspace(&database, "rows").unwrap();
        for _ in 0..80_000 {
            let mut batch = database.batch().durability(Some(PersistMode::Buffer));
            for _ in 0..30 {
                batch.insert(
                    &keyspace,
                    rand::random::<[u8; 24]>(),
                    rand::random::<[u8; 80]>(),
                );
            }
            batch.commit().unwrap();
            // Writes stop at four sealed memtables, each of which can exceed its limit a little.
            assert!(database.write_buffer_size() < 8 * MAX_MEMTABLE_BYTES);
        }
    }
}
