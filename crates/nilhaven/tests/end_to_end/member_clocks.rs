//! Expiry, purges and decay while wall clocks are wrong.

use std::net::TcpStream;
use std::path::PathBuf;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use nilhaven_config::{AggregatorConfig, MemberConfig};
use nilhaven_scoring::ScorerConfig;
use serde_json::{Value, json};

use crate::harness::{RECOVERY_TOKEN, TestCluster, build_command, build_report, wait_until};

const DAY: SignedDuration = SignedDuration::from_hours(24);
const YEAR: SignedDuration = SignedDuration::from_hours(365 * 24);
/// The only node of the member under test, and so its store's leader.
const NODE: &str = "m02-0";
const AGGREGATORS: [&str; 3] = ["a0", "a1", "a2"];
/// Covers the timeout of the links, and several passes of the leader's expiry check.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// Restarts node `name` with a wall clock error of `offset`, and waits until it listens.
pub fn restart_with_clock_error(cluster: &TestCluster, name: &str, offset: SignedDuration) {
    cluster.processes.kill_node(name).unwrap();
    start_with_clock_error(cluster, name, offset);
}

pub fn start_with_clock_error(cluster: &TestCluster, name: &str, offset: SignedDuration) {
    let path = &cluster.file.find_node(name).unwrap().config;
    let offset_ms = Some(offset.as_millis() as i64);
    if name.starts_with('m') {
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

/// Reads with `unverified=true` and `http.recovery_token`, which a node requires while it cannot reach the aggregators.
fn get_unverified_report_state(cluster: &TestCluster, report_id: &str) -> Value {
    let path = format!("/v1/reports/{report_id}?unverified=true");
    wait_until("a status other than 503", || {
        let mut response = cluster.send_with_token(NODE, RECOVERY_TOKEN, "GET", &path, "");
        match response.status {
            503 => Err(response),
            _ => Ok(response.json["state"].take()),
        }
    })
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
    let assert_report_survives_partition = |expected_cause: &str| {
        std::thread::sleep(OBSERVATION_TIME);
        let state = get_unverified_report_state(&cluster, "expires-tomorrow");
        assert_eq!(state, "live");
        let response = cluster.send(NODE, "POST", "/v1/report-purges", &purge);
        assert!(
            response.status == 503 && response.text.contains(expected_cause),
            "{response:?}"
        );
    };
    cluster.set_recovery_token(NODE);
    // The first partition includes the node's start, and the second begins while it runs.
    set_partition(&cluster, true);
    restart_with_clock_error(&cluster, NODE, DAY * 2);
    // The purge's audit entry comes first, and needs a verified history.
    assert_report_survives_partition("cannot rule out that its disks are empty or old");
    set_partition(&cluster, false);
    wait_for_score_sum(&cluster, "expires-tomorrow", 1);
    let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 0, "{response:?}");
    cluster.wait_for_coverage(NODE);
    set_partition(&cluster, true);
    assert_report_survives_partition("the time is unknown");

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

/// Saves the reports `expires-tomorrow` and `expired`, and returns the body of a purge of both.
fn save_expiring_reports(cluster: &TestCluster) -> String {
    save_dated_report(cluster, "expires-tomorrow", "expires_at", DAY);
    save_dated_report(cluster, "expired", "expires_at", -DAY);
    wait_for_report_state(cluster, "expired", "expired");
    json!({"expired_before": Timestamp::now() + DAY * 2}).to_string()
}

fn wait_for_report_state(cluster: &TestCluster, report_id: &str, expected: &str) {
    wait_until("the expected state of the report", || {
        let state = get_report_state(cluster, report_id);
        (state == expected).then_some(()).ok_or(state)
    });
}

/// Checks that expiry follows the real time, in which `expires-tomorrow` is live.
fn assert_expiry_follows_real_time(cluster: &TestCluster) {
    save_dated_report(cluster, "expires-soon", "expires_at", DAY / 86_400);
    wait_for_report_state(cluster, "expires-soon", "expired");
    assert_eq!(get_report_state(cluster, "expires-tomorrow"), "live");
}

/// Checks that `purge` erases `expired`, and not `expires-tomorrow`.
fn assert_purge_follows_real_time(cluster: &TestCluster, purge: &str) {
    let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", purge);
    assert_eq!(response.json["next_after"], Value::Null, "{response:?}");
    let response = cluster.send_until_available(NODE, "GET", "/v1/reports/expired", "");
    assert_eq!(response.json["code"], "report_retracted");
    assert_eq!(get_report_state(cluster, "expires-tomorrow"), "live");
}

/// Without a confirmation, `purge` must be refused, and one up to the present must erase only `expired`.
fn assert_future_purge_is_safe(cluster: &TestCluster, purge: &str, is_confirmed: bool) {
    if is_confirmed {
        return assert_purge_follows_real_time(cluster, purge);
    }
    wait_until("a refusal that asks for a confirmation", || {
        let response = cluster.send(NODE, "POST", "/v1/report-purges", purge);
        assert_eq!(response.status, 503, "{response:?}");
        (response.text.contains("confirm-time"))
            .then_some(())
            .ok_or(response)
    });
    let purge = json!({"expired_before": Timestamp::now()}).to_string();
    assert_purge_follows_real_time(cluster, &purge);
}

fn get_clock_path(cluster: &TestCluster, name: &str) -> PathBuf {
    let config_path = &cluster.file.find_node(name).unwrap().config;
    config_path.with_file_name("manifests/clock.json")
}

/// Edits the saved clock of the stopped node `name`.
pub fn edit_clock_file(cluster: &TestCluster, name: &str, edit: impl FnOnce(&mut Value)) {
    let path = get_clock_path(cluster, name);
    let mut file: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    edit(&mut file["content"]);
    std::fs::write(&path, file.to_string()).unwrap();
}

#[test]
fn aggregators_that_all_jump_ahead_neither_hide_nor_purge_a_report() {
    check_jump_of_all_aggregators(false);
}

#[test]
fn aggregators_that_all_jump_ahead_neither_hide_nor_purge_a_report_after_a_confirmation() {
    check_jump_of_all_aggregators(true);
}

fn check_jump_of_all_aggregators(is_confirmed: bool) {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // A confirmation after the jump would adopt the wrong time.
    for node in cluster.file.members[2]
        .nodes
        .iter()
        .filter(|_| is_confirmed)
    {
        cluster.send_until_available(&node.name, "POST", "/v1/time-confirmations", "{}");
    }
    let purge = save_expiring_reports(&cluster);
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, DAY * 2);
    }
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(get_report_state(&cluster, "expires-tomorrow"), "live");

    restart_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    assert_expiry_follows_real_time(&cluster);
    assert_future_purge_is_safe(&cluster, &purge, is_confirmed);
}

