//! Finds the reports whose rows are not adjacent, before any part of one is saved.

use std::{
    collections::HashSet,
    hash::{BuildHasher, Hash},
    io::{self, BufWriter, Read, Seek, Write},
};

use foldhash::quality::FixedState;
use tempfile::SpooledTempFile;

use super::{ReportReader, RowGroup};
use crate::ImportError;

/// Input bytes per partition. One partition's entries are in memory at a time.
const PARTITION_INPUT_BYTES: u64 = 256 << 20;
/// A larger partition moves to a temporary file. It holds only hashes.
const SPOOL_BYTES: usize = 256 << 10;

/// The hashes of the report IDs that several groups have, with different content.
#[derive(Default)]
pub(super) struct SplitReports(HashSet<[u8; 8]>);

impl SplitReports {
    /// Reads all of `id_reader`, which has the report IDs of a file of `input_bytes`. Reads the other
    /// fields from `open_reader` only if an ID recurs. `inspect_group` gets each group of `id_reader`.
    pub fn find(
        id_reader: ReportReader,
        open_reader: impl FnOnce() -> Result<ReportReader, ImportError>,
        input_bytes: u64,
        inspect_group: impl FnMut(&RowGroup),
    ) -> Result<Self, ImportError> {
        let get_line = |group: &RowGroup| group.rows[0].line;
        let recurring = Self::find_conflicts(id_reader, input_bytes, get_line, inspect_group)?;
        if recurring.0.is_empty() {
            return Ok(recurring);
        }
        Self::find_conflicts(open_reader()?, input_bytes, hash_content, |_| {})
    }

    /// Finds the report IDs whose groups differ in `get_key`.
    fn find_conflicts(
        mut reader: ReportReader,
        input_bytes: u64,
        get_key: fn(&RowGroup) -> u64,
        mut inspect_group: impl FnMut(&RowGroup),
    ) -> Result<Self, ImportError> {
        let mut partitions: Vec<_> = (0..=input_bytes / PARTITION_INPUT_BYTES)
            .map(|_| BufWriter::new(SpooledTempFile::new(SPOOL_BYTES)))
            .collect();
        while let Some(group) = reader.read_group()? {
            inspect_group(&group);
            let Some(id_hash) = hash_report_id(&group) else {
                continue;
            };
            let entry = [id_hash, get_key(&group)].map(u64::to_le_bytes);
            let index = (id_hash % partitions.len() as u64) as usize;
            (partitions[index].write_all(entry.as_flattened()))
                .map_err(ImportError::TemporaryFile)?;
        }
        let mut split_reports = Self::default();
        for partition in partitions {
            (split_reports.add_partition(partition)).map_err(ImportError::TemporaryFile)?;
        }
        Ok(split_reports)
    }

    fn add_partition(&mut self, mut partition: BufWriter<SpooledTempFile>) -> io::Result<()> {
        let mut bytes = Vec::new();
        partition.rewind()?;
        partition.get_mut().read_to_end(&mut bytes)?;
        let entries = bytes.as_chunks_mut::<8>().0.as_chunks_mut::<2>().0;
        entries.sort_unstable_by_key(|[id_hash, _]| u64::from_le_bytes(*id_hash));
        let conflicts =
            (entries.windows(2)).filter(|pair| pair[0][0] == pair[1][0] && pair[0] != pair[1]);
        self.0.extend(conflicts.map(|pair| pair[0][0]));
        Ok(())
    }

    pub fn contains(&self, group: &RowGroup) -> bool {
        hash_report_id(group).is_some_and(|hash| self.0.contains(&hash.to_le_bytes()))
    }
}

fn hash_content(group: &RowGroup) -> u64 {
    // A sum does not depend on the order of the rows.
    let row_hashes = group.rows.iter().map(|row| compute_hash(&row.values));
    row_hashes.fold(0, u64::wrapping_add)
}

fn hash_report_id(group: &RowGroup) -> Option<u64> {
    group.rows[0].get_report_id().map(compute_hash)
}

pub(super) fn compute_hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}
