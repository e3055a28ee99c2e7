//! Torn, corrupt and failing disks.

use std::fs;
use std::io::ErrorKind;

use nilhaven_decisions::format::{FrameParser, HEADER_BYTES};
use nilhaven_decisions::{DiskOptions, DiskStore};
use nilhaven_protocol::decision_store::{DecisionStore, DiskState, Marks, MemoryStore};
use proptest::prelude::*;

use crate::support::{TestStore, assert_stores_equal, create_key, create_proposal, list_segments};

const SEGMENT_BYTES: u64 = 4096;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn opening_drops_exactly_the_damaged_records(position in 0..1500_usize, is_truncated: bool, mask in 1..=255_u8) {
        let directory = tempfile::tempdir().unwrap();
        let keys: Vec<_> = (0..8).map(|number| create_key(number * 400, number)).collect();
        // Consecutive proposals overlap, so a dropped one exposes an earlier ballot.
        let proposals: Vec<_> = (1..).zip(keys.windows(3)).map(|(round, keys)| create_proposal(round, keys.iter().copied())).collect();
        let mut disk = TestStore::open(directory.path(), SEGMENT_BYTES);
        proposals.iter().for_each(|proposal| drop(disk.store.append(proposal)));
        drop(disk);

        let path = list_segments(directory.path()).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        let locations: Vec<_> = FrameParser::new(bytes.clone(), 0).map(|(location, _)| location).collect();
        prop_assert_eq!(locations.len(), proposals.len());
        let original = bytes.clone();
        if is_truncated { bytes.truncate(position) } else { bytes[position] ^= mask }
        fs::write(&path, &bytes).unwrap();

        let mut reference = MemoryStore::default();
        for (proposal, location) in proposals.iter().zip(locations) {
            let start = HEADER_BYTES + location.offset as usize;
            let range = start..start + location.length as usize;
            if bytes.get(range.clone()) == original.get(range) {
                reference.append(proposal).unwrap();
            }
        }
        let mut disk = TestStore::open(directory.path(), SEGMENT_BYTES);
        assert_stores_equal(&disk.store, &reference, &keys);
        prop_assert!(disk.store.create_reader().read_range(0..u64::MAX).all(|result| result.is_ok()));

        let refill = create_proposal(99, keys[2..5].iter().copied());
        disk.append_synced(&refill);
        reference.append(&refill).unwrap();
        drop(disk);
        assert_stores_equal(&TestStore::open(directory.path(), SEGMENT_BYTES).store, &reference, &keys);
    }
}

#[test]
fn damage_after_opening_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let key = create_key(1000, 0);
    let mut disk = TestStore::open(directory.path(), SEGMENT_BYTES);
    disk.append_synced(&create_proposal(1, [key]));
    let path = list_segments(directory.path()).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[HEADER_BYTES + 20] ^= 1;
    fs::write(&path, bytes).unwrap();

    assert_eq!(
        disk.store.get(&key).unwrap_err().kind(),
        ErrorKind::InvalidData
    );
    assert_eq!(
        (disk.store.snapshot_bucket(1).read_values)()
            .unwrap_err()
            .kind(),
        ErrorKind::InvalidData
    );
    let mut proposals = disk.store.create_reader().read_range(0..2000);
    assert_eq!(
        proposals.next().unwrap().unwrap_err().kind(),
        ErrorKind::InvalidData
    );

    fs::remove_file(&path).unwrap();
    assert_eq!(
        disk.store.get(&key).unwrap_err().kind(),
        ErrorKind::NotFound
    );
    // An unknown key of the same bucket is answered without the file.
    assert_eq!(disk.store.get(&create_key(1000, 1)).unwrap(), None);
}

#[test]
fn failed_write_is_reported_and_fails_later_writes() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("decisions");
    let mut disk = TestStore::open(&directory, SEGMENT_BYTES);
    fs::remove_dir_all(&directory).unwrap();
    let sequence = disk
        .store
        .append(&create_proposal(1, [create_key(0, 0)]))
        .unwrap();
    assert_eq!(
        disk.wait_for_sync(sequence).unwrap_err().kind(),
        ErrorKind::NotFound
    );
    assert!(disk.store.write_marks(Marks::default()).is_err());
}

