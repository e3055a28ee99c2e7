//! The details of a flag, while aggregators and members fail and a member withdraws its agreement.

use serde_json::json;

use super::{Operators, list_nodes};
use crate::harness::{Api, Response, TestCluster, build_report, wait_until};

fn request_details(api: &Api, device: &str) -> Response {
    let body = json!({"identifier": {"type": "device", "value": device}}).to_string();
    api.send("m00-1", "POST", "/v1/flag-details", &body)
}

#[test]
fn details_count_every_member_or_are_refused() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    let now = jiff::Timestamp::now();
    let reports = [
        ("m01-0", json!({"confirmed_at": now})),
        ("m01-0", json!({"category": "card_fraud"})),
        ("m01-0", json!({"category": "card_fraud"})),
        ("m02-0", json!({})),
        ("m03-0", json!({"level": 4, "confirmed_at": now})),
        (
            "m04-0",
            json!({"category": "other", "expires_at": "2025-06-01T00:00:00Z"}),
        ),
    ];
    for (index, (node, fields)) in reports.into_iter().enumerate() {
        let mut report = build_report(&format!("case-{index}"), &["mule"]);
        (report.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
        let response =
            cluster.send_until_available(node, "POST", "/v1/reports", &report.to_string());
        assert!(matches!(response.status, 200 | 201), "{response:?}");
    }
    let (url, token) = (
        &cluster.file.members[0].nodes[0].url,
        &cluster.file.members[0].api_token,
    );
    let wait_for_details = || {
        wait_until("the details of all reports", || {
            let arguments = format!("details device:mule --url {url} --token {token}");
            let output = operators.build_command("m00", &arguments).output().unwrap();
            let expected = "flagged by 3 of 6 members\n  mule_account: 2\n  card_fraud: 1\n  confirmed in the last 30 days: 1\n  without details: 1\n";
            (output.stdout == expected.as_bytes())
                .then_some(())
                .ok_or(output)
        });
    };
    wait_for_details();
    cluster.processes.kill_node("a1").unwrap();
    wait_for_details();
    wait_until("the details of an unreported device", || {
        let response = request_details(&cluster, "d-17");
        (response.json["flagged_by"] == 0)
            .then_some(())
            .ok_or(response)
    });
    cluster.restart_nodes(&["a1"]);

    // Holders answer verdicts for an absent member, but no details.
    cluster.kill_member("m05");
    request_details(&cluster, "mule").assert_problem(503, "details_incomplete");
    cluster.restart_member("m05");
    wait_for_details();

    operators.run_command("m04", "org declare --share-details false");
    operators.change_manifest(&cluster, "--update m04", &[], &list_nodes(&cluster));
    request_details(&cluster, "mule").assert_problem(403, "details_disabled");
}
