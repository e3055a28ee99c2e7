//! The store's operations on its scorer.

use nilhaven_scoring::ScorerSettings;

use crate::api::store::Store;
use crate::state::operations::{Operation, Outcome};
use crate::state::schema::{PROGRESS_KEY, Progress};
use crate::types::error::{StoreError, Unavailability};

impl Store {
    /// Returns the replicated scorer, once a leader has set it.
    pub fn get_scorer(&self) -> Option<ScorerSettings> {
        let replica = self.inner.node.get_replica().ok()?;
        (replica.storage.machine).inspect_progress(|progress| progress.scorer.clone())
    }
}

impl Store {
    /// Has the scoring service score every identifier again, with the durability of a save. That
    /// is complete once [`crate::StoreStatus::rescored_index`] reaches the result.
    pub async fn request_rescoring(&self) -> Result<u64, StoreError> {
        match self.write_operation(Operation::RequestSweep).await? {
            Outcome::RequestSweep { .. } if self.has_unused_service().await? => {
                Err(StoreError::UnusedService)
            }
            Outcome::RequestSweep { log_index } => Ok(log_index),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Returns [`crate::StoreStatus::awaits_first_sweep`], without computing the rest of the status.
    pub fn awaits_first_sweep(&self) -> bool {
        (self.inner.node.get_replica()).is_ok_and(|replica| {
            (replica.storage.machine).inspect_progress(Progress::awaits_first_sweep)
        })
    }

    /// Returns whether this node has a scoring service, and the member's scorer is a built-in one.
    async fn has_unused_service(&self) -> Result<bool, StoreError> {
        if self.inner.node.scoring_service.is_none() {
            return Ok(false);
        }
        let progress = self.read_records(|state| state.read_value::<Progress>(PROGRESS_KEY));
        Ok(!progress
            .await?
            .is_some_and(|progress| progress.uses_service()))
    }
}
