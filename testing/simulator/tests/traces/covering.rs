//! Absent members, faulty holders, and values that only a faulty or an older coordinator proposes.

use std::sync::Arc;

use nilhaven_crypto::sharing::{FieldElement, MaskHalf, Nonce, reconstruct};
use nilhaven_manifest::{Holders, MemberId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{Accept, BatchReply, MemberMessage, StandbyReply};
use nilhaven_protocol::tally::{Tally, encode_level};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_protocol::value::{
    Ballot, Basis, Cover, Entry, MemberCounts, Proposal, Scoring, SumFormat,
};
use nilhaven_simulator::DiskFault::{ProcessKilled, Replaced};

use crate::*;

pub const OWNER: MemberId = MemberId(0);
const COVERED: MemberCounts = MemberCounts {
    live: 6,
    counted: 7,
};
/// Gives a request three reported identifiers.
const SERIAL: u16 = 8;

/// Starts seven members with k = 4 and three aggregators, and waits until every member has published.
pub fn start_system(seed: u64) -> Cluster {
    let scenario = Scenario {
        mode: Mode::System,
        aggregator_count: 3,
        committee_count: 1,
        retention_s: 3600,
    };
    let mut cluster = Cluster::new(scenario, seed);
    cluster.run_for(5 * SECOND);
    cluster
}

pub fn kill_member(cluster: &mut Cluster, member: MemberId) {
    cluster
        .list_member_nodes(member)
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    cluster.run_for(BALLOT_TIME);
}

pub fn get_holders(cluster: &Cluster) -> Holders {
    cluster.fixture.manifests[0]
        .assign_holders()
        .swap_remove(OWNER.0.into())
}

pub fn is_node_of(node: NodeId, member_indices: &[usize]) -> bool {
    matches!(node, NodeId::Member { member, .. } if member_indices.contains(&member.0.into()))
}

pub fn run_request(cluster: &mut Cluster, request: Request) -> Outcome {
    cluster.submit_request(request, 0);
    cluster.run_for(QUERY_DEADLINE);
    cluster.answers.pop().unwrap().outcome
}

#[track_caller]
fn run_query(cluster: &mut Cluster, querier_index: usize) -> Outcome {
    let outcome = run_request(
        cluster,
        Request::new(querier_index as u16, cluster.get_unix_ms(), SERIAL),
    );
    assert_eq!(cluster.check_history(), Ok(()));
    outcome
}

#[track_caller]
pub fn get_sums(outcome: Outcome) -> (MemberCounts, Vec<Tally>) {
    let Outcome::Verdict {
        identifiers,
        counts,
        ..
    } = outcome
    else {
        panic!("expected a verdict, got {outcome:?}");
    };
    (counts, identifiers.iter().map(|result| result.0).collect())
}

fn write_levels(cluster: &mut Cluster) {
    cluster.change_levels(OWNER);
    let deadline = cluster.get_time() + 5 * SECOND;
    while !cluster.is_acknowledged(OWNER) {
        assert!(
            cluster.get_time() < deadline,
            "the write is not acknowledged"
        );
        cluster.run_for(MILLISECOND / 10);
    }
}

#[test]
fn a_write_that_is_acknowledged_just_before_an_outage_counts() {
    let mut cluster = start_system(1);
    write_levels(&mut cluster);
    cluster.hold_packets(|sender, _| is_node_of(sender, &[0]));
    let (counts, tallies) = get_sums(run_query(&mut cluster, 3));
    assert_eq!(counts.live, 7);
    kill_member(&mut cluster, OWNER);
    cluster.run_for(3 * SECOND);
    for querier_index in 1..7 {
        assert_eq!(
            get_sums(run_query(&mut cluster, querier_index)),
            (COVERED, tallies.clone())
        );
    }
}

/// Stops the owner and a2 for good, and a0 for `downtime`.
fn restart_with_missing_aggregator(downtime: Micros) -> Cluster {
    let mut cluster = start_system(1);
    kill_member(&mut cluster, OWNER);
    cluster.kill_node(A[2]);
    cluster.run_for(3 * SECOND);
    cluster.crash_node(A[0], ProcessKilled);
    cluster.run_for(downtime);
    cluster.start_node(A[0]);
    cluster
}

/// Asserts that every verdict of the next 4 s covers the owner, and that no query is refused afterwards.
#[track_caller]
fn assert_owner_stays_covered(cluster: &mut Cluster) {
    for _ in 0..4 * SECOND / QUERY_DEADLINE {
        if let Outcome::Verdict { counts, .. } = run_query(cluster, 3) {
            assert_eq!(counts, COVERED);
        }
    }
    assert_eq!(get_sums(run_query(cluster, 3)).0, COVERED);
}

/// The restarted node votes over a second before it counts in reads of the minimums.
#[test]
fn no_verdict_omits_a_covered_member_after_a_restart_with_one_aggregator_missing() {
    for downtime in [0, 3 * SECOND, 10 * SECOND] {
        let mut cluster = restart_with_missing_aggregator(downtime);
        cluster.attest_relay(A[0]);
        assert_owner_stays_covered(&mut cluster);
    }
}

#[test]
fn no_verdict_omits_a_covered_member_after_a_reboot_of_all_aggregators() {
    let mut cluster = start_system(1);
    kill_member(&mut cluster, OWNER);
    A[..3].iter().for_each(|&node| cluster.kill_node(node));
    A[..3].iter().for_each(|&node| cluster.start_node(node));
    assert_owner_stays_covered(&mut cluster);
}

#[test]
fn incomplete_verdicts_resume_if_no_read_of_the_minimums_completes() {
    let mut cluster = restart_with_missing_aggregator(0);
    cluster.run_for(4 * SECOND);
    assert!(matches!(run_query(&mut cluster, 3), Outcome::Rejected(_)));
    cluster.run_for(2 * SECOND - QUERY_DEADLINE);
    assert!(get_sums(run_query(&mut cluster, 3)).0.counted < 7);
}

/// The owner withdraws through a0 and a1 alone, while its holders keep the versions before the write.
fn withdraw_owner(cluster: &mut Cluster, is_held: impl Fn(NodeId, NodeId) -> bool + 'static) {
    let table_holders = get_holders(cluster).table;
    cluster.hold_packets(move |sender, receiver| {
        is_node_of(receiver, &table_holders) || is_held(sender, receiver)
    });
    write_levels(cluster);
    kill_member(cluster, OWNER);
}

#[test]
fn a_coordinator_that_cannot_read_the_minimums_stops_covering() {
    let mut cluster = start_system(1);
    withdraw_owner(&mut cluster, |sender, receiver| {
        receiver == A[2] && !is_node_of(sender, &[1, 2, 3, 4, 5, 6])
    });
    cluster.run_for(3 * SECOND);
    for querier_index in 2..7 {
        assert!(get_sums(run_query(&mut cluster, querier_index)).0.counted < 7);
    }
}

#[test]
fn a_plan_that_is_not_renewed_expires() {
    let mut cluster = start_system(1);
    kill_member(&mut cluster, OWNER);
    cluster.freeze_cover_plans();
    assert_eq!(get_sums(run_query(&mut cluster, 3)).0, COVERED);
    cluster.run_for(3 * SECOND);
    assert!(get_sums(run_query(&mut cluster, 3)).0.counted < 7);
}

#[test]
fn a_relay_with_an_empty_disk_does_not_revive_a_withdrawn_version() {
    let mut cluster = start_system(1);
    withdraw_owner(&mut cluster, |sender, receiver| {
        receiver == A[2] && !is_node_of(sender, &[1, 2, 3, 4, 5, 6])
    });
    cluster.drop_held_frames();
    // a0 and a2 are a majority, and neither knows of the withdrawal.
    let table_holders = get_holders(&cluster).table;
    cluster.hold_packets(move |sender, receiver| {
        sender == A[1] || is_node_of(receiver, &table_holders)
    });
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(3 * SECOND);
    for querier_index in 2..7 {
        assert!(get_sums(run_query(&mut cluster, querier_index)).0.counted < 7);
    }
}

pub fn is_standby_reply(frame: &Frame, holder_indices: &[usize]) -> bool {
    is_node_of(frame.sender, holder_indices)
        && matches!(
            frame.message,
            Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Standby(..),
                ..
            })
        )
}

