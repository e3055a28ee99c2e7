//! Messages between two nodes of one member.

use serde::{Deserialize, Serialize};

use super::{MessageError, require};
use crate::member::{Outcome, Query, Ticket};
use crate::query::MAX_IDENTIFIERS;

/// From a member node to a sibling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiblingMessage {
    /// The sender's heartbeat.
    Ping {
        /// Whether the sender reaches the aggregators that the queries of some committee need.
        has_quorums: bool,
    },
    /// A query that the sender cannot submit. The receiver does not pass it on.
    Query(Ticket, Box<Query>),
    /// How the query with this ticket of the receiver ended.
    Outcome(Ticket, Outcome),
    /// The sender's recent round trip to its t-th nearest aggregator, in microseconds.
    QuorumRoundTrip(u32),
}

impl SiblingMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        let Self::Query(_, query) = self else {
            return Ok(());
        };
        let mut lengths = query
            .identifiers
            .iter()
            .map(|identifier| identifier.0.len());
        require(
            (1..=MAX_IDENTIFIERS).contains(&lengths.len())
                && lengths.all(|length| length <= nilhaven_crypto::oprf::MAX_INPUT_LENGTH),
            "a query needs 1 to 8 identifiers of at most 65535 bytes",
        )
    }
}
