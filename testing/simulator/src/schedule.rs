//! One random schedule: faults and queries, then a fault-free phase that must make progress.

mod clock_errors;
mod markers;

use std::sync::Arc;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{MemberMessage, Rejection};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use self::clock_errors::ClockErrors;
pub use self::markers::run_marker_schedule;
use crate::cluster::NODES_PER_MEMBER;
use crate::faults::{Partition, draw_conditions, draw_disk_fault, draw_step, get_step, pick_one};
use crate::{
    Answer, Cluster, Conditions, DiskFault, Fixture, Frame, Mode, Request, Scenario, SimulationRng,
    Statistics, Violation,
};

/// How long each stage of the fault-free phase may take. A recovery round expires after 4 s, and a
/// third committee may wait for such a round in each of the other two.
const PROGRESS_TIMEOUT: Micros = 20 * SECOND;
const DAY_MS: i64 = 86_400_000;
const MAX_CLIENT_LEAD_MS: i64 = 2000;

#[derive(Clone, Copy)]
enum Action {
    StartQuery,
    RetryQuery,
    /// Crashes a random node.
    Crash,
    /// Crashes one end of the next frame of a random protocol step.
    CrashAtStep,
    /// Crashes several nodes of one committee, so that their recoveries overlap.
    CrashGroup,
    /// Stops a minority of one committee, and lets the others recover from attested sources.
    CrashWithoutMinority,
    /// Crashes every node of some members.
    CrashMembers,
    ReopenStore,
    AddPartition,
    HealPartition,
    Pause,
    StallDisk,
    StallTimer,
    JumpClock,
    SpreadManifest,
    ChangeLevels,
    ResetLinks,
}

/// Each action with its mean weight. A schedule scales each weight, and switches some actions off.
const WEIGHTS: [(Action, u32); 17] = [
    (Action::StartQuery, 14),
    (Action::RetryQuery, 24),
    (Action::Crash, 3),
    (Action::CrashAtStep, 4),
    (Action::CrashGroup, 1),
    (Action::CrashWithoutMinority, 1),
    (Action::CrashMembers, 2),
    (Action::ReopenStore, 1),
    (Action::AddPartition, 8),
    (Action::HealPartition, 6),
    (Action::Pause, 1),
    (Action::StallDisk, 2),
    (Action::StallTimer, 2),
    (Action::JumpClock, 2),
    (Action::SpreadManifest, 6),
    (Action::ChangeLevels, 2),
    (Action::ResetLinks, 1),
];

/// The probability that a crashed node starts again after an action.
const RESTART_PROBABILITY: f64 = 0.15;

/// Runs the schedule that `seed` determines, and returns its first violation.
pub fn run_schedule(mode: Mode, seed: u64) -> Result<Statistics, Violation> {
    run_schedule_with(mode, seed, RESTART_PROBABILITY, false)
}

/// The same in [`Mode::System`] with member nodes that stay down for long, so that refusals become final.
pub fn run_member_outage_schedule(seed: u64) -> Result<Statistics, Violation> {
    run_schedule_with(Mode::System, seed, RESTART_PROBABILITY / 16.0, false)
}

/// The same in [`Mode::System`] with false reports of invalid sums, so that coordinators audit honest members.
pub fn run_audit_schedule(seed: u64) -> Result<Statistics, Violation> {
    run_schedule_with(Mode::System, seed, RESTART_PROBABILITY, true)
}

/// Like [`run_schedule`], always with added committees, and with the homes of [`Fixture::load_with_homes`].
pub fn run_home_schedule(mode: Mode, seed: u64) -> Result<Statistics, Violation> {
    let mut rng = SimulationRng::seed_from_u64(seed);
    let (aggregator_count, committee_count) = pick_one(&[(3, 2), (3, 3), (3, 3), (5, 2)], &mut rng);
    let fixture = Fixture::load_with_homes(Scenario {
        mode,
        aggregator_count,
        committee_count,
        retention_s: pick_one(&[1, 3600], &mut rng),
    });
    run_fixture(fixture, rng, RESTART_PROBABILITY, false)
}

