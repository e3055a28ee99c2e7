//! A member whose data directories are all empty or old.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::disputes::{open_dispute, wait_for_incoming};
use crate::harness::{
    BackgroundProcess, EXECUTABLE, RECOVERY_TOKEN, TIMEOUT, TestCluster, TestDirectory,
    build_command, build_query, build_report, list_files, wait_until,
};

pub const MEMBER: &str = "m01";
pub const NODES: [&str; 3] = ["m01-0", "m01-1", "m01-2"];
pub const BEHIND: &str = "the report store is behind";

fn list_nodes(cluster: &TestCluster) -> &'static [&'static str] {
    &NODES[..cluster.file.members[1].nodes.len()]
}

/// Moves the data directory of the stopped `node` to the extension `destination`, and the one with
/// the extension `source`, if there is one, in its place.
fn swap_directory(cluster: &TestCluster, node: &str, destination: &str, source: &str) {
    let path = &cluster.file.find_node(node).unwrap().data_dir;
    fs::rename(path, path.with_extension(destination)).unwrap();
    if path.with_extension(source).exists() {
        fs::rename(path.with_extension(source), path).unwrap();
    }
}

/// Copies the member's directories while it runs, as a volume snapshot would.
fn copy_directories(cluster: &TestCluster) {
    for node in list_nodes(cluster) {
        let path = &cluster.file.find_node(node).unwrap().data_dir;
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(path).arg(path.with_extension("old"));
        assert!(copy.status().unwrap().success());
    }
}

/// Restarts the member on its copies, or else on empty directories.
fn replace_directories(cluster: &TestCluster) {
    cluster.kill_member(MEMBER);
    for node in list_nodes(cluster) {
        swap_directory(cluster, node, "real", "old");
        cluster.processes.start_node(node).unwrap();
    }
}

fn return_real_directory(cluster: &TestCluster, node: &str) {
    cluster.processes.stop_node(node).unwrap();
    swap_directory(cluster, node, "replaced", "real");
    cluster.processes.start_node(node).unwrap();
}

/// Waits until the log, `/readyz` and the status of each node name `cause`.
#[track_caller]
pub fn wait_for_cause(cluster: &TestCluster, cause: &str) {
    for node in list_nodes(cluster) {
        cluster.wait_for_log(node, cause);
        wait_until(cause, || {
            let response = cluster.send(node, "GET", "/readyz", "");
            assert_eq!(response.status, 503);
            response.text.contains(cause).then_some(()).ok_or(response)
        });
    }
    let output = run_command(cluster, &["status"]).unwrap_err();
    assert!(output.contains(cause), "{output}");
}

/// Runs a command against the member. Returns its output, as an error if it fails.
pub fn run_command(cluster: &TestCluster, arguments: &[&str]) -> Result<String, String> {
    let token = cluster.file.get_api_token(NODES[0]).unwrap();
    run_command_with_token(cluster, token, arguments)
}

fn run_command_with_token(
    cluster: &TestCluster,
    token: &str,
    arguments: &[&str],
) -> Result<String, String> {
    let mut command = build_command(arguments);
    command.arg("--url");
    command.arg(&cluster.file.find_node(NODES[0]).unwrap().url);
    command.env("NILHAVEN_TOKEN", token);
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() {
        Ok(text)
    } else {
        Err(text)
    }
}

fn get_store_status(cluster: &TestCluster, node: &str) -> Value {
    cluster
        .send_until_available(node, "GET", "/v1/status", "")
        .json["store"]
        .take()
}

/// Asserts that the member's holders answer for it, with its flag on `device`.
#[track_caller]
fn assert_covered_with_flag(cluster: &TestCluster, device: &str) {
    wait_until("a covered verdict with the flag", || {
        let verdict = cluster.query_once("m00-0", &build_query(&[device])).json;
        assert_ne!(verdict["responders"], 6, "{verdict}");
        let is_expected =
            verdict["complete"] == true && verdict["identifiers"][0]["flagged_by"] == 1;
        is_expected.then_some(()).ok_or(verdict)
    });
}

