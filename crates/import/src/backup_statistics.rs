//! The verdict counts and outcomes in a backup.

use std::{collections::BTreeMap, io::Write, iter::Peekable};

use nilhaven_api::{StatisticsRestore, StatisticsRow, limits::MAX_BATCH_OUTCOMES};

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry, LineKind},
    backup_writer::BackupWriter,
};

/// Orders the rows as a member lists them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RowKey {
    Counts { unix_day: u32, process_id: u32 },
    Outcome { query_id: u128 },
}

impl RowKey {
    pub fn from_row(row: &StatisticsRow) -> Self {
        match *row {
            StatisticsRow::Counts {
                unix_day,
                process_id,
                ..
            } => Self::Counts {
                unix_day,
                process_id,
            },
            StatisticsRow::Outcome(ref record) | StatisticsRow::LaterOutcome { ref record, .. } => {
                Self::Outcome {
                    query_id: record.query_id.as_u128(),
                }
            }
        }
    }
}

pub(crate) fn write_statistics_lines(
    writer: &mut BackupWriter<impl Write>,
    rows: &[StatisticsRow],
) -> Result<(), ImportError> {
    rows.chunks(MAX_BATCH_OUTCOMES).try_for_each(|rows| {
        let rows = rows.to_vec();
        writer.write_entry(&Entry::Statistics(StatisticsRestore { rows }))
    })
}

/// The rows of a file, without those on damaged lines.
pub(crate) struct RowCursor {
    reader: BackupReader,
    rows: Peekable<std::vec::IntoIter<StatisticsRow>>,
}

impl RowCursor {
    pub fn open(file: &BackupFile) -> Result<Self, ImportError> {
        Ok(Self {
            reader: BackupReader::open(file)?,
            rows: Vec::new().into_iter().peekable(),
        })
    }

    /// Returns the next row, if its key is at most `last_key` or there is no such limit.
    pub fn take_row(
        &mut self,
        last_key: Option<RowKey>,
    ) -> Result<Option<StatisticsRow>, ImportError> {
        while self.rows.peek().is_none() {
            let Some(Entry::Statistics(restore)) =
                self.reader.read_unverified_entry(LineKind::Statistics)?
            else {
                return Ok(None);
            };
            self.rows = restore.rows.into_iter().peekable();
        }
        let is_in_range = |row: &_| last_key.is_none_or(|last| RowKey::from_row(row) <= last);
        Ok(self.rows.next_if(is_in_range))
    }

    /// Returns all rows that [`Self::take_row`] would.
    pub fn take_rows(
        &mut self,
        last_key: Option<RowKey>,
    ) -> Result<BTreeMap<RowKey, StatisticsRow>, ImportError> {
        let rows = std::iter::from_fn(|| self.take_row(last_key).transpose());
        rows.map(|row| row.map(|row| (RowKey::from_row(&row), row)))
            .collect()
    }
}