#[test]
fn full_queue_refuses_writes_and_remains_readable() {
    let directory = tempfile::tempdir().unwrap();
    let options = DiskOptions {
        max_queued_bytes: 1,
        ..DiskOptions::default()
    };
    let (synced_sender, synced) = std::sync::mpsc::channel();
    let (resume_sender, resume) = std::sync::mpsc::channel::<()>();
    let block_sync_thread = move |_| {
        synced_sender.send(()).unwrap();
        let _ = resume.recv();
    };
    let mut store = DiskStore::open(directory.path(), options, block_sync_thread).unwrap();
    store.write_marks(Marks::default()).unwrap();
    synced.recv().unwrap();

    let key = create_key(0, 0);
    store.append(&create_proposal(1, [key])).unwrap();
    let result = store.append(&create_proposal(2, [key]));
    let stored = store.get(&key);
    let readable_count = store.create_reader().read_range(0..1).count();
    drop(resume_sender);
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("max_queued_bytes = 1")
    );
    assert_eq!(stored.unwrap().unwrap().ballot.round, 1);
    assert_eq!(
        readable_count, 0,
        "the range reader must not return unsynced proposals"
    );
}

#[test]
fn directory_cannot_be_opened_twice() {
    let directory = tempfile::tempdir().unwrap();
    let _first = TestStore::open(directory.path(), SEGMENT_BYTES);
    let second = DiskStore::open(directory.path(), DiskOptions::default(), drop);
    assert_eq!(second.err().unwrap().kind(), ErrorKind::ResourceBusy);
}

#[test]
fn segment_that_overlaps_its_successor_ends_where_that_starts() {
    let [directory, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let keys = Vec::from_iter((0..200).map(|number| create_key(1000, number)));
    let proposals = Vec::from_iter(keys.iter().map(|&key| create_proposal(1, [key])));
    // The older backup has the first proposal, and the node then stores the last key in a new segment.
    let later_proposal = create_proposal(2, [keys[199]]);
    for proposal in [&proposals[0], &later_proposal] {
        TestStore::open(directory.path(), SEGMENT_BYTES).append_synced(proposal);
    }
    let mut disk = TestStore::open(backup.path(), 1 << 20);
    proposals
        .iter()
        .for_each(|proposal| drop(disk.store.append(proposal)));
    drop(disk);
    fs::copy(
        &list_segments(backup.path())[0],
        &list_segments(directory.path())[0],
    )
    .unwrap();

    let mut disk = TestStore::open(directory.path(), SEGMENT_BYTES);
    assert_eq!(disk.store.get_evidence().state, DiskState::Altered);
    let mut reference = MemoryStore::default();
    for (key, proposal) in keys.iter().zip(&proposals[..199]) {
        if disk.store.get(key).unwrap().is_none() {
            disk.append_synced(proposal);
        }
        reference.append(proposal).unwrap();
    }
    reference.append(&later_proposal).unwrap();
    drop(disk);
    let store = TestStore::open(directory.path(), SEGMENT_BYTES).store;
    assert_stores_equal(&store, &reference, &keys);
    assert!(
        store
            .create_reader()
            .read_range(0..2000)
            .all(|result| result.is_ok())
    );
}

#[test]
fn unreadable_segment_fails_the_opening_unless_its_blocks_are_skipped() {
    let directory = tempfile::tempdir().unwrap();
    let keys = [0, 1].map(|number| create_key(1000, number));
    for key in keys {
        TestStore::open(directory.path(), SEGMENT_BYTES).append_synced(&create_proposal(1, [key]));
    }
    // Address 0 of this process is not mapped, so a read at offset 0 gives EIO.
    let path = list_segments(directory.path()).remove(0);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();

    assert!(DiskStore::open(directory.path(), DiskOptions::default(), drop).is_err());
    let options = DiskOptions {
        skips_unreadable_blocks: true,
        ..DiskOptions::default()
    };
    let store = DiskStore::open(directory.path(), options, drop).unwrap();
    assert_eq!(
        keys.map(|key| store.get(&key).unwrap().is_some()),
        [false, true]
    );
    assert_eq!(store.get_evidence().state, DiskState::Altered);
    drop(store);
    assert!(
        path.is_symlink(),
        "a segment with unknown timestamps has expired"
    );
}
