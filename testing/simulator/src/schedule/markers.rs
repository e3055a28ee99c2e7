//! A schedule of recoveries that fail at any step, mostly while a minority of the committee is down.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};

use super::{Action, Schedule};
use crate::DiskFault::{Moved, ProcessKilled, Replaced, Restored, TailLost, WritesFailed};
use crate::faults::{draw_recovery_step, get_step, pick_one};
use crate::{Cluster, DiskFault, Mode, Scenario, SimulationRng, Statistics, Violation};

/// Runs the schedule that `seed` determines. An odd seed has bad disks too. With an even one, any majority must
/// vote again, and an operator attests only nodes that have rebooted.
pub fn run_marker_schedule(seed: u64) -> Result<Statistics, Violation> {
    let mut rng = SimulationRng::seed_from_u64(seed);
    let scenario = Scenario {
        mode: Mode::Registers,
        aggregator_count: pick_one(&[3, 3, 5, 5, 7], &mut rng),
        committee_count: 1,
        retention_s: 3600,
    };
    let cluster = Cluster::new(scenario, rng.random());
    let mut schedule = MarkerSchedule {
        base: Schedule::new(cluster, scenario, rng, false),
        has_bad_disks: seed % 2 == 1,
        running_nodes: Vec::new(),
        rebooted_nodes: Vec::new(),
    };
    schedule.inject_faults();
    let progress = schedule.check_progress();
    schedule.base.cluster.check_history()?;
    progress.map(|()| schedule.base.cluster.checker.statistics)
}

struct MarkerSchedule {
    base: Schedule,
    has_bad_disks: bool,
    running_nodes: Vec<NodeId>,
    rebooted_nodes: Vec<NodeId>,
}

impl MarkerSchedule {
    fn inject_faults(&mut self) {
        self.base.cluster.run_for(SECOND);
        self.select_running_nodes(false);
        for _ in 0..self.base.rng.random_range(5..20) {
            if self.base.rng.random_bool(0.3) {
                let has_all_nodes = self.base.rng.random_bool(0.4);
                self.select_running_nodes(has_all_nodes);
            }
            self.interrupt_recovery();
            let duration = pick_one(&[0, 600, 1_600, 3_000], &mut self.base.rng);
            self.base.cluster.run_for(duration * MILLISECOND);
            self.attest_rebooted_nodes();
            for action in [Action::StartQuery, Action::RetryQuery, Action::RetryQuery] {
                self.base.perform_action(action);
                self.base.cluster.run_for(20 * MILLISECOND);
            }
            self.base.cluster.check_stores();
        }
    }

    /// Starts all nodes or a random majority, and kills the others.
    fn select_running_nodes(&mut self, has_all_nodes: bool) {
        let mut nodes = self.base.nodes.clone();
        nodes.retain(|node| matches!(node, NodeId::Aggregator { .. }));
        nodes.shuffle(&mut self.base.rng);
        if !has_all_nodes {
            for node in nodes.split_off(nodes.len() / 2 + 1) {
                self.base.cluster.crash_node(node, ProcessKilled);
            }
        }
        (nodes.iter()).for_each(|&node| self.base.cluster.start_node(node));
        self.running_nodes = nodes;
    }

    /// Restarts a node, and then it or a peer at a random step. One disk may stall, and frames of one step may be lost.
    fn interrupt_recovery(&mut self) {
        let rng = &mut self.base.rng;
        let [node, peer, stalled_node] = [(); 3].map(|()| pick_one(&self.running_nodes, rng));
        let (last_step, lost_step) = (draw_recovery_step(rng), draw_recovery_step(rng));
        let (is_stalled, is_lossy) = (rng.random_bool(0.4), rng.random_bool(0.3));
        self.restart_node(node);
        let Schedule { cluster, rng, .. } = &mut self.base;
        cluster.set_disk_stalled(stalled_node, is_stalled);
        cluster.hold_frames(move |frame| {
            is_lossy && frame.sender != frame.receiver && get_step(frame) == lost_step
        });
        cluster.run_until_frame(2 * SECOND, |frame| {
            get_step(frame) == last_step && rng.random()
        });
        cluster.run_for(pick_one(&[0, 0, 20], rng) * MILLISECOND);
        let interrupted_nodes =
            pick_one(&[&[node][..], &[node], &[peer], &[node, peer], &[]], rng).to_vec();
        (interrupted_nodes.into_iter()).for_each(|node| self.restart_node(node));
        let Schedule { cluster, rng, .. } = &mut self.base;
        cluster.set_disk_stalled(stalled_node, false);
        if rng.random_bool(0.7) {
            cluster.drop_held_frames();
        }
        cluster.hold_frames(|_| false);
    }

    fn restart_node(&mut self, node: NodeId) {
        let has_bad_disk = self.has_bad_disks && self.base.cluster.tolerates_bad_disk(node);
        let faults: &[(DiskFault, u32)] = match has_bad_disk {
            true => &[
                (ProcessKilled, 3),
                (WritesFailed, 3),
                (TailLost, 1),
                (Moved, 5),
                (Replaced, 1),
                (Restored, 1),
            ],
            false => &[(ProcessKilled, 10), (WritesFailed, 10), (TailLost, 1)],
        };
        let entry = faults.choose_weighted(&mut self.base.rng, |entry| entry.1);
        let fault = entry.expect("the weights are positive").0;
        if fault == TailLost {
            self.rebooted_nodes.push(node);
        }
        self.base.cluster.restart_node(node, fault);
    }

    fn attest_rebooted_nodes(&mut self) {
        for &node in &self.rebooted_nodes {
            self.base.cluster.attest_disk(node);
        }
    }

    fn check_progress(&mut self) -> Result<(), Violation> {
        if !self.has_bad_disks {
            self.select_running_nodes(false);
            let failure = "a majority with intact disks does not vote";
            self.base
                .repeat_until(failure, |Schedule { cluster, .. }| {
                    cluster.run_for(50 * MILLISECOND);
                    for &node in &self.rebooted_nodes {
                        cluster.attest_disk(node);
                    }
                    (self.running_nodes.iter()).all(|&node| cluster.is_voting(node))
                })?;
            self.base.check_register_progress()?;
        }
        self.base.end_faults();
        self.base.check_progress()
    }
}
