//! Dates and times in the spellings of databases, spreadsheets and locales.

use jiff::{
    Timestamp,
    civil::{Date, Time},
    fmt::strtime,
    tz::TimeZone,
};

use super::DateOrder;

/// The reason a date was rejected.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DateError {
    #[error("expected a valid date such as 2024-01-31, 31.01.2024 or 2024-01-31T09:30:00Z")]
    Malformed,
    #[error("the order of day, month and year is ambiguous; pass --date-order dmy or mdy")]
    AmbiguousOrder,
    #[error(
        "a spreadsheet serial number depends on the workbook's date system; format the column as dates"
    )]
    SerialNumber,
}

/// Parses a date with an optional time. `time_zone` applies if `text` has no UTC offset.
pub fn parse_timestamp(
    text: &str,
    order: Option<DateOrder>,
    time_zone: &TimeZone,
) -> Result<Timestamp, DateError> {
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    if let Some(result) = parse_number(text) {
        return result;
    }
    // The time starts with the digits before the first colon.
    let time_start = (text.find(':')).map_or(text.len(), |colon| {
        text[..colon]
            .trim_end_matches(|c: char| c.is_ascii_digit())
            .len()
    });
    let date = parse_date(text[..time_start].trim_end_matches(['T', 't']), order)?;
    let (time, written_zone) = parse_time(&text[time_start..]).ok_or(DateError::Malformed)?;
    let zone = written_zone.as_ref().unwrap_or(time_zone);
    zone.to_timestamp(date.to_datetime(time))
        .map_err(|_| DateError::Malformed)
}

