//! Runs the dispatcher and the queue's rows against simulated instances, in virtual time.

use std::ops::Range;

use super::*;
use crate::state::scoring::queue_row::{Priority, QueueRow, is_due};

const STEP_MS: u64 = 10;
const TIMEOUT_MS: u64 = 10_000;
const SUCCESS: Response = (STEP_MS, None);
const HANG: Response = (TIMEOUT_MS, Some(CallFailure::Timeout));
const OUTAGE: Response = (STEP_MS, Some(CallFailure::Outage));
const ERROR: Response = (STEP_MS, Some(CallFailure::Error));
const DISCONNECTION: Response = (STEP_MS, Some(CallFailure::Disconnection));

/// The duration of a call in milliseconds, and its failure.
type Response = (u64, Option<CallFailure>);

/// `respond` takes the time in milliseconds, the node and the hashes of a call.
struct Simulation<F> {
    respond: F,
    dispatcher: Dispatcher,
    started_at: Instant,
    now_ms: u64,
    rows: BTreeMap<u64, QueueRow>,
    results: BTreeMap<(u64, CallId), CallResult>,
    answer_times_ms: BTreeMap<u64, Vec<u64>>,
    failed_hashes: Vec<u64>,
    /// The time and the size of each call.
    calls: Vec<(u64, usize)>,
}

impl<F: FnMut(u64, u8, &[u64]) -> Response> Simulation<F> {
    fn new(node_count: u8, respond: F) -> Self {
        let started_at = Instant::now();
        Self {
            respond,
            dispatcher: Dispatcher::new(0..node_count, started_at),
            started_at,
            now_ms: 0,
            rows: BTreeMap::new(),
            results: BTreeMap::new(),
            answer_times_ms: BTreeMap::new(),
            failed_hashes: Vec::new(),
            calls: Vec::new(),
        }
    }

    fn add_reports(&mut self, hashes: Range<u64>) {
        self.add_changes(hashes, Priority::Live);
    }

    fn add_changes(&mut self, hashes: Range<u64>, priority: Priority) {
        for hash in hashes {
            let row = self
                .rows
                .entry(hash)
                .or_insert_with(QueueRow::create_finished);
            row.handle_change(1, true, priority, self.now_ms as i64);
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            let now = self.started_at + Duration::from_millis(self.now_ms);
            while let Some(entry) =
                (self.results.first_entry()).filter(|entry| entry.key().0 <= self.now_ms)
            {
                let ((_, id), result) = entry.remove_entry();
                for hash in self.dispatcher.handle_result(id, result, now) {
                    self.finish_job(hash, result);
                }
            }
            if self.now_ms.is_multiple_of(50) {
                for is_live in [true, false] {
                    let limit = self.dispatcher.get_capacity(is_live);
                    self.add_due_jobs(limit, |job| !job.is_failing() && job.is_live == is_live);
                }
                self.add_due_jobs(self.dispatcher.get_failing_capacity(), Job::is_failing);
            }
            for request in self.dispatcher.poll_calls(now) {
                self.start_call(request);
            }
            self.now_ms += STEP_MS;
        }
    }

    fn finish_job(&mut self, hash: u64, result: CallResult) {
        let row = self.rows.get_mut(&hash).unwrap();
        if let CallResult::Failed(failure) = result {
            row.handle_failure(failure.is_costly(), self.now_ms as i64);
            self.failed_hashes.push(hash);
        } else {
            row.handle_answer(self.now_ms as i64);
            self.answer_times_ms
                .entry(hash)
                .or_default()
                .push(self.now_ms);
        }
    }

    fn add_due_jobs(&mut self, limit: usize, filter: impl Fn(&Job) -> bool) {
        let due_rows = self.rows.iter().filter(|(hash, row)| {
            is_due(row.get_lane(), row.get_due_ms(), self.now_ms as i64)
                && !self.dispatcher.jobs.contains_key(hash)
        });
        let jobs = due_rows.map(|(&hash, row)| row.to_job(hash));
        let jobs = jobs.filter(filter).take(limit).collect();
        self.dispatcher.add_jobs(jobs);
    }

