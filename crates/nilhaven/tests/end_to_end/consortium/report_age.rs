//! A manifest limits the age of the reports that count.

use serde_json::json;

use super::{Operators, list_nodes};
use crate::harness::{Api, TestCluster, build_query, build_report, wait_until};

fn save_dated_report(api: &Api, node: &str, report_id: &str, age_days: i64) {
    let mut report = build_report(report_id, &["mule"]);
    report["confirmed_at"] =
        json!(jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * age_days));
    let response = api.send_until_available(node, "POST", "/v1/reports", &report.to_string());
    assert!(matches!(response.status, 200 | 201), "{response:?}");
}

#[test]
fn old_reports_stop_counting_live_and_covered_and_count_again_without_the_maximum() {
    let cluster = TestCluster::start();
    let (operators, mut nodes) = (Operators::for_cluster(&cluster), list_nodes(&cluster));
    for (node, age_days) in [("m01-0", 11_000), ("m02-0", 40), ("m03-0", 20)] {
        save_dated_report(&cluster, node, "case-1", age_days);
    }
    cluster.wait_for_flags("m00-0", "mule", 6, 3);

    // m02 is down during the change, so its cover keeps the report of 40 days, and verdicts say that it may.
    cluster.wait_for_coverage("m02-0");
    cluster.kill_member("m02");
    nodes.retain(|name| !name.starts_with("m02"));
    operators.change_manifest(&cluster, "--max-report-age-days 30", &[], &nodes);
    let (query, verdict) = wait_until("a verdict with the sweep of m01", || {
        let query = build_query(&["mule"]);
        let answer = cluster.query_once("m00-0", &query).json;
        let is_swept = answer["complete"] == true && answer["identifiers"][0]["flagged_by"] == 2;
        if is_swept {
            Ok((query, answer))
        } else {
            Err(answer)
        }
    });
    assert_eq!(verdict["may_use_former_report_age"], true);

    operators.change_manifest(&cluster, "--allow-former-report-age false", &[], &nodes);
    // Without the cohort of m02 and m03, only queries of the next cohort reach k, and no report counts.
    // One verdict would not suffice, since a busy machine can make any cover miss any one query.
    for _ in 0..20 {
        let answer = wait_until("a verdict under the new version", || {
            let answer = cluster.query_once("m04-0", &build_query(&["mule"])).json;
            match answer["verdict"].is_string() && answer["may_use_former_report_age"].is_null() {
                true => Ok(answer),
                false => Err(answer),
            }
        });
        assert_eq!(answer["complete"], false, "{answer}");
        assert_eq!(answer["members_counted"], 4, "{answer}");
        assert_eq!(answer["identifiers"][0]["flagged_by"], 0, "{answer}");
    }
    cluster.restart_member("m02");
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    wait_until("a verdict of the current maximum alone", || {
        let answer = cluster.query_once("m00-0", &build_query(&["mule"])).json;
        (answer["complete"] == true && answer.get("may_use_former_report_age").is_none())
            .then_some(())
            .ok_or(answer)
    });
    assert_eq!(cluster.query_until_final("m00-1", &query).json, verdict);
    save_dated_report(&cluster, "m01-0", "case-2", 31);
    wait_until("the end of the sweep", || {
        let status = cluster.send("m01-1", "GET", "/v1/status", "").json;
        let is_applied =
            status["max_report_age_days"] == 30 && status["store"]["report_age_pending"] == false;
        is_applied.then_some(()).ok_or(status)
    });
    for path in ["/v1/reports/case-1", "/v1/reports/case-2"] {
        assert_eq!(
            cluster.send_until_available("m01-2", "GET", path, "").json["state"],
            "expired"
        );
    }

    // A purge deletes only the reports whose own expiry has passed.
    let purge = json!({"expired_before": jiff::Timestamp::now()}).to_string();
    let response = cluster.send_until_available("m01-0", "POST", "/v1/report-purges", &purge);
    assert_eq!(response.json["purged"], 0, "{response:?}");

    cluster.wait_for_coverage("m01-0");
    cluster.kill_member("m01");
    cluster.wait_for_flags("m00-0", "mule", 5, 1);
    cluster.restart_member("m01");
    operators.change_manifest(
        &cluster,
        "--max-report-age-days none",
        &[],
        &list_nodes(&cluster),
    );
    cluster.wait_for_flags("m00-0", "mule", 6, 3);
}
