//! Rewrites a node's files, without erased content or under a new storage key.
//!
//! A `Compact` entry in the log requests it, so a node that is down or rebuilt compacts when it
//! returns. The leader writes that entry by itself `compaction_delay_ms` after an erasure.

use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::Instant;

use crate::engine::executor::Failure;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::replication::write_copies::list_copies;
use crate::state::operations::{Operation, Types};
use crate::storage::machine::AppliedState;
use crate::tasks::maintenance::{has_connected_learner, purge_log_through};
use crate::types::runtime::spawn_blocking;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// A follower that lacks the request for longer than this receives a snapshot instead of the log.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest wait for a learner. A purge of the log would make its transfer start over.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(3600);
const PURGE_TIMEOUT: Duration = Duration::from_secs(60);

/// As leader, requests a compaction once either clock says that it is due. The wall clock survives
/// restarts, and `erasure_seen_at`, this run's first sight of the erasure, survives clock jumps.
pub(crate) async fn request_due_compaction(
    node: &Node,
    replica: &Replica,
    erasure_seen_at: &mut Option<(u64, Instant)>,
) {
    let erasure = *replica.storage.machine.get_current().state.erasure.lock();
    let Some(pending_since_ms) = erasure.pending_since_ms else {
        return;
    };
    erasure_seen_at.take_if(|(requested_index, _)| *requested_index != erasure.requested_index);
    let (_, seen_at) = erasure_seen_at.get_or_insert((erasure.requested_index, Instant::now()));
    let wall_age_ms = node
        .get_unix_time_ms()
        .map_or(0, |now_ms| now_ms.abs_diff(pending_since_ms));
    let age_ms = wall_age_ms.max(seen_at.elapsed().as_millis() as u64);
    if age_ms >= node.options.compaction_delay_ms && replica.raft.is_leader() && node.has_lease() {
        // After a failure, the next maintenance pass tries again.
        let _ = replica.commit_operation(node, Operation::Compact).await;
    }
}

pub(crate) async fn run_compactions(node: &Node, replica: &Replica) {
    let failures = metrics::counter!("nilhaven_store_compaction_failures_total");
    let current_key = node.directory.keys.get_current_id();
    loop {
        // A transfer that began before a rotation installs a state under the former key.
        if replica.storage.find_storage_key(current_key) != current_key {
            match replica.storage.reencrypt_databases().await {
                Ok(()) => {
                    *node.storage_error.write() = None;
                    tracing::info!(%current_key, "the store's files use the current storage key")
                }
                Err(error) if Failure::from_error(&error) == Failure::Corrupt => {
                    return replica.storage.disk.record_failure(&error);
                }
                Err(error) => {
                    failures.increment(1);
                    node.record_storage_error(
                        "encrypt its files under the current storage key",
                        &error,
                    );
                    tracing::error!(%error, "cannot encrypt the store's files under the current storage key; will retry");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
            continue;
        }
        let has_work = |current: &AppliedState| {
            current.state.is_compaction_requested()
                || current.state.get_storage_key() != current_key
        };
        let state = replica.storage.machine.wait_for_state(has_work).await;
        if !state.is_compaction_requested() {
            continue;
        }
        drop(state);
        // Until then the quarantine and the log may be the only copy of something.
        if !node.is_up_to_date() {
            tokio::time::sleep(READY_POLL_INTERVAL).await;
            continue;
        }
        let started_at = Instant::now();
        match compact_files(node, replica).await {
            Ok(log_index) => {
                *node.storage_error.write() = None;
                let duration_ms = started_at.elapsed().as_millis();
                tracing::info!(
                    log_index,
                    duration_ms,
                    "removed erased content from the store's files"
                );
            }
            Err(error) if Failure::from_error(&error) == Failure::Corrupt => {
                return replica.storage.disk.record_failure(&error);
            }
            Err(error) => {
                failures.increment(1);
                node.record_storage_error("compact its files", &error);
                tracing::error!(%error, "cannot remove erased content from the store's files; will retry");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Returns the log index of the request that it completed.
async fn compact_files(node: &Node, replica: &Replica) -> io::Result<u64> {
    let storage = &replica.storage;
    let state = storage.machine.get_current().state;
    let log_index = state.erasure.lock().requested_index;
    storage.rewrite_state(&state, log_index).await?;
    wait_for_followers(node, replica, log_index).await;
    let purge = async {
        let wait = replica.raft.wait(None);
        wait.applied_index_at_least(Some(log_index), "apply")
            .await?;
        purge_log_through(replica, log_index).await;
        wait.metrics(|metrics| metrics.purged.index() >= Some(log_index), "purge")
            .await
    };
    tokio::time::timeout(PURGE_TIMEOUT, purge)
        .await?
        .map_err(io::Error::other)?;
    storage.rewrite_log().await?;
    let directory = node.directory.clone();
    replica.snapshots.discard_transfer(node).await?;
    // The wait for a learner can take an hour, in which the store may have fallen behind.
    while !list_copies(node, replica).await?.is_empty() || !node.is_up_to_date() {
        tokio::time::sleep(READY_POLL_INTERVAL).await;
    }
    let finish = move || {
        directory.failed_removals.retry_removals()?;
        directory.delete_redundant_quarantines()?;
        state.record_compaction(log_index)
    };
    spawn_blocking(finish).await??;
    Ok(log_index)
}

async fn wait_for_followers(node: &Node, replica: &Replica, log_index: u64) {
    let deadline = Instant::now() + LEARNER_TIMEOUT;
    while has_connected_learner(node, replica) && Instant::now() < deadline {
        tokio::time::sleep(READY_POLL_INTERVAL).await;
    }
    let connected = node.links.list_connected_peers();
    let is_replicated = |metrics: &openraft::RaftMetrics<Types>| {
        metrics
            .replication
            .iter()
            .flatten()
            .all(|(follower, matched)| {
                matched.index() >= Some(log_index) || !connected.contains(&follower.get_node())
            })
    };
    let wait = replica.raft.wait(Some(REPLICATION_TIMEOUT));
    let _ = wait.metrics(is_replicated, "replication").await;
}
