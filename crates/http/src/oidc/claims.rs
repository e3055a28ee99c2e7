//! Verifies an access token's signature, and maps its claims to a caller. It reads no clock.

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{DecodingKey, Validation};
use nilhaven_api::{Caller, ScopeSet, TokenName};
use nilhaven_config::OidcSection;
use serde_json::Value;

/// No API token's name has a colon.
const NAME_PREFIX: &str = "oidc:";
/// The hexadecimal digits that tell apart names with a common start.
const NAME_HASH_DIGITS: usize = 16;

/// What a token with a valid signature, issuer and audience says.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub caller: Caller,
    pub not_before_ms: i64,
    pub expires_at_ms: i64,
}

pub(super) enum TokenFault {
    /// The provider may have added the key since the last fetch.
    UnknownKey,
    /// The text completes "the access token".
    Invalid(String),
}

pub(super) fn verify_token(
    token: &[u8],
    keys: &[Jwk],
    settings: &OidcSection,
) -> Result<Grant, TokenFault> {
    let header = jsonwebtoken::decode_header(token).map_err(describe_error)?;
    let has_id = |key: &&Jwk| header.kid.is_none() || key.common.key_id == header.kid;
    let mut validation = Validation::new(header.alg);
    validation.set_required_spec_claims(&["iss", "aud"]);
    validation.set_issuer(&[&settings.issuer]);
    validation.set_audience(&[&settings.audience]);
    validation.validate_exp = false;
    let mut fault = TokenFault::UnknownKey;
    for key in keys.iter().filter(has_id) {
        // The library rejects an algorithm of another family than the key's.
        let decode = |key| jsonwebtoken::decode::<Value>(token, &key, &validation);
        match DecodingKey::from_jwk(key).and_then(decode) {
            Ok(token) => return convert_claims(&token.claims, settings),
            Err(error) => fault = describe_error(error),
        }
    }
    Err(fault)
}

/// The library's own messages can quote the token.
fn describe_error(error: jsonwebtoken::errors::Error) -> TokenFault {
    TokenFault::Invalid(match error.kind() {
        ErrorKind::InvalidIssuer => "has another `iss` than http.oidc.issuer".to_owned(),
        ErrorKind::InvalidAudience => "lacks http.oidc.audience in `aud`".to_owned(),
        ErrorKind::MissingRequiredClaim(name) => format!("lacks the claim `{name}`"),
        _ => "is malformed, or has no valid signature of the provider".to_owned(),
    })
}

fn convert_claims(claims: &Value, settings: &OidcSection) -> Result<Grant, TokenFault> {
    let reject_claim = |name| TokenFault::Invalid(format!("lacks a valid claim `{name}`"));
    let read_time_ms = |name| {
        let time_s = claims[name].as_f64().ok_or_else(|| reject_claim(name))?;
        Ok((time_s * 1000.0) as i64)
    };
    let find_claim = |name: &str| match name.starts_with('/') {
        true => claims.pointer(name),
        false => claims.get(name),
    };
    let name = (settings.name_claim.as_deref().into_iter().chain(["sub"]))
        .find_map(|claim| find_claim(claim)?.as_str().filter(|name| !name.is_empty()))
        .ok_or_else(|| reject_claim("sub"))?;
    let roles: Vec<_> = match find_claim(settings.roles_claim.as_deref().unwrap_or("roles")) {
        Some(Value::Array(roles)) => roles.iter().filter_map(Value::as_str).collect(),
        // Only `scope` and `scp` are lists in a string. A group's name can have a space.
        Some(Value::String(roles))
            if matches!(settings.roles_claim.as_deref(), Some("scope" | "scp")) =>
        {
            roles.split(' ').collect()
        }
        Some(Value::String(role)) => vec![role],
        _ => Vec::new(),
    };
    let scopes = roles
        .iter()
        .filter_map(|&role| settings.roles.get(role))
        .flatten();
    Ok(Grant {
        caller: Caller {
            name: format_caller_name(name),
            scopes: ScopeSet::new(&Vec::from_iter(scopes.copied())),
        },
        not_before_ms: claims.get("nbf").map_or(Ok(0), |_| read_time_ms("nbf"))?,
        expires_at_ms: read_time_ms("exp")?,
    })
}

fn is_safe(character: char) -> bool {
    character.is_alphanumeric() || "@.-_|+:/=".contains(character)
}

/// Returns whether `name` has the form of a result of [`format_caller_name`].
pub(crate) fn is_user_name(name: &str) -> bool {
    name.starts_with(NAME_PREFIX)
        && TokenName::from(name).is_ok()
        && name
            .chars()
            .all(|character| is_safe(character) || character == '~')
}

/// A name that is too long or unsafe in a log line keeps its start, and gets `~` and a hash.
fn format_caller_name(name: &str) -> TokenName {
    let full_name = format!("{NAME_PREFIX}{name}");
    if let Ok(full_name) = TokenName::from(&full_name)
        && name.chars().all(is_safe)
    {
        return full_name;
    }
    let mut short_name = TokenName::new();
    for character in full_name.chars().filter(|&character| is_safe(character)) {
        if character.len_utf8() + 1 + NAME_HASH_DIGITS > short_name.remaining_capacity() {
            break;
        }
        short_name.push(character);
    }
    short_name.push('~');
    short_name.push_str(&blake3::hash(name.as_bytes()).to_hex()[..NAME_HASH_DIGITS]);
    short_name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caller_names_stay_distinct_and_safe() {
        assert_eq!(
            &format_caller_name("jörg@bank.example"),
            "oidc:jörg@bank.example"
        );
        let long_name = "é".repeat(100);
        let names =
            ["ab", "a b", "a\nb", &long_name, &format!("{long_name}x")].map(format_caller_name);
        for (index, name) in names.iter().enumerate() {
            assert!(
                !names[..index].contains(name) && !name.contains(char::is_whitespace),
                "{name}"
            );
        }
    }
}
