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

/// After this many failures in a row, blocks that stay unreadable count as corrupt, if peers can supply their values.
const MAX_TRANSIENT_FAILURES: u32 = 3;
/// After this many, which take 5 minutes, they also do if all peers are reachable, although those may lack the values.
const MAX_FAILURES_WITHOUT_QUORUM: u32 = 300 / REOPEN_DELAY.as_secs() as u32;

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
        let failure_count = disk.failure_count;
        let task = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let options = DiskOptions {
                skips_unreadable_blocks: can_skip_blocks(
                    failure_count,
                    &node.list_peer_states(),
                    node.position.get_threshold(),
                ),
                ..DiskOptions::default()
            };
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

    /// Returns whether each peer votes, or `None` for one that is unreachable.
    fn list_peer_states(&self) -> Vec<Option<bool>> {
        let (state, now) = (self.driver.lock_node(), read_monotonic());
        (0..self.position.aggregator_count)
            .filter(|&aggregator| aggregator != self.position.aggregator)
            .map(|aggregator| Some(state.get_coordinator().get_peer_health(aggregator, now)?.1))
            .collect()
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

/// Returns whether unreadable blocks count as corrupt. Only a voting quorum is known to hold their values.
/// While a recovery needs the local disk's attestation, skipping gains nothing, and would prevent that attestation.
fn can_skip_blocks(failure_count: u32, peer_states: &[Option<bool>], threshold: usize) -> bool {
    let voting_peers = peer_states.iter().filter(|&&state| state == Some(true));
    (failure_count >= MAX_TRANSIENT_FAILURES && voting_peers.count() >= threshold)
        || (failure_count >= MAX_FAILURES_WITHOUT_QUORUM && !peer_states.contains(&None))
}

pub const DISK_ERRORS_METRIC: &str = "nilhaven_acceptor_disk_errors_total";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_blocks_are_skipped_only_if_peers_can_restore_them() {
        let [voting, recovering] = [true, false].map(Some);
        for (peer_states, threshold, expected_failure_count) in [
            (&[voting, voting, voting, None][..], 3, Some(3)),
            (&[recovering, recovering], 2, Some(150)),
            (&[voting, recovering], 2, Some(150)),
            (&[voting, None], 2, None),
            (&[voting, voting, recovering, None], 3, None),
        ] {
            let failure_count =
                (0..1_000).find(|&count| can_skip_blocks(count, peer_states, threshold));
            assert_eq!(failure_count, expected_failure_count, "{peer_states:?}");
        }
    }

    #[test]
    #[should_panic(expected = "votes that no peer can restore are dropped")]
    fn known_issue_read_errors_at_most_nodes_drop_votes_after_5_minutes() {
        let failure_count = 600 / REOPEN_DELAY.as_secs() as u32;
        assert!(
            !can_skip_blocks(failure_count, &[Some(true), Some(false)], 2),
            "votes that no peer can restore are dropped"
        );
    }
}
