//! Links a query to its caller's W3C trace. Nothing of the trace reaches another node.

use std::time::Instant;

use http_body_util::Either;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use serde::Deserialize;
use uuid::Uuid;

use crate::response::Response;

const TRACE_TARGET: &str = "nilhaven_trace";
const SAMPLED_FLAG: u128 = 1;

/// A valid `traceparent` header, and the time of its arrival.
pub(crate) struct TraceContext {
    trace_id: u128,
    parent_id: u128,
    flags: u128,
    received_at: Instant,
}

impl TraceContext {
    /// Ignores an invalid header, as <https://www.w3.org/TR/trace-context/> requires.
    pub(crate) fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let mut fields = headers.get("traceparent")?.to_str().ok()?.split('-');
        let mut parse_field = |digit_count| {
            let field = fields.next().filter(|field| field.len() == digit_count)?;
            let is_hex = field
                .bytes()
                .all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(field, 16).ok().filter(|_| is_hex)
        };
        let version = parse_field(2).filter(|&version| version != 0xff)?;
        let context = Self {
            trace_id: parse_field(32).filter(|&id| id != 0)?,
            parent_id: parse_field(16).filter(|&id| id != 0)?,
            flags: parse_field(2)?,
            received_at: Instant::now(),
        };
        // Only later versions may have more fields.
        (version > 0 || fields.next().is_none()).then_some(context)
    }

    /// Adds `Server-Timing` to `response`, and logs the query if the trace is sampled.
    pub(crate) fn record_response(self, response: &mut Response) {
        let Self {
            trace_id,
            parent_id,
            flags,
            received_at,
        } = self;
        let total_ms = received_at.elapsed().as_secs_f64() * 1000.0;
        let timing = format!(
            "total;dur={total_ms:.1}, traceparent;desc=\"00-{trace_id:032x}-{parent_id:016x}-{flags:02x}\""
        );
        let timing = HeaderValue::try_from(timing).expect("the text is printable ASCII");
        response.headers_mut().insert("server-timing", timing);
        if flags & SAMPLED_FLAG != 0 {
            tracing::debug!(
                target: TRACE_TARGET,
                trace_id = %format_args!("{trace_id:032x}"),
                parent_id = %format_args!("{parent_id:016x}"),
                query_id = read_query_id(response).map(tracing::field::display),
                status = response.status().as_u16(),
                total_ms,
                "query answered"
            );
        }
    }
}

fn read_query_id(response: &Response) -> Option<Uuid> {
    #[derive(Deserialize)]
    struct Answer {
        query_id: Uuid,
    }
    let Either::Left(body) = response.body() else {
        return None;
    };
    let answer: Answer = serde_json::from_slice(&body.clone().into_inner()?).ok()?;
    Some(answer.query_id)
}
