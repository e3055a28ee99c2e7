//! Newcomers are staged, save reports without counting, and are activated together.

use nilhaven_cluster::PortReservation;
use serde_json::{Value, json};

use super::{Operators, list_nodes};
use crate::disputes::{open_dispute, wait_for_count};
use crate::harness::{Api, TestCluster, build_query, wait_until};

const NEWCOMERS: [&str; 3] = ["new-a", "new-b", "new-c"];

/// Waits for a verdict at `node` with `expected`: `responders`, `members_counted`, `member_count` and `flagged_by`.
#[track_caller]
fn wait_for_counts(api: &Api, node: &str, expected: [u16; 4]) {
    wait_until(&format!("the counts {expected:?} at {node}"), || {
        let body = api.query_once(node, &build_query(&["mule"])).json;
        let counts = json!([
            body["responders"],
            body["members_counted"],
            body["member_count"],
            body["identifiers"][0]["flagged_by"]
        ]);
        (counts == json!(expected)).then_some(()).ok_or(body)
    });
}

fn get_status(api: &Api, node: &str) -> Value {
    api.send(node, "GET", "/v1/status", "").json
}

#[test]
fn staged_members_query_without_counting_and_are_activated_together() {
    let cluster = TestCluster::start_with(|spec| spec.min_responders = 2);
    let (operators, founders) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    for name in NEWCOMERS {
        operators.enrol_member(&cluster, name);
    }
    cluster.save_report("m01-0", "case-1", &["mule"]);
    let hash = operators.sign_version("--stage new-a,new-b,new-c", &NEWCOMERS);
    operators.publish_manifests(&cluster, &hash, &founders);

    // A staged member that has never run makes no verdict incomplete, and delays no dispute.
    let mut file = cluster.file.clone();
    let mut start_newcomer = |name| {
        operators.run_command(name, &format!("manifest accept --hash {hash}"));
        let ports = PortReservation::choose_range(6).unwrap();
        let (processes, member) = operators.start_member(name, ports.base_port);
        file.members.push(member);
        let api = Api::new(file.clone());
        api.save_report(&format!("{name}-0"), "case-1", &["mule"]);
        (api, (processes, ports))
    };
    let (api, _first) = start_newcomer("new-a");
    wait_for_counts(&api, "new-a-0", [6, 6, 6, 1]);
    open_dispute(&cluster, "c-1", "mule", 1);
    assert_eq!(wait_for_count(&cluster, "c-1")["flagged_by"], 1);
    let (_, _second) = start_newcomer("new-b");
    let (api, third) = start_newcomer("new-c");
    let aggregator = &api.file.find_node("a0").unwrap().url;
    let token = api.file.get_api_token("a0").unwrap();
    wait_until("three members that can be activated", || {
        let arguments = format!("status --url {aggregator} --token {token}");
        let output = operators.build_command("a0", &arguments).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        (text.matches("is staged, and can be activated").count() == 3)
            .then_some(())
            .ok_or(text)
    });
    assert_eq!(get_status(&api, "new-a-1")["staged"], true);
    let month = jiff::Timestamp::now().strftime("%Y-%m");
    let report = api.send(
        "a0",
        "GET",
        &format!("/v1/service-report?month={month}"),
        "",
    );
    assert!(
        !report.json["members"]
            .as_array()
            .unwrap()
            .iter()
            .any(|member| member["name"] == "new-c"),
        "{report:?}"
    );
    wait_for_counts(&api, "m05-0", [6, 6, 6, 1]);
    let query = build_query(&["mule"]);
    let first = api.query_until_final("new-b-0", &query);
    assert_eq!(first.json["member_count"], 6, "{first:?}");

    for (names, cause) in [
        ("new-a,new-b", "at least 3"),
        ("new-a,new-b,m00", "the staged members"),
    ] {
        let arguments = format!("manifest draft --activate {names}");
        let output = operators
            .build_command("nobody", &arguments)
            .output()
            .unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && message.contains(cause),
            "{message}"
        );
    }
    let review = operators.run_command("nobody", "manifest draft --activate new-a,new-b,new-c");
    assert!(review.contains("new cohort new-a+new-b+new-c"), "{review}");
    // The newcomers have not declared that they share flag details.
    let warnings = Vec::from_iter(review.lines().filter(|line| line.contains("warning")));
    assert!(
        matches!(warnings[..], [warning] if warning.contains("ends flag details for every member")),
        "{review}"
    );
    assert!(!review.contains("approv"), "{review}");

    // The tables that it published while it was staged cover a member that is down at its activation.
    api.wait_for_holder_count("new-c-0", 6);
    drop(third);
    operators.change_manifest(
        &api,
        "--replace --activate new-a,new-b,new-c",
        &[],
        &founders,
    );
    for node in ["m00-0", "m05-0", "new-a-0"] {
        wait_for_counts(&api, node, [8, 9, 9, 4]);
    }
    assert_eq!(get_status(&api, "new-a-1")["staged"], Value::Null);
    assert_eq!(get_status(&api, "a0")["staged_members"], Value::Null);
    assert_eq!(api.query_until_final("new-b-1", &query).text, first.text);

    let review = operators.run_command("nobody", "manifest draft --remove new-a,new-b");
    assert!(
        review.contains("exposes the levels of new-c to every querier"),
        "{review}"
    );
}
