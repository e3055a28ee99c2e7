//! The `/v1/reports` routes.

use nilhaven_api::{Allowance, ReportPage, TimeRange};
use nilhaven_http::ReportError;
use serde_json::{Value, json};

use crate::backend::COMMITTEE_UNIX_MS;
use crate::client::TestNode;

const SAVE: &str = "POST /v1/reports";
pub const SAVE_BATCH: &str = "POST /v1/reports/batch";

pub fn create_report(report_id: &str, device: &str) -> Value {
    json!({
        "report_id": report_id,
        "identifiers": [{"type": "device", "value": device}],
        "category": "mule_account",
        "confirmed_at": "2025-01-05T09:30:00Z",
    })
}

#[tokio::test]
async fn statuses_follow_the_lifecycle_of_a_report() {
    let node = TestNode::start_member().await;
    let (get, delete) = ("GET /v1/reports/case-1", "DELETE /v1/reports/case-1");
    let mut report = create_report("case-1", "d-1");
    node.send_request(get, "")
        .await
        .assert_problem(404, "report_not_found", Some("report_id"));
    assert_eq!(node.send_request(SAVE, &report).await.status, 201);
    assert_eq!(node.send_request(SAVE, &report).await.status, 200);
    let conflict = node
        .send_request(SAVE, create_report("case-1", "d-2"))
        .await;
    conflict.assert_problem(409, "report_id_conflict", Some("report_id"));
    for (device, field) in [("d-1", "confirmed_at"), ("d-2", "report_id")] {
        let mut later = create_report("case-1", device);
        later["confirmed_at"] = json!("2025-01-05T09:31:00Z");
        let conflict = node.send_request(SAVE, later).await;
        conflict.assert_problem(409, "report_id_conflict", Some(field));
    }

    let record = node.send_request(get, "").await.parse_json();
    assert_eq!(node.send_request(delete, "").await.status, 200);
    node.send_request(get, "")
        .await
        .assert_problem(404, "report_retracted", Some("report_id"));
    let late_retry = node.send_request(SAVE, &report).await;
    assert_eq!(
        (late_retry.status, &late_retry.parse_json()["outcome"]),
        (200, &json!("retracted"))
    );

    report["state"] = json!("live");
    report["revision"] = json!(1);
    assert_eq!(record, report);
}

#[tokio::test]
async fn any_valid_report_id_is_addressable() {
    let node = TestNode::start_member().await;
    for (report_id, segment) in [("batch", "batch"), ("a/b ?é%+", "a%2Fb%20%3F%C3%A9%25+")] {
        assert_eq!(
            node.send_request(SAVE, create_report(report_id, "d-1"))
                .await
                .status,
            201
        );
        for method in ["GET", "DELETE"] {
            let reply = node
                .send_request(&format!("{method} /v1/reports/{segment}"), "")
                .await;
            assert_eq!(
                (reply.status, &reply.parse_json()["report_id"]),
                (200, &json!(report_id))
            );
        }
    }
    for segment in ["%FF", "%0A", ""] {
        let reply = node
            .send_request(&format!("DELETE /v1/reports/{segment}"), "")
            .await;
        reply.assert_problem(422, "invalid_request", Some("report_id"));
    }
}

#[tokio::test]
async fn unacknowledged_writes_ask_for_a_retry() {
    let node = TestNode::start_member().await;
    let report = create_report("case-1", "d-1");
    for (error, status, code) in [
        (ReportError::NotSaved("no leader".into()), 503, "not_saved"),
        (ReportError::QuotaExceeded, 429, "quota_exceeded"),
    ] {
        *node.backend.report_error.lock() = Some(error);
        for reply in [
            node.send_request(SAVE, &report).await,
            node.send_request(SAVE_BATCH, json!({"reports": [report]}))
                .await,
            node.send_request("DELETE /v1/reports/case-1", "").await,
        ] {
            reply.assert_problem(status, code, None);
            assert_eq!(reply.headers["retry-after"], "1");
        }
    }
}

#[tokio::test]
async fn batch_returns_one_outcome_per_report() {
    let node = TestNode::start_member().await;
    let reports =
        [("a", "d-1"), ("a", "d-1"), ("a", "d-2")].map(|(id, value)| create_report(id, value));
    let reply = node
        .send_request(
            SAVE_BATCH,
            json!({"reports": reports, "allowance": "import"}),
        )
        .await;
    let expected = ["created", "duplicate", "conflict"]
        .map(|outcome| json!({"report_id": "a", "outcome": outcome}));
    assert_eq!(reply.parse_json(), json!({"results": expected}));
    assert_eq!(*node.backend.allowances.lock(), [Allowance::Import]);
}

