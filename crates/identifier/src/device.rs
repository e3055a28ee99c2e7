//! Device IDs: UUIDs, MAC addresses, IMEIs, hexadecimal IDs and opaque fingerprints.

use std::borrow::Cow;

use uuid::Uuid;

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    account::has_luhn_checksum,
    text::{is_digits, strip_prefix_ignoring_case},
};

const MAX_DEVICE_BYTES: usize = 512;
pub(crate) const MAC_DIGITS: usize = 12;
pub(crate) const IMEI_DIGITS: usize = 15;

/// The placeholders that every version rejects. Add others to the `placeholders` module.
const PLACEHOLDERS: [&str; 18] = [
    "null",
    "(null)",
    "nil",
    "none",
    "nan",
    "na",
    "n/a",
    "\\n",
    "unknown",
    "undefined",
    "[object object]",
    "#n/a",
    "#value!",
    "#ref!",
    "#name?",
    "#num!",
    // The MAC address that iOS and Android return to every app.
    "020000000000",
    // The ANDROID_ID that many Android 2.2 devices share.
    "9774d56d682e549c",
];

pub(crate) fn normalize_device(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    if value.len() > MAX_DEVICE_BYTES {
        return Err(InvalidIdentifier::TooLong {
            max_bytes: MAX_DEVICE_BYTES,
        });
    }
    // Any other format may be case-sensitive, as Base64 is, so it is kept as written.
    let mut buffer = Uuid::encode_buffer();
    let canonical = match parse_uuid(value) {
        Some(uuid) => Cow::Borrowed(&*uuid.hyphenated().encode_lower(&mut buffer)),
        None => normalize_hexadecimal(value).map_or(Cow::Borrowed(value), Cow::Owned),
    };
    if is_placeholder(&canonical) {
        return Err(InvalidIdentifier::Placeholder);
    }
    Ok(NormalizedIdentifier::new(
        IdentifierType::Device,
        &canonical,
    ))
}

pub(crate) fn parse_uuid(value: &str) -> Option<Uuid> {
    let value = strip_prefix_ignoring_case(value, "urn:uuid:")
        .or_else(|| value.strip_prefix('{')?.strip_suffix('}'))
        .unwrap_or(value);
    Uuid::try_parse(value).ok()
}

/// Lower-cases a hexadecimal ID, and removes the separators of a MAC address or an IMEI.
fn normalize_hexadecimal(value: &str) -> Option<String> {
    const SEPARATORS: [char; 5] = [':', '-', '.', ' ', '/'];
    if !value
        .chars()
        .all(|c| c.is_ascii_hexdigit() || SEPARATORS.contains(&c))
    {
        return None;
    }
    let compact = value.replace(SEPARATORS, "").to_ascii_lowercase();
    let has_groups_of = |separators: &[char], length: usize| {
        value.split(separators).all(|group| group.len() == length)
    };
    let is_mac = compact.len() == MAC_DIGITS
        && (has_groups_of(&[':', '-', ' '], 2) || has_groups_of(&['.'], 4));
    let is_imei =
        compact.len() == IMEI_DIGITS && is_digits(&compact) && has_luhn_checksum(&compact);
    (compact.len() == value.len() || is_mac || is_imei).then_some(compact)
}

fn is_placeholder(canonical: &str) -> bool {
    let consists_of = |digit: char| {
        (canonical.chars()).all(|character| character == digit || character.is_ascii_punctuation())
    };
    consists_of('0')
        || (canonical.len() >= MAC_DIGITS && consists_of('f'))
        || (PLACEHOLDERS.iter()).any(|placeholder| placeholder.eq_ignore_ascii_case(canonical))
}
