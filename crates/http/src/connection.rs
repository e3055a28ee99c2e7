//! Serves one connection: TLS, HTTP/1.1 or HTTP/2, and the header and idle timeouts.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::io::InspectReader;

use crate::ServerOptions;
use crate::body::{RequestBody, is_compression};
use crate::certificate::AcceptorCache;
use crate::client_certificates::ClientCertificate;
use crate::connection_table::ConnectionState;
use crate::handshake::accept_tls;
use crate::query_threads::MovableStream;
use crate::routes::{Router, answer_request};
use crate::short_reads::ShortReads;

/// Limit on the size of a request header.
const MAX_HEADER_BYTES: u32 = 32 * 1024;
/// A usual TLS handshake is smaller. rustls buffers up to 64 KiB of an unfinished one.
const MAX_HANDSHAKE_BYTES: usize = 8 * 1024;
/// At 200 ms per query, one HTTP/2 connection can carry 20,000 queries/s.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// h2 closes a connection whose unread small DATA frames, at up to 256 bytes each, exceed half of
/// its window. This allows one for each stream.
const CONNECTION_WINDOW_BYTES: u32 = 2 * 256 * MAX_CONCURRENT_STREAMS;

type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

/// The state that all connections of a server share.
pub(crate) struct ConnectionServer<R> {
    router: Arc<R>,
    acceptor: Option<AcceptorCache>,
    builder: Builder<TokioExecutor>,
    header_timeout: Duration,
    body_timeout: Duration,
    idle_timeout: Duration,
}

impl<R: Router> ConnectionServer<R> {
    pub(crate) fn new(router: R, acceptor: Option<AcceptorCache>, options: &ServerOptions) -> Self {
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .http1()
            // A request runs to completion even if its client has closed the connection.
            .half_close(true)
            .writev(false)
            .max_buf_size(MAX_HEADER_BYTES as usize)
            // hyper's timeout sets a timer per request; `wait_until_idle` sets one per connection.
            .header_read_timeout(None);
        builder
            .http2()
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // A client that hedges cancels many streams at once after this node was paused.
            .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
            .max_header_list_size(MAX_HEADER_BYTES);
        Self {
            router: Arc::new(router),
            acceptor,
            builder,
            header_timeout: options.header_timeout,
            body_timeout: options.body_timeout,
            idle_timeout: options.idle_timeout,
        }
    }

    /// Serves `stream` until either side closes it, or the sender of `shutdown` is dropped.
    pub(crate) async fn serve_connection(
        &self,
        stream: TcpStream,
        state: Arc<ConnectionState>,
        shutdown: watch::Receiver<()>,
    ) -> Result<(), ConnectionError> {
        stream.set_nodelay(true)?;
        let stream = MovableStream::new(stream, state.arrival.clone());
        let header_deadline = Instant::now() + self.header_timeout;
        // Boxed, so that a connection's task does not reserve memory for both stream types.
        match &self.acceptor {
            Some(cache) => {
                let acceptor = cache.get_acceptor()?;
                let (connection, mut byte_count) = (state.clone(), 0_usize);
                let stream = InspectReader::new(stream, move |bytes| {
                    byte_count = byte_count.saturating_add(bytes.len());
                    if byte_count > MAX_HANDSHAKE_BYTES {
                        connection.mark_buffering();
                    }
                });
                let stream = timeout_at(header_deadline, accept_tls(&acceptor, stream)).await??;
                if let Some(certificate) =
                    (stream.get_ref().1.peer_certificates()).and_then(ClientCertificate::from_chain)
                {
                    state.client_certificate.get_or_init(|| certificate);
                }
                Box::pin(self.serve_requests(stream, state, header_deadline, shutdown)).await
            }
            None => Box::pin(self.serve_requests(stream, state, header_deadline, shutdown)).await,
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        state: Arc<ConnectionState>,
        header_deadline: Instant,
        mut shutdown: watch::Receiver<()>,
    ) -> Result<(), ConnectionError> {
        let has_new_request = AtomicBool::new(false);
        let service = service_fn(|request: hyper::Request<_>| {
            has_new_request.store(true, Ordering::Relaxed);
            let is_encoded = (request
                .headers()
                .get_all(hyper::header::CONTENT_ENCODING)
                .iter())
            .any(is_compression);
            let request = request
                .map(|body| RequestBody::new(body, state.clone(), self.body_timeout, is_encoded));
            let router = self.router.clone();
            let is_sequential = request.version() != hyper::Version::HTTP_2;
            let arrival = is_sequential.then(|| state.arrival.clone());
            async move {
                let response = answer_request(router, request).await;
                arrival.inspect(|arrival| arrival.record_response());
                Ok::<_, Infallible>(response)
            }
        });
        let stream = TokioIo::new(ShortReads::new(stream, state.clone()));
        let mut connection = pin!(self.builder.serve_connection(stream, service));
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            result = self.wait_until_idle(&has_new_request, header_deadline) => result?,
            _ = shutdown.changed() => {}
        }
        connection.as_mut().graceful_shutdown();
        // A short idle timeout must not cut off a request whose body is still allowed to arrive.
        timeout(self.idle_timeout.max(2 * self.body_timeout), connection).await?
    }

    /// Returns after `idle_timeout` without a request; fails if the first request is late.
    async fn wait_until_idle(
        &self,
        has_new_request: &AtomicBool,
        header_deadline: Instant,
    ) -> Result<(), ConnectionError> {
        sleep_until(header_deadline).await;
        if !has_new_request.load(Ordering::Relaxed) {
            return Err("no complete request header within header_timeout".into());
        }
        while has_new_request.swap(false, Ordering::Relaxed) {
            sleep(self.idle_timeout).await;
        }
        Ok(())
    }
}
