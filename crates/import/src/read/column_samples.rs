//! Samples the values of each column over the whole file, so that no check depends on the order of the rows.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use nilhaven_identifier::{
    IdentifierType, MAX_VALUE_BYTES, NormalizedIdentifier, is_missing_value, normalize,
};

use super::{
    Field, ReadOptions,
    column_content::is_iban,
    columns::is_same_name,
    convert::RowValues,
    identifiers::RowIdentifiers,
    json_rows::ELEMENT_PREFIX,
    role_labels::{is_victim_label, may_give_role},
    split_reports::compute_hash,
};

/// The number of values by which a column is classified.
const SAMPLE_VALUES: usize = 100;
/// Bounds the memory for a JSON file whose keys are data.
const MAX_COLUMNS: usize = 1000;

/// The values of one column. Those of an ignored column that repeat an identifier of their row are left out.
#[derive(Default)]
pub(super) struct ColumnSample {
    /// How the column is read.
    pub field: Option<Field>,
    pub first_values: Vec<String>,
    /// The distinct values with the lowest hashes. A rare value is among them unless the others vary.
    distinct_values: BTreeMap<u64, String>,
    /// The values that may give a role, in the rows that are not read as a victim's.
    pub role_labels: BTreeSet<String>,
    /// Whether any value is an IBAN.
    pub has_iban: bool,
    /// Whether any value is an email address.
    pub has_email: bool,
    /// Whether a value was left out.
    pub has_repetitions: bool,
    /// The lowest and the highest hash of all values, including those that were left out.
    hash_range: Option<(u64, u64)>,
}

impl ColumnSample {
    pub fn list_distinct_values(&self) -> impl Iterator<Item = &String> {
        self.distinct_values.values()
    }

    pub fn is_constant(&self) -> bool {
        self.hash_range.is_none_or(|(min, max)| min == max)
    }

    /// Returns whether over a third of the first values, or of the distinct ones, satisfy `predicate`.
    pub fn has_many(&self, predicate: impl Fn(&str) -> bool) -> bool {
        let first_count = self.first_values.iter().filter(|text| predicate(text));
        let distinct_count = self.list_distinct_values().filter(|text| predicate(text));
        3 * first_count.count() > self.first_values.len()
            || 3 * distinct_count.count() > self.distinct_values.len()
    }

    fn add_value(&mut self, text: &str, is_repetition: impl FnOnce() -> bool) {
        let hash = compute_hash(text);
        self.extend_hash_range(hash);
        let is_first = self.first_values.len() < SAMPLE_VALUES;
        let is_distinct = self.needs_hash(hash);
        let is_ignored = self.field.is_none();
        let may_be_iban = is_ignored && !self.has_iban && has_iban_prefix(text);
        let may_be_email = is_ignored && !self.has_email && text.contains('@');
        if !(is_first || is_distinct || may_be_iban || may_be_email) {
            return;
        }
        if is_ignored && is_repetition() {
            self.has_repetitions = true;
            return;
        }
        self.has_iban |= may_be_iban && is_iban(text);
        self.has_email |= may_be_email && normalize(IdentifierType::Email, text, None).is_ok();
        if is_first {
            self.first_values.push(text.to_owned());
        }
        self.add_distinct_value(hash, text);
    }

    fn add_role_label(&mut self, text: &str) {
        // Free text that mentions a victim must not displace a label.
        let label_count = self.role_labels.len();
        if !self.role_labels.contains(text)
            && may_give_role(text)
            && (label_count < SAMPLE_VALUES
                || label_count < 2 * SAMPLE_VALUES && is_victim_label(text))
        {
            self.role_labels.insert(text.to_owned());
        }
    }

    fn extend_hash_range(&mut self, hash: u64) {
        let (min, max) = self.hash_range.unwrap_or((hash, hash));
        self.hash_range = Some((min.min(hash), max.max(hash)));
    }

    fn needs_hash(&self, hash: u64) -> bool {
        let values = &self.distinct_values;
        (values.len() < SAMPLE_VALUES || values.keys().next_back() > Some(&hash))
            && !values.contains_key(&hash)
    }

    fn add_distinct_value(&mut self, hash: u64, text: &str) {
        if self.needs_hash(hash) {
            self.distinct_values.insert(hash, text.to_owned());
        }
        if self.distinct_values.len() > SAMPLE_VALUES {
            self.distinct_values.pop_last();
        }
    }

