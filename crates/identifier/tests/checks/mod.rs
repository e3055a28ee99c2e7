//! Checks that the property tests and the fuzz target share.

use nilhaven_identifier::{IdentifierType, Rules, normalize};

/// The countries under which national spellings are tried.
pub const COUNTRIES: &[&str] = &["GB", "US", "IT", "DE", "AR", "BR", "RU"];

/// Asserts that, for every type that accepts `value`, the canonical form normalizes to itself.
pub fn check_idempotence(value: &str, country: Option<&str>) {
    for identifier_type in IdentifierType::ALL {
        check_migration(identifier_type, value, country);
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

/// Asserts that a migrated identifier of version 1 matches its original spelling, and can be restored.
fn check_migration(identifier_type: IdentifierType, value: &str, country: Option<&str>) {
    let Ok(stored) = Rules::Version1.normalize(identifier_type, value, country) else {
        return;
    };
    let migrated = stored.to_current_form();
    if let Ok(current) = normalize(identifier_type, value, country) {
        assert_eq!(current.value(), migrated.value(), "{value:?}");
    }
    for saved in [&stored, &migrated] {
        let restored = Rules::Stored.normalize(saved.identifier_type(), saved.value(), None);
        assert_eq!(restored.as_ref(), Ok(&migrated), "{value:?} in {country:?}");
    }
}
