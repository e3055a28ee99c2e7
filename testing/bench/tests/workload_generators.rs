//! Statistical and structural properties of the history, the traffic and the fault plan.

use std::collections::HashSet;
use std::path::Path;

use nilhaven_bench::workload::{
    EventPlan, History, IdentifierKey, Namespace, StreamKind, Traffic, Workload, load_workload,
};
use nilhaven_identifier::normalize;

fn load_peak(overrides: &[&str]) -> Workload {
    let overrides: Vec<String> = overrides.iter().map(|text| text.to_string()).collect();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/peak.toml");
    load_workload(&path, &overrides).unwrap()
}

#[track_caller]
fn assert_within_percent(actual: f64, expected: f64, percent: f64) {
    assert!(
        (actual / expected - 1.0).abs() * 100.0 < percent,
        "{actual} is not near {expected}"
    );
}

#[test]
fn distinct_keys_are_distinct_valid_identifiers() {
    let (mut normalized, mut types) = (HashSet::new(), HashSet::new());
    for namespace in [
        Namespace::History,
        Namespace::Population,
        Namespace::Reported,
        Namespace::Hot,
    ] {
        for base in [
            0,
            123_456_789,
            249_999_900,
            333_333_333,
            499_999_900,
            1 << 32,
            1 << 44,
            (1 << 62) - 500,
        ] {
            for index in base..base + 500 {
                let key = IdentifierKey::new(namespace, index);
                assert_eq!((key.get_namespace(), key.get_index()), (namespace, index));
                let mut value = String::new();
                key.write_value(&mut value);
                let identifier = normalize(key.get_type(), &value, None)
                    .unwrap_or_else(|error| panic!("{value}: {error}"));
                assert!(
                    normalized.insert(identifier),
                    "{value} collides with another key"
                );
                types.insert(format!("{:?}", key.get_type()));
            }
        }
    }
    assert_eq!(types.len(), 8);
}

#[test]
fn history_has_the_requested_size_overlap_and_skew() {
    let history = History::new(1, 40, &load_peak(&["history.identifiers=200000"]).history);
    let (mut holdings, mut pair_counts, mut shared_count) = (Vec::new(), [0_u32; 40], 0);
    for index in 0..history.get_identifier_count() {
        history.list_holdings(index, &mut holdings);
        let members: HashSet<u16> = holdings.iter().map(|holding| holding.member).collect();
        assert_eq!(members.len(), holdings.len());
        assert!((1..=10).contains(&members.len()));
        shared_count += u32::from(members.len() > 1);
        for holding in &holdings {
            pair_counts[usize::from(holding.member)] += 1;
            assert_eq!(
                holding.iter_profiles().collect::<HashSet<_>>().len(),
                holding.iter_profiles().count()
            );
        }
    }
    assert_within_percent(pair_counts.iter().sum::<u32>().into(), 200_000.0, 2.0);
    assert_within_percent(
        f64::from(shared_count) / history.get_identifier_count() as f64,
        0.15,
        3.0,
    );
    assert!(pair_counts[0] > 10 * pair_counts[39]);
    assert_eq!(history.get_filler_counts(), [0; 40]);
}

#[test]
fn individual_reports_are_in_id_order_and_match_the_holdings() {
    let overrides = ["history.identifiers=600_000", "history.lifetime_days=10"];
    let history = History::new(1, 40, &load_peak(&overrides).history);
    assert_eq!(history.get_block_count(), 2);
    let reports = Vec::from_iter((0..2).flat_map(|block| history.list_reports(3, block, 20_000)));
    assert!(reports.is_sorted_by(|left, right| left.report_id < right.report_id));
    let mut pairs = HashSet::new();
    for report in &reports {
        for &index in &report.indexes {
            assert!(pairs.insert((index, report.profile)));
            assert_eq!(
                report.expires_at_ms,
                history.get_expiry_ms(3, index, report.profile, 20_000)
            );
        }
    }
    assert_within_percent(pairs.len() as f64 / reports.len() as f64, 2.0, 2.0);
    let mut holdings = Vec::new();
    for index in 0..history.get_identifier_count() {
        history.list_holdings(index, &mut holdings);
        for holding in holdings.iter().filter(|holding| holding.member == 3) {
            assert!((holding.iter_profiles()).all(|profile| pairs.remove(&(index, profile))));
        }
    }
    assert!(pairs.is_empty());
}

