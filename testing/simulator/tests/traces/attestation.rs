//! Recoveries from attested sources while other nodes are missing.

use nilhaven_protocol::message::{Attestation, RecoveryReply};
use nilhaven_simulator::DiskFault::{Moved, ProcessKilled, Replaced, UnsyncedLost, WritesFailed};

use crate::*;

/// Enough for a recovery that first waits for voting sources.
const ATTESTED_RECOVERY_TIME: Micros = 2 * SECOND;

fn kill_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.crash_node(node, ProcessKilled);
    }
}

/// Asserts that a0 waits for a1 and a2, the only other nodes with the value of `request`.
fn assert_a0_waits(cluster: &mut Cluster, request: Request) {
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert!(!cluster.is_voting(A[0]));
    cluster.start_node(A[1]);
    cluster.run_for(2 * ATTESTED_RECOVERY_TIME);
    run_ballot_on(cluster, A[3], request, &[A[0], A[3], A[4]]);
    assert_quorums(cluster, request, 2);
}

#[test]
fn marker_and_operator_attestations_complete_a_quorum_of_sources() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    kill_nodes(&mut cluster, &A[..2]);
    cluster.restart_node(A[2], ProcessKilled);
    cluster.restart_node(A[3], UnsyncedLost);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert!(!cluster.is_voting(A[2]));

    assert!(cluster.attest_disk(A[3]));
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert_voting(&cluster, &A[2..]);
    assert!(cluster.holds_value(A[3], &request.key));
    run_ballot_on(&mut cluster, A[4], request, &A[2..]);
    assert_quorums(&cluster, request, 2);
}

#[test]
fn idle_nodes_that_were_no_source_of_the_last_recovery_stay_attested() {
    let mut cluster = start_cluster(1, 3600);
    cluster.hold_frames(|frame| frame.sender == A[4]);
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(RECOVERY_TIME);
    cluster.hold_frames(|_| false);
    kill_nodes(&mut cluster, &A);
    A[2..].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert_voting(&cluster, &A[2..]);
}

#[test]
fn restart_during_the_recovery_of_a_bad_disk_does_not_attest_it() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    kill_nodes(&mut cluster, &A[1..3]);
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    cluster.restart_node(A[0], ProcessKilled);
    assert_a0_waits(&mut cluster, request);
}

/// Has a0 vote with a1 and a2 on a second machine, and stops it there.
fn vote_on_second_machine(cluster: &mut Cluster) -> Request {
    cluster.restart_node(A[0], Moved);
    cluster.run_for(RECOVERY_TIME);
    let request = create_request(cluster, 0);
    run_ballot_on(cluster, A[0], request, &A[..3]);
    assert_quorums(cluster, request, 1);
    cluster.crash_node(A[0], Moved);
    request
}

#[test]
fn marker_that_was_left_on_another_machine_does_not_count() {
    for restarted_nodes in [&[][..], &A[3..]] {
        let mut cluster = start_cluster(1, 3600);
        let request = vote_on_second_machine(&mut cluster);
        kill_nodes(&mut cluster, &A[1..3]);
        for &node in restarted_nodes {
            cluster.restart_node(node, ProcessKilled);
        }
        cluster.start_node(A[0]);
        assert_a0_waits(&mut cluster, request);
    }
}

#[test]
fn unfinished_recovery_does_not_renew_a_superseded_marker() {
    let mut cluster = start_cluster(1, 3600);
    let request = vote_on_second_machine(&mut cluster);
    cluster.hold_frames(|frame| {
        matches!(get_recovery_request(frame), Some(RecoveryRequest::Fence(_)))
    });
    cluster.start_node(A[0]);
    cluster.run_for(RECOVERY_TIME);
    kill_nodes(&mut cluster, &A[..3]);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    cluster.start_node(A[0]);
    assert_a0_waits(&mut cluster, request);
}

#[test]
fn rebooted_nodes_do_not_count_a_marker_that_was_left_on_another_machine() {
    let mut cluster = start_cluster(1, 3600);
    let request = vote_on_second_machine(&mut cluster);
    kill_nodes(&mut cluster, &A[1..3]);
    for &node in &A[3..] {
        cluster.restart_node(node, UnsyncedLost);
    }
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert!(A[3..].iter().all(|&node| cluster.attest_disk(node)));
    cluster.start_node(A[0]);
    assert_a0_waits(&mut cluster, request);
}

