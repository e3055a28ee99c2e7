//! Connects the member and aggregator state machines to sockets, threads and disks.

pub mod aggregator;
mod attestation;
pub mod budget_metrics;
mod clock;
mod core_contention;
mod data_owner;
mod disputes;
mod driver;
mod faults;
mod hop_trace;
mod http_certificate;
mod huge_pages;
mod manifest_approval;
mod manifest_conflicts;
mod manifest_delta;
mod manifest_relay;
mod manifest_writer;
mod manifests;
pub mod member;
mod network;
mod node_certificate;
pub mod process;
mod query_metrics;
mod scheduling;
mod standby;
mod step_load;
mod step_timer;
mod thread_pools;
mod variant;
mod wake_pacing;

pub use data_owner::claim_data_directory;
pub use huge_pages::request_huge_code_pages;
pub use manifests::Manifests;
pub use network::Network;
pub use wake_pacing::set_wake_interval;
