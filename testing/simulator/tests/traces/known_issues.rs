//! Open bugs, most of which need an organization that deviates from the protocol. Each test asserts
//! the promise, and is expected to fail at that assertion alone.

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{BatchReply, MemberMessage, StandbyReply};
use nilhaven_protocol::tally::Tally;
use nilhaven_protocol::value::SumFormat;

use crate::covering::*;
use crate::*;

const QUERIER: u16 = 3;

/// Runs a query on one reported identifier.
pub fn run_query(cluster: &mut Cluster) -> Outcome {
    run_request(cluster, Request::new(QUERIER, cluster.get_unix_ms(), 0))
}

/// Returns the tally of a query whose verdict must be complete and have a flag.
pub fn query_tally(cluster: &mut Cluster) -> Tally {
    let (counts, tallies) = get_sums(run_query(cluster));
    assert!(counts.counted == 7 && tallies[0].flagged_by > 1);
    tallies[0]
}

pub fn encode_tally(tally: Tally) -> FieldElement {
    FieldElement::new(tally.flagged_by << 16 | tally.score_sum)
}

/// Returns a request like that of [`run_query`], and the part of its sum that encodes `tally`. Any member can
/// derive that from the batch.
pub fn create_request_with_offset(cluster: &Cluster, tally: Tally) -> (Request, FieldElement) {
    let request = Request::new(QUERIER, cluster.get_unix_ms(), 0);
    let factor = request.derive_sum_keys(&cluster.fixture, 1, SumFormat::WithFlags)[0].get_factor();
    (request, factor * encode_tally(tally))
}

/// A refusal or an incomplete verdict keeps the promise too.
#[track_caller]
pub fn assert_no_wrong_verdict(outcome: Outcome, expected: Tally) {
    if matches!(outcome, Outcome::Verdict { .. }) {
        let (counts, tallies) = get_sums(outcome);
        assert!(
            counts.counted < 7 || tallies[0] == expected,
            "a complete verdict has {tallies:?}, expected {expected:?}"
        );
    }
}

#[track_caller]
pub fn assert_verdicts_resume(cluster: &mut Cluster) {
    let has_verdict = (0..20).any(|_| {
        cluster.run_for(SECOND);
        matches!(run_query(cluster), Outcome::Verdict { .. })
    });
    assert!(has_verdict, "no query gets a verdict in 20 s");
}

/// Has member 0 subtract `offset` from each of its masked values.
pub fn alter_scores(cluster: &mut Cluster, offset: FieldElement) {
    cluster.alter_frames(move |frame| {
        if is_node_of(frame.sender, &[0])
            && let Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Scores(scores),
                ..
            }) = &mut frame.message
        {
            scores
                .values
                .iter_mut()
                .for_each(|value| value.tally -= offset);
        }
    });
}

/// Has one key holder of [`OWNER`] subtract `offset` from each of its blinds, and the others give no answer.
pub fn alter_blinds(cluster: &mut Cluster, offset: FieldElement) {
    let mut other_holders = get_holders(cluster).key;
    let position = (other_holders.iter()).position(|&index| index != usize::from(QUERIER));
    let faulty_index = other_holders.remove(position.unwrap());
    cluster.hold_frames(move |frame| is_standby_reply(frame, &other_holders));
    cluster.alter_frames(move |frame| {
        if is_node_of(frame.sender, &[faulty_index])
            && let Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Standby(OWNER, StandbyReply::Words(words)),
                ..
            }) = &mut frame.message
        {
            let blinds = &mut words.negated_blinds.as_mut().unwrap().values;
            blinds.iter_mut().for_each(|blind| blind.tally -= offset);
        }
    });
}

#[test]
#[should_panic(expected = "a complete verdict has [Tally { score_sum: 1, flagged_by: 1 }]")]
fn known_issue_a_member_lowers_a_tally_to_one_flag() {
    let mut cluster = start_system(1);
    let expected = query_tally(&mut cluster);
    let (request, offset) = create_request_with_offset(
        &cluster,
        Tally {
            score_sum: expected.score_sum - 1,
            flagged_by: expected.flagged_by - 1,
        },
    );
    alter_scores(&mut cluster, offset);
    assert_no_wrong_verdict(run_request(&mut cluster, request), expected);
}

#[test]
#[should_panic(expected = "a complete verdict has")]
fn known_issue_the_only_key_holder_that_answers_removes_its_owners_flag() {
    let mut cluster = start_system(1);
    while cluster.get_levels(OWNER)[0] == 0 {
        cluster.change_levels(OWNER);
    }
    cluster.run_for(5 * SECOND);
    let expected = query_tally(&mut cluster);
    let owner_tally = Tally {
        score_sum: cluster.get_levels(OWNER)[0].into(),
        flagged_by: 1,
    };
    kill_member(&mut cluster, OWNER);
    let (request, offset) = create_request_with_offset(&cluster, owner_tally);
    alter_blinds(&mut cluster, offset);
    assert_no_wrong_verdict(run_request(&mut cluster, request), expected);
}

/// The simulator's owners publish no tables under a later manifest version, as one whose rebuild is delayed.
#[test]
#[should_panic(expected = "the owner answers under flag keys that two former holders have")]
fn known_issue_flag_keys_outlast_a_partial_change_of_holders() {
    let mut cluster = crate::flags::start_with_changed_holders(|holders| {
        holders.table.pop();
        holders.key.pop();
    });
    crate::flags::assert_flag_keys_of_version_1_are_refused(&mut cluster);
}

#[test]
#[should_panic(expected = "a new query ID gets a conflict")]
fn known_issue_a_coordinator_decides_a_query_id_for_another_request() {
    let mut cluster = start_system(1);
    query_tally(&mut cluster);
    // The receiver is the coordinator, so this is the same as a change after its receipt.
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Submit(submit)) = &mut frame.message {
            submit.fingerprint.0[0] ^= 1;
        }
    });
    let outcome = run_query(&mut cluster);
    assert!(
        outcome != Outcome::Conflict,
        "a new query ID gets a conflict"
    );
}

#[test]
#[should_panic(expected = "no query gets a verdict")]
fn known_issue_a_key_holder_makes_every_sum_with_its_cover_invalid() {
    let mut cluster = start_system(1);
    query_tally(&mut cluster);
    kill_member(&mut cluster, OWNER);
    alter_blinds(&mut cluster, FieldElement::new(1 << 24));
    assert_verdicts_resume(&mut cluster);
}

#[test]
#[should_panic(expected = "no query gets a verdict")]
fn known_issue_an_aggregator_keeps_its_peers_in_recovery() {
    let mut cluster = start_system(1);
    query_tally(&mut cluster);
    cluster.alter_frames(|frame| {
        if frame.sender == A[2] && matches!(frame.message, Message::Coordinator(_)) {
            frame.message =
                crate::false_ballots::wrap_request(RecoveryRequest::RevokeMarker([u32::MAX; _]))
                    .into();
        }
    });
    assert_verdicts_resume(&mut cluster);
}
