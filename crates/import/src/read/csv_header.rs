//! Finds the header and the delimiter of a CSV file, and recognizes later headers.

use std::{cmp::Reverse, sync::Arc};

use super::{
    Field, ReadOptions,
    columns::{is_same_name, resolve_column},
    csv_layout::CsvLayout,
    csv_records::{Record, RecordReader},
};
use crate::{ImportError, rejections::has_rejection_header};

pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Number of leading rows among which the header must be.
const HEADER_SEARCH_ROWS: usize = 50;
/// The column in which the file of rejected rows has the lines of a JSON Lines file.
pub(super) const JSON_COLUMN: &str = "row";

#[derive(Clone)]
pub(super) struct Header {
    pub delimiter: u8,
    /// Its line is 0 if the file has no header row.
    pub record: Record,
}

impl Header {
    /// Returns the header in `prefix`, the first bytes of the file. No row above it holds a report.
    pub fn find(prefix: &[u8], options: &Arc<ReadOptions>) -> Result<Self, ImportError> {
        let mut candidates = list_candidates(prefix, options);
        candidates.sort_by_cached_key(|header| header.compute_rank(options));
        let Some((header, others)) = candidates.split_first() else {
            return infer_list_header(prefix, options).ok_or(ImportError::HeaderNotFound {
                row_count: HEADER_SEARCH_ROWS,
            });
        };
        let (line, rank) = (header.record.line, header.compute_rank(options));
        if others.iter().any(|other| {
            other.compute_rank(options) == rank && other.record.cells != header.record.cells
        }) {
            let cause = "it has as many known columns under two delimiters; pass --delimiter";
            return Err(ImportError::InvalidHeader {
                line,
                cause: cause.to_owned(),
            });
        }
        for earlier in others.iter().filter(|other| other.record.line < line) {
            if (earlier.find_report_row(prefix, options, earlier.record.line, line)).is_some() {
                return Err(ImportError::HeadersDiffer {
                    first_line: earlier.record.line,
                    second_line: line,
                });
            }
        }
        match header.find_report_row(prefix, options, 0, line) {
            Some(row_line) => Err(ImportError::RowAboveHeader {
                line: row_line,
                header_line: line,
            }),
            None => Ok(header.clone()),
        }
    }

    /// Returns whether this is the header of the rejected rows of a JSON Lines file.
    pub fn has_json_rows(&self) -> bool {
        let names = self.record.cells.iter().filter(|name| !name.is_empty());
        has_rejection_header(&self.record.cells) && names.skip(2).eq([JSON_COLUMN])
    }

    /// The best header has the lowest rank.
    fn compute_rank(&self, options: &ReadOptions) -> impl Ord + use<> {
        let record = &self.record;
        (
            !self.has_json_rows(),
            Reverse(self.count_known_names(options)),
            record.starts_with_label(),
            record.line,
            (record.cells.iter().enumerate())
                .any(|(index, cell)| !record.is_quoted(index) && has_delimiter(cell)),
            Reverse(record.cells.len()),
        )
    }

    /// Names ignore punctuation, so a line that is split at the wrong delimiter can look like one.
    fn count_known_names(&self, options: &ReadOptions) -> usize {
        let is_known = |name: &&String| {
            let is_mapped = (options.columns.iter()).any(|mapping| mapping.column == name.trim());
            (is_mapped || !has_delimiter(name)) && resolve_column(name, &options.columns).is_some()
        };
        self.record.cells.iter().filter(is_known).count()
    }

    /// Returns the first line between `start_line` and `end_line` that is data under this header.
    fn find_report_row(
        &self,
        prefix: &[u8],
        options: &Arc<ReadOptions>,
        start_line: u64,
        end_line: u64,
    ) -> Option<u64> {
        let layout = CsvLayout::new(self, options.clone());
        let fills_every_column = |record: &Record| {
            layout.header.len() >= 3
                && record.list_filled_cells().count() >= layout.header.len()
                && !record.starts_with_label()
                && record.cells.iter().any(|cell| has_data_character(cell))
        };
        (RecordReader::new(prefix, self.delimiter).into_records())
            .take_while(|record| record.line < end_line)
            .filter(|record| record.line > start_line && !layout.is_annotation(record))
            .filter(|record| !layout.is_header(record))
            .find(|record| layout.has_report(record) || fills_every_column(record))
            .map(|record| record.line)
    }
}

