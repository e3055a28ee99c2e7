//! Finds the columns and keys that mark a victim, or give a report's level, under the API's names.

use std::sync::LazyLock;

use regex::Regex;

use super::{
    ColumnMapping, Field, ReadOptions,
    column_content::SUSPECT_NAME,
    column_samples::{ColumnSample, ColumnSamples},
    columns::is_same_name,
    device_format::compile_pattern,
    json_rows::ELEMENT_PREFIX,
    role_labels::{
        ends_with_victim, is_false, is_payer_label, is_suspect_label, is_true, is_victim_code,
        is_victim_label, mentions_victim,
    },
    survey::Survey,
};

const ROLE_KEY: &str = "role";

static ROLE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)(\b|_|party|customer|subject|account|holder|entity|person|identifier)(r[oô]le?s?|rolle|papel|ruolo)(\b|_)|^(party|subject)(.?type)?$|victim.*suspect|suspect.*victim",
    )
});
/// A column about the case, such as its origin, in which `victim` says nothing about the row's identifiers.
static CASE_ATTRIBUTE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)(\b|_|data|case|alert)source|(?-i:Source)|origin(\b|_)|channel|report(er|ing|ed.?(by|via|to))|inform|notif|detect|referr|contact(ed|$|.?(method|point|reason))|refund|reimburs|liab|bearer|loss|evidence|quelle|melde|(\b|_)(by|via|from)$",
    )
});
/// A JSON object whose keys describe the whole row.
static METADATA_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^(meta(data)?|attributes|properties|tags|labels|flags|account|subject|party|customer|contact|holder|entity|person)$",
    )
});

/// Returns whether the entry `key` of an element of `identifiers` decides its role. Another name of the default does not.
pub(super) fn is_role_entry(key: &str, json_value: &str) -> bool {
    is_same_name(key, ROLE_KEY)
        && (json_value.eq_ignore_ascii_case(r#""suspect""#) || !is_suspect_label(json_value))
}

/// Returns whether the ignored column `name`, without the path of its parent, marks a row as a victim's.
fn marks_victims(name: &str, sample: &ColumnSample) -> bool {
    let has_label =
        |predicate: fn(&str) -> bool| sample.role_labels.iter().any(|text| predicate(text));
    let mut values = sample.list_distinct_values();
    let is_count =
        || (sample.list_distinct_values()).any(|text| text.parse::<f64>().is_ok_and(|n| n > 1.0));
    if is_victim_label(name) || is_payer_label(name) {
        has_label(is_true) && !is_count() || has_label(is_victim_label)
    } else if is_suspect_label(name) && name.to_lowercase().contains("suspect") {
        has_label(is_false) && !is_count() || has_label(mentions_victim)
    } else if CASE_ATTRIBUTE_NAME.is_match(name) {
        // A payee can be the source of a case, but a suspect cannot.
        has_label(is_victim_label)
            && values.any(|text| is_suspect_label(text) && SUSPECT_NAME.is_match(text))
    } else if ROLE_NAME.is_match(name) {
        has_label(mentions_victim) || has_label(is_victim_code)
    } else if values.any(|text| is_suspect_label(text)) {
        has_label(ends_with_victim)
            || has_label(|text| mentions_victim(text) && SUSPECT_NAME.is_match(text))
    } else {
        has_label(is_victim_label)
    }
}

impl ColumnSamples {
    /// Returns the ignored columns that `--column` does not name.
    fn list_candidates<'a>(
        &'a self,
        options: &'a ReadOptions,
    ) -> impl Iterator<Item = (&'a str, &'a ColumnSample)> {
        self.iter().filter(move |(name, sample)| {
            sample.field.is_none()
                && !(options.columns.iter()).any(|mapping| is_same_name(&mapping.column, name))
        })
    }

    /// Returns whether `field` is read from a column, or from a key outside the elements of `identifiers`.
    fn has_row_field(&self, field: Field) -> bool {
        (self.iter())
            .any(|(name, sample)| sample.field == Some(field) && !name.starts_with(ELEMENT_PREFIX))
    }

    /// Returns the last key of the path `name`, unless it is in an object without a read identifier.
    fn strip_identifier_parent<'a>(&self, name: &'a str) -> Option<&'a str> {
        // CSV headers have dots too: `Acct. role`, `is.victim`.
        let is_path = !name.contains(' ') && !name.ends_with('.') && !is_victim_label(name);
        let Some((parent, key)) = name.rsplit_once('.').filter(|_| is_path) else {
            return Some(name);
        };
        let root = name.split_inclusive('.').next().unwrap_or(name);
        let has_identifier = self.iter().any(|(other, sample)| {
            sample.field.is_some_and(Field::has_identifier) && other.starts_with(root)
        });
        (has_identifier || METADATA_NAME.is_match(parent)).then_some(key)
    }

    /// Fails if an ignored column may mark identifiers as a victim's that are read as a suspect's.
    pub fn check_roles(&self, options: &ReadOptions) -> Result<(), String> {
        for (name, sample) in self.list_candidates(options) {
            if (self.strip_identifier_parent(name)).is_some_and(|key| marks_victims(key, sample)) {
                return Err(format!(
                    "the column {name:?} may mark victims, whose identifiers must flag nothing; give it the values suspect and victim and pass --column identifier_role={name:?}, or pass --column ignore={name:?} to report every row"
                ));
            }
        }
        Ok(())
    }
}

