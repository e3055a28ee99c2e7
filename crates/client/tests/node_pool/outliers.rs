//! Outlier avoidance.

use std::ops::Range;

use nilhaven_client::failover::{CallOptions, Disposition};

use crate::{Behavior, HEALTHY, QUERY, RunRecord, run_calls};

/// Stalls for 80 ms every second. A query that is due in the first 30 ms of a stall is late.
const STALLING: Behavior = Behavior {
    query_ms: 150,
    pause_ms: [500, 580],
    period_ms: 1000,
    ..HEALTHY
};
/// Answers after the deadline, but before the hedge delay.
const LATE: Behavior = Behavior {
    query_ms: 210,
    ..HEALTHY
};
const REFUSING: Behavior = Behavior {
    disposition: Disposition::Provisional,
    ..HEALTHY
};

fn schedule_calls(
    times_ms: Range<u64>,
    interval_ms: usize,
    options: CallOptions,
) -> impl Iterator<Item = (u64, CallOptions)> {
    (times_ms.step_by(interval_ms)).map(move |time_ms| (time_ms, options))
}

fn prefer_node(index: usize) -> CallOptions {
    CallOptions {
        preferred_node: Some(index),
        ..QUERY
    }
}

/// Returns how many of the calls that started in `times_ms` tried each node first.
fn count_calls<const N: usize>(record: &RunRecord, times_ms: Range<u64>) -> [usize; N] {
    let mut counts = [0; N];
    for (index, time_ms) in &record.calls {
        counts[*index] += usize::from(times_ms.contains(time_ms));
    }
    counts
}

#[track_caller]
fn assert_counts<const N: usize>(counts: [usize; N], expected: [usize; N], tolerance: usize) {
    let is_close = (0..N).all(|index| counts[index].abs_diff(expected[index]) <= tolerance);
    assert!(is_close, "counts {counts:?}, expected {expected:?}");
}

#[tokio::test(start_paused = true)]
async fn node_that_stalls_every_second_loses_few_queries() {
    for interval_ms in [3, 7, 31, 97] {
        let calls = schedule_calls(0..120_000, interval_ms, QUERY);
        let record = run_calls(&[STALLING, HEALTHY, HEALTHY], calls).await;
        let lost_fraction = record.late_calls_ms.len() as f64 / record.calls.len() as f64;
        // Rotation over all nodes loses a third of 30 ms in each second: 0.01.
        assert!(lost_fraction < 0.003, "{interval_ms} ms: {lost_fraction}");
    }
}

#[tokio::test(start_paused = true)]
async fn outlier_returns_when_the_others_cannot_carry_its_load() {
    // Three nodes are 83% busy, and two would refuse a fifth of the calls.
    let behaviors = [STALLING, HEALTHY, HEALTHY].map(|behavior| Behavior {
        service_ms: 5,
        ..behavior
    });
    let options = CallOptions {
        provisional_retries: 0,
        ..QUERY
    };
    let record = run_calls(&behaviors, schedule_calls(0..60_000, 2, options)).await;
    let lost_count = record.late_calls_ms.len() + record.refused_call_count;
    let lost_fraction = lost_count as f64 / record.calls.len() as f64;
    // Rotation over all nodes loses 0.065, and excluding the stalling node loses 0.19.
    assert!(lost_fraction < 0.07, "{lost_fraction}");
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_miss_moves_a_preferred_nodes_calls_evenly_to_the_others() {
    // Hedges end its calls, so only its silence is observed.
    let silent = Behavior {
        pause_ms: [500, 900],
        ..STALLING
    };
    for behavior in [LATE, REFUSING, silent] {
        let calls = schedule_calls(0..5000, 10, prefer_node(0));
        let record = run_calls(&[behavior, HEALTHY, HEALTHY], calls).await;
        assert_counts(count_calls(&record, 2000..5000), [0, 150, 150], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn overload_refusals_and_slow_reports_are_not_misses() {
    let overloaded = Behavior {
        disposition: Disposition::Overloaded,
        ..HEALTHY
    };
    let report = CallOptions {
        is_query: false,
        ..QUERY
    };
    for (behavior, options) in [(overloaded, QUERY), (LATE, report)] {
        let calls = schedule_calls(0..3000, 10, options);
        let record = run_calls(&[behavior, HEALTHY, HEALTHY], calls).await;
        assert_counts(count_calls(&record, 0..3000), [100; 3], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_is_far_from_all_nodes_uses_them_evenly() {
    let distant = Behavior {
        round_trip_ms: 85,
        ..LATE
    };
    for interval_ms in [2, 100, 1000, 10_000] {
        let times_ms = 0..600 * interval_ms as u64;
        let calls = schedule_calls(times_ms.clone(), interval_ms, QUERY);
        let record = run_calls(&[distant; 3], calls).await;
        assert_counts(count_calls(&record, times_ms), [200; 3], 10);
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_misses_of_a_low_rate_client_avoid_no_node() {
    let calls = schedule_calls(0..300_000, 10_000, QUERY);
    let record = run_calls(&[LATE, HEALTHY, HEALTHY], calls).await;
    assert_counts(count_calls(&record, 0..300_000), [10; 3], 0);
}

#[tokio::test(start_paused = true)]
async fn majority_of_the_nodes_stays_in_rotation() {
    let run_nodes = |behaviors| run_calls(behaviors, schedule_calls(0..4000, 10, QUERY));
    let record = run_nodes(&[LATE, HEALTHY]).await;
    assert_counts(count_calls(&record, 1000..4000), [150; 2], 0);

    let record = run_nodes(&[LATE, LATE, HEALTHY, HEALTHY, HEALTHY]).await;
    assert_counts(count_calls(&record, 1000..4000), [0, 0, 100, 100, 100], 0);

    let record = run_nodes(&[LATE, LATE, HEALTHY]).await;
    let counts: [_; 3] = count_calls(&record, 1000..4000);
    assert!(counts.iter().all(|&count| count <= 160), "{counts:?}");

    const DEAD: Behavior = Behavior {
        pause_ms: [0, 1 << 30],
        ..HEALTHY
    };
    let record = run_nodes(&[LATE, DEAD, HEALTHY]).await;
    assert_counts(count_calls(&record, 1000..4000), [150, 0, 150], 0);
}

#[tokio::test(start_paused = true)]
async fn outlier_gets_the_hedges_when_the_others_stop() {
    let stopping = Behavior {
        pause_ms: [2000, 1 << 30],
        ..HEALTHY
    };
    // `run_calls` asserts that every call has a result.
    let calls = schedule_calls(0..4000, 100, QUERY);
    let record = run_calls(&[LATE, stopping, stopping], calls).await;
    assert_counts(count_calls(&record, 1000..2000), [0, 5, 5], 0);
    assert_counts(count_calls(&record, 3000..4000), [10, 0, 0], 0);
}

#[tokio::test(start_paused = true)]
async fn more_misses_exclude_a_node_for_longer_but_at_most_a_minute() {
    for (miss_count, expected_s) in [(4, 10), (64, 30), (20_000, 60)] {
        let burst = std::iter::repeat_n((0, prefer_node(0)), miss_count);
        let calls = burst.chain(schedule_calls(1000..80_000, 1000, prefer_node(0)));
        let record = run_calls(&[LATE, HEALTHY, HEALTHY], calls).await;
        let next_call = record.calls[miss_count..].iter().find(|call| call.0 == 0);
        assert_eq!(next_call, Some(&(0, (expected_s + 1) * 1000)));
    }
}
