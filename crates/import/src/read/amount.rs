//! Amounts of money in the number formats of different locales.

use iso_currency::Currency;
use nilhaven_identifier::is_floating_point_number;

use super::DecimalSeparator;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum AmountError {
    #[error("the currency is not an ISO 4217 code with a minor unit")]
    UnknownCurrency,
    #[error("expected a number that is not negative and is a whole number of minor units")]
    Malformed,
    #[error("scientific notation may have lost digits; format the column as a number")]
    ScientificNotation,
    #[error("the separator may be a decimal or a thousands separator; pass --decimal-separator")]
    Ambiguous,
    #[error(
        "the dot may end the currency's abbreviation or start a fraction; remove the abbreviation"
    )]
    DotAfterUnit,
}

/// Returns `text` in minor units of the currency with the upper-case `currency_code`.
pub(super) fn parse_amount(
    text: &str,
    currency_code: &str,
    is_in_minor_units: bool,
    separator: Option<DecimalSeparator>,
) -> Result<u64, AmountError> {
    let currency = Currency::from_code(currency_code);
    // Hebrew and Arabic number formats have a direction mark before the sign.
    let text = text.trim_matches(['\u{200e}', '\u{200f}', '\u{61c}']);
    let unsigned = strip_plus_sign(text);
    let text = unsigned.unwrap_or(text);
    let (text, exponent) = if is_in_minor_units {
        (text, 0)
    } else {
        let currency = currency.ok_or(AmountError::UnknownCurrency)?;
        let exponent = currency.exponent().ok_or(AmountError::UnknownCurrency)?;
        let symbol = currency.symbol().to_string();
        let units = [currency_code, &symbol];
        let has_dot_after = |unit: &&str| {
            unit.contains(char::is_alphabetic)
                && (text.strip_prefix(unit)).is_some_and(|rest| rest.starts_with('.'))
        };
        if units.iter().any(has_dot_after) {
            return Err(AmountError::DotAfterUnit);
        }
        let without_unit = units
            .into_iter()
            .find_map(|unit| text.strip_prefix(unit).or_else(|| text.strip_suffix(unit)));
        (without_unit.unwrap_or(text).trim(), usize::from(exponent))
    };
    // The sign may also stand between the unit and the number.
    let text = strip_plus_sign(text)
        .filter(|_| unsigned.is_none())
        .unwrap_or(text);
    if text.contains(['e', 'E']) && is_floating_point_number(text) {
        return parse_scientific(text, exponent).ok_or(AmountError::ScientificNotation);
    }
    let with_point = split_decimal(text, '.', ',');
    let with_comma = split_decimal(text, ',', '.');
    let parts = match (separator, with_point, with_comma) {
        (Some(DecimalSeparator::Point), parts, _) | (Some(DecimalSeparator::Comma), _, parts) => {
            parts
        }
        // A fraction beyond the minor unit is a reading too: a converted amount can have one.
        (None, Some(first), Some(second)) if first != second => return Err(AmountError::Ambiguous),
        (None, first, second) => first.or(second),
    };
    parts
        .filter(|(_, fraction)| fraction.len() <= exponent)
        .and_then(|(integer, fraction)| format!("0{integer}{fraction:0<exponent$}").parse().ok())
        .ok_or(AmountError::Malformed)
}

fn strip_plus_sign(text: &str) -> Option<&str> {
    const SIGNS: [char; 2] = ['+', '＋'];
    (text
        .strip_prefix(SIGNS)
        .or_else(|| text.strip_suffix(SIGNS)))
    .map(str::trim)
}

/// Reads `1.25050E+03` only if its digits reach the minor unit, so that none was rounded away.
fn parse_scientific(text: &str, exponent: usize) -> Option<u64> {
    let (mantissa, power) = text.split_once(['e', 'E'])?;
    let (integer, fraction) = mantissa.split_once(['.', ','])?;
    let digit_count = power.parse::<usize>().ok()?.checked_add(exponent)?;
    let (significant, rest) = fraction.split_at_checked(digit_count)?;
    let amount = [integer, significant].concat().parse().ok()?;
    rest.bytes().all(|digit| digit == b'0').then_some(amount)
}

/// Returns the digits of the integer part, and those of the fraction without its trailing zeros.
fn split_decimal(text: &str, decimal: char, thousands: char) -> Option<(String, &str)> {
    let (integer, fraction) = text.split_once(decimal).unwrap_or((text, ""));
    // `50,-` is a whole amount.
    let fraction = if matches!(fraction, "-" | "--" | "–") {
        ""
    } else {
        fraction
    };
    let is_group_separator =
        |c: char| c == thousands || c.is_whitespace() || matches!(c, '\'' | '’');
    let groups: Vec<&str> = integer.split(is_group_separator).collect();
    let is_grouping_valid = match groups[..] {
        [only] => !only.is_empty() || !fraction.is_empty(),
        // The Indian system has groups of 2 before the last group.
        [first, ref middle @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && middle.iter().all(|group| matches!(group.len(), 2 | 3))
                && last.len() == 3
        }
        [] => false,
    };
    let digits = groups.concat();
    let is_numeric = (digits.bytes().chain(fraction.bytes())).all(|byte| byte.is_ascii_digit());
    (is_grouping_valid && is_numeric).then(|| (digits, fraction.trim_end_matches('0')))
}

