//! A member's API tokens, by the hash of their secrets.
//!
//! No name or secret is used twice, and a revocation is permanent. A delayed retry therefore changes
//! nothing, and two copies of the table can be merged without knowing which is newer.

use std::collections::BTreeMap;

use jiff::Timestamp;
use nilhaven_api::limits::MAX_TOKENS;
use nilhaven_api::{
    CONFIG_TOKEN_NAME, Caller, Credential, FieldError, HashedToken, Scope, ScopeSet, TimeRange,
    TokenError, TokenInfo, TokenName,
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
    /// [`EncodedTable`] holds it, because a record of store format 3 ends before it.
    #[serde(skip)]
    pub expires_at_ms: Option<i64>,
}

impl TokenRecord {
    pub(crate) fn new(holder: Caller, expires_at_ms: Option<i64>) -> Self {
        Self {
            holder,
            is_revoked: false,
            expires_at_ms,
        }
    }

    /// Returns whether the token is neither revoked nor expired, or `None` if that differs within
    /// the result of `read_time`, which is called only for a token that expires.
    pub(crate) fn is_valid(self, read_time: impl FnOnce() -> TimeRange) -> Option<bool> {
        match self.expires_at_ms.filter(|_| !self.is_revoked) {
            Some(expires_at_ms) => Some(!read_time().has_reached(expires_at_ms)?),
            None => Some(!self.is_revoked),
        }
    }

    pub(crate) fn to_creation(self, hash: SecretHash) -> TokenChange {
        match self.expires_at_ms {
            Some(expires_at_ms) => TokenChange::CreateExpiring(self.holder, hash, expires_at_ms),
            None => TokenChange::Create(self.holder, hash),
        }
    }
}

impl From<TokenRecord> for TokenInfo {
    fn from(record: TokenRecord) -> Self {
        Self {
            name: record.holder.name.to_string(),
            scopes: record.holder.scopes.to_vec(),
            revoked: record.is_revoked,
            expires_at: (record.expires_at_ms)
                .and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok()),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum TokenChange {
    Create(Caller, SecretHash),
    /// Only in the logs of releases up to 0.6.0. It counts expired `admin` tokens as valid.
    Revoke(TokenName),
    /// The last field is the Unix time of the expiry, in milliseconds.
    CreateExpiring(Caller, SecretHash, i64),
    /// Repeats a revocation that another copy of the table has, even of the last `admin` token.
    InheritRevocation(TokenName),
    /// Fails for the only `admin` token that has not expired by this Unix time in milliseconds.
    RevokeAfter(TokenName, i64),
}

/// A member's API tokens, revoked ones included.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTable", into = "EncodedTable")]
pub struct TokenTable(BTreeMap<SecretHash, TokenRecord>);

/// The disk and wire format of a [`TokenTable`].
#[derive(Serialize, Deserialize)]
struct EncodedTable {
    records: BTreeMap<SecretHash, TokenRecord>,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    expiry_times_ms: BTreeMap<SecretHash, i64>,
}

impl From<TokenTable> for EncodedTable {
    fn from(TokenTable(records): TokenTable) -> Self {
        let expiry_times_ms = (records.iter())
            .filter_map(|(&hash, record)| Some((hash, record.expires_at_ms?)))
            .collect();
        Self {
            records,
            expiry_times_ms,
        }
    }
}

impl From<EncodedTable> for TokenTable {
    fn from(mut encoded: EncodedTable) -> Self {
        for (hash, record) in &mut encoded.records {
            record.expires_at_ms = encoded.expiry_times_ms.get(hash).copied();
        }
        Self(encoded.records)
    }
}

impl Default for TokenTable {
    fn default() -> Self {
        let holder = Caller::from_reserved_name(CONFIG_TOKEN_NAME);
        Self([(CONFIG_HASH, TokenRecord::new(holder, None))].into())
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
                expires_at_ms: token.expires_at.map(Timestamp::as_millisecond),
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
                expires_at,
            } = TokenInfo::from(record);
            HashedToken {
                name,
                scopes,
                revoked,
                hash,
                expires_at,
            }
        };
        self.0.iter().map(convert_record).collect()
    }

