//! The store's operations on the parts of a backup other than its disputes and statistics.

use std::io;

use itertools::Itertools;
use nilhaven_api::{
    AuditEntry, AuditPosition, BackupVersion, NormalizedIdentifier, PurgedRevision,
    RetractionRestoreReceipt,
};
use nilhaven_crypto::Token;

use crate::api::store::Store;
use crate::state::applied::State;
use crate::state::audit::restore::RestoredAuditEntry;
use crate::state::disputes::backup::SavedDispute;
use crate::state::operations::{Operation, Outcome};
use crate::state::reports::restore::RestoredReport;
use crate::state::reports::unfinished_restores::{RestoreId, UnfinishedRestores};
use crate::types::codec::{decode, encode};
use crate::types::error::{HistoryError, StoreError, Unavailability};
use crate::types::report::{SaveOutcome, validate_report_id};

/// The canonical form of each device that a report has in another one, and its token.
pub type CanonicalForms = Vec<(NormalizedIdentifier, Token)>;

impl State {
    fn read_canonical_forms(&self, report_id: String) -> io::Result<CanonicalForms> {
        let mut canonical_forms = Vec::new();
        if let Some(report) = self
            .read_report(report_id)?
            .and_then(|record| record.report)
        {
            let forms = report.content.identifiers.iter().zip(&report.tokens);
            for (index, (identifier, token)) in forms.enumerate() {
                if identifier.resolve_device_form().is_none()
                    && report.find_reported_form(index).is_some()
                {
                    canonical_forms.push((identifier.clone(), *token));
                }
            }
        }
        Ok(canonical_forms)
    }
}

impl Store {
    /// Returns the canonical forms of each of `report_ids`, which are empty for an unknown or retracted one.
    pub async fn read_canonical_forms(
        &self,
        report_ids: Vec<String>,
    ) -> Result<Vec<CanonicalForms>, StoreError> {
        self.read_records(move |state| {
            let report_ids = report_ids.into_iter();
            report_ids
                .map(|id| state.read_canonical_forms(id))
                .collect()
        })
        .await
    }