#[test]
fn voter_that_has_missed_attested_recoveries_completes_a_quorum() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    kill_nodes(&mut cluster, &A[3..4]);
    cluster.hold_frames(|frame| [frame.sender, frame.receiver].contains(&A[4]));
    for node in [A[2], A[0]] {
        cluster.restart_node(node, ProcessKilled);
        cluster.run_for(ATTESTED_RECOVERY_TIME);
    }
    kill_nodes(&mut cluster, &A[2..3]);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    update_epoch(&mut cluster, A[0]);
    cluster.propose_values(A[0], &[request], 2, true);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert_voting(&cluster, &[A[0], A[1], A[4]]);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn crash_before_the_voters_have_checked_a_new_epoch_stops_none_of_them() {
    let mut cluster = start_cluster(1, 3600);
    kill_nodes(&mut cluster, &A[3..]);
    cluster.hold_frames(|frame| {
        frame.sender != A[0] && get_recovery_request(frame) == Some(&RecoveryRequest::ReadEpoch)
    });
    cluster.restart_node(A[0], ProcessKilled);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    kill_nodes(&mut cluster, &A[..1]);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    cluster.start_node(A[0]);
    cluster.run_for(2 * ATTESTED_RECOVERY_TIME);
    assert_voting(&cluster, &A[..3]);
}

#[test]
fn upgrading_nodes_do_not_recover_from_a_marker_that_was_left_on_another_machine() {
    let mut cluster = start_cluster(1, 3600);
    let request = vote_on_second_machine(&mut cluster);
    kill_nodes(&mut cluster, &A[1..3]);
    A[3..].iter().for_each(|&node| cluster.upgrade_node(node));
    cluster.start_node(A[0]);
    cluster.run_for(2 * ATTESTED_RECOVERY_TIME);
    run_ballot_on(&mut cluster, A[3], request, &[A[0], A[3], A[4]]);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn node_with_a_marker_recovers_while_two_peers_are_stalled_or_paused() {
    for is_paused in [false, true] {
        let mut cluster = start_cluster(1, 3600);
        for &node in &A[1..3] {
            if is_paused {
                cluster.pause_node(node, 600 * SECOND);
            } else {
                cluster.set_disk_stalled(node, true);
            }
        }
        cluster.restart_node(A[0], ProcessKilled);
        cluster.run_for(12 * SECOND);
        assert_voting(&cluster, &[A[0], A[3], A[4]]);
    }
}

#[test]
fn node_that_was_down_during_a_restart_and_a_reboot_needs_no_attestation() {
    let mut cluster = start_cluster(1, 3600);
    kill_nodes(&mut cluster, &A[3..]);
    cluster.restart_node(A[2], ProcessKilled);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    cluster.restart_node(A[0], UnsyncedLost);
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert!(cluster.attest_disk(A[0]));
    cluster.run_for(ATTESTED_RECOVERY_TIME);
    assert_voting(&cluster, &A[..3]);
    kill_nodes(&mut cluster, &A[2..3]);
    cluster.start_node(A[4]);
    cluster.run_for(5 * ATTESTED_RECOVERY_TIME);
    assert!(cluster.is_voting(A[4]), "an intact marker does not count");
}

#[test]
fn recovery_that_fails_in_any_round_keeps_the_marker() {
    use RecoveryRequest::{Confirm, Fence, ReadWatermark, SyncEpoch};

    let rounds: [fn(&RecoveryRequest) -> bool; 4] = [
        |request| matches!(request, SyncEpoch(..)),
        |request| matches!(request, Confirm(_)),
        |request| matches!(request, Fence(_)),
        |request| matches!(request, ReadWatermark),
    ];
    for is_last_round in rounds {
        let mut cluster = start_cluster(1, 3600);
        let request = create_request(&cluster, 0);
        run_ballot_on(&mut cluster, A[0], request, &[A[0], A[3], A[4]]);
        kill_nodes(&mut cluster, &A[3..]);
        for _ in 0..3 {
            cluster.restart_node(A[0], WritesFailed);
            cluster.drop_held_frames();
            // The peers serve the round, and a0 does not.
            cluster.hold_frames(move |frame| {
                frame.receiver == A[0] && get_recovery_request(frame).is_some_and(is_last_round)
            });
            cluster.run_for(ATTESTED_RECOVERY_TIME);
            assert!(!cluster.is_voting(A[0]));
        }
        cluster.restart_node(A[0], WritesFailed);
        cluster.hold_frames(|_| false);
        cluster.run_for(ATTESTED_RECOVERY_TIME);
        assert_voting(&cluster, &A[..3]);
        run_ballot_on(&mut cluster, A[1], request, &A[..3]);
        assert_quorums(&cluster, request, 2);
    }
}

#[test]
fn marker_does_not_count_if_a_replacement_has_taken_the_epoch_that_it_synced_alone() {
    let mut cluster = start_cluster(1, 3600);
    cluster.hold_frames(|frame| {
        frame.receiver != A[0]
            && matches!(
                get_recovery_request(frame),
                Some(RecoveryRequest::SyncEpoch(..))
            )
    });
    cluster.restart_node(A[0], ProcessKilled);
    cluster.run_for(RECOVERY_TIME);
    let synced_epoch = cluster.get_marks(A[0]).unwrap().epoch;
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    let request = vote_on_second_machine(&mut cluster);
    assert_eq!(cluster.get_marks(A[3]).unwrap().epoch, synced_epoch);
    kill_nodes(&mut cluster, &A[1..3]);
    cluster.start_node(A[0]);
    assert_a0_waits(&mut cluster, request);
}

#[test]
fn marker_from_a_snapshot_of_the_machine_does_not_count_after_a_later_recovery() {
    let mut cluster = start_cluster(1, 3600);
    cluster.back_up_disk(A[0]);
    cluster.restart_node(A[0], ProcessKilled);
    cluster.run_for(RECOVERY_TIME);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    cluster.restore_machine(A[0]);
    kill_nodes(&mut cluster, &A[1..3]);
    cluster.start_node(A[0]);
    assert_a0_waits(&mut cluster, request);
}

#[test]
fn recovery_sends_no_confirm_until_its_sources_have_synced_the_epoch() {
    let is_confirm = |frame: &Frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::Confirm(_))
        )
    };
    let mut cluster = start_cluster(1, 3600);
    let previous_epoch = cluster.get_marks(A[0]).unwrap().epoch;
    for &node in &A[1..] {
        cluster.set_disk_stalled(node, true);
    }
    cluster.restart_node(A[0], ProcessKilled);
    assert_eq!(cluster.run_until_frame(RECOVERY_TIME, is_confirm), None);
    let has_new_epoch = |&node| cluster.get_marks(node).unwrap().epoch > previous_epoch;
    assert!(A[1..].iter().any(has_new_epoch), "round 2 has not started");

    for &node in &A[1..] {
        cluster.set_disk_stalled(node, false);
    }
    assert!(cluster.run_until_frame(RECOVERY_TIME, is_confirm).is_some());
}

