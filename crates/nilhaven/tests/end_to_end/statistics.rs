//! Outcomes and verdict counts, under crashes and a restore.

use serde_json::{Value, json};

use crate::harness::{TestCluster, build_query, wait_until};
use crate::lost_disks::{restore_onto_empty_disks, run_command};

/// A UUIDv7 of 2025-01-07.
const QUERY_ID_PREFIX: &str = "01943f2e-7c00-7abc-8def-";
const OUTCOME_DAY: &str = "?from=2025-01-07&to=2025-01-07";

fn get_statistics(cluster: &TestCluster, node: &str, parameters: &str) -> Value {
    let path = format!("/v1/statistics{parameters}");
    cluster.send_until_available(node, "GET", &path, "").json
}

fn get_counts(cluster: &TestCluster, node: &str) -> [u64; 3] {
    let statistics = get_statistics(cluster, node, "");
    ["verdicts", "hits", "peer_only_hits"].map(|name| statistics[name].as_u64().unwrap())
}

fn wait_for_counts(cluster: &TestCluster, node: &str, expected: [u64; 3]) {
    wait_until("the counts", || match get_counts(cluster, node) {
        counts if counts == expected => Ok(()),
        counts => Err(counts),
    });
}

fn send_complete_query(cluster: &TestCluster, node: &str, devices: &[&str]) -> Value {
    let mut query = build_query(devices);
    query["require_complete"] = json!(true);
    cluster.query_until_final(node, &query).json["verdict"].clone()
}

#[test]
fn hits_are_attributed_and_counted_over_all_nodes_and_their_restarts() {
    let cluster = TestCluster::start();
    cluster.save_report("m01-0", "own", &["shared"]);
    cluster.save_report("m02-0", "peer", &["shared", "peer-only", "victim"]);
    let victim_report = json!({
        "report_id": "victim", "category": "other", "confirmed_at": "2025-01-01T00:00:00Z",
        "identifiers": [
            {"type": "device", "value": "other"},
            {"type": "device", "value": "victim", "role": "victim"},
        ],
    });
    cluster.send_until_available("m01-0", "POST", "/v1/reports", &victim_report.to_string());
    cluster.wait_for_flags("m00-0", "shared", 6, 2);

    assert_eq!(send_complete_query(&cluster, "m01-0", &["honest"]), "clear");
    for (node, devices) in [
        ("m01-0", &["honest", "peer-only"][..]),
        ("m01-1", &["victim"]),
        ("m01-1", &["peer-only", "shared"]),
    ] {
        assert_ne!(send_complete_query(&cluster, node, devices), "clear");
    }
    wait_for_counts(&cluster, "m01-2", [4, 3, 2]);
    assert_eq!(get_statistics(&cluster, "m01-2", "")["hit_rate"], 0.75);

    cluster.kill_member("m01");
    cluster.restart_member("m01");
    assert_eq!(get_counts(&cluster, "m01-0"), [4, 3, 2]);
    send_complete_query(&cluster, "m01-0", &["honest"]);
    wait_for_counts(&cluster, "m01-0", [5, 3, 2]);
    assert_eq!(get_counts(&cluster, "m02-0"), [0, 0, 0]);
    restore_onto_empty_disks(&cluster);
    assert_eq!(get_counts(&cluster, "m01-1"), [5, 3, 2]);
}

#[test]
fn counts_survive_a_stop_of_all_nodes() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "peer", &["peer-only"]);
    cluster.wait_for_flags("m00-0", "peer-only", 6, 1);
    let nodes = ["m01-0", "m01-1", "m01-2"];
    for node in nodes {
        assert_ne!(send_complete_query(&cluster, node, &["peer-only"]), "clear");
    }
    for node in nodes {
        cluster.processes.stop_node(node).unwrap();
    }
    cluster.restart_member("m01");
    wait_for_counts(&cluster, "m01-0", [3, 3, 3]);
}

#[test]
fn acknowledged_outcomes_count_once_after_lost_disks_and_a_restore() {
    let cluster = TestCluster::start();
    let send_batch = |node, batch_index: usize| {
        let outcomes = (0..1000).map(|index| {
            json!({
                "query_id": format!("{QUERY_ID_PREFIX}{batch_index:06}{index:06}"),
                "verdict": "suspicious", "outcome": if index < 250 { "legitimate" } else { "fraud" },
                "amount_minor": 100, "currency": "eur",
            })
        });
        let body = json!({"outcomes": Vec::from_iter(outcomes)}).to_string();
        let response = cluster.send_until_available(node, "POST", "/v1/outcomes", &body);
        assert_eq!(response.status, 200, "{response:?}");
        response.json["results"].as_array().unwrap().clone()
    };
    send_batch("m01-0", 0);
    send_batch("m01-1", 1);
    cluster.kill_member("m01");
    for node in ["m01-0", "m01-1"] {
        std::fs::remove_dir_all(&cluster.file.find_node(node).unwrap().data_dir).unwrap();
    }
    cluster.restart_member("m01");
    assert!(
        send_batch("m01-0", 1)
            .iter()
            .all(|result| result == "duplicate")
    );

    let query_id = format!("{QUERY_ID_PREFIX}000000000000");
    let mut arguments = vec!["outcome", &query_id, "fraud", "--verdict", "clear"];
    assert!(
        run_command(&cluster, &arguments)
            .unwrap_err()
            .contains("--revision")
    );
    arguments.extend([
        "--revision",
        "2",
        "--amount-minor",
        "7",
        "--currency",
        "GBP",
    ]);
    run_command(&cluster, &arguments).unwrap();
    assert_eq!(send_batch("m01-2", 0)[..2], ["conflict", "duplicate"]);

    let expected = json!({
        "from": "2025-01-07", "to": "2025-01-07",
        "verdicts": 0, "hits": 0, "peer_only_hits": 0, "hit_rate": null,
        "confirmed_hits": {"count": 1500, "amounts_minor": {"EUR": 150_000}},
        "false_alarms": {"count": 499, "amounts_minor": {"EUR": 49_900}},
        "missed_fraud": {"count": 1, "amounts_minor": {"GBP": 7}},
        "confirmed_clear": {"count": 0, "amounts_minor": {}},
    });
    let check_statistics = || {
        let mut statistics = get_statistics(&cluster, "m01-1", OUTCOME_DAY);
        let rate = statistics
            .as_object_mut()
            .unwrap()
            .remove("false_alarm_rate");
        assert!((rate.unwrap().as_f64().unwrap() - 499.0 / 1999.0).abs() < 1e-12);
        assert_eq!(statistics, expected);
    };
    check_statistics();
    restore_onto_empty_disks(&cluster);
    check_statistics();
    let output = run_command(&cluster, &["statistics", "--to", "2025-01-07"]).unwrap();
    assert!(
        output.contains("499  24.96% of hits with an outcome"),
        "{output}"
    );
    let later = get_statistics(&cluster, "m01-1", "?from=2025-01-08");
    assert_eq!(later["confirmed_hits"]["count"], 0);
}
