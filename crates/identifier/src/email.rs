//! Email addresses.

use std::borrow::Cow;

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::{
    CodePointMapData,
    props::{GeneralCategory, GeneralCategoryGroup},
};
use percent_encoding::percent_decode_str;

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    text::{fold_characters, is_digits, strip_prefix_ignoring_case},
};

/// RFC 5321, section 4.5.3.1.1.
const MAX_LOCAL_PART_BYTES: usize = 64;

pub(crate) fn normalize_email(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let address = decode_mailto(strip_display_name(value)?)?;
    let (local_part, domain) = (address.trim().split_once('@'))
        .filter(|(_, domain)| !domain.contains('@'))
        .ok_or(InvalidIdentifier::EmailFormat)?;
    let mut local_part = normalize_local_part(local_part)?;
    let mut domain = normalize_domain(domain)?;
    // Gmail delivers to one mailbox under both domains, wherever the dots are.
    if matches!(domain.as_str(), "gmail.com" | "googlemail.com") {
        local_part = normalize_local_part(&local_part.replace('.', ""))?;
        domain = "gmail.com".to_owned();
    }
    Ok(NormalizedIdentifier::new(
        IdentifierType::Email,
        &[&local_part, "@", &domain].concat(),
    ))
}

/// Rejects an address that is valid syntax, but was masked, encoded or case-converted on its way.
pub(crate) fn check_unaltered(spelling: &str, canonical: &str) -> Result<(), InvalidIdentifier> {
    let (local_part, _) = canonical.split_once('@').unwrap_or_default();
    // The Punycode spelling of a domain with a Turkish i is deliberate, as in a homograph attack.
    let (_, written_domain) = spelling.rsplit_once('@').unwrap_or_default();
    if has_turkish_case_mapping(local_part) || has_turkish_case_mapping(written_domain) {
        return Err(InvalidIdentifier::EmailTurkishCase);
    }
    if is_percent_encoded(local_part) {
        return Err(InvalidIdentifier::EscapeSequence);
    }
    if is_masked(local_part) {
        return Err(InvalidIdentifier::Masked);
    }
    Ok(())
}

/// Rejects an address that has absorbed a quotation mark, a symbol or a footnote mark beside it.
pub(crate) fn check_no_adjacent_text(
    spelling: &str,
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    let (local_part, domain) = canonical.split_once('@').unwrap_or_default();
    // The text marker of `'+1202...@` has become the mailbox, and the rest its tag.
    if local_part == "'" {
        return Err(InvalidIdentifier::EmailTextMarker);
    }
    let word = (GeneralCategoryGroup::Letter).union(GeneralCategoryGroup::Mark);
    let is_symbol = |c: char| {
        !c.is_ascii() && !word.contains(CodePointMapData::<GeneralCategory>::new().get(c))
    };
    // The conversion to ASCII turns some symbols into letters, so this reads the written domain.
    let (_, written_domain) = spelling.rsplit_once('@').unwrap_or_default();
    let written_domain = written_domain.split('?').next().unwrap_or_default();
    let written_top_level = written_domain
        .trim_end_matches(['.', '。', '｡'])
        .rsplit(['.', '。', '｡'])
        .next();
    let top_level = domain.rsplit('.').next().unwrap_or_default();
    // `vermögensberater` and `vermögensberatung` are the only such top-level domains.
    let has_foreign_suffix = |label: &str| {
        !label.is_ascii()
            && label.contains(|c: char| c.is_ascii_alphabetic())
            && !top_level.starts_with("xn--vermgensberat")
    };
    if local_part.starts_with(is_symbol)
        || written_top_level
            .is_some_and(|label| label.contains(is_symbol) || has_foreign_suffix(label))
        || !(top_level.starts_with("xn--")
            || top_level.bytes().all(|byte| byte.is_ascii_alphabetic()))
    {
        return Err(InvalidIdentifier::EmailAdjacentText);
    }
    Ok(())
}

/// A Turkish locale maps `i` to U+0130, whose lower case elsewhere is `i` and U+0307, and `I` to
/// U+0131. Beside other non-ASCII letters, U+0131 is taken to be part of a Turkish word.
fn has_turkish_case_mapping(text: &str) -> bool {
    !text.is_ascii()
        && (text.contains('\u{130}')
            || text.contains("i\u{307}")
            || text.chars().all(|c| c.is_ascii() || c == '\u{131}'))
}

