//! Adding committee B to committee A, with no notice at all.

use nilhaven_protocol::message::RecoveryRequest::{ListBuckets, ReadEpoch};
use nilhaven_simulator::DiskFault::{Damaged, Replaced, UnsyncedLost};

use crate::*;

/// Returns requests that manifest version 1 gives to A, and version 2 to B.
fn create_moved_requests<const N: usize>(cluster: &Cluster) -> [Request; N] {
    let manifest = cluster.fixture.get_manifest(2);
    let mut requests = (0..)
        .map(|serial| create_request(cluster, serial))
        .filter(|request| request.key.select_committee(manifest) == 1);
    [(); N].map(|()| requests.next().unwrap())
}

fn install_routing(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes
        .iter()
        .for_each(|&node| cluster.install_manifest(node, 2));
    cluster.run_for(2 * RECOVERY_TIME);
}

#[test]
fn a_new_committee_waits_for_a_quorum_of_the_old_one_and_keeps_its_values() {
    let mut cluster = start_cluster(2, 3600);
    let [request] = create_moved_requests(&cluster);
    install_routing(&mut cluster, &B);
    install_routing(&mut cluster, &A[3..]);
    assert!(!B.iter().any(|&node| cluster.is_voting(node)));
    // The old value's epoch is far above any that B would reach by itself.
    for _ in 0..10 {
        cluster.restart_node(A[4], UnsyncedLost);
        cluster.run_for(RECOVERY_TIME);
    }
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    assert_quorums(&cluster, request, 1);

    install_routing(&mut cluster, &A[2..3]);
    cluster.run_for(2 * RECOVERY_TIME);
    assert_voting(&cluster, &B);
    run_ballot_on(&mut cluster, B[0], request, &B);
    assert_quorums(&cluster, request, 2);
    assert_eq!(cluster.checker.statistics.handover_count, 1);
}

#[test]
fn an_old_acceptor_that_loses_the_routing_entry_does_not_vote_without_it() {
    let mut cluster = start_cluster(2, 3600);
    let [request] = create_moved_requests(&cluster);
    install_routing(&mut cluster, &[&A[2..], &B].concat());
    run_ballot_on(&mut cluster, B[0], request, &B);

    cluster.restart_node(A[2], Replaced);
    cluster.run_for(2 * RECOVERY_TIME);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    assert_quorums(&cluster, request, 1);
    install_routing(&mut cluster, &A[2..3]);
    assert_voting(&cluster, &A);
}

#[test]
fn a_source_that_loses_the_routing_entry_during_the_handover_does_not_count() {
    let mut cluster = start_cluster(2, 3600);
    let [request] = create_moved_requests(&cluster);
    install_routing(&mut cluster, &[&A[2..3], &B].concat());

    // B has a2's first reply. a2 then recovers from peers that all lack the entry.
    cluster.hold_frames(|frame| {
        B.contains(&frame.sender)
            && frame.receiver == A[2]
            && get_recovery_request(frame) != Some(&ListBuckets)
    });
    cluster.restart_node(A[2], Replaced);
    cluster.run_for(RECOVERY_TIME);
    cluster.drop_held_frames();
    cluster.hold_frames(|frame| {
        B.contains(&frame.sender)
            && frame.receiver == A[2]
            && get_recovery_request(frame) == Some(&ReadEpoch)
    });
    install_routing(&mut cluster, &A[3..]);
    cluster.drop_held_frames();
    run_ballot_on(&mut cluster, B[0], request, &B);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn a_value_that_the_old_committee_has_expired_stays_expired() {
    let mut cluster = start_cluster(2, 1);
    let [request] = create_moved_requests(&cluster);
    run_ballot_on(&mut cluster, A[0], request, &A);
    cluster.run_for(3 * SECOND);
    assert!(!cluster.holds_value(A[0], &request.key));

    install_routing(&mut cluster, &[A, B].concat());
    assert_voting(&cluster, &B);
    run_ballot_on(&mut cluster, B[0], request, &B);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn a_committee_restarts_without_the_old_one_after_its_handover() {
    let mut cluster = start_cluster(2, 3600);
    let [request] = create_moved_requests(&cluster);
    run_ballot_on(&mut cluster, A[0], request, &A);
    install_routing(&mut cluster, &[A, B].concat());

    A.iter()
        .for_each(|&node| cluster.crash_node(node, UnsyncedLost));
    B[..2]
        .iter()
        .for_each(|&node| cluster.restart_node(node, Replaced));
    B[2..]
        .iter()
        .for_each(|&node| cluster.restart_node(node, UnsyncedLost));
    install_routing(&mut cluster, &B);
    assert_voting(&cluster, &B);
    run_ballot_on(&mut cluster, B[0], request, &B[..3]);
    assert_quorums(&cluster, request, 2);
}

#[test]
fn an_accept_that_arrives_after_the_handover_gets_no_vote() {
    let mut cluster = start_cluster(2, 3600);
    let [request] = create_moved_requests(&cluster);
    run_ballot(&mut cluster, A[0], request, &A, &[]);
    cluster.hold_frames(is_accept);
    install_routing(&mut cluster, &[A, B].concat());
    run_ballot(&mut cluster, B[0], request, &B, &B);
    cluster.hold_frames(|_| false);
    cluster.run_for(BALLOT_TIME);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn one_damaged_store_that_had_finished_its_handover_does_not_replace_the_others() {
    let mut cluster = start_cluster(2, 3600);
    let requests: [Request; 8] = create_moved_requests(&cluster);
    requests
        .iter()
        .for_each(|&request| run_ballot_on(&mut cluster, A[0], request, &A));
    cluster.hold_frames(|frame| {
        B[1..].contains(&frame.sender) && get_recovery_request(frame).is_some()
    });
    install_routing(&mut cluster, &[A, B].concat());
    assert_voting(&cluster, &B[..1]);

    cluster.restart_node(B[0], Damaged);
    for &node in &B[1..] {
        cluster.restart_node(node, UnsyncedLost);
    }
    assert!(
        !requests
            .iter()
            .all(|request| cluster.holds_value(B[0], &request.key))
    );
    cluster.hold_frames(|_| false);
    cluster.run_for(2 * RECOVERY_TIME);
    for request in requests {
        run_ballot_on(&mut cluster, B[0], request, &B);
        assert_quorums(&cluster, request, 2);
    }
}
