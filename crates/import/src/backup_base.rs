//! The full backup against which a differential one is written.

use std::{collections::HashSet, path::Path};

use nilhaven_client::Client;

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry, Line, create_damage_error},
};

/// The lines of a base's reports, or those of its retractions. Each kind is in ascending order of ID.
struct LineCursor {
    reader: BackupReader,
    lines: std::vec::IntoIter<Line>,
    is_retracted: bool,
    /// The next ID, and its line.
    next: Option<(String, Vec<u8>)>,
}

impl LineCursor {
    fn open(file: &BackupFile, is_retracted: bool) -> Result<Self, ImportError> {
        let mut cursor = Self {
            reader: BackupReader::open(file)?,
            lines: Default::default(),
            is_retracted,
            next: None,
        };
        cursor.next = cursor.read_entry()?;
        Ok(cursor)
    }

    /// Verifies the checksum at the end of the file.
    fn read_entry(&mut self) -> Result<Option<(String, Vec<u8>)>, ImportError> {
        loop {
            let Some((line, bytes)) = self.lines.next() else {
                match self.reader.read_batch()? {
                    Some(lines) => self.lines = lines.into_iter(),
                    None => return Ok(None),
                }
                continue;
            };
            if bytes.starts_with(br#"{"retracted""#) != self.is_retracted {
                continue;
            }
            return match serde_json::from_slice(&bytes) {
                Ok(Entry::Report(entry)) => Ok(Some((entry.report.report_id, bytes))),
                Ok(Entry::Retracted(report_id)) => Ok(Some((report_id, bytes))),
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
    cursors: [LineCursor; 2],
}

impl BaseBackup {
    pub async fn open(client: &Client, path: &Path) -> Result<Self, ImportError> {
        let file = BackupFile::open(client, path, None).await?;
        if file.base_id.is_some() {
            return Err(ImportError::BaseNotFull(path.to_owned()));
        }
        Ok(Self {
            cursors: [
                LineCursor::open(&file, false)?,
                LineCursor::open(&file, true)?,
            ],
            id: file.id,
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
