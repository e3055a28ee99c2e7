//! Drives the publishing of standby tables, on its own thread and its own connections.

mod aggregator;
mod authenticator;
mod bandwidth;
mod coverage;
mod links;
mod member;
mod memory;
mod minimum_files;
mod payload_files;
mod relay_attestation;
mod store_tasks;

pub use aggregator::AggregatorStandby;
pub use member::MemberStandby;
