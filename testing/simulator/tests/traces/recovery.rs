//! Restarts with bad disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use nilhaven_protocol::message::RecoveryRequest::{Fence, ReadEpoch, ReadValues, SyncEpoch};
use nilhaven_simulator::DiskFault::{ProcessKilled, Replaced, UnsyncedLost};

use crate::known_issues::query_tally;
use crate::*;

#[test]
fn a_source_that_restarts_during_the_merge_does_not_count() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    cluster.restart_node(A[0], Replaced);
    cluster.restart_node(A[1], Replaced);
    cluster.restart_node(A[2], UnsyncedLost);

    // a0 reads the empty a1, and has yet to read a2.
    let is_fence_of_a2 = |frame: &Frame| {
        (frame.sender, frame.receiver) == (A[0], A[2])
            && matches!(get_recovery_request(frame), Some(Fence(_)))
    };
    cluster.hold_frames(move |frame| {
        is_fence_of_a2(frame) || matches!(get_recovery_request(frame), Some(ReadValues { .. }))
    });
    cluster.run_for(RECOVERY_TIME);
    cluster.hold_frames(is_fence_of_a2);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A[1..]);

    // The value is now on a1 alone, and a0 reads the empty a2.
    cluster.restart_node(A[2], Replaced);
    cluster.hold_frames(|frame| frame.sender == A[2] && get_recovery_request(frame).is_some());
    cluster.run_for(RECOVERY_TIME);
    run_ballot_on(&mut cluster, A[0], request, &[A[0], A[3], A[4]]);
    assert_quorums(&cluster, request, 2);
}

fn is_epoch_sync_by_a1(frame: &Frame) -> bool {
    frame.sender == A[1]
        && frame.receiver != A[1]
        && matches!(get_recovery_request(frame), Some(SyncEpoch(..)))
}

/// a0 promises a ballot in the epoch that a1 announces, and forgets it. Then a lower ballot gets
/// a0's vote, and the first ballot completes its quorum of promises with a1 and a4.
fn break_forgotten_promise(cluster: &mut Cluster, recover_a1: impl FnOnce(&mut Cluster)) {
    let request = create_request(cluster, 0);
    let is_late_prepare = |frame: &Frame| is_prepare(frame) && frame.sender == A[4];
    cluster.hold_frames(move |frame| is_late_prepare(frame) || is_epoch_sync_by_a1(frame));
    cluster.set_timer_stalled(A[4], true);
    cluster.share_epoch(A[1], A[4]);
    for serial in 1..10 {
        // Raises a4's round above any that a2 will use.
        cluster.propose_values(A[4], &[create_request(cluster, serial)], 2, true);
    }
    cluster.hold_frames(move |frame| {
        (is_late_prepare(frame) && frame.receiver != A[0]) || is_epoch_sync_by_a1(frame)
    });
    cluster.propose_values(A[4], &[request], 2, true);
    cluster.run_for(BALLOT_TIME);

    cluster.restart_node(A[0], Replaced);
    cluster.run_for(RECOVERY_TIME);
    recover_a1(cluster);
    cluster.hold_frames(is_late_prepare);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(cluster, &A);

    let is_outside_quorum =
        |frame: &Frame| [A[1], A[4]].contains(&frame.receiver) && frame.sender == A[2];
    cluster.hold_frames(move |frame| is_late_prepare(frame) || is_outside_quorum(frame));
    A[..4]
        .iter()
        .for_each(|&peer| cluster.share_epoch(peer, A[2]));
    cluster.propose_values(A[2], &[request], 2, true);
    cluster.run_for(BALLOT_TIME);
    assert_quorums(cluster, request, 1);

    cluster.hold_frames(move |frame| {
        (is_prepare(frame) && [A[2], A[3]].contains(&frame.receiver)) || is_outside_quorum(frame)
    });
    cluster.run_for(2 * BALLOT_TIME);
    assert_quorums(cluster, request, 1);
}

#[test]
fn an_epoch_is_not_used_before_it_is_on_a_quorum() {
    let mut cluster = start_cluster(1, 3600);
    cluster.hold_frames(is_epoch_sync_by_a1);
    cluster.restart_node(A[1], UnsyncedLost);
    cluster.run_for(BALLOT_TIME);
    break_forgotten_promise(&mut cluster, |_| {});
}