/// Makes the words of a holder undecodable, which would erase the owner from a query that used them.
fn alter_words(cluster: &mut Cluster, holder_index: usize) {
    cluster.alter_frames(move |frame| {
        if is_node_of(frame.sender, &[holder_index])
            && let Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Standby(_, reply),
                ..
            }) = &mut frame.message
        {
            match reply {
                StandbyReply::Words(words) => words.bytes.reverse(),
                StandbyReply::Hash(hash) => hash.reverse(),
                StandbyReply::UnknownVersion => {}
            }
        }
    });
}

fn list_holders_of_same_kind(cluster: &Cluster, holder_index: usize) -> Vec<usize> {
    let Holders { table, key } = get_holders(cluster);
    let mut others = if key.contains(&holder_index) {
        key
    } else {
        table
    };
    others.retain(|&other| other != holder_index);
    others
}

/// Calls `check` for each holder, with a cluster whose owner has stopped, and the sums from before that.
fn check_each_holder(mut check: impl FnMut(&mut Cluster, usize, Vec<Tally>)) {
    let holders = get_holders(&start_system(1));
    for holder_index in [holders.table, holders.key].concat() {
        let mut cluster = start_system(1);
        let (_, tallies) = get_sums(run_query(&mut cluster, holder_index));
        kill_member(&mut cluster, OWNER);
        check(&mut cluster, holder_index, tallies);
    }
}

