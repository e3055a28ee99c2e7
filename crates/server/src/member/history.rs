//! Keeps clients away from a store whose disks are all empty or old.

use std::path::Path;

use nilhaven_api::HistoryState;
use nilhaven_config::{ManifestDirectory, read_manifest};
use nilhaven_http::{ReportError, Unavailable};
use nilhaven_manifest::MemberId;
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

/// Returns whether `member` founded its consortium with release 0.2.0, the last whose first manifest
/// has normalization version 1. A later version does not show which release published it.
pub fn has_run_release_0_2_0(manifest_dir: &Path, member: MemberId) -> anyhow::Result<bool> {
    let genesis = read_manifest(&ManifestDirectory::open(manifest_dir)?.get_file_path(1))?;
    let genesis = genesis.manifest();
    Ok(genesis.normalization_version == 1 && genesis.get_member(member).is_some())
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

    /// Refuses a write that the store would refuse, before it uses any quota.
    pub async fn select_write_path(&self, is_restore: bool) -> Result<WritePath, ReportError> {
        match self.store.wait_for_history_check().await {
            Ok(()) => Ok(WritePath::Published),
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
