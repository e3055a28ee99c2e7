//! Finds the columns and keys that mark a victim, or give a report's level, under the API's names.

use std::sync::LazyLock;

use regex::Regex;

use super::{
    ColumnMapping, Field, ReadOptions,
    column_choice::SUSPECT_NAME,
    column_content::COUNTERPARTY_NAME,
    column_samples::{ColumnSample, ColumnSamples},
    columns::is_same_name,
    device_format::compile_pattern,
    survey::Survey,
};

const ROLE_KEY: &str = "role";

static ROLE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^((party|customer|subject|account|holder|entity|person).?)?(r[oô]le?|rolle|papel|ruolo)$|^(party|subject)(.?type)?$",
    )
});
static VICTIM: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^(is.?)?(v[ií][ct]+im[ae]?|opfer|gesch(ä|ae)digter?|slachtoffer|payer|debtor|complainant)$",
    )
});
static TRUE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)^(true|t|yes|y|1|x|ja|wahr|oui|vrai|s[iíì]m?)$"));

fn is_suspect(text: &str) -> bool {
    !text.contains(' ') && (SUSPECT_NAME.is_match(text) || COUNTERPARTY_NAME.is_match(text))
}

/// Returns whether the entry `key` of an element of `identifiers` decides its role. Another name of the default does not.
pub(super) fn is_role_entry(key: &str, json_value: &str, options: &ReadOptions) -> bool {
    let is_ignored =
        |mapping: &ColumnMapping| mapping.field.is_none() && is_same_name(&mapping.column, key);
    is_same_name(key, ROLE_KEY)
        && (json_value.eq_ignore_ascii_case(r#""suspect""#) || !is_suspect(json_value))
        && !options.columns.iter().any(is_ignored)
}

impl ColumnSamples {
    /// Returns the ignored columns that `--column` does not name, unless `field` is read from another.
    fn list_candidates<'a>(
        &'a self,
        field: Field,
        options: &'a ReadOptions,
    ) -> impl Iterator<Item = (&'a str, &'a ColumnSample)> {
        let is_read = self.find_field(field).is_some();
        self.iter().filter(move |(name, sample)| {
            let is_mapped = |mapping: &ColumnMapping| {
                mapping.field == Some(field) || is_same_name(&mapping.column, name)
            };
            !is_read && sample.field.is_none() && !options.columns.iter().any(is_mapped)
        })
    }

    /// Fails if an ignored column may mark the identifiers of some rows as a victim's.
    pub fn check_roles(&self, options: &ReadOptions) -> Result<(), String> {
        for (name, sample) in self.list_candidates(Field::Role, options) {
            let has_value = |predicate: &dyn Fn(&str) -> bool| {
                (sample.list_distinct_values()).any(|text| predicate(text))
            };
            let has_victims = has_value(&|text| VICTIM.is_match(text));
            if has_victims
                && (ROLE_NAME.is_match(name) || has_value(&is_suspect) && !name.contains('.'))
                || VICTIM.is_match(name) && sample.has_many(|text| TRUE.is_match(text))
            {
                return Err(format!(
                    "the column {name:?} may mark victims, whose identifiers must flag nothing; give it the values suspect and victim and pass --column identifier_role={name:?}, or pass --column ignore={name:?} to report every row"
                ));
            }
        }
        Ok(())
    }
}

impl Survey {
    /// Returns the mappings of `role` and `level`. Files also have unrelated columns with these names, so
    /// the values decide, and a level needs the form of a request body.
    pub fn infer_mappings(&self, options: &ReadOptions) -> Vec<ColumnMapping> {
        let is_any_of =
            |text: &str, roles: &[&str]| roles.iter().any(|role| text.eq_ignore_ascii_case(role));
        let roles =
            (self.samples.list_candidates(Field::Role, options)).filter(|(name, sample)| {
                let list_values = || sample.list_distinct_values();
                is_same_name(name, ROLE_KEY)
                    && list_values().any(|text| is_any_of(text, &["victim"]))
                    && list_values().all(|text| is_any_of(text, &["victim", "suspect"]))
            });
        let levels =
            (self.samples.list_candidates(Field::Level, options)).filter(|(name, sample)| {
                is_same_name(name, "level")
                    && self.has_identifiers_key()
                    && (sample.list_distinct_values()).any(|text| text.parse::<f64>().is_ok())
            });
        let fields = (roles.map(|(name, _)| (Field::Role, name)))
            .chain(levels.map(|(name, _)| (Field::Level, name)));
        Vec::from_iter(fields.map(|(field, name)| ColumnMapping {
            field: Some(field),
            column: name.to_owned(),
        }))
    }
}
