//! What a pass over the whole input shows about its columns, and about the lines that are not read.

use std::{collections::HashMap, sync::Arc};

use jiff::tz::{TimeZone, offset};
use nilhaven_identifier::is_missing_value;
use parking_lot::Mutex;
use serde::Serialize;

use super::{
    DateOrder, Field, ReadOptions,
    columns::{describe_column, is_same_name},
    date::{names_time_zone, parse_timestamp},
    harmless_columns::{Content, classify_name},
    json_rows::ELEMENT_PREFIX,
};

const MAX_LISTED_LINES: usize = 100;
/// The number of distinct values that are kept of a column.
pub(super) const MAX_VALUES: usize = 13;
/// Bounds the memory for a JSON file whose keys are data.
const MAX_UNKNOWN_KEYS: usize = 1000;

pub(super) type SharedSurvey = Arc<Mutex<Survey>>;

/// What the file is read for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Purpose {
    /// Only a suspect's identifiers may be read.
    Import,
    /// Every identifier must be read, since the ignored one may be flagged.
    Screening,
}

/// The rows of a file that are not read. Empty rows do not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SkippedRows {
    /// The number of titles, repeated headers, rules, comments and footers of a CSV file.
    pub skipped_rows: u64,
    /// The lines of the first 100.
    pub first_skipped_lines: Vec<u64>,
    /// The number of rows that the mapping's filter does not keep.
    pub filtered_rows: u64,
}

/// A CSV column, or the path of a JSON value.
#[derive(Clone)]
pub(super) struct Column {
    /// The name by which a mapping addresses it: `title`, or a position such as `#3`.
    pub name: String,
    /// Its name in the file.
    pub title: String,
    pub field: Option<Field>,
    /// Whether an option or the mapping file names it.
    pub is_mapped: bool,
    /// What it may have, if it is neither read nor mapped, and its title is harmless.
    pub harmless_content: Option<Content>,
    /// Its first value that `harmless_content` does not allow.
    pub unexpected_value: Option<String>,
    /// Its first distinct values.
    pub values: Vec<String>,
    pub value_count: u64,
    /// Whether it has a marker such as `NULL`, or is empty in a CSV row that starts a report.
    pub has_gaps: bool,
    /// Whether the file names a time zone for it, and no option does.
    needs_offset: bool,
    /// Whether it `needs_offset`, and a time has none.
    pub lacks_offset: bool,
}

impl Column {
    pub fn is_in_element(&self) -> bool {
        self.name.starts_with(ELEMENT_PREFIX)
    }

    /// Returns whether `values` has all of the column's values, and each satisfies `predicate`.
    pub fn has_only(&self, predicate: impl Fn(&str) -> bool) -> bool {
        self.values.len() < MAX_VALUES && self.values.iter().all(|text| predicate(text))
    }

    pub fn add_value(&mut self, text: &str) {
        let is_settled = self.values.len() == MAX_VALUES
            && (self.harmless_content.is_none() || self.unexpected_value.is_some())
            && !self.needs_offset;
        if is_settled {
            return;
        }
        let text = text.trim();
        if self
            .harmless_content
            .is_some_and(|content| !content.allows_value(text))
            && !is_missing_value(text)
        {
            self.unexpected_value.get_or_insert_with(|| text.to_owned());
        }
        if self.needs_offset && !self.lacks_offset {
            self.lacks_offset = is_local_time(text);
        }
        if self.values.len() < MAX_VALUES && !text.is_empty() {
            self.value_count += 1;
            self.has_gaps |= is_missing_value(text);
            self.add_distinct_value(text);
        }
    }

    fn add_distinct_value(&mut self, text: &str) {
        if self.values.len() < MAX_VALUES
            && !self.values.iter().any(|known| known == text)
            && !is_missing_value(text)
        {
            self.values.push(text.to_owned());
        }
    }
}

/// Returns whether `text` is a date or a time whose reading depends on the time zone.
pub(super) fn is_local_time(text: &str) -> bool {
    let parse_time = |zone| {
        [DateOrder::DayMonthYear, DateOrder::MonthDayYear]
            .into_iter()
            .find_map(|order| parse_timestamp(text, Some(order), &zone).ok())
    };
    parse_time(TimeZone::UTC) != parse_time(TimeZone::fixed(offset(1)))
}

/// The header of a CSV file.
#[derive(Clone, Copy)]
pub(super) struct HeaderPosition {
    /// 0 if the file has none.
    pub line: u64,
    pub delimiter: u8,
}

#[derive(Default)]
pub(super) struct Survey {
    /// `None` in a pass that fills no `columns`.
    pub purpose: Option<Purpose>,
    pub skipped: SkippedRows,
    /// `None` for JSON.
    pub header: Option<HeaderPosition>,
    /// Whether a title above the header names a time zone.
    pub has_zone_title: bool,
    /// Whether the row above the header may name groups of its columns.
    pub has_group_title: bool,
    /// Whether the row below the header has only words, which may name its columns' parties or units.
    pub has_subheader: bool,
    pub columns: Vec<Column>,
    /// The index in `columns` of each JSON path.
    indexes: HashMap<String, usize>,
    unknown_key_count: usize,
}

