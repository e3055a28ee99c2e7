//! Verifies an access token's signature, and maps its claims to a caller. It reads no clock.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, DecodingKey};
use nilhaven_api::{Caller, ScopeSet, TokenName};
use nilhaven_config::OidcSection;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::provider::Snapshot;

/// No API token's name has a colon.
const NAME_PREFIX: &str = "oidc:";
/// The hexadecimal digits that tell apart names with a common start.
const NAME_HASH_DIGITS: usize = 16;

/// The holder of an access token.
#[derive(Clone, Copy, Debug)]
pub struct OidcUser {
    /// The name from `name_claim`, and the scopes of the roles.
    pub caller: Caller,
    /// The name from `sub`, which stays the same if `name_claim` changes or is missing.
    pub subject: Option<TokenName>,
}

/// What a token with a valid signature, issuer and audience says.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub user: OidcUser,
    pub not_before_ms: i64,
    pub expires_at_ms: i64,
    /// The SHA-256 hash of the only client certificate with which the token is valid (RFC 8705).
    pub certificate_hash: Option<[u8; 32]>,
    /// Why the token has no list of roles, if it has none.
    pub roles_fault: Option<&'static str>,
}

pub(super) enum TokenFault {
    /// No key verifies it. The provider may have added one since the last fetch, also under a known `kid`.
    UnknownKey,
    /// The text completes "the access token".
    Invalid(String),
}

impl From<&str> for TokenFault {
    fn from(cause: &str) -> Self {
        Self::Invalid(cause.to_owned())
    }
}

/// The library's type lacks the algorithm name of RFC 9864.
#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    typ: Option<String>,
    crit: Option<Value>,
}

const MALFORMED: &str = "is malformed";

fn decode_part<T: DeserializeOwned>(part: &str) -> Result<T, TokenFault> {
    let json = URL_SAFE_NO_PAD.decode(part).map_err(|_| MALFORMED)?;
    Ok(serde_json::from_slice(&json).map_err(|_| MALFORMED)?)
}

fn parse_algorithm(name: &str) -> Result<Algorithm, TokenFault> {
    use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
    match name.parse() {
        Ok(algorithm @ (RS256 | RS384 | RS512 | PS256 | PS384 | PS512 | ES256 | ES384 | EdDSA)) => Ok(algorithm),
        _ if name == "Ed25519" => Ok(EdDSA),
        _ => Err("has another `alg` than RS256, RS384, RS512, PS256, PS384, PS512, ES256, ES384, EdDSA and Ed25519".into()),
    }
}

pub(super) fn verify_token(
    token: &[u8],
    snapshot: &Snapshot,
    settings: &OidcSection,
) -> Result<Grant, TokenFault> {
    let token = str::from_utf8(token).map_err(|_| MALFORMED)?;
    let (signed_part, signature) = token.rsplit_once('.').ok_or(MALFORMED)?;
    let (header, claims) = signed_part.split_once('.').ok_or(MALFORMED)?;
    let (header, claims): (Header, Value) = (decode_part(header)?, decode_part(claims)?);
    let algorithm = parse_algorithm(&header.alg)?;
    if header.crit.is_some() {
        return Err("has the header `crit`, which is not supported".into());
    }
    check_recipient(&claims, snapshot, settings)?;
    check_token_type(&header, &claims, snapshot, settings)?;
    let keys = (snapshot.keys.iter())
        .filter(|key| header.kid.is_none() || key.common.key_id == header.kid)
        .filter_map(|key| DecodingKey::from_jwk(key).ok());
    for key in keys.filter(|key| key.family() == algorithm.family()) {
        let result =
            jsonwebtoken::crypto::verify(signature, signed_part.as_bytes(), &key, algorithm);
        if matches!(result, Ok(true)) {
            return convert_claims(&claims, settings);
        }
    }
    Err(TokenFault::UnknownKey)
}

fn check_recipient(
    claims: &Value,
    snapshot: &Snapshot,
    settings: &OidcSection,
) -> Result<(), TokenFault> {
    // AD FS names another issuer in access tokens than in ID tokens.
    let other_issuer = snapshot.metadata.access_token_issuer.as_ref();
    if claims["iss"] != *other_issuer.unwrap_or(&settings.issuer) {
        return Err(match other_issuer {
            Some(_) => "has another `iss` than the provider's access_token_issuer".into(),
            None => "has another `iss` than http.oidc.issuer".into(),
        });
    }
    let audiences =
        (claims["aud"].as_array()).map_or(std::slice::from_ref(&claims["aud"]), Vec::as_slice);
    if !audiences
        .iter()
        .any(|audience| *audience == settings.audience)
    {
        return Err("lacks http.oidc.audience in `aud`".into());
    }
    Ok(())
}

