//! Bodies of the `/v1/disputes` and `/v1/incoming-disputes` routes.

use jiff::Timestamp;
use nilhaven_identifier::{NormalizedIdentifier, Rules};
use serde::{Deserialize, Serialize};

use crate::limits::{DEFAULT_REVIEW_PERIOD_S, MAX_REVIEW_PERIOD_S};
use crate::{FieldError, Identifier, normalize_identifier, validate_report_id};

/// Body of `POST /v1/disputes`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisputeRequest {
    /// The client's own reference, unique within the member. No other organization sees it.
    pub dispute_id: String,
    /// The identifier whose flags are disputed.
    pub identifier: Identifier,
    /// How long each flagger has for its review; by default [`DEFAULT_REVIEW_PERIOD_S`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub review_period_s: Option<u32>,
}

/// A dispute in canonical form.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ValidDispute {
    /// See [`DisputeRequest::dispute_id`].
    pub dispute_id: String,
    /// See [`DisputeRequest::identifier`].
    pub identifier: NormalizedIdentifier,
    /// From 1 to [`MAX_REVIEW_PERIOD_S`].
    pub review_period_s: u32,
}

impl DisputeRequest {
    /// Checks every field and returns the canonical form.
    pub fn validate(self) -> Result<ValidDispute, FieldError> {
        validate_dispute_id(&self.dispute_id)?;
        let identifier = normalize_single_identifier(&self.identifier)?;
        let review_period_s = self.review_period_s.unwrap_or(DEFAULT_REVIEW_PERIOD_S);
        if !(1..=MAX_REVIEW_PERIOD_S).contains(&review_period_s) {
            let cause = format!("expected an integer from 1 to {MAX_REVIEW_PERIOD_S}");
            return Err(FieldError::new("review_period_s", cause));
        }
        Ok(ValidDispute {
            dispute_id: self.dispute_id,
            identifier,
            review_period_s,
        })
    }
}

/// Normalizes the field `identifier` of a body.
pub(crate) fn normalize_single_identifier(
    identifier: &Identifier,
) -> Result<NormalizedIdentifier, FieldError> {
    normalize_identifier(identifier, 0, Rules::Current).map_err(|error| FieldError {
        field: error.field.replace("identifiers[0]", "identifier"),
        ..error
    })
}

/// Checks that `dispute_id` follows the rules of a report ID.
pub fn validate_dispute_id(dispute_id: &str) -> Result<(), FieldError> {
    validate_report_id(dispute_id).map_err(|error| FieldError::new("dispute_id", error.cause))
}

/// The progress of one of the member's own disputes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisputeState {
    /// Some member's review period has not ended, or it is down.
    Open,
    /// The count is known.
    Closed,
    /// The members or the aggregators have changed in a way that prevents the count. The flaggers still get the dispute.
    Cancelled,
    /// Some member did not vote in time, so there will be no count.
    Expired,
}

/// The final count of a dispute. Its layout is part of the store's formats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeCount {
    /// The members that flagged the identifier when the dispute reached them.
    pub flagged_by: u32,
    /// Those of them whose staff decided within the review period.
    pub reviewed_by: u32,
}

/// One of the member's own disputes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// The ID from the request.
    pub dispute_id: String,
    /// Whether the count is known.
    pub state: DisputeState,
    /// When the member saved the dispute.
    pub opened_at: Timestamp,
    /// The earliest time of the count. A member that gets the dispute late delays it.
    pub review_ends_at: Timestamp,
    /// `None` unless `state` is [`DisputeState::Closed`].
    pub count: Option<DisputeCount>,
}

/// One page of disputes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputePage<T> {
    /// The member's own are in the order of their IDs, and incoming ones oldest first.
    pub disputes: Vec<T>,
    /// The `after` parameter of the next page, or `None` at the end.
    pub next_after: Option<String>,
}

/// What a flagger's staff do about a dispute. Only a later variant can replace a decision, so a
/// delayed retry undoes nothing. The order is part of the store's formats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// The reports stop counting for the disputed identifier, and are unchanged.
    Suspend,
    /// The reports count, also if they were suspended.
    Uphold,
    /// The reports are retracted and erased.
    Retract,
}

impl Decision {
    /// All decisions, in ascending order.
    pub const ALL: [Self; 3] = [Self::Suspend, Self::Uphold, Self::Retract];

    /// Returns the decision as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Suspend => "suspend",
            Self::Uphold => "uphold",
            Self::Retract => "retract",
        }
    }
}

/// Body of `PUT /v1/incoming-disputes/{id}/decision`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DecisionRequest {
    /// What happens to the dispute's reports.
    pub decision: Decision,
}

/// A dispute about an identifier that the member flags. It does not name the disputer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingDispute {
    /// 40 hexadecimal digits, the same at every flagger.
    pub id: String,
    /// The member's reports on the identifier; after `suspend` or `retract`, those that it has suspended or
    /// retracted. It has the first [`crate::limits::MAX_DISPUTED_REPORTS`] IDs.
    pub report_ids: Vec<String>,
    /// The number of those reports, without that limit.
    pub report_count: u64,
    /// The number of reports in which this or another dispute suspends the identifier.
    pub suspended_count: u64,
    /// The reports that have named the identifier only after `suspend` or `retract`, which does not
    /// apply to them. It has the same limit.
    pub later_report_ids: Vec<String>,
    /// The disputed identifier, or `None` once no report has it.
    pub identifier: Option<Identifier>,
    /// When the dispute arrived.
    pub received_at: Timestamp,
    /// A later decision takes effect, but does not count as a review.
    pub review_ends_at: Timestamp,
    /// `None` until the staff decide.
    pub decision: Option<Decision>,
}
