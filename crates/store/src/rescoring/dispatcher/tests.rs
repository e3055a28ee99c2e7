//! Runs the dispatcher and the queue's rows against simulated instances, in virtual time.

use std::ops::Range;

use super::*;
use crate::rescoring::queue_row::{QueueRow, is_due};

const STEP_MS: u64 = 10;
const TIMEOUT_MS: u64 = 10_000;
const SUCCESS: Response = (STEP_MS, None);
const HANG: Response = (TIMEOUT_MS, Some(CallFailure::Timeout));
const OUTAGE: Response = (STEP_MS, Some(CallFailure::Outage));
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
        for hash in hashes {
            (self.rows.entry(hash).or_default()).handle_change(1, true, self.now_ms as i64);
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
                self.add_due_jobs(false);
                self.add_due_jobs(true);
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

    fn add_due_jobs(&mut self, is_failing: bool) {
        let due_rows = self.rows.iter().filter(|(hash, row)| {
            row.is_failing() == is_failing
                && is_due(row.get_lane(), row.get_due_ms(), self.now_ms as i64)
                && !self.dispatcher.jobs.contains_key(hash)
        });
        let jobs = due_rows.map(|(&hash, _)| Job {
            hash,
            preferred_node: None,
            is_failing,
        });
        let jobs = jobs
            .take(self.dispatcher.get_capacity(is_failing))
            .collect();
        self.dispatcher.add_jobs(jobs);
    }

    fn start_call(&mut self, request: CallRequest) {
        let hashes = match request.content {
            CallContent::Batch(hashes) => hashes,
            CallContent::Control(hash) => vec![hash.unwrap_or(request.id % self.rows.len() as u64)],
        };
        self.calls.push((self.now_ms, hashes.len()));
        let (duration_ms, failure) = (self.respond)(self.now_ms, request.node, &hashes);
        let result = failure.map_or(CallResult::Scored(hashes[0]), CallResult::Failed);
        self.results
            .insert((self.now_ms + duration_ms, request.id), result);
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
    for response in [
        OUTAGE,
        DISCONNECTION,
        HANG,
        (STEP_MS, Some(CallFailure::Error)),
    ] {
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
    let jobs = [1, 2].map(|hash| Job {
        hash,
        preferred_node: None,
        is_failing: false,
    });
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
