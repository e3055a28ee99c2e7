//! `nilhaven backup --follow`.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::disputes::{open_dispute, wait_for_incoming};
use crate::harness::{
    BackgroundProcess, TestCluster, TestDirectory, build_command, build_report, wait_until,
};
use crate::lost_disks::{BEHIND, MEMBER, NODES, run_command, wait_for_cause};

fn start_follower(cluster: &TestCluster, directory: &str) -> BackgroundProcess {
    let mut command =
        build_command(&["backup", directory, "--follow", "--member", MEMBER, "--dir"]);
    command.arg(&cluster.processes.get_prepared().spec.directory);
    BackgroundProcess::spawn(command.stderr(Stdio::null()))
}

/// Returns the position in the header of the last file.
fn read_last_position(directory: &str) -> Option<String> {
    let read_file =
        |number| fs::read(Path::new(directory).join(format!("{number:08}.backup"))).ok();
    let bytes = (1..).map_while(read_file).last()?;
    let header: Value = serde_json::from_slice(bytes.split(|&byte| byte == b'\n').next()?).unwrap();
    Some(header["position"].as_str()?.to_owned())
}

/// Saves a report, and waits until the directory has it and so every earlier change.
fn save_and_wait(cluster: &TestCluster, directory: &str, report_id: &str) {
    cluster.save_report(NODES[1], report_id, &[report_id]);
    wait_until("a file with the report", || {
        let position = read_last_position(directory).ok_or("no file")?;
        let path = format!("/v1/report-changes?backup_version=4&after={position}");
        let changes = cluster.send_until_available(NODES[1], "GET", &path, "");
        let is_current =
            changes.json["contiguous"] == true && changes.json["page"]["reports"] == json!([]);
        is_current.then_some(()).ok_or(changes.text)
    });
}

#[test]
fn directory_restores_every_change_across_restarts_and_a_purged_log() {
    let (cluster, root) = (TestCluster::start(), TestDirectory::create());
    let directory = &root.join("backups").display().to_string();
    let run = |line: &str| run_command(&cluster, &Vec::from_iter(line.split(' ')));
    for report_id in ["amended", "retracted", "suspended", "retracted-offline"] {
        cluster.save_report(NODES[0], report_id, &[report_id]);
    }
    let follower = start_follower(&cluster, directory);
    save_and_wait(&cluster, directory, "first");
    let error = run(&format!("backup {directory} --follow")).unwrap_err();
    assert!(error.contains("cannot lock"), "{error}");

    drop(follower);
    run("report retract retracted-offline").unwrap();
    let mut compaction = build_command(&["compact", "--member", MEMBER, "--dir"]);
    assert!(
        compaction
            .arg(&cluster.processes.get_prepared().spec.directory)
            .output()
            .unwrap()
            .status
            .success()
    );
    let follower = start_follower(&cluster, directory);
    save_and_wait(&cluster, directory, "second");

    cluster.kill_member(MEMBER);
    cluster.restart_member(MEMBER);
    let mut amendment = build_report("amended", &["other"]);
    amendment["revision"] = json!(2);
    cluster.send_until_available(
        NODES[0],
        "PUT",
        "/v1/reports/amended",
        &amendment.to_string(),
    );
    run("report retract retracted").unwrap();
    let token = run("token create operator --scope=admin").unwrap();
    let token = token.lines().next().unwrap();
    open_dispute(&cluster, "complaint-1", "suspended", 3600);
    let incoming = wait_for_incoming(&cluster, NODES[0], 1);
    run(&format!(
        "dispute suspend {}",
        incoming[0]["id"].as_str().unwrap()
    ))
    .unwrap();
    let outcome = json!({"outcomes": [{
        "query_id": nilhaven_client::create_query_id(), "verdict": "suspicious", "outcome": "fraud",
    }]});
    cluster.send_until_available(NODES[0], "POST", "/v1/outcomes", &outcome.to_string());
    save_and_wait(&cluster, directory, "third");
    drop(follower);
    cluster.save_report(NODES[0], "offline", &["offline"]);
    let follower = start_follower(&cluster, directory);
    save_and_wait(&cluster, directory, "fourth");
    drop(follower);

    let export_reports = || {
        cluster
            .send_until_available(NODES[0], "GET", "/v1/reports", "")
            .json
    };
    let expected = export_reports();
    assert_eq!(expected["reports"].as_array().unwrap().len(), 7);
    cluster.kill_member(MEMBER);
    for node in NODES {
        cluster.processes.erase_data(node).unwrap();
        cluster.erase_token_file(node);
        cluster.processes.start_node(node).unwrap();
    }
    wait_for_cause(&cluster, BEHIND);
    let (second_file, moved_file) = (root.join("backups/00000002.backup"), root.join("moved"));
    fs::rename(&second_file, &moved_file).unwrap();
    let error = run(&format!("restore {directory}")).unwrap_err();
    assert!(error.contains("00000002.backup is missing"), "{error}");
    fs::rename(&moved_file, &second_file).unwrap();
    run(&format!("restore {directory}")).unwrap();
    assert_eq!(export_reports(), expected);
    let statistics = cluster.send_until_available(NODES[0], "GET", "/v1/statistics", "");
    assert_eq!(statistics.json["confirmed_hits"]["count"], 1);
    assert!(
        run("audit list")
            .unwrap()
            .contains("save fourth restored_from=")
    );
    assert_eq!(
        wait_for_incoming(&cluster, NODES[0], 1)[0]["decision"],
        "suspend"
    );
    assert_eq!(
        cluster
            .send_with_token(NODES[0], token, "GET", "/v1/status", "")
            .status,
        200
    );

    // The restored member has another log.
    let _follower = start_follower(&cluster, directory);
    save_and_wait(&cluster, directory, "fifth");
}