#[test]
fn member_on_empty_disks_stays_covered_and_its_real_directories_win() {
    let cluster = TestCluster::start();
    cluster.wait_for_coverage(NODES[0]);
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    assert_covered_with_flag(&cluster, "mule");
    let report = build_report("case-2", &["other"]).to_string();
    for (method, path, body) in [
        ("POST", "/v1/reports", report.as_str()),
        ("DELETE", "/v1/reports/case-1", ""),
        ("POST", "/v1/compactions", "{}"),
        ("GET", "/v1/reports/case-1", ""),
        ("GET", "/v1/reports", ""),
        ("GET", "/v1/audit", ""),
        ("GET", "/v1/audit?unverified=true", ""),
    ] {
        let response = cluster.send(NODES[1], method, path, body);
        assert!(
            response.status == 503 && response.text.contains(BEHIND),
            "{response:?}"
        );
    }

    for node in NODES {
        return_real_directory(&cluster, node);
        cluster.processes.wait_until_ready(TIMEOUT).unwrap();
        assert_eq!(get_store_status(&cluster, node)["identifier_count"], 1);
    }
    let real_directory = &cluster.file.find_node(NODES[0]).unwrap().data_dir;
    assert!(!real_directory.join("quarantine").exists());
    cluster.save_report(NODES[1], "case-2", &["other"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
}

#[test]
fn member_on_snapshots_of_the_same_term_counts_only_after_it_accepts_the_loss() {
    let cluster = TestCluster::start();
    cluster.wait_for_coverage(NODES[0]);
    cluster.save_report(NODES[0], "case-1", &["kept"]);
    copy_directories(&cluster);
    cluster.save_report(NODES[0], "case-2", &["lost"]);
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    assert_covered_with_flag(&cluster, "lost");

    let output = run_command(&cluster, &["accept-loss"]).unwrap();
    assert!(output.contains("started a new history"), "{output}");
    cluster.wait_for_flags("m00-0", "kept", 6, 1);
    cluster.wait_for_flags("m00-0", "lost", 6, 0);

    // A real directory that returns too late has the only copy of case-2.
    cluster.save_report(NODES[1], "case-3", &["other"]);
    return_real_directory(&cluster, NODES[0]);
    cluster.processes.wait_until_ready(TIMEOUT).unwrap();
    cluster.send_until_available(NODES[0], "DELETE", "/v1/reports/case-3", "");
    run_command(&cluster, &["compact"]).unwrap();
    let store = get_store_status(&cluster, NODES[0]);
    let files = list_files(store["kept_quarantines"][0].as_str().unwrap().as_ref());
    // The key of the record of `case-2`, whose ID is packed.
    let has_report = |path| {
        fs::read(path)
            .unwrap()
            .windows(6)
            .any(|bytes| bytes == b"r\xcd\xfc\x4d\x84\xc0")
    };
    assert!(files.iter().any(has_report));
    let output = run_command(&cluster, &["status"]).unwrap_or_else(|output| output);
    assert!(output.contains("may hold the only copy"), "{output}");
}

#[test]
fn without_aggregators_a_store_is_exported_only_as_unverified() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let node = NODES[0];
    cluster.save_report(node, "case-1", &["kept"]);
    copy_directories(&cluster);
    cluster.save_report(node, "case-2", &["lost"]);
    for name in ["a0", "a1", "a2"] {
        cluster.processes.kill_node(name).unwrap();
    }
    cluster.set_recovery_token(node);
    let run_recovery_command =
        |arguments: &[&str]| run_command_with_token(&cluster, RECOVERY_TOKEN, arguments);
    let restart_node = || {
        cluster.kill_member(MEMBER);
        cluster.processes.start_node(node).unwrap();
        wait_until("the store", || {
            run_recovery_command(&["token", "list"]).map(drop)
        });
    };
    restart_node();
    // The disk is intact, but other machines may have replaced this one.
    assert_eq!(cluster.send(node, "GET", "/v1/reports", "").status, 503);
    let output = run_recovery_command(&["export", "--unverified"]).unwrap();
    assert!(output.contains("case-2"), "{output}");

    replace_directories(&cluster);
    wait_until("the store", || run_recovery_command(&["token", "list"]));
    // After this, the attestation marker is intact again.
    wait_until("a voter", || {
        let store = get_store_status(&cluster, node);
        (store["role"] == "leader").then_some(()).ok_or(store)
    });
    restart_node();
    let search = r#"{"identifier": {"type": "device", "value": "kept"}}"#;
    for (method, path, body) in [
        ("GET", "/v1/reports", ""),
        ("GET", "/v1/reports/case-1", ""),
        ("POST", "/v1/report-searches", search),
    ] {
        let response = cluster.send_with_token(node, RECOVERY_TOKEN, method, path, body);
        assert!(
            response.status == 503 && response.text.contains("--unverified"),
            "{response:?}"
        );
        let path = format!("{path}?unverified=true");
        let response = cluster.send_with_token(node, RECOVERY_TOKEN, method, &path, body);
        assert!(response.text.contains("case-1"), "{response:?}");
        // Any other token may have been revoked since.
        let response = cluster.send(node, method, &path, body);
        assert!(
            response.status == 503 && response.text.contains("http.recovery_token"),
            "{response:?}"
        );
    }
    let output = run_recovery_command(&["export", "--unverified"]).unwrap();
    assert!(
        output.contains("case-1") && !output.contains("case-2"),
        "{output}"
    );
}

#[test]
fn running_node_without_aggregators_revokes_tokens_but_exports_only_to_the_recovery_token() {
    let cluster = TestCluster::start();
    let (node, aggregators) = (NODES[0], ["a0", "a1", "a2"]);
    cluster.save_report(node, "case-1", &["kept"]);
    let token = format!("nh_{}", "5".repeat(48));
    let creation = format!(r#"{{"name": "leaked", "scopes": ["read"], "token": "{token}"}}"#);
    let response = cluster.send_until_available(node, "POST", "/v1/tokens", &creation);
    assert!(response.status < 300, "{response:?}");
    for name in aggregators {
        cluster.processes.kill_node(name).unwrap();
    }
    let wait_for_status = |token: &str, method: &str, path: &str, expected: u16| {
        wait_until("the expected status", || {
            let response = cluster.send_with_token(node, token, method, path, "");
            (response.status == expected).then_some(()).ok_or(response)
        });
    };
    wait_for_status(&token, "GET", "/v1/reports/case-1", 503);

    // The node cannot tell this outage from its replacement by machines that have revoked the token.
    let search = r#"{"identifier": {"type": "device", "value": "kept"}}"#;
    std::thread::scope(|scope| {
        for (method, path, body) in [
            ("GET", "/v1/reports?unverified=true", ""),
            ("GET", "/v1/reports?order=newest&unverified=true", ""),
            ("GET", "/v1/reports/case-1?unverified=true", ""),
            ("GET", "/v1/reports/case-1?restore=true", ""),
            ("POST", "/v1/report-searches?unverified=true", search),
            ("GET", "/v1/audit?unverified=true", ""),
            ("GET", "/v1/token-backup", ""),
            ("GET", "/v1/dispute-backup", ""),
            ("GET", "/v1/statistics-backup", ""),
            ("POST", "/v1/backup-keys", "{}"),
        ] {
            let cluster = &cluster;
            scope.spawn(move || {
                wait_until("a 503 that names http.recovery_token", || {
                    let response = cluster.send(node, method, path, body);
                    assert_eq!(response.status, 503, "{path}: {response:?}");
                    let has_remedy = response.text.contains("http.recovery_token");
                    has_remedy.then_some(()).ok_or(response)
                });
            });
        }
    });
    wait_until("the revocation", || {
        cluster.send(node, "DELETE", "/v1/tokens/leaked", "");
        let response = cluster.send_with_token(node, &token, "GET", "/v1/status", "");
        (response.status == 401).then_some(()).ok_or(response)
    });

    // No recovery token exists by default, so the operator sets one during the outage.
    cluster.set_recovery_token(NODES[1]);
    cluster.processes.kill_node(NODES[1]).unwrap();
    cluster.processes.start_node(NODES[1]).unwrap();
    let entry = cluster.file.find_node(NODES[1]).unwrap();
    let backup = entry.data_dir.with_extension("backup");
    wait_until("the backup", || {
        let mut command = Command::new(EXECUTABLE);
        command.args(["backup", "--unverified", "--json", "--url", &entry.url]);
        let command = command.arg(&backup).env("NILHAVEN_TOKEN", RECOVERY_TOKEN);
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(output)
    });

    for name in aggregators {
        cluster.processes.start_node(name).unwrap();
    }
    let response = cluster.send_until_available(node, "GET", "/v1/reports?unverified=true", "");
    assert!(response.text.contains("case-1"), "{response:?}");
}

#[test]
fn restored_member_counts_only_once_its_restore_has_finished() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let node = NODES[0];
    cluster.wait_for_coverage(node);
    cluster.save_report(node, "case-1", &["mule"]);
    cluster.send_until_available(node, "DELETE", "/v1/reports/case-2", "");
    let backup = (cluster.file.find_node(node).unwrap().data_dir).with_extension("backup");
    run_command(&cluster, &["backup", backup.to_str().unwrap()]).unwrap();
    cluster.save_report(node, "case-3", &["lost"]);
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);

    // The first batch of a restore that is then interrupted.
    let reports = [build_report("case-1", &["mule"])];
    let batch = serde_json::json!({"reports": reports, "allowance": "import", "restore": true});
    let response =
        cluster.send_until_available(node, "POST", "/v1/reports/batch", &batch.to_string());
    assert_eq!(response.status, 200, "{response:?}");
    assert_eq!(get_store_status(&cluster, node)["history"], "behind");
    assert_covered_with_flag(&cluster, "lost");

    let output = run_command(&cluster, &["restore", backup.to_str().unwrap()]).unwrap();
    assert!(output.contains("started a new history"), "{output}");
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    let response = cluster.send(node, "GET", "/v1/reports/case-2", "");
    assert_eq!(response.json["code"], "report_retracted");

    // The holders get the new history, which also survives a restart.
    cluster.save_report(node, "case-4", &["other"]);
    cluster.wait_for_coverage(node);
    cluster.kill_member(MEMBER);
    assert_covered_with_flag(&cluster, "other");
    cluster.wait_for_flags("m00-0", "lost", 5, 0);
    cluster.restart_member(MEMBER);
}

