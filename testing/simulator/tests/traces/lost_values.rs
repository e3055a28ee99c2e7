//! More bad disks than the fault model allows. No query ID may open a second value.

use nilhaven_manifest::MemberId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{MemberMessage, Rejection};
use nilhaven_protocol::query::MAX_FUTURE_MS;
use nilhaven_simulator::DiskFault::{self, Moved, ProcessKilled, Replaced};

use crate::covering::*;
use crate::*;

const QUERIER: MemberId = MemberId(3);
/// Enough for a recovery, and for the wait until new query IDs are above its watermark.
const EXPIRY_TIME: Micros = MAX_FUTURE_MS * MILLISECOND + 5 * SECOND;

fn restart_together(cluster: &mut Cluster, nodes: &[NodeId], fault: DiskFault) {
    for &node in nodes {
        cluster.crash_node_unchecked(node, fault);
    }
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

/// Simulated member nodes save no openings.
fn restart_querier(cluster: &mut Cluster) {
    let nodes = cluster.list_member_nodes(QUERIER);
    restart_together(cluster, &nodes, ProcessKilled);
}

/// Returns a new request of `member` that has got a verdict.
#[track_caller]
fn decide_request(cluster: &mut Cluster, member: MemberId) -> Request {
    let request = Request::new(member.0, cluster.get_unix_ms(), 0);
    get_sums(run_request(cluster, request));
    request
}

/// Asserts that no retry of `request` opens a value, and that new queries get verdicts in the end.
#[track_caller]
fn assert_request_expires(cluster: &mut Cluster, request: Request) {
    let end = cluster.get_time() + EXPIRY_TIME;
    while cluster.get_time() < end {
        let outcome = run_request(cluster, request);
        assert!(
            matches!(outcome, Outcome::Rejected(_)),
            "the query ID has a second value: {outcome:?}"
        );
    }
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(run_request(cluster, request), expired);
    decide_request(cluster, QUERIER);
}

#[test]
fn earlier_ids_expire_after_all_disks_are_emptied() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    restart_together(&mut cluster, &A[..3], Replaced);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn earlier_ids_expire_after_disks_are_emptied_while_the_clocks_are_behind() {
    for emptied_count in [2, 3] {
        let mut cluster = start_system(1);
        let request = decide_request(&mut cluster, QUERIER);
        // The last opening has an ID that the wrong clocks admit too.
        let old_request = Request::new(QUERIER.0, cluster.get_unix_ms() - 600_000, 0);
        get_sums(run_request(&mut cluster, old_request));
        (A[..3].iter()).for_each(|&node| cluster.set_clock_offset(node, -300_000));
        restart_together(&mut cluster, &A[..emptied_count], Replaced);
        cluster.run_for(5 * SECOND);
        (A[..3].iter()).for_each(|&node| cluster.set_clock_offset(node, 0));
        cluster.run_for(2 * SECOND);
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn another_member_is_a_witness_for_a_querier_that_has_restarted() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    decide_request(&mut cluster, OWNER);
    restart_together(&mut cluster, &A[..3], Replaced);
    restart_querier(&mut cluster);
    assert_request_expires(&mut cluster, request);
}

#[test]
#[should_panic(expected = "the query ID has a second value")]
fn known_issue_empty_disks_reopen_ids_if_the_witnesses_are_lost_too() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    restart_querier(&mut cluster);
    restart_together(&mut cluster, &A[..3], Replaced);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn earlier_ids_expire_after_a_majority_restarts_on_earlier_machines() {
    let mut cluster = start_system(1);
    restart_together(&mut cluster, &A[..2], Moved);
    cluster.run_for(EXPIRY_TIME);
    let request = decide_request(&mut cluster, QUERIER);
    cluster.kill_node(A[2]);
    restart_together(&mut cluster, &A[..2], Moved);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn earlier_ids_expire_after_a_replacement_during_the_recovery_of_others() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    cluster.hold_frames(|frame| get_recovery_request(frame) == Some(&RecoveryRequest::Confirm));
    restart_together(&mut cluster, &A[..2], Replaced);
    cluster.run_for(RECOVERY_TIME);
    restart_together(&mut cluster, &A[2..3], Replaced);
    cluster.hold_frames(|_| false);
    cluster.run_for(EXPIRY_TIME);
    assert_voting(&cluster, &A);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    assert_eq!(cluster.checker.count_quorums(&request.key), 1);
}

#[test]
fn a_value_that_an_acceptor_has_missed_since_its_recovery_is_no_loss() {
    let mut cluster = start_system(1);
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Submit(_)) = frame.message {
            frame.receiver = A[0];
        }
    });
    cluster.hold_frames(|frame| is_accept(frame) && frame.receiver == A[2]);
    let request = decide_request(&mut cluster, QUERIER);
    cluster.drop_held_frames();
    assert!(!cluster.holds_value(A[2], &request.key));
    cluster.reset_links(A[2]);
    cluster.run_for(SECOND);
    assert_voting(&cluster, &A[..3]);
}
