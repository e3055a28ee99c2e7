//! Finds the table of a CSV file by its shape, for a file in which no row names a field.

use std::{collections::BTreeMap, sync::LazyLock};

use nilhaven_identifier::{IdentifierType, normalize};
use regex::Regex;

use super::{
    ReadOptions,
    csv_header::{DELIMITERS, HEADER_SEARCH_ROWS, Header},
    csv_layout::format_position,
    csv_records::{Record, RecordReader},
    device_format::{DATE, compile_pattern},
};
use crate::ImportError;

pub(super) struct Table {
    /// Its first row, or the positions of its columns if that row is data.
    pub header: Header,
    pub first_line: u64,
}

impl Record {
    /// Returns whether a cell cannot be the name of a column: an identifier, a date, an amount or a long number.
    pub(super) fn has_plain_data(&self) -> bool {
        static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
            compile_pattern(r"^[-+(']?([0-9][-.,() /]*){5,}$|^-?[0-9]+[.,][0-9]{2}$")
        });
        let types = [IdentifierType::Iban, IdentifierType::Ip];
        self.cells.iter().map(|cell| cell.trim()).any(|text| {
            NUMBER.is_match(text)
                || DATE.is_match(text)
                || text.trim_matches('@').contains('@') && !text.contains(' ')
                || types
                    .iter()
                    .any(|own_type| normalize(*own_type, text, None).is_ok())
        })
    }

    /// Returns whether a cell has digits and the length of the cell below it, as IDs of one series do.
    fn resembles_row(&self, next: &Self) -> bool {
        let is_id = |text: &str| text.contains(char::is_numeric) && !text.contains(' ');
        (self.cells.iter().zip(&next.cells))
            .any(|(own, other)| own.len() == other.len() && is_id(own) && is_id(other))
    }
}

impl Table {
    /// Returns the header, unless reading the columns by their positions could lose the first row.
    pub fn confirm_header(self, options: &ReadOptions) -> Result<Header, ImportError> {
        let line = self.header.record.line;
        let has_positions = (options.columns.iter()).any(|mapping| {
            mapping.field.is_some()
                && mapping.column.starts_with('#')
                && !self.header.record.cells.contains(&mapping.column)
        });
        match has_positions && line > 0 && options.header_line.is_none() {
            true => Err(ImportError::InvalidHeader {
                line,
                cause: format!(
                    "it may be data; pass --header-line {line} if it is the header, or else set has_header = false in a mapping"
                ),
            }),
            false => Ok(self.header),
        }
    }
}

/// Returns the table with the most cells among the first rows of `prefix`.
pub(super) fn find_table(prefix: &[u8], options: &ReadOptions) -> Option<Table> {
    let read_records = |&delimiter: &u8| {
        let records = (RecordReader::new(prefix, delimiter).into_records())
            .filter(|record| options.header_line.is_none_or(|line| record.line >= line))
            .filter(|record| {
                record
                    .cells
                    .iter()
                    .any(|cell| cell.contains(char::is_alphanumeric))
            })
            .filter(|record| record.cells.len() > 1 || !record.starts_with_comment());
        let records = Vec::from_iter(records.take(2 * HEADER_SEARCH_ROWS));
        let mut row_counts = BTreeMap::<usize, usize>::new();
        for record in &records {
            *row_counts.entry(record.cells.len()).or_default() += 1;
        }
        // One row with a delimiter does not make a table of a list.
        let scores = (row_counts.into_iter()).map(|(width, row_count)| {
            (
                (
                    row_count > 1 || records.len() < 3,
                    row_count * (2 * width - 1),
                ),
                width,
            )
        });
        let (score, width) = scores.max()?;
        Some((score, width, delimiter, records))
    };
    let delimiters = (options.delimiter.as_ref()).map_or(&DELIMITERS[..], std::slice::from_ref);
    let readings = delimiters.iter().rev().filter_map(read_records);
    let (_, width, delimiter, records) = readings.max_by_key(|(score, ..)| *score)?;
    // A title may be padded with empty cells, and the rows may end with one.
    let count_cells = |record: &Record| record.list_filled_cells().count();
    let max_count = (records.iter().filter(|record| record.cells.len() == width))
        .map(count_cells)
        .max()?;
    let is_full = |record: &Record| {
        record.cells.len() + 1 >= width && 3 * count_cells(record) > 2 * max_count
    };
    let index = match options.header_line {
        Some(line) => records.iter().position(|record| record.line == line)?,
        None => records.iter().position(is_full)?,
    };
    let mut record = records[index].clone();
    let first_line = record.line;
    let is_data = record.has_plain_data()
        || (records.get(index + 1)).is_some_and(|next| record.resembles_row(next));
    if options.header_line.is_none() && !options.has_header.unwrap_or(!is_data) {
        let cells = (0..width).map(format_position).collect();
        record = Record {
            cells,
            ..Record::default()
        };
    }
    Some(Table {
        header: Header { delimiter, record },
        first_line,
    })
}
