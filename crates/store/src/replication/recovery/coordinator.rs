//! Starts a new generation when the group has lost its quorum of running voters.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use nilhaven_attestation::{AttestationError, RecoveryWait};
use tokio::time::Instant;

use crate::engine::write_monitor::MAX_EXPECTED_WRITE_DURATION;
use crate::replication::lease::LEASE_DURATION;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::operations::Membership;
use crate::storage::Storage;
use crate::types::error::Unavailability;
use crate::types::generation_record::PreparedGeneration;
use crate::types::log_ids::{LogId, RaftId};
use crate::types::recovery_rules;
use crate::types::recovery_rules::{FrozenReport, GenerationPlan, LogReport, NodeReport};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Covers the three syncs of a freeze on a slow disk, and two that precede them.
const STEP_TIMEOUT: Duration = MAX_EXPECTED_WRITE_DURATION.saturating_mul(5);
/// A frozen node starts its next run after this long without a message from a coordinator.
pub(crate) const FREEZE_TIMEOUT: Duration = Duration::from_secs(5);
const FREEZE_EXTENSION_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A leader that has not confirmed its quorum for this long is probably deposed.
const MAX_UNCONFIRMED_LEADER_MS: u64 = 1_500;
/// A group without a leader waits this long for missing nodes, and for an election.
const MISSING_NODE_TIMEOUT_MS: u64 = 3_000;
/// Any participant starts a generation once it could have for this long, times the number of lower nodes.
const TAKEOVER_STEP: Duration = Duration::from_secs(4);

const MAX_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
const LOSS_REMINDER_INTERVAL: Duration = Duration::from_secs(5);

/// Since when one run has found the same participants in each attempt, without being the lowest.
struct Takeover {
    raft_id: RaftId,
    participants: BTreeSet<u8>,
    started_at: Instant,
}

pub(crate) fn create_log_report(
    node: &Node,
    storage: &Storage,
    membership: &Membership,
) -> LogReport {
    let last_log_id = storage.log.get_last_log_id();
    let vote_term = storage.log.get_vote().map(|vote| vote.leader_id.term);
    let term = vote_term.max(last_log_id.map(|log_id| log_id.leader_id.term));
    let generation = recovery_rules::get_generation(term.unwrap_or(0));
    let log_term = last_log_id.map_or(0, |log_id| log_id.leader_id.term);
    LogReport {
        node: node.number,
        generation,
        record: (storage.log.get_generation_record())
            .normalize(generation, recovery_rules::get_generation(log_term)),
        last_log_id,
        voter_sets: membership.get_joint_config().clone(),
        attestation: node.directory.attestor.get_attestation(),
    }
}

/// Fails with `StorageFailure` while the disk is stalled, because the node can then commit nothing.
pub(crate) async fn create_node_report(
    node: &Node,
    replica: &Replica,
) -> Result<NodeReport, Unavailability> {
    if replica.storage.disk.writes.is_write_overdue() {
        return Err(Unavailability::StorageFailure);
    }
    let membership = replica.read_latest_membership().await?;
    let member_nodes = membership.nodes().map(|(raft_id, _)| raft_id.get_node());
    let leaderless_ms = replica.get_leaderless_ms();
    Ok(NodeReport {
        raft_id: replica.raft_id,
        group: node.group.iter().copied().chain(member_nodes).collect(),
        log: create_log_report(node, &replica.storage, &membership),
        is_leader: replica.raft.is_leader() && leaderless_ms < MAX_UNCONFIRMED_LEADER_MS,
        leaderless_ms: leaderless_ms
            .saturating_sub(replica.get_election_sync_delay().as_millis() as u64),
        is_damaged: node.directory.is_damaged(),
        is_empty: replica
            .storage
            .machine
            .inspect_progress(|progress| progress.applied.is_none()),
    })
}

/// Runs on every node, and acts first on the lowest-numbered participant. If two act at once, the later
/// freeze of a node that they share makes the other attempt fail.
pub(crate) async fn run_coordinator(node: &Node) {
    let mut takeover = None;
    loop {
        node.renewal_failures.notified().await;
        let delay = recover_group(node, &mut takeover)
            .await
            .unwrap_or_else(|cause| {
                tracing::debug!(%cause, "cannot check or recover the store group yet");
                RETRY_INTERVAL
            });
        tokio::time::sleep(delay).await;
    }
}

/// Returns the reports of the nodes that reply.
pub(crate) async fn probe_nodes(node: &Node) -> Vec<NodeReport> {
    send_probes(node).await.into_iter().flatten().collect()
}

async fn send_probes(node: &Node) -> Vec<Result<NodeReport, Unavailability>> {
    let peers = node
        .links
        .list_connected_peers()
        .into_iter()
        .chain([node.number]);
    let probes = peers.map(|peer| node.links.call(peer, Request::Probe, PROBE_TIMEOUT));
    join_all(probes).await
}