    fn start_call(&mut self, request: CallRequest) {
        let hashes = match request.content {
            CallContent::Batch(hashes) => hashes,
            CallContent::Control(candidate) => vec![self.find_control_hash(candidate, request.id)],
        };
        self.calls.push((self.now_ms, hashes.len()));
        let (duration_ms, failure) = (self.respond)(self.now_ms, request.node, &hashes);
        let result = failure.map_or(CallResult::Scored(hashes[0]), CallResult::Failed);
        self.results
            .insert((self.now_ms + duration_ms, request.id), result);
    }

    fn find_control_hash(&self, candidate: ControlCandidate, id: CallId) -> u64 {
        let find_last = |is_unscored| {
            let mut rows = self.rows.iter().filter(|(_, row)| !row.is_failing());
            Some(*rows.rfind(|(_, row)| row.is_unscored() == is_unscored)?.0)
        };
        let hash = match candidate {
            ControlCandidate::Hash(hash) => Some(hash),
            ControlCandidate::LastChanged => find_last(true),
            ControlCandidate::LastScored => find_last(false),
            ControlCandidate::Random => None,
        };
        hash.unwrap_or(id % self.rows.len() as u64)
    }

    /// Returns how long after `start_ms` each of `hashes` has had an answer.
    fn measure_delay_ms(&self, hashes: Range<u64>, start_ms: u64) -> u64 {
        let find_answer = |hash| {
            let mut times_ms = self.answer_times_ms.get(&hash).into_iter().flatten();
            times_ms
                .find(|&&time_ms| time_ms >= start_ms)
                .map_or(u64::MAX, |time_ms| time_ms - start_ms)
        };
        let delay_ms = hashes.map(find_answer).max().unwrap();
        println!("every identifier has an answer after {delay_ms} ms");
        delay_ms
    }

    fn list_failed_hashes(&self) -> Vec<u64> {
        self.failed_hashes
            .iter()
            .copied()
            .sorted()
            .dedup()
            .collect()
    }
}

#[test]
fn hanging_identifier_holds_its_first_batch_for_two_splits_and_no_later_report() {
    let mut simulation = Simulation::new(
        3,
        |_, _, hashes| if hashes.contains(&0) { HANG } else { SUCCESS },
    );
    simulation.add_reports(0..1000);
    for hash in 1000..1090 {
        simulation.run_until(simulation.now_ms + 500);
        let start_ms = simulation.now_ms;
        simulation.add_reports(hash..hash + 1);
        simulation.run_until(start_ms + 200);
        assert!(simulation.measure_delay_ms(hash..hash + 1, start_ms) <= 100);
    }
    assert!(simulation.measure_delay_ms(1..1000, 0) <= 2_200);
    assert_eq!(simulation.list_failed_hashes(), [0]);
}

#[test]
fn many_identifiers_that_are_known_to_hang_delay_no_other() {
    let mut simulation = Simulation::new(
        1,
        |_, _, hashes| if hashes[0] < 20 { HANG } else { SUCCESS },
    );
    simulation.add_reports(20..21);
    simulation.run_until(100);
    simulation.add_reports(0..20);
    simulation.run_until(100_000);
    assert_eq!(simulation.list_failed_hashes(), Vec::from_iter(0..20));
    simulation.add_reports(21..500);
    simulation.run_until(101_000);
    assert!(simulation.measure_delay_ms(21..500, 100_000) <= 100);
}

#[test]
fn service_that_exits_on_one_identifier_and_is_unavailable_after_each_start_exits_rarely() {
    let mut exit_times_ms = Vec::<u64>::new();
    let mut simulation = Simulation::new(1, |now_ms, _, hashes| {
        if exit_times_ms
            .last()
            .is_some_and(|exit_ms| now_ms < exit_ms + 2_000)
        {
            OUTAGE
        } else if hashes.contains(&0) {
            exit_times_ms.push(now_ms);
            DISCONNECTION
        } else {
            SUCCESS
        }
    });
    simulation.add_reports(0..1000);
    simulation.run_until(47_000);
    assert!(simulation.measure_delay_ms(1..1000, 0) <= 12_000);
    assert_eq!(simulation.list_failed_hashes(), [0]);
    // Two splits, two calls alone, and the first retry.
    assert_eq!(exit_times_ms.len(), 5, "{exit_times_ms:?}");
}

