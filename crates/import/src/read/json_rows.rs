//! JSON Lines input: report bodies of the HTTP API, or flat objects with the keys of a CSV header.

use std::{borrow::Cow, fmt, ops::Range, sync::LazyLock};

use regex::Regex;
use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

use super::{
    Field, ReadOptions,
    columns::{check_unique, is_mapped, is_same_name, resolve_column},
    convert::RowValues,
    survey::{SharedSurvey, Survey},
    unmapped_reading::resolve_unmapped_column,
};
use crate::export::is_exported_line;

pub(super) const IDENTIFIERS_KEY: &str = "identifiers";
/// The start of the path of a key in an element of `identifiers`.
pub(super) const ELEMENT_PREFIX: &str = "identifiers[].";
/// Bounds the work for a line, whose text is parsed again at each depth.
const MAX_NESTING_DEPTH: usize = 12;

/// A key with a complete string or integer, in a line that is not valid JSON.
static ENTRY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#""([^"]*)"\s*:\s*("(?:[^"\\]|\\.)*"|[0-9]+)\s*[,}]"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// An object's entries, sorted by key. Unlike a map, it keeps a repeated key.
struct Object<'a>(Vec<(String, &'a RawValue)>);

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(entry) = map.next_entry()? {
            self.0.push(entry);
        }
        self.0.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(self)
    }
}

/// Returns the values of one line. `is_utf8` is false if `text` has replaced invalid bytes.
pub(super) fn parse_json_row(
    text: &str,
    is_utf8: bool,
    options: &ReadOptions,
    survey: &SharedSurvey,
) -> RowValues {
    let Ok(object) = serde_json::from_str::<Object>(text) else {
        return describe_invalid_line(text, options);
    };
    let mut mapper = ObjectMapper {
        options,
        survey: &mut survey.lock(),
        is_exact: is_utf8 && is_exported_line(text),
        leaves: match (options.rules.iter()).all(|rule| rule.joined_columns.is_empty()) {
            true => Vec::new(),
            false => list_values(text),
        },
    };
    let filters = (options.rules.iter()).filter(|rule| rule.kept_values.is_some());
    let filter_paths = Vec::from_iter(filters.map(|rule| &*rule.column));
    let filter_leaves = match filter_paths.is_empty() {
        true => Vec::new(),
        false => list_padded_values(text, &filter_paths),
    };
    let mut values = mapper.map_object(&object, false);
    values.apply_filters(options, |name| select_values(&filter_leaves, name));
    values.defect =
        (values.defect.take()).or_else(|| check_nested_defaults(&values, options).err());
    values
}

/// Keeps the intact fields that show the line's report, so that the rest of it is rejected too.
fn describe_invalid_line(text: &str, options: &ReadOptions) -> RowValues {
    // The parser's own message can quote an identifier.
    let defect = Some(match serde_json::from_str::<IgnoredAny>(text) {
        Ok(_) => "expected a JSON object".to_owned(),
        Err(error) => format!(
            "invalid JSON at column {}; expected one object per line",
            error.column()
        ),
    });
    let mut values = RowValues {
        defect,
        is_damaged: text.contains(['{', '}', '"']),
        ..RowValues::default()
    };
    for field in [Field::ReportId, Field::Category, Field::ConfirmedAt] {
        let mut entries = (ENTRY.captures_iter(text))
            .filter(|entry| resolve_column(&entry[1], &options.columns) == Some(field));
        if let (Some(entry), None) = (entries.next(), entries.next())
            && let Ok(value) = serde_json::from_str(&entry[2])
        {
            // After an error the row lacks the field, as if it had not been found.
            let _ = insert_value(&mut values, field, value);
        }
    }
    values
}

/// Rejects a row's own `country` or `type` where an element of `identifiers` would get another.
fn check_nested_defaults(row: &RowValues, options: &ReadOptions) -> Result<(), String> {
    let has_other_country = row.get_value(Field::Country).is_some_and(|country| {
        (options.country.as_ref()).is_none_or(|default| !default.eq_ignore_ascii_case(country))
    });
    for element in &row.nested {
        let field = match element.get_value(Field::Type) {
            None if row.get_value(Field::Type).is_some() => Field::Type,
            _ if has_other_country && element.lacks_phone_country(options) => Field::Country,
            _ if row.get_value(Field::CallingCode).is_some()
                && element.lacks_phone_country(options) =>
            {
                Field::CallingCode
            }
            _ if row.get_value(Field::RollNumber).is_some()
                && element.get_value(Field::RollNumber).is_none() =>
            {
                Field::RollNumber
            }
            _ => continue,
        };
        return Err(format!(
            "{field}: the row's value does not apply to {IDENTIFIERS_KEY}; put it in each element"
        ));
    }
    Ok(())
}

