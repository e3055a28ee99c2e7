//! Detects a later CSV header in which a name has a digit, such as `Address 1`.
//!
//! Most rows have a digit too, and `Email` is an ordinary value of an ignored column. So unlike
//! [`CsvLayout::is_header`], this check needs the conventions of the file's rows.

use std::{collections::HashSet, sync::LazyLock};

use nilhaven_identifier::is_missing_value;
use regex::Regex;

use super::{
    Field,
    columns::resolve_column,
    csv_header::DELIMITERS,
    csv_layout::CsvLayout,
    csv_records::Record,
    device_format::{compile_pattern, has_random_letters},
};

/// A name with at most one short number, and with a word of two letters or more: `analyst_2`, `3DS result`.
static NUMBERED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^([^0-9@]*\pL{2}[^0-9@]*([0-9]{1,4}[^0-9@]*)?|[^0-9@]*[0-9]{1,4}[^0-9@]*\pL{2}[^0-9@]*)$",
    )
});

/// A year, or any text with a letter that is no address.
static POSSIBLE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^((19|20)[0-9]{2}|[^@]*\pL[^@]*)$"));

fn split_names(cell: &str) -> impl Iterator<Item = &str> {
    (cell.split(DELIMITERS.map(char::from)).map(str::trim)).filter(|name| !name.is_empty())
}

impl CsvLayout {
    /// Returns whether `record` has only names, of which one is that of an identifier's column.
    pub fn is_numbered_header(&self, record: &Record) -> bool {
        // `kiosk_7,Phone` is a device and its kind, so beside a valid device only this table's own fields count.
        let is_evidence = |(index, field): (usize, Field)| {
            !self.label_columns.contains(&index)
                && (self.has_field(field) || !self.has_report(record))
        };
        self.may_have_only_names(record) && self.list_named_fields(record).any(is_evidence)
    }

    /// Returns the indexes of the columns in which any certain row of `rows` names an identifier's field.
    pub fn find_label_columns(&self, rows: &[&Record]) -> HashSet<usize> {
        (rows.iter().filter(|row| !self.may_have_only_names(row)))
            .flat_map(|row| self.list_named_fields(row))
            .map(|(index, _)| index)
            .collect()
    }

    /// Lists the index of each cell that is the name of an identifier's field, with that field.
    fn list_named_fields(&self, record: &Record) -> impl Iterator<Item = (usize, Field)> {
        (record.list_filled_cells())
            .filter(|&(index, _)| self.fields.get(index) != Some(&Some(Field::Type)))
            .flat_map(|(index, cell)| split_names(cell).map(move |name| (index, name)))
            .filter_map(|(index, name)| Some((index, resolve_column(name, &self.options.columns)?)))
            .filter(|(_, field)| field.has_identifier())
    }

    /// Nearly every row fails the first condition, which is the cheapest.
    fn may_have_only_names(&self, record: &Record) -> bool {
        let mut identifier_cells = (self.fields.iter().enumerate())
            .filter(|(_, field)| field.is_some_and(Field::has_identifier))
            .map(|(index, _)| record.get_text(index))
            .filter(|text| !is_missing_value(text))
            .peekable();
        let is_known_device = |(_, device): (usize, &str)| match &self.options.device_pattern {
            Some(pattern) => pattern.0.is_match(device),
            None => {
                self.device_format.is_in_series(device)
                    || self.device_format.has_serial_format(device)
                    || has_random_letters(device)
            }
        };
        identifier_cells.peek().is_some()
            && (identifier_cells.flat_map(split_names)).all(|name| NUMBERED_NAME.is_match(name))
            && !self.list_devices(record).any(is_known_device)
            && (record.list_filled_cells()).all(|(_, cell)| POSSIBLE_NAME.is_match(cell.trim()))
            && !(record.cells.first()).is_some_and(|cell| cell.contains(": "))
            && !self.has_checked_identifier(record)
            && !self.has_valid_category(record)
            && !self.has_valid_date(record)
            && !self.has_valid_type(record)
    }
}
