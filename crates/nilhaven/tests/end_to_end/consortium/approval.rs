//! A member's approval of a manifest that weakens its privacy.

use super::changes::wait_for_verdict;
use super::load::{DEVICE, report_at_every_member};
use super::{Operators, list_nodes};
use crate::harness::{TestCluster, build_query, run_failing, wait_until};

/// Waits for sums under k = 3 that lack m05's former unit, which for m03 includes its mate.
fn wait_for_sums_without_m05(cluster: &TestCluster) {
    for (node, flagged_by) in [("m00-0", 4), ("m03-0", 3)] {
        wait_until("a verdict under the weaker manifest", || {
            let body = cluster.query_once(node, &build_query(&[DEVICE])).json;
            let is_weaker = body["status"] == "verdict" && body["min_responders"] == 3;
            let sum = body["identifiers"][0]["flagged_by"].as_u64();
            assert!(!is_weaker || sum <= Some(flagged_by), "{body}");
            (is_weaker && sum == Some(flagged_by))
                .then_some(())
                .ok_or(body)
        });
    }
}

#[test]
fn member_is_in_no_sum_under_a_weaker_manifest_until_it_approves() {
    let cluster = TestCluster::start();
    let (operators, nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    report_at_every_member(&cluster);
    let wait_for_sum = |min_responders: u16, flagged_by: u16| {
        wait_for_verdict(&cluster, |body| {
            body["min_responders"] == min_responders
                && body["identifiers"][0]["flagged_by"] == flagged_by
        });
    };
    let is_unapproved = |node| {
        cluster
            .send(node, "GET", "/metrics", "")
            .text
            .contains("nilhaven_manifest_unapproved 1")
    };

    let hash = operators.sign_version("--min-responders 3 --cohort-size 1", &[]);
    operators.approve_manifest(&cluster.file.members[..5], &hash);
    operators.publish_manifests(&cluster, &hash, &nodes);
    // m05 is neither live nor covered.
    for _ in 0..20 {
        wait_for_sums_without_m05(&cluster);
    }

    // A restart approves nothing.
    cluster.processes.kill_node("m05-1").unwrap();
    cluster.restart_nodes(&["m05-1"]);
    assert!(is_unapproved("m05-1") && !is_unapproved("m04-1"));
    let change = "min_responders is lowered from 4 to 3, cohort_size is lowered from 2 to 1";
    cluster.wait_for_log("m05-0", change);
    let member = &cluster.file.members[5];
    let connection = format!("--url {} --token {}", member.nodes[1].url, member.api_token);
    let status = operators.run_command("m05", &format!("status {connection}"));
    let refusal = run_failing(&mut operators.build_command("m05", "manifest accept"));
    for text in [status, refusal] {
        assert!(text.contains(change) && text.contains(&hash), "{text}");
    }

    let arguments = format!("manifest approve --hash {hash} {connection}");
    let message = run_failing(&mut operators.build_command("m05", &arguments));
    assert!(message.contains("only 1 of"), "{message}");
    operators.approve_manifest(&cluster.file.members[5..], &hash);
    wait_for_sum(3, 6);
    operators.run_command("m05", &format!("manifest accept --hash {hash}"));
    cluster.processes.kill_node("m05-1").unwrap();
    cluster.restart_nodes(&["m05-1"]);
    assert!(!is_unapproved("m05-1"));

    // A further version inherits the need for approval, unless it reverts the change.
    operators.change_manifest(&cluster, "--min-responders 2", &[], &nodes);
    operators.change_manifest(&cluster, "--retention-s 3000", &[], &nodes);
    assert!(is_unapproved("m00-0"));
    operators.change_manifest(&cluster, "--min-responders 4", &[], &nodes);
    wait_for_sum(4, 6);
}

#[test]
fn absent_member_is_covered_under_a_stricter_manifest_but_not_under_a_weaker_one() {
    let cluster = TestCluster::start();
    let (operators, mut nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    report_at_every_member(&cluster);
    cluster.wait_for_coverage("m05-0");
    for node in nodes.extract_if(.., |name| name.starts_with("m05")) {
        cluster.processes.kill_node(node).unwrap();
    }
    let change_manifest = |changes| {
        let hash = operators.sign_version(changes, &[]);
        operators.approve_manifest(&cluster.file.members[..5], &hash);
        operators.publish_manifests(&cluster, &hash, &nodes);
    };
    change_manifest("--min-responders 5");
    wait_for_verdict(&cluster, |body| {
        body["min_responders"] == 5 && body["identifiers"][0]["flagged_by"] == 6
    });
    change_manifest("--min-responders 3 --cohort-size 1");
    wait_for_sums_without_m05(&cluster);
}

#[test]
fn aggregators_without_pings_know_the_approval_of_an_absent_member() {
    let cluster = TestCluster::start();
    let (operators, nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    report_at_every_member(&cluster);
    let wait_for_complete_sum = |min_responders: u16, responder_count: u16| {
        wait_for_verdict(&cluster, |body| {
            body["min_responders"] == min_responders
                && body["responders"] == responder_count
                && body["identifiers"][0]["flagged_by"] == 6
        });
    };
    // Two versions get the same settings, so only the hash in m05's minimum shows which it has approved.
    for (cohort_size, k) in [(1, 5), (2, 6), (1, 5)] {
        let changes = format!("--cohort-size {cohort_size} --min-responders {k}");
        let hash = operators.sign_version(&changes, &[]);
        operators.approve_manifest(&cluster.file.members, &hash);
        operators.publish_manifests(&cluster, &hash, &nodes);
        wait_for_complete_sum(k, 6);
    }
    cluster.wait_for_coverage("m05-0");
    cluster.kill_member("m05");
    wait_for_complete_sum(5, 5);
    for name in nodes.iter().filter(|name| name.starts_with('a')) {
        cluster.processes.kill_node(name).unwrap();
        let data_directory = &cluster.file.find_node(name).unwrap().data_dir;
        std::fs::remove_file(data_directory.join("member-approvals.json")).unwrap();
        cluster.restart_nodes(&[name]);
    }
    wait_for_complete_sum(5, 5);
}
