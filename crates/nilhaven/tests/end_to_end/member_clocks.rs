//! Expiry, purges and decay while a member's or one aggregator's wall clock is wrong.

use std::net::TcpStream;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use nilhaven_config::{AggregatorConfig, MemberConfig};
use nilhaven_scoring::ScorerConfig;
use serde_json::{Value, json};

use crate::harness::{TestCluster, build_report, wait_until};

const DAY: SignedDuration = SignedDuration::from_hours(24);
const YEAR: SignedDuration = SignedDuration::from_hours(365 * 24);
/// The only node of the member under test, and so its store's leader.
const NODE: &str = "m02-0";
/// Covers the timeout of the links, and several passes of the leader's expiry check.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// Restarts node `name` with a wall clock error of `offset`, and waits until it listens.
fn restart_with_clock_error(cluster: &TestCluster, name: &str, offset: SignedDuration) {
    cluster.processes.kill_node(name).unwrap();
    let path = &cluster.file.find_node(name).unwrap().config;
    let offset_ms = Some(offset.as_millis() as i64);
    if name == NODE {
        let mut config = MemberConfig::load(path).unwrap();
        config.injection.as_mut().unwrap().clock_offset_ms = offset_ms;
        std::fs::remove_file(path).unwrap();
        config.save(path).unwrap();
    } else {
        let mut config = AggregatorConfig::load(path).unwrap();
        config.injection.as_mut().unwrap().clock_offset_ms = offset_ms;
        std::fs::remove_file(path).unwrap();
        config.save(path).unwrap();
    }
    cluster.processes.start_node(name).unwrap();
    let url = &cluster.file.find_node(name).unwrap().url;
    wait_until("the HTTP server", || {
        TcpStream::connect(url.trim_start_matches("http://"))
    });
}

/// Cuts or restores the links between [`NODE`] and every aggregator.
fn set_partition(cluster: &TestCluster, is_partitioned: bool) {
    let injection = json!({
        "partition_inbound": is_partitioned,
        "partition_outbound": is_partitioned,
        "partition_members": [2],
    });
    for name in ["a0", "a1", "a2"] {
        let response = cluster.send(name, "PUT", "/v1/injection", &injection.to_string());
        assert!(response.status < 300, "{response:?}");
    }
}

/// Saves a report on the device `report_id`, with `field` set to now plus `offset`.
fn save_dated_report(cluster: &TestCluster, report_id: &str, field: &str, offset: SignedDuration) {
    let mut report = build_report(report_id, &[report_id]);
    report[field] = json!(Timestamp::now() + offset);
    let response = cluster.send_until_available(NODE, "POST", "/v1/reports", &report.to_string());
    assert!(matches!(response.status, 200 | 201), "{response:?}");
}

fn get_report_state(cluster: &TestCluster, report_id: &str) -> Value {
    let path = format!("/v1/reports/{report_id}");
    cluster.send_until_available(NODE, "GET", &path, "").json["state"].take()
}

fn wait_for_score_sum(cluster: &TestCluster, device: &str, expected: u64) {
    wait_until("the expected score sum", || {
        let verdict = cluster.wait_for_responders("m00-0", &[device], 6);
        (verdict["identifiers"][0]["score_sum"] == expected)
            .then_some(())
            .ok_or(verdict)
    });
}

#[test]
fn leader_that_is_ahead_and_partitioned_neither_hides_nor_purges_a_report() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    save_dated_report(&cluster, "expires-tomorrow", "expires_at", DAY);
    let purge = json!({"expired_before": Timestamp::now() + DAY * 2}).to_string();
    let assert_report_survives_partition = || {
        std::thread::sleep(OBSERVATION_TIME);
        assert_eq!(get_report_state(&cluster, "expires-tomorrow"), "live");
        let response = cluster.send(NODE, "POST", "/v1/report-purges", &purge);
        assert!(
            response.status == 503 && response.text.contains("the time is unknown"),
            "{response:?}"
        );
    };
    // The first partition includes the node's start, and the second begins while it runs.
    set_partition(&cluster, true);
    restart_with_clock_error(&cluster, NODE, DAY * 2);
    assert_report_survives_partition();
    set_partition(&cluster, false);
    wait_for_score_sum(&cluster, "expires-tomorrow", 1);
    let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 0, "{response:?}");
    cluster.wait_for_coverage(NODE);
    set_partition(&cluster, true);
    assert_report_survives_partition();

    cluster.kill_member("m02");
    let verdict = cluster.wait_for_flags("m00-0", "expires-tomorrow", 5, 1);
    assert_eq!(verdict.json["complete"], true);
}

#[test]
fn clock_that_is_behind_neither_revives_reports_nor_stops_expiry_and_decay() {
    let cluster = TestCluster::start_with(|spec| {
        spec.nodes_per_member = 1;
        spec.scorers[2] = ScorerConfig::RecencyDecay {
            half_life_days: 30.0,
            thresholds: [0.05, 0.4, 0.8],
        };
    });
    save_dated_report(&cluster, "expired", "expires_at", -DAY);
    save_dated_report(&cluster, "decayed", "confirmed_at", -DAY * 90);
    let assert_levels_follow_the_real_time = |report_id| {
        save_dated_report(&cluster, report_id, "expires_at", DAY / 86_400);
        wait_for_score_sum(&cluster, report_id, 0);
        assert_eq!(get_report_state(&cluster, "expired"), "expired");
        wait_for_score_sum(&cluster, "decayed", 2);
    };
    restart_with_clock_error(&cluster, NODE, -YEAR);
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(get_report_state(&cluster, "expired"), "expired");
    assert_levels_follow_the_real_time("under-the-member-error");
    let status = cluster.send(NODE, "GET", "/v1/status", "").json;
    let fault = status["store"]["clock_error"].as_str().unwrap();
    assert!(fault.contains("behind"), "{fault}");

    // Of two aggregators, the median is the earlier.
    restart_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    restart_with_clock_error(&cluster, "a0", -YEAR);
    cluster.wait_for_coverage(NODE);
    cluster.processes.kill_node("a1").unwrap();
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(get_report_state(&cluster, "expired"), "expired");
    cluster.processes.start_node("a1").unwrap();
    assert_levels_follow_the_real_time("under-the-aggregator-error");
}

#[test]
fn aggregators_that_all_jump_ahead_neither_hide_nor_purge_a_report() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    save_dated_report(&cluster, "expires-tomorrow", "expires_at", DAY);
    save_dated_report(&cluster, "expired", "expires_at", -DAY);
    assert_eq!(get_report_state(&cluster, "expired"), "expired");
    for name in ["a0", "a1", "a2"] {
        restart_with_clock_error(&cluster, name, DAY * 2);
    }
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(get_report_state(&cluster, "expires-tomorrow"), "live");

    // A new process cannot tell the aggregators' error from one of its own clock.
    restart_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    let purge = json!({"expired_before": Timestamp::now() + DAY * 2}).to_string();
    wait_until("the refusal of a purge", || {
        let response = cluster.send(NODE, "POST", "/v1/report-purges", &purge);
        assert_eq!(response.status, 503, "{response:?}");
        let has_cause = response.text.contains("behind the aggregators' clocks");
        has_cause.then_some(()).ok_or(response)
    });
    for name in ["a0", "a1", "a2"] {
        restart_with_clock_error(&cluster, name, SignedDuration::ZERO);
    }
    wait_until("the report is live", || {
        let state = get_report_state(&cluster, "expires-tomorrow");
        (state == "live").then_some(()).ok_or(state)
    });
}
