//! An absent member stays covered when aggregators restart while another one is missing.

use std::fs;

use crate::attestation::{
    build_attest_command, get_path, kill_nodes, read_incarnation, reboot_node, wait_for_status,
};
use crate::harness::{TIMEOUT, TestCluster, build_query, wait_until};

/// Starts a cluster in which m02 has reported `mule` and is stopped.
fn start_with_absent_member(aggregator_count: u8) -> TestCluster {
    let cluster = TestCluster::start_with(|spec| {
        (spec.nodes_per_member, spec.aggregators) = (1, aggregator_count)
    });
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.wait_for_coverage("m02-0");
    cluster.processes.stop_node("m02-0").unwrap();
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
    cluster
}

fn assert_covers_when_ready(cluster: &TestCluster, name: &str) {
    (cluster.processes.wait_until_node_ready(name, TIMEOUT)).unwrap();
    let status = cluster.send(name, "GET", "/v1/status", "").json;
    assert_eq!(status["members"][2]["covered"], true, "{status}");
}

#[test]
fn rolling_restart_keeps_standby_on_while_an_aggregator_is_missing() {
    let cluster = start_with_absent_member(5);
    kill_nodes(&cluster, &["a4"]);
    for name in ["a0", "a1", "a2", "a3"] {
        // Without markers, only the readiness of the previous node keeps a majority recovered.
        reboot_node(&cluster, name);
        assert_covers_when_ready(&cluster, name);
    }
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
}

#[test]
fn restarted_relays_recover_by_their_markers() {
    let cluster = start_with_absent_member(5);
    kill_nodes(&cluster, &["a4", "a0", "a1", "a2", "a3"]);
    cluster.processes.erase_data("a3").unwrap();
    cluster.restart_nodes(&["a0", "a1", "a2", "a3"]);
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
}

#[test]
fn one_attestation_recovers_the_acceptor_and_the_relay() {
    let cluster = start_with_absent_member(3);
    kill_nodes(&cluster, &["a2"]);
    reboot_node(&cluster, "a0");
    wait_for_status(&cluster, "a0", "the acceptor cannot recover without a2:");
    let incarnation = read_incarnation(&cluster, "a0");
    let output = build_attest_command(&cluster, "a0", &incarnation).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    assert_covers_when_ready(&cluster, "a0");
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
}

#[test]
fn relay_with_restored_minimums_is_not_ready_and_covers_nobody() {
    let cluster = start_with_absent_member(3);
    let paths = ["data/minimums-0", "data/minimums-1"].map(|entry| get_path(&cluster, "a0", entry));
    let backup = paths.each_ref().map(|path| fs::read(path).unwrap());
    // The marker follows each sync, so it is ahead of the backup once both files have changed.
    wait_until("a0 to overwrite both files", || {
        let is_changed = |index: usize| fs::read(&paths[index]).unwrap() != backup[index];
        (is_changed(0) && is_changed(1)).then_some(()).ok_or(())
    });
    kill_nodes(&cluster, &["a0", "a2"]);
    for (path, contents) in paths.iter().zip(backup) {
        fs::write(path, contents).unwrap();
    }
    cluster.processes.start_node("a0").unwrap();
    // One start must not leave a marker that attests the next.
    for is_restarted in [false, true] {
        if is_restarted {
            kill_nodes(&cluster, &["a0"]);
            cluster.processes.start_node("a0").unwrap();
        }
        let remedy = wait_for_status(
            &cluster,
            "a0",
            "the standby relay cannot recover without a2:",
        );
        assert!(remedy.contains("restored or damaged"), "{remedy}");
        assert_eq!(cluster.send("a0", "GET", "/readyz", "").status, 503);
    }
    wait_until("a verdict without m02", || {
        let verdict = cluster.query_once("m04-0", &build_query(&["mule"])).json;
        (verdict["complete"] == false).then_some(()).ok_or(verdict)
    });
    cluster.restart_nodes(&["a2"]);
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
}
