//! Invalid requests and invalid peers get a clear error, and every node keeps running.

use std::io::Write;
use std::net::TcpStream;

use nilhaven_config::{MemberConfig, TlsIdentity};
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{AggregatorMessage, Message, WIRE_PROTOCOL};
use nilhaven_transport::certificates::{
    generate_ca, issue_node_certificate, parse_certificate_chain, parse_private_key,
};
use serde_json::json;
use uuid::{NoContext, Timestamp, Uuid};

use crate::harness::{DialingEndpoint, TestCluster, build_query, wait_until};

const AGGREGATOR: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};

#[test]
fn invalid_requests_get_problem_documents() {
    let cluster = TestCluster::start();
    let node = "m00-0";
    for path in ["/v1/verdicts", "/v1/reports"] {
        cluster
            .send(node, "POST", path, "{\"identifiers\": [")
            .assert_problem(400, "malformed_json");
        let oversized = json!({"padding": "x".repeat(70_000)}).to_string();
        cluster
            .send(node, "POST", path, &oversized)
            .assert_problem(413, "body_too_large");
        for token in ["wrong", &cluster.file.members[1].api_token] {
            cluster
                .send_with_token(node, token, "POST", path, "{}")
                .assert_problem(401, "unauthorized");
        }
    }
    let member_token = &cluster.file.members[0].api_token;
    cluster
        .send_with_token("a0", member_token, "GET", "/v1/status", "")
        .assert_problem(401, "unauthorized");

    let bad_checksum =
        json!({"identifiers": [{"type": "iban", "value": "GB83 WEST 1234 5698 7654 32"}]});
    let response = cluster.query_once(node, &bad_checksum);
    response.assert_problem(422, "invalid_identifier");
    assert!(
        response.text.contains("identifiers[0]"),
        "{}",
        response.text
    );
    for devices in [&[][..], &["device"; 9]] {
        cluster
            .query_once(node, &build_query(devices))
            .assert_problem(422, "invalid_request");
    }

    let now_s = jiff::Timestamp::now().as_second() as u64;
    for (unix_s, status, code) in [
        (now_s - 86_400, 410, "query_expired"),
        (now_s + 86_400, 422, "query_id_in_future"),
    ] {
        let mut query = build_query(&["device"]);
        query["query_id"] = json!(Uuid::new_v7(Timestamp::from_unix(NoContext, unix_s, 0)));
        cluster
            .query_until_final(node, &query)
            .assert_problem(status, code);
    }
    cluster.wait_for_responders(node, &["device"], 6);
}

#[test]
fn invalid_peers_are_logged_and_refused() {
    let cluster = TestCluster::start();
    let load_config =
        |name| MemberConfig::load(&cluster.file.find_node(name).unwrap().config).unwrap();
    let manifest = cluster.processes.get_prepared().manifest.manifest();
    let aggregator_address = &manifest.aggregators[0].addresses[0];
    let aggregator = || (AGGREGATOR, aggregator_address.clone());
    // The test borrows this node's identity, so the node must not reconnect meanwhile.
    cluster.processes.stop_node("m05-2").unwrap();
    let member = load_config("m05-2");
    let dial_as_member = |protocol, target| {
        DialingEndpoint::dial(
            &cluster,
            member.node_id(),
            member.load_identity().unwrap().tls,
            protocol,
            target,
        )
    };

    let unknown =
        issue_node_certificate(&generate_ca("outsider").unwrap(), member.node_id()).unwrap();
    let identity = TlsIdentity {
        certificate_chain: parse_certificate_chain(&unknown.certificate_pem).unwrap(),
        private_key: parse_private_key(&unknown.private_key_pem).unwrap(),
    };
    let _outsider = DialingEndpoint::dial(
        &cluster,
        member.node_id(),
        identity,
        WIRE_PROTOCOL,
        aggregator(),
    );
    cluster.wait_for_log("a0", "unknown certificate: it names member-5-node-2");

    let _future_version = dial_as_member("nilhaven-query/999", aggregator());
    cluster.wait_for_log("a0", "wrong protocol version");

    let mut socket = TcpStream::connect(aggregator_address).unwrap();
    socket.write_all(b"this is not TLS").unwrap();
    cluster.wait_for_log("a0", "received corrupt message");

    let other_member = load_config("m00-0");
    let store = (
        other_member.node_id(),
        other_member.store.listen.to_string(),
    );
    let _foreign_replica = dial_as_member("nilhaven-store/7", store);
    cluster.wait_for_log("m00-0", "member-5-node-2");

    let dialer = dial_as_member(WIRE_PROTOCOL, aggregator());
    let aggregator_message = Message::from(AggregatorMessage::Evaluated {
        request_id: 0,
        result: Ok(Vec::new()),
        health: Default::default(),
    })
    .encode();
    for (frame, expected_log) in [
        (
            aggregator_message,
            "the role of member-5-node-2 does not permit this message",
        ),
        (vec![0xff; 40], "frame is not a nilhaven-query/7 message"),
    ] {
        let log_path = &cluster.file.find_node("a0").unwrap().log;
        wait_until(expected_log, || {
            // The aggregator may disconnect after an invalid frame, which can lose the next one.
            dialer.endpoint.send(AGGREGATOR, frame.clone().into());
            let log = std::fs::read_to_string(log_path).unwrap();
            log.contains(expected_log).then_some(()).ok_or(log)
        });
    }
    cluster.wait_for_responders("m00-0", &["device"], 6);
}

#[test]
fn a_corrected_java_address_conflicts_in_a_new_consortium() {
    let cluster = TestCluster::start();
    let mut query = build_query(&["d-17", "d-17"]);
    query["query_id"] = json!(Uuid::now_v7());
    query["skip_invalid"] = true.into();
    query["identifiers"][1] = json!({"type": "ip", "value": "/10.0.0.1"});
    assert_eq!(
        cluster.query_until_final("m00-0", &query).json["final"],
        true
    );
    query["identifiers"][1]["value"] = "/192.0.2.1".into();
    cluster
        .query_until_final("m00-0", &query)
        .assert_problem(409, "query_id_conflict");
}
