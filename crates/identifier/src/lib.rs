//! Normalization of payment identifiers.
//!
//! Members match identifiers by exact token, so every ordinary spelling of one identifier must
//! give the same bytes at every member. A value with more than one reading is an error.
//! `docs/identifiers.md` states the rules.
//!
//! ```
//! use nilhaven_identifier::{IdentifierType, normalize};
//!
//! let iban = normalize(IdentifierType::Iban, "gb82 west 1234 5698 7654 32", None)?;
//! let account = normalize(IdentifierType::UkAccount, "12-34-56 98765432", None)?;
//! assert_eq!(iban, account);
//! # Ok::<(), nilhaven_identifier::InvalidIdentifier>(())
//! ```

mod account;
mod device;
mod e164;
mod email;
mod error;
mod ip;
mod phone;
mod text;
mod types;

pub use error::InvalidIdentifier;
pub use phone::warm_up;
pub use text::is_floating_point_number;
pub use types::{IdentifierType, NormalizedIdentifier, UnknownIdentifierType};

/// Version of the rules in this crate, which the manifest records. It must increase whenever an
/// accepted value gets different bytes.
pub const NORMALIZATION_VERSION: u16 = 1;

/// Longest accepted `value`, in UTF-8 bytes, before normalization.
pub const MAX_VALUE_BYTES: usize = 1024;

/// Converts `value` to its canonical form.
///
/// `country` is the ISO 3166-1 alpha-2 code that national phone spellings are read in. Other types
/// ignore it.
pub fn normalize(
    identifier_type: IdentifierType,
    value: &str,
    country: Option<&str>,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    if value.len() > MAX_VALUE_BYTES {
        return Err(InvalidIdentifier::TooLong {
            max_bytes: MAX_VALUE_BYTES,
        });
    }
    let folded = text::fold_characters(value);
    let value = text::strip_quotes(&folded);
    if value.is_empty() {
        return Err(InvalidIdentifier::Empty);
    }
    if value.contains(|c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER) {
        return Err(InvalidIdentifier::CorruptText);
    }
    if text::is_floating_point_number(value) {
        return Err(InvalidIdentifier::SpreadsheetNumber);
    }
    match identifier_type {
        IdentifierType::Iban => account::normalize_iban(text::strip_text_marker(value)),
        IdentifierType::UkAccount => account::normalize_uk_account(text::strip_text_marker(value)),
        IdentifierType::UsAccount => account::normalize_us_account(text::strip_text_marker(value)),
        IdentifierType::Card => account::normalize_card(text::strip_text_marker(value)),
        IdentifierType::Phone => phone::normalize_phone(text::strip_text_marker(value), country),
        IdentifierType::Email => email::normalize_email(value),
        IdentifierType::Device => device::normalize_device(value),
        IdentifierType::Ip => ip::normalize_ip(text::strip_text_marker(value)),
    }
}
