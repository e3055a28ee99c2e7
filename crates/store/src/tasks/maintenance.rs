//! The periodic work of a running replica.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::Instant;

use crate::replication::node::Node;
use crate::replication::recovery::admission::finish_joint_change;
use crate::replication::replica::Replica;
use crate::replication::write_copies::CATCH_UP_RETENTION_FACTOR;
use crate::tasks::compaction::request_due_compaction;
use crate::tasks::timekeeping::{discard_uncertain_shards, log_clock};

const LEADER_INTERVAL: Duration = Duration::from_secs(1);
const FOLLOWER_INTERVAL: Duration = Duration::from_secs(4);
/// Memtables are sized for imports, and would take hours to fill at a normal report rate. Flushing
/// them this often keeps a node's memory level (journal/measurements/member-memory.md).
const FLUSH_INTERVAL: Duration = Duration::from_secs(120);

/// Every step is retried on the next pass, so errors and timeouts are ignored.
pub(crate) async fn run_maintenance(node: &Node, replica: &Replica) {
    // A random phase keeps the nodes that start together from flushing together.
    let mut flush_at = Instant::now() + FLUSH_INTERVAL.mul_f64(rand::random());
    let mut erasure_seen_at = None;
    let mut server_metrics = replica.raft.server_metrics();
    loop {
        (replica.open_snapshots).close_idle_snapshots(&replica.get_membership());
        publish_metrics(node);
        let pass = async {
            purge_log(node, replica).await;
            if flush_at <= Instant::now() {
                flush_at = Instant::now() + FLUSH_INTERVAL;
                let _ = replica.storage.flush_memtables().await;
            }
            request_due_compaction(node, replica, &mut erasure_seen_at).await;
            if replica.raft.is_leader() {
                let _ = finish_joint_change(replica).await;
                log_clock(node, replica).await;
                discard_uncertain_shards(node, replica).await;
            }
        };
        let _ = tokio::time::timeout(node.get_request_timeout(), pass).await;
        let is_following = replica.is_voter() && !replica.raft.is_leader();
        if is_following {
            // A new leader continues expiry at once.
            let election = async {
                while !replica.raft.is_leader() {
                    if server_metrics.changed().await.is_err() {
                        std::future::pending().await
                    }
                }
            };
            let _ = tokio::time::timeout(FOLLOWER_INTERVAL, election).await;
        } else {
            tokio::time::sleep(LEADER_INTERVAL).await;
        }
    }
}

pub(crate) fn has_connected_learner(node: &Node, replica: &Replica) -> bool {
    let connected = node.links.list_connected_peers();
    (replica.get_membership().non_write_voter_ids())
        .any(|learner| connected.contains(&learner.get_node()))
}

async fn purge_log(node: &Node, replica: &Replica) {
    let kept_bytes = node.options.retained_log_bytes;
    let max_bytes = if has_connected_learner(node, replica) {
        kept_bytes.saturating_mul(CATCH_UP_RETENTION_FACTOR)
    } else {
        kept_bytes.saturating_add(kept_bytes / 4)
    };
    let Some(purge_index) = replica.storage.log.find_purge_index(max_bytes, kept_bytes) else {
        return;
    };
    purge_log_through(replica, purge_index).await;
}

/// Asks Raft to purge the applied entries up to and including `purge_index`.
pub(crate) async fn purge_log_through(replica: &Replica, purge_index: u64) {
    let applied = replica.raft.metrics().borrow_watched().last_applied;
    // Raft purges only up to its latest snapshot, and building one syncs the state.
    if replica.raft.trigger().snapshot().await.is_ok()
        && replica
            .raft
            .wait(None)
            .metrics(|metrics| metrics.snapshot >= applied, "snapshot")
            .await
            .is_ok()
    {
        let _ = replica.raft.trigger().purge_log(purge_index).await;
    }
}

fn publish_metrics(node: &Node) {
    let status = node.get_status();
    metrics::gauge!("nilhaven_store_ready").set(u8::from(status.is_ready));
    metrics::gauge!("nilhaven_store_leader").set(u8::from(status.leader == Some(node.number)));
    metrics::gauge!("nilhaven_store_connected_peers").set(status.connected_peers.len() as f64);
    metrics::gauge!("nilhaven_store_live_reports").set(status.live_report_count as f64);
    metrics::gauge!("nilhaven_scoring_unscored_identifiers").set(status.unscored_count as f64);
    metrics::gauge!("nilhaven_store_time_known").set(u8::from(node.get_unix_time_ms().is_some()));
    metrics::gauge!("nilhaven_store_tokens").set(status.token_count as f64);
    metrics::gauge!("nilhaven_store_index_bytes").set(status.index_memory_bytes as f64);
}
