//! Random schedules in which any number of aggregator disks go bad, under wrong clocks.
//!
//! The acceptors may then choose a second value, so only what clients get is checked.

use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::{Cluster, DiskFault, Fixture, Mode, Request, Scenario, SimulationRng, Violation};

const DISASTER_COUNT: usize = 3;
/// The members below this number query, restart and lose their disks. The others keep running.
const QUERIER_COUNT: u16 = 2;
const CLOCK_OFFSETS_MS: [i64; 6] = [0, 0, 0, -5_000, -100_000, 86_400_000];

/// What the retries of a disaster schedule have got.
#[derive(Clone, Copy, Debug, Default)]
pub struct DisasterCounts {
    /// The retries that got their first answer.
    pub repeated_count: usize,
    /// The retries whose IDs had expired.
    pub expired_count: usize,
}

struct DisasterSchedule {
    cluster: Cluster,
    rng: SimulationRng,
    aggregators: Vec<NodeId>,
    clock_offset_ms: i64,
    requests: Vec<Request>,
}

/// Checks that no query ID gets two answers, that only real losses expire IDs, and that verdicts resume.
pub fn run_disaster_schedule(seed: u64) -> Result<DisasterCounts, Violation> {
    run_with_committees(seed, 1)
}

/// The same with an added committee, which is the only home of one querier and half of the other's.
pub fn run_home_disaster_schedule(seed: u64) -> Result<DisasterCounts, Violation> {
    run_with_committees(seed, 2)
}

fn run_with_committees(seed: u64, committee_count: u8) -> Result<DisasterCounts, Violation> {
    let mut rng = SimulationRng::seed_from_u64(seed);
    let scenario = Scenario {
        mode: Mode::System,
        aggregator_count: if rng.random() { 3 } else { 5 },
        committee_count,
        retention_s: 3600,
    };
    let cluster = Cluster::from_fixture(Fixture::load_with_homes(scenario), rng.random());
    let mut aggregators = cluster.list_nodes();
    aggregators.retain(|node| matches!(node, NodeId::Aggregator { .. }));
    let mut schedule = DisasterSchedule {
        cluster,
        rng,
        aggregators,
        clock_offset_ms: 0,
        requests: Vec::new(),
    };
    schedule.cluster.run_for(2 * SECOND);
    for round in 0..DISASTER_COUNT {
        for &node in &schedule.aggregators {
            if round == 0 || schedule.rng.random() {
                schedule.cluster.back_up_disk(node);
            }
        }
        schedule.run_queries(3);
        // The committee is added before the first disaster or after it.
        if committee_count > 1 && round == 0 && schedule.rng.random() {
            schedule.install_last_manifest();
            schedule.cluster.run_for(2 * SECOND);
            schedule.run_queries(3);
        }
        schedule.cause_disaster();
        schedule.install_last_manifest();
        let retry_count = schedule.rng.random_range(2..12);
        (0..retry_count).for_each(|_| schedule.run_queries(0));
        if schedule.rng.random() {
            schedule.cluster.run_for(62 * SECOND);
        }
    }
    schedule.set_clocks(0);
    let progress = schedule.wait_for_verdict();
    let counts = schedule.check_answers()?;
    progress.map(|()| counts)
}

impl DisasterSchedule {
    /// Adds `new_count` requests, and sends every request so far to a random node of its member.
    fn run_queries(&mut self, new_count: usize) {
        for _ in 0..new_count {
            let lead_ms = [0, 0, -30_000, 59_000].choose(&mut self.rng).unwrap_or(&0);
            let timestamp_ms =
                (self.cluster.get_unix_ms()).saturating_add_signed(self.clock_offset_ms + lead_ms);
            let (member, serial) = (self.rng.random_range(0..QUERIER_COUNT), self.requests.len());
            (self.requests).push(Request::new(member, timestamp_ms, serial as u16));
        }
        for &request in &self.requests {
            self.cluster
                .submit_request(request, self.rng.random_range(0..2));
        }
        self.cluster.run_for(QUERY_DEADLINE);
    }

    fn install_last_manifest(&mut self) {
        let version = self.cluster.fixture.scenario.committee_count.into();
        for node in self.cluster.list_nodes() {
            self.cluster.install_manifest(node, version);
        }
    }

    fn set_clocks(&mut self, offset_ms: i64) {
        self.clock_offset_ms = offset_ms;
        for &node in &self.aggregators {
            self.cluster.set_clock_offset(node, offset_ms);
        }
    }

    fn cause_disaster(&mut self) {
        use DiskFault::{Moved, ProcessKilled, Replaced, Restored, TailLost};

        // Nobody can notice the loss of a vote that no surviving member node has heard of.
        self.cluster.run_for(600 * MILLISECOND);
        let offset_ms = *CLOCK_OFFSETS_MS.choose(&mut self.rng).unwrap_or(&0);
        self.set_clocks(offset_ms);
        for &node in &self.aggregators {
            match [ProcessKilled, TailLost, Restored, Restored, Replaced, Moved]
                .get(self.rng.random_range(0..7))
            {
                Some(Restored) => self.cluster.restore_disk(node),
                Some(&fault) => self.cluster.crash_node_unchecked(node, fault),
                None => {}
            }
        }
        // A node that starts while the clocks are ahead must assume that this time has passed.
        for member in (0..QUERIER_COUNT).filter(|_| offset_ms <= 0) {
            for node in self.cluster.list_member_nodes(MemberId(member)) {
                if let Some(&fault) =
                    [TailLost, Restored, Replaced].get(self.rng.random_range(0..5))
                {
                    self.cluster.crash_node(node, fault);
                }
            }
        }
        for node in self.cluster.list_nodes() {
            self.cluster.start_node(node);
        }
        for member in self.cluster.fixture.list_members() {
            self.cluster.change_levels(member);
        }
    }

    fn wait_for_verdict(&mut self) -> Result<(), Violation> {
        for _ in 0..15 {
            self.cluster.run_for(5 * SECOND);
            let request = Request::new(0, self.cluster.get_unix_ms(), 0);
            self.cluster.submit_request(request, 0);
            self.run_queries(0);
            let mut answers = self.cluster.answers.iter();
            if answers.any(|answer| {
                answer.request.key == request.key
                    && matches!(answer.outcome, Outcome::Verdict { .. })
            }) {
                return Ok(());
            }
        }
        Err(Violation::NoProgress("a new query gets no verdict in 75 s"))
    }

    fn check_answers(&self) -> Result<DisasterCounts, Violation> {
        if let Err(violation @ (Violation::FalseLoss(_) | Violation::BrokenContract(_))) =
            self.cluster.check_history()
        {
            return Err(violation);
        }
        let (mut counts, mut first_outcomes) = (DisasterCounts::default(), BTreeMap::new());
        for answer in &self.cluster.answers {
            let key = answer.request.key;
            match &answer.outcome {
                Outcome::Rejected(Rejection::Expired) => counts.expired_count += 1,
                Outcome::Rejected(_) | Outcome::FutureId => {}
                outcome => match first_outcomes.insert(key, outcome) {
                    None => {}
                    Some(first) if first == outcome => counts.repeated_count += 1,
                    Some(_) => return Err(Violation::WrongOutcome(key, outcome.clone().into())),
                },
            }
        }
        Ok(counts)
    }
}
