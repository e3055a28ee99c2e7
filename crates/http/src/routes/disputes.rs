//! The `/v1/disputes` and `/v1/incoming-disputes` routes.

use hyper::{Method, StatusCode, Uri};
use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_DISPUTES_PER_DAY, MAX_PAGE_DISPUTES};
use nilhaven_api::{
    AuditAction, DecisionRequest, DisputePage, DisputeRequest, FieldError, ProblemCode, Scope,
    validate_dispute_id,
};

use super::authorization::{Access, Authorizer, Requester};
use super::reports::{decode_report_id, parse_flag};
use super::{AUDIT_TARGET, Request, parse_integer, parse_parameters, reject_method};
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};
use crate::{DisputeError, IncomingDisputeId, MemberBackend};

/// One of the routes, with the ID in its path.
pub(super) enum DisputeRoute {
    OwnList,
    Own(String),
    IncomingList,
    Summary,
    Decision(String),
}

impl DisputeRoute {
    pub(super) fn from_path(path: &str) -> Option<Self> {
        match path {
            "/v1/disputes" => Some(Self::OwnList),
            "/v1/incoming-disputes" => Some(Self::IncomingList),
            "/v1/dispute-summary" => Some(Self::Summary),
            _ => match path.strip_prefix("/v1/disputes/") {
                Some(segment) => Some(Self::Own(segment.to_owned())),
                None => (path.strip_prefix("/v1/incoming-disputes/")?)
                    .strip_suffix("/decision")
                    .map(|segment| Self::Decision(segment.to_owned())),
            },
        }
    }

    pub(super) async fn answer_request<B: MemberBackend>(
        self,
        backend: &B,
        authorizer: &Authorizer<B>,
        request: Request,
    ) -> Result<Response, Rejection> {
        let authorize_read = || authorizer.authorize(&request, Access::Read(Scope::Read));
        match (self, request.method()) {
            (Self::OwnList, &Method::POST) => open_dispute(backend, authorizer, request).await,
            (Self::OwnList, &Method::GET) => {
                authorize_read().await?;
                list_disputes(backend, request.uri()).await
            }
            (Self::Own(segment), &Method::GET) => {
                authorize_read().await?;
                parse_parameters(request.uri(), [])?;
                get_dispute(backend, &segment).await
            }
            (Self::IncomingList, &Method::GET) => {
                let caller = authorize_read().await?;
                list_incoming_disputes(backend, caller, request.uri()).await
            }
            // It shows no report or identifier, so it needs no audit entry, and can be polled.
            (Self::Summary, &Method::GET) => {
                authorize_read().await?;
                parse_parameters(request.uri(), [])?;
                let pending = backend.list_incoming_disputes(None, 1, true).await?;
                Ok(create_json_response(
                    &serde_json::json!({"has_pending": !pending.is_empty()}),
                ))
            }
            (Self::Decision(segment), &Method::PUT) => {
                decide_dispute(backend, authorizer, &segment, request).await
            }
            (Self::OwnList, _) => Ok(reject_method("GET, HEAD, POST")),
            (Self::Own(_) | Self::IncomingList | Self::Summary, _) => {
                Ok(reject_method("GET, HEAD"))
            }
            (Self::Decision(_), _) => Ok(reject_method("PUT")),
        }
    }
}

async fn open_dispute<B: MemberBackend>(
    backend: &B,
    authorizer: &Authorizer<B>,
    request: Request,
) -> Result<Response, Rejection> {
    let (caller, body) = (authorizer.guard_body(request, Access::Write(Scope::Report))).await?;
    let request: DisputeRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let dispute = request.validate()?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, dispute_id = ?dispute.dispute_id, "dispute requested");
    let entry = caller
        .audit(AuditAction::OpenDispute)
        .with_reference(&dispute.dispute_id);
    entry.record(backend).await?;
    let conflict = FieldError::new(
        "dispute_id",
        "this ID belongs to a dispute with another identifier or review_period_s; use a new ID",
    );
    let (dispute, is_new) = (backend.open_dispute(dispute).await).map_err(|error| {
        convert_error(error, conflict.with_code(ProblemCode::DisputeIdConflict))
    })?;
    let mut response = create_json_response(&dispute);
    if is_new {
        *response.status_mut() = StatusCode::CREATED;
    }
    Ok(response)
}

async fn get_dispute(backend: &impl MemberBackend, segment: &str) -> Result<Response, Rejection> {
    let dispute_id =
        decode_report_id(segment).map_err(|error| FieldError::new("dispute_id", error.cause))?;
    let dispute = backend.get_dispute(&dispute_id).await?.ok_or_else(|| {
        FieldError::new(
            "dispute_id",
            "the member has opened no dispute with this ID",
        )
        .with_code(ProblemCode::DisputeNotFound)
    })?;
    Ok(create_json_response(&dispute))
}

