//! `traceparent`, and the problems that help to find a cause.

use hyper::Version;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::{TOKEN, TestNode, build_request, send_on_stream};
use crate::queries::{ROUTE, create_query};

const TRACE_ID: &str = "0af7651916cd43dd8448eb211c80319c";
const PARENT_ID: &str = "00ad6b7169203331";

async fn fetch_timing(node: &TestNode, traceparent: &str, body: &str) -> Option<String> {
    let mut request = build_request(ROUTE, Some(TOKEN), body);
    (request.headers_mut()).insert("traceparent", traceparent.parse().unwrap());
    let reply = send_on_stream(node.connect().await, Version::HTTP_11, request)
        .await
        .unwrap();
    assert_eq!(reply.status, if body == "{" { 400 } else { 200 });
    Some(reply.headers.get("server-timing")?.to_str().unwrap().into())
}

#[tokio::test]
async fn only_a_valid_traceparent_is_returned() {
    let node = TestNode::start_member().await;
    let query = create_query(json!({})).to_string();
    let valid = format!("00-{TRACE_ID}-{PARENT_ID}-01");
    let later_version = format!("01-{TRACE_ID}-{PARENT_ID}-01-more");
    for (traceparent, body) in [(&valid, &*query), (&valid, "{"), (&later_version, &query)] {
        let timing = fetch_timing(&node, traceparent, body).await.unwrap();
        let (total, trace) = timing.split_once(", ").unwrap();
        assert!(total.starts_with("total;dur="), "{timing}");
        assert_eq!(trace, format!("traceparent;desc=\"{valid}\""));
    }
    for invalid in [
        String::new(),
        valid.to_uppercase(),
        format!("{valid}-more"),
        valid.replacen("00", "ff", 1),
        valid.replace("-01", "-+1"),
        valid.replace(TRACE_ID, &"0".repeat(32)),
        valid.replace(PARENT_ID, &"0".repeat(16)),
    ] {
        assert_eq!(
            fetch_timing(&node, &invalid, &query).await,
            None,
            "{invalid}"
        );
    }
}

#[tokio::test]
async fn a_connection_that_ends_before_the_body_is_not_malformed_json() {
    let node = TestNode::start_member().await;
    let mut stream = node.connect().await;
    let header =
        format!("{ROUTE} HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 99\r\n\r\n");
    stream.write_all(header.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(
        response.contains(r#""code":"incomplete_body""#),
        "{response}"
    );
}
