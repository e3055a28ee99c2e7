//! Text cleanup that applies to every identifier type.

use std::borrow::Cow;

use encoding_rs::{MACINTOSH, WINDOWS_1250, WINDOWS_1252};
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{Dash, DefaultIgnorableCodePoint, GeneralCategory},
};

/// Distance from the full-width forms U+FF01..=U+FF5E to ASCII.
const FULL_WIDTH_OFFSET: u32 = 0xFEE0;

/// Has no early exit, so that the loop is vectorized.
fn is_printable_ascii(value: &str) -> bool {
    (value.bytes()).fold(true, |result, byte| result & matches!(byte, b' '..=b'~'))
}

/// Returns whether `value` has a control character or U+FFFD.
pub(crate) fn is_corrupt(value: &str) -> bool {
    !is_printable_ascii(value)
        && value.contains(|c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER)
}

/// Returns whether `value` is UTF-8 that was decoded with a legacy code page, such as `bÃ¼cher`.
pub(crate) fn is_misdecoded_utf8(value: &str) -> bool {
    if value.is_ascii() {
        return false;
    }
    // Trimming a misdecoded no-break space leaves its first half.
    let has_half_space = (value.trim_end().strip_suffix('Â')).is_some_and(str::is_ascii);
    // Each misdecoded character becomes at least two.
    let has_sequence = (value.split(|c: char| c.is_ascii())).any(|run| run.len() > 3);
    has_half_space
        || has_sequence
            && [WINDOWS_1252, WINDOWS_1250, MACINTOSH]
                .iter()
                .any(|encoding| {
                    let (bytes, _, has_unmappable) = encoding.encode(value);
                    !has_unmappable && str::from_utf8(&bytes).is_ok_and(is_plausible_text)
                })
}

/// Correct text can be valid UTF-8 by chance: `É’` in Windows-1252 is U+0252, and `’é` in Mac Roman
/// is U+054E. Such pairs decode to phonetic letters and rare scripts.
fn is_plausible_text(text: &str) -> bool {
    !text.contains(
        |c| matches!(c, '\u{220}'..='\u{2ff}' | '\u{480}'..='\u{5cf}' | '\u{700}'..='\u{7ff}'),
    )
}

/// Returns whether `value` has the `_xHHHH_` with which a workbook escapes a character that XML
/// cannot hold. Base64url has that form by chance, so letters outside Latin-1 do not count.
pub(crate) fn has_workbook_escape(value: &str) -> bool {
    value.match_indices('_').any(|(index, _)| {
        let code = (value.get(index + 1..index + 7))
            .and_then(|escape| escape.strip_prefix(['x', 'X'])?.strip_suffix('_'))
            .and_then(|digits| u32::from_str_radix(digits, 16).ok());
        (code.and_then(char::from_u32))
            .is_some_and(|c| c <= '\u{ff}' || matches!(fold_character(c), None | Some(' ')))
    })
}

/// Removes invisible characters, and maps Unicode spaces, dashes, quotation marks, decimal digits
/// and full-width forms to ASCII.
///
/// NFKC is too broad here: it would turn a footnote's superscript into an account number's digit.
pub(crate) fn fold_characters(value: &str) -> Cow<'_, str> {
    if is_printable_ascii(value) {
        return Cow::Borrowed(value);
    }
    let mut folded = String::with_capacity(value.len());
    folded.extend(value.chars().filter_map(fold_character));
    Cow::Owned(folded)
}

fn fold_character(character: char) -> Option<char> {
    match character {
        _ if character.is_whitespace() => Some(' '),
        _ if character.is_ascii() => Some(character),
        '\u{FF01}'..='\u{FF5E}' => char::from_u32(u32::from(character) - FULL_WIDTH_OFFSET),
        '\u{2018}' | '\u{2019}' => Some('\''),
        '\u{201C}' | '\u{201D}' => Some('"'),
        _ if CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character) => None,
        _ if CodePointSetData::new::<Dash>().contains(character) => Some('-'),
        _ => Some(fold_decimal_digit(character).unwrap_or(character)),
    }
}

/// Unicode encodes decimal digits in contiguous runs from 0 to 9, so a digit's value is the number
/// of digits directly before it, modulo 10.
fn fold_decimal_digit(character: char) -> Option<char> {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let run_length = (0..=u32::from(character))
        .rev()
        .take_while(|&code_point| categories.get32(code_point) == GeneralCategory::DecimalNumber)
        .count() as u32;
    char::from_digit(run_length.checked_sub(1)? % 10, 10)
}

/// Removes padding and enclosing quotes, including the spreadsheet text formula `="..."`.
pub(crate) fn strip_quotes(mut value: &str) -> &str {
    loop {
        value = value.trim_matches(' ');
        let inner = [("=\"", '"'), ("\"", '"'), ("'", '\'')]
            .into_iter()
            .find_map(|(opening, closing)| value.strip_prefix(opening)?.strip_suffix(closing));
        match inner {
            Some(inner) if !inner.contains('"') => value = inner,
            _ => return value,
        }
    }
}

/// Removes the leading apostrophe that makes a spreadsheet keep a number as text.
pub(crate) fn strip_text_marker(value: &str) -> &str {
    value.strip_prefix('\'').unwrap_or(value)
}

/// Returns `value` without `prefix`, comparing ASCII letters in either case.
pub(crate) fn strip_prefix_ignoring_case<'a>(value: &'a str, prefix: &str) -> Option<&'a str> {
    let (head, tail) = value.split_at_checked(prefix.len())?;
    head.eq_ignore_ascii_case(prefix).then_some(tail)
}

/// Returns whether `value` is one or more ASCII digits.
pub(crate) fn is_digits(value: &str) -> bool {
    !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `value` is an integer that was printed as a float: `4.11111E+15`, `4,1E15`,
/// `4E+15` or `2079460123.0`. `4E15` is also hexadecimal, so it does not count.
pub fn is_floating_point_number(value: &str) -> bool {
    let value = value.trim_start_matches(['+', '-', '\'']);
    if !value.starts_with(|c: char| c.is_ascii_digit()) {
        return false;
    }
    let Some((mantissa, exponent)) = value.split_once(['e', 'E']) else {
        return matches!(value.split_once(['.', ',']), Some((integer, "0" | "00")) if is_digits(integer));
    };
    match mantissa.split_once(['.', ',']) {
        Some((integer, fraction)) => {
            is_digits(integer) && is_digits(fraction) && is_digits(exponent.trim_start_matches('+'))
        }
        None => is_digits(mantissa) && exponent.strip_prefix('+').is_some_and(is_digits),
    }
}
