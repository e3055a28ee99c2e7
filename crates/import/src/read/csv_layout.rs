//! Tells a CSV file's data rows from comments, footers and damaged rows.

use std::sync::{Arc, LazyLock};

use jiff::tz::TimeZone;
use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, is_missing_value};
use regex::Regex;

use super::{
    DateOrder, DecimalSeparator, Field, FieldFilter, ReadOptions, columns::resolve_column,
    convert::RowValues, csv_header::Header, csv_records::Record, csv_shapes::FirstDeviceRow,
    identifiers::RowIdentifiers, parse_timestamp,
};
use crate::export::is_exported_header;

const COMMENT_MARKERS: [&str; 3] = ["#", "//", "--"];

/// What SQL clients and report generators print after the rows.
static FOOTER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^[(*=\s-]*((\d+|no) (rows?|records?)\b|page \d|end of (report|file|data)|(completion time|elapsed|time):)";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Closing text that has too few words for [`is_sentence`]: a label, a prompt, a time or a marker.
static SHORT_FOOTER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?xi)^(
          (sql|mysql|sqlite|db2\ =|[0-9]+)> .* | [a-z_]+=[\#>] (\ .*)? | (©|\(c\)|copyright) \ .*
        | (generated|exported|printed|created|run|date|user|source|filters?|count|rows|records) [:\ ] .* [0-9\ ] .*
        | [0-9]{1,4} [-/.] [0-9]{1,2} [-/.] [0-9]{1,4} ,?\ + [0-9]{1,2} : [0-9]{2} [0-9:.\ a-z+-]*
        | [*<\[\ ]* (confidential|internal|restricted|eof|end|trailer|exit|disconnected) [*>\];.\ ]*
    )$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// An amount with a thousands separator, such as `1,250.50`.
static GROUPED_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[^0-9.]*[0-9]{1,3},[0-9]{3}(\.[0-9]+)?$").expect("the pattern is valid")
});

/// The names of columns that hold a small integer.
static NUMERIC_COLUMN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)(^|[ _-])(score|count|number|rank|rating|risk|level|priority|severity|age|days|quantity|qty)$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Why the cells of a record cannot be trusted to be what their columns say.
pub(super) enum Defect {
    /// The record may be a comment or a total.
    Annotation(String),
    /// The record has only words, and may be a footer.
    Words(String),
    /// The record may lack cells, or have them in other columns.
    Damage(String),
}

pub(super) struct CsvLayout {
    delimiter: u8,
    pub header: Vec<String>,
    pub fields: Vec<Option<Field>>,
    pub options: Arc<ReadOptions>,
    /// The number of cells of the header's row, which includes blank ones at its end.
    header_cell_count: usize,
    /// The same for the rows, if they all end with more delimiters than the header.
    row_cell_count: usize,
    /// Whether the rows omit their empty last cells, so that a shifted row has no surplus cell.
    omits_empty_cells: bool,
    /// Whether every row starts like `#1001`, so that the marker is part of the data.
    has_marked_ids: bool,
    /// The indexes of the columns that accept nearly any text as an identifier.
    pub device_columns: Vec<usize>,
    pub first_device_row: Option<FirstDeviceRow>,
    /// The line of the first row, if that may be a header without a known name.
    unnamed_header_line: Option<u64>,
    /// Whether a row shows that the delimiter at the end of the rows does not come from their amounts.
    has_whole_amount: bool,
    /// Whether the header is the one that `export` writes.
    is_export: bool,
}

impl Record {
    /// Returns the text of the first cell after its comment marker, if it has one.
    fn strip_comment_marker(&self) -> Option<&str> {
        let first = self.cells.first()?.trim();
        (COMMENT_MARKERS.iter())
            .find_map(|marker| first.strip_prefix(marker))
            .filter(|_| !self.is_quoted(0) && !is_missing_value(first))
    }

    /// Returns whether the first cell has a comment marker and then a space, unlike `#1001`.
    pub fn starts_with_comment(&self) -> bool {
        (self.strip_comment_marker()).is_some_and(|text| text.starts_with(' '))
    }

    /// Returns whether the record starts like a report's parameter, such as `Device:,All`.
    pub fn starts_with_label(&self) -> bool {
        (self.list_filled_cells().next()).is_some_and(|(_, cell)| cell.trim().ends_with(':'))
    }

