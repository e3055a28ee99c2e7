//! Measures the server's CPU time and allocations per `POST /v1/verdicts`.
//!
//! The backend answers every query with a fixed verdict, so the figures are those of the HTTP
//! layer alone: socket I/O, parsing, normalization, metrics and serialization. The server runs on
//! one current-thread runtime, as in a node, and the client on another.
//!
//! `cargo run --release -p nilhaven-http --example request_cost [REQUEST_COUNT [MODE]]`

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use nilhaven_api::{IdentifierResult, NodeStatus, Verdict};
use nilhaven_http::{
    MemberBackend, NodeBackend, QueryError, QueryOutcome, ServerOptions, ValidQuery, serve_member,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

const TOKEN: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
const BODY: &str = r#"{"query_id":"01943f2e-7c00-7abc-8def-0123456789ab","identifiers":[{"type":"device","value":"d-1234567"},{"type":"iban","value":"GB82 WEST 1234 5698 7654 32"}]}"#;
const CONCURRENCY: usize = 32;

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` came from `System.alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct FixedBackend;

impl NodeBackend for FixedBackend {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        Vec::new()
    }

    async fn get_status(&self) -> NodeStatus {
        NodeStatus::default()
    }
}

impl nilhaven_http::DisputeBackend for FixedBackend {}

impl nilhaven_http::StatisticsBackend for FixedBackend {}

impl MemberBackend for FixedBackend {
    fn get_unix_ms(&self) -> u64 {
        0
    }

    fn get_member_secret(&self) -> [u8; 32] {
        [0; 32]
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        // A real answer arrives later, so the connection's task is polled a second time.
        tokio::task::yield_now().await;
        let clear = IdentifierResult {
            verdict: Verdict::Clear,
            score_sum: 0,
            flagged_by: 0,
            is_tampered: false,
        };
        let identifiers = vec![clear; query.identifiers.len()];
        Ok(QueryOutcome::Verdict {
            responders: 36,
            members_counted: 40,
            may_include_expired: false,
            may_use_former_report_age: false,
            member_count: 40,
            min_responders: 20,
            identifiers,
        })
    }
}

#[derive(Debug, Clone, Copy)]
enum Mode {
    /// The lower bound: one read and one write of the same sizes, without HTTP.
    TcpEcho,
    Http1,
    /// One connection per request in progress, so that no system call is shared.
    Http2Separate,
    Http2Multiplexed,
}

/// The approximate size of both the request and the response, with their headers.
const ECHO_BYTES: usize = 350;

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

async fn connect(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

async fn connect_http2(address: SocketAddr) -> http2::SendRequest<Full<Bytes>> {
    let stream = TokioIo::new(connect(address).await);
    let (sender, connection) = http2::handshake(TokioExecutor::new(), stream)
        .await
        .unwrap();
    tokio::spawn(connection);
    sender
}

/// Sends `count` queries in sequence through `send_request`, and checks each response.
async fn send_queries(
    count: usize,
    mut send_request: impl AsyncFnMut(
        hyper::Request<Full<Bytes>>,
    ) -> hyper::Result<hyper::Response<hyper::body::Incoming>>,
) {
    for _ in 0..count {
        let request = hyper::Request::post("http://localhost/v1/verdicts")
            .header("authorization", format!("Bearer {TOKEN}"))
            .header("content-type", "application/json");
        let response = send_request(request.body(Full::from(BODY)).unwrap())
            .await
            .unwrap();
        let body = response.into_body().collect().await.unwrap().to_bytes();
        assert!(body.starts_with(br#"{"status":"verdict""#));
    }
}

async fn run_client(mode: Mode, address: SocketAddr, count: usize) {
    let shared_sender = match mode {
        Mode::Http2Multiplexed => Some(connect_http2(address).await),
        _ => None,
    };
    let workers = (0..CONCURRENCY).map(async |_| match mode {
        Mode::TcpEcho => {
            let (mut stream, mut buffer) = (connect(address).await, [0; ECHO_BYTES]);
            for _ in 0..count {
                stream.write_all(&buffer).await.unwrap();
                stream.read_exact(&mut buffer).await.unwrap();
            }
        }
        Mode::Http1 => {
            let stream = TokioIo::new(connect(address).await);
            let (mut sender, connection) = http1::handshake(stream).await.unwrap();
            tokio::spawn(connection);
            send_queries(count, async |request| {
                sender.ready().await?;
                sender.send_request(request).await
            })
            .await;
        }
        Mode::Http2Separate | Mode::Http2Multiplexed => {
            let mut sender = match &shared_sender {
                Some(sender) => sender.clone(),
                None => connect_http2(address).await,
            };
            send_queries(count, async |request| sender.send_request(request).await).await;
        }
    });
    futures::future::join_all(workers).await;
}

async fn serve_echo(listener: TcpListener) {
    while let Ok((mut stream, _)) = listener.accept().await {
        stream.set_nodelay(true).unwrap();
        tokio::spawn(async move {
            let mut buffer = [0; 8192];
            while let Ok(length @ 1..) = stream.read(&mut buffer).await {
                stream.write_all(&buffer[..length]).await.unwrap();
            }
        });
    }
}

fn get_thread_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

async fn measure_mode(mode: Mode, request_count: usize) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let _server = if let Mode::TcpEcho = mode {
        tokio::spawn(serve_echo(listener));
        None
    } else {
        let options = ServerOptions::new(TOKEN);
        Some(serve_member(listener, None, Arc::new(FixedBackend), options).unwrap())
    };
    let count_per_worker = request_count.div_ceil(CONCURRENCY);
    let (start_cpu_us, start_allocations) = (get_thread_cpu_us(), ALLOCATION_COUNT.get());
    let client = move || create_runtime().block_on(run_client(mode, address, count_per_worker));
    tokio::task::spawn_blocking(client).await.unwrap();
    let total = (count_per_worker * CONCURRENCY) as f64;
    let cpu_us = (get_thread_cpu_us() - start_cpu_us) / total;
    let allocations = (ALLOCATION_COUNT.get() - start_allocations) as f64 / total;
    println!(
        "{:<17} {cpu_us:5.1} us {allocations:5.1} allocations per request",
        format!("{mode:?}")
    );
}

fn main() {
    let argument = std::env::args().nth(1);
    let request_count = argument.map_or(200_000, |text| text.parse().expect("REQUEST_COUNT"));
    for mode in [
        Mode::TcpEcho,
        Mode::Http1,
        Mode::Http2Separate,
        Mode::Http2Multiplexed,
    ] {
        if std::env::args()
            .nth(2)
            .is_none_or(|name| name == format!("{mode:?}"))
        {
            create_runtime().block_on(measure_mode(mode, request_count));
        }
    }
}
