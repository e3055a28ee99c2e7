//! Writes large batches of rows in the background, in order, while the next transactions are applied
//! (journal/design/bulk-import.md).
//!
//! Callers cannot observe the delay. A point read checks the deferred rows first, and every other
//! method completes the deferred writes before it starts, or returns their error. Like any
//! unsynced write, a deferred one can be lost in a crash, after which the Raft log replays it.

use std::io;
use std::iter::successors;
use std::sync::{Arc, OnceLock, Weak};

use arc_swap::ArcSwapOption;
use fjall::Slice;
use nilhaven_crypto::storage::StorageKeyId;
use serde::de::DeserializeOwned;

use super::rewritable::{DatabaseVersion, RewritableDatabase, RowWrite};
use crate::types::codec::decode;
use crate::types::runtime::{Spawner, spawn_blocking};

/// It evens out transactions of different sizes. A point read searches each.
const MAX_DEFERRED_WRITES: usize = 4;

struct DeferredWrite {
    /// The write before this one, until that is complete.
    previous: ArcSwapOption<DeferredWrite>,
    /// In ascending order of keyspace and key. `None` once the database has them.
    rows: ArcSwapOption<Vec<RowWrite>>,
    /// Weak, so that a background task never keeps the files open after the write.
    database: Weak<RewritableDatabase>,
    result: OnceLock<io::Result<()>>,
}

impl DeferredWrite {
    /// The first caller writes the rows, and the others wait for its result.
    fn complete(&self) -> io::Result<()> {
        // Keeps the deallocation of the rows out of the section for which other callers wait.
        let rows = self.rows.load_full();
        let write = || {
            if let Some(previous) = self.previous.load_full() {
                previous.complete()?;
                self.previous.store(None);
            }
            if let Some((database, rows)) = self.database.upgrade().zip(rows.as_ref()) {
                database.write_rows(rows.to_vec())?;
            }
            self.rows.store(None);
            Ok(())
        };
        let result = self.result.get_or_init(write).as_ref().copied();
        result.map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }

    /// Returns `Some(None)` if this write or an earlier incomplete one deletes the row.
    fn find_row(&self, keyspace: usize, key: &[u8]) -> Option<Option<Slice>> {
        let rows = self.rows.load();
        let rows = rows.as_ref()?;
        let index = rows.binary_search_by(|row| (row.0, &*row.1).cmp(&(keyspace, key)));
        match index {
            Ok(index) => Some(rows[index].2.clone()),
            Err(_) => self.previous.load().as_ref()?.find_row(keyspace, key),
        }
    }
}

/// Every method but [`Self::rewrite_files`] and [`Self::get_storage_key`] blocks.
pub(crate) struct WriteBehindDatabase {
    database: Arc<RewritableDatabase>,
    /// The newest deferred write. After a failure, every later one fails without writing.
    latest: ArcSwapOption<DeferredWrite>,
}

impl WriteBehindDatabase {
    pub(crate) fn new(database: Arc<RewritableDatabase>) -> Self {
        Self {
            database,
            latest: ArcSwapOption::empty(),
        }
    }

    /// Like [`Self::write_rows`], but returns once it is one of at most [`MAX_DEFERRED_WRITES`] incomplete ones. `rows` must have
    /// distinct keys, and the caller must exclude other writers of those keys and other deferrals.
    pub(crate) fn defer_rows(&self, mut rows: Vec<RowWrite>) -> io::Result<()> {
        // Most rows are in order already, which a stable sort exploits.
        rows.sort_by(|first, second| (first.0, &first.1).cmp(&(second.0, &second.1)));
        let previous = self.latest.load_full();
        let writes = successors(previous.clone(), |write| write.previous.load_full());
        for (age, write) in (1..).zip(writes) {
            if age >= MAX_DEFERRED_WRITES || write.result.get().is_some() {
                write.complete()?;
            }
        }
        let write = Arc::new(DeferredWrite {
            previous: ArcSwapOption::new(previous),
            rows: ArcSwapOption::from_pointee(rows),
            database: Arc::downgrade(&self.database),
            result: OnceLock::new(),
        });
        self.latest.store(Some(write.clone()));
        if let Some(runtime) = Spawner::find_current() {
            runtime.spawn_blocking(move || write.complete());
        }
        Ok(())
    }

    /// Returns whether [`Self::write_rows`] would have to wait.
    pub(crate) fn has_incomplete_write(&self) -> bool {
        (self.latest.load().as_ref()).is_some_and(|write| write.result.get().is_none())
    }

    /// Writes `rows` atomically. They are durable after the next [`Self::sync`].
    pub(crate) fn write_rows(&self, rows: Vec<RowWrite>) -> io::Result<()> {
        self.complete_write()?;
        self.database.write_rows(rows)
    }

    pub(crate) fn read_value<T: DeserializeOwned>(
        &self,
        keyspace: usize,
        key: &[u8],
    ) -> io::Result<Option<T>> {
        let value = self.read_row(keyspace, key)?;
        value.as_deref().map(decode).transpose()
    }

    pub(crate) fn read_row(&self, keyspace: usize, key: &[u8]) -> io::Result<Option<Slice>> {
        match (self.latest.load().as_ref()).and_then(|write| write.find_row(keyspace, key)) {
            Some(value) => Ok(value),
            None => self.database.get_version().read_row(keyspace, key),
        }
    }

    pub(crate) fn get_storage_key(&self) -> StorageKeyId {
        self.database.get_storage_key()
    }

    /// Returns a version that has every earlier write.
    pub(crate) fn get_version(&self) -> io::Result<Arc<DatabaseVersion>> {
        self.complete_write()?;
        Ok(self.database.get_version())
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.complete_write()?;
        self.database.sync()
    }

