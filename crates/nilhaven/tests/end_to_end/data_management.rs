//! A member finds, erases and protects its own reports.

use std::process::Command;

use serde_json::{Value, json};

use crate::disk_scan::{Traces, find_card_traces};
use crate::harness::{
    RECOVERY_TOKEN, TIMEOUT, TestCluster, TestDirectory, build_command, build_query, build_report,
    list_files, run_failing, wait_until,
};

const NODES: [&str; 3] = ["m00-0", "m00-1", "m00-2"];

fn build_member_command(cluster: &TestCluster, token: &str, arguments: &str) -> Command {
    let urls = NODES.map(|node| cluster.file.find_node(node).unwrap().url.as_str());
    let mut command = build_command(&arguments.split(' ').collect::<Vec<_>>());
    command
        .env("NILHAVEN_URL", urls.join(","))
        .env("NILHAVEN_TOKEN", token);
    command
}

#[track_caller]
fn run_command(cluster: &TestCluster, token: &str, arguments: &str) -> String {
    let output = build_member_command(cluster, token, arguments)
        .output()
        .unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    String::from_utf8(output.stdout)
        .unwrap()
        .trim_end()
        .to_owned()
}

/// Returns whether the data directory or the log of `node` contains `text`.
fn is_on_disk(cluster: &TestCluster, node: &str, text: &str) -> bool {
    let node = cluster.file.find_node(node).unwrap();
    list_files(&node.data_dir)
        .iter()
        .chain([&node.log])
        .any(|path| {
            // The running node may have deleted the file.
            let bytes = std::fs::read(path).unwrap_or_default();
            memchr::memmem::find(&bytes, text.as_bytes()).is_some()
        })
}

#[test]
fn a_card_is_found_retracted_and_removed_from_every_file() {
    const RETRACTED: &str = "4539148803436467";
    const EXPIRED: &str = "5425233430109903";
    const KEPT: &str = "4263982640269299";
    let cluster = TestCluster::start();
    let token = &cluster.file.members[0].api_token;
    let run = |arguments: &str| run_command(&cluster, token, arguments);
    let save = format!("report --id case-1 --category card_fraud card:{RETRACTED}");
    run(&save);
    run(&format!(
        "report --id case-2 --category card_fraud card:{KEPT} --expires-at 2999-01-01"
    ));
    run(&format!(
        "report --id case-3 --category other card:{EXPIRED} --confirmed-at 2020-01-01 --expires-at 2021-01-01"
    ));
    let search = "report search card:4539-1488-0343-6467";
    assert!(run(search).starts_with("case-1\tlive\tcard_fraud\t"));

    run("report retract case-1");
    assert_eq!(
        run("report purge --expired-before 2020-06-01"),
        "purged 0 expired reports"
    );
    assert_eq!(
        run("report purge --expired-before now"),
        "purged 1 expired reports"
    );
    assert_eq!(run(search), "");
    let stderr = run_failing(&mut build_member_command(&cluster, token, &save));
    assert!(stderr.contains("\"case-1\" is retracted"), "{stderr}");
    let export = cluster.send_until_available("m00-1", "GET", "/v1/reports", "");
    assert_eq!(export.json["retracted_ids"], json!(["case-1", "case-3"]));
    let cards = [RETRACTED, EXPIRED, KEPT];
    assert_eq!(
        cards.map(|card| export.text.contains(card)),
        [false, false, true]
    );

    let scan_nodes = |expected: [Traces; 3]| {
        for node in NODES {
            cluster.processes.stop_node(node).unwrap();
            assert_eq!(
                find_card_traces(cluster.file.find_node(node).unwrap(), cards),
                expected,
                "{node}"
            );
            cluster.processes.start_node(node).unwrap();
            cluster.processes.wait_until_ready(TIMEOUT).unwrap();
        }
    };
    scan_nodes([Traces::STORED; 3]);
    // The scan decrypts only live rows. Any other can be read only with the ID of an earlier key.
    let read_key_ids = || {
        let directories = NODES.map(|node| &cluster.file.find_node(node).unwrap().data_dir);
        let paths = directories.into_iter().flat_map(|path| list_files(path));
        let paths = paths.filter(|path| path.ends_with("KEY-ID"));
        Vec::from_iter(paths.map(|path| std::fs::read(path).unwrap()))
    };
    let earlier_key_ids = read_key_ids();
    assert_eq!(
        run("compact"),
        "the compaction is verified on 3 of the member's 3 nodes"
    );
    let key_ids = read_key_ids();
    assert_eq!([earlier_key_ids.len(), key_ids.len()], [2 * NODES.len(); 2]);
    assert!(key_ids.iter().all(|id| !earlier_key_ids.contains(id)));
    scan_nodes([Traces::NONE, Traces::NONE, Traces::STORED]);
    assert_eq!(
        cluster
            .send_until_available("m00-2", "POST", "/v1/compactions", "{}")
            .status,
        202
    );
}

