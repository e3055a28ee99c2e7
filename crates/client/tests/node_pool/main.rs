//! Probes, early hedges and the attempt budget, on simulated nodes in virtual time.

mod outliers;
mod refusals;

use std::{sync::Arc, time::Duration};

use nilhaven_client::failover::{CallOptions, Disposition, NodePool, Probe};
use nilhaven_client::{DEFAULT_PROBE_DELAY, RetryPolicy};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const DEADLINE: Duration = Duration::from_millis(200);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
const RUN_LENGTH_MS: u64 = 10_000;

#[derive(Clone, Copy)]
struct Behavior {
    query_ms: u64,
    round_trip_ms: u64,
    disposition: Disposition,
    /// The start and the end of a pause.
    pause_ms: [u64; 2],
    /// The pause recurs with this period.
    period_ms: u64,
    /// A query is refused as `overloaded` if it would wait more than `MAX_QUEUE_DELAY` at this cost per query.
    service_ms: u64,
}

const QUERY: CallOptions = CallOptions {
    policy: RetryPolicy::FOR_QUERIES,
    is_query: true,
    provisional_retries: 1,
    preferred_node: None,
};
const HEALTHY: Behavior = Behavior {
    query_ms: 125,
    round_trip_ms: 1,
    disposition: Disposition::Final,
    pause_ms: [0; 2],
    period_ms: u64::MAX,
    service_ms: 0,
};
const PAUSED: Behavior = Behavior {
    pause_ms: [2000, 9000],
    ..HEALTHY
};

#[derive(Default)]
struct RunRecord {
    /// The node and the start of each attempt.
    attempts: Vec<(usize, u64)>,
    /// The first node and the start of each call.
    calls: Vec<(usize, u64)>,
    probe_count: usize,
    refused_call_count: usize,
    /// The start of each call that exceeded the deadline.
    late_calls_ms: Vec<u64>,
}

struct SimulatedNode {
    behavior: Behavior,
    start: Instant,
    busy_until: Mutex<Instant>,
    record: Arc<Mutex<RunRecord>>,
}

impl SimulatedNode {
    async fn answer_query(&self) -> Disposition {
        if !self.admit_query() {
            return Disposition::Overloaded;
        }
        self.wait_for_response(self.behavior.query_ms).await;
        self.behavior.disposition
    }

    fn admit_query(&self) -> bool {
        let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
        let is_admitted = *busy_until <= now + MAX_QUEUE_DELAY;
        if is_admitted {
            *busy_until = now.max(*busy_until) + Duration::from_millis(self.behavior.service_ms);
        }
        is_admitted
    }

    async fn wait_for_response(&self, duration_ms: u64) {
        sleep(Duration::from_millis(duration_ms)).await;
        let [start_ms, end_ms] = self.behavior.pause_ms;
        let phase_ms = self.start.elapsed().as_millis() as u64 % self.behavior.period_ms;
        if (start_ms..end_ms).contains(&phase_ms) {
            sleep(Duration::from_millis(end_ms - phase_ms)).await;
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

fn create_pool(behaviors: &[Behavior], record: &Arc<Mutex<RunRecord>>) -> NodePool<SimulatedNode> {
    let start = Instant::now();
    let nodes = behaviors.iter().map(|&behavior| SimulatedNode {
        behavior,
        start,
        busy_until: Mutex::new(start),
        record: record.clone(),
    });
    NodePool::new(nodes.collect(), DEFAULT_PROBE_DELAY)
}

/// Starts one query every `interval_ms`, with the default settings.
async fn run_queries(behaviors: [Behavior; 3], interval_ms: usize) -> RunRecord {
    let calls = (0..RUN_LENGTH_MS).step_by(interval_ms);
    run_calls(&behaviors, calls.map(|time_ms| (time_ms, QUERY))).await
}

/// Starts each of `calls` at its time in milliseconds.
async fn run_calls(
    behaviors: &[Behavior],
    calls: impl Iterator<Item = (u64, CallOptions)>,
) -> RunRecord {
    let (start, record) = (Instant::now(), Arc::<Mutex<RunRecord>>::default());
    let pool = create_pool(behaviors, &record);
    let run_call = async |(time_ms, options)| {
        let sent = start + Duration::from_millis(time_ms);
        sleep_until(sent).await;
        let mut is_first = true;
        let call = pool.execute_call(options, |index, node| {
            let attempt = (index, start.elapsed().as_millis() as u64);
            let mut record = record.lock();
            record.attempts.push(attempt);
            if std::mem::take(&mut is_first) {
                record.calls.push(attempt);
            }
            async move {
                let disposition = node.answer_query().await;
                (disposition, disposition)
            }
        });
        let disposition = call.await.result.expect("the call timed out");
        record.lock().refused_call_count += usize::from(disposition != Disposition::Final);
        if sent.elapsed() > DEADLINE {
            record.lock().late_calls_ms.push(time_ms);
        }
    };
    futures::future::join_all(calls.map(run_call)).await;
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

#[tokio::test(start_paused = true)]
async fn burst_of_reports_leaves_a_paused_node_within_a_second_of_the_hedge_delay() {
    let paused = Behavior {
        pause_ms: [0, 1 << 30],
        ..HEALTHY
    };
    let report = CallOptions {
        policy: RetryPolicy::FOR_REPORTS,
        is_query: false,
        ..QUERY
    };
    let behaviors = [paused, HEALTHY, HEALTHY, HEALTHY, HEALTHY];
    let record = run_calls(&behaviors, std::iter::repeat_n((0, report), 2000)).await;
    let last_attempt_ms = record
        .attempts
        .iter()
        .map(|attempt| attempt.1)
        .max()
        .unwrap();
    assert!(last_attempt_ms < 3000, "{last_attempt_ms}");
}

#[tokio::test(start_paused = true)]
async fn longest_timeout_and_hedge_delay_do_not_overflow() {
    let mut options = QUERY;
    (options.policy.timeout, options.policy.hedge_delay) = (Duration::MAX, Duration::MAX);
    let record = run_calls(&[HEALTHY; 2], [(0, options)].into_iter()).await;
    assert_eq!((record.attempts.len(), record.refused_call_count), (1, 0));
}
