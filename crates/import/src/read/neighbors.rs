//! Finds the reports that may lack a row, because the `report_id` of that row is unreadable.

use super::{Field, Row, RowGroup, convert::RowValues, csv_header::DELIMITERS};

pub(super) const NEIGHBOR_CAUSE: &str =
    "the report may include an adjacent row whose report_id is missing or damaged";

/// The fields that are equal in all rows of a report.
const REPORT_FIELDS: [Field; 5] = [
    Field::Category,
    Field::ConfirmedAt,
    Field::ExpiresAt,
    Field::Amount,
    Field::AmountMinor,
];

/// After this many reports of one row and none of more, a file is taken to have one row per report.
const MIN_SINGLE_ROW_REPORTS: u64 = 5;

/// How many rows the reports of a file have.
#[derive(Default)]
pub(super) struct ReportSizes {
    single_row_count: u64,
    has_several_rows: bool,
}

impl ReportSizes {
    pub fn add_group(&mut self, group: &RowGroup) {
        self.has_several_rows |= group.rows.len() > 1;
        self.single_row_count += u64::from(group.rows[0].get_report_id().is_some());
    }

    fn has_one_row_per_report(&self) -> bool {
        !self.has_several_rows && self.single_row_count >= MIN_SINGLE_ROW_REPORTS
    }
}

impl Row {
    /// Returns whether this row, which is rejected, may be part of the report of the adjacent row `other`.
    pub(super) fn may_belong_to(&self, other: &Row, sizes: &ReportSizes) -> bool {
        let (values, own_id) = (&self.values, self.get_report_id());
        let Some(other_id) = other.get_report_id().filter(|&id| Some(id) != own_id) else {
            return false;
        };
        // A request body is a whole report.
        if !other.values.nested.is_empty() {
            return false;
        }
        let is_separator = |c| DELIMITERS.map(char::from).contains(&c) || "\"\r\n".contains(c);
        let mut words = self.cells.iter().flat_map(|cell| cell.split(is_separator));
        if values.is_damaged && words.any(|word| word.trim() == other_id.trim()) {
            return true;
        }
        let may_have_id = match own_id {
            None => values.is_damaged || values.may_continue(&other.values),
            Some(own_id) => {
                let is_truncated = self.cells.last().is_some_and(|cell| cell.trim() == own_id);
                values.is_damaged && is_truncated && other_id.starts_with(own_id)
            }
        };
        may_have_id && !sizes.has_one_row_per_report() && !self.contradicts(&other.values)
    }

    /// Returns whether this row has a value for a field of the report `other`, and lacks that
    /// report's value, whole or truncated, in any of its cells.
    fn contradicts(&self, other: &RowValues) -> bool {
        let differs = |field| {
            let texts = self.values.get_value(field).zip(other.get_value(field));
            texts.is_some_and(|(own, expected)| {
                !expected.starts_with(own) && !self.cells.iter().any(|cell| cell.contains(expected))
            })
        };
        // An amount may be split between two cells.
        [Field::Category, Field::ConfirmedAt]
            .into_iter()
            .any(differs)
    }
}

impl RowValues {
    /// Returns whether these values differ from a row of `other`'s report only in their empty cells.
    fn may_continue(&self, other: &Self) -> bool {
        let is_consistent =
            |field| (self.get_value(field)).is_none_or(|text| other.get_value(field) == Some(text));
        self.has_report_id_column
            && self.defect.is_none()
            && self.cells.iter().any(|cell| cell.field.has_identifier())
            && REPORT_FIELDS.into_iter().all(is_consistent)
    }
}
