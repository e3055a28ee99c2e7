//! Turns a CSV or JSON Lines file into validated reports and rejected rows.

mod amount;
mod category;
mod column_decisions;
mod columns;
mod convert;
mod csv_defects;
mod csv_header;
mod csv_layout;
mod csv_records;
mod csv_rows;
mod csv_table;
mod date;
mod derived_ids;
mod device_format;
mod harmless_columns;
mod identifier_rows;
mod identifiers;
mod input_file;
mod json_lines;
mod json_rows;
mod mapping;
mod mapping_draft;
mod neighbors;
mod numbered_header;
mod options;
mod rejected_rows;
mod report_id;
mod row_filter;
mod sections;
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
    date::{parse_time_zone, parse_timestamp},
    device_format::DevicePattern,
    identifier_rows::IdentifierReader,
    mapping::ColumnRule,
    mapping_draft::MappingDraft,
    options::{DateOrder, DecimalSeparator, Format, ReadOptions, parse_delimiter},
    survey::SkippedRows,
};
pub(crate) use self::{
    convert::OMITTED_ID_CAUSE,
    csv_header::JSON_COLUMN,
    csv_records::RecordReader,
    identifier_rows::IdentifierRow,
    input_file::InputFile,
    json_rows::{list_values, select_values},
};
use self::{
    convert::RowValues,
    csv_rows::CsvRows,
    derived_ids::DerivedIds,
    json_lines::JsonRows,
    neighbors::NeighborSurvey,
    row_filter::FilteredRows,
    split_reports::SplitReports,
    survey::{Purpose, SharedSurvey, Survey},
};
use crate::{
    ImportError, backup_file::is_backup_header, rejections::REJECTION_COLUMNS,
    screen::is_result_header,
};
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
    /// The field of each column of `header`.
    fields: Vec<Option<Field>>,
    column_summary: String,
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
    /// Opens the regular file `path`, and checks its columns. It is read in full, to
    /// find other headers, unknown keys and reports whose rows are not adjacent: once, or twice if
    /// an ID recurs or a row without one has a Java-form address.
    pub fn open(path: &Path, options: ReadOptions) -> Result<Self, ImportError> {
        Self::open_input(&InputFile::new(path)?, options)
    }

    fn open_input(input: &InputFile, mut options: ReadOptions) -> Result<Self, ImportError> {
        let open_reader = || Self::open_rows(input, options.clone(), |_| true, None);
        let mut reader = open_reader()?;
        let is_id = |field: &Field| *field == Field::ReportId;
        let id_reader = Self::open_rows(input, options.clone(), is_id, Some(Purpose::Import))?;
        let survey = id_reader.survey.clone();
        let (mut derived_ids, mut group_count) = (DerivedIds::default(), 0);
        let inspect_group = |group: &RowGroup| {
            group_count += 1;
            reader.neighbors.add_group(group);
            derived_ids.add_group(group, &options);
        };
        reader.split_reports =
            SplitReports::find(id_reader, open_reader, input.get_length(), inspect_group)?;
        derived_ids.find_shared_ids(open_reader)?;
        reader.derived_ids = Arc::new(derived_ids);
        let survey = survey.lock();
        let api_mappings = survey.list_api_mappings(&options);
        if !api_mappings.is_empty() {
            options.columns.extend(api_mappings);
            return Self::open_input(input, options);
        }
        reader.apply_survey(&survey, group_count)?;
        let has_ids = survey.has_row_field(Field::ReportId);
        reader.has_id_key = has_ids && survey.header.is_none();
        if !has_ids {
            reader.column_summary += ", report_id derived from each row's content";
        }
        Ok(reader)
    }

    /// Checks the columns in `survey`, which is of the whole input, and keeps their description.
    fn apply_survey(&mut self, survey: &Survey, row_count: u64) -> Result<(), ImportError> {
        survey.check_columns(&self.options, !self.has_rejections)?;
        self.skipped_rows = survey.skipped.clone();
        self.column_summary = survey.describe_columns(&self.options);
        if row_count == 0 && survey.skipped.filtered_rows > 0 {
            return Err(ImportError::InvalidMapping(format!(
                "the mapping keeps no row; correct the values of keep, unless the file has nothing to read; columns: {}",
                self.column_summary
            )));
        }
        Ok(())
    }

    /// CSV columns whose field is not `is_needed` are ignored. With a `purpose`, the pass surveys the columns.
    fn open_rows(
        input_file: &InputFile,
        mut options: ReadOptions,
        is_needed: FieldFilter,
        purpose: Option<Purpose>,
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
        // Rejected rows and a screening's result are read with the options of the file that they came from.
        if prefix.starts_with(REJECTION_COLUMNS.join(",").as_bytes()) || is_result_header(&prefix) {
            (options.format, options.delimiter) = (Some(Format::Csv), Some(b','));
            (options.header_line, options.has_header) = (Some(1), None);
        }
        let format = select_format(path, &prefix, &options)?;

        let input = Box::new(BufReader::new(Cursor::new(prefix.clone()).chain(text)));
        let options = Arc::new(options);
        let survey = Survey::new(purpose);
        let mut has_rejections = false;
        let (header, fields, rows): (_, _, RowIterator) = match format {
            Format::Csv => {
                let rows = CsvRows::open(&prefix, input, &options, is_needed, survey.clone())?;
                has_rejections = rows.has_rejections;
                (
                    rows.layout.header.clone(),
                    rows.layout.fields.clone(),
                    Box::new(rows),
                )
            }
            Format::JsonLines => (
                vec![JSON_COLUMN.to_owned()],
                vec![None],
                Box::new(JsonRows::new(input, options.clone(), survey.clone())),
            ),
        };
        let rows = match options.rules.is_empty() {
            true => rows,
            false => Box::new(FilteredRows::new(rows, survey.clone())),
        };
        Ok(Self {
            rows: rows.peekable(),
            input: input_file.clone(),
            options,
            header,
            fields,
            column_summary: String::new(),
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
    pub fn column_summary(&self) -> &str {
        &self.column_summary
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
    if first_line.trim_ascii_end() == b"{" {
        return Err(ImportError::IndentedJson);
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
