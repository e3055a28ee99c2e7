//! Determines the one delimiter and header of a CSV file.
//!
//! A candidate is a row that names a field, and is not data under an earlier candidate. One without
//! rows is a title. If several have rows, the file is ambiguous.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use super::{
    Field, ReadOptions,
    columns::resolve_column,
    csv_layout::CsvLayout,
    csv_records::{Record, RecordReader},
    csv_table::find_table,
    device_format::{DeviceFormat, is_name},
};
use crate::{ImportError, rejections::has_rejection_header};

pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Number of leading rows among which the header must be.
pub(super) const HEADER_SEARCH_ROWS: usize = 50;
/// The column in which the file of rejected rows has the lines of a JSON Lines file.
pub(crate) const JSON_COLUMN: &str = "row";

#[derive(Clone)]
pub(super) struct Header {
    pub delimiter: u8,
    /// Its line is 0 if the file has no header row.
    pub record: Record,
}

struct Candidate {
    header: Header,
    layout: CsvLayout,
    /// Another delimiter under which the row is as good a header.
    other_delimiter: Option<u8>,
    /// Whether the row cannot be data under the candidates above it.
    is_certain: bool,
    /// The lines that hold a report under this header.
    report_lines: Vec<u64>,
}

/// The leading rows by their line, each as every delimiter splits it.
type Readings = BTreeMap<u64, Vec<Header>>;

impl Header {
    /// Returns the header in `prefix`, the first bytes of the file.
    pub fn find(prefix: &[u8], options: &Arc<ReadOptions>) -> Result<Self, ImportError> {
        let readings = read_leading_rows(prefix, options);
        let mut candidates = list_candidates(&readings, options);
        candidates.sort_by_cached_key(|candidate| {
            let is_title = candidate.report_lines.is_empty() && !candidate.layout.has_case_field();
            (is_title, candidate.header.compute_rank(options))
        });
        let table = find_table(prefix, options);
        // A title that names a field is narrower than the table below it.
        let is_above_table = |candidate: &Candidate| {
            table.as_ref().is_some_and(|table| {
                let record = &candidate.header.record;
                candidate.report_lines.is_empty()
                    && record.line < table.first_line
                    && table.header.record.line > 0
                    && record.list_filled_cells().count()
                        < table.header.record.list_filled_cells().count()
            })
        };
        let Some((best, others)) = (candidates.split_first())
            .filter(|(best, _)| options.has_header != Some(false) && !is_above_table(best))
        else {
            return match (infer_list_header(&readings, options), table) {
                (Some(header), _) => Ok(header),
                (None, Some(table)) => table.confirm_header(options),
                (None, None) => Err(ImportError::HeaderNotFound),
            };
        };
        let line = best.header.record.line;
        if let Some(other) = best.other_delimiter {
            let [first, second] = [best.header.delimiter, other].map(char::from);
            let cause = format!("the delimiter may be {first:?} or {second:?}; pass --delimiter");
            return Err(ImportError::InvalidHeader { line, cause });
        }
        if let Some(other) = others.iter().find(|other| !other.is_title_of(best)) {
            return Err(ImportError::HeadersDiffer {
                first_line: line.min(other.header.record.line),
                second_line: line.max(other.header.record.line),
            });
        }
        best.check_rows_above(&readings)?;
        Ok(best.header.clone())
    }

    /// Returns whether this is the header of the rejected rows, or of the screening, of a JSON Lines file.
    pub fn has_json_rows(&self) -> bool {
        let names = self.record.cells.iter().filter(|name| !name.is_empty());
        has_rejection_header(&self.record.cells) && names.skip(2).eq([JSON_COLUMN])
            || self
                .record
                .cells
                .iter()
                .take(3)
                .eq(["line", JSON_COLUMN, "verdict"])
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
}

impl Candidate {
    fn select_record<'a>(&self, row: &'a [Header]) -> Option<&'a Record> {
        let reading = row
            .iter()
            .find(|reading| reading.delimiter == self.header.delimiter);
        reading.map(|reading| &reading.record)
    }

    /// A column's name such as `fingerprint_v2` is a valid device too.
    fn is_outranked_by(&self, record: &Record) -> bool {
        let options = &self.layout.options;
        let other = Header {
            delimiter: self.header.delimiter,
            record: record.clone(),
        };
        record.cells.iter().all(|cell| is_name(cell))
            && other.count_known_names(options) > self.header.count_known_names(options)
    }

    /// A statement's account block is a title too: it has one row, and none of the fields of a case.
    fn is_title_of(&self, table: &Self) -> bool {
        let header_line = table.header.record.line;
        match self.report_lines[..] {
            [] => true,
            [line] if line < header_line => {
                (line + 1 < header_line || self.layout.check_header().is_err())
                    && !self.layout.has_case_field()
                    && table.layout.has_case_field()
            }
            _ => false,
        }
    }

    /// Fails if a row that would be skipped as a title is a report.
    fn check_rows_above(&self, readings: &Readings) -> Result<(), ImportError> {
        let (layout, header_line) = (&self.layout, self.header.record.line);
        let list_records = || readings.values().filter_map(|row| self.select_record(row));
        // A title has counts and dates, which are shorter than an IMEI.
        let has_number_as_device = |record: &Record| {
            (layout.list_devices(record)).any(|(_, text)| {
                text.len() < 15 && text.replace(['T', '_'], "").parse::<u64>().is_ok()
            })
        };
        let has_numeric_devices =
            list_records().any(|record| record.line > header_line && has_number_as_device(record));
        let has_category_or_date =
            layout.has_field(Field::Category) || layout.has_field(Field::ConfirmedAt);
        let is_report = |record: &&Record| {
            let is_complete = record.list_filled_cells().count() >= layout.header.len().max(3);
            if layout.has_valid_category(record) && is_complete {
                return true;
            }
            layout.has_report(record)
                && (layout.has_valid_category(record)
                    || layout.has_valid_date(record)
                    || (!has_category_or_date || record.line + 1 == header_line && !is_complete)
                        && (has_numeric_devices || !has_number_as_device(record)))
        };
        let mut titles = list_records()
            .take_while(|record| record.line < header_line)
            .filter(|record| !record.starts_with_comment() && !record.starts_with_label());
        titles.find(is_report).map_or(Ok(()), |record| {
            Err(ImportError::RowAboveHeader {
                line: record.line,
                header_line,
            })
        })
    }
}

