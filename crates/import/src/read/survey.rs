//! What a pass over the whole input shows about the lines and keys that are not imported.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use serde::Serialize;
use strsim::normalized_damerau_levenshtein;

use super::{
    ColumnMapping, Field,
    column_samples::ColumnSamples,
    columns::{check_mappings, describe_column, is_same_name, resolve_column},
    json_rows::IDENTIFIERS_KEY,
};

const MAX_LISTED_LINES: usize = 100;
/// Bounds the memory for a file whose keys are data. Keys with a field are always kept.
const MAX_IGNORED_KEYS: usize = 200;
/// The fraction of its characters that a mistyped key has right.
const MIN_TYPO_SIMILARITY: f64 = 0.7;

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
    /// Whether this pass fills `samples`.
    pub is_sampling: bool,
    pub samples: ColumnSamples,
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

    /// Adds the keys and the samples of later JSON lines.
    pub fn add_json_survey(&mut self, later: &Self, mappings: &[ColumnMapping]) {
        for key in &later.keys {
            let is_ignored =
                resolve_column(key, mappings).is_none() && !is_same_name(key, IDENTIFIERS_KEY);
            self.add_key(key, false, is_ignored);
        }
        for key in &later.nested_keys {
            self.add_key(key, true, true);
        }
        self.samples.add_samples(&later.samples);
    }

    pub fn has_identifiers_key(&self) -> bool {
        (self.keys.iter()).any(|key| is_same_name(key, IDENTIFIERS_KEY))
    }

    pub fn has_id_key(&self, mappings: &[ColumnMapping]) -> bool {
        (self.keys.iter()).any(|key| resolve_column(key, mappings) == Some(Field::ReportId))
    }

    /// Returns the mappings to a field that match none of the JSON keys.
    fn list_absent_mappings<'a>(&self, mappings: &'a [ColumnMapping]) -> Vec<&'a ColumnMapping> {
        let is_absent = |mapping: &&ColumnMapping| {
            mapping.field.is_some()
                && !self
                    .keys
                    .iter()
                    .any(|key| is_same_name(key, &mapping.column))
        };
        mappings.iter().filter(is_absent).collect()
    }

    /// Rejects an ambiguous mapping. JSON omits empty values, so one that matches no key is rejected
    /// only if it is of `report_id`, or if an ignored key may have been meant.
    pub fn check_keys(&self, mappings: &[ColumnMapping]) -> Result<(), String> {
        let keys = Vec::from_iter(self.keys.iter().cloned());
        for ColumnMapping { field, column } in self.list_absent_mappings(mappings) {
            let cause = format!("--column names {column:?}, which no row has");
            if *field == Some(Field::ReportId) {
                return Err(cause);
            }
            let may_be_meant = |key: &&str| {
                !mappings
                    .iter()
                    .any(|other| is_same_name(&other.column, key))
                    && (Field::from_name(key) == *field
                        || normalized_damerau_levenshtein(
                            &key.to_lowercase(),
                            &column.to_lowercase(),
                        ) >= MIN_TYPO_SIMILARITY)
            };
            let ignored_samples =
                (self.samples.iter()).filter(|(_, sample)| sample.field.is_none());
            let mut ignored_keys = (keys.iter().map(String::as_str))
                .filter(|key| resolve_column(key, mappings).is_none())
                .chain(ignored_samples.map(|(name, _)| name));
            if let Some(key) = ignored_keys.find(may_be_meant) {
                return Err(format!("{cause}; map or ignore the key {key:?}"));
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
        let absent = (self.list_absent_mappings(mappings).into_iter())
            .map(|mapping| format!("{:?} in no row", mapping.column));
        let parts = self.keys.iter().map(describe_key).chain(nested);
        (!self.keys.is_empty()).then(|| Vec::from_iter(parts.chain(absent)).join(", "))
    }
}
