//! Reads request bodies within a size limit and a timeout.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nilhaven_api::ProblemCode;
use tokio::time::timeout;

use crate::response::Rejection;

/// Time for which the unread remainder of a body is discarded before the connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// The body of a request.
///
/// If it is dropped unread, a task discards the remainder while the response is sent. Closing a
/// socket with unread data resets the connection, and a client that is still sending would then
/// see that reset instead of the 401 or 413.
pub(crate) struct RequestBody {
    /// `None` once the body has ended.
    incoming: Option<Incoming>,
    read_timeout: Duration,
}

impl RequestBody {
    pub(crate) fn new(incoming: Incoming, read_timeout: Duration) -> Self {
        Self {
            incoming: (!incoming.is_end_stream()).then_some(incoming),
            read_timeout,
        }
    }

    /// Reads the whole body, which may have up to `max_bytes`.
    pub(crate) async fn read_all(mut self, max_bytes: usize) -> Result<Bytes, Rejection> {
        let Some(incoming) = &mut self.incoming else {
            return Ok(Bytes::new());
        };
        let bytes = timeout(self.read_timeout, collect_frames(incoming, max_bytes))
            .await
            .map_err(|_| {
                let detail = format!("the body did not arrive within {:?}", self.read_timeout);
                Rejection::new(ProblemCode::RequestTimeout, detail)
            })??;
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

async fn collect_frames(incoming: &mut Incoming, max_bytes: usize) -> Result<Bytes, Rejection> {
    let reject_size = || {
        let detail = format!("the body exceeds this route's limit of {max_bytes} bytes");
        Rejection::new(ProblemCode::BodyTooLarge, detail)
    };
    if incoming.size_hint().lower() > max_bytes as u64 {
        return Err(reject_size());
    }
    let mut buffer = BytesMut::new();
    while let Some(frame) = incoming.frame().await {
        let frame = frame.map_err(|error| {
            Rejection::new(
                ProblemCode::MalformedJson,
                format!("the body is incomplete: {error}"),
            )
        })?;
        let Ok(data) = frame.into_data() else {
            continue;
        };
        if buffer.len() + data.len() > max_bytes {
            return Err(reject_size());
        }
        // A body of one frame, which is the usual case, is not copied.
        if buffer.is_empty() && incoming.is_end_stream() {
            return Ok(data);
        }
        buffer.extend_from_slice(&data);
    }
    Ok(buffer.freeze())
}
