//! HTTP/2 over one connection. Requests of one timer tick share a write, and responses of one batch share a read.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use h2::client::{ResponseFuture, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Uri};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::JoinHandle;

use super::{Origin, Request, Response};

/// Large enough that flow control never delays a response.
const WINDOW_BYTES: u32 = 1 << 26;

struct Connection {
    sender: SendRequest<Bytes>,
    /// Ends when the connection closes.
    task: JoinHandle<Result<(), h2::Error>>,
}

#[derive(Default)]
pub(super) struct Multiplexer {
    /// Concurrent requests wait for one connection attempt. A failure replaces the cell.
    current: Mutex<Arc<OnceCell<Connection>>>,
}

impl Multiplexer {
    pub(super) async fn send_request(
        &self,
        origin: &Origin,
        request: &Request,
    ) -> io::Result<Response> {
        let connection = self.select_connection();
        let sender = match connection.get() {
            Some(open) => open.sender.clone(),
            None => {
                // Boxed, so that a request on an open connection reserves no memory for the handshake.
                let open = Box::pin(connection.get_or_try_init(|| open_connection(origin)));
                open.await?.sender.clone()
            }
        };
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

    /// Discards a connection that closed while it was idle, so that it does not fail the next request.
    fn select_connection(&self) -> Arc<OnceCell<Connection>> {
        let mut current = self.current.lock();
        if current
            .get()
            .is_some_and(|connection| connection.task.is_finished())
        {
            *current = Arc::default();
        }
        current.clone()
    }

    pub(super) fn clear(&self) {
        *self.current.lock() = Arc::default();
    }
}

async fn open_connection(origin: &Origin) -> io::Result<Connection> {
    let (sender, connection) = h2::client::Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .handshake(origin.connect().await?)
        .await
        .map_err(io::Error::other)?;
    // The requests in flight receive the error with which the connection ends.
    let task = tokio::spawn(connection);
    Ok(Connection { sender, task })
}

async fn exchange_messages(
    mut sender: SendRequest<Bytes>,
    origin: &Origin,
    request: &Request,
) -> Result<Response, h2::Error> {
    poll_fn(|context| sender.poll_ready(context)).await?;
    let (status, mut stream) = {
        let response = start_request(sender, origin, request)?.await?;
        (response.status().as_u16(), response.into_body())
    };
    let mut body = BytesMut::new();
    while let Some(chunk) = stream.data().await {
        let chunk = chunk?;
        stream.flow_control().release_capacity(chunk.len())?;
        // A body of one frame, which is the usual case, is not copied.
        if body.is_empty() && stream.is_end_stream() {
            return Ok(Response {
                status,
                body: chunk,
            });
        }
        body.extend_from_slice(&chunk);
    }
    Ok(Response {
        status,
        body: body.freeze(),
    })
}

fn start_request(
    mut sender: SendRequest<Bytes>,
    origin: &Origin,
    request: &Request,
) -> Result<ResponseFuture, h2::Error> {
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

    let (response, mut stream) = sender.send_request(head, request.body.is_empty())?;
    if !request.body.is_empty() {
        stream.send_data(request.body.clone(), true)?;
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use http::Method;

    use super::*;
    use crate::client::bind_test_node;

    #[tokio::test]
    async fn connection_that_closed_while_idle_does_not_fail_the_next_request() {
        let (listener, origin) = bind_test_node().await;
        // Closes each connection after one response.
        tokio::spawn(async move {
            loop {
                let (stream, _) = listener.accept().await.unwrap();
                let mut connection = h2::server::handshake(stream).await.unwrap();
                let (_, mut responder) = connection.accept().await.unwrap().unwrap();
                responder
                    .send_response(http::Response::new(()), true)
                    .unwrap();
                connection.graceful_shutdown();
                while connection.accept().await.is_some() {}
            }
        });
        let multiplexer = Multiplexer::default();
        let request = Request::new(Method::GET, "/", "");

        for _ in 0..2 {
            let response = multiplexer.send_request(&origin, &request).await.unwrap();
            assert_eq!(response.status, 200);
            let connection = multiplexer.current.lock().clone();
            while !connection.get().unwrap().task.is_finished() {
                tokio::task::yield_now().await;
            }
        }
    }
}