/// Rejects the provider's other JWTs. Few providers mark access tokens as RFC 9068 asks, so none is required to.
fn check_token_type(
    header: &Header,
    claims: &Value,
    snapshot: &Snapshot,
    settings: &OidcSection,
) -> Result<(), TokenFault> {
    const OTHER_TYPES: [&str; 7] = [
        "id",
        "serialized-id",
        "id_token+jwt",
        "logout",
        "logout+jwt",
        "refresh",
        "offline",
    ];
    // Keycloak sets the claim `typ`, and Amazon Cognito `token_use`.
    let types = [
        header.typ.as_deref(),
        claims["typ"].as_str(),
        claims["token_use"].as_str(),
    ];
    let is_other_type = |name: &str| {
        OTHER_TYPES
            .iter()
            .any(|other| name.eq_ignore_ascii_case(other))
    };
    if types.into_iter().flatten().any(is_other_type) {
        return Err("is an ID, logout or refresh token, by its `typ` or `token_use`".into());
    }
    let has_claim = |name: &str| claims.get(name).is_some();
    let allows_at_hash = snapshot.metadata.may_be_dex() && is_dex_access_token(claims, settings);
    if has_claim("c_hash") || (has_claim("at_hash") && !allows_at_hash) {
        return Err("is an ID token, by its `at_hash` or `c_hash`".into());
    }
    Ok(())
}

/// Dex creates access tokens with its function for ID tokens, so they have `at_hash`. One for another client's API
/// has both in `aud` and the requester in `azp`, and no claim about the sign-in.
fn is_dex_access_token(claims: &Value, settings: &OidcSection) -> bool {
    const SIGN_IN_CLAIMS: [&str; 5] = ["auth_time", "acr", "amr", "sid", "s_hash"];
    let requester = &claims["azp"];
    *requester != settings.audience
        && (claims["aud"].as_array()).is_some_and(|audiences| audiences.contains(requester))
        && SIGN_IN_CLAIMS.iter().all(|name| claims.get(name).is_none())
}

fn read_certificate_hash(claims: &Value) -> Result<Option<[u8; 32]>, TokenFault> {
    let Some(confirmation) = claims.get("cnf") else {
        return Ok(None);
    };
    let hash = (confirmation
        .as_object()
        .filter(|methods| methods.len() == 1))
    .and_then(|methods| {
        URL_SAFE_NO_PAD
            .decode(methods.get("x5t#S256")?.as_str()?)
            .ok()
    })
    .and_then(|hash| hash.try_into().ok())
    .ok_or("is bound to a key by `cnf`, of which only `x5t#S256` is supported, and not DPoP")?;
    Ok(Some(hash))
}

fn convert_claims(claims: &Value, settings: &OidcSection) -> Result<Grant, TokenFault> {
    let reject_claim = |name| TokenFault::Invalid(format!("lacks a valid claim `{name}`"));
    let read_time_ms = |name| {
        let time_s = claims[name].as_f64().ok_or_else(|| reject_claim(name));
        time_s.map(|time_s| (time_s * 1000.0) as i64)
    };
    let find_claim = |name: &str| match name.starts_with('/') {
        true => claims.pointer(name),
        false => claims.get(name),
    };
    let name = (settings.name_claim.as_deref().into_iter().chain(["sub"]))
        .find_map(|claim| find_claim(claim)?.as_str().filter(|name| !name.is_empty()))
        .ok_or_else(|| reject_claim("sub"))?;
    let roles_claim = settings.roles_claim.as_deref().unwrap_or("roles");
    let roles: Vec<_> = match find_claim(roles_claim) {
        Some(Value::Array(roles)) => roles.iter().filter_map(Value::as_str).collect(),
        // Only `scope` and `scp` are lists in a string. A group's name can have a space.
        Some(Value::String(roles)) if matches!(roles_claim, "scope" | "scp") => {
            roles.split(' ').collect()
        }
        Some(Value::String(role)) => vec![role],
        _ => Vec::new(),
    };
    let roles_fault = match find_claim(roles_claim) {
        Some(Value::Array(_) | Value::String(_)) => None,
        // Entra ID does this if the roles are too many.
        _ if claims["_claim_names"].get(roles_claim).is_some() => Some(
            "the provider has left http.oidc.roles_claim out of the token and named it in `_claim_names`; have it send fewer groups, or roles",
        ),
        None | Some(Value::Null) => Some("the token lacks the claim of http.oidc.roles_claim"),
        Some(_) => Some(
            "the claim of http.oidc.roles_claim is neither a string nor an array; have the provider send an array of role names",
        ),
    };
    let scopes = roles
        .iter()
        .filter_map(|&role| settings.roles.get(role))
        .flatten();
    let subject = claims["sub"].as_str().filter(|subject| !subject.is_empty());
    Ok(Grant {
        user: OidcUser {
            caller: Caller {
                name: format_caller_name(name),
                scopes: ScopeSet::new(&Vec::from_iter(scopes.copied())),
            },
            subject: subject.map(format_caller_name),
        },
        certificate_hash: read_certificate_hash(claims)?,
        roles_fault,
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
