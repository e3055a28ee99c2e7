//! Identifiers as clients spell them.

use std::fmt;

use nilhaven_identifier::{IdentifierType, InvalidIdentifier, NormalizedIdentifier, Rules};
use serde::{Deserialize, Serialize};

use crate::{FieldError, ProblemCode};

/// An identifier before normalization. `Debug` omits the value.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identifier {
    /// Selects the normalization rules.
    #[serde(rename = "type")]
    pub identifier_type: IdentifierType,
    /// The identifier in any ordinary spelling.
    pub value: String,
    /// ISO 3166-1 alpha-2 code of a phone number in national format.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub country: Option<String>,
    /// Only the identifiers of a [`crate::ReportRequest`] send it.
    #[serde(skip)]
    pub role: Role,
}

/// The part that a reported identifier has in the fraud.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The report flags the identifier.
    #[default]
    Suspect,
    /// The identifier is stored and searchable, and flags nothing.
    Victim,
}

impl Identifier {
    /// Creates an identifier without a `country`.
    pub fn new(identifier_type: IdentifierType, value: impl Into<String>) -> Self {
        Self {
            identifier_type,
            value: value.into(),
            country: None,
            role: Role::Suspect,
        }
    }

    /// Returns the identifier with `role`.
    #[must_use]
    pub fn with_role(self, role: Role) -> Self {
        Self { role, ..self }
    }
}

impl fmt::Debug for Identifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Identifier({:?}, <redacted>)",
            self.identifier_type
        )
    }
}

/// Normalizes the `identifiers` field of a request, which must hold 1 to `max_count` entries.
pub fn normalize_identifiers(
    identifiers: &[Identifier],
    max_count: usize,
    rules: Rules,
) -> Result<Vec<NormalizedIdentifier>, FieldError> {
    check_identifier_count(identifiers.len(), max_count)?;
    identifiers
        .iter()
        .enumerate()
        .map(|(index, identifier)| normalize_identifier(identifier, index, rules))
        .collect()
}

/// Checks that the `identifiers` field of a request holds 1 to `max_count` entries.
pub fn check_identifier_count(count: usize, max_count: usize) -> Result<(), FieldError> {
    if !(1..=max_count).contains(&count) {
        return Err(FieldError::new(
            "identifiers",
            format!("expected 1 to {max_count} identifiers, found {count}"),
        ));
    }
    Ok(())
}

/// Normalizes the entry at `index` of the `identifiers` field of a request.
pub fn normalize_identifier(
    identifier: &Identifier,
    index: usize,
    rules: Rules,
) -> Result<NormalizedIdentifier, FieldError> {
    let country = identifier.country.as_deref();
    rules
        .normalize(identifier.identifier_type, &identifier.value, country)
        .map_err(|error| FieldError {
            code: ProblemCode::InvalidIdentifier,
            field: match error {
                InvalidIdentifier::UnknownCountry | InvalidIdentifier::PhoneCountryMissing => {
                    format!("identifiers[{index}].country")
                }
                _ => format!("identifiers[{index}].value"),
            },
            cause: error.to_string(),
        })
}