#[test]
fn member_rebuilt_from_files_counts_only_once_it_accepts_the_loss() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let node = NODES[0];
    cluster.wait_for_coverage(node);
    cluster.save_report(node, "case-2", &["second"]);
    replace_directories(&cluster);
    wait_for_cause(&cluster, "nilhaven import --rebuild");

    let path = (cluster.file.find_node(node).unwrap().data_dir).with_extension("csv");
    for row in ["case-1,first", "case-2,second"] {
        assert_covered_with_flag(&cluster, "second");
        let text = format!("report_id,device,category,confirmed_at\n{row},other,2024-01-05\n");
        fs::write(&path, text).unwrap();
        let arguments = ["import", "--rebuild", path.to_str().unwrap()];
        let output = run_command(&cluster, &arguments).unwrap();
        assert!(
            output.contains("1 saved") && output.contains("nilhaven accept-loss"),
            "{output}"
        );
        assert_eq!(get_store_status(&cluster, node)["history"], "behind");
    }
    // Release 0.3.0 saved the second row like the first, because it could not read the address.
    // Only a lookup in the store that is behind shows that. The third row is the remedy.
    for (cells, is_saved) in [
        ("third,", true),
        ("third,/81.2.69.140", false),
        (",/81.2.69.140", true),
    ] {
        let text = format!("device,ip,category,confirmed_at\n{cells},other,2024-01-05\n");
        fs::write(&path, text).unwrap();
        let arguments = [
            "import",
            "--rebuild",
            "--skip-invalid",
            path.to_str().unwrap(),
        ];
        let output = run_command(&cluster, &arguments);
        let is_expected = match &output {
            Ok(text) => is_saved && text.contains("1 identifiers"),
            Err(text) => !is_saved && text.contains("report the address alone"),
        };
        assert!(is_expected, "{cells}: {output:?}");
    }
    run_command(&cluster, &["accept-loss"]).unwrap();
    for device in ["first", "second", "third"] {
        cluster.wait_for_flags("m00-0", device, 6, 1);
    }
}

