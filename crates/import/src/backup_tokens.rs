//! The API tokens in a backup.

use nilhaven_api::{CONFIG_TOKEN_NAME, ProblemCode, TokenBackup, TokenRestoreReceipt};
use nilhaven_client::{Client, ClientError};
use serde::{Deserialize, Serialize};

/// Exceeds 4,096 tokens of at most 240 bytes each.
pub(crate) const MAX_TOKEN_LINE_BYTES: u64 = 1 << 20;

/// The second line of a backup of version 2.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenLine {
    pub api_tokens: TokenBackup,
}

/// Converts the error of a node of release 0.3.0, which has no `/v1/token-backup`, to `None`.
fn allow_missing_route<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.get_problem_code() == Some(ProblemCode::NotFound) => Ok(None),
        result => result.map(Some),
    }
}

impl TokenLine {
    /// Returns the member's tokens, or `None` if the node cannot export them.
    pub async fn fetch(client: &Client) -> Result<Option<Self>, ClientError> {
        let tokens = allow_missing_route(client.back_up_tokens().await)?;
        Ok(tokens.map(|api_tokens| Self { api_tokens }))
    }

    /// Returns whether the member has created a token, and so may have revoked one.
    pub fn has_named_tokens(&self) -> bool {
        let tokens = &self.api_tokens.tokens;
        tokens.iter().any(|token| token.name != CONFIG_TOKEN_NAME)
    }

    /// Restores all but a revocation of `config`, which the rest of the restore may need.
    pub async fn restore_named_tokens(&self, client: &Client) -> Result<(), ClientError> {
        let mut backup = self.api_tokens.clone();
        backup
            .tokens
            .retain(|token| token.name != CONFIG_TOKEN_NAME);
        allow_missing_route(client.restore_tokens(&backup).await).map(drop)
    }

    /// Returns `None` if the node cannot restore tokens.
    pub async fn restore_all_tokens(
        &self,
        client: &Client,
    ) -> Result<Option<TokenRestoreReceipt>, ClientError> {
        allow_missing_route(client.restore_tokens(&self.api_tokens).await)
    }
}
