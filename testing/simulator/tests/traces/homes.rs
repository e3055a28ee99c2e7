//! Members with home committees.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use nilhaven_manifest::{HomeAssignment, Manifest, MemberId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::MemberMessage;
use nilhaven_simulator::{DiskFault, Fixture, Violation};

use crate::*;

const MEMBER: MemberId = MemberId(0);

fn append_home(manifest: &mut Manifest, entry_index: usize, committees: &[u8]) {
    (manifest.homes.entry(MEMBER).or_default()).push(HomeAssignment {
        from_ms: manifest.routing[entry_index].from_ms,
        committees: committees.to_vec(),
    });
}

/// Has a value chosen for each of `requests` by its committee under `version`, which all nodes install first.
fn choose_values(cluster: &mut Cluster, requests: &[Request], version: u32) {
    let nodes = cluster.list_nodes();
    (nodes.iter()).for_each(|&node| cluster.install_manifest(node, version));
    cluster.run_for(6 * RECOVERY_TIME);
    for &request in requests {
        let committee = (request.key).select_committee(cluster.fixture.get_manifest(version));
        let [proposer, peers @ ..] = list_committee(committee);
        (peers.iter()).for_each(|&peer| cluster.share_epoch(peer, proposer));
        cluster.propose_values(proposer, &[request], 2, true);
        cluster.run_for(BALLOT_TIME);
    }
}

/// Gives the member `former_home`, or the hash, in version 2, and applies `edit` to version 3, which adds committee 2.
/// If that may follow, IDs must keep their values. Otherwise returns false, once it has seen an ID get two.
fn check_third_version(former_home: &[u8], edit: impl Fn(&mut Manifest)) -> bool {
    let scenario = Scenario {
        mode: Mode::Registers,
        aggregator_count: 5,
        committee_count: 3,
        retention_s: 3600,
    };
    let fixture = Fixture::generate_with_manifests(scenario, |manifests| {
        (manifests.iter_mut()).for_each(|manifest| manifest.authenticates_sums = false);
        if !former_home.is_empty() {
            append_home(&mut manifests[1], 1, former_home);
        }
        manifests[2].homes = manifests[1].homes.clone();
        manifests[2].previous_hash = manifests[1].hash();
        edit(&mut manifests[2]);
    });
    let succession = (fixture.get_manifest(3)).check_succession(fixture.get_manifest(2));
    let mut cluster = Cluster::from_fixture(fixture, 1);
    cluster.run_for(3 * SECOND);
    let requests = Vec::from_iter((0..24).map(|serial| create_request(&cluster, serial)));
    choose_values(&mut cluster, &requests, 2);
    choose_values(&mut cluster, &requests, 3);
    if succession.is_ok() {
        (requests.iter()).for_each(|&request| assert_quorums(&cluster, request, 2));
    } else {
        let history = cluster.check_history();
        assert!(
            matches!(
                history,
                Err(Violation::TwoValuesChosen(..) | Violation::ChosenValueOverridden(..))
            ),
            "{history:?}"
        );
    }
    succession.is_ok()
}

#[test]
fn a_new_home_is_allowed_exactly_if_no_id_gets_a_second_value() {
    let homes: [&[u8]; 8] = [
        &[0],
        &[1],
        &[2],
        &[0, 1],
        &[1, 0],
        &[0, 2],
        &[0, 1, 2],
        &[2, 1, 0, 2],
    ];
    let mut allowed_count = 0;
    for former_home in [&[][..], &[0], &[0, 1], &[0, 0, 1]] {
        for home in homes {
            let is_allowed = check_third_version(former_home, |draft| append_home(draft, 2, home));
            allowed_count += usize::from(is_allowed);
        }
    }
    assert_eq!(allowed_count, 1 + 3 + 4 + 1);
}

#[test]
fn other_edits_that_would_give_an_id_a_second_value_are_refused() {
    assert!(!check_third_version(&[0], |draft| draft.homes.clear()));
    assert!(!check_third_version(&[], |draft| append_home(
        draft,
        1,
        &[1]
    )));
    assert!(!check_third_version(&[], |draft| {
        draft.committee_regions.insert(0, "west".to_owned());
    }));
}

