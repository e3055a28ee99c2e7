//! Disputes: their delivery under faults, the flaggers' decisions, and the count.

use serde_json::{Value, json};

use crate::harness::{Response, TestCluster, build_command, build_query, wait_until};

pub fn open_dispute(
    cluster: &TestCluster,
    dispute_id: &str,
    device: &str,
    period_s: u32,
) -> Response {
    let body = json!({
        "dispute_id": dispute_id,
        "identifier": {"type": "device", "value": device},
        "review_period_s": period_s,
    });
    cluster.send_until_available("m00-1", "POST", "/v1/disputes", &body.to_string())
}

fn list_incoming(cluster: &TestCluster, node: &str, parameters: &str) -> Vec<Value> {
    let path = format!("/v1/incoming-disputes{parameters}");
    let response = cluster.send_until_available(node, "GET", &path, "");
    response.json["disputes"].as_array().unwrap().clone()
}

/// Waits until `node` lists exactly `expected_count` incoming disputes, and returns them.
pub fn wait_for_incoming(cluster: &TestCluster, node: &str, expected_count: usize) -> Vec<Value> {
    wait_until("the incoming disputes", || {
        match list_incoming(cluster, node, "") {
            disputes if disputes.len() == expected_count => Ok(disputes),
            disputes => Err(disputes),
        }
    })
}

fn send_decision(cluster: &TestCluster, node: &str, dispute: &Value, decision: &str) -> Response {
    let id = dispute["id"].as_str().unwrap();
    let path = format!("/v1/incoming-disputes/{id}/decision");
    let body = json!({"decision": decision}).to_string();
    cluster.send_until_available(node, "PUT", &path, &body)
}

pub fn get_dispute(cluster: &TestCluster, dispute_id: &str) -> Value {
    let path = format!("/v1/disputes/{dispute_id}");
    cluster.send_until_available("m00-2", "GET", &path, "").json
}

pub fn wait_for_count(cluster: &TestCluster, dispute_id: &str) -> Value {
    wait_until("the count", || match get_dispute(cluster, dispute_id) {
        dispute if dispute["state"] == "closed" => Ok(dispute["count"].clone()),
        dispute => Err(dispute),
    })
}

fn run_dispute_command(cluster: &TestCluster, member: &str, arguments: &str) -> String {
    let mut command = build_command(&["dispute"]);
    command.args(arguments.split(' '));
    command.args(["--member", member, "--dir"]);
    command.arg(&cluster.processes.get_prepared().spec.directory);
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn kill_nodes(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        cluster.processes.kill_node(name).unwrap();
    }
}

#[test]
fn dispute_reaches_an_absent_flagger_without_the_disputer_and_two_aggregators() {
    let cluster = TestCluster::start_with(|spec| spec.aggregators = 5);
    for node in ["m02-0", "m03-0"] {
        cluster.save_report(node, &format!("case-{node}"), &["d-1"]);
    }
    cluster.save_report("m04-0", "unrelated", &["d-2"]);
    cluster.kill_member("m03");
    let response = open_dispute(&cluster, "complaint-1", "d-1", 1);
    assert!(matches!(response.status, 200 | 201), "{response:?}");
    assert_eq!(
        wait_for_incoming(&cluster, "m02-1", 1)[0]["report_ids"],
        json!(["case-m02-0"])
    );
    // The review period of every running member is over, but one member is absent.
    assert_eq!(get_dispute(&cluster, "complaint-1")["count"], Value::Null);

    cluster.kill_member("m00");
    kill_nodes(&cluster, &["a0", "a3"]);
    cluster.restart_member("m03");
    assert_eq!(
        wait_for_incoming(&cluster, "m03-2", 1)[0]["report_ids"],
        json!(["case-m03-0"])
    );
    cluster.restart_member("m00");
    let count = wait_for_count(&cluster, "complaint-1");
    assert_eq!(count, json!({"flagged_by": 2, "reviewed_by": 0}));
    // Every member has voted, so every member has the dispute.
    for node in ["m00-0", "m01-0", "m04-0", "m05-0"] {
        assert_eq!(list_incoming(&cluster, node, ""), [] as [Value; 0]);
    }
}

#[test]
fn dispute_survives_a_restart_of_all_aggregators_and_of_the_flagger() {
    let cluster = TestCluster::start();
    cluster.save_report("m03-0", "case-1", &["d-1"]);
    cluster.kill_member("m03");
    open_dispute(&cluster, "complaint-1", "d-1", 1);
    kill_nodes(&cluster, &["a0", "a1", "a2"]);
    cluster.restart_nodes(&["a0", "a1", "a2"]);
    cluster.restart_member("m03");
    let expected = wait_for_incoming(&cluster, "m03-0", 1);
    cluster.kill_member("m03");
    cluster.restart_member("m03");
    let count = wait_for_count(&cluster, "complaint-1");
    assert_eq!(count, json!({"flagged_by": 1, "reviewed_by": 0}));
    assert_eq!(list_incoming(&cluster, "m03-1", ""), expected);
}

