//! Uplink nodes that refuse queries or stop, and refusals that must leave before the deadline.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use nilhaven_manifest::MemberId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{AggregatorMessage, MemberMessage, Rejection, SiblingMessage};
use nilhaven_protocol::timing::{GATEWAY_TIMEOUT, MAX_SLACK, QUERY_DEADLINE};
use nilhaven_simulator::Answer;

use crate::covering::{get_sums, run_request, start_system};
use crate::*;

const UPLINK: NodeId = get_node(0);
const FORWARDER: NodeId = get_node(1);
const UNAVAILABLE: Outcome = Outcome::Rejected(Rejection::Unavailable);

const fn get_node(node: u8) -> NodeId {
    let member = MemberId(0);
    NodeId::Member { member, node }
}

fn is_forwarded_query(frame: &Frame) -> bool {
    matches!(frame.message, Message::Sibling(SiblingMessage::Query(..)))
}

fn is_evaluate(frame: &Frame) -> bool {
    frame.sender == UPLINK && matches!(frame.message, Message::Member(MemberMessage::Evaluate(_)))
}

/// Sends a new query to [`FORWARDER`]. Returns whether it was forwarded, and its outcome.
fn run_query_at_forwarder(cluster: &mut Cluster, serial: u16) -> (bool, Outcome) {
    cluster.submit_request(create_request(cluster, serial), 1);
    let forwarding = cluster.run_until_frame(QUERY_DEADLINE, is_forwarded_query);
    cluster.run_for(QUERY_DEADLINE);
    assert_eq!(cluster.check_history(), Ok(()));
    (forwarding.is_some(), cluster.answers.pop().unwrap().outcome)
}

/// Runs until the only query in flight has ended. Returns its outcome, and how long that took.
fn wait_for_answer(cluster: &mut Cluster) -> (Outcome, Micros) {
    let started_at = cluster.get_time();
    cluster.run_for(QUERY_DEADLINE);
    let answer = cluster.answers.pop().unwrap();
    (answer.outcome, answer.sent_at - started_at)
}

/// Makes every query of [`UPLINK`] time out, and sends 1,000 queries/s to each of `nodes` for a second.
/// Returns the outcomes of those that [`FORWARDER`] gets in the next `sample_ms`.
fn overload_uplink(nodes: &[u8], sample_ms: u64) -> Vec<Outcome> {
    let mut cluster = start_system(1);
    cluster.hold_frames(|frame| {
        frame.sender == UPLINK && matches!(frame.message, Message::Member(MemberMessage::Submit(_)))
    });
    let mut requests = Vec::new();
    for time_ms in 0..1_000 + sample_ms {
        for &node in if time_ms < 1_000 { nodes } else { &[0, 1] } {
            let request = create_request(&cluster, node.into());
            cluster.submit_request(request, node);
            requests.extend((time_ms >= 1_000 && node == 1).then_some(request));
        }
        cluster.run_for(MILLISECOND);
    }
    cluster.run_for(QUERY_DEADLINE);
    assert_eq!(cluster.check_history(), Ok(()));
    let answers = cluster.answers.into_iter();
    answers
        .filter(|answer| requests.contains(&answer.request))
        .map(|answer| answer.outcome)
        .collect()
}

#[test]
fn an_uplink_node_that_its_own_clients_overload_returns_the_queries_of_its_siblings() {
    let outcomes = overload_uplink(&[0], 10);
    let is_verdict = |outcome: &&Outcome| matches!(outcome, Outcome::Verdict { .. });
    // The admission window may admit one, which then times out.
    assert!(
        outcomes.iter().filter(is_verdict).count() >= 9,
        "{outcomes:?}"
    );
}

#[test]
fn siblings_do_not_bypass_the_admission_window_in_an_overload_that_they_share() {
    // The window frees in a burst once in each deadline, so a shorter sample depends on its phase.
    let outcomes = overload_uplink(&[0, 1], 200);
    let is_shed = |outcome: &&Outcome| **outcome == Outcome::Rejected(Rejection::Overloaded);
    assert!(
        outcomes.iter().filter(is_shed).count() >= 100,
        "{outcomes:?}"
    );
}

#[test]
fn a_draining_uplink_node_gets_no_more_queries() {
    let mut cluster = start_system(1);
    assert!(run_query_at_forwarder(&mut cluster, 1).0);
    cluster.drain_node(UPLINK);
    cluster.run_for(BALLOT_TIME);
    let result = run_query_at_forwarder(&mut cluster, 2);
    assert!(
        matches!(result, (false, Outcome::Verdict { .. })),
        "{result:?}"
    );
}

