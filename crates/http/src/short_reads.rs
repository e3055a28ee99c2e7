//! Keeps the read buffer of an HTTP/1.1 connection at its initial size, and reports a wait for the client.
//!
//! hyper doubles that buffer after each read that fills it, and keeps the memory for as long as the
//! connection is idle. No budget could account for it. Its `max_buf_size` cannot be lowered instead,
//! because that is also the limit on a request header.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};

use crate::connection_table::ConnectionState;

/// One byte less than hyper's initial buffer.
const MAX_HTTP1_READ_BYTES: u64 = 8191;
const HTTP2_PREFACE_START: &[u8] = b"PRI * HTTP/2.0";

/// A stream whose reads never fill hyper's buffer, unless it starts with the preface of HTTP/2.
pub(crate) struct ShortReads<S> {
    stream: Take<S>,
    connection: Arc<ConnectionState>,
    /// `None` until the first read.
    max_read_bytes: Option<u64>,
}

impl<S: AsyncRead> ShortReads<S> {
    pub(crate) fn new(stream: S, connection: Arc<ConnectionState>) -> Self {
        Self {
            stream: stream.take(0),
            connection,
            max_read_bytes: None,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ShortReads<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let limit = self.max_read_bytes.unwrap_or(MAX_HTTP1_READ_BYTES);
        self.stream.set_limit(limit);
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        // hyper allocates its buffers after the first read.
        if result.is_pending() && self.max_read_bytes.is_some() {
            self.connection.mark_buffering();
        }
        ready!(result)?;
        self.max_read_bytes.get_or_insert_with(|| {
            let is_http2 = buffer.filled().starts_with(HTTP2_PREFACE_START);
            if is_http2 { u64::MAX } else { limit }
        });
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for ShortReads<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.stream.get_mut()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.stream.get_mut()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.get_ref().is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.stream.get_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.stream.get_mut()).poll_shutdown(context)
    }
}
