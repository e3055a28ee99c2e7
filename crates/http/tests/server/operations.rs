//! Authentication, and the routes for operators.

use hyper::Version;
use nilhaven_api::{Cover, DecisionRecord, Injection, MemberHealth, NodeRole, Status};
use nilhaven_http::Unavailable;
use serde_json::json;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use uuid::Uuid;

use crate::client::{TOKEN, TestNode, build_request, send_on_stream};
use crate::queries::{ROUTE, create_query};

#[tokio::test]
async fn documented_routes_exist_and_every_v1_route_needs_the_token() {
    for node in [
        TestNode::start_member().await,
        TestNode::start_aggregator().await,
    ] {
        let document = node
            .send_with_token("GET /openapi.json", None, "")
            .await
            .parse_json();
        let paths = document["paths"].as_object().unwrap();
        assert!(paths.len() >= 8);
        for (path, item) in paths {
            let path = path.replace("{report_id}", "a");
            let methods = item
                .as_object()
                .unwrap()
                .keys()
                .filter(|key| *key != "parameters");
            for method in methods {
                let line = format!("{} {path}", method.to_uppercase());
                if !path.starts_with("/v1/") {
                    let status = node.send_with_token(&line, None, "").await.status;
                    assert!(matches!(status, 200 | 503), "{line}: {status}");
                    continue;
                }
                for token in [
                    None,
                    Some(""),
                    Some("test-toke"),
                    Some("test-tokem"),
                    Some("test-token2"),
                ] {
                    let reply = node.send_with_token(&line, token, "{}").await;
                    reply.assert_problem(401, "unauthorized", None);
                    assert_eq!(reply.headers["www-authenticate"], "Bearer");
                }
            }
            let reply = node.send_request(&format!("PATCH {path}"), "").await;
            reply.assert_problem(405, "method_not_allowed", None);
            assert!(reply.headers.contains_key("allow"));
        }
    }
}

#[tokio::test]
async fn node_types_do_not_serve_each_others_routes() {
    let reply = TestNode::start_member()
        .await
        .send_request("GET /v1/decisions", "")
        .await;
    reply.assert_problem(404, "not_found", None);
    let reply = TestNode::start_aggregator()
        .await
        .send_request(ROUTE, "{}")
        .await;
    reply.assert_problem(404, "not_found", None);
}

#[tokio::test]
async fn readiness_and_status_come_from_the_backend() {
    let node = TestNode::start_aggregator().await;
    node.backend.status.lock().not_ready_reasons = vec!["recovering".into()];
    let reply = node.send_request("GET /readyz", "").await;
    reply.assert_problem(503, "not_ready", None);
    assert_eq!(reply.parse_json()["detail"], "recovering");

    node.backend.status.lock().ready = true;
    assert_eq!(node.send_request("GET /readyz", "").await.status, 200);
    assert_eq!(node.send_request("HEAD /readyz", "").await.status, 200);
    let reply = node.send_request("GET /v1/status", "").await;
    let status: Status = serde_json::from_str(&reply.text).unwrap();
    assert_eq!(
        (status.role, &status.node),
        (NodeRole::Aggregator, &*node.backend.status.lock())
    );
    assert!(status.cpu_us > 0 && (1 << 20..=status.peak_rss_bytes).contains(&status.rss_bytes));
}

