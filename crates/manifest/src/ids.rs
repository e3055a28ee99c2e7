//! Identifiers of organizations and nodes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A member's nodes have numbers below this. It bounds the connections that one member can open.
pub const MAX_MEMBER_NODES: u8 = 16;

/// Identifies a member organization. It is stable across manifest versions and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberId(pub u16);

impl fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies one process. It displays as `member-3-node-0` or `aggregator-2-committee-0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// One of a member's replicas.
    Member {
        /// The organization that runs the node.
        member: MemberId,
        /// The node's number within the organization.
        node: u8,
    },
    /// An aggregator organization's node in one committee.
    Aggregator {
        /// The organization's index in the manifest.
        aggregator: u8,
        /// The committee that the node belongs to.
        committee: u8,
    },
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member { member, node } => write!(formatter, "member-{member}-node-{node}"),
            Self::Aggregator {
                aggregator,
                committee,
            } => write!(formatter, "aggregator-{aggregator}-committee-{committee}"),
        }
    }
}
