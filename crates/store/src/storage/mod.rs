//! What Raft keeps on disk: its log, its state machine and snapshots, with their migrations.

mod erasure;
pub(crate) mod initial;
mod initial_rows;
pub(crate) mod log;
mod log_database;
pub(crate) mod machine;
mod migration;
mod migration_v1;
mod partial_state;
pub(crate) mod quarantine;
pub(crate) mod snapshot;
#[cfg(test)]
mod tests;
pub(crate) mod write_copies;

use std::io;
use std::sync::Arc;

use nilhaven_crypto::storage::StorageKeyId;

use self::log::LogStore;
use self::machine::StateMachine;
use crate::engine::directory::DataDirectory;
use crate::engine::executor::DiskExecutor;
use crate::types::config::StoreOptions;

/// A node's open log and state machine.
#[derive(Clone)]
pub(crate) struct Storage {
    pub log: LogStore,
    pub machine: StateMachine,
    pub disk: DiskExecutor,
}

impl Storage {
    pub(crate) async fn open(
        directory: Arc<DataDirectory>,
        options: &StoreOptions,
        disk: DiskExecutor,
    ) -> io::Result<Self> {
        let migrated = directory.clone();
        disk.run(move || migration::migrate_directory(&migrated))
            .await?;
        let log = LogStore::open(directory.clone(), disk.clone()).await?;
        let machine = StateMachine::open(
            directory,
            options.clone(),
            disk.clone(),
            log.database.clone(),
        )
        .await?;
        Ok(Self { log, machine, disk })
    }

    /// Reads both databases in full, and records a failure if a table is corrupt.
    pub(crate) async fn verify_tables(&self) -> io::Result<()> {
        let (log, state) = (self.log.database.clone(), self.machine.get_current().state);
        let verify = move || {
            log.rows.verify_tables()?;
            state.database.verify_tables()
        };
        self.disk.run(verify).await
    }

    /// Makes every applied entry durable.
    pub(crate) async fn sync_state(&self) -> io::Result<()> {
        let state = self.machine.get_current().state;
        self.disk.run(move || state.sync()).await
    }

    /// Starts moving recent writes from memory to table files.
    pub(crate) async fn flush_memtables(&self) -> io::Result<()> {
        let (log, state) = (self.log.database.clone(), self.machine.get_current().state);
        self.disk
            .run(move || log.flush_memtables().and_then(|()| state.flush_memtables()))
            .await
    }

    /// Returns the ID of a storage key that the log or the state uses, preferring one that is not `current`.
    pub(crate) fn find_storage_key(&self, current: StorageKeyId) -> StorageKeyId {
        let state = self.machine.get_current().state;
        let ids = [
            self.log.database.rows.get_storage_key(),
            state.database.get_storage_key(),
        ];
        ids.into_iter().find(|&id| id != current).unwrap_or(current)
    }

    /// Rewrites both databases under the current storage key.
    pub(crate) async fn reencrypt_databases(&self) -> io::Result<()> {
        let state = self.machine.get_current().state;
        state.database.rewrite_files().await?;
        self.rewrite_log().await
    }

    /// Prepares for a new run of Raft: fences the previous run, makes everything durable, and makes
    /// the log continue from the applied state.
    ///
    /// The sync matters after a process crash too. Entries that are only in the page cache would
    /// otherwise be reported to the leader as durable.
    pub(crate) async fn prepare_for_run(&mut self) -> io::Result<()> {
        self.machine = self.machine.fence_and_sync().await?;
        self.log
            .align_with(self.machine.get_current().progress.applied)
            .await
    }
}
