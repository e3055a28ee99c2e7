//! Finds the reports that may lack a row, because the `report_id` of that row is unreadable.

use std::collections::{HashSet, VecDeque};

use super::{
    Field, Row, RowGroup, convert::RowValues, csv_header::DELIMITERS, split_reports::compute_hash,
};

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

/// How many rows can lie between a damaged row and the rest of its report. They are the further
/// lines of a cell.
const MAX_DISTANCE_ROWS: usize = 8;
/// A shorter number is in many cells by chance.
const MIN_DISTINCT_DIGITS: usize = 4;

/// What a pass over the whole file shows about the neighbors of damaged rows.
#[derive(Default)]
pub(super) struct NeighborSurvey {
    single_row_count: u64,
    has_several_rows: bool,
    recent_rows: VecDeque<RowSummary>,
    /// The lines of the rows whose `report_id` is in a cell of a damaged row near them.
    mentioned_lines: HashSet<u64>,
}

struct RowSummary {
    line: u64,
    id_hash: Option<u64>,
    has_short_number_as_id: bool,
    /// Empty unless the row is damaged.
    word_hashes: HashSet<u64>,
    has_merged_lines: bool,
}

impl RowSummary {
    fn new(row: &Row) -> Self {
        let (report_id, is_damaged) = (row.get_report_id().map(str::trim), row.values.is_damaged);
        Self {
            line: row.line,
            id_hash: report_id.map(compute_hash),
            has_short_number_as_id: report_id
                .is_some_and(|id| id.len() < MIN_DISTINCT_DIGITS && id.parse::<u16>().is_ok()),
            word_hashes: match is_damaged {
                true => row.list_words().map(compute_hash).collect(),
                false => HashSet::new(),
            },
            has_merged_lines: is_damaged && row.cells.iter().any(|cell| cell.contains('\n')),
        }
    }

    fn mentions(&self, other: &Self) -> bool {
        (self.has_merged_lines || !other.has_short_number_as_id)
            && self.id_hash != other.id_hash
            && (other.id_hash).is_some_and(|hash| self.word_hashes.contains(&hash))
    }
}

impl NeighborSurvey {
    /// Takes the groups of the file in order.
    pub fn add_group(&mut self, group: &RowGroup) {
        self.has_several_rows |= group.rows.len() > 1;
        self.single_row_count += u64::from(group.rows[0].get_report_id().is_some());
        for row in group.rows.iter().map(RowSummary::new) {
            for earlier in &self.recent_rows {
                for (damaged, other) in [(earlier, &row), (&row, earlier)] {
                    if damaged.mentions(other) {
                        self.mentioned_lines.insert(other.line);
                    }
                }
            }
            if self.recent_rows.len() > MAX_DISTANCE_ROWS {
                self.recent_rows.pop_front();
            }
            self.recent_rows.push_back(row);
        }
    }

    /// Returns whether a damaged row near `group` has its `report_id`.
    pub fn is_mentioned(&self, group: &RowGroup) -> bool {
        (group.rows.iter()).any(|row| self.mentioned_lines.contains(&row.line))
    }

    fn has_one_row_per_report(&self) -> bool {
        !self.has_several_rows && self.single_row_count >= MIN_SINGLE_ROW_REPORTS
    }
}

impl Row {
    /// Returns whether this row, which is rejected, may be part of the report of the adjacent row `other`.
    pub(super) fn may_belong_to(&self, other: &Row, survey: &NeighborSurvey) -> bool {
        let (values, own_id) = (&self.values, self.get_report_id());
        let Some(other_id) = other.get_report_id().filter(|&id| Some(id) != own_id) else {
            return false;
        };
        // A request body is a whole report.
        if !other.values.nested.is_empty() {
            return false;
        }
        if values.is_damaged && self.list_words().any(|word| word == other_id.trim()) {
            return true;
        }
        let may_have_id = match own_id {
            None => values.is_damaged || values.may_continue(&other.values),
            Some(own_id) => {
                let is_truncated = self.cells.last().is_some_and(|cell| cell.trim() == own_id);
                values.is_damaged && is_truncated && other_id.starts_with(own_id)
            }
        };
        may_have_id && !survey.has_one_row_per_report() && !self.contradicts(&other.values)
    }

    /// Returns the texts that would be cells under any delimiter, and without quoting.
    fn list_words(&self) -> impl Iterator<Item = &str> {
        let is_separator = |c| DELIMITERS.map(char::from).contains(&c) || "\"\r\n".contains(c);
        (self.cells.iter()).flat_map(move |cell| cell.split(is_separator).map(str::trim))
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
