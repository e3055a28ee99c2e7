//! An index snapshot, which holds a catalog and entry files, is refused without effect, or installs
//! a checkpoint that opens again.
#![no_main]

use nilhaven_index::{Index, SnapshotReceiver};

/// Corrects the catalog's checksum, since mutation alone rarely gets past it.
fn repair_checksum(stream: &mut [u8]) -> Option<()> {
    let (length, rest) = stream.split_first_chunk_mut()?;
    let catalog = rest.get_mut(..u32::from_le_bytes(*length) as usize)?;
    let (content, checksum) = catalog.split_last_chunk_mut()?;
    *checksum = crc32fast::hash(content).to_le_bytes();
    Some(())
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut stream = bytes.to_vec();
    repair_checksum(&mut stream);
    let directory = tempfile::tempdir().unwrap();
    let mut receiver = SnapshotReceiver::open(&directory).unwrap();
    let result = receiver
        .write_chunk(&stream)
        .and_then(|()| receiver.finish());
    let index = Index::open(&directory).unwrap();
    assert!(result.is_ok() || index.is_empty());
});
