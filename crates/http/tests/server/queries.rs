//! `POST /v1/verdicts`.

use std::time::Duration;

use nilhaven_api::{IdentifierResult, RefusalCause, Verdict};
use nilhaven_http::{QueryError, QueryOutcome, ServerOptions};
use serde_json::{Value, json};

use crate::backend::MockBackend;
use crate::client::{TOKEN, TestNode, build_request, send_on_stream};

pub const ROUTE: &str = "POST /v1/verdicts";
const QUERY_ID: &str = "01943f2e-7c00-7abc-8def-0123456789ab";

/// Returns a valid query, with `changes` applied to its top-level fields.
pub fn create_query(mut changes: Value) -> Value {
    let identifiers = json!([{"type": "device", "value": "d-17"}]);
    changes
        .as_object_mut()
        .unwrap()
        .entry("identifiers")
        .or_insert(identifiers);
    changes
}

/// Nodes of two versions answer retries of one query, so the bytes are part of the contract.
#[tokio::test]
async fn final_answers_have_pinned_bytes() {
    let node = TestNode::start_member().await;
    let identifiers = vec![
        IdentifierResult {
            verdict: Verdict::KnownFraud,
            score_sum: 9,
            flagged_by: 3,
            is_tampered: false,
        },
        IdentifierResult {
            verdict: Verdict::Suspicious,
            score_sum: 1,
            flagged_by: 1,
            is_tampered: false,
        },
    ];
    let verdict = QueryOutcome::Verdict {
        responders: 36,
        members_counted: 39,
        may_include_expired: false,
        may_use_former_report_age: false,
        member_count: 40,
        min_responders: 20,
        identifiers,
    };
    let refusal = QueryOutcome::Refusal {
        cause: RefusalCause::TooFewResponders,
        is_final: true,
        min_responders: 20,
    };
    let expected_lines = include_str!("../fixtures/final_answers_v2.jsonl").lines();
    assert_eq!(expected_lines.clone().count(), 2);
    for (outcome, expected) in [verdict, refusal].into_iter().zip(expected_lines) {
        *node.backend.query_result.lock() = Some(Ok(outcome));
        for query_id in [QUERY_ID.to_owned(), QUERY_ID.to_uppercase()] {
            let reply = node
                .send_request(ROUTE, create_query(json!({"query_id": query_id})))
                .await;
            assert_eq!((reply.status, reply.text.as_str()), (200, expected));
        }
    }
}

#[tokio::test]
async fn provisional_refusals_are_not_final() {
    let node = TestNode::start_member().await;
    for cause in RefusalCause::ALL {
        let refusal = QueryOutcome::Refusal {
            cause,
            is_final: false,
            min_responders: 2,
        };
        *node.backend.query_result.lock() = Some(Ok(refusal));
        let answer = node
            .send_request(ROUTE, create_query(json!({})))
            .await
            .parse_json();
        assert_eq!(
            (&answer["final"], &answer["cause"]),
            (&json!(false), &json!(cause))
        );
    }
}

#[tokio::test]
async fn backend_errors_become_problems() {
    let node = TestNode::start_member().await;
    for (error, status, code, field) in [
        (
            QueryError::Conflict,
            409,
            "query_id_conflict",
            Some("identifiers"),
        ),
        (QueryError::Expired, 410, "query_expired", Some("query_id")),
        (
            QueryError::InFuture,
            422,
            "query_id_in_future",
            Some("query_id"),
        ),
        (QueryError::QuotaExceeded, 429, "quota_exceeded", None),
    ] {
        *node.backend.query_result.lock() = Some(Err(error));
        let reply = node.send_request(ROUTE, create_query(json!({}))).await;
        reply.assert_problem(status, code, field);
        assert_eq!(reply.headers.contains_key("retry-after"), status == 429);
    }
}

#[tokio::test]
async fn backend_gets_normalized_identifiers_in_request_order() {
    let node = TestNode::start_member().await;
    let identifiers = json!([
        {"type": "iban", "value": "gb82 west 1234 5698 7654 32"},
        {"type": "device", "value": "d-17"},
        {"type": "uk_account", "value": "12-34-56 98765432"},
    ]);
    let query = json!({"identifiers": identifiers, "deadline_ms": 80});
    assert_eq!(
        node.send_request(ROUTE, format!("\u{feff} {query}"))
            .await
            .status,
        200
    );
    let query = node.backend.queries.lock().remove(0);
    assert_eq!(query.identifiers[0], query.identifiers[2]);
    assert_eq!(query.identifiers[1].value(), "d-17");
    assert_eq!(query.deadline, Some(Duration::from_millis(80)));
}

