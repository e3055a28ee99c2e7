//! Random faults within the fault model: any crashes, pauses and partitions, and at most two bad disks at once.

use std::fs;
use std::time::Duration;

use itertools::iproduct;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep};

use super::aggregators::{DAY_MS, HostFaults};
use super::member::Member;
use crate::replication::network::simulated::LinkConditions;
use crate::tasks::handover::hand_over_leadership;
use crate::tests::harness::{copy_directory, get_process};
use crate::{Role, Store};

const MAX_BAD_DISK_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// Ends processes, and keeps their markers.
    Kill,
    /// Also deletes the markers.
    Reboot,
    /// Hands over leadership first.
    Stop,
    EmptyDisk,
    /// Replaces a data directory with an earlier copy.
    OldDisk,
    /// Returns a directory's contents to an earlier state, so that it keeps its inode.
    RolledBackDisk,
    /// Lets a minority fall behind, kills every node, and replaces the two disks with the newest logs.
    LoseNewestDisks,
    Pause,
    /// Separates some nodes from the others, in one direction or both.
    Partition,
    /// Blocks random directions of random links.
    CutLinks,
    DegradeLinks,
    ResetConnections,
    SlowDisk,
    ClockJump,
    UnknownTime,
    CutFromAggregators,
    /// An operator attests the good disks that a recovery waits for.
    Attest,
}

/// Each kind with its relative frequency.
pub const FAULT_WEIGHTS: [(FaultKind, u32); 17] = {
    use FaultKind::*;
    [
        (Kill, 8),
        (Reboot, 4),
        (Stop, 2),
        (EmptyDisk, 4),
        (OldDisk, 6),
        (RolledBackDisk, 3),
        (LoseNewestDisks, 8),
        (Pause, 3),
        (Partition, 8),
        (CutLinks, 3),
        (DegradeLinks, 2),
        (ResetConnections, 2),
        (SlowDisk, 2),
        (ClockJump, 2),
        (UnknownTime, 1),
        (CutFromAggregators, 2),
        (Attest, 2),
    ]
};

pub fn draw_one<T: Copy>(values: &[T]) -> T {
    *values.choose(&mut rand::rng()).unwrap()
}

/// Draws up to one of `limits_ms`, so that each order of magnitude is frequent.
pub fn draw_duration(limits_ms: &[u64]) -> Duration {
    Duration::from_millis(rand::random_range(0..=draw_one(limits_ms)))
}

/// A fault that has yet to end.
pub struct ActiveFault {
    kind: FaultKind,
    nodes: Vec<usize>,
    pub ends_at: Instant,
}

impl Member {
    fn draw_nodes(&self) -> Vec<usize> {
        let size = self.group.size;
        let mut nodes = Vec::from_iter(0..size);
        nodes.shuffle(&mut rand::rng());
        if rand::random_bool(0.4) {
            let is_leader = |store: Store| store.get_status().role == Role::Leader;
            nodes.sort_by_key(|&node| !self.find_store(node).is_some_and(is_leader));
        }
        nodes.truncate(draw_one(&[1, 1, 1, 2, 2, size / 2 + 1, size]));
        nodes
    }

    /// Calls `change` with the sender, the receiver and the conditions of every link.
    pub fn change_links(&self, mut change: impl FnMut(usize, usize, &mut LinkConditions)) {
        self.simulated.network.conditions.send_modify(|conditions| {
            for (from, to) in iproduct!(0..self.group.size, 0..self.group.size) {
                change(
                    from,
                    to,
                    conditions.entry((from as u8, to as u8)).or_default(),
                );
            }
        });
    }

    fn change_host(&self, node: usize, change: impl FnOnce(&mut HostFaults)) {
        change(&mut self.machines.lock()[node].faults.lock());
    }

