//! Bodies of `POST /v1/flag-details`.

use std::collections::BTreeMap;

use nilhaven_identifier::NormalizedIdentifier;
use serde::{Deserialize, Serialize};

use crate::dispute::normalize_single_identifier;
use crate::{Category, FieldError, Identifier};

/// Body of `POST /v1/flag-details`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlagDetailsRequest {
    /// Any identifier, flagged or not.
    pub identifier: Identifier,
}

impl FlagDetailsRequest {
    /// Returns the canonical form of the identifier.
    pub fn validate(&self) -> Result<NormalizedIdentifier, FieldError> {
        normalize_single_identifier(&self.identifier)
    }
}

/// How many of all members flag an identifier, and why. Each count is a number of members.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlagDetails {
    /// The members that were asked: all but the staged ones.
    pub member_count: u16,
    /// Those with a live report on the identifier.
    pub flagged_by: u16,
    /// Those with one of each category.
    pub categories: BTreeMap<Category, u16>,
    /// Those with one that was confirmed in the last [`crate::limits::RECENT_DAYS`] days.
    pub recent: u16,
    /// Those whose reports all have their own level. Such a report is in neither `categories` nor `recent`.
    pub unspecified: u16,
}
