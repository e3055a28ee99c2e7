//! Telephone numbers, normalized to E.164.

use std::net::Ipv4Addr;

use rlibphonenumber::{
    NumberLengthType, PHONE_NUMBER_UTIL, ParseError, PhoneNumber, PhoneNumberFormat,
    PhoneNumberType, Region,
};

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    e164::{parse_plain_e164, split_calling_code},
    text::{is_digits, strip_prefix_ignoring_case, strip_quotes, strip_text_marker},
};

const UNEXPECTED_CHARACTER: InvalidIdentifier = InvalidIdentifier::UnexpectedCharacter {
    allowed: "a leading +, digits, separators and an extension",
};

/// The limit of ITU-T E.164, including the calling code. The metadata allows more in Germany.
const MAX_E164_DIGITS: usize = 15;

pub(crate) fn normalize_phone(
    value: &str,
    country: Option<&str>,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let dialed = extract_dialed_digits(value)?;
    let region = match parse_country(country) {
        region if dialed.starts_with('+') => region.unwrap_or_default(),
        region => Some(region?.ok_or(InvalidIdentifier::PhoneCountryMissing)?),
    };
    let number = remove_mexican_prefix(parse_number(&dialed, region)?)?;
    if !is_complete_number(&number) {
        return Err(InvalidIdentifier::PhoneLayout);
    }
    let canonical = number.format_as(PhoneNumberFormat::E164);
    // A number that still starts with a trunk prefix would change when normalized again.
    if canonical != dialed && parse_number(&canonical, None)? != number {
        return Err(InvalidIdentifier::PhoneLayout);
    }
    Ok(NormalizedIdentifier::new(IdentifierType::Phone, &canonical))
}

/// Rejects a `spelling` that parses to `e164` but may well stand for something else.
pub(crate) fn check_single_reading(spelling: &str, e164: &str) -> Result<(), InvalidIdentifier> {
    if spelling.contains('+') {
        return Ok(());
    }
    let spelling = strip_text_marker(strip_quotes(spelling));
    if spelling.starts_with('-') {
        return Err(InvalidIdentifier::PhoneNegative);
    }
    // A Brazilian tax number has 11 digits too, but the third digit of a mobile number is 9.
    let is_tax_number = (e164.strip_prefix("+55"))
        .is_some_and(|national| national.len() == 11 && national.as_bytes()[2] != b'9');
    if is_tax_number || has_layout_of_other_data(spelling) {
        return Err(InvalidIdentifier::NotPhoneNumber);
    }
    if has_second_reading(&extract_dialed_digits(spelling)?, e164) {
        return Err(InvalidIdentifier::PhoneAmbiguous);
    }
    Ok(())
}

/// Rejects a `spelling` that parses to `e164`, but is another number if `00` stands for `+`, or if
/// `(0)` is a trunk prefix. Some exit codes have a third digit, and in Italy the 0 is significant.
pub(crate) fn check_leading_zeros(spelling: &str, e164: &str) -> Result<(), InvalidIdentifier> {
    let dialed = extract_dialed_digits(strip_text_marker(strip_quotes(spelling)))?;
    let international = (dialed.trim_start_matches('+').strip_prefix("00"))
        .and_then(|digits| normalize_phone(&["+", digits].concat(), None).ok());
    let is_italian_mobile = |national: &str| {
        national.len() == 10
            && parse_number(&["+39", national].concat(), None)
                .is_ok_and(|number| number.get_type() == PhoneNumberType::Mobile)
    };
    let follows_separate_zero = |national: &str| {
        let groups = spelling.split(|c: char| !c.is_ascii_digit());
        let rest = groups.skip_while(|group| *group != "0").skip(1);
        rest.collect::<String>().starts_with(national)
    };
    if international.is_some_and(|number| number.value() != e164)
        || (e164.strip_prefix("+390"))
            .is_some_and(|national| follows_separate_zero(national) && is_italian_mobile(national))
    {
        return Err(InvalidIdentifier::PhoneLeadingZeros);
    }
    Ok(())
}

