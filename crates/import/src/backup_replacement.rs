//! Keeps a backup from being replaced by one that lacks any of its report IDs.
//!
//! A store never forgets an ID or a retraction, so one that is missing shows a loss or another member.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use nilhaven_api::{ReportPage, ReportState};
use nilhaven_client::Client;

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry},
};

/// The IDs of a backup's reports, or those of its retractions. Each kind is in ascending order.
struct IdCursor {
    reader: BackupReader,
    is_retracted: bool,
    next_id: Option<String>,
}

impl IdCursor {
    fn open(file: &BackupFile, is_retracted: bool) -> Result<Self, ImportError> {
        let mut cursor = Self {
            reader: BackupReader::open(file)?,
            is_retracted,
            next_id: None,
        };
        cursor.read_next_id()?;
        Ok(cursor)
    }

    fn read_next_id(&mut self) -> Result<(), ImportError> {
        self.next_id = loop {
            match self.reader.read_unverified_entry()? {
                Some(Entry::Report(entry)) if !self.is_retracted => {
                    break Some(entry.report.report_id);
                }
                Some(Entry::Retracted(report_id)) if self.is_retracted => break Some(report_id),
                Some(_) => {}
                None => break None,
            }
        };
        Ok(())
    }
}

/// The backup that a new one is about to replace.
pub(crate) struct PreviousBackup {
    path: PathBuf,
    pub is_full: bool,
    cursors: [IdCursor; 2],
}

impl PreviousBackup {
    /// Returns `None` if `path` has nothing to lose. Fails if it is any other file than a backup of
    /// a known version, such as the source of an import.
    pub async fn open(client: &Client, path: &Path) -> Result<Option<Self>, ImportError> {
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            return Ok(None);
        }
        let open_cursors = |file: BackupFile| {
            Ok(Self {
                cursors: [IdCursor::open(&file, false)?, IdCursor::open(&file, true)?],
                is_full: file.base_id.is_none(),
                path: file.path,
            })
        };
        match BackupFile::open(client, path, None)
            .await
            .and_then(open_cursors)
        {
            Err(ImportError::BackupKeyMissing(storage_key)) => {
                let path = path.to_owned();
                Err(ImportError::DestinationKeyMissing { path, storage_key })
            }
            Err(ImportError::NotBackup) => Err(ImportError::DestinationNotBackup(path.to_owned())),
            Err(ImportError::DamagedBackup { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Fails if `page`, the next page of an export, lacks an ID in its range or a retraction of one.
    pub fn check_page(&mut self, page: &ReportPage) -> Result<(), ImportError> {
        let records = (page.reports.iter()).map(|record| {
            (
                &record.report.report_id,
                record.state == ReportState::Retracted,
            )
        });
        let retractions = page.retracted_ids.iter().map(|report_id| (report_id, true));
        let retraction_states: HashMap<_, _> = records.chain(retractions).collect();
        let is_in_range =
            |id: &mut String| page.next_after.as_ref().is_none_or(|last| *id <= *last);
        for cursor in &mut self.cursors {
            while let Some(report_id) = cursor.next_id.take_if(is_in_range) {
                let state = retraction_states.get(&report_id);
                if !state.is_some_and(|&is_retracted| is_retracted || !cursor.is_retracted) {
                    let path = self.path.clone();
                    return Err(ImportError::BackupHasMissingReport { path, report_id });
                }
                cursor.read_next_id()?;
            }
        }
        Ok(())
    }
}
