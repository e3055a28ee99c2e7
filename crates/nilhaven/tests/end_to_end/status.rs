//! `nilhaven status`.

use nilhaven_config::MemberConfig;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::WIRE_PROTOCOL;
use serde_json::Value;

use crate::harness::{DialingEndpoint, TestCluster, build_command, run_failing, wait_until};

/// Returns whether the command succeeded, and its standard output.
fn run_status(arguments: &[&str]) -> (bool, String) {
    let output = build_command(&["status"]).args(arguments).output().unwrap();
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

fn wait_for_text(arguments: &[&str], expected_success: bool, expected_text: &str) -> String {
    wait_until(expected_text, || match run_status(arguments) {
        (success, text) if success == expected_success && text.contains(expected_text) => Ok(text),
        other => Err(other),
    })
}

#[test]
fn status_shows_every_node_and_each_fault() {
    let cluster = TestCluster::start();
    let directory = cluster
        .processes
        .get_prepared()
        .spec
        .directory
        .to_str()
        .unwrap();
    cluster.wait_for_responders("m01-0", &["d-1"], 6);
    let table = wait_for_text(&["--dir", directory], true, "6/6 answering");
    assert_eq!(table.matches(" ready ").count(), 6 * 3 + 3, "{table}");

    // A query appears in the statistics once its second has ended.
    let reports: Value = wait_until("a counted verdict", || {
        let (_, text) = run_status(&["--dir", directory, "--member", "m01", "--json"]);
        let reports: Value = serde_json::from_str(&text).unwrap();
        let has_verdict = reports[0]["traffic"]["verdicts"].as_u64() > Some(0);
        has_verdict.then_some(reports).ok_or(text)
    });
    assert_eq!(reports.as_array().unwrap().len(), 3);
    assert_eq!(reports[0]["status"]["name"], "m01-0");

    let aggregator = &cluster.file.aggregators[0];
    let url = aggregator.node.url.as_str();
    let error = run_failing(&mut build_command(&[
        "status", "--url", url, "--token", "wrong",
    ]));
    assert!(error.contains("only 0 of 1 nodes are ready"), "{error}");
    let expected = format!("{url}: unauthorized");
    wait_for_text(&["--url", url, "--token", "wrong"], false, &expected);

    cluster.kill_member("m02");
    let arguments = ["--url", url, "--token", &aggregator.api_token];
    wait_for_text(&arguments, true, "a0: member m02 has been absent");
    wait_for_text(&["--dir", directory, "--member", "m02"], false, "unknown");
}

#[test]
fn status_names_why_an_aggregator_is_disconnected() {
    let cluster = TestCluster::start();
    let member = &cluster.file.members[0];
    let arguments = ["--url", &member.nodes[0].url, "--token", &member.api_token];
    cluster.processes.kill_node("a1").unwrap();
    let expected = "m00-0: aggregator a1 (committee 0) is disconnected: ";
    wait_until("the dial error", || {
        let (_, text) = run_status(&arguments);
        let is_named =
            |line: &str| line.starts_with(expected) && line.contains("Connection refused");
        text.lines().any(is_named).then_some(()).ok_or(text)
    });

    cluster.restart_nodes(&["a1"]);
    wait_until("a status without the dial error", || {
        let (_, text) = run_status(&[&arguments[..], &["--json"]].concat());
        let is_cleared = text.contains("\"aggregators\"") && !text.contains("dial_error");
        is_cleared.then_some(()).ok_or(text)
    });
}

#[test]
fn metrics_count_frames_and_socket_operations() {
    let cluster = TestCluster::start();
    for name in [
        "sent_frames",
        "received_frames",
        "socket_writes",
        "socket_reads",
    ] {
        let prefix = format!("nilhaven_transport_{name}_total{{protocol=\"nilhaven-query/");
        wait_until(&prefix, || {
            let text = cluster.send("m00-0", "GET", "/metrics", "").text;
            let is_positive = text
                .lines()
                .any(|line| line.starts_with(&prefix) && !line.ends_with(" 0"));
            is_positive.then_some(()).ok_or(text)
        });
    }
}

#[test]
fn status_names_another_wire_version_and_a_duplicate_node() {
    let cluster = TestCluster::start();
    let directory = cluster
        .processes
        .get_prepared()
        .spec
        .directory
        .to_str()
        .unwrap();
    let load_config =
        |name| MemberConfig::load(&cluster.file.find_node(name).unwrap().config).unwrap();
    let dial_as = |name, protocol, target| {
        let config = load_config(name);
        let identity = config.load_identity().unwrap().tls;
        DialingEndpoint::dial(&cluster, config.node_id(), identity, protocol, target)
    };
    let manifest = cluster.processes.get_prepared().manifest.manifest();
    let aggregator = (
        NodeId::Aggregator {
            aggregator: 0,
            committee: 0,
        },
        manifest.aggregators[0].addresses[0].clone(),
    );
    let sibling = load_config("m00-0");
    let endpoints = [
        dial_as(
            "m00-1",
            "nilhaven-store/4",
            (sibling.node_id(), sibling.store.listen.to_string()),
        ),
        dial_as("m00-1", "nilhaven-query/4", aggregator.clone()),
        dial_as("m05-0", WIRE_PROTOCOL, aggregator),
    ];
    for expected in [
        "m00-0: wrong protocol version: a node at 127.",
        "a0: wrong protocol version: a node at 127.",
        "a0: two processes run as member-5-node-0",
        "two processes probably run as member-5-node-0",
    ] {
        wait_for_text(&["--dir", directory], false, expected);
    }
    drop(endpoints);
    wait_for_text(&["--dir", directory], true, "6/6 answering");
}
