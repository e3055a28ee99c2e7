//! `GET` and `POST /v1/dispute-backup`.

use hyper::Uri;
use nilhaven_api::{AuditAction, DisputeRestoreReceipt, FieldError};

use super::authorization::{GuardedBody, Requester};
use super::parse_parameters;
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

/// A page of release 0.6.0 can name 2,000 report IDs of 800 bytes twice, in hexadecimal.
const MAX_PAGE_BYTES: usize = 8 << 20;

pub(super) async fn back_up_disputes(
    backend: &impl MemberBackend,
    uri: &Uri,
) -> Result<Response, Rejection> {
    let [after] = parse_parameters(uri, ["after"])?;
    let after = hex::decode(after.as_deref().unwrap_or_default())
        .map_err(|_| FieldError::new("after", "expected the next_after of the previous page"))?;
    Ok(create_json_response(
        &backend.back_up_disputes(after).await?,
    ))
}

pub(super) async fn restore_disputes(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let disputes = parse_json(&body.read_all(MAX_PAGE_BYTES).await?)?;
    caller.check_restore_access(backend).await?;
    let entry = caller.audit(AuditAction::RestoreDisputes);
    entry.record(backend).await?;
    let restored = backend.restore_disputes(disputes).await?;
    Ok(create_json_response(&DisputeRestoreReceipt { restored }))
}
