//! A `fjall` database that can be replaced by a copy of its live rows while it is in use.
//!
//! `fjall` keeps a deleted row in its journal until 64 MB more are written, and in its tables until
//! a compaction happens to cover it. A copy has neither (journal/design/erasure.md).
//!
//! Version 0 is at `base_path`, and version N at `base_path.N`. The highest version with the file
//! `COMPLETE` is current; version 0 needs none. Each version has its own data key, under the storage
//! key that was current at its creation.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

use arc_swap::ArcSwap;
use fjall::{Database, PersistMode, Slice};
use itertools::Itertools;
use nilhaven_crypto::storage::{StorageKeyId, StorageKeys};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

use super::batch_sequence::{BatchSequence, SEQUENCE_PREFIX};
use super::database::{
    convert_error, create_database, create_keyspace, flush_memtables, open_database, open_keyspace,
    sync_database,
};
use super::directory::sync_path;
use super::encryption::{EncryptedKeyspace, RowCipher};
use super::rewrite_changes::{RewriteChanges, copy_spooled_rows};
use crate::types::codec::decode;
use crate::types::runtime::spawn_blocking;

const COMPLETE_FILE: &str = "COMPLETE";
/// A rewrite stops before the disk is this full, so that it never causes a log write to fail.
const MIN_FREE_BYTES: u64 = 256 << 20;
/// Free space and cancellation are checked once per this many rows.
const CHECK_INTERVAL_ROWS: usize = 4096;
const READER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The index of a keyspace, a key, and the new value. `None` deletes the row.
pub(crate) type RowWrite = (usize, Slice, Option<Slice>);

/// One open version. A reader must hold it for as long as it uses an iterator or a snapshot of it.
pub(crate) struct DatabaseVersion {
    pub keyspaces: Vec<EncryptedKeyspace>,
    pub database: Database,
    number: u64,
    /// One for each keyspace. It is locked during each write.
    sequences: Mutex<Vec<BatchSequence>>,
}

impl DatabaseVersion {
    /// Creates an empty database at `path`, as version 0.
    pub(crate) fn create(
        path: &Path,
        keyspace_names: &[&str],
        cache_bytes: u64,
        keys: &StorageKeys,
    ) -> io::Result<Self> {
        let database = create_database(path, cache_bytes)?;
        let cipher = RowCipher::create(path, keys)?;
        let keyspaces = (keyspace_names.iter())
            .map(|name| create_keyspace(&database, name))
            .try_collect()?;
        Self::new(database, keyspaces, &cipher, 0)
    }

    fn new(
        database: Database,
        keyspaces: Vec<fjall::Keyspace>,
        cipher: &Arc<RowCipher>,
        number: u64,
    ) -> io::Result<Self> {
        let sequences = keyspaces.iter().map(BatchSequence::read_verified);
        Ok(Self {
            sequences: Mutex::new(sequences.try_collect()?),
            keyspaces: (keyspaces.into_iter())
                .map(|raw| EncryptedKeyspace::new(raw, cipher))
                .collect(),
            database,
            number,
        })
    }

    pub(crate) fn write_rows(&self, rows: Vec<RowWrite>) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        let mut sequences = self.sequences.lock();
        for (index, keyspace) in self.keyspaces.iter().enumerate() {
            if rows.iter().any(|row| row.0 == index) {
                sequences[index].append_batch(&mut batch, &keyspace.raw);
            }
        }
        for (keyspace, key, value) in rows {
            let EncryptedKeyspace { raw, cipher } = &self.keyspaces[keyspace];
            match value.map(|value| cipher.encrypt_value(&key, value)) {
                Some(value) => batch.insert(raw, key, value),
                None => batch.remove(raw, key),
            }
        }
        batch.commit().map_err(convert_error)
    }

    pub(crate) fn read_row(&self, keyspace: usize, key: &[u8]) -> io::Result<Option<Slice>> {
        self.keyspaces[keyspace].get(key).map_err(convert_error)
    }
}

/// Every method but [`Self::rewrite_files`] and the getters blocks.
pub(crate) struct RewritableDatabase {
    current: ArcSwap<DatabaseVersion>,
    changes: Mutex<RewriteChanges>,
    /// Held while a version other than the current one is being created or deleted.
    rewrite_lock: Mutex<()>,
    /// The version before the current one, whose files must outlast its readers.
    previous: Mutex<Weak<DatabaseVersion>>,
    base_path: PathBuf,
    keyspace_names: &'static [&'static str],
    cache_bytes: u64,
    keys: Arc<StorageKeys>,
}

