//! No request changes or discloses a report without an entry in the audit log.

use std::sync::atomic::Ordering;

use serde_json::{Value, json};

use crate::client::TestNode;

/// Returns a valid request for each audited route, with the expected action.
fn list_requests() -> Vec<(&'static str, Value, &'static str)> {
    let identifier = json!({"type": "email", "value": "a@example.com"});
    let report = json!({
        "report_id": "case-1", "identifiers": [identifier], "category": "other",
        "confirmed_at": "2025-01-05T09:30:00Z",
    });
    let mut amendment = report.clone();
    amendment["revision"] = json!(2);
    let change = json!({"report_id": "case-1", "revision": 3, "level": 2});
    vec![
        ("POST /v1/reports", report.clone(), "save"),
        (
            "POST /v1/reports/batch",
            json!({"reports": [report]}),
            "save",
        ),
        (
            "POST /v1/reports/batch",
            json!({"reports": [report], "restore": true}),
            "restore",
        ),
        (
            "POST /v1/staged-batches",
            json!({"reports": [report]}),
            "stage",
        ),
        ("PUT /v1/reports/case-1", amendment, "amend"),
        (
            "PUT /v1/report-levels/case-1",
            json!({"revision": 3, "level": 2}),
            "change_level",
        ),
        (
            "POST /v1/report-levels",
            json!({"levels": [change]}),
            "change_level",
        ),
        ("GET /v1/reports/case-1", json!({}), "read"),
        ("GET /v1/reports", json!({}), "export"),
        ("DELETE /v1/reports/case-1", json!({}), "retract"),
        (
            "POST /v1/report-purges",
            json!({"expired_before": "2025-01-05T09:30:00Z"}),
            "purge",
        ),
        (
            "POST /v1/retraction-restores",
            json!({"report_ids": ["case-1"]}),
            "retract",
        ),
        (
            "POST /v1/disputes",
            json!({"dispute_id": "d-1", "identifier": identifier}),
            "open_dispute",
        ),
        (
            "PUT /v1/incoming-disputes/abababababababababababababababababababab/decision",
            json!({"decision": "uphold"}),
            "decide_dispute",
        ),
        ("POST /v1/compactions", json!({}), "compact"),
        ("POST /v1/rescorings", json!({}), "rescore"),
        ("POST /v1/loss-acceptances", json!({}), "accept_loss"),
        (
            "POST /v1/tokens",
            json!({"name": "new", "scopes": ["admin"]}),
            "create_token",
        ),
        ("DELETE /v1/tokens/new", json!({}), "revoke_token"),
        (
            "POST /v1/token-backup",
            json!({"owner": "", "tokens": []}),
            "restore_tokens",
        ),
    ]
}

#[tokio::test]
async fn each_request_has_one_entry() {
    let node = TestNode::start_member().await;
    for (route, body, expected) in list_requests() {
        node.send_request(route, body).await;
        let events = std::mem::take(&mut *node.backend.audit_events.lock());
        let actions = Vec::from_iter(
            events
                .iter()
                .map(|event| (&*event.caller, event.action.as_str())),
        );
        assert_eq!(actions, [("config", expected)], "{route}");
    }
}

#[tokio::test]
async fn request_without_an_entry_gets_503_and_has_no_effect() {
    let node = TestNode::start_member().await;
    (node.backend.is_audit_log_unavailable).store(true, Ordering::SeqCst);
    for (route, body, _) in list_requests() {
        let response = node.send_request(route, body).await;
        let detail = response.parse_json()["detail"].take();
        let expected = json!("cannot write the audit log: no leader");
        assert_eq!((response.status, detail), (503, expected), "{route}");
    }
    assert!(node.backend.reports.lock().is_empty());
    let query = json!({"identifiers": [{"type": "email", "value": "a@example.com"}]});
    assert_eq!(
        node.send_request("POST /v1/verdicts", query).await.status,
        200
    );
}

#[tokio::test]
async fn decision_is_recorded_with_its_reports_before_it_is_made() {
    let node = TestNode::start_member().await;
    let route = "PUT /v1/incoming-disputes/abababababababababababababababababababab/decision";
    let response = (node.send_request(route, json!({"decision": "retract"}))).await;
    assert_eq!(response.status, 503);
    assert_eq!(node.backend.audit_events.lock()[0].report_ids, ["case-1"]);
}
