//! Publishing of standby tables: covered answers include every acknowledged write.

use std::path::PathBuf;
use std::time::Instant;

use nilhaven_config::MemberConfig;
use serde_json::{Value, json};

use crate::harness::{TestCluster, VISIBILITY_DELAY, build_query, wait_until};

const OWNER: &str = "m02";
const OWNER_NODE: &str = "m02-0";
const OWNER_INDEX: usize = 2;

fn wait_for_uncovered(cluster: &TestCluster, node: &str, expected_reason: &str) {
    wait_until(expected_reason, || {
        let coverage = &cluster.send(node, "GET", "/v1/status", "").json["coverage"];
        (coverage["reason"] == expected_reason)
            .then_some(())
            .ok_or(coverage.clone())
    });
}

/// Returns the first complete verdict on `device` that starts [`VISIBILITY_DELAY`] after `written_at`.
fn query_after_delay(
    cluster: &TestCluster,
    node: &str,
    device: &str,
    written_at: Instant,
) -> Value {
    std::thread::sleep(VISIBILITY_DELAY.saturating_sub(written_at.elapsed()));
    wait_until("a complete verdict", || {
        let verdict = cluster.query_once(node, &build_query(&[device])).json;
        if verdict["complete"] == true {
            Ok(verdict)
        } else {
            Err(verdict)
        }
    })
}

/// Returns the first node of each table holder of the owner, and of each key holder.
fn list_holder_nodes(cluster: &TestCluster) -> [Vec<&str>; 2] {
    let holders = cluster
        .processes
        .get_prepared()
        .manifest
        .manifest()
        .assign_holders()
        .swap_remove(OWNER_INDEX);
    let get_node = |index: usize| cluster.file.members[index].nodes[0].name.as_str();
    [holders.table, holders.key].map(|indices| indices.into_iter().map(get_node).collect())
}

#[test]
fn write_acknowledged_just_before_a_member_is_killed_is_in_verdicts() {
    let cluster = TestCluster::start();
    for (node, expected_flag_count) in [("m02-1", 1), ("m02-2", 0)] {
        cluster.wait_for_coverage(node);
        if expected_flag_count == 1 {
            cluster.save_report(node, "case-1", &["mule"]);
        } else {
            let response = cluster.send_until_available(node, "DELETE", "/v1/reports/case-1", "");
            assert!(response.status < 300, "{response:?}");
        }
        let written_at = Instant::now();
        cluster.kill_member(OWNER);
        let verdict = query_after_delay(&cluster, "m00-0", "mule", written_at);
        assert!(verdict["responders"].as_u64() < Some(6), "{verdict}");
        assert_eq!(verdict["identifiers"][0]["flagged_by"], expected_flag_count);
        cluster.restart_member(OWNER);
    }
}

#[test]
fn dead_member_stays_covered_while_holders_and_aggregators_restart() {
    let cluster = TestCluster::start_with(|spec| (spec.nodes_per_member, spec.committees) = (1, 2));
    cluster.wait_for_coverage(OWNER_NODE);
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let written_at = Instant::now();
    cluster.kill_member(OWNER);
    for node in list_holder_nodes(&cluster).concat() {
        let get_held_owner_count = || {
            let text = cluster.send(node, "GET", "/metrics", "").text;
            let mut values = text
                .lines()
                .filter_map(|line| line.strip_prefix("nilhaven_standby_held_owners "));
            values.next().map(str::to_owned)
        };
        cluster.processes.kill_node(node).unwrap();
        let directory = &cluster.file.find_node(node).unwrap().data_dir;
        std::fs::remove_dir_all(directory.join("standby")).unwrap();
        cluster.restart_nodes(&[node]);
        wait_until(
            "a version of every other member",
            || match get_held_owner_count() {
                Some(count) if count == "5" => Ok(()),
                other => Err(other),
            },
        );
    }
    let aggregators = Vec::from_iter(
        cluster
            .file
            .aggregators
            .iter()
            .map(|entry| entry.node.name.as_str()),
    );
    for node in &aggregators {
        cluster.processes.kill_node(node).unwrap();
    }
    cluster.processes.erase_data("a0").unwrap();
    cluster.restart_nodes(&aggregators);
    let verdict = query_after_delay(&cluster, "m00-0", "mule", written_at);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}

#[test]
fn dead_member_stays_covered_after_a_crash_of_all_its_holders() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    cluster.wait_for_coverage(OWNER_NODE);
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let written_at = Instant::now();
    cluster.kill_member(OWNER);
    query_after_delay(&cluster, "m00-0", "mule", written_at);
    let holders = list_holder_nodes(&cluster).concat();
    for node in &holders {
        cluster.processes.kill_node(node).unwrap();
    }
    let directory = &cluster.file.find_node(holders[0]).unwrap().data_dir;
    for entry in directory.join("standby").read_dir().unwrap() {
        std::fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }
    cluster.restart_nodes(&holders);
    let verdict = query_after_delay(&cluster, "m00-0", "mule", written_at);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}

