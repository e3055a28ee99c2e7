//! Round trips of about half of the deadline. Each known issue has a control that passes.

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_scoring::ScoringInjection;
use nilhaven_simulator::{Cluster, DiskFault, Load, Request, RoundTrips};

const MEMBER_COUNT: u16 = 6;
const QUERIER: MemberId = MemberId(0);
const QUERY_COUNT: u16 = 20;
/// Longer than the window of a round trip's estimate.
const SETTLING_TIME: Micros = 18 * SECOND;
const FAR_DELAY: Micros = 82 * MILLISECOND;

fn start_cluster(uncovered_member: Option<MemberId>) -> Cluster {
    let mut load = Load {
        member_count: MEMBER_COUNT,
        nodes_per_member: 1,
        uncovered_member,
        ..Load::default()
    };
    load.delays.round_trips = RoundTrips::Uniform([MILLISECOND, 2 * MILLISECOND]);
    load.delays.jitter = 0;
    load.delays.scoring = ScoringInjection {
        median_ms: 1.0,
        sigma: 0.5,
        ..ScoringInjection::default()
    };
    let mut cluster = Cluster::from_load(load, 1);
    cluster.run_for(5 * SECOND);
    cluster
}

/// Returns the number of members that the verdict counts, if there is one within the deadline.
fn run_request(cluster: &mut Cluster, request: Request) -> Option<u16> {
    cluster.submit_request(request, 0);
    cluster.run_for(QUERY_DEADLINE);
    match cluster.answers.pop()?.outcome {
        Outcome::Verdict { counts, .. } => Some(counts.counted),
        _ => None,
    }
}

fn is_member(node: NodeId, expected: MemberId) -> bool {
    matches!(node, NodeId::Member { member, .. } if member == expected)
}

/// Returns how many retries of decided queries get their verdict once the querier's round trips are `delay` longer,
/// and those of the other members 95 ms.
fn count_answered_retries(delay: Micros) -> usize {
    let mut cluster = start_cluster(None);
    // Serials that are no multiple of 8 have an identifier of their own.
    let requests = Vec::from_iter((0..QUERY_COUNT).map(|index| {
        let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 8 * index + 1);
        assert_eq!(run_request(&mut cluster, request), Some(MEMBER_COUNT));
        request
    }));
    let is_any_member = |first, _| matches!(first, NodeId::Member { .. });
    cluster.delay_round_trips(95 * MILLISECOND, is_any_member);
    cluster.delay_round_trips(delay, |first, _| is_member(first, QUERIER));
    // That empties the token cache.
    cluster.restart_node(
        cluster.list_member_nodes(QUERIER)[0],
        DiskFault::ProcessKilled,
    );
    cluster.run_for(SETTLING_TIME);
    (requests.into_iter())
        .filter_map(|request| run_request(&mut cluster, request))
        .count()
}

#[test]
fn retries_get_their_verdicts_over_round_trips_of_85_ms() {
    assert_eq!(
        count_answered_retries(84 * MILLISECOND),
        usize::from(QUERY_COUNT)
    );
}

/// A retry needs only the querier's two round trips, which end after the refusal at 186 ms, and before the deadline.
#[test]
#[should_panic(expected = "retries get a verdict")]
fn known_issue_retries_are_refused_over_round_trips_of_about_90_ms() {
    let answered_count = count_answered_retries(91 * MILLISECOND);
    assert!(
        2 * answered_count > usize::from(QUERY_COUNT),
        "only {answered_count} of {QUERY_COUNT} retries get a verdict"
    );
}

/// Returns how many queries get a complete verdict if aggregator 0 is cut off from an uncovered member, and the
/// querier's round trips are `near_delay` longer to it, and [`FAR_DELAY`] longer to the others.
fn count_complete_verdicts(near_delay: Micros) -> usize {
    let uncovered = MemberId(MEMBER_COUNT - 1);
    let mut cluster = start_cluster(Some(uncovered));
    let is_near = |node| matches!(node, NodeId::Aggregator { aggregator: 0, .. });
    cluster.delay_round_trips(FAR_DELAY, |first, _| is_member(first, QUERIER));
    cluster.delay_round_trips(near_delay, |first, second| {
        is_member(first, QUERIER) && is_near(second)
    });
    let is_cut = move |first, second| is_near(first) && is_member(second, uncovered);
    cluster
        .hold_packets(move |sender, receiver| is_cut(sender, receiver) || is_cut(receiver, sender));
    cluster.run_for(SETTLING_TIME);
    let counts = (0..QUERY_COUNT).map(|index| {
        // These serials have only cached identifiers.
        let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 8 * index);
        run_request(&mut cluster, request)
    });
    counts.filter(|&count| count == Some(MEMBER_COUNT)).count()
}

#[test]
fn a_gateway_that_is_far_from_all_aggregators_avoids_one_that_lacks_a_member() {
    assert_eq!(count_complete_verdicts(FAR_DELAY), usize::from(QUERY_COUNT));
}

#[test]
#[should_panic(expected = "queries get a complete verdict")]
fn known_issue_a_gateway_prefers_its_only_near_aggregator_although_that_lacks_a_member() {
    let complete_count = count_complete_verdicts(0);
    assert!(
        2 * complete_count > usize::from(QUERY_COUNT),
        "only {complete_count} of {QUERY_COUNT} queries get a complete verdict"
    );
}
