//! Turns a CSV or JSON Lines file into validated reports and rejected rows.

mod amount;
mod category;
mod columns;
mod convert;
mod csv_layout;
mod csv_records;
mod csv_rows;
mod date;
mod identifiers;
mod json_rows;
mod options;
mod split_reports;

use std::{
    fs::File,
    io::{BufRead, BufReader, Cursor, Read},
    iter::Peekable,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use nilhaven_api::{ValidReport, limits::MAX_REPORT_IDENTIFIERS};
use serde::{Deserialize, Serialize};

pub use self::{
    category::{CategoryLabel, parse_category},
    columns::{ColumnMapping, Field},
    date::parse_timestamp,
    options::{DateOrder, DecimalSeparator, Format, ReadOptions},
};
use self::{
    convert::RowValues, csv_rows::CsvRows, json_rows::JsonRows, split_reports::SplitReports,
};
use crate::{ImportError, backup::is_backup_header};

/// Longest row, and the length of the prefix in which a CSV header is searched.
const MAX_ROW_BYTES: usize = 256 * 1024;

type TextInput = Box<dyn BufRead + Send>;
type FieldFilter = fn(&Field) -> bool;
type RowIterator = Box<dyn Iterator<Item = Result<Row, ImportError>> + Send>;

/// One non-empty row.
pub(crate) struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The cells of a CSV row, or the text of a JSON line.
    pub cells: Vec<String>,
    values: RowValues,
}

/// Adjacent rows with one `report_id`, which form one report.
pub(crate) struct RowGroup {
    pub rows: Vec<Row>,
    /// Whether the report has too many rows. Such a report is split into several groups.
    is_oversized: bool,
    /// Whether the report has other rows elsewhere in the file.
    is_split: bool,
}

/// A valid report, and what [`ReadOptions::skip_invalid`] left out of it.
pub struct ParsedReport {
    /// The report.
    pub report: ValidReport,
    /// Its invalid identifiers.
    pub dropped_cells: Vec<DroppedCell>,
    /// The derived ID under which release 0.3.0 saved the row with `skip_invalid`, if it differs.
    pub former_report_id: Option<String>,
}

/// An invalid identifier in an otherwise valid report.
pub struct DroppedCell {
    /// The line and the cause.
    pub rejection: Rejection,
    /// The cell's content.
    pub text: String,
}

/// A row that was not imported. `cause` never contains an identifier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct Rejection {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The field and the reason.
    pub cause: String,
}

/// Reads one input file. As an iterator it yields each report, or the rejections of its rows.
pub struct ReportReader {
    rows: Peekable<RowIterator>,
    pub(crate) options: Arc<ReadOptions>,
    pub(crate) header: Vec<String>,
    column_summary: Option<String>,
    pub(crate) bytes_read: Arc<AtomicU64>,
    continues_oversized_group: bool,
    may_have_report_ids: bool,
    split_reports: SplitReports,
}

impl ReportReader {
    /// Opens `path` and, for CSV, finds and checks the header. A regular file with report IDs is
    /// read in full, to find reports whose rows are not adjacent: once, or twice if an ID recurs.
    pub fn open(path: &Path, options: ReadOptions) -> Result<Self, ImportError> {
        let reader = Self::open_rows(path, options.clone(), |_| true)?;
        let metadata = path.metadata().map_err(ImportError::for_file(path))?;
        if !reader.may_have_report_ids || !metadata.is_file() {
            return Ok(reader);
        }
        let open_reader = |is_needed| Self::open_rows(path, options.clone(), is_needed);
        Ok(Self {
            split_reports: SplitReports::find(open_reader, metadata.len())?,
            ..reader
        })
    }

