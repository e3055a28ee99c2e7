//! Opens the decision store for the state machine, and again after each failure.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use nilhaven_decisions::{DecisionReader, DiskOptions, DiskStore};
use tokio::task::AbortHandle;

use crate::aggregator::node::Node;
use crate::clock::read_monotonic;

/// The wait before the store is reopened after a disk error.
const REOPEN_DELAY: Duration = Duration::from_secs(2);

/// After this many failures in a row, blocks that stay unreadable count as corrupt, and peers supply their values.
const MAX_TRANSIENT_FAILURES: u32 = 3;

/// The state of the decision store.
#[derive(Default)]
pub struct DecisionDisk {
    /// The cause of the last disk error, until the acceptor votes again.
    pub error: Option<String>,
    /// The disk errors since the acceptor last voted.
    pub failure_count: u32,
    /// Reads the open store.
    pub reader: Option<DecisionReader>,
    /// Passes the open store's sync results on. A later store must not get them.
    sync_task: Option<AbortHandle>,
}

impl Node {
    /// Opens the store after `delay`, and attaches it to the state machine.
    pub fn open_store(self: &Arc<Self>, delay: Duration) {
        let node = Arc::clone(self);
        let mut disk = self.disk.lock();
        let options = DiskOptions {
            skips_unreadable_blocks: disk.failure_count >= MAX_TRANSIENT_FAILURES,
            ..DiskOptions::default()
        };
        let task = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            // The sync thread must not lock the state machine, which joins that thread when it drops the store.
            let (sender, mut sync_results) = tokio::sync::mpsc::unbounded_channel();
            let directory = node.decision_directory.clone();
            let runtime_directory = node.runtime_directory.clone();
            let sync_delay_ms = Arc::clone(&node.sync_delay_ms);
            let handle_sync = move |result| {
                // This runs on the sync thread, which counts it as part of the sync.
                let delay_ms = sync_delay_ms.load(Ordering::Relaxed);
                if delay_ms > 0 {
                    std::thread::sleep(Duration::from_millis(delay_ms.into()));
                }
                drop(sender.send(result));
            };
            let open = move || {
                DiskStore::open_with_marker(
                    &directory,
                    runtime_directory.as_deref(),
                    options,
                    handle_sync,
                )
            };
            let store = match tokio::task::spawn_blocking(open)
                .await
                .map_err(io::Error::from)
                .flatten()
            {
                Ok(store) => store,
                Err(error) => return node.handle_store_failure(&error),
            };
            node.disk.lock().reader = Some(store.create_reader());
            node.driver
                .update_node(|state| state.attach_store(store, read_monotonic()));
            while let Some(result) = sync_results.recv().await {
                node.driver
                    .update_node(|state| state.handle_sync_result(result));
            }
        });
        disk.sync_task = Some(task.abort_handle());
    }

    pub fn handle_store_failure(self: &Arc<Self>, error: &io::Error) {
        tracing::error!(%error, directory = %self.decision_directory.display(), "the decision store failed; not voting");
        metrics::counter!(DISK_ERRORS_METRIC).increment(1);
        let failed = DecisionDisk {
            error: Some(error.to_string()),
            failure_count: self.disk.lock().failure_count.saturating_add(1),
            ..DecisionDisk::default()
        };
        if let Some(task) = std::mem::replace(&mut *self.disk.lock(), failed).sync_task {
            task.abort();
        }
        self.open_store(REOPEN_DELAY);
    }
}

pub const DISK_ERRORS_METRIC: &str = "nilhaven_acceptor_disk_errors_total";
