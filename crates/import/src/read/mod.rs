//! Turns a CSV or JSON Lines file into validated reports and rejected rows.

mod amount;
mod category;
mod column_choice;
mod column_content;
mod column_layouts;
mod column_samples;
mod columns;
mod convert;
mod csv_defects;
mod csv_header;
mod csv_layout;
mod csv_records;
mod csv_rows;
mod date;
mod derived_ids;
mod device_format;
mod identifier_rows;
mod identifiers;
mod input_file;
mod json_lines;
mod json_rows;
mod neighbors;
mod numbered_header;
mod options;
mod rejected_rows;
mod report_id;
mod role_labels;
mod roles;
mod split_reports;
mod survey;
mod unmapped_reading;

use std::{
    io::{BufRead, BufReader, Cursor, Read},
    iter::Peekable,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use nilhaven_api::{ValidReport, limits::MAX_REPORT_IDENTIFIERS};
use serde::{Deserialize, Serialize};

pub use self::{
    category::{CategoryLabel, parse_category},
    columns::{ColumnMapping, Field},
    date::parse_timestamp,
    device_format::DevicePattern,
    identifier_rows::IdentifierReader,
    options::{DateOrder, DecimalSeparator, Format, ReadOptions},
    survey::SkippedRows,
};
use self::{
    column_choice::Purpose, convert::RowValues, csv_header::JSON_COLUMN, csv_rows::CsvRows,
    derived_ids::DerivedIds, input_file::InputFile, json_lines::JsonRows,
    neighbors::NeighborSurvey, split_reports::SplitReports, survey::SharedSurvey,
};
pub(crate) use self::{
    convert::OMITTED_ID_CAUSE, csv_records::RecordReader, identifier_rows::IdentifierRow,
};
use crate::{ImportError, backup_file::is_backup_header, rejections::REJECTION_COLUMNS};
pub(crate) use derived_ids::FormerReport;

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
    /// The indexes of the cells that the input has in quotes.
    pub quoted_indexes: Vec<usize>,
    values: RowValues,
}

/// Adjacent rows with one `report_id`, which form one report.
pub(crate) struct RowGroup {
    pub rows: Vec<Row>,
    /// Whether the report has too many rows. Such a report is split into several groups.
    is_oversized: bool,
    /// Whether the report has other rows elsewhere in the file.
    is_split: bool,
    /// Whether an adjacent row with an unreadable `report_id` may be part of the report.
    may_lack_row: bool,
    /// Whether a JSON row of the file has a `report_id`.
    is_id_expected: bool,
    derived_ids: Arc<DerivedIds>,
}

/// A valid report, and what [`ReadOptions::skip_invalid`] left out of it.
pub struct ParsedReport {
    /// The report.
    pub report: ValidReport,
    /// Its invalid identifiers.
    pub dropped_cells: Vec<DroppedCell>,
    /// The IDs that releases up to 0.5.0 derived from the spellings of this content in the file,
    /// starting with the row's own. Empty if all equal the report's ID.
    pub spelling_ids: Vec<String>,
    /// The IDs that those releases derived from common spellings that the file need not have.
    pub(crate) alias_ids: Vec<String>,
    /// Whether release 0.5.0 may have saved the row under its ID, with another form of a device.
    pub(crate) has_former_device_form: bool,
    /// Whether one of those releases has saved the row under its ID, so that other content is no conflict.
    pub(crate) has_spelling_id: bool,
    /// What earlier releases may have saved for the row with `skip_invalid`, without a cell that is valid now.
    pub(crate) former_reports: Vec<FormerReport>,
    /// The derived IDs that releases up to 0.4.0 gave the row, if they misread its category or a time.
    pub misread_report_ids: Vec<String>,
    /// The derived IDs of the row if its identifier columns are read by their names, where `--column` chooses others.
    pub(crate) unmapped_report_ids: Vec<String>,
    /// Why the report is rejected unless the member already has its ID.
    pub(crate) cause_if_new: Option<String>,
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
    pub(crate) input: InputFile,
    pub(crate) options: Arc<ReadOptions>,
    pub(crate) header: Vec<String>,
    column_summary: Option<String>,
    pub(crate) bytes_read: Arc<AtomicU64>,
    continues_oversized_group: bool,
    /// Whether the last row that was read may be part of the next report.
    may_continue_group: bool,
    /// Whether the input is a file of rejected rows, in which unrelated rows are adjacent.
    has_rejections: bool,
    has_id_key: bool,
    split_reports: SplitReports,
    neighbors: NeighborSurvey,
    derived_ids: Arc<DerivedIds>,
    survey: SharedSurvey,
    skipped_rows: SkippedRows,
}

impl ReportReader {
    /// Opens `path` and, for CSV, finds and checks the header. A regular file is read in full, to
    /// find other headers, ignored keys and reports whose rows are not adjacent: once, or twice if
    /// an ID recurs or a row without one has a Java-form address.
    pub fn open(path: &Path, options: ReadOptions) -> Result<Self, ImportError> {
        Self::open_input(&InputFile::new(path)?, options)
    }