    /// CSV columns whose field is not `is_needed` are ignored.
    fn open_rows(
        path: &Path,
        options: ReadOptions,
        is_needed: FieldFilter,
    ) -> Result<Self, ImportError> {
        let file = File::open(path).map_err(ImportError::for_file(path))?;
        let bytes_read = Arc::new(AtomicU64::new(0));
        let mut text = DecodeReaderBytesBuilder::new()
            .encoding(Some(options.encoding))
            .bom_override(true)
            .build(CountingReader {
                file,
                bytes_read: bytes_read.clone(),
            });
        let mut prefix = Vec::new();
        (text
            .by_ref()
            .take(MAX_ROW_BYTES as u64)
            .read_to_end(&mut prefix))
        .map_err(ImportError::for_file(path))?;
        let format = select_format(path, &prefix, &options)?;

        let input = Box::new(BufReader::new(Cursor::new(prefix.clone()).chain(text)));
        let options = Arc::new(options);
        let mut may_have_report_ids = true;
        let (header, column_summary, rows): (_, _, RowIterator) = match format {
            Format::Csv => {
                let mut rows = CsvRows::open(&prefix, input, &options)?;
                for field in &mut rows.fields {
                    *field = field.filter(is_needed);
                }
                may_have_report_ids = rows.fields.contains(&Some(Field::ReportId));
                (
                    rows.layout.header.clone(),
                    Some(rows.describe_columns()),
                    Box::new(rows),
                )
            }
            Format::JsonLines => (
                vec!["row".to_owned()],
                None,
                Box::new(JsonRows::new(input, options.clone())),
            ),
        };
        Ok(Self {
            rows: rows.peekable(),
            options,
            header,
            column_summary,
            bytes_read,
            continues_oversized_group: false,
            may_have_report_ids,
            split_reports: SplitReports::default(),
        })
    }

    /// Returns which CSV columns are read as which fields, and which are ignored.
    pub fn column_summary(&self) -> Option<&str> {
        self.column_summary.as_deref()
    }

    pub(crate) fn read_group(&mut self) -> Result<Option<RowGroup>, ImportError> {
        let Some(first) = self.rows.next().transpose()? else {
            return Ok(None);
        };
        let mut group = RowGroup {
            rows: vec![first],
            is_oversized: self.continues_oversized_group,
            is_split: false,
        };
        group.is_split = self.split_reports.contains(&group);
        self.continues_oversized_group = false;
        while let Some(next) = self.rows.peek() {
            let report_id = group.rows[0].get_report_id();
            let is_same_report =
                |row: &Row| report_id.is_some() && row.get_report_id() == report_id;
            // After a read error the report may be incomplete, so the error replaces it.
            if next.as_ref().is_ok_and(|row| !is_same_report(row)) {
                break;
            }
            if group.rows.len() == MAX_REPORT_IDENTIFIERS {
                group.is_oversized = true;
                self.continues_oversized_group = true;
                break;
            }
            group.rows.extend(self.rows.next().transpose()?);
        }
        Ok(Some(group))
    }
}

impl Iterator for ReportReader {
    type Item = Result<Result<ParsedReport, Vec<Rejection>>, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        let group = self.read_group().transpose()?;
        Some(group.map(|group| group.convert(&self.options)))
    }
}

impl Row {
    fn get_report_id(&self) -> Option<&str> {
        self.values.get_value(Field::ReportId)
    }
}

fn select_format(path: &Path, prefix: &[u8], options: &ReadOptions) -> Result<Format, ImportError> {
    let content = prefix.trim_ascii_start();
    let first_line = content
        .split(|byte| matches!(byte, b'\r' | b'\n'))
        .next()
        .unwrap_or_default();
    if content.is_empty() {
        return Err(ImportError::EmptyInput);
    }
    if first_line.contains(&0) {
        return Err(ImportError::BinaryInput);
    }
    if is_backup_header(first_line) {
        return Err(ImportError::InputIsBackup);
    }
    if matches!(content, [b'[', rest @ ..] if rest.trim_ascii_start().starts_with(b"{")) {
        return Err(ImportError::JsonArray);
    }
    let by_content = if content[0] == b'{' {
        Format::JsonLines
    } else {
        Format::Csv
    };
    Ok(options
        .format
        .or(Format::from_path(path))
        .unwrap_or(by_content))
}

struct CountingReader {
    file: File,
    bytes_read: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.bytes_read.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}