#[test]
fn a_holder_that_alters_or_withholds_its_words_changes_nothing_in_its_own_query() {
    let mut detected_count = 0;
    check_each_holder(|cluster, holder_index, tallies| {
        let expected = (COVERED, tallies);
        alter_words(cluster, holder_index);
        assert_eq!(get_sums(run_query(cluster, holder_index)), expected);
        assert!(
            cluster
                .suspected_holders
                .iter()
                .all(|member| usize::from(member.0) == holder_index)
        );
        detected_count += cluster.suspected_holders.len();
        cluster.hold_frames(move |frame| is_standby_reply(frame, &[holder_index]));
        assert_eq!(get_sums(run_query(cluster, holder_index)), expected);
    });
    assert!(
        detected_count >= 2,
        "only {detected_count} altered replies were requested"
    );
}

#[test]
fn altered_words_are_not_used_while_their_confirmation_is_late() {
    check_each_holder(|cluster, holder_index, tallies| {
        alter_words(cluster, holder_index);
        let others = list_holders_of_same_kind(cluster, holder_index);
        cluster.hold_frames(move |frame| is_standby_reply(frame, &others));
        let querier = if holder_index == 3 { 4 } else { 3 };
        cluster.submit_request(Request::new(querier, cluster.get_unix_ms(), SERIAL), 0);
        cluster.run_for(30 * MILLISECOND);
        assert!(cluster.answers.is_empty());
        cluster.hold_frames(|_| false);
        cluster.run_for(QUERY_DEADLINE);
        let (counts, sums) = get_sums(cluster.answers.pop().unwrap().outcome);
        assert!(counts.counted == counts.live || sums == tallies);
    });
}

#[test]
fn two_holders_that_disagree_do_not_cover_the_owner_without_a_third() {
    check_each_holder(|cluster, holder_index, _| {
        let Holders { table, key } = get_holders(cluster);
        let querier_index = if key.contains(&holder_index) {
            table[0]
        } else {
            key[0]
        };
        alter_words(cluster, holder_index);
        let others = list_holders_of_same_kind(cluster, holder_index);
        cluster.hold_frames(move |frame| is_standby_reply(frame, &others[1..]));
        let (counts, _) = get_sums(run_query(cluster, querier_index));
        assert_eq!(counts.counted, counts.live, "holder {holder_index}");
    });
}