#[test]
fn an_uplink_node_that_keeps_pausing_passes_its_role_and_its_queries_to_a_sibling() {
    let mut cluster = start_system(1);
    let mut senders = Vec::new();
    // No pause is long enough to count as a silence.
    for serial in 0..150 {
        cluster.submit_request(create_request(&cluster, serial), serial as u8 % 2);
        cluster.pause_node(UPLINK, 13 * MILLISECOND);
        let end = cluster.get_time() + 19 * MILLISECOND;
        let frame = cluster.run_until_frame(19 * MILLISECOND, is_forwarded_query);
        senders.extend(frame.map(|(sender, _)| sender));
        cluster.run_for(end.saturating_sub(cluster.get_time()));
    }
    assert_eq!(senders[0], FORWARDER);
    assert!(senders.ends_with(&[UPLINK; 20]), "{senders:?}");
    // An idle node takes few samples.
    cluster.run_for(60 * SECOND);
    assert!(run_query_at_forwarder(&mut cluster, 1).0);
}

/// Its timers are on time, and its fastest pings have no delay.
#[test]
fn an_uplink_node_whose_network_keeps_stalling_passes_its_role_to_a_sibling() {
    let mut cluster = start_system(1);
    for _ in 0..100 {
        cluster.hold_frames(|frame| frame.sender == UPLINK);
        cluster.run_for(45 * MILLISECOND);
        cluster.hold_frames(|_| false);
        cluster.run_for(14 * MILLISECOND);
    }
    assert!(!run_query_at_forwarder(&mut cluster, 1).0);
}

#[test]
fn a_forwarded_query_keeps_its_deadline_while_the_uplink_node_is_paused() {
    let measure_deadline = |pause| {
        let mut cluster = start_system(1);
        cluster.hold_frames(is_accept);
        cluster.pause_node(UPLINK, pause);
        let started_at = cluster.get_time();
        cluster.submit_request(create_request(&cluster, 1), 1);
        let refusal = cluster.run_until_frame(2 * QUERY_DEADLINE, |frame| {
            matches!(frame.message, Message::Sibling(SiblingMessage::Outcome(..)))
        });
        assert!(refusal.is_some());
        cluster.get_time() - started_at
    };
    let times = [0, 20 * MILLISECOND].map(measure_deadline);
    assert!(times[1] < times[0] + 5 * MILLISECOND, "{times:?}");
}

#[test]
fn a_query_without_tokens_is_refused_well_before_its_deadline() {
    let mut cluster = start_system(1);
    cluster.kill_node(FORWARDER);
    cluster.hold_frames(|frame| frame.sender == UPLINK);
    cluster.submit_request(create_request(&cluster, 1), 0);
    let (outcome, time) = wait_for_answer(&mut cluster);
    assert_eq!(outcome, UNAVAILABLE);
    assert!(time <= GATEWAY_TIMEOUT - MAX_SLACK, "{time}");
}

#[test]
fn the_deadline_of_a_request_that_waited_for_a_paused_node_allows_for_that_wait() {
    let mut cluster = start_system(1);
    cluster.kill_node(FORWARDER);
    cluster.hold_frames(is_accept);
    cluster.pause_node(UPLINK, 700 * MILLISECOND);
    cluster.submit_request(create_request(&cluster, 1), 0);
    cluster.run_for(700 * MILLISECOND);
    let (outcome, time) = wait_for_answer(&mut cluster);
    assert_eq!(outcome, UNAVAILABLE);
    assert!(time <= GATEWAY_TIMEOUT - MAX_SLACK + MILLISECOND, "{time}");

    cluster.submit_request(create_request(&cluster, 2), 0);
    let (_, time) = wait_for_answer(&mut cluster);
    assert!(time > GATEWAY_TIMEOUT - MAX_SLACK / 2, "{time}");
}

