//! Probes, early hedges and the attempt budget, on simulated nodes in virtual time.

use std::{sync::Arc, time::Duration};

use nilhaven_client::failover::{CallOptions, Disposition, NodePool, Probe};
use nilhaven_client::{DEFAULT_PROBE_DELAY, RetryPolicy};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const DEADLINE: Duration = Duration::from_millis(200);
const RUN_LENGTH_MS: u64 = 10_000;

#[derive(Clone, Copy)]
struct Behavior {
    query_ms: u64,
    round_trip_ms: u64,
    disposition: Disposition,
    /// The start and the end of a pause.
    pause_ms: [u64; 2],
}

const HEALTHY: Behavior = Behavior {
    query_ms: 125,
    round_trip_ms: 1,
    disposition: Disposition::Final,
    pause_ms: [0; 2],
};
const PAUSED: Behavior = Behavior {
    pause_ms: [2000, 9000],
    ..HEALTHY
};

#[derive(Default)]
struct RunRecord {
    /// The node and the start of each attempt.
    attempts: Vec<(usize, u64)>,
    probe_count: usize,
    /// The start of each call that exceeded the deadline.
    late_calls_ms: Vec<u64>,
}

struct SimulatedNode {
    behavior: Behavior,
    start: Instant,
    record: Arc<Mutex<RunRecord>>,
}

impl SimulatedNode {
    async fn wait_for_response(&self, duration_ms: u64) {
        sleep(Duration::from_millis(duration_ms)).await;
        let [start, end] =
            (self.behavior.pause_ms).map(|time_ms| self.start + Duration::from_millis(time_ms));
        if (start..end).contains(&Instant::now()) {
            sleep_until(end).await;
        }
    }
}

impl Probe for SimulatedNode {
    async fn probe_readiness(&self, timeout: Duration) -> Option<u16> {
        self.record.lock().probe_count += 1;
        let response = self.wait_for_response(self.behavior.round_trip_ms);
        tokio::time::timeout(timeout, response).await.ok()?;
        Some(200)
    }
}

/// Starts one query every `interval_ms`, with the default settings.
async fn run_queries(behaviors: [Behavior; 3], interval_ms: usize) -> RunRecord {
    let (start, record) = (Instant::now(), Arc::<Mutex<RunRecord>>::default());
    let nodes = behaviors.map(|behavior| SimulatedNode {
        behavior,
        start,
        record: record.clone(),
    });
    let pool = NodePool::new(nodes.into(), DEFAULT_PROBE_DELAY);
    let options = CallOptions {
        policy: RetryPolicy::FOR_QUERIES,
        is_query: true,
        provisional_retries: 1,
        preferred_node: None,
    };
    let run_query = async |time_ms| {
        let sent = start + Duration::from_millis(time_ms);
        sleep_until(sent).await;
        let call = pool.execute_call(options, |index, node| async move {
            node.record
                .lock()
                .attempts
                .push((index, start.elapsed().as_millis() as u64));
            node.wait_for_response(node.behavior.query_ms).await;
            ((), node.behavior.disposition)
        });
        assert!(call.await.result.is_some());
        if sent.elapsed() > DEADLINE {
            record.lock().late_calls_ms.push(time_ms);
        }
    };
    futures::future::join_all((0..RUN_LENGTH_MS).step_by(interval_ms).map(run_query)).await;
    sleep(Duration::from_secs(2)).await;
    let result = std::mem::take(&mut *record.lock());
    sleep(Duration::from_secs(60)).await;
    assert_eq!(record.lock().probe_count, 0, "an idle client sends probes");
    result
}

#[tokio::test(start_paused = true)]
async fn healthy_nodes_get_one_attempt_per_call_and_no_probes_while_they_answer() {
    let record = run_queries([HEALTHY; 3], 500).await;
    assert_eq!(record.attempts.len(), 20);
    let record = run_queries([HEALTHY; 3], 1).await;
    assert_eq!(record.attempts.len(), 10_000);
    assert!(record.probe_count <= 3 * 6, "{}", record.probe_count);
}

#[tokio::test(start_paused = true)]
async fn paused_node_delays_only_calls_without_time_for_a_second_attempt() {
    for interval_ms in [1, 10, 170] {
        let record = run_queries([PAUSED, HEALTHY, HEALTHY], interval_ms).await;
        let late_calls_ms = &record.late_calls_ms;
        assert!(
            late_calls_ms
                .iter()
                .all(|time_ms| (1875..1970).contains(time_ms)),
            "{late_calls_ms:?}"
        );
        let has_attempt_in = |range: std::ops::Range<u64>| {
            (record.attempts.iter()).any(|(node, time_ms)| *node == 0 && range.contains(time_ms))
        };
        assert!(!has_attempt_in(2600..9000));
        assert!(has_attempt_in(9000..RUN_LENGTH_MS));
    }
}

#[tokio::test(start_paused = true)]
async fn calls_reach_the_only_running_node() {
    let dead = Behavior {
        pause_ms: [0, 1 << 30],
        ..HEALTHY
    };
    let record = run_queries([dead, dead, HEALTHY], 1).await;
    assert!(record.late_calls_ms.iter().all(|&time_ms| time_ms < 45));
}

#[tokio::test(start_paused = true)]
async fn overload_adds_at_most_a_tenth_and_10_attempts_per_second() {
    let slow = Behavior {
        query_ms: 700,
        ..HEALTHY
    };
    let unresponsive = Behavior {
        round_trip_ms: 300,
        ..slow
    };
    let refusing = Behavior {
        query_ms: 1,
        disposition: Disposition::Overloaded,
        ..HEALTHY
    };
    for behavior in [slow, unresponsive, refusing] {
        let attempt_count = run_queries([behavior; 3], 1).await.attempts.len();
        assert!(
            (10_500..=11_250).contains(&attempt_count),
            "{attempt_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn distant_nodes_are_not_hedged_once_their_round_trip_is_known() {
    let distant = Behavior {
        round_trip_ms: 45,
        query_ms: 170,
        ..HEALTHY
    };
    let record = run_queries([distant; 3], 250).await;
    let later_attempts = record.attempts.iter().filter(|attempt| attempt.1 >= 1000);
    assert_eq!(later_attempts.count(), 36);
}
