//! JSON Lines input: report bodies of the HTTP API, or flat objects with the keys of a CSV header.

use std::{borrow::Cow, fmt, sync::LazyLock};

use regex::Regex;
use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

use super::{
    Field, ReadOptions,
    columns::{check_unique, is_same_name, resolve_column},
    convert::RowValues,
    identifiers::is_phone_key_type,
    roles::is_role_entry,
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
        sampled_cells: Vec::new(),
    };
    let mut values = mapper.map_object(&object, false);
    let cells = (mapper.sampled_cells.iter()).map(|(name, field, text)| (&**name, *field, &**text));
    (mapper.survey.samples).add_row(cells, || values.clone(), options);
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
            _ => continue,
        };
        return Err(format!(
            "{field}: the row's value does not apply to {IDENTIFIERS_KEY}; put it in each element"
        ));
    }
    Ok(())
}

struct ObjectMapper<'a> {
    options: &'a ReadOptions,
    survey: &'a mut Survey,
    is_exact: bool,
    /// The name, the field and the text of each value, if the survey takes samples.
    sampled_cells: Vec<(String, Option<Field>, String)>,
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
        let mut fields = Vec::new();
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
            let mut is_ignored = false;
            let name =
                match is_nested && (self.survey.is_sampling || !self.options.columns.is_empty()) {
                    true => Cow::Owned(format!("{ELEMENT_PREFIX}{key}")),
                    false => Cow::Borrowed(&**key),
                };
            // An element's key is mapped by its path, and ignored by its path or its name.
            let element_mapping = (self.options.columns.iter()).find(|mapping| {
                is_nested
                    && (is_same_name(&mapping.column, &name)
                        || mapping.field.is_none() && is_same_name(&mapping.column, key))
            });
            let mapped_field = element_mapping.and_then(|mapping| mapping.field);
            if mapped_field.is_some() {
                self.survey.add_key(&name, false, false);
            }
            let is_role = is_nested && element_mapping.is_none() && is_role_entry(key, value.get());
            let field = (mapped_field.or_else(|| resolve_column(key, mappings)))
                .or(is_role.then_some(Field::Role));
            let is_container = value.get().starts_with(['{', '[']);
            let result = if !is_nested && is_same_name(key, IDENTIFIERS_KEY) {
                check_first_occurrence().and(self.map_identifiers(value, &mut values))
            } else if is_nested
                && field == Some(Field::ExpiresAt)
                && !matches!(value.get(), "null" | "\"\"")
            {
                Err(format!(
                    "expires_at: the value cannot apply to one element of {IDENTIFIERS_KEY}; put it in the row"
                ))
            } else if is_role && !value.get().starts_with('"') && value.get() != "null" {
                // An import rejects it, and a screening needs no role.
                values.insert(Field::Role, value.get(), false);
                Ok(())
            } else if let Some(field) =
                field.filter(|field| !is_nested || is_part_of_identifier(*field))
            {
                fields.push(field);
                check_first_occurrence().and(self.map_value(&name, Some(field), value, &mut values))
            } else if is_same_name(key, "state") && value.get() == r#""retracted""# {
                Err("state: the report was retracted".to_owned())
            } else {
                is_ignored = true;
                match (element_mapping, is_container) {
                    (Some(_), _) => Ok(()),
                    (None, true) => self.map_container(&name, value, &mut values, &mut fields),
                    (None, false) => self.map_value(&name, None, value, &mut values),
                }
            };
            self.survey.add_key(key, is_nested, is_ignored);
            values.defect = values.defect.or(result.err());
        }
        values.defect = values.defect.or(check_unique(&fields).err());
        values
    }

    /// Reads `value` as `field`. An identifier's field also takes an array.
    fn map_value(
        &mut self,
        name: &str,
        field: Option<Field>,
        value: &RawValue,
        values: &mut RowValues,
    ) -> Result<(), String> {
        let text = value.get();
        if matches!(field, Some(Field::Identifier(_))) && text.starts_with('[') {
            for element in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                self.map_scalar(name, field, element, values)?;
            }
            return Ok(());
        }
        self.map_scalar(name, field, value, values)
    }

    fn map_scalar(
        &mut self,
        name: &str,
        field: Option<Field>,
        value: &RawValue,
        values: &mut RowValues,
    ) -> Result<(), String> {
        let text = value.get();
        let key = name.strip_prefix(ELEMENT_PREFIX).unwrap_or(name);
        values.has_phone_key |= is_phone_key_type(key, text.trim_matches('"'));
        if self.survey.is_sampling {
            let text = serde_json::from_str(text).unwrap_or_else(|_| text.to_owned());
            self.sampled_cells.push((name.to_owned(), field, text));
        }
        field.map_or(Ok(()), |field| insert_value(values, field, value))
    }

    /// Reads the values in the object or array `container` that `--column` names like `payee.iban`.
    fn map_container(
        &mut self,
        key: &str,
        container: &RawValue,
        values: &mut RowValues,
        fields: &mut Vec<Field>,
    ) -> Result<(), String> {
        let mappings = &self.options.columns;
        if mappings.is_empty() && !self.survey.is_sampling {
            return Ok(());
        }
        let is_mapped =
            |name: &str| (mappings.iter()).any(|mapping| is_same_name(&mapping.column, name));
        let mut leaves = Vec::new();
        list_leaves(key.to_owned(), container, MAX_NESTING_DEPTH, &mut leaves);
        for (name, value) in leaves {
            let mut parents = name.match_indices('.').map(|(index, _)| &name[..index]);
            if is_mapped(&name) {
                let field = resolve_column(&name, mappings);
                fields.extend(field);
                self.survey.add_key(&name, false, field.is_none());
                self.map_scalar(&name, field, value, values)?;
            } else if let Some(parent) = parents.rfind(|parent| is_mapped(parent)) {
                if let Some(field) = resolve_column(parent, mappings) {
                    self.survey.add_key(parent, false, false);
                    return Err(format!("{field}: expected a string"));
                }
            } else {
                self.map_scalar(&name, None, value, values)?;
            }
        }
        Ok(())
    }

    fn map_identifiers(&mut self, array: &RawValue, values: &mut RowValues) -> Result<(), String> {
        const CAUSE: &str = "identifiers: expected an array of objects with type and value";
        for element in serde_json::from_str::<Vec<Object>>(array.get()).or(Err(CAUSE))? {
            let mut nested = self.map_object(&element, true);
            let cause = nested
                .get_value(Field::Value)
                .is_none()
                .then(|| CAUSE.to_owned());
            values.defect = values.defect.take().or(nested.defect.take()).or(cause);
            values.nested.push(nested);
        }
        Ok(())
    }
}

