//! The memory of unfinished HTTP/1.1 headers and bodies, counted in the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use nilhaven_http::ServerOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::{TEST_TIMEOUT, TOKEN, TestNode, wait_until};
use crate::queries::ROUTE;

thread_local! {
    /// A test's server handles its connections and queries on the test's own thread.
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: `pointer` came from `System.alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

async fn send_and_read_status(stream: &mut TcpStream, bytes: &[u8]) -> String {
    stream.write_all(bytes).await.unwrap();
    let mut response = [0; 1024];
    assert!(stream.read(&mut response).await.unwrap() > 12);
    String::from_utf8_lossy(&response[9..12]).into_owned()
}

#[tokio::test]
async fn an_http1_body_takes_no_memory_beyond_its_charge() {
    const CONNECTION_COUNT: isize = 100;
    const BODY_BYTES: isize = 40_000;
    /// What the server charges for a request besides its body.
    const REQUEST_STATE_BYTES: isize = 4096;
    let node = TestNode::start_member().await;
    let mut streams = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut stream = node.connect().await;
        let request = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
        assert_eq!(send_and_read_status(&mut stream, request).await, "200");
        streams.push(stream);
    }
    let partial_request = format!(
        "{ROUTE} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\n\
         Content-Length: {BODY_BYTES}\r\n\r\n{}",
        " ".repeat(BODY_BYTES as usize - 1)
    );
    let idle_bytes = LIVE_BYTES.get();
    let get_bytes_per_connection = || (LIVE_BYTES.get() - idle_bytes) / CONNECTION_COUNT;

    for stream in &mut streams {
        stream.write_all(partial_request.as_bytes()).await.unwrap();
    }
    wait_until(|| get_bytes_per_connection() >= BODY_BYTES * 3 / 4).await;
    assert_eq!(send_and_read_status(&mut streams[0], b" ").await, "400");
    let buffered_bytes = get_bytes_per_connection();
    assert!(
        buffered_bytes <= BODY_BYTES + REQUEST_STATE_BYTES,
        "{buffered_bytes}"
    );

    for stream in &mut streams[1..] {
        assert_eq!(send_and_read_status(stream, b" ").await, "400");
    }
    let retained_bytes = get_bytes_per_connection();
    assert!(retained_bytes <= REQUEST_STATE_BYTES, "{retained_bytes}");
}

#[tokio::test]
async fn unfinished_headers_are_limited_and_evict_no_client_with_a_token() {
    const CONNECTION_COUNT: usize = 160;
    const MAX_BYTES_PER_CONNECTION: usize = 80 << 10;
    let options = ServerOptions {
        max_connections: CONNECTION_COUNT + 2,
        header_timeout: TEST_TIMEOUT * 2,
        ..ServerOptions::new(TOKEN)
    };
    let node = TestNode::start_member_with(Default::default(), None, options).await;
    let request = format!(
        "{ROUTE} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 0\r\n\r\n"
    );
    let mut client = node.connect().await;
    assert_eq!(
        send_and_read_status(&mut client, request.as_bytes()).await,
        "400"
    );
    let partial_header = format!("GET /healthz HTTP/1.1\r\nA: {}", "a".repeat(30_000));
    let idle_bytes = LIVE_BYTES.get();
    let mut streams = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut stream = node.connect().await;
        stream.write_all(partial_header.as_bytes()).await.unwrap();
        streams.push(stream);
    }
    let mut new_client = node.connect().await;
    for stream in [&mut client, &mut new_client] {
        assert_eq!(
            send_and_read_status(stream, request.as_bytes()).await,
            "400"
        );
    }
    // The newest header is still accepted, and the server has read the others by then.
    let newest = streams.last_mut().unwrap();
    assert_eq!(send_and_read_status(newest, b"\r\n\r\n").await, "200");
    let max_bytes = CONNECTION_COUNT / 8 * MAX_BYTES_PER_CONNECTION;
    wait_until(|| LIVE_BYTES.get() - idle_bytes <= max_bytes as isize).await;
}