    /// Returns the hash and the holder of each token that is not known to be invalid at `now`.
    pub fn list_valid(&self, now: TimeRange) -> impl Iterator<Item = (SecretHash, Caller)> {
        (self.0.iter())
            .filter(move |(_, record)| record.is_valid(|| now) != Some(false))
            .map(|(&hash, record)| (hash, record.holder))
    }

    /// Returns whether `name` is the only `admin` token that is valid at `now`.
    fn is_last_admin(&self, name: TokenName, now: TimeRange) -> bool {
        let admins =
            (self.list_valid(now)).filter(|(_, holder)| holder.scopes.permits(Scope::Admin));
        admins.map(|(_, holder)| holder.name).eq([name])
    }

    pub(crate) fn is_revoked(&self, name: TokenName) -> bool {
        let has_name = |record: &&TokenRecord| record.holder.name == name;
        let mut records = self.0.values().filter(has_name).peekable();
        records.peek().is_some() && records.all(|record| record.is_revoked)
    }

    pub(crate) fn list_revoked(&self) -> impl Iterator<Item = (SecretHash, TokenName)> {
        let revoked = self.0.iter().filter(|(_, record)| record.is_revoked);
        revoked.map(|(&hash, record)| (hash, record.holder.name))
    }

    pub(crate) fn find_record(&self, hash: &SecretHash) -> Option<TokenRecord> {
        self.0.get(hash).copied()
    }

    pub(crate) fn find_by_name(&self, name: TokenName) -> Option<TokenRecord> {
        (self.0.values().copied()).find(|record| record.holder.name == name)
    }

    pub(crate) fn list_tokens(&self) -> Vec<TokenInfo> {
        let mut tokens: Vec<TokenInfo> = self.0.values().map(|&record| record.into()).collect();
        tokens.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        tokens
    }

    /// Returns the scopes of the changed token. Repeating a change succeeds.
    pub(crate) fn apply_change(&mut self, change: TokenChange) -> Result<ScopeSet, TokenError> {
        match change {
            TokenChange::Create(holder, hash) => {
                self.create_token(TokenRecord::new(holder, None), hash)
            }
            TokenChange::CreateExpiring(holder, hash, expires_at_ms) => {
                self.create_token(TokenRecord::new(holder, Some(expires_at_ms)), hash)
            }
            TokenChange::Revoke(name) => {
                self.apply_change(TokenChange::RevokeAfter(name, i64::MIN))
            }
            TokenChange::RevokeAfter(name, time_ms)
                if self.is_last_admin(name, TimeRange::between(time_ms, i64::MAX)) =>
            {
                Err(TokenError::LastAdmin)
            }
            TokenChange::RevokeAfter(name, _) | TokenChange::InheritRevocation(name) => {
                self.revoke_token(name)
            }
        }
    }

