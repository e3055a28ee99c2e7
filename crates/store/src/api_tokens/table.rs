//! A member's API tokens, by the hash of their secrets.
//!
//! No name or secret is used twice, and a revocation is permanent. A delayed retry therefore changes
//! nothing, and two copies of the table can be merged without knowing which is newer.

use std::collections::BTreeMap;

use nilhaven_api::limits::MAX_TOKENS;
use nilhaven_api::{
    CONFIG_TOKEN_NAME, Caller, Credential, Scope, ScopeSet, TokenError, TokenInfo, TokenName,
};
use serde::{Deserialize, Serialize};

/// Secrets have 192 random bits, so a fast hash without a salt protects them.
pub(crate) type SecretHash = [u8; 32];

/// Stands for the `http.api_token` of every node, whatever its value.
const CONFIG_HASH: SecretHash = [0; 32];

pub(crate) fn hash_credential(credential: Credential) -> SecretHash {
    match credential {
        Credential::Config => CONFIG_HASH,
        Credential::Secret(secret) => blake3::hash(secret).into(),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TokenRecord {
    pub holder: Caller,
    pub is_revoked: bool,
}

impl From<TokenRecord> for TokenInfo {
    fn from(record: TokenRecord) -> Self {
        Self {
            name: record.holder.name.to_string(),
            scopes: record.holder.scopes.to_vec(),
            revoked: record.is_revoked,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum TokenChange {
    Create(Caller, SecretHash),
    Revoke(TokenName),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TokenTable(BTreeMap<SecretHash, TokenRecord>);

impl Default for TokenTable {
    fn default() -> Self {
        let holder = Caller::from_reserved_name(CONFIG_TOKEN_NAME);
        Self(
            [(
                CONFIG_HASH,
                TokenRecord {
                    holder,
                    is_revoked: false,
                },
            )]
            .into(),
        )
    }
}

impl TokenTable {
    pub(super) fn find_record(&self, hash: &SecretHash) -> Option<TokenRecord> {
        self.0.get(hash).copied()
    }

    pub(super) fn list_tokens(&self) -> Vec<TokenInfo> {
        let mut tokens: Vec<TokenInfo> = self.0.values().map(|&record| record.into()).collect();
        tokens.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        tokens
    }

    /// Returns the scopes of the changed token. Repeating a change succeeds.
    pub(crate) fn apply_change(&mut self, change: TokenChange) -> Result<ScopeSet, TokenError> {
        match change {
            TokenChange::Create(holder, hash) => {
                self.create_token(holder, hash).map(|()| holder.scopes)
            }
            TokenChange::Revoke(name) => self.revoke_token(name),
        }
    }

    fn create_token(&mut self, holder: Caller, hash: SecretHash) -> Result<(), TokenError> {
        let record = TokenRecord {
            holder,
            is_revoked: false,
        };
        if self.0.get(&hash) == Some(&record) {
            return Ok(());
        }
        if self.0.contains_key(&hash)
            || self
                .0
                .values()
                .any(|other| other.holder.name == holder.name)
        {
            return Err(TokenError::AlreadyUsed);
        }
        if self.0.len() >= MAX_TOKENS {
            return Err(TokenError::TooMany);
        }
        self.0.insert(hash, record);
        Ok(())
    }

    fn revoke_token(&mut self, name: TokenName) -> Result<ScopeSet, TokenError> {
        let has_other_admin = self.0.values().any(|other| {
            other.holder.name != name
                && !other.is_revoked
                && other.holder.scopes.permits(Scope::Admin)
        });
        let record = self
            .0
            .values_mut()
            .find(|record| record.holder.name == name);
        let record = record.ok_or(TokenError::NotFound)?;
        if !has_other_admin {
            return Err(TokenError::LastAdmin);
        }
        record.is_revoked = true;
        Ok(record.holder.scopes)
    }

    /// Adds the tokens and the revocations of `other`.
    pub(super) fn merge_table(&mut self, other: &Self) {
        for (hash, record) in &other.0 {
            self.0.entry(*hash).or_insert(*record).is_revoked |= record.is_revoked;
        }
    }

    /// Removes the active tokens that `current` lacks. They are from a history that the group has
    /// abandoned, and could otherwise be neither listed nor revoked.
    pub(super) fn remove_abandoned_tokens(&mut self, current: &Self) {
        self.0
            .retain(|hash, record| record.is_revoked || current.0.contains_key(hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_token(name: &str, scope: Scope, secret: &str) -> TokenChange {
        let holder = Caller {
            name: name.parse().unwrap(),
            scopes: ScopeSet::new(&[scope]),
        };
        TokenChange::Create(
            holder,
            hash_credential(Credential::Secret(secret.as_bytes())),
        )
    }

    fn revoke_token(name: &str) -> TokenChange {
        TokenChange::Revoke(name.parse().unwrap())
    }

    #[test]
    fn changes_are_idempotent_and_never_revive_a_token() {
        let mut table = TokenTable::default();
        for (change, expected_error) in [
            (create_token("payments", Scope::Query, "1"), None),
            (create_token("payments", Scope::Query, "1"), None),
            (
                create_token("payments", Scope::Admin, "1"),
                Some(TokenError::AlreadyUsed),
            ),
            (
                create_token("config", Scope::Query, "2"),
                Some(TokenError::AlreadyUsed),
            ),
            (revoke_token("config"), Some(TokenError::LastAdmin)),
            (revoke_token("missing"), Some(TokenError::NotFound)),
            (revoke_token("payments"), None),
            (revoke_token("payments"), None),
            (
                create_token("payments", Scope::Query, "1"),
                Some(TokenError::AlreadyUsed),
            ),
            (
                create_token("renamed", Scope::Query, "1"),
                Some(TokenError::AlreadyUsed),
            ),
            (create_token("operator", Scope::Admin, "3"), None),
            (revoke_token("config"), None),
            (revoke_token("operator"), Some(TokenError::LastAdmin)),
        ] {
            assert_eq!(
                table.apply_change(change).err(),
                expected_error,
                "{change:?}"
            );
        }
        let mut merged = table.clone();
        merged.merge_table(&TokenTable::default());
        assert_eq!(merged.list_tokens(), table.list_tokens());
    }

    #[test]
    fn the_number_of_tokens_is_limited() {
        let mut table = TokenTable::default();
        for index in 1..=MAX_TOKENS {
            let name = index.to_string();
            let error = table
                .apply_change(create_token(&name, Scope::Query, &name))
                .err();
            assert_eq!(error, (index == MAX_TOKENS).then_some(TokenError::TooMany));
        }
    }
}
