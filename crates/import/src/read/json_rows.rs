//! JSON Lines input: report bodies of the HTTP API, or flat objects with the keys of a CSV header.

use std::{
    fmt,
    io::{BufRead, Read},
    sync::Arc,
};

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

use super::{
    Field, MAX_ROW_BYTES, ReadOptions, Row, TextInput,
    columns::{check_unique, is_same_name, resolve_column},
    convert::RowValues,
};
use crate::ImportError;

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

pub(super) struct JsonRows {
    input: TextInput,
    options: Arc<ReadOptions>,
    line: u64,
}

impl JsonRows {
    pub fn new(input: TextInput, options: Arc<ReadOptions>) -> Self {
        Self {
            input,
            options,
            line: 0,
        }
    }

    fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        loop {
            self.line += 1;
            let mut bytes = Vec::new();
            let mut limited = self.input.by_ref().take(MAX_ROW_BYTES as u64 + 1);
            match limited
                .read_until(b'\n', &mut bytes)
                .map_err(ImportError::Read)?
            {
                0 => return Ok(None),
                1..=MAX_ROW_BYTES => {}
                _ => {
                    return Err(ImportError::RowTooLong {
                        line: self.line,
                        max_bytes: MAX_ROW_BYTES,
                    });
                }
            }
            let text = String::from_utf8_lossy(&bytes);
            let text = text.trim_start_matches('\u{feff}').trim();
            if text.is_empty() {
                continue;
            }
            // The parser's own message can quote an identifier.
            let values = match serde_json::from_str(text) {
                Ok(object) => self.map_object(&object, false),
                Err(_) => RowValues::for_defect(match serde_json::from_str::<IgnoredAny>(text) {
                    Ok(_) => "expected a JSON object".to_owned(),
                    Err(error) => format!(
                        "invalid JSON at column {}; expected one object per line",
                        error.column()
                    ),
                }),
            };
            return Ok(Some(Row {
                line: self.line,
                cells: vec![text.to_owned()],
                values,
            }));
        }
    }

    fn map_object(&self, Object(entries): &Object, is_nested: bool) -> RowValues {
        let mut values = RowValues::default();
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
            let result = if !is_nested && is_same_name(key, "identifiers") {
                check_first_occurrence().and(self.map_identifiers(value, &mut values))
            } else if let Some(field) = resolve_column(key, mappings) {
                fields.push(field);
                check_first_occurrence().and(insert_value(&mut values, field, value))
            } else if is_same_name(key, "state") && value.get() == r#""retracted""# {
                Err("state: the report was retracted".to_owned())
            } else {
                Ok(())
            };
            values.defect = values.defect.or(result.err());
        }
        values.defect = values.defect.or(check_unique(&fields).err());
        values
    }

    fn map_identifiers(&self, array: &RawValue, values: &mut RowValues) -> Result<(), String> {
        const CAUSE: &str = "identifiers: expected an array of objects with type and value";
        for element in serde_json::from_str::<Vec<Object>>(array.get()).or(Err(CAUSE))? {
            let nested = self.map_object(&element, true);
            match nested.defect {
                Some(defect) => return Err(defect),
                None if nested.get_value(Field::Value).is_none() => return Err(CAUSE.to_owned()),
                None => values.nested.push(nested),
            }
        }
        Ok(())
    }
}

fn insert_value(values: &mut RowValues, field: Field, value: &RawValue) -> Result<(), String> {
    use Field::{Amount, AmountMinor, ConfirmedAt, ExpiresAt, ReportId};
    let value = serde_json::from_str(value.get())
        .map_err(|_| format!("{field}: invalid JSON string or number"))?;
    match (field, &value) {
        (_, Value::String(text)) => values.insert(field, text),
        (_, Value::Null) => values.insert(field, ""),
        (ReportId | ConfirmedAt | ExpiresAt, Value::Number(number)) => {
            values.insert(field, &number.to_string());
        }
        (Amount | AmountMinor, Value::Number(number)) => {
            values.insert(field, &number.to_string());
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

impl Iterator for JsonRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_row().transpose()
    }
}
