//! Bank accounts and payment cards.

use iban_validation_rs::{CountrySet, ValidationError, validate_iban_str_with};

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    text::{is_digits, is_floating_point_number, strip_prefix_ignoring_case},
};

const SORT_CODE_DIGITS: usize = 6;
const UK_ACCOUNT_DIGITS: usize = 8;
/// Width of the reference of a Bacs payment.
const MAX_ROLL_NUMBER_LENGTH: usize = 18;
const ROUTING_DIGITS: usize = 9;
/// Width of the account field of an ACH entry.
const MAX_US_ACCOUNT_LENGTH: usize = 17;

fn split_groups<'a>(value: &'a str, separators: &'a [char]) -> impl Iterator<Item = &'a str> {
    value.split(separators).filter(|group| !group.is_empty())
}

/// Rejects a value in which one part, such as the account number, was printed as a float.
fn check_parts_are_integers(value: &str) -> Result<(), InvalidIdentifier> {
    if value.split(' ').any(is_floating_point_number) {
        return Err(InvalidIdentifier::SpreadsheetNumber);
    }
    Ok(())
}

pub(crate) fn normalize_iban(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    // No IBAN starts with these four letters: its third and fourth characters are digits.
    let value = strip_prefix_ignoring_case(value, "IBAN")
        .map_or(value, |rest| rest.trim_start_matches([' ', ':', '#']));
    let mut compact: String = split_groups(value, &[' ', '-', '.']).collect();
    if !compact.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(InvalidIdentifier::UnexpectedCharacter {
            allowed: "Latin letters, digits, spaces, hyphens and dots",
        });
    }
    compact.make_ascii_uppercase();
    validate_iban_str_with(&compact, CountrySet::WithNonRegistry).map_err(|error| match error {
        ValidationError::MissingCountry | ValidationError::InvalidCountry => {
            InvalidIdentifier::IbanCountry
        }
        ValidationError::TooShort(_)
        | ValidationError::InvalidSizeForCountry
        | ValidationError::StructureIncorrectForCountry => InvalidIdentifier::IbanLayout,
        ValidationError::ModuloIncorrect => InvalidIdentifier::IbanChecksum,
        // 00, 01 and 99 are congruent to 97, 98 and 02, and would give one account a second token.
        ValidationError::InvalidChecksum => InvalidIdentifier::IbanCheckDigitRange,
    })?;
    if compact.starts_with("GB") {
        // The country code, check digits and bank code take 8 characters.
        return normalize_uk_account(&compact[8..]);
    }
    Ok(NormalizedIdentifier::new(IdentifierType::Iban, &compact))
}

/// Splits a spelling of a UK account at the word `roll`.
fn split_roll_number(value: &str) -> Option<(&str, &str)> {
    let start = value.find(['r', 'R'])?;
    Some((
        &value[..start],
        strip_prefix_ignoring_case(&value[start..], "roll ")?,
    ))
}

impl NormalizedIdentifier {
    /// Returns the building society's own account, if this is a `uk_account` with a roll number.
    pub fn strip_roll_number(&self) -> Option<Self> {
        let (account, _) = split_roll_number(self.value())
            .filter(|_| self.identifier_type() == IdentifierType::UkAccount)?;
        Some(Self::new(IdentifierType::UkAccount, account.trim_end()))
    }
}

/// The customers of a building society can share one account, and differ only in their roll numbers.
fn normalize_roll_account(
    account: &str,
    roll_number: &str,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let account = normalize_uk_account(account)?;
    crate::placeholders::check_not_shared(&account)?;
    if is_floating_point_number(roll_number) {
        return Err(InvalidIdentifier::SpreadsheetNumber);
    }
    let groups = Vec::from_iter(split_groups(roll_number, &[' ', '-', '.', '/']));
    let compact = groups.concat().to_ascii_uppercase();
    // A label such as `no` or `number` must not join the number.
    let has_label = groups.first().is_some_and(|group| {
        ["no", "nr", "num", "number", "ref"].contains(&&*group.to_ascii_lowercase())
    });
    let number = compact.trim_start_matches('0');
    if has_label
        || number.len() > MAX_ROLL_NUMBER_LENGTH
        || !number.bytes().all(|byte| byte.is_ascii_alphanumeric())
        || !number.contains(|c: char| c.is_ascii_digit())
        || number.contains("XXX")
    {
        return Err(InvalidIdentifier::RollNumberLayout);
    }
    let canonical = format!("{} roll {number}", account.value());
    Ok(NormalizedIdentifier::new(
        IdentifierType::UkAccount,
        &canonical,
    ))
}

