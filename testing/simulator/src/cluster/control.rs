//! What a script or a schedule can do to a cluster.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::aggregator::Proposer;
use nilhaven_protocol::decision_store::{DecisionStore as _, Marks};
use nilhaven_protocol::member::AggregatorAddress;
use nilhaven_protocol::message::{NodeBits, Outbox, Submit};
use nilhaven_protocol::query::{PerIdentifier, QueryKey};
use nilhaven_protocol::time::Micros;
use rand::RngExt as _;

use super::Cluster;
use crate::aggregator_host::{AggregatorHost, Front, Process};
use crate::faults::draw_tuning;
use crate::member_host::MemberHost;
use crate::network::Event;
use crate::{Conditions, DiskFault, Frame, Mode, Request, Violation, create_value};

impl Cluster {
    /// Lists every node, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    fn get_process(&self, node: NodeId) -> Option<&Process> {
        self.aggregators.get(&node)?.process.as_ref()
    }

    fn get_process_mut(&mut self, node: NodeId) -> Option<&mut Process> {
        self.aggregators.get_mut(&node)?.process.as_mut()
    }

    fn get_proposer(&mut self, node: NodeId) -> Option<&mut Proposer> {
        match &mut self.get_process_mut(node)?.front {
            Front::Proposer(proposer) => Some(proposer),
            Front::Coordinator(_) => None,
        }
    }

    /// Returns whether the process of `node` runs or is paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.members.contains_key(&node) || self.get_process(node).is_some()
    }

    /// Returns whether `node` has an acceptor that votes.
    pub fn is_voting(&self, node: NodeId) -> bool {
        self.get_process(node)
            .is_some_and(|process| process.acceptor.get_state().is_voting)
    }

    /// Returns the epoch and the watermark of a running aggregator node.
    pub fn get_marks(&self, node: NodeId) -> Option<Marks> {
        Some(self.get_process(node)?.acceptor.get_store().get_marks())
    }

    /// Returns whether the store of a running aggregator node holds a value for `key`.
    pub fn holds_value(&self, node: NodeId, key: &QueryKey) -> bool {
        let store = self
            .get_process(node)
            .map(|process| process.acceptor.get_store());
        store.is_some_and(|store| matches!(store.get(key), Ok(Some(_))))
    }

    /// Returns the newest manifest version on the disk of `node`.
    pub fn get_manifest_version(&self, node: NodeId) -> u32 {
        self.machines[&node].manifest_version
    }

    /// Returns whether a bad disk at `node` would leave only a minority of its committee with one.
    pub fn tolerates_bad_disk(&self, node: NodeId) -> bool {
        self.aggregators.get(&node).is_none_or(|local| {
            let is_other_bad_disk = |host: &&AggregatorHost| {
                host.has_bad_disk
                    && host.position.committee == local.position.committee
                    && host.position != local.position
            };
            self.aggregators.values().filter(is_other_bad_disk).count() + 1
                < self.fixture.get_threshold()
        })
    }

    /// Starts `node`, unless it runs.
    pub fn start_node(&mut self, node: NodeId) {
        if self.is_running(node) {
            return;
        }
        let now = self.network.now;
        let machine = self.get_machine(node);
        (machine.started_at, machine.paused_until) = (now, now);
        let chain_index = machine.manifest_version as usize - 1;
        let rng = &mut self.network.rng;
        let tuning = self.tuning.clone().unwrap_or_else(|| draw_tuning(rng));
        match node {
            NodeId::Member { member, .. } => {
                let versions = &self.fixture.member_chains[usize::from(member.0)][chain_index];
                self.members
                    .insert(node, MemberHost::new(member, versions, &tuning, rng));
                self.start_run(node);
            }
            NodeId::Aggregator { aggregator, .. } => {
                let versions =
                    &self.fixture.aggregator_chains[usize::from(aggregator)][chain_index];
                let front = self.aggregators[&node].create_front(
                    self.fixture.scenario.mode,
                    tuning,
                    versions,
                    rng,
                );
                self.start_acceptor(node, front);
            }
        }
        self.connect_node(node);
    }

    fn start_run(&mut self, node: NodeId) {
        let machine = self.get_machine(node);
        machine.run += 1;
        machine.next_tick_at = Micros::MAX;
        self.schedule_tick(node, 0);
    }

    fn start_acceptor(&mut self, node: NodeId, front: Front) {
        let (now, chain_index) = (
            self.read_clocks(node),
            self.get_manifest_version(node) as usize - 1,
        );
        let host = self
            .aggregators
            .get_mut(&node)
            .expect("node is an aggregator node");
        let versions =
            &self.fixture.aggregator_chains[usize::from(host.position.aggregator)][chain_index];
        let result = host.start_acceptor(front, versions, now.monotonic, &mut self.network.rng);
        self.record_result(result.map_err(|error| Violation::BrokenContract(error.to_string())));
        self.start_run(node);
    }

    /// Lists the links of `node` between a running member node and a running aggregator node.
    fn list_member_links(&self, node: NodeId) -> Vec<(NodeId, AggregatorAddress)> {
        let aggregators = self
            .aggregators
            .keys()
            .filter(|&&aggregator| self.is_running(aggregator));
        itertools::iproduct!(self.members.keys(), aggregators)
            .filter(|&(member, aggregator)| *member == node || *aggregator == node)
            .filter_map(|(&member, &aggregator)| {
                Some((member, AggregatorAddress::from_node_id(aggregator)?))
            })
            .collect()
    }

    fn connect_node(&mut self, node: NodeId) {
        for (member, aggregator) in self.list_member_links(node) {
            self.network
                .schedule_delayed(member, Event::Connected(aggregator));
        }
    }

    fn disconnect_coordinator(&mut self, node: NodeId, peer: NodeId) {
        let now = self.read_clocks(node).monotonic;
        if let Some(Process {
            front: Front::Coordinator(coordinator),
            ..
        }) = self.get_process_mut(node)
        {
            coordinator.handle_disconnect(peer, now);
        }
    }

    /// Closes the links of `node` to other organizations, and opens them again.
    pub fn reset_links(&mut self, node: NodeId) {
        if self.aggregators.contains_key(&node) {
            let peers = self.aggregators.keys().copied();
            for peer in Vec::from_iter(peers.filter(|&peer| peer != node)) {
                self.disconnect_coordinator(peer, node);
            }
        }
        for (member, aggregator) in self.list_member_links(node) {
            self.disconnect_coordinator(aggregator.into(), member);
            let (now, mut outbox) = (self.read_clocks(member), Outbox::default());
            if let Some(host) = self.members.get_mut(&member) {
                host.gateway
                    .handle_disconnect(aggregator, now.monotonic, &mut outbox);
            }
            self.send_frames(member, outbox);
        }
        self.connect_node(node);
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
        if !self.is_running(node) {
            return;
        }
        self.members.remove(&node);
        if let Some(host) = self.aggregators.get_mut(&node) {
            host.stop_acceptor(fault, &mut self.network.rng);
        }
        let version = self.get_manifest_version(node);
        self.get_machine(node).manifest_version = match fault {
            DiskFault::Restored => self.network.rng.random_range(1..=version),
            DiskFault::Replaced => 1,
            _ => version,
        };
    }

    /// Crashes `node` and starts it at once.
    pub fn restart_node(&mut self, node: NodeId, fault: DiskFault) {
        self.crash_node(node, fault);
        self.start_node(node);
    }

    /// Replaces only the acceptor of `node`, as after a disk error.
    pub fn reopen_store(&mut self, node: NodeId) {
        let host = self.aggregators.get_mut(&node);
        if let Some(front) =
            host.and_then(|host| host.stop_acceptor(DiskFault::TailLost, &mut self.network.rng))
        {
            self.start_acceptor(node, front);
        }
    }

    /// Delays every event of `node` until `duration` has passed.
    pub fn pause_node(&mut self, node: NodeId, duration: Micros) {
        self.get_machine(node).paused_until = self.network.now + duration;
    }

    /// Stops or resumes the syncs of an aggregator node.
    pub fn set_disk_stalled(&mut self, node: NodeId, is_stalled: bool) {
        if let Some(host) = self.aggregators.get_mut(&node) {
            host.is_disk_stalled = is_stalled;
        }
    }

    /// Stops or resumes the timers of the proposer of `node`.
    pub fn set_timer_stalled(&mut self, node: NodeId, is_stalled: bool) {
        if let Some(process) = self.get_process_mut(node) {
            process.is_timer_stalled = is_stalled;
        }
    }

    /// Sets the error of the wall clock of `node`.
    pub fn set_clock_offset(&mut self, node: NodeId, offset_ms: i64) {
        self.get_machine(node).clock_offset_ms = offset_ms;
    }

    /// Moves the correct wall-clock time forward to `unix_ms`, unless it is later already.
    pub fn advance_unix_time(&mut self, unix_ms: u64) {
        self.origin_unix_ms += unix_ms.saturating_sub(self.get_unix_ms());
    }

    /// Replaces the conditions of links and disks.
    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.network.conditions = conditions;
    }

    /// Adds `delay` to every later frame of a cluster with realistic delays.
    pub(crate) fn delay_links(&mut self, delay: Micros) {
        if let Some(model) = &mut self.network.link_model {
            model.extra_delay = delay;
        }
    }

    /// Corrupts each later frame with `probability`. That is outside the fault model, so the history
    /// is no longer recorded; what remains to check is that no node panics.
    pub fn corrupt_frames(&mut self, probability: f64) {
        self.corruption_probability = probability;
    }

    /// Holds back the frames that satisfy `is_held`, and releases those that were held so far.
    pub fn hold_frames(&mut self, is_held: impl Fn(&Frame) -> bool + 'static) {
        self.network.set_filter(Box::new(is_held));
    }

    /// Loses the frames that are held.
    pub fn drop_held_frames(&mut self) {
        self.network.held.clear();
    }

    /// Installs the manifests up to `version` on the disk of `node`, and in its process.
    pub fn install_manifest(&mut self, node: NodeId, version: u32) {
        if version <= self.get_manifest_version(node) {
            return;
        }
        self.get_machine(node).manifest_version = version;
        let (fixture, chain_index) = (self.fixture.clone(), version as usize - 1);
        match node {
            NodeId::Member { member, .. } => {
                if let Some(host) = self.members.get_mut(&node) {
                    host.gateway.set_versions(
                        fixture.member_chains[usize::from(member.0)][chain_index].clone(),
                    );
                }
            }
            NodeId::Aggregator { aggregator, .. } => {
                if let Some(process) = self.get_process_mut(node) {
                    process.set_versions(
                        &fixture.aggregator_chains[usize::from(aggregator)][chain_index],
                    );
                }
            }
        }
    }

    /// Changes every score of a running member node.
    pub fn change_scores(&mut self, node: NodeId) {
        if let Some(host) = self.members.get_mut(&node) {
            host.report_seed = self.network.rng.random();
        }
    }

    /// Sends `request` to the gateway numbered `node` of its member, if that runs.
    pub fn submit_request(&mut self, request: Request, node: u8) {
        let node = NodeId::Member {
            member: request.key.member,
            node,
        };
        let (now, mut outbox) = (self.read_clocks(node), Outbox::default());
        let is_paused = self.machines[&node].paused_until > self.network.now;
        let Some(host) = self.members.get_mut(&node).filter(|_| !is_paused) else {
            return;
        };
        let needs_oprf = matches!(self.fixture.scenario.mode, Mode::Load(_));
        if let Err(outcome) = host.start_query(request, needs_oprf, now, &mut outbox) {
            self.outcomes.push((request, outcome));
        }
        self.send_frames(node, outbox);
    }

    /// Tells the proposer of `receiver` the usable epoch of `sender`, as a heartbeat would.
    pub fn share_epoch(&mut self, sender: NodeId, receiver: NodeId) {
        let epoch = self
            .get_proposer(sender)
            .map_or(0, |proposer| proposer.get_epoch());
        if let Some(proposer) = self.get_proposer(receiver) {
            proposer.observe_epoch(epoch);
        }
    }

    /// Has the proposer of `node` work on each of `requests`, with a new value over the first
    /// `responder_count` members. Does nothing unless the node runs and knows a usable epoch.
    pub fn propose_values(
        &mut self,
        node: NodeId,
        requests: &[Request],
        responder_count: usize,
        preempts: bool,
    ) {
        let (now, mut outbox) = (self.read_clocks(node).monotonic, Outbox::default());
        let process = self
            .aggregators
            .get_mut(&node)
            .and_then(|host| host.process.as_mut());
        let Some(Process {
            front: Front::Proposer(proposer),
            ..
        }) = process
        else {
            return;
        };
        if proposer.get_epoch() == 0 {
            return;
        }
        for &request in requests {
            // A proposer reads only `failed_coordinators` and `share_senders`.
            let submit = Submit {
                query_id: request.key.query_id,
                fingerprint: request.fingerprint,
                manifest_version: 1,
                sealed_tokens: PerIdentifier::new(),
                cut_off: now,
                expires_at: now,
                failed_coordinators: preempts.into(),
                successors: Default::default(),
                share_senders: NodeBits::MAX,
            };
            if !proposer.join_query(request.key, 0, &submit) {
                proposer.start_query(request.key, 0, &submit, None, now);
                let (basis, entry) = create_value(
                    &self.fixture,
                    request,
                    responder_count,
                    &mut self.checker,
                    &mut self.network.rng,
                );
                proposer.handle_values((basis, vec![entry]), now, &mut outbox);
            }
        }
        proposer.send_prepares(now, &mut outbox);
        self.send_frames(node, outbox);
    }
}
