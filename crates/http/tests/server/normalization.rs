//! Retries of queries that were decided under an earlier release's normalization.

use nilhaven_http::QueryError;
use serde_json::{Value, json};

use crate::backend::COMMITTEE_UNIX_MS;
use crate::client::TestNode;
use crate::queries::ROUTE;

fn create_device_query(device: &str, unix_ms: u64) -> Value {
    let query_id = uuid::Builder::from_unix_timestamp_millis(unix_ms, &[7; 10]).into_uuid();
    json!({"query_id": query_id, "identifiers": [{"type": "device", "value": device}]})
}

/// Returns the identifier of each query that the backend got, and whether it was only a retry.
fn take_queries(node: &TestNode) -> Vec<(String, bool)> {
    (node.backend.queries.lock().drain(..))
        .map(|query| (query.identifiers[0].value().to_owned(), query.is_retry_only))
        .collect()
}

#[tokio::test]
async fn a_conflict_is_checked_against_the_earlier_form() {
    let node = TestNode::start_member().await;
    *node.backend.query_result.lock() = Some(Err(QueryError::Conflict));
    let reply = node
        .send_request(ROUTE, create_device_query("'d-17", COMMITTEE_UNIX_MS))
        .await;
    reply.assert_problem(409, "query_id_conflict", Some("identifiers"));
    assert_eq!(
        take_queries(&node),
        [("d-17".into(), false), ("'d-17".into(), true)]
    );
}

#[tokio::test]
async fn a_newly_invalid_identifier_gets_only_an_earlier_answer() {
    let node = TestNode::start_member().await;
    let query = create_device_query("<NA>", COMMITTEE_UNIX_MS);
    assert_eq!(node.send_request(ROUTE, &query).await.status, 200);
    assert_eq!(take_queries(&node), [("<NA>".into(), true)]);

    let later_query = create_device_query("<NA>", COMMITTEE_UNIX_MS + 600_000);
    assert_eq!(node.send_request(ROUTE, later_query).await.status, 422);
    assert_eq!(take_queries(&node), []);

    *node.backend.query_result.lock() = Some(Err(QueryError::Conflict));
    assert_eq!(node.send_request(ROUTE, &query).await.status, 422);
}

#[tokio::test]
async fn an_answer_of_release_0_3_keeps_its_skipped_identifiers() {
    let node = TestNode::start_member().await;
    let mut query = create_device_query("System.Object[]", COMMITTEE_UNIX_MS);
    query["skip_invalid"] = true.into();
    let identifiers = query["identifiers"].as_array_mut().unwrap();
    identifiers.push(json!({"type": "device", "value": "<NA>"}));
    let answer = node.send_request(ROUTE, &query).await.parse_json();
    assert_eq!(answer["identifiers"][0]["verdict"], "clear");
    assert_eq!(
        answer["identifiers"][1]["error"]["code"],
        "invalid_identifier"
    );
    assert_eq!(take_queries(&node), [("System.Object[]".into(), true)]);

    *node.backend.query_result.lock() = Some(Err(QueryError::Conflict));
    let reply = node.send_request(ROUTE, &query).await;
    reply.assert_problem(422, "invalid_identifier", Some("identifiers[0].value"));
}

#[tokio::test]
async fn an_answer_of_release_0_4_is_repeated_for_a_value_that_is_now_invalid() {
    let node = TestNode::start_member().await;
    let mut query = create_device_query("", COMMITTEE_UNIX_MS);
    // Release 0.3.0 rejected the first, and this release rejects the second.
    query["identifiers"] = json!([
        {"type": "ip", "value": "/192.0.2.1"},
        {"type": "phone", "value": "0057 321 555 0101", "country": "CO"},
    ]);
    query["skip_invalid"] = false.into();
    assert_eq!(node.send_request(ROUTE, &query).await.status, 200);
    assert_eq!(take_queries(&node), [("192.0.2.1".into(), true)]);
}

