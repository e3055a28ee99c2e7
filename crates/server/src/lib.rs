//! Connects the member and aggregator state machines to sockets, threads and disks.

pub mod aggregator;
mod bulk_pool;
pub mod clock;
mod data_owner;
mod huge_pages;
mod manifest_relay;
mod manifests;
pub mod member;
mod network;
pub mod process;
mod wake_pacing;

pub use bulk_pool::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
pub use data_owner::claim_data_directory;
pub use manifests::Manifests;
pub use network::Network;
pub use wake_pacing::{estimate_thread_delay, get_busy_time, set_query_rate};