impl Survey {
    pub fn new(purpose: Option<Purpose>) -> SharedSurvey {
        Arc::new(Mutex::new(Self {
            purpose,
            ..Self::default()
        }))
    }

    pub fn add_skipped_line(&mut self, line: u64) {
        self.skipped.skipped_rows += 1;
        if self.skipped.first_skipped_lines.len() < MAX_LISTED_LINES {
            self.skipped.first_skipped_lines.push(line);
        }
    }

    pub fn create_column(
        &self,
        [name, title]: [&str; 2],
        field: Option<Field>,
        is_mapped: bool,
        options: &ReadOptions,
    ) -> Column {
        let has_zone = options.time_zone.is_some() || options.maps_field(Field::TimeZone);
        Column {
            name: name.to_owned(),
            title: title.to_owned(),
            field,
            is_mapped,
            harmless_content: (self.purpose.filter(|_| field.is_none() && !is_mapped)).and_then(
                |purpose| classify_name(title.trim_start_matches(ELEMENT_PREFIX), purpose),
            ),
            unexpected_value: None,
            values: Vec::new(),
            value_count: 0,
            has_gaps: false,
            needs_offset: matches!(field, Some(Field::ConfirmedAt | Field::ExpiresAt))
                && self.purpose == Some(Purpose::Import)
                && !has_zone
                && (self.has_zone_title || names_time_zone(title)),
            lacks_offset: false,
        }
    }

    /// Adds the value `text` of the JSON path `name`.
    pub fn add_json_value(
        &mut self,
        name: &str,
        field: Option<Field>,
        is_mapped: bool,
        text: &str,
        options: &ReadOptions,
    ) {
        if !self.indexes.contains_key(name) {
            self.insert_column(self.create_column([name; 2], field, is_mapped, options));
        }
        if let Some(&index) = self.indexes.get(name) {
            self.columns[index].add_value(text);
        }
    }

    /// An unknown key may be left out, since the others that fill the limit stop the command.
    fn insert_column(&mut self, column: Column) {
        if column.field.is_none() && !column.is_mapped && column.harmless_content.is_none() {
            if self.unknown_key_count == MAX_UNKNOWN_KEYS {
                return;
            }
            self.unknown_key_count += 1;
        }
        self.indexes.insert(column.name.clone(), self.columns.len());
        self.columns.push(column);
    }

    /// Adds the survey of later JSON lines.
    pub fn add_json_survey(&mut self, later: Self) {
        for other in later.columns {
            let Some(&index) = self.indexes.get(&other.name) else {
                self.insert_column(other);
                continue;
            };
            let column = &mut self.columns[index];
            for text in &other.values {
                column.add_distinct_value(text);
            }
            column.value_count += other.value_count;
            column.lacks_offset |= other.lacks_offset;
            column.unexpected_value = column.unexpected_value.take().or(other.unexpected_value);
        }
    }

    /// Returns whether `field` is read from a column, or from a key outside the elements of `identifiers`.
    pub fn has_row_field(&self, field: Field) -> bool {
        (self.columns.iter()).any(|column| column.field == Some(field) && !column.is_in_element())
    }

    /// Returns whether a column is named `name`, or is nested in a JSON key of that name.
    pub fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| {
            let mut parents = column
                .name
                .match_indices('.')
                .map(|(end, _)| &column.name[..end]);
            [&column.name, &column.title]
                .iter()
                .any(|own| is_same_name(own, name))
                || self.header.is_none() && parents.any(|parent| is_same_name(parent, name))
        })
    }

    /// Returns which columns are read as which fields, which are ignored, and what a filter skips.
    pub fn describe_columns(&self, options: &ReadOptions) -> String {
        let describe = |column: &Column| {
            let rule = options.find_rule(&column.name);
            let is_joined =
                (options.rules.iter()).any(|rule| rule.joined_columns.contains(&column.name));
            let description = match column.field {
                None if is_joined => format!("{:?} joined", column.name),
                None if rule.is_some() => format!("{:?} as a filter", column.name),
                field => describe_column(&column.name, field),
            };
            let is_skipped = |text: &&String| rule.is_some_and(|rule| !rule.keeps_value(text));
            match Vec::from_iter(column.values.iter().filter(is_skipped))[..] {
                [] => description,
                ref values => format!("{description} that skips {values:?}"),
            }
        };
        let absent = (options.columns.iter())
            .filter(|mapping| mapping.field.is_some() && !self.has_column(&mapping.column))
            .map(|mapping| format!("{:?} in no row", mapping.column));
        Vec::from_iter(self.columns.iter().map(describe).chain(absent)).join(", ")
    }
}