/// What is read from a line, or from one element of an array.
#[derive(Default)]
struct Scope {
    values: RowValues,
    /// The field of each mapped key, even if its value is empty.
    fields: Vec<Field>,
    /// The elements of its arrays that have their own type, role, country or code.
    elements: Vec<RowValues>,
}

/// Returns whether `field` says how the identifiers beside it are read.
fn is_qualifier(field: Field) -> bool {
    field == Field::Role || field.spells_identifier() && !field.has_identifier()
}

impl Scope {
    /// Adds the `elements` of one array. They stay apart if a qualifier would otherwise apply to another's identifier.
    fn add_elements(&mut self, elements: Vec<Self>) -> Result<(), String> {
        let has_field = |predicate: fn(Field) -> bool| {
            (elements.iter()).any(|element| element.fields.iter().copied().any(predicate))
        };
        let has_identifiers = has_field(Field::has_identifier)
            || elements.iter().any(|element| !element.elements.is_empty());
        let is_separate =
            has_identifiers && has_field(|field| is_qualifier(field) || field == Field::Value);
        let is_own = |field: Field| is_separate && (is_qualifier(field) || field.has_identifier());
        for mut element in elements {
            if is_separate {
                element.complete_elements()?;
            }
            let values = &mut element.values;
            self.fields
                .extend(element.fields.iter().filter(|field| !is_own(**field)));
            (self.values.cells).extend(values.cells.extract_if(.., |cell| !is_own(cell.field)));
            self.values.has_report_id_column |= values.has_report_id_column;
            self.values.is_amount_json_number |= values.is_amount_json_number;
            self.elements.append(&mut element.elements);
            self.elements.extend(is_separate.then_some(element.values));
        }
        Ok(())
    }

    /// Gives each of `elements` the qualifiers of this scope that it lacks. Fails if a field occurs twice.
    fn complete_elements(&mut self) -> Result<(), String> {
        for element in &mut self.elements {
            for cell in self
                .values
                .cells
                .iter()
                .filter(|cell| is_qualifier(cell.field) && !cell.field.is_bank_code())
            {
                if element.get_value(cell.field).is_none() {
                    element.cells.push(cell.clone());
                }
            }
        }
        check_unique(&self.fields)
    }
}

struct ObjectMapper<'a> {
    options: &'a ReadOptions,
    survey: &'a mut Survey,
    is_exact: bool,
    /// The path and the text of each value of the line, if the mapping joins columns.
    leaves: Vec<(String, String)>,
}

