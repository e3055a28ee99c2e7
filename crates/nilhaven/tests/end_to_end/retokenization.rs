//! A member whose store has identifiers of normalization version 1.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::{Arc, Mutex};

use nilhaven_client::api::{ReportRequest, Rules};
use nilhaven_cluster::ClusterSpec;
use nilhaven_crypto::Token;
use nilhaven_scoring::testing::{Status, TestService};
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use nilhaven_store::{StoredReport, build_initial_state};
use serde_json::json;

use crate::harness::{
    Api, ClusterSlot, EXECUTABLE, TIMEOUT, TestCluster, TestDirectory, build_command, build_query,
    build_report, wait_until,
};

const SHORT_IMEI: &str = "35209900176148";
const IMEI: &str = "352099001761481";
const REPORTS: [(&str, &[&str]); 3] = [
    ("changed", &[SHORT_IMEI, "d-17"]),
    ("merged", &["'d-18", "d-18"]),
    ("invalid", &["<NA>"]),
];

pub fn create_version_1_report(
    report_id: &str,
    devices: &[&str],
    tokenize: impl Fn(&[&[u8]]) -> Vec<Token>,
) -> StoredReport {
    let request: ReportRequest = serde_json::from_value(build_report(report_id, devices)).unwrap();
    let content = request.validate_under(Rules::Version1).unwrap();
    let inputs: Vec<&[u8]> = content.identifiers.iter().map(AsRef::as_ref).collect();
    StoredReport {
        tokens: tokenize(&inputs),
        content,
    }
}

fn create_spec(directory: &TestDirectory) -> ClusterSpec {
    ClusterSpec {
        members: 4,
        nodes_per_member: 3,
        aggregators: 3,
        min_responders: 2,
        ..ClusterSpec::new(&**directory, EXECUTABLE)
    }
}