async fn list_disputes(backend: &impl MemberBackend, uri: &Uri) -> Result<Response, Rejection> {
    let [after, limit] = parse_parameters(uri, ["after", "limit"])?;
    let (after, limit) = (after.unwrap_or_default(), parse_limit(limit)?);
    if !after.is_empty() {
        validate_dispute_id(&after).map_err(|error| FieldError::new("after", error.cause))?;
    }
    let disputes = backend.list_disputes(&after, limit + 1).await?;
    let page = build_page(disputes, limit, |dispute| dispute.dispute_id.clone());
    Ok(create_json_response(&page))
}

async fn list_incoming_disputes(
    backend: &impl MemberBackend,
    caller: Requester,
    uri: &Uri,
) -> Result<Response, Rejection> {
    let [after, limit, _] = parse_parameters(uri, ["after", "limit", "pending"])?;
    let after = after.filter(|after| !after.is_empty());
    let after = (after.map(|after| parse_incoming_id("after", &after))).transpose()?;
    let (limit, only_pending) = (parse_limit(limit)?, parse_flag(uri, "pending")?);
    let disputes = (backend.list_incoming_disputes(after, limit + 1, only_pending)).await?;
    let page = build_page(disputes, limit, |dispute| dispute.id.clone());
    // The first report of each dispute stands for the identifier that the page shows.
    let report_ids = (page.disputes.iter()).filter_map(|dispute| dispute.report_ids.first());
    let entry = caller.audit(AuditAction::Search).with_reports(report_ids);
    entry
        .with_detail("incoming disputes")
        .record(backend)
        .await?;
    Ok(create_json_response(&page))
}

async fn decide_dispute<B: MemberBackend>(
    backend: &B,
    authorizer: &Authorizer<B>,
    segment: &str,
    request: Request,
) -> Result<Response, Rejection> {
    let (caller, body) = (authorizer.guard_body(request, Access::Write(Scope::Report))).await?;
    let DecisionRequest { decision } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let id = parse_incoming_id("id", segment)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, id = segment, decision = decision.as_str(), "dispute decision requested");
    let detail = format!("{segment} {}", decision.as_str());
    let record_entry = |report_ids: Vec<&String>| {
        let entry = caller.audit(AuditAction::DecideDispute);
        (entry.with_reports(report_ids).with_detail(&detail)).record(backend)
    };
    let named_ids = match backend.get_incoming_dispute(id).await? {
        Some(dispute) if dispute.decision >= Some(decision) => dispute.report_ids,
        Some(dispute) => [dispute.report_ids, dispute.later_report_ids].concat(),
        None => Vec::new(),
    };
    record_entry(named_ids.iter().collect()).await?;
    let conflict = FieldError::new(
        "decision",
        "the dispute has a later decision, in the order suspend, uphold, retract",
    );
    let dispute = (backend.decide_dispute(id, decision).await)
        .map_err(|error| convert_error(error, conflict.with_code(ProblemCode::DecisionConflict)))?;
    // A report that was saved meanwhile may have joined the dispute.
    let new_ids = Vec::from_iter((dispute.report_ids.iter()).filter(|id| !named_ids.contains(id)));
    if !new_ids.is_empty() {
        record_entry(new_ids).await?;
    }
    Ok(create_json_response(&dispute))
}

fn parse_limit(limit: Option<String>) -> Result<usize, FieldError> {
    let limit = parse_integer("limit", limit, 1..=MAX_PAGE_DISPUTES as u64)?;
    Ok(limit.map_or(MAX_PAGE_DISPUTES, |limit| limit as usize))
}

fn parse_incoming_id(field: &str, text: &str) -> Result<IncomingDisputeId, FieldError> {
    hex::FromHex::from_hex(text).map_err(|_| {
        FieldError::new(
            field,
            "expected the 40 hexadecimal digits of an incoming dispute's id",
        )
    })
}

/// `disputes` has one more entry than `limit` if another page follows.
fn build_page<T>(
    mut disputes: Vec<T>,
    limit: usize,
    get_id: impl Fn(&T) -> String,
) -> DisputePage<T> {
    let next_after = (disputes.len() > limit).then(|| get_id(&disputes[limit - 1]));
    disputes.truncate(limit);
    DisputePage {
        disputes,
        next_after,
    }
}

fn convert_error(error: DisputeError, conflict: FieldError) -> Rejection {
    match error {
        DisputeError::Write(error) => error.into(),
        DisputeError::Conflict => conflict.into(),
        DisputeError::LimitReached => {
            let detail = format!(
                "the member has opened {MAX_DISPUTES_PER_DAY} disputes today; the limit resets at midnight UTC"
            );
            // Clients would otherwise retry until their deadline.
            Rejection::new(ProblemCode::QuotaExceeded, detail).with_needs_operator(true)
        }
        DisputeError::NotFound => FieldError::new("id", "no incoming dispute has this ID")
            .with_code(ProblemCode::DisputeNotFound)
            .into(),
    }
}
