//! Disks are lost after one acceptor of an added committee has ended its handover, and before the others have.

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::Rejection;
use nilhaven_simulator::DiskFault::{Replaced, UnsyncedLost};

use crate::covering::*;
use crate::lost_values::*;
use crate::*;

/// Decides a moved ID in A, lets only b0 end its handover, and applies `inject_fault`.
/// Returns the last outcome of a retry, and asserts that none has a second value.
fn run_staggered_handovers(inject_fault: impl Fn(&mut Cluster)) -> Outcome {
    let mut cluster = create_two_committee_system();
    cluster.run_for(5 * SECOND);
    let request = (0..)
        .map(|serial| Request::new(QUERIER.0, cluster.get_unix_ms(), serial))
        .find(|request| (request.key).select_committee(cluster.fixture.get_manifest(2)) == 1)
        .unwrap();
    let first_sums = get_sums(run_request(&mut cluster, request));
    // A second value would have other sums.
    for member in cluster.fixture.list_members() {
        cluster.change_levels(member);
    }
    drop_loss_reports(&mut cluster);

    B[..3].iter().for_each(|&node| cluster.back_up_disk(node));
    cluster.hold_frames(|frame| B[1..].contains(&frame.sender) && A.contains(&frame.receiver));
    install_added_committee(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert!(cluster.is_voting(B[0]) && cluster.holds_value(B[0], &request.key));
    assert!(!cluster.is_voting(B[1]) && !cluster.is_voting(B[2]));

    inject_fault(&mut cluster);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);

    let mut outcome = None;
    for elapsed_s in 0..EXPIRY_TIME / SECOND + 10 {
        // Until then, b1 and b2 could take only each other as sources.
        if elapsed_s == 10 {
            cluster.start_node(B[0]);
        }
        for node in [B[1], B[2]] {
            cluster.attest_disk(node);
        }
        install_added_committee(&mut cluster);
        cluster.run_for(SECOND);
        let retry_outcome = outcome.insert(run_request(&mut cluster, request));
        if !matches!(retry_outcome, Outcome::Rejected(_)) {
            assert_eq!(get_sums(retry_outcome.clone()), first_sums);
        }
    }
    assert_voting(&cluster, &B[..3]);
    outcome.unwrap()
}

fn install_added_committee(cluster: &mut Cluster) {
    for node in cluster.list_nodes() {
        cluster.install_manifest(node, 2);
    }
}

#[test]
fn later_handovers_keep_the_answer_if_only_the_first_acceptor_loses_it() {
    get_sums(run_staggered_handovers(|cluster| {
        cluster.crash_node(B[0], Replaced)
    }));
}

#[test]
fn loss_between_two_handovers_reopens_no_id() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.crash_node(B[0], Replaced),
        |cluster| cluster.restore_disk(B[0]),
        |cluster| cluster.crash_node(B[0], UnsyncedLost),
    ];
    for inject_fault in faults {
        let outcome = run_staggered_handovers(|cluster| {
            inject_fault(cluster);
            restart_together(cluster, &A[..3], Replaced);
        });
        assert_eq!(outcome, Outcome::Rejected(Rejection::Expired));
    }
}
