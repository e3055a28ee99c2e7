//! A member whose own gRPC service computes its levels.

use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use nilhaven_scoring::testing::TestService;
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use serde_json::Value;

use crate::harness::{TestCluster, build_command, build_query, wait_until};

/// A model that gives level 4 to one token, and 0 to all others.
#[derive(Default)]
struct Model {
    confirmed_token: OnceLock<u128>,
    is_stalled: AtomicBool,
}

fn start_service(port: u16, model: &Arc<Model>) -> TestService {
    let model = Arc::clone(model);
    TestService::start_with(port, None, move |request| {
        let model = Arc::clone(&model);
        async move {
            if model.is_stalled.load(Ordering::Relaxed) {
                pending::<()>().await;
            }
            let tokens = request
                .items
                .into_iter()
                .map(|item| u128::from_be_bytes(item.token.try_into().unwrap()));
            Ok(tokens
                .map(|token| {
                    if model.confirmed_token.get() == Some(&token) {
                        4
                    } else {
                        0
                    }
                })
                .collect())
        }
    })
}

fn list_score_sums(verdict: &Value) -> Vec<u64> {
    let identifiers = verdict["identifiers"].as_array().unwrap();
    identifiers
        .iter()
        .map(|identifier| identifier["score_sum"].as_u64().unwrap())
        .collect()
}

/// Asserts that m02's cohort is absent from every verdict, instead of being counted with level 0.
fn assert_member_is_left_out(cluster: &TestCluster) {
    cluster.wait_for_responders("m04-0", &["mule"], 4);
    for _ in 0..10 {
        let response = cluster.query_once("m04-0", &build_query(&["mule"]));
        assert!(
            response.json["status"] == "not_enough_members" || response.json["responders"] == 4,
            "{response:?}"
        );
    }
}

/// Returns the output of `nilhaven status` for m02's nodes.
fn read_member_status(cluster: &TestCluster) -> String {
    let mut command = build_command(&["status", "--member", "m02", "--dir"]);
    command.arg(&cluster.processes.get_prepared().spec.directory);
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

#[test]
fn service_levels_are_summed_and_a_slow_or_stopped_service_is_left_out() {
    let model = Arc::new(Model::default());
    let service = start_service(0, &model);
    let port = service.get_port();
    let cluster = TestCluster::start_with(|spec| {
        spec.min_responders = 2;
        spec.scorers[2] = ScorerConfig::Grpc(ServiceConfig {
            response_time_ms: 50,
            ..ServiceConfig::new(service.get_url())
        });
    });
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.save_report("m02-0", "case-2", &["unknown-to-the-model"]);
    let record = cluster.send_until_available("m02-1", "GET", "/v1/reports/case-1", "");
    let token = u128::from_str_radix(record.json["tokens"][0].as_str().unwrap(), 16).unwrap();
    model.confirmed_token.set(token).unwrap();

    let assert_levels_are_counted = || {
        wait_until("the service's levels", || {
            let verdict = cluster.wait_for_responders(
                "m04-0",
                &["mule", "unknown-to-the-model", "innocent"],
                6,
            );
            (list_score_sums(&verdict) == [4, 1, 0])
                .then_some(())
                .ok_or(verdict)
        });
    };
    assert_levels_are_counted();

    model.is_stalled.store(true, Ordering::Relaxed);
    assert_member_is_left_out(&cluster);
    model.is_stalled.store(false, Ordering::Relaxed);
    assert_levels_are_counted();

    drop(service);
    assert_member_is_left_out(&cluster);
    let fault = "the latest batch was not scored: the scoring service is unreachable";
    let fault_count = wait_until("the cause in m02's status", || {
        cluster.query_once("m04-0", &build_query(&["mule"]));
        let text = read_member_status(&cluster);
        Some(text.matches(fault).count())
            .filter(|count| *count > 0)
            .ok_or(text)
    });
    let _service = start_service(port, &model);
    assert_levels_are_counted();
    wait_until("a node that no longer reports the cause", || {
        cluster.query_once("m04-0", &build_query(&["mule"]));
        let text = read_member_status(&cluster);
        (text.matches(fault).count() < fault_count)
            .then_some(())
            .ok_or(text)
    });
}
