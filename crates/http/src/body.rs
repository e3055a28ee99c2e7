//! Reads request bodies within a size limit, a memory budget and a timeout.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::poll_immediate;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nilhaven_api::ProblemCode;
use nilhaven_api::limits::MAX_BODY_BYTES;
use tokio::time::timeout;

use crate::connection_table::{Budget, ConnectionState, MemoryCharge};
use crate::response::Rejection;

/// Time for which the unread remainder of a body is discarded before the connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// The approximate memory of a request's task and HTTP/2 stream, which counts with its body.
const REQUEST_STATE_BYTES: usize = 4096;

/// The body of a request.
///
/// If it is dropped unread, a task discards the remainder while the response is sent. Closing a
/// socket with unread data resets the connection, and a client that is still sending would then
/// see that reset instead of the 401 or 413.
pub(crate) struct RequestBody {
    /// `None` once the body has ended.
    incoming: Option<Incoming>,
    pub(crate) connection: Arc<ConnectionState>,
    read_timeout: Duration,
    /// Whether the request has a `Content-Encoding` that is a compression.
    is_encoded: bool,
}

impl RequestBody {
    pub(crate) fn new(
        incoming: Incoming,
        connection: Arc<ConnectionState>,
        read_timeout: Duration,
        is_encoded: bool,
    ) -> Self {
        Self {
            incoming: (!incoming.is_end_stream()).then_some(incoming),
            connection,
            read_timeout,
            is_encoded,
        }
    }

    /// Whether the request ended with its header.
    pub(crate) fn is_absent(&self) -> bool {
        self.incoming.is_none()
    }

    /// Reads the whole body, which may have up to `max_bytes`.
    pub(crate) async fn read_all(mut self, max_bytes: usize) -> Result<Bytes, Rejection> {
        let Some(incoming) = &mut self.incoming else {
            return Ok(Bytes::new());
        };
        if self.is_encoded {
            let detail = "Content-Encoding is not supported; send the JSON body uncompressed";
            return Err(Rejection::new(ProblemCode::UnsupportedEncoding, detail));
        }
        check_size(incoming.size_hint().lower(), max_bytes)?;
        let budget = match max_bytes {
            0..=MAX_BODY_BYTES => Budget::SmallRequests,
            _ => Budget::LargeRequests,
        };
        let first_frame = poll_immediate(read_frame(incoming)).await.transpose()?;
        let mut bytes = first_frame.flatten().unwrap_or_default();
        check_size(bytes.len() as u64, max_bytes)?;
        // A body that arrived with its header, which is the usual case, needs no copy and no timer.
        if !incoming.is_end_stream() {
            let charge = MemoryCharge::new(self.connection.clone(), budget);
            let collection = collect_frames(incoming, bytes, max_bytes, charge);
            bytes = Box::pin(timeout(self.read_timeout, collection))
                .await
                .map_err(|_| {
                    let detail = format!("the body did not arrive within {:?}", self.read_timeout);
                    Rejection::new(ProblemCode::RequestTimeout, detail)
                })??;
        }
        self.incoming = None;
        Ok(bytes)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(mut incoming) = self.incoming.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let discard = async move { while let Some(Ok(_)) = incoming.frame().await {} };
            runtime.spawn(timeout(DISCARD_TIMEOUT, discard));
        }
    }
}

/// Some clients send a charset as the `Content-Encoding` of a plain body, which is readable.
pub(crate) fn is_compression(encoding: &hyper::header::HeaderValue) -> bool {
    !["", "identity", "utf-8", "utf8"]
        .iter()
        .any(|plain| encoding.as_bytes().eq_ignore_ascii_case(plain.as_bytes()))
}

fn check_size(byte_count: u64, max_bytes: usize) -> Result<(), Rejection> {
    if byte_count > max_bytes as u64 {
        let detail = format!("the body exceeds this route's limit of {max_bytes} bytes");
        return Err(Rejection::new(ProblemCode::BodyTooLarge, detail));
    }
    Ok(())
}

/// Returns the data of the next frame, or `None` at the end of the body.
async fn read_frame(incoming: &mut Incoming) -> Result<Option<Bytes>, Rejection> {
    let frame = incoming.frame().await.transpose().map_err(|error| {
        Rejection::new(
            ProblemCode::IncompleteBody,
            format!("the body is incomplete: {error}"),
        )
    })?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

async fn collect_frames(
    incoming: &mut Incoming,
    first_frame: Bytes,
    max_bytes: usize,
    mut charge: MemoryCharge,
) -> Result<Bytes, Rejection> {
    charge.add_bytes(REQUEST_STATE_BYTES)?;
    let mut buffer = Vec::new();
    // A frame is dropped before the next read, since it keeps the connection's read buffer allocated.
    let mut next_frame = Some(first_frame);
    while let Some(data) = next_frame {
        let length = buffer.len() + data.len();
        check_size(length as u64, max_bytes)?;
        if length > buffer.capacity() {
            let remaining_bytes = incoming.size_hint().upper().unwrap_or(max_bytes as u64);
            let final_length = max_bytes.min(length + remaining_bytes as usize);
            let capacity = length.max(final_length.min(2 * buffer.capacity()));
            charge.add_bytes(capacity - buffer.capacity())?;
            buffer.reserve_exact(capacity - buffer.len());
        }
        buffer.extend_from_slice(&data);
        drop(data);
        next_frame = read_frame(incoming).await?;
    }
    Ok(buffer.into())
}
