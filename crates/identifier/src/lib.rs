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
mod aliases;
mod device;
mod device_descriptions;
mod device_forms;
mod device_text;
mod e164;
mod email;
mod error;
mod ip;
mod legal_ids;
mod masks;
mod national_accounts;
mod payment_addresses;
mod phone;
mod placeholders;
mod text;
mod types;

pub use device_descriptions::is_device_description;
pub use device_text::is_device_list;
pub use error::InvalidIdentifier;
pub use placeholders::is_missing_value;
pub use text::is_floating_point_number;
pub use types::{IdentifierType, NormalizedIdentifier, UnknownIdentifierType};

/// Version of the rules in this crate. It must increase, together with the version of the query
/// protocol, whenever an accepted value gets different bytes.
pub const NORMALIZATION_VERSION: u16 = 4;

/// The versions under which a consortium may have been founded. Stores migrate to the last.
pub const SUPPORTED_VERSIONS: std::ops::RangeInclusive<u16> = 1..=NORMALIZATION_VERSION;

/// Longest accepted `value`, in UTF-8 bytes, before normalization.
pub const MAX_VALUE_BYTES: usize = 1024;

/// Which values are accepted, and which form they get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    /// The rules for new input.
    Current,
    /// The rules for new input of release 0.6.0, on which the retries of its queries and the IDs of its imports depend.
    Release0_6,
    /// The rules for new input of release 0.5.0, on which the retries of its queries depend.
    Release0_5,
    /// The rules for new input of release 0.4.0, on which the IDs of its imports depend.
    Release0_4,
    /// The rules for new input of release 0.3.0, on which the IDs of its imports depend.
    Release0_3,
    /// Current forms, but also accepts what only earlier releases accepted and may have saved.
    Stored,
    /// The forms of version 1, on which derived report IDs depend.
    Version1,
}

impl Rules {
    /// Like [`normalize`], under these rules.
    pub fn normalize(
        self,
        identifier_type: IdentifierType,
        value: &str,
        country: Option<&str>,
    ) -> Result<NormalizedIdentifier, InvalidIdentifier> {
        if value.len() > MAX_VALUE_BYTES {
            return Err(InvalidIdentifier::TooLong {
                max_bytes: MAX_VALUE_BYTES,
            });
        }
        let is_since_0_6 = matches!(self, Self::Current | Self::Release0_6);
        let is_since_0_5 = is_since_0_6 || self == Self::Release0_5;
        let is_since_0_4 = is_since_0_5 || self == Self::Release0_4;
        let is_new_input = is_since_0_4 || self == Self::Release0_3;
        if is_new_input && text::is_misdecoded_utf8(value) {
            return Err(InvalidIdentifier::MisdecodedText);
        }
        let padded = text::fold_characters(value);
        // Up to release 0.6.0, padding changed the result of some checks.
        let folded = match self {
            Self::Current => padded.trim_matches(' '),
            _ => &padded,
        };
        if is_since_0_4 && text::has_workbook_escape(folded) {
            return Err(InvalidIdentifier::EscapeSequence);
        }
        let identifier_type = match identifier_type {
            IdentifierType::Pix => payment_addresses::classify_pix_key(folded),
            other => other,
        };
        let spelling = match identifier_type {
            IdentifierType::Ip if self != Self::Release0_3 => ip::strip_host_name(folded),
            _ => folded,
        };
        let parsed = parse_value(identifier_type, spelling, country)?;
        if self == Self::Version1 {
            return Ok(parsed);
        }
        if is_new_input && self != Self::Current {
            check_former_layout(folded, &parsed)?;
        }
        if is_new_input && identifier_type == IdentifierType::Phone {
            phone::check_single_reading(folded, parsed.value())?;
        }
        let preferred = parsed.resolve_alias().unwrap_or_else(|| parsed.clone());
        if is_new_input {
            placeholders::check_not_shared(&preferred)?;
        }
        if is_since_0_4 {
            let canonical = preferred.value();
            match identifier_type {
                IdentifierType::Phone => phone::check_single_number(folded, canonical)?,
                IdentifierType::Email => email::check_unaltered(folded, canonical)?,
                IdentifierType::Device => {
                    placeholders::check_not_marker(canonical)?;
                    device_text::check_single_id(value, canonical)?;
                }
                _ => {}
            }
        }
        if is_since_0_5 {
            match identifier_type {
                IdentifierType::Phone => {
                    phone::check_leading_zeros(folded, parsed.value())?;
                    phone::check_not_truncated(preferred.value())?;
                }
                IdentifierType::UkAccount => account::check_unaltered_uk_account(folded)?,
                IdentifierType::UsAccount => {
                    account::check_single_us_account(folded, preferred.value())?
                }
                IdentifierType::Email => email::check_no_adjacent_text(folded, preferred.value())?,
                IdentifierType::Device => {
                    if let Some(canonical) = device_forms::find_canonical_form(preferred.value()) {
                        device_forms::check_usual_separators(preferred.value(), &canonical)?;
                        if self == Self::Release0_5 {
                            device_forms::check_single_case(preferred.value(), &canonical)?;
                        }
                    }
                    device_text::check_single_serial_number(preferred.value())?;
                    device_text::check_unaltered_id(preferred.value())?;
                }
                IdentifierType::Ip => {
                    ip::check_single_host(spelling, preferred.value())?;
                    ip::check_no_ambiguous_port(spelling, &parsed)?;
                }
                _ => {}
            }
        }
        if is_since_0_6 && identifier_type == IdentifierType::Device {
            device_text::check_not_wrapped(preferred.value())?;
            placeholders::check_not_pending(preferred.value())?;
        }
        if self == Self::Current {
            check_latest_rules(folded, &preferred)?;
        }
        Ok(match self {
            Self::Current | Self::Release0_6 | Self::Stored => {
                preferred.resolve_device_form().unwrap_or(preferred)
            }
            _ => preferred,
        })
    }
}