/// Reads Unix time, whose unit follows from the digit count for any date from 1973 to 2286.
fn parse_number(text: &str) -> Option<Result<Timestamp, DateError>> {
    let (integer, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    if !integer
        .bytes()
        .chain(fraction.bytes())
        .all(|byte| byte.is_ascii_digit())
    {
        return None;
    }
    let timestamp = match integer.len() {
        5 => return Some(Err(DateError::SerialNumber)),
        9 | 10 => Timestamp::from_millisecond(format!("{integer}{fraction:0<3.3}").parse().ok()?),
        // 12 digits could also be YYYYMMDDhhmm.
        13 => Timestamp::from_millisecond(integer.parse().ok()?),
        _ => return None,
    };
    // 2024013109 is more likely an hour in 2024 than a second in 2034.
    let is_ambiguous =
        integer.len() == 10 && integer.starts_with("20") && integer[..8].parse::<Date>().is_ok();
    Some(
        timestamp
            .ok()
            .filter(|_| !is_ambiguous)
            .ok_or(DateError::Malformed),
    )
}

fn parse_date(text: &str, order: Option<DateOrder>) -> Result<Date, DateError> {
    let is_weekday = |word: &&str| {
        ["%a", "%A"]
            .iter()
            .any(|format| strtime::parse(format, word).is_ok())
    };
    let parts: Vec<&str> = (text.split(|c: char| c.is_whitespace() || "-/.,".contains(c)))
        .filter(|part| !part.is_empty())
        .skip_while(|part| part.starts_with(char::is_alphabetic) && is_weekday(part))
        .collect();
    let date = match parts[..] {
        [compact] if compact.len() == 8 => compact.parse().ok(),
        [year, month, day] if year.len() == 4 && year.parse::<u16>().is_ok() => {
            build_date(year, month, day)
        }
        [day, month, year] | [month, day, year] if month.starts_with(char::is_alphabetic) => {
            build_date(year, month, day)
        }
        [first, second, year] => {
            let day_first = build_date(year, second, first);
            let month_first = build_date(year, first, second);
            match (order, day_first, month_first) {
                (Some(DateOrder::DayMonthYear), date, _)
                | (Some(DateOrder::MonthDayYear), _, date) => date,
                // With three two-digit parts, even the year's position is unknown.
                (None, ..) if year.len() == 2 => return Err(DateError::AmbiguousOrder),
                // Locales that write dates with dots put the day first.
                (None, date, _) if text.contains('.') => date,
                (None, Some(one), Some(other)) if one != other => {
                    return Err(DateError::AmbiguousOrder);
                }
                (None, one, other) => one.or(other),
            }
        }
        _ => None,
    };
    date.ok_or(DateError::Malformed)
}

fn build_date(year: &str, month: &str, day: &str) -> Option<Date> {
    let year = match year.len() {
        2 => strtime::parse("%y", year).ok()?.year()?,
        4 => year.parse().ok()?,
        _ => return None,
    };
    let month = month.parse().ok().or_else(|| {
        let month = if month.eq_ignore_ascii_case("sept") {
            "sep"
        } else {
            month
        };
        ["%b", "%B"]
            .iter()
            .find_map(|format| strtime::parse(format, month).ok()?.month())
    })?;
    let day = ["st", "nd", "rd", "th"]
        .iter()
        .find_map(|suffix| day.strip_suffix(suffix))
        .unwrap_or(day);
    Date::new(year, month, day.parse().ok()?).ok()
}

fn parse_time(text: &str) -> Option<(Time, Option<TimeZone>)> {
    if text.is_empty() {
        return Some((Time::midnight(), None));
    }
    let text = text
        .to_ascii_uppercase()
        .replace(char::is_whitespace, "")
        .replace(',', ".");
    let (clock, zone) = text.split_at(text.find(['+', '-', 'Z', 'U', 'G']).unwrap_or(text.len()));
    let time = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f%p", "%I:%M%p"]
        .iter()
        .find_map(|format| Time::strptime(format, clock).ok())?;
    let offset = zone
        .strip_prefix("UTC")
        .or_else(|| zone.strip_prefix("GMT"));
    let zone = match (zone, offset) {
        ("", _) => None,
        ("Z", _) | (_, Some("")) => Some(TimeZone::UTC),
        _ => {
            let parser = jiff::fmt::temporal::DateTimeParser::new();
            Some(parser.parse_time_zone(offset.unwrap_or(zone)).ok()?)
        }
    };
    Some((time, zone))
}

#[cfg(test)]
mod tests {
    use jiff::tz::offset;

    use super::*;

    fn parse_in_utc(text: &str, order: Option<DateOrder>) -> Result<String, DateError> {
        parse_timestamp(text, order, &TimeZone::UTC).map(|timestamp| timestamp.to_string())
    }

    #[test]
    fn spellings_of_one_time_are_equal() {
        for text in [
            "2024-01-25T21:30:00Z",
            "2024-01-25t21:30:00",
            "2024-01-25 22:30:00+01",
            "2024-01-25 22:30:00.000 +0100",
            "2024/01/25 21:30 UTC",
            "25.01.2024, 21:30",
            "25/1/2024 21:30:00",
            "1/25/2024 9:30\u{202f}PM",
            "25-JAN-24 21:30",
            "Thu, 25 Jan 2024 21:30:00 GMT",
            "January 25th, 2024 4:30 pm GMT-05:00",
            "1706218200",
            "1706218200.0",
            "1706218200000",
        ] {
            assert_eq!(
                parse_in_utc(text, None).as_deref(),
                Ok("2024-01-25T21:30:00Z"),
                "{text}"
            );
        }
        for text in [
            "2024-06-05",
            "20240605",
            "5.6.2024",
            "June 5, 2024",
            "2024-Jun-05",
        ] {
            assert_eq!(
                parse_in_utc(text, None).as_deref(),
                Ok("2024-06-05T00:00:00Z"),
                "{text}"
            );
        }
    }

    #[test]
    fn an_ambiguous_order_needs_the_option() {
        for text in ["01/02/2024", "01-02-2024", "01.02.24"] {
            assert_eq!(
                parse_in_utc(text, None),
                Err(DateError::AmbiguousOrder),
                "{text}"
            );
            let day_first = parse_in_utc(text, Some(DateOrder::DayMonthYear));
            assert_eq!(day_first.as_deref(), Ok("2024-02-01T00:00:00Z"));
            let month_first = parse_in_utc(text, Some(DateOrder::MonthDayYear));
            assert_eq!(month_first.as_deref(), Ok("2024-01-02T00:00:00Z"));
        }
        assert_eq!(
            parse_in_utc("25/01/2024", Some(DateOrder::MonthDayYear)),
            Err(DateError::Malformed)
        );
    }

    #[test]
    fn the_time_zone_applies_only_without_an_offset() {
        let zone = TimeZone::fixed(offset(2));
        let parse = |text| parse_timestamp(text, None, &zone).unwrap().to_string();
        assert_eq!(parse("2024-01-25 12:00"), "2024-01-25T10:00:00Z");
        assert_eq!(parse("25.01.2024 12:00Z"), "2024-01-25T12:00:00Z");
    }

    #[test]
    fn invalid_dates_are_rejected() {
        assert_eq!(parse_in_utc("45316.5", None), Err(DateError::SerialNumber));
        for text in [
            "2023-02-29",
            "2024-01",
            "25.01.2024 25:00",
            "2024-01-25 09:30 CST",
            "2024012521",
            "####",
        ] {
            assert_eq!(
                parse_in_utc(text, None),
                Err(DateError::Malformed),
                "{text}"
            );
        }
    }
}
