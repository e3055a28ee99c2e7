//! A member whose values make sums invalid, and aggregators that falsify an audit.

use std::cell::Cell;
use std::rc::Rc;

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_protocol::aggregator::EXCLUSION_TIME;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{CoordinatorMessage, MemberMessage};

use crate::covering::*;
use crate::known_issues::{alter_scores, assert_verdicts_resume, query_tally, run_query};
use crate::*;

#[test]
fn a_member_that_makes_every_sum_invalid_is_covered_until_its_exclusion_ends() {
    let mut cluster = start_system(1);
    let expected = query_tally(&mut cluster);
    alter_scores(&mut cluster, FieldElement::new(1 << 24));
    assert_verdicts_resume(&mut cluster);
    // Each coordinator needs one query for the report, and one for the audit.
    let outcomes = Vec::from_iter((0..40).map(|_| run_query(&mut cluster)));
    let (invalid, valid): (Vec<_>, Vec<_>) =
        (outcomes.into_iter()).partition(|outcome| *outcome == Outcome::InvalidValue);
    assert!(invalid.len() <= 4, "{} invalid sums", invalid.len());
    for (counts, tallies) in valid.into_iter().map(get_sums) {
        assert_eq!((counts.live, counts.counted, tallies[0]), (6, 7, expected));
    }
    assert_eq!(cluster.excluded_members, [OWNER].into());

    cluster.alter_frames(|_| {});
    cluster.run_for(EXCLUSION_TIME + SECOND);
    assert_eq!(get_sums(run_query(&mut cluster)).0.live, 7);
}

#[test]
fn false_reports_and_one_aggregators_false_shares_exclude_nobody() {
    let mut cluster = start_system(1);
    let expected = query_tally(&mut cluster);
    let altered_count = Rc::new(Cell::new(0));
    let counter = altered_count.clone();
    cluster.alter_frames(move |frame| {
        if frame.sender == A[2]
            && let Message::Coordinator(CoordinatorMessage::AuditShares(shares)) =
                &mut frame.message
        {
            shares.mask_shares[0].tally += FieldElement::ONE;
            counter.set(counter.get() + 1);
        }
    });
    for &receiver in &A[..3] {
        cluster.inject_frame(Frame {
            sender: cluster.list_member_nodes(OWNER)[0],
            receiver,
            message: MemberMessage::InvalidSum.into(),
        });
    }
    for is_owner_covered in [false, true] {
        if is_owner_covered {
            kill_member(&mut cluster, OWNER);
        }
        (0..15).for_each(|_| assert_eq!(query_tally(&mut cluster), expected));
        assert!(altered_count.take() > 0);
    }
    assert_eq!(cluster.excluded_members, [].into());
    assert_eq!(cluster.check_history(), Ok(()));
}