#[tokio::test]
async fn invalid_or_oversized_batch_saves_nothing() {
    let node = TestNode::start_member().await;
    let valid = create_report("a", "d-1");
    let mut wide = valid.clone();
    wide["identifiers"] = json!(vec![&valid["identifiers"][0]; 9]);
    for (reports, code, field) in [
        (
            json!([valid, create_report("b", "")]),
            "invalid_identifier",
            "reports[1].identifiers[0].value",
        ),
        (
            json!([valid, {}]),
            "invalid_request",
            "reports[1].report_id",
        ),
        (json!([]), "invalid_request", "reports"),
        (json!(vec![&valid; 1001]), "invalid_request", "reports"),
        (json!(vec![&wide; 1000]), "invalid_request", "reports"),
    ] {
        let reply = node
            .send_request(SAVE_BATCH, json!({"reports": reports}))
            .await;
        reply.assert_problem(422, code, Some(field));
    }
    assert!(node.backend.reports.lock().is_empty());
}

#[tokio::test]
async fn export_pages_cover_every_id_once() {
    let node = TestNode::start_member().await;
    for report_id in ["a", "c", "d", "e"] {
        node.send_request(SAVE, create_report(report_id, "d-1"))
            .await;
    }
    let unknown = node.send_request("DELETE /v1/reports/b", "").await;
    unknown.assert_problem(404, "report_not_found", Some("report_id"));

    let (mut saved_ids, mut retracted_ids) = (Vec::new(), Vec::new());
    let mut next_after = Some(String::new());
    while let Some(after) = next_after {
        let reply = node
            .send_request(&format!("GET /v1/reports?limit=2&after={after}"), "")
            .await;
        let page: ReportPage = serde_json::from_str(&reply.text).unwrap();
        saved_ids.extend(
            page.reports
                .into_iter()
                .map(|record| record.report.report_id),
        );
        retracted_ids.extend(page.retracted_ids);
        next_after = page.next_after;
    }
    assert_eq!(saved_ids, ["a", "c", "d", "e"]);
    assert_eq!(retracted_ids, ["b"]);

    for (parameters, field) in [
        ("limit=0", "limit"),
        ("limit=1&limit=2", "limit"),
        ("page=2", "page"),
    ] {
        let reply = node
            .send_request(&format!("GET /v1/reports?{parameters}"), "")
            .await;
        reply.assert_problem(422, "invalid_request", Some(field));
    }
}

#[tokio::test]
async fn confirmed_at_far_in_the_future_is_refused_unless_it_is_restored_or_already_saved() {
    let node = TestNode::start_member().await;
    let create_dated_report = |report_id, lead_ms: i64| {
        let time = jiff::Timestamp::from_millisecond(COMMITTEE_UNIX_MS as i64 + lead_ms).unwrap();
        let mut report = create_report(report_id, "d-1");
        report["confirmed_at"] = json!(time);
        report
    };
    let at_limit = create_dated_report("at-limit", 86_400_000);
    let future = create_dated_report("future", 86_400_001);
    assert_eq!(node.send_request(SAVE, &at_limit).await.status, 201);
    node.send_request(SAVE, &future).await.assert_problem(
        422,
        "invalid_request",
        Some("confirmed_at"),
    );
    let batch = json!({"reports": [create_report("other", "d-2"), future]});
    node.send_request(SAVE_BATCH, &batch).await.assert_problem(
        422,
        "invalid_request",
        Some("reports[1].confirmed_at"),
    );
    for (route, body) in [
        (
            SAVE_BATCH,
            json!({"reports": [future], "allowance": "import"}),
        ),
        ("POST /v1/staged-batches", json!({"reports": [future]})),
    ] {
        let response = node.send_request(route, &body).await;
        response.assert_problem(422, "invalid_request", Some("reports[0].confirmed_at"));
    }
    assert_eq!(node.backend.reports.lock().len(), 1);

    let restore = json!({"reports": [future], "allowance": "import", "restore": true});
    assert_eq!(node.send_request(SAVE_BATCH, &restore).await.status, 200);
    let retry = node.send_request(SAVE, &future).await;
    assert_eq!(
        (retry.status, &retry.parse_json()["outcome"]),
        (200, &json!("duplicate"))
    );
    assert_eq!(node.send_request(SAVE_BATCH, &batch).await.status, 200);
}

