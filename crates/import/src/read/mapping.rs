//! The mapping file, and its rules for the values of a column.

use std::{borrow::Cow, collections::BTreeMap, fs, path::Path};

use serde::Deserialize;
use toml::Value;

use super::{
    ColumnMapping, Field, ReadOptions,
    columns::{is_same_name, parse_field},
    convert::{ENCODING_ADVICE, RowValues},
    date::parse_time_zone,
    options::parse_delimiter,
    row_filter::Selection,
};
use crate::ImportError;

/// The value of an entry that the user has yet to decide.
pub(super) const UNDECIDED: &str = "?";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MappingFile {
    has_header: Option<bool>,
    header_line: Option<std::num::NonZeroU64>,
    delimiter: Option<String>,
    time_zone: Option<String>,
    #[serde(default)]
    row_key: Vec<String>,
    #[serde(default)]
    columns: BTreeMap<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct ColumnEntry {
    field: Option<String>,
    keep: Option<Vec<Value>>,
    #[serde(default)]
    values: BTreeMap<String, Value>,
    #[serde(default)]
    join: Vec<String>,
}

/// What a mapping file says about the values of one column.
#[derive(Clone, Debug)]
pub struct ColumnRule {
    pub(super) column: String,
    /// The values, in lower case, of the rows that are read.
    pub(super) kept_values: Option<Vec<String>>,
    /// The replacement of each value, which is in lower case.
    replacements: BTreeMap<String, String>,
    /// The columns, including this one, whose cells form the value.
    pub(super) joined_columns: Vec<String>,
}

fn format_scalar(value: Value) -> String {
    match value {
        Value::String(text) => text,
        other => other.to_string(),
    }
}

fn fold_value(text: &str) -> String {
    text.trim().to_lowercase()
}

impl ColumnRule {
    pub(super) fn keeps_value(&self, text: &str) -> bool {
        (self.kept_values.as_ref()).is_none_or(|values| values.contains(&fold_value(text)))
    }

    /// Returns the value to read in place of `text`. `list_cells` returns the row's values in a column.
    pub(super) fn rewrite_value<'a>(
        &'a self,
        text: &'a str,
        list_cells: impl Fn(&str) -> Vec<&'a str>,
    ) -> Result<Cow<'a, str>, String> {
        let text = self
            .replacements
            .get(&fold_value(text))
            .map_or(text, |new| new);
        if self.joined_columns.is_empty() || nilhaven_identifier::is_missing_value(text) {
            return Ok(text.into());
        }
        let mut parts = Vec::new();
        for column in &self.joined_columns {
            match list_cells(column)[..] {
                [_, _, ..] => {
                    return Err(format!(
                        "join: {column:?} has several values in this row; give each its own row"
                    ));
                }
                _ if *column == self.column => parts.push(text),
                [part] if !nilhaven_identifier::is_missing_value(part) => parts.push(part),
                _ => return Err(format!("join: {column:?} is empty in this row; fill it in")),
            }
        }
        Ok(parts.join(" ").into())
    }
}

impl ReadOptions {
    /// Adds the mapping file `path`. A setting or a column that the options already have stays.
    pub fn load_mapping(&mut self, path: &Path) -> Result<(), ImportError> {
        let bytes = fs::read(path).map_err(ImportError::for_file(path))?;
        // A byte-order mark selects UTF-16, which Windows PowerShell writes.
        let result = match encoding_rs::UTF_8.decode(&bytes) {
            (text, _, false) => self.apply_mapping(&text),
            _ => Err("the file is not UTF-8; save it in that encoding".to_owned()),
        };
        result.map_err(|cause| {
            ImportError::InvalidMapping(format!("mapping {}: {cause}", path.display()))
        })
    }

