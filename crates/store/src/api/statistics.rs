//! The store's operations on verdict counts and on the outcomes of queries.

use std::io;
use std::ops::RangeInclusive;

use nilhaven_api::{NormalizedIdentifier, OutcomeRecord, StatisticsRow, VerdictCounts};

use crate::api::store::Store;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::writer::commit_operation;
use crate::state::applied::State;
use crate::state::operations::{Operation, Outcome};
use crate::state::statistics::OutcomeSums;
use crate::types::error::{HistoryError, StoreError, Unavailability};
use crate::types::report::SaveOutcome;

/// The first report on an identifier is usually a live one.
const SEARCH_PAGE_SIZE: usize = 4;

impl Store {
    /// Merges `rows` in order, with the durability of a save. Repeating the call is safe.
    /// A store that is behind takes them only with `is_restore`, for which a replaced revision is no conflict.
    pub async fn save_statistics_rows(
        &self,
        rows: Vec<StatisticsRow>,
        is_restore: bool,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        let history = self.get_write_history();
        let operations = rows.iter().cloned().map(|row| match row {
            StatisticsRow::Outcome(record) if !is_restore => {
                Operation::MergeStatistics(StatisticsRow::from_outcome(record, history))
            }
            row => Operation::MergeStatistics(row),
        });
        let outcomes = match self.check_history() {
            Err(HistoryError::Behind) if is_restore => self.write_while_behind(operations).await?,
            _ => {
                (self
                    .inner
                    .live_writes
                    .write(&self.inner.node, operations, true))
                .await?
            }
        };
        let convert_outcome = |outcome| match outcome {
            Outcome::Statistics(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        let mut outcomes: Vec<_> =
            (outcomes.into_iter().map(convert_outcome)).collect::<Result<_, StoreError>>()?;
        if !is_restore || !outcomes.contains(&SaveOutcome::Conflict) {
            return Ok(outcomes);
        }
        self.read_records(move |state| {
            for (row, outcome) in rows.iter().zip(&mut outcomes) {
                if *outcome == SaveOutcome::Conflict && state.has_later_revision(row)? {
                    *outcome = SaveOutcome::Duplicate;
                }
            }
            Ok(outcomes)
        })
        .await
    }

    /// Commits a row that its writer can repeat, without waiting for the aggregators.
    pub async fn commit_statistics_row(&self, row: StatisticsRow) -> Result<(), StoreError> {
        let commit = self.run_on_store_thread(|node| async move {
            let operation = Operation::MergeStatistics(row);
            commit_operation(&node, operation, HistoryRequirement::Current).await
        });
        Ok(commit.await.map(drop)?)
    }

    /// Adds up `unix_days`. The result reflects every write acknowledged before the call.
    pub async fn read_statistics(
        &self,
        unix_days: RangeInclusive<u32>,
    ) -> Result<(VerdictCounts, OutcomeSums), StoreError> {
        self.read_records(move |state| state.read_statistics(unix_days))
            .await
    }

    /// Returns the saved outcome of each of `query_ids`. The result reflects every write acknowledged before the call.
    pub async fn read_outcomes(
        &self,
        query_ids: Vec<[u8; 16]>,
    ) -> Result<Vec<Option<OutcomeRecord>>, StoreError> {
        self.read_records(move |state| query_ids.iter().map(|id| state.read_outcome(id)).collect())
            .await
    }

    /// Returns the rows after the position `after`, and the next page's position.
    pub async fn read_statistics_page(
        &self,
        after: Vec<u8>,
    ) -> Result<(Vec<StatisticsRow>, Option<Vec<u8>>), StoreError> {
        self.read_records(move |state| state.read_statistics_page(&after))
            .await
    }

    /// Returns those of `identifiers` that a live report flags.
    pub async fn select_flagged_identifiers(
        &self,
        identifiers: Vec<NormalizedIdentifier>,
    ) -> Result<Vec<NormalizedIdentifier>, StoreError> {
        self.read_records(move |state| select_flagged(state, identifiers))
            .await
    }

    /// Like [`Self::select_flagged_identifiers`], but needs no majority, and so may miss the latest writes.
    pub async fn select_locally_flagged_identifiers(
        &self,
        identifiers: Vec<NormalizedIdentifier>,
    ) -> Result<Vec<NormalizedIdentifier>, StoreError> {
        let state = self
            .inner
            .node
            .get_replica()?
            .storage
            .machine
            .get_current()
            .state;
        let read = move || select_flagged(&state, identifiers);
        let result = self.inner.runtime.spawn_blocking(read).await;
        Ok(result
            .map_err(|_| Unavailability::Stopped)?
            .map_err(|_| Unavailability::StorageFailure)?)
    }
}

fn select_flagged(
    state: &State,
    identifiers: Vec<NormalizedIdentifier>,
) -> io::Result<Vec<NormalizedIdentifier>> {
    let results = identifiers
        .into_iter()
        .map(|identifier| Ok(is_flagged(state, &identifier)?.then_some(identifier)));
    results.filter_map(Result::transpose).collect()
}

fn is_flagged(state: &State, identifier: &NormalizedIdentifier) -> io::Result<bool> {
    let mut after = String::new();
    loop {
        let page = state.search_reports(identifier, &after, SEARCH_PAGE_SIZE)?;
        if page.iter().any(|record| record.is_flagging(identifier)) {
            return Ok(true);
        }
        match page.get(SEARCH_PAGE_SIZE - 1) {
            Some(last) => after.clone_from(&last.report_id),
            None => return Ok(false),
        }
    }
}