impl CsvLayout {
    /// Returns whether `record` has the names of columns, which need not be this layout's.
    pub fn is_header(&self, record: &Record) -> bool {
        if self.is_exported_row(record) {
            return false;
        }
        let is_never_a_value =
            |cell: &String| is_same_name(cell, "report_id") || is_same_name(cell, "confirmed_at");
        let is_repetition = record.cells.len() >= self.header.len()
            && (record.cells.iter().zip(&self.header)).all(|(cell, name)| is_same_name(cell, name));
        if is_repetition || record.cells.iter().any(is_never_a_value) {
            return true;
        }
        let mappings = &self.options.columns;
        let is_data = |cell: &String| {
            has_data_character(cell)
                && !(mappings.iter()).any(|mapping| is_same_name(&mapping.column, cell))
        };
        if record.cells.iter().any(is_data) {
            return false;
        }
        let get_field = |index: usize| self.fields.get(index).copied().flatten();
        let fills_identifier_column = (record.list_filled_cells())
            .any(|(index, _)| get_field(index).is_some_and(Field::has_identifier));
        (record.list_filled_cells())
            .filter(|&(index, _)| get_field(index) != Some(Field::Type))
            .flat_map(|(_, cell)| cell.split(DELIMITERS.map(char::from)))
            .filter_map(|name| resolve_column(name, mappings))
            .filter(|field| field.has_identifier())
            .any(|field| fills_identifier_column || self.fields.contains(&Some(field)))
    }

    /// Returns whether the header `record` has this layout's fields in the same columns.
    pub fn has_same_fields(&self, record: &Record) -> bool {
        (0..self.fields.len().max(record.cells.len())).all(|index| {
            let name = record.cells.get(index);
            name.and_then(|name| resolve_column(name, &self.options.columns))
                == self.fields.get(index).copied().flatten()
        })
    }
}

/// Nearly every identifier has a digit or `@`, and few names of columns do.
pub(super) fn has_data_character(text: &str) -> bool {
    text.contains(|c: char| c.is_numeric() || c == '@')
}

fn has_delimiter(cell: &str) -> bool {
    // Some SQL clients draw their tables with box-drawing characters.
    let is_delimiter = |c: char| {
        DELIMITERS.map(char::from).contains(&c)
            || matches!(c, '~' | '^' | '¦' | '\u{1}' | '\u{1f}' | '─'..='╿')
    };
    cell.trim().contains(is_delimiter)
}

fn list_delimiters(options: &ReadOptions) -> &[u8] {
    (options.delimiter.as_ref()).map_or(&DELIMITERS[..], std::slice::from_ref)
}

/// Returns the records that have a recognized column name, under each delimiter.
fn list_candidates(prefix: &[u8], options: &ReadOptions) -> Vec<Header> {
    let headers = list_delimiters(options).iter().flat_map(|&delimiter| {
        (RecordReader::new(prefix, delimiter).into_records())
            .take(HEADER_SEARCH_ROWS)
            .map(move |record| Header { delimiter, record })
    });
    headers
        .filter(|header| header.has_json_rows() || header.count_known_names(options) > 0)
        .collect()
}

/// Returns the implied header of a list with one identifier of the default type per line.
fn infer_list_header(prefix: &[u8], options: &ReadOptions) -> Option<Header> {
    let delimiters = list_delimiters(options);
    // A first line without a digit or `@` may be the unknown name of a column.
    let starts_with_identifier = |&delimiter: &u8| {
        let first = RecordReader::new(prefix, delimiter).into_records().next();
        first.is_some_and(|record| matches!(&record.cells[..], [cell] if has_data_character(cell)))
    };
    (options.identifier_type.is_some() && delimiters.iter().all(starts_with_identifier)).then(
        || Header {
            delimiter: delimiters[0],
            record: Record {
                cells: vec![Field::Value.to_string()],
                ..Record::default()
            },
        },
    )
}