#[cfg(test)]
mod tests {
    use super::{AmountError::*, *};

    #[test]
    fn scientific_notation_needs_every_digit() {
        for (text, expected) in [
            ("1.25050E+03", Ok(125_050)),
            ("7,2500E+00", Ok(725)),
            ("1.2505E+03", Err(ScientificNotation)),
            ("1.250501E+03", Err(ScientificNotation)),
            ("-1.25050E+03", Err(ScientificNotation)),
        ] {
            assert_eq!(parse_amount(text, "EUR", false, None), expected, "{text}");
        }
    }

    #[test]
    fn unambiguous_amounts_need_no_option() {
        for text in [
            "1250.5",
            "1,250.50",
            "1.250,50",
            "1\u{a0}250,50 €",
            "EUR 1'250.5000",
        ] {
            assert_eq!(
                parse_amount(text, "EUR", false, None),
                Ok(125_050),
                "{text}"
            );
        }
        for (text, expected) in [(".50", 50), (",5", 50), ("50.", 5000), ("50,-", 5000)] {
            assert_eq!(
                parse_amount(text, "EUR", false, None),
                Ok(expected),
                "{text}"
            );
        }
        for text in ["125000", "1,25,000", "125000.0", "125000.000"] {
            assert_eq!(parse_amount(text, "EUR", true, None), Ok(125_000), "{text}");
        }
    }

    #[test]
    fn one_plus_sign_is_accepted() {
        for text in [
            "+182.40",
            "182,40+",
            "+ 182.40",
            "＋182.40",
            "+€182.40",
            "EUR +182.40",
            "182.40+ EUR",
            "+000182.40",
            "+1.8240E+02",
        ] {
            assert_eq!(parse_amount(text, "EUR", false, None), Ok(18_240), "{text}");
        }
        assert_eq!(parse_amount("+18240", "EUR", true, None), Ok(18_240));
        for text in ["+", "++5", "+5+", "+-5", "1+2", "−5"] {
            assert_eq!(
                parse_amount(text, "EUR", false, None),
                Err(Malformed),
                "{text}"
            );
        }
    }

    #[test]
    fn the_currency_sets_the_minor_unit() {
        assert_eq!(parse_amount("1250", "JPY", false, None), Ok(1250));
        assert_eq!(parse_amount("1.25", "KWD", false, None), Ok(1250));
        assert_eq!(parse_amount("$1.25", "USD", false, None), Ok(125));
        assert_eq!(parse_amount("1", "ABC", false, None), Err(UnknownCurrency));
    }

    #[test]
    fn ambiguous_amounts_need_the_separator() {
        assert_eq!(parse_amount("1.250", "EUR", false, None), Err(Ambiguous));
        assert_eq!(
            parse_amount("1.250", "EUR", false, Some(DecimalSeparator::Point)),
            Ok(125)
        );
        assert_eq!(
            parse_amount("1.250", "EUR", false, Some(DecimalSeparator::Comma)),
            Ok(125_000)
        );
    }

    #[test]
    fn three_digits_after_one_separator_are_ambiguous_in_every_currency() {
        let (point, comma) = (DecimalSeparator::Point, DecimalSeparator::Comma);
        for (text, currency, is_in_minor_units, with_point, with_comma) in [
            ("12.346", "GBP", false, Err(Malformed), Ok(1_234_600)),
            ("12,346", "GBP", false, Ok(1_234_600), Err(Malformed)),
            ("1'250.346", "CHF", false, Err(Malformed), Ok(125_034_600)),
            ("1,250", "JPY", false, Ok(1250), Err(Malformed)),
            ("125.000", "JPY", false, Ok(125), Ok(125_000)),
            ("125,000", "EUR", true, Ok(125_000), Ok(125)),
        ] {
            let parse = |separator| parse_amount(text, currency, is_in_minor_units, separator);
            assert_eq!(
                [None, Some(point), Some(comma)].map(parse),
                [Err(Ambiguous), with_point, with_comma],
                "{text}"
            );
        }
    }

    #[test]
    fn the_dot_of_an_abbreviation_is_no_decimal_point() {
        for (text, currency) in [("kr.500", "DKK"), ("Rp.750000", "IDR"), ("CHF.50", "CHF")] {
            assert_eq!(
                parse_amount(text, currency, false, None),
                Err(DotAfterUnit),
                "{text}"
            );
        }
        assert_eq!(parse_amount("£.50", "GBP", false, None), Ok(50));
    }

    #[test]
    fn malformed_amounts_are_rejected() {
        for text in [
            "-5",
            ",",
            "(5)",
            "5-",
            "1.2345",
            "1,2,3",
            "$5",
            "99999999999999999999",
        ] {
            assert_eq!(
                parse_amount(text, "EUR", false, None),
                Err(Malformed),
                "{text}"
            );
        }
        assert_eq!(
            parse_amount("1.2E+5", "EUR", false, None),
            Err(ScientificNotation)
        );
        assert_eq!(parse_amount("12.50", "EUR", true, None), Err(Malformed));
    }
}
