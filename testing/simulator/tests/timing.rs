//! The query path on separate, noisy machines, in virtual time. The query protocol of release 0.3.0 fails every
//! test of a limit except `an_overload_from_the_first_second_leaves_most_verdicts`.
//!
//! A limit is the product's target where the simulated machines meet that. These are regression limits, and a
//! `known_issue_` test, which is expected to fail, checks each target:
//!
//! | test | target | limit |
//! |---|---|---|
//! | high load | verdict fraction 0.999, recall 0.995 | 0.995, 0.993; on 48 seeds 0.99, and 0.995 is an expected failure |
//! | isolation of a coordinator | under 100 lost queries | 250 |
//! | noisy machines | verdict fraction 0.9999 in every run | 0.9999 in the mean |
//! | packet loss | verdict fraction 0.9999 | 0.9995 |

use std::sync::LazyLock;

use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_simulator::{Load, LoadResult, Summary, list_named_loads, run_seeds};

/// With coarser queries, a gateway has too few samples for its estimators
/// (journal/design/simulator.md).
const SCALE: f64 = 4.0;
const SEED_COUNT: u64 = 8;
/// Each seed of an overload has many more queries, and its limits are coarser.
const OVERLOAD_SEED_COUNT: u64 = 4;

/// The runs at 45,000 queries/s, which one committee must serve.
static NEAR_CAPACITY: LazyLock<Summary> = LazyLock::new(|| measure_near_capacity(6));
static NEAR_CAPACITY_MANY_SEEDS: LazyLock<Summary> = LazyLock::new(|| measure_near_capacity(48));

/// The committee's best verdict rate. It is reached a little above the rate at which the committee saturates.
static BEST_VERDICT_RATE: LazyLock<f64> =
    LazyLock::new(|| measure_verdict_rate(get_load("near-capacity", SCALE), 80_000.0));

static NOISY: LazyLock<Summary> = LazyLock::new(|| measure_named_load("noisy"));
static COORDINATOR_ISOLATED: LazyLock<Summary> =
    LazyLock::new(|| measure_named_load("coordinator-isolated"));
static PACKET_LOSS: LazyLock<Summary> = LazyLock::new(|| measure_named_load("packet-loss"));
static AFTER_BURST: LazyLock<Summary> = LazyLock::new(|| measure_named_load("after-burst"));
static OVERLOAD_WITH_RETRIES: LazyLock<Vec<LoadResult>> = LazyLock::new(|| {
    run_seeds(&get_load("overload-retries", SCALE), 0..OVERLOAD_SEED_COUNT).unwrap()
});

/// A gateway with one core, which has no query threads.
static SMALL_GATEWAY_OVERLOAD: LazyLock<(Load, Vec<LoadResult>)> = LazyLock::new(|| {
    let mut load = get_load("gateway-overload", SCALE);
    load.hardware.has_large_gateways = false;
    let results = run_seeds(&load, 0..OVERLOAD_SEED_COUNT).unwrap();
    (load, results)
});

fn measure_named_load(name: &str) -> Summary {
    measure_load(&get_load(name, SCALE), SEED_COUNT)
}

fn get_load(name: &str, scale: f64) -> Load {
    let mut loads = list_named_loads(scale).into_iter();
    loads.find(|load| load.0 == name).unwrap().1
}

fn measure_load(load: &Load, seed_count: u64) -> Summary {
    Summary::new(load, &run_seeds(load, 0..seed_count).unwrap())
}

/// Yields `first`, the summary of the first [`SEED_COUNT`] seeds, and then runs five further groups on demand.
fn measure_seed_groups(name: &str, first: &Summary) -> impl Iterator<Item = Summary> {
    let load = get_load(name, SCALE);
    let further = (1..6).map(move |index| {
        let seeds = index * SEED_COUNT..(index + 1) * SEED_COUNT;
        Summary::new(&load, &run_seeds(&load, seeds).unwrap())
    });
    std::iter::once(first.clone()).chain(further)
}

fn measure_near_capacity(seed_count: u64) -> Summary {
    let mut load = get_load("near-capacity", SCALE);
    load.measured.duration = 800 * MILLISECOND;
    measure_load(&load, seed_count)
}

fn measure_verdict_rate(mut load: Load, rate: f64) -> f64 {
    load.measured.duration = SECOND;
    measure_load(&load.with_rate(rate), OVERLOAD_SEED_COUNT).verdict_rate
}

#[track_caller]
fn check_summary(summary: &Summary, condition: bool, expectation: &str) {
    assert!(
        condition,
        "expected {expectation}\n{}\n{summary}",
        Summary::HEADER
    );
}

/// A verdict that drops members is no gain, so each limit on verdicts comes with one on recall.
#[track_caller]
fn check_service(summary: &Summary, min_verdict_fraction: f64, min_recall: f64) {
    check_summary(
        summary,
        summary.verdict_fraction >= min_verdict_fraction && summary.recall >= min_recall,
        &format!("a verdict fraction of {min_verdict_fraction} and a recall of {min_recall}"),
    );
}