#[tokio::test]
async fn per_member_metrics_need_the_token() {
    let node = TestNode::start_aggregator().await;
    let member = MemberHealth {
        name: "bank \"a\"\n".into(),
        query_count: 7,
        ..Default::default()
    };
    node.backend.status.lock().members = vec![member];
    let authorized = node.send_request("GET /metrics", "").await.text;
    assert!(authorized.contains(r#"nilhaven_member_queries_total{member="bank \"a\"\n"} 7"#));
    let anonymous = node.send_with_token("GET /metrics", None, "").await.text;
    assert!(anonymous.contains("nilhaven_node_ready 0") && !anonymous.contains("bank"));
    assert_eq!(
        node.send_with_token("GET /metrics", Some("wrong"), "")
            .await
            .status,
        401
    );

    node.backend.status.lock().members.clear();
    assert!(
        !node
            .send_request("GET /metrics", "")
            .await
            .text
            .contains("bank")
    );
}

#[tokio::test]
async fn queries_appear_in_metrics() {
    let node = TestNode::start_member().await;
    // The recorder is shared with concurrent tests, so only an increase can be asserted.
    let read_values = async || {
        let text = node.send_request("GET /metrics", "").await.text;
        [
            "nilhaven_queries_total{outcome=\"verdict\"} ",
            "nilhaven_query_duration_seconds_bucket{le=\"+Inf\"} ",
            "nilhaven_query_responders_bucket{le=\"4\"} ",
        ]
        .map(|series| {
            let value = text.lines().find_map(|line| line.strip_prefix(series));
            value.expect(series).parse::<u64>().unwrap()
        })
    };
    let before = read_values().await;
    node.send_request(ROUTE, create_query(json!({}))).await;
    let after = read_values().await;
    assert!(
        before
            .iter()
            .zip(after)
            .all(|(before, after)| *before < after),
        "{before:?} {after:?}"
    );
}

#[tokio::test]
async fn injection_is_not_found_unless_the_backend_allows_it() {
    let node = TestNode::start_member().await;
    let (line, body) = ("PUT /v1/injection", json!({"link_delay_ms": 5}));
    node.send_request(line, &body)
        .await
        .assert_problem(404, "not_found", None);
    *node.backend.injection.lock() = Some(Injection::default());
    assert_eq!(node.send_request(line, &body).await.status, 200);
    assert_eq!(
        node.backend
            .injection
            .lock()
            .as_ref()
            .unwrap()
            .link_delay_ms,
        5
    );
}

#[tokio::test]
async fn manifests_pass_through_unchanged() {
    let node = TestNode::start_member().await;
    assert_eq!(
        node.send_request("GET /v1/manifest", "").await.text,
        "{\"version\": 1}"
    );
    let receipt = node
        .send_request("PUT /v1/manifest", "{\"version\": 2}")
        .await
        .parse_json();
    assert_eq!(receipt, json!({"version": 2, "installed": true}));
    node.send_request("PUT /v1/manifest", "{}")
        .await
        .assert_problem(422, "invalid_manifest", None);
}

#[tokio::test]
async fn decisions_stream_as_lines_and_a_read_error_aborts_them() {
    let node = TestNode::start_aggregator().await;
    let record = DecisionRecord {
        ballot: [1, 2, 3],
        manifest_version: 1,
        digest: None,
        answered: vec![0, 1],
        covered: vec![Cover {
            owner: 2,
            key_holder: 0,
        }],
        queries: vec![(1, Uuid::nil())],
        copied: true,
    };
    *node.backend.decisions.lock() = vec![Ok(record); 100];
    let reply = node
        .send_request("GET /v1/decisions?from_ms=5&to_ms=9", "")
        .await;
    let line = r#"{"ballot":[1,2,3],"manifest_version":1,"digest":null,"answered":[0,1],"covered":[{"owner":2,"key_holder":0}],"queries":[[1,"00000000-0000-0000-0000-000000000000"]],"copied":true}"#;
    assert_eq!(reply.text, format!("{line}\n").repeat(100));
    assert_eq!(*node.backend.decision_ranges.lock(), [(5, 9)]);

    node.backend
        .decisions
        .lock()
        .push(Err(Unavailable("read error".into())));
    for version in [Version::HTTP_11, Version::HTTP_2] {
        let request = build_request("GET /v1/decisions", Some(TOKEN), "");
        assert!(
            send_on_stream(node.connect().await, version, request)
                .await
                .is_err()
        );
    }
}

#[tokio::test]
async fn exports_beyond_four_are_refused_until_a_client_disconnects() {
    let node = TestNode::start_aggregator().await;
    // Each export is far larger than the sockets' buffers.
    let record = DecisionRecord {
        ballot: [1, 2, 3],
        manifest_version: 1,
        digest: None,
        answered: Vec::new(),
        covered: Vec::new(),
        queries: vec![(1, Uuid::nil()); 1_000],
        copied: false,
    };
    *node.backend.decisions.lock() = vec![Ok(record); 2_000];
    let request = format!(
        "GET /v1/decisions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n\r\n"
    );
    let mut unread_exports = Vec::new();
    for _ in 0..4 {
        let mut stream = node.connect().await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_u8().await.unwrap();
        unread_exports.push(stream);
    }
    node.backend.decisions.lock().clear();
    let reply = node.send_request("GET /v1/decisions", "").await;
    assert_eq!(reply.status, 503, "{}", reply.text);

    unread_exports.pop();
    let wait_for_export = async {
        while node.send_request("GET /v1/decisions", "").await.status != 200 {
            tokio::task::yield_now().await;
        }
    };
    let timeout = std::time::Duration::from_secs(60);
    tokio::time::timeout(timeout, wait_for_export)
        .await
        .unwrap();
}

#[tokio::test]
async fn console_has_a_content_security_policy() {
    let reply = TestNode::start_member()
        .await
        .send_with_token("GET /", None, "")
        .await;
    assert_eq!(reply.headers["content-type"], "text/html; charset=utf-8");
    let policy = reply.headers["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"));
}

#[tokio::test]
async fn query_readiness_does_not_require_the_store() {
    let node = TestNode::start_member().await;
    for (reason, expected_status) in [("store", 200), ("quorum", 503)] {
        node.backend.status.lock().not_ready_reasons = vec![reason.into()];
        assert_eq!(node.send_request("GET /readyz", "").await.status, 503);
        let reply = node.send_with_token("GET /readyz/queries", None, "").await;
        assert_eq!(reply.status, expected_status);
    }
    // A probe runs on a query thread, and the whole status reads the data directory.
    assert_eq!(
        node.backend
            .status_count
            .load(std::sync::atomic::Ordering::Relaxed),
        0
    );
}

#[tokio::test]
async fn query_is_refused_while_the_node_may_lack_a_revocation() {
    let node = TestNode::start_member().await;
    let query = r#"{"identifiers": [{"type": "device", "value": "d-1"}]}"#;
    for (lacks_revocations, expected) in [(true, "not_enough_members"), (false, "verdict")] {
        (node.backend.lacks_revocations)
            .store(lacks_revocations, std::sync::atomic::Ordering::Relaxed);
        let response = node.send_request("POST /v1/verdicts", query).await;
        assert_eq!(response.parse_json()["status"], expected);
    }
    assert_eq!(node.backend.queries.lock().len(), 1);
}

#[tokio::test]
async fn token_export_rejects_an_unknown_parameter() {
    let node = TestNode::start_member().await;
    let response = node.send_request("GET /v1/token-backup?name=a", "").await;
    assert_eq!(response.status, 422);
    assert_eq!(response.parse_json()["field"], "name");
}
