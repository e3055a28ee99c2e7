//! Dates and times in the spellings of databases, spreadsheets and locales.

use std::{ops::Range, sync::LazyLock};

use jiff::{
    Timestamp,
    civil::{Date, DateTime, Time},
    fmt::strtime,
    tz::{AmbiguousOffset, Offset, TimeZone, offset},
};
use regex::{Captures, Regex};

use super::DateOrder;

/// Splits a date from its time. Oracle and Db2 separate the time's parts with dots, SQL Server puts
/// a colon before the milliseconds, and Java and `date` put the year last.
static DATE_AND_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x)^
        (?<date>.{4,}?[0-9]) (?:\.?[\s,]+(?:at\s+|-\s+)? | [Tt:_-])
        (?<hour>[0-9]{1,2}) [:.] (?<minute>[0-9]{1,2})
        (?: [:.] (?<second>[0-9]{1,2}) (?: [.,:] (?<fraction>[0-9]+) )? )?
        \s* (?: (?<meridiem>[AaPp]) \.?\s?[Mm] (?-u:\b) \.? )?
        (?<suffix>[^(]*) (?:\( (?<comment>.*) \))? $";
    Regex::new(pattern).expect("the pattern is valid")
});

/// The Unix times of 9999-12-31, in any time zone.
const LAST_DAY_UNIX_S: Range<u64> = 253_402_164_000..253_402_344_000;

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
    #[error(
        "the text after the time is not one offset or time zone, such as -08:00 or America/New_York"
    )]
    UnknownZone,
    #[error(transparent)]
    OffsetChange(OffsetChange),
}

/// A local time that a change of its zone's offset repeats or skips.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the time {}; append its offset: {}, which earlier releases assumed, or {}",
    if before > after { "occurs twice, because the zone's clocks were set back" } else { "does not exist, because the zone's clocks were set forward" },
    format_offset(*before),
    format_offset(*after)
)]
pub struct OffsetChange {
    before: Offset,
    after: Offset,
    /// The time under the offset `before`.
    assumed_time: Timestamp,
}

fn format_offset(offset: Offset) -> String {
    let mut time = strtime::BrokenDownTime::default();
    time.set_offset(Some(offset));
    time.to_string("%:z").expect("the offset is set")
}

/// Midnight stands for the start of its day, also in a zone whose offset changes then.
fn resolve_local_time(time: DateTime, zone: &TimeZone) -> Result<Timestamp, DateError> {
    let readings = zone.to_ambiguous_timestamp(time);
    let assumed_time = readings.compatible().map_err(|_| DateError::Malformed)?;
    match readings.offset() {
        AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after }
            if time.time() != Time::midnight() =>
        {
            Err(DateError::OffsetChange(OffsetChange {
                before,
                after,
                assumed_time,
            }))
        }
        _ => Ok(assumed_time),
    }
}

/// Parses a date with an optional time. `time_zone` applies if `text` has no UTC offset.
/// A time on 9999-12-31, which is past the range of [`Timestamp`], gives [`Timestamp::MAX`].
pub fn parse_timestamp(
    text: &str,
    order: Option<DateOrder>,
    time_zone: &TimeZone,
) -> Result<Timestamp, DateError> {
    if let Some(timestamp) = parse_sql_timestamp(text, time_zone) {
        return Ok(timestamp);
    }
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    if let Some(result) = parse_number(text) {
        return result;
    }
    let (date_time, written_zone) = match DATE_AND_TIME.captures(text) {
        Some(parts) => {
            let date_time = parse_date_time(&parts, order)?;
            (date_time, parse_written_zone(&parts, date_time)?)
        }
        None if text.len() >= "YYYYMMDDhhmmss".len()
            && text
                .bytes()
                .all(|byte| byte.is_ascii_digit() || byte == b'T') =>
        {
            let compact = DateTime::strptime("%Y%m%d%H%M%S", text.replace('T', ""));
            (compact.map_err(|_| DateError::Malformed)?, None)
        }
        None => (parse_date(text, order)?.into(), None),
    };
    if date_time.date() == Date::MAX {
        return Ok(Timestamp::MAX);
    }
    resolve_local_time(date_time, written_zone.as_ref().unwrap_or(time_zone))
}