/// A proxy in front of a stopped service closes connections, or lets them hang.
#[test]
fn outage_of_any_kind_blames_no_identifier_and_due_calls_follow_its_end() {
    for response in [OUTAGE, DISCONNECTION, HANG, ERROR] {
        let is_down = |now_ms| (6_000..100_000).contains(&now_ms);
        let mut simulation = Simulation::new(
            3,
            |now_ms, _, _| if is_down(now_ms) { response } else { SUCCESS },
        );
        simulation.add_reports(0..3000);
        simulation.run_until(50_000);
        simulation.add_reports(3000..3001);
        simulation.run_until(115_000);
        assert_eq!(simulation.list_failed_hashes(), [0; 0]);
        assert!(simulation.measure_delay_ms(0..3001, 100_000) <= response.0 + 2_000);
        let later_calls = simulation
            .calls
            .iter()
            .filter(|(time_ms, _)| *time_ms >= 100_000);
        assert!(later_calls.count() < 200, "the batches have shrunk");
    }
}

#[test]
fn another_instance_is_called_only_while_the_preferred_one_is_down() {
    for response in [OUTAGE, HANG] {
        let mut nodes = Vec::new();
        let mut simulation = Simulation::new(2, |now_ms, node, _| {
            nodes.push((now_ms, node));
            if node == 0 && now_ms < 5_000 {
                response
            } else {
                SUCCESS
            }
        });
        simulation.add_reports(0..1000);
        simulation.run_until(40_000);
        assert!(simulation.measure_delay_ms(0..1000, 0) <= 2_500);
        let later_nodes = nodes.iter().filter(|(time_ms, _)| *time_ms > 15_000);
        assert_eq!(
            Vec::from_iter(later_nodes.map(|(_, node)| *node).dedup()),
            [0]
        );
    }
}

#[test]
fn slow_service_scores_every_identifier() {
    for (call_ms, item_ms) in [(3_000, 0), (0, 15)] {
        let mut simulation = Simulation::new(1, |_, _, hashes| {
            match call_ms + item_ms * hashes.len() as u64 {
                TIMEOUT_MS.. => HANG,
                duration_ms => (duration_ms, None),
            }
        });
        simulation.add_reports(0..1500);
        simulation.run_until(20_000);
        assert!(simulation.measure_delay_ms(0..1500, 0) <= 10_000);
        assert_eq!(simulation.list_failed_hashes(), [0; 0]);
    }
}

#[test]
fn overdue_call_finishes_no_job_that_was_added_after_its_start() {
    let now = Instant::now();
    let later = now + MIN_OVERDUE_DELAY;
    let mut dispatcher = Dispatcher::new([0], now);
    let jobs = [1, 2].map(|hash| QueueRow::default().to_job(hash));
    dispatcher.add_jobs(jobs.into());
    let overdue_id = dispatcher.poll_calls(now)[0].id;
    // The control call, and then the first part.
    for expected in [&[][..], &[1]] {
        let id = dispatcher.poll_calls(later)[0].id;
        assert_eq!(
            dispatcher.handle_result(id, CallResult::Scored(1), later),
            expected
        );
    }
    dispatcher.add_jobs(jobs.into());
    assert_eq!(
        dispatcher.handle_result(overdue_id, CallResult::Scored(1), later),
        [2]
    );
}