#[test]
fn a_holders_own_words_alone_never_cover_the_owner_in_its_query() {
    check_each_holder(|cluster, holder_index, tallies| {
        let others = list_holders_of_same_kind(cluster, holder_index);
        let other_index = others[0];
        cluster.hold_frames(move |frame| is_standby_reply(frame, &others));
        // Otherwise the holder could choose, for each query, whether the owner is in the sum.
        let (counts, _) = get_sums(run_query(cluster, holder_index));
        assert_eq!(counts.counted, counts.live);
        assert_eq!(
            get_sums(run_query(cluster, other_index)),
            (COVERED, tallies)
        );
    });
}

#[test]
fn a_refusal_is_final_only_if_a_majority_of_aggregators_lacks_k_members() {
    let mut cluster = start_system(1);
    // Every aggregator has all members linked, but four of them answer no batch.
    cluster.hold_frames(|frame| {
        is_node_of(frame.sender, &[0, 1, 2, 3])
            && matches!(
                frame.message,
                Message::Member(MemberMessage::BatchReply { .. })
            )
    });
    assert!(matches!(run_query(&mut cluster, 6), Outcome::Rejected(_)));
    for aggregator in &A[..3] {
        // The others reach exactly k members, so this aggregator does not count as cut off.
        let mut cluster = start_system(1);
        cluster.hold_frames(move |frame| {
            is_node_of(frame.sender, &[0, 1, 2])
                || (is_node_of(frame.sender, &[3]) && frame.receiver == *aggregator)
        });
        cluster.alter_frames(move |frame| {
            if let Message::Member(MemberMessage::Submit(_)) = frame.message {
                frame.receiver = *aggregator;
            }
        });
        cluster.run_for(2 * SECOND);
        assert!(matches!(run_query(&mut cluster, 6), Outcome::Rejected(_)));
        kill_member(&mut cluster, MemberId(3));
        cluster.run_for(SECOND);
        assert_eq!(
            run_query(&mut cluster, 6),
            Outcome::TooFewResponders { min_responders: 4 }
        );
    }
}

#[test]
fn a_refusal_is_provisional_while_k_members_are_connected_but_not_ready() {
    let mut cluster = start_system(1);
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Ping(ping)) = &mut frame.message {
            ping.is_responder_ready = false;
        }
    });
    cluster.run_for(3 * SECOND);
    let request = Request::new(6, cluster.get_unix_ms(), SERIAL);
    let outcome = run_request(&mut cluster, request);
    assert!(matches!(outcome, Outcome::Rejected(_)), "{outcome:?}");
    cluster.alter_frames(|_| {});
    cluster.run_for(SECOND);
    assert_eq!(get_sums(run_request(&mut cluster, request)).0.live, 7);
}

/// Returns a scoring by members 1 to 6.
fn create_scoring() -> Scoring {
    Scoring {
        digest: [1; 32],
        answered: (1..7).collect(),
        nonces: vec![Nonce::default(); 6],
        covers: Vec::new(),
        format: SumFormat::TalliesOnly,
        is_time_lagging: false,
    }
}

fn send_accept(
    cluster: &mut Cluster,
    request: Request,
    scoring: Scoring,
    masked_sum: FieldElement,
) {
    let accept = Arc::new(Accept {
        proposal: Proposal {
            ballot: Ballot {
                epoch: cluster.get_marks(A[0]).unwrap().epoch,
                ..Ballot::default()
            },
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: Some(scoring),
            }),
            entries: vec![Entry {
                key: request.key,
                fingerprint: request.compute_fingerprint(),
                masked_sums: vec![masked_sum].into(),
            }],
        },
        gateways: vec![0],
        share_slacks: vec![Default::default()],
        roster: 0,
        zero_seed: [2; 32],
        proposed_at_ms: 0,
    });
    for &receiver in &A[..3] {
        cluster.inject_frame(Frame {
            sender: A[0],
            receiver,
            message: AcceptorMessage::Accept(accept.clone()).into(),
        });
    }
    cluster.run_for(BALLOT_TIME);
}

