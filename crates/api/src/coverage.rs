//! Whether other members can answer for a member while it is absent.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A member's coverage, as a majority of the aggregators reports it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Whether a table holder and a key holder can answer for the member.
    pub covered: bool,
    /// Why `covered` is false.
    pub reason: Option<UncoveredReason>,
    /// Number of reachable members that have the current tables; 0 unless `covered`.
    pub table_holders: u8,
    /// Number of reachable members that have the current keys; 0 unless `covered`.
    pub key_holders: u8,
    /// What would happen if all of the member's nodes stopped now.
    #[serde(default)]
    pub maintenance: Maintenance,
}

/// The effect of stopping a member on the queries of the others, given who is absent already.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Maintenance {
    /// Every query would get a verdict over the same members as now.
    Safe,
    /// Some verdicts would omit this member.
    NotCovered,
    /// Some verdicts would omit another member, for which this one answers.
    OthersNotCovered,
    /// Some member's queries would be refused.
    QueriesRefused,
    /// No majority of the aggregators gives an assessment, as in release 0.3.0.
    #[default]
    Unknown,
}

impl Maintenance {
    /// Every value.
    pub const ALL: [Self; 5] = [
        Self::Safe,
        Self::NotCovered,
        Self::OthersNotCovered,
        Self::QueriesRefused,
        Self::Unknown,
    ];
}

impl fmt::Display for Maintenance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Safe => "no verdict would change",
            Self::NotCovered => "some verdicts would omit it and its cohort mates",
            Self::OthersNotCovered => {
                "some verdicts would omit another member that is absent, and its cohort mates"
            }
            Self::QueriesRefused => "other members' queries would be refused",
            Self::Unknown => "no majority of the aggregators assesses the effect",
        })
    }
}

/// What an aggregator expects a member's own queries to get.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryForecast {
    /// Verdicts that count every member.
    Complete,
    /// Verdicts that omit some members.
    Incomplete,
    /// Refusals, because fewer than k live members count.
    Refused,
}

impl QueryForecast {
    /// Every value.
    pub const ALL: [Self; 3] = [Self::Complete, Self::Incomplete, Self::Refused];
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
