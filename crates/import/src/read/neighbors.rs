//! Finds the reports that may lack a row, because the `report_id` of that row is unreadable.

use super::{Field, Row, convert::RowValues, csv_header::DELIMITERS};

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

impl Row {
    /// Returns whether this row, which is rejected, may be part of the report of the adjacent row `other`.
    pub(super) fn may_belong_to(&self, other: &Row) -> bool {
        let Some(other_id) = other.get_report_id() else {
            return false;
        };
        let values = &self.values;
        let Some(own_id) = self.get_report_id() else {
            // A request body is a whole report.
            return other.values.nested.is_empty()
                && (values.is_damaged || values.may_continue(&other.values));
        };
        if !values.is_damaged || own_id == other_id {
            return false;
        }
        let is_truncated = self.cells.last().is_some_and(|cell| cell.trim() == own_id);
        let is_separator = |c| DELIMITERS.map(char::from).contains(&c) || "\"\r\n".contains(c);
        let mut words = self.cells.iter().flat_map(|cell| cell.split(is_separator));
        is_truncated && other_id.starts_with(own_id)
            || words.any(|word| word.trim() == other_id.trim())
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
