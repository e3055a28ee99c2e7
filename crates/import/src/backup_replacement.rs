//! Keeps a backup from being replaced by one that lacks any of its contents.
//!
//! A store never forgets an ID, a retraction or a revision, so one that is missing shows a loss or another member.

use std::{collections::HashMap, path::Path};

use nilhaven_api::{
    BackupCheck, CONFIG_TOKEN_NAME, Provenance, PurgeOrder, PurgedRevision, ReportDifference,
    ReportPage, ReportRequest, ReportState, StatisticsRow,
};
use nilhaven_client::Client;

use crate::{
    ImportError,
    backup_encryption::try_each_node,
    backup_file::{BackupFile, BackupReader, Entry, LineKind},
    backup_statistics::{RowCursor, RowKey},
    backup_tokens::TokenLine,
};

/// An orphaned differential backup stays restorable for a year of daily full ones.
const MAX_REPLACED_IDS: usize = 366;

/// A backup's reports, or its retractions. Each kind is in ascending order of ID.
struct ReportCursor {
    reader: BackupReader,
    kind: LineKind,
    /// The next ID, with its report unless it is retracted.
    next: Option<(String, Option<ReportRequest>)>,
    /// What a purge has erased under that ID.
    purge: Option<PurgedRevision>,
    /// That of the report.
    provenance: Provenance,
}

impl ReportCursor {
    fn open(file: &BackupFile, kind: LineKind) -> Result<Self, ImportError> {
        let mut cursor = Self {
            reader: BackupReader::open(file)?,
            kind,
            next: None,
            purge: None,
            provenance: Provenance::default(),
        };
        cursor.read_next_entry()?;
        Ok(cursor)
    }

    fn read_next_entry(&mut self) -> Result<(), ImportError> {
        self.purge = None;
        self.next = match self.reader.read_unverified_entry(self.kind)? {
            Some(Entry::Report(entry)) => {
                self.provenance = entry.get_provenance();
                Some((entry.report.report_id.clone(), Some(entry.report)))
            }
            Some(Entry::Retracted(report_id)) => Some((report_id, None)),
            Some(Entry::Purged(purge)) => Some((self.purge.insert(purge).report_id.clone(), None)),
            _ => None,
        };
        Ok(())
    }
}

/// What the member must have of a previous backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    /// Each report ID and each retraction.
    ReportIds,
    Everything,
}

/// The backup that a new one is about to replace or extend.
pub(crate) struct PreviousBackup {
    file: BackupFile,
    comparison: Comparison,
    /// Whether the member is in the file's history, or `None` if that is unknown.
    is_same_history: Option<bool>,
    cursors: [ReportCursor; 2],
    statistics: RowCursor,
}

impl PreviousBackup {
    pub fn open(file: BackupFile, comparison: Comparison) -> Result<Self, ImportError> {
        Ok(Self {
            cursors: [
                ReportCursor::open(&file, LineKind::Report)?,
                ReportCursor::open(&file, LineKind::Retraction)?,
            ],
            statistics: RowCursor::open(&file)?,
            is_same_history: None,
            comparison,
            file,
        })
    }

