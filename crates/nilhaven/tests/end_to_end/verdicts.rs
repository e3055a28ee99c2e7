//! Reports, verdicts, retries and refusals.

use std::time::{Duration, Instant};

use nilhaven_config::MemberConfig;
use serde_json::{Value, json};

use crate::harness::{TestCluster, build_query, build_report, wait_until};

/// Returns `[flagged_by, score_sum]` of each identifier of a verdict.
fn list_sums(verdict: &Value) -> Value {
    let identifiers = verdict["identifiers"].as_array().unwrap();
    identifiers
        .iter()
        .map(|result| json!([result["flagged_by"], result["score_sum"]]))
        .collect()
}

#[test]
fn reports_at_three_members_are_flagged_by_three_at_a_fourth() {
    let cluster = TestCluster::start();
    cluster.save_report("m01-0", "case-1", &["mule", "single"]);
    cluster.save_report("m02-1", "case-1", &["mule"]);
    cluster.save_report("m04-2", "case-1", &["mule"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 3);

    let verdict = wait_until("all replicas to apply the reports", || {
        let verdict = cluster.wait_for_responders("m00-1", &["unreported", "mule", "single"], 6);
        if list_sums(&verdict) == json!([[0, 0], [3, 3], [1, 1]]) {
            Ok(verdict)
        } else {
            Err(verdict)
        }
    });
    assert_eq!(verdict["verdict"], "known_fraud");
    assert_eq!(verdict["min_responders"], 4);
    for (index, expected) in ["clear", "known_fraud", "suspicious"]
        .into_iter()
        .enumerate()
    {
        assert_eq!(verdict["identifiers"][index]["verdict"], expected);
    }
}

#[test]
fn retried_report_counts_once_and_retracted_report_stays_retracted() {
    let cluster = TestCluster::start();
    let post_report = |node, devices: &[&str]| {
        cluster.send_until_available(
            node,
            "POST",
            "/v1/reports",
            &build_report("case-1", devices).to_string(),
        )
    };
    // A replica applies reports in order, so a visible marker proves that the earlier writes are too.
    let get_sums_after_marker = |marker: &str| {
        cluster.save_report("m02-0", marker, &[marker]);
        wait_until("the marker report", || {
            let sums = list_sums(&cluster.wait_for_responders("m00-0", &["mule", marker], 6));
            if sums[1] == json!([1, 1]) {
                Ok(sums[0].clone())
            } else {
                Err(sums)
            }
        })
    };

    assert_eq!(post_report("m02-0", &["mule"]).status, 201);
    for node in ["m02-0", "m02-1", "m02-2"] {
        assert_eq!(post_report(node, &["mule"]).status, 200);
    }
    post_report("m02-1", &["other"]).assert_problem(409, "report_id_conflict");
    assert_eq!(get_sums_after_marker("marker-1"), json!([1, 1]));

    cluster.save_report("m02-1", "case-2", &["mule"]);
    assert_eq!(get_sums_after_marker("marker-2"), json!([1, 2]));

    let retraction = cluster.send_until_available("m02-2", "DELETE", "/v1/reports/case-1", "");
    assert!(matches!(retraction.status, 200 | 204), "{retraction:?}");
    assert_ne!(post_report("m02-0", &["mule"]).status, 201);
    assert_eq!(get_sums_after_marker("marker-3"), json!([1, 1]));
}

#[test]
fn retried_query_gets_the_same_body_from_other_nodes_after_scores_change() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["mule"]);
    let first = cluster.wait_for_flags("m00-0", "mule", 6, 1);
    cluster.save_report("m04-0", "case-1", &["mule"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 2);

    let build_retry = |device| {
        let mut query = build_query(&[device]);
        query["query_id"] = first.json["query_id"].clone();
        query
    };
    for node in ["m00-0", "m00-1", "m00-2"] {
        assert_eq!(
            cluster.query_until_final(node, &build_retry("mule")).text,
            first.text
        );
    }
    cluster
        .query_until_final("m00-1", &build_retry("other"))
        .assert_problem(409, "query_id_conflict");
    // Query IDs are scoped to their member.
    assert_eq!(
        cluster
            .query_until_final("m03-0", &build_retry("other"))
            .status,
        200
    );
}

#[test]
fn too_few_members_give_a_refusal_within_the_deadline() {
    let cluster = TestCluster::start();
    cluster.wait_for_responders("m00-0", &["device"], 6);
    cluster.kill_member("m02");
    cluster.kill_member("m03");
    // A paused member keeps its connections, so only the deadline can end the wait for it.
    let paused_nodes = ["m05-0", "m05-1", "m05-2"];
    for node in paused_nodes {
        cluster.processes.pause_node(node).unwrap();
    }

    let mut latencies: Vec<Duration> = (0..9)
        .map(|_| {
            let start = Instant::now();
            let response = cluster.query_once("m00-0", &build_query(&["device"]));
            assert_eq!(
                (response.status, &response.json["status"]),
                (200, &json!("not_enough_members"))
            );
            assert_eq!(response.json.get("identifiers"), None);
            start.elapsed()
        })
        .collect();
    latencies.sort();
    // The median tolerates the scheduler delaying this test's own thread.
    assert!(latencies[4] < Duration::from_millis(200), "{latencies:?}");

    // The refusal is final once the paused member's connections time out, which leaves fewer than k.
    let query = build_query(&["device"]);
    let refusal = cluster.query_until_final("m00-0", &query);
    assert_eq!(refusal.json["cause"], "too_few_responders");
    cluster.restart_member("m02");
    cluster.restart_member("m03");
    for node in paused_nodes {
        cluster.processes.resume_node(node).unwrap();
    }
    cluster.wait_for_responders("m00-0", &["device"], 6);
    assert_eq!(
        cluster.query_until_final("m00-1", &query).text,
        refusal.text
    );
}