#[test]
fn a_server_that_sends_batches_but_receives_nothing_is_avoided_after_one_request() {
    let mut cluster = start_system(1);
    cluster.submit_request(create_request(&cluster, 1), 0);
    cluster.run_for(QUERY_DEADLINE);

    // The link fails at the first server that gets a request from now on.
    let (server, request_count) = (Rc::new(OnceCell::new()), Rc::new(Cell::new(0)));
    let (first_server, counter) = (Rc::clone(&server), Rc::clone(&request_count));
    cluster.hold_frames(move |frame| {
        if is_evaluate(frame) && frame.receiver == *first_server.get_or_init(|| frame.receiver) {
            counter.set(counter.get() + 1);
        }
        frame.sender == UPLINK && Some(&frame.receiver) == first_server.get()
    });
    for serial in 1..6 {
        cluster.submit_request(create_request(&cluster, 8 * serial + 1), 0);
        cluster.run_for(5 * MILLISECOND);
        for _ in 0..20 {
            // Stands for the batches of other members' queries.
            cluster.inject_frame(Frame {
                sender: *server.get().unwrap(),
                receiver: UPLINK,
                message: Message::Aggregator(AggregatorMessage::Rejected {
                    query_id: create_request(&cluster, 0).key.query_id,
                    rejection: Rejection::Unavailable,
                }),
            });
            cluster.run_for(5 * MILLISECOND);
        }
    }
    assert_eq!(request_count.get(), 1);
}

/// Each query has an identifier of its own, and a reported one that all share and that is not yet cached.
#[test]
fn queries_that_share_an_identifier_get_its_sum_after_a_stall_of_any_length() {
    let is_evaluated = |frame: &Frame| {
        matches!(
            frame.message,
            Message::Aggregator(AggregatorMessage::Evaluated { .. })
        )
    };
    let mut resumed_count = 0;
    for stall_ms in (500..1_300).step_by(40) {
        let mut cluster = start_system(1);
        cluster.kill_node(FORWARDER);
        cluster.hold_frames(|frame| frame.receiver == UPLINK);
        cluster.run_for(stall_ms * MILLISECOND);
        let [_, second_request] = [(); 2].map(|()| {
            let request = create_request(&cluster, 1);
            cluster.submit_request(request, 0);
            cluster.run_for(QUERY_DEADLINE / 2);
            request
        });
        // The first OPRF request has expired. The second query starts over while its own is still pending,
        // and that one is answered before its new one.
        cluster.hold_frames(move |frame| is_evaluated(frame) || is_evaluate(frame));
        cluster.run_for(BALLOT_TIME);
        cluster.hold_frames(is_evaluate);
        cluster.run_for(BALLOT_TIME);
        cluster.hold_frames(|_| false);
        cluster.run_for(QUERY_DEADLINE);
        let is_resumed = |answer: &&Answer| {
            answer.request == second_request && matches!(answer.outcome, Outcome::Verdict { .. })
        };
        resumed_count += cluster.answers.iter().filter(is_resumed).count();
        assert_eq!(cluster.check_history(), Ok(()), "stall of {stall_ms} ms");
    }
    assert!(resumed_count > 0);
}

