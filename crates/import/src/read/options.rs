//! Settings that say how to read an input file.

use std::path::Path;

use encoding_rs::Encoding;
use jiff::{Timestamp, tz::TimeZone};
use nilhaven_api::{Category, IdentifierType};

use super::{CategoryLabel, ColumnMapping, ColumnRule, DevicePattern, Field};

/// The format of an input or export file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Delimited text with a header row.
    Csv,
    /// One JSON object per line.
    #[value(name = "jsonl")]
    JsonLines,
}

impl Format {
    /// Returns the format that the extension of `path` names.
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
            "csv" | "tsv" => Some(Self::Csv),
            "jsonl" | "ndjson" | "json" => Some(Self::JsonLines),
            _ => None,
        }
    }
}

/// The order of the parts of a numeric date that does not start with a four-digit year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// `01/02/2024` is 1 February.
    #[value(name = "dmy")]
    DayMonthYear,
    /// `01/02/2024` is 2 January.
    #[value(name = "mdy")]
    MonthDayYear,
}

/// The character between the integer and fractional parts of an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalSeparator {
    /// `1,250.00`
    Point,
    /// `1.250,00`
    Comma,
}

/// How to read a file. Where an `Option` is `None`, a value that has two readings is rejected.
#[derive(Clone, Debug)]
pub struct ReadOptions {
    /// By default taken from the extension, or else from the first character.
    pub format: Option<Format>,
    /// The encoding of a file without a byte-order mark.
    pub encoding: &'static Encoding,
    /// By default the one among comma, semicolon, tab and `|` that yields a header.
    pub delimiter: Option<u8>,
    /// The line of the CSV header, from 1. All lines above it are skipped.
    pub header_line: Option<u64>,
    /// `Some(false)` for a CSV file whose first row is data. Its columns are named `#1`, `#2` and so on.
    pub has_header: Option<bool>,
    /// By default, a device that looks like text needs other evidence that its row is data.
    pub device_pattern: Option<DevicePattern>,
    /// Columns or JSON keys that do not have their field's name.
    pub columns: Vec<ColumnMapping>,
    /// The filters, replacements and joins of the mapping file.
    pub rules: Vec<ColumnRule>,
    /// The columns by which the comparison of two screenings tells rows apart. By default all do.
    pub row_key: Vec<String>,
    /// Whether `columns` has the entries of a mapping file, which replace no other column.
    pub has_mapping_file: bool,
    /// Values of the category column that do not have their category's name.
    pub category_labels: Vec<CategoryLabel>,
    /// See [`DateOrder`].
    pub date_order: Option<DateOrder>,
    /// The time zone of a date without a UTC offset. By default UTC, unless the file names another.
    pub time_zone: Option<TimeZone>,
    /// See [`DecimalSeparator`].
    pub decimal_separator: Option<DecimalSeparator>,
    /// The type of a `value` that has none.
    pub identifier_type: Option<IdentifierType>,
    /// The country of a phone number that has none.
    pub country: Option<String>,
    /// The category of a row that has none.
    pub category: Option<Category>,
    /// The confirmation time of a row that has none.
    pub confirmed_at: Option<Timestamp>,
    /// The currency of an amount that has none.
    pub currency: Option<String>,
    /// Whether an invalid identifier is dropped from a report that also has a valid one.
    pub skip_invalid: bool,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            format: None,
            encoding: encoding_rs::UTF_8,
            delimiter: None,
            header_line: None,
            has_header: None,
            device_pattern: None,
            rules: Vec::new(),
            row_key: Vec::new(),
            has_mapping_file: false,
            columns: Vec::new(),
            category_labels: Vec::new(),
            date_order: None,
            time_zone: None,
            decimal_separator: None,
            identifier_type: None,
            country: None,
            category: None,
            confirmed_at: None,
            currency: None,
            skip_invalid: false,
        }
    }
}

impl ReadOptions {
    /// Returns the time zone of a date without a UTC offset.
    pub fn get_time_zone(&self) -> &TimeZone {
        static DEFAULT_ZONE: TimeZone = TimeZone::UTC;
        self.time_zone.as_ref().unwrap_or(&DEFAULT_ZONE)
    }

    pub(super) fn maps_field(&self, field: Field) -> bool {
        (self.columns.iter()).any(|mapping| mapping.field == Some(field))
    }
}

/// Parses the value of `--delimiter`.
pub fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => Err("expected `tab`, or one ASCII character that is not a quote or newline"),
    }
}
