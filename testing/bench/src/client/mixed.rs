//! HTTP/1.1 while a pooled connection is idle, and HTTP/2 otherwise.
//!
//! HTTP/1.1 costs both sides less CPU time, but needs a connection for each request in flight. Here no request waits
//! for such a connection, and a burst or a paused node cannot exhaust the open-file limit.

use std::io;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::http2::Multiplexer;
use super::{Origin, Request, Response, Stream, http1};

/// For each thread of the generator, so 16 threads stay within what a node accepts. They carry about 3,500 queries/s,
/// and at higher rates HTTP/2 is the cheaper version, since many requests share a packet.
const MAX_CONNECTIONS_PER_NODE: usize = 512;
/// Spreads the pool's growth after a burst, so that accepting connections does not delay the node.
const MAX_CONCURRENT_CONNECTS: usize = 8;

/// All pools together use at most half of the process's open-file limit.
static FILE_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Semaphore::new(((limit / 2) as usize).min(Semaphore::MAX_PERMITS))
});

struct PooledConnection {
    stream: Stream,
    _permits: (SemaphorePermit<'static>, OwnedSemaphorePermit),
}

/// The connections to one node without TLS, where the client alone chooses the version.
pub(super) struct MixedConnections {
    /// The most recently used one is taken first.
    idle: Arc<Mutex<Vec<PooledConnection>>>,
    connection_permits: Arc<Semaphore>,
    connect_permits: Arc<Semaphore>,
    multiplexer: Multiplexer,
}

impl Default for MixedConnections {
    fn default() -> Self {
        Self {
            idle: Arc::default(),
            connection_permits: Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_NODE)),
            connect_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CONNECTS)),
            multiplexer: Multiplexer::default(),
        }
    }
}

impl MixedConnections {
    pub(super) async fn send_request(
        &self,
        origin: &Arc<Origin>,
        request: &Request,
    ) -> io::Result<Response> {
        let pooled = self.idle.lock().pop();
        // After an error the request is repeated, because the node may have closed the connection while it was idle.
        if let Some(mut connection) = pooled
            && let Ok(response) =
                http1::exchange_messages(&mut connection.stream, origin, request).await
        {
            self.idle.lock().push(connection);
            return Ok(response);
        }
        let response = Box::pin(self.multiplexer.send_request(origin, request)).await?;
        // Only now, so that a node that does not answer gets no further connections.
        self.grow_pool(origin);
        Ok(response)
    }

    /// Opens one more connection in the background, unless a limit is reached.
    fn grow_pool(&self, origin: &Arc<Origin>) {
        let (Ok(file_permit), Ok(connection_permit), Ok(connect_permit)) = (
            FILE_PERMITS.try_acquire(),
            self.connection_permits.clone().try_acquire_owned(),
            self.connect_permits.clone().try_acquire_owned(),
        ) else {
            return;
        };
        let (origin, idle) = (origin.clone(), self.idle.clone());
        tokio::spawn(async move {
            // Without the connection, requests keep using HTTP/2, which reports a node's failure.
            if let Ok(stream) = origin.connect().await {
                idle.lock().push(PooledConnection {
                    stream,
                    _permits: (file_permit, connection_permit),
                });
            }
            drop(connect_permit);
        });
    }

    pub(super) fn clear(&self) {
        self.idle.lock().clear();
        self.multiplexer.clear();
    }
}

#[cfg(test)]
mod tests {
    use http::Method;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;
    use crate::client::bind_test_node;

    const HTTP1_STATUS: u16 = 201;
    const HTTP2_STATUS: u16 = 202;

    /// Answers with a status that shows the version, and closes an HTTP/1.1 connection after two responses.
    async fn serve_connection(mut stream: TcpStream) -> anyhow::Result<()> {
        let mut buffer = [0; 1024];
        stream.peek(&mut buffer).await?;
        if buffer.starts_with(b"PRI") {
            let mut connection = h2::server::handshake(stream).await?;
            while let Some((_, mut responder)) = connection.accept().await.transpose()? {
                let response = http::Response::builder().status(HTTP2_STATUS).body(())?;
                responder.send_response(response, true)?;
            }
            return Ok(());
        }
        for _ in 0..2 {
            anyhow::ensure!(stream.read(&mut buffer).await? > 0);
            let response = format!("HTTP/1.1 {HTTP1_STATUS} OK\r\ncontent-length: 0\r\n\r\n");
            stream.write_all(response.as_bytes()).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn http2_carries_the_requests_that_find_no_open_idle_connection() {
        let (listener, origin) = bind_test_node().await;
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream));
            }
        });
        let origin = Arc::new(origin);
        let connections = MixedConnections {
            connection_permits: Arc::new(Semaphore::new(1)),
            ..Default::default()
        };
        let request = Request::new(Method::GET, "/", "");
        let fetch_status = async || {
            let response = connections.send_request(&origin, &request).await;
            response.unwrap().status
        };
        let wait_for_connects = async || {
            let permits = &connections.connect_permits;
            drop(permits.acquire_many(MAX_CONCURRENT_CONNECTS as u32).await);
        };

        assert_eq!(fetch_status().await, HTTP2_STATUS);
        wait_for_connects().await;
        let statuses = tokio::join!(biased; fetch_status(), fetch_status());
        assert_eq!(statuses, (HTTP1_STATUS, HTTP2_STATUS));
        wait_for_connects().await;
        assert_eq!(connections.idle.lock().len(), 1, "the limit is 1");

        assert_eq!(fetch_status().await, HTTP1_STATUS);
        assert_eq!(fetch_status().await, HTTP2_STATUS, "the connection closed");
        wait_for_connects().await;
        assert_eq!(fetch_status().await, HTTP1_STATUS);
    }
}
