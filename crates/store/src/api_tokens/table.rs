//! A member's API tokens, by the hash of their secrets.
//!
//! No name or secret is used twice, and a revocation is permanent. A delayed retry therefore changes
//! nothing, and two copies of the table can be merged without knowing which is newer.

use std::collections::BTreeMap;

use nilhaven_api::limits::MAX_TOKENS;
use nilhaven_api::{
    CONFIG_TOKEN_NAME, Caller, Credential, FieldError, HashedToken, Scope, ScopeSet, TokenError,
    TokenInfo, TokenName,
};
use serde::{Deserialize, Serialize};

/// Secrets have 192 random bits, so a fast hash without a salt protects them.
pub(crate) type SecretHash = [u8; 32];

/// Stands for the `http.api_token` of every node, whatever its value.
pub(crate) const CONFIG_HASH: SecretHash = [0; 32];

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

/// A member's API tokens, revoked ones included.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTable(BTreeMap<SecretHash, TokenRecord>);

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
    /// Creates the table of `tokens`. Fails if one has an invalid name or no scope.
    pub fn from_hashed_tokens(tokens: &[HashedToken]) -> Result<Self, FieldError> {
        let mut table = Self::default();
        for token in tokens {
            let record = TokenRecord {
                holder: Caller::new(&token.name, &token.scopes)?,
                is_revoked: token.revoked,
            };
            table.merge_record(token.hash, record);
        }
        Ok(table)
    }

    /// Returns the tokens in the order of their hashes.
    pub fn to_hashed_tokens(&self) -> Vec<HashedToken> {
        let convert_record = |(&hash, &record)| {
            let TokenInfo {
                name,
                scopes,
                revoked,
            } = TokenInfo::from(record);
            HashedToken {
                name,
                scopes,
                revoked,
                hash,
            }
        };
        self.0.iter().map(convert_record).collect()
    }

    pub(super) fn is_revoked(&self, name: TokenName) -> bool {
        let has_name = |record: &&TokenRecord| record.holder.name == name;
        let mut records = self.0.values().filter(has_name).peekable();
        records.peek().is_some() && records.all(|record| record.is_revoked)
    }

    pub(crate) fn list_revoked(&self) -> impl Iterator<Item = (SecretHash, TokenName)> {
        let revoked = self.0.iter().filter(|(_, record)| record.is_revoked);
        revoked.map(|(&hash, record)| (hash, record.holder.name))
    }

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
        for (&hash, &record) in &other.0 {
            self.merge_record(hash, record);
        }
    }

    /// Revokes the tokens that `other` has revoked, even the last with the scope `admin`.
    pub(super) fn adopt_revocations(&mut self, other: &Self) {
        self.revoke_matching(|hash| {
            other
                .find_record(hash)
                .is_some_and(|other| other.is_revoked)
        });
    }

    /// Revokes the tokens whose hashes satisfy `is_revoked`, even the last with the scope `admin`.
    pub(super) fn revoke_matching(&mut self, is_revoked: impl Fn(&SecretHash) -> bool) {
        for (hash, record) in &mut self.0 {
            record.is_revoked = record.is_revoked || is_revoked(hash);
        }
    }

    fn merge_record(&mut self, hash: SecretHash, record: TokenRecord) {
        self.0.entry(hash).or_insert(record).is_revoked |= record.is_revoked;
    }

    /// Applies the tokens and revocations of `source` that this table lacks and accepts, and returns
    /// those changes. The changes of one inner vector must be committed together.
    ///
    /// Active tokens come first: they keep a name that a revoked token also has, and they let the
    /// previous last `admin` token be revoked.
    pub(super) fn apply_table(&mut self, source: &Self) -> Vec<Vec<TokenChange>> {
        let (revoked, active): (Vec<_>, Vec<_>) =
            source.0.iter().partition(|(_, record)| record.is_revoked);
        let mut groups = Vec::new();
        for (&hash, record) in active.into_iter().chain(revoked) {
            let stored = self.find_record(&hash);
            let name = stored.unwrap_or(*record).holder.name;
            let creation = stored
                .is_none()
                .then_some(TokenChange::Create(record.holder, hash));
            let revocation = (record.is_revoked && stored.is_none_or(|stored| !stored.is_revoked))
                .then_some(TokenChange::Revoke(name));
            let changes: Vec<_> = creation.into_iter().chain(revocation).collect();
            if !changes.is_empty()
                && changes
                    .iter()
                    .all(|&change| self.apply_change(change).is_ok())
            {
                groups.push(changes);
            }
        }
        groups
    }

    /// Removes the active tokens that `stored` lacks, and returns whether there were any.
    pub(super) fn remove_unstored_tokens(&mut self, stored: &Self) -> bool {
        let previous_count = self.0.len();
        self.0
            .retain(|hash, record| record.is_revoked || stored.0.contains_key(hash));
        self.0.len() < previous_count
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

    fn build_table(changes: &[TokenChange]) -> TokenTable {
        let mut table = TokenTable::default();
        for &change in changes {
            table.apply_change(change).unwrap();
        }
        table
    }

    #[test]
    fn applying_a_table_revives_no_token_and_revokes_no_namesake() {
        let source = build_table(&[
            create_token("operator", Scope::Admin, "1"),
            create_token("leaked", Scope::Admin, "2"),
            create_token("renewed", Scope::Query, "3"),
            create_token("revoked-later", Scope::Query, "4"),
            revoke_token("config"),
            revoke_token("leaked"),
            revoke_token("renewed"),
        ]);
        let initial = build_table(&[
            create_token("renewed", Scope::Query, "5"),
            create_token("revoked-later", Scope::Query, "4"),
            revoke_token("revoked-later"),
        ]);
        let (mut table, mut replica) = (initial.clone(), initial);
        for change in table.apply_table(&source).concat() {
            replica.apply_change(change).unwrap();
        }
        let tokens = replica.list_tokens();
        let states: Vec<_> = tokens
            .iter()
            .map(|token| (&*token.name, token.revoked))
            .collect();
        let expected = [
            ("config", true),
            ("leaked", true),
            ("operator", false),
            ("renewed", false),
            ("revoked-later", true),
        ];
        assert_eq!(states, expected);
        assert!(table == replica && table.apply_table(&source).is_empty());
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