impl RewritableDatabase {
    /// Opens the current version, and deletes the others.
    pub(crate) fn open(
        base_path: PathBuf,
        keyspace_names: &'static [&'static str],
        cache_bytes: u64,
        keys: Arc<StorageKeys>,
    ) -> io::Result<Arc<Self>> {
        let (number, path) = find_current_version(&base_path)?;
        let cipher = RowCipher::open(&path, &keys)?;
        let database = open_database(&path, cache_bytes)?;
        let keyspaces = keyspace_names
            .iter()
            .map(|name| open_keyspace(&database, name))
            .try_collect()?;
        let opened = Self {
            current: ArcSwap::from_pointee(DatabaseVersion::new(
                database, keyspaces, &cipher, number,
            )?),
            changes: Mutex::default(),
            rewrite_lock: Mutex::default(),
            previous: Mutex::default(),
            base_path,
            keyspace_names,
            cache_bytes,
            keys,
        };
        opened.delete_other_versions()?;
        Ok(Arc::new(opened))
    }

    pub(crate) fn get_version(&self) -> Arc<DatabaseVersion> {
        self.current.load_full()
    }

    pub(crate) fn get_storage_key(&self) -> StorageKeyId {
        self.get_version().keyspaces[0].cipher.storage_key
    }

    pub(crate) fn read_value<T: DeserializeOwned>(
        &self,
        keyspace: usize,
        key: &[u8],
    ) -> io::Result<Option<T>> {
        let value = self.get_version().read_row(keyspace, key)?;
        value.map(|value| decode(&value)).transpose()
    }

    /// Writes `rows` atomically. They are durable after the next [`Self::sync`].
    pub(crate) fn write_rows(&self, rows: Vec<RowWrite>) -> io::Result<()> {
        let mut changes = self.changes.lock();
        changes.write_rows(&self.get_version(), rows)
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        sync_database(&self.get_version().database)
    }

    pub(crate) fn flush_memtables(&self) -> io::Result<()> {
        let version = self.get_version();
        let keyspaces = version.keyspaces.iter().map(|keyspace| &keyspace.raw);
        flush_memtables(&version.database, keyspaces)
    }

    /// Reads every row, which verifies the checksum of every data block.
    pub(crate) fn verify_tables(&self) -> io::Result<()> {
        let version = self.get_version();
        let mut rows = version
            .keyspaces
            .iter()
            .flat_map(|keyspace| keyspace.raw.iter());
        rows.try_for_each(|row| row.key().map(drop).map_err(convert_error))
    }

    /// Returns once no file holds a row that was deleted or overwritten before the call. After an
    /// error or a cancellation the database is intact.
    pub(crate) async fn rewrite_files(self: &Arc<Self>) -> io::Result<()> {
        // A cancelled call may have left the previous version with a reader.
        while self.previous.lock().strong_count() > 0 {
            tokio::time::sleep(READER_POLL_INTERVAL).await;
        }
        let (sender, receiver) = oneshot::channel();
        let this = self.clone();
        spawn_blocking(move || {
            let result = this.replace_version(&|| sender.is_closed());
            drop(sender.send(result));
        });
        let previous = receiver.await.map_err(io::Error::other)??;
        // A snapshot transfer can read the previous version for minutes.
        while Arc::strong_count(&previous) > 1 {
            tokio::time::sleep(READER_POLL_INTERVAL).await;
        }
        let this = self.clone();
        let delete_previous = move || {
            drop(previous);
            let _exclusive = this.rewrite_lock.lock();
            this.delete_other_versions()
        };
        spawn_blocking(delete_previous).await?
    }

    /// Makes a copy current, and returns the previous version.
    fn replace_version(&self, is_cancelled: &dyn Fn() -> bool) -> io::Result<Arc<DatabaseVersion>> {
        let _exclusive = self.rewrite_lock.lock();
        if self.previous.lock().strong_count() > 0 {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        self.delete_other_versions()?;
        let source = self.get_version();
        let spool = RewriteChanges::create_spool(get_parent(&self.base_path))?;
        *self.changes.lock() = spool;
        let result = self
            .copy_version(&source, is_cancelled)
            .and_then(|copy| self.publish_copy(&source, Arc::new(copy), is_cancelled));
        if result.is_err() {
            // Closing the copy must not block the writers.
            let changes = std::mem::take(&mut *self.changes.lock());
            drop(changes);
            self.delete_other_versions()?;
        }
        result.map(|()| source)
    }

    fn copy_version(
        &self,
        source: &DatabaseVersion,
        is_cancelled: &dyn Fn() -> bool,
    ) -> io::Result<DatabaseVersion> {
        let number = source.number + 1;
        let path = get_version_path(&self.base_path, number);
        let copy =
            DatabaseVersion::create(&path, self.keyspace_names, self.cache_bytes, &self.keys)?;
        for (source_keyspace, keyspace) in source.keyspaces.iter().zip(&copy.keyspaces) {
            let rows = source_keyspace.range(..SEQUENCE_PREFIX).enumerate();
            keyspace.ingest_rows(rows.map(|(row_index, row)| {
                if row_index % CHECK_INTERVAL_ROWS == 0 {
                    check_rewrite(&path, is_cancelled)?;
                }
                row.into_inner().map_err(convert_error)
            }))?;
        }
        Ok(DatabaseVersion { number, ..copy })
    }

    fn publish_copy(
        &self,
        source: &DatabaseVersion,
        copy: Arc<DatabaseVersion>,
        is_cancelled: &dyn Fn() -> bool,
    ) -> io::Result<()> {
        let path = get_version_path(&self.base_path, copy.number);
        sync_path(get_parent(&path))?;
        copy_spooled_rows(&self.changes, source, &copy, &|| {
            check_rewrite(&path, is_cancelled)
        })?;
        // The second sync, which blocks the writers, then has only their latest rows to write.
        sync_database(&copy.database)?;
        let mut changes = self.changes.lock();
        changes.finish_tracking()?;
        sync_database(&copy.database)?;
        File::create(path.join(COMPLETE_FILE))?;
        if let Err(error) = sync_path(&path) {
            // The copy must stop being current before `source` takes another write.
            fs::remove_file(path.join(COMPLETE_FILE))?;
            return Err(error);
        }
        *self.previous.lock() = Arc::downgrade(&self.current.swap(copy));
        Ok(())
    }

    fn delete_other_versions(&self) -> io::Result<()> {
        let current_number = self.get_version().number;
        for number in list_versions(&self.base_path)? {
            if number != current_number {
                fs::remove_dir_all(get_version_path(&self.base_path, number))?;
                sync_path(get_parent(&self.base_path))?;
            }
        }
        Ok(())
    }
}