#[test]
fn large_history_is_mostly_filler() {
    let history = History::new(
        1,
        40,
        &load_peak(&["history.identifiers=2_000_000_000"]).history,
    );
    assert_within_percent(
        history.get_filler_counts().iter().sum::<u64>() as f64,
        1.995e9,
        0.001,
    );
    assert!(history.get_identifier_count() < 5_000_000);
}

#[test]
fn queries_follow_the_workload_and_avoid_members_that_are_down() {
    let traffic = Traffic::new(load_peak(&["queries.rate=2000"]), 0);
    let outage = &traffic.plan.events[0];
    let (mut query_count, mut identifier_count, mut flagged_count, mut retry_count) =
        (0.0, 0.0, 0.0, 0.0);
    for arrival in traffic.iter_arrivals(0) {
        assert!(
            !(outage.interval.contains(arrival.time_us)
                && outage.members.contains(&arrival.member))
        );
        let query = traffic.plan_query(arrival);
        query_count += 1.0;
        retry_count += f64::from(query.retry.is_some());
        for key in query.get_identifiers() {
            identifier_count += 1.0;
            flagged_count += f64::from(key.get_namespace() != Namespace::Population);
        }
    }
    assert_within_percent(query_count, 2000.0 * 65.0, 1.0);
    assert_within_percent(identifier_count / query_count, 2.3, 1.0);
    assert_within_percent(flagged_count / identifier_count, 0.02, 5.0);
    assert_within_percent(retry_count / query_count, 0.01, 10.0);
    assert!(matches!(traffic.query_streams[1].kind, StreamKind::Hot(_)));
    assert_eq!(
        traffic
            .iter_arrivals(1)
            .map(|arrival| arrival.member)
            .collect::<HashSet<_>>()
            .len(),
        30
    );
    assert_within_percent(
        traffic.reports.len() as f64,
        120.0 * 65.0 + 20.0 * 15.0,
        4.0,
    );
}

#[test]
fn schedule_depends_only_on_seed_and_run_index() {
    let list_queries = |traffic: &Traffic| -> Vec<_> {
        traffic
            .iter_arrivals(0)
            .take(100)
            .map(|arrival| (arrival, traffic.plan_query(arrival)))
            .collect()
    };
    let [first, repeated, next_run] =
        [0, 0, 1].map(|run_index| Traffic::new(load_peak(&[]), run_index));
    assert_eq!(
        (list_queries(&first), &first.reports),
        (list_queries(&repeated), &repeated.reports)
    );
    assert_ne!(
        list_queries(&first),
        list_queries(&Traffic::new(load_peak(&["seed=2"]), 0))
    );
    let reported: HashSet<_> = first
        .reports
        .iter()
        .map(|report| report.identifier)
        .collect();
    assert!(
        next_run
            .reports
            .iter()
            .all(|report| !reported.contains(&report.identifier))
    );
}

#[test]
fn zero_rates_give_no_traffic() {
    let traffic = Traffic::new(
        load_peak(&["queries.rate=0", "reports.rate=0", "events=[]"]),
        0,
    );
    assert_eq!(
        (traffic.iter_arrivals(0).count(), traffic.reports.len()),
        (0, 0)
    );
}

#[test]
fn overlapping_events_get_different_targets() {
    let events = r#"events=[
        {kind="kill", whole_run=true, role="aggregator", count=2},
        {kind="pause", at_s=1, duration_s=500, role="aggregator", count=3},
        {kind="member_down", at_s=61, duration_s=1, members=1}]"#;
    for seed in 0..20 {
        let plan = EventPlan::new(&load_peak(&[events, &format!("seed={seed}")]));
        assert_eq!(
            plan.events
                .iter()
                .flat_map(|event| &event.nodes)
                .collect::<HashSet<_>>()
                .len(),
            5
        );
        let intervals: Vec<_> = plan
            .events
            .iter()
            .map(|event| (event.interval.start_us, event.interval.end_us))
            .collect();
        assert_eq!(intervals, [(0, 65_000_000), (6_000_000, 65_000_000)]);
    }
}

#[test]
fn query_count_estimate_follows_bursts_and_outages() {
    let traffic = Traffic::new(load_peak(&["queries.rate=4000"]), 0);
    let is_included = |member: u16| member.is_multiple_of(3);
    let streams = 0..traffic.query_streams.len() as u16;
    let arrivals = streams.flat_map(|stream| traffic.iter_arrivals(stream));
    let count = arrivals
        .filter(|arrival| is_included(arrival.member))
        .count();
    assert_within_percent(traffic.estimate_query_count(is_included), count as f64, 1.0);
}
