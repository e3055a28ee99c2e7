//! The faults of `nilhaven status`, and `nilhaven explain`. Each fault is caused in real processes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{
    StopOnDrop, TestCluster, build_command, build_query, run_failing, wait_until,
};

const AGGREGATORS: [&str; 5] = ["a0", "a1", "a2", "a3", "a4"];
const M03_NODES: [&str; 3] = ["m03-0", "m03-1", "m03-2"];

/// Runs `test` while m00 and m03 each send about ten queries a second.
fn run_with_queries(cluster: &TestCluster, test: impl FnOnce()) {
    let is_stopped = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(is_stopped);
        for node in ["m00-0", "m03-0"] {
            scope.spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    cluster.query_once(node, &build_query(&["d-1"]));
                    std::thread::sleep(Duration::from_millis(50));
                }
            });
        }
        test();
    });
}

fn inject_faults(cluster: &TestCluster, nodes: &[&str], injection: Value) {
    for node in nodes {
        let response = cluster.send(node, "PUT", "/v1/injection", &injection.to_string());
        assert_eq!(response.status, 200, "{response:?}");
    }
}

/// Runs a client command against `node` alone. Returns whether it succeeded, and its standard output.
fn run_at_node(cluster: &TestCluster, node: &str, arguments: &[&str]) -> (bool, String) {
    let url = &cluster.file.find_node(node).unwrap().url;
    let token = cluster.file.get_api_token(node).unwrap();
    let mut command = build_command(arguments);
    let output = command
        .args(["--url", url, "--token", token])
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

/// Waits until `status` fails with `expected_text`, and the series of the alert has `labels`.
#[track_caller]
fn wait_for_fault(cluster: &TestCluster, node: &str, labels: &str, expected_text: &str) -> String {
    let started_at = Instant::now();
    let text = wait_until(&format!("{labels} at {node}"), || {
        let metrics = cluster.send(node, "GET", "/metrics", "").text;
        if !metrics.contains(&format!("nilhaven_fault{{{labels}}} 1\n")) {
            return Err(cluster.send(node, "GET", "/v1/status", "").json["faults"].to_string());
        }
        match run_at_node(cluster, node, &["status"]) {
            (false, text) if text.contains(expected_text) && text.contains(" degraded ") => {
                Ok(text)
            }
            (_, text) => Err(text),
        }
    });
    println!("{labels} after {:.0?} more:\n{text}", started_at.elapsed());
    text
}

#[track_caller]
fn wait_for_health(cluster: &TestCluster, nodes: &[&str]) {
    for node in nodes {
        wait_until("no fault", || {
            match run_at_node(cluster, node, &["status"]) {
                (true, _) => Ok(()),
                (false, text) => Err(text),
            }
        });
    }
}

#[test]
fn member_that_has_not_started_is_named_to_aggregators_only() {
    let cluster = TestCluster::start_selected(|_| {}, |name| !name.starts_with("m05"));
    run_with_queries(&cluster, || {
        let expected = "verdicts are incomplete: they omit 2 of the manifest's members, because a member has not started";
        let text = wait_for_fault(
            &cluster,
            "m00-0",
            r#"cause="verdicts_incomplete""#,
            expected,
        );
        let metrics = cluster.send("m00-0", "GET", "/metrics", "").text;
        assert!(!(text + &metrics).contains("m05"));
        assert!(!metrics.contains("nilhaven_incomplete_verdicts_total 0\n"));
        let labels = r#"cause="member_missing",member="m05""#;
        wait_for_fault(&cluster, "a0", labels, "member m05 has not started");

        cluster.restart_member("m05");
        wait_for_health(&cluster, &["m00-0", "a0"]);
    });
}

#[test]
fn slow_aggregators_and_slow_own_links_are_told_apart() {
    let cluster = TestCluster::start_with(|spec| spec.aggregators = 5);
    let delay = json!({"link_delay_ms": 50});
    run_with_queries(&cluster, || {
        inject_faults(&cluster, &M03_NODES, delay.clone());
        let labels = r#"cause="member_links_slow",member="m03""#;
        wait_for_fault(&cluster, "a0", labels, "member m03 has slow links");
        wait_for_fault(
            &cluster,
            "m03-0",
            r#"cause="own_links_slow""#,
            "own links are slow",
        );
        inject_faults(&cluster, &M03_NODES, json!({}));
        wait_for_health(&cluster, &["m03-0", "a0"]);

        inject_faults(&cluster, &AGGREGATORS[2..], delay);
        wait_for_fault(
            &cluster,
            "a3",
            r#"cause="own_links_slow""#,
            "own links are slow",
        );
        for node in ["m00-0", "a0"] {
            let text = wait_for_fault(
                &cluster,
                node,
                r#"cause="aggregators_slow""#,
                "round trips to a2 (",
            );
            assert!(
                text.contains("), a3 (") && text.contains("), a4 ("),
                "{text}"
            );
        }
    });
}

#[test]
fn late_member_and_slow_syncs_are_named() {
    let cluster = TestCluster::start();
    run_with_queries(&cluster, || {
        inject_faults(&cluster, &M03_NODES, json!({"scoring_delay_ms": 170}));
        let text = wait_for_fault(
            &cluster,
            "m03-0",
            r#"cause="own_answers_late""#,
            "this node answers late",
        );
        assert!(!text.contains("disk"), "{text}");
        let labels = r#"cause="member_late",member="m03""#;
        wait_for_fault(&cluster, "a0", labels, "member m03 answers late");
        inject_faults(&cluster, &M03_NODES, json!({}));
        wait_for_health(&cluster, &["m03-0", "a0"]);

        inject_faults(&cluster, &AGGREGATORS[..3], json!({"sync_delay_ms": 60}));
        wait_for_fault(&cluster, "a0", r#"cause="disk_slow""#, "the disk is slow");
        wait_for_fault(
            &cluster,
            "m00-0",
            r#"cause="votes_slow""#,
            "disk syncs are slow",
        );
        wait_until("an explanation that names the syncs", || {
            let query = build_query(&["d-1"]);
            cluster.query_once("m00-0", &query);
            let (_, text) = run_at_node(
                &cluster,
                "m00-2",
                &["explain", query["query_id"].as_str().unwrap()],
            );
            (text.contains("disk syncs are slow") && text.contains("votes_slow"))
                .then_some(())
                .ok_or(text)
        });
    });
}

#[test]
fn idle_and_briefly_paused_cluster_raises_no_fault() {
    let cluster = TestCluster::start();
    let assert_no_fault_for = |duration_s| {
        let end = Instant::now() + Duration::from_secs(duration_s);
        while Instant::now() < end {
            for node in ["m00-0", "m03-0", "a0", "a2"] {
                let faults = &cluster.send(node, "GET", "/v1/status", "").json["faults"];
                assert_eq!(faults, &json!([]), "{node}");
            }
            std::thread::sleep(Duration::from_millis(250));
        }
    };
    run_with_queries(&cluster, || {
        let paused_nodes = ["a1", "m02-0", "m02-1", "m02-2", "m04-0", "m04-1", "m04-2"];
        for node in paused_nodes {
            cluster.processes.pause_node(node).unwrap();
        }
        assert_no_fault_for(3);
        for node in paused_nodes {
            cluster.processes.resume_node(node).unwrap();
        }
    });
    assert_no_fault_for(14);
}

#[test]
fn any_node_explains_a_forwarded_query_and_a_refused_one() {
    let cluster = TestCluster::start();
    let fetch_explanation = |node, query: &Value| {
        let path = format!("/v1/queries/{}", query["query_id"].as_str().unwrap());
        cluster.send(node, "GET", &path, "")
    };
    // The third node neither received the query nor ran it.
    let (query, response) = wait_until("a forwarded verdict with all stages", || {
        let query = build_query(&["secret-device"]);
        cluster.query_once("m01-1", &query);
        let response = fetch_explanation("m01-2", &query);
        let attempt = &response.json["attempts"][0];
        match attempt["gateway"] == "m01-0"
            && attempt["outcome"] == "verdict"
            && attempt["opening_ms"].is_number()
        {
            true => Ok((query, response)),
            false => Err(response),
        }
    });
    let [attempt] = &response.json["attempts"].as_array().unwrap()[..] else {
        panic!("expected one attempt: {response:?}");
    };
    assert_eq!(attempt["node"], "m01-1");
    assert!(AGGREGATORS.contains(&attempt["coordinator"].as_str().unwrap()));
    assert!(attempt["evaluation_ms"].as_f64() > Some(0.0) && attempt["collection_ms"].is_number());
    for text in ["secret", "score", "m00", "m02", "m03", "m04", "m05"] {
        assert!(!response.text.contains(text), "{response:?}");
    }
    fetch_explanation("m02-0", &query).assert_problem(404, "not_found");
    cluster
        .send("m01-0", "GET", "/v1/queries/17", "")
        .assert_problem(422, "invalid_request");
    let response = cluster.send_with_token("m01-0", "wrong", "GET", "/v1/queries/17", "");
    response.assert_problem(401, "unauthorized");

    // Without syncs no vote leaves an aggregator.
    inject_faults(&cluster, &AGGREGATORS[..3], json!({"sync_delay_ms": 1000}));
    let text = wait_until("a refusal that names its stage", || {
        let query = build_query(&["secret-device"]);
        cluster.query_once("m01-1", &query);
        let (_, text) = run_at_node(
            &cluster,
            "m01-1",
            &["explain", query["query_id"].as_str().unwrap()],
        );
        match text.contains("no vote had arrived") {
            true => Ok(text),
            false => Err(text),
        }
    });
    println!("{text}");
    for expected in [
        "quorum_unreachable after",
        "  coordinator   a",
        "  evaluation  ",
        "  collection  ",
    ] {
        assert!(text.contains(expected), "{text}");
    }

    cluster.processes.kill_node("m01-0").unwrap();
    let unknown_id = uuid::Uuid::now_v7().to_string();
    let directory = &cluster.processes.get_prepared().spec.directory;
    let error = run_failing(
        build_command(&["explain", &unknown_id, "--member", "m01", "--dir"]).arg(directory),
    );
    assert!(error.contains("m01-0 could not be asked"), "{error}");
}
