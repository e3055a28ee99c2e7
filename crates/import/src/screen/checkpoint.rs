//! The position of an unfinished screening. Without one, the screening starts over.

use std::{fs, path::Path};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ScreenJob, ScreenSummary};
use crate::{AtomicFile, ImportError, ReportReader, output::write_json_line};

/// An older screening starts over, since its verdicts would pass for current ones.
const MAX_AGE: SignedDuration = SignedDuration::from_hours(24);

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// Hash of the input, the options, the destination and the release.
    fingerprint: String,
    started_at: Timestamp,
    /// Every row up to this line is in the unfinished result.
    pub last_line: u64,
    /// Length of that file at that point.
    pub partial_file_bytes: u64,
    pub summary: ScreenSummary,
}

impl Checkpoint {
    /// Returns the saved checkpoint if it belongs to `job`, or else deletes it and returns one at the start.
    pub fn load(job: &ScreenJob, reader: &ReportReader) -> Result<Self, ImportError> {
        let mut hasher = blake3::Hasher::new_derive_key("nilhaven screening checkpoint v1");
        let settings = (
            env!("CARGO_PKG_VERSION"),
            &job.destination,
            job.skip_invalid,
            &reader.options,
        );
        hasher.update(format!("{settings:?}").as_bytes());
        reader.input.hash_content(&mut hasher)?;
        let (fingerprint, now) = (hasher.finalize().to_hex().to_string(), Timestamp::now());
        let partial_file_bytes =
            fs::metadata(job.get_partial_path()).map_or(0, |metadata| metadata.len());
        let path = job.get_checkpoint_path();
        let saved = (fs::read(&path).ok())
            .and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok())
            .filter(|saved| {
                saved.fingerprint == fingerprint
                    && saved.partial_file_bytes <= partial_file_bytes
                    && now.duration_since(saved.started_at).abs() < MAX_AGE
            });
        // It must not describe the rows that this run writes over its own.
        if saved.is_none() && path.exists() {
            fs::remove_file(&path).map_err(ImportError::for_file(&path))?;
        }
        Ok(saved.unwrap_or_else(|| Self {
            fingerprint,
            started_at: now,
            last_line: 0,
            partial_file_bytes: 0,
            summary: ScreenSummary::default(),
        }))
    }

    pub fn save(&self, path: &Path) -> Result<(), ImportError> {
        let mut file = AtomicFile::create(path)?;
        write_json_line(&mut file, self)?;
        file.commit()
    }
}
