//! IDs of persons and companies: Brazil's CPF and CNPJ, and the LEI.

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    text::{is_digits, strip_prefix_ignoring_case},
};

const CPF_LENGTH: usize = 11;
pub(crate) const CNPJ_LENGTH: usize = 14;
const LEI_LENGTH: usize = 20;
/// A numeric column drops leading zeros. With more restored, short unrelated numbers would pass.
const MAX_RESTORED_ZEROS: usize = 2;

/// Removes `label` and separators from `value`, and converts it to upper case.
fn compact_value(value: &str, label: &str) -> Result<String, InvalidIdentifier> {
    // An LEI or a CNPJ may itself start with the letters of its label.
    let value = strip_prefix_ignoring_case(value, label)
        .filter(|rest| rest.starts_with([' ', ':']))
        .map_or(value, |rest| rest.trim_start_matches([' ', ':']));
    if value.contains('*') {
        return Err(InvalidIdentifier::Masked);
    }
    let compact = value.replace([' ', '-', '.', '/'], "");
    if !compact.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(InvalidIdentifier::UnexpectedCharacter {
            allowed: "Latin letters, digits, spaces, hyphens, dots and slashes",
        });
    }
    Ok(compact.to_ascii_uppercase())
}

/// Returns the `length` characters of a CPF or CNPJ, without checking them.
fn read_tax_id(value: &str, label: &str, length: usize) -> Result<String, InvalidIdentifier> {
    if is_digits(value) && value.len() + MAX_RESTORED_ZEROS >= length {
        // Payment files pad it to the width of their field.
        let digits = value.trim_start_matches('0');
        return Ok(format!("{digits:0>length$}"));
    }
    compact_value(value, label)
}

/// Checks the two modulo 11 digits that end `tax_id`. Weights rise from 2, and restart after `max_weight`.
fn check_tax_id(tax_id: &str, max_weight: u32) -> Result<(), InvalidIdentifier> {
    let values: Vec<u32> = tax_id.bytes().map(|byte| u32::from(byte - b'0')).collect();
    // A repeated digit passes a CPF's checksum.
    if values.iter().all(|value| *value == values[0]) {
        return Err(InvalidIdentifier::Placeholder);
    }
    for index in values.len() - 2..values.len() {
        let sum: u32 = (values[..index].iter().rev().zip((2..=max_weight).cycle()))
            .map(|(value, weight)| value * weight)
            .sum();
        if values[index] != 10 * sum % 11 % 10 {
            return Err(InvalidIdentifier::TaxIdChecksum);
        }
    }
    Ok(())
}

pub(crate) fn normalize_cpf(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let cpf = read_tax_id(value, "CPF", CPF_LENGTH)?;
    // A CNPJ with leading zeros can have the check digits of a CPF too.
    let is_cnpj = value.len() > CPF_LENGTH && normalize_cnpj(value).is_ok();
    if cpf.len() != CPF_LENGTH || !is_digits(&cpf) || is_cnpj && is_digits(value) {
        return Err(InvalidIdentifier::CpfLayout);
    }
    check_tax_id(&cpf, 11)?;
    Ok(NormalizedIdentifier::new(IdentifierType::Cpf, &cpf))
}

pub(crate) fn normalize_cnpj(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let cnpj = read_tax_id(value, "CNPJ", CNPJ_LENGTH)?;
    if cnpj.len() != CNPJ_LENGTH || !is_digits(&cnpj[CNPJ_LENGTH - 2..]) {
        return Err(InvalidIdentifier::CnpjLayout);
    }
    check_tax_id(&cnpj, 9)?;
    Ok(NormalizedIdentifier::new(IdentifierType::Cnpj, &cnpj))
}

pub(crate) fn normalize_lei(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let lei = compact_value(value, "LEI")?;
    if lei.len() != LEI_LENGTH || !is_digits(&lei[LEI_LENGTH - 2..]) {
        return Err(InvalidIdentifier::LeiLayout);
    }
    // ISO 7064 MOD 97-10, in which a letter stands for two digits.
    let remainder = (lei.chars().filter_map(|c| c.to_digit(36))).fold(0, |remainder, value| {
        (remainder * if value < 10 { 10 } else { 100 } + value) % 97
    });
    if remainder != 1 {
        return Err(InvalidIdentifier::LeiChecksum);
    }
    Ok(NormalizedIdentifier::new(IdentifierType::Lei, &lei))
}

/// Returns whether the CPF or CNPJ `spelling` is `canonical` with more leading zeros.
pub(crate) fn is_padded_tax_id(spelling: &str, canonical: &str) -> bool {
    is_digits(spelling) && spelling.len() > canonical.len()
}
