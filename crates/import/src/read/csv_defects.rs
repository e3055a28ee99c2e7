//! Checks each CSV row against the layout of its file.

use std::sync::LazyLock;

use nilhaven_identifier::{IdentifierType, is_device_description, normalize};
use regex::Regex;

use super::{
    DecimalSeparator, Field,
    csv_layout::CsvLayout,
    csv_records::Record,
    device_format::{compile_pattern, is_text},
};

static TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^(grand |sub|eind)?(totaa?l[set]?|gesamt\pL*|summ[ae]|somm[ae]|razem|celkem|toplam|итого|всего|[合总總][计計]|합계)([ :].*)?$",
    )
});

/// Why the cells of a record cannot be trusted to be what their columns say.
pub(super) enum Defect {
    /// The record may be a comment or a total, or has a remark in place of a device.
    Annotation(String),
    /// The record has only text, and may be a header, a total or a footer.
    Text(String),
    /// The record may lack cells, or have them in other columns.
    Damage(String),
}

impl CsvLayout {
    /// The start of each cause must be in `rejected_rows::DEFECT_PREFIXES`.
    pub fn find_defect(&self, record: &Record) -> Option<Defect> {
        if !self.has_marked_ids && record.strip_comment_marker().is_some() {
            return Some(Defect::Annotation("the row starts with a comment marker; delete it, or quote its first cell if it is data".to_owned()));
        }
        if self.is_total(record) {
            return Some(Defect::Annotation(
                "the row is a total, not a report; delete it".to_owned(),
            ));
        }
        let damage = self.find_damage(record).map(Defect::Damage);
        let Some((index, device)) = self.find_text_device(record) else {
            return damage;
        };
        let is_moved_id = |(column, cell): (usize, &String)| {
            column > index
                && self.fields.get(column) == Some(&None)
                && cell.contains(char::is_numeric)
                && !cell.trim().contains([' ', '@'])
                && !is_text(cell)
        };
        // The rest of a split amount has at most three digits.
        let may_be_rest_of_cell = device.len() <= 3 || device.parse::<u64>().is_err();
        if may_be_rest_of_cell && record.list_filled_cells().any(is_moved_id) {
            damage.or(Some(Defect::Damage("the row has text as its device, and an ID in a later column; check for an unquoted delimiter, or pass --device-pattern if the device is right".to_owned())))
        } else if self.has_checked_cell(record) || self.count_merged_rows(record) > 0 {
            // The check of the cell rejects the other words, and `--skip-invalid` can drop them.
            let is_unlisted_word = self.device_format.has_generated_ids
                && !device.contains(char::is_numeric)
                && !is_device_description(device)
                && normalize(IdentifierType::Device, device, None).is_ok();
            damage.or_else(|| is_unlisted_word.then(|| Defect::Annotation("the row has text as its device, and other rows have IDs; clear the cell, or pass --device-pattern if the device is right".to_owned())))
        } else {
            Some(Defect::Text("the row has only words or a short number as its device, and may be a header, total or footer; delete it, or pass --device-pattern if it is data".to_owned()))
        }
    }

    /// A total's number can have the format of the file's devices, so only its label identifies it.
    fn is_total(&self, record: &Record) -> bool {
        let has_label = record
            .list_filled_cells()
            .any(|(_, cell)| TOTAL_LABEL.is_match(cell.trim()));
        has_label
            && !self.is_exported_row(record)
            && !self.has_checked_identifier(record)
            && self.list_devices(record).all(|(index, device)| {
                is_text(device) && (self.is_header_quoted || !record.is_quoted(index))
            })
            && self.list_devices(record).next().is_some()
    }

