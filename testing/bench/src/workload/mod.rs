//! Workload files and everything that follows from one: the synthetic history, the traffic and the faults.
//!
//! All three are pure functions of the file, so separate processes agree on them without exchanging data, and
//! the history checker recomputes an identifier's holders instead of storing them.

mod event;
mod file;
mod history;
mod history_reports;
mod identifiers;
mod plan;
mod random;
mod reports;
mod spec;
mod traffic;
mod validation;
mod variants;

pub use event::{Direction, Disk, Event, EventKind, Role};
pub use file::{WorkloadError, load_workload};
pub use history::{History, Holding, MAX_TOKENIZED_PAIRS, ReportProfile};
pub use history_reports::HistoryReport;
pub use identifiers::{IdentifierKey, Namespace};
pub use plan::{EventPlan, Interval, PlannedEvent, Target};
pub use reports::PlannedReport;
pub use spec::{
    ConsortiumSpec, GatewaySpec, HistorySpec, NetworkSpec, QuerySpec, ReportSpec, ScoringSpec,
    TraceSpec, Workload,
};
pub use traffic::{Arrival, PlannedQuery, Retry, Stream, StreamKind, Traffic};
pub use variants::VariantPeriod;

/// The most identifiers in one query.
pub const MAX_QUERY_IDENTIFIERS: usize = 8;

/// Converts seconds to microseconds, the unit of every time in a schedule.
pub fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}