fn run_schedule_with(
    mode: Mode,
    seed: u64,
    member_restart_probability: f64,
    has_audits: bool,
) -> Result<Statistics, Violation> {
    let mut rng = SimulationRng::seed_from_u64(seed);
    let aggregator_count = pick_one(&[3, 3, 3, 3, 5, 5, 5, 7], &mut rng);
    let committee_counts: &[u8] = match aggregator_count {
        3 => &[1, 1, 2, 2, 3],
        _ => &[1, 1, 1, 1, 2],
    };
    let scenario = Scenario {
        mode,
        aggregator_count,
        committee_count: pick_one(committee_counts, &mut rng),
        retention_s: pick_one(&[1, 3600], &mut rng),
    };
    let fixture = match seed % 4 {
        3 => Fixture::load_unauthenticated(scenario),
        _ => Fixture::load(scenario),
    };
    run_fixture(fixture, rng, member_restart_probability, has_audits)
}

fn run_fixture(
    fixture: Arc<Fixture>,
    mut rng: SimulationRng,
    member_restart_probability: f64,
    has_audits: bool,
) -> Result<Statistics, Violation> {
    let scenario = fixture.scenario;
    let cluster = Cluster::from_fixture(fixture, rng.random());
    let mut schedule = Schedule::new(cluster, scenario, rng, has_audits);
    schedule.inject_faults(member_restart_probability);
    schedule.end_faults();
    let progress = schedule.check_progress();
    schedule.cluster.check_history()?;
    progress.map(|()| schedule.cluster.checker.statistics)
}

struct Schedule {
    cluster: Cluster,
    scenario: Scenario,
    rng: SimulationRng,
    nodes: Vec<NodeId>,
    requests: Vec<Request>,
    partitions: Vec<Partition>,
    clock_errors: ClockErrors,
    /// Whether each action is preceded by [`Self::report_invalid_sum`].
    has_audits: bool,
}

impl Schedule {
    fn new(cluster: Cluster, scenario: Scenario, rng: SimulationRng, has_audits: bool) -> Self {
        Self {
            nodes: cluster.list_nodes(),
            cluster,
            scenario,
            rng,
            requests: Vec::new(),
            partitions: Vec::new(),
            clock_errors: ClockErrors::default(),
            has_audits,
        }
    }

    fn inject_faults(&mut self, member_restart_probability: f64) {
        let rng = &mut self.rng;
        let weights = WEIGHTS.map(|(action, weight)| match action {
            Action::StartQuery
            | Action::RetryQuery
            | Action::HealPartition
            | Action::SpreadManifest => (action, weight * rng.random_range(1..=3)),
            _ => (action, weight * pick_one(&[0, 1, 2, 4], rng)),
        });
        // One schedule in eight has faults during the first start too.
        if rng.random_bool(7.0 / 8.0) {
            self.cluster.run_for(match self.scenario.mode {
                Mode::Registers => SECOND / 2,
                Mode::System | Mode::Load(_) => 5 * SECOND / 2,
            });
        }
        self.cluster.set_conditions(draw_conditions(rng));
        let max_gap = pick_one(&[30, 100, 250], rng) * MILLISECOND;
        for _ in 0..rng.random_range(20..100) {
            if self.has_audits {
                self.report_invalid_sum();
            }
            let action = weights.choose_weighted(&mut self.rng, |entry| entry.1);
            self.perform_action(action.expect("some weights are positive").0);
            let gap = self.rng.random_range(0..max_gap);
            self.cluster.run_for(gap);
            if self.rng.random_bool(0.25) {
                self.cluster.check_stores();
            }
            for &node in &self.nodes {
                let probability = match node {
                    NodeId::Member { .. } => member_restart_probability,
                    NodeId::Aggregator { .. } => RESTART_PROBABILITY,
                };
                if self.rng.random_bool(probability) {
                    self.cluster.start_node(node);
                    self.cluster.set_disk_stalled(node, false);
                }
            }
        }
    }

    /// Sends a random member's report of an invalid sum to every aggregator node.
    fn report_invalid_sum(&mut self) {
        let member = self.pick_member();
        let sender = self.cluster.list_member_nodes(member)[0];
        for &receiver in &self.nodes {
            if matches!(receiver, NodeId::Aggregator { .. }) {
                self.cluster.inject_frame(Frame {
                    sender,
                    receiver,
                    message: MemberMessage::InvalidSum.into(),
                });
            }
        }
    }

