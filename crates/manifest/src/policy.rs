//! The mapping from opened sums to verdicts.

use serde::{Deserialize, Serialize};

/// The classification of one identifier, ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// No responder flagged the identifier.
    Clear,
    /// Flagged, but below both thresholds of the policy.
    Suspicious,
    /// At least one threshold of the policy is reached.
    KnownFraud,
}

/// The thresholds of [`Verdict::KnownFraud`]. Reaching either one is sufficient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The lowest sum of levels that is known fraud.
    pub known_fraud_score_sum: u32,
    /// The lowest number of flagging members that is known fraud.
    pub known_fraud_flagged_by: u32,
}

impl Default for Policy {
    /// Levels are at most 4, so no single member can reach either default threshold.
    fn default() -> Self {
        Self {
            known_fraud_score_sum: 5,
            known_fraud_flagged_by: 3,
        }
    }
}

impl Policy {
    /// Classifies an identifier from the sum of its levels and the count of nonzero levels.
    pub fn classify(&self, score_sum: u32, flagged_by: u32) -> Verdict {
        if flagged_by == 0 {
            Verdict::Clear
        } else if score_sum >= self.known_fraud_score_sum
            || flagged_by >= self.known_fraud_flagged_by
        {
            Verdict::KnownFraud
        } else {
            Verdict::Suspicious
        }
    }
}
