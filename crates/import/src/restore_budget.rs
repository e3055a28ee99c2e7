//! Refuses a restore that cannot fit in the member's import budget, before it spends any.

use std::collections::HashSet;
use std::hash::BuildHasher;

use crate::ImportError;
use crate::backup::parse_entries;
use crate::backup_file::{BackupFile, BackupReader};

/// An identifier takes over 30 bytes in a backup, and has at most three forms.
const MIN_BYTES_PER_EVALUATION: u64 = 8;
/// A node evaluates equal identifiers once only while both are in flight, and far fewer than this are.
const DEDUPLICATION_WINDOW: usize = 1 << 22;

/// Fails if `file` needs more than `remaining_count` evaluations. It blocks.
pub(crate) fn check_import_budget(
    file: &BackupFile,
    remaining_count: u64,
) -> Result<(), ImportError> {
    let metadata = (file.path.metadata()).map_err(ImportError::for_file(&file.path))?;
    if metadata.len() / MIN_BYTES_PER_EVALUATION <= remaining_count {
        return Ok(());
    }
    let mut reader = BackupReader::open(file)?;
    let (mut recent_hashes, mut required_count) = (HashSet::new(), 0);
    while let Some(lines) = reader.read_batch()? {
        for report in parse_entries(&lines)?.reports {
            for identifier in report.identifiers {
                let hash = recent_hashes.hasher().hash_one(identifier);
                required_count += u64::from(recent_hashes.insert(hash));
            }
        }
        if recent_hashes.len() > DEDUPLICATION_WINDOW {
            recent_hashes.clear();
        }
    }
    if required_count > remaining_count {
        return Err(ImportError::RestoreExceedsBudget {
            required_count,
            remaining_count,
        });
    }
    Ok(())
}