#[test]
fn member_without_holders_waits_for_the_aggregators_and_is_never_counted() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (2, 1, 2);
    });
    let (node, aggregators) = (NODES[0], ["a0", "a1", "a2"]);
    cluster.save_report(node, "case-1", &["kept"]);
    // A withdrawn member's record may trail its writes by a second.
    std::thread::sleep(Duration::from_secs(1));
    copy_directories(&cluster);
    cluster.save_report(node, "case-2", &["lost"]);
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);

    for name in aggregators.into_iter().chain([node]) {
        cluster.processes.kill_node(name).unwrap();
    }
    cluster.processes.start_node(node).unwrap();
    wait_for_cause(
        &cluster,
        "until a majority of the aggregators in committee 0 has answered",
    );
    cluster.processes.erase_data("a0").unwrap();
    cluster.restart_nodes(&aggregators);
    wait_until("the comparison", || {
        let verdict = cluster.query_once("m00-0", &build_query(&["lost"])).json;
        assert_eq!(verdict["complete"], Value::Null, "{verdict}");
        let store = get_store_status(&cluster, node);
        (store["history"] == "behind").then_some(()).ok_or(store)
    });

    return_real_directory(&cluster, node);
    cluster.wait_for_flags("m00-0", "lost", 2, 1);
}

