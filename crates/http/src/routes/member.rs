//! The routing table of a member node.

use std::sync::Arc;
use std::time::Instant;

use hyper::Method;
use nilhaven_api::NodeRole;

use super::node::NodeRoutes;
use super::reports::{ReportRoutes, decode_report_id};
use super::verdicts::VerdictRoutes;
use super::{Request, Router, reject_method};
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::{MemberBackend, ServerOptions};

pub(crate) struct MemberRouter<B> {
    node: NodeRoutes<B>,
    verdicts: VerdictRoutes<B>,
    reports: ReportRoutes<B>,
}

impl<B: MemberBackend> MemberRouter<B> {
    pub(crate) fn new(backend: Arc<B>, options: &ServerOptions) -> Self {
        let metrics = Arc::new(RequestMetrics::register());
        Self {
            node: NodeRoutes::new(backend.clone(), NodeRole::Member, options),
            verdicts: VerdictRoutes::new(backend.clone(), metrics.clone()),
            reports: ReportRoutes::new(backend, metrics),
        }
    }

    async fn route_other_request(&self, request: Request) -> Result<Response, Rejection> {
        let path = request.uri().path();
        let id_segment = path.strip_prefix("/v1/reports/");
        match (request.method(), path, id_segment) {
            (&Method::POST, "/v1/reports", _) => {
                self.node.authorize(&request)?;
                self.reports.save_report(request.into_body()).await
            }
            (&Method::GET, "/v1/reports", _) => {
                self.node.authorize(&request)?;
                self.reports.export_reports(request.uri()).await
            }
            (&Method::POST, "/v1/reports/batch", _) => {
                self.node.authorize(&request)?;
                self.reports.save_batch(request.into_body()).await
            }
            // These two arms also match `/v1/reports/batch`, since "batch" is a valid report ID.
            (&Method::GET, _, Some(segment)) => {
                self.node.authorize(&request)?;
                self.reports.get_report(&decode_report_id(segment)?).await
            }
            (&Method::DELETE, _, Some(segment)) => {
                self.node.authorize(&request)?;
                self.reports
                    .retract_report(decode_report_id(segment)?)
                    .await
            }
            (&Method::GET, "/v1/traffic", _) => {
                self.node.authorize(&request)?;
                Ok(create_json_response(
                    &self.verdicts.traffic.get_window(Instant::now()),
                ))
            }
            (_, "/v1/verdicts", _) => Ok(reject_method("POST")),
            (_, "/v1/traffic", _) => Ok(reject_method("GET, HEAD")),
            (_, "/v1/reports", _) => Ok(reject_method("GET, HEAD, POST")),
            (_, "/v1/reports/batch", _) => Ok(reject_method("POST")),
            (_, _, Some(_)) => Ok(reject_method("DELETE, GET, HEAD")),
            _ => self.node.route_request(request).await,
        }
    }
}

impl<B: MemberBackend> Router for MemberRouter<B> {
    async fn route_request(&self, request: Request) -> Result<Response, Rejection> {
        if request.method() == Method::POST && request.uri().path() == "/v1/verdicts" {
            self.node.authorize(&request)?;
            self.verdicts.answer_query(request.into_body()).await
        } else {
            // Boxed, so that the other handlers' state does not enlarge each query's future.
            Box::pin(self.route_other_request(request)).await
        }
    }
}