#[test]
fn nodes_that_start_while_every_clock_is_ahead_neither_hide_nor_purge_a_report() {
    check_start_while_every_clock_is_ahead(false);
}

#[test]
fn nodes_that_start_while_every_clock_is_ahead_neither_hide_nor_purge_a_report_after_a_confirmation()
 {
    check_start_while_every_clock_is_ahead(true);
}

fn check_start_while_every_clock_is_ahead(is_confirmed: bool) {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 3);
    // A confirmation after the jump would adopt the wrong time.
    for node in cluster.file.members[2]
        .nodes
        .iter()
        .filter(|_| is_confirmed)
    {
        cluster.send_until_available(&node.name, "POST", "/v1/time-confirmations", "{}");
    }
    let purge = save_expiring_reports(&cluster);
    cluster.kill_member("m02");
    // Two nodes are replaced, so only the third has observed the time.
    for name in [NODE, "m02-1"] {
        cluster.processes.erase_data(name).unwrap();
        let _ = std::fs::remove_file(get_clock_path(&cluster, name));
    }
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, DAY * 2);
    }
    for name in [NODE, "m02-1"] {
        start_with_clock_error(&cluster, name, DAY * 2);
    }
    std::thread::sleep(OBSERVATION_TIME / 2);
    start_with_clock_error(&cluster, "m02-2", DAY * 2);
    assert_expiry_follows_real_time(&cluster);
    assert_future_purge_is_safe(&cluster, &purge, is_confirmed);
    let status = cluster.send(NODE, "GET", "/v1/status", "").json;
    let fault = status["store"]["clock_error"].as_str().unwrap();
    assert!(fault.contains("nilhaven confirm-time"), "{fault}");
}

