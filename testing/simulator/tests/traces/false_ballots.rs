//! One aggregator sends false epochs, rounds, watermarks or promises.

use nilhaven_protocol::message::{
    CoordinatorMessage, EpochClaim, Prepare, PrepareKind, PromiseException, RecoveryReply,
};
use nilhaven_protocol::value::Ballot;
use nilhaven_simulator::DiskFault;

use crate::covering::{get_sums, run_request, start_system};
use crate::known_issues::query_tally;
use crate::*;

/// Returns the highest ballot that a node currently takes from a peer.
fn get_limit_ballot(cluster: &Cluster) -> Ballot {
    Ballot {
        epoch: (1 << 28) + (cluster.get_unix_ms() / 1000) as u32,
        round: (1 << 56) + cluster.get_unix_ms() * 1000,
        incarnation: u64::MAX,
    }
}

fn send_from_last_aggregator(cluster: &mut Cluster, message: AcceptorMessage) {
    for receiver in [A[0], A[1]] {
        cluster.inject_frame(Frame {
            sender: A[2],
            receiver,
            message: message.clone().into(),
        });
    }
}

pub fn wrap_request(request: RecoveryRequest) -> AcceptorMessage {
    AcceptorMessage::RecoveryRequest {
        request_id: 0,
        roster: 0,
        request,
    }
}

fn restart_aggregator(cluster: &mut Cluster, node: NodeId) {
    cluster.restart_node(node, DiskFault::ProcessKilled);
    cluster.run_for(10 * SECOND);
}

/// Asserts that queries get verdicts once promises are folded into the floor, and after a rolling restart.
#[track_caller]
fn assert_committee_serves(cluster: &mut Cluster) {
    cluster.run_for(10 * SECOND);
    for &node in &A[..3] {
        (0..5).for_each(|_| _ = query_tally(cluster));
        restart_aggregator(cluster, node);
        assert_voting(cluster, &A[..3]);
    }
    query_tally(cluster);
}

#[test]
fn the_highest_ballots_do_not_stop_the_committee() {
    for (exceeds_epoch_limit, exceeds_round_limit) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        for message_index in 0..3 {
            let mut cluster = start_system(1);
            let mut ballot = get_limit_ballot(&cluster);
            if exceeds_epoch_limit {
                ballot.epoch = u32::MAX;
            }
            if exceeds_round_limit {
                ballot.round = u64::MAX;
            }
            let messages = [
                AcceptorMessage::Prepare(Prepare {
                    roster: 0,
                    ballot,
                    kind: PrepareKind::Ordinary,
                    keys: vec![create_request(&cluster, 0).key],
                    background_count: 0,
                }),
                wrap_request(RecoveryRequest::SyncEpoch(
                    EpochClaim {
                        epoch: ballot.epoch,
                        marker_epoch: None,
                    },
                    None,
                )),
                wrap_request(RecoveryRequest::Fence(ballot.epoch)),
            ];
            println!("{:?}", messages[message_index]);
            send_from_last_aggregator(&mut cluster, messages[message_index].clone());
            assert_committee_serves(&mut cluster);
        }
    }
}

#[test]
fn false_epochs_of_recoveries_do_not_stop_the_committee() {
    for epoch in [1_000, u32::MAX] {
        let mut cluster = start_system(1);
        cluster.alter_frames(move |frame| {
            if frame.sender == A[2]
                && let Message::Acceptor(AcceptorMessage::RecoveryReply {
                    reply: RecoveryReply::Epoch(state),
                    ..
                }) = &mut frame.message
            {
                state.recovery_epochs.fill(epoch);
            }
        });
        restart_aggregator(&mut cluster, A[0]);
        cluster.kill_node(A[2]);
        restart_aggregator(&mut cluster, A[1]);
        query_tally(&mut cluster);
    }
}

#[test]
fn one_acceptor_cannot_expire_a_query_id() {
    let mut cluster = start_system(1);
    let expected = query_tally(&mut cluster);
    cluster.alter_frames(|frame| {
        if frame.sender == A[2]
            && let Message::Coordinator(CoordinatorMessage::Promise(promise)) = &mut frame.message
        {
            promise.exceptions = vec![(0, PromiseException::Expired)];
        }
    });
    (0..20).for_each(|_| assert_eq!(query_tally(&mut cluster), expected));
}

fn falsify_watermark(cluster: &mut Cluster, false_watermark_ms: u64) {
    cluster.alter_frames(move |frame| {
        if frame.sender == A[2]
            && let Message::Acceptor(AcceptorMessage::RecoveryReply {
                reply: RecoveryReply::Watermark(watermark_ms, ..),
                ..
            }) = &mut frame.message
        {
            *watermark_ms = false_watermark_ms;
        }
    });
}

#[test]
fn a_false_watermark_does_not_spread_in_a_rolling_restart() {
    let mut cluster = start_system(1);
    let request = Request::new(3, cluster.get_unix_ms(), 0);
    let expected = get_sums(run_request(&mut cluster, request));
    falsify_watermark(&mut cluster, u64::MAX);
    for node in [A[0], A[1]] {
        restart_aggregator(&mut cluster, node);
        assert_voting(&cluster, &[node]);
    }
    assert_eq!(get_sums(run_request(&mut cluster, request)), expected);
}

#[test]
#[should_panic(expected = "the false watermark stops the recovered node")]
fn known_issue_the_only_source_passes_on_a_false_watermark_with_a_false_clock() {
    const DAY_MS: i64 = 86_400_000;
    let mut cluster = start_system(1);
    let false_watermark_ms = cluster.get_unix_ms().saturating_add_signed(DAY_MS);
    cluster.set_clock_offset(A[2], DAY_MS);
    falsify_watermark(&mut cluster, false_watermark_ms);
    cluster.crash_node(A[1], DiskFault::ProcessKilled);
    restart_aggregator(&mut cluster, A[0]);
    cluster.start_node(A[1]);
    cluster.run_for(60 * SECOND);
    assert!(
        cluster.get_marks(A[0]).unwrap().watermark_ms < false_watermark_ms,
        "the false watermark stops the recovered node"
    );
}
