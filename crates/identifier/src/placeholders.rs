//! Well-formed values that unrelated parties share. One report of any would flag them all.

use crate::{IdentifierType, InvalidIdentifier, NormalizedIdentifier};

/// Enough for the hexadecimal digits of a UUID.
const MAX_WORD_BYTES: usize = 32;

/// Rejects `identifier`, which is in its preferred form, if it is a placeholder.
pub(crate) fn check_not_shared(identifier: &NormalizedIdentifier) -> Result<(), InvalidIdentifier> {
    let value = identifier.value();
    let is_placeholder = match identifier.identifier_type() {
        IdentifierType::UkAccount => {
            value.starts_with("000000")
                || value.ends_with("00000000")
                || value.ends_with("99999999")
        }
        // The country code and the check digits take 4 characters.
        IdentifierType::Iban => value.bytes().skip(4).all(|byte| byte == b'0'),
        IdentifierType::Phone => value.ends_with("9999999999"),
        IdentifierType::Email => is_placeholder_email(value),
        // These keep their spelling only because parsing rejects their preferred form.
        IdentifierType::Device if value.starts_with('\'') || value == "2:0:0:0:0:0" => true,
        IdentifierType::Device => match_word(value, |word| {
            is_missing_value_word(word) || is_default_device_word(word)
        }),
        // 192.0.0.0/24 is the inner address of every 464XLAT and DS-Lite client. A 6to4 network is
        // left only if its IPv4 address is not global.
        IdentifierType::Ip if value.starts_with("192.0.0.") || value.starts_with("2002:") => {
            return Err(InvalidIdentifier::IpNotGlobal);
        }
        _ => false,
    };
    if is_placeholder {
        return Err(InvalidIdentifier::Placeholder);
    }
    Ok(())
}

/// The first 128 bits of the MD5, SHA-1 and SHA-2 digests that hashing a missing ID gives.
const MISSING_ID_DIGESTS: [&str; 15] = [
    // Of the empty string.
    "d41d8cd98f00b204e9800998ecf8427e",
    "da39a3ee5e6b4b0d3255bfef95601890",
    "e3b0c44298fc1c149afbf4c8996fb924",
    "d14a028c2a3a2bc9476102bb288234c4",
    "38b060a751ac96384cd9327eb1b1e36a",
    "cf83e1357eefb8bdf1542850d66d8007",
    // Of `null`.
    "37a6259cc0c1dae299a7866489dff0bd",
    "2be88ca4242c76e8253ac62474851065",
    "74234e98afe7498fb5daf1f36ac2d78a",
    // Of `undefined`.
    "5e543256c480ac577d30f76f9120eb74",
    "d5d4cd07616a542891b7ec2d0257b3a2",
    "eb045d78d273107348b0300c01d29b75",
    // Of the nil UUID.
    "9f89c84a559f573636a47ff8daed0d33",
    "b602d594afd2b0b327e07a06f36ca6a7",
    "12b9377cbe7e5c94e8a70d9d23929523",
];

/// How MD5, SHA-1 and SHA-256 of the empty string start in Base64 and Base64url.
const EMPTY_BASE64_PREFIXES: [&str; 5] = [
    "1B2M2Y8AsgTpgAmY7PhCf",
    "2jmj7l5rSw0yVb/vlWAY",
    "2jmj7l5rSw0yVb_vlWAY",
    "47DEQpj8HBSa+/TImW+5",
    "47DEQpj8HBSa-_TImW-5",
];

/// Rejects the `canonical` form of a device ID that is a flag, a type's name or a digest of nothing.
pub(crate) fn check_not_marker(canonical: &str) -> Result<(), InvalidIdentifier> {
    let is_digest = |word: &[u8]| {
        MISSING_ID_DIGESTS
            .iter()
            .any(|digest| digest.as_bytes() == word)
    };
    let is_marker = match_word(canonical, |word| is_marker_word(word) || is_digest(word))
        || (canonical.as_bytes().get(..MAX_WORD_BYTES)).is_some_and(is_digest)
        || EMPTY_BASE64_PREFIXES
            .iter()
            .any(|prefix| canonical.starts_with(prefix));
    if is_marker {
        return Err(InvalidIdentifier::StandIn);
    }
    Ok(())
}