/// Starts whole nodes in two committees, with the homes of [`Fixture::load_with_homes`].
fn start_system() -> Cluster {
    let fixture = Fixture::load_with_homes(Scenario {
        mode: Mode::System,
        aggregator_count: 3,
        committee_count: 2,
        retention_s: 3600,
    });
    let mut cluster = Cluster::from_fixture(fixture, 1);
    (cluster.list_nodes().into_iter()).for_each(|node| cluster.install_manifest(node, 2));
    cluster.run_for(6 * SECOND);
    cluster
}

/// Returns how many of 16 queries of `member`, each with its own OPRF request, get a verdict.
fn count_verdicts(cluster: &mut Cluster, member: u16) -> usize {
    cluster.answers.clear();
    for serial in 0..16 {
        cluster.submit_request(Request::new(member, cluster.get_unix_ms(), serial), 0);
        cluster.run_for(250 * MILLISECOND);
    }
    let answers = cluster.answers.iter();
    (answers.filter(|answer| matches!(answer.outcome, Outcome::Verdict { .. }))).count()
}

#[test]
fn a_member_sends_queries_and_evaluations_only_to_its_home() {
    let mut cluster = start_system();
    for (member, expected) in [(0, &[1][..]), (1, &[0, 1]), (2, &[0])] {
        let receivers = Rc::new(RefCell::new([BTreeSet::new(), BTreeSet::new()]));
        let recorded = receivers.clone();
        cluster.alter_frames(move |frame| {
            let index = match &frame.message {
                Message::Member(MemberMessage::Submit(_)) => 0,
                Message::Member(MemberMessage::Evaluate(request)) if request.elements.len() > 1 => {
                    1
                }
                _ => return,
            };
            if let NodeId::Aggregator { committee, .. } = frame.receiver {
                recorded.borrow_mut()[index].insert(committee);
            }
        });
        assert_eq!(count_verdicts(&mut cluster, member), 16);
        for committees in receivers.borrow().iter() {
            assert!(
                committees.iter().eq(expected),
                "member {member}: {committees:?}"
            );
        }
    }
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn a_stopped_committee_refuses_only_the_ids_that_it_owns() {
    for stopped_committee in [0, 1] {
        let mut cluster = start_system();
        let stopped = list_committee(stopped_committee);
        (stopped[..3].iter()).for_each(|&node| cluster.kill_node(node));
        cluster.run_for(3 * SECOND);
        let counts = [2, 0, 1].map(|member| count_verdicts(&mut cluster, member));
        assert_eq!(counts[usize::from(stopped_committee)], 0);
        assert_eq!(counts[usize::from(1 - stopped_committee)], 16);
        assert!((1..16).contains(&counts[2]), "{counts:?}");
        assert_eq!(cluster.check_history(), Ok(()));
    }
}

#[test]
fn a_committee_that_loses_its_disks_reopens_no_id_and_stops_no_other_member() {
    let mut cluster = start_system();
    let request = Request::new(0, cluster.get_unix_ms(), 99);
    cluster.submit_request(request, 0);
    cluster.run_for(3 * SECOND);
    assert!(matches!(
        cluster.answers[0].outcome,
        Outcome::Verdict { .. }
    ));

    (B[..3].iter()).for_each(|&node| cluster.crash_node_unchecked(node, DiskFault::Replaced));
    for &node in &B[..3] {
        cluster.start_node(node);
        cluster.install_manifest(node, 2);
    }
    cluster.run_for(8 * SECOND);
    assert_voting(&cluster, &B[..3]);
    cluster.answers.clear();
    cluster.submit_request(request, 1);
    cluster.run_for(SECOND);
    assert!(matches!(cluster.answers[0].outcome, Outcome::Rejected(_)));

    assert_eq!(count_verdicts(&mut cluster, 2), 16);
    let are_refusing = [1, 2].map(|member| {
        let node = cluster.list_member_nodes(MemberId(member))[0];
        cluster.find_home_refusal(node).is_some()
    });
    assert_eq!(are_refusing, [true, false]);
}
