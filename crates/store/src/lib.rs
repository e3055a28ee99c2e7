//! A member's fraud reports, replicated over its nodes, and the index that answers lookups.
//!
//! Each node runs one [`Store`]. The stores of a member form a Raft group (`openraft`) over local
//! `fjall` databases. A write is acknowledged once three machines hold it durably. A lookup is
//! served from memory, and only under a freshness lease. Any start may be from an old or empty
//! disk: `replication::recovery` explains why that is safe.

// The group harness, which the integration tests share, names this crate.
#[cfg(test)]
extern crate self as nilhaven_store;

mod api;
mod engine;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod replication;
mod state;
mod storage;
mod tasks;
#[cfg(test)]
mod test_data;
#[cfg(test)]
mod tests;
mod types;

pub use crate::api::audit::AuditKey;
pub use crate::api::backup::CanonicalForms;
pub use crate::api::changes::ChangePage;
pub use crate::api::disputes::ballots::AcknowledgedBallots;
pub use crate::api::fence::FenceError;
pub use crate::api::publishing::{Changes, ShardScan};
pub use crate::api::store::{MAX_EXPORT_PAGE_SIZE, Store};
pub use crate::replication::fence::FenceTag;
pub use crate::replication::host::{Host, TraceRequest};
pub use crate::replication::lease::LEASE_DURATION;
pub use crate::replication::recovery::history::{HistorySettings, Witness};
pub use crate::state::api_tokens::TokenTable;
pub use crate::state::disputes::decisions::{DisputedReports, MatchedDispute};
pub use crate::state::disputes::rows::{DisputeOutcome, OwnDispute, Receipt};
pub use crate::state::expiry::report_age::MaxReportAge;
pub use crate::state::reports::restore::RestoredReport;
pub use crate::state::standby::shards::{BUCKET_COUNT, ShardLabel};
pub use crate::state::statistics::OutcomeSums;
pub use crate::storage::initial::{
    Filler, build_initial_state, copy_initial_state, stream_initial_state,
};
pub use crate::types::config::{StoreConfig, StoreOptions};
pub use crate::types::error::{HistoryError, Stale, StoreError, Unavailability};
pub use crate::types::log_ids::{HistoryIdentity, LogPosition};
pub use crate::types::report::{
    MAX_IDENTIFIERS_PER_REPORT, MAX_REPORT_ID_BYTES, ReportRecord, ReportState, RetractOutcome,
    SaveOutcome, StoredReport,
};
pub use crate::types::status::{Role, StoreStatus};