    fn pick_aggregator(&mut self, committee: u8) -> NodeId {
        NodeId::Aggregator {
            aggregator: self.rng.random_range(0..self.scenario.aggregator_count),
            committee,
        }
    }

    fn perform_action(&mut self, action: Action) {
        let committee = self.rng.random_range(0..self.scenario.committee_count);
        let nodes = [
            self.pick_aggregator(committee),
            pick_one(&self.nodes, &mut self.rng),
        ];
        let node = pick_one(&nodes, &mut self.rng);
        match action {
            Action::StartQuery => {
                let offset_ms = pick_one(&[0, 0, 0, -900, MAX_CLIENT_LEAD_MS], &mut self.rng);
                let request = self.create_request(offset_ms);
                for _ in 0..self.rng.random_range(1..=3) {
                    self.send_request(request);
                }
            }
            Action::RetryQuery => {
                let recent_count = pick_one(&[1, 1, 3, usize::MAX], &mut self.rng);
                let recent = &self.requests[self.requests.len().saturating_sub(recent_count)..];
                if let Some(&request) = recent.choose(&mut self.rng) {
                    let is_conflict = self.rng.random_bool(0.1);
                    self.send_request(if is_conflict {
                        request.create_conflict()
                    } else {
                        request
                    });
                }
            }
            Action::Crash => self.crash_node(node),
            Action::CrashAtStep => {
                let (step, rng) = (draw_step(&mut self.rng), &mut self.rng);
                let link = self
                    .cluster
                    .run_until_frame(SECOND / 2, |frame| get_step(frame) == step && rng.random());
                if let Some(link) = link {
                    let node = pick_one(&[link.0, link.1], &mut self.rng);
                    self.crash_node(node);
                }
            }
            Action::CrashGroup => {
                for _ in 0..self.scenario.aggregator_count {
                    let node = self.pick_aggregator(committee);
                    self.crash_node(node);
                }
            }
            Action::CrashWithoutMinority => self.crash_without_minority(committee),
            Action::ReopenStore => self.cluster.reopen_store(node),
            Action::AddPartition => {
                self.partitions.truncate(2);
                self.partitions
                    .insert(0, Partition::draw(&self.nodes, &mut self.rng));
                self.apply_partitions();
            }
            Action::HealPartition => {
                self.partitions.retain(|_| self.rng.random_bool(0.3));
                self.apply_partitions();
            }
            Action::Pause => self
                .cluster
                .pause_node(node, self.rng.random_range(0..SECOND)),
            Action::StallDisk => self.cluster.set_disk_stalled(node, true),
            Action::StallTimer => self
                .cluster
                .set_timer_stalled(node, self.rng.random_bool(0.8)),
            Action::JumpClock => {
                let max_offset_ms = pick_one(&[1000, 3000, 3000, DAY_MS], &mut self.rng);
                let offset_ms = self.rng.random_range(-max_offset_ms..=max_offset_ms);
                let is_shared = self.rng.random_bool(0.2);
                for &other in self
                    .nodes
                    .iter()
                    .filter(|&&other| other == node || is_shared)
                {
                    self.cluster.set_clock_offset(other, offset_ms);
                    let threshold = self.cluster.fixture.get_threshold();
                    let unix_ms = self.cluster.get_unix_ms();
                    (self.clock_errors).observe_offset(other, offset_ms, threshold, unix_ms);
                }
            }
            Action::SpreadManifest => {
                let versions = self
                    .nodes
                    .iter()
                    .map(|&node| self.cluster.get_manifest_version(node));
                let version = versions.max().unwrap_or(1) + u32::from(self.rng.random_bool(0.5));
                let version = version.min(self.scenario.committee_count.into());
                for &node in &self.nodes {
                    // The first committee is the slowest, which leaves it open for longer.
                    let is_first = matches!(node, NodeId::Aggregator { committee: 0, .. });
                    if self.rng.random_bool(if is_first { 0.3 } else { 0.8 }) {
                        self.cluster.install_manifest(node, version);
                    }
                }
            }
            Action::ChangeLevels => self
                .cluster
                .fixture
                .list_members()
                .for_each(|member| self.cluster.change_levels(member)),
            Action::CrashMembers => {
                for _ in 0..pick_one(&[1, 1, 1, 2, 6], &mut self.rng) {
                    let member = self.pick_member();
                    self.cluster
                        .list_member_nodes(member)
                        .into_iter()
                        .for_each(|node| self.crash_node(node));
                }
            }
            Action::ResetLinks => self.cluster.reset_links(node),
        }
    }

