//! Rejects values in which the letter X or a symbol hides characters, and which are still well-formed.

use crate::InvalidIdentifier;

/// Checks the UPI or email address `canonical` and its `spelling`. Nicknames have up to three x,
/// or four at their end.
pub(crate) fn check_unmasked_address(
    spelling: &str,
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    let name = canonical.split('@').next().unwrap_or_default();
    let has_other_characters = name.contains(|c| c != 'x');
    let is_masked_number = name.contains("xx")
        && name.contains(|c: char| c.is_ascii_digit())
        && (name.bytes()).all(|byte| byte.is_ascii_digit() || b"x-._".contains(&byte));
    // A display name or a tag may have any text.
    let address = spelling.rsplit(['<', ':']).next().unwrap_or_default();
    let spelled_name = address.split(['@', '+']).next().unwrap_or_default();
    let has_upper_case_mask = spelled_name.contains("XX")
        && !(spelled_name.chars().skip(1)).any(|c| c.is_uppercase() && c != 'X')
        && (spelled_name.contains("XXX") || spelled_name.contains(char::is_lowercase));
    if has_other_characters && name.strip_suffix('x').unwrap_or(name).contains("xxxx")
        || is_masked_number
        || has_upper_case_mask
        || ["##", "??", "•", "●", "…"]
            .iter()
            .any(|mask| name.contains(mask))
    {
        return Err(InvalidIdentifier::Masked);
    }
    Ok(())
}

/// Checks the branch code of the Indian account `canonical`.
pub(crate) fn check_unmasked_ifsc(canonical: &str) -> Result<(), InvalidIdentifier> {
    match canonical.contains("XXX") {
        true => Err(InvalidIdentifier::Masked),
        false => Ok(()),
    }
}
