//! Loads that resemble an overload although no queue stands, and must not be refused.

use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_simulator::{Summary, list_named_loads, run_seeds};

/// Checks that the load `name` has no refusal as overloaded from `delay` into its measured interval.
#[track_caller]
fn check_refusals_end(name: &str, delay: Micros) -> Summary {
    let mut loads = list_named_loads(4.0).into_iter();
    let load = loads.find(|load| load.0 == name).unwrap().1;
    let results = run_seeds(&load, 0..3).unwrap();
    for (seed, result) in results.iter().enumerate() {
        let queries = result.get_queries_after(delay).iter();
        let refusal_count = queries.filter(|query| query.is_overloaded()).count();
        assert_eq!(refusal_count, 0, "load {name}, seed {seed}");
    }
    Summary::new(&load, &results)
}

#[test]
fn a_step_on_long_links_causes_no_refusal() {
    let summary = check_refusals_end("slow-by-design", 0);
    assert!(summary.verdict_fraction > 0.99, "{summary}");
}

/// The pause ends at 1.9 s.
#[test]
fn slow_members_do_not_prolong_the_refusals_of_a_pause() {
    check_refusals_end("stragglers", 2_900 * MILLISECOND);
}
