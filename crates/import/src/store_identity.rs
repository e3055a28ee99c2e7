//! Detects that a member's store was replaced during a transfer of many requests.

use std::time::Duration;

use nilhaven_api::HistoryState;
use nilhaven_client::Client;
use tokio::time::{Instant, sleep};

use crate::{ImportError, upload::BULK_POLICY};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a node may stay refused by its group. If it has the real disk, it replaces the others' sooner.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// While `id` is unchanged, the store has every upload that it has acknowledged.
#[derive(Clone, Debug)]
pub(crate) struct StoreIdentity {
    pub id: String,
    pub is_behind: bool,
}

impl StoreIdentity {
    /// Waits until a node has checked its history. With `is_restore`, the ID also covers uploads to
    /// a store that is behind; without it, such a store is an error.
    pub async fn fetch(client: &Client, is_restore: bool) -> Result<Self, ImportError> {
        let deadline = Instant::now() + BULK_POLICY.timeout;
        let mut refused_since = None;
        loop {
            let node = client.get_status().await?.node;
            let store = node.store.unwrap_or_default();
            let is_behind = store.history == Some(HistoryState::Behind);
            // A node has neither ID until its group has admitted it and it has checked its history.
            let is_refused = is_behind && store.generation_id.is_some();
            let id = match is_restore {
                true => store.generation_id,
                false => store.history_id,
            };
            if let Some(id) = id {
                return Ok(Self { id, is_behind });
            }
            refused_since = is_behind.then(|| refused_since.unwrap_or_else(Instant::now));
            let is_excluded = refused_since.is_some_and(|time| time.elapsed() >= ADMISSION_TIMEOUT);
            if is_refused || is_excluded || Instant::now() >= deadline {
                return Err(ImportError::StoreNotCurrent(
                    node.not_ready_reasons.join("; "),
                ));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `later` shows that the store was replaced.
    pub fn is_replaced_by(&self, later: &Self) -> bool {
        self.id != later.id
    }
}
