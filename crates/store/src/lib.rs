//! A member's fraud reports, replicated over its nodes, and the index that answers lookups.
//!
//! Each node runs one [`Store`]. The stores of a member form a Raft group (`openraft`) over local
//! `fjall` databases. A write is acknowledged once three machines hold it durably. A lookup is
//! served from memory, and only under a freshness lease. Any start may be from an old or empty
//! disk: the `recovery` module explains why that is safe.

// The group harness of the integration tests names this crate.
#[cfg(test)]
extern crate self as nilhaven_store;

mod api_tokens;
mod audit;
mod backup;
mod changes;
mod clock;
mod codec;
mod compaction;
mod config;
mod data_management;
mod disputes;
mod error;
mod fence;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod handover;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../tests/group/harness.rs"]
mod harness;
mod history;
mod import_volume;
mod lease;
mod link_report;
mod maintenance;
mod network;
mod node;
mod pacing;
mod publishing;
mod query_traces;
mod raft_types;
mod recovery;
mod replica;
mod report;
mod report_age;
mod report_levels;
mod rescoring;
mod retokenization;
mod scorer_agreement;
mod sibling_clocks;
mod staging;
mod staging_window;
mod statistics;
mod status;
mod storage;
mod store;
mod supervisor;
#[cfg(test)]
mod test_data;
mod timekeeping;
mod write_copies;
mod write_policy;
mod write_timeout;
mod writer;

pub use crate::storage::report_age::MaxReportAge;
pub use crate::storage::restored_reports::RestoredReport;
pub use api_tokens::table::TokenTable;
pub use audit::AuditKey;
pub use backup::CanonicalForms;
pub use changes::ChangePage;
pub use config::{StoreConfig, StoreOptions};
pub use disputes::ballots::AcknowledgedBallots;
pub use error::{Stale, StoreError, Unavailability};
pub use fence::{FenceError, FenceTag, FenceWriter};
pub use handover::RelayCheck;
pub use lease::LEASE_DURATION;
pub use node::UnixClock;
pub use publishing::{Changes, ShardScan, WriteGate};
pub use query_traces::TraceRequest;
pub use raft_types::LogPosition;
pub use recovery::history::{
    HistoryError, HistoryIdentity, HistorySettings, Witness, WitnessSource,
};
pub use report::{
    MAX_IDENTIFIERS_PER_REPORT, MAX_REPORT_ID_BYTES, ReportRecord, ReportState, RetractOutcome,
    SaveOutcome, StoredReport,
};
pub use status::{Role, StoreStatus};
pub use storage::dispute_decisions::{DisputedReports, MatchedDispute};
pub use storage::disputes::{DisputeOutcome, OwnDispute, Receipt};
pub use storage::initial::{Filler, build_initial_state, copy_initial_state, stream_initial_state};
pub use storage::shards::{BUCKET_COUNT, ShardLabel};
pub use storage::statistics::OutcomeSums;
pub use store::{MAX_EXPORT_PAGE_SIZE, Store};
pub use timekeeping::TimeRangeSource;
