//! Starts a new generation when the group has lost its quorum of running voters.

use std::time::Duration;

use futures::future::{join_all, try_join_all};

use super::rules::{self, FrozenReport, NodeReport};
use crate::error::Unavailability;
use crate::network::messages::Request;
use crate::node::Node;
use crate::replica::Replica;

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Covers a sync on a slow disk.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A leader that has not confirmed its quorum for this long is probably deposed.
const MAX_UNCONFIRMED_LEADER_MS: u64 = 1_500;

const LOSS_REMINDER_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn create_node_report(
    node: &Node,
    replica: &Replica,
) -> Result<NodeReport, Unavailability> {
    let membership = replica.read_latest_membership().await?;
    let member_nodes = membership.nodes().map(|(raft_id, _)| raft_id.get_node());
    let leaderless_ms = replica.get_leaderless_ms();
    Ok(NodeReport {
        raft_id: replica.raft_id,
        group: node.group.iter().copied().chain(member_nodes).collect(),
        voter_sets: membership.get_joint_config().clone(),
        is_leader: replica.raft.is_leader() && leaderless_ms < MAX_UNCONFIRMED_LEADER_MS,
        leaderless_ms,
        is_damaged: node.directory.is_damaged(),
        is_empty: replica
            .storage
            .machine
            .inspect_progress(|progress| progress.applied.is_none()),
    })
}

/// Runs on the lowest-numbered node only. A new generation needs every node, so that is no
/// additional point of failure.
pub(crate) async fn run_coordinator(node: &Node) {
    loop {
        node.renewal_failures.notified().await;
        let delay = recover_group(node).await.unwrap_or_else(|cause| {
            tracing::debug!(%cause, "cannot check or recover the store group yet");
            RETRY_INTERVAL
        });
        tokio::time::sleep(delay).await;
    }
}

/// Makes one attempt, and returns the time to wait before the next.
async fn recover_group(node: &Node) -> Result<Duration, Unavailability> {
    if node.links.list_connected_peers().len() + 1 < node.group.len() {
        return Err(Unavailability::Disconnected);
    }
    let probes = node.group.iter().map(|&peer| {
        node.links
            .call::<NodeReport>(peer, Request::Probe, PROBE_TIMEOUT)
    });
    let reports = try_join_all(probes).await?;
    if !rules::needs_new_generation(&reports) {
        return Ok(RETRY_INTERVAL);
    }
    if let Some(report) = reports.iter().find(|report| report.group != node.group) {
        tracing::error!(
            peer = report.raft_id.get_node(), peer_group = ?report.group, local_group = ?node.group,
            "cannot recover the store group until every node is configured with the same peers"
        );
        return Ok(LOSS_REMINDER_INTERVAL);
    }
    if rules::is_loss_possible(&reports) {
        tracing::error!(
            "too many nodes are empty or have quarantined their data, so reports may be lost; \
             restore their data directories, or delete their DAMAGED files to accept the loss"
        );
        return Ok(LOSS_REMINDER_INTERVAL);
    }

    let freezes = node.group.iter().map(|&peer| {
        node.links
            .call::<FrozenReport>(peer, Request::Freeze, STEP_TIMEOUT)
    });
    let frozen = try_join_all(freezes).await?;
    let plan =
        rules::plan_generation(&node.group, &frozen).ok_or(Unavailability::InvalidMessage)?;
    try_join_all(frozen.iter().map(|&FrozenReport { raft_id, .. }| {
        node.links.call::<()>(
            raft_id.get_node(),
            Request::Prepare {
                raft_id,
                generation: plan.generation,
            },
            STEP_TIMEOUT,
        )
    }))
    .await?;
    // A node that misses this step ends its freeze after a timeout, and joins like any other.
    join_all(frozen.iter().map(|&FrozenReport { raft_id, .. }| {
        node.links.call::<()>(
            raft_id.get_node(),
            Request::Resume {
                raft_id,
                founder: plan.founder,
            },
            STEP_TIMEOUT,
        )
    }))
    .await;
    tracing::info!(
        generation = plan.generation,
        founder = plan.founder.get_node(),
        "started a new generation of the store group"
    );
    metrics::counter!("nilhaven_store_generations_total").increment(1);
    Ok(RETRY_INTERVAL)
}
