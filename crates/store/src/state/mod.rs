//! The replicated state: its rows, and the deterministic effect of each operation. Every method blocks.

pub(crate) mod api_tokens;
pub(crate) mod applied;
pub(crate) mod audit;
pub(crate) mod disputes;
pub(crate) mod expiry;
pub(crate) mod ineffective_operations;
pub(crate) mod operations;
pub(crate) mod packed_id;
pub(crate) mod pending_rows;
pub(crate) mod read_ahead;
pub(crate) mod reports;
pub(crate) mod schema;
pub(crate) mod scoring;
pub(crate) mod standby;
pub(crate) mod statistics;
pub(crate) mod transaction;
pub(crate) mod write_policy;