/// Rejects a `spelling` that has a complete number and further digits, which `e164` has absorbed.
/// That is possible where national numbers vary in length.
pub(crate) fn check_single_number(spelling: &str, e164: &str) -> Result<(), InvalidIdentifier> {
    let Some((calling_code, national)) = split_calling_code(&e164[1..]) else {
        return Ok(());
    };
    if has_doubled_calling_code(spelling, e164, calling_code, national) {
        return Err(InvalidIdentifier::PhoneDoubledCode);
    }
    if e164.len() - 1 > MAX_E164_DIGITS || has_second_number(spelling, e164, calling_code, national)
    {
        return Err(InvalidIdentifier::SeveralPhoneNumbers);
    }
    Ok(())
}

/// Rejects `e164` if it is unassigned, but would be assigned with one more digit.
pub(crate) fn check_not_truncated(e164: &str) -> Result<(), InvalidIdentifier> {
    let append_digit = |digit: u8| format!("{e164}{digit}");
    // Lengths need no regular expression, and rule out nearly every number.
    let may_be_longer = parse_number(&append_digit(0), None).is_ok_and(|number| {
        [PhoneNumberType::Mobile, PhoneNumberType::FixedLine]
            .into_iter()
            .any(|number_type| has_length_of(&number, number_type))
    });
    if may_be_longer
        && !is_assigned_number(e164)
        && (0..10).any(|digit| is_assigned_number(&append_digit(digit)))
    {
        return Err(InvalidIdentifier::PhoneTruncated);
    }
    Ok(())
}

/// Rejects a `spelling` without `+` or a trunk prefix if its national reading `e164` is no
/// subscriber's number, and it is an assigned foreign number that has lost its `+`.
pub(crate) fn check_not_foreign(spelling: &str, e164: &str) -> Result<(), InvalidIdentifier> {
    if spelling.contains('+') {
        return Ok(());
    }
    let dialed = extract_dialed_digits(strip_text_marker(strip_quotes(spelling)))?;
    let international = ["+", &dialed].concat();
    let is_foreign = || {
        normalize_phone(&international, None)
            .is_ok_and(|number| number.value() != e164 && is_assigned_number(number.value()))
    };
    // Italy's voicemail numbers are a digit longer than its mobile numbers, and cover whole ranges.
    let has_no_subscriber = || {
        parse_number(e164, None).is_ok_and(|number| {
            matches!(
                number.get_type(),
                PhoneNumberType::Unknown | PhoneNumberType::VoiceMail
            )
        })
    };
    if !dialed.starts_with('0') && has_no_subscriber() && is_foreign() {
        return Err(InvalidIdentifier::PhoneAmbiguous);
    }
    Ok(())
}

/// Real area codes also start like their calling code: `+49 491` is Leer, `+55 55` Santa Maria.
fn has_doubled_calling_code(spelling: &str, e164: &str, code: &str, national: &str) -> bool {
    /// Shorter remainders of real numbers are often assigned by chance.
    const MIN_REMAINDER_DIGITS: usize = 9;
    let Some(remainder) = national.strip_prefix(code) else {
        return false;
    };
    let get_type = |number: &str| {
        parse_number(number, None).map_or(PhoneNumberType::Unknown, |number| number.get_type())
    };
    let is_long = remainder.len() >= MIN_REMAINDER_DIGITS;
    match (get_type(&["+", national].concat()), get_type(e164)) {
        (PhoneNumberType::Unknown, _) | (_, PhoneNumberType::Mobile) => false,
        (_, PhoneNumberType::Unknown) => true,
        (PhoneNumberType::Mobile, _) => is_long,
        // Both readings are assigned, so only the grouping tells them apart.
        _ => {
            let groups = spelling.split(|c: char| !c.is_ascii_digit());
            let mut groups = (groups.map(|group| group.trim_start_matches('0')))
                .filter(|group| !group.is_empty());
            is_long && groups.next() == Some(code) && groups.next() == Some(code)
        }
    }
}

