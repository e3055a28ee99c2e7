//! Finds the purges that a loss has undone, and whose reports a later history has renewed.
//!
//! A member spares a renewed report by itself. On empty disks, the purge would precede that report.

use std::collections::{HashMap, HashSet};

use nilhaven_api::{PurgedRevision, ReportRequest};

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry, LineKind, parse_entry},
};

/// Returns whether `report`, which has the ID of `purge`, is a write that it has not seen.
pub(crate) fn is_purge_replaced(purge: &PurgedRevision, report: &ReportRequest) -> bool {
    let expires_at_ms = report.expires_at.map(|time| time.as_millisecond());
    purge.is_replaced_by(report.revision, expires_at_ms)
}

/// Reads `files`, which are ordered from the oldest, unless all are of one history. It blocks.
pub(crate) fn find_replaced_purges(
    files: &[&BackupFile],
) -> Result<HashSet<PurgedRevision>, ImportError> {
    let histories = Vec::from_iter(
        files.chunk_by(|left, right| left.header.history_id == right.header.history_id),
    );
    let mut purges: HashMap<String, Vec<PurgedRevision>> = HashMap::new();
    let mut replaced = HashSet::new();
    for (index, history) in histories.iter().enumerate() {
        let mut kinds = Vec::new();
        kinds.extend((!purges.is_empty()).then_some(LineKind::Report));
        kinds.extend((index + 1 < histories.len()).then_some(LineKind::Retraction));
        for file in history.iter().filter(|_| !kinds.is_empty()) {
            let mut reader = BackupReader::open(file)?;
            while let Some(lines) = reader.read_batch(&kinds)? {
                for line in &lines {
                    match parse_entry(line)? {
                        Entry::Purged(purge) => {
                            (purges.entry(purge.report_id.clone()).or_default()).push(purge);
                        }
                        Entry::Report(entry) => {
                            let report = &entry.report;
                            let is_replaced = |purge: &&_| is_purge_replaced(purge, report);
                            let earlier = purges.get(&report.report_id).into_iter().flatten();
                            replaced.extend(earlier.filter(is_replaced).cloned());
                        }
                        _ => {}
                    }
                }
            }
        }
    }
    Ok(replaced)
}
