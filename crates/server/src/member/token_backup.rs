//! Copies of the member's API tokens outside `data_dir`: this node's file, and backups.
//!
//! Without them, a group on old or empty data directories would accept revoked tokens again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use nilhaven_api::{CONFIG_TOKEN_NAME, FieldError, Scope, TokenBackup, TokenRestoreReceipt};
use nilhaven_config::files::{Access, Document};
use nilhaven_store::{HistoryError, Store, StoreError, TokenTable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "api-tokens.json";
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct TokenFile(TokenBackup);

impl Document for TokenFile {
    const KIND: &'static str = "api_token_hashes";
    const ACCESS: Access = Access::Private;
}

/// Saves and restores the tokens of one store.
pub struct TokenBackups {
    store: Store,
    /// Identifies the member and its consortium.
    pub owner: String,
    path: PathBuf,
    /// The contents of the file. It is locked during a write.
    written_table: Mutex<TokenTable>,
}

impl TokenBackups {
    /// Gives `store` the tokens of the file in `manifest_dir`, and keeps that file up to date.
    ///
    /// Fails if the file is unreadable, because it may be the only record of a revocation.
    pub fn start(store: Store, owner: String, manifest_dir: &Path) -> anyhow::Result<Arc<Self>> {
        let path = manifest_dir.join(FILE_NAME);
        let table = read_table(&path, &owner).with_context(|| {
            format!(
                "cannot load the API tokens and revocations in {}; repair the file, or replace it by that of another node of this member",
                path.display()
            )
        })?;
        store.add_known_api_tokens(&table);
        let backups = Arc::new(Self {
            store,
            owner,
            path,
            written_table: Mutex::new(table),
        });
        let writer = Arc::clone(&backups);
        tokio::spawn(async move {
            loop {
                writer.store.wait_for_api_token_change().await;
                while !writer.update_file().await {
                    tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
                }
            }
        });
        Ok(backups)
    }

    /// Writes the tokens that the node knows of. Returns whether the file has them, and logs a failure.
    pub async fn update_file(self: &Arc<Self>) -> bool {
        let backups = Arc::clone(self);
        let write = tokio::task::spawn_blocking(move || {
            let mut written_table = backups.written_table.lock();
            let table = backups.store.get_known_api_tokens();
            if table != *written_table {
                if let Err(error) = TokenFile(backups.convert_table(&table)).write_to(&backups.path)
                {
                    tracing::error!(?error, "cannot update the node's copy of the API tokens");
                    return false;
                }
                *written_table = table;
            }
            true
        });
        write.await.unwrap_or(false)
    }

    /// Returns the member's tokens, with every change acknowledged before the call.
    pub async fn create_backup(&self) -> Result<TokenBackup, StoreError> {
        match self.store.wait_for_history_check().await {
            // An unverified backup of the reports needs the tokens too.
            Ok(()) | Err(HistoryError::NoWitness) => {}
            Err(error) => return Err(error.into()),
        }
        let table = self.store.read_api_tokens().await?;
        Ok(TokenBackup {
            history: self.store.get_history_number()?,
            ..self.convert_table(&table)
        })
    }

    /// Adds the tokens and revocations of `backup`, unless it has another owner.
    pub async fn restore_backup(
        self: &Arc<Self>,
        backup: TokenBackup,
    ) -> Result<Result<TokenRestoreReceipt, FieldError>, StoreError> {
        let mut receipt = TokenRestoreReceipt {
            same_owner: backup.owner == self.owner,
            ..TokenRestoreReceipt::default()
        };
        let table = match TokenTable::from_hashed_tokens(&backup.tokens) {
            Ok(table) if receipt.same_owner => self.store.restore_api_tokens(table).await?,
            Ok(_) => return Ok(Ok(receipt)),
            Err(error) => return Ok(Err(error)),
        };
        self.update_file().await;
        let valid: BTreeMap<_, _> = table.list_valid(self.store.get_time_range()).collect();
        for token in backup.tokens {
            if !token.revoked && token.name != CONFIG_TOKEN_NAME {
                match valid.contains_key(&token.hash) {
                    true => receipt.active.push(token.name),
                    false => receipt.rejected.push(token.name),
                }
            }
        }
        let admins = valid
            .values()
            .filter(|holder| holder.scopes.permits(Scope::Admin));
        receipt.admin_tokens = admins.map(|holder| holder.name.to_string()).collect();
        receipt.admin_tokens.sort_unstable();
        receipt.active.sort_unstable();
        receipt.rejected.sort_unstable();
        Ok(Ok(receipt))
    }

    fn convert_table(&self, table: &TokenTable) -> TokenBackup {
        TokenBackup {
            owner: self.owner.clone(),
            tokens: table.to_hashed_tokens(),
            history: 0,
        }
    }
}

/// Returns the table in the file `path`, or the initial table if there is no such file.
fn read_table(path: &Path, expected_owner: &str) -> anyhow::Result<TokenTable> {
    if !path.try_exists()? {
        return Ok(TokenTable::default());
    }
    let TokenFile(TokenBackup { owner, tokens, .. }) = TokenFile::read_from(path)?;
    ensure!(
        owner == expected_owner,
        "its owner is {owner:?}; expected {expected_owner:?}"
    );
    Ok(TokenTable::from_hashed_tokens(&tokens)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_file_of_version_1_loads_only_for_its_owner() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/api-tokens-v1.json");
        let tokens = read_table(&path, "member-0-of-0123456789abcdef")
            .unwrap()
            .to_hashed_tokens();
        let states: Vec<_> = tokens
            .iter()
            .map(|token| (&*token.name, token.revoked))
            .collect();
        assert_eq!(states, [("config", true), ("operator", false)]);
        assert!(read_table(&path, "member-1-of-0123456789abcdef").is_err());
    }
}
