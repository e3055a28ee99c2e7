//! Runtime parts that member and aggregator nodes share.

mod bulk_pool;
pub mod clock;
mod manifests;
mod network;
pub mod process;

pub use bulk_pool::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
pub use manifests::Manifests;
pub use network::Network;
