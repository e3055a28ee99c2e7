//! Omits the rows that the mapping's `keep` does not list.

use std::{collections::VecDeque, iter::Peekable};

use nilhaven_api::limits::MAX_REPORT_IDENTIFIERS;

use super::{Row, RowIterator, survey::SharedSurvey};
use crate::ImportError;

const EMPTY_CELL_CAUSE: &str = "keep: the filter's cell is empty, and another row of the report is kept; fill it in each row of a report";

/// What the mapping's filters do with a row.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum Selection {
    #[default]
    Kept,
    Omitted,
    /// Omitted only for an empty cell, which may stand for the value in another row of its report.
    Unspecified,
}

pub(super) struct FilteredRows {
    rows: Peekable<RowIterator>,
    survey: SharedSurvey,
    /// The remaining rows of one report.
    pending_rows: VecDeque<Row>,
}

impl Row {
    /// A spreadsheet's merged cells leave the `report_id` empty too.
    fn continues_report(&self, first: &Self) -> bool {
        first
            .get_report_id()
            .is_some_and(|first_id| match self.get_report_id() {
                Some(report_id) => report_id == first_id,
                None => self
                    .values
                    .cells
                    .iter()
                    .any(|cell| cell.field.has_identifier()),
            })
    }
}

impl FilteredRows {
    pub fn new(rows: RowIterator, survey: SharedSurvey) -> Self {
        Self {
            rows: rows.peekable(),
            survey,
            pending_rows: VecDeque::new(),
        }
    }

    /// Reads the report that starts with `first`, and retains the rows that are kept or rejected.
    fn filter_report(&mut self, first: Row) {
        let rows = &mut self.pending_rows;
        rows.push_back(first);
        while rows.len() <= MAX_REPORT_IDENTIFIERS
            && let Some(Ok(row)) = (self.rows)
                .next_if(|row| row.as_ref().is_ok_and(|row| row.continues_report(&rows[0])))
        {
            rows.push_back(row);
        }
        let row_count = rows.len();
        let is_kept = rows
            .iter()
            .any(|row| row.values.selection == Selection::Kept);
        rows.retain_mut(|row| match row.values.selection {
            Selection::Kept => true,
            // Its empty `report_id` rejects it together with the report.
            Selection::Unspecified if is_kept && row.get_report_id().is_none() => true,
            Selection::Unspecified if is_kept => {
                row.values.defect = Some(EMPTY_CELL_CAUSE.to_owned());
                true
            }
            Selection::Unspecified | Selection::Omitted => false,
        });
        self.survey.lock().skipped.filtered_rows += (row_count - rows.len()) as u64;
    }
}

impl Iterator for FilteredRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.pending_rows.is_empty() {
            match self.rows.next()? {
                Ok(first) => self.filter_report(first),
                error => return Some(error),
            }
        }
        self.pending_rows.pop_front().map(Ok)
    }
}
