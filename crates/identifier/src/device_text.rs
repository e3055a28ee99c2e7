//! Rejects text that contains a device ID, or replaces one, but is not that ID.
//!
//! Any text may be a fingerprint, including a user agent or a composite key such as `tenant/UUID`.
//! So each rule needs either a known marker or a part in a standard format.

use std::sync::LazyLock;

use icu_normalizer::ComposingNormalizerBorrowed;
use percent_encoding::percent_decode_str;
use regex::Regex;

use crate::{
    InvalidIdentifier,
    account::has_luhn_checksum,
    aliases::resolve_imei,
    device::{IMEI_DIGITS, MAC_DIGITS, normalize_device, parse_uuid},
    is_device_description,
    text::is_digits,
};

/// The length of an `ANDROID_ID`, the shortest common hexadecimal ID without separators.
const MIN_HASH_DIGITS: usize = 16;
const MIN_OPAQUE_BYTES: usize = 4;
/// Shorter numbers and words are also dimensions, versions and model names.
const MIN_SERIAL_BYTES: usize = 8;
const LIST_SEPARATORS: [char; 6] = [',', ';', '|', '/', '+', '&'];
const BRACKETS_AND_QUOTES: [char; 8] = ['(', ')', '[', ']', '{', '}', '"', '\''];