/// Appends the scalars in `value`, each with the path of its keys.
fn list_leaves<'a>(
    name: String,
    value: &'a RawValue,
    depth: usize,
    leaves: &mut Vec<(String, &'a RawValue)>,
) {
    let text = value.get();
    match text.as_bytes()[0] {
        b'{' if depth > 0 => {
            for (key, value) in
                serde_json::from_str(text).map_or(Vec::new(), |Object(entries)| entries)
            {
                list_leaves(format!("{name}.{key}"), value, depth - 1, leaves);
            }
        }
        b'[' if depth > 0 => {
            for value in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                list_leaves(name.clone(), value, depth - 1, leaves);
            }
        }
        _ => leaves.push((name, value)),
    }
}

fn is_part_of_identifier(field: Field) -> bool {
    use Field::{Country, Role, Type};
    field.has_identifier_part() || matches!(field, Type | Country | Role)
}

fn insert_value(values: &mut RowValues, field: Field, value: &RawValue) -> Result<(), String> {
    use Field::{Amount, AmountMinor, ConfirmedAt, ExpiresAt, Level, ReportId, Revision};
    let value = serde_json::from_str(value.get())
        .map_err(|_| format!("{field}: invalid JSON string or number"))?;
    match (field, &value) {
        (_, Value::String(text)) => values.insert(field, text, true),
        (_, Value::Null) => values.insert(field, "", false),
        (ReportId | ConfirmedAt | ExpiresAt | Level | Revision, Value::Number(number))
            if field != ReportId || !number.is_f64() =>
        {
            values.insert(field, &number.to_string(), false);
        }
        (Amount | AmountMinor, Value::Number(number)) => {
            values.insert(field, &number.to_string(), false);
            values.is_amount_json_number = true;
        }
        (_, Value::Number(_)) => {
            return Err(format!(
                "{field}: expected a string; a JSON number can lose digits"
            ));
        }
        _ => return Err(format!("{field}: expected a string")),
    }
    Ok(())
}
