//! Finds the header and the delimiter of a CSV file, and recognizes later headers.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    sync::{Arc, LazyLock},
};

use nilhaven_identifier::is_missing_value;
use regex::Regex;

use super::{
    DateOrder, Field, ReadOptions,
    category::resolve_category,
    columns::{check_header, is_same_name, resolve_column},
    csv_layout::CsvLayout,
    csv_records::{Record, RecordReader},
    parse_timestamp,
};
use crate::{ImportError, rejections::has_rejection_header};

pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Number of leading rows among which the header must be.
const HEADER_SEARCH_ROWS: usize = 50;
/// The column in which the file of rejected rows has the lines of a JSON Lines file.
pub(super) const JSON_COLUMN: &str = "row";

/// Column names that have a digit, such as `Column1` and `device_sha256`.
pub(super) static NUMBERED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^((column|col|field)[ _]?\d{1,2}|[a-z_ ]*(sha[_-]?\d{1,3}|md5)[a-z_ ]*)$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A count, a batch number, or a date with or without a time: not a device, unless the rows have such IDs.
static TITLE_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^([0-9]{1,10}|20[0-9]{6}[T_]?[0-9]{4}([0-9]{2})?)$").expect("the pattern is valid")
});

#[derive(Clone)]
pub(super) struct Header {
    pub delimiter: u8,
    /// Its line is 0 if the file has no header row.
    pub record: Record,
}

