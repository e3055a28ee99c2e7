//! Reads of whole segment files, some of whose blocks may be unreadable.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use rustix::io::Errno;

use crate::log::Log;

/// The unit in which the kernel reads a file, and so the least that a bad sector makes unreadable.
const BLOCK_BYTES: usize = 4_096;

/// The byte ranges of a file that an opening has replaced by zeros in memory.
#[derive(Clone, Debug, Default)]
pub(crate) struct SkippedBlocks(pub Vec<Range<u64>>);

impl SkippedBlocks {
    /// Writes the zeros to `path`, so that later openings find the same log, and a bad sector is remapped.
    pub fn overwrite_with_zeros(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).open(path)?;
        for range in &self.0 {
            file.write_all_at(&vec![0; (range.end - range.start) as usize], range.start)?;
        }
        file.sync_data()
    }
}

/// Returns whether `error` is a bad sector or a failed checksum of the file system, which `log` skips.
pub(crate) fn is_skipped_error(log: &Log, error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    log.skips_unreadable_blocks && matches!(errno, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// Returns the contents of `path`, with zeros for the blocks that `log` skips, and those blocks after a read error.
pub(crate) fn read_segment_file(
    log: &Log,
    path: &Path,
) -> io::Result<(Vec<u8>, Option<SkippedBlocks>)> {
    let error = match fs::read(path) {
        Err(error) if is_skipped_error(log, &error) => error,
        result => return result.map(|bytes| (bytes, None)),
    };
    tracing::warn!(path = %path.display(), %error, "skipping the unreadable blocks of a decision segment");
    let read_file = || {
        let file = File::open(path)?;
        let read_block = |block: &mut [u8], offset| file.read_exact_at(block, offset);
        Ok(read_blocks(file.metadata()?.len() as usize, read_block))
    };
    match read_file() {
        Err(error) if !is_skipped_error(log, &error) => Err(error),
        result => {
            let (bytes, skipped_blocks) = result.unwrap_or_default();
            Ok((bytes, Some(skipped_blocks)))
        }
    }
}

fn read_blocks(
    length: usize,
    read_block: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> (Vec<u8>, SkippedBlocks) {
    let (mut bytes, mut ranges) = (vec![0; length], Vec::new());
    for (block, offset) in bytes
        .chunks_mut(BLOCK_BYTES)
        .zip((0..).step_by(BLOCK_BYTES))
    {
        if read_block(block, offset).is_err() {
            block.fill(0);
            ranges.push(offset..offset + block.len() as u64);
        }
    }
    (bytes, SkippedBlocks(ranges))
}

#[cfg(test)]
mod tests {
    use nilhaven_protocol::decision_store::{DecisionStore, LogMetadata, Marks};

    use super::*;
    use crate::format::get_segment_path;
    use crate::{DiskOptions, DiskStore};

    #[test]
    fn skipped_blocks_are_overwritten_only_at_the_end_of_a_recovery() {
        for recovery_epoch in [0, 2] {
            let root = tempfile::tempdir().unwrap();
            let (directory, link) = (root.path().join("log"), root.path().join("link"));
            let open_store = || DiskStore::open(&directory, DiskOptions::default(), drop).unwrap();
            let create_marks = |epoch| Marks {
                epoch,
                watermark_ms: 0,
            };
            open_store().write_marks(create_marks(1)).unwrap();
            // The link outlasts the segment's expiry.
            fs::hard_link(get_segment_path(&directory, 0), &link).unwrap();
            let mut expected = fs::read(&link).unwrap();

            let mut store = open_store();
            let skipped_blocks = SkippedBlocks(vec![0..2, 4..6]);
            (store.log.state.lock().segments.get_mut(&0).unwrap()).skipped_blocks =
                Some(skipped_blocks);
            store.write_marks(create_marks(2)).unwrap();
            store
                .write_metadata(LogMetadata {
                    recovery_epoch,
                    ..LogMetadata::default()
                })
                .unwrap();
            drop(store);
            if recovery_epoch > 0 {
                expected[0..2].fill(0);
                expected[4..6].fill(0);
            }
            assert!(fs::read(&link).unwrap() == expected, "{recovery_epoch}");
            assert_eq!(
                get_segment_path(&directory, 0).exists(),
                recovery_epoch == 0
            );
        }
    }

    #[test]
    fn only_the_unreadable_block_is_replaced_by_zeros() {
        let (bytes, skipped_blocks) = read_blocks(2 * BLOCK_BYTES + 5, |block, offset| {
            block.fill(7);
            match offset as usize {
                BLOCK_BYTES => Err(Errno::IO.into()),
                _ => Ok(()),
            }
        });
        assert_eq!(
            bytes,
            [vec![7; BLOCK_BYTES], vec![0; BLOCK_BYTES], vec![7; 5]].concat()
        );
        assert_eq!(
            skipped_blocks.0,
            Vec::from_iter(std::iter::once(4_096..8_192))
        );
    }
}