fn read_leading_rows(prefix: &[u8], options: &ReadOptions) -> Readings {
    let mut readings = Readings::new();
    for &delimiter in (options.delimiter.as_ref()).map_or(&DELIMITERS[..], std::slice::from_ref) {
        let records = (RecordReader::new(prefix, delimiter).into_records())
            .filter(|record| options.header_line.is_none_or(|line| line == record.line));
        for record in records.take(2 * HEADER_SEARCH_ROWS) {
            let row = readings.entry(record.line).or_default();
            row.push(Header { delimiter, record });
        }
    }
    readings
}

fn list_candidates(readings: &Readings, options: &Arc<ReadOptions>) -> Vec<Candidate> {
    let mut candidates = Vec::<Candidate>::new();
    'rows: for (index, (&line, row)) in readings.iter().enumerate() {
        let mut is_certain = false;
        // The row belongs to the nearest candidate that can read it, but to none above a table.
        for candidate in candidates.iter_mut().rev() {
            let has_rows = !candidate.report_lines.is_empty();
            match candidate.select_record(row) {
                Some(record) if candidate.layout.is_header(record) => {
                    is_certain = true;
                    if has_rows && candidate.layout.has_same_fields(record) {
                        continue 'rows;
                    }
                }
                Some(record)
                    if candidate.layout.is_exported_report(record)
                        || candidate.layout.has_report(record)
                            && !candidate.is_outranked_by(record) =>
                {
                    candidate.report_lines.push(line);
                    continue 'rows;
                }
                // A row with an invalid identifier is no header, although its cell `device` names a field.
                Some(record) if candidate.layout.has_case_values(record) => continue 'rows,
                // The line is inside a quoted cell.
                None if has_rows => continue 'rows,
                _ => {}
            }
            if has_rows || candidate.is_certain {
                break;
            }
        }
        let is_header = |header: &&Header| {
            header.has_json_rows()
                || header.count_known_names(options) > 0
                    && (options.header_line.is_some() || !header.record.has_plain_data())
        };
        let mut headers = Vec::from_iter(row.iter().filter(is_header));
        headers.sort_by_cached_key(|header| header.compute_rank(options));
        if let Some((&header, others)) =
            headers.split_first().filter(|_| index < HEADER_SEARCH_ROWS)
        {
            let equal = others.iter().find(|other| {
                other.compute_rank(options) == header.compute_rank(options)
                    && other.record.cells != header.record.cells
            });
            candidates.push(Candidate {
                header: header.clone(),
                layout: CsvLayout::new(header, options.clone()),
                other_delimiter: equal.map(|other| other.delimiter),
                is_certain,
                report_lines: Vec::new(),
            });
        }
    }
    candidates
}

pub(super) fn has_delimiter(cell: &str) -> bool {
    // Some SQL clients draw their tables with box-drawing characters.
    let is_delimiter = |c: char| {
        DELIMITERS.map(char::from).contains(&c)
            || matches!(c, '~' | '^' | '¦' | '\u{1}' | '\u{1f}' | '─'..='╿')
    };
    cell.trim().contains(is_delimiter)
}

/// Nearly every identifier has a digit or `@`, and few names of columns do.
pub(super) fn has_data_character(text: &str) -> bool {
    text.contains(|c: char| c.is_numeric() || c == '@')
}

/// Returns the implied header of a list with one identifier of the default type per line.
fn infer_list_header(readings: &Readings, options: &ReadOptions) -> Option<Header> {
    let first_row = readings.values().next()?;
    let format = DeviceFormat::infer(readings.values().map(|row| row[0].record.get_text(0)));
    // Any other first line may be the unknown name of a column.
    let is_identifier = |reading: &Header| {
        matches!(&reading.record.cells[..], [cell] if has_data_character(cell)
            && (format.is_id(cell.trim()) || !cell.contains(char::is_alphabetic) || cell.trim().contains(' ')))
    };
    let is_list = options.identifier_type.is_some()
        && options.header_line.is_none()
        && options.columns.iter().all(|mapping| mapping.column != "#1");
    (is_list && first_row.iter().all(is_identifier)).then(|| Header {
        delimiter: first_row[0].delimiter,
        record: Record {
            cells: vec![Field::Value.to_string()],
            ..Record::default()
        },
    })
}