pub(crate) fn normalize_uk_account(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    if let Some((account, roll_number)) = split_roll_number(value) {
        return normalize_roll_account(account, roll_number);
    }
    check_parts_are_integers(value)?;
    let groups: Vec<&str> = split_groups(value, &[' ', '-', '.', '/', ',', ':']).collect();
    if !groups.iter().all(|group| is_digits(group)) {
        return Err(InvalidIdentifier::UnexpectedCharacter {
            allowed: "digits and separators",
        });
    }
    // The grouping must show where the sort code ends. Otherwise an account number that comes
    // first, or a sort code without its leading zero, would be read as another account.
    let group_lengths: Vec<usize> = groups.iter().map(|group| group.len()).collect();
    if !matches!(
        group_lengths[..],
        [14] | [2, 2, 10] | [6, ..] | [2, 2, 2, ..] | [3, 3, ..]
    ) {
        return Err(InvalidIdentifier::UkAccountLayout);
    }
    let digits = groups.concat();
    let (sort_code, account) = digits.split_at(SORT_CODE_DIGITS);
    if !(6..=UK_ACCOUNT_DIGITS).contains(&account.len()) {
        return Err(InvalidIdentifier::UkAccountLayout);
    }
    if digits.bytes().all(|digit| digit == b'0') {
        return Err(InvalidIdentifier::Placeholder);
    }
    Ok(NormalizedIdentifier::new(
        IdentifierType::UkAccount,
        &[
            sort_code,
            " ",
            &"00"[..UK_ACCOUNT_DIGITS - account.len()],
            account,
        ]
        .concat(),
    ))
}

pub(crate) fn normalize_us_account(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    check_parts_are_integers(value)?;
    let groups: Vec<&str> = split_groups(value, &[' ', '-', '/', ',', ':']).collect();
    let compact = groups.concat().to_ascii_uppercase();
    // ACH account numbers may contain letters, but a word is a label and a run of X is a mask.
    let is_word = |group: &&str| group.len() > 1 && !group.contains(|c: char| c.is_ascii_digit());
    if !compact.bytes().all(|byte| byte.is_ascii_alphanumeric())
        || groups.iter().any(is_word)
        || compact.contains("XX")
    {
        return Err(InvalidIdentifier::UnexpectedCharacter {
            allowed: "the digits and letters of an unmasked account number, and separators",
        });
    }
    let is_split_after_routing = groups.len() == 1
        || (1..groups.len()).any(|count| {
            groups[..count]
                .iter()
                .map(|group| group.len())
                .sum::<usize>()
                == ROUTING_DIGITS
        });
    let (routing, account) = compact
        .split_at_checked(ROUTING_DIGITS)
        .filter(|(routing, account)| {
            is_split_after_routing
                && is_digits(routing)
                && (1..=MAX_US_ACCOUNT_LENGTH).contains(&account.len())
        })
        .ok_or(InvalidIdentifier::UsAccountLayout)?;
    let checksum: u32 = (routing.bytes().zip([3, 7, 1].into_iter().cycle()))
        .map(|(digit, weight)| u32::from(digit - b'0') * weight)
        .sum();
    if !checksum.is_multiple_of(10) {
        return Err(InvalidIdentifier::RoutingChecksum);
    }
    let account = account.trim_start_matches('0');
    if checksum == 0 || !account.contains(|c: char| c.is_ascii_digit()) {
        return Err(InvalidIdentifier::Placeholder);
    }
    Ok(NormalizedIdentifier::new(
        IdentifierType::UsAccount,
        &[routing, " ", account].concat(),
    ))
}

pub(crate) fn normalize_card(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let digits: String = split_groups(value, &[' ', '-', '.']).collect();
    if !is_digits(&digits) {
        return Err(InvalidIdentifier::UnexpectedCharacter {
            allowed: "digits, spaces, hyphens and dots",
        });
    }
    // Zero padding preserves the Luhn checksum, and would give one card a second token.
    if !(12..=19).contains(&digits.len()) || digits.starts_with('0') {
        return Err(InvalidIdentifier::CardLayout);
    }
    if !has_luhn_checksum(&digits) {
        return Err(InvalidIdentifier::CardChecksum);
    }
    Ok(NormalizedIdentifier::new(IdentifierType::Card, &digits))
}

/// `digits` must contain only ASCII digits.
pub(crate) fn has_luhn_checksum(digits: &str) -> bool {
    let checksum: u32 = (digits.bytes().rev().zip([1, 2].into_iter().cycle()))
        .map(|(digit, weight)| u32::from(digit - b'0') * weight)
        .map(|product| product / 10 + product % 10)
        .sum();
    checksum.is_multiple_of(10)
}

