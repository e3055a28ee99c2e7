//! Moves leadership from a node that cannot do a leader's work to one that can.
//!
//! A leader hands over only to a voter whose [`Fitness`] is strictly higher, so leadership cannot
//! cycle, and stays where it is when every node has the same fault.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};
use serde::{Deserialize, Serialize};

use crate::engine::write_monitor::{MAX_EXPECTED_WRITE_DURATION, WriteMonitor};
use crate::replication::link_report::LinkReport;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::{HEARTBEAT_INTERVAL_MS, MAX_QUORUM_ROUND_TRIP_MS, Replica};
use crate::state::operations::Types;
use crate::types::log_ids::{LogId, RaftId};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A successor must be fitter in this many checks in a row, because a fault that all nodes share
/// begins and ends at slightly different times for each. A stalled disk needs only one.
const REQUIRED_CHECK_COUNT: u32 = 4;
/// A successor may lag by this many checks, which it can make up within [`REPLICATION_TIMEOUT`].
const MAX_LAG_CHECK_COUNT: usize = 4;
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// A successor's sync in progress and its next one, each within 1 s.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);
/// While most disks are slow, an election outlasts the leases, and no successor commits faster. A
/// leader's disk then counts as working until a write has taken this long.
const SLOW_MAJORITY_STALL_DURATION: Duration = Duration::from_secs(8);
/// A leader measures its links once its last acknowledged heartbeat is older than this.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS + 20);

/// What a node could do as leader. The fields are in descending order of importance, which the
/// derived order follows. Those that are not sent derive from a [`LinkReport`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fitness {
    pub has_working_disk: bool,
    /// Without this, no write is acknowledged.
    pub can_publish: bool,
    /// Without this, no report expires.
    pub knows_time: bool,
    /// False if the member uses a scoring service and the node has none, so it requests no sweep.
    pub can_sweep: bool,
    /// Without this, Raft refuses writes for a part of each heartbeat interval.
    #[serde(skip)]
    pub has_fast_quorum: bool,
}

impl Fitness {
    const FULL: Self = Self {
        has_working_disk: true,
        can_publish: true,
        knows_time: true,
        can_sweep: true,
        has_fast_quorum: true,
    };

    fn measure(node: &Node, replica: &Replica) -> Self {
        let machine = &replica.storage.machine;
        let acknowledged_at = replica.raft.metrics().borrow_watched().last_quorum_acked;
        Self {
            has_working_disk: !replica.storage.disk.writes.is_stalled(),
            can_publish: node.can_give_levels() && node.has_relay_majority(),
            knows_time: node.get_unix_time_ms().is_some(),
            can_sweep: node.scoring_service.is_some()
                || !machine.inspect_progress(|progress| progress.uses_service()),
            has_fast_quorum: acknowledged_at
                .is_some_and(|time| time.elapsed() <= MAX_HEARTBEAT_AGE),
        }
    }