/// Like [`parse_timestamp`], but reads a time within an [`OffsetChange`] as releases up to 0.6.0 did.
pub(super) fn parse_with_earlier_offset(
    text: &str,
    order: Option<DateOrder>,
    time_zone: &TimeZone,
) -> Result<Timestamp, DateError> {
    match parse_timestamp(text, order, time_zone) {
        Err(DateError::OffsetChange(change)) => Ok(change.assumed_time),
        result => result,
    }
}

/// Returns the time that release 0.4.0 read from `text`, if its zone may make it differ from that of
/// [`parse_timestamp`]. It ignored a zone in parentheses, and read `PST -08:00` as a POSIX rule.
pub(super) fn parse_former_timestamp(
    text: &str,
    order: Option<DateOrder>,
    time_zone: &TimeZone,
) -> Option<Timestamp> {
    if !text.contains(['(', '+']) && !text.contains(" -") {
        return None;
    }
    let parts = DATE_AND_TIME.captures(text)?;
    match split_suffix(&parts).1[..] {
        [offset, _] if offset.starts_with(['+', '-']) => None,
        [] | [_, _] => parse_with_former_zone(text, order, time_zone),
        _ => None,
    }
}

/// Parses a date with a time under the rules of release 0.4.0 for zones. They accept some text that
/// now gives [`DateError::UnknownZone`].
pub(super) fn parse_with_former_zone(
    text: &str,
    order: Option<DateOrder>,
    time_zone: &TimeZone,
) -> Option<Timestamp> {
    let parts = DATE_AND_TIME.captures(text)?;
    let zone = match &split_suffix(&parts).1[..] {
        [] => time_zone.clone(),
        [offset, _] if offset.starts_with(['+', '-']) => parse_zone(offset).ok()?,
        words => {
            let rule = words.concat().to_ascii_uppercase();
            parse_zone(&rule).or_else(|_| TimeZone::posix(&rule)).ok()?
        }
    };
    zone.to_timestamp(parse_date_time(&parts, order).ok()?).ok()
}

/// Returns whether `text` is how Oracle prints 9999-12-31 by default, which reads as 1999.
pub(super) fn is_truncated_last_date(text: &str) -> bool {
    (text.split(' ').next()).is_some_and(|day| day.eq_ignore_ascii_case("31-DEC-99"))
}

/// Returns whether `text` means "no expiry" but is no valid time: `0`, `0000-00-00 00:00:00`,
/// `00.00.0000`, a spreadsheet's day 0 or PostgreSQL's `infinity`.
pub(super) fn is_no_expiry_text(text: &str) -> bool {
    let day = text.split([' ', 'T']).next().unwrap_or_default();
    let is_zero = day.starts_with('0') && day.bytes().all(|byte| b"0-./".contains(&byte));
    is_zero
        || text.eq_ignore_ascii_case("infinity")
        || matches!(
            day,
            "1900-01-00" | "00/01/1900" | "00.01.1900" | "1/0/1900" | "01/00/1900"
        )
}

/// Reads `YYYY-MM-DD hh:mm:ss`, the most common spelling, without the cost of [`DATE_AND_TIME`].
/// Returns `None` for the year 9999 and for second 60, which have their own rules.
fn parse_sql_timestamp(text: &str, time_zone: &TimeZone) -> Option<Timestamp> {
    let pattern = (text.bytes()).map(|byte| if byte.is_ascii_digit() { b'0' } else { byte });
    if pattern.ne(*b"0000-00-00 00:00:00") || text.starts_with("9999") || text.ends_with("60") {
        return None;
    }
    resolve_local_time(text.parse().ok()?, time_zone).ok()
}

/// Returns the words after the time that are a year, and the others.
fn split_suffix<'a>(parts: &'a Captures) -> (Vec<&'a str>, Vec<&'a str>) {
    let is_year = |word: &&str| word.len() == 4 && word.bytes().all(|byte| byte.is_ascii_digit());
    parts["suffix"].split_whitespace().partition(is_year)
}

fn parse_date_time(parts: &Captures, order: Option<DateOrder>) -> Result<DateTime, DateError> {
    let year = split_suffix(parts).0.join(" ");
    let date = parse_date(&[&parts["date"], " ", &year].concat(), order)?;
    Ok(date.to_datetime(parse_time(parts).ok_or(DateError::Malformed)?))
}

