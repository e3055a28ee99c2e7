//! Bank accounts in India, Brazil and Australia.
//!
//! None has a checksum that all banks share, so the grouping must show where each part ends.

use std::sync::LazyLock;

use regex::Regex;

use crate::{IdentifierType, InvalidIdentifier, NormalizedIdentifier, is_floating_point_number};

static INDIAN_ACCOUNT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^([A-Z]{4}0[A-Z0-9]{6})[ /,:-]*([A-Z0-9]{5,35}|[0-9]{1,5}(?:[ -][0-9]{1,6})+)$",
    )
});
static BRAZILIAN_ACCOUNT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^([0-9]{8})[ /,:]+([0-9]{1,4})(?:-[0-9XP])?[ /,:]+((?:[0-9]{1,19}|[0-9]{1,3}(?:\.[0-9]{3})+)-?[0-9XP]|[0-9]+(?:\.[0-9]+)+-[0-9XP])$",
    )
});
static AUSTRALIAN_ACCOUNT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^([0-9]{3}[ -]?[0-9]{3})[ /,:-]+([0-9]{4,10}|[0-9]{1,4}(?:[ -][0-9]{1,4}){1,2}|[0-9]{1,6}(?:-[0-9]{1,6}){1,2}|[0-9]{2,4} [0-9]{5}|[0-9]{5} [0-9]{2,4})$",
    )
});

/// The Brazilian and Australian accounts that releases up to 0.6.0 accept.
static REGULAR_ACCOUNT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r"^[0-9]{8}[ /,:]+[0-9]{1,4}(?:-[0-9XP])?[ /,:]+(?:[0-9]{1,19}|[0-9]{1,3}(?:\.[0-9]{3})+)-?[0-9XP]$",
        r"|^[0-9]{3}[ -]?[0-9]{3}[ /,:-]+(?:[0-9]{4,10}|[0-9]{1,4}(?:[ -][0-9]{1,4}){1,2})$",
    ))
});

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a constant")
}

pub(crate) fn compile_patterns() {
    for pattern in [
        &INDIAN_ACCOUNT,
        &BRAZILIAN_ACCOUNT,
        &AUSTRALIAN_ACCOUNT,
        &REGULAR_ACCOUNT,
    ] {
        LazyLock::force(pattern);
    }
}

/// Returns whether releases up to 0.6.0 reject the groups of the valid Brazilian or Australian account `spelling`.
pub(crate) fn has_irregular_groups(spelling: &str) -> bool {
    !REGULAR_ACCOUNT.is_match(&spelling.to_ascii_uppercase())
}

/// Returns the parts of `value` that `pattern` captures, in upper case and without separators.
fn split_account<const N: usize>(
    value: &str,
    pattern: &Regex,
    layout_error: InvalidIdentifier,
) -> Result<[String; N], InvalidIdentifier> {
    let value = value.to_ascii_uppercase();
    if value.contains('*') {
        return Err(InvalidIdentifier::Masked);
    }
    let Some(captures) = pattern.captures(&value) else {
        return Err(match value.split(' ').any(is_floating_point_number) {
            true => InvalidIdentifier::SpreadsheetNumber,
            false => layout_error,
        });
    };
    let (_, parts) = captures.extract::<N>();
    Ok(parts.map(|part| part.replace([' ', '-', '.'], "")))
}

/// Pads `account` to exactly the leading zeros that `min_length` needs: payment files add them,
/// and spreadsheets remove them.
fn create_account(
    identifier_type: IdentifierType,
    bank_code: &str,
    account: &str,
    min_length: usize,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    if account.contains("XX") || account.trim_start_matches('0').starts_with('X') {
        return Err(InvalidIdentifier::Masked);
    }
    if !account.contains(|c| matches!(c, '1'..='9')) {
        return Err(InvalidIdentifier::Placeholder);
    }
    let account = account.trim_start_matches('0');
    let canonical = format!("{bank_code} {account:0>min_length$}");
    Ok(NormalizedIdentifier::new(identifier_type, &canonical))
}

pub(crate) fn normalize_indian_account(
    value: &str,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let layout_error = InvalidIdentifier::IndianAccountLayout;
    let [ifsc, account] = split_account(value, &INDIAN_ACCOUNT, layout_error)?;
    if !(5..=35).contains(&account.len()) {
        return Err(layout_error);
    }
    create_account(IdentifierType::InAccount, &ifsc, &account, 5)
}

pub(crate) fn normalize_brazilian_account(
    value: &str,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let layout_error = InvalidIdentifier::BrazilianAccountLayout;
    let [ispb, branch, account] = split_account(value, &BRAZILIAN_ACCOUNT, layout_error)?;
    if account.len() > 20 {
        return Err(layout_error);
    }
    // Pix messages carry 0 for a check digit that is a letter.
    let account = account.replace(['X', 'P'], "0");
    let bank_code = format!("{ispb} {branch:0>4}");
    create_account(IdentifierType::BrAccount, &bank_code, &account, 2)
}

pub(crate) fn normalize_australian_account(
    value: &str,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let layout_error = InvalidIdentifier::AustralianAccountLayout;
    let [bsb, account] = split_account(value, &AUSTRALIAN_ACCOUNT, layout_error)?;
    if !(4..=10).contains(&account.len()) {
        return Err(layout_error);
    }
    if bsb == "000000" {
        return Err(InvalidIdentifier::Placeholder);
    }
    create_account(IdentifierType::AuAccount, &bsb, &account, 4)
}