/// Returns the numbers of the versions on disk, complete or not.
pub(crate) fn list_versions(base_path: &Path) -> io::Result<Vec<u64>> {
    let paths = fs::read_dir(get_parent(base_path))?.map_ok(|entry| entry.path());
    let numbers = paths.filter_map_ok(|path| {
        let number = path
            .extension()
            .map_or(Some(0), |extension| extension.to_str()?.parse().ok())?;
        (path == get_version_path(base_path, number)).then_some(number)
    });
    numbers.collect()
}

/// Returns the number and the path of the current version.
pub(crate) fn find_current_version(base_path: &Path) -> io::Result<(u64, PathBuf)> {
    let mut number = 0;
    for version in list_versions(base_path)? {
        if (get_version_path(base_path, version).join(COMPLETE_FILE)).try_exists()? {
            number = number.max(version);
        }
    }
    Ok((number, get_version_path(base_path, number)))
}

pub(crate) fn get_version_path(base_path: &Path, number: u64) -> PathBuf {
    match number {
        0 => base_path.to_owned(),
        _ => base_path.with_extension(number.to_string()),
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent()
        .expect("a database is inside a data directory")
}

/// Fails if the rewrite to `path` must stop.
fn check_rewrite(path: &Path, is_cancelled: &dyn Fn() -> bool) -> io::Result<()> {
    if is_cancelled() {
        return Err(io::ErrorKind::Interrupted.into());
    }
    if read_free_bytes(path)? < MIN_FREE_BYTES {
        let cause = format!(
            "the copy at {} would leave less than {MIN_FREE_BYTES} bytes free",
            path.display()
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, cause));
    }
    Ok(())
}

