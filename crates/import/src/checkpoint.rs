//! The position of an unfinished import.
//!
//! A checkpoint only saves time. Without one, the import sends every report again, and report IDs
//! make each count once.

use std::{fs, path::Path};

use nilhaven_api::StagedPosition;
use serde::{Deserialize, Serialize};

use crate::{
    AtomicFile, ImportError, ImportJob, ImportSummary, ReportReader, output::write_json_line,
};

const CHECKPOINT_VERSION: u32 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    version: u32,
    /// Hash of the input, the options, the destination and the ID of its store.
    fingerprint: String,
    /// Every row up to this line is sent, or is in the file of rejected rows.
    pub last_line: u64,
    /// Length of the file of rejected rows at that point.
    pub rejected_file_bytes: u64,
    /// Length of the file of dropped cells at that point.
    pub dropped_file_bytes: u64,
    pub summary: ImportSummary,
    /// What the commit must name for those rows.
    pub staged_positions: Vec<StagedPosition>,
}

impl Checkpoint {
    /// Returns the saved checkpoint if it belongs to this job and to the store with `store_id`, or
    /// else one at the start.
    pub fn load(
        job: &ImportJob,
        reader: &ReportReader,
        store_id: Option<&str>,
    ) -> Result<Self, ImportError> {
        let fingerprint = compute_fingerprint(job, reader, store_id)?;
        let get_length = |path| fs::metadata(path).map_or(0, |metadata| metadata.len());
        let saved = (fs::read(&job.checkpoint_path).ok())
            .and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok())
            .filter(|saved| {
                saved.version == CHECKPOINT_VERSION
                    && saved.fingerprint == fingerprint
                    && saved.rejected_file_bytes <= get_length(&job.rejected_path)
                    && saved.dropped_file_bytes <= get_length(&job.dropped_path)
            });
        Ok(saved.unwrap_or_else(|| Self {
            version: CHECKPOINT_VERSION,
            fingerprint,
            last_line: 0,
            rejected_file_bytes: 0,
            dropped_file_bytes: 0,
            summary: ImportSummary::default(),
            staged_positions: Vec::new(),
        }))
    }

    pub fn save(&self, path: &Path) -> Result<(), ImportError> {
        let mut file = AtomicFile::create(path)?;
        write_json_line(&mut file, self)?;
        file.commit()
    }
}

fn compute_fingerprint(
    job: &ImportJob,
    reader: &ReportReader,
    store_id: Option<&str>,
) -> Result<String, ImportError> {
    let mut hasher = blake3::Hasher::new_derive_key("nilhaven import checkpoint v1");
    // If a release changes the Debug output, the import starts over, which is safe.
    hasher.update(
        format!(
            "{:?}",
            (
                &job.destination,
                &job.rejected_path,
                &reader.options,
                store_id
            )
        )
        .as_bytes(),
    );
    if job.is_rebuild {
        // The rows before an ordinary import's checkpoint were in the lost store.
        hasher.update(b"rebuild");
    }
    reader.input.hash_content(&mut hasher)?;
    Ok(hasher.finalize().to_hex().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_3_fixture_opens() {
        let fixture = include_str!("../tests/data/checkpoint-v3.json");
        let checkpoint: Checkpoint = serde_json::from_str(fixture).unwrap();
        assert_eq!(checkpoint.version, CHECKPOINT_VERSION);
        assert_eq!(
            (checkpoint.last_line, checkpoint.summary.reports.created),
            (2001, 1999)
        );
        assert_eq!(
            serde_json::to_string(&checkpoint).unwrap(),
            fixture.trim_end()
        );
    }
}
