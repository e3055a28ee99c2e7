//! An aggregator that runs with a wrong OPRF key share.

use nilhaven_config::AggregatorConfig;
use nilhaven_config::files::Document as _;
use nilhaven_crypto::dkg::run_local_ceremony;
use nilhaven_crypto::oprf::KeyShare;

use crate::harness::{TestCluster, build_query, build_report, wait_until};

/// Restarts a0 with `key_share`, and waits until every member node has checked it.
fn restart_with_share(cluster: &TestCluster, key_share: &KeyShare, is_correct: bool) {
    let config = AggregatorConfig::load(&cluster.file.find_node("a0").unwrap().config).unwrap();
    cluster.processes.kill_node("a0").unwrap();
    key_share.write_to(&config.keys.key_share).unwrap();
    cluster.processes.start_node("a0").unwrap();
    for node in cluster.file.members.iter().flat_map(|member| &member.nodes) {
        wait_until("the result of the canary", || {
            let status = cluster.send(&node.name, "GET", "/v1/status", "").json;
            let link = &status["aggregators"][0];
            (link["key_share_verified"] == is_correct && link["voting"] == true)
                .then_some(())
                .ok_or(status)
        });
    }
}

#[test]
fn wrong_key_share_is_excluded_and_never_gives_a_clear_verdict() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // No gateway has cached these devices' tokens when it is asked about one.
    let devices: Vec<String> = (0..14).map(|index| format!("mule-{index}")).collect();
    let devices: Vec<&str> = devices.iter().map(String::as_str).collect();
    cluster.save_report("m02-0", "case-1", &devices);
    cluster.wait_for_flags("m02-0", devices[0], 6, 1);

    let (_, foreign_shares) = run_local_ceremony(3, &mut rand::rng()).unwrap();
    restart_with_share(&cluster, &foreign_shares[0], false);
    cluster.wait_for_log("a0", "the OPRF key share does not match the manifest");
    cluster.wait_for_log("m00-0", "excluding an OPRF server with a wrong key share");
    assert_eq!(cluster.send("a0", "GET", "/readyz", "").status, 503);
    for (device, member) in devices[1..13]
        .iter()
        .zip(cluster.file.members.iter().cycle())
    {
        let verdict = cluster.wait_for_responders(&member.nodes[0].name, &[device], 6);
        assert_eq!(verdict["identifiers"][0]["flagged_by"], 1, "{verdict}");
    }
    cluster.save_report("m04-0", "case-2", &["reported-during-the-fault"]);

    // a0 and a2 are a quorum of acceptors, but only one of them has a correct share.
    cluster.processes.kill_node("a1").unwrap();
    let body = cluster
        .query_once("m00-0", &build_query(&[devices[13]]))
        .json;
    assert!(
        body["final"] == false && body["cause"] == "quorum_unreachable",
        "{body}"
    );
    let report = build_report("case-3", &["unsaved"]).to_string();
    assert_eq!(
        cluster.send("m04-0", "POST", "/v1/reports", &report).status,
        503
    );

    cluster.restart_nodes(&["a1"]);
    let shares = cluster
        .processes
        .get_prepared()
        .consortium
        .load_key_shares()
        .unwrap();
    restart_with_share(&cluster, &shares[0], true);
    let metrics = cluster.send("m00-0", "GET", "/metrics", "").text;
    for (aggregator, count) in [("a0", 1), ("a1", 0)] {
        let expected =
            format!("nilhaven_oprf_server_exclusions_total{{aggregator=\"{aggregator}\"}} {count}");
        assert!(metrics.lines().any(|line| line == expected), "{metrics}");
    }
    cluster.processes.kill_node("a2").unwrap();
    for device in [devices[13], "reported-during-the-fault"] {
        cluster.wait_for_flags("m00-0", device, 6, 1);
    }
}