#[test]
fn stale_holders_and_an_old_aggregator_disk_do_not_cover_a_member() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (10, 1, 2)
    });
    let [table_nodes, key_nodes] = list_holder_nodes(&cluster);
    let (stale_nodes, current_nodes) = table_nodes.split_at(2);
    let querier = key_nodes[0];
    let set_partition = |nodes: &[&str], is_partitioned: bool| {
        let body =
            json!({"partition_inbound": is_partitioned, "partition_outbound": is_partitioned});
        for node in nodes {
            assert!(
                cluster
                    .send(node, "PUT", "/v1/injection", &body.to_string())
                    .status
                    < 300
            );
        }
    };
    let wait_for_table_holders = |expected_count: u8| {
        wait_until("the expected table holder count", || {
            let coverage = cluster.wait_for_coverage(OWNER_NODE);
            (coverage["table_holders"] == expected_count)
                .then_some(())
                .ok_or(coverage)
        })
    };
    wait_for_table_holders(4);
    let directory = &cluster.file.find_node("a0").unwrap().data_dir;
    let backup: [(PathBuf, Vec<u8>); 2] = ["minimums-0", "minimums-1"].map(|name| {
        (
            directory.join(name),
            std::fs::read(directory.join(name)).unwrap(),
        )
    });
    cluster.processes.kill_node("a2").unwrap();
    set_partition(stale_nodes, true);
    // A healed connection delivers its held frames, so the relays must first stop sending any.
    std::thread::sleep(VISIBILITY_DELAY);
    wait_for_table_holders(2);
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let written_at = Instant::now();

    // Of the reachable parties, only a1 knows of the report.
    set_partition(current_nodes, true);
    for node in [OWNER_NODE, "a0", "a1"] {
        cluster.processes.kill_node(node).unwrap();
    }
    for (path, contents) in backup {
        std::fs::write(path, contents).unwrap();
    }
    set_partition(stale_nodes, false);
    cluster.restart_nodes(&["a0", "a1", "a2"]);
    let restarted_at = Instant::now();
    wait_until("a verdict long after the restart", || {
        let verdict = cluster.query_once(querier, &build_query(&["mule"])).json;
        assert_ne!(verdict["complete"], true, "{verdict}");
        let is_done = verdict["complete"] == false && restarted_at.elapsed() > 2 * VISIBILITY_DELAY;
        is_done.then_some(()).ok_or(verdict)
    });

    set_partition(current_nodes, false);
    let verdict = query_after_delay(&cluster, querier, "mule", written_at);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}

#[test]
fn member_that_lost_its_only_disk_is_covered_by_its_new_contents() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // The restart raises the store's term above that of an empty store.
    cluster.kill_member(OWNER);
    cluster.restart_member(OWNER);
    cluster.save_report(OWNER_NODE, "case-1", &["lost"]);
    cluster.wait_for_coverage(OWNER_NODE);
    cluster.kill_member(OWNER);
    cluster.processes.erase_data(OWNER_NODE).unwrap();
    cluster.processes.start_node(OWNER_NODE).unwrap();
    cluster.wait_for_log(OWNER_NODE, "the report store is behind");
    cluster.send_until_available(OWNER_NODE, "POST", "/v1/loss-acceptances", "{}");
    cluster.save_report(OWNER_NODE, "case-2", &["mule"]);
    let written_at = Instant::now();
    std::thread::sleep(VISIBILITY_DELAY);
    cluster.wait_for_coverage(OWNER_NODE);
    cluster.kill_member(OWNER);
    for (device, expected_flag_count) in [("lost", 0), ("mule", 1)] {
        let verdict = query_after_delay(&cluster, "m00-0", device, written_at);
        assert_eq!(verdict["identifiers"][0]["flagged_by"], expected_flag_count);
    }
}

#[test]
fn member_saves_reports_without_table_holders_and_is_covered_when_they_return() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let [table_nodes, _] = list_holder_nodes(&cluster);
    cluster.wait_for_coverage(OWNER_NODE);
    for node in &table_nodes {
        cluster.processes.kill_node(node).unwrap();
    }
    wait_for_uncovered(&cluster, OWNER_NODE, "holders_unreachable");
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let written_at = Instant::now();

    cluster.restart_nodes(&table_nodes);
    cluster.wait_for_coverage(OWNER_NODE);
    cluster.processes.stop_node(OWNER_NODE).unwrap();
    let verdict = query_after_delay(&cluster, "m00-0", "mule", written_at);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}

fn wait_for_metric(cluster: &TestCluster, node: &str, expected_line: &str) {
    wait_until(expected_line, || {
        let metrics = cluster.send(node, "GET", "/metrics", "").text;
        let is_present = metrics.lines().any(|line| line == expected_line);
        is_present.then_some(()).ok_or(metrics)
    });
}

#[test]
fn node_without_memory_for_tables_declines_them_and_its_siblings_hold_them() {
    let cluster = TestCluster::start();
    let [table_nodes, _] = list_holder_nodes(&cluster);
    let short_node = table_nodes[0];
    let path = &cluster.file.find_node(short_node).unwrap().config;
    let mut config = MemberConfig::load(path).unwrap();
    config.standby_memory_mib = Some(0);
    config.save(path).unwrap();
    cluster.processes.stop_node(short_node).unwrap();
    cluster.restart_nodes(&[short_node]);
    cluster.wait_for_log(short_node, "declining these members' standby tables");
    // Three aggregators and two siblings.
    let connections = r#"nilhaven_transport_connections{protocol="nilhaven-standby/5"} 5"#;
    wait_for_metric(&cluster, short_node, connections);

    cluster.wait_for_coverage(OWNER_NODE);
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let written_at = Instant::now();
    cluster.kill_member(OWNER);
    let verdict = query_after_delay(&cluster, short_node, "mule", written_at);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}