#[test]
fn restore_on_mismatched_old_disks_fails_without_waiting_for_its_retries() {
    let cluster = TestCluster::start();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    let backup = (cluster.file.find_node(NODES[0]).unwrap().data_dir).with_extension("backup");
    let backup = backup.to_str().unwrap();
    run_command(&cluster, &["backup", backup]).unwrap();
    copy_directories(&cluster);
    cluster.save_report(NODES[0], "case-2", &["lost"]);
    cluster.kill_member(MEMBER);
    for node in NODES {
        swap_directory(&cluster, node, "real", "empty");
        cluster.processes.start_node(node).unwrap();
    }
    wait_for_cause(&cluster, BEHIND);

    // The command goes to a node of the group, and then to the node that the group refuses.
    for node in [NODES[2], NODES[0]] {
        let restart_node = |destination, source| {
            cluster.processes.stop_node(node).unwrap();
            swap_directory(&cluster, node, destination, source);
            cluster.processes.start_node(node).unwrap();
            let url = &cluster.file.find_node(node).unwrap().url;
            wait_until("the node listens", || {
                std::net::TcpStream::connect(url.trim_start_matches("http://"))
            });
        };
        wait_until("every node votes", || {
            let roles = NODES.map(|node| get_store_status(&cluster, node)["role"].take());
            let is_voter = |role| role == "leader" || role == "follower";
            roles
                .iter()
                .all(is_voter)
                .then_some(())
                .ok_or(roles.clone())
        });
        restart_node("new", "old");
        cluster.wait_for_log(node, "data directory differs");
        let started_at = Instant::now();
        let output = run_command(&cluster, &["restore", backup]).unwrap_err();
        assert!(output.contains("data directory differs"), "{output}");
        assert!(started_at.elapsed() < Duration::from_secs(60));
        restart_node("old", "new");
    }
}

/// Follows the steps of docs/operations.md. Nodes 0 and 2 have copies from before a loss, and node 1 one from after it.
#[test]
fn remedy_for_differing_old_copies_keeps_the_reports_of_each() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [backup, merged] = ["backup", "merged"].map(|name| directory.join(name));
    let [backup, merged] = [&backup, &merged].map(|path| path.to_str().unwrap());
    let restart_member = |destination, sources: [&str; 3]| {
        cluster.kill_member(MEMBER);
        for (node, source) in NODES.into_iter().zip(sources) {
            swap_directory(&cluster, node, destination, source);
            cluster.processes.start_node(node).unwrap();
        }
    };
    let restore = |path| {
        wait_until("every node votes in a store that is behind", || {
            let stores = NODES.map(|node| get_store_status(&cluster, node));
            let is_voter = |store: &Value| {
                (store["role"] == "leader" || store["role"] == "follower")
                    && store["generation_id"].is_string()
                    && store["history"] == "behind"
            };
            (stores.iter().all(is_voter).then_some(())).ok_or(stores.clone())
        });
        run_command(&cluster, &["restore", path]).unwrap();
    };
    cluster.save_report(NODES[0], "in-backup", &["mule-1"]);
    run_command(&cluster, &["backup", backup]).unwrap();
    cluster.save_report(NODES[0], "in-first-copy", &["mule-2"]);
    restart_member("first", ["empty"; 3]);
    restore(backup);
    cluster.save_report(NODES[0], "in-second-copy", &["mule-3"]);
    restart_member("second", ["empty"; 3]);
    restore(backup);

    // The group forms without node 1's copy, since the copies' generations would otherwise decide which one differs.
    restart_member("lost", ["first", "empty", "first"]);
    wait_for_cause(&cluster, BEHIND);
    let restart_node = |destination, source| {
        cluster.processes.stop_node(NODES[1]).unwrap();
        swap_directory(&cluster, NODES[1], destination, source);
        cluster.processes.start_node(NODES[1]).unwrap();
    };
    restart_node("fetched", "second");
    cluster.wait_for_log(NODES[1], "move its data directory aside");
    let output = run_command(&cluster, &["restore", backup]).unwrap_err();
    assert!(output.contains("data directory differs"), "{output}");

    restart_node("aside", "empty");
    restore(backup);
    run_command(&cluster, &["backup", merged]).unwrap();
    restart_member("restored", ["empty", "aside", "empty"]);
    restore(merged);
    for report_id in ["in-backup", "in-first-copy", "in-second-copy"] {
        let path = format!("/v1/reports/{report_id}");
        let report = cluster.send_until_available(NODES[0], "GET", &path, "");
        assert_eq!(report.json["state"], "live", "{report:?}");
    }
}

pub fn restore_onto_empty_disks(cluster: &TestCluster) {
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    run_command(cluster, &["backup", &backup]).unwrap();
    replace_directories(cluster);
    wait_for_cause(cluster, BEHIND);
    let output = run_command(cluster, &["restore", &backup]).unwrap();
    assert!(!output.contains("not restored"), "{output}");
}