    fn crash_without_minority(&mut self, committee: u8) {
        for _ in 0..self.scenario.aggregator_count / 2 {
            let [missing, crashed] = [(); 2].map(|()| self.pick_aggregator(committee));
            self.crash_node(crashed);
            self.cluster.crash_node(missing, DiskFault::ProcessKilled);
        }
        self.cluster.run_for(6 * SECOND / 5);
        for &node in &self.nodes {
            self.cluster.attest_disk(node);
        }
    }

    fn crash_node(&mut self, node: NodeId) {
        if self.rng.random() {
            self.cluster.reset_links(node);
        }
        let fault = draw_disk_fault(self.cluster.tolerates_bad_disk(node), &mut self.rng);
        self.cluster.crash_node(node, fault);
        self.clock_errors.observe_crash(node);
        if matches!(node, NodeId::Aggregator { .. }) && self.rng.random_bool(0.8) {
            self.cluster.start_node(node);
        }
    }

    fn apply_partitions(&mut self) {
        if self.rng.random_bool(0.3) {
            self.cluster.drop_held_frames();
        }
        let partitions = self.partitions.clone();
        self.cluster.hold_packets(move |sender, receiver| {
            partitions
                .iter()
                .any(|partition| partition.holds_packet(sender, receiver))
        });
        let partitions = self.partitions.clone();
        self.cluster.hold_frames(move |frame| {
            partitions
                .iter()
                .any(|partition| partition.holds_frame(frame))
        });
    }

    fn pick_member(&mut self) -> MemberId {
        MemberId(
            self.rng
                .random_range(0..self.cluster.fixture.member_secrets.len() as u16),
        )
    }

    fn create_request(&mut self, offset_ms: i64) -> Request {
        let member = self.pick_member().0;
        let unix_ms = self.cluster.get_unix_ms().saturating_add_signed(offset_ms);
        let request = Request::new(member, unix_ms, self.requests.len() as u16);
        self.requests.push(request);
        request
    }

    /// Returns a proposer in the committee that owns `request` under manifest `version`, after
    /// telling it the epochs of a random part of its committee.
    fn prepare_proposer(&mut self, request: Request, version: u32) -> NodeId {
        let committee = request
            .key
            .select_committee(self.cluster.fixture.get_manifest(version));
        let node = self.pick_aggregator(committee);
        for _ in 0..pick_one(&[0, 2, 8], &mut self.rng) {
            let peer = self.pick_aggregator(committee);
            self.cluster.share_epoch(peer, node);
        }
        node
    }

    fn send_request(&mut self, request: Request) {
        if self.scenario.mode != Mode::Registers {
            return self
                .cluster
                .submit_request(request, self.rng.random_range(0..NODES_PER_MEMBER));
        }
        let version = self.rng.random_range(1..=self.scenario.committee_count);
        let node = self.prepare_proposer(request, version.into());
        // Mostly both members; sometimes a refusal, or a faulty coordinator's set below k.
        let responder_count = pick_one(&[2, 2, 2, 2, 2, 2, 2, 2, 0, 1], &mut self.rng);
        let requests = [request, pick_one(&self.requests, &mut self.rng)];
        let requests = &requests[..pick_one(&[1, 1, 1, 2], &mut self.rng)];
        self.cluster
            .propose_values(node, requests, responder_count, self.rng.random_bool(0.7));
    }

    fn end_faults(&mut self) {
        self.cluster.set_conditions(Conditions::FAULT_FREE);
        self.partitions.clear();
        self.apply_partitions();
        for &node in &self.nodes {
            self.cluster.start_node(node);
            self.cluster.set_disk_stalled(node, false);
            self.cluster.set_timer_stalled(node, false);
            self.cluster.set_clock_offset(node, 0);
            self.cluster
                .install_manifest(node, self.scenario.committee_count.into());
        }
    }

