//! Per-member quotas, and the aggregators' audit log.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nilhaven_setup::{ManifestChanges, QuotaChange};
use nilhaven_store::build_initial_state;
use serde_json::{Value, json};

use crate::harness::{
    TestCluster, build_command, build_query, build_report, list_files, wait_until,
};
use crate::retokenization::create_version_1_report;

/// Starts a cluster, and installs manifest version 2, which applies `quotas` to m00 alone.
fn start_with_quotas(quotas: QuotaChange) -> TestCluster {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let changes = ManifestChanges {
        quotas: QuotaChange {
            members: vec!["m00".to_owned()],
            ..quotas
        },
        ..ManifestChanges::default()
    };
    install_changes(&cluster, &changes);
    cluster
}

const MEMBER_NODES: [&str; 3] = ["m00-0", "m00-1", "m00-2"];

/// Installs the next version on every node that has started.
fn install_changes(cluster: &TestCluster, changes: &ManifestChanges) {
    let mut consortium = cluster.processes.get_prepared().consortium.clone();
    let signed = consortium.sign_successor(changes).unwrap();
    let file = signed.to_bytes();
    for node in cluster.file.iter_nodes().filter(|node| node.log.exists()) {
        let response = cluster.send(
            &node.name,
            "PUT",
            "/v1/manifest",
            str::from_utf8(&file).unwrap(),
        );
        assert_eq!(
            response.json["version"],
            signed.manifest().version,
            "{response:?}"
        );
    }
}

/// Stops the aggregators, which flushes their audit logs, and returns the records of each.
fn read_audit_logs(cluster: &TestCluster) -> Vec<Vec<Value>> {
    let read_records = |node: &nilhaven_cluster::NodeInfo| {
        cluster.processes.stop_node(&node.name).unwrap();
        let files = list_files(&node.data_dir.join("audit"));
        let text: String = files
            .iter()
            .map(|path| std::fs::read_to_string(path).unwrap())
            .collect();
        text.lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    };
    cluster
        .file
        .aggregators
        .iter()
        .map(|entry| read_records(&entry.node))
        .collect()
}

/// Adds up `field` in the usage records of `member` and `resource`.
fn sum_usage(logs: &[Vec<Value>], member: &str, resource: &str, field: &str) -> u64 {
    (logs.iter().flatten())
        .filter(|record| record["member"] == member && record["resource"] == resource)
        .map(|record| record[field].as_u64().unwrap())
        .sum()
}

/// Sends one batch of 100 new reports, and returns the HTTP status.
fn send_batch(cluster: &TestCluster, node: &str, allowance: &str) -> u16 {
    let batch_id = uuid::Uuid::now_v7();
    let names = (0..100).map(|index| format!("d-{batch_id}-{index}"));
    let reports: Value = names.map(|name| build_report(&name, &[&name])).collect();
    let body = json!({"reports": reports, "allowance": allowance}).to_string();
    cluster
        .send_until_available(node, "POST", "/v1/reports/batch", &body)
        .status
}

fn exhaust_allowance(cluster: &TestCluster, allowance: &str) {
    wait_until("status 429", || {
        match send_batch(cluster, "m00-0", allowance) {
            429 => Ok(()),
            status => Err(status),
        }
    });
}

#[test]
fn background_queries_exhaust_only_their_own_quota() {
    let cluster = start_with_quotas(QuotaChange {
        queries_per_s: Some(4),
        oprf_per_s: Some(40),
        ..QuotaChange::default()
    });
    let send_background_query = |identifier_count| {
        let names = Vec::from_iter((0..identifier_count).map(|_| uuid::Uuid::now_v7().to_string()));
        let mut query = build_query(&Vec::from_iter(names.iter().map(String::as_str)));
        query["priority"] = "background".into();
        cluster.query_once("m00-0", &query)
    };
    // The first exhausts the quota of queries, and the second that of evaluations.
    for identifier_count in [1, 8] {
        wait_until("status 429", || {
            let statuses = std::thread::scope(|scope| {
                let threads = [(); 8]
                    .map(|()| scope.spawn(|| send_background_query(identifier_count).status));
                threads.map(|thread| thread.join().unwrap())
            });
            statuses.contains(&429).then_some(()).ok_or(statuses)
        });
        let name = format!("payee-{identifier_count}");
        let response = cluster.query_once("m00-0", &build_query(&[&name]));
        assert_eq!(response.status, 200, "{response:?}");
    }
    let logs = read_audit_logs(&cluster);
    let count_refusals = |resource| sum_usage(&logs, "m00", resource, "refused");
    assert!(count_refusals("background_queries") + count_refusals("background_oprf") >= 2);
    assert_eq!((count_refusals("queries"), count_refusals("oprf")), (0, 0));
}

