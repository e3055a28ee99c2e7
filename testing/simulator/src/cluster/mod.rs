//! A simulated consortium: its nodes, and the loop that delivers their events.

mod control;
mod frames;
mod lifecycle;
mod publishing;
mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::{MILLISECOND, Micros, Now};

pub use self::frames::TraceEntry;
pub(crate) use self::publishing::PublishingInput;
use self::publishing::{MemberStore, Publishing};
use crate::checker::{CoverChecker, RefusalChecker};
use crate::costs::Costs;
use crate::disk::Disk;
use crate::driver::{Input, Thread};
use crate::network::{Channel, Event, Network, Packet};
use crate::process::Process;
use crate::processors::Processors;
use crate::{Checker, Fixture, Frame, Load, Mode, Request, START_UNIX_MS, Scenario, Violation};

/// The number of nodes of each member in [`Mode::System`].
pub(crate) const NODES_PER_MEMBER: u8 = 2;
/// The default in [`Mode::Load`].
pub(crate) const LOAD_NODES_PER_MEMBER: u8 = 3;

/// A query that has ended at a gateway.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The request.
    pub request: Request,
    /// How it has ended.
    pub outcome: Outcome,
    /// The virtual time of the response.
    pub sent_at: Micros,
}

/// One node's clocks, disk and process.
#[derive(Default)]
struct Machine {
    /// The newest manifest version on its disk.
    manifest_version: u32,
    disk: Disk,
    /// Every file of minimums that it has synced, oldest first.
    minimum_files: Vec<Vec<u8>>,
    /// What a member node has saved of the decision logs when its last process ended.
    log_record: nilhaven_protocol::member::LogRecord,
    clock_offset_ms: i64,
    /// The origin of its monotonic clock.
    started_at: Micros,
    paused_until: Micros,
    /// Counts its starts and stops, which discard the events of the earlier process.
    run: u32,
    process: Option<Process>,
    inputs: Vec<Input>,
    /// The CPU time of receiving `inputs`.
    receive_time: Micros,
    thread: Thread,
    costs: Costs,
    /// Its cores, in [`Cluster::processors`].
    processors_index: usize,
    /// The virtual time of the next [`Event::Wake`].
    wake_at: Micros,
    publishing: Option<Publishing>,
    /// The monotonic time of the next [`PublishingInput::Timeout`].
    publishing_timeout: Micros,
    refusals: RefusalChecker,
}

type FrameEditor = Box<dyn Fn(&mut Frame)>;

/// Every node of a scenario, in virtual time.
pub struct Cluster {
    /// The manifests and secrets.
    pub fixture: Arc<Fixture>,
    /// The history so far.
    pub checker: Checker,
    /// Every query that has ended, in order.
    pub answers: Vec<Answer>,
    /// The holders that a coordinator has reported as faulty.
    pub suspected_holders: BTreeSet<MemberId>,
    /// The members that have failed an audit.
    pub excluded_members: BTreeSet<MemberId>,
    /// The messages about each query, if they are recorded.
    pub(crate) traces: Option<BTreeMap<QueryKey, Vec<TraceEntry>>>,
    covers: CoverChecker,
    network: Network,
    /// Empty if nodes take no time to compute.
    processors: Vec<Processors>,
    machines: BTreeMap<NodeId, Box<Machine>>,
    /// Indexed by member.
    member_stores: Vec<MemberStore>,
    /// What a correct wall clock showed at time 0.
    origin_unix_ms: u64,
    first_violation: Option<Violation>,
    corruption_probability: f64,
    has_frozen_plans: bool,
    /// Whether most disks of a committee have ever been bad at once.
    has_exceeded_fault_model: bool,
    alter_frame: Option<FrameEditor>,
    /// The nodes' tuning and reply delays; `None` draws a tuning for each start.
    load: Option<Load>,
}