#[test]
fn a_search_pages_through_the_members_own_reports_without_aggregators() {
    let cluster = TestCluster::start();
    for report_id in ["b", "d", "a", "c"] {
        cluster.save_report(
            "m00-0",
            report_id,
            &["shared", &format!("device-{report_id}")],
        );
    }
    cluster.save_report("m01-0", "foreign", &["shared"]);
    for aggregator in ["a0", "a1", "a2"] {
        cluster.processes.kill_node(aggregator).unwrap();
    }
    let search = |body: Value| {
        cluster.send_until_available("m00-2", "POST", "/v1/report-searches", &body.to_string())
    };
    let identifier = json!({"type": "device", "value": "shared"});
    for (after, report_ids, next_after) in
        [(None, ["a", "b"], Some("b")), (Some("b"), ["c", "d"], None)]
    {
        let page = search(json!({"identifier": identifier, "after": after, "limit": 2})).json;
        let reports = page["reports"].as_array().unwrap();
        assert!(
            reports
                .iter()
                .map(|report| &report["report_id"])
                .eq(report_ids),
            "{page}"
        );
        assert_eq!(page["next_after"].as_str(), next_after);
    }
    let invalid = search(json!({"identifier": {"type": "iban", "value": "GB00"}}));
    invalid.assert_problem(422, "invalid_identifier");
    assert_eq!(invalid.json["field"], "identifier.value");
    search(json!({"identifier": identifier, "limit": 0})).assert_problem(422, "invalid_request");
}

#[test]
fn tokens_have_scopes_and_stay_revoked_on_a_rebuilt_node() {
    let cluster = TestCluster::start();
    let config = &cluster.file.members[0].api_token;
    let [payments, analysts, auditors, feed, operator] = [
        "payments --scope query",
        "analysts --scope report",
        "auditors --scope read",
        "feed --scope submit",
        "operator --scope admin",
    ]
    .map(|arguments| run_command(&cluster, config, &format!("token create {arguments}")));
    let get_status = |node: &str, token: &str, method: &str, path: &str, body: &str| {
        wait_until("a status other than 503", || {
            let response = cluster.send_with_token(node, token, method, path, body);
            (response.status != 503)
                .then_some(response.status)
                .ok_or(response)
        })
    };
    let query = build_query(&["d-1"]).to_string();
    let report = build_report("case-1", &["d-1"]).to_string();
    let search = r#"{"identifier": {"type": "device", "value": "d-1"}}"#;
    for (method, path, body, expected) in [
        ("GET", "/v1/status", "", [200; 4]),
        ("POST", "/v1/verdicts", &query, [200, 403, 403, 403]),
        ("POST", "/v1/reports", &report, [403, 201, 403, 200]),
        ("POST", "/v1/reports/batch", "{}", [403, 422, 403, 422]),
        ("POST", "/v1/report-searches", search, [403, 200, 200, 403]),
        ("GET", "/v1/reports/case-1", "", [403, 200, 200, 403]),
        ("DELETE", "/v1/reports/case-1", "", [403, 200, 403, 403]),
        ("GET", "/v1/reports", "", [403; 4]),
        ("POST", "/v1/retraction-restores", "{}", [403; 4]),
        ("POST", "/v1/report-purges", "{}", [403; 4]),
        ("POST", "/v1/compactions", "{}", [403; 4]),
        ("GET", "/v1/tokens", "", [403; 4]),
        ("POST", "/v1/tokens", "{}", [403; 4]),
        ("DELETE", "/v1/tokens/config", "", [403; 4]),
        ("PUT", "/v1/manifest", "{}", [403; 4]),
        ("PUT", "/v1/injection", "{}", [403; 4]),
    ] {
        let statuses = [&payments, &analysts, &auditors, &feed]
            .map(|token| get_status("m00-1", token, method, path, body));
        assert_eq!(statuses, expected, "{method} {path}");
    }
    assert_eq!(get_status("m01-0", &operator, "GET", "/v1/status", ""), 401);
    assert_eq!(
        get_status("m00-1", &operator, "GET", "/v1/reports", ""),
        200
    );
    cluster.wait_for_log(
        "m00-1",
        "retraction requested caller=analysts report_id=\"case-1\"",
    );
    cluster.wait_for_log("m00-1", "reports exported caller=operator");

    for name in ["config", "payments"] {
        run_command(&cluster, &operator, &format!("token revoke {name}"));
    }
    let stderr = run_failing(&mut build_member_command(
        &cluster,
        &operator,
        "token revoke operator",
    ));
    assert!(
        stderr.contains("the last token with the scope admin"),
        "{stderr}"
    );
    assert!(
        is_on_disk(&cluster, "m00-1", "operator")
            && !is_on_disk(&cluster, "m00-1", &operator[3..19])
    );

    cluster.set_recovery_token("m00-2");
    cluster.processes.kill_node("m00-2").unwrap();
    cluster.processes.erase_data("m00-2").unwrap();
    cluster.restart_nodes(&["m00-2"]);
    let statuses = [config, &payments, &operator, RECOVERY_TOKEN]
        .map(|token| get_status("m00-2", token, "POST", "/v1/verdicts", &query));
    assert_eq!(statuses, [401, 401, 200, 200]);
}

