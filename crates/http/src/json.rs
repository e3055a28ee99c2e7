//! Parses JSON bodies, and explains failures without repeating the values in them.

use nilhaven_api::{FieldError, ProblemCode};
use serde::de::{Deserialize, DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;
use serde_path_to_error::{Path, Segment};

use crate::response::Rejection;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
const MAX_FIELD_NAME_LENGTH: usize = 32;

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
    serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        describe_field_error(&format_path(String::new(), error.path()), error.inner()).into()
    })
}

/// Checks the body of a route that has no fields. Some clients send `{}` or `null` for no body.
pub(crate) fn check_empty_body(body: &[u8]) -> Result<(), Rejection> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct EmptyRequest {}

    match body.trim_ascii() {
        b"" | b"null" => Ok(()),
        _ => parse_json(body).map(|EmptyRequest {}| ()),
    }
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
            let path = format_path(format!("{field}[{index}]"), error.path());
            describe_field_error(&path, error.inner())
        })
    })
}

fn format_path(parent: String, path: &Path) -> String {
    path.iter().fold(parent, |parent, segment| match segment {
        Segment::Seq { index } => format!("{parent}[{index}]"),
        _ if parent.is_empty() => redact_name(&segment.to_string()).to_owned(),
        _ => format!("{parent}.{}", redact_name(&segment.to_string())),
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
        ("", Some(name)) => name.to_owned(),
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
    FieldError::new(field, cause).with_code(code)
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
    // The expectation follows the value, except in an object that has no fields.
    let message = message
        .strip_suffix("there are no fields")
        .map_or(message, |_| kind);
    match message.rsplit_once(", expected ") {
        Some((_, expected)) if kind.len() < message.len() => format!("{kind}, expected {expected}"),
        _ => kind.to_owned(),
    }
}

/// Returns a key from a request if it has the form of a field name. Any other may be an identifier.
pub(crate) fn redact_name(name: &str) -> &str {
    let is_name_byte = |byte: u8| byte.is_ascii_alphabetic() || b"_-".contains(&byte);
    if (1..=MAX_FIELD_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_name_byte) {
        name
    } else {
        "<redacted>"
    }
}
