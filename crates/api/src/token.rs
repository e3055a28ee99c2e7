//! Bodies of the `/v1/tokens` routes, and the types with which a node checks a bearer token.

use std::fmt;

use arrayvec::ArrayString;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::FieldError;
use crate::limits::MAX_TOKEN_NAME_BYTES;

/// The name of the `http.api_token` in the configuration of each of a member's nodes.
pub const CONFIG_TOKEN_NAME: &str = "config";
/// The name of the `http.recovery_token` in a node's configuration.
pub const RECOVERY_TOKEN_NAME: &str = "recovery";

/// A token's name. It is stored inline, so that checking a token allocates nothing.
pub type TokenName = ArrayString<MAX_TOKEN_NAME_BYTES>;

/// Checks that `name` is safe in a URL path and in a log line.
pub fn parse_token_name(name: &str) -> Result<TokenName, FieldError> {
    let is_valid = name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    TokenName::from(name)
        .ok()
        .filter(|_| is_valid)
        .ok_or_else(|| {
            let cause = format!(
                "expected 1 to {MAX_TOKEN_NAME_BYTES} ASCII letters, digits, `.`, `_` and `-`, \
             starting with a letter or a digit"
            );
            FieldError::new("name", cause)
        })
}

/// What a token permits. The order of the variants is part of the disk format: only append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Ask for verdicts.
    Query,
    /// Save, read, search for and retract single reports.
    Report,
    /// Every route.
    Admin,
    /// Read and search for single reports.
    Read,
    /// Save reports, without reading or retracting any.
    Submit,
    /// Read the audit log.
    Audit,
}

impl Scope {
    /// All scopes, in declaration order.
    pub const ALL: [Self; 6] = [
        Self::Query,
        Self::Report,
        Self::Admin,
        Self::Read,
        Self::Submit,
        Self::Audit,
    ];

    /// Returns the scope as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Query => "query",
            Self::Report => "report",
            Self::Admin => "admin",
            Self::Read => "read",
            Self::Submit => "submit",
            Self::Audit => "audit",
        }
    }

    /// Returns the scope below [`Self::Admin`] that includes this one, if there is one.
    pub fn get_parent(self) -> Option<Self> {
        matches!(self, Self::Read | Self::Submit).then_some(Self::Report)
    }
}

/// A set of scopes, one bit each. A node grants nothing for a bit that its release does not define.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeSet(u8);

impl ScopeSet {
    /// Creates the set of `scopes`.
    pub fn new(scopes: &[Scope]) -> Self {
        Self(
            scopes
                .iter()
                .fold(0, |bits, &scope| bits | 1 << scope as u8),
        )
    }

    /// Returns whether the set has `scope`, its parent or [`Scope::Admin`].
    pub fn permits(self, scope: Scope) -> bool {
        self.contains(scope)
            || self.contains(Scope::Admin)
            || scope
                .get_parent()
                .is_some_and(|parent| self.contains(parent))
    }

    /// Returns whether the set has no scope.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the scopes in declaration order.
    pub fn to_vec(self) -> Vec<Scope> {
        Scope::ALL
            .into_iter()
            .filter(|&scope| self.contains(scope))
            .collect()
    }

    fn contains(self, scope: Scope) -> bool {
        self.0 & 1 << scope as u8 != 0
    }
}

/// The secret of a named token: `nh_` and 192 random bits in hexadecimal. `Debug` omits it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TokenSecret(String);

impl TokenSecret {
    /// The regular expression that [`Self::is_well_formed`] implements.
    pub const PATTERN: &str = "^nh_[0-9a-f]{48}$";

    /// Generates a random secret.
    pub fn generate() -> Self {
        Self(format!("nh_{}", hex::encode(rand::random::<[u8; 24]>())))
    }

    /// Returns whether `text` matches [`Self::PATTERN`].
    pub fn is_well_formed(text: &[u8]) -> bool {
        text.strip_prefix(b"nh_").is_some_and(|digits| {
            digits.len() == 48
                && digits
                    .iter()
                    .all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
        })
    }

    /// Returns the secret text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for TokenSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TokenSecret(<redacted>)")
    }
}

/// Body of `POST /v1/tokens`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// Unique within the member, also among revoked tokens.
    pub name: String,
    /// One or more scopes.
    pub scopes: Vec<Scope>,
    /// A secret that the client generated, which makes a retry safe. Otherwise the node generates it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<TokenSecret>,
    /// When the token stops working, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// The answer to `POST /v1/tokens`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CreatedToken {
    /// The name from the request.
    pub name: String,
    /// What the token permits.
    pub scopes: Vec<Scope>,
    /// The secret. Nodes keep only its hash.
    pub token: TokenSecret,
    /// When the token stops working, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// A token without its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    /// The token's name.
    pub name: String,
    /// What the token permits.
    pub scopes: Vec<Scope>,
    /// Whether the token is revoked, which is permanent.
    pub revoked: bool,
    /// When the token stops working, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// The answer to `GET /v1/tokens`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenList {
    /// The member's tokens, ordered by name.
    pub tokens: Vec<TokenInfo>,
}