/// Returns the attestation in the next reply of a0 to a `ReadEpoch` request.
fn wait_for_a0_attestation(cluster: &mut Cluster) -> Option<Attestation> {
    let mut attestation = None;
    let link = cluster.run_until_frame(SECOND, |frame| match &frame.message {
        Message::Acceptor(AcceptorMessage::RecoveryReply {
            reply: RecoveryReply::Epoch(state),
            ..
        }) if frame.sender == A[0] => {
            attestation = state.attestation;
            true
        }
        _ => false,
    });
    assert!(link.is_some(), "a0 has not replied to ReadEpoch");
    attestation
}

#[test]
fn recovery_revokes_a_superseded_marker_before_it_syncs_an_epoch() {
    let mut cluster = start_cluster(1, 3600);
    vote_on_second_machine(&mut cluster);
    cluster.hold_frames(|frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::SyncEpoch(..))
        )
    });
    cluster.start_node(A[0]);
    assert_eq!(
        wait_for_a0_attestation(&mut cluster),
        Some(Attestation::Marker)
    );
    cluster.run_for(RECOVERY_TIME);
    cluster.restart_node(A[0], ProcessKilled);
    assert_eq!(wait_for_a0_attestation(&mut cluster), None);
}

#[test]
fn recovery_with_a_marker_waits_until_its_sources_have_synced_the_record() {
    let mut cluster = start_cluster(1, 3600);
    cluster.hold_frames(|frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::Confirm(_))
        )
    });
    cluster.restart_node(A[0], ProcessKilled);
    cluster.run_for(RECOVERY_TIME);
    for (is_stalled, is_voting) in [(true, false), (false, true)] {
        for &node in &A[1..] {
            cluster.set_disk_stalled(node, is_stalled);
        }
        cluster.hold_frames(|_| false);
        cluster.run_for(3 * RECOVERY_TIME);
        assert_eq!(cluster.is_voting(A[0]), is_voting);
    }
}

#[test]
fn recovery_with_an_outdated_reply_does_not_revoke_the_marker_of_its_sender() {
    let mut cluster = start_cluster(1, 3600);
    let is_reply = |frame: &Frame| {
        matches!(
            frame.message,
            Message::Acceptor(AcceptorMessage::RecoveryReply { .. })
        )
    };
    // a0 hears only from a1, which then restarts and recovers.
    cluster.hold_frames(move |frame| {
        is_reply(frame) && frame.receiver == A[0] && A[2..].contains(&frame.sender)
    });
    cluster.restart_node(A[0], ProcessKilled);
    cluster.run_for(BALLOT_TIME);
    cluster.hold_frames(move |frame| {
        is_reply(frame) && frame.receiver == A[0] || frame.sender == A[0]
    });
    cluster.restart_node(A[1], ProcessKilled);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A[1..]);

    cluster.drop_held_frames();
    cluster.hold_frames(move |frame| {
        is_reply(frame) && (frame.sender, frame.receiver) == (A[1], A[0])
    });
    let is_revocation = |frame: &Frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::RevokeMarker(_))
        )
    };
    assert_eq!(
        cluster.run_until_frame(SECOND, is_revocation),
        Some((A[0], A[1]))
    );
    assert_voting(&cluster, &A[1..]);
}