    /// Such a disk cannot replace the other two without an operator (journal/bugs/rejoining-node-holds-only-copies.md).
    fn has_write_copies(&self, node: usize) -> bool {
        let path = self.group.get_data_directory(node).join("write-copies");
        fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some())
    }

    /// Kills `node`, and then either replaces its disk as `kind` says or keeps a copy of it.
    fn restart_from_disk(&self, node: usize, kind: FaultKind) {
        self.kill_node(node);
        if kind == FaultKind::Reboot || (kind != FaultKind::Kill && rand::random_bool(0.3)) {
            let _ = fs::remove_dir_all(self.get_runtime_directory(node));
        }
        let path = self.group.get_data_directory(node);
        let copy_path = path.with_extension(format!("copy-{}", rand::random_range(0..2)));
        let machines = &mut *self.machines.lock();
        let is_bad = |other: usize| machines[other].has_bad_disk || self.has_write_copies(other);
        let may_lose_disk = (0..self.group.size)
            .filter(|&other| other != node && is_bad(other))
            .count()
            < MAX_BAD_DISK_COUNT;
        match kind {
            FaultKind::EmptyDisk if may_lose_disk => _ = fs::remove_dir_all(&path),
            FaultKind::OldDisk if may_lose_disk && copy_path.exists() => {
                let _ = fs::remove_dir_all(&path);
                copy_directory(&copy_path, &path);
            }
            FaultKind::RolledBackDisk if may_lose_disk && copy_path.exists() => {
                for entry in fs::read_dir(&path).into_iter().flatten() {
                    let entry = entry.unwrap().path();
                    (fs::remove_file(&entry).or_else(|_| fs::remove_dir_all(&entry))).unwrap();
                }
                copy_directory(&copy_path, &path);
            }
            _ => {
                if path.exists() {
                    let _ = fs::remove_dir_all(&copy_path);
                    copy_directory(&path, &copy_path);
                }
                return;
            }
        }
        tracing::info!(node, ?kind, "replaced a disk");
        self.count_event(format!("Replaced{kind:?}"));
        machines[node].has_bad_disk = true;
        if machines
            .iter()
            .filter(|machine| !machine.has_bad_disk)
            .count()
            == 1
        {
            self.clients.ledger.lock().forget_reads();
        }
    }

    pub async fn start_fault(&self, kind: FaultKind, active: &mut Vec<ActiveFault>) {
        if kind != FaultKind::LoseNewestDisks {
            return active.push(self.start_fault_at(kind, self.draw_nodes()).await);
        }
        self.count_event(format!("{kind:?}"));
        let mut nodes = self.draw_nodes();
        nodes.truncate(self.group.size / 2);
        let partition = self.start_fault_at(FaultKind::Partition, nodes).await;
        self.run_faults_for(active, draw_duration(&[300, 2_500]), false)
            .await;
        let mut nodes = Vec::from_iter(0..self.group.size);
        nodes.sort_by_key(|&node| {
            let replica = self.find_store(node)?.inner.node.get_replica().ok()?;
            replica.storage.log.get_last_log_id()
        });
        for (rank, node) in nodes.into_iter().rev().enumerate() {
            let kind = match rank < MAX_BAD_DISK_COUNT {
                true => draw_one(&[
                    FaultKind::EmptyDisk,
                    FaultKind::OldDisk,
                    FaultKind::RolledBackDisk,
                ]),
                false => FaultKind::Kill,
            };
            active.push(self.start_fault_at(kind, vec![node]).await);
        }
        self.end_fault(partition);
    }

    async fn start_fault_at(&self, kind: FaultKind, nodes: Vec<usize>) -> ActiveFault {
        let duration = draw_duration(&[30, 1_000, 5_000, 15_000]);
        tracing::info!(?kind, ?nodes, ?duration, "starting a fault");
        self.count_event(format!("{kind:?}"));
        match kind {
            FaultKind::Partition => {
                let (is_outbound, is_inbound) =
                    draw_one(&[(true, true), (true, true), (true, false), (false, true)]);
                self.change_links(|from, to, link| {
                    link.is_partitioned |= match (nodes.contains(&from), nodes.contains(&to)) {
                        (true, false) => is_outbound,
                        (false, true) => is_inbound,
                        _ => false,
                    }
                });
            }
            FaultKind::CutLinks => self.change_links(|from, to, link| {
                link.is_partitioned |=
                    (nodes.contains(&from) || nodes.contains(&to)) && rand::random_bool(0.4);
            }),
            FaultKind::DegradeLinks => self.change_links(|from, to, link| {
                if nodes.contains(&from) || nodes.contains(&to) {
                    link.max_jitter = draw_duration(&[20, 200, 1_000]);
                    link.loss_probability = draw_one(&[0.0, 0.02, 0.2]);
                }
            }),
            _ => {
                for &node in &nodes {
                    self.start_node_fault(node, kind).await;
                }
            }
        }
        ActiveFault {
            kind,
            nodes,
            ends_at: Instant::now() + duration,
        }
    }

    async fn start_node_fault(&self, node: usize, kind: FaultKind) {
        use FaultKind::*;
        match (kind, self.find_store(node)) {
            (Stop, Some(store)) => {
                let node_state = store.inner.node.clone();
                let hand_over = get_process(&store).spawn(Box::pin(async move {
                    if let Ok(replica) = node_state.get_replica() {
                        hand_over_leadership(&node_state, &replica).await;
                    }
                }));
                let _ = tokio::time::timeout(Duration::from_secs(3), hand_over).await;
                drop(store);
                self.restart_from_disk(node, Kill);
            }
            (Kill | Reboot | EmptyDisk | OldDisk | RolledBackDisk, store) => {
                drop(store);
                self.restart_from_disk(node, kind);
            }
            (Pause, Some(store)) => get_process(&store).pause(),
            (ResetConnections, _) => self.simulated.network.reset_connections(node as u8),
            (SlowDisk, Some(store)) => {
                get_process(&store).set_sync_delay(draw_duration(&[50, 500, 4_000]));
                get_process(&store).set_max_operation_delay(draw_duration(&[5, 100]));
            }
            (ClockJump, _) => {
                let limit_ms = draw_one(&[60_000, 2 * DAY_MS, 30 * DAY_MS]);
                let offset_ms = rand::random_range(-limit_ms..limit_ms);
                self.change_host(node, |faults| faults.clock_offset_ms = offset_ms);
            }
            (UnknownTime, _) => self.change_host(node, |faults| faults.is_time_unknown = true),
            (CutFromAggregators, _) => {
                self.change_host(node, |faults| faults.is_cut_from_aggregators = true)
            }
            (Attest, Some(store)) if !self.machines.lock()[node].has_bad_disk => {
                if let Some(wait) = store.get_recovery_wait()
                    && store.attest_disk(wait.incarnation).is_ok()
                {
                    self.count_event("AttestedDisk");
                }
            }
            _ => {}
        }
    }

    /// Also ends the other faults of the same kind at the nodes of `fault`.
    pub fn end_fault(&self, ActiveFault { kind, nodes, .. }: ActiveFault) {
        use FaultKind::*;
        tracing::info!(?kind, ?nodes, "ending a fault");
        for node in nodes {
            match (kind, self.find_store(node)) {
                (Kill | Reboot | Stop | EmptyDisk | OldDisk | RolledBackDisk, _) => {
                    self.start_node(node)
                }
                (Pause, Some(store)) => get_process(&store).resume(),
                (Partition | CutLinks, _) => self.change_links(|from, to, link| {
                    link.is_partitioned &= from != node && to != node;
                }),
                (DegradeLinks, _) => self.change_links(|from, to, link| {
                    if from == node || to == node {
                        (link.max_jitter, link.loss_probability) = (Duration::ZERO, 0.0);
                    }
                }),
                (SlowDisk, Some(store)) => {
                    get_process(&store).set_sync_delay(Duration::ZERO);
                    get_process(&store).set_max_operation_delay(Duration::from_millis(1));
                }
                (ClockJump, _) => self.change_host(node, |faults| faults.clock_offset_ms = 0),
                (UnknownTime, _) => self.change_host(node, |faults| faults.is_time_unknown = false),
                (CutFromAggregators, _) => {
                    self.change_host(node, |faults| faults.is_cut_from_aggregators = false)
                }
                _ => {}
            }
        }
    }

    /// Ends the faults that are due during `duration`. With `stops_at_freeze`, it returns a few milliseconds into a
    /// group recovery, whose steps a random time would rarely hit.
    pub async fn run_faults_for(
        &self,
        active: &mut Vec<ActiveFault>,
        duration: Duration,
        stops_at_freeze: bool,
    ) {
        const STEP: Duration = Duration::from_millis(2);
        let (mut deadline, mut was_running) =
            (Instant::now() + duration, vec![false; self.group.size]);
        while Instant::now() < deadline {
            let next_end = active
                .iter()
                .map(|fault| fault.ends_at)
                .fold(deadline, Instant::min);
            match stops_at_freeze {
                true => sleep(STEP).await,
                false => tokio::time::sleep_until(next_end).await,
            }
            for fault in active.extract_if(.., |fault| fault.ends_at <= Instant::now()) {
                self.end_fault(fault);
            }
            for (node, store) in self.list_running() {
                let is_running = store.inner.node.get_replica().is_ok();
                if std::mem::replace(&mut was_running[node], is_running)
                    && !is_running
                    && stops_at_freeze
                {
                    deadline = deadline.min(Instant::now() + draw_duration(&[10, 60]));
                    self.count_event("FaultInRecovery");
                }
            }
        }
    }
}
