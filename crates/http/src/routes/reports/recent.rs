//! `GET /v1/reports?order=newest`.

use hyper::Uri;
use nilhaven_api::limits::MAX_PAGE_REPORTS;
use nilhaven_api::{ApprovalAction, AuditAction, FieldError};

use super::{ReportRoutes, build_page, parse_flag};
use crate::MemberBackend;
use crate::response::{Rejection, Response, create_json_response};
use crate::routes::authorization::Requester;
use crate::routes::{parse_integer, parse_parameters};

/// Returns whether `uri` has the parameter `order`, without which the route is the export.
pub(in crate::routes) fn has_order(uri: &Uri) -> bool {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
        .any(|(name, _)| name == "order")
}

impl<B: MemberBackend> ReportRoutes<B> {
    pub(in crate::routes) async fn list_recent_reports(
        &self,
        caller: Requester,
        uri: &Uri,
    ) -> Result<Response, Rejection> {
        (caller.check_approval(&*self.backend, ApprovalAction::Export, None)).await?;
        let [order, after, limit, _] =
            parse_parameters(uri, ["order", "after", "limit", "unverified"])?;
        if order.as_deref() != Some("newest") {
            let cause =
                "expected newest; without this parameter, reports are in the order of their IDs";
            return Err(FieldError::new("order", cause).into());
        }
        let after = after.filter(|after| !after.is_empty());
        let after = (after.map(|after| after.parse()).transpose()).map_err(|_| {
            FieldError::new(
                "after",
                "expected the next_after of a page with order=newest",
            )
        })?;
        let limit = parse_integer("limit", limit, 1..=MAX_PAGE_REPORTS as u64)?;
        let limit = limit.map_or(MAX_PAGE_REPORTS, |limit| limit as usize);
        let (saved, next_after) = (self.backend)
            .list_recent_reports(after, limit, parse_flag(uri, "unverified")?)
            .await?;
        let entry = (caller.audit(AuditAction::Search))
            .with_unverified(parse_flag(uri, "unverified")?)
            .with_reports(saved.iter().map(|saved| &saved.report_id));
        entry.with_detail("newest").record(&*self.backend).await?;
        let mut page = build_page(saved);
        page.next_after = next_after.map(|after| after.to_string());
        Ok(create_json_response(&page))
    }
}
