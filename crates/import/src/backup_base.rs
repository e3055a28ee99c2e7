//! The full backup against which a differential one is written.

use std::collections::HashSet;

use nilhaven_api::AuditPosition;

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry, Line, LineKind, create_damage_error},
    backup_statistics::RowCursor,
};

/// The lines of a base's reports, or those of its retractions. Each kind is in ascending order of ID.
struct LineCursor {
    reader: BackupReader,
    lines: std::vec::IntoIter<Line>,
    kind: LineKind,
    /// The next ID, and its line.
    next: Option<(String, Vec<u8>)>,
}

impl LineCursor {
    fn open(file: &BackupFile, kind: LineKind) -> Result<Self, ImportError> {
        let mut cursor = Self {
            reader: BackupReader::open(file)?,
            lines: Default::default(),
            kind,
            next: None,
        };
        cursor.next = cursor.read_entry()?;
        Ok(cursor)
    }

    /// Verifies the checksum at the end of the file.
    fn read_entry(&mut self) -> Result<Option<(String, Vec<u8>)>, ImportError> {
        loop {
            let Some((line, bytes)) = self.lines.next() else {
                match self.reader.read_batch(&[self.kind])? {
                    Some(lines) => self.lines = lines.into_iter(),
                    None => return Ok(None),
                }
                continue;
            };
            return match serde_json::from_slice(&bytes) {
                Ok(Entry::Report(entry)) => Ok(Some((entry.report.report_id, bytes))),
                Ok(Entry::Retracted(report_id)) => Ok(Some((report_id, bytes))),
                Ok(Entry::Purged(purge)) => Ok(Some((purge.report_id, bytes))),
                _ => Err(create_damage_error(
                    line,
                    "expected a report or a retraction",
                )),
            };
        }
    }
}

pub(crate) struct BaseBackup {
    /// See [`BackupFile::id`].
    pub id: String,
    pub audit_head: Option<AuditPosition>,
    pub statistics: RowCursor,
    cursors: [LineCursor; 2],
}

impl BaseBackup {
    pub fn open(file: &BackupFile) -> Result<Self, ImportError> {
        if file.header.base_id.is_some() {
            return Err(ImportError::BaseNotFull(file.path.clone()));
        }
        Ok(Self {
            cursors: [
                LineCursor::open(file, LineKind::Report)?,
                LineCursor::open(file, LineKind::Retraction)?,
            ],
            statistics: RowCursor::open(file)?,
            audit_head: file.header.audit_head,
            id: file.id.clone(),
        })
    }

    /// Returns the further lines with IDs up to `last_id`, or all of them without one.
    pub fn take_lines(&mut self, last_id: Option<&str>) -> Result<HashSet<Vec<u8>>, ImportError> {
        let is_in_range = |(id, _): &mut (String, _)| last_id.is_none_or(|last| **id <= *last);
        let mut lines = HashSet::new();
        for cursor in &mut self.cursors {
            while let Some((_, line)) = cursor.next.take_if(is_in_range) {
                lines.insert(line);
                cursor.next = cursor.read_entry()?;
            }
        }
        Ok(lines)
    }
}