    /// Calls `attempt` until it returns true.
    fn repeat_until(
        &mut self,
        failure: &'static str,
        mut attempt: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT;
        while !attempt(self) {
            if self.cluster.get_time() > deadline {
                return Err(Violation::NoProgress(failure));
            }
        }
        Ok(())
    }

    fn check_progress(&mut self) -> Result<(), Violation> {
        let mut aggregators = self.nodes.clone();
        aggregators.retain(|node| matches!(node, NodeId::Aggregator { .. }));
        self.repeat_until("an acceptor does not vote", |schedule| {
            schedule.cluster.run_for(50 * MILLISECOND);
            aggregators
                .iter()
                .all(|&node| schedule.cluster.is_voting(node))
        })?;
        self.cluster.check_stores();
        // Wrong clocks may have moved a watermark, which costs availability until time passes it.
        let marks = aggregators
            .iter()
            .filter_map(|&node| self.cluster.get_marks(node));
        let watermark_ms = marks.map(|marks| marks.watermark_ms).max();
        self.cluster
            .advance_unix_time(watermark_ms.unwrap_or_default());
        match self.scenario.mode {
            Mode::Registers => self.check_register_progress(),
            Mode::System | Mode::Load(_) => self.check_system_progress(),
        }
    }

    /// Retries every request, which exposes a lost value, and then has a new value chosen.
    fn check_register_progress(&mut self) -> Result<(), Violation> {
        let version = self.scenario.committee_count.into();
        for request in self.requests.clone() {
            let node = self.prepare_proposer(request, version);
            self.cluster.propose_values(node, &[request], 2, true);
        }
        self.repeat_until("no new value is chosen", |schedule| {
            let request = schedule.create_request(0);
            let node = schedule.prepare_proposer(request, version);
            schedule.cluster.propose_values(node, &[request], 2, false);
            schedule.cluster.run_for(100 * MILLISECOND);
            schedule.cluster.checker.count_quorums(&request.key) > 0
        })
    }

    /// Has a new query answered by all members, and every earlier one answered finally.
    fn check_system_progress(&mut self) -> Result<(), Violation> {
        let mut unanswered = self.requests.clone();
        let member_count = self.cluster.fixture.member_secrets.len() as u16;
        self.repeat_until("no new query gets a verdict of all members", |schedule| {
            let request = schedule.create_request(0);
            schedule.run_queries(&[request]).iter().any(|answer| {
                answer.request == request
                    && matches!(answer.outcome, Outcome::Verdict { counts, .. } if counts.live == member_count)
            })
        })?;
        let progress = self.repeat_until("a retry gets no final answer", |schedule| {
            schedule.retry_requests(&mut unanswered)
        });
        if progress.is_err()
            && let Some(end_ms) = self.find_permitted_refusal_end(&unanswered)
        {
            let remaining_ms = end_ms.saturating_sub(self.cluster.get_unix_ms());
            self.cluster.run_for(remaining_ms * MILLISECOND);
            if self.retry_requests(&mut unanswered) {
                return Ok(());
            }
        }
        progress
    }

    /// Removes the requests that get a final answer from `unanswered`, and returns whether none remains.
    fn retry_requests(&mut self, unanswered: &mut Vec<Request>) -> bool {
        for answer in self.run_queries(unanswered) {
            if !matches!(answer.outcome, Outcome::Rejected(rejection) if rejection != Rejection::Expired)
            {
                unanswered.retain(|&request| request != answer.request);
            }
        }
        unanswered.is_empty()
    }

    /// Returns the end of the last refusal, if every node that could answer one of `requests` has a permitted one.
    fn find_permitted_refusal_end(&self, requests: &[Request]) -> Option<u64> {
        let mut end_ms = 0;
        for member in requests.iter().map(|request| request.key.member) {
            for node in self.cluster.list_member_nodes(member) {
                let refusal = (self.cluster.find_log_refusal(node))
                    .filter(|&refusal| self.clock_errors.permits_refusal(member, refusal))?;
                end_ms = end_ms.max(refusal.end_ms);
            }
        }
        Some(end_ms)
    }

    fn run_queries(&mut self, requests: &[Request]) -> Vec<Answer> {
        self.cluster.answers.clear();
        requests
            .iter()
            .for_each(|&request| self.send_request(request));
        self.cluster.run_for(QUERY_DEADLINE);
        std::mem::take(&mut self.cluster.answers)
    }
}
