//! Runs the clocks of a whole consortium through seeded power cuts, reboots, old disks, skews and jumps.

use nilhaven_time::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const MEMBER_COUNT: usize = 5;
const NODES_PER_MEMBER: usize = 3;
const AGGREGATOR_COUNT: usize = 3;
const AGGREGATOR_MAJORITY: usize = 2;
const STEP_MS: u64 = 1_000;
const DAY_MS: u64 = 86_400_000;
const MAX_SKEW_MS: i64 = 2_000;
/// A gap that agreeing clocks accept, with their skew on either side.
const TOLERANCE_MS: i64 = MAX_CLOCK_DIFFERENCE_MS as i64 + 2 * MAX_SKEW_MS;
const OUTAGES_MS: [u64; 6] = [1_000, 12_000, 35_000, 600_000, 7_200_000, 2 * DAY_MS];
/// No error is behind by as much as the outages add up to, since such clocks look as if no time had passed.
const CLOCK_ERRORS_MS: [i64; 4] = [300_000, 7_200_000, 3 * DAY_MS as i64, -400 * DAY_MS as i64];

#[derive(Default)]
struct Machine {
    /// `None` while it is off.
    booted_at_ms: Option<u64>,
    boot_count: u32,
    clock_error_ms: i64,
}

impl Machine {
    fn get_uptime_ms(&self, true_ms: u64) -> Option<u64> {
        Some(true_ms - self.booted_at_ms?)
    }

    fn read_wall_clock(&self, true_ms: u64) -> u64 {
        true_ms.saturating_add_signed(self.clock_error_ms)
    }

    /// Returns whether the machine was off.
    fn boot(&mut self, true_ms: u64) -> bool {
        let was_off = self.booted_at_ms.is_none();
        self.booted_at_ms.get_or_insert(true_ms);
        self.boot_count += u32::from(was_off);
        was_off
    }
}

#[derive(Default)]
struct Node {
    machine: Machine,
    clock: MemberClock,
    file: Option<SavedClock>,
    backup: Option<SavedClock>,
    medians: ReportedTimes<usize>,
    majority_times: ReportedTimes<usize>,
}

struct Consortium {
    true_ms: u64,
    /// The nodes of one member are adjacent.
    nodes: Vec<Node>,
    aggregators: Vec<(Machine, TimeRelay<usize>)>,
    rng: StdRng,
    seed: u64,
}

impl Consortium {
    /// Founds a consortium whose clocks are right.
    fn start(seed: u64) -> Self {
        let create_aggregator = |_| (Machine::default(), TimeRelay::new(0));
        let mut consortium = Self {
            true_ms: 1_900_000_000_000,
            nodes: Vec::from_iter((0..MEMBER_COUNT * NODES_PER_MEMBER).map(|_| Node::default())),
            aggregators: Vec::from_iter((0..AGGREGATOR_COUNT).map(create_aggregator)),
            rng: StdRng::seed_from_u64(seed),
            seed,
        };
        consortium.correct_clocks();
        consortium.boot_machines(1.0);
        consortium.run_steps(10);
        consortium
    }

    fn list_machines(&mut self) -> impl Iterator<Item = &mut Machine> {
        let nodes = self.nodes.iter_mut().map(|node| &mut node.machine);
        nodes.chain(self.aggregators.iter_mut().map(|(machine, _)| machine))
    }

    fn change_machines(&mut self, probability: f64, change: impl Fn(&mut Machine, &mut StdRng)) {
        let mut rng = StdRng::seed_from_u64(self.rng.random());
        for machine in self.list_machines() {
            if rng.random_bool(probability) {
                change(machine, &mut rng);
            }
        }
    }

    fn correct_clocks(&mut self) {
        self.change_machines(1.0, |machine, rng| {
            machine.clock_error_ms = rng.random_range(-MAX_SKEW_MS..=MAX_SKEW_MS)
        });
    }

    fn cut_power(&mut self, probability: f64, outage_ms: u64) {
        self.change_machines(probability, |machine, _| machine.booted_at_ms = None);
        self.true_ms += outage_ms;
    }