/// A token with the hash of its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HashedToken {
    /// The token's name.
    pub name: String,
    /// What the token permits.
    pub scopes: Vec<Scope>,
    /// Whether the token is revoked.
    pub revoked: bool,
    /// The BLAKE3 hash of the secret, or zeros for [`CONFIG_TOKEN_NAME`]. In JSON it is hexadecimal.
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    /// When the token stops working, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// The answer to `GET /v1/token-backup`, and the body of `POST /v1/token-backup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenBackup {
    /// Identifies the member and its consortium. No other owner accepts the tokens.
    pub owner: String,
    /// The member's tokens, revoked ones included.
    pub tokens: Vec<HashedToken>,
    /// The number of losses that the member had accepted. A restore ignores it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub history: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// The answer to `POST /v1/token-backup`. It describes the backup's tokens that are not revoked.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRestoreReceipt {
    /// Whether the backup is of this member. If it is not, no token has changed.
    pub same_owner: bool,
    /// The names of the tokens that work at the member.
    pub active: Vec<String>,
    /// The names of the tokens that the member has revoked, that have expired, or whose name has another secret there.
    pub rejected: Vec<String>,
    /// The names of all of the member's valid tokens with the scope `admin`, `config` included.
    #[serde(default)]
    pub admin_tokens: Vec<String>,
}

/// Why the tokens are unchanged. The order of the variants is part of the store's wire format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TokenError {
    /// The name or the secret was used before.
    #[error("this name or secret belongs to another token, possibly a revoked one; use a new one")]
    AlreadyUsed,
    /// The member has reached [`crate::limits::MAX_TOKENS`].
    #[error(
        "the member has {} tokens, revoked ones included",
        crate::limits::MAX_TOKENS
    )]
    TooMany,
    /// No token has the name.
    #[error("no token has this name")]
    NotFound,
    /// The revocation would leave no token that can create others.
    #[error(
        "this is the last token with the scope admin that has not expired; create another one first"
    )]
    LastAdmin,
    /// The new token's expiry time has passed.
    #[error("this time has passed")]
    Expired,
}

/// The holder of a valid token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// The token's name.
    pub name: TokenName,
    /// What the token permits.
    pub scopes: ScopeSet,
}

impl Caller {
    /// Creates the holder of a token. Fails if `name` is invalid or `scopes` is empty.
    pub fn new(name: &str, scopes: &[Scope]) -> Result<Self, FieldError> {
        let name = parse_token_name(name)?;
        if scopes.is_empty() {
            return Err(FieldError::new("scopes", "expected at least one scope"));
        }
        let scopes = ScopeSet::new(scopes);
        Ok(Self { name, scopes })
    }

    /// Creates the holder of [`CONFIG_TOKEN_NAME`] or [`RECOVERY_TOKEN_NAME`].
    pub fn from_reserved_name(name: &'static str) -> Self {
        Self {
            name: TokenName::from(name).expect("reserved names are short"),
            scopes: ScopeSet::new(&[Scope::Admin]),
        }
    }
}

/// The bearer token of a request.
#[derive(Clone, Copy)]
pub enum Credential<'a> {
    /// It equals the node's `http.api_token`.
    Config,
    /// Any other text.
    Secret(&'a [u8]),
}

/// How recent a node's copy of its member's tokens is, or must be for a route.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TokenFreshness {
    /// It is from the node's own disk, which may be old or empty.
    Local,
    /// Other nodes of the member have confirmed it since this node started, and within a timeout.
    Confirmed,
    /// The store's leader has confirmed it within the last few seconds.
    Current,
    /// Like `Current`, and the aggregators have as recently shown the revocations of any machines that replaced the group.
    Fenced,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Release 0.3.0 tests bits 0 to 2, so it grants a token with only later bits none of its scopes.
    #[test]
    fn each_scope_keeps_its_bit() {
        let bits = Scope::ALL.map(|scope| (scope.as_str(), ScopeSet::new(&[scope]).0));
        let expected = [
            ("query", 1),
            ("report", 2),
            ("admin", 4),
            ("read", 8),
            ("submit", 16),
            ("audit", 32),
        ];
        assert_eq!(bits, expected);
    }
}
