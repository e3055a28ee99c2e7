//! Protocol versions, TLS, limits, timeouts and shutdown.

use std::sync::Arc;
use std::time::Duration;

use hyper::Version;
use nilhaven_http::{ServeError, ServerOptions, TlsIdentity, serve_member};
use nilhaven_transport::certificates::{
    generate_ca, issue_server_certificate, parse_certificate_chain, parse_private_key,
};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::backend::MockBackend;
use crate::client::{
    TEST_TIMEOUT, TOKEN, TestNode, bind_listener, build_request, send_on_stream, wait_until,
};
use crate::queries::{ROUTE, create_query};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
const HEALTH_REQUEST: &[u8] = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";

async fn start_with_options(change_options: impl FnOnce(&mut ServerOptions)) -> TestNode {
    let mut options = ServerOptions::new(TOKEN);
    change_options(&mut options);
    TestNode::start_member_with(MockBackend::default(), None, options).await
}

/// Returns what the server sends until it closes or resets the connection.
async fn read_until_closed(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    let result = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut bytes)).await;
    assert!(result.is_ok(), "the server did not close the connection");
    String::from_utf8_lossy(&bytes).into_owned()
}

async fn send_raw_query(node: &TestNode, headers: &str, body: &str) -> TcpStream {
    let mut stream = node.connect().await;
    let text = format!(
        "{ROUTE} HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: bearer {TOKEN}\r\n\
         {headers}\r\n\r\n{body}"
    );
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

/// Returns a server's identity for `localhost`, and the PEM certificate of its authority.
fn create_identity() -> (TlsIdentity, String) {
    let ca = generate_ca("test").unwrap();
    let leaf = issue_server_certificate(&ca, &["localhost".to_owned()]).unwrap();
    let identity = TlsIdentity {
        certificate_chain: parse_certificate_chain(&leaf.certificate_pem).unwrap(),
        private_key: parse_private_key(&leaf.private_key_pem).unwrap(),
    };
    (identity, ca.certificate_pem.clone())
}

#[tokio::test]
async fn large_unfinished_tls_handshakes_evict_the_oldest_below_the_connection_limit() {
    let options = ServerOptions {
        max_connections: 64,
        header_timeout: TEST_TIMEOUT * 2,
        ..ServerOptions::new(TOKEN)
    };
    let identity = Some(create_identity().0);
    let node = TestNode::start_member_with(Default::default(), identity, options).await;
    // The header of a handshake record of 16 KiB, and part of its content.
    let partial_record = [&[0x16, 3, 1, 0x40, 0][..], &[1; 12_000]].concat();
    let mut streams = Vec::new();
    for _ in 0..32 {
        let mut stream = node.connect().await;
        stream.write_all(&partial_record).await.unwrap();
        streams.push(stream);
    }
    assert_eq!(read_until_closed(streams.remove(0)).await, "");
}

#[tokio::test]
async fn both_versions_work_with_and_without_tls() {
    let (identity, ca_certificate_pem) = create_identity();
    let options = ServerOptions::new(TOKEN);
    let tls_node = TestNode::start_member_with(Default::default(), Some(identity), options).await;
    let plain_node = TestNode::start_member().await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(parse_certificate_chain(&ca_certificate_pem).unwrap());
    let create_request = || build_request(ROUTE, Some(TOKEN), &create_query(json!({})).to_string());

    for (version, protocol) in [(Version::HTTP_11, "http/1.1"), (Version::HTTP_2, "h2")] {
        let reply = send_on_stream(plain_node.connect().await, version, create_request()).await;
        assert_eq!(reply.unwrap().status, 200);
        assert!(
            send_on_stream(tls_node.connect().await, version, create_request())
                .await
                .is_err()
        );

        #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots.clone());
        let mut config = builder.with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let (connector, name) = (TlsConnector::from(Arc::new(config)), "localhost".try_into());
        let stream = connector
            .connect(name.unwrap(), tls_node.connect().await)
            .await
            .unwrap();
        assert_eq!(
            stream.get_ref().1.alpn_protocol(),
            Some(protocol.as_bytes())
        );
        assert_eq!(
            send_on_stream(stream, version, create_request())
                .await
                .unwrap()
                .status,
            200
        );
    }
}

#[tokio::test]
async fn server_does_not_start_with_an_unusable_token() {
    for token in ["", "two words"] {
        let (backend, options) = (Arc::new(MockBackend::default()), ServerOptions::new(token));
        let result = serve_member(bind_listener().await, None, backend, options);
        assert!(matches!(result, Err(ServeError::InvalidToken)));
    }
}

#[tokio::test]
async fn oversized_bodies_get_a_413() {
    let node = TestNode::start_member().await;
    let body = " ".repeat(16 << 20);
    // This client sends the whole body before it reads.
    let stream = send_raw_query(&node, &format!("Content-Length: {}", body.len()), &body).await;
    assert!(read_until_closed(stream).await.contains("body_too_large"));

    let stream = send_raw_query(&node, "Content-Length: 1000000000000", "").await;
    assert!(read_until_closed(stream).await.contains("body_too_large"));

    let chunks = format!("1000\r\n{}\r\n", &body[..0x1000]).repeat(17) + "0\r\n\r\n";
    let stream = send_raw_query(&node, "Transfer-Encoding: chunked", &chunks).await;
    assert!(read_until_closed(stream).await.contains("body_too_large"));

    let request = build_request(ROUTE, Some(TOKEN), &body);
    let reply = send_on_stream(node.connect().await, Version::HTTP_2, request)
        .await
        .unwrap();
    reply.assert_problem(413, "body_too_large", None);
}

#[tokio::test]
async fn chunked_body_is_reassembled() {
    let node = TestNode::start_member().await;
    let query = create_query(json!({})).to_string();
    let chunks: String = query
        .chars()
        .map(|character| format!("1\r\n{character}\r\n"))
        .collect();
    let stream = send_raw_query(&node, "Transfer-Encoding: chunked", &(chunks + "0\r\n\r\n")).await;
    assert!(read_until_closed(stream).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn incomplete_body_times_out() {
    let node = start_with_options(|options| options.body_timeout = SHORT_TIMEOUT).await;
    let stream = send_raw_query(&node, "Content-Length: 100", "{").await;
    assert!(read_until_closed(stream).await.starts_with("HTTP/1.1 408"));
}

#[tokio::test]
async fn silent_slow_and_idle_connections_are_closed() {
    let node = start_with_options(|options| {
        options.header_timeout = SHORT_TIMEOUT * 5;
        options.idle_timeout = SHORT_TIMEOUT;
        options.body_timeout = SHORT_TIMEOUT;
    })
    .await;
    let slow_second_request = [HEALTH_REQUEST, b"GET /hea"].concat();
    let cases = [
        (&b""[..], 0),
        (b"GET /hea", 0),
        (HEALTH_REQUEST, 1),
        (&slow_second_request, 1),
    ];
    futures::future::join_all(cases.map(async |(sent, expected_response_count)| {
        let mut stream = node.connect().await;
        stream.write_all(sent).await.unwrap();
        let received = read_until_closed(stream).await;
        assert_eq!(received.matches("200 OK").count(), expected_response_count);
    }))
    .await;
}

#[tokio::test]
async fn new_connection_past_the_limit_evicts_only_a_connection_without_a_token() {
    let node = start_with_options(|options| {
        options.max_connections = 2;
        options.header_timeout = TEST_TIMEOUT * 2;
    })
    .await;
    let connect_with_token = async |token| {
        let mut sender = node.connect_http2().await;
        sender
            .send_request(build_request("GET /v1/status", Some(token), ""))
            .await
            .unwrap();
        sender
    };
    let mut oldest = connect_with_token(TOKEN).await;
    let silent = node.connect().await;
    let unauthorized = connect_with_token("wrong").await;
    assert_eq!(read_until_closed(silent).await, "");
    let _newest = connect_with_token(TOKEN).await;
    wait_until(|| unauthorized.is_closed()).await;

    assert_eq!(read_until_closed(node.connect().await).await, "");
    let response = oldest
        .send_request(build_request("GET /healthz", None, ""))
        .await;
    assert_eq!(response.unwrap().status(), 200);
}

#[tokio::test]
async fn listen_backlog_holds_a_reconnecting_pool() {
    let node = TestNode::start_member().await;
    let address = node.server.get_local_address();
    // These calls block the server's only thread, so it accepts none of the connections.
    for index in 0..1000 {
        let result = std::net::TcpStream::connect_timeout(&address, TEST_TIMEOUT);
        assert!(result.is_ok(), "connection {index}: {result:?}");
    }
}

#[tokio::test]
async fn query_in_progress_survives_half_close_and_shutdown() {
    let node = TestNode::start_member().await;
    let backend = node.backend.clone();
    let query_guard = backend.query_lock.write().await;
    let query = create_query(json!({})).to_string();
    let mut stream =
        send_raw_query(&node, &format!("Content-Length: {}", query.len()), &query).await;
    stream.shutdown().await.unwrap();
    wait_until(|| backend.queries.lock().len() == 1).await;

    let idle_stream = node.connect().await;
    let shutdown = tokio::spawn(node.server.shutdown());
    assert_eq!(read_until_closed(idle_stream).await, "");
    drop(query_guard);
    assert!(read_until_closed(stream).await.starts_with("HTTP/1.1 200"));
    shutdown.await.unwrap();
}

#[tokio::test]
async fn options_has_the_status_of_get_on_health_routes() {
    let node = TestNode::start_member().await;
    node.backend.status.lock().not_ready_reasons = vec!["quorum".into()];
    for (is_ready, expected) in [(false, [200, 503, 503]), (true, [200; 3])] {
        if is_ready {
            let mut status = node.backend.status.lock();
            (status.ready, status.not_ready_reasons) = (true, Vec::new());
        }
        for (path, status) in ["/healthz", "/readyz", "/readyz/queries"]
            .iter()
            .zip(expected)
        {
            let mut stream = node.connect().await;
            let request = format!("OPTIONS {path} HTTP/1.0\r\n\r\n");
            stream.write_all(request.as_bytes()).await.unwrap();
            let response = read_until_closed(stream).await;
            assert!(
                response.starts_with(&format!("HTTP/1.0 {status}")),
                "{path}: {response}"
            );
        }
    }
}