/// A sibling that still ran the earlier release may have decided an ID from long after this node's start.
#[tokio::test]
async fn the_newest_possible_id_gets_its_earlier_answer_long_after_the_start() {
    let node = TestNode::start_member().await;
    // The backend's clock stands still, so this moves the node's start into its past.
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let query = create_device_query("<NA>", COMMITTEE_UNIX_MS + 120_000);
    assert_eq!(node.send_request(ROUTE, &query).await.status, 200);
    assert_eq!(take_queries(&node), [("<NA>".into(), true)]);
}

#[tokio::test]
#[should_panic(expected = "a changed query gets the first query's verdict")]
async fn known_issue_a_corrected_java_address_is_skipped_under_a_used_query_id() {
    let node = TestNode::start_member().await;
    let mut statuses = Vec::new();
    *node.backend.decided_identifier_count.lock() = Some(1);
    for address in ["/10.0.0.1", "192.0.2.1", "/192.0.2.1"] {
        let mut query = create_device_query("d-17", COMMITTEE_UNIX_MS);
        query["skip_invalid"] = true.into();
        let identifiers = query["identifiers"].as_array_mut().unwrap();
        identifiers.push(json!({"type": "ip", "value": address}));
        statuses.push(node.send_request(ROUTE, &query).await.status);
    }
    assert_eq!(statuses[..2], [200, 409]);
    assert_eq!(
        statuses[2], 409,
        "a changed query gets the first query's verdict"
    );
}

const UDID: &str = "00008030-001A2B3C4D5E802E";

/// Returns the status and the body of the response to a query of `devices` under a fixed ID.
async fn query_devices(node: &TestNode, devices: &[&str]) -> (u16, Value) {
    let mut query = create_device_query("", COMMITTEE_UNIX_MS);
    let create_identifier = |device| json!({"type": "device", "value": device});
    query["identifiers"] = devices.iter().map(create_identifier).collect();
    let reply = node.send_request(ROUTE, query).await;
    (reply.status, reply.parse_json())
}

/// Like `query_devices`, and makes later queries of other identifiers conflict.
async fn decide_query(node: &TestNode, devices: &[&str]) -> (u16, Value) {
    let response = query_devices(node, devices).await;
    let query = node.backend.queries.lock().pop().unwrap();
    *node.backend.decided_identifiers.lock() = Some(query.identifiers);
    response
}

#[tokio::test]
async fn a_retry_may_have_other_forms_of_its_devices() {
    let node = TestNode::start_member().await;
    let (lower_case, compact) = (UDID.to_lowercase(), UDID.replace('-', ""));
    let expected = decide_query(&node, &[UDID, "d-17", &compact, "1A2B-3C4D"]).await;
    for devices in [
        [&lower_case, "d-17", &compact, "1A2B-3C4D"],
        [&compact, "d-17", UDID, "1a2b-3c4d"],
    ] {
        assert_eq!(query_devices(&node, &devices).await, expected);
        assert_eq!(take_queries(&node), [(UDID.into(), true)]);
    }
    let other_devices = [UDID, "d-17", &compact, "1A2B-3C4E"];
    assert_eq!(query_devices(&node, &other_devices).await.0, 409);

    // A lookup that fails does not show a conflict.
    *node.backend.query_result.lock() = Some(Err(QueryError::QuotaExceeded));
    let devices = [UDID, "d-17", UDID, "1A2B-3C4D"];
    assert_eq!(query_devices(&node, &devices).await.0, 429);
}

#[tokio::test]
#[should_panic(expected = "a retry in another spelling conflicts")]
async fn known_issue_a_retry_with_other_forms_of_four_udids_conflicts() {
    let node = TestNode::start_member().await;
    let expected = decide_query(&node, &[UDID; 4]).await;
    let response = query_devices(&node, &[&*UDID.to_lowercase(); 4]).await;
    assert_eq!(response, expected, "a retry in another spelling conflicts");
}
