//! Nodes and links that are slow but connected, for longer than every estimator's window.

use itertools::Itertools as _;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_scoring::ScoringInjection;
use nilhaven_simulator::{Failure, Load, QueryRecord, RoundTrips, SlowLinks, run_seeds};

const MEMBER_COUNT: u16 = 12;
const SEED_COUNT: u64 = 2;
/// The longest window is that of a round trip: up to 16 s.
const DURATION: Micros = 24 * SECOND;
/// The time after a fault's start in which queries may be lost.
const DETECTION_TIME: Micros = 2 * SECOND;
/// The least fraction of queries that get a complete verdict in time, at each member.
const MIN_COMPLETE_FRACTION: f64 = 0.99;
/// From a delay that a query can absorb to one that exceeds its deadline.
const DELAYS_MS: [Micros; 5] = [40, 70, 110, 220, 600];
/// The round trips of one data centre, and of one region.
const ROUND_TRIPS_MS: [[Micros; 2]; 2] = [[1, 2], [10, 40]];

/// Whose queries a fault must not harm.
#[derive(Clone, Copy, PartialEq)]
enum Queriers {
    All,
    /// All but member 0, which has no fast path to a quorum.
    Others,
}

fn create_load(round_trips_ms: [Micros; 2]) -> Load {
    let mut load = Load {
        member_count: MEMBER_COUNT,
        ..Load::default().with_rate(60.0)
    };
    load.measured.duration = DURATION;
    load.delays.round_trips = RoundTrips::Uniform(round_trips_ms.map(|time| time * MILLISECOND));
    load.delays.scoring = ScoringInjection {
        median_ms: 1.0,
        sigma: 0.5,
        ..ScoringInjection::default()
    };
    load
}

fn is_complete(query: &QueryRecord) -> bool {
    (query.get_verdict()).is_some_and(|(_, counts)| counts.counted == MEMBER_COUNT)
}

fn get_member(query: &QueryRecord) -> MemberId {
    match query.gateway {
        NodeId::Member { member, .. } => member,
        NodeId::Aggregator { .. } => unreachable!("a gateway is a member node"),
    }
}

/// Runs each delay on each network, with the fault that `add_fault` makes of it.
#[track_caller]
fn check_fault(queriers: Queriers, add_fault: impl Fn(&mut Load, Micros)) {
    check_delays(&DELAYS_MS, queriers, add_fault);
}