#[test]
fn answers_stay_correct_while_aggregators_and_a_member_are_down() {
    let cluster = TestCluster::start_with(|spec| spec.aggregators = 5);
    for node in ["m01-0", "m02-0", "m05-0"] {
        cluster.save_report(node, "case-1", &["mule"]);
    }
    let first = cluster.wait_for_flags("m00-0", "mule", 6, 3);
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = first.json["query_id"].clone();
    // Every replica must have the reports before exact sums can be asserted of every verdict.
    std::thread::sleep(Duration::from_secs(5));
    let check_answers = |gateway: &str, responder_count, expected_sums: Value| {
        for index in 0..3 {
            // A new identifier is not in the token cache, so it exercises the OPRF servers.
            let unreported = format!("unreported-{responder_count}-{index}");
            let verdict =
                cluster.wait_for_responders(gateway, &["mule", &unreported], responder_count);
            assert_eq!(list_sums(&verdict), json!([expected_sums, [0, 0]]));
        }
        assert_eq!(cluster.query_until_final(gateway, &retry).text, first.text);
    };

    for aggregator in ["a0", "a3"] {
        cluster.processes.kill_node(aggregator).unwrap();
    }
    check_answers("m00-1", 6, json!([3, 3]));

    cluster.wait_for_coverage("m05-0");
    cluster.kill_member("m05");
    check_answers("m00-2", 5, json!([3, 3]));

    cluster.processes.erase_data("a0").unwrap();
    cluster.restart_nodes(&["a0", "a3"]);
    cluster.restart_member("m05");
    for aggregator in ["a1", "a2"] {
        cluster.processes.kill_node(aggregator).unwrap();
    }
    check_answers("m00-0", 6, json!([3, 3]));
}

/// Empties all aggregators' disks after an answer at m00-0, which is down until they vote if `restarts_querier`.
fn assert_answer_expires_with_empty_disks(restarts_querier: bool) {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = cluster.wait_for_responders("m00-0", &["mule"], 6)["query_id"].clone();
    let aggregators = ["a0", "a1", "a2"];
    if restarts_querier {
        let config = MemberConfig::load(&cluster.file.find_node("m00-0").unwrap().config).unwrap();
        let path = config.manifest_dir.join("openings.json");
        wait_until("the positions of all three logs to be saved", || {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            (text.matches("vote_count").count() == 3)
                .then_some(())
                .ok_or(text)
        });
        cluster.kill_member("m00");
    }
    for name in aggregators {
        cluster.processes.kill_node(name).unwrap();
        cluster.processes.erase_data(name).unwrap();
    }
    if restarts_querier {
        cluster.restart_nodes(&aggregators);
        cluster.processes.start_node("m00-0").unwrap();
    } else {
        for name in aggregators {
            cluster.processes.start_node(name).unwrap();
        }
    }
    wait_until("m00-0 to report the loss", || {
        let response = cluster.try_send("m00-0", "GET", "/readyz", "");
        let text = response.map(|response| response.text).unwrap_or_default();
        text.contains("empty or old disks")
            .then_some(())
            .ok_or(text)
    });
    let response = wait_until("m00-0 to respond", || {
        cluster.try_send("m00-0", "POST", "/v1/verdicts", &retry.to_string())
    });
    assert_ne!(response.json["final"], true, "{response:?}");
}

#[test]
fn earlier_answer_expires_after_all_aggregator_disks_are_emptied() {
    assert_answer_expires_with_empty_disks(false);
}

#[test]
fn restarted_member_node_shows_that_all_aggregator_disks_are_emptied() {
    assert_answer_expires_with_empty_disks(true);
}

#[test]
fn lost_aggregator_majority_gives_a_provisional_refusal() {
    let cluster = TestCluster::start();
    for aggregator in ["a0", "a1"] {
        cluster.processes.kill_node(aggregator).unwrap();
    }
    let query = build_query(&["device"]);
    let refusal = cluster.query_once("m00-0", &query).json;
    assert_eq!(
        (&refusal["final"], &refusal["cause"]),
        (&json!(false), &json!("quorum_unreachable"))
    );

    cluster.restart_nodes(&["a0", "a1"]);
    cluster.wait_for_responders("m00-0", &["device"], 6);
    assert_eq!(
        cluster.query_until_final("m00-0", &query).json["final"],
        true
    );
}

#[test]
fn query_with_skipped_identifier_is_bound_to_the_valid_ones() {
    let cluster = TestCluster::start();
    cluster.save_report("m01-0", "case-1", &["mule"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    let (mut query, verdict) = wait_until("a verdict that counts the report", || {
        let mut query = build_query(&["replaced", "mule"]);
        query["identifiers"][0] = json!({"type": "card", "value": "4111111111111112"});
        query["skip_invalid"] = json!(true);
        let answer = cluster.query_until_final("m00-0", &query).json;
        if answer["identifiers"][1]["flagged_by"] == 1 {
            Ok((query, answer))
        } else {
            Err(answer)
        }
    });
    assert_eq!(verdict["verdict"], "suspicious");
    assert_eq!(
        verdict["identifiers"][0]["error"]["field"],
        "identifiers[0].value"
    );
    assert_eq!(cluster.query_until_final("m00-1", &query).json, verdict);

    query["identifiers"][0] = json!({"type": "device", "value": "corrected"});
    wait_until("a conflict", || {
        let response = cluster.query_once("m00-2", &query);
        if response.json["code"] == "query_id_conflict" {
            Ok(())
        } else {
            Err(response.json)
        }
    });
}