/// Replaces the local run by a new one, which asks for admission.
async fn restart_run(node: &Node) -> Result<(), Unavailability> {
    let FrozenReport { raft_id, .. } = node
        .links
        .call(node.number, Request::Freeze, STEP_TIMEOUT)
        .await?;
    let founder = RaftId::default();
    let request = Request::Resume { raft_id, founder };
    node.links.call(node.number, request, STEP_TIMEOUT).await
}

fn publish_wait(node: &Node, local: &NodeReport, logs: &[&LogReport]) {
    let collect_bits = |nodes: &BTreeSet<u8>| nodes.iter().map(|node| 1 << node).sum::<u16>();
    let (present, attested) = (
        logs.iter().map(|log| log.node).collect(),
        recovery_rules::list_attested_nodes(logs),
    );
    node.directory
        .attestor
        .set_wait(|incarnation, state| RecoveryWait {
            incarnation,
            missing_nodes: collect_bits(&(&node.group - &present)),
            unattested_nodes: collect_bits(&(&present - &attested)),
            refusal: AttestationError::find_refusal(
                attested.contains(&node.number),
                local.log.last_log_id.is_none(),
                state,
            ),
        });
}

/// Makes one attempt, and returns the time to wait before the next.
async fn recover_group(
    node: &Node,
    takeover: &mut Option<Takeover>,
) -> Result<Duration, Unavailability> {
    let previous_takeover = takeover.take();
    // Read before the probes, so that no report predates the admission.
    let admitted_id = (node.get_replica().ok())
        .filter(|replica| replica.is_voter() || replica.is_admitted.load(Ordering::Relaxed))
        .map(|replica| replica.raft_id);
    let replies = send_probes(node).await;
    let has_stalled_node =
        (replies.iter()).any(|reply| matches!(reply, Err(Unavailability::StorageFailure)));
    let reports = Vec::from_iter(replies.into_iter().flatten());
    let local = reports
        .iter()
        .find(|report| report.log.node == node.number)
        .ok_or(Unavailability::Recovering)?;
    if reports.len() == node.group.len() && node.history.take_founder(local.raft_id) {
        tracing::warn!("the store group is behind; replacing its history by this node's");
        let log_leader = local.log.last_log_id.map(|log_id| log_id.leader_id.node_id);
        if start_generation(node, &node.group, log_leader)
            .await
            .is_err()
        {
            // Another node with a current disk may have made the same attempt.
            return Ok(MAX_REPLACEMENT_DELAY.mul_f64(rand::random()));
        }
        return Ok(RETRY_INTERVAL);
    }
    // A leader of an earlier generation may be deposed, but then a later one soon grants a lease.
    let is_lease_overdue = node.history.get_run_age() > LEASE_DURATION && !node.has_lease();
    let leads_without_local_run = |report: &NodeReport| {
        report.is_leader
            && (is_lease_overdue
                || report.log.get_log_generation() > local.log.get_log_generation())
            && !report
                .log
                .voter_sets
                .iter()
                .any(|voters| voters.contains(&local.raft_id))
    };
    // Any other run still asks for admission.
    if reports.iter().any(leads_without_local_run) && admitted_id == Some(local.raft_id) {
        tracing::info!(
            "the store group has a leader that does not count this run as a voter; joining it again"
        );
        restart_run(node).await?;
        return Ok(RETRY_INTERVAL);
    }
    // A stalled node answers heartbeats, and so can keep a leader that cannot commit.
    let awaits_missing_nodes = !has_stalled_node
        && reports.len() < node.group.len()
        && reports
            .iter()
            .any(|report| report.leaderless_ms < MISSING_NODE_TIMEOUT_MS);
    if awaits_missing_nodes || !recovery_rules::needs_new_generation(&reports) {
        node.directory.attestor.clear_wait();
        return Ok(RETRY_INTERVAL);
    }
    let logs = Vec::from_iter(reports.iter().map(|report| &report.log));
    let Some(participants) = recovery_rules::select_participants(&node.group, &logs) else {
        publish_wait(node, local, &logs);
        return Ok(RETRY_INTERVAL);
    };
    node.directory.attestor.clear_wait();
    if participants.first() != Some(&node.number) {
        // A lower participant may not reach the nodes that this one does.
        let started_at = previous_takeover
            .filter(|previous| {
                previous.raft_id == local.raft_id && previous.participants == participants
            })
            .map_or_else(Instant::now, |previous| previous.started_at);
        let delay = TAKEOVER_STEP * node.group.range(..node.number).count() as u32;
        if !participants.contains(&node.number) || started_at.elapsed() < delay {
            *takeover = Some(Takeover {
                raft_id: local.raft_id,
                participants,
                started_at,
            });
            return Ok(RETRY_INTERVAL);
        }
    }
    if let Some(report) = reports.iter().find(|report| report.group != node.group) {
        tracing::error!(
            peer = report.raft_id.get_node(), peer_group = ?report.group, local_group = ?node.group,
            "cannot recover the store group until every node is configured with the same peers"
        );
        return Ok(LOSS_REMINDER_INTERVAL);
    }
    if participants == node.group && recovery_rules::is_loss_possible(&reports) {
        tracing::error!(
            "too many nodes are empty or have quarantined their data, so reports may be lost; \
             restore their data directories, or delete their DAMAGED files to accept the loss"
        );
        return Ok(LOSS_REMINDER_INTERVAL);
    }
    start_generation(node, &participants, None).await?;
    Ok(RETRY_INTERVAL)
}

