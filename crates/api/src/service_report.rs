//! The body of `GET /v1/service-report`.

use std::fmt;
use std::str::FromStr;

use jiff::civil::Date;
use jiff::{Timestamp, tz::Offset};
use serde::{Deserialize, Serialize};

/// A calendar month in UTC, written as `2027-01`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Month(Date);

impl From<Timestamp> for Month {
    fn from(time: Timestamp) -> Self {
        Self(Offset::UTC.to_datetime(time).date().first_of_month())
    }
}

impl fmt::Display for Month {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.strftime("%Y-%m").fmt(formatter)
    }
}

impl FromStr for Month {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let month = format!("{text}-01").parse().ok().map(Self);
        // The date parser also accepts a time with an offset, which `-01` would complete.
        (month.filter(|month| month.to_string() == text))
            .ok_or("expected a year and a month, such as 2027-01")
    }
}

impl From<Month> for String {
    fn from(month: Month) -> Self {
        month.to_string()
    }
}

impl TryFrom<String> for Month {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// The availability and latency of each member in one month, as one aggregator node saw them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ServiceReport {
    /// The month of the samples.
    pub month: Month,
    /// Everybody that was a member during a sample, ordered by name.
    pub members: Vec<MemberService>,
}

/// One member's line of a [`ServiceReport`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MemberService {
    /// The member's name in the manifest.
    pub name: String,
    /// The seconds in which the member answered in time.
    pub live_s: u64,
    /// The other seconds in which its holders could answer for it.
    pub covered_s: u64,
    /// The seconds in which it was neither live nor covered.
    pub missing_s: u64,
    /// `live_s` as a fraction of all three.
    pub availability: f64,
    /// The median response time, with the round trip, or `None` if the member never answered.
    pub response_p50_ms: Option<u16>,
    /// The 99th percentile of that time.
    pub response_p99_ms: Option<u16>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn month_changes_at_midnight_utc() {
        for (time, expected) in [
            ("2027-02-01T00:59:59+01:00", "2027-01"),
            ("2027-02-01T00:00:00Z", "2027-02"),
        ] {
            let month = Month::from(time.parse::<Timestamp>().unwrap());
            assert_eq!(month.to_string(), expected);
            assert_eq!(expected.parse(), Ok(month));
        }
    }

    #[test]
    fn month_rejects_other_text() {
        for text in [
            "",
            "2027",
            "2027-13",
            "27-01",
            "2027-01-15",
            "../2027-01",
            "2027-01-15T10:00",
        ] {
            assert!(text.parse::<Month>().is_err(), "{text}");
        }
    }
}