/// Stops the member, and edits its clock file as a reboot after `outage` would leave it.
fn simulate_reboot(cluster: &TestCluster, outage: SignedDuration) {
    let path = get_clock_path(cluster, NODE);
    let read_file = || serde_json::from_slice::<Value>(&std::fs::read(&path).unwrap()).unwrap();
    wait_until("the starts of a majority of aggregators", || {
        let starts = read_file()["content"]["aggregator_starts"].take();
        (starts.as_object().unwrap().len() >= 2)
            .then_some(())
            .ok_or(starts)
    });
    cluster.kill_member("m02");
    edit_clock_file(cluster, NODE, |clock| {
        clock["boot_id"] = json!("another boot");
        let origin = &mut clock["observation"]["time"]["origin_unix_ms"];
        *origin = json!(origin.as_i64().unwrap() - outage.as_millis() as i64);
    });
}

fn wait_for_uncertain_expiry(cluster: &TestCluster) {
    wait_until("a status that asks for a confirmation", || {
        let status = cluster.send(NODE, "GET", "/v1/status", "").text;
        (status.contains("uncertain which reports count")
            && status.contains("nilhaven confirm-time"))
        .then_some(())
        .ok_or(status)
    });
}

fn confirm_time(cluster: &TestCluster) {
    let url = &cluster.file.find_node(NODE).unwrap().url;
    wait_until("the confirmation", || {
        let output = build_command(&["confirm-time", "--url", url])
            .env("NILHAVEN_TOKEN", cluster.file.get_api_token(NODE).unwrap())
            .output()
            .unwrap();
        output.status.success().then_some(()).ok_or(output)
    });
}

#[test]
fn clocks_of_the_nodes_alone_purge_nothing_until_the_time_is_confirmed() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let create_purge = |time: Timestamp| json!({"expired_before": time}).to_string();
    let future_purge = create_purge(Timestamp::now() + YEAR);
    let count_purged = |report_id, purge: &str| {
        save_dated_report(&cluster, report_id, "expires_at", -DAY);
        let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", purge);
        response.json["purged"].as_u64()
    };
    assert_eq!(
        count_purged("first", &create_purge(Timestamp::now())),
        Some(1)
    );
    save_dated_report(&cluster, "second", "expires_at", -DAY);
    wait_for_report_state(&cluster, "second", "expired");
    let response = cluster.send(NODE, "POST", "/v1/report-purges", &future_purge);
    assert!(
        response.status == 503 && response.text.contains("confirm-time"),
        "{response:?}"
    );
    confirm_time(&cluster);
    assert_eq!(count_purged("third", &future_purge), Some(2));
}

#[test]
fn outage_with_a_reboot_needs_no_confirmation_while_the_aggregators_run() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let purge = save_expiring_reports(&cluster);
    simulate_reboot(&cluster, DAY * 2);
    start_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    assert_expiry_follows_real_time(&cluster);
    wait_for_score_sum(&cluster, "expires-tomorrow", 1);
    // Only the purge needs it, because it names a time ahead of every clock.
    confirm_time(&cluster);
    assert_purge_follows_real_time(&cluster, &purge);
}

#[test]
fn member_that_cannot_tell_the_time_after_a_reboot_does_not_count_until_a_confirmation() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let purge = save_expiring_reports(&cluster);
    simulate_reboot(&cluster, SignedDuration::ZERO);
    // To the node, this is the same as an outage of two days.
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, DAY * 2);
    }
    start_with_clock_error(&cluster, NODE, DAY * 2);
    wait_for_uncertain_expiry(&cluster);
    let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 1, "{response:?}");
    assert_eq!(get_report_state(&cluster, "expires-tomorrow"), "live");
    wait_until("the member's withdrawal", || {
        let status = cluster.send(NODE, "GET", "/v1/status", "").text;
        status.contains("withdrawn").then_some(()).ok_or(status)
    });
    // Without the member's cohort, only queries of the next cohort reach k. The node creates the ID, by the committee's clock.
    let query = json!({"identifiers": [{"type": "device", "value": "expires-tomorrow"}]});
    wait_until("a verdict that omits the member", || {
        let response = cluster.query_once("m04-0", &query);
        (response.json["complete"] == false && response.json["members_counted"] == 4)
            .then_some(())
            .ok_or(response)
    });

    confirm_time(&cluster);
    restart_with_clock_error(&cluster, NODE, DAY * 2);
    let response = cluster.send_until_available(NODE, "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 1, "{response:?}");
    cluster.wait_for_coverage(NODE);
}

