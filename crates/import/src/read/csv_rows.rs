//! CSV input: yields the rows below the header.

use std::sync::Arc;

use super::{
    Field, FieldFilter, ReadOptions, Row, TextInput,
    columns::describe_column,
    convert::RowValues,
    csv_defects::Defect,
    csv_header::{Header, has_data_character},
    csv_layout::CsvLayout,
    csv_records::{Record, RecordReader},
    device_format::is_name,
    json_rows::parse_json_row,
    rejected_rows::{is_rejection_file, strip_rejection},
    survey::SharedSurvey,
};
use crate::ImportError;

pub(super) const DERIVED_ID_NOTE: &str = ", report_id derived from each row's content";
const LINE_BREAK_CAUSE: &str = "the row and an adjacent one may be parts of one row; check for a line break in an unquoted cell";

/// A record that is neither skipped nor a header.
struct DataRecord {
    record: Record,
    defect: Option<Defect>,
    /// The number of cells of the row that the record ends, if it continues the previous record.
    joined_cell_count: Option<usize>,
}

pub(super) struct CsvRows {
    records: RecordReader<TextInput>,
    pub layout: CsvLayout,
    header_line: u64,
    /// Whether the file is one of rejected rows, each of which starts with its line and cause.
    pub has_rejections: bool,
    pub has_json_rows: bool,
    is_needed: FieldFilter,
    survey: SharedSurvey,
    next_record: Option<DataRecord>,
    /// The line of the previous record, if that may be a header without a known name.
    possible_header_line: Option<u64>,
}

impl CsvRows {
    /// `prefix` is a copy of the first bytes of `input`. Columns whose field is not `is_needed` may be ignored.
    pub fn open(
        prefix: &[u8],
        input: TextInput,
        options: &Arc<ReadOptions>,
        is_needed: FieldFilter,
        survey: SharedSurvey,
    ) -> Result<Self, ImportError> {
        let mut header = Header::find(prefix, options)?;
        let (line, has_json_rows) = (header.record.line, header.has_json_rows());
        let mut samples: Vec<_> = (RecordReader::new(prefix, header.delimiter).into_records())
            .filter(|record| record.line > line)
            .collect();
        // The prefix of a longer file ends within a row.
        samples.pop_if(|record| record.is_unterminated && prefix.len() == super::MAX_ROW_BYTES);
        let has_rejections = has_json_rows || is_rejection_file(&header, &samples, options);
        if has_rejections {
            for record in samples.iter_mut().chain([&mut header.record]) {
                strip_rejection(record);
            }
        }
        let mut layout = CsvLayout::new(&header, options.clone());
        let conventions = layout.infer_conventions(&samples);
        if !has_json_rows {
            (check_line_endings(&header.record, &samples))
                .and_then(|()| layout.check_header())
                .and(conventions)
                .map_err(|cause| ImportError::InvalidHeader { line, cause })?;
        }
        // A derived ID depends on every field.
        let is_needed = match layout.fields.contains(&Some(Field::ReportId)) {
            true => is_needed,
            false => |_: &Field| true,
        };
        Ok(Self {
            records: RecordReader::new(input, header.delimiter),
            layout,
            header_line: line,
            has_rejections,
            has_json_rows,
            is_needed,
            survey,
            next_record: None,
            possible_header_line: None,
        })
    }

    pub fn describe_columns(&self) -> String {
        let CsvLayout { header, fields, .. } = &self.layout;
        let parts: Vec<_> = (header.iter().zip(fields))
            .map(|(name, field)| describe_column(name, *field))
            .collect();
        let has_id = fields.contains(&Some(Field::ReportId));
        parts.join(", ") + if has_id { "" } else { DERIVED_ID_NOTE }
    }

    fn read_data_record(&mut self) -> Result<Option<DataRecord>, ImportError> {
        while let Some(mut record) = self.records.read_record()? {
            if record.line == self.header_line || record.list_filled_cells().next().is_none() {
                continue;
            }
            if record.line < self.header_line {
                self.survey.lock().add_skipped_line(record.line);
                continue;
            }
            let mut defect = (self.has_rejections.then(|| strip_rejection(&mut record)))
                .flatten()
                .map(Defect::Damage);
            if defect.is_none() {
                if self.is_skipped(&record)? {
                    self.survey.lock().add_skipped_line(record.line);
                    continue;
                }
                defect = self.layout.find_defect(&record);
                let is_complete = record.cells.len() == self.layout.header.len()
                    && record.list_filled_cells().nth(1).is_some();
                if defect.is_none() || is_complete {
                    self.sample_columns(&record);
                }
                self.check_unnamed_header(&record, defect.as_ref())?;
            }
            return Ok(Some(DataRecord {
                record,
                defect,
                joined_cell_count: None,
            }));
        }
        Ok(None)
    }

