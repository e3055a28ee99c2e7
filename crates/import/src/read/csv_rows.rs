//! CSV input: yields the rows below the header.

use std::sync::Arc;

use super::{
    Field, FieldFilter, ReadOptions, Row, TextInput,
    columns::is_mapped,
    convert::RowValues,
    csv_defects::Defect,
    csv_header::{Header, has_data_character},
    csv_layout::{CsvLayout, format_position},
    csv_records::{Record, RecordReader},
    date::names_time_zone,
    device_format::is_name,
    harmless_columns::Content,
    json_rows::parse_json_row,
    rejected_rows::{is_rejection_file, strip_rejection},
    row_filter::Selection,
    sections::SectionCheck,
    survey::{HeaderPosition, Purpose, SharedSurvey},
};
use crate::{ImportError, rejections::has_rejection_header};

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
    has_json_rows: bool,
    /// The column that has them.
    json_index: usize,
    is_needed: FieldFilter,
    survey: SharedSurvey,
    /// The `report_id` of the last record that the survey has got.
    sampled_report_id: String,
    next_record: Option<DataRecord>,
    /// The line of the previous record, if that may be a header without a known name.
    possible_header_line: Option<u64>,
    /// Only the first pass of an import has one.
    section_check: Option<SectionCheck>,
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
        let has_rejections = has_json_rows && has_rejection_header(&header.record.cells)
            || is_rejection_file(&header, &samples, options);
        if has_rejections {
            for record in samples.iter_mut().chain([&mut header.record]) {
                strip_rejection(record);
            }
        }
        let mut layout = CsvLayout::new(&header, options.clone());
        let conventions = layout.infer_conventions(&samples);
        if !has_json_rows {
            (check_line_endings(&header.record, &samples))
                .and(conventions)
                .map_err(|cause| ImportError::InvalidHeader { line, cause })?;
        }
        if !has_json_rows {
            let titles = RecordReader::new(prefix, header.delimiter).into_records();
            add_columns(
                &survey,
                &layout,
                line,
                titles.take_while(|record| record.line < line),
            );
        }
        let is_import = survey.lock().purpose == Some(Purpose::Import) && !has_rejections;
        let mut rows = (samples.iter()).filter(|record| record.list_filled_cells().count() > 0);
        survey.lock().has_subheader = is_import
            && line > 0
            && rows.next().is_some_and(|row| layout.is_subheader(row))
            && rows.any(|row| layout.has_report(row));
        // A derived ID depends on every field, and a filter on the identifiers.
        let is_needed = match layout.has_field(Field::ReportId) && options.rules.is_empty() {
            true => is_needed,
            false => |_: &Field| true,
        };
        Ok(Self {
            records: RecordReader::new(input, header.delimiter),
            layout,
            header_line: line,
            has_rejections,
            has_json_rows,
            json_index: usize::from(!has_rejections),
            is_needed,
            survey,
            sampled_report_id: String::new(),
            next_record: None,
            possible_header_line: None,
            section_check: is_import.then(SectionCheck::default),
        })
    }

    fn read_data_record(&mut self) -> Result<Option<DataRecord>, ImportError> {
        while let Some(mut record) = self.records.read_record()? {
            if let Some(check) = &mut self.section_check {
                check.add_record(&record, &self.layout, self.header_line)?;
            }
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
                if defect.is_none() {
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

    fn sample_columns(&mut self, record: &Record) {
        let columns = &mut self.survey.lock().columns;
        if self.has_json_rows || columns.is_empty() {
            return;
        }
        let id_index =
            (self.layout.fields.iter()).position(|field| *field == Some(Field::ReportId));
        let report_id = id_index.map_or("", |index| record.get_text(index));
        let starts_report = report_id.is_empty() || report_id != self.sampled_report_id;
        report_id.clone_into(&mut self.sampled_report_id);
        for (index, column) in columns.iter_mut().enumerate() {
            let text = record.get_text(index);
            column.has_gaps |= starts_report && text.is_empty();
            column.add_value(text);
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
                let text = record.cells.get(self.json_index).map_or("", String::as_str);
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

/// Adds the columns of `layout`, whose header is on `line` and below `titles`, to `survey`.
fn add_columns(
    survey: &SharedSurvey,
    layout: &CsvLayout,
    line: u64,
    titles: impl Iterator<Item = Record>,
) {
    let mut survey = survey.lock();
    if survey.purpose.is_none() {
        return;
    }
    survey.header = Some(HeaderPosition {
        line,
        delimiter: layout.delimiter,
    });
    let titles = Vec::from_iter(titles);
    let has_repeated_name =
        (1..layout.names.len()).any(|index| layout.names[..index].contains(&layout.names[index]));
    let last_title = (titles.iter()).rfind(|title| title.list_filled_cells().next().is_some());
    survey.has_group_title = last_title.is_some_and(|title| {
        let is_aligned = title.cells.len() > 2 && title.cells.len() + 1 >= layout.header.len()
            // `Device,All` is a parameter of the report.
            || title.cells.len() == layout.header.len() && Field::from_name(title.get_text(0)).is_none()
            || has_repeated_name;
        let indexes = Vec::from_iter(title.list_filled_cells().map(|(index, _)| index));
        // A merged cell is saved as its text and then empty cells.
        let has_merged_cells = indexes.windows(2).any(|pair| pair[0] + 1 < pair[1]);
        let has_only_names = title.line + 1 == line
            && !title.starts_with_label()
            && indexes.last() > Some(&0)
            && title.cells.iter().all(|cell| is_name(cell));
        layout.options.header_line.is_none()
            && is_aligned
            && !title.starts_with_comment()
            && (has_only_names || has_merged_cells && !title.has_plain_data())
    });
    survey.has_zone_title = titles
        .iter()
        .map(|record| record.cells.join(" ").to_lowercase())
        .any(|text| {
            ["time", "zeit", "utc", "gmt"]
                .iter()
                .any(|word| text.contains(word))
                && names_time_zone(&text)
        });
    for (index, (name, title)) in layout.names.iter().zip(&layout.header).enumerate() {
        let is_mapped = is_mapped(name, &layout.options.columns);
        let is_repeated = layout
            .names
            .iter()
            .filter(|other| other.trim() == name.trim())
            .count()
            > 1;
        let name = if is_repeated {
            format_position(index)
        } else {
            name.trim().to_owned()
        };
        let title = if line == 0 { &name } else { title.trim() };
        let mut column = survey.create_column(
            [&name, title],
            layout.fields[index],
            is_mapped,
            &layout.options,
        );
        // Only a first column without a name can be taken for an index.
        if title.is_empty() && index > 0 && column.harmless_content.is_some() {
            column.harmless_content = Some(Content::Nothing);
        }
        survey.columns.push(column);
    }
}

fn add_defect(values: &mut RowValues, defect: Defect) {
    // The filter's cell may be another column's.
    if !matches!(defect, Defect::Text(_)) {
        values.selection = Selection::Kept;
    }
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
