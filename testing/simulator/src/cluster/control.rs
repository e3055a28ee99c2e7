//! What a script or a schedule can do to a cluster.

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::aggregator::Proposer;
use nilhaven_protocol::decision_store::{DecisionStore as _, Marks};
use nilhaven_protocol::fence::FenceTag;
use nilhaven_protocol::member::LogRefusal;
use nilhaven_protocol::message::{Outbox, Submit};
use nilhaven_protocol::query::{PerIdentifier, QueryKey};
use nilhaven_protocol::time::Micros;

use super::Cluster;
use crate::process::{Process, RegisterProcess};
use crate::processors::Work;
use crate::{Conditions, Frame, Request, create_value};

impl Cluster {
    /// Lists every node, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    pub(super) fn get_register_process(&mut self, node: NodeId) -> Option<&mut RegisterProcess> {
        match &mut self.get_machine(node).process {
            Some(Process::Registers(process)) => Some(process),
            _ => None,
        }
    }

    fn get_proposer(&mut self, node: NodeId) -> Option<&mut Proposer> {
        Some(&mut self.get_register_process(node)?.proposer)
    }

    /// Returns whether the process of `node` runs or is paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.machines[&node].process.is_some()
    }

    /// Returns whether `node` has an acceptor that votes.
    pub fn is_voting(&self, node: NodeId) -> bool {
        match &self.machines[&node].process {
            Some(Process::Registers(process)) => process.acceptor.get_state().is_voting,
            Some(Process::Aggregator(driver)) => {
                driver.node.get_coordinator().get_acceptor_state().is_voting
            }
            _ => false,
        }
    }

    /// Returns whether `node` has a coordinator that expects `member` to be live in its next batch.
    pub fn expects_live_member(&self, node: NodeId, member: MemberId) -> bool {
        let Some(Process::Aggregator(driver)) = &self.machines[&node].process else {
            return false;
        };
        let health = (driver.node.get_coordinator())
            .get_member_health(member, self.read_clocks(node).monotonic);
        health.is_answering() && !health.misses_cut_off
    }

    /// Returns the epoch and the watermark of a running aggregator node.
    pub fn get_marks(&self, node: NodeId) -> Option<Marks> {
        Some(self.machines[&node].disk.store.as_ref()?.get_marks())
    }

    /// Returns whether the store of a running aggregator node holds a value for `key`.
    pub fn holds_value(&self, node: NodeId, key: &QueryKey) -> bool {
        let store = self.machines[&node].disk.store.as_ref();
        store.is_some_and(|store| matches!(store.get(key), Ok(Some(_))))
    }

    /// Returns the newest manifest version on the disk of `node`.
    pub fn get_manifest_version(&self, node: NodeId) -> u32 {
        self.machines[&node].manifest_version
    }

    /// Returns whether a bad disk at `node` would leave only a minority of its committee with one.
    pub fn tolerates_bad_disk(&self, node: NodeId) -> bool {
        let NodeId::Aggregator { committee, .. } = node else {
            return true;
        };
        let is_peer = |peer: NodeId| {
            peer != node
                && matches!(peer, NodeId::Aggregator { committee: other, .. } if other == committee)
        };
        let other_bad_disks = self
            .machines
            .iter()
            .filter(|(peer, machine)| machine.disk.is_bad && is_peer(**peer));
        other_bad_disks.count() + 1 < self.fixture.get_threshold()
    }

    /// Returns the refusal of new queries at a running member node, if it has one.
    pub(crate) fn find_log_refusal(&self, node: NodeId) -> Option<LogRefusal> {
        match &self.machines[&node].process {
            Some(Process::Member(process)) => process.driver.node.find_log_refusal(),
            _ => None,
        }
    }

    /// Returns the same for the member's home alone, which decides whether the node is ready.
    pub fn find_home_refusal(&self, node: NodeId) -> Option<LogRefusal> {
        match &self.machines[&node].process {
            Some(Process::Member(process)) => {
                (process.driver.node).find_home_refusal(self.read_clocks(node))
            }
            _ => None,
        }
    }

    /// Confirms the committee's clock at a running member node, as an operator who knows that it is right.
    pub fn confirm_time(&mut self, node: NodeId) {
        if let Some(Process::Member(process)) = &mut self.get_machine(node).process {
            process.driver.node.confirm_time();
            self.request_step(node, 0);
        }
    }

    /// Attests the disk of a waiting aggregator node, as an operator who knows that it is not bad.
    /// Returns whether the node accepts that.
    pub fn attest_disk(&mut self, node: NodeId) -> bool {
        let machine = self.get_machine(node);
        match &mut machine.process {
            _ if machine.disk.is_bad => false,
            Some(Process::Registers(process)) => {
                let wait = process.acceptor.get_state().wait;
                let is_accepted = wait.is_some_and(|wait| wait.refusal.is_none());
                if is_accepted {
                    process.acceptor.attest_disk();
                }
                is_accepted
            }
            Some(Process::Aggregator(driver)) => {
                let wait = driver.node.get_coordinator().get_acceptor_state().wait;
                wait.is_some_and(|wait| driver.node.attest_disk(wait.incarnation).is_ok())
            }
            _ => false,
        }
    }

    /// Delays every event of `node` until `duration` has passed.
    pub fn pause_node(&mut self, node: NodeId, duration: Micros) {
        let resume_at = self.network.now + duration;
        let machine = self.get_machine(node);
        machine.paused_until = machine.paused_until.max(resume_at);
    }

    /// Stops or resumes the syncs of an aggregator node.
    pub fn set_disk_stalled(&mut self, node: NodeId, is_stalled: bool) {
        self.get_machine(node).disk.is_stalled = is_stalled;
    }

    /// Makes every later sync of `node` take `delay` longer.
    pub(crate) fn delay_syncs(&mut self, node: NodeId, delay: Micros) {
        self.get_machine(node).disk.sync_delay = delay;
    }

    /// Stops or resumes the timers of the proposer of `node`.
    pub fn set_timer_stalled(&mut self, node: NodeId, is_stalled: bool) {
        if let Some(process) = self.get_register_process(node) {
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

    /// Adds `delay` to the round trip of each link for which `is_slow` holds in either order of its two nodes.
    /// It replaces that link's earlier delay.
    pub fn delay_round_trips(&mut self, delay: Micros, is_slow: impl Fn(NodeId, NodeId) -> bool) {
        let nodes = self.list_nodes();
        let links = itertools::iproduct!(nodes.clone(), nodes).filter(|&(first, second)| {
            first != second && (is_slow(first, second) || is_slow(second, first))
        });
        if let Some(model) = &mut self.network.link_model {
            (model.slow_links).extend(links.map(|link| (link.into(), delay)));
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

    /// Holds back the ordered packets from a sender to a receiver that satisfy `is_held`, and releases
    /// those that were held so far. They carry all publishing, and all frames of a [`crate::Load`].
    pub fn hold_packets(&mut self, is_held: impl Fn(NodeId, NodeId) -> bool + 'static) {
        self.network.set_link_filter(Box::new(is_held));
    }

    /// Passes each later frame through `alter_frame`, as a faulty sender would.
    pub fn alter_frames(&mut self, alter_frame: impl Fn(&mut Frame) + 'static) {
        self.alter_frame = Some(Box::new(alter_frame));
    }

    /// Sends `frame` without showing it to the checker.
    pub fn inject_frame(&mut self, frame: Frame) {
        self.network.send_frame(frame);
    }

    /// Loses the frames and packets that are held.
    pub fn drop_held_frames(&mut self) {
        self.network.held.clear();
        self.network.held_packets.clear();
    }

    /// Installs the manifests up to `version` on the disk of `node`, and in its process.
    pub fn install_manifest(&mut self, node: NodeId, version: u32) {
        if version <= self.get_manifest_version(node) {
            return;
        }
        self.get_machine(node).manifest_version = version;
        let (fixture, chain_index) = (self.fixture.clone(), version as usize - 1);
        match (&mut self.get_machine(node).process, node) {
            (Some(Process::Member(process)), NodeId::Member { member, .. }) => {
                process.driver.node.set_versions(
                    fixture.member_chains[usize::from(member.0)][chain_index].clone(),
                );
            }
            (Some(process), NodeId::Aggregator { aggregator, .. }) => {
                let versions =
                    fixture.aggregator_chains[usize::from(aggregator)][chain_index].clone();
                match process {
                    Process::Registers(process) => process.acceptor.set_versions(versions),
                    Process::Aggregator(driver) => driver.node.set_versions(versions),
                    Process::Member(_) => unreachable!("{node} is an aggregator node"),
                }
            }
            _ => {}
        }
    }

    /// Sends `request` to the gateway numbered `node` of its member, if that runs.
    pub fn submit_request(&mut self, request: Request, node: u8) {
        let node = NodeId::Member {
            member: request.key.member,
            node,
        };
        if self.machines[&node].costs.has_http_threads() {
            self.queue_task(node, Work::Request(request));
        } else {
            self.queue_request(node, request);
        }
    }

    /// Starts the graceful shutdown of a running member node, which then keeps running.
    pub fn drain_node(&mut self, node: NodeId) {
        if let Some(Process::Member(process)) = &mut self.get_machine(node).process {
            process.driver.node.start_draining();
            self.request_step(node, 0);
        }
    }

    /// Has the running member node `node` write `tag`, and returns whether that is stored.
    pub fn store_fence_tag(&mut self, node: NodeId, tag: FenceTag) -> bool {
        let Some(Process::Member(process)) = &mut self.get_machine(node).process else {
            panic!("{node} is not a running member node");
        };
        let is_stored = process.driver.node.store_fence_tags(&[tag]);
        self.request_step(node, 0);
        is_stored
    }

    /// Returns the tags that the process of `node` knows, once it has completed a read of the fence.
    pub fn get_fence_read(&mut self, node: NodeId) -> Option<Vec<FenceTag>> {
        match &self.get_machine(node).process {
            Some(Process::Member(process)) if process.fence.1.is_some() => {
                Some(process.fence.0.clone())
            }
            _ => None,
        }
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
            .machines
            .get_mut(&node)
            .and_then(|machine| machine.process.as_mut());
        let Some(Process::Registers(process)) = process else {
            return;
        };
        let proposer = &mut process.proposer;
        if proposer.get_epoch() == 0 {
            return;
        }
        for &request in requests {
            // A proposer reads only `failed_coordinators` and the timing.
            let submit = Submit {
                batch_at: None,
                query_id: request.key.query_id,
                fingerprint: request.compute_fingerprint(),
                manifest_version: 1,
                sealed_tokens: PerIdentifier::new(),
                cut_off: now,
                expires_at: now,
                failed_coordinators: preempts.into(),
                successors: Default::default(),
                share_slacks: Default::default(),
                is_retry_only: false,
                lookup_epoch: None,
                requires_complete: false,
                is_background: false,
            };
            if !proposer.join_query(request.key, 0, &submit) {
                proposer.start_query(request.key, 0, &submit, now);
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
        self.send_frames(node, outbox.into_frames());
    }
}
