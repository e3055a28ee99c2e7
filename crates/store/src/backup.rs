//! The store's operations on the parts of a backup that its reports and disputes do not cover.

use std::io;

use nilhaven_api::{AuditEntry, AuditPosition, NormalizedIdentifier, PurgedRevision};
use nilhaven_crypto::Token;

use crate::codec::decode;
use crate::error::{StoreError, Unavailability};
use crate::raft_types::{Operation, Outcome};
use crate::recovery::history::HistoryError;
use crate::report::validate_report_id;
use crate::storage::audit_restore::RestoredAuditEntry;
use crate::storage::dispute_backup::SavedDispute;
use crate::storage::state::State;
use crate::store::Store;

/// What a backup needs of a report, and an export lacks.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BackupDetails {
    /// The canonical form of each device that was reported in another one, and its token.
    pub canonical_forms: Vec<(NormalizedIdentifier, Token)>,
    /// The checksum of the first content, if an amendment has replaced that.
    pub original_checksum: Option<u32>,
}

impl State {
    fn read_backup_details(&self, report_id: String) -> io::Result<BackupDetails> {
        let original_checksum = self.read_original_checksum(&report_id)?;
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
        Ok(BackupDetails {
            canonical_forms,
            original_checksum,
        })
    }
}

impl Store {
    /// Returns the details of each of `report_ids`, which are empty for an unknown or retracted one.
    pub async fn read_backup_details(
        &self,
        report_ids: Vec<String>,
    ) -> Result<Vec<BackupDetails>, StoreError> {
        self.read_records(move |state| {
            let report_ids = report_ids.into_iter();
            report_ids.map(|id| state.read_backup_details(id)).collect()
        })
        .await
    }

    /// Gives restored reports their [`BackupDetails::original_checksum`], unless they have one.
    pub async fn restore_checksums(&self, checksums: Vec<(String, u32)>) -> Result<(), StoreError> {
        let operations =
            (checksums.into_iter()).map(|(report_id, checksum)| Operation::RestoreChecksum {
                report_id,
                checksum,
            });
        self.write_restored_rows(operations.collect())
            .await
            .map(drop)
    }

    /// Repeats the `purges` of a backup, and returns the number of newer reports that they have spared.
    pub async fn restore_purges(&self, purges: Vec<PurgedRevision>) -> Result<usize, StoreError> {
        (purges.iter().enumerate())
            .try_for_each(|(position, purge)| validate_report_id(&purge.report_id, position))?;
        let operations = purges.into_iter().map(Operation::RestorePurge).collect();
        let outcomes = self.write_restored_rows(operations).await?.into_iter();
        Ok((outcomes.filter(|outcome| *outcome == Outcome::Applied(false))).count())
    }

    /// Appends those of `entries` that the audit log lacks, in order. Repeating the call is safe.
    pub async fn restore_audit_entries(&self, entries: Vec<AuditEntry>) -> Result<(), StoreError> {
        let entries = entries.into_iter().map(RestoredAuditEntry::from_entry);
        let operations = entries.map(|entry| Some(Operation::RestoreAuditEntry(entry?.into())));
        let operations: Option<_> = operations.collect();
        (self.write_restored_rows(operations.ok_or(Unavailability::InvalidMessage)?))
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
    ) -> Result<Vec<Outcome>, StoreError> {
        let (node, queue) = (&self.inner.node, &self.inner.imports);
        Ok(match self.check_history() {
            _ if operations.is_empty() => Vec::new(),
            Err(HistoryError::Behind) => self.write_while_behind(operations.into_iter()).await?,
            _ => queue.write(node, operations.into_iter(), true).await?,
        })
    }
}
