//! When a request's token is checked, and what the audit log says of it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::client::{TEST_TIMEOUT, TOKEN, TestNode, build_request, wait_until};

#[tokio::test]
async fn token_that_is_revoked_before_the_body_arrives_gets_401() {
    for route in [
        "POST /v1/verdicts",
        "POST /v1/reports",
        "POST /v1/reports/batch",
        "POST /v1/staged-batches",
        "POST /v1/staged-batches/commit",
        "POST /v1/normalizations",
        "POST /v1/query-searches",
        "POST /v1/report-searches",
        "POST /v1/report-purges",
        "POST /v1/retraction-restores",
        "POST /v1/backup-keys",
        "POST /v1/backup-checks",
        "POST /v1/audit-restores",
        "POST /v1/dispute-backup",
        "POST /v1/outcomes",
        "POST /v1/statistics-backup",
        "POST /v1/compactions",
        "POST /v1/disputes",
        "POST /v1/flag-details",
        "PUT /v1/incoming-disputes/0/decision",
        "POST /v1/time-confirmations",
        "POST /v1/rescorings",
        "POST /v1/loss-acceptances",
        "POST /v1/restore-completions",
        "POST /v1/manifest-approvals",
        "POST /v1/audit-prunings",
        "POST /v1/approvals",
        "POST /v1/tokens",
        "POST /v1/token-backup",
        "PUT /v1/manifest",
        "PUT /v1/attestation",
        "PUT /v1/injection",
        "PUT /v1/trace",
        "PUT /v1/variant",
        "DELETE /v1/reports/case-1",
        "DELETE /v1/tokens/payments",
    ] {
        let node = TestNode::start_member().await;
        let mut stream = node.connect().await;
        let head = format!(
            "{route} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\n\
            Connection: close\r\nContent-Length: 2\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        wait_until(|| node.backend.token_check_count.load(Ordering::SeqCst) > 0).await;
        node.backend.is_token_revoked.store(true, Ordering::SeqCst);
        stream.write_all(b"{}").await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 401"), "{route}: {response}");
    }
}

#[tokio::test]
async fn batch_that_waits_for_the_store_leaves_the_http2_window_to_queries() {
    send_queries_beside_batch(TOKEN).await;
}

#[tokio::test]
async fn batch_with_a_token_that_cannot_be_checked_leaves_the_http2_window_to_queries() {
    send_queries_beside_batch("unknown-token").await;
}

async fn send_queries_beside_batch(batch_token: &str) {
    let node = TestNode::start_member().await;
    let _missing_lease = node.backend.lease_lock.write().await;
    let mut sender = node.connect_http2().await;
    let batch = build_request(
        "POST /v1/reports/batch",
        Some(batch_token),
        &" ".repeat(3 << 20),
    );
    let _pending_batch = sender.send_request(batch);
    // Each query sends more than the batch leaves of the window, once the batch has filled it.
    let query = json!({"identifiers": [{"type": "email", "value": "a@example.com"}]});
    let query = format!("{query}{}", " ".repeat(32 << 10));
    for _ in 0..100 {
        let request = build_request("POST /v1/verdicts", Some(TOKEN), &query);
        let response = timeout(TEST_TIMEOUT, sender.send_request(request)).await;
        assert_eq!(
            response.expect("the query is blocked").unwrap().status(),
            200
        );
    }
}

#[tokio::test]
async fn query_is_refused_while_its_token_check_waits() {
    let node = TestNode::start_member().await;
    let _pending_confirmation = node.backend.confirmation_lock.write().await;
    let query = json!({"identifiers": [{"type": "email", "value": "a@example.com"}]});
    let response = timeout(TEST_TIMEOUT, node.send_request("POST /v1/verdicts", query)).await;
    let response = response.expect("the query waits for the token check");
    assert_eq!(response.status, 200);
    assert_eq!(response.parse_json()["final"], false);
}

#[tokio::test]
async fn token_change_that_gets_503_has_an_audit_line() {
    let log = tempfile::NamedTempFile::new().unwrap();
    // Handlers run on the server's background threads, so the subscriber must be global.
    let writer = Arc::new(log.reopen().unwrap());
    tracing_subscriber::fmt()
        .with_writer(writer)
        .with_ansi(false)
        .init();
    let node = TestNode::start_member().await;
    let creation = json!({"name": "audited-new", "scopes": ["admin"]});
    let approval = json!({"hash": "ab".repeat(32)});
    for (route, body, expected) in [
        ("POST /v1/tokens", creation, "name=audited-new"),
        (
            "DELETE /v1/tokens/audited-old",
            json!({}),
            "name=audited-old",
        ),
        ("POST /v1/manifest-approvals", approval, "abababab"),
    ] {
        assert_eq!(node.send_request(route, body).await.status, 503);
        let text = std::fs::read_to_string(log.path()).unwrap();
        let is_expected = |line: &str| {
            ["nilhaven_audit", "caller=config", expected]
                .iter()
                .all(|part| line.contains(part))
        };
        assert!(text.lines().any(is_expected), "{route}: {text}");
    }
}