#[test]
fn history_on_which_the_service_fails_delays_no_later_report() {
    const HISTORY: Range<u64> = 0..5_000;
    for priority in [Priority::Background, Priority::Live] {
        let is_unknown = |hashes: &[u64]| hashes.iter().any(|hash| HISTORY.contains(hash));
        let mut simulation = Simulation::new(
            3,
            |_, _, hashes| if is_unknown(hashes) { ERROR } else { SUCCESS },
        );
        simulation.add_changes(HISTORY, priority);
        simulation.run_until(10_000);
        simulation.add_reports(5_000..5_001);
        simulation.run_until(90_000);
        let max_delay_ms = if priority == Priority::Live {
            60_000
        } else {
            3_000
        };
        assert!(simulation.measure_delay_ms(5_000..5_001, 10_000) <= max_delay_ms);
        assert_eq!(simulation.list_failed_hashes(), Vec::from_iter(HISTORY));
    }
}

#[test]
fn identifier_for_which_every_instance_is_unavailable_is_isolated() {
    for node_count in [1, 3] {
        let is_unavailable = |hashes: &[u64]| hashes.iter().any(|hash| hash % 1000 == 999);
        let mut simulation = Simulation::new(node_count, |_, _, hashes| {
            if is_unavailable(hashes) {
                OUTAGE
            } else {
                SUCCESS
            }
        });
        simulation.add_reports(0..3_001);
        simulation.run_until(5_000);
        assert_eq!(simulation.list_failed_hashes(), [999, 1999, 2999]);
        assert_eq!(simulation.answer_times_ms.len(), 2_998);
    }
}

#[test]
fn instance_that_answers_only_the_control_identifier_is_bypassed() {
    for (response, failed_count) in [ERROR, OUTAGE, HANG].into_iter().cartesian_product([1, 2]) {
        let mut simulation = Simulation::new(3, |_, node, hashes| {
            if node < failed_count && hashes != [0] {
                response
            } else {
                SUCCESS
            }
        });
        simulation.add_reports(0..1);
        simulation.run_until(100);
        simulation.add_reports(1..2);
        simulation.run_until(60_000);
        let is_blamed_for_timeout = response == HANG && failed_count == 2;
        let max_delay_ms = if is_blamed_for_timeout { 42_000 } else { 1_500 };
        assert!(simulation.measure_delay_ms(1..2, 100) <= max_delay_ms);
    }
}

#[test]
fn backlog_delays_no_live_report() {
    let mut simulation =
        Simulation::new(3, |_, _, hashes| (STEP_MS + hashes.len() as u64 / 2, None));
    simulation.add_changes(0..20_000, Priority::Background);
    simulation.run_until(1_000);
    simulation.add_reports(20_000..20_001);
    simulation.run_until(2_000);
    assert!(simulation.measure_delay_ms(20_000..20_001, 1_000) <= 100);
    assert!(simulation.answer_times_ms.len() < 10_000);
}

/// The thread finishes a call that the node has cancelled.
#[test]
fn service_with_one_thread_that_hangs_on_one_identifier_gets_no_other_blamed() {
    for (node_count, hanging_hash) in [1, 3].into_iter().cartesian_product([0, 1, 450, 899]) {
        let mut idle_at_ms = [0; 3];
        let mut simulation = Simulation::new(node_count, |now_ms, node, hashes| {
            let idle_at_ms = &mut idle_at_ms[usize::from(node)];
            let duration_ms = if hashes.contains(&hanging_hash) {
                12_000
            } else {
                1
            };
            *idle_at_ms = now_ms.max(*idle_at_ms) + duration_ms;
            match *idle_at_ms - now_ms {
                TIMEOUT_MS.. => HANG,
                duration_ms => (duration_ms, None),
            }
        });
        simulation.add_reports(0..900);
        simulation.run_until(60_000);
        assert_eq!(simulation.list_failed_hashes(), [hanging_hash]);
        let delays_ms = [0..hanging_hash, hanging_hash + 1..900]
            .map(|hashes| (!hashes.is_empty()).then(|| simulation.measure_delay_ms(hashes, 0)));
        // The thread is blocked once for the batch, for a part, and for each of two calls alone.
        assert!(
            delays_ms
                .into_iter()
                .flatten()
                .all(|delay_ms| delay_ms <= 50_000)
        );
    }
}
