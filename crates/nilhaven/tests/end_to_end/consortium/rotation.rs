//! Replacement of certificates and of a lost key share, under query load.

use std::fs;

use super::load::{DEVICE, report_at_every_member, run_under_load};
use super::{Operators, list_nodes};
use crate::harness::{TestCluster, run_failing, wait_until};

/// Renews the keys of `node` from the directory of `organization`.
#[track_caller]
pub fn renew_node(cluster: &TestCluster, operators: &Operators, organization: &str, node: &str) {
    let directory = cluster
        .file
        .find_node(node)
        .unwrap()
        .config
        .parent()
        .unwrap();
    let mut command = operators.build_command(organization, "config renew --node-dir");
    let output = command.arg(directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[track_caller]
fn renew_and_start(cluster: &TestCluster, operators: &Operators, organization: &str, node: &str) {
    renew_node(cluster, operators, organization, node);
    cluster.restart_nodes(&[node]);
}

#[test]
fn certificates_rotate_under_load_and_the_old_ca_stops_working() {
    let cluster = TestCluster::start();
    let (operators, mut nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    report_at_every_member(&cluster);
    let organizations = ["a2", "m05"];

    run_under_load(&cluster, || {
        operators.run_at_each(&organizations, "org rotate-ca");
        operators.change_manifest(&cluster, "--update a2,m05", &[], &nodes);
        operators.run_at_each(&organizations, "manifest accept");
        // m05-2 keeps its certificate from the old CA.
        for (organization, node) in [("a2", "a2"), ("m05", "m05-0"), ("m05", "m05-1")] {
            cluster.processes.stop_node(node).unwrap();
            renew_and_start(&cluster, &operators, organization, node);
        }
        cluster.wait_for_flags("m05-2", DEVICE, 6, 6);
        operators.run_at_each(&organizations, "org retire-ca");
        nodes.retain(|name| *name != "m05-2");
        operators.change_manifest(&cluster, "--update a2,m05", &[], &nodes);
    });

    wait_until("m05-2 to lose its links", || {
        let response = cluster.send("m05-2", "GET", "/readyz", "");
        (response.status == 503).then_some(()).ok_or(response)
    });
    operators.run_command("m05", "manifest accept");
    cluster.processes.stop_node("m05-2").unwrap();
    renew_and_start(&cluster, &operators, "m05", "m05-2");
    // Every quorum now includes a2 and its new certificate.
    cluster.processes.kill_node("a0").unwrap();
    cluster.wait_for_flags("m05-2", DEVICE, 6, 6);
}

#[test]
fn three_aggregators_repair_a_fourths_key_share() {
    let cluster = TestCluster::start_with(|spec| spec.aggregators = 5);
    let operators = Operators::for_cluster(&cluster);
    report_at_every_member(&cluster);
    let config_path = &cluster.file.find_node("a4").unwrap().config;

    run_under_load(&cluster, || {
        cluster.processes.kill_node("a4").unwrap();
        cluster.processes.erase_data("a4").unwrap();
        fs::remove_file(config_path.with_file_name("keys/key-share.json")).unwrap();
        fs::remove_file(operators.root.join("organizations/a4/key-share.json")).unwrap();
        let message = run_failing(
            operators
                .build_command("a4", "config check --config")
                .arg(config_path),
        );
        assert!(message.contains("key-share.json"), "{message}");

        let helpers = ["a0", "a1", "a3"];
        operators.run_command("a4", "repair request --helpers a0,a1,a3");
        operators.run_at_each(&helpers, "repair split --target a4");
        operators.run_at_each(&helpers, "repair sum --target a4");
        operators.run_command("a4", "repair finish");
        renew_and_start(&cluster, &operators, "a4", "a4");
    });

    cluster.save_report("m01-0", "case-2", &["reported-before-the-outage"]);
    // Every quorum now includes a4, and m02 has no cached token of the new device.
    cluster.processes.kill_node("a0").unwrap();
    cluster.processes.kill_node("a1").unwrap();
    cluster.wait_for_flags("m02-1", "reported-before-the-outage", 6, 1);
    cluster.wait_for_flags("m02-2", DEVICE, 6, 6);
}

#[test]
fn renewal_warns_until_the_new_ca_is_accepted() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    let config_path = &cluster.file.find_node("m05-0").unwrap().config;
    let renew_node = || {
        let mut command = operators.build_command("m05", "config renew --node-dir");
        let output = command.arg(config_path.parent().unwrap()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };

    operators.run_command("m05", "org rotate-ca");
    operators.change_manifest(&cluster, "--update m05", &[], &list_nodes(&cluster));
    let warning = renew_node();
    assert!(warning.contains("nilhaven manifest accept"), "{warning}");
    operators.run_command("m05", "manifest accept");
    assert_eq!(renew_node(), "");
}
