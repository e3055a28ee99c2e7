//! The routing table of a member node.

use std::sync::Arc;
use std::time::Instant;

use hyper::Method;
use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{NodeRole, Scope};

use super::authorization::{Access, split_request};
use super::disputes::DisputeRoute;
use super::node::NodeRoutes;
use super::normalizations::normalize_request;
use super::reports::recent::has_order;
use super::reports::{ReportRoutes, decode_report_id};
use super::verdicts::VerdictRoutes;
use super::{
    Request, Router, approvals, audit, backup, backup_keys, dispute_backup, erasure, explanations,
    flag_details, history, manifest_approval, parse_parameters, reject_method, rescoring,
    statistics, tokens,
};
use crate::background::join_handler;
use crate::query_threads::QueryThreads;
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::{MemberBackend, ServerOptions};

pub(crate) struct MemberRouter<B> {
    node: NodeRoutes<B>,
    verdicts: Arc<VerdictRoutes<B>>,
    reports: ReportRoutes<B>,
    backend: Arc<B>,
    threads: Arc<QueryThreads>,
}

impl<B: MemberBackend> MemberRouter<B> {
    pub(crate) fn new(
        backend: Arc<B>,
        threads: Arc<QueryThreads>,
        options: &ServerOptions,
    ) -> Self {
        let metrics = Arc::new(RequestMetrics::register());
        Self {
            node: NodeRoutes::new(backend.clone(), NodeRole::Member, options),
            verdicts: Arc::new(VerdictRoutes::new(backend.clone(), metrics.clone())),
            reports: ReportRoutes::new(backend.clone(), metrics),
            backend,
            threads,
        }
    }

