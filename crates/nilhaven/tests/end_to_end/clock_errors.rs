//! A majority of aggregators with wrong wall clocks.

use nilhaven_config::AggregatorConfig;
use nilhaven_decisions::format::encode_header;
use nilhaven_protocol::decision_store::Marks;

use crate::harness::{TIMEOUT, TestCluster, build_query, wait_until};

const AGGREGATORS: [&str; 3] = ["a0", "a1", "a2"];
const EIGHT_HOURS_MS: i64 = 8 * 3_600_000;
/// How long member nodes refuse queries after most aggregators have started with empty disks.
const LOST_LOG_DELAY: std::time::Duration = std::time::Duration::from_secs(61);

fn kill_aggregators(cluster: &TestCluster) {
    for name in AGGREGATORS {
        cluster.processes.kill_node(name).unwrap();
    }
}

/// Starts the aggregators, two of them with a clock error of `offset_ms`.
fn start_aggregators(cluster: &TestCluster, offset_ms: i64) {
    for name in &AGGREGATORS[..2] {
        let path = &cluster.file.find_node(name).unwrap().config;
        let mut config = AggregatorConfig::load(path).unwrap();
        config.injection.as_mut().unwrap().clock_offset_ms = Some(offset_ms);
        std::fs::remove_file(path).unwrap();
        config.save(path).unwrap();
    }
    cluster.restart_nodes(&AGGREGATORS);
}

#[test]
fn corrected_clock_error_leaves_no_outage_and_changes_no_answer() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let run_with_wrong_clocks = || {
        start_aggregators(&cluster, EIGHT_HOURS_MS);
        std::thread::sleep(std::time::Duration::from_secs(4));
        kill_aggregators(&cluster);
        start_aggregators(&cluster, 0);
    };
    kill_aggregators(&cluster);
    for name in AGGREGATORS {
        cluster.processes.erase_data(name).unwrap();
    }
    run_with_wrong_clocks();
    (cluster.processes)
        .wait_until_node_ready("m00-0", LOST_LOG_DELAY + TIMEOUT)
        .unwrap();
    let first = cluster.wait_for_responders("m00-0", &["mule"], 6);

    cluster.save_report("m02-0", "case-1", &["mule"]);
    kill_aggregators(&cluster);
    run_with_wrong_clocks();
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = first["query_id"].clone();
    assert_eq!(cluster.query_until_final("m00-0", &retry).json, first);
}

#[test]
fn watermark_ahead_of_the_clock_is_reported_and_the_other_aggregators_serve() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    cluster.processes.kill_node("a0").unwrap();
    let header = encode_header(Marks {
        epoch: 0,
        watermark_ms: 32_503_680_000_000,
    });
    let directory = &cluster.file.find_node("a0").unwrap().data_dir;
    std::fs::write(
        directory.join("decisions/00000000001000000000.segment"),
        header,
    )
    .unwrap();
    cluster.processes.start_node("a0").unwrap();

    let expected = "query IDs before 3000-01-01T00:00:00Z are expired";
    cluster.wait_for_log("a0", expected);
    let readiness = cluster.send("a0", "GET", "/readyz", "");
    assert!(
        readiness.status == 503 && readiness.text.contains(expected),
        "{readiness:?}"
    );
    wait_until("the alert's metric", || {
        let metrics = cluster.send("a0", "GET", "/metrics", "").text;
        (metrics.contains("nilhaven_acceptor_watermark_ahead 1"))
            .then_some(())
            .ok_or(metrics)
    });
    cluster.wait_for_responders("m00-0", &["mule"], 6);
}
