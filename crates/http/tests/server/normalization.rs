//! Retries of queries in other spellings.

use nilhaven_api::{IdentifierType, Rules};
use serde_json::{Value, json};

use crate::backend::COMMITTEE_UNIX_MS;
use crate::client::TestNode;
use crate::queries::ROUTE;

fn create_device_query(device: &str, unix_ms: u64) -> Value {
    let query_id = uuid::Builder::from_unix_timestamp_millis(unix_ms, &[7; 10]).into_uuid();
    json!({"query_id": query_id, "identifiers": [{"type": "device", "value": device}]})
}

#[tokio::test]
async fn a_corrected_address_conflicts_under_a_used_query_id() {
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
    assert_eq!(statuses, [200, 409, 409]);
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
    }
    let other_devices = [UDID, "d-17", &compact, "1A2B-3C4E"];
    assert_eq!(query_devices(&node, &other_devices).await.0, 409);
}

#[tokio::test]
async fn a_retry_may_have_other_forms_of_eight_udids() {
    let node = TestNode::start_member().await;
    let expected = decide_query(&node, &[UDID; 8]).await;
    let response = query_devices(&node, &[&*UDID.to_lowercase(); 8]).await;
    assert_eq!(response, expected, "a retry in another spelling conflicts");
}

#[tokio::test]
async fn an_identical_retry_gets_the_answer_of_an_earlier_normalization_version() {
    let node = TestNode::start_member().await;
    let devices = [UDID, "'d-17"];
    for rules in [Rules::Release0_4, Rules::Version1] {
        let forms = devices.map(|device| {
            rules
                .normalize(IdentifierType::Device, device, None)
                .unwrap()
        });
        *node.backend.decided_identifiers.lock() = Some(forms.into());
        assert_eq!(query_devices(&node, &devices).await.0, 200);
        assert!(node.backend.queries.lock().pop().unwrap().is_retry_only);
        assert_eq!(query_devices(&node, &[UDID, "'d-18"]).await.0, 409);
    }
}

#[tokio::test]
async fn a_retry_gets_the_answer_of_release_0_5_0_to_values_whose_validity_has_changed() {
    let node = TestNode::start_member().await;
    let (wrapped, mixed_case) = ("{fp_81aa77c2}", "00008030-001A2b3c4D5E6F7a");
    for (device, skips_invalid, is_skipped, new_status) in [
        (wrapped, false, false, 422),
        (wrapped, true, false, 409),
        (mixed_case, true, true, 409),
    ] {
        let mut query = create_device_query("d-17", COMMITTEE_UNIX_MS);
        query["skip_invalid"] = skips_invalid.into();
        let identifiers = query["identifiers"].as_array_mut().unwrap();
        identifiers.push(json!({"type": "device", "value": device}));
        let forms = ["d-17", device]
            .map(|value| Rules::Release0_5.normalize(IdentifierType::Device, value, None));
        assert_eq!(forms[1].is_err(), is_skipped);
        *node.backend.decided_identifiers.lock() = Some(forms.into_iter().flatten().collect());

        *node.backend.has_former_format.lock() = true;
        let reply = node.send_request(ROUTE, &query).await;
        assert_eq!(reply.status, 200, "{device}");
        let body: Value = reply.parse_json();
        assert_eq!(body["identifiers"][1].get("error").is_some(), is_skipped);
        // The same identifiers were decided by this release, so the request is a corrected one.
        *node.backend.has_former_format.lock() = false;
        assert_eq!(node.send_request(ROUTE, &query).await.status, new_status);
    }
}

/// Stores the answer of release 0.6.0 to `d-17` and one more identifier, and sends the same request.
async fn retry_query_of_release_0_6_0(
    identifier_type: IdentifierType,
    value: &str,
    skips_invalid: bool,
) -> (u16, Value) {
    let node = TestNode::start_member().await;
    let mut query = create_device_query("d-17", COMMITTEE_UNIX_MS);
    query["skip_invalid"] = skips_invalid.into();
    let identifiers = query["identifiers"].as_array_mut().unwrap();
    identifiers.push(json!({"type": identifier_type, "value": value}));
    let forms = [(IdentifierType::Device, "d-17"), (identifier_type, value)]
        .map(|(identifier_type, value)| Rules::Release0_6.normalize(identifier_type, value, None));
    *node.backend.decided_identifiers.lock() = Some(forms.into_iter().flatten().collect());
    let reply = node.send_request(ROUTE, &query).await;
    (reply.status, reply.parse_json())
}

#[tokio::test]
async fn a_retry_gets_the_answer_of_release_0_6_0_to_a_value_that_is_now_invalid() {
    for (identifier_type, value) in [
        (IdentifierType::Device, "Firefox"),
        (IdentifierType::Device, "device_id=fp_81aa20c4"),
        (IdentifierType::Upi, "asXXXXao@okbank"),
    ] {
        for skips_invalid in [false, true] {
            let (status, body) =
                retry_query_of_release_0_6_0(identifier_type, value, skips_invalid).await;
            assert_eq!(status, 200, "{value}");
            assert!(body["identifiers"][1].get("verdict").is_some(), "{body}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "the retry got 409")]
async fn known_issue_a_retry_conflicts_if_release_0_6_0_skipped_a_value_that_is_now_valid() {
    let (status, _) =
        retry_query_of_release_0_6_0(IdentifierType::Cpf, "00031840296704", true).await;
    assert!(status == 200, "the retry got {status}");
}
