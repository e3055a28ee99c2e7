//! Queries at a restarted member node whose siblings cannot confirm its token table.

use nilhaven_client::api::{QueryRequest, QueryResponse};
use nilhaven_client::{Client, ClientConfig};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::harness::{TestCluster, build_query, wait_until};

fn build_token(name: &str) -> String {
    format!("nh_{}", &blake3::hash(name.as_bytes()).to_hex()[..48])
}

fn build_refusal(query_id: &Value) -> Value {
    json!({
        "status": "not_enough_members", "query_id": query_id, "final": false,
        "cause": "quorum_unreachable", "min_responders": 2,
    })
}

#[test]
fn restarted_node_refuses_queries_provisionally_and_clients_fail_over() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (4, 5, 2);
    });
    let config_token = &cluster.file.members[0].api_token;
    for (name, scope) in [
        ("payments", "query"),
        ("auditors", "read"),
        ("leaked", "query"),
    ] {
        let body = json!({"name": name, "scopes": [scope], "token": build_token(name)});
        let response =
            cluster.send_until_available("m00-0", "POST", "/v1/tokens", &body.to_string());
        assert!(matches!(response.status, 200 | 201), "{response:?}");
    }
    let response = cluster.send_until_available("m00-0", "DELETE", "/v1/tokens/leaked", "");
    assert_eq!(response.status, 200, "{response:?}");
    let get_node = |name| cluster.file.find_node(name).unwrap();
    let send_query = |token: &str, query: &Value| {
        cluster.send_with_token("m00-0", token, "POST", "/v1/verdicts", &query.to_string())
    };
    let decided_query = build_query(&["d-1"]);
    cluster.query_until_final("m00-1", &decided_query);
    cluster.wait_for_token_file("m00-0", "leaked");

    // Two of five nodes elect no leader, and a confirmation needs three confirmed siblings.
    for node in ["m00-0", "m00-2", "m00-3", "m00-4"] {
        cluster.processes.kill_node(node).unwrap();
    }
    cluster.processes.start_node("m00-0").unwrap();
    wait_until("m00-0 to listen", || {
        std::net::TcpStream::connect(get_node("m00-0").url.replace("http://", ""))
    });

    // The response is the same for a decided ID, and for identifiers that are invalid.
    let invalid_query =
        json!({"query_id": Uuid::now_v7(), "identifiers": [{"type": "iban", "value": "GB00"}]});
    for token in [config_token, &build_token("payments")] {
        for query in [&decided_query, &invalid_query] {
            let response = send_query(token, query);
            let expected = build_refusal(&query["query_id"]);
            assert_eq!((response.status, response.json), (200, expected));
        }
    }
    let payment_query = json!({
        "payment_id": "p-1", "created_at": "2025-01-05T09:30:00Z",
        "identifiers": decided_query["identifiers"],
    });
    let response = send_query(config_token, &payment_query);
    assert_eq!(response.json, build_refusal(&json!(Uuid::nil())));
    // The table of m00-0 may be too old to show that these tokens are valid.
    for name in ["auditors", "unknown"] {
        let response = send_query(&build_token(name), &decided_query);
        let expected = build_refusal(&decided_query["query_id"]);
        assert_eq!((response.status, response.json), (200, expected));
    }
    wait_until("status 401 for the revoked token", || {
        let response = send_query(&build_token("leaked"), &decided_query);
        (response.status == 401).then_some(()).ok_or(response)
    });

    // A new client alternates between its nodes, so one of its first two calls starts at m00-0.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let request: QueryRequest = serde_json::from_value(decided_query.clone()).unwrap();
    wait_until("two consecutive verdicts", || {
        let urls = ["m00-0", "m00-1"].map(|name| get_node(name).url.clone());
        let client = Client::new(ClientConfig::new(urls, config_token)).unwrap();
        (0..2).try_for_each(|_| match runtime.block_on(client.query(&request)) {
            Ok(QueryResponse::Verdict(_)) => Ok(()),
            other => Err(other),
        })
    });

    for node in ["m00-2", "m00-3", "m00-4"] {
        cluster.processes.start_node(node).unwrap();
    }
    let response = cluster.query_until_final("m00-0", &decided_query);
    assert_eq!(response.json["status"], "verdict", "{response:?}");
}