/// Gives a1 an epoch far above the others', through restarts whose second round reaches only a1.
fn raise_epoch_of_a1(cluster: &mut Cluster) {
    cluster.hold_frames(is_epoch_sync_by_a1);
    for _ in 0..10 {
        cluster.restart_node(A[1], UnsyncedLost);
        cluster.run_for(2 * BALLOT_TIME);
    }
    cluster.drop_held_frames();
}

fn is_epoch_read_of_a0(frame: &Frame) -> bool {
    (frame.sender, frame.receiver) == (A[1], A[0])
        && get_recovery_request(frame) == Some(&ReadEpoch)
}

fn replace_a1(cluster: &mut Cluster) {
    cluster.restart_node(A[1], Replaced);
}

#[test]
fn an_epoch_is_not_used_if_its_sources_lose_it_one_after_another() {
    let mut cluster = start_cluster(1, 3600);
    raise_epoch_of_a1(&mut cluster);
    cluster.restart_node(A[1], UnsyncedLost);
    for source in [A[2], A[3], A[4]] {
        cluster.hold_frames(move |frame| {
            (is_epoch_sync_by_a1(frame) && frame.receiver != source) || is_epoch_read_of_a0(frame)
        });
        cluster.run_until_frame(SECOND, |frame| {
            (frame.sender, frame.receiver) == (A[1], source) && is_epoch_sync_by_a1(frame)
        });
        // The source's reply leaves, and nothing more of a1 gets through.
        cluster.hold_frames(|frame| frame.sender == A[1] && frame.receiver != A[1]);
        cluster.run_for(BALLOT_TIME);
        cluster.restart_node(source, Replaced);
        cluster.run_for(RECOVERY_TIME);
        assert_voting(&cluster, &[source]);
    }
    cluster.drop_held_frames();
    break_forgotten_promise(&mut cluster, replace_a1);
}

#[test]
fn an_epoch_is_not_used_before_its_sources_have_synced_it() {
    let mut cluster = start_cluster(1, 3600);
    raise_epoch_of_a1(&mut cluster);
    cluster.hold_frames(is_epoch_read_of_a0);
    A[2..]
        .iter()
        .for_each(|&source| cluster.set_disk_stalled(source, true));
    cluster.restart_node(A[1], UnsyncedLost);
    cluster.run_for(3 * BALLOT_TIME);

    // A power loss takes the unsynced epoch from all three sources, and a1's disk fails.
    cluster.share_epoch(A[1], A[0]);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    for &source in &A[2..] {
        cluster.restart_node(source, UnsyncedLost);
        cluster.set_disk_stalled(source, false);
    }
    cluster.restart_node(A[1], Replaced);
    cluster.run_for(2 * RECOVERY_TIME);
    assert_voting(&cluster, &A);
    cluster.share_epoch(A[0], A[4]);
    break_forgotten_promise(&mut cluster, |_| {});
}

#[test]
fn a_value_that_expires_during_the_merge_stays_expired() {
    let mut cluster = start_cluster(1, 1);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    cluster.hold_frames(|frame| matches!(get_recovery_request(frame), Some(ReadValues { .. })));
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(3 * SECOND);
    assert!(
        !A.iter()
            .any(|&node| cluster.holds_value(node, &request.key))
    );

    cluster.hold_frames(|_| false);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A);
    run_ballot_on(&mut cluster, A[0], request, &[A[0], A[3], A[4]]);
    assert_quorums(&cluster, request, 1);
}

#[test]
fn three_recovering_nodes_wait_for_all_five() {
    let mut cluster = start_cluster(1, 3600);
    cluster.crash_node(A[4], UnsyncedLost);
    A[..3]
        .iter()
        .for_each(|&node| cluster.restart_node(node, UnsyncedLost));
    cluster.run_for(10 * SECOND);
    assert!(!A[..3].iter().any(|&node| cluster.is_voting(node)));
    cluster.start_node(A[4]);
    cluster.run_for(2 * RECOVERY_TIME);
    assert_voting(&cluster, &A);
}

