//! A member's approval of a manifest that weakens its privacy.

use super::changes::wait_for_verdict;
use super::load::report_at_every_member;
use super::{Operators, list_nodes};
use crate::harness::{TestCluster, run_failing};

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
    wait_for_sum(3, 5);
    for _ in 0..20 {
        wait_for_verdict(&cluster, |body| {
            assert_ne!(body["identifiers"][0]["flagged_by"], 6, "{body}");
            true
        });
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
    for (min_responders, cohort_size, flagged_by) in [(5, 2, 6), (3, 1, 5)] {
        let changes = format!("--min-responders {min_responders} --cohort-size {cohort_size}");
        let hash = operators.sign_version(&changes, &[]);
        operators.approve_manifest(&cluster.file.members[..5], &hash);
        operators.publish_manifests(&cluster, &hash, &nodes);
        wait_for_verdict(&cluster, |body| {
            let sum = &body["identifiers"][0]["flagged_by"];
            assert!(body["min_responders"] != 3 || sum != 6, "{body}");
            body["min_responders"] == min_responders && sum == flagged_by
        });
    }
}