#[test]
fn query_quota_refuses_only_its_member_and_the_audit_log_records_it() {
    let cluster = start_with_quotas(QuotaChange {
        queries_per_s: Some(1),
        ..QuotaChange::default()
    });
    cluster.save_report("m00-0", "case-1", &["mule"]);
    let (query, refusal) = wait_until("status 429", || {
        let query = build_query(&["mule"]);
        match cluster.query_once("m00-0", &query) {
            response if response.status == 429 => Ok((query, response)),
            response => Err(response),
        }
    });
    refusal.assert_problem(429, "quota_exceeded");

    // Other members are not limited, and m00 still answers them.
    for _ in 0..20 {
        assert_eq!(
            cluster.query_once("m03-0", &build_query(&["mule"])).status,
            200
        );
    }
    cluster.wait_for_flags("m03-0", "mule", 6, 1);
    wait_until("the refused query ID to be decided", || {
        let response = cluster.query_once("m00-0", &query);
        (response.json["final"] == true)
            .then_some(())
            .ok_or(response)
    });

    let logs = read_audit_logs(&cluster);
    assert!(sum_usage(&logs, "m00", "queries", "refused") >= 1);
    assert!(sum_usage(&logs, "m00", "queries", "granted") >= 1);
    assert!(sum_usage(&logs, "m03", "queries", "granted") >= 1);
    assert_eq!(sum_usage(&logs, "m03", "queries", "refused"), 0);
    assert_eq!(sum_usage(&logs, "m05", "queries", "granted"), 0);
    for records in &logs {
        let manifests = records
            .iter()
            .filter(|record| record["event"] == "manifest");
        assert_eq!(
            manifests
                .map(|record| &record["version"])
                .collect::<Vec<_>>(),
            [1, 2]
        );
        // No other field exists that could hold an identifier, a query ID or a score.
        let fields = records
            .iter()
            .flat_map(|record| record.as_object().unwrap().keys());
        let expected = "event format granted hash member member_count members_added members_removed \
                        min_responders policy refused resource time version";
        assert_eq!(
            fields.map(String::as_str).collect::<BTreeSet<_>>(),
            expected.split_whitespace().collect()
        );
    }
}

#[test]
fn exhausted_import_allowance_leaves_live_traffic_alone() {
    let cluster = start_with_quotas(QuotaChange {
        import_per_s: Some(1),
        ..QuotaChange::default()
    });
    exhaust_allowance(&cluster, "import");
    assert_eq!(send_batch(&cluster, "m00-0", "live"), 200);
    assert_eq!(send_batch(&cluster, "m01-0", "import"), 200);
    cluster.wait_for_responders("m00-0", &["uncached"], 6);

    let logs = read_audit_logs(&cluster);
    assert!(sum_usage(&logs, "m00", "import", "refused") >= 100);
    assert_eq!(sum_usage(&logs, "m00", "oprf", "refused"), 0);
}

#[test]
fn all_committees_share_an_import_and_only_the_home_spends_the_live_quota() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.committees) = (10, 1, 2);
    });
    for _ in 0..32 {
        assert_eq!(send_batch(&cluster, "m01-0", "import"), 200);
    }
    for _ in 0..32 {
        assert_eq!(send_batch(&cluster, "m01-0", "live"), 200);
    }
    let logs = read_audit_logs(&cluster);
    let count_batches = |logs, resource| sum_usage(logs, "m01", resource, "granted") / 202;
    let (other, home) = logs.split_at(3);
    assert!(count_batches(other, "import") > 0 && count_batches(home, "import") > 0);
    assert!(count_batches(home, "oprf") > 0);
    assert_eq!(count_batches(other, "oprf"), 0);
}

#[test]
fn exhausted_oprf_quota_leaves_imports_and_other_members_alone() {
    let cluster = start_with_quotas(QuotaChange {
        oprf_per_s: Some(1),
        ..QuotaChange::default()
    });
    exhaust_allowance(&cluster, "live");
    wait_until("status 429 for an uncached identifier", || {
        let response = cluster.query_once("m00-0", &build_query(&["uncached"]));
        assert_ne!(response.json["status"], "verdict");
        (response.status == 429).then_some(()).ok_or(response)
    });
    assert_eq!(send_batch(&cluster, "m00-0", "import"), 200);
    cluster.wait_for_responders("m01-0", &["uncached"], 6);
}

