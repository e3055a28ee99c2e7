//! Device IDs that have several canonical forms, such as a UDID in either letter case.
//!
//! Merging those forms would change tokens, and members of two releases would miss each other's
//! reports. So a query keeps its form, and a report is saved under every form that a query can have.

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

/// Appends the other forms of each of a report's `identifiers`, unless they are present.
pub fn add_equivalents(identifiers: &mut Vec<NormalizedIdentifier>) {
    for index in 0..identifiers.len() {
        for equivalent in identifiers[index].list_equivalents() {
            if !identifiers.contains(&equivalent) {
                identifiers.push(equivalent);
            }
        }
    }
}

impl NormalizedIdentifier {
    /// Returns the other canonical forms under which a query can name the same device.
    pub fn list_equivalents(&self) -> Vec<Self> {
        if self.identifier_type() != IdentifierType::Device {
            return Vec::new();
        }
        let forms = list_accepted_forms(self.value()).into_iter();
        let parsed = forms.filter_map(|form| normalize_device(&form).ok());
        parsed.filter(|form| form != self).collect()
    }

    /// Returns the index of the first of `identifiers` of which `self` is another form.
    pub fn find_equivalent(&self, identifiers: &[Self]) -> Option<usize> {
        if self.identifier_type() != IdentifierType::Device {
            return None;
        }
        (identifiers.iter()).position(|other| other.list_equivalents().contains(self))
    }
}

/// Rejects a `canonical` device ID that is none of the forms under which its device is saved.
pub(crate) fn check_accepted_form(canonical: &str) -> Result<(), InvalidIdentifier> {
    let forms = list_accepted_forms(canonical);
    if forms.is_empty() || forms.iter().any(|form| form == canonical) {
        Ok(())
    } else if (forms.iter()).any(|form| form.eq_ignore_ascii_case(canonical)) {
        Err(InvalidIdentifier::DeviceLetterCase)
    } else {
        Err(InvalidIdentifier::DeviceSeparators)
    }
}

/// Returns every form of the device `canonical` that new input may have, or none if it is exact.
fn list_accepted_forms(canonical: &str) -> Vec<String> {
    let is_separator = |c: char| !c.is_alphanumeric();
    let has_separator = canonical.contains(is_separator);
    if (!has_separator && canonical.len() != UDID_DIGITS) || parse_uuid(canonical).is_some() {
        return Vec::new();
    }
    if let Some(imei) = parse_grouped_imei(canonical) {
        return vec![imei];
    }
    let groups = || (canonical.split(is_separator)).filter(|group| !group.is_empty());
    if !groups().all(|group| group.bytes().all(|byte| byte.is_ascii_hexdigit())) {
        return Vec::new();
    }
    let digits = groups().collect::<String>().to_ascii_lowercase();
    let lengths = Vec::from_iter(groups().map(str::len));
    let has_usual_separators =
        (canonical.chars()).all(|c| !is_separator(c) || HEXADECIMAL_SEPARATORS.contains(&c));
    // An MD5 fingerprint is written like this, and a UUID is not.
    let is_fingerprint = canonical.split(':').all(|group| group.len() == 2);
    match lengths[..] {
        [UDID_DIGITS] | [UDID_CHIP_DIGITS, 16] if has_chip_id(&digits) => {
            let (chip_id, serial_number) = digits.split_at(UDID_CHIP_DIGITS);
            let hyphenated = [chip_id, "-", serial_number].concat();
            vec![hyphenated.to_ascii_uppercase(), hyphenated, digits]
        }
        [2, 2, 2, 2, 2, 2] => vec![digits],
        [4, 4, 4] | [6, 6] if has_usual_separators => vec![digits],
        _ if digits.len() == UUID_DIGITS && lengths.len() >= MIN_UUID_GROUPS && !is_fingerprint => {
            Vec::from_iter(Uuid::try_parse(&digits).map(|uuid| uuid.to_string()))
        }
        // A single letter is a prefix, as in `d-20240105`.
        [(2..), _, ..]
            if has_usual_separators
                && digits.len() >= MIN_HEXADECIMAL_DIGITS
                && !is_digits(&digits) =>
        {
            vec![
                canonical.to_ascii_uppercase(),
                canonical.to_ascii_lowercase(),
            ]
        }
        _ => Vec::new(),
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
