//! Keeps clients away from a store whose disks are all empty or old.

use nilhaven_api::HistoryState;
use nilhaven_http::{ReportError, Unavailable};
use nilhaven_store::HistoryError;

use super::node::Node;

/// Where a write goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WritePath {
    /// It is acknowledged once it is published.
    Published,
    /// It refills a store that is behind, and counts once the loss is accepted.
    Restore,
}

impl Node {
    pub fn get_history_state(&self) -> HistoryState {
        match self.store.check_history() {
            Ok(()) => HistoryState::Current,
            Err(HistoryError::NoWitness | HistoryError::Unconfirmed) => HistoryState::Unverified,
            Err(_) => HistoryState::Behind,
        }
    }

    /// Returns the cause and the remedy if the history keeps this node from becoming ready.
    pub fn describe_history_fault(&self) -> Option<String> {
        let error = self.store.check_history().err()?;
        (error != HistoryError::Unconfirmed).then(|| error.to_string())
    }

    /// Refuses a write that would be lost when the real disks return. While the history is
    /// unverified, the store's write gate does that.
    pub fn select_write_path(&self, is_restore: bool) -> Result<WritePath, ReportError> {
        match self.store.check_history() {
            Ok(()) | Err(HistoryError::NoWitness | HistoryError::Unconfirmed) => {
                Ok(WritePath::Published)
            }
            Err(HistoryError::Behind) if is_restore => Ok(WritePath::Restore),
            Err(error) => Err(ReportError::NotSaved(error.to_string())),
        }
    }

    /// Refuses an export that may lack acknowledged reports, so that it replaces no complete backup.
    pub async fn check_history_for_export(&self) -> Result<(), Unavailable> {
        let result = self.store.check_history_for_export().await;
        result.map_err(|error| Unavailable(error.to_string()))
    }

    /// Refuses a read from a store that is behind, or empty and unverified.
    pub async fn check_history_for_read(&self) -> Result<(), Unavailable> {
        let result = self.store.check_history_for_read().await;
        result.map_err(|error| Unavailable(error.to_string()))
    }
}
