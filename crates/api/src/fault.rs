//! Lasting conditions that lose or weaken verdicts although the node is ready.

use serde::{Deserialize, Serialize};

/// One entry of `faults` in `GET /v1/status`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// The kind of fault.
    pub cause: FaultCause,
    /// The member that causes it; aggregators only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    /// The measurement and its probable cause, for an operator.
    pub detail: String,
}

/// The kind of a [`Fault`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultCause {
    /// The node's round trips to all other organizations are too long.
    OwnLinksSlow,
    /// The round trips to so many aggregators are too long that no majority is near.
    AggregatorsSlow,
    /// The member node takes too long to answer batches.
    OwnAnswersLate,
    /// The acceptors' votes reach the member node late.
    VotesSlow,
    /// Most of the member node's queries time out, and no other fault explains it.
    QueriesTimingOut,
    /// Most of the member node's verdicts omit members, and no other fault explains it.
    VerdictsIncomplete,
    /// The aggregator node's decision log takes too long to sync.
    DiskSlow,
    /// A member is absent and not covered.
    MemberMissing,
    /// A member's round trip is too long.
    MemberLinksSlow,
    /// A member answers batches much later than the others.
    MemberLate,
    /// The member lacks the OPRF budget to update the reports that an earlier release saved.
    MigrationStalled,
    /// A peer runs a release with another wire version.
    WrongProtocol,
    /// Two processes have one node number.
    DuplicateNode,
    /// A cause that a newer release added.
    #[serde(other)]
    Unknown,
}

impl FaultCause {
    /// The causes that a node reports, in declaration order.
    pub const ALL: [Self; 13] = [
        Self::OwnLinksSlow,
        Self::AggregatorsSlow,
        Self::OwnAnswersLate,
        Self::VotesSlow,
        Self::QueriesTimingOut,
        Self::VerdictsIncomplete,
        Self::DiskSlow,
        Self::MemberMissing,
        Self::MemberLinksSlow,
        Self::MemberLate,
        Self::MigrationStalled,
        Self::WrongProtocol,
        Self::DuplicateNode,
    ];

    /// Returns the cause as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::OwnLinksSlow => "own_links_slow",
            Self::AggregatorsSlow => "aggregators_slow",
            Self::OwnAnswersLate => "own_answers_late",
            Self::VotesSlow => "votes_slow",
            Self::QueriesTimingOut => "queries_timing_out",
            Self::VerdictsIncomplete => "verdicts_incomplete",
            Self::DiskSlow => "disk_slow",
            Self::MemberMissing => "member_missing",
            Self::MemberLinksSlow => "member_links_slow",
            Self::MemberLate => "member_late",
            Self::MigrationStalled => "migration_stalled",
            Self::WrongProtocol => "wrong_protocol",
            Self::DuplicateNode => "duplicate_node",
            Self::Unknown => "unknown",
        }
    }

    /// Returns whether faults with this cause have a [`Fault::member`].
    pub fn has_member(self) -> bool {
        matches!(
            self,
            Self::MemberMissing | Self::MemberLinksSlow | Self::MemberLate
        )
    }
}