#[test]
fn outage_with_a_reboot_needs_no_confirmation_while_the_other_members_run() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let purge = save_expiring_reports(&cluster);
    simulate_reboot(&cluster, DAY * 2);
    // The aggregators' recorded starts precede the outage too, so their new uptimes do not cover it.
    edit_clock_file(&cluster, NODE, |clock| {
        for start in clock["aggregator_starts"]
            .as_object_mut()
            .unwrap()
            .values_mut()
        {
            *start = json!(start.as_i64().unwrap() - (DAY * 2).as_millis() as i64);
        }
    });
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, SignedDuration::ZERO);
    }
    start_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    wait_for_score_sum(&cluster, "expires-tomorrow", 1);
    assert_expiry_follows_real_time(&cluster);
    // Only the purge needs it, because it names a time ahead of every clock.
    confirm_time(&cluster);
    assert_purge_follows_real_time(&cluster, &purge);
}

#[test]
fn member_that_cannot_tell_the_day_neither_publishes_nor_holds_nor_gives_details() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // The report does not expire, so the member stays ready.
    save_dated_report(&cluster, "recent", "confirmed_at", -DAY * 29);
    let request_details = || {
        let body = json!({"identifier": {"type": "device", "value": "recent"}});
        cluster.send("m00-0", "POST", "/v1/flag-details", &body.to_string())
    };
    cluster.wait_for_holder_count("m00-0", 5);
    simulate_reboot(&cluster, SignedDuration::ZERO);
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, DAY * 3);
    }
    start_with_clock_error(&cluster, NODE, DAY * 3);
    // The node creates the query ID, by the committee's clock.
    let query = json!({"identifiers": [{"type": "device", "value": "recent"}]});
    wait_until("a verdict that counts the member live", || {
        let response = cluster.query_once("m00-0", &query);
        (response.json["responders"] == 6)
            .then_some(())
            .ok_or(response)
    });
    wait_until("the member's withdrawal", || {
        let status = cluster.send(NODE, "GET", "/v1/status", "").json;
        (status["coverage"]["reason"] == "withdrawn")
            .then_some(())
            .ok_or(status)
    });
    assert_eq!(request_details().json["code"], "details_incomplete");
    cluster.wait_for_holder_count("m00-0", 4);

    confirm_time(&cluster);
    cluster.wait_for_coverage(NODE);
    cluster.wait_for_holder_count("m00-0", 5);
    wait_until("the details", || {
        let details = request_details().json;
        (details["flagged_by"] == 1 && details["recent"] == 0)
            .then_some(())
            .ok_or(details)
    });
}

#[test]
fn unreadable_clock_file_is_kept_until_a_confirmation() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    save_expiring_reports(&cluster);
    simulate_reboot(&cluster, SignedDuration::ZERO);
    let path = get_clock_path(&cluster, NODE);
    std::fs::write(&path, "{").unwrap();
    start_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    wait_for_uncertain_expiry(&cluster);
    save_dated_report(&cluster, "saved-meanwhile", "expires_at", DAY);
    assert_eq!(std::fs::read(&path).unwrap(), b"{");
    confirm_time(&cluster);
    wait_for_score_sum(&cluster, "expires-tomorrow", 1);
}

#[test]
fn confirmation_survives_the_node_that_took_it() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 3);
    save_expiring_reports(&cluster);
    cluster.kill_member("m02");
    for name in AGGREGATORS {
        restart_with_clock_error(&cluster, name, DAY * 2);
    }
    for name in [NODE, "m02-1", "m02-2"] {
        start_with_clock_error(&cluster, name, DAY * 2);
    }
    wait_for_report_state(&cluster, "expires-tomorrow", "live");
    confirm_time(&cluster);
    cluster.processes.kill_node(NODE).unwrap();
    wait_until("the expiry at a sibling", || {
        let response = cluster.send("m02-1", "GET", "/v1/reports/expires-tomorrow", "");
        (response.json["state"] == "expired")
            .then_some(())
            .ok_or(response)
    });
}

#[test]
fn read_shows_an_overdue_report_as_expired_before_the_leader_can_expire_it() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let lifetime = SignedDuration::from_secs(5);
    save_dated_report(&cluster, "expires-soon", "expires_at", lifetime);
    cluster.processes.kill_node(NODE).unwrap();
    cluster.set_recovery_token(NODE);
    // The partition prolongs the moment after a start in which the agreed time is unknown.
    set_partition(&cluster, true);
    std::thread::sleep(lifetime.unsigned_abs() + OBSERVATION_TIME);
    start_with_clock_error(&cluster, NODE, SignedDuration::ZERO);
    let state = get_unverified_report_state(&cluster, "expires-soon");
    assert_eq!(state, "expired");
}