#[test]
fn restore_repeats_a_lost_purge_only_on_reports_that_were_not_renewed() {
    let (cluster, root) = (TestCluster::start(), TestDirectory::create());
    let [directory, nightly, purged] =
        ["backups", "nightly", "purged"].map(|name| root.join(name).display().to_string());
    let run = |arguments: &[&str]| run_command(&cluster, arguments).unwrap();
    let lose_disks = || {
        cluster.kill_member(MEMBER);
        for node in NODES {
            cluster.processes.erase_data(node).unwrap();
            cluster.processes.start_node(node).unwrap();
        }
        wait_for_cause(&cluster, BEHIND);
    };
    for report_id in ["renewed", "expired"] {
        let mut report = build_report(report_id, &[report_id]);
        report["expires_at"] = json!("2025-02-01T00:00:00Z");
        cluster.send_until_available(NODES[0], "POST", "/v1/reports", &report.to_string());
    }
    run(&["backup", &nightly]);
    let follower = start_follower(&cluster, &directory);
    save_and_wait(&cluster, &directory, "first");
    run(&["report", "purge", "--expired-before", "now"]);
    save_and_wait(&cluster, &directory, "second");
    run(&["backup", &purged]);
    lose_disks();
    run(&["restore", &nightly]);
    let mut amendment = build_report("renewed", &["renewed"]);
    amendment["revision"] = json!(2);
    let path = "/v1/reports/renewed";
    cluster.send_until_available(NODES[0], "PUT", path, &amendment.to_string());
    save_and_wait(&cluster, &directory, "third");
    drop(follower);

    let restore_and_check = || {
        run(&["restore", &directory]);
        let export = cluster.send_until_available(NODES[0], "GET", "/v1/reports", "");
        assert_eq!(export.json["retracted_ids"], json!(["expired"]));
        let report = cluster.send_until_available(NODES[0], "GET", path, "");
        assert_eq!(report.json["state"], "live");
    };
    // Only the member knows of the renewal here.
    run(&["restore", &purged]);
    restore_and_check();
    // The file's purge is no data that the member lacks.
    run(&["backup", &purged]);
    lose_disks();
    restore_and_check();
}

#[test]
fn follower_of_an_earlier_release_gets_an_error_that_it_does_not_retry() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (2, 1, 2);
    });
    let response = cluster.send_until_available("m01-0", "GET", "/v1/report-changes?after=", "");
    assert_eq!(response.json["field"], "backup_version", "{response:?}");
    assert!((400..500).contains(&response.status), "{response:?}");
}