/// Declares the import volume of m00 with the command line, and installs the next manifest version.
fn declare_import_volume(cluster: &TestCluster, identifier_count: &str) {
    let directory = cluster
        .processes
        .get_prepared()
        .consortium
        .get_organization_path("m00");
    let output = build_command(&["org", "declare", "--import-identifiers", identifier_count])
        .env("NILHAVEN_ORG", &directory)
        .env("NILHAVEN_EXCHANGE", directory.join("../../exchange"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let changes = ManifestChanges {
        update_enrolments: vec!["m00".to_owned()],
        ..ManifestChanges::default()
    };
    install_changes(cluster, &changes);
}

fn wait_for_import_alert(cluster: &TestCluster, node: &str) {
    wait_until("the import budget's metric to reach 0.75", || {
        let text = cluster.send(node, "GET", "/metrics", "").text;
        let series = text
            .lines()
            .filter(|line| line.contains(r#"budget="import""#));
        let ratios = Vec::from_iter(
            series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()),
        );
        ratios
            .iter()
            .any(|&ratio| ratio >= 0.75)
            .then_some(())
            .ok_or(ratios)
    });
}

#[test]
fn import_budget_alerts_before_it_refuses_and_survives_restarts() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // Each of three servers evaluates 900 elements. A batch has 101, and needs two servers.
    declare_import_volume(&cluster, "450");
    cluster.processes.kill_node("a2").unwrap();
    for _ in 0..7 {
        assert_eq!(send_batch(&cluster, "m00-0", "import"), 200);
    }
    wait_for_import_alert(&cluster, "m00-0");
    wait_for_import_alert(&cluster, "a0");
    exhaust_allowance(&cluster, "import");

    cluster.restart_nodes(&["a2"]);
    for node in ["a0", "a1"] {
        cluster.processes.stop_node(node).unwrap();
        cluster.restart_nodes(&[node]);
    }
    assert_eq!(send_batch(&cluster, "m00-0", "live"), 200);
    assert_eq!(send_batch(&cluster, "m01-0", "import"), 200);
    assert_eq!(send_batch(&cluster, "m00-0", "import"), 429);
    declare_import_volume(&cluster, "1000");
    assert_eq!(send_batch(&cluster, "m00-0", "import"), 200);
}

#[test]
fn import_beyond_the_budget_fails_without_waiting_for_its_retries() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    declare_import_volume(&cluster, "10");
    let node = cluster.file.find_node("m00-0").unwrap();
    let path = node.data_dir.with_extension("jsonl");
    let names = (0..100).map(|index| format!("d-{index}"));
    let lines = names.map(|name| format!("{}\n", build_report(&name, &[&name])));
    std::fs::write(&path, String::from_iter(lines)).unwrap();

    let started_at = Instant::now();
    let output = build_command(&["import", path.to_str().unwrap(), "--url", &node.url])
        .env(
            "NILHAVEN_TOKEN",
            cluster.file.get_api_token("m00-0").unwrap(),
        )
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("org declare --import-identifiers"),
        "{output:?}"
    );
    assert!(started_at.elapsed() < Duration::from_secs(60));
}

#[test]
fn restore_beyond_the_import_budget_is_refused_before_it_spends_any() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let path = (cluster.file.find_node("m00-0").unwrap().data_dir).with_extension("backup");
    let run_command = |command: &str| {
        let url = &cluster.file.find_node("m00-0").unwrap().url;
        build_command(&Vec::from_iter(command.split(' ')))
            .args([path.to_str().unwrap(), "--url", url])
            .env(
                "NILHAVEN_TOKEN",
                cluster.file.get_api_token("m00-0").unwrap(),
            )
            .output()
            .unwrap()
    };
    // Each of three servers evaluates 1,200 elements, and an identifier needs two servers.
    declare_import_volume(&cluster, "600");
    for _ in 0..19 {
        wait_until("a batch of 100 reports", || {
            let status = send_batch(&cluster, "m00-0", "live");
            (status == 200).then_some(()).ok_or(status)
        });
    }
    // Only a plaintext backup lacks the proofs of its tokens.
    for command in ["backup", "restore", "backup --plaintext"] {
        let output = run_command(command);
        assert!(output.status.success(), "{command}: {output:?}");
    }
    let refusal = run_command("restore");
    let message = String::from_utf8_lossy(&refusal.stderr);
    assert!(
        message.contains("at most 1800 more; nothing was restored"),
        "{message}"
    );
    assert_eq!(send_batch(&cluster, "m00-0", "import"), 200);

    declare_import_volume(&cluster, "100000");
    let restore = run_command("restore");
    assert!(restore.status.success(), "{restore:?}");
}