#[test]
fn suspended_report_counts_again_when_its_dispute_is_upheld_after_a_restore() {
    let cluster = TestCluster::start();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    open_dispute(&cluster, "complaint-1", "mule", 3600);
    let incoming = wait_for_incoming(&cluster, NODES[0], 1);
    let id = incoming[0]["id"].as_str().unwrap();
    run_command(&cluster, &["dispute", "suspend", id]).unwrap();
    run_command(
        &cluster,
        &["dispute", "open", "--id", "own-1", "device:other"],
    )
    .unwrap();
    restore_onto_empty_disks(&cluster);
    assert_eq!(
        wait_for_incoming(&cluster, NODES[1], 1)[0]["decision"],
        "suspend"
    );
    run_command(&cluster, &["dispute", "get", "own-1"]).unwrap();
    let read_report = || {
        cluster
            .send_until_available(NODES[2], "GET", "/v1/reports/case-1", "")
            .json
    };
    assert_eq!(read_report()["state"], "suspended");
    run_command(&cluster, &["dispute", "uphold", id]).unwrap();
    assert_eq!(read_report()["state"], "live");
    assert_eq!(read_report()["expires_at"], Value::Null);
}

#[test]
fn audit_log_survives_a_restore_onto_empty_disks() {
    let cluster = TestCluster::start();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    let has_save = || {
        let log = cluster
            .send_until_available(NODES[0], "GET", "/v1/audit", "")
            .json;
        (log["entries"].as_array().unwrap().iter()).any(|entry| entry["action"] == "save")
    };
    assert!(has_save());
    restore_onto_empty_disks(&cluster);
    assert!(has_save(), "the restore has lost the audit log");
    run_command(&cluster, &["audit", "verify"]).unwrap();
}

#[test]
fn backup_from_before_an_amendment_restores_after_a_rebuild() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let directory = TestDirectory::create();
    let [backup, export] =
        ["backup", "export.jsonl"].map(|name| directory.join(name).display().to_string());
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    run_command(&cluster, &["backup", &backup]).unwrap();
    run_command(
        &cluster,
        &["report", "amend", "case-1", "--add=device:second-mule"],
    )
    .unwrap();
    run_command(&cluster, &["export", &export]).unwrap();
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    run_command(&cluster, &["import", "--rebuild", &export]).unwrap();
    run_command(&cluster, &["accept-loss"]).unwrap();
    run_command(&cluster, &["restore", &backup]).unwrap();
}

#[test]
fn dispute_is_listed_again_if_its_report_returns_after_the_loss_is_accepted() {
    let cluster = TestCluster::start();
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    run_command(&cluster, &["backup", &backup]).unwrap();
    open_dispute(&cluster, "complaint-1", "mule", 3600);
    wait_for_incoming(&cluster, NODES[0], 1);
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    run_command(&cluster, &["accept-loss"]).unwrap();
    // A later dispute is delivered after the first, so that has its receipt before the restore.
    cluster.save_report(NODES[0], "case-2", &["other"]);
    open_dispute(&cluster, "complaint-2", "other", 3600);
    wait_for_incoming(&cluster, NODES[0], 1);
    run_command(&cluster, &["restore", &backup]).unwrap();
    wait_for_incoming(&cluster, NODES[0], 2);
}

#[test]
fn suspension_outlasts_a_rebuild_from_an_export() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let export = directory.join("reports.csv").display().to_string();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    open_dispute(&cluster, "complaint-1", "mule", 3600);
    let incoming = wait_for_incoming(&cluster, NODES[0], 1);
    let id = incoming[0]["id"].as_str().unwrap();
    run_command(&cluster, &["dispute", "suspend", id]).unwrap();
    let output = run_command(&cluster, &["export", &export]).unwrap();
    assert!(output.contains("1 of the reports"), "{output}");
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    run_command(&cluster, &["import", "--rebuild", &export]).unwrap();
    run_command(&cluster, &["accept-loss"]).unwrap();
    let report = cluster.send_until_available(NODES[0], "GET", "/v1/reports/case-1", "");
    assert_eq!(report.status, 200, "{report:?}");
    assert_eq!(
        report.json["state"], "suspended",
        "the rebuild has ended the suspension"
    );
    run_command(&cluster, &["dispute", "uphold", id]).unwrap();
    let report = cluster.send_until_available(NODES[0], "GET", "/v1/reports/case-1", "");
    assert_eq!(report.json["state"], "live");
}

#[test]
fn restore_keeps_a_report_that_reuses_the_id_of_a_lost_one() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    cluster.save_report(NODES[0], "case-1", &["mule"]);
    run_command(
        &cluster,
        &["report", "amend", "case-1", "--add=device:second-mule"],
    )
    .unwrap();
    run_command(&cluster, &["backup", &backup]).unwrap();
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    run_command(&cluster, &["accept-loss"]).unwrap();
    cluster.save_report(NODES[0], "case-1", &["later-mule"]);
    let output = run_command(&cluster, &["restore", &backup]).unwrap_err();
    assert!(
        output.contains("has other content under 1 report"),
        "{output}"
    );
    let report = cluster.send_until_available(NODES[0], "GET", "/v1/reports/case-1", "");
    assert_eq!(report.json["identifiers"][0]["value"], "later-mule");
}

