//! Moves leadership from a node that cannot do a leader's work to one that can.
//!
//! A leader hands over only to a voter whose [`Fitness`] is strictly higher, so leadership cannot
//! cycle, and stays where it is when every node has the same fault.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};

use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::RaftId;
use crate::replica::Replica;
use crate::store::Store;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A successor must be fitter in this many checks in a row, because a fault that all nodes share
/// begins and ends at slightly different times for each. A stalled disk needs only one.
const REQUIRED_CHECK_COUNT: u32 = 4;
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether the node reaches a majority of the relays, fast enough to publish.
pub type RelayCheck = Arc<dyn Fn() -> bool + Send + Sync>;

/// What a node could do as leader. The fields are in descending order of importance, which the
/// derived order follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fitness {
    pub has_working_disk: bool,
    /// Without this, no write is acknowledged.
    pub can_publish: bool,
    /// Without this, no report expires.
    pub knows_time: bool,
    /// False if the member uses a scoring service and the node has none, so it requests no sweep.
    pub can_sweep: bool,
}

impl Fitness {
    const FULL: Self = Self {
        has_working_disk: true,
        can_publish: true,
        knows_time: true,
        can_sweep: true,
    };

    fn measure(node: &Node, replica: &Replica) -> Self {
        let machine = &replica.storage.machine;
        Self {
            has_working_disk: !replica.storage.disk.writes.is_stalled(),
            can_publish: node.can_give_levels() && node.has_relay_majority(),
            knows_time: node.get_unix_time_ms().is_some(),
            can_sweep: node.scoring_service.is_some()
                || !machine.inspect_progress(|progress| progress.uses_service()),
        }
    }

    /// Returns what the node tells its leader, which is never higher than what it would measure as leader.
    pub(crate) fn measure_as_successor(node: &Node, replica: &Replica) -> Self {
        if replica.storage.disk.writes.is_slow() || !replica.is_voter() {
            return Self::default();
        }
        Self::measure(node, replica)
    }
}

impl Store {
    /// Sets the test of whether this node could store a minimum. Until then, that is assumed.
    pub fn set_relay_check(&self, check: RelayCheck) {
        *self.inner.node.relay_check.write() = check;
    }
}

/// It has a task of its own, because the other periodic work waits for the disk.
pub(crate) async fn run_fitness_checks(node: &Node, replica: &Replica) {
    let mut server_metrics = replica.raft.server_metrics();
    let mut failed_check_count = 0;
    loop {
        while !replica.raft.is_leader() {
            failed_check_count = 0;
            if server_metrics.changed().await.is_err() {
                return;
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some((successor, fitness)) = find_fitter_voter(node, replica).await else {
            failed_check_count = 0;
            continue;
        };
        failed_check_count += 1;
        if failed_check_count >= REQUIRED_CHECK_COUNT || !fitness.has_working_disk {
            failed_check_count = 0;
            tracing::warn!(
                successor = successor.get_node(),
                ?fitness,
                "this node cannot do all of a leader's work, and hands over to one that can do more"
            );
            transfer_leadership(replica, successor).await;
        }
    }
}

/// Returns the fittest voter and this node's fitness, if that is lower.
async fn find_fitter_voter(node: &Node, replica: &Replica) -> Option<(RaftId, Fitness)> {
    if Fitness::measure(node, replica) == Fitness::FULL {
        return None;
    }
    let polls = list_successors(node, replica)
        .into_iter()
        .map(|voter| async move {
            if !node.links.has_protocol_4(voter.get_node()) {
                // An earlier release is preferred only to a leader whose disk has stalled.
                let assumed = Fitness {
                    has_working_disk: true,
                    ..Fitness::default()
                };
                return Some((assumed, voter));
            }
            let call = (node.links).call(voter.get_node(), Request::Fitness, CHECK_INTERVAL);
            Some((call.await.ok()?, voter))
        });
    let replies = join_all(polls).await.into_iter().flatten();
    let (best_fitness, successor) = replies.max_by_key(|&(fitness, _)| fitness)?;
    let fitness = Fitness::measure(node, replica);
    (best_fitness > fitness).then_some((successor, fitness))
}

/// If this node leads, returns the connected voters in ascending order of their replicated logs.
fn list_successors(node: &Node, replica: &Replica) -> Vec<RaftId> {
    let connected = node.links.list_connected_peers();
    let metrics = replica.raft.metrics();
    let metrics = metrics.borrow_watched();
    let Some(matched) = &metrics.replication else {
        return Vec::new();
    };
    let voters = metrics.membership_config.voter_ids();
    let mut voters = Vec::from_iter(voters.filter(|voter| connected.contains(&voter.get_node())));
    voters.sort_by_key(|voter| matched.get(voter));
    voters
}

/// If this node leads, passes leadership to the most up-to-date connected voter.
pub(crate) async fn hand_over_leadership(node: &Node, replica: &Replica) {
    if let Some(&successor) = list_successors(node, replica).last() {
        transfer_leadership(replica, successor).await;
    }
}

async fn transfer_leadership(replica: &Replica, successor: RaftId) {
    let raft = &replica.raft;
    if raft.trigger().transfer_leader(successor).await.is_ok() {
        let wait = raft.wait(Some(HANDOVER_TIMEOUT));
        let _ = wait.current_leader(successor, "handover").await;
    }
}

#[cfg(test)]
#[allow(dead_code)]
#[path = "../tests/group/harness.rs"]
mod harness;

#[cfg(test)]
mod tests {
    use super::harness::{Group, create_reports, save_with_retries, wait_until};

    #[tokio::test]
    async fn leader_with_a_stalled_disk_hands_over() {
        let group = Group::start(5).await;
        let leader = group.find_leader().await;
        let follower = group.get_store((leader + 1) % 5);
        let generation = follower.get_status().generation;
        let replica = group.get_store(leader).inner.node.get_replica().unwrap();
        let state = replica.storage.machine.get_current().state;
        drop(replica);
        // Every transaction waits for this lock, as it would for a stalled write.
        let (stalled, is_stalled) = tokio::sync::oneshot::channel();
        let (_stall_guard, stall_end) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || state.read_shards(|_, _| (stalled.send(()), stall_end.recv())));
        is_stalled.await.unwrap();

        save_with_retries(follower, create_reports(0..1)).await;
        let status = follower.get_status();
        assert_ne!(status.leader, Some(leader as u8));
        assert_eq!(status.generation, generation);
    }

    #[tokio::test]
    async fn restarted_node_rejoins_while_a_follower_has_a_stalled_disk() {
        let mut group = Group::start(3).await;
        let leader = group.find_leader().await;
        let (restarted_node, stalled_node) = ((leader + 1) % 3, (leader + 2) % 3);
        save_with_retries(group.get_store(leader), create_reports(0..1)).await;
        let replica = group.get_store(stalled_node).inner.node.get_replica();
        let stall_lock = replica.unwrap().storage.disk.log_stall_lock.clone();
        let stall_guard = stall_lock.lock().await;

        group.kill_node(restarted_node);
        group.start_node(restarted_node);
        wait_until("both nodes with working disks are ready", || {
            group.get_store(leader).is_ready() && group.get_store(restarted_node).is_ready()
        })
        .await;

        drop(stall_guard);
        save_with_retries(group.get_store(leader), create_reports(1..2)).await;
        group.wait_for_report_count(0, 1).await;
        group.wait_for_report_count(1, 1).await;
    }
}
