//! What a store needs from the member node that runs it.

use std::sync::Arc;

use futures::future::BoxFuture;

use crate::types::log_ids::LogPosition;

/// Returns what the node knows of the present.
pub type TimeSource = Arc<dyn Fn() -> nilhaven_time::TimeReading + Send + Sync>;

/// Decides, on the leader, when the reports or retractions at a log position may be acknowledged.
/// The second argument is whether they are part of a bulk import. `false` means that another leader must decide.
pub type WriteGate = Arc<dyn Fn(LogPosition, bool) -> BoxFuture<'static, bool> + Send + Sync>;

/// Returns whether the node reaches a majority of the relays, fast enough to publish.
pub type RelayCheck = Arc<dyn Fn() -> bool + Send + Sync>;

/// Returns the local node's encoded clock, which is empty if it has none.
pub type ClockSource = Arc<dyn Fn() -> Vec<u8> + Send + Sync>;

/// What a node is asked about its queries.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub enum TraceRequest {
    /// Its part in each request with this query ID.
    Attempts([u8; 16]),
    /// Its newest flagged queries.
    FlaggedQueries {
        /// Only lower query IDs are returned.
        after: Option<[u8; 16]>,
        /// The page size.
        limit: u16,
    },
}

/// Returns the local node's encoded answer.
pub type TraceSource = Arc<dyn Fn(TraceRequest) -> Vec<u8> + Send + Sync>;
