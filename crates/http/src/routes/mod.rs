//! Maps requests to handlers.

mod aggregator;
mod amendments;
mod approvals;
mod assets;
mod audit;
mod authorization;
mod backup;
mod backup_keys;
mod dispute_backup;
mod disputes;
mod erasure;
mod explanations;
mod flag_details;
mod flagged_queries;
mod history;
mod manifest_approval;
mod member;
mod node;
mod normalizations;
mod reason;
mod report_state;
mod reports;
mod rescoring;
mod statistics;
mod tokens;
mod verdicts;

use std::ops::RangeInclusive;
use std::sync::Arc;

use http_body_util::{Either, Full};
use hyper::header::{self, HeaderValue};
use hyper::{Method, Uri};
use nilhaven_api::{FieldError, ProblemCode};

pub(crate) use self::aggregator::AggregatorRouter;
pub(crate) use self::member::MemberRouter;
use crate::background::run_in_background;
use crate::body::RequestBody;
use crate::connection_table::{Budget, MemoryCharge};
use crate::json::redact_name;
use crate::response::{Rejection, Response, charge_response};
use crate::trace_context::TraceContext;

/// The log target of the lines that say which token read or erased reports, or changed tokens.
/// A write is logged before it starts, because one that fails or is cancelled may still take effect.
const AUDIT_TARGET: &str = "nilhaven_audit";

pub(crate) type Request = hyper::Request<RequestBody>;

/// The routes of one node type.
pub(crate) trait Router: Send + Sync + 'static {
    fn route_request(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Response, Rejection>> + Send;
}

/// Answers any request, with a problem document if it fails.
pub(crate) async fn answer_request(router: Arc<impl Router>, mut request: Request) -> Response {
    let is_head = request.method() == Method::HEAD;
    if is_head {
        *request.method_mut() = Method::GET;
    }
    let mut trace_context = None;
    let result = match request.uri().path() {
        "/v1/verdicts" => {
            trace_context = TraceContext::from_headers(request.headers());
            router.route_request(request).await
        }
        "/healthz" | "/readyz" | "/readyz/queries" => router.route_request(request).await,
        _ => Box::pin(route_in_background(router, request)).await,
    };
    let mut response = result.unwrap_or_else(Rejection::into_response);
    if let Some(trace_context) = trace_context {
        trace_context.record_response(&mut response);
    }
    if is_head {
        *response.body_mut() = Either::Left(Full::default());
    }
    response
}

async fn route_in_background(
    router: Arc<impl Router>,
    request: Request,
) -> Result<Response, Rejection> {
    run_in_background(async move {
        let connection = request.body().connection.clone();
        let response = router.route_request(request).await?;
        if connection.is_authenticated() {
            return Ok(response);
        }
        charge_response(
            response,
            MemoryCharge::new(connection, Budget::AnonymousResponses),
        )
    })
    .await
}

/// Creates the 405 response of a route that supports the comma-separated methods in `allowed`.
fn reject_method(allowed: &'static str) -> Response {
    let detail = format!("the methods of this route are {allowed}");
    let mut response = Rejection::new(ProblemCode::MethodNotAllowed, detail).into_response();
    response
        .headers_mut()
        .insert(header::ALLOW, HeaderValue::from_static(allowed));
    response
}

/// Returns the values of the query parameters `names`, and rejects unknown or repeated ones.
fn parse_parameters<const N: usize>(
    uri: &Uri,
    names: [&str; N],
) -> Result<[Option<String>; N], FieldError> {
    let mut values = [const { None }; N];
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        let Some(index) = names.iter().position(|known| *known == name) else {
            let cause = match N {
                0 => "unknown parameter, expected none".to_owned(),
                _ => format!("unknown parameter, expected one of {}", names.join(", ")),
            };
            return Err(FieldError::new(redact_name(&name), cause));
        };
        if values[index].replace(value.into_owned()).is_some() {
            return Err(FieldError::new(name, "the parameter is repeated"));
        }
    }
    Ok(values)
}

/// Parses the value of the optional integer parameter `name`.
fn parse_integer(
    name: &str,
    value: Option<String>,
    range: RangeInclusive<u64>,
) -> Result<Option<u64>, FieldError> {
    let Some(value) = value else { return Ok(None) };
    match value.parse() {
        Ok(integer) if range.contains(&integer) => Ok(Some(integer)),
        _ => {
            let cause = format!(
                "expected an integer from {} to {}",
                range.start(),
                range.end()
            );
            Err(FieldError::new(name, cause))
        }
    }
}
