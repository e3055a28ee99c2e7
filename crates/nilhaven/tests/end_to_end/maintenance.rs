//! The steps for taking a member down, and the advice that `status` gives.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::attestation::{build_node_command, wait_for_status};
use crate::harness::{TestCluster, VISIBILITY_DELAY, build_query, build_report, wait_until};

const MEMBER_COUNT: usize = 6;

fn start_cluster() -> TestCluster {
    TestCluster::start_with(|spec| spec.nodes_per_member = 1)
}

fn get_node(member_index: usize) -> String {
    format!("m0{member_index}-0")
}

fn get_status(cluster: &TestCluster, node: &str) -> Value {
    cluster.send(node, "GET", "/v1/status", "").json
}

/// Imports `count` reports at m02, of which the last is on `mule`.
fn import_reports(cluster: &TestCluster, count: usize) {
    let others = (1..count).map(|index| build_report(&format!("case-{index}"), &["other"]));
    let reports = Vec::from_iter(others.chain([build_report("case-0", &["mule"])]));
    let body = json!({"reports": reports, "allowance": "import"}).to_string();
    let response = cluster.send_until_available("m02-0", "POST", "/v1/reports/batch", &body);
    assert_eq!(response.status, 200, "{response:?}");
}

/// Waits for a verdict that covers m02 and counts its report, after any earlier lease has ended.
fn assert_member_stays_covered(cluster: &TestCluster) {
    std::thread::sleep(VISIBILITY_DELAY);
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
}

#[test]
fn member_that_stops_right_after_an_import_publishes_a_last_version() {
    let cluster = start_cluster();
    cluster.wait_for_holder_count("m02-0", 5);
    import_reports(&cluster, 1_000);
    cluster.processes.stop_node("m02-0").unwrap();
    assert_member_stays_covered(&cluster);
}

#[test]
fn first_covered_verdict_after_a_stop_has_the_last_report() {
    let cluster = start_cluster();
    cluster.wait_for_holder_count("m02-0", 5);
    let report = build_report("case-0", &["mule"]).to_string();
    cluster.send_until_available("m02-0", "POST", "/v1/reports", &report);
    cluster.processes.stop_node("m02-0").unwrap();
    let verdict = cluster.wait_for_responders("m00-0", &["mule"], 5);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1, "{verdict}");
}

#[test]
fn coverage_in_the_status_after_an_import_survives_a_crash() {
    let cluster = start_cluster();
    cluster.wait_for_holder_count("m02-0", 5);
    import_reports(&cluster, 1_000);
    cluster.wait_for_coverage("m02-0");
    cluster.kill_member("m02");
    assert_member_stays_covered(&cluster);
}

#[test]
fn small_import_and_purge_do_not_withdraw_the_member() {
    let cluster = start_cluster();
    let mut expired = build_report("expired", &["other"]);
    expired["expires_at"] = "2025-01-06T00:00:00Z".into();
    cluster.send_until_available("m02-0", "POST", "/v1/reports", &expired.to_string());
    cluster.wait_for_holder_count("m02-0", 5);
    import_reports(&cluster, 1);
    wait_until("a purged report", || {
        let body = r#"{"expired_before": "2025-02-01T00:00:00Z"}"#;
        let response = cluster.send("m02-0", "POST", "/v1/report-purges", body);
        (response.json["purged"] == 1).then_some(()).ok_or(response)
    });
    cluster.kill_member("m02");
    assert_member_stays_covered(&cluster);
}

/// Stops the members `stopped` while every member has all its holders, and restarts them after `check`.
fn run_with_stopped<T>(cluster: &TestCluster, stopped: &[usize], check: impl FnOnce() -> T) -> T {
    for index in 0..MEMBER_COUNT {
        cluster.wait_for_holder_count(&get_node(index), 5);
    }
    let nodes = Vec::from_iter(stopped.iter().map(|&index| get_node(index)));
    for node in &nodes {
        cluster.processes.stop_node(node).unwrap();
    }
    let result = check();
    cluster.restart_nodes(&Vec::from_iter(nodes.iter().map(String::as_str)));
    result
}

