//! The routes that both node types serve.

use std::sync::Arc;
use std::time::Instant;

use hyper::Method;
use hyper::header::{self, HeaderValue};
use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_MANIFEST_BYTES};
use nilhaven_api::{Attestation, Injection, NodeRole, ProblemCode, Status, TraceRequest};

use super::authorization::{Access, Authorizer, GuardedBody, Requester};
use super::{AUDIT_TARGET, Request, assets, reject_method};
use crate::exposition::render_metrics;
use crate::json::parse_json;
use crate::response::{JSON, Rejection, Response, create_json_response, create_response};
use crate::{ManifestError, NodeBackend, ServerOptions, TraceError, VariantError, process};

const TEXT: HeaderValue = HeaderValue::from_static("text/plain; charset=utf-8");
const BINARY: HeaderValue = HeaderValue::from_static("application/octet-stream");
const PROMETHEUS_TEXT: HeaderValue =
    HeaderValue::from_static("text/plain; version=0.0.4; charset=utf-8");

const TRACE_ACCESS: Access = Access::WithoutStore(nilhaven_api::Scope::Admin);

pub(super) struct NodeRoutes<B> {
    backend: Arc<B>,
    role: NodeRole,
    pub authorizer: Authorizer<B>,
    started_at: Instant,
}

impl<B: NodeBackend> NodeRoutes<B> {
    pub(super) fn new(backend: Arc<B>, role: NodeRole, options: &ServerOptions) -> Self {
        Self {
            authorizer: Authorizer::new(backend.clone(), options),
            backend,
            role,
            started_at: Instant::now(),
        }
    }

    pub(super) async fn route_request(&self, request: Request) -> Result<Response, Rejection> {
        let authorizer = &self.authorizer;
        let authorize = |access| authorizer.authorize(&request, access);
        match (request.method(), request.uri().path()) {
            // OPTIONS is the default method of HAProxy's health checks.
            (&Method::GET | &Method::OPTIONS, "/healthz") => Ok(create_response(TEXT, "ok\n")),
            (&Method::GET | &Method::OPTIONS, "/readyz") => {
                let reasons = self.backend.list_not_ready_reasons();
                report_readiness((!reasons.is_empty()).then_some(reasons))
            }
            (&Method::GET | &Method::OPTIONS, "/readyz/queries") => {
                let is_failing = !self.backend.can_serve_queries();
                report_readiness(is_failing.then(|| self.backend.list_not_ready_reasons()))
            }
            (&Method::GET, "/metrics") => {
                // The token is optional here, but a wrong one must not silently hide series.
                let has_token = request.headers().contains_key(header::AUTHORIZATION);
                if has_token {
                    authorize(Access::Status).await?;
                }
                let text = render_metrics(&self.get_status().await, has_token);
                Ok(create_response(PROMETHEUS_TEXT, text))
            }
            (&Method::GET, "/v1/status") => {
                authorize(Access::Status).await?;
                Ok(create_json_response(&self.get_status().await))
            }
            (&Method::GET, "/v1/manifest") => {
                authorize(Access::Status).await?;
                Ok(create_response(JSON, self.backend.get_manifest().await))
            }
            (&Method::PUT, "/v1/manifest") => {
                let (_, body) = authorizer.guard_body(request, Access::Operation).await?;
                self.submit_manifest(body).await
            }
            (&Method::PUT, "/v1/attestation") => {
                let (caller, body) = authorizer.guard_body(request, Access::Attestation).await?;
                self.attest_disk(caller, body).await
            }
            (&Method::PUT, "/v1/injection") => {
                let (_, body) = authorizer.guard_body(request, Access::Operation).await?;
                self.set_injection(body).await
            }
            (&Method::PUT, "/v1/variant") => {
                let (_, body) = authorizer.guard_body(request, Access::Operation).await?;
                self.set_variant(body).await
            }
            (&Method::PUT, "/v1/trace") => {
                let (caller, body) = authorizer.guard_body(request, TRACE_ACCESS).await?;
                self.start_trace(caller, body).await
            }
            (&Method::GET, "/v1/trace") => {
                authorize(TRACE_ACCESS).await?;
                let recording = self.backend.get_trace().map_err(|error| {
                    let code = match error {
                        TraceError::Missing => ProblemCode::NotFound,
                        TraceError::InProgress => ProblemCode::NotReady,
                    };
                    Rejection::new(code, error.to_string())
                })?;
                Ok(create_response(BINARY, recording))
            }
            (_, "/healthz" | "/readyz" | "/readyz/queries") => {
                Ok(reject_method("GET, HEAD, OPTIONS"))
            }
            (_, "/metrics" | "/v1/status") => Ok(reject_method("GET, HEAD")),
            (_, "/v1/manifest" | "/v1/trace") => Ok(reject_method("GET, HEAD, PUT")),
            (_, "/v1/attestation" | "/v1/injection" | "/v1/variant") => Ok(reject_method("PUT")),
            (method, path) => {
                match assets::create_asset_response(path, self.role, authorizer.oidc.as_deref()) {
                    Some(response) if method == Method::GET => Ok(response),
                    Some(_) => Ok(reject_method("GET, HEAD")),
                    None => {
                        let role = self.role.as_str();
                        let detail = format!("{role} nodes have no such route; see /openapi.json");
                        Err(Rejection::new(ProblemCode::NotFound, detail))
                    }
                }
            }
        }
    }

