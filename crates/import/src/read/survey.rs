//! What a pass over the whole input shows about the lines and keys that are not imported.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use serde::Serialize;

use super::{
    ColumnMapping,
    columns::{check_mappings, describe_column, is_same_name, resolve_column},
    json_rows::IDENTIFIERS_KEY,
};

const MAX_LISTED_LINES: usize = 100;
/// Bounds the memory for a file whose keys are data. Keys with a field are always kept.
const MAX_IGNORED_KEYS: usize = 200;

pub(super) type SharedSurvey = Arc<Mutex<Survey>>;

/// The titles, repeated headers, rules, comments and footers of a CSV file. Empty rows do not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SkippedRows {
    /// Their number.
    pub skipped_rows: u64,
    /// The lines of the first 100.
    pub first_skipped_lines: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Survey {
    pub skipped: SkippedRows,
    keys: BTreeSet<String>,
    /// The ignored keys in the elements of `identifiers`.
    nested_keys: BTreeSet<String>,
}

impl Survey {
    pub fn add_skipped_line(&mut self, line: u64) {
        self.skipped.skipped_rows += 1;
        if self.skipped.first_skipped_lines.len() < MAX_LISTED_LINES {
            self.skipped.first_skipped_lines.push(line);
        }
    }

    pub fn add_key(&mut self, key: &str, is_nested: bool, is_ignored: bool) {
        let keys = match is_nested {
            true if !is_ignored => return,
            true => &mut self.nested_keys,
            false => &mut self.keys,
        };
        if !keys.contains(key) && (!is_ignored || keys.len() < MAX_IGNORED_KEYS) {
            keys.insert(key.to_owned());
        }
    }

    /// Rejects a mapping to a field that matches none of the JSON keys, or is ambiguous.
    pub fn check_keys(&self, mappings: &[ColumnMapping]) -> Result<(), String> {
        let keys = Vec::from_iter(self.keys.iter().cloned());
        for ColumnMapping { field, column } in mappings {
            if field.is_some() && !keys.iter().any(|key| is_same_name(key, column)) {
                return Err(format!("--column names {column:?}, which no row has"));
            }
        }
        check_mappings(&keys, mappings)
    }

    /// Returns which JSON keys are read as which fields, and which are ignored.
    pub fn describe_keys(&self, mappings: &[ColumnMapping]) -> Option<String> {
        let describe_key = |key: &String| match is_same_name(key, IDENTIFIERS_KEY) {
            true => key.clone(),
            false => describe_column(key, resolve_column(key, mappings)),
        };
        let nested = (self.nested_keys.iter())
            .map(|key| describe_column(&format!("{IDENTIFIERS_KEY}[].{key}"), None));
        let parts = Vec::from_iter(self.keys.iter().map(describe_key).chain(nested));
        (!parts.is_empty()).then(|| parts.join(", "))
    }
}
