//! What failures and slow networks cost, in virtual time. `examples/load.rs` runs more seeds.

use std::sync::LazyLock;

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::time::MILLISECOND;
use nilhaven_simulator::{Cores, Failure, Load, LoadResult, Summary, run_load, run_seeds};

const SEED_COUNT: u64 = 3;

/// Most topologies lose nothing and a few lose over 20 queries, so the mean needs many seeds.
static TWO_SILENT_COORDINATORS: LazyLock<Vec<LoadResult>> = LazyLock::new(|| {
    let load = create_load(Failure::PauseAggregators(2, 5_000 * MILLISECOND));
    run_seeds(&load, 0..192).unwrap()
});

static PARTIAL_PARTITION: LazyLock<Vec<LoadResult>> =
    LazyLock::new(|| run_seeds(&create_load(Failure::PartitionAggregators(2, 27)), 0..16).unwrap());

/// Four cores serve 5,500 queries/s.
fn create_double_load() -> Load {
    let mut load = Load::default().with_rate(11_000.0);
    load.warm_up.clear();
    load.hardware.cores = Cores::Shared(4);
    load
}

fn get_mean_loss_count(results: &[LoadResult]) -> f64 {
    results.iter().flat_map(LoadResult::list_losses).count() as f64 / results.len() as f64
}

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

#[test]
fn successors_finish_the_queries_of_two_silent_coordinators_on_many_topologies() {
    let lost_count = get_mean_loss_count(&TWO_SILENT_COORDINATORS[..96]);
    assert!(lost_count <= 2.0, "{lost_count}");
}

#[test]
fn two_silent_coordinators_lose_no_more_queries_than_in_release_0_3_0() {
    let lost_count = get_mean_loss_count(&TWO_SILENT_COORDINATORS);
    assert!(
        lost_count <= 0.86,
        "{lost_count} lost queries are more than the 0.86 of release 0.3.0"
    );
}

#[test]
fn a_partial_partition_causes_no_final_refusal() {
    for (seed, result) in PARTIAL_PARTITION.iter().enumerate() {
        let lost_count = result.list_losses().count();
        assert!(lost_count <= 20, "seed {seed}: {lost_count}");
    }
    let mut losses = PARTIAL_PARTITION.iter().flat_map(LoadResult::list_losses);
    assert!(losses.all(|loss| matches!(loss.response, Some((_, Outcome::Rejected(_))))));
}

#[test]
#[should_panic(expected = "verdicts omit a member")]
fn known_issue_verdicts_omit_running_members_during_a_partial_partition() {
    let queries = PARTIAL_PARTITION.iter().flat_map(|result| &result.queries);
    let incomplete_count = (queries.filter_map(|query| query.get_verdict()))
        .filter(|(_, counts)| counts.counted < Load::default().member_count)
        .count();
    assert!(
        incomplete_count == 0,
        "{incomplete_count} verdicts omit a member"
    );
}

#[test]
fn responses_are_in_time_at_twice_the_capacity() {
    let results = run_seeds(&create_double_load(), 0..6).unwrap();
    let queries = results.iter().flat_map(|result| &result.queries);
    let late_count = queries.filter(|query| query.response.is_none()).count();
    assert!(
        late_count == 0,
        "{late_count} queries have no response within the deadline"
    );
}

#[test]
fn twice_the_capacity_is_refused_instead_of_queued() {
    let result = run_load(&create_double_load(), 0).unwrap();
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

fn create_rotating_load(failure: Failure) -> Load {
    let mut load = create_load(failure);
    load.tuning.min_rotation_rate = 0;
    load
}

#[test]
fn a_rotation_spreads_the_queries_over_the_coordinators_with_fewer_batches() {
    let count_requests =
        |load| measure_mean(load, |result| result.statistics.batch_request_count as f64);
    let (rotating, ordinary) = (
        create_rotating_load(Failure::None),
        create_load(Failure::None),
    );
    let ratio = count_requests(&rotating) / count_requests(&ordinary);
    assert!(ratio < 0.6, "{ratio}");
    let one_gateway = Load {
        has_one_gateway: true,
        ..rotating.clone()
    };
    let summary = Summary::new(&one_gateway, &[run_load(&one_gateway, 0).unwrap()]);
    assert!(
        summary.lost_count == 0.0 && summary.busiest_share < 0.7,
        "{summary}"
    );
}

#[test]
fn a_rotation_skips_the_slots_of_failed_coordinators() {
    for failure in [Failure::KillAggregators(2), Failure::IsolateAggregators(2)] {
        let mut load = create_rotating_load(failure);
        load.measured.duration = 900 * MILLISECOND;
        for result in run_seeds(&load, 0..SEED_COUNT).unwrap() {
            let detected_at = result.failed_at + 100 * MILLISECOND;
            let later_losses = result
                .list_losses()
                .filter(|loss| loss.started_at > detected_at);
            assert_eq!(later_losses.count(), 0, "{failure:?}");
        }
    }
}
