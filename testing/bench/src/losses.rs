//! Why a query got no verdict within the deadline.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::record::{DEADLINE_US, Outcome, QueryRecord};

/// The cause of a lost query. `Display` gives its key in the summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossCause {
    /// A verdict after the deadline.
    LateVerdict,
    /// A verdict that was late only because the generator sent the query late.
    GeneratorLag,
    /// A refusal with `final` true, and its `cause`.
    FinalRefusal(&'static str),
    /// A refusal with `final` false, and its `cause`.
    ProvisionalRefusal(&'static str),
    /// An HTTP status other than 200.
    HttpError(u16),
    /// Status 200 without an answer.
    Malformed,
    /// No response.
    Unanswered,
}

impl LossCause {
    /// Returns `None` for a verdict within the deadline.
    pub(crate) fn from_record(record: &QueryRecord) -> Option<Self> {
        let round_trip_us = record.latency_us.saturating_sub(record.lag_us);
        Some(match record.outcome {
            Outcome::Verdict { .. } if record.latency_us <= DEADLINE_US => return None,
            Outcome::Verdict { .. } if round_trip_us <= DEADLINE_US => Self::GeneratorLag,
            Outcome::Verdict { .. } => Self::LateVerdict,
            Outcome::Refusal { is_final, cause } if is_final => Self::FinalRefusal(cause.as_str()),
            Outcome::Refusal { cause, .. } => Self::ProvisionalRefusal(cause.as_str()),
            Outcome::HttpError(status) => Self::HttpError(status),
            Outcome::Malformed => Self::Malformed,
            Outcome::NoResponse => Self::Unanswered,
        })
    }
}

impl fmt::Display for LossCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LateVerdict => formatter.write_str("late_verdict"),
            Self::GeneratorLag => formatter.write_str("generator_lag"),
            Self::FinalRefusal(cause) => write!(formatter, "final_{cause}"),
            Self::ProvisionalRefusal(cause) => formatter.write_str(cause),
            Self::HttpError(status) => write!(formatter, "http_{status}"),
            Self::Malformed => formatter.write_str("malformed"),
            Self::Unanswered => formatter.write_str("unanswered"),
        }
    }
}

impl Serialize for LossCause {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