/// Returns whether `sample` has the levels of reports. A key with mostly other numbers has another scale.
fn has_levels(sample: &ColumnSample) -> bool {
    let is_level = |number: &f64| [1.0, 2.0, 3.0, 4.0].contains(number);
    let numbers = (sample.list_distinct_values()).filter_map(|text| text.parse::<f64>().ok());
    let (levels, others): (Vec<f64>, Vec<f64>) = numbers.partition(is_level);
    let first_numbers = (sample.first_values.iter()).filter_map(|text| text.parse::<f64>().ok());
    let has_other_scale = others.len() > levels.len().max(1)
        && 3 * first_numbers.filter(|number| !is_level(number)).count() > sample.first_values.len();
    levels.len() + others.len() > 0 && !has_other_scale
}

impl Survey {
    /// Returns the mappings of `role` and `level`. Files also have unrelated columns with these names, so
    /// the values decide, and a level needs the form of a request body.
    pub fn infer_mappings(&self, options: &ReadOptions) -> Result<Vec<ColumnMapping>, String> {
        let is_any_of =
            |text: &str, roles: &[&str]| roles.iter().any(|role| text.eq_ignore_ascii_case(role));
        let mut mappings = Vec::new();
        for (name, sample) in self.samples.list_candidates(options) {
            let list_values = || sample.list_distinct_values();
            let field = if is_same_name(name, ROLE_KEY)
                && list_values().any(|text| is_any_of(text, &["victim"]))
                && list_values().all(|text| is_any_of(text, &["victim", "suspect"]))
            {
                Field::Role
            } else if is_same_name(name, "level")
                && self.has_identifiers_key()
                && has_levels(sample)
            {
                Field::Level
            } else {
                continue;
            };
            let is_mapped = (options.columns.iter()).any(|mapping| mapping.field == Some(field));
            match (is_mapped, self.samples.has_row_field(field)) {
                (false, false) => mappings.push(ColumnMapping {
                    field: Some(field),
                    column: name.to_owned(),
                }),
                (false, true) if field == Field::Level => {
                    return Err(format!(
                        "the keys {name:?} and \"{field}\" both have levels; pass --column {field}=NAME for each one to read, or --column ignore={name:?}"
                    ));
                }
                // `check_roles` compares the role with the one that is read.
                _ => {}
            }
        }
        Ok(mappings)
    }
}
