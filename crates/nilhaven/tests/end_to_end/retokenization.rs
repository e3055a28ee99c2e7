//! A member whose store has identifiers of normalization version 1.

use nilhaven_client::api::{ReportRequest, Rules};
use nilhaven_cluster::ClusterSpec;
use nilhaven_crypto::Token;
use nilhaven_store::{StoredReport, build_initial_state};
use serde_json::json;

use crate::harness::{
    Api, ClusterSlot, EXECUTABLE, TIMEOUT, TestDirectory, build_command, build_query, build_report,
    wait_until,
};

const SHORT_IMEI: &str = "35209900176148";
const IMEI: &str = "352099001761481";
const REPORTS: [(&str, &[&str]); 3] = [
    ("changed", &[SHORT_IMEI, "d-17"]),
    ("merged", &["'d-18", "d-18"]),
    ("invalid", &["<NA>"]),
];

#[test]
fn reports_are_retokenized_before_their_member_counts() {
    let (_slot, directory, files) = (
        ClusterSlot::acquire(),
        TestDirectory::create(),
        TestDirectory::create(),
    );
    let spec = ClusterSpec {
        members: 4,
        nodes_per_member: 3,
        aggregators: 3,
        min_responders: 2,
        ..ClusterSpec::new(&*directory, EXECUTABLE)
    };
    let prepared = nilhaven_cluster::prepare(&spec).unwrap();
    let key = prepared.get_combined_key().unwrap();
    let mut reports = REPORTS.map(|(report_id, devices)| {
        let request: ReportRequest =
            serde_json::from_value(build_report(report_id, devices)).unwrap();
        let content = request.validate_under(Rules::Version1).unwrap();
        let inputs: Vec<&[u8]> = content.identifiers.iter().map(AsRef::as_ref).collect();
        StoredReport {
            tokens: key.tokenize(&inputs),
            content,
        }
    });
    // An evaluation would replace this token, so it shows that unaffected identifiers get none.
    reports[2].tokens = vec![Token([0x11; 16])];
    build_initial_state(&prepared.get_data_directories(0), reports.to_vec(), None).unwrap();

    // Without aggregators there are no tokens, and the member must not offer to score.
    let is_member = |name: &str| name.starts_with('m');
    let cluster = prepared
        .start_selected(|node| is_member(&node.name))
        .unwrap();
    let api = Api::new(cluster.get_file());
    for node in ["m00-0", "m00-1", "m00-2"] {
        let log_path = &api.file.find_node(node).unwrap().log;
        wait_until("the node to wait for tokens", || {
            let has_started = std::fs::read_to_string(log_path)
                .unwrap()
                .contains("member node started");
            let status = has_started.then(|| api.send(node, "GET", "/v1/status", "").text);
            status
                .as_ref()
                .filter(|text| text.contains("retokenized"))
                .map(drop)
                .ok_or(status.clone())
        });
    }
    for node in api.file.iter_nodes().filter(|node| !is_member(&node.name)) {
        cluster.start_node(&node.name).unwrap();
    }
    let verdict = wait_until("a complete verdict", || {
        let response = api.query_once("m00-0", &build_query(&[SHORT_IMEI, IMEI, "d-17", "d-18"]));
        if response.json["complete"] == true {
            Ok(response.json)
        } else {
            Err(response)
        }
    });
    for result in verdict["identifiers"].as_array().unwrap() {
        assert_eq!(result["flagged_by"], 1, "{verdict}");
    }
    cluster.wait_until_ready(TIMEOUT).unwrap();

    let send =
        |node, method, path: &str, body: &str| api.send_until_available(node, method, path, body);
    for (report_id, devices) in REPORTS {
        let retry = send(
            "m00-1",
            "POST",
            "/v1/reports",
            &build_report(report_id, devices).to_string(),
        );
        assert_eq!(retry.json["outcome"], "duplicate", "{retry:?}");
    }
    let new_report = build_report("new", &["<NA>"]).to_string();
    send("m00-1", "POST", "/v1/reports", &new_report).assert_problem(422, "invalid_identifier");
    assert_eq!(
        send("m00-2", "GET", "/v1/reports/invalid", "").json["tokens"],
        json!(["11".repeat(16)])
    );

    for (member, subcommand) in api.file.members.iter().zip(["backup", "restore"]) {
        let output = build_command(&[subcommand, "reports.backup"])
            .env("NILHAVEN_URL", &member.nodes[0].url)
            .env("NILHAVEN_TOKEN", &member.api_token)
            .current_dir(&*files)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    for node in ["m00-2", "m01-0"] {
        for (report_id, devices) in [
            ("changed", &[IMEI, "d-17"][..]),
            ("merged", &["d-18"]),
            ("invalid", &["<NA>"]),
        ] {
            let saved = send(node, "GET", &format!("/v1/reports/{report_id}"), "");
            assert_eq!(
                saved.json["identifiers"],
                build_report(report_id, devices)["identifiers"]
            );
        }
        assert_eq!(send(node, "DELETE", "/v1/reports/changed", "").status, 200);
    }
    api.wait_for_flags("m02-0", IMEI, 4, 0);
}
