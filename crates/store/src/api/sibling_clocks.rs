//! Carries the time that each of a member's nodes has observed to the others. The store does not read it.

use std::time::Duration;

use crate::api::store::Store;
use crate::replication::network::messages::Request;

const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The result of [`Store::fetch_sibling_clocks`].
pub struct SiblingClocks {
    /// One for each sibling that answered.
    pub clocks: Vec<Vec<u8>>,
    /// Whether every node answered, or a majority of a working group, which includes a good disk.
    pub is_complete: bool,
}

impl Store {
    /// Asks each connected sibling for its clock.
    pub async fn fetch_sibling_clocks(&self) -> SiblingClocks {
        let node = &self.inner.node;
        let has_lease = node.has_lease();
        let peers = node.links.list_connected_peers().into_iter();
        let calls = peers.map(|peer| async move {
            let reply = node.links.call(peer, Request::Clock, FETCH_TIMEOUT);
            reply.await.ok().flatten()
        });
        let replies = futures::future::join_all(calls).await;
        let clocks = Vec::from_iter(replies.into_iter().flatten());
        let (answer_count, node_count) = (clocks.len() + 1, node.group.len());
        SiblingClocks {
            clocks,
            is_complete: answer_count == node_count || (has_lease && 2 * answer_count > node_count),
        }
    }
}