/// What runtimes, SQL clients, spreadsheets and templates print instead of a value.
const STAND_IN_PATTERN: &str = r"(?x)^(?:
    # .NET, Java and Kotlin type names, and the default `toString`.
      (?:System|Microsoft|Newtonsoft)(?:\.[A-Z_][A-Za-z_]*(?:16|32|64)?)+ (?:`[0-9]+)? (?:[\[+].*)?
    | (?:javax?|kotlin|scala|oracle)\.[a-z.]+[A-Z][A-Za-z$]* (?:@[0-9a-f]+)?
    | (?:\[+[BCIJ] | \[+L[A-Za-z0-9.$]+; | (?:[a-z][a-z0-9]*\.){2,}[A-Z][A-Za-z0-9$]*) @[0-9a-f]{1,8}
    # JavaScript, Python, Ruby, Perl, PHP and Go.
    | \[object\ [A-Za-z]+\] (?:,\[object\ [A-Za-z]+\])*
    | <[A-Za-z_].*\ at\ 0x[0-9a-fA-F]+> | <class\ .*> | \#<[A-Z].*>
    | (?:[A-Za-z:]+=)?(?:HASH|ARRAY|SCALAR)\(0x[0-9a-f]+\) | Resource\ id\ \#[0-9]+ | %![a-z]\(.*\)
    # A large object, with or without its size.
    | [(\[<]+ (?i-u:[a-z]*[bc]lob | (?:var)?binary | byte | memo) (?:[^)\]>]{0,24}) [)\]>]+
    # Spreadsheet errors in any language.
    | \#[¡¿]?\p{Lu}[\p{Lu}_/.\ ]*0?[!?] | (?:Err|Fehler):[0-9]{3}
    # Template variables.
    | \$\{[A-Za-z_.]+\} | \{\{\ *[A-Za-z_.]+\ *\}\} | \{[A-Za-z_.]+\} | %[A-Za-z_]+%
)$";

/// How databases and drivers print bytes. `0x` and 40 digits with lower-case letters is left out:
/// that is how a wallet address is written.
const BINARY_PATTERN: &str = r"(?x)^(?:
      0[xX] (?:[[:xdigit:]]{12} | [[:xdigit:]]{16} | [[:xdigit:]]{32} | [0-9A-F]{40} | [[:xdigit:]]{64})
    | \\{1,2}x [[:xdigit:]]{12,}
    | (?:[xX] | (?i-u:hextoraw|unhex)\() '[[:xdigit:]]{12,}' \)?
    | (?:bytearray\()? b['\x22].*\\x[[:xdigit:]]{2}.*
    | (?:BinData|Binary\.createFromBase64)\(.*\)
)$";

const MASK_PATTERN: &str = r"(?x)
    \*{4} | [•●]{3} | ^[[:xdigit:]:\ -]*(?:\*{2,}|X{4,}|x{4,}|(?:XX:|xx:){2})[[:xdigit:]Xx*:\ -]*$";

/// A single word, then a remark in parentheses.
const REMARK_PATTERN: &str = r"^[^ /]*[0-9][^ /]* \([\p{L} ]+\)$";

static PATTERNS: LazyLock<[(Regex, InvalidIdentifier); 4]> = LazyLock::new(|| {
    [
        (STAND_IN_PATTERN, InvalidIdentifier::StandIn),
        (BINARY_PATTERN, InvalidIdentifier::BinaryLiteral),
        (MASK_PATTERN, InvalidIdentifier::Masked),
        (REMARK_PATTERN, InvalidIdentifier::SeveralValues),
    ]
    .map(compile_rule)
});

/// The name of a standard ID, then its digits. Any other prefix may be part of a composite key, as
/// may the platform `mac` before anything but a MAC address.
const LABEL_PATTERN: &str = r"(?xi-u)^(?:
      mac (?:[_\ -]?addr(?:ess)?)? \ ?[:=]\ ? (?:[[:xdigit:]]{2}[:.\ -]?){6}
    | (?:[ug]uid | udid | idf[av] | [ag]aid | imei[12] | (?:android|device)[_\ -]?id)
      \ ?[:=]\ ? [[:xdigit:]:-]{14,}
)$";

/// How Python, SQL, Java, Swift, Scala and Rust print a string, or a container of one.
const WRAPPER_PATTERN: &str = r"(?x)^(?:
      [buN] (?:'.+' | \x22.+\x22)
    | (?:Optional|Some|bytearray) \(.+\) | Optional \[.+\]
    | [\[(] ['\x22] [^'\x22]+ ['\x22] ,? [\])]
)$";

/// The wrappers that release 0.5.0 accepts. Several fields in brackets may be a composite fingerprint.
const CONTAINER_PATTERN: &str = r"(?x)^(?:
    # Any constructor: `ObjectId(...)`, `uuid.UUID('...')`, `ARRAY['...']`. `Kiosk(17)` is a name.
      (?:new\ )? [A-Za-z_][A-Za-z_.:$]* (?: \(.{4,}\) | \[.{4,}\] | \{.{4,}\} )
    # An array, tuple, set or object of one element.
    | [\[({<]+ [^\[\](){}<>,]* [0-9_-] [^\[\](){}<>,]* ,? [\])}>]+ | \{ [^,]+ \}
    # An XML element, a typed SQL literal, and Markdown's code span.
    | <[A-Za-z][^<>]*> [^<>]+ </[^<>]+> | .+'::[a-z]+ | `.+`
)$";

/// Remains of serialized data around one ID: its key, an escape, a quotation mark or one bracket.
const REMAINS_PATTERN: &str = r"(?x)
      ^(?i-u:(?:device[_\ -]?)?id)(?:=|:\ )[^\ ,;&|]+$ | ^(?:Some|Just)\ [^\ ]+$
    | ^[«„「【] | [»」】]$ | &quot; | ^%(?:22|[57]B) | ^<!\[CDATA\[
    | ^[\[{\x22][A-Za-z0-9_-]+$ | ^[A-Za-z0-9_-]+[\]}\x22]$ | ^\{[^,]+,NULL\}$";

/// An ellipsis at the end of any ID, or anywhere in a hexadecimal one.
const ELLIPSIS_PATTERN: &str = r"(?x)
    (?:\.{3}|…)$ | ^[[:xdigit:]:\ -]* (?:\.{3}|…) [[:xdigit:]:\ -]*$";

/// The rules that release 0.4.0 does not have.
static ALTERATION_PATTERNS: LazyLock<[(Regex, InvalidIdentifier); 3]> = LazyLock::new(|| {
    [
        (LABEL_PATTERN, InvalidIdentifier::SeveralValues),
        (WRAPPER_PATTERN, InvalidIdentifier::SeveralValues),
        (ELLIPSIS_PATTERN, InvalidIdentifier::Masked),
    ]
    .map(compile_rule)
});

static CONTAINER_RULES: LazyLock<[(Regex, InvalidIdentifier); 2]> = LazyLock::new(|| {
    [CONTAINER_PATTERN, REMAINS_PATTERN]
        .map(|pattern| compile_rule((pattern, InvalidIdentifier::SeveralValues)))
});

fn compile_rule((pattern, cause): (&str, InvalidIdentifier)) -> (Regex, InvalidIdentifier) {
    (Regex::new(pattern).expect("the pattern is valid"), cause)
}

pub(crate) fn compile_patterns() {
    LazyLock::force(&PATTERNS);
    LazyLock::force(&ALTERATION_PATTERNS);
    LazyLock::force(&CONTAINER_RULES);
}

fn check_patterns(
    rules: &[(Regex, InvalidIdentifier)],
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    let matched_rule = rules
        .iter()
        .find(|(pattern, _)| pattern.is_match(canonical));
    matched_rule.map_or(Ok(()), |(_, cause)| Err(*cause))
}

/// Rejects a `canonical` ID that has a label, a programming language's wrapper or an ellipsis.
pub(crate) fn check_unaltered_id(canonical: &str) -> Result<(), InvalidIdentifier> {
    check_special_characters(&*ALTERATION_PATTERNS, canonical)
}

/// Rejects a `canonical` ID in a constructor, a container or markup.
pub(crate) fn check_not_wrapped(canonical: &str) -> Result<(), InvalidIdentifier> {
    check_special_characters(&CONTAINER_RULES[..1], canonical)
}

/// Rejects a `canonical` ID with remains of serialized data.
pub(crate) fn check_no_remains(canonical: &str) -> Result<(), InvalidIdentifier> {
    check_special_characters(&CONTAINER_RULES[1..], canonical)
}

/// Like [`check_patterns`], for `rules` that match no ID of only letters, digits and hyphens.
fn check_special_characters(
    rules: &[(Regex, InvalidIdentifier)],
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    if (canonical.bytes()).all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') {
        return Ok(());
    }
    check_patterns(rules, canonical)
}

/// Checks `canonical`, the preferred form of the unfolded text `spelling`.
pub(crate) fn check_single_id(spelling: &str, canonical: &str) -> Result<(), InvalidIdentifier> {
    // Nearly every ID takes this path. A longer one may be two IMEIs joined by a hyphen.
    let is_hexadecimal = (canonical.bytes()).all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
    if is_hexadecimal && !has_imei_and_other_digits(canonical) {
        return Ok(());
    }
    check_patterns(&*PATTERNS, canonical)?;
    if !ComposingNormalizerBorrowed::new_nfc().is_normalized(canonical) {
        return Err(InvalidIdentifier::DecomposedText);
    }
    if is_escaped_id(canonical) {
        return Err(InvalidIdentifier::EscapeSequence);
    }
    let lines = spelling.split(['\r', '\n']);
    let has_several_lines = (lines.filter(|line| line.contains(char::is_alphanumeric))).count() > 1;
    if has_several_lines
        || has_imei_and_other_digits(canonical)
        || is_list(canonical)
        || is_opaque_list(canonical)
        || has_id_and_other_text(canonical)
    {
        return Err(InvalidIdentifier::SeveralValues);
    }
    Ok(())
}

/// Rejects a list of serial numbers that differ in prefix and length, such as `R58M123ABCD ZY22F4`.
/// A model's name is shorter, or has punctuation or lower-case letters.
pub(crate) fn check_single_serial_number(canonical: &str) -> Result<(), InvalidIdentifier> {
    const MIN_BYTES: usize = 6;
    let is_serial_number = |part: &str| {
        part.len() >= MIN_BYTES
            && part.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && part.contains(char::is_alphabetic)
            && part.contains(char::is_numeric)
            && !(part.contains(char::is_lowercase) && part.contains(char::is_uppercase))
    };
    match is_list_of(canonical, is_serial_number) {
        true => Err(InvalidIdentifier::SeveralValues),
        false => Ok(()),
    }
}

/// Returns whether `text` has the form of a list of IDs, such as `R58M123ABCD ZY-2F4`. A serial number and a
/// known model are one device.
///
/// Such a device is valid, since a composite key has the same form.
pub fn is_device_list(text: &str) -> bool {
    const MIN_UNSEPARATED_BYTES: usize = 6;
    is_list_of(text, |part| {
        let has_letters = part.contains(char::is_alphabetic);
        let min_bytes = match (part.contains(['-', '_']), has_letters) {
            (true, true) => MIN_OPAQUE_BYTES,
            (true, false) => return false,
            (false, true)
                if !(part.contains(char::is_lowercase) && part.contains(char::is_uppercase)) =>
            {
                MIN_UNSEPARATED_BYTES
            }
            (false, _) => MIN_SERIAL_BYTES,
        };
        part.len() >= min_bytes
            && (part.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
            && part.contains(char::is_numeric)
            && !is_device_description(part)
    })
}

fn is_list_of(text: &str, is_id: impl Fn(&str) -> bool) -> bool {
    let mut parts =
        (text.split([' ', ',', ';'])).filter(|part| !part.trim_matches(LIST_SEPARATORS).is_empty());
    parts.clone().count() > 1 && parts.all(is_id)
}

/// Returns whether `text` is a UUID with hyphens, a MAC address with separators, or an IMEI.
fn is_standard_id(text: &str) -> bool {
    let is_mac = || {
        matches!(text.len(), 14 | 17)
            && normalize_device(text).is_ok_and(|device| device.value().len() == MAC_DIGITS)
    };
    (text.contains('-') && parse_uuid(text).is_some()) || resolve_imei(text).is_some() || is_mac()
}

fn is_hash(text: &str) -> bool {
    text.len() >= MIN_HASH_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn is_recognized_id(text: &str) -> bool {
    is_hash(text) || is_standard_id(text)
}

/// Detects a recognized ID that is percent-encoded, or followed by escaped white space.
fn is_escaped_id(value: &str) -> bool {
    if let Some(index) = value.find(['\\', '&', '^']) {
        let suffixes = ["\\r", "\\n", "\\t", "\\0", "\\u00", "&#", "&nbsp;", "^M"];
        let (id, suffix) = value.split_at(index);
        return suffixes.iter().any(|known| suffix.starts_with(known)) && is_recognized_id(id);
    }
    value.contains('%') && is_recognized_id(percent_decode_str(value).decode_utf8_lossy().trim())
}

/// Detects two IMEIs, or one and its software version, with any separator between them.
fn has_imei_and_other_digits(value: &str) -> bool {
    value
        .split_at_checked(IMEI_DIGITS)
        .is_some_and(|(imei, rest)| {
            is_digits(imei)
                && rest.starts_with(|c: char| !c.is_alphanumeric())
                && !rest.contains(char::is_alphabetic)
                && resolve_imei(imei).is_some()
                && has_luhn_checksum(imei)
        })
}

fn trim_list_part(part: &str) -> &str {
    part.trim_matches(|c| c == ' ' || BRACKETS_AND_QUOTES.contains(&c))
}

/// Detects recognized IDs with separators between them.
fn is_list(value: &str) -> bool {
    value.contains(LIST_SEPARATORS)
        && (value.split(LIST_SEPARATORS).map(trim_list_part)).all(is_recognized_id)
}

/// Detects IDs of an unknown format that resemble each other. The parts of a composite key do not.
fn is_opaque_list(value: &str) -> bool {
    let split_at = |separators: &[char]| {
        let is_conjunction = |part: &str| {
            part.eq_ignore_ascii_case("and") || part.trim_matches(LIST_SEPARATORS).is_empty()
        };
        let parts = value.split(separators).map(trim_list_part);
        let parts = Vec::from_iter(parts.filter(|part| !is_conjunction(part)));
        let is_id = |part: &&str| {
            part.len() >= MIN_OPAQUE_BYTES
                && part.contains(|c: char| c.is_ascii_digit())
                && !part.contains(' ')
        };
        (parts.len() > 1 && parts.iter().all(is_id)).then_some(parts)
    };
    let has_equal_lengths = |parts: &[&str]| parts.iter().all(|part| part.len() == parts[0].len());
    let has_min_length = |parts: &[&str], length| parts.iter().all(|part| part.len() >= length);
    let has_same_prefix = |parts: Vec<&str>| {
        get_id_prefix(parts[0])
            .is_some_and(|prefix| (parts.iter()).all(|part| get_id_prefix(part) == Some(prefix)))
    };
    if !value.contains(|c| c == ' ' || LIST_SEPARATORS.contains(&c)) {
        return false;
    }
    // Base64 has `/` and `+`, and composite keys have `|`, so only a prefix makes those separators.
    split_at(&[',', ';', '|', '/', '+', '&', ' ']).is_some_and(has_same_prefix)
        || split_at(&[',', ';', ' ']).is_some_and(|parts| {
            has_min_length(&parts, MIN_HASH_DIGITS)
                || (has_min_length(&parts, MIN_SERIAL_BYTES)
                    && (has_equal_lengths(&parts) || parts.iter().copied().all(is_digits)))
        })
        || split_at(&[',', ';'])
            .is_some_and(|parts| has_equal_lengths(&parts) && !parts.iter().copied().any(is_digits))
}

/// Returns the `fp` of `fp_8Kq2` and of `fp-17`, and the `DEV` of `DEV17`.
fn get_id_prefix(id: &str) -> Option<&str> {
    let (prefix, rest) = id.split_at(id.find(|c: char| !c.is_ascii_alphabetic())?);
    (!prefix.is_empty() && (rest.starts_with(['-', '_']) || is_digits(rest))).then_some(prefix)
}

/// Detects a standard ID among other words or in brackets, and a hash before other words.
fn has_id_and_other_text(value: &str) -> bool {
    let is_separator = |c: char| matches!(c, ',' | ';') || BRACKETS_AND_QUOTES.contains(&c);
    if !value.contains(|c| c == ' ' || is_separator(c)) {
        return false;
    }
    let is_labeled_id = |word: &str| {
        is_standard_id(word)
            || (word.split_once([':', '='])).is_some_and(|(_, id)| is_standard_id(id))
    };
    let has_id = |part: &str| is_standard_id(part.trim()) || part.split(' ').any(is_labeled_id);
    let first_word = value.split(' ').next().unwrap_or_default();
    value.split(is_separator).any(has_id) || is_hash(first_word.trim_matches(is_separator))
}
