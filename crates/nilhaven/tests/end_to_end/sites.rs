//! The layouts of a member's five nodes in `docs/sizing.md`, and the loss of a whole site.

use std::fs;

use crate::attestation::{build_node_command, get_path, kill_nodes, wait_for_status};
use crate::harness::{TestCluster, build_report, wait_until};

const NODES: [&str; 5] = ["m01-0", "m01-1", "m01-2", "m01-3", "m01-4"];
const THREE_SITES: [&[&str]; 3] = [&["m01-0", "m01-1"], &["m01-2", "m01-3"], &["m01-4"]];
const LARGER_SITE: [&str; 3] = ["m01-0", "m01-1", "m01-2"];
const SMALLER_SITE: [&str; 2] = ["m01-3", "m01-4"];

fn start_cluster() -> TestCluster {
    TestCluster::start_with(|spec| spec.nodes_per_member = 5)
}

/// Kills `names`, and starts them as new machines would: without data and without markers.
fn replace_nodes(cluster: &TestCluster, names: &[&str]) {
    kill_nodes(cluster, names);
    for name in names {
        for entry in ["data", "run"] {
            fs::remove_dir_all(get_path(cluster, name, entry)).unwrap();
        }
    }
    for name in names {
        cluster.processes.start_node(name).unwrap();
    }
}

#[track_caller]
fn assert_report_is_saved(cluster: &TestCluster, node: &str, report_id: &str) {
    let path = format!("/v1/reports/{report_id}");
    let response = cluster.send_until_available(node, "GET", &path, "");
    assert_eq!(response.status, 200, "{node}: {response:?}");
}

#[test]
fn member_with_three_sites_saves_and_answers_after_the_loss_of_any() {
    let cluster = start_cluster();
    cluster.save_report(NODES[0], "case-0", &["mule-0"]);
    for (index, site) in THREE_SITES.into_iter().enumerate() {
        // Paused nodes close no connection, like a site that has lost its power.
        for name in site {
            cluster.processes.pause_node(name).unwrap();
        }
        let survivor = NODES.into_iter().find(|name| !site.contains(name)).unwrap();
        let device = format!("mule-{}", index + 1);
        cluster.save_report(survivor, &format!("case-{}", index + 1), &[&device]);
        cluster.wait_for_flags(survivor, &device, 6, 1);

        replace_nodes(&cluster, site);
        cluster.wait_for_nodes(site);
        for name in site {
            for report_index in 0..=index + 1 {
                assert_report_is_saved(&cluster, name, &format!("case-{report_index}"));
            }
        }
    }
}

#[test]
fn member_with_two_sites_saves_again_once_the_larger_one_is_replaced() {
    let cluster = start_cluster();
    cluster.save_report(LARGER_SITE[0], "case-1", &["mule"]);
    for name in SMALLER_SITE {
        assert_report_is_saved(&cluster, name, "case-1");
    }
    for name in LARGER_SITE {
        cluster.processes.pause_node(name).unwrap();
    }
    let report = build_report("case-2", &["other"]).to_string();
    let response = cluster.send(SMALLER_SITE[0], "POST", "/v1/reports", &report);
    assert_eq!(response.status, 503, "{response:?}");

    replace_nodes(&cluster, &LARGER_SITE);
    cluster.wait_for_nodes(&NODES);
    cluster.save_report(SMALLER_SITE[0], "case-2", &["other"]);
    for name in NODES {
        assert_report_is_saved(&cluster, name, "case-1");
    }
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
}

#[test]
fn member_with_two_sites_is_told_if_only_the_lost_one_had_a_report() {
    let cluster = start_cluster();
    cluster.wait_for_coverage(LARGER_SITE[0]);
    cluster.save_report(LARGER_SITE[0], "case-1", &["kept"]);
    for name in SMALLER_SITE {
        assert_report_is_saved(&cluster, name, "case-1");
    }
    kill_nodes(&cluster, &SMALLER_SITE);
    cluster.save_report(LARGER_SITE[0], "case-2", &["lost"]);

    replace_nodes(&cluster, &LARGER_SITE);
    for name in SMALLER_SITE {
        cluster.processes.start_node(name).unwrap();
    }
    wait_for_status(&cluster, SMALLER_SITE[0], "the report store is behind");
    cluster.wait_for_flags("m00-0", "lost", 5, 1);

    wait_until("accept-loss to succeed", || {
        let mut command = build_node_command(&cluster, SMALLER_SITE[0], &["accept-loss"]);
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(output)
    });
    cluster.save_report(SMALLER_SITE[0], "case-2", &["lost"]);
    cluster.wait_for_flags("m00-0", "kept", 6, 1);
    cluster.wait_for_flags("m00-0", "lost", 6, 1);
}
