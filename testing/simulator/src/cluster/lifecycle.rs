//! Starts, connects and stops nodes.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::aggregator::{Acceptor, AggregatorNode, Position, Proposer};
use nilhaven_protocol::decision_store::DiskState;
use nilhaven_protocol::member::MemberNode;
use nilhaven_protocol::time::Micros;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::{Cluster, PublishingInput};
use crate::costs::Costs;
use crate::disk::{INJECTED_ERROR_KIND, SimulatedStore};
use crate::driver::{Driver, Input};
use crate::faults::draw_tuning;
use crate::levels::SimulatedLevels;
use crate::link_model::{Interface, LinkModel, get_first_node};
use crate::network::Event;
use crate::process::{MemberProcess, Process, RegisterProcess};
use crate::processors::Processors;
use crate::request::create_fingerprint_key;
use crate::{Cores, DiskFault, Load, Mode, SimulationRng};

fn is_aggregator(node: NodeId) -> bool {
    matches!(node, NodeId::Aggregator { .. })
}

impl Cluster {
    /// Gives each of `nodes` its speed, its cores and its network interface.
    pub(super) fn install_hardware(&mut self, nodes: &[NodeId], load: &Load) {
        let hardware = load.hardware;
        let slowdowns = hardware.draw_slowdowns(nodes, &mut self.network.rng);
        let machine_indices = hardware.assign_machines(nodes);
        let mut hosts = BTreeMap::new();
        for ((&node, &index), slowdown) in nodes.iter().zip(&machine_indices).zip(slowdowns) {
            let &mut (costs, _, processors_index) = hosts.entry(index).or_insert_with(|| {
                let core_count = match hardware.cores {
                    Cores::Shared(count) => self.processors.is_empty().then_some(count),
                    Cores::Separate {
                        aggregator_count, ..
                    } if is_aggregator(node) => Some(aggregator_count),
                    Cores::Separate { member_count, .. } => Some(member_count),
                };
                let steal = hardware.draw_steal(&mut self.network.rng);
                (self.processors).extend(
                    core_count
                        .map(|count| Processors::new(count, steal, hardware.has_core_affinity)),
                );
                let costs = Costs::new(hardware, slowdown);
                (costs, steal, self.processors.len() - 1)
            });
            let machine = self.get_machine(node);
            (machine.costs, machine.processors_index) = (costs, processors_index);
        }
        let interfaces = hosts.values().map(|host| Interface::new(host.0, host.1));
        self.network.link_model = Some(LinkModel::new(
            load.delays.clone(),
            hardware,
            interfaces.collect(),
            &Vec::from_iter(nodes.iter().copied().zip(machine_indices)),
            &mut self.network.rng,
        ));
    }

    /// Starts `node`, unless it runs.
    pub fn start_node(&mut self, node: NodeId) {
        if self.is_running(node) {
            return;
        }
        let now = self.network.now;
        let machine = self.get_machine(node);
        (machine.started_at, machine.paused_until, machine.wake_at) = (now, now, Micros::MAX);
        (machine.inputs, machine.thread, machine.refusals) = Default::default();
        machine.run += 1;
        self.get_machine(node).process = Some(self.create_process(node));
        self.request_step(node, 0);
        if self.fixture.scenario.mode != Mode::Registers {
            self.start_publishing(node);
        }
        self.open_links(node);
    }