    fn create_token(
        &mut self,
        record: TokenRecord,
        hash: SecretHash,
    ) -> Result<ScopeSet, TokenError> {
        let holder = record.holder;
        if self.0.get(&hash) == Some(&record) {
            return Ok(holder.scopes);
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
        Ok(holder.scopes)
    }

    fn revoke_token(&mut self, name: TokenName) -> Result<ScopeSet, TokenError> {
        let record = self
            .0
            .values_mut()
            .find(|record| record.holder.name == name);
        let record = record.ok_or(TokenError::NotFound)?;
        record.is_revoked = true;
        Ok(record.holder.scopes)
    }

    /// Adds the tokens and the revocations of `other`.
    pub(crate) fn merge_table(&mut self, other: &Self) {
        for (&hash, &record) in &other.0 {
            self.merge_record(hash, record);
        }
    }

    /// Revokes the tokens whose hashes satisfy `is_revoked`, even the last with the scope `admin`.
    pub(crate) fn revoke_matching(&mut self, is_revoked: impl Fn(&SecretHash) -> bool) {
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
    /// Active tokens come first: they keep a name that a revoked token also has.
    pub(crate) fn apply_table(&mut self, source: &Self) -> Vec<Vec<TokenChange>> {
        let (revoked, active): (Vec<_>, Vec<_>) =
            source.0.iter().partition(|(_, record)| record.is_revoked);
        let mut groups = Vec::new();
        for (&hash, record) in active.into_iter().chain(revoked) {
            let stored = self.find_record(&hash);
            let name = stored.unwrap_or(*record).holder.name;
            let creation = stored.is_none().then_some(record.to_creation(hash));
            let revocation = (record.is_revoked && stored.is_none_or(|stored| !stored.is_revoked))
                .then_some(TokenChange::InheritRevocation(name));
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
    pub(crate) fn remove_unstored_tokens(&mut self, stored: &Self) -> bool {
        let previous_count = self.0.len();
        self.0
            .retain(|hash, record| record.is_revoked || stored.0.contains_key(hash));
        self.0.len() < previous_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::{decode, encode};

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
    fn expired_admin_token_does_not_permit_the_revocation_of_the_last_valid_one() {
        let mut table = TokenTable::default();
        let holder = Caller::new("expired", &[Scope::Admin]).unwrap();
        (table.apply_change(TokenChange::CreateExpiring(holder, [1; 32], 10))).unwrap();
        (table.apply_change(create_token("operator", Scope::Admin, "1"))).unwrap();
        let errors = ["config", "operator"].map(|name| {
            (table.apply_change(TokenChange::RevokeAfter(name.parse().unwrap(), 10))).err()
        });
        assert_eq!(errors, [None, Some(TokenError::LastAdmin)]);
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

    fn create_expiring_admin(name: &str, expires_at_ms: i64) -> TokenChange {
        let holder = Caller::new(name, &[Scope::Admin]).unwrap();
        let hash = hash_credential(Credential::Secret(name.as_bytes()));
        TokenRecord::new(holder, Some(expires_at_ms)).to_creation(hash)
    }

    #[test]
    fn expiry_time_survives_every_copy_and_cannot_be_changed() {
        let mut table = build_table(&[create_expiring_admin("operator", 1_000)]);
        let mut inherited = TokenTable::default();
        inherited.apply_table(&table);
        let restored = TokenTable::from_hashed_tokens(&table.to_hashed_tokens()).unwrap();
        for copy in [inherited, restored, decode(&encode(&table)).unwrap()] {
            assert!(copy == table);
        }
        for change in [
            create_expiring_admin("operator", 2_000),
            create_token("operator", Scope::Admin, "operator"),
        ] {
            assert_eq!(table.apply_change(change), Err(TokenError::AlreadyUsed));
        }
    }

    #[test]
    fn row_of_store_format_3_has_no_expiry_times() {
        let holder = Caller::from_reserved_name(CONFIG_TOKEN_NAME);
        let row = encode(&BTreeMap::from([(CONFIG_HASH, (holder, false))]));
        assert!(decode::<TokenTable>(&row).unwrap() == TokenTable::default());
    }

    #[test]
    fn expired_token_does_not_count_as_another_admin() {
        let table = build_table(&[create_expiring_admin("operator", 1_000)]);
        let name = CONFIG_TOKEN_NAME.parse().unwrap();
        assert!(!table.is_last_admin(name, TimeRange::between(999, 999)));
        assert!(table.is_last_admin(name, TimeRange::between(1_000, 1_000)));
    }

    #[test]
    fn revocation_of_the_last_admin_is_inherited() {
        let operator = create_token("operator", Scope::Admin, "1");
        let backup = build_table(&[operator, revoke_token("config")]);
        let mut table = build_table(&[operator, revoke_token("operator")]);
        table.apply_table(&backup);
        assert_eq!(table.list_valid(TimeRange::UNKNOWN).count(), 0);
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
