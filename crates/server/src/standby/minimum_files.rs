//! A relay's minimums on disk.
//!
//! Two files are overwritten in turn, so an update takes one `fdatasync`, and a torn one leaves the
//! other file intact. Each has [`MAGIC`], a BLAKE3 hash of the rest, a generation number and the
//! length of the contents (both big-endian `u64`), and the contents.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

const MAGIC: &[u8] = b"nilhaven-minimums-1\n";
const FILE_NAMES: [&str; 2] = ["minimums-0", "minimums-1"];

/// Identifies one generation and its contents.
pub type FileDigest = [u8; 32];

fn compute_digest(generation: u64, contents: &[u8]) -> FileDigest {
    blake3::hash(&encode_file(generation, contents)).into()
}

fn encode_file(generation: u64, contents: &[u8]) -> Vec<u8> {
    let length = contents.len() as u64;
    let body = [&generation.to_be_bytes(), &length.to_be_bytes(), contents].concat();
    [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
}

/// Ignores trailing bytes, which remain from longer contents.
fn decode_file(bytes: &[u8]) -> Option<(u64, Vec<u8>)> {
    let body = bytes.get(MAGIC.len() + blake3::OUT_LEN..)?;
    let (generation, body) = body.split_first_chunk()?;
    let (length, body) = body.split_first_chunk()?;
    let generation = u64::from_be_bytes(*generation);
    let contents = body.get(..u64::from_be_bytes(*length) as usize)?;
    (bytes.starts_with(&encode_file(generation, contents))).then(|| (generation, contents.to_vec()))
}

pub struct MinimumFiles {
    files: Vec<File>,
    next_generation: u64,
    /// The generation and the digest of each file that was valid when it was opened.
    opened_digests: Vec<(u64, FileDigest)>,
}

impl MinimumFiles {
    /// Opens or creates the files in `directory`, and returns the newest valid contents. Invalid
    /// files count as an empty disk, from which a relay recovers.
    pub fn open(directory: &Path) -> io::Result<(Self, Option<Vec<u8>>)> {
        let (mut files, mut opened_digests, mut newest) = (Vec::new(), Vec::new(), None);
        for name in FILE_NAMES {
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).truncate(false);
            let mut file = options.open(directory.join(name))?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            // The previous process may have ended between a write and its sync.
            file.sync_data()?;
            if let Some((generation, contents)) = decode_file(&bytes) {
                opened_digests.push((generation, compute_digest(generation, &contents)));
                newest = newest.max(Some((generation, contents)));
            }
            files.push(file);
        }
        File::open(directory)?.sync_all()?;
        let (generation, contents) = newest.unzip();
        let files = Self {
            files,
            opened_digests,
            next_generation: generation.map_or(0, |generation| generation + 1),
        };
        Ok((files, contents))
    }

    /// Returns the digest of the contents that [`Self::open`] returned.
    pub fn get_newest_digest(&self) -> Option<FileDigest> {
        Some(self.opened_digests.iter().max()?.1)
    }

    /// Returns how many times the contents have been replaced.
    pub fn get_write_count(&self) -> u64 {
        self.next_generation
    }

    /// Returns whether either file had `digest` when it was opened.
    pub fn has_digest(&self, digest: FileDigest) -> bool {
        self.opened_digests.iter().any(|opened| opened.1 == digest)
    }

    /// Replaces the contents. They are durable when this returns.
    pub fn write_contents(&mut self, contents: &[u8]) -> io::Result<FileDigest> {
        let file = &self.files[self.next_generation as usize % FILE_NAMES.len()];
        file.write_all_at(&encode_file(self.next_generation, contents), 0)?;
        file.sync_data()?;
        let digest = compute_digest(self.next_generation, contents);
        self.next_generation += 1;
        Ok(digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_write_leaves_the_previous_contents() {
        let directory = tempfile::tempdir().unwrap();
        let open_files = || MinimumFiles::open(directory.path()).unwrap();
        assert_eq!(open_files().1, None);
        for contents in [&b"the longest"[..], b"second", b"third"] {
            open_files().0.write_contents(contents).unwrap();
            assert_eq!(open_files().1.unwrap(), contents);
        }
        let torn = &encode_file(3, b"fourth")[..70];
        open_files().0.files[1].write_all_at(torn, 0).unwrap();
        assert_eq!(open_files().1.unwrap(), b"third");
    }

    #[test]
    fn minimum_file_matches_the_version_1_fixture() {
        let fixture = include_bytes!("../../tests/fixtures/minimums-v1");
        assert_eq!(decode_file(fixture), Some((7, b"contents".to_vec())));
    }
}
