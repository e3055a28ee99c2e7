//! `POST /v1/normalizations`, which shows how the node reads identifiers.

use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_REPORT_IDENTIFIERS};
use nilhaven_api::{
    Identifier, IdentifierError, Rules, check_identifier_count, normalize_identifier,
};
use serde::{Deserialize, Serialize};

use super::authorization::GuardedBody;
use crate::NodeBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NormalizationRequest {
    identifiers: Vec<Identifier>,
}

#[derive(Serialize)]
struct NormalizationResponse {
    /// In request order, with `None` for an invalid identifier.
    identifiers: Vec<Option<Identifier>>,
    /// The cause for each invalid identifier.
    errors: Vec<IdentifierError>,
}

pub(super) async fn normalize_request(
    body: GuardedBody<'_, impl NodeBackend>,
) -> Result<Response, Rejection> {
    let request: NormalizationRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    check_identifier_count(request.identifiers.len(), MAX_REPORT_IDENTIFIERS)?;
    let mut errors = Vec::new();
    let identifiers = (request.identifiers.iter().enumerate())
        .map(|(index, identifier)| {
            let normalized = normalize_identifier(identifier, index, Rules::Current)
                .map_err(|error| errors.push(error.into()))
                .ok()?;
            Some(Identifier::new(
                normalized.identifier_type(),
                normalized.value(),
            ))
        })
        .collect();
    Ok(create_json_response(&NormalizationResponse {
        identifiers,
        errors,
    }))
}