/// Returns a batch with `report`, as a restore of the file `backup_path` sends it.
fn build_partial_batch(backup_path: &str, report: Value) -> String {
    let bytes = fs::read(backup_path).unwrap();
    let header = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap();
    let partial = serde_json::json!({"backup_id": blake3::hash(header).to_string(), "version": 0});
    serde_json::json!({"reports": [report], "restore": true, "partial": partial}).to_string()
}

#[test]
fn verdicts_omit_a_current_member_from_its_first_restored_report_until_the_restore_ends() {
    let cluster = TestCluster::start();
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    cluster.save_report(NODES[0], "case-0", &["earlier-mule"]);
    run_command(&cluster, &["backup", &backup]).unwrap();
    cluster.wait_for_coverage(NODES[0]);
    let restore_part = |report_id: &str, device: &str| {
        let batch = build_partial_batch(&backup, build_report(report_id, &[device]));
        let response = cluster.send_until_available(NODES[1], "POST", "/v1/reports/batch", &batch);
        assert_eq!(response.status, 200, "{response:?}");
    };
    let wait_for_complete_flag = |device: &str| {
        wait_until("a complete verdict with the flag", || {
            let verdict = cluster.query_once("m00-0", &build_query(&[device])).json;
            let is_expected =
                verdict["complete"] == true && verdict["identifiers"][0]["flagged_by"] == 1;
            is_expected.then_some(()).ok_or(verdict)
        })
    };
    restore_part("case-0", "earlier-mule");
    assert_eq!(
        get_store_status(&cluster, NODES[1])["restore_unfinished"],
        false
    );

    for (index, command) in [&["restore", &backup][..], &["accept-loss"]]
        .into_iter()
        .enumerate()
    {
        let device = format!("mule-{index}");
        restore_part(&format!("restored-{index}"), &device);
        // The nodes still take reports from a load balancer.
        cluster.wait_for_nodes(&NODES);
        cluster.save_report(NODES[2], &format!("live-{index}"), &["live-mule"]);
        // Until the withdrawal reaches them, the holders answer with the levels from before the restore.
        wait_until("a verdict that omits the member", || {
            // Without the member's cohort, only queries of the next cohort reach k.
            let verdict = cluster.query_once("m02-0", &build_query(&[&device])).json;
            assert_ne!(verdict["identifiers"][0]["flagged_by"], 1, "{verdict}");
            (verdict["complete"] == false).then_some(()).ok_or(verdict)
        });
        wait_until("the withdrawal", || {
            let status = cluster.send(NODES[1], "GET", "/v1/status", "").text;
            status.contains("withdrawn").then_some(()).ok_or(status)
        });
        assert_eq!(
            get_store_status(&cluster, NODES[1])["restore_unfinished"],
            true
        );
        run_command(&cluster, command).unwrap();
        wait_for_complete_flag(&device);
        cluster.wait_for_coverage(NODES[0]);
    }
}

#[test]
fn restore_without_the_scope_admin_does_not_revive_a_purged_report() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let send_request = |path, body: Value| {
        (cluster.send_until_available(NODES[0], "POST", path, &body.to_string())).json
    };
    let mut report = build_report("case-1", &["mule"]);
    report["expires_at"] = "2026-01-02T00:00:00Z".into();
    send_request("/v1/reports", report);
    wait_until("the purge", || {
        let purge = serde_json::json!({"expired_before": jiff::Timestamp::now()});
        let receipt = send_request("/v1/report-purges", purge);
        (receipt["purged"] == 1).then_some(()).ok_or(receipt)
    });
    let request = serde_json::json!({"name": "feed", "scopes": ["report"]});
    let token = send_request("/v1/tokens", request)["token"].take();
    let directory = TestDirectory::create();
    let path = directory.join("reports.csv").display().to_string();
    let rows = "report_id,type,value,category,confirmed_at\ncase-1,device,mule,other,2026-01-01T00:00:00Z\n";
    fs::write(&path, rows).unwrap();
    let get_report = || cluster.send_until_available(NODES[0], "GET", "/v1/reports/case-1", "");

    let token = token.as_str().unwrap();
    run_command(&cluster, &["import", "--rebuild", &path, "--token", token]).unwrap();
    assert_eq!(get_report().json["code"], "report_retracted");
    run_command(&cluster, &["import", "--rebuild", &path]).unwrap();
    assert_eq!(get_report().json["state"], "live");
}

