//! Carries a member's query traces between its nodes. The store does not read them.

use std::sync::Arc;
use std::time::Duration;

use crate::Store;
use crate::network::messages::Request;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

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

impl Store {
    /// Sets what this node answers to [`Self::fetch_query_traces`].
    pub fn set_trace_source(&self, source: TraceSource) {
        *self.inner.node.trace_source.write() = Some(source);
    }

    /// Returns the number of each of the member's nodes with its answer to `request`, or with `None` if it
    /// did not answer.
    pub async fn fetch_query_traces(&self, request: TraceRequest) -> Vec<(u8, Option<Vec<u8>>)> {
        let node = &self.inner.node;
        let calls = node.group.iter().map(|&peer| async move {
            let reply = node
                .links
                .call(peer, Request::QueryTraces(request), FETCH_TIMEOUT);
            (peer, reply.await.ok().flatten())
        });
        futures::future::join_all(calls).await
    }
}