    /// Returns `None` if `path` has nothing to lose. Fails if it is any other file than a backup of
    /// a known version, such as the source of an import.
    pub async fn open_destination(
        client: &Client,
        path: &Path,
    ) -> Result<Option<Self>, ImportError> {
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            return Ok(None);
        }
        let file = BackupFile::open(client, path, None).await;
        match file.and_then(|file| Self::open(file, Comparison::Everything)) {
            Err(ImportError::BackupKeyMissing(storage_key)) => {
                let path = path.to_owned();
                Err(ImportError::DestinationKeyMissing { path, storage_key })
            }
            Err(ImportError::NotBackup) => Err(ImportError::DestinationNotBackup(path.to_owned())),
            Err(ImportError::DamagedBackup { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn is_full(&self) -> bool {
        self.file.header.base_id.is_none()
    }

    /// Returns the IDs of the newest full backups whose contents this file has.
    pub fn list_full_ids(&self) -> Vec<String> {
        let ids = (self.is_full().then_some(&self.file.id)).into_iter();
        let ids = ids.chain(&self.file.header.replaced_ids);
        ids.take(MAX_REPLACED_IDS).cloned().collect()
    }

    pub fn set_member_history(&mut self, history_id: Option<&str>) {
        let ids = self.file.header.history_id.as_deref().zip(history_id);
        self.is_same_history = ids.map(|(own, member)| own == member);
    }

    fn create_loss_error(&self, description: String) -> ImportError {
        let path = self.file.path.clone();
        ImportError::BackupHasMissingData { path, description }
    }

    /// Fails if `page`, the next page of an export, lacks an ID in its range, or its retraction or revision.
    pub fn check_page(&mut self, page: &ReportPage) -> Result<(), ImportError> {
        let records = page.reports.iter().enumerate().map(|(index, record)| {
            let proof = page.token_proofs.get(index).map_or("", |proof| proof);
            let report = (&record.report, Provenance::split_token_proof(proof).1);
            let report = Some(report).filter(|_| record.state != ReportState::Retracted);
            (&record.report.report_id, report)
        });
        let purges: HashMap<_, _> =
            (page.purges.iter().map(|purge| (&purge.report_id, purge))).collect();
        let retractions = page.retracted_ids.iter().map(|report_id| (report_id, None));
        let reports: HashMap<_, _> = records.chain(retractions).collect();
        let is_in_range =
            |(id, _): &mut (String, _)| page.next_after.as_ref().is_none_or(|last| *id <= *last);
        for index in 0..self.cursors.len() {
            while let Some((report_id, saved)) = self.cursors[index].next.take_if(is_in_range) {
                match (reports.get(&report_id), saved) {
                    // A restore would undo the member's purge.
                    (Some(None), Some(saved))
                        if self.comparison == Comparison::Everything
                            && purges.get(&report_id).is_some_and(|purge| {
                                compare_purge(purge, (&saved, self.cursors[index].provenance))
                                    != PurgeOrder::Erased
                            }) =>
                    {
                        let description = format!("the renewal of the purged report {report_id:?}");
                        return Err(self.create_loss_error(description));
                    }
                    (Some(None), _) => {}
                    // No restore would repeat that purge.
                    (Some(Some(present)), None)
                        if (self.cursors[index].purge.as_ref()).is_some_and(|purge| {
                            compare_purge(purge, *present) == PurgeOrder::Renewed
                        }) => {}
                    (Some(Some(present)), Some(saved)) => {
                        self.check_revision(*present, (&saved, self.cursors[index].provenance))?
                    }
                    _ => {
                        let path = self.file.path.clone();
                        return Err(ImportError::BackupHasMissingReport { path, report_id });
                    }
                }
                self.cursors[index].read_next_entry()?;
            }
        }
        Ok(())
    }

    /// Fails if a restore of `saved` would change the report or be a conflict.
    fn check_revision(
        &self,
        (present, provenance): (&ReportRequest, Provenance),
        (saved, saved_provenance): (&ReportRequest, Provenance),
    ) -> Result<(), ImportError> {
        let writes = provenance.get_writes(present.revision);
        let saved_writes = saved_provenance.get_writes(saved.revision);
        // Within a history, only an upgrade changes the values of a write.
        let is_comparable =
            |write, saved_write| write != saved_write || self.is_same_history == Some(false);
        let difference = ReportDifference {
            has_other_content: is_comparable(writes.content, saved_writes.content)
                && !has_same_content(present, saved),
            has_other_level: is_comparable(writes.level, saved_writes.level)
                && present.level != saved.level,
        };
        let is_missing = !writes.includes_writes(saved_writes, difference);
        if is_missing && self.comparison == Comparison::Everything {
            let (revision, report_id) = (saved.revision, &saved.report_id);
            let description = format!("revision {revision} of the report {report_id:?}");
            return Err(self.create_loss_error(description));
        }
        Ok(())
    }

    /// Fails if `rows`, the next page of the statistics, lack an outcome up to `last_key`.
    pub fn check_statistics(
        &mut self,
        rows: &[StatisticsRow],
        last_key: Option<RowKey>,
    ) -> Result<(), ImportError> {
        while self.comparison == Comparison::Everything
            && let Some(row) = self.statistics.take_row(last_key)?
        {
            // Counts are estimates, which no client has had acknowledged.
            let Some((saved, _)) = row.get_outcome() else {
                continue;
            };
            let index = rows.binary_search_by_key(&RowKey::from_row(&row), RowKey::from_row);
            if !matches!(index.map(|index| rows[index].get_outcome()), Ok(Some((present, _)))
                if present.revision > saved.revision || present == saved)
            {
                let description = format!("the outcome of the query {}", saved.query_id);
                return Err(self.create_loss_error(description));
            }
        }
        Ok(())
    }

    /// Fails if the member, which has `tokens`, lacks a token, a dispute or an audit entry. It deletes
    /// some of those on purpose, so they are compared only if the history may have changed.
    pub async fn check_other_entries(
        &self,
        client: &Client,
        tokens: &TokenLine,
    ) -> Result<(), ImportError> {
        if self.comparison != Comparison::Everything || self.is_same_history == Some(true) {
            return Ok(());
        }
        let mut reader = BackupReader::open(&self.file)?;
        let saved_tokens = (reader.token_line.iter()).flat_map(|line| &line.api_tokens.tokens);
        // A restore leaves `config` valid if the member has no other admin token.
        for saved in saved_tokens.filter(|token| token.name != CONFIG_TOKEN_NAME) {
            let mut present = tokens.api_tokens.tokens.iter();
            let present = present.find(|token| token.name == saved.name);
            if present
                .is_none_or(|token| token.hash == saved.hash && saved.revoked && !token.revoked)
            {
                let description = format!("the API token {:?} or its revocation", saved.name);
                return Err(self.create_loss_error(description));
            }
        }
        while let Some(Entry::Disputes(page)) = reader.read_unverified_entry(LineKind::Disputes)? {
            let check = BackupCheck::Disputes(page);
            let ask_node = async |client: Client| {
                let receipt = client.check_backup(&check).await?;
                Ok(receipt.present.then_some(()))
            };
            if try_each_node(client, ask_node).await?.is_none() {
                return Err(self.create_loss_error("a dispute or its decision".to_owned()));
            }
        }
        if let Some(head) = self.file.header.audit_head
            && !client
                .check_backup(&BackupCheck::AuditEntry(head))
                .await?
                .present
        {
            let description = format!("entry {} of the audit log", head.sequence);
            return Err(self.create_loss_error(description));
        }
        Ok(())
    }
}

fn compare_purge(
    purge: &PurgedRevision,
    (report, provenance): (&ReportRequest, Provenance),
) -> PurgeOrder {
    let expires_at_ms = report.expires_at.map(|time| time.as_millisecond());
    purge.compare_content(
        provenance.get_writes(report.revision).content,
        expires_at_ms,
    )
}

/// Ignores the revisions and the levels. A restore gives each identifier its canonical form, so the spellings may differ.
fn has_same_content(present: &ReportRequest, saved: &ReportRequest) -> bool {
    let compute_checksum = |report: &ReportRequest| {
        let report = report.validate_under(nilhaven_api::Rules::Stored).ok();
        report.map(|report| report.compute_checksum(false))
    };
    present == saved
        || compute_checksum(present).is_some_and(|own| Some(own) == compute_checksum(saved))
}