#[test]
fn an_acceptor_votes_only_once_the_merged_values_are_synced() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot_on(&mut cluster, A[0], request, &A[..3]);
    cluster.restart_node(A[0], Replaced);
    cluster.run_until_frame(SECOND, |frame| {
        matches!(get_recovery_request(frame), Some(Fence(_)))
    });
    cluster.set_disk_stalled(A[0], true);
    cluster.run_for(RECOVERY_TIME);
    assert!(cluster.holds_value(A[0], &request.key) && !cluster.is_voting(A[0]));
    cluster.set_disk_stalled(A[0], false);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A);
}

#[test]
fn an_empty_disk_gets_every_page_and_an_intact_one_gets_none() {
    let mut cluster = start_cluster(1, 3600);
    // The first bucket is split at 65,536 values, and the second page spans both buckets.
    let create_request = |index: u32| {
        let unix_ms = cluster.get_unix_ms() + u64::from(index / 66_000) * 1000;
        Request::new((index % 2) as u16, unix_ms, (index / 2) as u16)
    };
    let requests = Vec::from_iter((0..66_100).map(create_request));
    update_epoch(&mut cluster, A[1]);
    for requests in requests.chunks(100) {
        cluster.propose_values(A[1], requests, 0, false);
        cluster.run_for(2 * BALLOT_TIME);
    }
    for (fault, expected_page_count) in [(UnsyncedLost, 0), (Replaced, 2)] {
        cluster.restart_node(A[0], fault);
        let mut page_count = 0;
        cluster.run_until_frame(RECOVERY_TIME, |frame| {
            page_count += usize::from(matches!(
                get_recovery_request(frame),
                Some(ReadValues { .. })
            ));
            false
        });
        assert_eq!(page_count, expected_page_count);
        assert_voting(&cluster, &A);
        assert!(
            requests
                .iter()
                .all(|request| cluster.holds_value(A[0], &request.key))
        );
    }
}

#[test]
fn replies_to_an_earlier_run_do_not_lead_back_into_its_epoch() {
    let mut cluster = start_cluster(1, 3600);
    let get_request_id = |frame: &Frame| match frame.message {
        Message::Acceptor(AcceptorMessage::RecoveryReply { request_id, .. }) => Some(request_id),
        _ => None,
    };
    // The peers' replies to the first request of the first run are held.
    let first_id = std::cell::OnceCell::new();
    cluster.hold_frames(move |frame| {
        frame.sender != A[0]
            && get_request_id(frame).is_some_and(|id| id == *first_id.get_or_init(|| id))
    });
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(BALLOT_TIME);
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A);
    let used_epoch = cluster.get_marks(A[0]).unwrap().epoch;

    // They reach the third run before any reply to its own request.
    cluster.restart_node(A[0], Replaced);
    cluster.hold_frames(|frame| {
        frame.receiver != A[0] && get_recovery_request(frame) == Some(&ReadEpoch)
    });
    cluster.run_for(BALLOT_TIME);
    cluster.hold_frames(|_| false);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A);
    assert!(cluster.get_marks(A[0]).unwrap().epoch > used_epoch);
}

/// A source refuses an epoch that it already knows, which conceals this rule from the trace above.
#[test]
fn replies_to_an_earlier_run_complete_no_round() {
    let mut cluster = start_cluster(1, 3600);
    cluster.hold_frames(|frame| {
        let Message::Acceptor(message) = &frame.message else {
            return false;
        };
        frame.sender != A[0] && matches!(message, AcceptorMessage::RecoveryReply { .. })
    });
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(BALLOT_TIME);

    // The second run gets the replies to the first run, and no peer gets its own request.
    cluster.restart_node(A[0], Replaced);
    cluster.hold_frames(|frame| {
        frame.receiver != A[0] && get_recovery_request(frame) == Some(&ReadEpoch)
    });
    let is_epoch_sync = |frame: &Frame| matches!(get_recovery_request(frame), Some(SyncEpoch(..)));
    assert_eq!(cluster.run_until_frame(RECOVERY_TIME, is_epoch_sync), None);
    cluster.hold_frames(|_| false);
    cluster.run_for(RECOVERY_TIME);
    assert_voting(&cluster, &A);
}