    /// Like [`Self::load_mapping`], for the content of a file.
    pub fn apply_mapping(&mut self, text: &str) -> Result<(), String> {
        let file: MappingFile = toml::from_str(text).map_err(|error| match error.message().starts_with("unknown field") {
            true => format!("{error}other settings are options, such as --date-order; columns belong under [columns]"),
            false => error.to_string(),
        })?;
        self.has_mapping_file = true;
        self.row_key = file.row_key;
        self.has_header = file.has_header;
        self.header_line = self.header_line.or(file.header_line.map(u64::from));
        if self.header_line.is_some() && file.has_header == Some(false) {
            return Err("has_header = false contradicts header_line; remove one of them".into());
        }
        if let (None, Some(text)) = (self.delimiter, file.delimiter) {
            self.delimiter =
                Some(parse_delimiter(&text).map_err(|cause| format!("delimiter: {cause}"))?);
        }
        let mut undecided_names = Vec::new();
        match file.time_zone.filter(|_| self.time_zone.is_none()) {
            Some(text) if text == UNDECIDED => undecided_names.push("time_zone".to_owned()),
            Some(text) => {
                self.time_zone =
                    Some(parse_time_zone(&text).map_err(|cause| format!("time_zone: {cause}"))?)
            }
            None => {}
        }
        let option_count = self.columns.len();
        let mut undecided_columns = Vec::new();
        for (column, value) in file.columns {
            let has_option = self.columns[..option_count]
                .iter()
                .any(|other| other.column == column);
            match value {
                Value::String(_) if has_option => {}
                Value::String(text) if text == UNDECIDED => undecided_columns.push(column),
                value => (self.add_entry(&column, value))
                    .map_err(|cause| format!("column {column:?}: {cause}"))?,
            }
        }
        for column in self.rules.iter().flat_map(|rule| &rule.joined_columns) {
            undecided_columns.retain(|other| other != column);
            if self.columns.iter().all(|other| other.column != *column) {
                self.columns.push(ColumnMapping {
                    field: None,
                    column: column.clone(),
                });
            }
        }
        undecided_names.extend(undecided_columns.iter().map(|column| format!("{column:?}")));
        match undecided_names.is_empty() {
            true => Ok(()),
            false => Err(format!(
                "undecided: {}; replace each \"{UNDECIDED}\" as the file's comments describe, such as with a field or \"ignore\"",
                undecided_names.join(", ")
            )),
        }
    }

    fn add_entry(&mut self, column: &str, value: Value) -> Result<(), String> {
        let entry = match value {
            Value::String(text) if matches!(column, "time_zone" | "delimiter") && parse_field(&text).is_err() => {
                return Err("expected a field; as a setting, it belongs above [columns]".into());
            }
            Value::String(field) => ColumnEntry { field: Some(field), ..ColumnEntry::default() },
            Value::Table(table) => table.try_into().map_err(|error: toml::de::Error| {
                format!("{}; write a name with a dot in quotes", error.message())
            })?,
            _ => return Err(r#"expected a field, "ignore", or a table such as { keep = ["confirmed"] }; settings such as row_key belong above [columns]"#.into()),
        };
        let field: Option<Field> = match &entry.field {
            Some(name) => parse_field(name)?,
            None if entry.keep.is_some() => None,
            None => return Err("the table needs field or keep".into()),
        };
        let rewrites_values = !entry.values.is_empty() || !entry.join.is_empty();
        if rewrites_values && field.is_none() {
            return Err("values and join need a field".into());
        }
        if !entry.join.is_empty() && !entry.join.iter().any(|part| part == column) {
            return Err(format!(
                "join must list all parts in order, including {column:?}"
            ));
        }
        if rewrites_values || entry.keep.is_some() {
            let fold_scalar = |value| fold_value(&format_scalar(value));
            self.rules.push(ColumnRule {
                column: column.to_owned(),
                kept_values: (entry.keep)
                    .map(|values| values.into_iter().map(fold_scalar).collect()),
                replacements: (entry.values.into_iter())
                    .map(|(text, new)| (fold_value(&text), format_scalar(new)))
                    .collect(),
                joined_columns: entry.join,
            });
        }
        self.columns.push(ColumnMapping {
            field,
            column: column.to_owned(),
        });
        Ok(())
    }

    /// Returns the rule of the mapping that the column `name` has.
    pub(super) fn find_rule(&self, name: &str) -> Option<&ColumnRule> {
        let has_exact = || self.columns.iter().any(|other| other.column.trim() == name);
        (self.rules.iter()).find(|rule| {
            rule.column.trim() == name || is_same_name(&rule.column, name) && !has_exact()
        })
    }
}

impl RowValues {
    /// Sets `selection`, or `defect` if a filter cannot decide. `list_cells` returns the row's values in a column.
    pub fn apply_filters<'a>(
        &mut self,
        options: &ReadOptions,
        list_cells: impl Fn(&str) -> Vec<&'a str>,
    ) {
        for rule in options
            .rules
            .iter()
            .filter(|rule| rule.kept_values.is_some())
        {
            let cells = list_cells(&rule.column);
            let cells = if cells.is_empty() { &[""] } else { &cells[..] };
            let kept_count = cells.iter().filter(|text| rule.keeps_value(text)).count();
            let advice = if kept_count == cells.len() {
                continue;
            } else if cells
                .iter()
                .any(|text| text.contains(char::REPLACEMENT_CHARACTER))
            {
                format!("has an unreadable character; {ENCODING_ADVICE}")
            } else if kept_count > 0 {
                r#"has several values in this row, and only some are listed; to choose among the objects of an array, map it like { field = "identifier_role", values = { Payee = "suspect", Payer = "victim" } }, or else split the row"#.to_owned()
            } else if cells.iter().all(|text| text.is_empty()) {
                self.selection = Selection::Unspecified;
                continue;
            } else {
                self.selection = Selection::Omitted;
                return;
            };
            self.defect = Some(format!("keep: {:?} {advice}", rule.column));
        }
    }
}