impl ObjectMapper<'_> {
    fn map_object(&mut self, Object(entries): &Object, is_nested: bool) -> RowValues {
        let mut values = RowValues {
            is_exact: self.is_exact,
            ..RowValues::default()
        };
        for (key, value) in entries.iter().filter(|_| !is_nested) {
            if let Some(field) = resolve_unmapped_column(key, self.options) {
                // A value that is no string has never been saved.
                let _ = insert_value(&mut values, field, value);
            }
        }
        values.unmapped_cells = std::mem::take(&mut values.cells);
        let mut scope = Scope {
            values,
            ..Scope::default()
        };
        let mappings = if is_nested {
            &[]
        } else {
            &self.options.columns[..]
        };
        for (index, (key, value)) in entries.iter().enumerate() {
            let check_first_occurrence = || match index > 0 && entries[index - 1].0 == *key {
                true => Err(format!("the key {key:?} occurs twice in one object")),
                false => Ok(()),
            };
            let name = match is_nested {
                true => Cow::Owned(format!("{ELEMENT_PREFIX}{key}")),
                false => Cow::Borrowed(&**key),
            };
            // An element's key is mapped by its path, and ignored by its path or its name.
            let element_mapping = (self.options.columns.iter()).find(|mapping| {
                is_nested
                    && (is_same_name(&mapping.column, &name)
                        || mapping.field.is_none() && is_same_name(&mapping.column, key))
            });
            let is_mapped = element_mapping.is_some() || is_mapped(key, mappings);
            let text = value.get();
            let has_objects = text.trim_start_matches(['[', ' ']).starts_with('{');
            let field = match element_mapping {
                Some(mapping) => mapping.field,
                None if is_nested && is_same_name(key, "role") => Some(Field::Role),
                // An object such as `device` has its ID under a key of its own.
                None => resolve_column(key, mappings).filter(|_| is_mapped || !has_objects),
            };
            let is_identifier_list = text == "[]" || has_objects && text.starts_with('[');
            let result = if !is_nested
                && !is_mapped
                && is_identifier_list
                && is_same_name(key, IDENTIFIERS_KEY)
            {
                check_first_occurrence().and(self.map_identifiers(value, &mut scope.values))
            } else if is_nested && field == Some(Field::ExpiresAt) {
                match text {
                    "null" | "\"\"" => Ok(()),
                    _ => Err(format!(
                        "expires_at: the value cannot apply to one element of {IDENTIFIERS_KEY}; put it in the row"
                    )),
                }
            } else if is_nested
                && field == Some(Field::Role)
                && !is_mapped
                && !text.starts_with('"')
                && text != "null"
            {
                // An import rejects it, and a screening needs no role.
                scope.values.insert(Field::Role, text, false);
                Ok(())
            } else if let Some(field) = field
                .filter(|field| !is_nested || field.spells_identifier() || *field == Field::Role)
            {
                scope.fields.push(field);
                check_first_occurrence().and(self.map_value(
                    &name,
                    field,
                    is_mapped,
                    value,
                    &mut scope.values,
                ))
            } else if is_same_name(key, "state") && text == r#""retracted""# {
                self.map_scalar(&name, None, is_mapped, value, &mut scope.values)
                    .and(Err("state: the report was retracted".to_owned()))
            } else if text.starts_with(['{', '[']) && element_mapping.is_none() {
                self.map_container(&name, value, MAX_NESTING_DEPTH, &mut scope)
            } else {
                self.map_scalar(
                    &name,
                    None,
                    is_mapped && field.is_none(),
                    value,
                    &mut scope.values,
                )
            };
            scope.values.defect = scope.values.defect.take().or(result.err());
        }
        let cause = scope.complete_elements().err();
        let mut values = scope.values;
        values.nested.append(&mut scope.elements);
        values.defect = values.defect.or(cause);
        values
    }

    /// Reads `value` as `field`. An identifier's field also takes an array.
    fn map_value(
        &mut self,
        name: &str,
        field: Field,
        is_mapped: bool,
        value: &RawValue,
        values: &mut RowValues,
    ) -> Result<(), String> {
        let text = value.get();
        if field.is_identifier() && text.starts_with('[') {
            for element in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                self.map_scalar(name, Some(field), is_mapped, element, values)?;
            }
            return Ok(());
        }
        self.map_scalar(name, Some(field), is_mapped, value, values)
    }

    fn map_scalar(
        &mut self,
        name: &str,
        field: Option<Field>,
        is_mapped: bool,
        value: &RawValue,
        values: &mut RowValues,
    ) -> Result<(), String> {
        if self.survey.purpose.is_some() {
            (self.survey).add_json_value(
                name,
                field,
                is_mapped,
                &format_value(value),
                self.options,
            );
        }
        let Some(field) = field else {
            return Ok(());
        };
        if let Some(rule) = self.options.find_rule(name) {
            let text = format_value(value);
            let new_text = rule.rewrite_value(&text, |name| select_values(&self.leaves, name))?;
            if new_text != text {
                values.insert(field, &new_text, true);
                return Ok(());
            }
        }
        insert_value(values, field, value)
    }

    /// Reads the values in `value`, at the path `name`, that a mapping names like `payee.iban`.
    fn map_container(
        &mut self,
        name: &str,
        value: &RawValue,
        depth: usize,
        scope: &mut Scope,
    ) -> Result<(), String> {
        let (mappings, text) = (&self.options.columns, value.get());
        if mappings.is_empty() && self.survey.purpose.is_none() {
            return Ok(());
        }
        // The survey needs the keys after an error too.
        let mut result = Ok(());
        if text.starts_with('{') && depth > 0 {
            for (key, value) in
                serde_json::from_str(text).map_or(Vec::new(), |Object(entries)| entries)
            {
                result = result.and(self.map_container(
                    &format!("{name}.{key}"),
                    value,
                    depth - 1,
                    scope,
                ));
            }
        } else if text.starts_with('[') && depth > 0 {
            let mut elements = Vec::new();
            for value in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                let mut element = Scope::default();
                result = result.and(self.map_container(name, value, depth - 1, &mut element));
                elements.push(element);
            }
            result = result.and(scope.add_elements(elements));
        } else if is_mapped(name, mappings) {
            let field = resolve_column(name, mappings);
            scope.fields.extend(field);
            result = self.map_scalar(name, field, true, value, &mut scope.values);
        } else {
            let mut parents = name.match_indices('.').map(|(index, _)| &name[..index]);
            result = match parents.rfind(|parent| is_mapped(parent, mappings)) {
                Some(parent) => {
                    let field = resolve_column(parent, mappings);
                    (self.map_scalar(parent, None, true, value, &mut scope.values)).and(
                        field.map_or(Ok(()), |field| {
                            Err(format!(
                                "{field}: expected a string; map one key of the object {parent:?}"
                            ))
                        }),
                    )
                }
                None => self.map_scalar(name, None, false, value, &mut scope.values),
            };
        }
        result
    }

    fn map_identifiers(&mut self, array: &RawValue, values: &mut RowValues) -> Result<(), String> {
        const CAUSE: &str = "identifiers: expected an array of objects with type and value";
        for element in serde_json::from_str::<Vec<Object>>(array.get()).or(Err(CAUSE))? {
            let mut nested = self.map_object(&element, true);
            let has_identifier = nested.cells.iter().any(|cell| cell.field.has_identifier());
            let cause = (!has_identifier && nested.nested.is_empty()).then(|| CAUSE.to_owned());
            values.defect = values.defect.take().or(nested.defect.take()).or(cause);
            values.nested.append(&mut nested.nested);
            values.nested.push(nested);
        }
        Ok(())
    }
}

