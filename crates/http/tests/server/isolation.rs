//! One client's requests must not exhaust the memory or the thread that other clients' queries need.

use std::convert::Infallible;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use serde_json::json;
use tokio::time::timeout;

use crate::client::{TEST_TIMEOUT, TOKEN, TestNode, build_request, wait_until};
use crate::queries::{ROUTE, create_query};
use crate::reports::{SAVE_BATCH, create_report};

async fn assert_query_succeeds(node: &TestNode) {
    let reply = node.send_request(ROUTE, create_query(json!({}))).await;
    assert_eq!(reply.parse_json()["status"], "verdict");
}

#[tokio::test]
async fn unfinished_http2_bodies_are_refused_past_the_memory_budget() {
    let node = TestNode::start_member().await;
    let mut sender = node.connect_http2().await;
    let data = Bytes::from(vec![b' '; 60_000]);
    let mut responses: FuturesUnordered<_> = (0..600)
        .map(|_| {
            let frames = stream::iter([Ok::<_, Infallible>(Frame::data(data.clone()))]);
            let body = StreamBody::new(frames.chain(stream::pending()));
            sender.send_request(build_request(ROUTE, Some(TOKEN), "").map(|_| body))
        })
        .collect();
    let first_response = timeout(TEST_TIMEOUT, responses.next()).await.unwrap();
    assert_eq!(first_response.unwrap().unwrap().status(), 503);
    assert_query_succeeds(&node).await;

    // A body in two frames is buffered, in the connection's own reserve.
    let query = create_query(json!({})).to_string();
    let frames = [" ".into(), query.into()].map(|data: Bytes| Ok(Frame::data(data)));
    let request =
        build_request(ROUTE, Some(TOKEN), "").map(|_| StreamBody::new(stream::iter(frames)));
    let response = node.connect_http2().await.send_request(request).await;
    assert_eq!(response.unwrap().status(), 200);
}

#[tokio::test]
async fn unread_responses_without_a_token_are_refused_past_the_memory_budget() {
    let node = TestNode::start_member().await;
    let mut sender = node.connect_http2().await;
    let mut unread_responses = Vec::new();
    loop {
        let request = build_request("GET /openapi.json", None, "");
        let response = sender.send_request(request).await.unwrap();
        if response.status() == 503 {
            break;
        }
        unread_responses.push(response);
        assert!(unread_responses.len() < 4000);
    }
    assert_query_succeeds(&node).await;
    assert_eq!(node.send_request("GET /metrics", "").await.status, 200);

    drop((sender, unread_responses));
    let retry = async { while node.send_request("GET /openapi.json", "").await.status != 200 {} };
    assert!(timeout(TEST_TIMEOUT, retry).await.is_ok());
}

#[tokio::test]
async fn queries_and_health_checks_proceed_while_a_batch_blocks_its_thread() {
    let node = TestNode::start_member().await;
    let save_guard = node.backend.save_lock.lock();
    let batch = json!({"reports": [create_report("case-1", "d-1")]});
    let (reply, ()) = tokio::join!(node.send_request(SAVE_BATCH, batch), async {
        wait_until(|| !node.backend.allowances.lock().is_empty()).await;
        assert_query_succeeds(&node).await;
        assert_eq!(node.send_request("GET /healthz", "").await.status, 200);
        drop(save_guard);
    });
    assert_eq!(reply.status, 200);
}

#[tokio::test]
#[should_panic(expected = "the query thread rejects the request")]
async fn known_issue_an_unauthenticated_request_takes_time_of_the_query_thread() {
    let node = TestNode::start_member().await;
    assert_query_succeeds(&node).await;
    let query_thread = node.backend.query_thread.lock().unwrap();
    let body = create_query(json!({})).to_string();
    let reply = node.send_with_token(ROUTE, Some("unknown"), &body).await;
    assert_eq!(reply.status, 401);
    let token_thread = node.backend.token_thread.lock().unwrap();
    assert_ne!(
        token_thread, query_thread,
        "the query thread rejects the request"
    );
}
