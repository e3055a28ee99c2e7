//! Changes of rules and members under query load.

use serde_json::Value;

use super::load::{DEVICE, report_at_every_member, run_under_load};
use super::{Operators, list_nodes};
use crate::harness::{Api, TestCluster, build_query, wait_until};

/// Queries at the loaded nodes until a verdict satisfies `is_expected`.
#[track_caller]
pub fn wait_for_verdict(api: &Api, is_expected: impl Fn(&Value) -> bool) {
    for node in ["m00-0", "m03-0"] {
        wait_until("a verdict under the new manifest", || {
            let body = api.query_once(node, &build_query(&[DEVICE])).json;
            (body["status"] == "verdict" && is_expected(&body))
                .then_some(())
                .ok_or(body)
        });
    }
}

#[test]
fn rules_and_secrets_change_under_load_and_retries_keep_their_first_body() {
    let cluster = TestCluster::start();
    let (operators, nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    report_at_every_member(&cluster);
    let query = build_query(&[DEVICE]);
    let first = cluster.query_until_final("m01-0", &query);

    let bodies = run_under_load(&cluster, || {
        let policy = "--min-responders 2 --known-fraud-score-sum 20 --known-fraud-flagged-by 20";
        let hash = operators.sign_version(policy, &[]);
        operators.approve_manifest(&cluster.file.members, &hash);
        operators.publish_manifests(&cluster, &hash, &nodes);
        wait_for_verdict(&cluster, |body| {
            body["min_responders"] == 2 && body["verdict"] == "suspicious"
        });
        let secrets =
            "--min-responders 3 --cohort-size 3 --rotate-sealing-key --rotate-seeds m00,m01,m04";
        operators.change_manifest(&cluster, secrets, &["m04", "m01", "m00"], &nodes);
        wait_for_verdict(&cluster, |body| {
            body["min_responders"] == 3 && body["responders"] == 6
        });
    });
    for (min_responders, verdict) in [(4, "known_fraud"), (2, "suspicious")] {
        assert!(
            bodies
                .iter()
                .any(|body| body["min_responders"] == min_responders && body["verdict"] == verdict)
        );
    }

    // A restarted node reads the superseded version from its manifest directory.
    cluster.processes.kill_node("m01-2").unwrap();
    cluster.restart_nodes(&["m01-2"]);
    assert_eq!(cluster.query_until_final("m01-2", &query).text, first.text);
}

#[test]
fn a_removed_member_is_locked_out_and_the_others_keep_their_answers() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    let mut remaining_nodes = list_nodes(&cluster);
    remaining_nodes.retain(|name| !name.starts_with("m04"));
    report_at_every_member(&cluster);

    let bodies = run_under_load(&cluster, || {
        wait_for_verdict(&cluster, |body| body["responders"] == 6);
        operators.change_manifest(&cluster, "--remove m04", &["m02"], &remaining_nodes);
        wait_for_verdict(&cluster, |body| {
            body["responders"] == 5 && body["identifiers"][0]["flagged_by"] == 5
        });
    });
    assert!(bodies.iter().any(|body| body["responders"] == 6));

    // Neither a running node nor one that reconnects with its old certificate gets an answer.
    cluster.processes.kill_node("m04-2").unwrap();
    cluster.processes.start_node("m04-2").unwrap();
    cluster.wait_for_log("a0", "member-4-node-2");
    for node in ["m04-0", "m04-1"] {
        let response = cluster.query_once(node, &build_query(&[DEVICE]));
        assert_eq!(
            (&response.json["status"], &response.json["final"]),
            (&"not_enough_members".into(), &false.into()),
            "{response:?}"
        );
        assert_eq!(cluster.send(node, "GET", "/readyz", "").status, 503);
    }
}
