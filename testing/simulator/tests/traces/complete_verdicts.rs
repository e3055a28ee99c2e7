//! Queries that prefer a provisional refusal to a verdict that omits a member.

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{BatchReply, MemberMessage, Rejection};

use crate::covering::{get_holders, get_sums, is_node_of, run_request, start_system};
use crate::*;

fn require_complete(mut request: Request) -> Request {
    request.requires_complete = true;
    request
}

#[test]
fn refusal_leaves_the_id_undecided_and_a_decided_id_keeps_its_answer() {
    let mut cluster = start_system(1);
    let key_holders = get_holders(&cluster).key;
    // Member 0 runs, but neither its replies nor those of its key holders for it arrive.
    cluster.hold_frames(move |frame| match frame.message {
        Message::Member(MemberMessage::BatchReply {
            reply: BatchReply::Standby { .. },
            ..
        }) => is_node_of(frame.sender, &key_holders),
        Message::Member(MemberMessage::BatchReply { .. }) => is_node_of(frame.sender, &[0]),
        _ => false,
    });
    let [first, second] = [8, 16].map(|serial| Request::new(3, cluster.get_unix_ms(), serial));
    for request in [first, second] {
        let outcome = run_request(&mut cluster, require_complete(request));
        assert_eq!(outcome, Outcome::Rejected(Rejection::TooFewResponders));
        assert!(
            A.iter()
                .take(3)
                .all(|&node| !cluster.holds_value(node, &request.key))
        );
    }
    let incomplete = run_request(&mut cluster, first);
    assert!(get_sums(incomplete.clone()).0.counted < 7);

    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    cluster.run_for(3 * SECOND);
    assert_eq!(
        run_request(&mut cluster, require_complete(first)),
        incomplete
    );
    let complete = run_request(&mut cluster, require_complete(second));
    assert_eq!(get_sums(complete).0.counted, 7);
    assert_eq!(cluster.check_history(), Ok(()));
}