impl Cluster {
    /// Starts every node of `scenario`, with an empty disk and manifest version 1.
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        Self::from_fixture(Fixture::load(scenario), seed)
    }

    /// Like [`Self::new`], with the scenario and the manifests of `fixture`.
    pub fn from_fixture(fixture: Arc<Fixture>, seed: u64) -> Self {
        Self::start(fixture, seed, None)
    }

    /// Like [`Self::new`], with the consortium, links, cores and tuning of `load`, but without its traffic and failure.
    pub fn from_load(load: Load, seed: u64) -> Self {
        Self::start(load.create_fixture(), seed, Some(load))
    }

    fn start(fixture: Arc<Fixture>, seed: u64, load: Option<Load>) -> Self {
        let scenario = fixture.scenario;
        let mut cluster = Self {
            checker: Checker::new(fixture.clone()),
            answers: Vec::new(),
            suspected_holders: BTreeSet::new(),
            excluded_members: BTreeSet::new(),
            traces: None,
            covers: CoverChecker::default(),
            network: Network::new(seed),
            processors: Vec::new(),
            machines: BTreeMap::new(),
            member_stores: fixture
                .list_members()
                .map(|_| MemberStore::default())
                .collect(),
            origin_unix_ms: START_UNIX_MS,
            first_violation: None,
            corruption_probability: 0.0,
            has_frozen_plans: false,
            has_exceeded_fault_model: false,
            alter_frame: None,
            load,
            fixture,
        };
        let aggregators =
            itertools::iproduct!(0..scenario.committee_count, 0..scenario.aggregator_count);
        let mut nodes =
            Vec::from_iter(
                aggregators.map(|(committee, aggregator)| NodeId::Aggregator {
                    aggregator,
                    committee,
                }),
            );
        nodes.extend(
            cluster
                .fixture
                .list_members()
                .flat_map(|member| cluster.list_member_nodes(member)),
        );
        for &node in &nodes {
            cluster.machines.entry(node).or_default().manifest_version = 1;
        }
        if let Some(load) = cluster.load.clone() {
            cluster.install_hardware(&nodes, &load);
        }
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster
    }

    /// Lists the nodes of `member`, running or not.
    pub fn list_member_nodes(&self, member: MemberId) -> Vec<NodeId> {
        let node_count = match self.fixture.scenario.mode {
            Mode::Registers => 0,
            Mode::System => NODES_PER_MEMBER,
            Mode::Load(_) => {
                (self.load.as_ref()).map_or(LOAD_NODES_PER_MEMBER, |load| load.nodes_per_member)
            }
        };
        (0..node_count)
            .map(|node| NodeId::Member { member, node })
            .collect()
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Micros {
        self.network.now
    }

    /// Returns what a correct wall clock shows.
    pub fn get_unix_ms(&self) -> u64 {
        self.origin_unix_ms + self.network.now / MILLISECOND
    }

    /// Returns the first violation so far.
    pub fn check_history(&self) -> Result<(), Violation> {
        self.first_violation.clone().map_or(Ok(()), Err)?;
        self.checker.check_unchosen_values()
    }

    /// Records a violation if some quorum of acceptors would now overlook a chosen value.
    pub fn check_stores(&mut self) {
        let lost = self
            .checker
            .list_quorums()
            .find(|(key, committee, ballot)| {
                let unaware = self.machines.iter().filter(|(node, machine)| {
    matches!(node, NodeId::Aggregator { committee: other, .. } if other == committee) && machine.disk.is_unaware(key, *ballot)
});
unaware.count() >= self.fixture.get_threshold()
});
        self.record_result(lost.map_or(Ok(()), |(key, ..)| Err(Violation::ChosenValueLost(key))));
    }

    /// Handles every event of the next `duration`.
    pub fn run_for(&mut self, duration: Micros) {
        self.run_until_frame(duration, |_| false);
    }

    /// Runs until a frame that satisfies `is_last` has been handled, or for `timeout`. Returns that
    /// frame's sender and receiver.
    pub fn run_until_frame(
        &mut self,
        timeout: Micros,
        mut is_last: impl FnMut(&Frame) -> bool,
    ) -> Option<(NodeId, NodeId)> {
        let deadline = self.network.now + timeout;
        while let Some((node, run, event)) = self.network.pop_event(deadline) {
            match event {
                Event::TaskStarted { task, core } => self.run_task(task, core),
                Event::CoreReleased(core) => self.assign_cores(node, Some(core)),
                event => {
                    let Some(event) = self.filter_event(node, run, event) else {
                        continue;
                    };
                    let last_link = match &event {
                        Event::Input(Input::Message(frame)) if is_last(frame) => {
                            Some((frame.sender, node))
                        }
                        _ => None,
                    };
                    let result = self.handle_event(node, event);
                    self.record_result(result);
                    if last_link.is_some() {
                        if !self.machines[&node].inputs.is_empty() {
                            self.run_step(node);
                        }
                        return last_link;
                    }
                }
            }
        }
        None
    }

    /// Drops an obsolete event, and postpones that of a paused node.
    fn filter_event(&mut self, node: NodeId, run: Option<u32>, event: Event) -> Option<Event> {
        let now = self.network.now;
        // In `Mode::Registers` shares are addressed to member nodes that do not exist.
        let machine = self.machines.get_mut(&node)?;
        if machine.process.is_none() || run.is_some_and(|run| run != machine.run) {
            return None;
        }
        if machine.paused_until > now {
            self.network
                .schedule_event(node, run, machine.paused_until - now, event);
            return None;
        }
        match event {
            Event::Wake if now < machine.wake_at => return None,
            Event::Wake => machine.wake_at = Micros::MAX,
            Event::Synced {
                open_count,
                sequence,
            } if !machine.disk.finish_sync(open_count, sequence) => return None,
            _ => {}
        }
        Some(event)
    }

    fn handle_event(&mut self, node: NodeId, event: Event) -> Result<(), Violation> {
        let process = self.get_machine(node).process.as_mut();
        match (event, process.expect("only a running node gets events")) {
            (event, Process::Registers(_)) => return self.handle_register_event(node, event),
            (Event::Publishing(input), _) => return self.handle_publishing_input(node, input),
            (
                Event::Packet(Packet {
                    link,
                    channel: Channel::Publishing,
                    bytes,
                    ..
                }),
                _,
            ) => {
                return self.handle_publishing_input(node, PublishingInput::Packet(link[0], bytes));
            }
            (Event::Packet(packet), _) => {
                let machine = self.get_machine(node);
                machine.receive_time += machine.costs.get_receive_cost(packet.weight);
                self.push_input(node, Input::Packet(packet.link[0], packet.bytes))
            }
            (Event::Input(input), _) => self.push_input(node, input),
            (Event::Wake, _) => self.wake_node(node),
            (Event::Synced { sequence, .. }, Process::Aggregator(driver)) => {
                driver.node.handle_sync_result(Ok(sequence));
                self.request_step(node, 0);
            }
            (Event::JobFinished { job_id, started_at }, Process::Aggregator(driver)) => {
                driver.run_job(job_id, started_at);
                self.observe_disk(node);
                self.request_step(node, 0);
            }
            (Event::JobFinished { job_id, started_at }, Process::Member(process)) => {
                process.driver.run_job(job_id, started_at);
                self.request_step(node, 0);
            }
            _ => unreachable!("{node} has no such event"),
        }
        Ok(())
    }

    /// Schedules `event` for the current process of `node`.
    fn schedule_event(&mut self, node: NodeId, delay: Micros, event: Event) {
        self.network
            .schedule_event(node, Some(self.machines[&node].run), delay, event);
    }

    fn record_result(&mut self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            self.first_violation.get_or_insert(violation);
        }
    }

    fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines
            .get_mut(&node)
            .expect("node is in the scenario")
    }

    fn read_clocks(&self, node: NodeId) -> Now {
        let machine = &self.machines[&node];
        Now {
            monotonic: self.network.now - machine.started_at,
            unix_ms: self
                .get_unix_ms()
                .saturating_add_signed(machine.clock_offset_ms),
        }
    }
}