#[test]
fn tokens_and_revocations_survive_empty_data_directories_and_a_restore() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let config = &cluster.file.members[0].api_token;
    let [leaked, leaked_later, payments, operator] =
        ["leaked", "leaked-later", "payments", "operator"].map(|name| {
            run_command(
                &cluster,
                config,
                &format!("token create {name} --scope admin"),
            )
        });
    let run = |token: &str, arguments: &str| run_command(&cluster, token, arguments);
    run(&operator, "token revoke config");
    run(&operator, "token revoke leaked");
    let backup = directory.join("backup");
    run(&operator, &format!("backup {}", backup.display()));
    run(&operator, "token revoke leaked-later");
    let restore = format!("restore {}", backup.display());
    let assert_statuses = |tokens: &[&String], expected: u16| {
        for (node, token) in NODES
            .iter()
            .flat_map(|node| tokens.iter().map(move |token| (node, token)))
        {
            let status = wait_until("a status other than 503", || {
                let response = cluster.send_with_token(node, token, "GET", "/v1/tokens", "");
                (response.status != 503)
                    .then_some(response.status)
                    .ok_or(response)
            });
            assert_eq!(status, expected, "{node}");
        }
    };
    let restart_with_empty_data = |erases_token_files: bool| {
        cluster.kill_member("m00");
        for node in NODES {
            cluster.processes.erase_data(node).unwrap();
            if erases_token_files {
                cluster.erase_token_file(node);
            }
            cluster.processes.start_node(node).unwrap();
        }
        for node in NODES {
            let address = cluster
                .file
                .find_node(node)
                .unwrap()
                .url
                .replace("http://", "");
            wait_until("the node listens", || {
                std::net::TcpStream::connect(&address)
            });
        }
    };

    for node in NODES {
        cluster.wait_for_token_file(node, "operator");
    }
    restart_with_empty_data(false);
    assert_statuses(&[config, &leaked, &leaked_later], 401);
    assert_statuses(&[&payments, &operator], 200);
    let output = run(&operator, &restore);
    assert!(
        output.ends_with("revoked or replaced: leaked-later"),
        "{output}"
    );
    assert_statuses(&[config, &leaked, &leaked_later], 401);

    // On new machines, the backup is the only copy.
    run(&operator, &format!("backup {}", backup.display()));
    for node in NODES {
        cluster.set_recovery_token(node);
    }
    restart_with_empty_data(true);
    for node in NODES {
        wait_until("the refusal of a token that may be lost", || {
            let response = cluster.send_with_token(node, &operator, "GET", "/v1/tokens", "");
            assert_eq!(response.status, 503);
            let is_unknown = response.text.contains("the token is unknown");
            is_unknown.then_some(()).ok_or(response)
        });
    }
    let output = run(RECOVERY_TOKEN, &restore);
    assert!(
        output.ends_with("active API tokens: operator, payments"),
        "{output}"
    );
    assert_statuses(&[&payments, &operator], 200);
    for node in NODES {
        wait_until("config is revoked", || {
            let response = cluster.send_with_token(node, config, "GET", "/v1/tokens", "");
            (response.status == 401).then_some(()).ok_or(response)
        });
    }
    assert_statuses(&[&leaked, &leaked_later], 401);

    let other_member = &cluster.file.members[1];
    let mut command = build_command(&["restore", "--url", &other_member.nodes[0].url]);
    let output = command
        .arg(&backup)
        .arg("--keys")
        .arg((cluster.processes.get_prepared().consortium).get_organization_path("m00"))
        .env("NILHAVEN_TOKEN", &other_member.api_token)
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("API tokens: not restored"), "{output:?}");
    let tokens = cluster
        .send_until_available("m01-0", "GET", "/v1/tokens", "")
        .json;
    assert_eq!(tokens["tokens"].as_array().unwrap().len(), 1, "{tokens}");
}

#[test]
fn restored_retractions_are_validated_and_block_later_saves() {
    let cluster = TestCluster::start();
    let send =
        |path, body: Value| cluster.send_until_available("m00-0", "POST", path, &body.to_string());
    let restore =
        |report_ids: &[String]| send("/v1/retraction-restores", json!({"report_ids": report_ids}));
    let save = |report_id: &str| send("/v1/reports", build_report(report_id, &["d-1"])).json;
    // 1,000 of these IDs need two log entries.
    let report_ids = Vec::from_iter((0..1001).map(|number| format!("{number:0200}")));
    for invalid_ids in [&[][..], &report_ids, &["kept".into(), String::new()]] {
        assert_eq!(restore(invalid_ids).status, 422);
    }
    for _ in 0..2 {
        assert_eq!(restore(&report_ids[..1000]).json["retracted"], 1000);
    }
    for (report_id, expected) in [
        (&*report_ids[0], "retracted"),
        (&report_ids[999], "retracted"),
        (&report_ids[1000], "created"),
        ("kept", "created"),
    ] {
        assert_eq!(save(report_id)["outcome"], expected);
    }
}
