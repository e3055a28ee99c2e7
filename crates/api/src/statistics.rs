//! Bodies of `/v1/outcomes`, `/v1/statistics` and `/v1/statistics-backup`.

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::report::validate_currency;
use crate::revision::{deserialize_revision, get_first_revision, validate_revision};
use crate::{FieldError, ReportOutcome, Verdict};

/// What a payment has turned out to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentOutcome {
    /// The payment was fraudulent, whether or not it was stopped.
    Fraud,
    /// It was not.
    Legitimate,
}

/// The outcome of one of the member's own queries. Its layout is part of the store's formats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutcomeRecord {
    /// From the verdict. Its timestamp decides the day on which the outcome counts.
    pub query_id: Uuid,
    /// The verdict that the query got. Nodes keep no verdicts, so they cannot check it.
    pub verdict: Verdict,
    /// What the payment has turned out to be.
    pub outcome: PaymentOutcome,
    /// The payment's amount, in minor units of `currency`.
    pub amount_minor: Option<u64>,
    /// ISO 4217 code; present exactly when `amount_minor` is.
    pub currency: Option<String>,
    /// Only a higher revision replaces a saved outcome.
    #[serde(
        default = "get_first_revision",
        deserialize_with = "deserialize_revision",
        serialize_with = "serialize_revision"
    )]
    pub revision: u64,
}

/// A binary format needs the `Option` that [`deserialize_revision`] reads.
fn serialize_revision<S: serde::Serializer>(
    revision: &u64,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_some(revision)
}

impl OutcomeRecord {
    /// Checks every field and returns the canonical form.
    pub fn validate(self) -> Result<Self, FieldError> {
        if self.query_id.get_version_num() != 7 {
            let cause = "expected the query_id of a verdict, which is a UUIDv7";
            return Err(FieldError::new("query_id", cause));
        }
        Ok(Self {
            currency: validate_currency(self.amount_minor, self.currency.as_deref())?,
            revision: validate_revision(self.revision)?,
            ..self
        })
    }
}

/// Returns the UTC day of the timestamp in `query_id`, in days since 1970.
pub fn get_query_day(query_id: Uuid) -> u32 {
    ((query_id.as_u128() >> 80) as u64 / 86_400_000) as u32
}

/// Body of `POST /v1/outcomes`. If one outcome is invalid, none is saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutcomeBatchRequest {
    /// Up to [`crate::limits::MAX_BATCH_OUTCOMES`] outcomes, which apply in order.
    pub outcomes: Vec<OutcomeRecord>,
}

/// The answer to `POST /v1/outcomes` and to `POST /v1/statistics-backup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeBatchResponse {
    /// For each entry of the request: `created`, `duplicate`, `amended` or `conflict`.
    pub results: Vec<ReportOutcome>,
}

/// Numbers of live queries. Its layout is part of the store's formats.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictCounts {
    /// The requests that got a verdict. A retry or a hedge counts again.
    pub verdicts: u64,
    /// Those whose verdict was not `clear`.
    pub hits: u64,
    /// The hits in which the member had no live report of its own on any flagged identifier.
    pub peer_only_hits: u64,
}

impl VerdictCounts {
    /// Applies `combine` to each pair of counts.
    pub fn combine(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            verdicts: combine(self.verdicts, other.verdicts),
            hits: combine(self.hits, other.hits),
            peer_only_hits: combine(self.peer_only_hits, other.peer_only_hits),
        }
    }
}

/// The outcomes of one kind.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeTotal {
    /// Their number.
    pub count: u64,
    /// The sum of their amounts in each currency, up to [`crate::limits::MAX_AMOUNT_TOTAL`].
    pub amounts_minor: BTreeMap<String, u64>,
}

/// The answer to `GET /v1/statistics`: the member's own queries of a range of UTC days.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    /// The first day.
    pub from: Date,
    /// The last day.
    pub to: Date,
    /// What the nodes have counted.
    #[serde(flatten)]
    pub counts: VerdictCounts,
    /// `hits` divided by `verdicts`, or `None` without a verdict.
    pub hit_rate: Option<f64>,
    /// Hits whose outcome is `fraud`.
    pub confirmed_hits: OutcomeTotal,
    /// Hits whose outcome is `legitimate`.
    pub false_alarms: OutcomeTotal,
    /// `clear` verdicts whose outcome is `fraud`.
    pub missed_fraud: OutcomeTotal,
    /// `clear` verdicts whose outcome is `legitimate`.
    pub confirmed_clear: OutcomeTotal,
    /// The share of false alarms among the hits that have an outcome, or `None` without one.
    pub false_alarm_rate: Option<f64>,
}

/// One row of a member's statistics. Its layout is part of the store's and the backup's formats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum StatisticsRow {
    /// Everything that one process has counted for one day. Of two such rows, the higher counts stay.
    Counts {
        /// In days since 1970.
        unix_day: u32,
        /// A random number of the process.
        process_id: u32,
        /// The counts since the process started.
        counts: VerdictCounts,
    },
    /// The outcome of one query.
    Outcome(OutcomeRecord),
    /// An outcome that was corrected after a loss, and so may have a lower revision than a lost correction.
    LaterOutcome {
        /// The corrected outcome.
        record: OutcomeRecord,
        /// See [`crate::Provenance::history`].
        history: u32,
    },
}

impl StatisticsRow {
    /// Creates the row of `record`, which a client has written in `history`.
    pub fn from_outcome(record: OutcomeRecord, history: u32) -> Self {
        match history > 0 && record.revision > crate::FIRST_REVISION {
            true => Self::LaterOutcome { record, history },
            false => Self::Outcome(record),
        }
    }

    /// Returns the row's outcome and its history, unless it has counts.
    pub fn get_outcome(&self) -> Option<(&OutcomeRecord, u32)> {
        match self {
            Self::Counts { .. } => None,
            Self::Outcome(record) => Some((record, 0)),
            Self::LaterOutcome { record, history } => Some((record, *history)),
        }
    }
}

/// The answer to `GET /v1/statistics-backup`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatisticsPage {
    /// Up to [`crate::limits::MAX_BATCH_OUTCOMES`] rows.
    pub rows: Vec<StatisticsRow>,
    /// The parameter `after` of the next request, or `None` at the end.
    pub next_after: Option<String>,
}

/// Body of `POST /v1/statistics-backup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatisticsRestore {
    /// Those of a [`StatisticsPage`].
    pub rows: Vec<StatisticsRow>,
}