/// Text in parentheses is the zone, unless it follows one, which it must not contradict.
fn parse_written_zone(parts: &Captures, time: DateTime) -> Result<Option<TimeZone>, DateError> {
    let comment_zone = (parts.name("comment"))
        .map(|comment| parse_zone_words(&Vec::from_iter(comment.as_str().split_whitespace())));
    let words = split_suffix(parts).1;
    if words.is_empty() {
        return comment_zone.transpose();
    }
    let zone = parse_zone_words(&words)?;
    match comment_zone {
        Some(Ok(other)) if other.to_timestamp(time).ok() != zone.to_timestamp(time).ok() => {
            Err(DateError::UnknownZone)
        }
        _ => Ok(Some(zone)),
    }
}

fn parse_zone_words(words: &[&str]) -> Result<TimeZone, DateError> {
    match words {
        // Go prints an offset before its abbreviation, and Rails after it.
        [offset, name] | [name, offset] if offset.starts_with(['+', '-']) => {
            let zone = parse_zone(offset)?;
            let is_same_zone = match name.starts_with(['+', '-']) {
                true => parse_zone(name)? == zone,
                false => {
                    is_zone_abbreviation(name) || parse_zone(name.trim_matches(['[', ']'])).is_ok()
                }
            };
            is_same_zone.then_some(zone).ok_or(DateError::UnknownZone)
        }
        _ => parse_zone(&words.concat()),
    }
}

/// Tells `PT`, `WIB`, `GMT+1` and the German "o'clock" from the words for a half of the day, such
/// as `PM`, `CH` and `nachm.`.
fn is_zone_abbreviation(word: &str) -> bool {
    word == "Uhr"
        || ["Atlantic", "Eastern", "Central", "Mountain", "Pacific"].contains(&word)
        || word.starts_with("GMT")
        || word.starts_with("UTC")
        || word.ends_with(['T', 't'])
        || word.chars().count() >= 3 && word.chars().all(char::is_uppercase)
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
        12 | 15 if LAST_DAY_UNIX_S.contains(&integer[..12].parse().ok()?) => Ok(Timestamp::MAX),
        // 12 digits could also be YYYYMMDDhhmm.
        13 => Timestamp::from_millisecond(integer.parse().ok()?),
        // A longer number that starts with 20 could be YYYYMMDDhhmmss and a fraction.
        16 | 19 if integer.starts_with('1') => {
            Timestamp::from_millisecond(integer[..13].parse().ok()?)
        }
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
        // SAS writes 25JAN2024.
        [compact]
            if matches!(compact.len(), 7 | 9)
                && compact.is_ascii()
                && compact.as_bytes()[2].is_ascii_alphabetic() =>
        {
            build_date(&compact[5..], &compact[2..5], &compact[..2])
        }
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
                (None, date, _) if text.contains('.') && !text.contains(['/', '-']) => date,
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

fn parse_time(parts: &Captures) -> Option<Time> {
    let get_part = |name| parts.name(name).map_or("0", |part| part.as_str());
    let hour = match (get_part("hour").parse().ok()?, get_part("meridiem")) {
        (hour, "0") => hour,
        (hour @ 1..=12, "A" | "a") => hour % 12,
        (hour @ 1..=12, _) => hour % 12 + 12,
        _ => return None,
    };
    let nanosecond = format!("{:0<9.9}", get_part("fraction")).parse().ok()?;
    Time::new(
        hour,
        get_part("minute").parse().ok()?,
        get_part("second").parse().ok()?,
        nanosecond,
    )
    .ok()
}

/// Parses the time zone of an option, a mapping or a column.
pub fn parse_time_zone(text: &str) -> Result<TimeZone, &'static str> {
    (TimeZone::get(text).or_else(|_| parse_zone(&text.replace(' ', "")))).or(Err(
        "expected a name such as America/Los_Angeles or an offset such as -08:00; an abbreviation such as PST or CST has several meanings",
    ))
}

/// Returns whether a column's name or a title may name a time zone other than UTC.
pub(super) fn names_time_zone(text: &str) -> bool {
    static ZONE: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"(?x) (?i: (utc|gmt) \s* [-+−] \s* [0:]*[1-9]
            | \b(africa|america|asia|australia|europe|pacific|us)/
            | \b(local(time)?|ortszeit|(pacific|mountain|central|eastern)\s+(standard|daylight|time)
                | [ecmp][sd]?t|[bijk]st|[ce]es?t|a[ecw][sd]t|nz[sd]t|sgt|hkt|brt|msk|mes?z|wib)\b )
            | \( \s* ([-+−][0-9]|(?i:pacific|mountain|central|eastern)|[A-FH-Z][A-Z]{1,3}T\s*\))";
        Regex::new(pattern).expect("the pattern is valid")
    });
    ZONE.is_match(&text.replace('_', " "))
}

