//! What a recording of the hop trace holds.

use nilhaven_identifier::IdentifierType::Device;
use nilhaven_protocol::hop_trace::{Event, Recording, hash_query_id};
use nilhaven_protocol::query::QueryId;
use serde_json::json;

use super::PlantedIdentifiers;
use crate::harness::{TestCluster, wait_until};

#[test]
fn a_recording_follows_a_query_but_holds_neither_its_identifier_nor_its_token() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let planted = PlantedIdentifiers::new(&cluster, &[(Device, "qzv7-traced-device")]);
    cluster.save_report("m01-0", "case-1", &["qzv7-traced-device"]);
    let send_request =
        |node: &str, body: &str| cluster.send_until_available(node, "PUT", "/v1/trace", body);
    for body in [
        r#"{"sample_period":0,"duration_ms":1}"#,
        r#"{"sample_period":1,"duration_ms":3600001}"#,
    ] {
        send_request("m00-0", body).assert_problem(422, "invalid_request");
    }
    assert_eq!(cluster.fetch_bytes("m00-0", "/v1/trace").0, 404);
    assert_eq!(
        send_request("m00-0", r#"{"sample_period":1,"duration_ms":3600000}"#).status,
        200
    );
    assert_eq!(cluster.fetch_bytes("m00-0", "/v1/trace").0, 503);

    // On a busy machine, a recording may end before the query does.
    wait_until("recordings with a whole query", || {
        for node in cluster.file.iter_nodes() {
            assert_eq!(
                send_request(&node.name, r#"{"sample_period":1,"duration_ms":2000}"#).status,
                200
            );
        }
        let query_id = uuid::Uuid::now_v7();
        let query = hash_query_id(QueryId(query_id.into_bytes()));
        cluster.query_once(
            "m00-0",
            &json!({"query_id": query_id, "identifiers": planted.request}),
        );
        let (mut is_finished, mut is_proposed) = (false, false);
        for node in cluster.file.iter_nodes() {
            let bytes = wait_until("the end of the recording", || {
                match cluster.fetch_bytes(&node.name, "/v1/trace") {
                    (200, bytes) => Ok(bytes),
                    (status, _) => Err(status),
                }
            });
            let recording = Recording::decode(&bytes).unwrap();
            assert_eq!(recording.machine, None);
            assert!(
                !planted.plaintexts_and_hashes.is_match(&bytes) && !planted.tokens.is_match(&bytes),
                "{}",
                node.name
            );
            for (_, event) in recording.events.iter_events() {
                is_finished |=
                    matches!(event, Event::Finished(finished) if finished.query == query);
                is_proposed |= event == Event::Proposed(vec![query]);
            }
        }
        (is_finished && is_proposed)
            .then_some(())
            .ok_or((is_finished, is_proposed))
    });
}
