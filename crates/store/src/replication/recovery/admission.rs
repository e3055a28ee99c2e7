//! Makes a new run a voter in place of the previous run on its machine.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use openraft::{ChangeMembers, EmptyNode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::coordinator::PROBE_TIMEOUT;
use super::history::{handle_refusal, is_log_tail_expendable, read_identity};
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::operations::Membership;
use crate::storage::quarantine::Divergence;
use crate::types::codec::create_corruption_error;
use crate::types::error::{HistoryError, Unavailability};
use crate::types::log_ids::{LogId, RaftId};
use crate::types::recovery_rules;
use crate::types::recovery_rules::NodeReport;

const JOIN_TIMEOUT: Duration = Duration::from_secs(3);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const LEADERLESS_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A refused node asks again well within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JoinOutcome {
    /// The node is a learner, and should ask again.
    CatchingUp,
    Voter,
    /// The node has applied an entry that is not in the group's history.
    Diverged,
    /// The group is behind, and would overwrite the node's log.
    LeaderBehind,
}

/// When a leader last responded [`JoinOutcome::LeaderBehind`] to each node.
#[derive(Default)]
pub(crate) struct RefusedNodes(Mutex<BTreeMap<u8, Instant>>);

impl RefusedNodes {
    /// Fails if the other nodes are too few for an acknowledgement.
    pub(crate) fn check_copy_count(&self, node: &Node) -> Result<(), Unavailability> {
        let mut refusals = self.0.lock();
        refusals.retain(|_, refused_at| refused_at.elapsed() < REFUSAL_LIFETIME);
        let spare_count =
            node.group.len() - recovery_rules::get_required_copy_count(node.group.len());
        match refusals.keys().nth(spare_count) {
            Some(&node) => Err(Unavailability::MismatchedDisk { node }),
            None => Ok(()),
        }
    }
}

/// Asks the leader for admission until this run is a voter.
pub(crate) async fn join_group(node: &Node, replica: &Replica) {
    while !replica.is_voter() {
        let delay = match request_admission(node, replica).await {
            Ok(JoinOutcome::Diverged) => {
                // The failure is recorded, and ends this run.
                let _ = discard_diverged_state(node, replica).await;
                return;
            }
            Ok(JoinOutcome::LeaderBehind) => {
                let _ = handle_refusal(node, replica).await;
                LEADERLESS_RETRY_INTERVAL
            }
            Ok(JoinOutcome::CatchingUp | JoinOutcome::Voter) => RETRY_INTERVAL,
            Err(_) => {
                // A leader that cannot commit may still renew this node's lease.
                node.renewal_failures.notify_one();
                LEADERLESS_RETRY_INTERVAL
            }
        };
        tokio::time::sleep(delay).await;
    }
    tracing::info!(raft_id = %replica.raft_id, "the store is a voter");
    // The node has caught up without the transfer, if there is one.
    let _ = replica.snapshots.discard_transfer(node).await;
    let (directory, raft_id) = (node.directory.clone(), replica.raft_id);
    // A failure is recorded, and ends this run.
    let result = replica
        .storage
        .disk
        .run(move || {
            directory.attestor.record_admission(raft_id)?;
            directory.clear_damage()
        })
        .await;
    replica.is_admitted.store(result.is_ok(), Ordering::Relaxed);
}

/// Fails the storage as corrupt, so that the supervisor moves it to quarantine.
async fn discard_diverged_state(node: &Node, replica: &Replica) -> io::Result<()> {
    let divergence = if !replica.storage.has_content().await? {
        Divergence::Empty
    } else if node.history.was_behind() {
        Divergence::Behind(read_identity(replica).await?)
    } else {
        Divergence::Unknown
    };
    let directory = node.directory.clone();
    let discard = move || {
        directory.record_divergence(divergence)?;
        Err(create_corruption_error(
            "the applied state is not part of the group's history",
        ))
    };
    replica.storage.disk.run(discard).await
}

async fn request_admission(node: &Node, replica: &Replica) -> Result<JoinOutcome, Unavailability> {
    let probes = node.group.iter().map(|&peer| {
        let probe = node
            .links
            .call::<NodeReport>(peer, Request::Probe, PROBE_TIMEOUT);
        Box::pin(probe.map(move |report| {
            report?
                .is_leader
                .then_some(peer)
                .ok_or(Unavailability::NoLeader)
        }))
    });
    let (leader, _) = select_ok(probes).await?;
    let applied = replica
        .storage
        .machine
        .inspect_progress(|progress| progress.applied);
    node.links
        .call(
            leader,
            Request::Join {
                raft_id: replica.raft_id,
                applied,
            },
            JOIN_TIMEOUT,
        )
        .await
}

