//! Which members a coordinator without queries expects to be live. The maintenance advice follows from that.

use nilhaven_protocol::message::MemberMessage;

use crate::covering::*;
use crate::*;

const REPLY_DELAY: Micros = 400 * MILLISECOND;

/// Delays the replies of the lowest `slow_count` nodes of [`OWNER`] to `A[0]` for 10 s. Returns whether
/// `A[0]` has expected that member to be live after any delayed reply, or at the end.
fn run_with_late_replies(cluster: &mut Cluster, slow_count: u8) -> bool {
    let is_late = move |frame: &Frame| {
        matches!(
            frame.message,
            Message::Member(MemberMessage::BatchReply { .. })
        ) && matches!(frame.sender, NodeId::Member { member: OWNER, node } if node < slow_count)
            && frame.receiver == A[0]
    };
    let has_reply = std::rc::Rc::new(std::cell::Cell::new(false));
    let observer = has_reply.clone();
    cluster.alter_frames(move |frame| observer.set(observer.get() || is_late(frame)));
    let (end, mut was_live) = (cluster.get_time() + 10 * SECOND, false);
    cluster.hold_frames(is_late);
    while cluster.get_time() < end {
        cluster.run_for(10 * MILLISECOND);
        if has_reply.get() {
            cluster.run_for(REPLY_DELAY);
            cluster.hold_frames(|_| false);
            cluster.run_for(50 * MILLISECOND);
            was_live |= cluster.expects_live_member(A[0], OWNER);
            has_reply.set(false);
            cluster.hold_frames(is_late);
        }
    }
    was_live || cluster.expects_live_member(A[0], OWNER)
}

#[test]
fn an_idle_coordinator_expects_a_member_to_be_live_exactly_while_a_node_is_timely() {
    let mut cluster = start_system(1);
    assert!(!run_with_late_replies(&mut cluster, u8::MAX));
    assert!(run_with_late_replies(&mut cluster, 1));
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
