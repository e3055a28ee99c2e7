//! The log's metadata, in two files that are overwritten in turn. Integers are little-endian.
//!
//! ```text
//! file = "NHDECMD\0" version:u32 generation:u64 length:u32 body:length crc32:u32 zero-padding
//! body = postcard(LogMetadata) postcard(attested_restarts) postcard(DamagedSegment)*
//! ```
//!
//! The valid file with the higher generation counts, so a torn write leaves the previous contents. Unlike a
//! rename, this needs no free space. The segments are those whose damage a recovery has repaired.
//! In version 3, `LogMetadata` ends before `recovery_epochs`, and `attested_restarts` is absent.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};

use nilhaven_protocol::decision_store::LogMetadata;
use nilhaven_protocol::message::encode_with_prefix;

use crate::DecisionError;
use crate::format::FORMAT_VERSION;
use crate::load::sync_and_evict;
use crate::log::Log;
use crate::marker::DamagedSegment;
use crate::segment_file::{is_skipped_error, read_segment_file};

const MAGIC: [u8; 8] = *b"NHDECMD\0";
const FILE_COUNT: u64 = 2;
/// Files are extended with zeros to a multiple of this, so that their contents can grow on a full disk.
const PADDING_BYTES: usize = 32 << 10;

/// What the files hold besides the [`LogMetadata`], and what their next write needs.
#[derive(Default)]
pub(crate) struct MetadataFiles {
    /// That of the newest file, or 0 if there is none.
    pub generation: u64,
    /// The segments that had interior damage when the log was opened.
    pub damaged_segments: Vec<DamagedSegment>,
    loaded_recovery_epoch: u32,
    repaired_segments: Vec<DamagedSegment>,
}

impl MetadataFiles {
    /// Returns whether the log may lack records that no recovery has restored.
    pub fn has_unrepaired_damage(&self) -> bool {
        (self.damaged_segments.iter()).any(|segment| !self.repaired_segments.contains(segment))
    }

    /// Returns whether `metadata` follows a recovery since the log was opened, which has copied what the log lacked.
    pub fn has_recovered(&self, metadata: &LogMetadata) -> bool {
        metadata.recovery_epoch > self.loaded_recovery_epoch
    }

    /// Syncs `metadata` as the next generation. All earlier records must be synced.
    pub fn sync_metadata(
        &mut self,
        directory: &Path,
        metadata: &LogMetadata,
    ) -> Result<(), DecisionError> {
        if self.has_recovered(metadata) {
            self.repaired_segments.clone_from(&self.damaged_segments);
        }
        self.generation += 1;
        let next_path = get_file_path(directory, self.generation + 1);
        if !next_path.exists() {
            overwrite_file(directory, &next_path, vec![0])?;
        }
        let bytes = encode_file(self.generation, metadata, &self.repaired_segments);
        overwrite_file(directory, &get_file_path(directory, self.generation), bytes)
    }
}

fn get_file_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("metadata-{}", generation % FILE_COUNT))
}

fn encode_file(generation: u64, metadata: &LogMetadata, repaired: &[DamagedSegment]) -> Vec<u8> {
    let mut body = encode_with_prefix(metadata, 0);
    body.extend(encode_with_prefix(&metadata.attested_restarts, 0));
    body.extend((repaired.iter()).flat_map(|segment| encode_with_prefix(segment, 0)));
    let mut bytes = MAGIC.to_vec();
    bytes.extend(FORMAT_VERSION.to_le_bytes());
    bytes.extend(generation.to_le_bytes());
    bytes.extend((body.len() as u32).to_le_bytes());
    bytes.extend(body);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Returns the version, the generation and the body of a file, or `None` if it is torn or corrupt.
fn decode_file(bytes: &[u8]) -> Option<(u32, u64, &[u8])> {
    let (version, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (generation, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let checksum = crc32fast::hash(&bytes[..bytes.len() - rest.len()]).to_le_bytes();
    let (version, generation) = (
        u32::from_le_bytes(*version),
        u64::from_le_bytes(*generation),
    );
    rest.starts_with(&checksum)
        .then_some((version, generation, body))
}

fn decode_body(version: u32, body: &[u8]) -> Option<(LogMetadata, Vec<DamagedSegment>)> {
    let (metadata, mut rest) = if version == 3 {
        let ((recovery_epoch, history, fences), rest) = postcard::take_from_bytes(body).ok()?;
        (
            LogMetadata {
                recovery_epoch,
                history,
                fences,
                ..LogMetadata::default()
            },
            rest,
        )
    } else {
        let ((metadata, attested_restarts), rest) = postcard::take_from_bytes(body).ok()?;
        (
            LogMetadata {
                attested_restarts,
                ..metadata
            },
            rest,
        )
    };
    let mut repaired_segments = Vec::new();
    while !rest.is_empty() {
        let segment;
        (segment, rest) = postcard::take_from_bytes(rest).ok()?;
        repaired_segments.push(segment);
    }
    Some((metadata, repaired_segments))
}

/// Returns the newest metadata of `log`, or the default if there is none.
pub(crate) fn load_metadata(log: &Log) -> Result<(MetadataFiles, LogMetadata), DecisionError> {
    let mut newest = (MetadataFiles::default(), LogMetadata::default());
    for path in (0..FILE_COUNT).map(|index| get_file_path(&log.directory, index)) {
        match sync_and_evict(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(error) if is_skipped_error(log, &error) => {}
            result => result.map_err(DecisionError::with_path(&path))?,
        }
        let (bytes, _) = read_segment_file(log, &path).map_err(DecisionError::with_path(&path))?;
        match decode_file(&bytes) {
            Some((version @ 3..=FORMAT_VERSION, generation, body))
                if generation > newest.0.generation =>
            {
                let (metadata, repaired_segments) =
                    decode_body(version, body).ok_or(DecisionError::Corrupt { path })?;
                let files = MetadataFiles {
                    generation,
                    damaged_segments: Vec::new(),
                    loaded_recovery_epoch: metadata.recovery_epoch,
                    repaired_segments,
                };
                newest = (files, metadata);
            }
            Some((3..=FORMAT_VERSION, ..)) | None => {}
            Some((version, ..)) => return Err(DecisionError::UnsupportedVersion { path, version }),
        }
    }
    Ok(newest)
}

fn overwrite_file(directory: &Path, path: &Path, mut bytes: Vec<u8>) -> Result<(), DecisionError> {
    let mut write_bytes = || {
        let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
        let is_growing = file.metadata()?.len() < bytes.len() as u64;
        if is_growing {
            bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES), 0);
            File::open(directory)?.sync_all()?;
        }
        file.write_all_at(&bytes, 0)?;
        file.sync_data()
    };
    write_bytes().map_err(DecisionError::with_path(path))
}
