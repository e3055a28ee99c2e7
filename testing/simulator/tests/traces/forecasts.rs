//! Which members a coordinator without queries expects to be live. The maintenance advice follows from that.

use nilhaven_protocol::message::MemberMessage;

use crate::covering::*;
use crate::*;

const REPLY_DELAY: Micros = 400 * MILLISECOND;

/// Delays the replies of the lowest `slow_count` nodes of [`OWNER`] to `coordinator` for `duration`. Returns whether
/// `coordinator` has expected that member to be live after any delayed reply, or at the end.
fn run_with_late_replies(
    cluster: &mut Cluster,
    coordinator: NodeId,
    slow_count: u8,
    duration: Micros,
) -> bool {
    let is_late = move |frame: &Frame| {
        matches!(
            frame.message,
            Message::Member(MemberMessage::BatchReply { .. })
        ) && matches!(frame.sender, NodeId::Member { member: OWNER, node } if node < slow_count)
            && frame.receiver == coordinator
    };
    let has_reply = std::rc::Rc::new(std::cell::Cell::new(false));
    let observer = has_reply.clone();
    cluster.alter_frames(move |frame| observer.set(observer.get() || is_late(frame)));
    let (end, mut was_live) = (cluster.get_time() + duration, false);
    cluster.hold_frames(is_late);
    while cluster.get_time() < end {
        cluster.run_for(10 * MILLISECOND);
        if has_reply.get() {
            cluster.run_for(REPLY_DELAY);
            cluster.hold_frames(|_| false);
            cluster.run_for(50 * MILLISECOND);
            was_live |= cluster.expects_live_member(coordinator, OWNER);
            has_reply.set(false);
            cluster.hold_frames(is_late);
        }
    }
    was_live || cluster.expects_live_member(A[0], OWNER)
}

#[test]
fn an_idle_coordinator_expects_a_member_to_be_live_exactly_while_a_node_is_timely() {
    let mut cluster = start_system(1);
    assert!(!run_with_late_replies(
        &mut cluster,
        A[0],
        u8::MAX,
        10 * SECOND
    ));
    assert!(run_with_late_replies(&mut cluster, A[0], 1, 10 * SECOND));
}

#[test]
fn a_paused_member_does_not_stay_stalled_at_an_idle_coordinator() {
    let mut cluster = start_system(1);
    for node in cluster.list_member_nodes(OWNER) {
        cluster.pause_node(node, REPLY_DELAY);
    }
    let request = Request::new(3, cluster.get_unix_ms(), 0);
    run_request(&mut cluster, request);
    cluster.run_for(5 * SECOND + REPLY_DELAY);
    assert!((A[..3].iter()).all(|&node| cluster.expects_live_member(node, OWNER)));
}

/// Runs one query, and returns its coordinator.
fn run_observed_query(cluster: &mut Cluster) -> NodeId {
    let coordinator = std::rc::Rc::new(std::cell::OnceCell::new());
    let observer = coordinator.clone();
    cluster.alter_frames(move |frame| {
        if let Message::Member(MemberMessage::Submit(_)) = frame.message
            && A.contains(&frame.receiver)
        {
            observer.get_or_init(|| frame.receiver);
        }
    });
    run_request(cluster, Request::new(3, cluster.get_unix_ms(), 0));
    *coordinator.get().unwrap()
}

#[test]
#[should_panic(expected = "a member that is slow for 3 s is expected to be live")]
fn known_issue_a_member_that_became_slow_after_a_query_is_expected_to_be_live() {
    for duration_s in [10, 3] {
        let mut cluster = start_system(1);
        let coordinator = run_observed_query(&mut cluster);
        run_with_late_replies(&mut cluster, coordinator, u8::MAX, duration_s * SECOND);
        assert!(
            !cluster.expects_live_member(coordinator, OWNER),
            "a member that is slow for {duration_s} s is expected to be live"
        );
    }
}

#[test]
#[should_panic(expected = "a member with a delay of 2500 ms is expected to be live")]
fn known_issue_a_delay_beyond_the_link_timeout_is_missed_between_sparse_queries() {
    for delay_ms in [400, 2_500] {
        let mut cluster = start_system(1);
        for _ in 0..4 {
            cluster.hold_frames(|frame| {
                matches!(
                    frame.message,
                    Message::Member(MemberMessage::BatchReply { .. })
                ) && matches!(frame.sender, NodeId::Member { member: OWNER, .. })
            });
            let coordinator = run_observed_query(&mut cluster);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster.hold_frames(|_| false);
            cluster.run_for((3_000 - delay_ms) * MILLISECOND);
            assert!(
                !cluster.expects_live_member(coordinator, OWNER),
                "a member with a delay of {delay_ms} ms is expected to be live"
            );
        }
    }
}
