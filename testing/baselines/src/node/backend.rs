//! Puts the gateway behind Nilhaven's own HTTP server. It serves queries and status, and refuses the rest.

use std::time::SystemTime;

use nilhaven_api::NodeStatus;
use nilhaven_http::{MemberBackend, NodeBackend, QueryError, QueryOutcome, ValidQuery};

use super::gateway::Gateway;

impl NodeBackend for Gateway {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        Vec::from_iter((!self.is_fully_connected()).then(|| "a link is down".to_owned()))
    }

    async fn get_status(&self) -> NodeStatus {
        NodeStatus {
            ready: self.is_fully_connected(),
            external_bytes_sent: self.get_external_byte_count(),
            ..NodeStatus::default()
        }
    }
}

impl nilhaven_http::DisputeBackend for Gateway {}

impl nilhaven_http::StatisticsBackend for Gateway {}

impl MemberBackend for Gateway {
    fn get_unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_millis() as u64
    }

    /// A peer keeps no state by query ID, so derived IDs need not agree between nodes.
    fn get_member_secret(&self) -> [u8; 32] {
        rand::random()
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        Ok(self.answer_query(query).await)
    }
}
