//! The mapping of a CSV file: the field of each column, and the conventions that its rows share.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, LazyLock},
};

use nilhaven_identifier::{IdentifierType, is_missing_value};
use regex::Regex;

use super::{
    ColumnRule, DateOrder, Field, FieldFilter, ReadOptions,
    category::resolve_category,
    columns::{check_header, is_mapped, is_same_name, resolve_column},
    convert::RowValues,
    csv_header::{DELIMITERS, Header, has_data_character},
    csv_records::Record,
    date::parse_with_earlier_offset,
    device_format::{DATE, DeviceFormat, compile_pattern, is_text},
    harmless_columns::classify_name,
    identifiers::RowIdentifiers,
    survey::Purpose,
    unmapped_reading::resolve_unmapped_column,
};
use crate::export::is_exported_header;

const COMMENT_MARKERS: [&str; 3] = ["#", "//", "--"];

/// What SQL clients and report generators print after the rows.
static FOOTER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^[(*=\s-]*((\d+|no) (rows?|records?)\b|page \d|end of (report|file|data)|(completion time|elapsed|time):)";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A number, a space and a value, as in a printed data frame.
static INDEXED_VALUE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^(0|[1-9][0-9]{0,8})[.):]? +\S+$"));

pub(super) struct CsvLayout {
    pub delimiter: u8,
    pub header: Vec<String>,
    /// The name under which each column is looked up in the mapping.
    pub names: Vec<String>,
    /// The index of each column that a rule names.
    rule_indexes: HashMap<String, usize>,
    /// For each column, the rule that rewrites its values.
    column_rules: Vec<Option<ColumnRule>>,
    pub fields: Vec<Option<Field>>,
    /// The indexes and fields of [`RowValues::unmapped_cells`].
    unmapped_columns: Vec<(usize, Field)>,
    pub options: Arc<ReadOptions>,
    pub is_header_quoted: bool,
    /// The number of cells of the header's row, which includes blank ones at its end.
    pub header_cell_count: usize,
    /// The same for the rows, if they all end with more delimiters than the header.
    pub row_cell_count: usize,
    /// Whether rows omit their empty last cells, so that a shifted row has no surplus cell.
    pub has_short_rows: bool,
    /// Whether every row starts like `#1001`, so that the marker is part of the data.
    pub has_marked_ids: bool,
    pub device_format: DeviceFormat,
    /// The indexes of the columns in which rows have the name of a field as a value, such as the channel `Email`.
    pub label_columns: HashSet<usize>,
    /// The indexes of the columns that accept nearly any text as an identifier.
    device_columns: Vec<usize>,
    /// Whether the header has the names that `export` writes.
    has_export_columns: bool,
}

impl Record {
    /// Returns the text of the first cell after its comment marker, if it has one.
    pub fn strip_comment_marker(&self) -> Option<&str> {
        let first = self.cells.first()?.trim();
        (COMMENT_MARKERS.iter())
            .find_map(|marker| first.strip_prefix(marker))
            .filter(|_| !self.is_quoted(0) && (!is_missing_value(first) || self.cells.len() == 1))
    }

    /// Returns whether the first cell has a comment marker and then a space or only markers, unlike `#1001`.
    pub fn starts_with_comment(&self) -> bool {
        (self.strip_comment_marker()).is_some_and(|text| {
            let text = text.trim_start_matches(['#', '-', '=']);
            text.is_empty() || text.starts_with(' ')
        })
    }

    /// Returns whether the record starts like a report's parameter, such as `Device:,All`.
    pub fn starts_with_label(&self) -> bool {
        (self.list_filled_cells().next()).is_some_and(|(_, cell)| cell.trim().ends_with(':'))
    }

    pub fn has_line_break(&self) -> bool {
        self.cells.iter().any(|cell| cell.contains(['\r', '\n']))
    }
}

/// Returns the name of the column at `index` that does not depend on a header.
pub(super) fn format_position(index: usize) -> String {
    format!("#{}", index + 1)
}

/// Returns the names in `header`, with a position in place of each that is blank or is mapped by it.
fn name_columns(header: &[String], options: &ReadOptions) -> Vec<String> {
    let name_column = |(index, title): (usize, &String)| {
        let position = format_position(index);
        let is_addressed = (options.columns.iter()).any(|mapping| mapping.column == position);
        match title.trim().is_empty() || is_addressed && !header.contains(&position) {
            true => position,
            false => title.clone(),
        }
    };
    header.iter().enumerate().map(name_column).collect()
}

