//! Commits the steps of a decision.

use nilhaven_api::Decision;
use nilhaven_disputes::{MAX_LIST_LENGTH, NoticeId};

use super::convert_outcome;
use crate::api::store::Store;
use crate::state::applied::State;
use crate::state::disputes::rows::{DisputeChange, DisputeOutcome, Table};
use crate::state::operations::Operation;
use crate::types::error::{StoreError, Unavailability};

impl Store {
    /// Records `decision`, and applies it to every report that names the dispute's token, with the
    /// visibility of a save. Up to [`nilhaven_api::limits::MAX_DISPUTED_REPORTS`] change in one step.
    pub async fn decide_dispute(
        &self,
        id: NoticeId,
        decision: Decision,
    ) -> Result<DisputeOutcome, StoreError> {
        let Some(dispute) = self.get_matched_dispute(id).await? else {
            return Ok(DisputeOutcome::NotFound);
        };
        if decision != Decision::Uphold
            && dispute.decision < Some(decision)
            && (self.search_linked_identifier(dispute.token).await?).is_some()
        {
            return Err(StoreError::UnfinishedDisputeSearch);
        }
        let decided = (decision, self.get_unix_ms()?);
        let read = move |state: &State| state.read_decision_step(dispute, decided, String::new());
        let step = DisputeChange::Decide(self.read_records(read).await?);
        let outcome = self.write_dispute_change(step).await?;
        if outcome != DisputeOutcome::Conflict {
            self.finish_decision(id).await?;
            // Another task may have committed the last step, and still wait for its publication.
            self.write_operation(Operation::Barrier).await?;
        }
        Ok(outcome)
    }

    async fn write_dispute_change(
        &self,
        change: DisputeChange,
    ) -> Result<DisputeOutcome, StoreError> {
        convert_outcome((self.write_operation(Operation::Dispute(Box::new(change)))).await?)
    }

    /// Commits the remaining steps of the decision on `id`.
    async fn finish_decision(&self, id: NoticeId) -> Result<(), StoreError> {
        let mut lifted_through = String::new();
        loop {
            let after = std::mem::take(&mut lifted_through);
            let read = move |state: &State| state.read_next_step(id, &after);
            let Some(change) = self.read_records(read).await? else {
                return Ok(());
            };
            if let DisputeChange::Lift(_, report_ids) = &change {
                lifted_through = report_ids.last().cloned().unwrap_or_default();
            }
            self.write_dispute_change(change).await?;
        }
    }

    /// Finishes the decisions that their requests have not.
    pub(super) async fn finish_decisions(&self) -> Result<(), StoreError> {
        let read = |state: &State| {
            state.list_dispute_rows(Table::Unfinished, &[], MAX_LIST_LENGTH, |(): &()| true)
        };
        for (id, ()) in self.read_records(read).await? {
            let id = NoticeId(id.try_into().or(Err(Unavailability::InvalidMessage))?);
            self.finish_decision(id).await?;
        }
        Ok(())
    }
}
