//! The identities of Raft runs and of log entries.

use std::fmt;

use serde::{Deserialize, Serialize};

type LeaderId = openraft::impls::leader_id_adv::LeaderId<u64, RaftId>;
pub(crate) type LogId = openraft::LogId<LeaderId>;
pub(crate) type Vote = openraft::Vote<LeaderId>;

/// The identity of one run of Raft on one node: 56 random bits, then the node number.
///
/// An ID is never used again after its run stops, so to Raft a node never restarts and can never
/// forget a vote or an entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct RaftId(u64);

impl RaftId {
    pub(crate) fn new(incarnation: u64, node: u8) -> Self {
        Self(incarnation << 8 | u64::from(node))
    }

    pub(crate) fn generate(node: u8) -> Self {
        Self::new(rand::random(), node)
    }

    pub(crate) fn get_node(self) -> u8 {
        self.0 as u8
    }
}

impl From<u64> for RaftId {
    fn from(value: u64) -> Self {
        Self(value)
    }
}

impl From<RaftId> for u64 {
    fn from(raft_id: RaftId) -> Self {
        raft_id.0
    }
}

impl fmt::Display for RaftId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:x}", self.get_node(), self.0 >> 8)
    }
}

pub(crate) fn create_log_id(term: u64, leader: RaftId, index: u64) -> LogId {
    LogId::new(
        LeaderId {
            term,
            node_id: leader,
        },
        index,
    )
}

/// The position of a log entry, totally ordered across leaders, generations and restores.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// Starts at 0, and is raised by [`crate::Store::advance_past`] and [`crate::Store::accept_loss`].
    pub epoch: u64,
    /// The Raft term, whose upper half is the generation.
    pub term: u64,
    /// The leader's Raft ID. One term can have several leaders, in ascending order of ID.
    pub leader: u64,
    /// The entry's index.
    pub index: u64,
}

impl LogPosition {
    pub(crate) fn new(epoch: u64, log_id: LogId) -> Self {
        Self {
            epoch,
            term: log_id.leader_id.term,
            leader: log_id.leader_id.node_id.0,
            index: log_id.index,
        }
    }

    pub(crate) fn to_log_id(self) -> LogId {
        create_log_id(self.term, self.leader.into(), self.index)
    }
}

/// The upper half of an epoch counts the losses that the member's operator has accepted.
pub(crate) const HISTORY_NUMBER_SHIFT: u32 = 32;

pub(crate) fn get_history_number(epoch: u64) -> u64 {
    epoch >> HISTORY_NUMBER_SHIFT
}

/// Identifies the log that a run has compared with the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryIdentity {
    /// The Raft ID that began the log.
    pub founder: u64,
    /// The number of accepted losses. Current stores with the same `founder` and `number` have
    /// each other's acknowledged writes.
    pub number: u64,
    /// The Raft ID that began the present generation. A generation loses no committed entry, even
    /// if it is behind, and never resumes once another has started.
    pub generation_founder: u64,
}
