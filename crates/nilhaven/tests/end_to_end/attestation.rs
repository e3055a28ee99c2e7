//! Restarts while another node of the group is missing.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::harness::{
    TestCluster, build_command, build_query, list_files, run_failing, wait_until,
};

fn start_cluster(aggregator_count: u8) -> TestCluster {
    TestCluster::start_with(|spec| {
        (spec.nodes_per_member, spec.aggregators) = (1, aggregator_count)
    })
}

pub fn kill_nodes(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        cluster.processes.kill_node(name).unwrap();
    }
}

/// Returns the path of `entry` in the directory of node `name`.
pub fn get_path(cluster: &TestCluster, name: &str, entry: &str) -> PathBuf {
    cluster
        .file
        .find_node(name)
        .unwrap()
        .config
        .with_file_name(entry)
}

/// Restarts node `name` without its markers.
pub fn reboot_node(cluster: &TestCluster, name: &str) {
    kill_nodes(cluster, &[name]);
    fs::remove_dir_all(get_path(cluster, name, "run")).unwrap();
    cluster.processes.start_node(name).unwrap();
}

fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_file = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
    list_files(directory).into_iter().map(read_file).collect()
}

/// Keeps the directories, so that only the contents show the restore.
fn restore_files(directory: &Path, backup: &[(PathBuf, Vec<u8>)]) {
    for path in list_files(directory) {
        fs::remove_file(path).unwrap();
    }
    for (path, contents) in backup {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
}

pub fn build_node_command(cluster: &TestCluster, name: &str, arguments: &[&str]) -> Command {
    let mut command = build_command(arguments);
    command.args(["--url", &cluster.file.find_node(name).unwrap().url]);
    command.env("NILHAVEN_TOKEN", cluster.file.get_api_token(name).unwrap());
    command
}

/// Waits until `nilhaven status` prints `expected` for node `name`, and returns the text after it.
#[track_caller]
pub fn wait_for_status(cluster: &TestCluster, name: &str, expected: &str) -> String {
    wait_until(&format!("{expected:?} in the status of {name}"), || {
        let output = build_node_command(cluster, name, &["status"])
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.split_once(expected)
            .map(|(_, rest)| rest.to_owned())
            .ok_or(text)
    })
}

pub fn read_incarnation(cluster: &TestCluster, name: &str) -> String {
    wait_for_status(cluster, name, "nilhaven attest --incarnation ")[..16].to_owned()
}

pub fn build_attest_command(cluster: &TestCluster, name: &str, incarnation: &str) -> Command {
    build_node_command(cluster, name, &["attest", "--incarnation", incarnation])
}

/// Reboots node `name` twice, and attests it. Only the second incarnation is accepted.
fn reboot_and_attest_node(cluster: &TestCluster, name: &str, expected_reason: &str) {
    reboot_node(cluster, name);
    let previous = read_incarnation(cluster, name);
    reboot_node(cluster, name);
    wait_for_status(cluster, name, expected_reason);
    cluster.wait_for_log(name, expected_reason);
    let error = run_failing(&mut build_attest_command(cluster, name, &previous));
    assert!(error.contains("not this node's current one"), "{error}");

    let incarnation = read_incarnation(cluster, name);
    let output = build_attest_command(cluster, name, &incarnation)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Returns a verdict that a second opening of its query ID would change.
fn create_outdated_verdict(cluster: &TestCluster) -> Value {
    let verdict = cluster.wait_for_responders("m00-0", &["mule"], 6);
    cluster.save_report("m02-0", "case-1", &["mule"]);
    verdict
}

fn assert_service_resumes(cluster: &TestCluster, outdated_verdict: &Value) {
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = outdated_verdict["query_id"].clone();
    assert_eq!(
        &cluster.query_until_final("m00-0", &retry).json,
        outdated_verdict
    );
}

#[test]
fn restarted_aggregators_recover_without_a_missing_one() {
    let cluster = start_cluster(5);
    let verdict = create_outdated_verdict(&cluster);
    kill_nodes(&cluster, &["a4", "a0", "a1"]);
    cluster.restart_nodes(&["a0", "a1"]);
    assert_service_resumes(&cluster, &verdict);

    kill_nodes(&cluster, &["a0", "a1", "a2", "a3"]);
    cluster.restart_nodes(&["a1", "a2", "a3"]);
    assert_service_resumes(&cluster, &verdict);
    cluster.restart_nodes(&["a0", "a4"]);
}

#[test]
fn rebooted_aggregator_waits_for_the_attestation_of_its_incarnation() {
    let cluster = start_cluster(3);
    let verdict = create_outdated_verdict(&cluster);
    kill_nodes(&cluster, &["a2"]);
    reboot_and_attest_node(&cluster, "a0", "the acceptor cannot recover without a2:");
    assert_service_resumes(&cluster, &verdict);
}

/// Decides a query on a0 and a2 only, lets `replace_disk` give a0 a disk without it, and starts a0
/// and a1. They must wait for a2, and a0 must print `expected_reason`.
fn assert_disk_is_not_attested(
    cluster: &TestCluster,
    replace_disk: impl FnOnce(),
    expected_reason: &str,
) {
    kill_nodes(cluster, &["a1"]);
    let verdict = create_outdated_verdict(cluster);
    kill_nodes(cluster, &["a0", "a2"]);
    replace_disk();
    cluster.processes.start_node("a1").unwrap();
    // The first start must not leave a marker that attests the second.
    for _ in 0..2 {
        cluster.processes.start_node("a0").unwrap();
        let remedy = wait_for_status(cluster, "a0", "cannot recover without a2:");
        assert!(
            remedy.contains("(not attested: a0)") && remedy.contains(expected_reason),
            "{remedy}"
        );
        kill_nodes(cluster, &["a0"]);
    }
    cluster.restart_nodes(&["a0", "a2"]);
    assert_service_resumes(cluster, &verdict);
}

#[test]
fn restored_aggregator_disk_is_not_attested() {
    let cluster = start_cluster(3);
    let directory = get_path(&cluster, "a0", "data/decisions");
    let backup = read_files(&directory);
    let restore = || restore_files(&directory, &backup);
    assert_disk_is_not_attested(&cluster, restore, "restored or damaged");
}

#[test]
fn marker_is_superseded_once_the_aggregator_has_run_on_another_machine() {
    let cluster = start_cluster(3);
    let return_to_first_machine = move_to_second_machine(&cluster, "a0");
    assert_disk_is_not_attested(&cluster, return_to_first_machine, "nilhaven attest");
}

/// Restarts node `name` with an empty disk and no markers. The result puts the previous ones back.
pub fn move_to_second_machine(cluster: &TestCluster, name: &str) -> impl FnOnce() + use<> {
    let paths = ["data", "run"].map(|entry| get_path(cluster, name, entry));
    kill_nodes(cluster, &[name]);
    for path in &paths {
        fs::rename(path, path.with_extension("first")).unwrap();
    }
    cluster.restart_nodes(&[name]);
    move || {
        for path in paths {
            fs::remove_dir_all(&path).unwrap();
            fs::rename(path.with_extension("first"), path).unwrap();
        }
    }
}

fn assert_report_is_served(cluster: &TestCluster, name: &str) {
    let response = cluster.send_until_available(name, "GET", "/v1/reports/case-1", "");
    assert_eq!(response.status, 200, "{response:?}");
}

#[test]
fn restarted_store_nodes_recover_without_a_missing_one_which_then_rejoins() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.processes.pause_node("m02-0").unwrap();
    for restarted in [&["m02-1"][..], &["m02-1", "m02-2"]] {
        kill_nodes(&cluster, restarted);
        cluster.restart_nodes(restarted);
        assert_report_is_served(&cluster, "m02-1");
        // A node is attested only once it has voted in the new generation.
        assert_report_is_served(&cluster, "m02-2");
    }
    cluster.processes.resume_node("m02-0").unwrap();
    cluster.save_report("m02-0", "case-2", &["mule"]);
    assert_report_is_served(&cluster, "m02-0");
}

#[test]
fn rebooted_store_node_waits_for_the_attestation_of_its_incarnation() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["mule"]);
    kill_nodes(&cluster, &["m02-0"]);
    reboot_and_attest_node(
        &cluster,
        "m02-2",
        "the report store cannot recover without node 0:",
    );
    assert_report_is_served(&cluster, "m02-2");
}

