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
        IdentifierType::Ip | IdentifierType::UsAccount | IdentifierType::Card => false,
    };
    if is_placeholder {
        return Err(InvalidIdentifier::Placeholder);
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