    fn create_process(&mut self, local: NodeId) -> Process {
        let (fixture, chain_index) = (
            self.fixture.clone(),
            self.get_manifest_version(local) as usize - 1,
        );
        let (rng, costs) = (&mut self.network.rng, self.machines[&local].costs);
        let tuning = self
            .load
            .as_ref()
            .map_or_else(|| draw_tuning(rng), |load| load.get_scaled_tuning());
        let seed = rng.random();
        if let NodeId::Member { member, node } = local {
            let levels = Box::new(SimulatedLevels {
                reported_tokens: fixture.reported_tokens.clone(),
                levels: self.member_stores[usize::from(member.0)].levels.clone(),
                delays: self
                    .load
                    .as_ref()
                    .map(|load| load.get_reply_delays(member, node)),
                rng: SimulationRng::from_rng(rng),
            });
            let versions = fixture.member_chains[usize::from(member.0)][chain_index].clone();
            let node = MemberNode::new(
                member,
                node,
                &tuning,
                versions,
                create_fingerprint_key(),
                levels,
                seed,
            );
            return Process::Member(
                MemberProcess::new(
                    node,
                    self.machines[&local].log_record.clone(),
                    self.list_member_nodes(member).len(),
                    costs,
                )
                .into(),
            );
        }
        let position = self.get_position(local);
        if fixture.scenario.mode == Mode::Registers {
            return Process::Registers(Box::new(RegisterProcess {
                proposer: Proposer::new(position, 0, StdRng::from_seed(seed)),
                acceptor: self.create_acceptor(local),
                is_timer_stalled: false,
            }));
        }
        let index = usize::from(position.aggregator);
        let versions = fixture.aggregator_chains[index][chain_index].clone();
        let mut node = AggregatorNode::new(
            position,
            &tuning,
            versions,
            fixture.key_shares[index].clone(),
            seed,
            0,
        );
        node.attach_store(self.get_machine(local).disk.open_store(), 0);
        Process::Aggregator(Driver::new(node, costs).into())
    }

    fn get_position(&self, node: NodeId) -> Position {
        let NodeId::Aggregator {
            aggregator,
            committee,
        } = node
        else {
            unreachable!("{node} is not an aggregator node");
        };
        Position {
            aggregator,
            committee,
            aggregator_count: self.fixture.scenario.aggregator_count,
        }
    }

    fn create_acceptor(&mut self, node: NodeId) -> Acceptor<SimulatedStore> {
        let (position, now) = (self.get_position(node), self.read_clocks(node).monotonic);
        let chains = &self.fixture.aggregator_chains[usize::from(position.aggregator)];
        let versions = chains[self.get_manifest_version(node) as usize - 1].clone();
        let store = self.get_machine(node).disk.open_store();
        Acceptor::new(position, versions, store, self.network.rng.random(), now)
    }

    /// Lists both directions of each link between the running `node` and another running node.
    fn list_links(&self, node: NodeId) -> Vec<(NodeId, NodeId)> {
        let is_linked = |&peer: &NodeId| {
            self.fixture.scenario.mode != Mode::Registers
                && peer != node
                && self.is_running(peer)
                && self.is_running(node)
                && (is_aggregator(node)
                    || is_aggregator(peer)
                    || get_first_node(node) == get_first_node(peer))
        };
        let peers = self.machines.keys().copied().filter(is_linked);
        peers
            .flat_map(|peer| [(node, peer), (peer, node)])
            .collect()
    }

    fn open_links(&mut self, node: NodeId) {
        for (local, peer) in self.list_links(node) {
            let delay = self.network.draw_delay();
            self.schedule_event(local, delay, Event::Input(Input::Connect(peer)));
            if is_aggregator(local) != is_aggregator(peer) {
                self.notify_publishing(local, PublishingInput::Disconnect(peer));
                self.notify_publishing(local, PublishingInput::Connect(peer));
            }
        }
    }

    fn close_links(&mut self, node: NodeId) {
        for (local, peer) in self.list_links(node) {
            self.schedule_event(local, 0, Event::Input(Input::Disconnect(peer)));
            if is_aggregator(local) != is_aggregator(peer) {
                self.notify_publishing(local, PublishingInput::Disconnect(peer));
            }
        }
    }

    /// Closes the links of `node`, and opens them again.
    pub fn reset_links(&mut self, node: NodeId) {
        self.close_links(node);
        self.open_links(node);
    }

    /// Ends the process of `node`, and closes its links.
    pub fn kill_node(&mut self, node: NodeId) {
        self.close_links(node);
        self.crash_node(node, DiskFault::UnsyncedLost);
    }

    /// Ends the process of `node`, if it runs, without telling its peers.
    ///
    /// # Panics
    /// If `fault` is outside the fault model: see [`Self::tolerates_bad_disk`].
    pub fn crash_node(&mut self, node: NodeId, fault: DiskFault) {
        assert!(
            !fault.is_bad_disk() || self.tolerates_bad_disk(node),
            "a bad disk at {node} exceeds the fault model"
        );
        self.crash_node_unchecked(node, fault);
    }