    /// Returns, for each of `report_ids` that is suspended, a page with which [`Self::restore_disputes`] suspends it.
    pub async fn back_up_suspensions(
        &self,
        report_ids: Vec<String>,
    ) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        self.read_records(move |state| {
            let pages = report_ids.iter().map(|id| state.read_suspensions(id));
            (pages.map_ok(|page| (!page.is_empty()).then(|| encode(&page)))).collect()
        })
        .await
    }

    /// Merges reports from a backup or an export. In a store that is behind, they count after [`Self::accept_loss`].
    pub async fn restore_reports(
        &self,
        reports: Vec<impl Into<RestoredReport>>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        let reports = reports.into_iter().map(Into::into).collect();
        self.write_restored_reports(reports, Operation::Restore)
            .await
    }

    /// Like [`Self::restore_reports`]. Once it has changed a report, the store gives no levels until
    /// [`Self::finish_restore`] or [`Self::accept_loss`], so that no verdict counts a part of a backup as the whole.
    pub async fn restore_part(
        &self,
        mut reports: Vec<RestoredReport>,
        backup: &BackupVersion,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        if self.check_history().is_ok() {
            (reports.iter_mut()).for_each(RestoredReport::mark_for_current_store);
        }
        let id = RestoreId::from(backup);
        self.write_restored_reports(reports, |restored| Operation::RestorePart(restored, id))
            .await
    }

    /// Ends the effect of [`Self::restore_part`] for `backups`, and returns the number of other backups for which
    /// it lasts. Repeating the call is safe.
    pub async fn finish_restore(&self, backups: &[BackupVersion]) -> Result<u64, StoreError> {
        let completed_ids = backups.iter().map(RestoreId::from).collect();
        self.end_restores(Some(completed_ids)).await
    }

    /// Like [`Self::finish_restore`]. `None` stands for every backup.
    pub(crate) async fn end_restores(
        &self,
        completed_ids: Option<Vec<RestoreId>>,
    ) -> Result<u64, StoreError> {
        let restores = self.read_unfinished_restores().await?;
        let mut remaining = restores.clone();
        remaining.end_restores(completed_ids.as_deref());
        if remaining != restores {
            let operations = vec![Operation::FinishRestores(completed_ids)];
            self.write_restored_rows(operations, true).await?;
            remaining = self.read_unfinished_restores().await?;
        }
        Ok(remaining.count_restores() as u64)
    }

    /// The result reflects every write acknowledged before the call.
    async fn read_unfinished_restores(&self) -> Result<UnfinishedRestores, StoreError> {
        self.read_records(|_| Ok(())).await?;
        let machine = &self.inner.node.get_replica()?.storage.machine;
        Ok(machine.inspect_progress(|progress| progress.unfinished_restores.clone()))
    }

    /// Returns whether this node's state awaits [`Self::finish_restore`].
    pub fn is_restore_unfinished(&self) -> bool {
        (self.inner.node.get_replica()).is_ok_and(|replica| {
            (replica.storage.machine).inspect_progress(|progress| progress.is_restore_unfinished())
        })
    }

    async fn write_restored_reports(
        &self,
        reports: Vec<RestoredReport>,
        create_operation: impl Fn(RestoredReport) -> Operation,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        (reports.iter().enumerate())
            .try_for_each(|(position, restored)| restored.report.validate(position))?;
        let is_ordered = !(reports
            .iter()
            .map(|restored| &restored.report.content.report_id))
        .all_unique();
        let operations = reports.into_iter().map(create_operation).collect();
        let convert_outcome = |outcome| match outcome {
            Outcome::Save(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        let outcomes = self.write_restored_rows(operations, is_ordered).await?;
        outcomes.into_iter().map(convert_outcome).collect()
    }

    /// Repeats the `purges` of a backup. Repeating the call is safe.
    pub async fn restore_purges(
        &self,
        mut purges: Vec<PurgedRevision>,
    ) -> Result<RetractionRestoreReceipt, StoreError> {
        // The state does not count a loss until it is accepted.
        for purge in purges.iter_mut().filter(|purge| purge.is_unmarked()) {
            purge.history = u32::from(self.check_history().is_err());
        }
        (purges.iter().enumerate())
            .try_for_each(|(position, purge)| validate_report_id(&purge.report_id, position))?;
        let operations = (purges.iter().cloned().map(Operation::RestorePurge)).collect();
        let outcomes = self.write_restored_rows(operations, true).await?;
        let mut receipt = RetractionRestoreReceipt::default();
        for (purge, outcome) in purges.into_iter().zip(outcomes) {
            match outcome {
                Outcome::Retract(_) => receipt.retracted += 1,
                Outcome::Save(SaveOutcome::Conflict) => receipt.conflicts.push(purge.report_id),
                _ => {}
            }
        }
        Ok(receipt)
    }

    /// Appends those of `entries` that the audit log lacks, in order. Repeating the call is safe.
    pub async fn restore_audit_entries(&self, entries: Vec<AuditEntry>) -> Result<(), StoreError> {
        let entries = entries.into_iter().map(RestoredAuditEntry::from_entry);
        let operations = entries.map(|entry| Some(Operation::RestoreAuditEntry(entry?.into())));
        let operations: Option<_> = operations.collect();
        (self.write_restored_rows(operations.ok_or(Unavailability::InvalidMessage)?, true))
            .await
            .map(drop)
    }

    /// Returns whether the audit log has the entry at `position`, has restored it, or may have pruned it.
    pub async fn covers_audit_entry(&self, position: AuditPosition) -> Result<bool, StoreError> {
        self.read_records(move |state| state.covers_audit_entry(position))
            .await
    }

    /// Returns whether the store has each dispute of a `page` from [`Self::back_up_disputes`], with its
    /// decision or a later one.
    pub async fn has_disputes(&self, page: &[u8]) -> Result<bool, StoreError> {
        let disputes: Vec<SavedDispute> = decode(page).or(Err(Unavailability::InvalidMessage))?;
        self.read_records(move |state| {
            (disputes.iter()).try_fold(true, |has_all, dispute| {
                Ok(has_all && state.has_dispute(dispute)?)
            })
        })
        .await
    }

    async fn write_restored_rows(
        &self,
        operations: Vec<Operation>,
        is_ordered: bool,
    ) -> Result<Vec<Outcome>, StoreError> {
        let (node, queue) = (&self.inner.node, &self.inner.imports);
        Ok(match self.check_history() {
            _ if operations.is_empty() => Vec::new(),
            Err(HistoryError::Behind) => self.write_while_behind(operations.into_iter()).await?,
            _ => {
                queue
                    .write(node, operations.into_iter(), is_ordered)
                    .await?
            }
        })
    }
}
