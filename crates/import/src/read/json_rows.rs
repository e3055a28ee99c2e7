//! JSON Lines input: report bodies of the HTTP API, or flat objects with the keys of a CSV header.

use std::{fmt, sync::LazyLock};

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
    survey::{SharedSurvey, Survey},
    unmapped_reading::resolve_unmapped_column,
};
use crate::export::is_exported_line;

pub(super) const IDENTIFIERS_KEY: &str = "identifiers";
const MAX_SAMPLE_DEPTH: usize = 3;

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
    };
    let mut values = mapper.map_object(&object, false);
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
            let is_victim_role = is_nested && key == "role" && value.get() == r#""victim""#;
            let field = resolve_column(key, mappings).or(is_victim_role.then_some(Field::Role));
            let result = if !is_nested && is_same_name(key, IDENTIFIERS_KEY) {
                check_first_occurrence().and(self.map_identifiers(value, &mut values))
            } else if is_nested
                && field == Some(Field::ExpiresAt)
                && !matches!(value.get(), "null" | "\"\"")
            {
                Err(format!(
                    "expires_at: the value cannot apply to one element of {IDENTIFIERS_KEY}; put it in the row"
                ))
            } else if let Some(field) =
                field.filter(|field| !is_nested || is_part_of_identifier(*field))
            {
                fields.push(field);
                check_first_occurrence().and(insert_value(&mut values, field, value))
            } else if is_same_name(key, "state") && value.get() == r#""retracted""# {
                Err("state: the report was retracted".to_owned())
            } else {
                is_ignored = true;
                Ok(())
            };
            self.survey.add_key(key, is_nested, is_ignored);
            if !is_nested && (is_ignored || field.is_some()) {
                self.sample_value(key, value, MAX_SAMPLE_DEPTH);
            }
            values.defect = values.defect.or(result.err());
        }
        values.defect = values.defect.or(check_unique(&fields).err());
        values
    }

    /// Adds the strings of `value` to the samples. Those of an object are named like `payee.iban`.
    fn sample_value(&mut self, name: &str, value: &RawValue, depth: usize) {
        let text = value.get();
        match text.as_bytes()[0] {
            b'{' | b'[' if depth == 0 => {}
            b'{' => {
                for (key, value) in
                    serde_json::from_str(text).map_or(Vec::new(), |Object(entries)| entries)
                {
                    self.sample_value(&format!("{name}.{key}"), value, depth - 1);
                }
            }
            b'[' => {
                for value in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
                    self.sample_value(name, value, depth - 1);
                }
            }
            _ => _ = self.survey.samples.add_value(name, text.trim_matches('"')),
        }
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