    /// The same as [`Self::crash_node`], even if `fault` is outside the fault model.
    pub fn crash_node_unchecked(&mut self, node: NodeId, fault: DiskFault) {
        self.has_exceeded_fault_model |= fault.is_bad_disk() && !self.tolerates_bad_disk(node);
        let machine = self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario");
        match (machine.process.take(), fault) {
            (None, _) => return,
            (_, DiskFault::Replaced) => machine.log_record = Default::default(),
            (Some(Process::Member(process)), _) if !fault.is_bad_disk() => {
                machine.log_record = process.log_record
            }
            _ => {}
        }
        if fault != DiskFault::ProcessKilled {
            machine.log_record.mark_time_gap();
        }
        machine.run += 1;
        machine.disk.close_store(fault, &mut self.network.rng);
        machine.manifest_version = match fault {
            DiskFault::Restored => self.network.rng.random_range(1..=machine.manifest_version),
            DiskFault::Replaced => 1,
            _ => machine.manifest_version,
        };
        self.stop_publishing(node, fault);
    }

    /// Gives the stopped member node `node` the record that it loads after a failed save of `openings.json`.
    pub fn mark_log_record_unbounded(&mut self, node: NodeId) {
        self.get_machine(node).log_record.mark_unbounded();
    }

    /// Copies the synced decisions of a running aggregator node.
    pub fn back_up_disk(&mut self, node: NodeId) {
        self.get_machine(node).disk.take_snapshot();
    }

    /// Crashes `node`, and gives it the decisions of its last [`Self::back_up_disk`], even outside the fault model.
    pub fn restore_disk(&mut self, node: NodeId) {
        self.crash_node_unchecked(node, DiskFault::Damaged);
        self.get_machine(node).disk.restore_snapshot();
    }

    /// The same as [`Self::restore_disk`] without a reboot, so that the marker shows the disk to be old.
    pub fn restore_volume(&mut self, node: NodeId) {
        self.restore_disk(node);
        self.get_machine(node).disk.evidence.state = DiskState::Altered;
    }

    /// The same as [`Self::restore_disk`] with the marker of that time, as from a snapshot of the whole machine.
    pub fn restore_machine(&mut self, node: NodeId) {
        self.restore_disk(node);
        self.get_machine(node).disk.restore_marker();
    }

    /// Has a process on an empty machine take the links of the idle `node` for `duration`. The first process then continues.
    pub fn run_second_process(&mut self, node: NodeId, duration: Micros) {
        self.close_links(node);
        let machine = self.get_machine(node);
        let mut first = std::mem::take(machine);
        (machine.manifest_version, machine.run) = (first.manifest_version, first.run);
        self.start_node(node);
        self.run_for(duration);
        self.kill_node(node);
        let machine = self.get_machine(node);
        (first.run, first.wake_at, first.thread) =
            (machine.run + 1, Micros::MAX, Default::default());
        *machine = first;
        self.request_step(node, 0);
        self.open_links(node);
    }

    /// Crashes `node` and starts it at once.
    pub fn restart_node(&mut self, node: NodeId, fault: DiskFault) {
        self.crash_node(node, fault);
        self.start_node(node);
    }

    /// Restarts the process of `node` with the disk and the marker that release 0.4.0 would have left.
    pub fn upgrade_node(&mut self, node: NodeId) {
        self.crash_node(node, DiskFault::ProcessKilled);
        self.get_machine(node).disk.remove_recovery_epochs();
        self.start_node(node);
    }

    /// Replaces only the acceptor of `node`, as after a disk error.
    pub fn reopen_store(&mut self, node: NodeId) {
        match &mut self.get_machine(node).process {
            Some(Process::Registers(_)) => self.replace_acceptor(node),
            Some(Process::Aggregator(driver)) => {
                driver
                    .node
                    .handle_sync_result(Err(INJECTED_ERROR_KIND.into()));
                self.request_step(node, 0);
            }
            _ => {}
        }
    }

    pub(super) fn replace_acceptor(&mut self, node: NodeId) {
        let now = self.read_clocks(node).monotonic;
        let machine = self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario");
        machine
            .disk
            .close_store(DiskFault::TailLost, &mut self.network.rng);
        if let Some(Process::Aggregator(driver)) = &mut machine.process {
            driver.node.attach_store(machine.disk.open_store(), now);
        } else {
            let acceptor = self.create_acceptor(node);
            self.get_register_process(node)
                .expect("the node runs")
                .acceptor = acceptor;
        }
        self.request_step(node, 0);
    }
}
