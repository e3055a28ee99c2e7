//! Checks that the property tests and the fuzz target share.

use nilhaven_identifier::{IdentifierType, normalize};

/// The countries under which national spellings are tried.
pub const COUNTRIES: &[&str] = &["GB", "US", "IT", "DE", "AR", "BR", "RU"];

/// Asserts that, for every type that accepts `value`, the canonical form normalizes to itself.
pub fn check_idempotence(value: &str, country: Option<&str>) {
    for identifier_type in IdentifierType::ALL {
        if let Ok(identifier) = normalize(identifier_type, value, country) {
            let again = normalize(identifier.identifier_type(), identifier.value(), None);
            let canonical = identifier.value();
            assert!(
                again.as_ref() == Ok(&identifier),
                "{identifier_type} {value:?} in {country:?} became {canonical:?}, then {again:?}"
            );
        }
    }
}