#[test]
fn a_cover_gets_a_vote_only_if_it_names_a_key_holder_of_its_owner() {
    let mut cluster = start_system(1);
    for key_holder_index in 0..8 {
        let (request, mut scoring) = (Request::new(6, cluster.get_unix_ms(), 0), create_scoring());
        scoring.covers.push(Cover {
            owner_index: OWNER.0,
            key_holder_index,
            nonce: Nonce::default(),
        });
        send_accept(&mut cluster, request, scoring, FieldElement::ZERO);
        assert_eq!(
            cluster.holds_value(A[1], &request.key),
            get_holders(&cluster).key.contains(&key_holder_index.into())
        );
    }
}

/// In a version 1 value, a member that counts has its level under the first half of its mask, and one
/// that does not has its fresh level under the second. `nilhaven-crypto` pins both halves.
#[test]
fn a_retry_opens_a_version_1_value_with_its_fresh_levels() {
    let mut cluster = start_system(1);
    let request = Request::new(6, cluster.get_unix_ms(), 0);
    let scoring = Scoring {
        format: SumFormat::Version1,
        ..create_scoring()
    };
    let labels = request
        .key
        .derive_labels(&request.compute_fingerprint(), 1, 1);
    let sum_key = request.derive_sum_keys(&cluster.fixture, 1, scoring.format)[0];
    let encode_value = |value| sum_key.encode_contribution(value, FieldElement::ZERO).tally;
    // The member that does not count has no offset.
    let mut masked_sum = -encode_value(FieldElement::ZERO);
    for (member_index, level) in (1..7).zip([3, 0, 4, 1, 0, 2]) {
        let half = if member_index == 1 {
            MaskHalf::Second
        } else {
            MaskHalf::First
        };
        let mask_shares = [0, 1].map(|aggregator| {
            let seeds = cluster.fixture.member_secrets[member_index]
                .seeds
                .select_for(aggregator);
            let mut shares = [FieldElement::ZERO];
            seeds.derive_mask_shares(
                &scoring.digest,
                Nonce::default(),
                &labels,
                half,
                &mut shares,
            );
            (aggregator, shares[0])
        });
        masked_sum += encode_value(encode_level(level)) + reconstruct(&mask_shares);
    }
    send_accept(&mut cluster, request, scoring, masked_sum);
    let expected = (
        MemberCounts {
            live: 5,
            counted: 5,
        },
        vec![Tally {
            score_sum: 10,
            flagged_by: 4,
        }],
    );
    assert_eq!(get_sums(run_request(&mut cluster, request)), expected);
}

#[test]
fn retry_says_that_a_time_lagged_as_the_first_answer_did() {
    let mut cluster = start_system(1);
    let set_lagging = |cluster: &mut Cluster, is_lagging| {
        cluster.alter_frames(move |frame| {
            if let Message::Member(MemberMessage::BatchReply {
                reply: BatchReply::Scores(scores),
                ..
            }) = &mut frame.message
            {
                scores.is_time_lagging = is_lagging && is_node_of(frame.sender, &[0]);
            }
        })
    };
    for (serial, is_lagging) in [(1, true), (2, false)] {
        set_lagging(&mut cluster, is_lagging);
        let request = Request::new(3, cluster.get_unix_ms(), serial);
        let outcome = run_request(&mut cluster, request);
        assert!(
            matches!(outcome, Outcome::Verdict { may_include_expired, .. } if may_include_expired == is_lagging),
            "{outcome:?}"
        );
        set_lagging(&mut cluster, !is_lagging);
        assert_eq!(run_request(&mut cluster, request), outcome);
    }
    assert_eq!(cluster.check_history(), Ok(()));
}