    fn has_line_break(&self) -> bool {
        self.cells.iter().any(|cell| cell.contains(['\r', '\n']))
    }
}

impl CsvLayout {
    pub fn new(Header { delimiter, record }: &Header, options: Arc<ReadOptions>) -> Self {
        let mut header = record.cells.clone();
        while header.pop_if(|name| name.trim().is_empty()).is_some() {}
        let fields: Vec<_> = (header.iter())
            .map(|name| resolve_column(name, &options.columns))
            .collect();
        let is_device_column = |&index: &usize| match fields[index] {
            Some(Field::Value) => options.identifier_type == Some(IdentifierType::Device),
            field => field == Some(Field::Identifier(IdentifierType::Device)),
        };
        Self {
            delimiter: *delimiter,
            header_cell_count: record.cells.len(),
            row_cell_count: 0,
            omits_empty_cells: false,
            has_marked_ids: false,
            first_device_row: None,
            unnamed_header_line: None,
            has_whole_amount: false,
            device_columns: (0..fields.len()).filter(is_device_column).collect(),
            is_export: is_exported_header(&record.cells) && record.quoted_indexes.is_empty(),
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
        self.omits_empty_cells = 2 * full_rows.len() <= rows.len()
            || (rows.iter()).any(|row| row.cells.len() < column_count && self.has_report(row));
        // One row cannot show whether an empty or ignored last cell was shifted there.
        let ends_with_value = |row: &Record| {
            self.fields.last().is_some_and(Option::is_some)
                && !row.cells[column_count - 1].trim().is_empty()
        };
        // Only a device column accepts the rest of a split cell of free text.
        let has_text_before_device =
            (self.device_columns.last()).is_some_and(|&index| self.fields[..index].contains(&None));
        if full_rows.len() > 1
            || !has_text_before_device
            || full_rows.iter().all(|row| ends_with_value(row))
        {
            let cell_counts = full_rows.iter().map(|row| row.cells.len());
            self.row_cell_count = cell_counts.min().unwrap_or(0);
        }
        self.has_whole_amount = (full_rows.iter()).any(|row| {
            row.cells.len() == self.row_cell_count
                && (self.find_amount_pair(row)).is_some_and(|(index, pair)| {
                    pair[0].contains(char::is_numeric) && !self.is_split_amount(index, pair)
                })
        });
        self.first_device_row = self.find_first_device_row(&rows);
        self.unnamed_header_line = self.find_unnamed_header_line(&rows);
        self.check_no_index_column(&rows)
    }

    /// Returns whether `export` wrote `record`. A spreadsheet would have removed the quotes.
    pub fn is_exported_row(&self, record: &Record) -> bool {
        self.is_export && record.is_quoted(0) && record.is_utf8
    }

    pub fn map_cells(&self, record: &Record, is_needed: FieldFilter) -> RowValues {
        let mut values = RowValues {
            is_exact: self.is_exported_row(record),
            has_export_header: self.is_export,
            ..RowValues::default()
        };
        values.cells.reserve(self.fields.iter().flatten().count());
        for (index, field) in self.fields.iter().enumerate() {
            if let Some(field) = field.filter(is_needed) {
                let text = record.cells.get(index).map_or("", String::as_str);
                // Tools add and remove quotes, so only the header shows whether padding is part of an ID.
                let is_padded_id =
                    index == 0 && text != text.trim() && is_exported_header(&self.header);
                let text = if is_padded_id { text } else { text.trim() };
                values.insert(field, text, record.is_quoted(index) || is_padded_id);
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

    /// Returns whether `record` has a plausible identifier, and a value in each required column.
    pub fn has_report(&self, record: &Record) -> bool {
        let values = self.map_cells(record, |_| true);
        let is_filled =
            |field| !self.fields.contains(&Some(field)) || values.get_value(field).is_some();
        let mut identifiers = RowIdentifiers::default();
        values.collect_identifiers(&self.options, &mut identifiers);
        !record.starts_with_label()
            && is_filled(Field::ReportId)
            && (self.options.category.is_some() || is_filled(Field::Category))
            && (self.options.confirmed_at.is_some() || is_filled(Field::ConfirmedAt))
            && identifiers.valid.iter().any(is_plausible_identifier)
    }

    /// Returns whether `record` has a valid identifier other than a device, which any text may be.
    pub fn has_checked_identifier(&self, record: &Record) -> bool {
        let mut identifiers = RowIdentifiers::default();
        (self.map_cells(record, |_| true)).collect_identifiers(&self.options, &mut identifiers);
        (identifiers.valid.iter()).any(|valid| valid.identifier_type() != IdentifierType::Device)
    }

    /// The start of each cause must be in `rejected_rows::DEFECT_PREFIXES`.
    pub fn find_defect(&self, record: &Record) -> Option<Defect> {
        if !self.has_marked_ids && record.strip_comment_marker().is_some() {
            return Some(Defect::Annotation("the row starts with a comment marker; delete it, or quote its first cell if it is data".to_owned()));
        }
        let is_total = (record.list_filled_cells().enumerate()).any(|(position, (index, cell))| {
            (position == 0 || self.device_columns.contains(&index)) && is_total_label(cell)
        });
        if is_total && !self.is_exported_row(record) {
            return Some(Defect::Annotation(
                "the row is a total, not a report; delete it".to_owned(),
            ));
        }
        if self.has_only_closing_text(record) && self.count_merged_rows(record) == 0 {
            return Some(Defect::Words("the row has only words in its device column, and may be a footer; delete it, or fill in another cell, such as a report_id, if it is data".to_owned()));
        }
        let damage = self.find_damage(record).map(Defect::Damage);
        damage.or_else(|| {
            self.has_only_words(record).then(|| Defect::Words("the row has only words, and may be a header or the rest of a cell with a line break; quote its device if it is data".to_owned()))
        }).or_else(|| {
            (self.has_shape_of_total(record) || self.has_total_label(record)).then(|| Defect::Words("the row has only a label and numbers, and may be a total; delete it, or give it a category if it is data".to_owned()))
        }).or_else(|| {
            (self.unnamed_header_line == Some(record.line)).then(|| Defect::Words("the row has only words, and may be the header below a title; delete the title and pass --column, or give the row a category if it is data".to_owned()))
        })
    }

    fn find_damage(&self, record: &Record) -> Option<String> {
        let (cells, column_count) = (&record.cells, self.header.len());
        let describe_count = |advice| {
            let cell_count = cells.len();
            Some(format!(
                "the row has {cell_count} cells but the header has {column_count}; {advice}"
            ))
        };
        if self.has_surplus_cells(record) {
            return describe_count("check for an unquoted delimiter");
        }
        if cells.len() > self.header_cell_count
            && !self.has_whole_amount
            && (self.find_amount_pair(record))
                .is_some_and(|(index, pair)| self.is_split_amount(index, pair))
        {
            return describe_count(
                "its amount may have an unquoted comma; if it has none, end the header with a delimiter too",
            );
        }
        if self.has_text_as_device(record) || self.has_split_name(record) {
            return Some("the row has an ID in an ignored column, and other text as its device; check for an unquoted delimiter and a second header, or quote the device if it is right".to_owned());
        }
        if self.ends_with_header(record) {
            return Some("the row ends with the column's name, as when files are joined without a line break; quote the value if it is right".to_owned());
        }
        if self.has_misplaced_cell(record) {
            return Some(
                "the row may have a cell in the wrong column; check for an unquoted or different delimiter, and for a missing header".to_owned(),
            );
        }
        if let merged_row_count @ 1.. = self.count_merged_rows(record) {
            return Some(format!(
                "a quoted cell contains {merged_row_count} lines that look like rows, and were not imported; check for an unclosed quote"
            ));
        }
        if record.is_unterminated && record.has_odd_quote_count {
            return Some("the file ends inside a quoted cell; it may be truncated".to_owned());
        }
        // Spreadsheets omit trailing empty cells, so a short row needs a second sign of damage.
        if cells.len() >= column_count {
            None
        } else if record.is_unterminated {
            describe_count("the file may be truncated")
        } else if record.has_odd_quote_count
            || self.count_cells(&self.join_cells(cells)) >= column_count
        {
            describe_count("check for a stray quote")
        } else if cells.len() == 1 && self.device_columns.contains(&0) {
            describe_count("it may be a footer")
        } else if (self.device_columns.iter()).any(|&index| {
            !record.is_quoted(index) && cells.get(index).is_some_and(|cell| is_sentence(cell))
        }) {
            describe_count("its device has only words; check for a line break in an unquoted cell")
        } else {
            None
        }
    }

    /// An unquoted delimiter moves an empty last cell past the header, so a blank cell can be surplus too.
    fn has_surplus_cells(&self, record: &Record) -> bool {
        let cells = &record.cells;
        (cells.iter().skip(self.header.len())).any(|cell| !cell.trim().is_empty())
            || cells.len() > self.header_cell_count
                && (cells.len() > self.row_cell_count
                    || (cells.windows(2).take(self.fields.len()))
                        .any(|pair| self.is_split_text(pair)))
    }

    /// Returns the index of the amount's column, and the cells of `record` in it and in the next one.
    fn find_amount_pair<'a>(&self, record: &'a Record) -> Option<(usize, &'a [String])> {
        let is_amount =
            |field: &Option<Field>| matches!(field, Some(Field::Amount | Field::AmountMinor));
        let index = self.fields.iter().position(is_amount)?;
        Some((index, record.cells.get(index..=index + 1)?))
    }

    /// Returns whether the amount in column `index` may be both cells of `pair`.
    fn is_split_amount(&self, index: usize, pair: &[String]) -> bool {
        // A number is then expected in the next column, and is no decimal fraction.
        let expects_number = self.options.decimal_separator == Some(DecimalSeparator::Point)
            || (self.header.get(index + 1))
                .is_some_and(|name| NUMERIC_COLUMN.is_match(name.trim()));
        self.delimiter == b','
            // `1.250` may continue with `,50`, but `1250.50` is complete.
            && (pair[0].trim().rsplit_once('.')).is_none_or(|(_, digits)| digits.len() > 2)
            && pair[1].split('.').next().is_some_and(|digits| {
                (1..=3).contains(&digits.len()) && digits.parse::<u16>().is_ok()
            })
            && (!expects_number || pair[0].contains('.') || GROUPED_AMOUNT.is_match(&self.join_cells(pair)))
    }

    /// Returns whether the two cells of `pair` look like `Lind, Bo` or `Lind\,Bo`.
    pub fn is_split_text(&self, pair: &[String]) -> bool {
        pair[0].ends_with('\\')
            || matches!(self.delimiter, b',' | b';')
                && pair[1].starts_with(' ')
                // More spaces align a column.
                && !pair[1].starts_with("  ")
                && !pair[1].trim().is_empty()
                && !self.is_padded()
    }

    /// Finds the damage that leaves the number of cells plausible.
    fn has_misplaced_cell(&self, record: &Record) -> bool {
        let cells = &record.cells;
        let mapped_count =
            (self.fields.iter().rposition(Option::is_some)).map_or(0, |last| last + 1);
        let is_row_padded = cells[1..].iter().all(|cell| cell.starts_with(' '));
        let is_amount_split = |&index: &usize| {
            index > 0
                && matches!(
                    self.fields[index - 1],
                    Some(Field::Amount | Field::AmountMinor)
                )
                && (cells.get(index - 1..=index))
                    .is_some_and(|pair| GROUPED_AMOUNT.is_match(&self.join_cells(pair)))
        };
        let is_shifted = self.omits_empty_cells
            && !is_row_padded
            && ((cells.windows(2).take(mapped_count)).any(|pair| self.is_split_text(pair))
                || self.device_columns.iter().any(is_amount_split));
        // A header with one column does not show the delimiter.
        let has_other_delimiter = self.header.len() == 1
            && !record.is_quoted(0)
            && (cells[0].trim().ends_with(';') || cells[0].trim().contains('\t'));
        let has_name_as_device = (self
            .device_columns
            .iter()
            .filter_map(|&index| cells.get(index)))
        .any(|cell| Field::from_name(cell.trim()).is_some());
        is_shifted || has_other_delimiter && self.device_columns == [0] || has_name_as_device
    }

    /// Returns whether the header has spaces after its delimiters.
    fn is_padded(&self) -> bool {
        self.header.iter().any(|name| name.starts_with(' '))
    }

    fn has_only_closing_text(&self, record: &Record) -> bool {
        let mut filled = record.list_filled_cells();
        filled.next().is_some_and(|(index, cell)| {
            self.device_columns.contains(&index)
                // A comma in an unquoted sentence starts a cell with a space.
                && filled.all(|(_, rest)| rest.starts_with(' '))
                && (is_sentence(cell) || SHORT_FOOTER.is_match(cell.trim()))
        })
    }

    /// A stray quote merges the following rows into one cell, which may be an ignored one.
    fn count_merged_rows(&self, record: &Record) -> usize {
        if !record.has_line_break() {
            return 0;
        }
        let cells = &record.cells;
        let is_padded = self.is_padded() || cells.iter().any(|cell| cell.starts_with(' '));
        // In a file without padding, a comma before a space is punctuation.
        let count_punctuation = |line: &str| match self.delimiter {
            _ if is_padded || line.contains('@') => 0,
            b',' => line.matches(", ").count(),
            b';' => line.matches("; ").count(),
            _ => 0,
        };
        let has_all_cells = |line: &str| self.count_cells(line) >= self.header.len();
        let is_row =
            |line: &&str| self.count_cells(line) - count_punctuation(line) >= self.header.len();
        let count_later_rows = |text: &str| text.split(['\r', '\n']).skip(1).filter(is_row).count();
        let unquoted = self.join_cells(cells);
        if (unquoted.split(['\r', '\n']).next()).is_some_and(has_all_cells) {
            // The line with the closing quote counts with the cells after that quote.
            count_later_rows(&unquoted)
        } else {
            cells.iter().map(|cell| count_later_rows(cell)).sum()
        }
    }

    fn join_cells(&self, cells: &[String]) -> String {
        cells.join(&char::from(self.delimiter).to_string())
    }

    fn count_cells(&self, line: &str) -> usize {
        line.split(char::from(self.delimiter)).count()
    }
}

/// Nearly any text is a valid device ID, so one must also differ from a title's words and dates.
fn is_plausible_identifier(identifier: &NormalizedIdentifier) -> bool {
    let text = identifier.value();
    let is_date = |order| {
        text.contains(['-', '/', '.']) && parse_timestamp(text, Some(order), &TimeZone::UTC).is_ok()
    };
    identifier.identifier_type() != IdentifierType::Device
        || text.contains(char::is_numeric)
            && (!text.contains(' ') || text.contains(['/', '|']) && !is_sentence(text))
            && !is_date(DateOrder::DayMonthYear)
            && !is_date(DateOrder::MonthDayYear)
}

/// Tells words from the device IDs that have spaces: user agents, composite fingerprints, serial
/// numbers in groups, and a model's name with a serial number.
fn is_sentence(text: &str) -> bool {
    if !text.trim().contains(char::is_whitespace) {
        return false;
    }
    let has_product_token = (text.as_bytes().windows(3))
        .any(|run| run[0].is_ascii_alphabetic() && run[1] == b'/' && run[2].is_ascii_digit());
    let tokens = || {
        (text.split_whitespace()).map(|token| token.trim_matches(|c: char| !c.is_alphanumeric()))
    };
    let is_word = |token: &&str| {
        token.chars().all(char::is_alphabetic) && token.contains(|c: char| !c.is_ascii_hexdigit())
    };
    let is_serial_number = |token: &str| {
        token.len() >= 6 && token.contains(char::is_alphabetic) && token.contains(char::is_numeric)
    };
    // Groups of upper-case letters are how product keys are written.
    let min_word_count = if tokens().any(is_serial_number) || !text.contains(char::is_lowercase) {
        3
    } else {
        2
    };
    !has_product_token && !text.contains('|') && tokens().filter(is_word).count() >= min_word_count
}

fn is_total_label(cell: &str) -> bool {
    let label = cell.split_once(':').map_or(cell, |(label, _)| label).trim();
    [
        "total",
        "totals",
        "subtotal",
        "grand total",
        "total rows",
        "total records",
    ]
    .iter()
    .any(|known| known.eq_ignore_ascii_case(label))
}