/// The fingerprints select the same coordinator for some IDs, and different ones for others.
#[test]
fn a_request_that_only_looks_for_an_answer_does_not_disturb_a_new_query_of_its_id() {
    let mut cluster = start_system(1);
    for (serial, gap_ms) in itertools::iproduct!(0..8, [0, 2, 4, 8, 30]) {
        let request = create_request(&cluster, serial);
        let mut retry = request.create_conflict();
        retry.is_retry_only = true;
        cluster.submit_request(retry, 0);
        cluster.run_for(gap_ms * MILLISECOND);
        cluster.submit_request(request, 0);
        cluster.run_for(QUERY_DEADLINE);
        assert_eq!(cluster.answers.len(), 2);
        for answer in std::mem::take(&mut cluster.answers) {
            let is_expected = match answer.outcome {
                Outcome::Verdict { .. } => answer.request == request,
                Outcome::Conflict | Outcome::Rejected(Rejection::NotDecided) => {
                    answer.request == retry
                }
                _ => false,
            };
            assert!(is_expected, "after {gap_ms} ms: {answer:?}");
        }
    }
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn a_committee_without_a_majority_stops_only_its_own_queries() {
    let mut cluster = create_two_committee_system();
    (cluster.list_nodes().into_iter()).for_each(|node| cluster.install_manifest(node, 2));
    cluster.run_for(8 * SECOND);
    B[..2].iter().for_each(|&node| cluster.kill_node(node));
    cluster.run_for(2 * SECOND);
    let mut counts = [0; 2];
    for serial in 0..16 {
        let request = create_request(&cluster, serial);
        let committee = (request.key).select_committee(cluster.fixture.get_manifest(2));
        counts[usize::from(committee)] += 1;
        cluster.submit_request(request, serial as u8 % 2);
        let (outcome, _) = wait_for_answer(&mut cluster);
        let is_verdict = matches!(outcome, Outcome::Verdict { .. });
        assert_eq!(is_verdict, committee == 0, "{outcome:?}");
    }
    assert!(!counts.contains(&0), "{counts:?}");
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn a_query_passes_a_sibling_that_lacks_its_committee_and_reaches_one_that_has_it() {
    let scenario = Scenario {
        mode: Mode::Load(8),
        aggregator_count: 3,
        committee_count: 2,
        retention_s: 3600,
    };
    let mut cluster = Cluster::new(scenario, 1);
    (cluster.list_nodes().into_iter()).for_each(|node| cluster.install_manifest(node, 2));
    cluster.run_for(8 * SECOND);
    cluster.hold_frames(|frame| {
        B.contains(&frame.sender) && [UPLINK, get_node(2)].contains(&frame.receiver)
    });
    cluster.run_for(2 * SECOND);
    for serial in 0..32 {
        cluster.submit_request(create_request(&cluster, serial), 0);
        let (outcome, _) = wait_for_answer(&mut cluster);
        assert!(matches!(outcome, Outcome::Verdict { .. }), "{outcome:?}");
    }
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn a_cut_off_node_with_a_wrong_clock_passes_fresh_ids_to_its_sibling() {
    for (offset_ms, is_restarted) in itertools::iproduct!([-7_200_000, 7_200_000], [false, true]) {
        let mut cluster = start_system(1);
        cluster.set_clock_offset(FORWARDER, offset_ms);
        cluster.hold_frames(|frame| frame.receiver == FORWARDER && frame.sender != UPLINK);
        if is_restarted {
            cluster.kill_node(FORWARDER);
            cluster.start_node(FORWARDER);
        }
        cluster.run_for(2 * SECOND);
        let result = run_query_at_forwarder(&mut cluster, 1);
        assert!(
            matches!(result, (true, Outcome::Verdict { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn a_submitted_query_whose_opening_has_not_begun_or_has_stopped_is_refused_with_a_margin() {
    for voters in [&A[..0], &A[..1]] {
        let mut cluster = start_system(1);
        cluster.hold_frames(move |frame| {
            matches!(
                frame.message,
                Message::Aggregator(AggregatorMessage::Shares(_))
            ) && !voters.contains(&frame.sender)
        });
        cluster.submit_request(create_request(&cluster, 1), 0);
        let (outcome, time) = wait_for_answer(&mut cluster);
        assert_eq!(outcome, UNAVAILABLE);
        assert!(time <= QUERY_DEADLINE - 14 * MILLISECOND, "{time}");
    }
}

/// The gateway has every token, so no OPRF request shows the failure.
#[test]
fn a_coordinator_that_sends_batches_but_receives_nothing_is_avoided_within_500_ms() {
    for (coordinator, phase_ms) in itertools::iproduct!(A[..3].iter().copied(), [0, 170, 340]) {
        let mut cluster = start_system(1);
        cluster.kill_node(FORWARDER);
        cluster.submit_request(create_request(&cluster, 0), 0);
        cluster.run_for(QUERY_DEADLINE + phase_ms * MILLISECOND);
        cluster.hold_frames(move |frame| frame.sender == UPLINK && frame.receiver == coordinator);
        let settled_ms = cluster.get_unix_ms() + 500;
        for _ in 0..100 {
            cluster.submit_request(create_request(&cluster, 0), 0);
            cluster.inject_frame(Frame {
                sender: coordinator,
                receiver: UPLINK,
                message: Message::Aggregator(AggregatorMessage::Rejected {
                    query_id: create_request(&cluster, 1).key.query_id,
                    rejection: Rejection::Unavailable,
                }),
            });
            cluster.run_for(10 * MILLISECOND);
        }
        cluster.run_for(QUERY_DEADLINE);
        for answer in &cluster.answers {
            let is_early = answer.request.key.query_id.get_timestamp_ms() < settled_ms;
            assert!(
                is_early || matches!(answer.outcome, Outcome::Verdict { .. }),
                "still refused after 500 ms: {answer:?}"
            );
        }
    }
}

#[test]
fn an_oprf_server_that_passes_its_canaries_and_then_cheats_hides_no_flag() {
    let run_query = |cluster: &mut Cluster, member| {
        run_request(cluster, Request::new(member, cluster.get_unix_ms(), 0))
    };
    let (_, expected) = get_sums(run_query(&mut start_system(1), 3));
    assert!(expected[0].flagged_by > 1);
    // No gateway of these clusters has the token in its cache.
    for server in A[..3].iter().copied() {
        let mut cluster = start_system(1);
        // The server answers the periodic canaries correctly, and then returns each previous evaluation.
        cluster.run_for(SECOND);
        let other_element = Cell::new(None);
        cluster.alter_frames(move |frame| {
            if frame.sender == server
                && let Message::Aggregator(AggregatorMessage::Evaluated {
                    result: Ok(elements),
                    ..
                }) = &mut frame.message
            {
                elements[0] = other_element
                    .replace(Some(elements[0]))
                    .unwrap_or(elements[0]);
            }
        });
        run_query(&mut cluster, 4);
        assert_eq!(get_sums(run_query(&mut cluster, 3)).1, expected);
    }
}

#[test]
fn one_wrong_clock_of_two_running_aggregators_changes_no_outcome() {
    for offset_ms in [172_800_000, -45_000, -300_000, -172_800_000] {
        let scenario = Scenario {
            mode: Mode::System,
            aggregator_count: 3,
            committee_count: 1,
            retention_s: 10,
        };
        let mut cluster = Cluster::new(scenario, 1);
        let run_query = |cluster: &mut Cluster, lead_ms: u64| {
            let request = Request::new(0, cluster.get_unix_ms() + lead_ms, 0);
            run_request(cluster, request)
        };
        cluster.run_for(5 * SECOND);
        run_query(&mut cluster, 0);
        cluster.run_for(20 * SECOND);
        // Each clock that is behind is also behind the watermark.
        assert!(cluster.get_marks(A[0]).unwrap().watermark_ms + 30_000 > cluster.get_unix_ms());
        cluster.kill_node(A[2]);
        cluster.set_clock_offset(A[1], offset_ms);
        cluster.run_for(3 * SECOND);
        let outcome = run_query(&mut cluster, 0);
        assert!(
            matches!(outcome, Outcome::Verdict { counts, .. } if counts.live == 7),
            "{offset_ms} ms: {outcome:?}"
        );
        assert_eq!(run_query(&mut cluster, 3_600_000), Outcome::FutureId);
        assert_eq!(cluster.check_history(), Ok(()));
    }
}

/// The querier is the only other table holder that replies, and has no vote in its own query.
#[test]
fn a_sibling_replaces_a_holder_node_whose_reply_is_late() {
    use crate::covering::{OWNER, get_holders, get_sums, is_node_of, kill_member};
    for position in 0..2 {
        let mut cluster = start_system(1);
        let holders = get_holders(&cluster).table;
        let request_member = holders[position] as u16;
        kill_member(&mut cluster, OWNER);
        let unreachable = holders[2..].to_vec();
        cluster.hold_packets(move |sender, _| is_node_of(sender, &unreachable));
        cluster.run_for(4 * SECOND);
        cluster.hold_frames(move |frame| {
            matches!(
                frame.message,
                Message::Member(MemberMessage::BatchReply { .. })
            ) && matches!(frame.sender, NodeId::Member { node: 0, .. })
                && is_node_of(frame.sender, &holders)
        });
        let request = Request::new(request_member, cluster.get_unix_ms(), 0);
        assert_eq!(get_sums(run_request(&mut cluster, request)).0.counted, 7);
        assert_eq!(cluster.check_history(), Ok(()));
    }
}

#[test]
fn an_added_committee_gets_oprf_requests_only_once_it_has_its_routing_entry() {
    let mut cluster = create_two_committee_system();
    let is_asked = |cluster: &mut Cluster| {
        cluster.run_for(8 * SECOND);
        for serial in 0..16 {
            cluster.submit_request(create_request(cluster, serial), serial as u8 % 2);
        }
        let link = cluster.run_until_frame(SECOND, |frame| {
            // A canary has one element.
            B.contains(&frame.receiver)
                && matches!(&frame.message, Message::Member(MemberMessage::Evaluate(request)) if request.elements.len() > 1)
        });
        link.is_some()
    };
    assert!(!is_asked(&mut cluster));
    let nodes = cluster.list_nodes().into_iter();
    (nodes.filter(|node| !B.contains(node))).for_each(|node| cluster.install_manifest(node, 2));
    assert!(!is_asked(&mut cluster));
    (B[..3].iter()).for_each(|&node| cluster.install_manifest(node, 2));
    assert!(is_asked(&mut cluster));
}
