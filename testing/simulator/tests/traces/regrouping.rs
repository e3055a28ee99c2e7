//! A member approves a regrouping and stops before its minimum says so. A further version reverts the regrouping.

use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::MemberMessage;
use nilhaven_simulator::Fixture;

use crate::covering::*;
use crate::known_issues::run_query;
use crate::*;

/// Installs `version` at every node, and waits until gateways use it.
fn activate_manifest(cluster: &mut Cluster, version: u32) {
    for node in cluster.list_nodes() {
        cluster.install_manifest(node, version);
    }
    cluster.run_for(5 * SECOND);
}

/// Returns whether `coordinator` covers the owner after the revert. Only a2 has missed the owner's pings.
/// The simulator's owners sign no minimum under a later version, like one that reaches no majority of the relays.
fn is_covered_after_revert(coordinator: NodeId) -> bool {
    let scenario = Scenario {
        mode: Mode::System,
        aggregator_count: 3,
        committee_count: 3,
        retention_s: 3600,
    };
    let fixture = Fixture::generate_with_manifests(scenario, |manifests| {
        for index in 1..3 {
            manifests[index] = manifests[index - 1].draft_successor();
            manifests[index].cohorts.swap(1, 2);
        }
    });
    let mut cluster = Cluster::from_fixture(fixture, 1);
    cluster.run_for(5 * SECOND);

    cluster.hold_frames(|frame| is_node_of(frame.sender, &[0]) && frame.receiver == A[2]);
    activate_manifest(&mut cluster, 2);
    assert_eq!(get_sums(run_query(&mut cluster)).0.live, 7);
    kill_member(&mut cluster, OWNER);
    cluster.drop_held_frames();

    activate_manifest(&mut cluster, 3);
    cluster.alter_frames(move |frame| {
        if let Message::Member(MemberMessage::Submit(_)) = frame.message {
            frame.receiver = coordinator;
        }
    });
    matches!(run_query(&mut cluster), Outcome::Verdict { counts, .. } if counts.counted > counts.live)
}

#[test]
fn coordinator_that_has_seen_the_approval_does_not_cover_the_owner() {
    assert!(!is_covered_after_revert(A[0]));
}

#[test]
#[should_panic(expected = "the owner is covered without an approval")]
fn known_issue_coordinator_that_has_missed_the_approval_covers_the_owner() {
    assert!(
        !is_covered_after_revert(A[2]),
        "the owner is covered without an approval"
    );
}
