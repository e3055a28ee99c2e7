//! HTTP/2 over one connection. Requests of one timer tick share a write, and responses of one batch share a read.

use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use h2::client::SendRequest;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Uri};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{Origin, Request, Response};

/// Large enough that flow control never delays a response.
const WINDOW_BYTES: u32 = 1 << 26;

type Connection = OnceCell<SendRequest<Bytes>>;

#[derive(Default)]
pub(super) struct Multiplexer {
    /// Concurrent requests wait for one connection attempt. A failure replaces the cell.
    current: Mutex<Arc<Connection>>,
}

impl Multiplexer {
    pub(super) async fn send_request(
        &self,
        origin: &Origin,
        request: &Request,
    ) -> io::Result<Response> {
        let connection = self.current.lock().clone();
        let sender = connection
            .get_or_try_init(|| Box::pin(open_connection(origin)))
            .await?
            .clone();
        exchange_messages(sender, origin, request)
            .await
            .map_err(|error| {
                let mut current = self.current.lock();
                if !error.is_reset() && Arc::ptr_eq(&current, &connection) {
                    *current = Arc::default();
                }
                io::Error::other(error)
            })
    }

    pub(super) fn clear(&self) {
        *self.current.lock() = Arc::default();
    }
}

async fn open_connection(origin: &Origin) -> io::Result<SendRequest<Bytes>> {
    let (sender, connection) = h2::client::Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .handshake(origin.connect().await?)
        .await
        .map_err(io::Error::other)?;
    // The requests in flight receive the error with which the connection ends.
    tokio::spawn(connection);
    Ok(sender)
}

async fn exchange_messages(
    sender: SendRequest<Bytes>,
    origin: &Origin,
    request: &Request,
) -> Result<Response, h2::Error> {
    let mut parts = http::uri::Parts::default();
    parts.scheme = Some(origin.scheme.clone());
    parts.authority = Some(origin.authority.clone());
    parts.path_and_query = Some(request.path.clone());
    let mut head = http::Request::new(());
    *head.method_mut() = request.method.clone();
    *head.uri_mut() =
        Uri::from_parts(parts).expect("the scheme, the authority and the path are set");
    head.headers_mut()
        .insert(AUTHORIZATION, origin.authorization.clone());
    head.headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));

    let (response, mut request_stream) = sender
        .ready()
        .await?
        .send_request(head, request.body.is_empty())?;
    if !request.body.is_empty() {
        request_stream.send_data(request.body.clone(), true)?;
    }
    let response = response.await?;
    let status = response.status().as_u16();
    let mut response_stream = response.into_body();
    let mut body = BytesMut::new();
    while let Some(chunk) = response_stream.data().await {
        let chunk = chunk?;
        response_stream
            .flow_control()
            .release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    Ok(Response {
        status,
        body: body.freeze(),
    })
}
