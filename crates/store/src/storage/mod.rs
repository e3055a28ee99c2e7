//! Everything on disk: the Raft log, the report records and the index.

mod aged_levels;
mod amendment;
mod approvals;
pub(crate) mod audit;
pub(crate) mod audit_restore;
mod batch_sequence;
mod deferred_removal;
pub(crate) mod directory;
pub(crate) mod dispute_backup;
mod dispute_comparison;
pub(crate) mod dispute_decisions;
pub(crate) mod dispute_links;
pub(crate) mod disputes;
pub(crate) mod disputes_v4;
mod encryption;
mod engine;
mod engine_check;
mod erasure;
pub(crate) mod expiry;
mod ineffective_operations;
pub(crate) mod initial;
mod initial_rows;
pub(crate) mod level_rules;
pub(crate) mod log;
mod log_database;
mod look_ahead;
pub(crate) mod machine;
mod migration;
mod migration_v1;
mod packed_id;
mod partial_state;
mod pending_levels;
mod pending_rows;
pub(crate) mod quarantine;
mod read_ahead;
mod read_errors;
mod recent;
mod release_files;
pub(crate) mod report_age;
pub(crate) mod restored_reports;
pub(crate) mod retokenization;
mod rewritable;
mod rewrite_changes;
mod schedule_rows;
pub(crate) mod schema;
pub(crate) mod scoring_items;
pub(crate) mod scoring_queue;
pub(crate) mod search;
pub(crate) mod service_levels;
pub(crate) mod shards;
pub(crate) mod snapshot;
pub(crate) mod staging;
pub(crate) mod state;
pub(crate) mod statistics;
mod tally;
#[cfg(test)]
mod tests;
pub(crate) mod timeline;
mod transaction;
pub(crate) mod unfinished_restores;
mod write_behind;
pub(crate) mod write_copies;
pub(crate) mod write_monitor;

use std::io;
use std::sync::Arc;

use nilhaven_crypto::storage::StorageKeyId;
use tokio::sync::watch;

use self::directory::DataDirectory;
use self::log::LogStore;
use self::machine::StateMachine;
use self::write_monitor::WriteMonitor;
use crate::config::StoreOptions;
use crate::error::Unavailability;
use crate::raft_types::LogId;

/// The kind of the first disk error since storage was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The disk is full or failing. Its contents are still valid.
    Unavailable,
    /// The cause is unknown. The engine reports a corrupt table in this way if its background
    /// compaction is the first to read it.
    Unexplained,
    /// The contents are invalid, or belong to a history that the group has abandoned.
    Corrupt,
    /// The entries up to this one could not be applied. The cause is local only if another node has applied them.
    Inapplicable(LogId),
}

/// Invalid data that the state machine has found while it applied the entries up to `log_id`.
#[derive(Debug, thiserror::Error)]
#[error("cannot apply the log entries up to {log_id}: {cause}")]
struct ApplyError {
    log_id: LogId,
    cause: io::Error,
}

impl Failure {
    pub(crate) fn from_error(error: &io::Error) -> Self {
        use io::ErrorKind::{
            InvalidData, IsADirectory, NotADirectory, NotFound, Other, UnexpectedEof,
        };
        if let Some(ApplyError { log_id, .. }) =
            error.get_ref().and_then(|inner| inner.downcast_ref())
        {
            return Self::Inapplicable(*log_id);
        }
        match error.kind() {
            InvalidData | NotFound | UnexpectedEof | IsADirectory | NotADirectory => Self::Corrupt,
            // No error of the operating system has this kind.
            Other => Self::Unexplained,
            _ => Self::Unavailable,
        }
    }
}

/// Runs disk operations off the store's thread, and records their first failure.
#[derive(Clone, Default)]
pub(crate) struct DiskExecutor {
    failure: watch::Sender<Option<Failure>>,
    pub writes: WriteMonitor,
    /// Log writes wait while a test holds this lock.
    #[cfg(test)]
    pub log_stall_lock: Arc<tokio::sync::Mutex<()>>,
    /// Added to each log write.
    #[cfg(test)]
    pub log_write_delay: Arc<parking_lot::Mutex<Option<std::time::Duration>>>,
}

impl DiskExecutor {
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let result =
            tokio::task::spawn_blocking(operation)
                .await
                .unwrap_or_else(|error| match error.try_into_panic() {
                    Ok(payload) => std::panic::resume_unwind(payload),
                    Err(cancellation) => Err(io::Error::other(cancellation)),
                });
        result.inspect_err(|error| self.record_failure(error))
    }

    #[cfg(test)]
    async fn inject_log_faults(&self) {
        drop(self.log_stall_lock.lock().await);
        let delay = *self.log_write_delay.lock();
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
    }

    pub(crate) fn record_failure(&self, error: &io::Error) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!(%error, "report storage failed");
                metrics::counter!("nilhaven_store_storage_failures_total").increment(1);
                *failure = Some(Failure::from_error(error));
            }
            is_first
        });
    }

    pub(crate) fn get_failure(&self) -> Option<Failure> {
        *self.failure.borrow()
    }

    pub(crate) async fn wait_for_failure(&self) {
        // `self` holds a sender, so the channel cannot close.
        let _ = self.failure.subscribe().wait_for(Option::is_some).await;
    }
}

/// [`DiskExecutor`] has logged the cause, which is not sent to peers or clients.
impl From<io::Error> for Unavailability {
    fn from(_: io::Error) -> Self {
        Self::StorageFailure
    }
}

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
