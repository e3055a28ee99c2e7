//! CSV input: finds the header and the delimiter, then yields rows.

use std::{cmp::Reverse, io::BufRead};

use csv_core::ReadRecordResult;

use super::{
    Field, MAX_ROW_BYTES, ReadOptions, Row, TextInput,
    columns::{check_header, resolve_column},
    convert::RowValues,
};
use crate::{ImportError, spreadsheet::unescape_cell};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Number of leading rows among which the header must be.
const HEADER_SEARCH_ROWS: usize = 50;

struct Record {
    line: u64,
    cells: Vec<String>,
}

/// Splits text into records. `csv::Reader` is unsuitable: it buffers a record of any length, and
/// its line numbers point before preceding empty lines.
struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    line: u64,
    previous_byte: u8,
    text: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl<R: BufRead> RecordReader<R> {
    fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            line: 1,
            previous_byte: 0,
            text: vec![0; MAX_ROW_BYTES],
            cell_ends: vec![0; MAX_ROW_BYTES],
        }
    }

    fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        let (mut text_length, mut cell_count, mut start_line) = (0, 0, None);
        loop {
            let buffer = self.input.fill_buf().map_err(ImportError::Read)?;
            let (result, consumed, written, ended) = self.parser.read_record(
                buffer,
                &mut self.text[text_length..],
                &mut self.cell_ends[cell_count..],
            );
            for &byte in &buffer[..consumed] {
                match (self.previous_byte, byte) {
                    (b'\r', b'\n') => {}
                    (_, b'\r' | b'\n') => self.line += 1,
                    _ => start_line = start_line.or(Some(self.line)),
                }
                self.previous_byte = byte;
            }
            self.input.consume(consumed);
            text_length += written;
            cell_count += ended;
            let line = start_line.unwrap_or(self.line);
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::End => return Ok(None),
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(ImportError::RowTooLong {
                        line,
                        max_bytes: MAX_ROW_BYTES,
                    });
                }
                ReadRecordResult::Record => {
                    let mut start = 0;
                    let cells = self.cell_ends[..cell_count].iter().map(|&end| {
                        let cell = &self.text[std::mem::replace(&mut start, end)..end];
                        unescape_cell(&String::from_utf8_lossy(cell))
                    });
                    return Ok(Some(Record {
                        line,
                        cells: cells.collect(),
                    }));
                }
            }
        }
    }
}

pub(super) struct CsvRows {
    records: RecordReader<TextInput>,
    delimiter: u8,
    pub header: Vec<String>,
    fields: Vec<Option<Field>>,
}

impl CsvRows {
    /// `prefix` is a copy of the first bytes of `input`.
    pub fn open(
        prefix: &[u8],
        input: TextInput,
        options: &ReadOptions,
    ) -> Result<Self, ImportError> {
        let (
            delimiter,
            Record {
                line,
                cells: mut header,
            },
        ) = find_header(prefix, options)?;
        while header.pop_if(|name| name.trim().is_empty()).is_some() {}
        let fields: Vec<_> = header
            .iter()
            .map(|name| resolve_column(name, &options.columns))
            .collect();
        let mapped: Vec<Field> = fields.iter().flatten().copied().collect();
        check_header(&header, &mapped, options)
            .map_err(|cause| ImportError::InvalidHeader { line, cause })?;
        let mut records = RecordReader::new(input, delimiter);
        while records
            .read_record()?
            .is_some_and(|record| record.line < line)
        {}
        Ok(Self {
            records,
            delimiter,
            header,
            fields,
        })
    }

    pub fn describe_columns(&self) -> String {
        let describe_column = |(name, field): (&String, &Option<Field>)| match field {
            Some(field) if field.to_string() == *name => name.clone(),
            Some(field) => format!("{name:?} as {field}"),
            None => format!("{name:?} ignored"),
        };
        let mut parts: Vec<_> = self
            .header
            .iter()
            .zip(&self.fields)
            .map(describe_column)
            .collect();
        if !self.fields.contains(&Some(Field::ReportId)) {
            parts.push("report_id derived from each row's content".to_owned());
        }
        parts.join(", ")
    }

    fn map_cells(&self, cells: &[String]) -> RowValues {
        let mut values = RowValues::default();
        for (index, field) in self.fields.iter().enumerate() {
            if let Some(field) = field {
                values.insert(*field, cells.get(index).map_or("", String::as_str));
            }
        }
        values.defect = self.find_quoting_defect(cells);
        values
    }

    fn find_quoting_defect(&self, cells: &[String]) -> Option<String> {
        let column_count = self.header.len();
        if cells
            .iter()
            .skip(column_count)
            .any(|cell| !cell.trim().is_empty())
        {
            return Some(format!(
                "the row has {} cells but the header has {column_count}; check for an unquoted delimiter",
                cells.len()
            ));
        }
        // An unclosed quote merges the following rows into one cell, which may be an ignored one.
        let is_row = |line: &&str| line.split(char::from(self.delimiter)).count() >= column_count;
        let merged_row_count = (cells.iter())
            .flat_map(|cell| cell.trim_end().split(['\r', '\n']).skip(1))
            .filter(is_row)
            .count();
        (merged_row_count > 0).then(|| {
            format!(
                "a quoted cell contains {merged_row_count} lines that look like rows, and were not imported; check for an unclosed quote"
            )
        })
    }
}

impl Iterator for CsvRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let Record { line, cells } = match self.records.read_record().transpose()? {
                Ok(record) => record,
                Err(error) => return Some(Err(error)),
            };
            // Concatenated files and paged reports repeat the header.
            if !cells.iter().all(|cell| cell.trim().is_empty()) && !cells.starts_with(&self.header)
            {
                return Some(Ok(Row {
                    line,
                    values: self.map_cells(&cells),
                    cells,
                }));
            }
        }
    }
}

/// Returns the delimiter and the earliest record with the most recognized column names.
fn find_header(prefix: &[u8], options: &ReadOptions) -> Result<(u8, Record), ImportError> {
    let delimiters = options
        .delimiter
        .as_ref()
        .map_or(&DELIMITERS[..], std::slice::from_ref);
    let candidates = delimiters.iter().flat_map(|&delimiter| {
        let mut records = RecordReader::new(prefix, delimiter);
        std::iter::from_fn(move || records.read_record().ok().flatten())
            .take(HEADER_SEARCH_ROWS)
            .map(move |record| {
                let is_known = |name: &&String| resolve_column(name, &options.columns).is_some();
                (
                    record.cells.iter().filter(is_known).count(),
                    delimiter,
                    record,
                )
            })
    });
    candidates
        .filter(|(known_count, ..)| *known_count > 0)
        .min_by_key(|(known_count, _, record)| (Reverse(*known_count), record.line))
        .map(|(_, delimiter, record)| (delimiter, record))
        .ok_or(ImportError::HeaderNotFound {
            row_count: HEADER_SEARCH_ROWS,
        })
}
