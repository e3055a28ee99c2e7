//! A node's part in its Raft group: links, leases, writes and recovery.

pub(crate) mod api_tokens;
pub(crate) mod expiry_check;
pub(crate) mod fence;
pub(crate) mod host;
pub(crate) mod import_volume;
pub(crate) mod lease;
pub(crate) mod link_report;
pub(crate) mod network;
pub(crate) mod node;
pub(crate) mod pacing;
pub(crate) mod recovery;
pub(crate) mod replica;
pub(crate) mod scoring_service;
pub(crate) mod write_copies;
pub(crate) mod write_timeout;
pub(crate) mod writer;