/// `%` is also an ordinary character, but no encoder escapes an ASCII letter or digit.
fn is_percent_encoded(local_part: &str) -> bool {
    let is_escaped_punctuation = |(index, _)| {
        let digits = local_part.get(index + 1..index + 3).unwrap_or_default();
        digits.bytes().all(|byte| byte.is_ascii_hexdigit())
            && u8::from_str_radix(digits, 16)
                .is_ok_and(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric())
    };
    let count_non_ascii = |text: &str| text.bytes().filter(|byte| !byte.is_ascii()).count();
    local_part.contains('%')
        && (local_part.match_indices('%').any(is_escaped_punctuation)
            || (percent_decode_str(local_part).decode_utf8())
                .is_ok_and(|decoded| count_non_ascii(&decoded) > count_non_ascii(local_part)))
}

/// Real addresses have runs of `x` too, so that mask counts only if it leaves two letters at most.
fn is_masked(local_part: &str) -> bool {
    let is_x_mask = local_part.contains("xxxx") && {
        let inner = local_part.get(1..local_part.len() - 1);
        inner.is_some_and(|inner| inner.bytes().all(|byte| byte == b'x'))
    };
    is_x_mask
        || matches!(local_part, "xxx" | "%" | "?" | "redacted")
        || local_part.contains(['*', '•', '●', '∗', '█', '…'])
        || local_part.contains("##")
        || local_part.contains("??")
}

/// Returns the address of `Name <address>` or `<address>`.
fn strip_display_name(value: &str) -> Result<&str, InvalidIdentifier> {
    let Some((name, bracketed)) = value.split_once('<') else {
        return Ok(value);
    };
    let address = bracketed
        .strip_suffix('>')
        .ok_or(InvalidIdentifier::EmailFormat)?
        .trim();
    // A name that is another address leaves it open which of the two is meant.
    let name = name.trim_matches([' ', '"', '\'']);
    let repeated = strip_prefix_ignoring_case(address, "mailto:").unwrap_or(address);
    if name.contains('@') && !name.eq_ignore_ascii_case(repeated) {
        return Err(InvalidIdentifier::EmailFormat);
    }
    Ok(address)
}

fn decode_mailto(value: &str) -> Result<Cow<'_, str>, InvalidIdentifier> {
    let Some(uri) = strip_prefix_ignoring_case(value, "mailto:") else {
        return Ok(Cow::Borrowed(value));
    };
    let encoded = uri.split_once('?').map_or(uri, |(address, _)| address);
    let decoded = percent_decode_str(encoded)
        .decode_utf8()
        .map_err(|_| InvalidIdentifier::EmailFormat)?;
    Ok(Cow::Owned(fold_characters(&decoded).into_owned()))
}

fn normalize_local_part(local_part: &str) -> Result<String, InvalidIdentifier> {
    let unquoted = (local_part.strip_prefix('"'))
        .and_then(|rest| rest.strip_suffix('"'))
        .unwrap_or(local_part);
    // Upper-case sigma has two lower-case forms, so the final form is mapped to the other.
    let lower_case = unquoted.to_lowercase().replace('ς', "σ");
    let composed = ComposingNormalizerBorrowed::new_nfc().normalize(&lower_case);
    let mailbox = match composed.split_once('+') {
        Some((mailbox, _tag)) if !mailbox.is_empty() => mailbox,
        _ => &composed,
    };
    // A prefix of a `dot-atom` is one too, unless it ends with a dot.
    if !is_dot_atom(&composed) || mailbox.ends_with('.') || mailbox.len() > MAX_LOCAL_PART_BYTES {
        return Err(InvalidIdentifier::EmailLocalPart);
    }
    Ok(mailbox.to_owned())
}

/// The `dot-atom` of RFC 5322, with the non-ASCII characters that RFC 6532 adds.
fn is_dot_atom(text: &str) -> bool {
    let is_atom_character = |character: char| match character {
        char::REPLACEMENT_CHARACTER => false,
        _ if character.is_ascii() => {
            character.is_ascii_alphanumeric() || "!#$%&'*+-/=?^_`{|}~".contains(character)
        }
        _ => !character.is_control(),
    };
    text.split('.')
        .all(|atom| !atom.is_empty() && atom.chars().all(is_atom_character))
}

fn normalize_domain(domain: &str) -> Result<String, InvalidIdentifier> {
    let domain = domain.strip_suffix('.').unwrap_or(domain);
    let ascii = idna::uts46::Uts46::new()
        .to_ascii(
            domain.as_bytes(),
            idna::AsciiDenyList::STD3,
            idna::uts46::Hyphens::CheckFirstLast,
            idna::uts46::DnsLength::Verify,
        )
        .map_err(|_| InvalidIdentifier::EmailDomain)?;
    match ascii.rsplit_once('.') {
        Some((_, top_level)) if !is_digits(top_level) => Ok(ascii.into_owned()),
        _ => Err(InvalidIdentifier::EmailDomain),
    }
}