impl CsvLayout {
    pub fn new(Header { delimiter, record }: &Header, options: Arc<ReadOptions>) -> Self {
        let mut header = record.cells.clone();
        while header.pop_if(|name| name.trim().is_empty()).is_some() {}
        let names = name_columns(&header, &options);
        let fields = Vec::from_iter(
            names
                .iter()
                .map(|name| resolve_column(name, &options.columns)),
        );
        let is_device_column = |&index: &usize| match fields[index] {
            Some(Field::Value) => options.identifier_type == Some(IdentifierType::Device),
            field => field == Some(Field::Identifier(IdentifierType::Device)),
        };
        let unmapped_columns = (header.iter().enumerate())
            .filter(|_| !fields.contains(&Some(Field::ReportId)))
            .filter_map(|(index, name)| Some((index, resolve_unmapped_column(name, &options)?)))
            .collect();
        let find_index = |column: &str| {
            (names.iter().position(|name| name.trim() == column.trim()))
                .or_else(|| names.iter().position(|name| is_same_name(name, column)))
        };
        let rule_indexes = (options.rules.iter())
            .flat_map(|rule| rule.joined_columns.iter().chain([&rule.column]))
            .filter_map(|column| Some((column.clone(), find_index(column)?)))
            .collect();
        Self {
            rule_indexes,
            column_rules: names
                .iter()
                .map(|name| options.find_rule(name.trim()).cloned())
                .collect(),
            names,
            unmapped_columns,
            delimiter: *delimiter,
            header_cell_count: record.cells.len(),
            row_cell_count: 0,
            is_header_quoted: !record.quoted_indexes.is_empty(),
            has_short_rows: false,
            has_marked_ids: false,
            device_format: DeviceFormat::default(),
            label_columns: HashSet::new(),
            device_columns: (0..fields.len()).filter(is_device_column).collect(),
            has_export_columns: is_exported_header(&header),
            header,
            fields,
            options,
        }
    }

    /// Finds what all rows of `samples`, the first ones below the header, have in common. Fails if
    /// that shows the header not to fit them.
    pub fn infer_conventions(&mut self, samples: &[Record]) -> Result<(), String> {
        let column_count = self.header.len();
        let rows: Vec<_> = (samples.iter())
            .filter(|record| record.cells.len() >= column_count.min(2))
            .filter(|record| !self.is_annotation(record) && !self.is_header(record))
            .collect();
        let starts_with_identifier = match self.fields.first() {
            Some(Some(Field::Value)) => self.options.identifier_type.is_some(),
            field => matches!(field, Some(Some(Field::Identifier(_)))),
        };
        self.has_marked_ids = !starts_with_identifier
            && (rows.iter().filter(|record| !record.cells[0].is_empty())).all(|record| {
                (record.strip_comment_marker())
                    .is_some_and(|id| id.starts_with(char::is_alphanumeric))
            });
        let full_rows = Vec::from_iter(rows.iter().filter(|row| row.cells.len() >= column_count));
        self.has_short_rows = rows.iter().any(|row| row.cells.len() < column_count);
        // One row cannot show whether an empty or ignored last cell was shifted there.
        let ends_with_value = |row: &Record| {
            self.fields.last().is_some_and(Option::is_some)
                && !row.cells[column_count - 1].trim().is_empty()
        };
        // Only a device column accepts the rest of a split cell of free text.
        let has_text_before_device =
            (self.device_columns.last()).is_some_and(|&index| self.fields[..index].contains(&None));
        let has_whole_amount = |row: &&&Record| {
            let values = self.map_cells(row, |field| {
                matches!(field, Field::Amount | Field::AmountMinor)
            });
            !values.cells.is_empty() && !self.may_have_split_amount(row)
        };
        let may_split_amounts = full_rows.iter().any(|row| self.may_have_split_amount(row))
            && !full_rows.iter().any(has_whole_amount);
        if !may_split_amounts
            && (full_rows.len() > 1
                || !has_text_before_device
                || full_rows.iter().all(|row| ends_with_value(row)))
        {
            let cell_counts = full_rows.iter().map(|row| row.cells.len());
            self.row_cell_count = cell_counts.min().unwrap_or(0);
        }
        let devices = rows.iter().flat_map(|row| self.list_devices(row));
        self.device_format = DeviceFormat::infer(devices.map(|(_, text)| text));
        self.label_columns = self.find_label_columns(&rows);
        self.check_no_holder_column(&rows)?;
        self.check_no_row_numbers(&rows)
    }

    /// Rejects a statement that names both parties' columns `IBAN`: only one of them varies in `rows`.
    fn check_no_holder_column(&self, rows: &[&Record]) -> Result<(), String> {
        let field = Some(Field::Identifier(IdentifierType::Iban));
        let is_mapped = self
            .options
            .columns
            .iter()
            .any(|mapping| mapping.field == field);
        let list_values = |index: usize| {
            rows.iter()
                .map(move |row| row.get_text(index))
                .filter(|text| !is_missing_value(text))
        };
        let (constant, varying): (Vec<_>, Vec<_>) = (0..self.fields.len())
            .filter(|&index| self.fields[index] == field && list_values(index).nth(1).is_some())
            .partition(|&index| list_values(index).min() == list_values(index).max());
        match constant.first() {
            Some(index) if !is_mapped && !varying.is_empty() => Err(format!(
                "column {0} has one IBAN in all rows, which may be the holder's; pass --column 'ignore=#{0}', or --column iban={1:?} to report it too",
                index + 1,
                self.header[*index]
            )),
            _ => Ok(()),
        }
    }

