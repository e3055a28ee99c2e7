//! Parses phone numbers that are already in E.164 form, without the library's regular expressions.
//!
//! Those cost 50 us per number in a node with cold caches
//! (`journal/design/identifier-normalization.md`). For `+` and digits, they only matter if a
//! national prefix follows the calling code.

use std::ops::RangeInclusive;

use rlibphonenumber::{PHONE_NUMBER_UTIL, PhoneNumber};

const MAX_CALLING_CODE_DIGITS: usize = 3;
/// Within the library's limits of 2 and 17.
const NATIONAL_DIGITS: RangeInclusive<usize> = 4..=14;

/// Splits the `digits` of an international number into its calling code and the rest.
pub(crate) fn split_calling_code(digits: &str) -> Option<(&str, &str)> {
    (1..=MAX_CALLING_CODE_DIGITS).find_map(|length| {
        let (code, national) = digits.split_at_checked(length)?;
        PHONE_NUMBER_UTIL.get_region_for_country_code(code.parse().ok()?)?;
        Some((code, national))
    })
}

/// Returns what the library's parser would for `dialed`, an optional `+` and ASCII digits. Returns
/// `None` if that parser is needed.
pub(crate) fn parse_plain_e164(dialed: &str) -> Option<PhoneNumber> {
    let digits = dialed.strip_prefix('+')?;
    if digits.starts_with('0') {
        return None;
    }
    let (calling_code, national) = split_calling_code(digits)?;
    let country_code = calling_code.parse().ok()?;
    if !NATIONAL_DIGITS.contains(&national.len())
        || may_have_national_prefix(country_code, national)
    {
        return None;
    }
    Some(PhoneNumber {
        country_code,
        national_number: national.parse().ok()?,
        ..PhoneNumber::default()
    })
}

/// Covers every match of `nationalPrefixForParsing` in the metadata, which the library does not
/// expose. The test below fails if an update of the library adds one.
fn may_have_national_prefix(country_code: i32, national: &str) -> bool {
    let prefixes: &[&str] = match country_code {
        1 | 692 => &["1"],
        7 | 370 | 375 | 993 => &["8"],
        44 => &["180"],
        55 => &["90"],
        61 => &["183"],
        86 => &["11", "12", "179"],
        298 | 423 => &["10"],
        352 => &["15"],
        506 => &["19"],
        // These rewrite local numbers, whatever their first digit.
        54 | 261 | 378 | 672 => return true,
        _ => &[],
    };
    national.starts_with('0') || prefixes.iter().any(|prefix| national.starts_with(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether `dialed` was parsed without the library.
    fn check_against_library(dialed: &str) -> bool {
        let Some(number) = parse_plain_e164(dialed) else {
            return false;
        };
        assert_eq!(PhoneNumber::parse(dialed, None), Ok(number), "{dialed}");
        true
    }

    #[test]
    fn every_calling_code_and_three_digit_prefix_agrees_with_the_library() {
        let (mut total_count, mut plain_count) = (0, 0);
        for code in PHONE_NUMBER_UTIL.get_supported_calling_codes() {
            for prefix in 0..1000_u64 {
                // The library removes a prefix from a number that is too long, and rewrites a short one.
                let suffix = format!("{:011}", (prefix + 1) * 2_654_435_761 % 10_u64.pow(11));
                for length in [suffix.len(), 1 + prefix as usize % 10] {
                    let dialed = format!("+{code}{prefix:03}{}", &suffix[..length]);
                    plain_count += u32::from(check_against_library(&dialed));
                    total_count += 1;
                }
            }
        }
        assert!(plain_count > total_count * 8 / 10);
    }

    #[test]
    fn other_forms_are_left_to_the_library() {
        for dialed in [
            "",
            "+",
            "+44",
            "442079460123",
            "+0442079460123",
            "+4402079460123",
            "+441800202079460123",
            "+9992079460123",
            "+44207946012345678901",
        ] {
            assert_eq!(parse_plain_e164(dialed), None, "{dialed}");
        }
    }
}