    fn add_sample(&mut self, later: &Self) {
        let free_count = SAMPLE_VALUES - self.first_values.len();
        (self.first_values).extend(later.first_values.iter().take(free_count).cloned());
        for (hash, text) in &later.distinct_values {
            self.add_distinct_value(*hash, text);
        }
        if let Some((min, max)) = later.hash_range {
            self.extend_hash_range(min);
            self.extend_hash_range(max);
        }
        for text in &later.role_labels {
            self.add_role_label(text);
        }
        self.has_iban |= later.has_iban;
        self.has_email |= later.has_email;
        self.has_repetitions |= later.has_repetitions;
    }
}

fn has_iban_prefix(text: &str) -> bool {
    const MIN_IBAN_BYTES: usize = 15;
    text.len() >= MIN_IBAN_BYTES
        && matches!(
            text.as_bytes(),
            [b'A'..=b'z', b'A'..=b'z', b'0'..=b'9', b'0'..=b'9', ..] | [b'I', b'B', b'A', b'N', ..]
        )
}

/// The sample of each column or JSON key, by its name.
#[derive(Default)]
pub(super) struct ColumnSamples(BTreeMap<String, ColumnSample>);

impl ColumnSamples {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &ColumnSample)> {
        self.0.iter().map(|(name, sample)| (name.trim(), sample))
    }

    pub fn find_field(&self, field: Field) -> Option<&ColumnSample> {
        self.0.values().find(|sample| sample.field == Some(field))
    }

    /// Adds the name, the field and the text of each cell of one row. `map_row` returns what is read from it.
    pub fn add_row<'a>(
        &mut self,
        cells: impl Iterator<Item = (&'a str, Option<Field>, &'a str)> + Clone,
        map_row: impl FnOnce() -> RowValues,
        options: &ReadOptions,
    ) {
        let row = LazyCell::new(map_row);
        let identifiers = LazyCell::new(|| {
            let mut identifiers = RowIdentifiers::default();
            for values in std::iter::once(&*row).chain(&row.nested) {
                values.collect_identifiers(options, &mut identifiers);
            }
            identifiers.valid
        });
        let is_repetition = |text: &str| {
            let country = || row.get_value(Field::Country).or(options.country.as_deref());
            text.contains(|c: char| c.is_numeric() || c == '@')
                && (row.has_identifier_text(text)
                    || (identifiers.iter()).any(|own| is_spelling_of(own, text, country())))
        };
        let is_victim_row = cells.clone().any(|(name, field, text)| {
            field == Some(Field::Role)
                && !name.starts_with(ELEMENT_PREFIX)
                && text.trim().eq_ignore_ascii_case("victim")
        });
        for (name, field, text) in cells {
            let text = text.trim();
            if let Some(sample) = self.get_or_insert(name, field)
                && text.len() <= MAX_VALUE_BYTES
                && !is_missing_value(text)
            {
                sample.add_value(text, || is_repetition(text));
                if field.is_none() && !is_victim_row {
                    sample.add_role_label(text);
                }
            }
        }
    }

    /// Adds the samples of later rows.
    pub fn add_samples(&mut self, later: &Self) {
        for (name, later_sample) in &later.0 {
            if let Some(sample) = self.get_or_insert(name, later_sample.field) {
                sample.add_sample(later_sample);
            }
        }
    }

    fn get_or_insert(&mut self, name: &str, field: Option<Field>) -> Option<&mut ColumnSample> {
        if !self.0.contains_key(name) && (self.0.len() < MAX_COLUMNS || field.is_some()) {
            let sample = ColumnSample {
                field,
                ..ColumnSample::default()
            };
            self.0.insert(name.to_owned(), sample);
        }
        self.0.get_mut(name)
    }
}

impl RowValues {
    /// Returns whether an identifier's cell, which need not be valid, is `text`.
    fn has_identifier_text(&self, text: &str) -> bool {
        (std::iter::once(self).chain(&self.nested))
            .flat_map(|values| &values.cells)
            .filter(|cell| cell.field.has_identifier_part())
            // Punctuation distinguishes email addresses.
            .any(|cell| cell.text == text || !text.contains('@') && is_same_name(&cell.text, text))
    }
}

fn is_spelling_of(identifier: &NormalizedIdentifier, text: &str, country: Option<&str>) -> bool {
    use IdentifierType::{Iban, UkAccount};
    let is_spelling = |as_type| normalize(as_type, text, country).as_ref() == Ok(identifier);
    match identifier.identifier_type() {
        // An IBAN contains the bank code and the national account number.
        own_type @ (Iban | UkAccount) => {
            let compact = text.replace(['-', ' '], "");
            identifier.value().contains(&compact) || is_spelling(Iban) || is_spelling(own_type)
        }
        own_type => is_spelling(own_type),
    }
}