    /// Returns whether `record` certainly holds no report. Fails at a header with other columns.
    fn is_skipped(&self, record: &Record) -> Result<bool, ImportError> {
        if self.has_json_rows {
            return Ok(record.cells == self.layout.header);
        }
        if self.layout.is_annotation(record) {
            return Ok(true);
        }
        // Concatenated files and paged reports repeat the header.
        let is_header = self.layout.is_header(record);
        if (is_header || self.layout.is_numbered_header(record))
            && !self.layout.has_same_fields(record)
        {
            return Err(ImportError::HeadersDiffer {
                first_line: self.header_line.max(1),
                second_line: record.line,
            });
        }
        Ok(is_header)
    }

    fn sample_columns(&self, record: &Record) {
        let (mut survey, layout) = (self.survey.lock(), &self.layout);
        if survey.is_sampling && !self.has_json_rows {
            let cells = (layout.header.iter().zip(&layout.fields).enumerate())
                .map(|(index, (name, field))| (&**name, *field, record.get_text(index)));
            (survey.samples).add_row(
                cells,
                || layout.map_cells(record, |_| true),
                &layout.options,
            );
        }
    }

    /// Fails if `record` follows a row of only names, and nothing in it shows which header it is under.
    fn check_unnamed_header(
        &mut self,
        record: &Record,
        defect: Option<&Defect>,
    ) -> Result<(), ImportError> {
        let is_text = matches!(defect, Some(Defect::Text(_)));
        if let Some(line) = self.possible_header_line.take()
            && !matches!(defect, Some(Defect::Text(_) | Defect::Annotation(_)))
            && !self.layout.has_valid_category(record)
        {
            return Err(ImportError::UnknownHeader { line });
        }
        let has_only_names = || {
            record.list_filled_cells().count() >= self.layout.header.len().max(2)
                && record.cells.iter().all(|cell| is_name(cell))
        };
        self.possible_header_line = (is_text && has_only_names()).then_some(record.line);
        Ok(())
    }

    fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        if self.next_record.is_none() {
            self.next_record = self.read_data_record()?;
        }
        let Some(mut current) = self.next_record.take() else {
            return Ok(None);
        };
        if current.record.cells.len() < self.layout.header.len() && !self.has_rejections {
            self.next_record = self.read_data_record()?;
            if let Some(next) = &mut self.next_record {
                mark_line_break(&self.layout, &mut current, next);
            }
        }
        let DataRecord {
            mut record, defect, ..
        } = current;
        let mut values = match self.has_json_rows {
            true => {
                let text = record.cells.first().map_or("", String::as_str);
                parse_json_row(text, record.is_utf8, &self.layout.options, &self.survey)
            }
            false => self.layout.map_cells(&record, self.is_needed),
        };
        match defect {
            Some(defect) => add_defect(&mut values, defect),
            // The other cells are blank, and would be surplus in the file of rejected rows.
            None => record.cells.truncate(self.layout.header.len()),
        }
        Ok(Some(Row {
            line: record.line,
            cells: record.cells,
            quoted_indexes: record.quoted_indexes,
            values,
        }))
    }
}

impl Iterator for CsvRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_row().transpose()
    }
}

fn add_defect(values: &mut RowValues, defect: Defect) {
    values.is_damaged = matches!(defect, Defect::Damage(_));
    let (Defect::Damage(cause) | Defect::Text(cause) | Defect::Annotation(cause)) = defect;
    values.defect = Some(cause);
}

/// Rejects the short record `first` and the next one if they may be one row with an unquoted line break.
fn mark_line_break(layout: &CsvLayout, first: &mut DataRecord, second: &mut DataRecord) {
    let first_count = (first.joined_cell_count).unwrap_or(first.record.cells.len());
    let joined_count = first_count + second.record.cells.len() - 1;
    let column_count = layout.header.len();
    let is_comment = |data: &DataRecord| matches!(data.defect, Some(Defect::Annotation(_)));
    // The rest of a cell can start like a comment, but a comment rarely has just the missing cells.
    let is_exact_rest = joined_count == column_count && second.record.cells.len() > 1;
    if joined_count > column_count || is_comment(first) || is_comment(second) && !is_exact_rest {
        return;
    }
    let lacks_field = layout.fields[first_count - 1..].iter().any(Option::is_some);
    let is_broken = lacks_field && !layout.has_report(&second.record)
        || joined_count == column_count && !layout.has_report(&first.record);
    if is_broken {
        second.joined_cell_count = Some(joined_count).filter(|count| *count < column_count);
        for data in [first, second] {
            (data.defect).get_or_insert_with(|| Defect::Damage(LINE_BREAK_CAUSE.to_owned()));
        }
    }
}

/// Rejects a file whose rows are all on the line of `header`.
fn check_line_endings(header: &Record, samples: &[Record]) -> Result<(), String> {
    let is_data = |name: &String| {
        name.starts_with(char::is_numeric)
            || name.contains('@')
            || header.is_unterminated && has_data_character(name)
    };
    if samples.is_empty() && header.cells.iter().any(is_data) {
        return Err("it contains data, and no row follows; end each row with a line break".into());
    }
    Ok(())
}
