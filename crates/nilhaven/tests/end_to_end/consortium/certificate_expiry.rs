//! Node certificates that expire and are renewed, and wall clocks that say that they have expired.

use jiff::SignedDuration;

use super::Operators;
use super::load::{report_at_every_member, run_under_load};
use crate::harness::{TestCluster, wait_until};
use crate::member_clocks::restart_with_clock_error;

const EXPIRY_METRIC: &str = "nilhaven_node_certificate_expiry_timestamp_seconds ";
const LOADED_MESSAGE: &str = "loaded the renewed node certificate";

/// Renews the certificate of the running `node`, and waits until the node has loaded it.
fn renew_certificate(cluster: &TestCluster, node: &str, lifetime: &str) {
    let read_expiry = || {
        let metrics = cluster.send(node, "GET", "/metrics", "").text;
        let expiry = metrics
            .lines()
            .find_map(|line| line.strip_prefix(EXPIRY_METRIC));
        expiry.map(str::to_owned).ok_or("no metric")
    };
    let previous = wait_until("the expiry metric", read_expiry);
    let directory = cluster
        .file
        .find_node(node)
        .unwrap()
        .config
        .parent()
        .unwrap();
    let organization = node.split('-').next().unwrap();
    let mut command =
        Operators::for_cluster(cluster).build_command(organization, "config renew --expires-in");
    let output = command
        .args([lifetime, "--node-dir"])
        .arg(directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    wait_until("another expiry metric", || {
        (read_expiry()? != previous)
            .then_some(())
            .ok_or("unchanged")
    });
    cluster.wait_for_log(node, LOADED_MESSAGE);
}

#[test]
fn certificates_are_renewed_under_load_without_a_restart() {
    let cluster = TestCluster::start();
    report_at_every_member(&cluster);
    run_under_load(&cluster, || {
        for node in ["a0", "m01-0", "m01-1", "m01-2"] {
            renew_certificate(&cluster, node, "90d");
        }
        // The member signs its next publication with the new certificate.
        cluster.save_report("m01-0", "after-renewal", &["d-renewed"]);
    });
    cluster.wait_for_coverage("m01-0");
    cluster.kill_member("m01");
    cluster.wait_for_flags("m00-0", "d-renewed", 5, 1);
}

#[test]
fn expired_certificate_is_refused_until_the_running_node_loads_its_renewal() {
    let cluster = TestCluster::start_with(|spec| (spec.members, spec.min_responders) = (4, 2));
    for (node, observer) in [("m01-2", "m01-0"), ("a2", "m00-0")] {
        renew_certificate(&cluster, node, "20s");
        cluster.wait_for_log(node, "run `nilhaven config renew`");
        // Only a handshake checks the expiry.
        wait_until("the refusal of the expired certificate", || {
            cluster.processes.kill_node(node).unwrap();
            cluster.processes.start_node(node).unwrap();
            let is_ready = cluster
                .processes
                .wait_until_node_ready(node, std::time::Duration::from_secs(3));
            let log =
                std::fs::read_to_string(&cluster.file.find_node(observer).unwrap().log).unwrap();
            (is_ready.is_err() && log.contains("expired certificate"))
                .then_some(())
                .ok_or(log)
        });
        renew_certificate(&cluster, node, "90d");
        (cluster
            .processes
            .wait_until_node_ready(node, crate::harness::TIMEOUT))
        .unwrap();
    }
}

#[test]
fn clocks_that_are_years_ahead_stop_no_link() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (4, 1, 2);
    });
    let offset = SignedDuration::from_hours(3 * 365 * 24);
    for node in ["m01-0", "a0", "a1", "a2"] {
        restart_with_clock_error(&cluster, node, offset);
    }
    // Each renewal takes a pass of the task that also sets the time, so the later handshakes have one.
    for node in ["a0", "a1", "a2", "m01-0"] {
        renew_certificate(&cluster, node, "90d");
    }
    restart_with_clock_error(&cluster, "a0", offset);
    restart_with_clock_error(&cluster, "m00-0", offset);
    for node in ["m00-0", "m01-0", "m02-0"] {
        wait_until("links to all aggregators", || {
            let links = cluster.send(node, "GET", "/v1/status", "").json["aggregators"].take();
            let is_connected = (0..3).all(|index| links[index]["connected"] == true);
            is_connected.then_some(()).ok_or(links)
        });
    }
    for node in cluster.file.iter_nodes() {
        let log = std::fs::read_to_string(&node.log).unwrap();
        assert!(!log.contains("expired certificate"), "{log}");
    }
}
