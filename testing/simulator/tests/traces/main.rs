//! Scripted traces. Most are counterexamples to a simpler protocol that random search rarely finds.

mod altered_sums;
mod attestation;
mod audits;
mod complete_verdicts;
mod conflicts;
mod covering;
mod false_ballots;
mod fence;
mod flags;
mod forecasts;
mod gateway;
mod handover;
mod homes;
mod known_issues;
mod lost_values;
mod outdated_tables;
mod recovery;
mod regrouping;
mod staggered_handovers;
mod suspect_ids;
mod voting;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{AcceptorMessage, Message, RecoveryRequest};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_simulator::{Cluster, Frame, Mode, Request, Scenario};

/// Enough for an undisturbed recovery.
const RECOVERY_TIME: Micros = 600 * MILLISECOND;
/// Enough for both Paxos phases, and less than a proposer's retry interval.
const BALLOT_TIME: Micros = 9 * MILLISECOND;

const A: [NodeId; 5] = list_committee(0);
const B: [NodeId; 5] = list_committee(1);

const fn list_committee(committee: u8) -> [NodeId; 5] {
    const fn get_node(aggregator: u8, committee: u8) -> NodeId {
        NodeId::Aggregator {
            aggregator,
            committee,
        }
    }
    [
        get_node(0, committee),
        get_node(1, committee),
        get_node(2, committee),
        get_node(3, committee),
        get_node(4, committee),
    ]
}

/// Creates whole nodes, with three in committee A. Manifest version 2 adds committee B.
fn create_two_committee_system() -> Cluster {
    let scenario = Scenario {
        mode: Mode::System,
        aggregator_count: 3,
        committee_count: 2,
        retention_s: 3600,
    };
    Cluster::new(scenario, 1)
}

/// Starts committees of five, and waits until the first one votes and has a watermark.
fn start_cluster(committee_count: u8, retention_s: u32) -> Cluster {
    let scenario = Scenario {
        mode: Mode::Registers,
        aggregator_count: 5,
        committee_count,
        retention_s,
    };
    let mut cluster = Cluster::new(scenario, 1);
    cluster.run_for(3 * SECOND / 2);
    assert_voting(&cluster, &A);
    cluster
}

#[track_caller]
fn assert_voting(cluster: &Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        assert!(cluster.is_voting(node), "{node} does not vote");
    }
}

/// Asserts that the history has no violation, and that `request` got a quorum in `quorum_count` ballots.
#[track_caller]
fn assert_quorums(cluster: &Cluster, request: Request, quorum_count: usize) {
    assert_eq!(cluster.check_history(), Ok(()));
    assert_eq!(cluster.checker.count_quorums(&request.key), quorum_count);
}

fn create_request(cluster: &Cluster, serial: u16) -> Request {
    Request::new(0, cluster.get_unix_ms(), serial)
}

fn get_recovery_request(frame: &Frame) -> Option<&RecoveryRequest> {
    match &frame.message {
        Message::Acceptor(AcceptorMessage::RecoveryRequest { request, .. }) => Some(request),
        _ => None,
    }
}

fn is_prepare(frame: &Frame) -> bool {
    matches!(
        frame.message,
        Message::Acceptor(AcceptorMessage::Prepare(_))
    )
}

fn is_accept(frame: &Frame) -> bool {
    matches!(frame.message, Message::Acceptor(AcceptorMessage::Accept(_)))
}

/// Gives `proposer` the highest usable epoch of its committee.
fn update_epoch(cluster: &mut Cluster, proposer: NodeId) {
    for peer in if A.contains(&proposer) { A } else { B } {
        cluster.share_epoch(peer, proposer);
    }
}

/// Proposes a new value for `request`. Prepares reach only `promisers`, and accepts only `voters`;
/// the other copies stay held, as do all recovery requests.
fn run_ballot(
    cluster: &mut Cluster,
    proposer: NodeId,
    request: Request,
    promisers: &[NodeId],
    voters: &[NodeId],
) {
    let (promisers, voters) = (promisers.to_vec(), voters.to_vec());
    cluster.hold_frames(move |frame| {
        (is_prepare(frame) && !promisers.contains(&frame.receiver))
            || (is_accept(frame) && !voters.contains(&frame.receiver))
            || get_recovery_request(frame).is_some()
    });
    update_epoch(cluster, proposer);
    cluster.propose_values(proposer, &[request], 2, true);
    cluster.run_for(BALLOT_TIME);
}

/// Runs a ballot that only `quorum` ever hears of.
fn run_ballot_on(cluster: &mut Cluster, proposer: NodeId, request: Request, quorum: &[NodeId]) {
    run_ballot(cluster, proposer, request, quorum, quorum);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
}