/// Reads an offset, an IANA name, or an abbreviation with one meaning, unlike CST, IST or BST.
fn parse_zone(text: &str) -> Result<TimeZone, DateError> {
    let text = text.to_ascii_uppercase();
    let offset_hours = match text.as_str() {
        "PDT" => -7,
        "MDT" => -6,
        "EST" => -5,
        "EDT" => -4,
        "Z" | "UTC" | "GMT" | "WET" => 0,
        "CET" | "WEST" => 1,
        "CEST" | "EET" => 2,
        "EEST" => 3,
        "JST" => 9,
        other => {
            let name = other.trim_start_matches("UTC").trim_start_matches("GMT");
            let parser = jiff::fmt::temporal::DateTimeParser::new();
            // The parser also takes a POSIX rule, in which the offset has the opposite sign.
            return (parser.parse_time_zone(name).ok())
                .filter(|zone| name.starts_with(['+', '-']) || zone.iana_name().is_some())
                .ok_or(DateError::UnknownZone);
        }
    };
    Ok(TimeZone::fixed(offset(offset_hours)))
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
            "Thu Jan 25 21:30:00 UTC 2024",
            "Thu Jan 25 22:30:00 CET 2024",
            "Thu Jan 25 21:30:00 2024",
            "Thu Jan 25 22:30:00 2024 +0100",
            "Thu Jan 25 2024 22:30:00 GMT+0100 (Central European Standard Time)",
            "25-JAN-24 09.30.00.000000 PM",
            "25-JAN-24 10.30.00.000000000 PM +01:00",
            "2024-01-25-21.30.00.000000",
            "Jan 25 2024  9:30:00:000PM",
            "25JAN2024:21:30:00",
            "25/Jan/2024:21:30:00 +0000",
            "2024-01-25 15:30:00 -0600 CST",
            "Thu, 25 Jan 2024 13:30:00 PST -08:00",
            "2024-01-26 08:30:00 AEDT +11:00",
            "2024-01-26 06:30 (UTC+09:00)",
            "2024-01-25 22:30 (CET)",
            "2024-01-25 16:30:00 -0500 (EST)",
            "2024-01-25 16:30:00.000 America/New_York",
            "25-JAN-24 04.30.00 PM AMERICA/NEW_YORK",
            "20240125213000",
            "1706218200000000",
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
        for text in ["01/02/2024", "01-02-2024", "01.02.24", "Thu. 1/2/2024"] {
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
    fn only_a_time_of_day_within_an_offset_change_is_rejected() {
        let repeated = parse_in_utc("2024-11-03 01:30 America/New_York", None);
        assert!(matches!(repeated, Err(DateError::OffsetChange(_))));
        for (text, zone, expected) in [
            (
                "2024-10-27 01:59:59",
                "Europe/Berlin",
                "2024-10-26T23:59:59Z",
            ),
            (
                "2024-10-27 03:00:00",
                "Europe/Berlin",
                "2024-10-27T02:00:00Z",
            ),
            (
                "2024-10-27 02:30:00 CET",
                "Europe/Berlin",
                "2024-10-27T01:30:00Z",
            ),
            // That day started at 01:00.
            ("2018-11-04", "America/Sao_Paulo", "2018-11-04T03:00:00Z"),
        ] {
            let time = parse_timestamp(text, None, &TimeZone::get(zone).unwrap());
            assert_eq!(time.unwrap().to_string(), expected, "{text}");
        }
    }

    #[test]
    fn a_zone_with_two_readings_is_rejected() {
        for zone in ["CST", "(PST)", "(local)", "JST-09", "PST8", "UTC (+09:00)"] {
            let text = format!("2024-01-25 09:30 {zone}");
            assert_eq!(
                parse_in_utc(&text, None),
                Err(DateError::UnknownZone),
                "{text}"
            );
        }
    }

    #[test]
    fn invalid_dates_are_rejected() {
        assert_eq!(parse_in_utc("45316.5", None), Err(DateError::SerialNumber));
        for text in [
            "2023-02-29",
            "2024-01",
            "25.01.2024 25:00",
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
