//! A member whose own gRPC service computes its levels.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use nilhaven_scoring::testing::TestService;
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use serde_json::Value;

use crate::harness::{TestCluster, VISIBILITY_DELAY, build_command, wait_until};

/// Gives `case_level` to the identifiers of report `case-1`, and 2 to all others. `sent_level`
/// is the `case_level` of the latest call.
fn start_service(
    port: u16,
    case_level: &Arc<AtomicU32>,
    sent_level: &Arc<AtomicU32>,
) -> TestService {
    let (case_level, sent_level) = (Arc::clone(case_level), Arc::clone(sent_level));
    TestService::start_with(port, None, move |request| {
        let level = case_level.load(Ordering::Relaxed);
        sent_level.store(level, Ordering::Relaxed);
        let levels = request.items.iter().map(|item| {
            if item.report_ids == ["case-1"] {
                level
            } else {
                2
            }
        });
        ready(Ok(levels.collect()))
    })
}

fn list_score_sums(verdict: &Value) -> Vec<u64> {
    let identifiers = verdict["identifiers"].as_array().unwrap();
    identifiers
        .iter()
        .map(|identifier| identifier["score_sum"].as_u64().unwrap())
        .collect()
}

/// Runs a subcommand against m02's nodes, and returns its output.
fn run_on_member(cluster: &TestCluster, arguments: &[&str]) -> String {
    let mut command = build_command(&[arguments, &["--member", "m02", "--dir"]].concat());
    command.arg(&cluster.processes.get_prepared().spec.directory);
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

#[test]
fn service_levels_are_summed_rescored_and_kept_while_the_service_is_down() {
    let case_level = Arc::new(AtomicU32::new(4));
    let sent_level = Arc::default();
    let service = start_service(0, &case_level, &sent_level);
    let port = service.get_port();
    let cluster = TestCluster::start_with(|spec| {
        spec.scorers[2] = ScorerConfig::Grpc(ServiceConfig {
            sweep_interval_s: Some(86_400),
            ..ServiceConfig::new(service.get_url())
        });
    });
    let wait_for_sums = |expected: [u64; 2]| {
        wait_until("the service's levels", || {
            let verdict = cluster.wait_for_responders("m04-0", &["mule", "second-mule"], 6);
            (list_score_sums(&verdict) == expected)
                .then_some(())
                .ok_or(verdict)
        });
    };
    let wait_for_fault = |expected: bool| {
        wait_until("the service's state in m02's status", || {
            let text = run_on_member(&cluster, &["status"]);
            (text.contains("the scoring service is unreachable") == expected)
                .then_some(())
                .ok_or(text)
        });
    };
    cluster.save_report("m02-0", "case-1", &["mule"]);
    wait_for_sums([4, 0]);

    // Level 9 is an invalid reply, on which no query depends.
    case_level.store(9, Ordering::Relaxed);
    wait_for_sums([4, 0]);
    // Rechecks also deliver a level, but their delays double, so they cannot do so during each command.
    for level in [2, 1, 4, 2, 1, 4, 2, 3] {
        case_level.store(level, Ordering::Relaxed);
        assert_eq!(
            run_on_member(&cluster, &["rescore"]),
            "every level is up to date\n"
        );
        assert_eq!(sent_level.load(Ordering::Relaxed), level);
        wait_for_sums([level.into(), 0]);
    }

    drop(service);
    cluster.save_report("m02-0", "case-2", &["second-mule"]);
    wait_for_sums([3, 1]);
    wait_for_fault(true);
    for report_id in ["case-3", "case-4", "case-5", "case-6"] {
        cluster.save_report("m02-0", report_id, &["second-mule"]);
    }
    wait_for_sums([3, 4]);
    assert!(run_on_member(&cluster, &["status"]).contains("have a provisional level: 1"));
    wait_until("the metric", || {
        let metrics = cluster.send("m02-1", "GET", "/metrics", "").text;
        (metrics.contains("nilhaven_scoring_unscored_identifiers 1\n"))
            .then_some(())
            .ok_or(metrics)
    });
    cluster.wait_for_coverage("m02-0");
    cluster.kill_member("m02");
    std::thread::sleep(VISIBILITY_DELAY);
    let covered = cluster.wait_for_flags("m04-0", "second-mule", 5, 1).json;
    assert_eq!(list_score_sums(&covered), [4]);
    cluster.restart_member("m02");
    let _service = start_service(port, &case_level, &sent_level);
    wait_for_sums([3, 2]);
    wait_for_fault(false);
}

#[test]
fn level_that_a_verdict_has_shown_is_in_the_cover_and_a_restore_keeps_it_while_the_service_fails_on_it()
 {
    let case_level = Arc::new(AtomicU32::new(3));
    let service = start_service(0, &case_level, &Arc::default());
    let cluster = TestCluster::start_with(|spec| {
        spec.scorers[2] = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    });
    let get_sums = |responder_count| {
        list_score_sums(&cluster.wait_for_responders(
            "m04-0",
            &["mule", "second-mule"],
            responder_count,
        ))
    };
    let wait_for_sums = |expected: [u64; 2]| {
        wait_until("the service's levels", || match get_sums(6) {
            sums if sums == expected => Ok(()),
            sums => Err(sums),
        });
    };
    cluster.wait_for_coverage("m02-0");
    cluster.save_report("m02-0", "case-2", &["second-mule"]);
    cluster.save_report("m02-0", "case-1", &["mule"]);
    wait_for_sums([3, 2]);
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup").display().to_string();
    run_on_member(&cluster, &["backup", &backup_path]);

    // A level needs only a majority of the nodes.
    cluster.processes.kill_node("m02-0").unwrap();
    case_level.store(4, Ordering::Relaxed);
    wait_for_sums([4, 2]);
    for node in ["m02-1", "m02-2"] {
        cluster.processes.kill_node(node).unwrap();
    }
    std::thread::sleep(VISIBILITY_DELAY);
    let covered = cluster.wait_for_flags("m04-0", "mule", 5, 1).json;
    assert_eq!(list_score_sums(&covered), [4]);

    // Level 9 is an invalid reply.
    case_level.store(9, Ordering::Relaxed);
    for node in &cluster.file.members[2].nodes {
        std::fs::remove_dir_all(&node.data_dir).unwrap();
        cluster.processes.start_node(&node.name).unwrap();
    }
    for node in &cluster.file.members[2].nodes {
        cluster.wait_for_log(&node.name, "the report store is behind");
    }
    let output = run_on_member(&cluster, &["restore", &backup_path, "--json"]);
    assert!(output.contains("new_history"), "{output}");
    assert_eq!(get_sums(6), [3, 2]);
}
