//! What the member node gives to its store.

use futures::future::BoxFuture;
use nilhaven_protocol::query::QueryId;
use nilhaven_store::{FenceTag, Host, LogPosition, TraceRequest, Witness};
use nilhaven_time::TimeReading;

use super::node::Node;

impl Host for Node {
    fn read_time(&self) -> TimeReading {
        self.agreed_clock.read_time()
    }

    fn encode_clock(&self) -> Vec<u8> {
        (self.agreed_clock.get_observed_time())
            .and_then(|time| serde_json::to_vec(&time).ok())
            .unwrap_or_default()
    }

    fn has_relay_majority(&self) -> bool {
        self.can_reach_relays()
    }

    fn wait_for_publication(
        &self,
        position: LogPosition,
        is_import: bool,
    ) -> BoxFuture<'static, bool> {
        self.standby.wait_for_publication(position, is_import)
    }

    fn read_witness(&self) -> BoxFuture<'static, Witness> {
        self.standby.read_witness()
    }

    fn store_fence_tags(&self, tags: &[FenceTag]) -> bool {
        (self.driver).update_node(|state| state.store_fence_tags(tags))
    }

    fn find_traces(&self, request: TraceRequest) -> Vec<u8> {
        let json = match request {
            TraceRequest::Attempts(query_id) => {
                serde_json::to_vec(&self.list_local_attempts(QueryId(query_id)))
            }
            TraceRequest::FlaggedQueries { after, limit } => {
                let after = after.map(uuid::Uuid::from_bytes);
                serde_json::to_vec(&self.list_local_flagged_queries(after, limit))
            }
        };
        json.expect("API types have only string keys")
    }
}
