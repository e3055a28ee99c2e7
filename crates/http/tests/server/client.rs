//! Starts a server and sends requests to it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::{HeaderMap, Request, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use nilhaven_http::{HttpServer, ServerOptions, TlsIdentity, serve_aggregator, serve_member};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::backend::MockBackend;

pub const TOKEN: &str = "test-token";
/// Bounds waits for events that must happen; no test measures time against it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub struct TestNode {
    pub backend: Arc<MockBackend>,
    pub server: HttpServer,
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Reply {
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    pub fn assert_problem(&self, status: u16, code: &str, field: Option<&str>) {
        let problem = self.parse_json();
        let actual = (
            self.status,
            problem["code"].as_str(),
            problem["field"].as_str(),
        );
        assert_eq!(actual, (status, Some(code), field), "{problem}");
        assert_eq!(problem["status"], status);
        assert_eq!(self.headers["content-type"], "application/problem+json");
    }
}

pub async fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll)
        .await
        .expect("the condition never became true");
}

/// `line` is a method and a path, such as `GET /healthz`.
pub fn build_request(line: &str, token: Option<&str>, body: &str) -> Request<Full<Bytes>> {
    let (method, path) = line.split_once(' ').unwrap();
    let mut builder = Request::builder()
        .method(method)
        .uri(format!("http://localhost{path}"));
    if let Some(token) = token {
        builder = builder.header("authorization", format!("Bearer {token}"));
    }
    builder.body(Full::from(body.to_owned())).unwrap()
}

pub async fn send_on_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    version: Version,
    request: Request<Full<Bytes>>,
) -> hyper::Result<Reply> {
    let stream = TokioIo::new(stream);
    let response = if version == Version::HTTP_2 {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
        tokio::spawn(connection);
        sender.send_request(request).await?
    } else {
        let (mut sender, connection) = http1::handshake(stream).await?;
        tokio::spawn(connection);
        sender.send_request(request).await?
    };
    let (parts, body) = response.into_parts();
    let text = String::from_utf8(body.collect().await?.to_bytes().to_vec()).unwrap();
    Ok(Reply {
        status: parts.status.as_u16(),
        headers: parts.headers,
        text,
    })
}

impl TestNode {
    pub async fn start_member() -> Self {
        Self::start_member_with(MockBackend::default(), None, ServerOptions::new(TOKEN)).await
    }

    pub async fn start_member_with(
        backend: MockBackend,
        tls: Option<TlsIdentity>,
        options: ServerOptions,
    ) -> Self {
        let backend = Arc::new(backend);
        let server = serve_member(bind_listener().await, tls, backend.clone(), options).unwrap();
        Self { backend, server }
    }

    pub async fn start_aggregator() -> Self {
        let (backend, options) = (Arc::new(MockBackend::default()), ServerOptions::new(TOKEN));
        let server = serve_aggregator(bind_listener().await, None, backend.clone(), options);
        Self {
            backend,
            server: server.unwrap(),
        }
    }

    pub async fn connect(&self) -> TcpStream {
        TcpStream::connect(self.server.get_local_address())
            .await
            .unwrap()
    }

    pub async fn connect_http2<B>(&self) -> http2::SendRequest<B>
    where
        B: hyper::body::Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static,
    {
        let stream = TokioIo::new(self.connect().await);
        let (sender, connection) = http2::handshake(TokioExecutor::new(), stream)
            .await
            .unwrap();
        tokio::spawn(connection);
        sender
    }

    pub async fn send_request(&self, line: &str, body: impl ToString) -> Reply {
        self.send_with_token(line, Some(TOKEN), &body.to_string())
            .await
    }

    pub async fn send_with_token(&self, line: &str, token: Option<&str>, body: &str) -> Reply {
        let request = build_request(line, token, body);
        send_on_stream(self.connect().await, Version::HTTP_11, request)
            .await
            .unwrap()
    }
}
