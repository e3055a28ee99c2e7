//! The lookups of other fingerprints that follow a conflict, under the same deadline.

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::MemberMessage;

use crate::covering::{get_sums, run_request, start_system};
use crate::*;

fn wait_for_outcome(cluster: &mut Cluster) -> Outcome {
    while cluster.answers.is_empty() {
        cluster.run_for(MILLISECOND);
    }
    cluster.answers.pop().unwrap().outcome
}

#[test]
fn lookups_after_a_conflict_need_no_second_ballot() {
    // Node 1 forwards its queries to node 0.
    for node in [0, 1] {
        let mut cluster = start_system(1);
        let request = create_request(&cluster, 0);
        let verdict = run_request(&mut cluster, request);
        get_sums(verdict.clone());
        let conflict = request.create_conflict();
        cluster.submit_request(conflict, node);
        assert_eq!(wait_for_outcome(&mut cluster), Outcome::Conflict);

        cluster.hold_frames(|frame| {
            matches!(frame.message, Message::Member(MemberMessage::Submit(_)))
        });
        for (mut lookup, expected) in [(conflict, Outcome::Conflict), (request, verdict)] {
            lookup.is_retry_only = true;
            cluster.submit_request(lookup, node);
            assert_eq!(wait_for_outcome(&mut cluster), expected);
        }
        assert_eq!(cluster.check_history(), Ok(()));
    }
}
