//! The memory of unfinished HTTP/1.1 bodies, counted in the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::{TOKEN, TestNode, wait_until};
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