/// Rejects the `canonical` form of a device ID that marks a value as not yet known.
pub(crate) fn check_not_pending(canonical: &str) -> Result<(), InvalidIdentifier> {
    const MARKERS: [&[u8]; 5] = [
        b"pending",
        b"tba",
        b"tbc",
        b"tobeconfirmed",
        b"tobedetermined",
    ];
    if match_word(canonical, |word| MARKERS.contains(&word)) {
        return Err(InvalidIdentifier::StandIn);
    }
    Ok(())
}

/// Returns whether `text` is what a database, spreadsheet, programming language or person writes
/// for a missing value: `NULL`, `#N/A`, `<NA>`, `(blank)`, `--` and similar.
pub fn is_missing_value(text: &str) -> bool {
    // `####` and `***` hide a value, so not all punctuation counts.
    text.chars().all(|c| matches!(c, '-' | '–' | '—' | '.'))
        || matches!(text, "\\N" | "#NV" | "#N/D" | "#N/B" | "#Н/Д")
        || match_word(text, is_missing_value_word)
}

/// Applies `predicate` to `text` in lower case, without ASCII punctuation and spaces.
fn match_word(text: &str, predicate: impl FnOnce(&[u8]) -> bool) -> bool {
    let (mut word, mut length) = ([0; MAX_WORD_BYTES], 0);
    for byte in text.bytes() {
        if byte.is_ascii_alphanumeric() || !byte.is_ascii() {
            let Some(slot) = word.get_mut(length) else {
                return false;
            };
            *slot = byte.to_ascii_lowercase();
            length += 1;
        }
    }
    predicate(&word[..length])
}

#[rustfmt::skip]
fn is_missing_value_word(word: &[u8]) -> bool {
    matches!(
        word,
        b"null" | b"dbnull" | b"nil" | b"none" | b"na" | b"nan" | b"nat" | b"undefined"
            | b"unknown" | b"blank" | b"empty" | b"missing" | b"notavailable" | b"notapplicable"
            | b"notprovided" | b"notset" | b"notspecified" | b"unavailable" | b"unspecified"
    )
}

#[rustfmt::skip]
fn is_default_device_word(word: &[u8]) -> bool {
    word.iter().all(|&byte| byte == b'0') || matches!(
        word,
        // SMBIOS strings and UUIDs that a manufacturer did not replace.
        b"tobefilledbyoem" | b"oem" | b"default" | b"defaultstring" | b"systemserialnumber"
            | b"chassisserialnumber" | b"baseboardserialnumber" | b"serialnumber"
            | b"systemproductname" | b"notsettable" | b"notpresent" | b"invalid"
            | b"03000200040005000006000700080009" | b"00020003000400050006000700080009"
            | b"4c4c454400002010802080c04f202020"
            | b"fefefefefefefefefefefefefefefefe" | b"123456781234567890abcddeefaabbcc"
            // The default serial number of Android boards, and IMEIs of emulators and reset modems.
            | b"0123456789abcdef" | b"004999010640000" | b"358240051111110" | b"012345678912345"
            // The MD5 hash of the empty string.
            | b"d41d8cd98f00b204e9800998ecf8427e"
            // Spreadsheet errors and redactions.
            | b"div0" | b"spill" | b"calc" | b"error" | b"redacted"
    )
}

#[rustfmt::skip]
fn is_marker_word(word: &[u8]) -> bool {
    matches!(
        word,
        b"true" | b"false" | b"yes" | b"no" | b"wahr" | b"falsch" | b"vrai" | b"faux"
            | b"anonymous" | b"anon" | b"guest" | b"masked"
            | b"nodevice" | b"nodata" | b"novalue" | b"notfound" | b"unknowndevice" | b"unset"
            | b"tbd"
            // Type names, as PHP, Power Query and SQL clients print them.
            | b"array" | b"object" | b"record" | b"list" | b"table" | b"string" | b"binary"
            | b"blob" | b"clob" | b"optionalempty"
            // Spreadsheet errors without a final `!` or `?`.
            | b"nv" | b"nd" | b"nb" | b"gettingdata"
    )
}

fn is_placeholder_email(address: &str) -> bool {
    ["noemail@", "no-email@", "no.email@", "no_email@", "nomail@"]
        .iter()
        .any(|local_part| address.starts_with(local_part))
        || matches!(
            address,
            "none@none.com"
                | "na@na.com"
                | "no@email.com"
                | "null@null.com"
                | "unknown@unknown.com"
        )
}