    fn open_input(input: &InputFile, mut options: ReadOptions) -> Result<Self, ImportError> {
        let open_reader = |is_needed| Self::open_rows(input, options.clone(), is_needed);
        let mut reader = open_reader(|_| true)?;
        let Some(input_bytes) = input.get_length() else {
            return Ok(reader);
        };
        let id_reader = open_reader(|field| *field == Field::ReportId)?;
        let survey = id_reader.survey.clone();
        survey.lock().is_sampling = true;
        let mut derived_ids = DerivedIds::default();
        let inspect_group = |group: &RowGroup| {
            reader.neighbors.add_group(group);
            derived_ids.add_group(group, &options);
        };
        reader.split_reports = SplitReports::find(
            id_reader,
            || open_reader(|_| true),
            input_bytes,
            inspect_group,
        )?;
        derived_ids.find_shared_ids(|| open_reader(|_| true))?;
        reader.derived_ids = Arc::new(derived_ids);
        let survey = survey.lock();
        let inferred_mappings =
            (survey.infer_mappings(&options)).map_err(ImportError::InvalidMapping)?;
        if !inferred_mappings.is_empty() {
            options.columns.extend(inferred_mappings);
            return Self::open_input(input, options);
        }
        if !reader.has_rejections {
            (survey.samples.check_columns(&options, Purpose::Import))
                .and_then(|()| survey.samples.check_roles(&options))
                .map_err(ImportError::InvalidMapping)?;
        }
        reader.has_id_key = survey.has_id_key(&options.columns);
        reader.skipped_rows = survey.skipped.clone();
        if let Some(keys) = survey.describe_keys(&options.columns) {
            // The rejected rows of a file need not have all of its keys.
            if !reader.has_rejections {
                (survey.check_keys(&options.columns)).map_err(ImportError::InvalidMapping)?;
            }
            reader.column_summary = Some(keys);
        }
        Ok(reader)
    }

    /// CSV columns whose field is not `is_needed` are ignored.
    fn open_rows(
        input_file: &InputFile,
        mut options: ReadOptions,
        is_needed: FieldFilter,
    ) -> Result<Self, ImportError> {
        let path = &*input_file.path;
        let bytes_read = Arc::new(AtomicU64::new(0));
        // UTF-8 is decoded per row, which tells invalid bytes from a real replacement character.
        let is_utf8 = options.encoding == encoding_rs::UTF_8;
        let mut text = DecodeReaderBytesBuilder::new()
            .encoding((!is_utf8).then_some(options.encoding))
            .utf8_passthru(is_utf8)
            .strip_bom(true)
            .bom_override(true)
            .build(input_file.open_reader(bytes_read.clone())?);
        let mut prefix = Vec::new();
        (text
            .by_ref()
            .take(MAX_ROW_BYTES as u64)
            .read_to_end(&mut prefix))
        .map_err(ImportError::for_file(path))?;
        // The file of rejected rows is imported with the options of the file that they came from.
        if prefix.starts_with(REJECTION_COLUMNS.join(",").as_bytes()) {
            (options.format, options.delimiter) = (Some(Format::Csv), Some(b','));
            options.header_line = None;
        }
        let format = select_format(path, &prefix, &options)?;

        let input = Box::new(BufReader::new(Cursor::new(prefix.clone()).chain(text)));
        let options = Arc::new(options);
        let survey = SharedSurvey::default();
        let mut has_rejections = false;
        let (header, column_summary, rows): (_, _, RowIterator) = match format {
            Format::Csv => {
                let rows = CsvRows::open(&prefix, input, &options, is_needed, survey.clone())?;
                has_rejections = rows.has_rejections;
                (
                    rows.layout.header.clone(),
                    (!rows.has_json_rows).then(|| rows.describe_columns()),
                    Box::new(rows),
                )
            }
            Format::JsonLines => (
                vec![JSON_COLUMN.to_owned()],
                None,
                Box::new(JsonRows::new(input, options.clone(), survey.clone())),
            ),
        };
        Ok(Self {
            rows: rows.peekable(),
            input: input_file.clone(),
            options,
            header,
            column_summary,
            bytes_read,
            continues_oversized_group: false,
            may_continue_group: false,
            has_rejections,
            has_id_key: false,
            split_reports: SplitReports::default(),
            neighbors: NeighborSurvey::default(),
            derived_ids: Arc::default(),
            survey,
            skipped_rows: SkippedRows::default(),
        })
    }

    /// Returns which columns or JSON keys are read as which fields, and which are ignored.
    pub fn column_summary(&self) -> Option<&str> {
        self.column_summary.as_deref()
    }

    /// Returns the rows of a regular file that hold no report.
    pub fn skipped_rows(&self) -> &SkippedRows {
        &self.skipped_rows
    }

    pub(crate) fn read_group(&mut self) -> Result<Option<RowGroup>, ImportError> {
        let Some(first) = self.rows.next().transpose()? else {
            return Ok(None);
        };
        let mut group = RowGroup {
            rows: vec![first],
            is_oversized: self.continues_oversized_group,
            is_split: false,
            may_lack_row: std::mem::take(&mut self.may_continue_group),
            is_id_expected: self.has_id_key,
            derived_ids: self.derived_ids.clone(),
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
        if let (Some(last), Some(Ok(next))) = (group.rows.last(), self.rows.peek())
            && !self.has_rejections
        {
            group.may_lack_row |= next.may_belong_to(last, &self.neighbors);
            self.may_continue_group = last.may_belong_to(next, &self.neighbors);
        }
        group.may_lack_row |= !self.has_rejections && self.neighbors.is_mentioned(&group);
        Ok(Some(group))
    }
}

impl Iterator for ReportReader {
    type Item = Result<Result<ParsedReport, Vec<Rejection>>, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        let group = self.read_group().transpose()?;
        Some(group.map(|group| {
            let parsed = group.convert(&self.options)?;
            match &parsed.cause_if_new {
                Some(cause) => Err(group.reject_rows(cause)),
                None => Ok(parsed),
            }
        }))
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