    fn boot_machines(&mut self, probability: f64) {
        for node in &mut self.nodes {
            if self.rng.random_bool(probability) && node.machine.boot(self.true_ms) {
                let boot_id = node.machine.boot_count.to_string();
                let load_clock = |file| MemberClock::from_saved(file, Some(&boot_id), 0);
                node.clock = node.file.clone().map(load_clock).unwrap_or_default();
                (node.medians, node.majority_times) = Default::default();
            }
        }
        for (machine, relay) in &mut self.aggregators {
            if self.rng.random_bool(probability) && machine.boot(self.true_ms) {
                *relay = TimeRelay::new(0);
            }
        }
    }

    /// Returns the evidence and the uptime of a running node.
    fn read_evidence(&self, index: usize) -> Option<(TimeEvidence, u64)> {
        let (node, true_ms) = (&self.nodes[index], self.true_ms);
        let uptime_ms = node.machine.get_uptime_ms(true_ms)?;
        let (mut readings, mut uptimes_ms) = (Vec::new(), Vec::new());
        for (number, (machine, _)) in (0..).zip(&self.aggregators) {
            if let Some(uptime_ms) = machine.get_uptime_ms(true_ms) {
                readings.push(machine.read_wall_clock(true_ms));
                uptimes_ms.push((number, uptime_ms));
            }
        }
        readings.sort_unstable();
        let (local_ms, now) = (node.machine.read_wall_clock(true_ms), uptime_ms * 1000);
        let agreed_ms = select_agreed_time(local_ms, &readings, AGGREGATOR_MAJORITY);
        let evidence = TimeEvidence {
            clocks: agreed_ms.map(|agreed_ms| WallClocks {
                agreed_ms,
                local_ms,
            }),
            earliest_agreed_ms: None,
            uptimes_ms,
            aggregator_majority: AGGREGATOR_MAJORITY,
            majority_ms: (node.majority_times).compute_majority_time(AGGREGATOR_COUNT, now),
            members_ms: node.medians.compute_median(now),
            has_members_replies: node.medians.count_sources() >= AGGREGATOR_MAJORITY,
        };
        Some((evidence, uptime_ms))
    }

    fn update_node(&mut self, index: usize) -> Option<()> {
        let (evidence, uptime_ms) = self.read_evidence(index)?;
        let (member, true_ms) = (index / NODES_PER_MEMBER, self.true_ms);
        let group = member * NODES_PER_MEMBER..(member + 1) * NODES_PER_MEMBER;
        let replies = Vec::from_iter(group.filter(|&other| other != index).filter_map(|other| {
            let Node { machine, clock, .. } = &self.nodes[other];
            Some(clock.get_observed_time(machine.get_uptime_ms(true_ms)?))
        }));
        let times = Vec::from_iter(replies.iter().flatten().copied());
        let node = &mut self.nodes[index];
        let has_all_siblings = replies.len() == NODES_PER_MEMBER - 1;
        (node.clock).update_time(&evidence, (&times, has_all_siblings), uptime_ms);

        let unix_ms = (node.clock.get_observed_time(uptime_ms)).map(ObservedTime::get_unix_ms);
        for (number, (machine, relay)) in self.aggregators.iter_mut().enumerate() {
            let reply = machine.get_uptime_ms(true_ms).and_then(|relay_ms| {
                relay.handle_report((member, unix_ms), (MEMBER_COUNT, 3), relay_ms * 1000)
            });
            let (times, time_ms) = match reply {
                Some(TimeReply::Median(time_ms)) => (&mut node.medians, time_ms),
                Some(TimeReply::Majority(time_ms)) => (&mut node.majority_times, Some(time_ms)),
                None => continue,
            };
            times.record_time(number, time_ms, uptime_ms * 1000);
        }
        let saved = (node.clock).create_saved(Some(&node.machine.boot_count.to_string()))?;
        if !node.file.iter().any(|file| file.is_close_to(&saved)) {
            node.file = Some(saved);
        }
        Some(())
    }

    fn list_readings(&self) -> impl Iterator<Item = TimeReading> {
        (0..self.nodes.len()).filter_map(|index| {
            let (evidence, uptime_ms) = self.read_evidence(index)?;
            Some(self.nodes[index].clock.read_time(&evidence, uptime_ms))
        })
    }

