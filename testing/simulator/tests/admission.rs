//! Loads without a standing queue, which must not be refused.

use nilhaven_protocol::time::SECOND;
use nilhaven_simulator::{Load, Summary, list_named_loads, run_seeds};

fn get_load(name: &str) -> Load {
    let mut loads = list_named_loads(4.0).into_iter();
    loads.find(|load| load.0 == name).unwrap().1
}

#[track_caller]
fn check_no_refusal(name: &str) -> Summary {
    let load = get_load(name);
    let summary = Summary::new(&load, &run_seeds(&load, 0..3).unwrap());
    let fraction = summary.refusal_fractions.get("Overloaded");
    assert_eq!(fraction, None, "load {name}");
    summary
}

#[test]
fn a_step_on_long_links_causes_no_refusal() {
    let summary = check_no_refusal("slow-by-design");
    assert!(summary.verdict_fraction > 0.99, "{summary}");
}

#[test]
fn a_pause_of_the_aggregators_during_a_step_causes_no_refusal() {
    check_no_refusal("stragglers");
}

#[test]
fn longer_links_cause_no_refusal() {
    check_no_refusal("longer-links");
}

/// The target is none. Runs have up to 0.001.
#[test]
fn a_route_that_grows_by_40_ms_causes_few_refusals() {
    let load = get_load("longer-route");
    let summary = Summary::new(&load, &run_seeds(&load, 0..3).unwrap());
    let fraction = summary.refusal_fractions.get("Overloaded");
    assert!(
        fraction.is_none_or(|&fraction| fraction < 0.005),
        "{summary}"
    );
}

/// The target is none. Runs have up to 0.002.
#[test]
fn few_queries_are_refused_a_second_after_an_overload() {
    for result in run_seeds(&get_load("recovery"), 0..2).unwrap() {
        let queries = result.get_queries_after(SECOND);
        let refusal_count = queries.iter().filter(|query| query.is_overloaded()).count();
        assert!(refusal_count < queries.len() / 100, "{refusal_count}");
    }
}
