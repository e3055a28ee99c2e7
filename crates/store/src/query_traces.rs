//! Carries a member's query traces between its nodes. The store does not read them.

use std::sync::Arc;
use std::time::Duration;

use crate::Store;
use crate::network::messages::Request;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the local node's encoded traces of a query ID.
pub type TraceSource = Arc<dyn Fn([u8; 16]) -> Vec<u8> + Send + Sync>;

impl Store {
    /// Sets what this node answers to [`Self::fetch_query_traces`].
    pub fn set_trace_source(&self, source: TraceSource) {
        *self.inner.node.trace_source.write() = Some(source);
    }

    /// Returns the number of each of the member's nodes with its traces of `query_id`, or with `None` if it
    /// did not answer.
    pub async fn fetch_query_traces(&self, query_id: [u8; 16]) -> Vec<(u8, Option<Vec<u8>>)> {
        let node = &self.inner.node;
        let calls = node.group.iter().map(|&peer| async move {
            let reply = node
                .links
                .call(peer, Request::QueryTraces(query_id), FETCH_TIMEOUT);
            (peer, reply.await.ok().flatten())
        });
        futures::future::join_all(calls).await
    }
}
