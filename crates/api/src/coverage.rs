//! Whether other members can answer for a member while it is absent.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A member's coverage, as a majority of the aggregators reports it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Whether verdicts would still count the member if all of its nodes stopped now.
    pub covered: bool,
    /// Why `covered` is false.
    pub reason: Option<UncoveredReason>,
    /// Number of reachable members that have the current tables; 0 unless `covered`.
    pub table_holders: u8,
    /// Number of reachable members that have the current keys; 0 unless `covered`.
    pub key_holders: u8,
}

/// Why a member is not covered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UncoveredReason {
    /// The manifest gives the member no holders.
    NoHolders,
    /// No majority of the aggregators is connected and recovered.
    AggregatorsUnavailable,
    /// All table holders, or all key holders, are unreachable.
    HoldersUnreachable,
    /// The member has acknowledged writes that its holders do not have, as during an import.
    Withdrawn,
    /// The member's tables are still being built or sent.
    Publishing,
}

impl UncoveredReason {
    /// Every reason.
    pub const ALL: [Self; 5] = [
        Self::NoHolders,
        Self::AggregatorsUnavailable,
        Self::HoldersUnreachable,
        Self::Withdrawn,
        Self::Publishing,
    ];
}

impl fmt::Display for UncoveredReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NoHolders => "it has no holders",
            Self::AggregatorsUnavailable => "no majority of aggregators is connected and recovered",
            Self::HoldersUnreachable => "all of its table holders or key holders are unreachable",
            Self::Withdrawn => "its holders lack acknowledged writes, as during an import",
            Self::Publishing => "its tables have not reached its holders yet",
        })
    }
}
