//! Carries a member's query traces between its nodes. The store does not read them.

use std::time::Duration;

use crate::api::store::Store;
use crate::replication::host::TraceRequest;
use crate::replication::network::messages::Request;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

impl Store {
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
