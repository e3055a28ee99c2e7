//! The routing table of an aggregator node, and its own two routes.

use std::sync::Arc;

use futures::StreamExt;
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::Frame;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Uri};
use nilhaven_api::{FieldError, NodeRole, ProblemCode, Scope};
use tokio::sync::Semaphore;

use super::authorization::Access;
use super::node::NodeRoutes;
use super::{Request, Router, parse_integer, parse_parameters, reject_method};
use crate::response::{Rejection, Response, append_json, create_json_response};
use crate::{AggregatorBackend, ServerOptions};

/// The largest timestamp that a UUIDv7 can hold.
const MAX_UNIX_MS: u64 = (1 << 48) - 1;
/// Records that are serialized before other tasks get to run.
const RECORDS_PER_FRAME: usize = 32;
const MAX_BUFFERED_FRAMES: usize = 4;
/// Each export holds a thread and a decoded segment of about 40 MiB until its client has read it.
const MAX_EXPORTS: usize = 4;

pub(crate) struct AggregatorRouter<B> {
    node: NodeRoutes<B>,
    backend: Arc<B>,
    export_permits: Arc<Semaphore>,
}

impl<B: AggregatorBackend> AggregatorRouter<B> {
    pub(crate) fn new(backend: Arc<B>, options: &ServerOptions) -> Self {
        Self {
            node: NodeRoutes::new(backend.clone(), NodeRole::Aggregator, options),
            backend,
            export_permits: Arc::new(Semaphore::new(MAX_EXPORTS)),
        }
    }

    async fn read_service_report(&self, uri: &Uri) -> Result<Response, Rejection> {
        let [month] = parse_parameters(uri, ["month"])?;
        let month = (month.map(|text| text.parse()).transpose())
            .map_err(|cause: &str| FieldError::new("month", cause))?;
        let report = self.backend.read_service_report(month).await?;
        Ok(create_json_response(&report))
    }

    fn export_decisions(&self, uri: &Uri) -> Result<Response, Rejection> {
        let [from_ms, to_ms] = parse_parameters(uri, ["from_ms", "to_ms"])?;
        let from_ms = parse_integer("from_ms", from_ms, 0..=u64::MAX)?.unwrap_or(0);
        let to_ms = parse_integer("to_ms", to_ms, 0..=u64::MAX)?.unwrap_or(u64::MAX);
        let to_ms = to_ms.min(MAX_UNIX_MS + 1);
        let permit = self
            .export_permits
            .clone()
            .try_acquire_owned()
            .map_err(|_| {
                let detail = format!("{MAX_EXPORTS} exports of decisions are in progress");
                Rejection::new(ProblemCode::Overloaded, detail)
            })?;
        let records = self.backend.export_decisions(from_ms.min(to_ms), to_ms);
        let frames = records
            .ready_chunks(RECORDS_PER_FRAME)
            .then(async |records| {
                tokio::task::yield_now().await;
                let mut lines = Vec::new();
                for record in records {
                    append_json(&mut lines, &record?);
                    lines.push(b'\n');
                }
                Ok(Frame::data(lines.into()))
            });
        // The response body is polled on the connection's thread, so a task of this runtime fills it.
        let (sender, receiver) = futures::channel::mpsc::channel(MAX_BUFFERED_FRAMES);
        tokio::spawn(async move {
            let _permit = permit;
            frames.map(Ok).forward(sender).await
        });
        let mut response = Response::new(Either::Right(StreamBody::new(receiver).boxed_unsync()));
        let content_type = HeaderValue::from_static("application/x-ndjson");
        response
            .headers_mut()
            .insert(header::CONTENT_TYPE, content_type);
        Ok(response)
    }
}

impl<B: AggregatorBackend> Router for AggregatorRouter<B> {
    async fn route_request(&self, request: Request) -> Result<Response, Rejection> {
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/v1/decisions") => {
                let access = Access::WithoutStore(Scope::Admin);
                self.node.authorizer.authorize(&request, access).await?;
                self.export_decisions(request.uri())
            }
            (&Method::GET, "/v1/service-report") => {
                let access = Access::WithoutStore(Scope::Admin);
                self.node.authorizer.authorize(&request, access).await?;
                self.read_service_report(request.uri()).await
            }
            (_, "/v1/decisions" | "/v1/service-report") => Ok(reject_method("GET, HEAD")),
            _ => self.node.route_request(request).await,
        }
    }
}
