//! The API tokens in a backup.

use std::collections::{HashMap, HashSet};

use nilhaven_api::{CONFIG_TOKEN_NAME, TokenBackup, TokenList, TokenRestoreReceipt};
use nilhaven_client::{Client, ClientError};
use serde::{Deserialize, Serialize};

/// Exceeds 4,096 tokens of at most 290 bytes each.
pub(crate) const MAX_TOKEN_LINE_BYTES: u64 = 2 << 20;

/// The second line of a backup with API tokens.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenLine {
    pub api_tokens: TokenBackup,
}

impl TokenLine {
    pub async fn fetch(client: &Client) -> Result<Self, ClientError> {
        let api_tokens = client.back_up_tokens().await?;
        Ok(Self { api_tokens })
    }

    /// Returns whether the member has created a token, and so may have revoked one.
    pub fn has_named_tokens(&self) -> bool {
        let tokens = &self.api_tokens.tokens;
        tokens.iter().any(|token| token.name != CONFIG_TOKEN_NAME)
    }

    /// Adds the tokens and revocations of an earlier file, which may be from before a loss.
    /// The member's fence keeps a revocation of `config`.
    pub fn add_older_tokens(&mut self, older: &Self) {
        let tokens = &mut self.api_tokens.tokens;
        let names: HashSet<_> = tokens.iter().map(|token| token.name.clone()).collect();
        let indexes: HashMap<_, usize> = (tokens.iter().map(|token| token.hash)).zip(0..).collect();
        for token in &older.api_tokens.tokens {
            match indexes.get(&token.hash) {
                _ if token.name == CONFIG_TOKEN_NAME => {}
                Some(&index) => tokens[index].revoked |= token.revoked,
                None if names.contains(&token.name) => {}
                None => tokens.push(token.clone()),
            }
        }
    }

    /// Restores all but a revocation of `config`, which the rest of the restore may need.
    pub async fn restore_named_tokens(&self, client: &Client) -> Result<(), ClientError> {
        let mut backup = self.api_tokens.clone();
        backup
            .tokens
            .retain(|token| token.name != CONFIG_TOKEN_NAME);
        client.restore_tokens(&backup).await.map(drop)
    }

    /// Returns whether only [`Self::restore_all_tokens`] may revoke `config`.
    pub async fn may_revoke_config(&self, client: &Client) -> bool {
        let has_revocation = |list: TokenList| {
            (list.tokens.iter()).any(|token| token.name == CONFIG_TOKEN_NAME && token.revoked)
        };
        (self.api_tokens.tokens.iter())
            .any(|token| token.name == CONFIG_TOKEN_NAME && token.revoked)
            && !client.list_tokens().await.is_ok_and(has_revocation)
    }

    pub async fn restore_all_tokens(
        &self,
        client: &Client,
    ) -> Result<TokenRestoreReceipt, ClientError> {
        client.restore_tokens(&self.api_tokens).await
    }
}
