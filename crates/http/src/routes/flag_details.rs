//! `POST /v1/flag-details`.

use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_FLAG_DETAILS_PER_DAY};
use nilhaven_api::{AuditAction, FlagDetailsRequest, ProblemCode, Scope};

use super::Request;
use super::authorization::{Access, Authorizer};
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};
use crate::{DetailsError, MemberBackend};

pub(super) async fn get_flag_details<B: MemberBackend>(
    backend: &B,
    authorizer: &Authorizer<B>,
    request: Request,
) -> Result<Response, Rejection> {
    let (caller, body) = (authorizer.guard_body(request, Access::Write(Scope::Report))).await?;
    let request: FlagDetailsRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let identifier = request.validate()?;
    caller
        .audit(AuditAction::FlagDetails)
        .record(backend)
        .await?;
    let details = backend.get_flag_details(identifier).await;
    Ok(create_json_response(&details.map_err(convert_error)?))
}

fn convert_error(error: DetailsError) -> Rejection {
    let (code, detail) = match error {
        DetailsError::Tokenization(error) => return error.into(),
        DetailsError::Disabled => {
            let detail = "every member must first run `nilhaven org declare --share-details true`, and have that published; `nilhaven manifest verify` lists those that have";
            return Rejection::new(ProblemCode::DetailsDisabled, detail);
        }
        DetailsError::LimitReached => (
            ProblemCode::QuotaExceeded,
            format!("the member has asked for details {MAX_FLAG_DETAILS_PER_DAY} times today; the limit resets at midnight UTC"),
        ),
        DetailsError::Incomplete => (
            ProblemCode::DetailsIncomplete,
            "details need every member's own answer and a majority of the aggregators, and some did not answer in time; ask again later".to_owned(),
        ),
    };
    // Clients would otherwise retry until their deadline, and spend the daily limit.
    Rejection::new(code, detail).with_needs_operator(true)
}
