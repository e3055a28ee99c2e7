//! Machines that are short of time or capacity. Each known issue asserts a target, and is expected
//! to miss it by a wide margin, so that few short runs suffice.

use nilhaven_protocol::time::MILLISECOND;
use nilhaven_simulator::{Cores, Hardware, Load, RoundTrips, Summary, list_named_loads, run_seeds};

const SCALE: f64 = 8.0;

fn get_load(name: &str) -> Load {
    let mut loads = list_named_loads(SCALE).into_iter();
    let mut load = loads.find(|load| load.0 == name).unwrap().1;
    load.measured.duration = 600 * MILLISECOND;
    load
}

#[track_caller]
fn check_targets(load: &Load, seed_count: u64, min_verdicts: f64, min_complete: f64) {
    let summary = Summary::new(load, &run_seeds(load, 0..seed_count).unwrap());
    assert!(summary.verdict_fraction > 0.0, "no query gets a verdict");
    assert!(
        summary.verdict_fraction >= min_verdicts && summary.complete_fraction >= min_complete,
        "the load misses its targets, a verdict fraction of {min_verdicts} and a complete fraction \
         of {min_complete}\n{}\n{summary}",
        Summary::HEADER
    );
}

#[test]
#[should_panic(expected = "the load misses its targets")]
fn known_issue_a_fifth_of_stolen_time_loses_queries() {
    let mut load = get_load("noisy");
    load.hardware.steal.fraction = 0.2;
    check_targets(&load, 2, 0.999, 0.95);
}

/// One simulated machine has more idle cores than a real one, and meets these targets with pauses of 15%.
#[test]
#[should_panic(expected = "the load misses its targets")]
fn known_issue_pauses_of_all_nodes_lose_queries_and_members() {
    let mut load = get_load("slow-nodes");
    load.paused_fractions.common = 0.25;
    load.hardware = Hardware {
        scale: SCALE,
        ..Hardware::SEPARATE_MACHINES
    };
    check_targets(&load, 2, 0.995, 0.95);
}

#[test]
#[should_panic(expected = "the load misses its targets")]
fn known_issue_200_members_on_noisy_machines_lose_queries() {
    let mut load = get_load("noisy-400-members").with_rate(12_000.0);
    (load.member_count, load.absent_member_count) = (200, 10);
    (load.hardware.scale, load.measured.duration) = (2.0 * SCALE, 400 * MILLISECOND);
    check_targets(&load, 1, 0.999, 0.95);
}

/// Four cores do not serve this rate, so only the verdicts' completeness has a target.
#[test]
#[should_panic(expected = "the load misses its targets")]
fn known_issue_verdicts_are_incomplete_beyond_the_capacity() {
    let mut load = Load::default().with_rate(11_000.0);
    (load.hardware.cores, load.hardware.scale) = (Cores::Shared(4), SCALE / 2.0);
    check_targets(&load, 2, 0.0, 0.99);
}

/// One gateway's live queries leave most of each aggregator's only core idle.
fn create_screened_load() -> Load {
    let mut load = Load {
        member_count: 8,
        has_one_gateway: true,
        ..Load::default().with_rate(1_000.0)
    };
    load.hardware.cores = Cores::Separate {
        aggregator_count: 1,
        member_count: 4,
    };
    load.hardware.scale = SCALE;
    load.delays.round_trips = RoundTrips::Uniform([35 * MILLISECOND, 40 * MILLISECOND]);
    load.measured.duration = 3_000 * MILLISECOND;
    load
}

#[test]
fn aggregators_with_one_core_serve_live_queries_without_a_screening() {
    check_targets(&create_screened_load(), 2, 0.99, 0.0);
}

/// The screening's rate grows [`SCALE`] times as fast as a real one's, which shortens the run.
#[test]
#[should_panic(expected = "the load misses its targets")]
fn known_issue_a_screening_makes_live_queries_time_out() {
    let load = Load {
        background_interval: Some(MILLISECOND / 2),
        ..create_screened_load()
    };
    check_targets(&load, 2, 0.99, 0.0);
}