fn read_free_bytes(path: &Path) -> io::Result<u64> {
    #[cfg(test)]
    if (path.ancestors()).any(|directory| directory.join(FULL_DISK_FILE).exists()) {
        return Ok(0);
    }
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// In tests, a directory with this file has no free space for a rewrite.
#[cfg(test)]
pub(crate) const FULL_DISK_FILE: &str = "FULL_DISK";

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;
    use crate::engine::rewrite_changes::CATCH_UP_BATCH_ROWS;
    use crate::test_data::create_keys;

    fn open_rewritable(directory: &Path) -> Arc<RewritableDatabase> {
        let path = directory.join("rows");
        if list_versions(&path).unwrap().is_empty() {
            DatabaseVersion::create(&path, &["rows"], 1 << 20, &create_keys()).unwrap();
        }
        RewritableDatabase::open(path, &["rows"], 1 << 20, create_keys()).unwrap()
    }

    fn read_rows(database: &RewritableDatabase) -> BTreeMap<Slice, Slice> {
        let version = database.get_version();
        version.keyspaces[0]
            .range(..SEQUENCE_PREFIX)
            .map(|row| row.into_inner().unwrap())
            .collect()
    }

    #[tokio::test]
    async fn no_concurrent_write_is_lost() {
        let directory = tempfile::tempdir().unwrap();
        let database = open_rewritable(directory.path());
        let is_done = Arc::new(AtomicBool::new(false));
        let (writer_database, writer_is_done) = (database.clone(), is_done.clone());
        let writer = std::thread::spawn(move || {
            let mut expected = BTreeMap::new();
            for step in (1u32..).take_while(|_| !writer_is_done.load(Ordering::Relaxed)) {
                let (key, deleted_key) = (
                    Slice::from(step.to_be_bytes()),
                    Slice::from((step / 4 * 2).to_be_bytes()),
                );
                expected.insert(key.clone(), key.clone());
                expected.remove(&deleted_key);
                writer_database
                    .write_rows(vec![(0, key.clone(), Some(key)), (0, deleted_key, None)])
                    .unwrap();
                std::thread::sleep(Duration::from_micros(20));
            }
            expected
        });
        for _ in 0..4 {
            database.rewrite_files().await.unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
        let expected = writer.join().unwrap();
        assert!(!expected.is_empty() && read_rows(&database) == expected);
        assert_eq!(list_versions(&database.base_path).unwrap(), [4]);
        drop(database);
        assert!(read_rows(&open_rewritable(directory.path())) == expected);
    }

    #[test]
    fn rewrite_copies_bounded_batches_and_ends_although_writers_are_faster() {
        const BATCH_COUNT: usize = 3;
        let directory = tempfile::tempdir().unwrap();
        let database = open_rewritable(directory.path());
        let create_rows = |round: usize| {
            // Later rounds overwrite or delete every second row, between its read and its copy.
            let numbers = (0..BATCH_COUNT * CATCH_UP_BATCH_ROWS).step_by(round.clamp(1, 2));
            Vec::from_iter(numbers.map(|number| {
                let value = (number % 7 != round).then(|| Slice::from(round.to_be_bytes()));
                (0, Slice::from(number.to_be_bytes()), value)
            }))
        };
        database
            .write_rows(vec![(0, "key".into(), Some("value".into()))])
            .unwrap();
        let round = Cell::new(0);
        let write_round = || {
            round.set(round.get() + 1);
            database.write_rows(create_rows(round.get())).is_err()
        };
        let source = database.replace_version(&write_round).unwrap();
        assert_eq!(round.get(), 1 + BATCH_COUNT);
        let rows = source.keyspaces[0].range(..SEQUENCE_PREFIX);
        let expected: BTreeMap<_, _> = rows.map(|row| row.into_inner().unwrap()).collect();
        assert!(expected.len() > 2 * CATCH_UP_BATCH_ROWS && read_rows(&database) == expected);
    }

    #[tokio::test]
    async fn repeated_rewrite_keeps_the_files_of_a_reader() {
        let directory = tempfile::tempdir().unwrap();
        let database = open_rewritable(directory.path());
        let reader = database.get_version();
        // This is what a cancelled rewrite leaves.
        database.replace_version(&|| false).unwrap();
        assert!(database.replace_version(&|| false).is_err());
        assert!(database.base_path.exists());
        drop(reader);
        database.rewrite_files().await.unwrap();
        assert_eq!(list_versions(&database.base_path).unwrap(), [2]);
    }

    #[test]
    fn a_crash_at_any_step_leaves_the_newest_rows() {
        for is_published in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let database = open_rewritable(directory.path());
            database
                .write_rows(vec![(0, "key".into(), Some("old".into()))])
                .unwrap();
            assert!(database.replace_version(&|| true).is_err());
            assert_eq!(list_versions(&database.base_path).unwrap(), [0]);
            if is_published {
                database.replace_version(&|| false).unwrap();
            } else {
                database
                    .copy_version(&database.get_version(), &|| false)
                    .unwrap();
            }
            database
                .write_rows(vec![(0, "key".into(), Some("new".into()))])
                .unwrap();
            assert_eq!(list_versions(&database.base_path).unwrap().len(), 2);
            drop(database);
            let database = open_rewritable(directory.path());
            assert_eq!(read_rows(&database), [("key".into(), "new".into())].into());
            assert_eq!(
                list_versions(&database.base_path).unwrap(),
                [u64::from(is_published)]
            );
        }
    }
}
