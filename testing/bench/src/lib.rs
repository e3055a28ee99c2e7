//! Runs a workload against a cluster over its public HTTP API, and checks every answer.
//!
//! [`LocalBench`] starts a cluster on this machine and injects the workload's faults. [`RemoteRun`] drives one that
//! runs elsewhere. Both produce a [`RunHistory`], from which [`RunHistory::summarize_run`] derives the figures and the
//! violations. [`run_load`], [`Monitor`] and [`Measurements`] also work on any other server with the same query API.

mod checker;
mod client;
mod clock;
mod decisions;
mod deployment;
mod error;
mod history;
mod latency;
mod load;
mod loader;
mod local;
mod losses;
mod machine;
mod minutes;
mod monitor;
mod rate_search;
mod record;
mod remote;
mod summary;
mod trace;
mod variants;
pub mod workload;

pub use checker::{Findings, RecallCounts, Rules, ViolationKind, check_history};
pub use client::HttpVersion;
pub use clock::{QueryIds, RunClock};
pub use decisions::{Proposal, Value};
pub use deployment::{Deployment, NodeEndpoint, create_cluster_spec, create_scoring_injection};
pub use error::BenchError;
pub use history::{RunContext, RunHistory};
pub use latency::QueryFigures;
pub use load::{LoadOptions, read_back_reports, run_load};
pub use loader::{HistoryParameters, load_history};
pub use local::LocalBench;
pub use losses::LossCause;
pub use machine::{MachineFigures, MachineSample, record_machine};
pub use minutes::{MinuteEntry, RolePeak};
pub use monitor::{Monitor, NodeRecord, ResourceSample, RoleSample};
pub use rate_search::RateSearch;
pub use record::{
    LoadRecord, MemberCounts, Outcome, QueryKey, QueryRecord, ReadBack, ReportRecord, Sums,
};
pub use remote::RemoteRun;
pub use summary::{Measurements, Summary, TimelineEntry};
pub use trace::{LostQuery, RunTrace, TimeTable};
pub use variants::{PeriodFigures, VariantFigures};

/// The currency of every synthetic amount.
const SYNTHETIC_CURRENCY: &str = "EUR";

fn create_runtime() -> Result<tokio::runtime::Runtime, BenchError> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(BenchError::Runtime)
}
