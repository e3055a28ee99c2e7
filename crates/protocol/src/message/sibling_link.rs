//! Messages between two nodes of one member.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{MessageError, require};
use crate::log_history::{MAX_RESTARTS, RestartId, RunPosition};
use crate::member::{Outcome, Query, Ticket};
use crate::query::MAX_IDENTIFIERS;
use crate::suspect_ids::SuspectIds;
use crate::time::Micros;

/// The most retired runs of one committee that a member node remembers.
pub const MAX_RETIRED_RUNS: usize = 64;

/// From a member node to a sibling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum SiblingMessage {
    /// The sender's heartbeat.
    Ping {
        /// Whether the sender reaches the aggregators that the queries of some committee need.
        has_quorums: bool,
    },
    /// A query for the receiver to serve, and the time on the receiver's monotonic clock by which its outcome must
    /// leave. The receiver does not pass it on.
    Query(Ticket, Box<Query>, Micros),
    /// How the query with this ticket of the receiver ended.
    Outcome(Ticket, Outcome),
    /// How fast the sender is. It precedes each periodic ping.
    Status(SiblingStatus),
    /// What the sender knows of each committee's decision log. It precedes any query that depends on it.
    Logs(Vec<SiblingLog>),
    /// How many milliseconds the sender's query IDs may be ahead of the committee's clock. Sent only above 500.
    Lead(u64),
}

/// What decides whether a member node serves its siblings' queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingStatus {
    /// The sender's monotonic clock.
    pub sent_at: Micros,
    /// The least recent difference between the sender's clock at the arrival of a status and its `sent_at`.
    /// The differences of both directions add up to the link's round trip.
    pub clock_difference: Option<i64>,
    /// The sender's recent round trip to its t-th nearest aggregator, in microseconds.
    pub quorum_round_trip: Option<u32>,
    /// The mean time for which the sender's inputs have recently waited for its cores or its network, in microseconds.
    pub input_wait: u32,
    /// Whether the sender's machine has no CPU time left for another node's work.
    pub is_saturated: bool,
}

/// What a member node knows of one committee's decision log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingLog {
    /// The committee.
    pub committee: u8,
    /// The runs of acceptors that have had a successor.
    pub retired_run_ids: Vec<u32>,
    /// The restart in which the sender has last found a loss, and then the other restarts of that loss.
    pub loss_restarts: Vec<RestartId>,
    /// The last restarts that the sender has checked, if it serves queries.
    pub served_restarts: Vec<RestartId>,
    /// The last restarts for which `suspects` has every ID whose value the sender has seen and may have lost.
    pub checked_restarts: Vec<RestartId>,
    /// The last position that the sender has seen of each aggregator that it no longer hears.
    pub idle_runs: BTreeMap<u8, RunPosition>,
    /// The IDs that the sender has found to be suspect.
    pub suspects: SuspectIds,
    /// The IDs below this timestamp are suspect too, unless the committee's clock steps back.
    pub clock_dated_end_ms: u64,
    /// For each node of the member, the timestamps that the last loss has made suspect, although it had not used them.
    pub unused_timestamps: BTreeMap<u8, Range<u64>>,
}

impl SiblingMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        if let Self::Logs(logs) = self {
            let is_valid = |log: &SiblingLog| {
                log.retired_run_ids.len() <= MAX_RETIRED_RUNS
                    && log.served_restarts.len() <= MAX_RESTARTS
                    && log.checked_restarts.len() <= MAX_RESTARTS
                    && log.loss_restarts.len() <= MAX_RESTARTS
            };
            return require(
                logs.is_sorted_by(|left, right| left.committee < right.committee)
                    && logs.iter().all(is_valid),
                "logs need ascending committees, each with at most 64 runs and restarts",
            );
        }
        let Self::Query(_, query, _) = self else {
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