async fn get_query_id(node: &TestNode, changes: Value) -> String {
    let answer = node
        .send_request(ROUTE, create_query(changes))
        .await
        .parse_json();
    answer["query_id"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn created_ids_are_distinct_and_use_the_committee_clock() {
    let node = TestNode::start_member().await;
    let first = get_query_id(&node, json!({})).await;
    assert!(first.starts_with("01943f2e-7c00-7"), "{first}");
    assert_ne!(first, get_query_id(&node, json!({})).await);
}

#[tokio::test]
async fn derived_id_depends_on_payment_instant_and_member_only() {
    let node = TestNode::start_member().await;
    let payment = json!({"payment_id": "pay-1", "created_at": "2027-01-05T09:30:00Z"});
    let query_id = get_query_id(&node, payment.clone()).await;
    // Pinned: a node that derived another ID would open the payment's query a second time.
    assert_eq!(query_id, "01a2e52f-1dc0-7e77-a4c9-9462bc183f31");

    let second_node = TestNode::start_member().await;
    let respelled = json!({"payment_id": "pay-1", "created_at": "2027-01-05t10:30:00.000+01:00"});
    assert_eq!(get_query_id(&second_node, respelled).await, query_id);

    let other_payment = json!({"payment_id": "pay-2", "created_at": "2027-01-05T09:30:00Z"});
    assert_ne!(get_query_id(&node, other_payment).await, query_id);

    let backend = MockBackend {
        member_secret: [1; 32],
        ..MockBackend::default()
    };
    let other_member = TestNode::start_member_with(backend, None, ServerOptions::new(TOKEN)).await;
    assert_ne!(get_query_id(&other_member, payment).await, query_id);
}

#[tokio::test]
async fn invalid_fields_are_named_and_never_reach_the_backend() {
    let node = TestNode::start_member().await;
    let created_at = "2027-01-05T09:30:00Z";
    for (changes, field) in [
        (json!({"identifiers": []}), "identifiers"),
        (
            json!({"identifiers": vec![json!({"type": "device", "value": "d-1"}); 9]}),
            "identifiers",
        ),
        (json!({"identifiers": null}), "identifiers"),
        (json!({"queryId": QUERY_ID}), "queryId"),
        (json!({"query_id": "17"}), "query_id"),
        (
            json!({"query_id": "01943f2e-7c00-4abc-8def-0123456789ab"}),
            "query_id",
        ),
        (
            json!({"query_id": "01943f2e-7c00-7abc-0def-0123456789ab"}),
            "query_id",
        ),
        (
            json!({"query_id": QUERY_ID, "payment_id": "p", "created_at": created_at}),
            "query_id",
        ),
        (json!({"payment_id": "p"}), "created_at"),
        (json!({"created_at": created_at}), "payment_id"),
        (
            json!({"payment_id": "", "created_at": created_at}),
            "payment_id",
        ),
        (
            json!({"payment_id": "p", "created_at": "2027-01-05 09:30"}),
            "created_at",
        ),
        (
            json!({"payment_id": "p", "created_at": "1960-01-01T00:00:00Z"}),
            "created_at",
        ),
        (json!({"deadline_ms": 0}), "deadline_ms"),
        (json!({"deadline_ms": -1}), "deadline_ms"),
    ] {
        let reply = node.send_request(ROUTE, create_query(changes)).await;
        reply.assert_problem(422, "invalid_request", Some(field));
    }
    node.send_request(ROUTE, "{}").await.assert_problem(
        422,
        "invalid_request",
        Some("identifiers"),
    );
    assert!(node.backend.queries.lock().is_empty());
}

#[tokio::test]
async fn problems_do_not_repeat_identifiers() {
    let node = TestNode::start_member().await;
    for (identifier, field) in [
        (
            json!({"type": "card", "value": "4111111111111112"}),
            "identifiers[1].value",
        ),
        (
            json!({"type": "card", "value": 4111111111111111_u64}),
            "identifiers[1].value",
        ),
        (
            json!({"type": "4111111111111111", "value": "card"}),
            "identifiers[1].type",
        ),
        (
            json!({"type": 4111111111111111_u64, "value": "card"}),
            "identifiers[1].type",
        ),
        (json!({"type": "card"}), "identifiers[1].value"),
        (json!("4111111111111111"), "identifiers[1]"),
        (json!("x, expected 4111111111111111"), "identifiers[1]"),
    ] {
        let mut query = json!({"identifiers": [{"type": "device", "value": "d-17"}, identifier]});
        let reply = node.send_request(ROUTE, &query).await;
        reply.assert_problem(422, "invalid_identifier", Some(field));
        query["skip_invalid"] = json!(true);
        let answer = node.send_request(ROUTE, query).await.parse_json();
        assert_eq!(
            answer["identifiers"][1]["error"]["detail"],
            reply.parse_json()["detail"]
        );
        assert!(!reply.text.contains("41111"), "{}", reply.text);
    }
}

#[tokio::test]
async fn malformed_and_deeply_nested_bodies_are_rejected() {
    let node = TestNode::start_member().await;
    let trailing = format!("{} x", create_query(json!({})));
    for body in [
        "",
        "{",
        "{\"identifiers\": [",
        "nonsense",
        &trailing,
        &"[".repeat(60_000),
    ] {
        node.send_request(ROUTE, body)
            .await
            .assert_problem(400, "malformed_json", None);
    }
    let nested = "[".repeat(30_000) + &"]".repeat(30_000);
    node.send_request(ROUTE, &nested)
        .await
        .assert_problem(422, "invalid_request", Some("body"));
    let reply = node
        .send_request(ROUTE, format!("{{\"identifiers\": {nested}}}"))
        .await;
    assert_eq!(reply.status, 422);
}

#[tokio::test]
async fn skip_invalid_gives_each_invalid_identifier_an_error_entry() {
    let node = TestNode::start_member().await;
    let card = json!({"type": "card", "value": "4111111111111112"});
    let identifiers = json!([card, {"type": "device", "value": "d-17"}, card]);
    let query = json!({"identifiers": identifiers, "skip_invalid": true});
    let reply = node.send_request(ROUTE, query).await;
    assert!(!reply.text.contains("41111"), "{}", reply.text);
    let answer = reply.parse_json();
    assert_eq!(answer["complete"], true);
    assert_eq!(answer["identifiers"][1]["verdict"], "clear");
    for index in [0, 2] {
        let entry = answer["identifiers"][index].as_object().unwrap();
        assert_eq!(entry.len(), 1);
        assert_eq!(entry["error"]["code"], "invalid_identifier");
        assert_eq!(
            entry["error"]["field"],
            format!("identifiers[{index}].value")
        );
    }
    assert_eq!(node.backend.queries.lock()[0].identifiers.len(), 1);

    let query = json!({"identifiers": [card, card], "skip_invalid": true});
    let reply = node.send_request(ROUTE, query).await;
    reply.assert_problem(422, "invalid_identifier", Some("identifiers[0].value"));
}

#[tokio::test]
async fn admission_refusal_precedes_normalization() {
    let node = TestNode::start_member().await;
    *node.backend.admission_refusal.lock() = Some(QueryOutcome::Refusal {
        cause: RefusalCause::Overloaded,
        is_final: false,
        min_responders: 2,
    });
    let query = json!({"query_id": QUERY_ID, "identifiers": [{"type": "card", "value": "1"}]});
    let answer = node.send_request(ROUTE, query).await.parse_json();
    assert_eq!(answer["cause"], "overloaded");
    assert_eq!(answer["query_id"], QUERY_ID);
    assert!(node.backend.queries.lock().is_empty());
}

#[tokio::test]
async fn a_compressed_body_gets_415() {
    let node = TestNode::start_member().await;
    for (encoding, expected_status) in [("gzip", 415), ("br", 415), ("identity", 200)] {
        let mut request = build_request(ROUTE, Some(TOKEN), &create_query(json!({})).to_string());
        request
            .headers_mut()
            .insert("content-encoding", encoding.parse().unwrap());
        let reply = send_on_stream(node.connect().await, hyper::Version::HTTP_11, request).await;
        assert_eq!(reply.unwrap().status, expected_status, "{encoding}");
    }
}

#[tokio::test]
async fn an_error_does_not_repeat_an_identifier_that_is_sent_as_a_key() {
    let node = TestNode::start_member().await;
    for secret in ["4539148803436467", "jane.doe@example.com"] {
        let nested = json!({"identifiers": [{secret: "card"}]});
        for (route, body, field) in [
            (ROUTE, &nested, "identifiers[0].<redacted>"),
            ("POST /v1/reports", &nested, "identifiers[0].<redacted>"),
            (ROUTE, &json!({secret: "card"}), "<redacted>"),
            (
                &format!("GET /v1/reports?{secret}"),
                &json!({}),
                "<redacted>",
            ),
        ] {
            let reply = node.send_request(route, body).await;
            assert_eq!(reply.parse_json()["field"], field, "{}", reply.text);
            assert!(!reply.text.contains(secret), "{}", reply.text);
        }
    }
}

#[tokio::test]
async fn a_background_query_needs_the_members_consent_and_a_live_one_does_not() {
    let node = TestNode::start_member().await;
    let send_query =
        |priority| node.send_request(ROUTE, create_query(json!({"priority": priority})));
    assert_eq!(send_query("live").await.status, 200);
    (send_query("background").await).assert_problem(403, "background_disabled", Some("priority"));
    (send_query("low").await).assert_problem(422, "invalid_request", Some("priority"));
}