#[track_caller]
fn check_delays(delays_ms: &[Micros], queriers: Queriers, add_fault: impl Fn(&mut Load, Micros)) {
    let mut failures = Vec::new();
    for (round_trips_ms, delay_ms) in itertools::iproduct!(ROUND_TRIPS_MS, delays_ms) {
        let mut load = create_load(round_trips_ms);
        add_fault(&mut load, delay_ms * MILLISECOND);
        let results = run_seeds(&load, 0..SEED_COUNT).unwrap();
        let queries = results.iter().flat_map(|result| {
            let queries = result.queries.iter();
            queries.filter(|query| query.started_at >= result.failed_at + DETECTION_TIME)
        });
        let (own_queries, other_queries): (Vec<_>, Vec<_>) = queries.partition(
            |query| matches!(query.gateway, NodeId::Member { member, .. } if member == MemberId(0)),
        );
        let mut groups = vec![("other members", other_queries)];
        groups.extend((queriers == Queriers::All).then_some(("member 0", own_queries)));
        for (name, queries) in groups {
            let complete_count = queries.iter().filter(|query| is_complete(query)).count();
            let lost_count = queries.iter().filter(|query| query.is_lost()).count();
            if (complete_count as f64) < MIN_COMPLETE_FRACTION * queries.len() as f64 {
                failures.push(format!(
                    "{delay_ms} ms on links of {round_trips_ms:?} ms: of {} queries of {name}, \
                     {complete_count} are complete and {lost_count} have no verdict",
                    queries.len()
                ));
            }
        }
    }
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[track_caller]
fn check_slow_links(queriers: Queriers, links: SlowLinks) {
    check_fault(queriers, |load, delay| {
        load.failure = Failure::DelayRoundTrips(links, delay);
    });
}

#[test]
fn a_member_with_slow_links_is_covered() {
    check_slow_links(Queriers::Others, SlowLinks::Member);
}

/// Two round trips leave less of the deadline than a refusal's usual margin.
#[test]
fn a_querier_with_slow_links_gets_the_verdicts_that_can_arrive_in_time() {
    let mut load = create_load([1, 2]);
    load.failure = Failure::DelayRoundTrips(SlowLinks::Member, 87 * MILLISECOND);
    load.has_one_gateway = true;
    let result = run_seeds(&load, 0..1).unwrap().remove(0);
    // The gateway's round trips are exact after the longest window.
    let since = result.failed_at + 17 * SECOND;
    let queries = Vec::from_iter(
        result
            .queries
            .iter()
            .filter(|query| query.started_at >= since),
    );
    let lost_count = queries.iter().filter(|query| query.is_lost()).count();
    assert!(
        4 * lost_count < queries.len(),
        "{lost_count} of {}",
        queries.len()
    );
}

#[test]
fn a_querier_whose_links_exceed_the_deadline_is_refused_with_a_margin() {
    let mut load = create_load([1, 2]);
    load.failure = Failure::DelayRoundTrips(SlowLinks::Member, 110 * MILLISECOND);
    load.has_one_gateway = true;
    let result = run_seeds(&load, 0..1).unwrap().remove(0);
    // The gateway's round trips are exact after the longest window.
    let latencies = (result.list_losses())
        .filter(|query| query.started_at >= result.failed_at + 17 * SECOND)
        .map(|query| {
            query
                .response
                .as_ref()
                .map_or(Micros::MAX, |response| response.0)
        });
    let max_latency = latencies.max().expect("a query is refused");
    assert!(
        max_latency < 190 * MILLISECOND,
        "max_latency = {max_latency}"
    );
}

/// Two round trips take nearly all of the gateway's time.
#[test]
#[should_panic(expected = "a refusal leaves the client no margin")]
fn known_issue_a_querier_with_slow_links_is_refused_with_a_margin() {
    let mut load = create_load([1, 2]);
    load.failure = Failure::DelayRoundTrips(SlowLinks::Member, 92 * MILLISECOND);
    load.has_one_gateway = true;
    load.measured.duration = 2 * DETECTION_TIME;
    let results = run_seeds(&load, 0..8).unwrap();
    let latencies = (results.iter().flat_map(|result| result.list_losses()))
        .filter_map(|query| Some(query.response.as_ref()?.0));
    let max_latency = latencies.max().expect("a query is refused");
    assert!(
        max_latency < 190 * MILLISECOND,
        "a refusal leaves the client no margin: max_latency = {max_latency}"
    );
}

#[test]
fn siblings_replace_an_uplink_node_with_slow_links() {
    check_slow_links(Queriers::All, SlowLinks::UplinkNode);
}

/// The links leave about 50 ms of the deadline, and a query through node 0 would take 30 ms longer.
#[test]
fn siblings_replace_a_slightly_slow_uplink_node_where_the_links_leave_little_spare_time() {
    let mut load = create_load([36, 40]);
    load.failure = Failure::DelayRoundTrips(SlowLinks::UplinkNode, 15 * MILLISECOND);
    let mut latencies = [Vec::new(), Vec::new()];
    for result in run_seeds(&load, 0..SEED_COUNT).unwrap() {
        for query in &result.queries {
            if query.started_at >= result.failed_at + 2 * DETECTION_TIME {
                let latency = query.get_verdict().map_or(Micros::MAX, |verdict| verdict.0);
                latencies[usize::from(get_member(query) != MemberId(0))].push(latency);
            }
        }
    }
    let [own, others] = latencies.map(|mut latencies| {
        latencies.sort_unstable();
        latencies[latencies.len() / 2]
    });
    assert!(
        own < others + 8 * MILLISECOND,
        "the median latency is {own} at member 0, and {others} at the other members"
    );
}

#[test]
fn siblings_with_slow_links_to_their_uplink_node_run_their_own_queries() {
    check_slow_links(Queriers::All, SlowLinks::Siblings);
}

#[test]
fn a_slow_link_between_a_member_and_an_aggregator_is_avoided() {
    check_slow_links(Queriers::All, SlowLinks::MemberToAggregator);
}

#[test]
fn an_aggregator_with_slow_links_is_avoided() {
    check_slow_links(Queriers::All, SlowLinks::Aggregator);
}

#[test]
fn an_aggregator_with_slow_links_to_its_peers_is_avoided() {
    check_slow_links(Queriers::All, SlowLinks::AggregatorToPeers);
}

#[test]
fn an_aggregator_with_slow_links_to_the_members_is_avoided() {
    check_slow_links(Queriers::All, SlowLinks::AggregatorToMembers);
}

#[test]
fn two_aggregators_with_slow_links_to_the_majority_are_avoided() {
    check_delays(&[110, 220], Queriers::All, |load, delay| {
        load.failure = Failure::DelayRoundTrips(SlowLinks::MinorityToMajority, delay);
    });
}

/// The other members are fewer than k.
#[test]
fn an_aggregator_with_slow_links_to_most_members_is_avoided() {
    check_delays(&[110, 220], Queriers::All, |load, delay| {
        load.failure = Failure::DelayRoundTrips(SlowLinks::AggregatorToOtherMembers(7), delay);
    });
}

/// All members are equally far from the two slow aggregators, so only their peers have members out of reach.
#[test]
fn slow_members_do_not_make_gateways_prefer_a_slow_aggregator() {
    check_delays(&[110, 220], Queriers::All, |load, delay| {
        load.failure = Failure::DelayRoundTrips(SlowLinks::MinorityAndOtherMembers(2), delay);
        load.has_one_gateway = true;
    });
}

/// Partitions the only near aggregator from `member_count` members. The others have ordinary round trips.
#[track_caller]
fn check_near_aggregator_partition(
    mut load: Load,
    member_count: usize,
    is_expected: fn(&QueryRecord) -> bool,
) {
    load.measured.duration = 3 * DETECTION_TIME;
    load.failure = Failure::PartitionAggregators(1, member_count);
    load.fails_busiest = true;
    let is_near = |query: &QueryRecord| query.attempts.first_coordinator == Some(0);
    for round_trip_ms in [40, 50, 60] {
        let round_trips = [10, round_trip_ms].map(|time| time * MILLISECOND);
        load.delays.round_trips = RoundTrips::OneNearAggregator(round_trips);
        let result = run_seeds(&load, 0..1).unwrap().remove(0);
        let queries = (result.queries.iter())
            .filter(|query| query.started_at >= result.failed_at + DETECTION_TIME);
        let query_count = queries.clone().count();
        let near_queries = queries.clone().filter(|query| is_near(query));
        if round_trip_ms < 60 {
            assert_eq!(near_queries.count(), 0, "round_trip_ms = {round_trip_ms}");
        } else {
            // Seven hops of 60 ms miss the deadline. A member may return to the near coordinator only once
            // its own queries have shown that at each of the others.
            for query in near_queries.clone() {
                let losses = result.list_losses().filter(|loss| {
                    loss.started_at < query.started_at && get_member(loss) == get_member(query)
                });
                let coordinators = losses.filter_map(|loss| loss.attempts.first_coordinator);
                let counts = coordinators.filter(|&aggregator| aggregator != 0).counts();
                assert!(
                    counts.len() == 4 && counts.values().all(|&count| count >= 3),
                    "{} uses the near coordinator after only these losses at the others: {counts:?}",
                    query.gateway
                );
            }
            let near_lost_count = near_queries.filter(|query| query.is_lost()).count();
            assert!(
                20 * near_lost_count < query_count,
                "{near_lost_count} of {query_count} queries are lost at the near coordinator"
            );
        }
        // On longer round trips, seven hops leave too little of the deadline to count every member.
        if round_trip_ms > 40 {
            continue;
        }
        let expected_count = queries.filter(|query| is_expected(query)).count();
        assert!(
            expected_count as f64 > MIN_COMPLETE_FRACTION * query_count as f64,
            "round_trip_ms = {round_trip_ms}: {expected_count} of {query_count} queries have the expected outcome"
        );
    }
}

/// It reaches 5 of 9 running members with k = 6, which is too many to be suspected.
#[test]
fn a_near_aggregator_that_reaches_fewer_than_k_members_is_avoided() {
    let mut load = create_load([10, 40]);
    load.absent_member_count = 3;
    check_near_aggregator_partition(load, 4, |query| query.get_verdict().is_some());
}

#[test]
fn a_near_aggregator_that_does_not_reach_an_uncovered_member_is_avoided() {
    let mut load = create_load([10, 40]);
    load.uncovered_member = Some(MemberId(MEMBER_COUNT - 1));
    check_near_aggregator_partition(load, 1, is_complete);
}

/// Every coordinator reaches k members, but only those of aggregator 2 form whole cohorts.
#[test]
fn gateways_avoid_coordinators_whose_near_members_form_no_cohorts() {
    let mut bitmaps = [0b1010_1010_1010; 5];
    bitmaps[2] = 0b1111_1100_0000;
    let mut load = create_load([1, 2]);
    let links = SlowLinks::MembersByAggregator(bitmaps);
    load.failure = Failure::DelayRoundTrips(links, 300 * MILLISECOND);
    load.has_one_gateway = true;
    let result = run_seeds(&load, 0..1).unwrap().remove(0);
    let losses = (result.list_losses())
        .filter(|query| query.started_at >= result.failed_at + DETECTION_TIME);
    let (lost_count, query_count) = (losses.count(), result.queries.len());
    assert!(
        100 * lost_count < query_count,
        "{lost_count} of {query_count} queries are refused although one coordinator can answer"
    );
}

/// Only aggregator 0 reaches member 5 in time, but its ballots outlast the deadline.
#[test]
fn a_near_coordinator_that_reaches_more_members_is_avoided_if_its_peers_are_too_far() {
    const FAULT: [(SlowLinks, Micros); 3] = [
        (SlowLinks::All, 20 * MILLISECOND),
        (SlowLinks::AggregatorToPeers, 300 * MILLISECOND),
        (
            SlowLinks::MembersByAggregator([0, 1 << 5, 1 << 5, 0, 0]),
            170 * MILLISECOND,
        ),
    ];
    let mut load = Load {
        member_count: 6,
        min_responders: Some(4),
        nodes_per_member: 1,
        aggregator_count: 3,
        has_one_gateway: true,
        failure: Failure::DelayLinkSets(&FAULT),
        ..create_load([0, 1]).with_rate(10.0)
    };
    // It includes two of the longest intervals between trials at a failing coordinator.
    load.measured.duration = 40 * SECOND;
    for result in run_seeds(&load, 0..SEED_COUNT).unwrap() {
        let queries = (result.queries.iter())
            .filter(|query| query.started_at >= result.failed_at + DETECTION_TIME);
        let query_count = queries.clone().count();
        let lost_count = queries.filter(|query| query.is_lost()).count();
        assert!(
            query_count > 300 && lost_count == 0,
            "{lost_count} of {query_count} queries have no verdict"
        );
    }
}

#[test]
fn an_aggregator_with_a_slow_disk_is_outvoted() {
    check_fault(Queriers::All, |load, delay| {
        load.failure = Failure::SlowDisk(delay);
    });
}

#[test]
fn a_member_that_replies_late_is_covered() {
    check_fault(Queriers::All, |load, delay| {
        (load.slow_member_count, load.slow_reply_delay) = (1, delay);
    });
}

#[test]
fn siblings_replace_a_node_that_replies_late() {
    check_fault(Queriers::All, |load, delay| {
        (load.slow_member_count, load.slow_reply_delay) = (1, delay);
        load.slow_node_count = 1;
    });
}

#[test]
fn an_aggregator_with_frequent_short_pauses_coordinates_few_queries() {
    let mut load = create_load([10, 40]);
    load.measured.duration = 3 * DETECTION_TIME;
    load.delays.round_trips = RoundTrips::OneNearAggregator([20 * MILLISECOND, 24 * MILLISECOND]);
    let near_aggregator = NodeId::Aggregator {
        aggregator: 0,
        committee: 0,
    };
    let [running_fraction, paused_fraction] = [0.0, 0.4].map(|fraction| {
        load.paused_fractions.by_node = [(near_aggregator, fraction)].into();
        let result = run_seeds(&load, 0..1).unwrap().remove(0);
        let queries = (result.queries.iter())
            .filter(|query| query.started_at >= result.failed_at + DETECTION_TIME);
        let near_queries =
            (queries.clone()).filter(|query| query.attempts.first_coordinator == Some(0));
        near_queries.count() as f64 / queries.count() as f64
    });
    assert!(
        running_fraction > 0.5 && paused_fraction < 0.01,
        "running_fraction = {running_fraction}, paused_fraction = {paused_fraction}"
    );
}
