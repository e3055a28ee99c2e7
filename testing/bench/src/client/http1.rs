//! Pooled HTTP/1.1: one write and, normally, one read for each request.

use std::io;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Origin, Request, Response, Stream};

const MAX_HEADERS: usize = 24;
/// Holds a query, or a verdict, on 3 identifiers.
const INITIAL_BUFFER_BYTES: usize = 512;

/// Idle connections. The most recently used one is taken first, which keeps the set in use small.
#[derive(Default)]
pub(super) struct Pool {
    idle: Mutex<Vec<Stream>>,
}

impl Pool {
    pub(super) async fn send_request(
        &self,
        origin: &Origin,
        request: &Request,
    ) -> io::Result<Response> {
        let pooled = self.idle.lock().pop();
        let mut stream = match pooled {
            Some(stream) => stream,
            None => Box::pin(origin.connect()).await?,
        };
        let result = exchange_messages(&mut stream, origin, request).await;
        match result {
            Ok(_) => self.idle.lock().push(stream),
            // The other connections lead to the same dead process.
            Err(_) => self.clear(),
        }
        result
    }

    pub(super) fn clear(&self) {
        self.idle.lock().clear();
    }
}

pub(super) async fn exchange_messages(
    stream: &mut Stream,
    origin: &Origin,
    request: &Request,
) -> io::Result<Response> {
    let mut buffer = BytesMut::with_capacity(INITIAL_BUFFER_BYTES);
    for part in [
        request.method.as_str().as_bytes(),
        b" ",
        request.path.as_str().as_bytes(),
        b" HTTP/1.1\r\nhost: ",
        origin.authority.as_str().as_bytes(),
        b"\r\nauthorization: ",
        origin.authorization.as_bytes(),
        b"\r\ncontent-type: application/json\r\ncontent-length: ",
        request.body.len().to_string().as_bytes(),
        b"\r\n\r\n",
        &request.body,
    ] {
        buffer.extend_from_slice(part);
    }
    stream.write_all(&buffer).await?;
    stream.flush().await?;
    buffer.clear();
    loop {
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some((status, body_start)) = parse_response(&buffer)? {
            return Ok(Response {
                status,
                body: Bytes::from(buffer).slice(body_start..),
            });
        }
    }
}

/// Returns the status and the offset of the body, once `buffer` holds a whole response.
fn parse_response(buffer: &[u8]) -> io::Result<Option<(u16, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body_start) =
        response.parse(buffer).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let status = response.code.unwrap_or_default();
    let header = response
        .headers
        .iter()
        .find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let body_length =
        match header.and_then(|header| str::from_utf8(header.value).ok()?.parse::<usize>().ok()) {
            Some(length) => length,
            None if status == 204 => 0,
            None => return Err(io::Error::other("the response has no content-length")),
        };
    Ok((buffer.len() - body_start >= body_length).then_some((status, body_start)))
}