#[test]
fn attest_prints_the_refusal_of_a_node_without_aggregators() {
    let cluster = TestCluster::start();
    kill_nodes(&cluster, &["a0", "a1", "a2"]);
    cluster.kill_member("m02");
    for name in ["m02-0", "m02-1"] {
        fs::remove_dir_all(get_path(&cluster, name, "run")).unwrap();
        cluster.processes.start_node(name).unwrap();
    }
    let incarnation = read_incarnation(&cluster, "m02-0");
    let error = run_failing(&mut build_attest_command(&cluster, "m02-0", &incarnation));
    assert!(error.contains("http.recovery_token"), "{error}");
}

#[test]
fn restored_store_disks_are_not_attested() {
    let cluster = TestCluster::start();
    let restored = ["m02-0", "m02-1"];
    let directories = restored.map(|name| get_path(&cluster, name, "data"));
    cluster.kill_member("m02");
    let backups = directories
        .each_ref()
        .map(|directory| read_files(directory));
    cluster.restart_member("m02");
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.kill_member("m02");
    for (index, name) in restored.iter().enumerate() {
        restore_files(&directories[index], &backups[index]);
        cluster.processes.start_node(name).unwrap();
    }
    let remedy = wait_for_status(&cluster, "m02-0", "(not attested: node 0, node 1)");
    assert!(remedy.contains("restored or damaged"), "{remedy}");
    cluster.restart_nodes(&["m02-2"]);
    assert_report_is_served(&cluster, "m02-0");
}

#[test]
fn resumed_memory_snapshot_exits_without_its_markers_and_then_recovers() {
    let cluster = start_cluster(3);
    cluster.save_report("m01-0", "case-1", &["mule"]);
    for name in ["a0", "m01-0"] {
        let count_markers = || {
            let paths = list_files(&get_path(&cluster, name, "run"));
            paths
                .iter()
                .filter(|path| path.to_string_lossy().contains("/marker-"))
                .count()
        };
        assert!(count_markers() > 0);
        // The node may exit before it responds.
        let _ = cluster.try_send(name, "PUT", "/v1/injection", r#"{"memory_rollback": true}"#);
        cluster.wait_for_log(name, "was resumed from a memory snapshot");
        let exit = wait_until("the node to exit", || {
            cluster.processes.reap_exited_nodes().pop().ok_or("it runs")
        });
        assert_eq!(
            (exit.0.as_str(), exit.1.code(), count_markers()),
            (name, Some(1), 0)
        );
        cluster.restart_nodes(&[name]);
        cluster.wait_for_flags("m00-0", "mule", 6, 1);
    }
}
