//! What a store needs from the member node that runs it.

use std::any::Any;
use std::sync::Arc;

use futures::future::BoxFuture;
use nilhaven_time::TimeReading;
use tokio::sync::SetOnce;

use super::fence::FenceTag;
use super::recovery::history::Witness;
use crate::types::log_ids::LogPosition;

/// The services of a member node. Only [`Self::find_traces`] may block, and no lookup calls any of them.
pub trait Host: Any + Send + Sync {
    /// Returns what the node knows of the present. It decides expiry and decay.
    fn read_time(&self) -> TimeReading;

    /// Returns the node's answer to [`crate::Store::fetch_sibling_clocks`], which is empty if it has no clock.
    fn encode_clock(&self) -> Vec<u8>;

    /// Returns whether the node reaches a majority of the relays, fast enough to publish.
    fn has_relay_majority(&self) -> bool;

    /// The *write gate*: decides, on the leader, when the writes up to `position` may be acknowledged.
    /// `is_import` is whether they are part of a bulk import. `false` means that another leader must decide.
    fn wait_for_publication(
        &self,
        position: LogPosition,
        is_import: bool,
    ) -> BoxFuture<'static, bool>;

    /// Reads the member's newest witness as of the call or later, however long that takes.
    fn read_witness(&self) -> BoxFuture<'static, Witness>;

    /// Returns whether the member has a fence. Only a group in a test lacks one.
    fn has_fence(&self) -> bool {
        true
    }

    /// Adds `tags` to the member's fence without waiting, and returns whether all of them are stored.
    fn store_fence_tags(&self, tags: &[FenceTag]) -> bool;

    /// Returns the node's encoded answer to [`crate::Store::fetch_query_traces`].
    fn find_traces(&self, request: TraceRequest) -> Vec<u8>;
}

/// It is empty until [`crate::Store::set_host`], because the host needs the store to start.
pub(crate) type SharedHost = Arc<SetOnce<Arc<dyn Host>>>;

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