/// Appends the scalars in `value`, each with the path of its keys. An element of an array gets an
/// empty value at each of `padded_paths` that only other elements have.
fn list_leaves<'a>(
    name: String,
    value: &'a RawValue,
    depth: usize,
    padded_paths: &[&str],
    leaves: &mut Vec<(String, &'a RawValue)>,
) {
    let text = value.get();
    match text.as_bytes()[0] {
        b'{' if depth > 0 => {
            for (key, value) in
                serde_json::from_str(text).map_or(Vec::new(), |Object(entries)| entries)
            {
                list_leaves(
                    format!("{name}.{key}"),
                    value,
                    depth - 1,
                    padded_paths,
                    leaves,
                );
            }
        }
        b'[' if depth > 0 => {
            let mut ranges = Vec::new();
            for value in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                let start = leaves.len();
                list_leaves(name.clone(), value, depth - 1, padded_paths, leaves);
                ranges.push(start..leaves.len());
            }
            for &path in padded_paths {
                let has_path = |range: &&Range<usize>| {
                    leaves[range.start..range.end]
                        .iter()
                        .any(|(own, _)| is_same_name(own, path))
                };
                if (1..ranges.len()).contains(&ranges.iter().filter(has_path).count()) {
                    leaves.push((path.to_owned(), RawValue::NULL));
                }
            }
        }
        _ => leaves.push((name, value)),
    }
}

/// Returns a string's content, an empty text for `null`, or else the JSON text.
fn format_value(value: &RawValue) -> Cow<'_, str> {
    match value.get() {
        "null" => "".into(),
        text if !text.starts_with('"') => text.into(),
        text if !text.contains('\\') => text[1..text.len() - 1].into(),
        text => serde_json::from_str(text).map_or(text.into(), Cow::Owned),
    }
}

/// Returns the path and the text of each value in the JSON object `text`.
pub(crate) fn list_values(text: &str) -> Vec<(String, String)> {
    list_padded_values(text, &[])
}

fn list_padded_values(text: &str, padded_paths: &[&str]) -> Vec<(String, String)> {
    let mut leaves = Vec::new();
    for (key, value) in serde_json::from_str(text).map_or(Vec::new(), |Object(entries)| entries) {
        list_leaves(key, value, MAX_NESTING_DEPTH, padded_paths, &mut leaves);
    }
    Vec::from_iter(
        (leaves.into_iter()).map(|(name, value)| (name, format_value(value).into_owned())),
    )
}

/// Returns the values that `leaves`, a result of [`list_values`], has at the path `name`.
pub(crate) fn select_values<'a>(leaves: &'a [(String, String)], name: &str) -> Vec<&'a str> {
    let matches = leaves.iter().filter(|(path, _)| is_same_name(path, name));
    matches.map(|(_, text)| text.trim()).collect()
}

fn insert_value(values: &mut RowValues, field: Field, value: &RawValue) -> Result<(), String> {
    use Field::{
        Amount, AmountMinor, CallingCode, ConfirmedAt, ExpiresAt, Level, ReportId, Revision,
    };
    let value = serde_json::from_str(value.get())
        .map_err(|_| format!("{field}: invalid JSON string or number"))?;
    match (field, &value) {
        (_, Value::String(text)) => values.insert(field, text, true),
        (_, Value::Null) => values.insert(field, "", false),
        (
            ReportId | ConfirmedAt | ExpiresAt | Level | Revision | CallingCode,
            Value::Number(number),
        ) if field != ReportId || !number.is_f64() => {
            values.insert(field, &number.to_string(), false);
        }
        (Amount | AmountMinor, Value::Number(number)) => {
            values.insert(field, &number.to_string(), false);
            values.is_amount_json_number = true;
        }
        (_, Value::Number(_)) => {
            return Err(format!(
                "{field}: expected a string; a JSON number can lose digits, so export it as text"
            ));
        }
        _ => {
            return Err(format!(
                "{field}: expected a string; map one key of an object, as in payee.iban, or replace true and false with the mapping's values"
            ));
        }
    }
    Ok(())
}