/// Rejects the spelling `folded` of `identifier` if releases up to 0.6.0 cannot parse it.
fn check_former_layout(
    folded: &str,
    identifier: &NormalizedIdentifier,
) -> Result<(), InvalidIdentifier> {
    let spelling = text::strip_text_marker(text::strip_quotes(folded));
    let is_padded = || legal_ids::is_padded_tax_id(spelling, identifier.value());
    let is_irregular = || national_accounts::has_irregular_groups(spelling);
    Err(match identifier.identifier_type() {
        IdentifierType::Cpf if is_padded() => InvalidIdentifier::CpfLayout,
        IdentifierType::Cnpj if is_padded() => InvalidIdentifier::CnpjLayout,
        IdentifierType::BrAccount if is_irregular() => InvalidIdentifier::BrazilianAccountLayout,
        IdentifierType::AuAccount if is_irregular() => InvalidIdentifier::AustralianAccountLayout,
        _ => return Ok(()),
    })
}

/// Applies the rules for new input that release 0.6.0 does not have, to the spelling `folded` of `identifier`.
///
/// Queries have these rules too. So none may reject the canonical form of a real identifier, which
/// a member may have saved: no query would match that report again.
fn check_latest_rules(
    folded: &str,
    identifier: &NormalizedIdentifier,
) -> Result<(), InvalidIdentifier> {
    // A character that folding removes or replaces can hide a wrong decoding from the check of the spelling.
    if text::is_misdecoded_utf8(folded) {
        return Err(InvalidIdentifier::MisdecodedText);
    }
    let value = identifier.value();
    match identifier.identifier_type() {
        IdentifierType::Phone => phone::check_not_foreign(folded, value),
        IdentifierType::Email => {
            let address = text::strip_quotes(folded).trim_end_matches(['>', ' ']);
            email::check_no_adjacent_text(address, value)?;
            masks::check_unmasked_address(folded, value)
        }
        IdentifierType::Upi => {
            masks::check_unmasked_mobile_number(value)?;
            masks::check_unmasked_address(folded, value)
        }
        IdentifierType::UsAccount => account::check_no_check_number(folded),
        IdentifierType::InAccount => masks::check_unmasked_ifsc(value),
        IdentifierType::Device => {
            device_text::check_no_remains(value)?;
            device_descriptions::check_not_description(value)?;
            // The canonical form is what a client reads back, so it decides for each of its spellings.
            match identifier.resolve_device_form() {
                Some(form) => normalize(IdentifierType::Device, form.value(), None).map(drop),
                None => Ok(()),
            }
        }
        _ => Ok(()),
    }
}

/// Loads the phone metadata and compiles patterns, which the first identifier would otherwise wait
/// for. Blocks, so a node calls it once before it serves requests.
pub fn warm_up() {
    // The result is irrelevant: parsing is what initializes the metadata.
    let _ = phone::normalize_phone("020 7946 0123", Some("GB"));
    device_descriptions::compile_patterns();
    device_text::compile_patterns();
    national_accounts::compile_patterns();
}

/// Converts `value` to its canonical form.
///
/// `country` is the ISO 3166-1 alpha-2 code that national phone spellings are read in. Other types
/// ignore it.
pub fn normalize(
    identifier_type: IdentifierType,
    value: &str,
    country: Option<&str>,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    Rules::Current.normalize(identifier_type, value, country)
}

/// Parses `folded`, a result of [`text::fold_characters`], to its form in version 1. A change here
/// may only accept more values. New equivalences belong in `aliases`, where stores can apply them.
fn parse_value(
    identifier_type: IdentifierType,
    folded: &str,
    country: Option<&str>,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let value = text::strip_quotes(folded);
    if value.is_empty() {
        return Err(InvalidIdentifier::Empty);
    }
    if text::is_corrupt(value) {
        return Err(InvalidIdentifier::CorruptText);
    }
    if text::is_floating_point_number(value) {
        return Err(InvalidIdentifier::SpreadsheetNumber);
    }
    let unmarked = text::strip_text_marker(value);
    match identifier_type {
        IdentifierType::Iban => account::normalize_iban(unmarked),
        IdentifierType::UkAccount => account::normalize_uk_account(unmarked),
        IdentifierType::UsAccount => account::normalize_us_account(unmarked),
        IdentifierType::Card => account::normalize_card(unmarked),
        IdentifierType::Phone => phone::normalize_phone(unmarked, country),
        IdentifierType::Email => email::normalize_email(value),
        IdentifierType::Device => device::normalize_device(value),
        IdentifierType::Ip => ip::normalize_ip(unmarked),
        IdentifierType::Cpf => legal_ids::normalize_cpf(unmarked),
        IdentifierType::Cnpj => legal_ids::normalize_cnpj(unmarked),
        IdentifierType::Lei => legal_ids::normalize_lei(unmarked),
        IdentifierType::Upi => payment_addresses::normalize_upi(unmarked),
        IdentifierType::Pix => payment_addresses::normalize_random_pix_key(unmarked),
        IdentifierType::InAccount => national_accounts::normalize_indian_account(unmarked),
        IdentifierType::BrAccount => national_accounts::normalize_brazilian_account(unmarked),
        IdentifierType::AuAccount => national_accounts::normalize_australian_account(unmarked),
    }
}
