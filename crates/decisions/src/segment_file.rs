//! Reads of whole segment files, some of whose blocks may be unreadable.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use rustix::io::Errno;

use crate::log::Log;

/// The unit in which the kernel reads a file, and so the least that a bad sector makes unreadable.
const BLOCK_BYTES: usize = 4_096;

/// Returns whether `error` is a bad sector or a failed checksum of the file system, which `log` skips.
pub(crate) fn is_skipped_error(log: &Log, error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    log.skips_unreadable_blocks && matches!(errno, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// Returns the contents of `path`, with zeros for the blocks that `log` skips, and whether it has skipped any.
pub(crate) fn read_segment_file(log: &Log, path: &Path) -> io::Result<(Vec<u8>, bool)> {
    let error = match fs::read(path) {
        Err(error) if is_skipped_error(log, &error) => error,
        result => return result.map(|bytes| (bytes, false)),
    };
    tracing::warn!(path = %path.display(), %error, "skipping the unreadable blocks of a decision segment");
    let read_file = || {
        let file = File::open(path)?;
        let read_block = |block: &mut [u8], offset| file.read_exact_at(block, offset);
        Ok(read_blocks(file.metadata()?.len() as usize, read_block))
    };
    match read_file() {
        Err(error) if !is_skipped_error(log, &error) => Err(error),
        result => Ok((result.unwrap_or_default(), true)),
    }
}

fn read_blocks(length: usize, read_block: impl Fn(&mut [u8], u64) -> io::Result<()>) -> Vec<u8> {
    let mut bytes = vec![0; length];
    for (block, offset) in bytes
        .chunks_mut(BLOCK_BYTES)
        .zip((0..).step_by(BLOCK_BYTES))
    {
        if read_block(block, offset).is_err() {
            block.fill(0);
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unreadable_block_is_replaced_by_zeros() {
        let bytes = read_blocks(2 * BLOCK_BYTES + 5, |block, offset| {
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
    }
}