    /// Rejects a file whose first column has identifiers, but starts with a rising number in all `rows`.
    fn check_no_row_numbers(&self, rows: &[&Record]) -> Result<(), String> {
        let parse_number = |row: &&Record| {
            let captures = INDEXED_VALUE
                .captures(row.get_text(0))
                .filter(|_| !row.is_quoted(0))?;
            captures[1].parse::<u64>().ok()
        };
        let numbers: Vec<_> =
            (rows.iter().map(parse_number).collect::<Option<_>>()).unwrap_or_default();
        let (is_long, starts_at_beginning) =
            (numbers.len() >= 3, matches!(numbers[..], [0 | 1, ..]));
        let has_row_numbers = match self.fields.first() {
            _ if self.device_columns.contains(&0) => is_long || starts_at_beginning,
            // A trunk prefix, a calling code or a bank code is a number before a space too.
            Some(Some(field)) if field.has_identifier() => {
                is_long
                    && starts_at_beginning
                    && numbers.is_sorted_by(|left, right| left + 1 == *right)
            }
            _ => false,
        };
        match has_row_numbers && numbers.is_sorted_by(|left, right| left < right) {
            true => Err("each row starts with a row number and a space; remove the numbers, or quote the cells if they are data".to_owned()),
            false => Ok(()),
        }
    }

    pub fn check_header(&self) -> Result<(), String> {
        let fields = Vec::from_iter(self.fields.iter().flatten().copied());
        check_header(&fields, &self.options)
    }

    pub fn has_field(&self, field: Field) -> bool {
        self.fields.contains(&Some(field))
    }

    /// Returns whether the header has an identifier, and a field that only a table of cases has.
    pub fn has_case_field(&self) -> bool {
        self.fields
            .iter()
            .flatten()
            .any(|field| field.has_identifier())
            && [Field::ReportId, Field::Category, Field::ConfirmedAt]
                .into_iter()
                .any(|field| self.has_field(field))
    }

    /// Returns whether `export` wrote `record`. A spreadsheet would have removed the quotes.
    pub fn is_exported_row(&self, record: &Record) -> bool {
        self.has_export_columns && !self.is_header_quoted && record.is_quoted(0) && record.is_utf8
    }

    /// Returns whether `record` is an exported row with a date, and so not another file's quoted header.
    pub fn is_exported_report(&self, record: &Record) -> bool {
        self.is_exported_row(record)
            && (self.header.iter().zip(&record.cells)).any(|(name, cell)| {
                name == "confirmed_at" && cell.starts_with(|first: char| first.is_ascii_digit())
            })
    }

    pub fn map_cells(&self, record: &Record, is_needed: FieldFilter) -> RowValues {
        let mut values = RowValues {
            is_exact: self.is_exported_row(record),
            has_export_header: self.has_export_columns && !self.is_header_quoted,
            ..RowValues::default()
        };
        for &(index, field) in &self.unmapped_columns {
            values.insert(field, record.get_text(index), record.is_quoted(index));
        }
        values.unmapped_cells = std::mem::take(&mut values.cells);
        let list_cells = |column: &str| {
            Vec::from_iter((self.rule_indexes.get(column)).map(|&index| record.get_text(index)))
        };
        values.apply_filters(&self.options, list_cells);
        values.cells.reserve(self.fields.iter().flatten().count());
        for (index, field) in self.fields.iter().enumerate() {
            if let Some(field) = field.filter(is_needed) {
                let text = record.cells.get(index).map_or("", String::as_str);
                // Tools add and remove quotes, so only the header shows whether padding is part of an ID.
                let is_padded_id = index == 0 && text != text.trim() && self.has_export_columns;
                let text = if is_padded_id { text } else { text.trim() };
                let is_quoted = record.is_quoted(index) || is_padded_id;
                match (self.column_rules[index].as_ref())
                    .map(|rule| rule.rewrite_value(text, list_cells))
                {
                    None => values.insert(field, text, is_quoted),
                    Some(Ok(text)) => values.insert(field, &text, is_quoted),
                    Some(Err(cause)) => values.defect = Some(cause),
                }
            }
        }
        values
    }

