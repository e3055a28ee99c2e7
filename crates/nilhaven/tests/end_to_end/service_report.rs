//! An aggregator's monthly report on the members.

use serde_json::Value;

use crate::harness::{TestCluster, build_command, run_failing, wait_until};

/// Returns the line of `member` in the report of aggregator a0, or null.
fn read_member(cluster: &TestCluster, member: &str) -> Value {
    let report = cluster.send("a0", "GET", "/v1/service-report", "").json;
    let mut members = report["members"].as_array().unwrap().iter();
    let line = members.find(|line| line["name"] == member);
    line.cloned().unwrap_or_default()
}

/// Waits until `field` of `member` grows.
fn wait_for_growth(cluster: &TestCluster, member: &str, field: &str) {
    let before = read_member(cluster, member)[field].as_u64().unwrap_or(0);
    wait_until(&format!("more {field} of {member}"), || {
        let line = read_member(cluster, member);
        (line[field].as_u64() > Some(before))
            .then_some(())
            .ok_or(line)
    });
}

#[test]
fn service_report_counts_absences_and_survives_a_restart() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    cluster.wait_for_coverage("m03-0");
    wait_for_growth(&cluster, "m03", "live_s");
    cluster.kill_member("m03");
    wait_for_growth(&cluster, "m03", "covered_s");
    // An owner needs two running holders.
    for member in ["m01", "m02", "m04", "m05"] {
        cluster.kill_member(member);
    }
    wait_for_growth(&cluster, "m03", "missing_s");
    wait_for_growth(&cluster, "m00", "live_s");

    let before = read_member(&cluster, "m03");
    assert!(before["response_p50_ms"].is_u64(), "{before}");
    cluster.processes.stop_node("a0").unwrap();
    cluster.processes.start_node("a0").unwrap();
    wait_until("the route", || {
        cluster.try_send("a0", "GET", "/healthz", "")
    });
    let after = read_member(&cluster, "m03");
    for field in ["live_s", "covered_s", "response_p50_ms"] {
        assert_eq!(after[field], before[field], "{field}");
    }

    cluster.processes.kill_node("a1").unwrap();
    let directory = cluster
        .processes
        .get_prepared()
        .spec
        .directory
        .to_str()
        .unwrap();
    let output = build_command(&["service-report", "--dir", directory])
        .output()
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success());
    assert_eq!(text.matches("as seen by").count(), 2, "{text}");
    assert!(text.contains("  m03  "), "{text}");
    let error = run_failing(&mut build_command(&[
        "service-report",
        "--dir",
        directory,
        "--member",
        "m00",
    ]));
    assert!(error.contains("the token of an aggregator"), "{error}");

    let send = |path| cluster.send("a0", "GET", path, "");
    assert_eq!(
        send("/v1/service-report?month=2001-01").json["members"],
        serde_json::json!([])
    );
    send("/v1/service-report?month=2027-13").assert_problem(422, "invalid_request");
    (cluster.send_with_token("a0", "wrong-token", "GET", "/v1/service-report", ""))
        .assert_problem(401, "unauthorized");
}