    async fn route_other_request(&self, request: Request) -> Result<Response, Rejection> {
        let path = request.uri().path();
        let id_segment = path.strip_prefix("/v1/reports/");
        let authorizer = &self.node.authorizer;
        let authorize = |access| authorizer.authorize(&request, access);
        if let Some(name) = path.strip_prefix("/v1/tokens/") {
            if request.method() != Method::DELETE {
                return Ok(reject_method("DELETE"));
            }
            let (uri, name) = (request.uri().clone(), name.to_owned());
            let caller = authorizer
                .authorize_with_empty_body(request, Access::Write(Scope::Admin))
                .await?;
            parse_parameters(&uri, [])?;
            return tokens::revoke_token(&*self.backend, caller, &name).await;
        }
        if let Some(segment) = path.strip_prefix("/v1/report-levels/") {
            if request.method() != Method::PUT {
                return Ok(reject_method("PUT"));
            }
            let report_id = decode_report_id(segment);
            let (caller, body) = authorizer
                .guard_body(request, Access::Write(Scope::Report))
                .await?;
            return self.reports.change_level(caller, report_id?, body).await;
        }
        if let Some(route) = DisputeRoute::from_path(path) {
            return route
                .answer_request(&*self.backend, authorizer, request)
                .await;
        }
        if statistics::has_route(path) {
            return statistics::answer_request(&*self.backend, authorizer, request).await;
        }
        if let Some(query_id) = path.strip_prefix("/v1/queries/") {
            if request.method() != Method::GET {
                return Ok(reject_method("GET, HEAD"));
            }
            authorize(Access::Status).await?;
            return explanations::explain_query(&*self.backend, query_id).await;
        }
        match (request.method(), path, id_segment) {
            (&Method::POST, "/v1/reports", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Submit))
                    .await?;
                self.reports.save_report(caller, body).await
            }
            (&Method::GET, "/v1/reports", _) if has_order(request.uri()) => {
                let caller = authorize(Access::Read(Scope::Report)).await?;
                self.reports
                    .list_recent_reports(caller, request.uri())
                    .await
            }
            (&Method::GET, "/v1/flagged-queries", _) => {
                let caller = authorize(Access::Read(Scope::Read)).await?;
                super::flagged_queries::list_flagged_queries(&*self.backend, caller, request.uri())
                    .await
            }
            (&Method::GET, "/v1/report-changes", _) => {
                let caller = authorize(Access::Read(Scope::Admin)).await?;
                self.reports.list_changes(caller, request.uri()).await
            }
            (_, "/v1/flagged-queries" | "/v1/report-changes", _) => Ok(reject_method("GET, HEAD")),
            (&Method::GET, "/v1/reports", _) => {
                let caller = authorize(Access::Read(Scope::Admin)).await?;
                self.reports.export_reports(caller, request.uri()).await
            }
            (&Method::POST, "/v1/reports/batch", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Submit))
                    .await?;
                self.reports.save_batch(caller, body).await
            }
            (&Method::POST, "/v1/report-levels", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Report))
                    .await?;
                self.reports.change_levels(caller, body).await
            }
            (_, "/v1/report-levels", _) => Ok(reject_method("POST")),
            (&Method::POST, "/v1/staged-batches", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Submit))
                    .await?;
                self.reports.stage_batch(caller, body).await
            }
            (&Method::POST, "/v1/staged-batches/commit", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Submit))
                    .await?;
                self.reports.commit_staged_batches(caller, body).await
            }
            (_, "/v1/staged-batches" | "/v1/staged-batches/commit", _) => Ok(reject_method("POST")),
            (&Method::GET, "/v1/report-state", _) => {
                let caller = authorize(Access::Read(Scope::Submit)).await?;
                super::report_state::get_report_state(&*self.backend, caller, request.uri()).await
            }
            // These three arms also match `/v1/reports/batch`, since "batch" is a valid report ID.
            (&Method::GET, _, Some(segment)) => {
                let caller = authorize(Access::Read(Scope::Read)).await?;
                self.reports
                    .get_report(caller, decode_report_id(segment)?, request.uri())
                    .await
            }
            (&Method::PUT, _, Some(segment)) => {
                let report_id = decode_report_id(segment);
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Report))
                    .await?;
                self.reports.amend_report(caller, report_id?, body).await
            }
            (&Method::DELETE, _, Some(segment)) => {
                let (uri, report_id) = (request.uri().clone(), decode_report_id(segment));
                let caller = authorizer
                    .authorize_with_empty_body(request, Access::Write(Scope::Report))
                    .await?;
                self.reports.retract_report(caller, report_id?, &uri).await
            }
            (&Method::POST, "/v1/normalizations", _) => {
                let (_, body) = authorizer.guard_body(request, Access::Status).await?;
                normalize_request(body).await
            }
            (&Method::POST, "/v1/query-searches", _) => {
                // Only a token that can query may link a payment to the ID that aggregators see.
                let (_, body) = authorizer
                    .guard_body(request, Access::WithoutStore(Scope::Query))
                    .await?;
                explanations::explain_payment(&*self.backend, &self.verdicts.resolver, body).await
            }
            (_, "/v1/normalizations" | "/v1/query-searches", _) => Ok(reject_method("POST")),
            (&Method::POST, "/v1/report-searches", _) => {
                let uri = request.uri().clone();
                let (caller, body) = authorizer
                    .guard_body(request, Access::Read(Scope::Read))
                    .await?;
                self.reports.search_reports(caller, &uri, body).await
            }
            (&Method::POST, "/v1/report-purges", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                erasure::purge_reports(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/compactions", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                erasure::request_compaction(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/time-confirmations", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                erasure::confirm_time(&*self.backend, caller, body).await
            }
            (_, "/v1/time-confirmations", _) => Ok(reject_method("POST")),
            (&Method::POST, "/v1/rescorings", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                rescoring::request_rescoring(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/service-level-restores", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                let _permit = self.reports.acquire_batch_permit()?;
                rescoring::restore_service_levels(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/retraction-restores", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                self.reports.restore_retractions(caller, body).await
            }
            (_, "/v1/service-level-restores" | "/v1/retraction-restores", _) => {
                Ok(reject_method("POST"))
            }
            (&Method::POST, "/v1/backup-keys", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::UnverifiedRead(Scope::Admin))
                    .await?;
                backup_keys::get_backup_key(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/backup-checks", _) => {
                let (_, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                backup::check_backup(&*self.backend, body).await
            }
            (&Method::POST, "/v1/audit-restores", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                backup::restore_audit_entries(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/restore-completions", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                backup::finish_restore(&*self.backend, caller, body).await
            }
            (
                _,
                "/v1/backup-keys"
                | "/v1/backup-checks"
                | "/v1/audit-restores"
                | "/v1/restore-completions",
                _,
            ) => Ok(reject_method("POST")),
            (&Method::GET, "/v1/dispute-backup", _) => {
                authorize(Access::UnverifiedRead(Scope::Admin)).await?;
                dispute_backup::back_up_disputes(&*self.backend, request.uri()).await
            }
            (&Method::POST, "/v1/dispute-backup", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                dispute_backup::restore_disputes(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/flag-details", _) => {
                flag_details::get_flag_details(&*self.backend, authorizer, request).await
            }
            (_, "/v1/flag-details", _) => Ok(reject_method("POST")),
            (_, "/v1/dispute-backup", _) => Ok(reject_method("GET, HEAD, POST")),
            (&Method::POST, "/v1/loss-acceptances", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                history::accept_loss(&*self.backend, caller, body).await
            }
            (&Method::POST, "/v1/manifest-approvals", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::ManifestApproval)
                    .await?;
                manifest_approval::approve_manifest(&*self.backend, caller, body).await
            }
            (_, "/v1/manifest-approvals" | "/v1/loss-acceptances", _) => Ok(reject_method("POST")),
            (&Method::GET, "/v1/approvals", _) => {
                authorize(Access::Read(Scope::Audit)).await?;
                approvals::list_approvals(&*self.backend, authorizer.requires_approval).await
            }
            (&Method::POST, "/v1/approvals", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                approvals::set_approval(&*self.backend, caller, body).await
            }
            (_, "/v1/approvals", _) => Ok(reject_method("GET, HEAD, POST")),
            (&Method::GET, "/v1/audit", _) => {
                authorize(Access::Read(Scope::Audit)).await?;
                audit::list_entries(&*self.backend, request.uri()).await
            }
            (_, "/v1/audit", _) => Ok(reject_method("GET, HEAD")),
            (&Method::POST, "/v1/audit-prunings", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                audit::prune_entries(&*self.backend, caller, body).await
            }
            (_, "/v1/audit-prunings", _) => Ok(reject_method("POST")),
            (&Method::POST, "/v1/tokens", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                tokens::create_token(&*self.backend, caller, body).await
            }
            (&Method::GET, "/v1/tokens", _) => {
                authorize(Access::Read(Scope::Admin)).await?;
                tokens::list_tokens(&*self.backend).await
            }
            (&Method::GET, "/v1/token-backup", _) => {
                let caller = authorize(Access::UnverifiedRead(Scope::Admin)).await?;
                let [version] = super::parse_parameters(request.uri(), ["backup_version"])?;
                backup::check_backup_version(version)?;
                tokens::back_up_tokens(&*self.backend, caller).await
            }
            (&Method::POST, "/v1/token-backup", _) => {
                let (caller, body) = authorizer
                    .guard_body(request, Access::Write(Scope::Admin))
                    .await?;
                tokens::restore_tokens(&*self.backend, caller, body).await
            }
            (&Method::GET, "/v1/traffic", _) => {
                authorize(Access::Status).await?;
                Ok(create_json_response(
                    &self.verdicts.traffic.get_window(Instant::now()),
                ))
            }
            (_, "/v1/verdicts" | "/v1/compactions" | "/v1/rescorings", _) => {
                Ok(reject_method("POST"))
            }
            (_, "/v1/report-searches" | "/v1/report-purges", _) => Ok(reject_method("POST")),
            (_, "/v1/traffic", _) => Ok(reject_method("GET, HEAD")),
            (_, "/v1/reports" | "/v1/tokens" | "/v1/token-backup", _) => {
                Ok(reject_method("GET, HEAD, POST"))
            }
            (_, "/v1/report-state", _) => Ok(reject_method("GET")),
            (_, "/v1/reports/batch", _) => Ok(reject_method("POST")),
            (_, _, Some(_)) => Ok(reject_method("DELETE, GET, HEAD, PUT")),
            _ => self.node.route_request(request).await,
        }
    }
}

impl<B: MemberBackend> Router for MemberRouter<B> {
    async fn route_request(&self, request: Request) -> Result<Response, Rejection> {
        if request.method() == Method::POST && request.uri().path() == "/v1/verdicts" {
            let authorizer = &self.node.authorizer;
            let now = Instant::now();
            let received_at = request.body().connection.arrival.get_start_time(now);
            self.threads.observe_query(now);
            let is_cancellable = request.version() == hyper::Version::HTTP_2;
            let (token, body) = split_request(request)?;
            if (authorizer.authorize_query(&token, received_at).await?).is_none() {
                body.connection.mark_authenticated();
            }
            let body = body.read_all(MAX_BODY_BYTES).await?;
            // The token may have been revoked while the body arrived.
            let refusal = authorizer.authorize_query(&token, received_at).await?;
            match refusal {
                Some(refusal) => self.verdicts.refuse_query(&body, refusal, received_at),
                // hyper drops the handler of a reset stream, whose query must still count in the metrics.
                None if is_cancellable => {
                    let verdicts = self.verdicts.clone();
                    let answer = async move { verdicts.answer_query(&body, received_at).await };
                    join_handler(tokio::spawn(answer)).await
                }
                None => self.verdicts.answer_query(&body, received_at).await,
            }
        } else {
            // Boxed, so that the other handlers' state does not enlarge each query's future.
            Box::pin(self.route_other_request(request)).await
        }
    }
}
