//! Builds responses and problem documents.

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{Either, Full};
use hyper::StatusCode;
use hyper::header::{self, HeaderValue};
use nilhaven_api::{FieldError, Problem, ProblemCode};
use serde::Serialize;

use crate::Unavailable;
use crate::connection_table::MemoryCharge;

/// A complete body, or a streamed one.
pub(crate) type ResponseBody = Either<Full<Bytes>, UnsyncBoxBody<Bytes, Unavailable>>;
pub(crate) type Response = hyper::Response<ResponseBody>;

pub(crate) const JSON: HeaderValue = HeaderValue::from_static("application/json");
/// Holds a verdict on 3 identifiers, so that most responses are serialized without reallocation.
const JSON_CAPACITY_BYTES: usize = 384;

pub(crate) fn create_response(content_type: HeaderValue, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Either::Left(Full::new(body.into())));
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, content_type);
    response
}

pub(crate) fn create_json_response(value: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(JSON_CAPACITY_BYTES);
    append_json(&mut body, value);
    create_response(JSON, body)
}

pub(crate) fn append_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("API types have only string keys");
}

/// Adds the body of `response` to `charge` until it has been sent or discarded.
pub(crate) fn charge_response(
    mut response: Response,
    mut charge: MemoryCharge,
) -> Result<Response, Rejection> {
    struct ChargedBytes {
        bytes: Bytes,
        _charge: MemoryCharge,
    }
    impl AsRef<[u8]> for ChargedBytes {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    if let Either::Left(body) = response.body_mut()
        && let Some(bytes) = std::mem::take(body).into_inner()
    {
        charge.add_bytes(bytes.len())?;
        *body = Full::new(Bytes::from_owner(ChargedBytes {
            bytes,
            _charge: charge,
        }));
    }
    Ok(response)
}

/// A request that is answered with a problem document.
#[derive(Debug)]
pub(crate) struct Rejection(Box<Problem>);

impl Rejection {
    pub(crate) fn new(code: ProblemCode, detail: impl Into<String>) -> Self {
        Self(Box::new(Problem::new(code, detail)))
    }

    pub(crate) fn with_needs_operator(mut self, needs_operator: bool) -> Self {
        self.0.needs_operator = needs_operator;
        self
    }

    pub(crate) fn get_code(&self) -> ProblemCode {
        self.0.code
    }

    pub(crate) fn into_response(self) -> Response {
        let Problem { code, status, .. } = *self.0;
        metrics::counter!("nilhaven_http_problems_total", "code" => code.as_str()).increment(1);
        let status = StatusCode::from_u16(status).expect("problem codes have valid statuses");
        let mut response = create_json_response(&self.0);
        *response.status_mut() = status;
        let mut set_header = |name, value| {
            response
                .headers_mut()
                .insert(name, HeaderValue::from_static(value))
        };
        set_header(header::CONTENT_TYPE, "application/problem+json");
        match status {
            StatusCode::UNAUTHORIZED => set_header(header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                set_header(header::RETRY_AFTER, "1")
            }
            _ => None,
        };
        response
    }
}

impl From<Problem> for Rejection {
    fn from(problem: Problem) -> Self {
        Self(Box::new(problem))
    }
}

impl From<FieldError> for Rejection {
    fn from(error: FieldError) -> Self {
        Self(Box::new(error.into()))
    }
}

impl From<Unavailable> for Rejection {
    fn from(error: Unavailable) -> Self {
        Self::new(ProblemCode::NotReady, error.0)
    }
}
