//! Disputes across changes of the manifest.

use nilhaven_cluster::PortReservation;
use serde_json::json;

use super::{Operators, list_nodes};
use crate::disputes::{get_dispute, open_dispute, wait_for_count, wait_for_incoming};
use crate::harness::{Api, TestCluster, wait_until};

/// Starts a cluster in which m03 flags `d-1` and is down, and m00 has disputed it as `c-1`.
fn start_with_absent_flagger() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.save_report("m03-0", "case-1", &["d-1"]);
    cluster.kill_member("m03");
    open_dispute(&cluster, "c-1", "d-1", 1);
    cluster
}

fn list_nodes_except<'a>(api: &'a Api, members: &[&str]) -> Vec<&'a str> {
    let mut nodes = list_nodes(api);
    nodes.retain(|name| !members.iter().any(|member| name.starts_with(member)));
    nodes
}

#[test]
fn dispute_is_delivered_and_counted_after_a_rotation_of_its_keys() {
    let cluster = start_with_absent_flagger();
    let rotation = "--rotate-sealing-key --rotate-seeds m00,m01";
    let nodes = list_nodes_except(&cluster, &["m03"]);
    Operators::for_cluster(&cluster).change_manifest(&cluster, rotation, &["m01", "m00"], &nodes);
    cluster.restart_member("m03");
    wait_for_incoming(&cluster, "m03-0", 1);
    assert_eq!(wait_for_count(&cluster, "c-1")["flagged_by"], 1);
}

#[test]
fn removal_cancels_the_count_but_not_the_delivery() {
    let cluster = start_with_absent_flagger();
    let nodes = list_nodes_except(&cluster, &["m03", "m04"]);
    Operators::for_cluster(&cluster).change_manifest(&cluster, "--remove m04", &["m02"], &nodes);
    cluster.restart_member("m03");
    wait_for_incoming(&cluster, "m03-0", 1);
    let dispute = get_dispute(&cluster, "c-1");
    assert_eq!(
        [&dispute["state"], &dispute["count"]],
        [&json!("cancelled"), &json!(null)]
    );
}

/// A disputer that could name the earlier members at any time would learn the newcomer's flag from two counts.
#[test]
fn member_does_not_vote_on_a_dispute_that_arrives_after_a_join_and_omits_the_newcomer() {
    let cluster = start_with_absent_flagger();
    let operators = Operators::for_cluster(&cluster);
    operators.enrol_member(&cluster, "new-bank");
    let hash = operators.sign_version("--add new-bank", &["new-bank"]);
    operators.run_command("new-bank", &format!("manifest accept --hash {hash}"));
    let ports = PortReservation::choose_range(6).unwrap();
    let _newcomer = operators.start_member("new-bank", ports.base_port);
    operators.publish_manifests(&cluster, &hash, &list_nodes_except(&cluster, &["m03"]));
    cluster.restart_member("m03");
    wait_for_incoming(&cluster, "m03-0", 1);

    open_dispute(&cluster, "c-2", "d-1", 3);
    assert_eq!(wait_for_count(&cluster, "c-2")["flagged_by"], 1);
    let dispute = wait_until("the end of the first dispute", || {
        match get_dispute(&cluster, "c-1") {
            dispute if dispute["state"] == "open" => Err(dispute),
            dispute => Ok(dispute),
        }
    });
    assert_eq!(
        [&dispute["state"], &dispute["count"]],
        [&json!("cancelled"), &json!(null)]
    );
}
