//! The rules that apply only to a large consortium, in virtual time.

use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_protocol::timing::SMALL_CONSORTIUM_SIZE;
use nilhaven_simulator::{Failure, Load, Summary, list_named_loads, run_seeds};

/// Runs 128 members with slots, and returns the summary of the second from `failure` on.
fn measure_load(failure: Failure) -> Summary {
    let mut loads = list_named_loads(8.0).into_iter();
    let (_, base) = loads.find(|load| load.0 == "400-members").unwrap();
    let mut load = Load {
        member_count: 2 * SMALL_CONSORTIUM_SIZE as u16,
        absent_member_count: 6,
        failure,
        ..base
    };
    load.tuning.min_rotation_rate = 0;
    load.measured.duration = SECOND;
    let load = load.with_rate(4_000.0);
    Summary::new(&load, &run_seeds(&load, 0..3).unwrap())
}

#[test]
fn a_large_consortium_gets_complete_verdicts() {
    let summary = measure_load(Failure::None);
    assert!(
        summary.verdict_fraction >= 0.999 && summary.complete_fraction >= 0.95,
        "{summary}"
    );
}

/// The partition cuts off more members than a batch may cover late.
#[test]
fn a_large_consortium_serves_most_queries_during_a_pause_or_a_partition() {
    for failure in [
        Failure::PauseAggregators(1, 150 * MILLISECOND),
        Failure::PartitionAggregators(1, 40),
    ] {
        let summary = measure_load(failure);
        assert!(
            summary.verdict_fraction >= 0.95 && summary.complete_fraction >= 0.8,
            "{failure:?}: {summary}"
        );
    }
}