    /// Checks P7 before and after each round of updates.
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.true_ms += STEP_MS;
            self.assert_readings_are_safe();
            for index in 0..self.nodes.len() {
                self.update_node(index);
            }
            self.assert_readings_are_safe();
        }
    }

    fn assert_readings_are_safe(&self) {
        let (true_ms, seed) = (self.true_ms as i64, self.seed);
        for reading in self.list_readings() {
            let times = reading.get_possible_times();
            assert!(
                reading.expiry_ms <= Some(true_ms + TOLERANCE_MS),
                "seed {seed}: {reading:?} hides live reports at {true_ms}"
            );
            assert!(
                times.earliest_ms <= true_ms + TOLERANCE_MS
                    && times.latest_ms >= true_ms - TOLERANCE_MS,
                "seed {seed}: {reading:?} excludes {true_ms}"
            );
        }
    }

    fn confirm_time(&mut self, member: usize) {
        let index = member * NODES_PER_MEMBER;
        let (evidence, uptime_ms) = self.read_evidence(index).unwrap();
        let result = (self.nodes[index].clock).confirm_time(evidence.clocks, uptime_ms);
        assert!(result.is_ok(), "seed {}: {result:?}", self.seed);
    }

    fn recover(&mut self) {
        self.correct_clocks();
        self.boot_machines(1.0);
        self.run_steps(10);
    }

    fn apply_random_fault(&mut self) {
        let probability = *[0.2, 0.6, 1.0].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let outage_ms = *OUTAGES_MS.choose(&mut self.rng).unwrap();
                self.cut_power(probability, outage_ms);
            }
            2 | 3 => self.boot_machines(probability),
            4 => {
                let error_ms = *CLOCK_ERRORS_MS.choose(&mut self.rng).unwrap();
                self.change_machines(probability, |machine, _| machine.clock_error_ms = error_ms);
            }
            5 => self.correct_clocks(),
            6 => {
                // Only a member's last node gets an old or empty disk.
                let member = self.rng.random_range(0..MEMBER_COUNT);
                let node = &mut self.nodes[(member + 1) * NODES_PER_MEMBER - 1];
                std::mem::swap(&mut node.file, &mut node.backup);
                node.machine.booted_at_ms = None;
            }
            _ => {
                self.recover();
                let member = self.rng.random_range(0..MEMBER_COUNT);
                self.confirm_time(member);
            }
        }
    }

    /// The doubt must end once most members have confirmed the time.
    fn assert_confirmations_end_the_doubt(&mut self) {
        (0..=MEMBER_COUNT / 2).for_each(|member| self.confirm_time(member));
        self.run_steps(5);
        for reading in self.list_readings() {
            let is_exact = reading.expiry_ms.is_some() && reading.doubt.is_none();
            assert!(is_exact, "seed {}: {reading:?}", self.seed);
        }
    }
}

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("NILHAVEN_SEED_COUNT").map_or(200, |count| count.parse().unwrap())
}

#[test]
fn no_fault_expires_a_report_early_or_hides_a_doubt() {
    for seed in list_seeds() {
        let mut consortium = Consortium::start(seed);
        for _ in 0..30 {
            consortium.apply_random_fault();
            let step_count = consortium.rng.random_range(1..15);
            consortium.run_steps(step_count);
        }
        consortium.recover();
        consortium.assert_confirmations_end_the_doubt();
    }
}

#[test]
fn members_keep_answering_after_power_cuts_of_less_than_a_day_in_all() {
    for seed in list_seeds() {
        let mut consortium = Consortium::start(seed);
        for _ in 0..8 {
            let outage_ms = *OUTAGES_MS[..5].choose(&mut consortium.rng).unwrap();
            consortium.cut_power(1.0, outage_ms);
            consortium.boot_machines(0.5);
            consortium.run_steps(5);
            consortium.recover();
            for reading in consortium.list_readings() {
                let can_answer =
                    reading.expiry_ms.is_some() && reading.get_blocking_doubt().is_none();
                assert!(can_answer, "seed {seed}: {reading:?}");
            }
        }
        consortium.assert_confirmations_end_the_doubt();
    }
}
