//! What HTTP/2 clients can do that HTTP/1.1 clients cannot: cancel a request, and send thousands at once.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::client::{TEST_TIMEOUT, TOKEN, TestNode, build_request, wait_until};
use crate::queries::{ROUTE, create_query};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const END_HEADERS: u8 = 4;

#[tokio::test]
async fn cancelled_query_runs_to_completion() {
    let node = TestNode::start_member().await;
    let query_guard = node.backend.query_lock.write().await;
    let mut sender = node.connect_http2().await;
    let query = create_query(json!({})).to_string();
    let response = sender.send_request(build_request(ROUTE, Some(TOKEN), &query));
    wait_until(|| node.backend.queries.lock().len() == 1).await;
    drop(response);
    // The second request follows the reset on the connection.
    for _ in 0..2 {
        let request = build_request("GET /healthz", None, "");
        sender.send_request(request).await.unwrap();
    }
    drop(query_guard);
    wait_until(|| *node.backend.completed_query_count.lock() == 1).await;
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [
        &length[1..],
        &[kind, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

#[tokio::test]
async fn every_stream_may_have_a_small_unread_body() {
    const MAX_STREAM_COUNT: u32 = 4096;
    let node = TestNode::start_member().await;
    let _unread_guard = node.backend.confirmation_lock.write().await;
    let authorization = format!("Bearer {TOKEN}");
    // HPACK: POST and http from the static table, and literal values of `:path` and `authorization`.
    let headers = [
        b"\x83\x86\x04\x0c/v1/verdicts\x0f\x08".as_slice(),
        &[authorization.len() as u8],
        authorization.as_bytes(),
    ]
    .concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(encode_frame(SETTINGS, 0, 0, &[]));
    for stream_id in (1..2 * MAX_STREAM_COUNT).step_by(2) {
        bytes.extend(encode_frame(HEADERS, END_HEADERS, stream_id, &headers));
        bytes.extend(encode_frame(DATA, 0, stream_id, b"{}"));
    }
    bytes.extend(encode_frame(PING, 0, 0, &[0; 8]));
    let mut stream = node.connect().await;
    stream.write_all(&bytes).await.unwrap();

    let read_until_ping = async {
        let mut header = [0; 9];
        while header[3] != PING {
            stream.read_exact(&mut header).await.unwrap();
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            let mut payload = vec![0; length as usize];
            stream.read_exact(&mut payload).await.unwrap();
            assert_ne!(header[3], GOAWAY, "{}", payload.escape_ascii());
        }
    };
    timeout(TEST_TIMEOUT, read_until_ping).await.unwrap();
}