    /// Returns the index and the text of a device that is not known to be an ID.
    fn find_text_device<'a>(&self, record: &'a Record) -> Option<(usize, &'a str)> {
        // Writers also quote a sentence that stands alone, and every cell if they quote the header.
        let is_marked_as_data = |index: usize, device: &str| {
            record.is_quoted(index)
                && !self.is_header_quoted
                && record.quoted_indexes.len() < record.cells.len().max(2)
                && (!device.contains(' ') || record.list_filled_cells().count() > 1)
        };
        self.list_devices(record).find(|&(index, device)| {
            self.options.device_pattern.is_none()
                && !self.device_format.is_id(device)
                && !is_marked_as_data(index, device)
                // A total has a label.
                && (self.header.len() > 1 || !self.device_format.is_similar_number(device))
        })
    }

    /// Returns whether `record` has a cell that a header, a total or a footer would not have.
    fn has_checked_cell(&self, record: &Record) -> bool {
        let is_reference = |(position, (index, cell)): (usize, (usize, &String))| {
            let letter_count = cell.matches(char::is_alphabetic).count();
            // A total has its label first, and then numbers.
            let is_placed = match self.fields.get(index) {
                Some(Some(Field::ReportId)) => position == 0 || letter_count > 0,
                Some(None) => index == 0 && (letter_count == 1 || !is_text(cell)),
                _ => false,
            };
            is_placed && cell.contains(char::is_numeric) && !cell.trim().contains(' ')
        };
        self.has_valid_category(record)
            || self.has_valid_date(record)
            || self.has_checked_identifier(record)
            || record.list_filled_cells().enumerate().any(is_reference)
    }

    fn find_damage(&self, record: &Record) -> Option<String> {
        let (cells, column_count) = (&record.cells, self.header.len());
        let describe_count = |advice| {
            let cell_count = cells.len();
            Some(format!(
                "the row has {cell_count} cells but the header has {column_count}; {advice}"
            ))
        };
        // An unquoted delimiter moves an empty last cell past the header, so a blank cell can be surplus too.
        let is_longer = cells.len() > self.header_cell_count;
        if record
            .list_filled_cells()
            .any(|(index, _)| index >= column_count)
            || is_longer && cells.len() > self.row_cell_count
        {
            return describe_count(match cells.len() <= self.header_cell_count {
                true => "check for an unquoted delimiter, or name the header's last column",
                false => "check for an unquoted delimiter",
            });
        }
        let has_name_as_device = (self.list_devices(record)).any(|(index, device)| {
            cells[index].starts_with(' ') && !device.contains(char::is_numeric)
        });
        if (is_longer || self.has_short_rows || has_name_as_device) && self.has_split_text(record) {
            return Some(
                "the row may have a cell in the wrong column; check for an unquoted delimiter"
                    .to_owned(),
            );
        }
        if self.has_joined_cells(record) {
            return Some("the row has another delimiter, or ends with the column's name, as when files are joined without a line break; quote the value if it is right".to_owned());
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
        } else if cells.len() == 1 && self.list_devices(record).next().is_some() {
            describe_count("it may be a footer")
        } else {
            None
        }
    }

    /// Returns whether the amount of `record` may continue in the next cell, as `1,250.50` and `12,50` do.
    pub fn may_have_split_amount(&self, record: &Record) -> bool {
        let is_amount =
            |field: &Option<Field>| matches!(field, Some(Field::Amount | Field::AmountMinor));
        let Some(index) = self.fields.iter().position(is_amount) else {
            return false;
        };
        let has_decimal_point = self.options.decimal_separator == Some(DecimalSeparator::Point);
        let digits = record
            .get_text(index + 1)
            .split('.')
            .next()
            .unwrap_or_default();
        self.delimiter == b','
            // `1.250` may continue with `,50`, but `1250.50` is complete.
            && (record.get_text(index).rsplit_once('.')).is_none_or(|(_, fraction)| fraction.len() > 2)
            && digits.parse::<u16>().is_ok()
            && (digits.len() == 3 || digits.len() < 3 && !has_decimal_point)
    }

    /// Returns whether two cells up to the last mapped one look like `Lind, Bo` or `Lind\,Bo`.
    fn has_split_text(&self, record: &Record) -> bool {
        let mapped_count =
            (self.fields.iter().rposition(Option::is_some)).map_or(0, |last| last + 1);
        let is_padded =
            self.is_padded() || record.cells[1..].iter().all(|cell| cell.starts_with(' '));
        record.cells.windows(2).take(mapped_count).any(|pair| {
            // More spaces align a column.
            let follows_one_space =
                (pair[1].strip_prefix(' ')).is_some_and(|rest| rest.starts_with(|c| c != ' '));
            pair[0].ends_with('\\')
                || matches!(self.delimiter, b',' | b';') && follows_one_space && !is_padded
        })
    }

    /// Finds in a file of one column the damage that elsewhere changes the number of cells.
    fn has_joined_cells(&self, record: &Record) -> bool {
        // A random ID can end with a shorter name.
        const MIN_NAME_BYTES: usize = 4;
        let ([name], text) = (&self.header[..], record.get_text(0)) else {
            return false;
        };
        let ends_with_name = name.len() >= MIN_NAME_BYTES
            && (text.strip_suffix(name.as_str())).is_some_and(|value| {
                value.ends_with(|c: char| c.is_alphanumeric() || c == '\u{feff}')
            });
        let has_delimiter =
            (self.list_devices(record)).any(|(_, text)| text.ends_with(';') || text.contains('\t'));
        !record.is_quoted(0) && (ends_with_name || has_delimiter)
    }

    /// Returns whether the header has spaces after its delimiters.
    fn is_padded(&self) -> bool {
        self.header.iter().any(|name| name.starts_with(' '))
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
