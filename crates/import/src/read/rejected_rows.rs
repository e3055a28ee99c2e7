//! Reads the file of rejected rows.
//!
//! That file does not preserve the signs of a damaged row, such as a stray quote or a missing line
//! ending. So such a row is rejected again until its cause is cleared.

use super::{
    ReadOptions, columns::is_same_name, convert::NO_IDENTIFIER_CAUSE, csv_header::Header,
    csv_records::Record, neighbors::NEIGHBOR_CAUSE,
};
use crate::rejections::{REJECTION_COLUMNS, has_rejection_header};

/// How the causes of `CsvLayout::find_defect` start, also those of earlier releases.
const DEFECT_PREFIXES: [&str; 3] = ["the row ", "a quoted cell ", "the file ends "];
const CLEARING_ADVICE: &str = "; after correcting the row, clear its cause";

/// Tells a file of rejected rows from one whose first columns only have the same names.
pub(super) fn is_rejection_file(header: &Header, rows: &[Record], options: &ReadOptions) -> bool {
    let is_mapped = |name| (options.columns.iter()).any(|entry| is_same_name(&entry.column, name));
    has_rejection_header(&header.record.cells)
        && !REJECTION_COLUMNS.into_iter().any(is_mapped)
        && rows.iter().any(|row| row.cells[0].parse::<u64>().is_ok())
}

/// Removes the line and the cause from `record`. Returns why it is rejected again, if it is.
pub(super) fn strip_rejection(record: &mut Record) -> Option<String> {
    let prefix_length = REJECTION_COLUMNS.len();
    let has_line = record.cells[0].trim().bytes().all(|b| b.is_ascii_digit());
    if record.cells.len() <= prefix_length || !has_line && !has_rejection_header(&record.cells) {
        return Some("the row does not start with a line number and a cause".to_owned());
    }
    let cause = record.cells.drain(..prefix_length).next_back()?;
    (record.quoted_indexes).retain(|&index| index >= prefix_length);
    for index in &mut record.quoted_indexes {
        *index -= prefix_length;
    }
    // Invalid bytes of the first input were written as this character.
    record.is_utf8 &= !(record.cells.iter()).any(|cell| cell.contains(char::REPLACEMENT_CHARACTER));
    let cause = cause.trim().trim_end_matches(CLEARING_ADVICE);
    let is_defect = (DEFECT_PREFIXES.iter()).any(|prefix| cause.starts_with(prefix))
        && !cause.starts_with(NO_IDENTIFIER_CAUSE);
    (is_defect || cause.contains(NEIGHBOR_CAUSE)).then(|| format!("{cause}{CLEARING_ADVICE}"))
}
