//! `GET /v1/report-state`, with which an import finds the rows that an earlier release saved under another ID.

use hyper::Uri;
use nilhaven_api::{
    AuditAction, DERIVED_ID_PREFIX, FieldError, ReportStateResponse, validate_report_id,
};

use super::{authorization::Requester, parse_parameters, reports::parse_flag};
use crate::MemberBackend;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn get_report_state(
    backend: &impl MemberBackend,
    caller: Requester,
    uri: &Uri,
) -> Result<Response, Rejection> {
    let [report_id, _] = parse_parameters(uri, ["report_id", "restore"])?;
    // The scope `submit` must not enumerate the member's own references.
    let report_id =
        (report_id.filter(|id| id.starts_with(DERIVED_ID_PREFIX))).ok_or_else(|| {
            FieldError::new(
                "report_id",
                format!("expected an ID that starts with {DERIVED_ID_PREFIX}"),
            )
        })?;
    validate_report_id(&report_id)?;
    let saved = match parse_flag(uri, "restore")? {
        true => {
            caller.check_restore_access_if_behind(backend).await?;
            backend.get_report_for_restore(&report_id).await?
        }
        false => backend.get_report(&report_id, false).await?,
    };
    let state = saved.map(|saved| saved.state);
    // The ID is a hash of the content, so a state confirms a guess of it. An import of new rows finds none.
    if state.is_some() {
        let entry = caller.audit(AuditAction::Read).with_reports([&report_id]);
        entry.record(backend).await?;
    }
    Ok(create_json_response(&ReportStateResponse { state }))
}