/// Returns what a query of `querier_index` gets, once every aggregator forecasts just that.
fn compare_forecasts(
    cluster: &TestCluster,
    stopped: &[usize],
    querier_index: usize,
) -> &'static str {
    wait_until("forecasts that match a query", || {
        let answer = (cluster.query_once(&get_node(querier_index), &build_query(&["mule"]))).json;
        let outcome = match answer["complete"].as_bool() {
            Some(true) => "complete",
            Some(false) => "incomplete",
            None => "refused",
        };
        for aggregator in ["a0", "a1", "a2"] {
            let members = get_status(cluster, aggregator)["members"].take();
            let is_current = (0..MEMBER_COUNT)
                .all(|index| members[index]["answering"] != stopped.contains(&index));
            if !is_current || members[querier_index]["queries"] != outcome {
                return Err((answer, members));
            }
        }
        Ok(outcome)
    })
}

#[test]
fn advice_matches_the_queries_for_every_pair_of_stopped_members() {
    let cluster = start_cluster();
    let mut outcomes_by_pair = BTreeMap::new();
    for first in 0..MEMBER_COUNT {
        for second in first + 1..MEMBER_COUNT {
            let pair = [first, second];
            let outcomes = run_with_stopped(&cluster, &pair, || {
                let queriers = (0..MEMBER_COUNT).filter(|index| !pair.contains(index));
                Vec::from_iter(queriers.map(|querier| {
                    let outcome = compare_forecasts(&cluster, &pair, querier);
                    if outcome == "refused" {
                        let fault = format!("the queries of member m0{querier} are refused");
                        wait_for_status(&cluster, "a0", &fault);
                    }
                    outcome
                }))
            });
            outcomes_by_pair.insert(pair, outcomes);
        }
    }
    let is_harmless = |outcomes: &Vec<&str>| outcomes.iter().all(|&outcome| outcome == "complete");
    assert!(outcomes_by_pair.values().any(is_harmless));
    assert!(
        outcomes_by_pair
            .values()
            .any(|outcomes| outcomes.contains(&"refused"))
    );

    let wait_for_advice = |member_index: usize, outcomes: &Vec<&str>| {
        let node = get_node(member_index);
        wait_until(&format!("advice at {node} for {outcomes:?}"), || {
            let advice = get_status(&cluster, &node)["coverage"]["maintenance"].take();
            let output = build_node_command(&cluster, &node, &["status"]).output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            let expected_cell = if is_harmless(outcomes) {
                " safe"
            } else {
                " postpone"
            };
            let is_correct = (advice == "safe") == is_harmless(outcomes)
                && (advice == "queries_refused") == outcomes.contains(&"refused")
                && text.lines().any(|line| line.ends_with(expected_cell));
            is_correct.then_some(()).ok_or((advice, text))
        });
    };
    for first in 0..MEMBER_COUNT {
        // With every member running, any one may stop.
        wait_for_advice(first, &vec!["complete"]);
        run_with_stopped(&cluster, &[first], || {
            for second in (0..MEMBER_COUNT).filter(|&index| index != first) {
                wait_for_advice(
                    second,
                    &outcomes_by_pair[&[first.min(second), first.max(second)]],
                );
            }
        });
    }
}

#[test]
fn query_that_requires_all_members_is_refused_until_an_uncovered_one_returns() {
    let cluster =
        TestCluster::start_with(|spec| (spec.nodes_per_member, spec.min_responders) = (1, 2));
    cluster.wait_for_holder_count("m02-0", 5);
    // The member publishes again 2 s after an unstaged import, so a slow kill needs another one.
    wait_until("a verdict without the member", || {
        import_reports(&cluster, 1_000);
        cluster.kill_member("m02");
        std::thread::sleep(VISIBILITY_DELAY);
        let verdict = cluster
            .query_until_final("m00-0", &build_query(&["mule"]))
            .json;
        if verdict["complete"] == false {
            return Ok(());
        }
        cluster.restart_member("m02");
        Err(verdict)
    });
    let mut query = build_query(&["mule"]);
    query["require_complete"] = true.into();
    wait_until("a refusal by the coordinator", || {
        let refusal = cluster.query_once("m00-0", &query).json;
        assert_eq!(refusal["final"], false, "{refusal}");
        (refusal["cause"] == "too_few_responders")
            .then_some(())
            .ok_or(refusal)
    });
    cluster.restart_member("m02");
    let verdict = cluster.query_until_final("m00-0", &query).json;
    assert_eq!(verdict["complete"], true);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1);
}