/// Detects an assigned number, a separator and further digits, as in `030 23125 / 23126`.
fn has_second_number(spelling: &str, e164: &str, calling_code: &str, national: &str) -> bool {
    /// A separator also follows an area code, which has at most 5 digits, and a switchboard's number.
    const MIN_NATIONAL_DIGITS: usize = 7;
    /// Spaces also group the digits of one number, and precede a direct-dial extension.
    const MIN_SUBSCRIBER_DIGITS: usize = 5;
    spelling
        .match_indices(['/', ' '])
        .any(|(index, separator)| {
            let (head, tail) = spelling.split_at(index);
            let Ok(digits) = extract_dialed_digits(tail.trim_end_matches([' ', '"', '\''])) else {
                return false;
            };
            let head_length = national.len().saturating_sub(digits.len());
            let last_group_length = head.bytes().rev().take_while(u8::is_ascii_digit).count();
            let is_boundary = head_length >= MIN_NATIONAL_DIGITS
                && match separator {
                    "/" => !digits.is_empty(),
                    _ => digits.len().min(last_group_length) >= MIN_SUBSCRIBER_DIGITS,
                };
            let has_own_trunk_prefix = || {
                digits.strip_prefix('0').is_some_and(|second| {
                    second.len().min(head_length) > MIN_SUBSCRIBER_DIGITS
                        && is_assigned_number(&["+", calling_code, second].concat())
                })
            };
            (is_boundary || has_own_trunk_prefix())
                && e164.strip_suffix(&digits).is_some_and(is_assigned_number)
        })
}

fn has_layout_of_other_data(spelling: &str) -> bool {
    let has_year_at = |index: usize| matches!(&spelling[index..index + 2], "19" | "20");
    match &*spelling.replace(|c: char| c.is_ascii_digit(), "9") {
        // Brazil's CPF and CNPJ, the US Social Security number, Argentina's CUIT and Chile's RUT.
        "999.999.999-99" | "99.999.999/9999-99" | "99-99999999-9" | "99.999.999-9" => true,
        "999-99-9999" => !spelling.starts_with('0'),
        "9999-99-99" | "9999/99/99" => has_year_at(0),
        "99.99.9999" | "99/99/9999" | "99-99-9999" => has_year_at(6),
        // Several countries write phone numbers with dots, ending in pairs of digits.
        layout => !layout.ends_with(".99.99") && spelling.parse::<Ipv4Addr>().is_ok(),
    }
}

/// Returns whether `dialed`, which was read as the national number `e164`, is as plausible with a
/// lost `+` or 0. That happens where national numbers vary in length, as in Germany and Austria.
fn has_second_reading(dialed: &str, e164: &str) -> bool {
    /// Shorter national numbers, such as all North American ones, are often valid abroad by chance.
    const MIN_FOREIGN_DIGITS: usize = 11;
    let calling_code = match e164[1..].strip_suffix(dialed) {
        Some(code) if !code.is_empty() && !dialed.starts_with('0') => code,
        // The parser found a trunk prefix or a calling code.
        _ => return false,
    };
    // What a numeric column leaves of Hungary's trunk prefix 06.
    if let ("36", Some(national)) = (calling_code, dialed.strip_prefix('6')) {
        return is_assigned_number(&["+36", national].concat());
    }
    let lacks_trunk_prefix = |number: PhoneNumber| {
        number.get_type() != PhoneNumberType::Mobile
            && (number
                .format_as(PhoneNumberFormat::National)
                .trim_start_matches('('))
            .starts_with('0')
    };
    let is_assigned = || is_assigned_number(&["+", dialed].concat());
    if dialed.starts_with(calling_code) {
        return is_assigned();
    }
    dialed.len() >= MIN_FOREIGN_DIGITS
        // Brazil and China write their 11-digit mobile numbers without a trunk prefix.
        && !matches!(calling_code, "55" | "86")
        && is_assigned()
        && parse_number(e164, None).is_ok_and(|number| !number.is_valid() || lacks_trunk_prefix(number))
}

/// Returns whether the metadata lists the range of `e164` as assigned.
pub(crate) fn is_assigned_number(e164: &str) -> bool {
    parse_number(e164, None).is_ok_and(|number| number.is_valid())
}

