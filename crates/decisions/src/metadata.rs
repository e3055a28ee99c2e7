//! The log's metadata, in two files that are overwritten in turn. Integers are little-endian.
//!
//! ```text
//! file = "NHDECMD\0" version:u32 generation:u64 length:u32 postcard(LogMetadata):length crc32:u32 zero-padding
//! ```
//!
//! The valid file with the higher generation counts, so a torn write leaves the previous contents. Unlike a
//! rename, this needs no free space.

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
use crate::segment_file::{is_skipped_error, read_segment_file};

const MAGIC: [u8; 8] = *b"NHDECMD\0";
const FILE_COUNT: u64 = 2;
/// Files are extended with zeros to a multiple of this, so that their contents can grow on a full disk.
const PADDING_BYTES: usize = 32 << 10;

fn get_file_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("metadata-{}", generation % FILE_COUNT))
}

fn encode_file(generation: u64, metadata: &LogMetadata) -> Vec<u8> {
    let body = encode_with_prefix(metadata, 0);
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

/// Returns the newest metadata of `log` with its generation, which is 0 if there is none.
pub(crate) fn load_metadata(log: &Log) -> Result<(u64, LogMetadata), DecisionError> {
    let mut newest = (0, LogMetadata::default());
    for path in (0..FILE_COUNT).map(|index| get_file_path(&log.directory, index)) {
        match sync_and_evict(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(error) if is_skipped_error(log, &error) => {}
            result => result.map_err(DecisionError::with_path(&path))?,
        }
        let (bytes, _) = read_segment_file(log, &path).map_err(DecisionError::with_path(&path))?;
        match decode_file(&bytes) {
            Some((FORMAT_VERSION, generation, body)) if generation > newest.0 => {
                let metadata = postcard::from_bytes_exact(body);
                newest = (
                    generation,
                    metadata.or(Err(DecisionError::Corrupt { path }))?,
                );
            }
            Some((FORMAT_VERSION, ..)) | None => {}
            Some((version, ..)) => return Err(DecisionError::UnsupportedVersion { path, version }),
        }
    }
    Ok(newest)
}

/// Syncs `metadata` as `generation`, which must follow the newest one in `directory`.
pub(crate) fn sync_metadata(
    directory: &Path,
    generation: u64,
    metadata: &LogMetadata,
) -> Result<(), DecisionError> {
    let next_path = get_file_path(directory, generation + 1);
    if !next_path.exists() {
        overwrite_file(directory, &next_path, vec![0])?;
    }
    let path = get_file_path(directory, generation);
    overwrite_file(directory, &path, encode_file(generation, metadata))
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
