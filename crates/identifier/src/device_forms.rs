//! Merges the forms that one device ID had in normalization version 2, such as a UDID in either letter case.

use uuid::Uuid;

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    aliases::resolve_imei,
    device::{IMEI_DIGITS, normalize_device, parse_uuid},
    text::{is_digits, strip_prefix_ignoring_case},
};

/// The length of a volume serial number, such as `1A2B-3C4D`.
const MIN_HEXADECIMAL_DIGITS: usize = 8;
const UDID_CHIP_DIGITS: usize = 8;
const UDID_DIGITS: usize = 24;
const UUID_DIGITS: usize = 32;
/// Composite keys have fewer parts.
const MIN_UUID_GROUPS: usize = 4;
const HEXADECIMAL_SEPARATORS: [char; 4] = [':', '-', '.', ' '];

impl NormalizedIdentifier {
    /// Returns the current canonical form of an identifier of any normalization version.
    pub fn to_current_form(&self) -> Self {
        let version_2 = self.resolve_alias().unwrap_or_else(|| self.clone());
        version_2.resolve_device_form().unwrap_or(version_2)
    }

    /// Returns the form in version 3 of an identifier of version 2, or `None` if that is `self`.
    pub fn resolve_device_form(&self) -> Option<Self> {
        if self.identifier_type() != IdentifierType::Device {
            return None;
        }
        let form = normalize_device(&find_canonical_form(self.value())?).ok();
        form.filter(|form| form != self)
    }
}

/// Rejects a device whose `version_2` form differs from `canonical` in more than case and a UDID's hyphen.
pub(crate) fn check_usual_separators(
    version_2: &str,
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    let is_hyphenated_udid = canonical.len() == UDID_DIGITS
        && version_2.len() == UDID_DIGITS + 1
        && version_2.as_bytes()[UDID_CHIP_DIGITS] == b'-';
    if is_hyphenated_udid || version_2.eq_ignore_ascii_case(canonical) {
        Ok(())
    } else {
        Err(InvalidIdentifier::DeviceSeparators)
    }
}

/// Rejects a device whose `version_2` form has a letter case that release 0.5.0 did not accept.
pub(crate) fn check_single_case(version_2: &str, canonical: &str) -> Result<(), InvalidIdentifier> {
    let has_groups = version_2.contains(|c: char| !c.is_alphanumeric());
    let is_upper_case = has_groups && version_2 == version_2.to_ascii_uppercase();
    let is_lower_case = version_2 == version_2.to_ascii_lowercase();
    if version_2 == canonical || is_lower_case || is_upper_case {
        Ok(())
    } else {
        Err(InvalidIdentifier::DeviceLetterCase)
    }
}

/// Returns `None` if the device ID `value` must match exactly.
pub(crate) fn find_canonical_form(value: &str) -> Option<String> {
    let is_separator = |c: char| !c.is_alphanumeric();
    let has_separator = value.contains(is_separator);
    if (!has_separator && value.len() != UDID_DIGITS) || parse_uuid(value).is_some() {
        return None;
    }
    if let Some(imei) = parse_grouped_imei(value) {
        return Some(imei);
    }
    let groups = || (value.split(is_separator)).filter(|group| !group.is_empty());
    if !groups().all(|group| group.bytes().all(|byte| byte.is_ascii_hexdigit())) {
        return None;
    }
    let digits = groups().collect::<String>().to_ascii_lowercase();
    let lengths = Vec::from_iter(groups().map(str::len));
    let has_usual_separators =
        (value.chars()).all(|c| !is_separator(c) || HEXADECIMAL_SEPARATORS.contains(&c));
    // An MD5 fingerprint is written like this, and a UUID is not.
    let is_fingerprint = value.split(':').all(|group| group.len() == 2);
    match lengths[..] {
        [UDID_DIGITS] | [UDID_CHIP_DIGITS, 16] if has_chip_id(&digits) => Some(digits),
        [2, 2, 2, 2, 2, 2] => Some(digits),
        [4, 4, 4] | [6, 6] if has_usual_separators => Some(digits),
        _ if digits.len() == UUID_DIGITS && lengths.len() >= MIN_UUID_GROUPS && !is_fingerprint => {
            Some(Uuid::try_parse(&digits).ok()?.to_string())
        }
        // A single letter is a prefix, as in `d-20240105`.
        [(2..), _, ..]
            if has_usual_separators
                && digits.len() >= MIN_HEXADECIMAL_DIGITS
                && !is_digits(&digits) =>
        {
            Some(value.to_ascii_lowercase())
        }
        _ => None,
    }
}

/// Apple's chip IDs have four significant digits, such as `00008030`.
fn has_chip_id(digits: &str) -> bool {
    (digits.strip_prefix("0000")).is_some_and(|rest| !rest.starts_with('0'))
}

/// Reads an IMEI with any separators, and with the decimal places of a spreadsheet's number format.
fn parse_grouped_imei(value: &str) -> Option<String> {
    let value = strip_prefix_ignoring_case(value, "imei").unwrap_or(value);
    if value.contains(char::is_alphabetic) {
        return None;
    }
    let digits: String = value.chars().filter(char::is_ascii_digit).collect();
    let has_decimal_places =
        digits.len() == IMEI_DIGITS + 2 && (value.ends_with(".00") || value.ends_with(",00"));
    let digits = match has_decimal_places {
        true => &digits[..IMEI_DIGITS],
        false => &digits,
    };
    resolve_imei(digits)
}