#[tokio::test]
async fn null_equals_an_omitted_field_of_a_batch() {
    let node = TestNode::start_member().await;
    let report = json!({
        "report_id": "r1", "category": "mule_account", "confirmed_at": "2024-01-05T09:30:00Z",
        "identifiers": [{"type": "email", "value": "a@example.com"}],
    });
    let batch = json!({"reports": [report], "allowance": null, "restore": null});
    let reply = node.send_request("POST /v1/reports/batch", batch).await;
    assert_eq!(reply.status, 200, "{}", reply.text);
    assert_eq!(*node.backend.allowances.lock(), [Allowance::Live]);
}

#[tokio::test]
async fn a_node_that_knows_only_its_own_clock_rejects_no_report_for_its_date() {
    let node = TestNode::start_member().await;
    (node.backend.lacks_committee_time).store(true, std::sync::atomic::Ordering::Relaxed);
    let mut report = create_report("future", "d-1");
    report["confirmed_at"] = json!("2100-01-01T00:00:00Z");
    let reply = node.send_request(SAVE, &report).await;
    reply.assert_problem(503, "not_saved", None);
}

/// The node's own time is correct, and the committee's clock is 40 days behind it.
#[tokio::test]
#[should_panic(expected = "a valid report gets status 422")]
async fn known_issue_a_committee_clock_that_is_behind_rejects_a_valid_report() {
    let node = TestNode::start_member().await;
    let now_ms = COMMITTEE_UNIX_MS as i64 + 40 * 86_400_000;
    *node.backend.time_range.lock() = Some(TimeRange::between(now_ms, now_ms));
    let mut report = create_report("case-1", "d-1");
    report["confirmed_at"] = json!(jiff::Timestamp::from_millisecond(now_ms - 3_600_000).unwrap());
    let reply = node.send_request(SAVE, &report).await;
    assert!(
        [201, 503].contains(&reply.status),
        "a valid report gets status {}: {}",
        reply.status,
        reply.text
    );
}

#[tokio::test]
async fn a_write_with_an_unknown_parameter_is_rejected() {
    let node = TestNode::start_member().await;
    let saved = node.send_request(SAVE, create_report("case-1", "d-1"));
    assert_eq!(saved.await.status, 201);
    let document = node
        .send_request("GET /openapi.json", "")
        .await
        .parse_json();
    let mut route_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        if ["/v1/verdicts", "/v1/normalizations", "/v1/report-searches"].contains(&&**path) {
            continue;
        }
        let path = path
            .replace("{report_id}", "case-1")
            .replace(['{', '}'], "");
        for method in ["delete", "post", "put"] {
            if operations.get(method).is_some() {
                let route = format!("{} {path}?dry_run=true", method.to_uppercase());
                let reply = node.send_request(&route, "{}").await;
                reply.assert_problem(422, "invalid_request", Some("dry_run"));
                route_count += 1;
            }
        }
    }
    assert!(route_count > 10, "{route_count}");
    let record = node.send_request("GET /v1/reports/case-1", "").await;
    assert_eq!(record.status, 200);
}

#[tokio::test]
async fn delete_with_a_field_in_its_body_is_rejected() {
    let node = TestNode::start_member().await;
    let report = json!({
        "report_id": "case-1",
        "identifiers": [{"type": "device", "value": "d-1"}],
        "category": "other",
        "confirmed_at": "2025-01-05T09:30:00Z",
    });
    assert_eq!(
        node.send_request("POST /v1/reports", report).await.status,
        201
    );
    for route in ["DELETE /v1/reports/case-1", "DELETE /v1/tokens/payments"] {
        let response = node.send_request(route, json!({"dry_run": true})).await;
        assert_eq!(response.status, 422, "{route}");
        assert_eq!(response.parse_json()["field"], "dry_run");
        assert_eq!(node.send_request(route, "dry_run=true").await.status, 400);
    }
    assert_eq!(
        node.send_request("GET /v1/reports/case-1", "").await.status,
        200
    );
    for body in ["{}", "", "\n", "null"] {
        let response = node.send_request("DELETE /v1/reports/case-1", body).await;
        assert_eq!(response.status, 200, "{body:?}");
    }
}

#[tokio::test]
async fn backup_of_another_release_is_refused() {
    let node = TestNode::start_member().await;
    for route in [
        "GET /v1/token-backup",
        "GET /v1/token-backup?backup_version=3",
    ] {
        let response = node.send_request(route, "").await;
        response.assert_problem(422, "invalid_request", Some("backup_version"));
    }
}