    pub(crate) fn flush_memtables(&self) -> io::Result<()> {
        self.complete_write()?;
        self.database.flush_memtables()
    }

    pub(crate) fn verify_tables(&self) -> io::Result<()> {
        self.database.verify_tables()
    }

    /// See [`RewritableDatabase::rewrite_files`].
    pub(crate) async fn rewrite_files(&self) -> io::Result<()> {
        if let Some(write) = self.latest.load_full() {
            spawn_blocking(move || write.complete()).await??;
        }
        self.database.rewrite_files().await
    }

    fn complete_write(&self) -> io::Result<()> {
        (self.latest.load_full()).map_or(Ok(()), |write| write.complete())
    }
}

impl Drop for WriteBehindDatabase {
    fn drop(&mut self) {
        if let Err(error) = self.complete_write() {
            tracing::warn!(%error, "cannot write the last applied rows; the next start replays them");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::engine::batch_sequence::SEQUENCE_PREFIX;
    use crate::test_data::create_keys;
    use crate::types::codec::encode;

    fn open_database(directory: &Path) -> WriteBehindDatabase {
        let path = directory.join("rows");
        if !path.exists() {
            DatabaseVersion::create(&path, &["rows"], 1 << 20, &create_keys()).unwrap();
        }
        WriteBehindDatabase::new(
            RewritableDatabase::open(path, &["rows"], 1 << 20, create_keys()).unwrap(),
        )
    }

    fn create_rows(rows: &[(&str, Option<u8>)]) -> Vec<RowWrite> {
        let create_row = |&(key, value): &(&str, Option<u8>)| {
            (0, key.into(), value.map(|value| encode(&value).into()))
        };
        rows.iter().map(create_row).collect()
    }

    fn read_values(database: &WriteBehindDatabase) -> [Option<u8>; 4] {
        [b"a", b"b", b"c", b"d"].map(|key| database.read_value(0, key).unwrap())
    }

    /// Without a runtime, nothing writes the deferred rows until a method needs them.
    fn create_database_with_deferred_rows(directory: &Path) -> WriteBehindDatabase {
        let database = open_database(directory);
        let stored = create_rows(&[("a", Some(1)), ("b", Some(1)), ("c", Some(1))]);
        database.write_rows(stored).unwrap();
        let deferred = create_rows(&[("d", Some(2)), ("c", None), ("b", Some(2))]);
        database.defer_rows(deferred).unwrap();
        assert_eq!(database.database.read_value(0, b"b").unwrap(), Some(1u8));
        database
    }

    const EXPECTED_VALUES: [Option<u8>; 4] = [Some(1), Some(2), None, Some(2)];

    #[test]
    fn reads_include_the_deferred_rows() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database_with_deferred_rows(directory.path());
        assert_eq!(read_values(&database), EXPECTED_VALUES);
        let rows = database.get_version().unwrap().keyspaces[0].range(..SEQUENCE_PREFIX);
        let keys = Vec::from_iter(rows.map(|row| row.key().unwrap()));
        assert_eq!(keys, ["a", "b", "d"].map(Slice::from));
    }

    #[test]
    fn a_later_write_replaces_a_deferred_row() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database_with_deferred_rows(directory.path());
        let rows = create_rows(&[("b", Some(3)), ("d", None)]);
        database.write_rows(rows).unwrap();
        database.sync().unwrap();
        assert_eq!(read_values(&database), [Some(1), Some(3), None, None]);
    }

    #[test]
    fn queued_writes_are_bounded_and_the_newest_row_wins() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database_with_deferred_rows(directory.path());
        for value in 3..20 {
            database
                .defer_rows(create_rows(&[("a", Some(value))]))
                .unwrap();
            assert_eq!(
                read_values(&database),
                [Some(value), Some(2), None, Some(2)]
            );
        }
        let stored = database.database.read_value(0, b"a").unwrap();
        assert_eq!(stored, Some(19 - MAX_DEFERRED_WRITES as u8));
        database.sync().unwrap();
        assert!(!database.has_incomplete_write());
        assert_eq!(database.database.read_value(0, b"a").unwrap(), Some(19u8));
    }

    #[test]
    fn a_write_that_is_queued_behind_a_failed_one_writes_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database_with_deferred_rows(directory.path());
        let write = database.latest.load_full().unwrap();
        database.defer_rows(create_rows(&[("e", Some(3))])).unwrap();
        (write.result.set(Err(io::ErrorKind::StorageFull.into()))).unwrap();
        assert!(database.defer_rows(Vec::new()).is_err() && database.sync().is_err());
        assert_eq!(database.database.read_value::<u8>(0, b"e").unwrap(), None);
    }

    #[test]
    fn sync_and_drop_complete_the_deferred_write() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let database = create_database_with_deferred_rows(directories[0].path());
        database.sync().unwrap();
        assert_eq!(database.database.read_value(0, b"b").unwrap(), Some(2u8));
        drop(create_database_with_deferred_rows(directories[1].path()));
        let reopened = open_database(directories[1].path());
        assert_eq!(read_values(&reopened), EXPECTED_VALUES);
    }

    #[test]
    fn a_failed_write_fails_every_later_scan_write_and_sync() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_database_with_deferred_rows(directory.path());
        let write = database.latest.load_full().unwrap();
        let failure = Err(io::ErrorKind::StorageFull.into());
        write.result.set(failure).unwrap();
        for result in [
            database.defer_rows(Vec::new()),
            database.write_rows(Vec::new()),
            database.get_version().map(drop),
            database.sync(),
        ] {
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
        assert_eq!(read_values(&database), EXPECTED_VALUES);
    }
}
