//! Changes of reports' own levels, and the backup of a scoring service's levels.

use nilhaven_api::{LevelChange, NormalizedIdentifier};
use nilhaven_crypto::Token;
use nilhaven_scoring::ScorerSettings;

use crate::api::store::Store;
use crate::state::operations::{Operation, Outcome};
use crate::state::reports::search::hash_identifier;
use crate::types::error::{HistoryError, StoreError, Unavailability};
use crate::types::report::SaveOutcome;

impl Store {
    /// Returns the scoring service's last level for each of `tokens`, or 0. The result is empty if it has given none.
    pub fn get_service_levels(&self, tokens: &[Token]) -> Vec<u8> {
        let Ok(replica) = self.inner.node.get_replica() else {
            return Vec::new();
        };
        let machine = &replica.storage.machine;
        if !machine.inspect_progress(|progress| progress.uses_service()) {
            return Vec::new();
        }
        let state = machine.get_current().state;
        let get_level =
            |token| ScorerSettings::get_last_answer(state.index.get(token)?.service_level());
        let levels = Vec::from_iter(tokens.iter().map(|token| get_level(token).unwrap_or(0)));
        if levels.iter().any(|&level| level > 0) {
            levels
        } else {
            Vec::new()
        }
    }

    /// Gives identifiers of restored reports the service levels of a backup, until the service answers.
    /// Returns `false`, and changes nothing, unless the store is behind.
    pub async fn restore_service_levels(
        &self,
        levels: Vec<(String, NormalizedIdentifier, u8)>,
    ) -> Result<bool, StoreError> {
        match self.check_history() {
            Err(HistoryError::Behind) => {}
            result => return Ok(result.map(|()| false)?),
        }
        let search_key = self.inner.node.directory.keys.derive_search_key();
        let operations = levels.into_iter().map(|(report_id, identifier, level)| {
            Operation::RestoreServiceLevel {
                report_id,
                hash: hash_identifier(&search_key, &identifier),
                level,
            }
        });
        self.write_while_behind(operations).await?;
        Ok(true)
    }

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