fn parse_country(country: Option<&str>) -> Result<Option<Region>, InvalidIdentifier> {
    let code = country.unwrap_or_default().trim().to_ascii_uppercase();
    let code = match code.as_str() {
        "" => return Ok(None),
        // ISO 3166 reserves UK for the United Kingdom.
        "UK" => "GB",
        other => other,
    };
    (code.parse().ok())
        .filter(|region| {
            PHONE_NUMBER_UTIL
                .get_country_code_for_region(*region)
                .is_some()
        })
        .map(Some)
        .ok_or(InvalidIdentifier::UnknownCountry)
}

/// Returns the optional `+` and the digits, without the extension.
///
/// The library never sees letters, because it drops one or two (the O in `7946 O123`) and reads
/// three or more as keypad digits (the `home` in `1234 home`).
fn extract_dialed_digits(value: &str) -> Result<String, InvalidIdentifier> {
    let value = strip_prefix_ignoring_case(value, "tel")
        .map_or(value, |rest| rest.trim_start_matches([':', '.']));
    let mut dialed = String::with_capacity(value.len());
    for (index, character) in value.char_indices() {
        match character {
            '0'..='9' => dialed.push(character),
            '+' if dialed.is_empty() => dialed.push(character),
            ' ' | '-' | '.' | '/' | '(' | ')' | '[' | ']' => {}
            _ if is_extension(&value[index..]) => break,
            _ => return Err(UNEXPECTED_CHARACTER),
        }
    }
    Ok(dialed)
}

fn is_extension(suffix: &str) -> bool {
    let suffix = suffix.trim_start_matches([';', ',', ' ']);
    ["extension", "extn", "ext", "x", "#"]
        .into_iter()
        .find_map(|label| strip_prefix_ignoring_case(suffix, label))
        .is_some_and(|rest| is_digits(rest.trim_matches([' ', '.', ':', '=', ')'])))
}

fn parse_number(dialed: &str, region: Option<Region>) -> Result<PhoneNumber, InvalidIdentifier> {
    if let Some(number) = parse_plain_e164(dialed) {
        return Ok(number);
    }
    PhoneNumber::parse(dialed, region).map_err(|error| match error {
        ParseError::InvalidCountryCode => InvalidIdentifier::PhoneCallingCode,
        _ => InvalidIdentifier::PhoneLayout,
    })
}

/// Removes a dialling prefix that Mexico abolished in 2019. The library no longer knows them, but
/// older records and messaging services still have them.
fn remove_mexican_prefix(number: PhoneNumber) -> Result<PhoneNumber, InvalidIdentifier> {
    if number.country_code != 52 {
        return Ok(number);
    }
    let national = number.get_national_significant_number().to_string();
    let current = ["1", "01", "044", "045"].into_iter().find_map(|prefix| {
        national
            .strip_prefix(prefix)
            .filter(|rest| rest.len() == 10)
    });
    current.map_or(Ok(number), |digits| {
        parse_number(&format!("+52{digits}"), None)
    })
}

/// Accepts a number in an assigned range, or with the length of its country's mobile numbers.
///
/// Assigned ranges alone would reject spoofed and newly allocated numbers. Possible lengths alone
/// would accept most numbers with a digit missing. See
/// `journal/design/identifier-normalization.md`.
fn is_complete_number(number: &PhoneNumber) -> bool {
    let national = number.get_national_significant_number();
    let has_trunk_prefix =
        national.starts_with('0') || (number.country_code == 1 && national.starts_with('1'));
    let is_repeated_digit = national
        .bytes()
        .all(|digit| digit == national.as_bytes()[0]);
    let has_mobile_length = has_length_of(number, PhoneNumberType::Mobile);
    (has_mobile_length && !has_trunk_prefix && !is_repeated_digit) || number.is_valid()
}

fn has_length_of(number: &PhoneNumber, number_type: PhoneNumberType) -> bool {
    PHONE_NUMBER_UTIL.is_possible_number_for_type_with_reason(number, number_type)
        == Ok(NumberLengthType::IsPossible)
}
