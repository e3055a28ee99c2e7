//! Runs disk operations off the store's thread, and classifies their failures.

use std::io;
#[cfg(test)]
use std::sync::Arc;

use tokio::sync::watch;

use super::write_monitor::WriteMonitor;
use crate::types::error::Unavailability;
use crate::types::log_ids::LogId;
use crate::types::runtime::spawn_blocking;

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
pub(crate) struct ApplyError {
    pub log_id: LogId,
    pub cause: io::Error,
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
            spawn_blocking(operation)
                .await
                .unwrap_or_else(|error| match error.try_into_panic() {
                    Ok(payload) => std::panic::resume_unwind(payload),
                    Err(cancellation) => Err(io::Error::other(cancellation)),
                });
        result.inspect_err(|error| self.record_failure(error))
    }

    #[cfg(test)]
    pub(crate) async fn inject_log_faults(&self) {
        drop(self.log_stall_lock.lock().await);
        let process = crate::types::runtime::simulated::Process::find_current();
        let process_delay = process.map(|process| process.get_sync_delay());
        let delay = (*self.log_write_delay.lock()).max(process_delay);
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

/// `DiskExecutor` has logged the cause, which is not sent to peers or clients.
impl From<io::Error> for Unavailability {
    fn from(_: io::Error) -> Self {
        Self::StorageFailure
    }
}