#[test]
fn a_forgotten_vote_does_not_complete_a_quorum_later() {
    let mut cluster = start_cluster(1, 3600);
    let request = create_request(&cluster, 0);
    run_ballot(&mut cluster, A[1], request, &A, &A[..2]);
    cluster.hold_frames(|frame| is_accept(frame) || (frame.sender, frame.receiver) == (A[0], A[1]));
    cluster.restart_node(A[0], Replaced);
    cluster.run_for(RECOVERY_TIME);
    assert!(cluster.is_voting(A[0]) && !cluster.holds_value(A[0], &request.key));

    // The late accept would be the third vote, and a0, a3 and a4 know nothing of the value.
    cluster.hold_frames(|frame| is_accept(frame) && frame.receiver != A[2]);
    cluster.run_for(BALLOT_TIME);
    cluster.drop_held_frames();
    run_ballot_on(&mut cluster, A[0], request, &[A[0], A[3], A[4]]);
    assert_quorums(&cluster, request, 1);
}

/// Restarts a1 while `is_held` selects frames to hold. Returns whether its coordinator then uses the new epoch.
fn is_new_epoch_used(mut cluster: Cluster, is_held: fn(&Frame) -> bool) -> bool {
    let old_epoch = cluster.get_marks(A[1]).unwrap().epoch;
    let highest_epoch = Arc::new(AtomicU32::new(0));
    let prepared_epoch = highest_epoch.clone();
    cluster.hold_frames(move |frame| {
        if let Message::Acceptor(AcceptorMessage::Prepare(prepare)) = &frame.message {
            prepared_epoch.fetch_max(prepare.ballot.epoch, Ordering::Relaxed);
        }
        is_held(frame)
    });
    cluster.restart_node(A[1], UnsyncedLost);
    cluster.run_for(RECOVERY_TIME);
    update_epoch(&mut cluster, A[1]);
    cluster.propose_values(A[1], &[create_request(&cluster, 0)], 2, true);
    cluster.run_for(BALLOT_TIME);
    highest_epoch.load(Ordering::Relaxed) > old_epoch
}

/// An acceptor's own check of a new epoch conceals these rules from the traces above. That check accepts an
/// epoch that is not yet synced, and release 0.4.0 makes none.
#[test]
fn an_epoch_is_used_only_after_every_source_has_synced_it_and_confirmed() {
    assert!(is_new_epoch_used(start_cluster(1, 3600), |_| false));
    let is_confirm = |frame: &Frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::Confirm(_))
        )
    };
    assert!(!is_new_epoch_used(start_cluster(1, 3600), is_confirm));
    let mut cluster = start_cluster(1, 3600);
    for &node in &A[2..] {
        cluster.set_disk_stalled(node, true);
    }
    assert!(!is_new_epoch_used(cluster, |_| false));
}

#[test]
fn one_wrong_clock_of_two_running_aggregators_does_not_block_recovery() {
    let [restarted, source, missing, ..] = A;
    for skewed_node in [restarted, source] {
        let scenario = Scenario {
            mode: Mode::System,
            aggregator_count: 3,
            committee_count: 1,
            retention_s: 10,
        };
        let mut cluster = Cluster::new(scenario, 1);
        cluster.run_for(5 * SECOND);
        let expected = query_tally(&mut cluster);
        cluster.crash_node(restarted, ProcessKilled);
        // The peers' watermarks get a lead of over 2 minutes.
        cluster.run_for(130 * SECOND);
        query_tally(&mut cluster);
        cluster.run_for(20 * SECOND);
        assert!(cluster.get_marks(source).unwrap().watermark_ms + 30_000 > cluster.get_unix_ms());
        cluster.kill_node(missing);
        cluster.set_clock_offset(skewed_node, -300_000);
        cluster.start_node(restarted);
        cluster.run_for(10 * SECOND);
        assert_voting(&cluster, &[restarted, source]);
        assert_eq!(query_tally(&mut cluster), expected);
        assert_eq!(cluster.check_history(), Ok(()));
    }
}
