//! Addresses of instant payments: India's UPI and Brazil's Pix.

use uuid::Uuid;

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier, legal_ids::CNPJ_LENGTH,
    national_accounts::normalize_indian_account, text,
};

const MAX_UPI_BYTES: usize = 255;
/// An Indian IFSC and this suffix make an account number a UPI address.
const UPI_ACCOUNT_SUFFIX: &str = ".ifsc.npci";

pub(crate) fn normalize_upi(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let address = value.to_ascii_lowercase();
    let (name, handle) = (address.split_once('@')).ok_or(InvalidIdentifier::UpiFormat)?;
    if let Some(ifsc) = handle.strip_suffix(UPI_ACCOUNT_SUFFIX) {
        return normalize_indian_account(&format!("{ifsc} {name}"));
    }
    let is_masked_number = name.contains("xxx")
        && name.contains(|c: char| c.is_ascii_digit())
        && text::is_digits(&name.replace('x', ""));
    if is_masked_number || name.contains('*') {
        return Err(InvalidIdentifier::Masked);
    }
    let is_valid = address.len() <= MAX_UPI_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && (name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        && handle.starts_with(|c: char| c.is_ascii_alphabetic())
        && handle.bytes().all(|byte| byte.is_ascii_alphanumeric());
    if !is_valid {
        return Err(InvalidIdentifier::UpiFormat);
    }
    Ok(NormalizedIdentifier::new(IdentifierType::Upi, &address))
}

/// Returns the type of the Pix key `folded`. Only a random key has a type of its own.
pub(crate) fn classify_pix_key(folded: &str) -> IdentifierType {
    let key = text::strip_text_marker(text::strip_quotes(folded));
    let compact = key.replace([' ', '.', '-', '/'], "");
    if key.contains('@') {
        IdentifierType::Email
    } else if key.starts_with('+') {
        IdentifierType::Phone
    } else if compact.len() == CNPJ_LENGTH {
        IdentifierType::Cnpj
    } else if is_cpf_spelling(key) {
        IdentifierType::Cpf
    } else {
        IdentifierType::Pix
    }
}

/// Other groups of 11 digits, such as `11 98765-4321`, are phone numbers without their `+55`.
fn is_cpf_spelling(key: &str) -> bool {
    let groups: Vec<&str> = key.split([' ', '.', '-']).collect();
    let lengths: Vec<usize> = groups.iter().map(|group| group.len()).collect();
    groups.iter().all(|group| text::is_digits(group))
        && matches!(lengths[..], [11] | [9, 2] | [3, 3, 3, 2])
}

pub(crate) fn normalize_random_pix_key(
    value: &str,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let key = Uuid::try_parse(value).map_err(|_| InvalidIdentifier::PixFormat)?;
    if key.is_nil() || key.is_max() {
        return Err(InvalidIdentifier::Placeholder);
    }
    let canonical = key.hyphenated().to_string();
    Ok(NormalizedIdentifier::new(IdentifierType::Pix, &canonical))
}
