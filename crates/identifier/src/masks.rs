//! Rejects values in which the letter X or a symbol hides characters, and which are still well-formed.

use crate::InvalidIdentifier;
use crate::text::{strip_quotes, strip_text_marker};

/// Checks the UPI or email address `canonical` and its `spelling`. Real addresses have any number of x,
/// so only their letter case can show a mask, and the canonical form stays valid.
pub(crate) fn check_unmasked_address(
    spelling: &str,
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    let name = canonical.split('@').next().unwrap_or_default();
    if (["##", "??", "•", "●", "…"].iter()).any(|mask| name.contains(mask)) {
        return Err(InvalidIdentifier::Masked);
    }
    let spelling = strip_text_marker(strip_quotes(spelling));
    // A display name or a tag may have any text.
    let address = spelling.rsplit(['<', ':']).next().unwrap_or_default();
    let (spelled_name, domain) = address.trim().split_once('@').unwrap_or_default();
    let spelled_name = spelled_name.split('+').next().unwrap_or_default();
    let is_only_x_upper_case = domain.contains(char::is_lowercase)
        && !(spelled_name.chars().skip(1)).any(|c| c.is_uppercase() && c != 'X');
    // A nickname has X at both ends, and a mask keeps one of them.
    let is_nickname = spelled_name.starts_with('X') && spelled_name.ends_with('X');
    let has_inner_mask = (spelled_name.split_once("XX")).is_some_and(|(before, after)| {
        before.ends_with(char::is_lowercase)
            && after
                .trim_start_matches('X')
                .starts_with(char::is_lowercase)
    });
    if is_only_x_upper_case && !is_nickname && (spelled_name.contains("XXXX") || has_inner_mask) {
        return Err(InvalidIdentifier::UpperCaseMask);
    }
    Ok(())
}

/// Rejects the UPI address `canonical` if its name is an Indian mobile number with x for some digits.
pub(crate) fn check_unmasked_mobile_number(canonical: &str) -> Result<(), InvalidIdentifier> {
    const MOBILE_DIGITS: usize = 10;
    let number = canonical.split(['@', '-']).next().unwrap_or_default();
    let is_masked = number.len() == MOBILE_DIGITS
        && (number.bytes()).all(|byte| byte.is_ascii_digit() || byte == b'x')
        && (number.starts_with(['6', '7', '8', '9']) && number.contains("xx")
            || number.starts_with("xxxxxx"));
    match is_masked {
        true => Err(InvalidIdentifier::Masked),
        false => Ok(()),
    }
}

/// Checks the branch code of the Indian account `canonical`.
pub(crate) fn check_unmasked_ifsc(canonical: &str) -> Result<(), InvalidIdentifier> {
    match canonical.contains("XXX") {
        true => Err(InvalidIdentifier::Masked),
        false => Ok(()),
    }
}
