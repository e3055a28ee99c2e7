//! Parses JSON bodies, and explains failures without repeating the values in them.

use nilhaven_api::{FieldError, ProblemCode};
use serde::de::{Deserialize, DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;

use crate::response::Rejection;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
/// Field names and causes can quote the request, so they are cut to this length.
const MAX_QUOTED_CHARACTERS: usize = 240;

/// Parses a body that must be a JSON object.
///
/// The request types are not recursive and reject unknown fields, so parsing stops at the first
/// value that is nested deeper than the schema.
pub(crate) fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Rejection> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    // serde would also accept an array of the fields in declaration order.
    let is_object = body.trim_ascii_start().starts_with(b"{");
    if is_object && let Ok(value) = serde_json::from_slice(body) {
        return Ok(value);
    }
    // Tracking the path allocates for every key, so only a failed body is parsed that way.
    serde_json::from_slice::<IgnoredAny>(body)
        .map_err(|error| Rejection::new(ProblemCode::MalformedJson, format!("body: {error}")))?;
    if !is_object {
        return Err(FieldError::new("body", "expected a JSON object").into());
    }
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    serde_path_to_error::deserialize(&mut deserializer)
        .map_err(|error| describe_field_error(&error.path().to_string(), error.inner()).into())
}

/// Parses the entry at `index` of the top-level array `field`.
pub(crate) fn parse_array_entry<T: DeserializeOwned>(
    entry: &RawValue,
    field: &str,
    index: usize,
) -> Result<T, FieldError> {
    serde_json::from_str(entry.get()).or_else(|_| {
        let mut deserializer = serde_json::Deserializer::from_str(entry.get());
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
            let path = format!("{field}[{index}].{}", error.path());
            describe_field_error(path.trim_end_matches('.'), error.inner())
        })
    })
}

fn describe_field_error(path: &str, error: &serde_json::Error) -> FieldError {
    let message = error.to_string();
    let message = message
        .rsplit_once(" at line ")
        .map_or(&*message, |(message, _)| message);
    // For these two errors, `path` is the enclosing object and the message names the field.
    let named_field = ["missing field `", "duplicate field `"]
        .into_iter()
        .find_map(|prefix| message.strip_prefix(prefix)?.strip_suffix('`'));
    let field = match (path, named_field) {
        (".", Some(name)) => name.to_owned(),
        (_, Some(name)) => format!("{path}.{name}"),
        (_, None) => path.to_owned(),
    };
    let code = if field.contains("identifiers[") || field.starts_with("identifier.") {
        ProblemCode::InvalidIdentifier
    } else {
        ProblemCode::InvalidRequest
    };
    let is_timestamp = field.ends_with("_at") && !message.contains(" field `");
    let cause = if is_timestamp {
        "expected an RFC 3339 timestamp with an offset, such as 2027-01-05T09:30:00Z".to_owned()
    } else if message == "expected value" {
        // serde_json's message for an enum that is given as another JSON type.
        "expected a string".to_owned()
    } else {
        remove_quoted_value(message)
    };
    FieldError::new(truncate_text(&field), truncate_text(&cause)).with_code(code)
}

/// Turns ``invalid type: integer `41`, expected a string`` into
/// `invalid type: integer, expected a string`. Clients log problem details, and the value may be
/// an identifier.
fn remove_quoted_value(message: &str) -> String {
    let kind = message
        .split(['`', '"'])
        .next()
        .unwrap_or_default()
        .trim_end();
    match message.rsplit_once(", expected ") {
        Some((_, expected)) if kind.len() < message.len() => format!("{kind}, expected {expected}"),
        _ => kind.to_owned(),
    }
}

/// Cuts text from a request to a length that is safe to repeat in a response.
pub(crate) fn truncate_text(text: &str) -> String {
    text.chars().take(MAX_QUOTED_CHARACTERS).collect()
}
