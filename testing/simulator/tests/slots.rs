//! How queries use the slots of slow aggregators, in virtual time.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_simulator::{
    Failure, Load, LoadResult, QueryRecord, RoundTrips, Summary, list_named_loads, run_seeds,
};

/// Returns 12 members with slots, to which all five aggregators are equally near.
fn create_load() -> Load {
    let mut load = Load {
        member_count: 12,
        ..Load::default().with_rate(1_000.0)
    };
    load.delays.round_trips = RoundTrips::Uniform([20 * MILLISECOND; 2]);
    load.tuning.min_rotation_rate = 0;
    load.warm_up[0].duration = 2 * SECOND;
    load
}

/// Returns each aggregator's fraction of the first submissions of `queries`.
fn compute_shares(queries: &[QueryRecord]) -> [f64; 5] {
    [0, 1, 2, 3, 4].map(|aggregator| {
        let submitted =
            (queries.iter()).filter(|query| query.attempts.first_coordinator == Some(aggregator));
        submitted.count() as f64 / queries.len() as f64
    })
}

fn count_losses(results: &[LoadResult]) -> usize {
    results.iter().flat_map(LoadResult::list_losses).count()
}

#[test]
fn gateways_skip_the_slot_of_an_aggregator_that_loses_half_of_its_time() {
    let mut load = create_load();
    let slow_node = NodeId::Aggregator {
        aggregator: 2,
        committee: 0,
    };
    load.paused_fractions.by_node.insert(slow_node, 0.5);
    let results = run_seeds(&load, 0..2).unwrap();
    for result in &results {
        let shares = compute_shares(&result.queries);
        assert!(
            shares[2] < 0.01 && shares.iter().all(|&share| share < 0.5),
            "{shares:?}"
        );
    }
    assert_eq!(count_losses(&results), 0);
}

#[test]
fn an_aggregator_gets_its_share_back_after_a_pause() {
    let mut load = create_load();
    load.failure = Failure::PauseAggregators(1, 800 * MILLISECOND);
    load.measured.duration = 4 * SECOND;
    for result in run_seeds(&load, 0..2).unwrap() {
        let shares = Vec::from_iter(result.split_queries(SECOND).map(compute_shares));
        assert!(shares[0].iter().any(|&share| share < 0.1), "{shares:?}");
        let is_even = |share: &f64| (0.12..0.28).contains(share);
        assert!(shares[3].iter().all(is_even), "{shares:?}");
    }
}

#[test]
fn a_query_that_misses_its_slot_gets_its_verdict_from_a_peer() {
    let mut load = create_load();
    load.delays.jitter = 6 * MILLISECOND;
    let results = run_seeds(&load, 0..2).unwrap();
    let queries = results.iter().flat_map(|result| &result.queries);
    let moved_count = queries.filter(|query| query.attempts.is_taken_over).count() as u64;
    let takeover_count: u64 = (results.iter())
        .map(|result| result.statistics.takeover_count)
        .sum();
    assert!(
        moved_count > takeover_count + 20,
        "{moved_count} queries have moved, {takeover_count} of them in takeovers"
    );
    assert_eq!(count_losses(&results), 0);
}

/// Release 0.7.0 loses several percent, because queues cause fan-outs (journal/design/slow-aggregators.md).
#[test]
fn a_large_consortium_on_slow_interfaces_loses_few_queries() {
    let mut loads = list_named_loads(8.0).into_iter();
    let (_, mut load) = loads.find(|load| load.0 == "national").unwrap();
    load.hardware.steal_sigma = 0.0;
    load.measured.duration = 1_500 * MILLISECOND;
    let summary = Summary::new(&load, &run_seeds(&load, 0..2).unwrap());
    assert!(summary.verdict_fraction >= 0.995, "{summary}");
}
