//! A report's revision and own level, and the bodies of the `/v1/report-levels` routes.

use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{MAX_LEVEL, MAX_REVISION};
use crate::{FieldError, validate_report_id};

/// The revision of a report that has not been changed since its save.
pub const FIRST_REVISION: u64 = 1;

/// Body of `PUT /v1/report-levels/{report_id}`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelRequest {
    /// See [`LevelChange::revision`].
    pub revision: u64,
    /// See [`LevelChange::level`].
    #[serde(deserialize_with = "Option::deserialize")]
    pub level: Option<u8>,
}

/// An amendment of one report's own level. Its layout is part of the store's formats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelChange {
    /// The ID of a saved report.
    pub report_id: String,
    /// The report's new revision. The change applies only if that exceeds the saved one.
    pub revision: u64,
    /// From 1 to 4, or `None` to leave the report to the scorer. JSON requires an explicit `null`.
    #[serde(deserialize_with = "Option::deserialize")]
    pub level: Option<u8>,
}

impl LevelChange {
    /// Checks every field.
    pub fn validate(&self) -> Result<(), FieldError> {
        validate_report_id(&self.report_id)?;
        validate_revision(self.revision)?;
        validate_level(self.level).map(drop)
    }
}

/// Body of `POST /v1/report-levels`. If one change is invalid, none applies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelBatchRequest {
    /// Up to [`crate::limits::MAX_BATCH_REPORTS`] changes, which apply in order.
    pub levels: Vec<LevelChange>,
}

/// Checks the `level` field of a request.
pub fn validate_level(level: Option<u8>) -> Result<Option<u8>, FieldError> {
    match level {
        None | Some(1..=MAX_LEVEL) => Ok(level),
        Some(_) => Err(FieldError::new(
            "level",
            format!(
                "expected an integer from 1 to {MAX_LEVEL}; retract the report to clear its flag"
            ),
        )),
    }
}

pub(crate) fn validate_revision(revision: u64) -> Result<u64, FieldError> {
    match revision {
        FIRST_REVISION..=MAX_REVISION => Ok(revision),
        _ => Err(FieldError::new(
            "revision",
            format!("expected an integer from {FIRST_REVISION} to {MAX_REVISION}"),
        )),
    }
}

pub(crate) fn get_first_revision() -> u64 {
    FIRST_REVISION
}

pub(crate) fn is_first_revision(revision: &u64) -> bool {
    *revision == FIRST_REVISION
}

pub(crate) fn deserialize_revision<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<u64, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or(FIRST_REVISION))
}