/// With `log_leader`, the founder is the highest of the logs whose last entry is from that run.
async fn start_generation(
    node: &Node,
    participants: &BTreeSet<u8>,
    log_leader: Option<RaftId>,
) -> Result<(), Unavailability> {
    let frozen = freeze_nodes(node, participants).await?;
    let mut plan = recovery_rules::plan_generation(&node.group, &frozen)
        .ok_or(Unavailability::InvalidMessage)?;
    if let Some(log_leader) = log_leader {
        let candidates = frozen.iter().filter(|report| {
            (report.log.last_log_id).is_some_and(|log_id| log_id.leader_id.node_id == log_leader)
        });
        plan.founder =
            recovery_rules::select_founder(candidates).ok_or(Unavailability::Recovering)?;
    }
    execute_plan(node, &frozen, plan).await?;
    tracing::info!(
        generation = plan.generation,
        founder = plan.founder.get_node(),
        ?participants,
        "started a new generation of the store group"
    );
    metrics::counter!("nilhaven_store_generations_total").increment(1);
    Ok(())
}

async fn freeze_nodes(
    node: &Node,
    participants: &BTreeSet<u8>,
) -> Result<Vec<FrozenReport>, Unavailability> {
    let freeze = |&peer| node.links.call(peer, Request::Freeze, STEP_TIMEOUT);
    let freezes = try_join_all(participants.iter().map(freeze));
    extend_freezes_during(node, participants.iter().copied(), freezes).await
}

async fn execute_plan(
    node: &Node,
    frozen: &[FrozenReport],
    plan: GenerationPlan,
) -> Result<(), Unavailability> {
    let result = async {
        let prepared = reserve_generation(node, frozen, plan).await?;
        prepare_generation(node, frozen, prepared).await
    };
    let participants = Vec::from_iter(frozen.iter().map(|report| report.log.node));
    let result = extend_freezes_during(node, participants, result).await;
    let founder = result.map_or(RaftId::default(), |()| plan.founder);
    // A node that misses this step ends its freeze after a timeout, and joins like any other.
    let resume = |raft_id: RaftId, timeout| {
        let request = Request::Resume { raft_id, founder };
        node.links.call::<()>(raft_id.get_node(), request, timeout)
    };
    // The founder comes last, because it asks the others for their votes at once.
    let followers = frozen.iter().filter(|report| report.raft_id != founder);
    join_all(followers.map(|report| resume(report.raft_id, PROBE_TIMEOUT))).await;
    result?;
    let _ = resume(founder, FREEZE_TIMEOUT).await;
    Ok(())
}

async fn reserve_generation(
    node: &Node,
    frozen: &[FrozenReport],
    GenerationPlan {
        generation,
        founder,
    }: GenerationPlan,
) -> Result<PreparedGeneration, Unavailability> {
    let reservations = frozen.iter().map(|&FrozenReport { raft_id, .. }| {
        let log_ids = frozen.iter().filter_map(|report| report.log.last_log_id);
        let request = Request::Reserve {
            raft_id,
            generation,
            log_ids: log_ids.filter(|_| raft_id == founder).collect(),
        };
        (node.links).call::<Vec<LogId>>(raft_id.get_node(), request, STEP_TIMEOUT)
    });
    let founder_log_ids = try_join_all(reservations).await?.concat();
    let voters = recovery_rules::select_first_voters(frozen, founder, &founder_log_ids);
    Ok(PreparedGeneration { generation, voters })
}

async fn prepare_generation(
    node: &Node,
    frozen: &[FrozenReport],
    prepared: PreparedGeneration,
) -> Result<(), Unavailability> {
    let preparations = frozen.iter().map(|&FrozenReport { raft_id, .. }| {
        let prepared = prepared.clone();
        let request = Request::Prepare { raft_id, prepared };
        (node.links).call::<()>(raft_id.get_node(), request, STEP_TIMEOUT)
    });
    try_join_all(preparations).await.map(drop)
}

/// Keeps `participants` frozen while `step` waits for the slowest. Any step restarts a frozen node's
/// timeout, including one that it refuses.
async fn extend_freezes_during<T>(
    node: &Node,
    participants: impl IntoIterator<Item = u8>,
    step: impl Future<Output = T>,
) -> T {
    let extend_freeze = |peer| async move {
        loop {
            tokio::time::sleep(FREEZE_EXTENSION_INTERVAL).await;
            let request = Request::Resume {
                raft_id: RaftId::default(),
                founder: RaftId::default(),
            };
            // The refusal comes only with the next step.
            let _ = (node.links)
                .call::<()>(peer, request, FREEZE_EXTENSION_INTERVAL)
                .await;
        }
    };
    let mut step = std::pin::pin!(step);
    tokio::select! {
        result = &mut step => result,
        _ = join_all(participants.into_iter().map(extend_freeze)) => step.await,
    }
}

#[cfg(test)]
mod tests;