/// The leader's side. It keeps no state between requests, so a new leader continues where the
/// previous one stopped.
pub(crate) async fn admit_node(
    node: &Node,
    replica: &Replica,
    raft_id: RaftId,
    applied: Option<LogId>,
) -> Result<JoinOutcome, Unavailability> {
    let admit = async {
        if replica.get_membership().get_node(&raft_id).is_none() {
            // The read index proves that this leader's history is the group's current one.
            replica.get_read_index_as_leader(true).await?;
            if let Some(refusal) = find_refusal(node, replica, raft_id, applied).await? {
                if refusal == JoinOutcome::LeaderBehind {
                    (replica.refused_nodes.0.lock()).insert(raft_id.get_node(), Instant::now());
                }
                return Ok(refusal);
            }
            (replica.refused_nodes.0.lock()).remove(&raft_id.get_node());
            change_membership(replica, |membership| {
                let predecessors = membership
                    .non_write_voter_ids()
                    .filter(|learner| learner.get_node() == raft_id.get_node())
                    .collect();
                let learner = BTreeMap::from([(raft_id, EmptyNode {})]);
                ChangeMembers::Batch(vec![
                    ChangeMembers::RemoveNodes(predecessors),
                    ChangeMembers::AddNodes(learner),
                ])
            })
            .await?;
        }
        if !wait_for_catch_up(replica, raft_id).await {
            return Ok(JoinOutcome::CatchingUp);
        }
        if !replica
            .get_membership()
            .get_joint_config()
            .iter()
            .all(|voters| voters.contains(&raft_id))
        {
            change_membership(replica, |membership| {
                ChangeMembers::ReplaceAllVoters(recovery_rules::replace_voter(
                    &get_target_voters(membership),
                    raft_id,
                ))
            })
            .await?;
        }
        Ok(JoinOutcome::Voter)
    };
    tokio::time::timeout(JOIN_TIMEOUT, admit)
        .await
        .map_err(|_| Unavailability::Timeout)?
}

/// Until its history is verified, a group takes only nodes that lose no applied entry and no
/// witness by joining it.
async fn find_refusal(
    node: &Node,
    replica: &Replica,
    raft_id: RaftId,
    applied: Option<LogId>,
) -> Result<Option<JoinOutcome>, Unavailability> {
    let Err(error) = node.history.get_result() else {
        return Ok((!is_compatible(replica, applied).await?).then_some(JoinOutcome::Diverged));
    };
    let probe = (node.links).call::<NodeReport>(raft_id.get_node(), Request::Probe, PROBE_TIMEOUT);
    let last_log_id = probe.await?.log.last_log_id.max(applied);
    match (is_compatible(replica, last_log_id).await?, error) {
        (true, _) => Ok(None),
        // A leader of this group that failed has entries that the group never committed.
        (false, HistoryError::Behind)
            if is_compatible(replica, applied).await?
                && is_log_tail_expendable(node, replica, last_log_id).await? =>
        {
            Ok(None)
        }
        (false, HistoryError::Behind) => Ok(Some(JoinOutcome::LeaderBehind)),
        (false, _) => Err(Unavailability::Recovering),
    }
}

async fn is_compatible(replica: &Replica, applied: Option<LogId>) -> Result<bool, Unavailability> {
    match applied {
        Some(applied) => replica.has_applied_entry(applied).await,
        None => Ok(true),
    }
}

async fn wait_for_catch_up(replica: &Replica, raft_id: RaftId) -> bool {
    let target = replica
        .storage
        .machine
        .inspect_progress(|progress| progress.applied);
    let has_caught_up = |metrics: &openraft::RaftMetrics<_>| {
        metrics
            .replication
            .as_ref()
            .and_then(|replication| replication.get(&raft_id))
            .is_some_and(|matched| *matched >= target)
    };
    replica
        .raft
        .wait(Some(CATCH_UP_TIMEOUT))
        .metrics(has_caught_up, "catch-up")
        .await
        .is_ok()
}

/// Completes a joint change that a previous leader left unfinished.
pub(crate) async fn finish_joint_change(replica: &Replica) -> Result<(), Unavailability> {
    if replica.membership_lock.try_lock().is_err()
        || replica.get_membership().get_joint_config().len() < 2
    {
        return Ok(());
    }
    change_membership(replica, |membership| {
        ChangeMembers::ReplaceAllVoters(get_target_voters(membership))
    })
    .await
}

fn get_target_voters(membership: &Membership) -> BTreeSet<RaftId> {
    membership
        .get_joint_config()
        .last()
        .cloned()
        .unwrap_or_default()
}

async fn change_membership(
    replica: &Replica,
    create_change: impl FnOnce(&Membership) -> ChangeMembers<RaftId, EmptyNode>,
) -> Result<(), Unavailability> {
    let _exclusive = replica.membership_lock.lock().await;
    let membership = replica.read_latest_membership().await?;
    replica
        .raft
        .change_membership(create_change(&membership), false)
        .await
        .map(drop)
        .map_err(|error| {
            tracing::debug!(%error, "membership change failed");
            Unavailability::NoLeader
        })
}