impl Header {
    /// Returns the header in `prefix`, the first bytes of the file. No row above it holds a report.
    pub fn find(prefix: &[u8], options: &Arc<ReadOptions>) -> Result<Self, ImportError> {
        let mut candidates = list_candidates(prefix, options)?;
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
        let blank_line = header.find_previous_blank_line(prefix);
        for earlier in others.iter().filter(|other| other.record.line < line) {
            let row_lines =
                earlier.list_report_lines(prefix, options, earlier.record.line, line, 0);
            // A statement's account block is a table with one row, and without the fields of a case.
            let is_title_block = matches!(row_lines[..], [row_line]
                if (row_line < blank_line || !earlier.is_valid(options))
                    && !earlier.has_case_field(options)
                    && header.has_case_field(options));
            if !row_lines.is_empty() && !is_title_block {
                return Err(ImportError::HeadersDiffer {
                    first_line: earlier.record.line,
                    second_line: line,
                });
            }
        }
        match header
            .list_report_lines(prefix, options, 0, line, blank_line)
            .first()
        {
            Some(&row_line) => Err(ImportError::RowAboveHeader {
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

    /// Returns whether `later` is a row under this header, with values such as `Phone` in its other
    /// columns. Fails if either may be the header, as when the rows have only devices.
    fn has_data_row(
        &self,
        later: &Self,
        prefix: &[u8],
        options: &Arc<ReadOptions>,
    ) -> Result<bool, ImportError> {
        let count_cells = |header: &Self| header.record.list_filled_cells().count();
        // An index column has no name.
        if self.delimiter != later.delimiter || count_cells(self) + 1 < count_cells(later) {
            return Ok(false);
        }
        let fits_rows = |layout: &CsvLayout| {
            (RecordReader::new(prefix, self.delimiter).into_records())
                .skip_while(|record| record.line < later.record.line)
                .take(HEADER_SEARCH_ROWS)
                .any(|record| layout.has_checked_identifier(&record))
        };
        let layout = CsvLayout::new(self, options.clone());
        let fits_later = || fits_rows(&CsvLayout::new(later, options.clone()));
        let is_ambiguous = if layout.is_header(&later.record) {
            false
        } else if self.compute_rank(options) < later.compute_rank(options) {
            later.record.line == self.record.line + 1 && !fits_rows(&layout) && fits_later()
        } else if fits_later() {
            fits_rows(&layout)
        } else if fits_rows(&layout) {
            return Ok(true);
        } else {
            layout.has_report(&later.record)
        };
        match is_ambiguous {
            true => Err(ImportError::HeadersDiffer {
                first_line: self.record.line,
                second_line: later.record.line,
            }),
            false => Ok(false),
        }
    }

    fn is_valid(&self, options: &Arc<ReadOptions>) -> bool {
        let layout = CsvLayout::new(self, options.clone());
        let fields = Vec::from_iter(layout.fields.iter().flatten().copied());
        check_header(&layout.header, &fields, options).is_ok()
    }

    fn has_case_field(&self, options: &ReadOptions) -> bool {
        (self.record.cells.iter())
            .filter_map(|name| resolve_column(name, &options.columns))
            .any(|field| {
                matches!(
                    field,
                    Field::ReportId | Field::Category | Field::ConfirmedAt
                )
            })
    }

    /// Returns the last line above this header that has only empty cells, or 0.
    fn find_previous_blank_line(&self, prefix: &[u8]) -> u64 {
        let is_blank = |text: &[u8]| {
            (text.iter()).all(|byte| *byte == self.delimiter || byte.is_ascii_whitespace())
        };
        ((1..self.record.line).zip(prefix.split_inclusive(|byte| *byte == b'\n')))
            .filter(|(_, text)| is_blank(text))
            .last()
            .map_or(0, |(line, _)| line)
    }

    /// Returns the lines between `start_line` and `end_line` that are data under this header.
    /// Above `blank_line`, a row needs a valid category or date if the header has such a column.
    fn list_report_lines(
        &self,
        prefix: &[u8],
        options: &Arc<ReadOptions>,
        start_line: u64,
        end_line: u64,
        blank_line: u64,
    ) -> Vec<u64> {
        let layout = CsvLayout::new(self, options.clone());
        let has_category_or_date = (layout.fields.iter().flatten())
            .any(|field| matches!(field, Field::Category | Field::ConfirmedAt));
        let is_date = |text: &str| {
            [DateOrder::DayMonthYear, DateOrder::MonthDayYear]
                .into_iter()
                .any(|order| parse_timestamp(text, Some(order), &options.time_zone).is_ok())
        };
        let fills_every_column = |record: &Record| {
            layout.header.len() >= 3
                && record.list_filled_cells().count() >= layout.header.len()
                && !record.starts_with_label()
        };
        let is_number =
            |record: &Record, index: usize| TITLE_NUMBER.is_match(record.get_text(index));
        let has_numeric_devices = LazyCell::new(|| {
            (RecordReader::new(prefix, self.delimiter).into_records())
                .filter(|record| record.line > self.record.line)
                .any(|record| {
                    (layout.device_columns.iter()).any(|&index| is_number(&record, index))
                })
        });
        let has_report_without_numbers = |record: &Record| {
            let mut record = record.clone();
            for &index in &layout.device_columns {
                if is_number(&record, index) && !*has_numeric_devices {
                    record.cells[index].clear();
                }
            }
            layout.has_report(&record)
        };
        let is_report = |record: &Record| {
            let values = layout.map_cells(record, |_| true);
            let is_category_valid = (values.get_value(Field::Category))
                .map(|text| resolve_category(text, &options.category_labels).is_ok());
            match (
                is_category_valid,
                values.get_value(Field::ConfirmedAt).map(is_date),
            ) {
                // Such a row is data even if its identifier is invalid.
                (Some(true), _) if fills_every_column(record) => true,
                (Some(true), _) | (_, Some(true)) => layout.has_report(record),
                (Some(false), Some(false)) => false,
                _ if has_category_or_date && record.line < blank_line => false,
                _ => has_report_without_numbers(record),
            }
        };
        (RecordReader::new(prefix, self.delimiter).into_records())
            .take_while(|record| record.line < end_line)
            .filter(|record| record.line > start_line && !layout.is_annotation(record))
            .filter(|record| !record.starts_with_comment() && !layout.is_header(record))
            .filter(is_report)
            .map(|record| record.line)
            .collect()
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
        let is_parameter = (record.cells.first()).is_some_and(|cell| {
            cell.contains(": ") && !self.header.iter().any(|name| is_same_name(name, cell))
        });
        if is_parameter || record.cells.iter().any(is_data) {
            return false;
        }
        let get_field = |index: usize| self.fields.get(index).copied().flatten();
        let fills_identifier_column = (record.list_filled_cells())
            .filter(|(_, cell)| !is_missing_value(cell.trim()))
            .any(|(index, _)| get_field(index).is_some_and(Field::has_identifier));
        // `Phone` is also an ordinary value of an ignored column.
        let has_only_names = record.list_filled_cells().all(|(_, cell)| {
            resolve_column(cell, mappings).is_some()
                || self.header.iter().any(|name| is_same_name(name, cell))
        });
        (record.list_filled_cells())
            .filter(|&(index, _)| get_field(index) != Some(Field::Type))
            .flat_map(|(_, cell)| cell.split(DELIMITERS.map(char::from)))
            .filter_map(|name| resolve_column(name, mappings))
            .filter(|field| field.has_identifier())
            .any(|field| {
                fills_identifier_column || has_only_names && self.fields.contains(&Some(field))
            })
    }

    /// Returns whether the only cell of `record` is a value and then the header. In a file with more
    /// columns, such a row has too many cells.
    pub fn ends_with_header(&self, record: &Record) -> bool {
        // A random ID can end with a shorter name.
        const MIN_NAME_BYTES: usize = 4;
        matches!(&self.header[..], [name] if name.len() >= MIN_NAME_BYTES
            && !record.is_quoted(0)
            && (record.get_text(0).strip_suffix(name.as_str()))
                .is_some_and(|value| value.ends_with(|c: char| c.is_alphanumeric() || c == '\u{feff}')))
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

/// Returns the records that have a recognized column name, under each delimiter, and are not data.
fn list_candidates(prefix: &[u8], options: &Arc<ReadOptions>) -> Result<Vec<Header>, ImportError> {
    let headers = list_delimiters(options).iter().flat_map(|&delimiter| {
        (RecordReader::new(prefix, delimiter).into_records())
            .take(HEADER_SEARCH_ROWS)
            .map(move |record| Header { delimiter, record })
    });
    let mut candidates = Vec::<Header>::new();
    'headers: for header in headers {
        if header.has_json_rows() || header.count_known_names(options) > 0 {
            for earlier in &candidates {
                if earlier.has_data_row(&header, prefix, options)? {
                    continue 'headers;
                }
            }
            candidates.push(header);
        }
    }
    Ok(candidates)
}

/// Returns the implied header of a list with one identifier of the default type per line.
fn infer_list_header(prefix: &[u8], options: &ReadOptions) -> Option<Header> {
    let delimiters = list_delimiters(options);
    // A first line without a digit or `@` may be the unknown name of a column.
    let starts_with_identifier = |&delimiter: &u8| {
        let first = RecordReader::new(prefix, delimiter).into_records().next();
        first.is_some_and(|record| {
            matches!(&record.cells[..], [cell]
                if has_data_character(cell) && !NUMBERED_NAME.is_match(cell.trim()))
        })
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