    fn with_links(self, links: LinkReport, max_round_trip_ms: u64) -> Self {
        Self {
            has_fast_quorum: links.quorum_round_trip_ms <= max_round_trip_ms,
            ..self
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

/// It has a task of its own, because the other periodic work waits for the disk.
pub(crate) async fn run_fitness_checks(node: &Node, replica: &Replica) {
    let mut server_metrics = replica.raft.server_metrics();
    let mut failed_check_count = 0;
    let mut applied_log_ids = VecDeque::new();
    loop {
        while !replica.raft.is_leader() {
            applied_log_ids.clear();
            failed_check_count = 0;
            if server_metrics.changed().await.is_err() {
                return;
            }
        }
        if applied_log_ids.len() == MAX_LAG_CHECK_COUNT {
            applied_log_ids.pop_front();
        }
        applied_log_ids.push_back(replica.raft.metrics().borrow_watched().last_applied);
        tokio::time::sleep(CHECK_INTERVAL).await;
        // A leader with a stalled disk does not wait for its successor to catch up.
        let min_log_id = match replica.storage.disk.writes.is_slow() {
            true => applied_log_ids[applied_log_ids.len() - 1],
            false => applied_log_ids[0],
        };
        let Some((successor, fitness)) = find_fitter_voter(node, replica, min_log_id).await else {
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
            replica.is_handing_over.store(true, Ordering::Relaxed);
            // A leader with a stalled disk may never replicate its last entry.
            if fitness.has_working_disk && wait_for_replication(replica, successor).await {
                replica.leadership_transfers.notify_one();
            }
            transfer_leadership(replica, successor).await;
            replica.is_handing_over.store(false, Ordering::Relaxed);
        }
    }
}

/// Returns the fittest voter that has `min_log_id`, and this node's fitness, if that is lower. A voter
/// that lags would refuse the handover, and each attempt would cost an election.
async fn find_fitter_voter(
    node: &Node,
    replica: &Replica,
    min_log_id: Option<LogId>,
) -> Option<(RaftId, Fitness)> {
    if Fitness::measure(node, replica) == Fitness::FULL {
        return None;
    }
    let links = LinkReport::measure(node).await;
    let polls =
        list_successors(node, replica, None)
            .into_iter()
            .map(|voter| async move {
                Some((fetch_fitness(node, voter.get_node(), links).await?, voter))
            });
    let replies = Vec::from_iter(join_all(polls).await.into_iter().flatten());
    let writes = &replica.storage.disk.writes;
    let fast_disk_count = usize::from(!writes.is_slow())
        + (replies
            .iter()
            .filter(|(fitness, _)| fitness.has_working_disk))
        .count();
    let mut fitness = Fitness::measure(node, replica).with_links(links, MAX_QUORUM_ROUND_TRIP_MS);
    fitness.has_working_disk = !is_leader_disk_stalled(writes, node.group.len(), fast_disk_count);
    let successors = list_successors(node, replica, min_log_id);
    let candidates = (replies.into_iter()).filter(|(_, voter)| successors.contains(voter));
    let (best_fitness, successor) = candidates.max_by_key(|&(fitness, _)| fitness)?;
    (best_fitness.has_working_disk && best_fitness > fitness).then_some((successor, fitness))
}

fn is_leader_disk_stalled(
    writes: &WriteMonitor,
    group_size: usize,
    fast_disk_count: usize,
) -> bool {
    writes.has_write_older_than(match fast_disk_count * 2 > group_size {
        // A handover from a slow disk speeds up no save, and those that need its node wait for the election's syncs.
        true => MAX_EXPECTED_WRITE_DURATION,
        false => SLOW_MAJORITY_STALL_DURATION,
    })
}

/// A `peer` that cannot report its links is assumed to have the same as the leader.
async fn fetch_fitness(node: &Node, peer: u8, leader_links: LinkReport) -> Option<Fitness> {
    let timeout = CHECK_INTERVAL + Duration::from_millis(leader_links.quorum_round_trip_ms);
    let (fitness, links) = tokio::join!(
        node.links.call::<Fitness>(peer, Request::Fitness, timeout),
        node.links.call(peer, Request::LinkReport, timeout)
    );
    let (fitness, links) = (fitness.ok()?, links.unwrap_or(leader_links));
    // The margin keeps leadership in place while all round trips are near the limit.
    Some(fitness.with_links(links, MAX_QUORUM_ROUND_TRIP_MS / 2))
}

/// If this node leads, returns the connected voters that have `min_log_id`, in ascending order of
/// their replicated logs.
fn list_successors(node: &Node, replica: &Replica, min_log_id: Option<LogId>) -> Vec<RaftId> {
    let connected = node.links.list_connected_peers();
    let metrics = replica.raft.metrics();
    let metrics = metrics.borrow_watched();
    let Some(matched) = &metrics.replication else {
        return Vec::new();
    };
    let voters = metrics.membership_config.voter_ids();
    let mut voters = Vec::from_iter(voters.filter(|voter| connected.contains(&voter.get_node())));
    voters.retain(|voter| matched.get(voter) >= Some(&min_log_id));
    voters.sort_by_key(|voter| matched.get(voter));
    voters
}

/// Takes a transfer to another node. A successor with a slow disk would lose the election to this
/// one, which would then have to hand over too.
pub(crate) fn defer_election_if_unfit(node: &Node, replica: &Replica) {
    let fitness = Fitness::measure(node, replica);
    if !(fitness.can_publish && fitness.knows_time && fitness.can_sweep) {
        replica.leadership_transfers.notify_one();
    }
}

/// If this node leads, passes leadership to the most up-to-date connected voter.
pub(crate) async fn hand_over_leadership(node: &Node, replica: &Replica) {
    if let Some(&successor) = list_successors(node, replica, None).last() {
        transfer_leadership(replica, successor).await;
    }
}

/// Returns whether `successor` syncs the whole log within [`REPLICATION_TIMEOUT`]. `openraft` refuses
/// a transfer if that takes longer than its minimum election timeout.
async fn wait_for_replication(replica: &Replica, successor: RaftId) -> bool {
    let has_whole_log = |metrics: &RaftMetrics<Types>| {
        let matched =
            (metrics.replication.as_ref()).and_then(|matched| *matched.get(&successor)?);
        matched.map(|log_id| log_id.index) >= metrics.last_log_index
    };
    let wait = replica.raft.wait(Some(REPLICATION_TIMEOUT));
    let result = wait.metrics(
        |metrics| metrics.replication.is_none() || has_whole_log(metrics),
        "replication to the successor",
    );
    result.await.is_ok_and(|metrics| has_whole_log(&metrics))
}

async fn transfer_leadership(replica: &Replica, successor: RaftId) {
    let raft = &replica.raft;
    if raft.trigger().transfer_leader(successor).await.is_ok() {
        let wait = raft.wait(Some(HANDOVER_TIMEOUT));
        let _ = wait.current_leader(successor, "handover").await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::tests::harness::{
        Group, apply, create_reports, get_host, save_with_retries, simulated_test, wait_until,
    };

    const SLOW_SYNC_DURATION: Duration = Duration::from_millis(2_300);

    fn get_replica(group: &Group, node: usize) -> Arc<Replica> {
        group.get_store(node).inner.node.get_replica().unwrap()
    }

    async fn find_successor(group: &Group, leader: usize) -> Option<u8> {
        let (node, replica) = (
            &group.get_store(leader).inner.node,
            get_replica(group, leader),
        );
        let applied = replica.storage.machine.get_current().progress.applied;
        let found = find_fitter_voter(node, &replica, applied).await;
        found.map(|(successor, _)| successor.get_node())
    }

    #[apply(simulated_test)]
    async fn leader_with_a_slow_disk_stays_while_most_disks_are_slow() {
        let group = Group::start(3).await;
        let leader = group.find_leader().await;
        let monitors = [leader, (leader + 1) % 3]
            .map(|node| get_replica(&group, node).storage.disk.writes.clone());
        let _timers = monitors.each_ref().map(|monitor| monitor.start_write());
        wait_until("the leader's write has stalled", || {
            monitors[0].has_write_older_than(MAX_EXPECTED_WRITE_DURATION)
        })
        .await;
        assert_eq!(find_successor(&group, leader).await, None);
        assert!(get_replica(&group, leader).raft.is_leader());

        wait_until("a write that never ends causes a handover", || {
            get_replica(&group, (leader + 2) % 3).raft.is_leader()
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_write_beyond_the_longest_supported_sync_causes_a_handover() {
        let writes = WriteMonitor::default();
        let _timer = writes.start_write();
        tokio::time::advance(SLOW_SYNC_DURATION).await;
        assert!(!is_leader_disk_stalled(&writes, 3, 2));
        assert!(!is_leader_disk_stalled(&writes, 5, 4));
        tokio::time::advance(MAX_EXPECTED_WRITE_DURATION - SLOW_SYNC_DURATION).await;
        assert!(is_leader_disk_stalled(&writes, 3, 2));
        assert!(!is_leader_disk_stalled(&writes, 3, 1));
    }

    /// The saves outnumber the batches in flight, so some also wait in the queue.
    #[apply(simulated_test)]
    async fn saves_succeed_while_most_disks_are_slow() {
        let group = Group::start(3).await;
        let leader = group.find_leader().await;
        for follower in [(leader + 1) % 3, (leader + 2) % 3] {
            let disk = get_replica(&group, follower).storage.disk.clone();
            *disk.log_write_delay.lock() = Some(SLOW_SYNC_DURATION);
        }
        let store = group.get_store(leader);
        let saves = [0, 200, 1_000, 1_200, 3_000, 3_200].map(|delay_ms| async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            store
                .save_reports(create_reports(delay_ms..delay_ms + 1))
                .await
        });
        for result in join_all(saves).await {
            result.expect("a save times out");
        }
    }

    #[apply(simulated_test)]
    async fn leader_stays_while_all_links_are_slow() {
        let group = Group::start(3).await;
        let leader = group.find_leader().await;
        // Both ends delay both directions, so a round trip takes 400 ms.
        (0..3).for_each(|node| group.set_link_delay(node, Duration::from_millis(100)));
        for _ in 0..2 * REQUIRED_CHECK_COUNT {
            tokio::time::sleep(CHECK_INTERVAL).await;
            assert_eq!(find_successor(&group, leader).await, None);
        }
    }

    #[apply(simulated_test)]
    async fn voter_that_lacks_a_committed_entry_is_no_successor() {
        let group = Group::start(5).await;
        let leader = group.find_leader().await;
        let lagging_node = (leader + 1) % 5;
        let stall_lock = (get_replica(&group, lagging_node)
            .storage
            .disk
            .log_stall_lock)
            .clone();
        let _stall_guard = stall_lock.lock().await;
        save_with_retries(group.get_store(leader), create_reports(0..1)).await;
        for (_, store) in group
            .list_running()
            .filter(|&(node, _)| node != lagging_node)
        {
            get_host(store).set_relay_check(Arc::new(|| false));
        }
        assert_eq!(find_successor(&group, leader).await, None);
    }

    #[apply(simulated_test)]
    async fn election_that_needs_a_slow_disk_succeeds_without_a_new_generation() {
        let mut group = Group::start(3).await;
        let leader = group.find_leader().await;
        let (slow_node, fast_node) = ((leader + 1) % 3, (leader + 2) % 3);
        save_with_retries(group.get_store(leader), create_reports(0..1)).await;
        let generation = group.get_store(leader).get_status().generation;
        *get_replica(&group, slow_node)
            .storage
            .disk
            .log_write_delay
            .lock() = Some(SLOW_SYNC_DURATION);
        group.kill_node(leader);

        let store = group.get_store(fast_node);
        wait_until("the lease has expired", || !store.is_ready()).await;
        wait_until("a new leader grants a lease", || store.is_ready()).await;
        assert_eq!(store.get_status().generation, generation);
    }

    #[apply(simulated_test)]
    async fn leader_hands_over_to_a_slower_disk_during_continuous_writes() {
        let group = Group::start(3).await;
        let leader = group.find_leader().await;
        let store = group.get_store(leader);
        save_with_retries(store, create_reports(0..1)).await;
        for follower in [(leader + 1) % 3, (leader + 2) % 3] {
            let disk = get_replica(&group, follower).storage.disk.clone();
            *disk.log_write_delay.lock() = Some(Duration::from_millis(600));
        }
        get_host(store).set_relay_check(Arc::new(|| false));
        write_until_handover(&group, leader).await;
    }

    #[apply(simulated_test)]
    async fn leader_hands_over_to_the_only_fit_node_although_it_lags() {
        let group = Group::start(3).await;
        let leader = group.find_leader().await;
        save_with_retries(group.get_store(leader), create_reports(0..1)).await;
        let successor = get_replica(&group, (leader + 1) % 3);
        *successor.storage.disk.log_write_delay.lock() = Some(Duration::from_millis(700));
        for node in [leader, (leader + 2) % 3] {
            get_host(group.get_store(node)).set_relay_check(Arc::new(|| false));
        }
        write_until_handover(&group, leader).await;
        wait_until("the fit node leads", || successor.raft.is_leader()).await;
    }

    async fn write_until_handover(group: &Group, leader: usize) {
        let (store, replica) = (group.get_store(leader), get_replica(group, leader));
        let write_continuously = async {
            loop {
                let command = replica.create_command(&store.inner.node, Arc::default());
                let deadline = tokio::time::Instant::now() + Duration::from_millis(100);
                let _ = tokio::time::timeout_at(deadline, replica.propose_command(command)).await;
                tokio::time::sleep_until(deadline).await;
            }
        };
        let has_successor =
            || (replica.get_leader()).is_some_and(|node| usize::from(node) != leader);
        tokio::select! {
            () = wait_until("another node leads", has_successor) => {}
            () = write_continuously => {}
        }
    }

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

    #[apply(simulated_test)]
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
