//! The rules for a single vote.

use nilhaven_simulator::DiskFault::UnsyncedLost;

use crate::*;

#[test]
fn shares_of_one_value_from_different_ballots_open_nothing() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    for voter in [A[0], A[1], A[2]] {
        run_ballot(&mut cluster, A[0], request, &A[..3], &[voter]);
        cluster.drop_held_frames();
    }
    assert_eq!(cluster.checker.statistics.adoption_count, 2);
    assert!(
        A[..3]
            .iter()
            .all(|&node| cluster.holds_value(node, &request.key))
    );
    assert_quorums(&cluster, request, 0);
}

#[test]
fn a_set_smaller_than_k_gets_no_vote() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    update_epoch(&mut cluster, A[0]);
    cluster.propose_values(A[0], &[request], 1, false);
    assert!(cluster.run_until_frame(SECOND, is_accept).is_some());
    cluster.run_for(SECOND);
    assert!(
        !A.iter()
            .any(|&node| cluster.holds_value(node, &request.key))
    );
    assert_quorums(&cluster, request, 0);
}

#[test]
fn no_share_leaves_before_the_sync() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    A.iter()
        .for_each(|&node| cluster.set_disk_stalled(node, true));
    run_ballot_on(&mut cluster, A[0], request, &A);
    assert!(
        A.iter()
            .all(|&node| cluster.holds_value(node, &request.key))
    );
    for node in A {
        cluster.restart_node(node, UnsyncedLost);
        cluster.set_disk_stalled(node, false);
    }
    cluster.run_for(2 * RECOVERY_TIME);
    run_ballot_on(&mut cluster, A[0], request, &A);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn a_promise_holds_after_it_is_compacted() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot(&mut cluster, A[0], request, &A, &[]);
    run_ballot(&mut cluster, A[1], request, &A, &[]);
    cluster.run_for(10 * SECOND);
    cluster.hold_frames(|frame| frame.sender == A[1]);
    cluster.run_for(BALLOT_TIME);
    cluster.hold_frames(|_| false);
    cluster.run_for(BALLOT_TIME);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn a_jump_of_every_clock_causes_no_lasting_outage() {
    let mut cluster = start_cluster(1, 10);
    A.iter()
        .for_each(|&node| cluster.set_clock_offset(node, 86_400_000));
    cluster.run_for(5 * SECOND);
    A.iter().for_each(|&node| cluster.set_clock_offset(node, 0));
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn clocks_that_were_ahead_for_long_do_not_stop_the_committee() {
    let mut cluster = start_cluster(1, 10);
    A.iter()
        .for_each(|&node| cluster.set_clock_offset(node, 120_000));
    cluster.run_for(100 * SECOND);
    let early_request = Request::new(0, cluster.get_unix_ms() + 120_000, 0);
    run_ballot_on(&mut cluster, A[0], early_request, &A);
    assert_quorums(&cluster, early_request, 1);
    cluster.run_for(30 * SECOND);
    A.iter().for_each(|&node| cluster.set_clock_offset(node, 0));
    cluster.run_for(20 * SECOND);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A);
    let quorum_count = cluster.checker.count_quorums(&request.key);
    assert!(quorum_count == 1, "a new query ID gets no quorum");
}