/// Rejects a `spelling` of the US account `canonical` that has two account numbers, or a mask.
pub(crate) fn check_single_us_account(
    spelling: &str,
    canonical: &str,
) -> Result<(), InvalidIdentifier> {
    /// Spaces also group the digits of one number, and a slash precedes a short suffix.
    const MIN_SPACED_LENGTH: usize = 6;
    const MIN_LISTED_LENGTH: usize = 4;
    /// A statement shows at most this many last digits.
    const MAX_UNMASKED_DIGITS: usize = 6;
    let account_start = find_account_start(spelling, ROUTING_DIGITS);
    let has_mask_letter = (canonical[ROUTING_DIGITS + 1..].strip_prefix('X'))
        .is_some_and(|digits| digits.len() <= MAX_UNMASKED_DIGITS && is_digits(digits));
    // A hyphen is part of the account if it touches it, and another separator precedes it.
    let separator = spelling[account_start..]
        .split(char::is_alphanumeric)
        .next();
    let has_mask_hyphen = separator.is_some_and(|text| text.len() > 1 && text.ends_with('-'));
    if has_mask_letter || has_mask_hyphen {
        return Err(InvalidIdentifier::Masked);
    }
    let count_parts = |separators: &[char], min_length: usize| {
        let parts = spelling[account_start..].split(separators);
        parts
            .filter(|part| part.bytes().filter(u8::is_ascii_alphanumeric).count() >= min_length)
            .count()
    };
    if count_parts(&['/', ','], MIN_LISTED_LENGTH) > 1 || count_parts(&[' '], MIN_SPACED_LENGTH) > 1
    {
        return Err(InvalidIdentifier::SeveralValues);
    }
    check_no_decimal_places(spelling, ROUTING_DIGITS)
}

/// Rejects a `spelling` of a US account that has a check's serial number, as a MICR line does.
pub(crate) fn check_no_check_number(spelling: &str) -> Result<(), InvalidIdentifier> {
    /// Shorter parts are groups of one number.
    const MIN_ACCOUNT_DIGITS: usize = 6;
    /// A shorter part is the suffix of a credit union's account.
    const MIN_CHECK_DIGITS: usize = 3;
    let account = &spelling[find_account_start(spelling, ROUTING_DIGITS)..];
    // Scanners write the on-us symbol as one of these letters.
    let parts = Vec::from_iter(split_groups(
        account.trim_matches(['"', '\'']),
        &[' ', '/', ',', 'c', 'o', 'u', 'C', 'O', 'U'],
    ));
    let has_digits = |part: &str, min_count| is_digits(part) && part.len() >= min_count;
    match parts[..] {
        [first, second]
            if has_digits(first, MIN_ACCOUNT_DIGITS) && has_digits(second, MIN_CHECK_DIGITS)
                || has_digits(first, MIN_CHECK_DIGITS)
                    && has_digits(second, MIN_ACCOUNT_DIGITS) =>
        {
            Err(InvalidIdentifier::CheckNumber)
        }
        [only] if has_digits(only, MIN_ACCOUNT_DIGITS) && account.ends_with('c') => {
            Err(InvalidIdentifier::CheckNumber)
        }
        _ => Ok(()),
    }
}

/// Rejects a `spelling` of a UK account that ends with its sort code, or with decimal places.
pub(crate) fn check_unaltered_uk_account(spelling: &str) -> Result<(), InvalidIdentifier> {
    let spelling = split_roll_number(spelling).map_or(spelling, |(account, _)| account);
    let group_lengths = spelling.split(|c: char| !c.is_ascii_digit()).map(str::len);
    if group_lengths.filter(|&length| length > 0).eq([6, 2, 2, 2]) {
        return Err(InvalidIdentifier::UkAccountLayout);
    }
    check_no_decimal_places(spelling, SORT_CODE_DIGITS)
}

/// Returns the index after the first `bank_code_digits` digits of `spelling`.
fn find_account_start(spelling: &str, bank_code_digits: usize) -> usize {
    let mut digits = spelling.match_indices(|c: char| c.is_ascii_digit());
    (digits.nth(bank_code_digits - 1)).map_or(0, |(index, _)| index + 1)
}

/// Rejects an account number such as `654,321.00`. A separator that repeats is no decimal mark.
fn check_no_decimal_places(
    spelling: &str,
    bank_code_digits: usize,
) -> Result<(), InvalidIdentifier> {
    let account = spelling[find_account_start(spelling, bank_code_digits)..]
        .trim_matches(|c: char| !c.is_ascii_alphanumeric());
    let is_decimal_mark = |mark| matches!(account.split_once(mark), Some((_, "0" | "00")));
    if is_decimal_mark('.') || is_decimal_mark(',') {
        return Err(InvalidIdentifier::SpreadsheetNumber);
    }
    Ok(())
}
