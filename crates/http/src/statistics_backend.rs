//! What the routes of outcomes and statistics need from a member node.

use jiff::civil::Date;
use nilhaven_api::{OutcomeRecord, ReportOutcome, Statistics, StatisticsPage, StatisticsRow};
use uuid::Uuid;

use crate::backend::UNSUPPORTED;
use crate::{ReportError, Unavailable, VerdictCounter};

/// A member node's statistics. The provided methods are those of a backend that serves queries only.
pub trait StatisticsBackend {
    /// Returns where this node counts its verdicts.
    fn get_verdict_counter(&self) -> Option<&VerdictCounter> {
        None
    }

    /// Saves `rows` durably, and returns the effect of each. A store that is behind takes them only with `is_restore`.
    fn save_statistics_rows(
        &self,
        _rows: Vec<StatisticsRow>,
        _is_restore: bool,
    ) -> impl Future<Output = Result<Vec<ReportOutcome>, ReportError>> + Send {
        async { Err(ReportError::NotSaved(UNSUPPORTED.into())) }
    }

    /// Adds up the days `from` to `to`, which are in order and not before 1970.
    fn read_statistics(
        &self,
        _from: Date,
        _to: Date,
    ) -> impl Future<Output = Result<Statistics, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }

    /// Returns the recorded outcome of each of `query_ids`.
    fn read_outcomes(
        &self,
        query_ids: Vec<Uuid>,
    ) -> impl Future<Output = Result<Vec<Option<OutcomeRecord>>, Unavailable>> + Send {
        std::future::ready(Ok(vec![None; query_ids.len()]))
    }

    /// Returns the rows that follow the position `after`, which is empty for the first page.
    fn read_statistics_page(
        &self,
        _after: Vec<u8>,
    ) -> impl Future<Output = Result<StatisticsPage, Unavailable>> + Send {
        async { Err(Unavailable(UNSUPPORTED.into())) }
    }
}