    async fn get_status(&self) -> Status {
        let (rss_bytes, peak_rss_bytes) = process::get_rss_bytes().unwrap_or_default();
        let usage = process::get_resource_usage();
        Status {
            node: self.backend.get_status().await,
            role: self.role,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_s: self.started_at.elapsed().as_secs(),
            cpu_us: process::get_cpu_us(),
            kernel_cpu_us: usage.kernel_cpu_us,
            voluntary_context_switches: usage.voluntary_context_switches,
            involuntary_context_switches: usage.involuntary_context_switches,
            rss_bytes,
            peak_rss_bytes,
        }
    }

    async fn submit_manifest(&self, body: GuardedBody<'_, B>) -> Result<Response, Rejection> {
        let body = body.read_all(MAX_MANIFEST_BYTES).await?;
        let receipt = self
            .backend
            .submit_manifest(body)
            .await
            .map_err(|error| match error {
                ManifestError::Rejected(cause) => {
                    Rejection::new(ProblemCode::InvalidManifest, cause)
                }
                ManifestError::NotSaved(cause) => Rejection::new(ProblemCode::NotSaved, cause),
            })?;
        Ok(create_json_response(&receipt))
    }

    async fn attest_disk(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let attestation: Attestation = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        self.backend
            .attest_disk(u64::from_be_bytes(attestation.incarnation))
            .map_err(|error| Rejection::new(ProblemCode::AttestationRefused, error.to_string()))?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "disk attested");
        Ok(create_json_response(&attestation))
    }

    async fn set_injection(&self, body: GuardedBody<'_, B>) -> Result<Response, Rejection> {
        let injection: Injection = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        self.backend
            .set_injection(injection.clone())
            .map_err(|error| Rejection::new(ProblemCode::NotFound, error.to_string()))?;
        Ok(create_json_response(&injection))
    }

    async fn start_trace(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let request: TraceRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        request.validate()?;
        self.backend.start_trace(request);
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, request.duration_ms, "hop trace requested");
        Ok(create_json_response(&request))
    }

    async fn set_variant(&self, body: GuardedBody<'_, B>) -> Result<Response, Rejection> {
        let variant = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        let receipt = self.backend.set_variant(&variant).map_err(|error| {
            let code = match error {
                VariantError::Disabled => ProblemCode::NotFound,
                VariantError::Invalid(_) => ProblemCode::InvalidRequest,
            };
            Rejection::new(code, error.to_string())
        })?;
        Ok(create_json_response(&receipt))
    }
}

/// `reasons` is `None` if the node is ready.
fn report_readiness(reasons: Option<Vec<String>>) -> Result<Response, Rejection> {
    match reasons {
        None => Ok(create_response(TEXT, "ready\n")),
        Some(reasons) => Err(Rejection::new(ProblemCode::NotReady, reasons.join("; "))),
    }
}