#[test]
fn audit_log_names_a_removed_member_in_its_last_usage() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    assert_eq!(send_batch(&cluster, "m05-0", "import"), 200);
    let changes = ManifestChanges {
        remove_members: vec!["m05".to_owned()],
        ..ManifestChanges::default()
    };
    let mut consortium = cluster.processes.get_prepared().consortium.clone();
    let file = String::from_utf8(consortium.sign_successor(&changes).unwrap().to_bytes()).unwrap();
    for aggregator in &cluster.file.aggregators {
        let response = cluster.send(&aggregator.node.name, "PUT", "/v1/manifest", &file);
        assert_eq!(response.json["version"], 2, "{response:?}");
    }
    let logs = read_audit_logs(&cluster);
    assert_eq!(sum_usage(&logs, "#5", "import", "granted"), 0);
    assert!(sum_usage(&logs, "m05", "import", "granted") >= 200);
}

const UDID_REPORT_COUNT: usize = 200;

fn format_udid(index: usize) -> String {
    format!("00008030-a{index:015x}")
}

fn start_without_m00() -> TestCluster {
    TestCluster::start_selected(|_| {}, |name| !MEMBER_NODES.contains(&name))
}

/// Starts m00 on a store whose UDIDs lack their canonical form.
fn start_with_missing_forms(cluster: &TestCluster) {
    let prepared = cluster.processes.get_prepared();
    let key = prepared.get_combined_key().unwrap();
    let udids = (0..UDID_REPORT_COUNT).map(format_udid);
    let reports =
        udids.map(|udid| create_version_1_report(&udid, &[&udid], |inputs| key.tokenize(inputs)));
    build_initial_state(
        &prepared.get_data_directories(0),
        &prepared.read_storage_keys(0).unwrap(),
        reports.collect(),
        None,
    )
    .unwrap();
    for name in MEMBER_NODES {
        cluster.processes.start_node(name).unwrap();
        cluster.wait_for_log(name, "member node started");
    }
}

fn wait_for_added_forms(cluster: &TestCluster) {
    let udid = format_udid(UDID_REPORT_COUNT - 1).to_uppercase();
    cluster.wait_for_flags("m01-0", &udid, 6, 1);
}

#[test]
fn form_scan_without_an_import_quota_does_not_exhaust_the_query_quota() {
    let cluster = start_without_m00();
    let mut changes = ManifestChanges::default();
    changes.quotas.members.push("m00".to_owned());
    (changes.quotas.oprf_per_s, changes.quotas.import_per_s) = (Some(200), Some(0));
    install_changes(&cluster, &changes);
    start_with_missing_forms(&cluster);
    wait_for_added_forms(&cluster);
    let logs = read_audit_logs(&cluster);
    assert_eq!(sum_usage(&logs, "m00", "oprf", "refused"), 0);
}

#[test]
fn form_scan_beyond_the_import_budget_is_a_fault_until_the_budget_rises() {
    let cluster = start_without_m00();
    declare_import_volume(&cluster, "10");
    start_with_missing_forms(&cluster);
    let wait_for_fault_state = |expected: bool| {
        wait_until("the expected state of migration_stalled", || {
            let statuses =
                MEMBER_NODES.map(|node| cluster.send(node, "GET", "/v1/status", "").text);
            let has_fault = statuses.concat().contains("migration_stalled");
            (has_fault == expected).then_some(()).ok_or(statuses)
        })
    };
    wait_for_fault_state(true);
    declare_import_volume(&cluster, "100000");
    wait_for_added_forms(&cluster);
    wait_for_fault_state(false);
}

#[test]
fn former_leader_ends_its_form_scan_without_recording_completion() {
    let cluster = start_without_m00();
    declare_import_volume(&cluster, "10");
    start_with_missing_forms(&cluster);
    // With the import budget spent, exactly the nodes that scan have this fault.
    let wait_for_scanning_node = |paused_node: Option<&str>| {
        wait_until("migration_stalled on exactly one node", || {
            let nodes = Vec::from_iter(MEMBER_NODES.into_iter().filter(|&node| {
                Some(node) != paused_node
                    && (cluster.send(node, "GET", "/v1/status", "").text)
                        .contains("migration_stalled")
            }));
            match nodes[..] {
                [node] => Ok(node),
                _ => Err(nodes),
            }
        })
    };
    let former_leader = wait_for_scanning_node(None);
    cluster.processes.pause_node(former_leader).unwrap();
    wait_for_scanning_node(Some(former_leader));
    cluster.processes.resume_node(former_leader).unwrap();
    wait_for_scanning_node(None);
    for node in MEMBER_NODES {
        let status = cluster.send(node, "GET", "/v1/status", "").text;
        assert!(
            status.contains("retokenized"),
            "an interrupted scan counts as complete: {status}"
        );
    }

    declare_import_volume(&cluster, "100000");
    wait_for_added_forms(&cluster);
}