#[test]
fn restore_does_not_end_the_omission_of_an_interrupted_restore() {
    for is_behind in [false, true] {
        let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
        let directory = TestDirectory::create();
        let [backup, interrupted] =
            ["backup", "interrupted"].map(|name| directory.join(name).display().to_string());
        cluster.save_report(NODES[0], "case-0", &["earlier-mule"]);
        for path in [&backup, &interrupted] {
            run_command(&cluster, &["backup", path]).unwrap();
        }
        if is_behind {
            replace_directories(&cluster);
            wait_for_cause(&cluster, BEHIND);
        }
        let batch = build_partial_batch(&interrupted, build_report("case-1", &["mule"]));
        cluster.send_until_available(NODES[0], "POST", "/v1/reports/batch", &batch);
        let is_unfinished = || get_store_status(&cluster, NODES[0])["restore_unfinished"] == true;
        let output = run_command(&cluster, &["restore", &backup]).unwrap();
        assert!(is_unfinished(), "is_behind {is_behind}: {output}");
        assert!(output.contains("verdicts omit this member"), "{output}");
        assert!(!output.contains("counts again"), "{output}");
        let metrics = cluster.send(NODES[0], "GET", "/metrics", "").text;
        assert!(metrics.contains("nilhaven_replica_restore_unfinished 1"));
        cluster.wait_for_nodes(&NODES[..1]);
        let output = run_command(&cluster, &["status"]).unwrap_err();
        assert!(
            output.contains("because a restore has not finished"),
            "{output}"
        );
        let staged =
            serde_json::json!({"reports": [build_report("case-2", &["staged-mule"])]}).to_string();
        let positions = cluster
            .send_until_available(NODES[0], "POST", "/v1/staged-batches", &staged)
            .json["positions"]
            .take();
        let commit = serde_json::json!({"positions": positions}).to_string();
        wait_until("a commit that ends or names the restore", || {
            let response = cluster.send(NODES[0], "POST", "/v1/staged-batches/commit", &commit);
            let has_ended = response.json["committed"] == true
                || response.text.contains("until the restore has finished");
            has_ended.then_some(()).ok_or(response)
        });
        run_command(&cluster, &["restore", &interrupted]).unwrap();
        assert!(!is_unfinished());
    }
}

#[test]
fn accept_loss_with_a_generation_id_warns_of_an_interrupted_restore() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    cluster.save_report(NODES[0], "case-0", &["earlier-mule"]);
    run_command(&cluster, &["backup", &backup]).unwrap();
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    let batch = build_partial_batch(&backup, build_report("case-1", &["mule"]));
    cluster.send_until_available(NODES[0], "POST", "/v1/reports/batch", &batch);
    let id = get_store_status(&cluster, NODES[0])["generation_id"].take();
    let arguments = ["accept-loss", "--generation-id", id.as_str().unwrap()];
    let output = run_command(&cluster, &arguments).unwrap();
    assert!(output.contains("verdicts omit this member"), "{output}");
    assert!(!output.contains("counts again"), "{output}");
}

#[test]
fn interrupted_restore_warns_of_the_omission() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut command = build_command(&["restore", EXECUTABLE, "--url", &url, "--token", "token"]);
    let mut process = BackgroundProcess::spawn(command.stderr(Stdio::piped()));
    let _connection = listener.accept().unwrap();
    assert_eq!(
        process.stop(Signal::INT).signal(),
        Some(Signal::INT.as_raw())
    );
    let output = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(output.contains("verdicts omit this member"), "{output}");
}

/// See journal/bugs/restore-loses-order-of-saves.md.
#[test]
#[should_panic(expected = "the restore has changed the newest report")]
fn known_issue_restore_loses_the_order_of_the_saves() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let directory = TestDirectory::create();
    let backup = directory.join("backup").display().to_string();
    for report_id in ["case-2", "case-1"] {
        cluster.save_report(NODES[0], report_id, &["mule"]);
    }
    let get_newest_id = || {
        let mut page =
            cluster.send_until_available(NODES[0], "GET", "/v1/reports?order=newest", "");
        page.json["reports"][0]["report_id"].take()
    };
    assert_eq!(get_newest_id(), "case-1");
    run_command(&cluster, &["backup", &backup]).unwrap();
    replace_directories(&cluster);
    wait_for_cause(&cluster, BEHIND);
    run_command(&cluster, &["restore", &backup]).unwrap();
    assert_eq!(
        get_newest_id(),
        "case-1",
        "the restore has changed the newest report"
    );
}
