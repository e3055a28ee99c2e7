//! Changes of reports' own levels.

use nilhaven_api::LevelChange;

use crate::error::{StoreError, Unavailability};
use crate::raft_types::{Operation, Outcome};
use crate::report::SaveOutcome;
use crate::store::Store;

impl Store {
    /// Applies `changes` in order, with the durability of a save. Repeating the call is safe.
    pub async fn change_levels(
        &self,
        changes: Vec<LevelChange>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        for (position, change) in changes.iter().enumerate() {
            change
                .validate()
                .map_err(|error| StoreError::InvalidReport {
                    position,
                    cause: error.to_string(),
                })?;
        }
        let operations = changes.into_iter().map(Operation::ChangeLevel);
        let write = self
            .inner
            .live_writes
            .write(&self.inner.node, operations, true);
        let convert_outcome = |outcome| match outcome {
            Outcome::Save(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        write.await?.into_iter().map(convert_outcome).collect()
    }
}
