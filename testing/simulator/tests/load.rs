//! What failures and slow networks cost, in virtual time. `examples/load.rs` runs more seeds.

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::time::MILLISECOND;
use nilhaven_simulator::{Cores, Failure, Load, LoadResult, Summary, run_load, run_seeds};

const SEED_COUNT: u64 = 3;

fn create_load(failure: Failure) -> Load {
    let mut load = Load {
        failure,
        ..Load::default().with_rate(1_000.0)
    };
    load.measured.duration = 400 * MILLISECOND;
    load
}

/// Returns the mean of `read` over the seeds.
fn measure_mean(load: &Load, read: impl Fn(&LoadResult) -> f64) -> f64 {
    let results = (0..SEED_COUNT).map(|seed| read(&run_load(load, seed).unwrap()));
    results.sum::<f64>() / SEED_COUNT as f64
}

/// At 1,000 queries/s, this is also the lost traffic in milliseconds.
fn count_lost_queries(load: &Load) -> f64 {
    measure_mean(load, |result| result.list_losses().count() as f64)
}

/// Most topologies lose nothing and a few lose over 20 queries, so the mean needs many seeds.
#[test]
fn successors_finish_the_queries_of_two_silent_coordinators_on_many_topologies() {
    let load = create_load(Failure::PauseAggregators(2, 5_000 * MILLISECOND));
    let lost_count = Summary::new(&load, &run_seeds(&load, 0..96).unwrap()).lost_count;
    assert!(lost_count <= 2.0, "{lost_count}");
}

#[test]
fn a_partial_partition_causes_no_final_refusal() {
    let result = run_load(&create_load(Failure::PartitionAggregators(2, 27)), 0).unwrap();
    let losses = Vec::from_iter(result.list_losses());
    assert!(losses.len() <= 20, "{}", losses.len());
    assert!(
        losses
            .iter()
            .all(|loss| matches!(loss.response, Some((_, Outcome::Rejected(_)))))
    );
}

#[test]
fn twice_the_capacity_is_refused_instead_of_queued() {
    // Four cores serve 5,500 queries/s.
    let mut load = Load::default().with_rate(11_000.0);
    load.warm_up.clear();
    load.hardware.cores = Cores::Shared(4);
    let result = run_load(&load, 0).unwrap();
    let verdict_count = result.queries.len() - result.list_losses().count();
    assert!(verdict_count >= 3_500, "{verdict_count}");
}

#[test]
fn a_false_alarm_loses_nothing() {
    for pause_ms in [15, 25] {
        let load = create_load(Failure::PauseAggregators(1, pause_ms * MILLISECOND));
        assert_eq!(count_lost_queries(&load), 0.0, "{pause_ms} ms");
    }
}

#[test]
fn retries_at_a_sibling_gateway_finish_within_the_first_deadline() {
    // About 18 queries are in flight at the killed gateways.
    let lost_count = count_lost_queries(&create_load(Failure::KillGateways(19)));
    assert!(lost_count <= 1.0, "{lost_count}");
}

#[test]
fn a_delay_of_all_links_causes_few_hedges() {
    let count_requests = |failure| {
        measure_mean(&create_load(failure), |result| {
            result.statistics.batch_request_count as f64
        })
    };
    let usual_count = count_requests(Failure::None);
    let delayed_count = count_requests(Failure::DelayLinks(10 * MILLISECOND));
    assert!(
        delayed_count < 1.2 * usual_count,
        "{delayed_count} against {usual_count}"
    );
}