#[test]
fn decisions_change_verdicts_and_count_as_reviews() {
    let cluster = TestCluster::start();
    for node in ["m02-0", "m03-0", "m04-0"] {
        cluster.save_report(node, "case-1", &["d-1", "d-2"]);
    }
    cluster.save_report("m02-0", "case-2", &["d-1"]);
    let output = run_dispute_command(
        &cluster,
        "m00",
        "open --id c-1 --review-period 30s device:d-1",
    );
    assert!(output.starts_with("dispute c-1 is open"), "{output}");
    let dispute = wait_for_incoming(&cluster, "m02-1", 1).remove(0);
    assert_eq!(dispute["report_ids"], json!(["case-1", "case-2"]));
    assert_eq!(dispute["identifier"]["value"], "d-1");
    assert_eq!(
        send_decision(&cluster, "m02-1", &dispute, "suspend").status,
        200
    );
    wait_for_incoming(&cluster, "m03-0", 1);
    let id = dispute["id"].as_str().unwrap();
    let output = run_dispute_command(&cluster, "m03", &format!("retract {id}"));
    assert!(output.starts_with(&format!("{id}  retracted")), "{output}");
    let record = cluster.send("m03-0", "GET", "/v1/reports/case-1", "");
    record.assert_problem(404, "report_retracted");

    for (report_id, state) in [("case-1", "live"), ("case-2", "suspended")] {
        let record = cluster
            .send("m02-0", "GET", &format!("/v1/reports/{report_id}"), "")
            .json;
        assert_eq!(
            (&record["state"], &record["revision"]),
            (&json!(state), &json!(1))
        );
        assert_eq!(
            record["suspended_identifiers"],
            json!([dispute["identifier"]])
        );
    }

    // A purge spares suspended reports, and the suspension is in the member's cover.
    cluster.send_until_available("m02-0", "POST", "/v1/time-confirmations", "{}");
    let purge = json!({"expired_before": "2999-01-01T00:00:00Z"}).to_string();
    let response = cluster.send_until_available("m02-0", "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 0);
    cluster.wait_for_coverage("m02-0");
    cluster.kill_member("m02");
    wait_until(
        "a complete verdict without the suspended identifier only",
        || {
            let verdict = cluster
                .query_once("m05-0", &build_query(&["d-1", "d-2"]))
                .json;
            let flag_counts = [0, 1].map(|index| &verdict["identifiers"][index]["flagged_by"]);
            let is_expected = verdict["complete"] == true && flag_counts == [1, 2];
            is_expected.then_some(()).ok_or(verdict)
        },
    );
    cluster.restart_member("m02");
    assert_eq!(list_incoming(&cluster, "m02-0", "?pending=true").len(), 1);

    for _ in 0..2 {
        let response = send_decision(&cluster, "m02-2", &dispute, "uphold");
        assert_eq!(response.json["decision"], "uphold");
    }
    send_decision(&cluster, "m02-0", &dispute, "suspend").assert_problem(409, "decision_conflict");
    send_decision(&cluster, "m05-0", &dispute, "uphold").assert_problem(404, "dispute_not_found");
    cluster.wait_for_flags("m05-0", "d-1", 6, 2);
    let record = cluster.send("m02-0", "GET", "/v1/reports/case-1", "").json;
    assert_eq!(
        (&record["state"], &record["expires_at"]),
        (&json!("live"), &Value::Null)
    );
    assert_eq!(
        run_dispute_command(&cluster, "m02", "incoming"),
        "no dispute found\n"
    );

    wait_for_count(&cluster, "c-1");
    let expected = "dispute c-1 is closed: flagged by 3, reviewed by 2\n";
    assert_eq!(run_dispute_command(&cluster, "m00", "get c-1"), expected);
    assert_eq!(run_dispute_command(&cluster, "m00", "list"), expected);
}

#[test]
fn dispute_during_a_suspension_is_listed_and_counted() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["d-1"]);
    open_dispute(&cluster, "c-1", "d-1", 3600);
    let first = wait_for_incoming(&cluster, "m02-0", 1).remove(0);
    send_decision(&cluster, "m02-0", &first, "suspend");
    open_dispute(&cluster, "c-2", "d-1", 1);
    assert_eq!(wait_for_count(&cluster, "c-2")["flagged_by"], 1);
    for dispute in wait_for_incoming(&cluster, "m02-0", 2) {
        assert_eq!(dispute["report_ids"], json!(["case-1"]));
    }
}

#[test]
fn repeated_dispute_counts_once_and_bad_requests_name_their_cause() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["d-1"]);
    let body = json!({"dispute_id": "c-1", "identifier": {"type": "device", "value": "d-1"}});
    let send = |body: &Value| cluster.send("m00-0", "POST", "/v1/disputes", &body.to_string());
    let (first, second) = (send(&body), send(&body));
    assert_eq!((first.status, second.status), (201, 200));
    assert_eq!(first.json, second.json);
    open_dispute(&cluster, "c-1", "d-2", 30 * 86_400).assert_problem(409, "dispute_id_conflict");
    open_dispute(&cluster, "c-1", "d-1", 5).assert_problem(409, "dispute_id_conflict");
    for (field, value) in [
        ("dispute_id", json!("")),
        ("review_period_s", json!(0)),
        ("review_period_s", json!(61 * 86_400)),
        ("identifier", json!({"type": "iban", "value": "GB00"})),
    ] {
        let mut body = body.clone();
        body[field] = value;
        let response = send(&body);
        assert_eq!(response.status, 422);
        assert!(response.json["field"].as_str().unwrap().starts_with(field));
    }
    let response = cluster.send("m00-0", "GET", "/v1/disputes/c-2", "");
    response.assert_problem(404, "dispute_not_found");

    open_dispute(&cluster, "c-2", "d-1", 1);
    wait_for_count(&cluster, "c-2");
    let disputes = wait_for_incoming(&cluster, "m02-0", 2);
    let page = cluster
        .send("m02-0", "GET", "/v1/incoming-disputes?limit=1", "")
        .json;
    let parameters = format!("?after={}", page["next_after"].as_str().unwrap());
    assert_eq!(page["disputes"], json!(disputes[..1]));
    assert_eq!(list_incoming(&cluster, "m02-0", &parameters), disputes[1..]);
}
