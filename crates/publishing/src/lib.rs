//! Gets an owner's standby tables to its holders, and lets each coordinator choose a version.
//!
//! A member node drives one [`StandbyMember`], and an aggregator node one [`StandbyAggregator`].
//! Neither performs I/O or reads a clock, and all randomness derives from a seed.
//! `docs/standby.md` describes the protocol.

mod aggregator;
mod assessment;
mod coverage;
#[cfg(test)]
mod format_tests;
mod holder;
mod inventory;
mod member;
mod message;
mod minimum;
mod outbox;
mod payload;
mod publisher;
mod relay_epochs;
mod relays;
mod siblings;
mod sizing;
mod store;
pub mod testing;
pub mod timing;
mod topology;
mod witness;
mod witness_reader;

pub use aggregator::{DiskEvidence, Readiness, StandbyAggregator};
pub use assessment::Maintenance;
pub use coverage::{Coverage, HolderCounts, Uncovered};
pub use holder::mirror::{DiskBatch, PayloadFile};
pub use member::StandbyMember;
pub use message::{FrameError, MemberNodeId, Transmit, WIRE_PROTOCOL, get_message_name};
pub use minimum::Authenticator;
pub use payload::PayloadId;
pub use publisher::{BuiltShard, ShardBuild};
pub use sizing::Sizing;
pub use store::{
    BUCKET_COUNT, Changes, LeaderTerm, LogPosition, ShardLabel, StoreReply, StoreRequest,
};
pub use topology::{RELAY_COMMITTEE, Topology};
pub use witness::Witness;
