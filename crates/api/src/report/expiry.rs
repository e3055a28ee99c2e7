//! The values that databases and runtimes write for "no expiry".

use jiff::{
    Timestamp,
    civil::{Date, date},
    tz::TimeZone,
};
use serde::{Deserialize, Deserializer, de::Error as _};

/// The zero of .NET and Go, of Windows file times, of SQL Server's two types, of spreadsheets and
/// of Unix time.
const ZERO_DATES: [Date; 6] = [
    date(1, 1, 1),
    date(1601, 1, 1),
    date(1753, 1, 1),
    date(1900, 1, 1),
    date(1899, 12, 30),
    date(1970, 1, 1),
];

/// Returns whether `time` is a zero date in any time zone.
pub(super) fn is_zero_time(time: Timestamp) -> bool {
    let day = TimeZone::UTC.to_datetime(time).date();
    (ZERO_DATES.iter()).any(|zero| day.duration_since(*zero).abs().as_hours() <= 24)
}

/// Reads an optional RFC 3339 time. 9999-12-31 is past the range of [`Timestamp`].
pub(super) fn deserialize_expiry<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Timestamp>, D::Error> {
    let Some(text) = Option::<String>::deserialize(deserializer)? else {
        return Ok(None);
    };
    match text.parse() {
        Ok(time) => Ok(Some(time)),
        Err(_) if text.starts_with("0000-00-00") || text.starts_with("9999-12-31") => Ok(None),
        Err(error) => Err(D::Error::custom(error)),
    }
}