    /// Returns whether `record` is empty, a rule, a comment in words, or a known footer.
    pub fn is_annotation(&self, record: &Record) -> bool {
        let is_rule = |cell: &str| cell.bytes().all(|byte| b"-+= ".contains(&byte));
        let mut texts = (record.cells.iter().map(|cell| cell.trim())).filter(|cell| !is_rule(cell));
        let Some(first) = texts.next() else {
            return true;
        };
        texts.next().is_none()
            && (record.starts_with_comment() || FOOTER.is_match(first))
            // After a stray quote, the cell has the following rows.
            && !record.has_line_break()
    }

    /// Returns whether `record` has the names of columns, which need not be this layout's.
    pub fn is_header(&self, record: &Record) -> bool {
        if self.is_exported_report(record) {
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

    /// Returns whether the header `record` has this layout's fields in the same columns, and no new
    /// column that needs a decision.
    pub fn has_same_fields(&self, record: &Record) -> bool {
        let mappings = &self.options.columns;
        (0..self.fields.len().max(record.cells.len())).all(|index| {
            let (name, field) = (
                record.get_text(index),
                self.fields.get(index).copied().flatten(),
            );
            let is_harmless = || {
                !self.rule_indexes.values().any(|&other| other == index)
                    && (is_mapped(name, mappings) && self.options.find_rule(name).is_none()
                        || classify_name(name, Purpose::Import).is_some())
            };
            (self.header.get(index)).is_some_and(|own| own.trim() == name)
                || resolve_column(name, mappings) == field
                    && (field.is_some()
                        || (self.header.get(index)).is_some_and(|own| is_same_name(own, name))
                        || is_harmless())
        })
    }

    /// Returns the index and the text of each device of `record`.
    pub fn list_devices<'a>(&self, record: &'a Record) -> impl Iterator<Item = (usize, &'a str)> {
        (self.device_columns.iter())
            .map(|&index| (index, record.get_text(index)))
            .filter(|(_, text)| !is_missing_value(text))
    }

    fn read_identifiers(&self, record: &Record) -> RowIdentifiers {
        let mut identifiers = RowIdentifiers::default();
        (self.map_cells(record, |_| true)).collect_identifiers(&self.options, &mut identifiers);
        identifiers
    }

    /// Returns whether `record` has an identifier that cannot be the words or the date of a title.
    pub fn has_report(&self, record: &Record) -> bool {
        let is_device_id = |text: &str| {
            self.options.device_pattern.is_some()
                || text.contains(char::is_numeric)
                    && (!text.contains(' ') || text.contains(['/', '|']) && !is_text(text))
                    && !DATE.is_match(text)
        };
        !record.starts_with_label()
            && !self.is_annotation(record)
            && self.read_identifiers(record).valid.iter().any(|valid| {
                valid.identifier_type() != IdentifierType::Device || is_device_id(valid.value())
            })
    }

    /// Returns whether `record` has a valid identifier other than a device, which any text may be.
    pub fn has_checked_identifier(&self, record: &Record) -> bool {
        (self.read_identifiers(record).valid.iter())
            .any(|valid| valid.identifier_type() != IdentifierType::Device)
    }

    /// Returns whether `record` fills this table of cases, and has a valid type or date in that field's column.
    pub fn has_case_values(&self, record: &Record) -> bool {
        record.cells.len() == self.header.len()
            && self.has_case_field()
            && (self.has_valid_type(record) || self.has_valid_date(record))
    }

    /// Returns whether `record`, the first below the header, has only words where reports have identifiers or amounts.
    pub fn is_subheader(&self, record: &Record) -> bool {
        let has_label = |(index, cell): (usize, &String)| {
            let field = self.fields.get(index).copied().flatten();
            field.is_some_and(|field| field.has_identifier() || field == Field::Amount)
                && !is_missing_value(cell.trim())
        };
        self.header.len() > 1
            && record.list_filled_cells().any(has_label)
            && !record.cells.iter().any(|cell| has_data_character(cell))
            && self.list_devices(record).next().is_none()
            && !(self.is_annotation(record) || self.is_header(record))
            && !(self.has_valid_type(record) || self.has_valid_category(record))
    }

    pub fn has_valid_type(&self, record: &Record) -> bool {
        (self.map_cells(record, |_| true).get_value(Field::Type))
            .is_some_and(|text| text.to_ascii_lowercase().parse::<IdentifierType>().is_ok())
    }

    pub fn has_valid_category(&self, record: &Record) -> bool {
        (self.map_cells(record, |_| true).get_value(Field::Category))
            .is_some_and(|text| resolve_category(text, &self.options.category_labels).is_ok())
    }

    pub fn has_valid_date(&self, record: &Record) -> bool {
        (self
            .map_cells(record, |_| true)
            .get_value(Field::ConfirmedAt))
        .is_some_and(|text| {
            [DateOrder::DayMonthYear, DateOrder::MonthDayYear]
                .into_iter()
                .any(|order| {
                    parse_with_earlier_offset(text, Some(order), self.options.get_time_zone())
                        .is_ok()
                })
        })
    }
}
