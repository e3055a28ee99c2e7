//! Rotation of the key shares and replacement of an aggregator organization, under query load.

use std::fs;
use std::time::{Duration, Instant};

use super::load::{DEVICE, report_at_every_member, run_under_load};
use super::rotation::renew_node;
use super::{Operators, list_nodes};
use crate::harness::{TestCluster, build_query, wait_until};

/// Reported under the first key shares, and queried only at nodes that have no cached token.
const UNCACHED_DEVICE: &str = "reported-under-roster-0";

fn refresh_shares(
    cluster: &TestCluster,
    operators: &Operators,
    participants: &[&str],
    options: &str,
) {
    operators.run_at_each(participants, &format!("refresh round1 {options}"));
    operators.run_at_each(participants, "refresh round2");
    operators.run_at_each(participants, "refresh finish");
    for name in participants {
        renew_node(cluster, operators, name, name);
    }
}

/// Reports and queries new devices until after the gateways have switched rosters.
fn check_new_tokens(cluster: &TestCluster) {
    let start = Instant::now();
    for index in (0..).take_while(|_| start.elapsed() < Duration::from_secs(5)) {
        let device = format!("device-{index}");
        cluster.save_report("m01-0", &device, &[&device]);
        cluster.wait_for_flags("m04-0", &device, 6, 1);
    }
}

fn assert_no_server_was_excluded(cluster: &TestCluster) {
    for node in cluster.file.members.iter().flat_map(|member| &member.nodes) {
        let status = cluster.send(&node.name, "GET", "/v1/status", "").json;
        let links = status["aggregators"].as_array().unwrap();
        assert!(
            links.iter().all(|link| link["key_share_verified"] != false),
            "{status}"
        );
    }
}

#[test]
fn key_shares_rotate_under_load_without_a_restart() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    cluster.save_report("m01-0", "case-2", &[UNCACHED_DEVICE]);
    report_at_every_member(&cluster);
    let key_directory = cluster
        .file
        .find_node("a0")
        .unwrap()
        .config
        .with_file_name("keys");
    let old_share = fs::read(key_directory.join("key-share.json")).unwrap();

    let bodies = run_under_load(&cluster, || {
        refresh_shares(&cluster, &operators, &["a0", "a1", "a2"], "");
        operators.change_manifest(&cluster, "--refresh-shares", &[], &list_nodes(&cluster));
        check_new_tokens(&cluster);
    });
    assert!(bodies.iter().all(|body| body["status"] == "verdict"));
    assert_no_server_was_excluded(&cluster);
    for entry in fs::read_dir(key_directory).unwrap() {
        assert!(fs::read(entry.unwrap().path()).unwrap() != old_share);
    }

    // Every quorum now includes a0, which has read its new share from its disk.
    cluster.processes.kill_node("a0").unwrap();
    cluster.restart_nodes(&["a0"]);
    cluster.processes.kill_node("a1").unwrap();
    cluster.wait_for_flags("m02-1", UNCACHED_DEVICE, 6, 1);
}

#[test]
fn running_aggregator_is_replaced_under_load_and_tokens_and_retries_are_unchanged() {
    let cluster = TestCluster::start_with(|spec| spec.aggregators = 5);
    let operators = Operators::for_cluster(&cluster);
    cluster.save_report("m01-0", "case-2", &[UNCACHED_DEVICE]);
    report_at_every_member(&cluster);
    let query = build_query(&[DEVICE]);
    let first = cluster.query_until_final("m05-0", &query);
    let survivors = ["a0", "a1", "a2", "a3"];
    let mut nodes = list_nodes(&cluster);
    nodes.retain(|name| *name != "a4");
    let ports = nilhaven_cluster::PortReservation::choose_range(2).unwrap();
    let port = ports.base_port;
    let mut newcomer = None;

    let bodies = run_under_load(&cluster, || {
        operators.run_command(
            "b4",
            &format!(
                "org init --consortium local --name b4 --role aggregator --address 127.0.0.1:{port}"
            ),
        );
        refresh_shares(&cluster, &operators, &survivors, "--exclude a4");
        let members = Vec::from_iter(cluster.file.members.iter().map(|member| &member.id[..]));
        let hash = operators.sign_version_as(&survivors, "--replace-aggregator a4=b4", &members);
        operators.publish_manifests(&cluster, &hash, &nodes);
        operators.run_at_each(&survivors, "manifest accept");
        operators.run_command("b4", &format!("manifest accept --hash {hash}"));
        operators.run_command("b4", "repair request --helpers a0,a1,a2");
        operators.run_at_each(&survivors[..3], "repair split --target b4");
        operators.run_at_each(&survivors[..3], "repair sum --target b4");
        operators.run_command("b4", "repair finish");
        let (_, info, _) = newcomer.insert(operators.start_node("b4", 0, port + 1, ""));
        check_new_tokens(&cluster);
        wait_until("the newcomer to vote", || {
            let log = fs::read_to_string(&info.log).unwrap();
            log.contains("the acceptor votes").then_some(()).ok_or(log)
        });
    });
    assert!(bodies.iter().all(|body| body["status"] == "verdict"));
    assert_no_server_was_excluded(&cluster);
    assert_eq!(cluster.send("a4", "GET", "/readyz", "").status, 503);

    cluster.processes.kill_node("a0").unwrap();
    assert_eq!(cluster.query_until_final("m05-1", &query).text, first.text);
    // Every quorum now includes the newcomer.
    cluster.processes.kill_node("a1").unwrap();
    cluster.wait_for_flags("m02-1", UNCACHED_DEVICE, 6, 1);
}