#[track_caller]
fn check_overloaded_refusals(summary: &Summary) {
    let has_none = !summary.refusal_fractions.contains_key("Overloaded");
    check_summary(summary, has_none, "no Overloaded refusal below capacity");
}

#[track_caller]
fn check_overload(load: &Load, best_rate: f64) {
    let results = run_seeds(load, 0..OVERLOAD_SEED_COUNT).unwrap();
    check_late_fraction(load, &results);
    check_final_rate(load, &results, best_rate);
}

#[track_caller]
fn check_late_fraction(load: &Load, results: &[LoadResult]) {
    let summary = Summary::new(load, results);
    check_summary(&summary, summary.late_fraction < 0.001, "under 0.001 late");
}

/// Checks that 90% of `best_rate` remain. A run is far shorter than a real overload, so only its last second counts.
#[track_caller]
fn check_final_rate(load: &Load, results: &[LoadResult], best_rate: f64) {
    let summary = Summary::new(load, results);
    let count_final_verdicts = |result: &LoadResult| {
        let since = result.started_at + load.measured.duration - SECOND;
        let queries = result.queries.iter();
        queries
            .filter(|query| query.started_at >= since && !query.is_lost())
            .count()
    };
    let verdict_count: usize = results.iter().map(count_final_verdicts).sum();
    let rate = load.hardware.scale * verdict_count as f64 / results.len() as f64;
    check_summary(
        &summary,
        rate >= 0.9 * best_rate,
        &format!("90% of {best_rate:.0} verdicts in the last second, which had {rate:.0}"),
    );
}

#[test]
fn gateways_spread_a_high_load_and_do_not_move_together() {
    let summary = &*NEAR_CAPACITY;
    let share = summary.momentary_busiest_share;
    check_summary(
        summary,
        share < 0.5,
        "no coordinator with half of the queries",
    );
    // With constant weights, sampling makes the two shares differ by about 0.01.
    let drift = share - summary.busiest_share;
    check_summary(
        summary,
        drift < 0.05,
        "the busiest coordinator to stay the busiest",
    );
}

#[test]
fn a_high_load_does_not_congest_the_network() {
    check_service(&NEAR_CAPACITY, 0.995, 0.993);
}

/// The mean of many seeds is about 0.995, because a few of them lose up to an eighth of their queries.
#[test]
fn a_high_load_meets_its_regression_limit_on_many_seeds() {
    check_service(&NEAR_CAPACITY_MANY_SEEDS, 0.995, 0.993);
}

#[test]
fn a_high_load_does_not_collapse() {
    let summary = &*NEAR_CAPACITY_MANY_SEEDS;
    check_summary(summary, summary.late_fraction < 0.001, "under 0.001 late");
    check_service(summary, 0.99, 0.993);
}

#[test]
fn noisy_machines_cause_no_harmful_takeover_at_the_peak() {
    let summary = &*NOISY;
    // Nothing fails here. A rejected accept puts its query at risk, and pauses may cost one query in 1,000.
    let is_harmless = summary.rejected_accept_fraction <= 0.001;
    check_summary(
        summary,
        is_harmless,
        "at most 0.001 rejected accepts per query",
    );
    check_service(summary, 0.9999, 0.998);
    check_overloaded_refusals(summary);
}

/// The target applies to each run, and about one run in five misses it.
#[test]
#[should_panic(expected = "expected a verdict fraction of 0.9999 in every run")]
fn known_issue_noisy_machines_miss_their_target_at_the_peak() {
    for summary in measure_seed_groups("noisy", &NOISY) {
        check_summary(
            &summary,
            summary.min_verdict_fraction >= 0.9999,
            "a verdict fraction of 0.9999 in every run",
        );
    }
}

#[test]
fn short_pauses_of_noisy_coordinators_lose_few_queries() {
    let summary = measure_named_load("pauses-of-noisy");
    check_service(&summary, 0.999, 0.99);
    check_overloaded_refusals(&summary);
}

/// The two tests above would pass without any takeover.
#[test]
fn the_isolation_of_the_busiest_coordinator_loses_under_250_queries() {
    let summary = &*COORDINATOR_ISOLATED;
    check_summary(
        summary,
        summary.lost_count < 250.0,
        "under 250 lost queries",
    );
}

#[test]
fn packet_loss_loses_few_queries() {
    check_service(&PACKET_LOSS, 0.9995, 0.998);
    check_overloaded_refusals(&PACKET_LOSS);
}

#[test]
fn service_is_normal_half_a_second_after_a_burst() {
    check_service(&AFTER_BURST, 0.999, 0.995);
}

/// Eight seeds could have no such refusal by chance.
#[test]
fn no_query_is_refused_as_overloaded_half_a_second_after_a_burst() {
    for summary in measure_seed_groups("after-burst", &AFTER_BURST) {
        check_overloaded_refusals(&summary);
    }
}