#[test]
fn reports_are_retokenized_before_their_member_counts() {
    let (_slot, directory, files) = (
        ClusterSlot::acquire(),
        TestDirectory::create(),
        TestDirectory::create(),
    );
    let prepared = nilhaven_cluster::prepare(&create_spec(&directory)).unwrap();
    let key = prepared.get_combined_key().unwrap();
    let mut reports = REPORTS.map(|(report_id, devices)| {
        create_version_1_report(report_id, devices, |inputs| key.tokenize(inputs))
    });
    // An evaluation would replace this token, so it shows that unaffected identifiers get none.
    reports[2].tokens = vec![Token([0x11; 16])];
    build_initial_state(
        &prepared.get_data_directories(0),
        &prepared.read_storage_keys(0).unwrap(),
        reports.to_vec(),
        None,
    )
    .unwrap();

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

    let commands = [&["backup", "--plaintext"][..], &["restore"]];
    for (member, arguments) in api.file.members.iter().zip(commands) {
        let output = build_command(arguments)
            .arg("reports.backup")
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

#[test]
fn upgraded_member_counts_only_with_the_levels_of_a_service_that_finds_cases_by_token() {
    const FALLBACK_LEVEL: u32 = 2;
    // As in release 0.2.0, the service has a map from token to level. `None` makes it fail.
    let case_levels = Arc::new(Mutex::new(None::<BTreeMap<Vec<u8>, u32>>));
    let service_levels = case_levels.clone();
    let service = TestService::start(move |request| {
        let levels = service_levels.lock().unwrap().as_ref().map(|levels| {
            let known = request.items.iter().map(|item| levels.get(&item.token));
            known
                .map(|level| level.copied().unwrap_or(FALLBACK_LEVEL))
                .collect()
        });
        ready(levels.ok_or(Status::unavailable("")))
    });
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let mut spec = create_spec(&directory);
    (spec.members, spec.min_responders) = (6, 4);
    spec.scorers = vec![ScorerConfig::default(); 6];
    spec.scorers[0] = ScorerConfig::Grpc(ServiceConfig {
        sweep_interval_s: Some(86_400),
        ..ServiceConfig::new(service.get_url())
    });
    let prepared = nilhaven_cluster::prepare(&spec).unwrap();
    let key = prepared.get_combined_key().unwrap();
    let devices = [SHORT_IMEI, "'d-18", "'d-19", "d-20"];
    let reports = devices
        .map(|device| create_version_1_report(device, &[device], |inputs| key.tokenize(inputs)));
    build_initial_state(
        &prepared.get_data_directories(0),
        &prepared.read_storage_keys(0).unwrap(),
        reports.to_vec(),
        None,
    )
    .unwrap();
    let cluster = prepared.start().unwrap();
    let api = Api::new(cluster.get_file());
    cluster.wait_until_node_ready("m02-0", TIMEOUT).unwrap();

    let member = &api.file.members[0];
    let urls = Vec::from_iter(member.nodes.iter().map(|node| node.url.as_str())).join(",");
    wait_until("m00 to wait for its service", || {
        let mut command = build_command(&["status", "--url", &urls]);
        let output = command.env("NILHAVEN_TOKEN", &member.api_token).output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        let expected = [
            "has not finished its first sweep",
            "have a provisional level",
        ];
        (expected.iter().all(|line| text.matches(line).count() == 3))
            .then_some(())
            .ok_or(text)
    });
    api.save_report("m00-0", "saved-meanwhile", &["d-21"]);
    let verdict = api.wait_for_responders("m02-0", &devices, 4);
    assert_eq!(verdict["complete"], false, "{verdict}");

    // The service knows the former tokens, except that of d-19.
    let known =
        [(0, 4), (1, 1), (3, 3)].map(|(index, level)| (reports[index].tokens[0].0.to_vec(), level));
    *case_levels.lock().unwrap() = Some(known.into());
    let query_levels = || {
        let verdict = wait_until("a complete verdict", || {
            let verdict = api.query_once("m02-0", &build_query(&devices)).json;
            (verdict["complete"] == true)
                .then(|| verdict.clone())
                .ok_or(verdict)
        });
        [0, 1, 2, 3].map(|index| verdict["identifiers"][index]["score_sum"].as_u64().unwrap())
    };
    assert_eq!(query_levels(), [4, 1, FALLBACK_LEVEL.into(), 3]);

    // It reads the reports again, and forgets the former tokens.
    let known = [(IMEI, 4), ("d-18", 1), ("d-19", 4), ("d-20", 3)].map(|(device, level)| {
        let report = create_version_1_report(device, &[device], |inputs| key.tokenize(inputs));
        (report.tokens[0].0.to_vec(), level)
    });
    *case_levels.lock().unwrap() = Some(known.into());
    wait_until("the level of d-19", || match query_levels() {
        [4, 1, 4, 3] => Ok(()),
        levels => Err(levels),
    });
}

#[test]
fn report_with_several_forms_counts_once_and_keeps_its_form_until_its_retraction() {
    let cluster = TestCluster::start_selected(|_| {}, |name| !name.starts_with("m00"));
    let prepared = cluster.processes.get_prepared();
    let key = prepared.get_combined_key().unwrap();
    // Release 0.5.0 saved these forms for a report of the first.
    let forms = [
        "00008030-001A2B3C4D5E802E",
        "00008030-001a2b3c4d5e802e",
        "00008030001a2b3c4d5e802e",
    ];
    let report = create_version_1_report("udid", &forms, |inputs| key.tokenize(inputs));
    build_initial_state(
        &prepared.get_data_directories(0),
        &prepared.read_storage_keys(0).unwrap(),
        vec![report],
        None,
    )
    .unwrap();
    cluster.restart_nodes(&["m00-0", "m00-1", "m00-2"]);
    let verdict = cluster.wait_for_responders("m01-0", &forms, 6);
    for result in verdict["identifiers"].as_array().unwrap() {
        assert_eq!(result["score_sum"], 1, "{verdict}");
    }
    for form in forms {
        let body = build_report("udid", &[form]).to_string();
        let retry = cluster.send_until_available("m00-1", "POST", "/v1/reports", &body);
        assert_eq!(retry.json["outcome"], "duplicate", "{retry:?}");
    }
    // A scoring service may find the case by the reported form.
    let get_report = |report_id| {
        let path = format!("/v1/reports/{report_id}");
        cluster.send_until_available("m00-1", "GET", &path, "").json
    };
    let saved = get_report("udid");
    let mut amendment = build_report("udid", &[forms[2]]);
    (amendment["revision"], amendment["category"]) = (2.into(), "card_fraud".into());
    let restore = serde_json::json!({"reports": [build_report("restored", &[forms[0]])], "allowance": "import", "restore": true});
    for (method, path, body, report_id, expected) in [
        ("PUT", "/v1/reports/udid", amendment, "udid", 1),
        ("POST", "/v1/reports/batch", restore, "restored", 2),
    ] {
        let response = cluster.send_until_available("m00-1", method, path, &body.to_string());
        assert_eq!(response.status, 200, "{response:?}");
        let report = get_report(report_id);
        for field in ["identifiers", "tokens"] {
            assert_eq!(report[field], saved[field], "{report}");
        }
        let verdict = cluster.wait_for_responders("m01-0", &forms[..1], 6);
        assert_eq!(
            verdict["identifiers"][0]["score_sum"], expected,
            "{verdict}"
        );
    }
    for path in ["/v1/reports/udid", "/v1/reports/restored"] {
        cluster.send_until_available("m00-2", "DELETE", path, "");
    }
    for form in forms {
        cluster.wait_for_flags("m01-0", form, 6, 0);
    }
}