#[test]
fn an_overload_from_the_first_second_leaves_most_verdicts() {
    check_overload(&get_load("overload", SCALE), *BEST_VERDICT_RATE);
}

#[test]
fn an_overload_with_three_immediate_retries_leaves_most_verdicts() {
    let load = get_load("overload-retries", SCALE);
    for results in OVERLOAD_WITH_RETRIES.chunks(1) {
        check_late_fraction(&load, results);
    }
    check_final_rate(&load, &OVERLOAD_WITH_RETRIES, *BEST_VERDICT_RATE);
}

#[test]
fn one_gateway_at_eight_times_its_capacity_leaves_most_verdicts() {
    let load = get_load("gateway-overload", SCALE);
    let best_rate = measure_verdict_rate(load.clone(), load.measured.rate / 8.0);
    check_overload(&load, best_rate);
}

/// Refusing queries makes no member and no disk faster.
#[test]
fn slow_members_and_slow_disks_cause_no_overloaded_refusal() {
    for name in ["maintenance", "slow-disks"] {
        check_overloaded_refusals(&measure_load(&get_load(name, SCALE), OVERLOAD_SEED_COUNT));
    }
}

/// Nor does it shorten a pause.
#[test]
fn frequent_pauses_cause_no_overloaded_refusal() {
    let mut paused = get_load("slow-nodes", SCALE).with_rate(17_000.0);
    paused.paused_fractions.common = 0.3;
    check_overloaded_refusals(&measure_load(&paused, OVERLOAD_SEED_COUNT));
}

/// The target is none. Runs have up to 0.003.
#[test]
fn stolen_time_causes_few_overloaded_refusals() {
    let mut load = get_load("noisy", SCALE);
    load.hardware.steal.fraction = 0.2;
    let summary = measure_load(&load, OVERLOAD_SEED_COUNT);
    let fraction = summary.refusal_fractions.get("Overloaded");
    let is_rare = fraction.is_none_or(|&fraction| fraction < 0.01);
    check_summary(&summary, is_rare, "under 0.01 Overloaded refusals");
}

/// A few seeds in twenty cause most of the losses.
#[test]
#[should_panic(expected = "expected a verdict fraction of 0.999 and a recall of 0.995")]
fn known_issue_a_high_load_misses_its_target() {
    check_service(&measure_near_capacity(18), 0.999, 0.995);
    check_service(&NEAR_CAPACITY_MANY_SEEDS, 0.999, 0.995);
}

#[test]
#[should_panic(expected = "expected under 100 lost queries")]
fn known_issue_the_isolation_of_the_busiest_coordinator_loses_100_queries() {
    let summary = &*COORDINATOR_ISOLATED;
    check_summary(
        summary,
        summary.lost_count < 100.0,
        "under 100 lost queries",
    );
}

/// The mean is just below 0.9999, so eight seeds can meet the target by chance.
#[test]
#[should_panic(expected = "expected a verdict fraction of 0.9999 and")]
fn known_issue_packet_loss_misses_its_target() {
    for summary in measure_seed_groups("packet-loss", &PACKET_LOSS) {
        check_service(&summary, 0.9999, 0.998);
    }
}

#[test]
#[should_panic(expected = "expected only complete verdicts")]
fn known_issue_verdicts_omit_running_members_at_the_peak() {
    let is_complete = NOISY.complete_fraction == 1.0;
    check_summary(&NOISY, is_complete, "only complete verdicts");
}

/// The target applies to each run, and only their mean meets it.
#[test]
#[should_panic(expected = "expected 90% of")]
fn known_issue_an_overload_with_three_immediate_retries_misses_its_target_in_some_runs() {
    let load = get_load("overload-retries", SCALE);
    for results in OVERLOAD_WITH_RETRIES.chunks(1) {
        check_final_rate(&load, results, *BEST_VERDICT_RATE);
    }
    // About one run in four misses it, so the first seeds can meet it by chance.
    for first_seed in (1..6).map(|index| index * OVERLOAD_SEED_COUNT) {
        let seeds = first_seed..first_seed + OVERLOAD_SEED_COUNT;
        for results in run_seeds(&load, seeds).unwrap().chunks(1) {
            check_final_rate(&load, results, *BEST_VERDICT_RATE);
        }
    }
}

#[test]
#[should_panic(expected = "expected 90% of")]
fn known_issue_a_small_gateway_collapses_at_eight_times_its_capacity() {
    let (load, results) = &*SMALL_GATEWAY_OVERLOAD;
    let best_rate = measure_verdict_rate(load.clone(), load.measured.rate / 8.0);
    check_final_rate(load, results, best_rate);
}

#[test]
#[should_panic(expected = "expected under 0.001 late")]
fn known_issue_a_small_gateway_responds_late_at_eight_times_its_capacity() {
    let (load, results) = &*SMALL_GATEWAY_OVERLOAD;
    check_late_fraction(load, results);
}
