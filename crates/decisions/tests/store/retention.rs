//! Expiry bounds disk and memory, and never loses the marks.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nilhaven_decisions::format::HEADER_BYTES;
use nilhaven_decisions::{DiskOptions, DiskStore};
use nilhaven_protocol::decision_store::{DecisionStore, DiskState, Marks};

use crate::support::{TestStore, create_key, create_proposal, list_segments};

#[test]
fn usage_is_constant_once_the_retention_period_is_full() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = TestStore::open(directory.path(), 1000);
    // One ID far in the future must retain only its own segment.
    let future_key = create_key(1 << 40, 0);
    disk.append_synced(&create_proposal(1, [future_key]));
    let mut memory_bytes = Vec::new();
    for second in 5..60 {
        disk.append_synced(&create_proposal(
            1,
            (0..30).map(|number| create_key(second * 1000, number)),
        ));
        disk.store
            .write_marks(Marks {
                epoch: 3,
                watermark_ms: (second - 5) * 1000,
            })
            .unwrap();
        memory_bytes.push(disk.store.get_usage().memory_bytes);
    }
    assert_eq!(memory_bytes[10], memory_bytes[54]);
    drop(disk);
    // Six live seconds, the future ID, the active segment, and one deletion that may be pending.
    assert!(list_segments(directory.path()).len() <= 9);

    let store = TestStore::open(directory.path(), 1000).store;
    assert_eq!(
        store.get_marks(),
        Marks {
            epoch: 3,
            watermark_ms: 54_000
        }
    );
    assert!(store.get(&future_key).unwrap().is_some());
    assert!(store.get(&create_key(54_000, 0)).unwrap().is_some());
    assert_eq!(store.get(&create_key(53_000, 0)).unwrap(), None);
}

#[test]
fn marks_outlive_the_segment_that_recorded_them() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = TestStore::open(directory.path(), 1);
    let marks = Marks {
        epoch: 9,
        watermark_ms: 4000,
    };
    let sequence = disk.store.write_marks(marks).unwrap();
    disk.wait_for_sync(sequence).unwrap();
    let first_segment = list_segments(directory.path()).remove(0);
    disk.append_synced(&create_proposal(1, [create_key(5000, 0)]));
    drop(disk);
    assert!(!first_segment.exists());
    assert_eq!(
        TestStore::open(directory.path(), 1).store.get_marks(),
        marks
    );
}

#[test]
fn new_directory_is_private() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("decisions");
    TestStore::open(&path, 1000);
    assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o700);
}

#[test]
fn snapshot_ignores_later_writes_and_is_empty_after_its_segments_expire() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = TestStore::open(directory.path(), 1);
    let key = create_key(1000, 0);
    disk.append_synced(&create_proposal(1, [key]));
    let [read_early, read_late] =
        [1, 1].map(|bucket| disk.store.snapshot_bucket(bucket).read_values);
    disk.append_synced(&create_proposal(2, [key]));
    assert_eq!(read_early().unwrap(), [create_proposal(1, [key])]);

    let first_segment = list_segments(directory.path()).remove(0);
    let marks = Marks {
        epoch: 1,
        watermark_ms: 2000,
    };
    disk.store.write_marks(marks).unwrap();
    drop(disk);
    assert!(!first_segment.exists());
    assert_eq!(read_late().unwrap(), []);
}

#[test]
fn full_disk_takes_marks_without_growing_and_deletes_expired_segments() {
    let directory = tempfile::tempdir().unwrap();
    let keys = [1000, 9000].map(|timestamp_ms| create_key(timestamp_ms, 0));
    for key in keys {
        TestStore::open(directory.path(), 1000).append_synced(&create_proposal(1, [key]));
    }
    let newest_segment = list_segments(directory.path()).remove(1);
    let length = newest_segment.metadata().unwrap().len();
    // A failed attempt to create a segment leaves this.
    std::fs::write(directory.path().join("00000000001000000000.segment"), []).unwrap();

    let options = DiskOptions {
        min_free_bytes: u64::MAX,
        ..DiskOptions::default()
    };
    let mut store = DiskStore::open(directory.path(), options, drop).unwrap();
    assert!(store.is_full().unwrap());
    let marks = Marks {
        epoch: 4,
        watermark_ms: 2000,
    };
    store.write_marks(marks).unwrap();
    drop(store);
    assert_eq!(newest_segment.metadata().unwrap().len(), length);
    assert_eq!(list_segments(directory.path()), [newest_segment]);

    let store = TestStore::open(directory.path(), 1000).store;
    assert_eq!(store.get_marks(), marks);
    assert_eq!(
        keys.map(|key| store.get(&key).unwrap().is_some()),
        [false, true]
    );
}

fn open_marked_store(directory: &Path, runtime_directory: &Path, min_free_bytes: u64) -> DiskStore {
    let options = DiskOptions {
        min_free_bytes,
        ..DiskOptions::default()
    };
    DiskStore::open_with_marker(directory, Some(runtime_directory), options, drop).unwrap()
}

#[test]
fn full_disk_truncates_its_newest_segment_once_that_has_expired() {
    let [directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_store = |min_free_bytes| {
        open_marked_store(directory.path(), runtime_directory.path(), min_free_bytes)
    };
    let keys = [1000, 9000].map(|timestamp_ms| create_key(timestamp_ms, 0));
    open_store(0)
        .append(&create_proposal(1, [keys[0]]))
        .unwrap();
    let segment = list_segments(directory.path()).remove(0);
    let marks = Marks {
        epoch: 4,
        watermark_ms: 2000,
    };
    open_store(u64::MAX).write_marks(marks).unwrap();
    assert_eq!(segment.metadata().unwrap().len(), HEADER_BYTES as u64);

    open_store(0)
        .append(&create_proposal(1, [keys[1]]))
        .unwrap();
    let store = open_store(0);
    assert_eq!(store.get_marks(), marks);
    assert_ne!(store.get_evidence().state, DiskState::Altered);
    assert_eq!(
        keys.map(|key| store.get(&key).unwrap().is_some()),
        [false, true]
    );
}

#[test]
fn full_disk_truncates_a_newest_segment_that_holds_only_marks() {
    let [directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_store = |min_free_bytes| {
        open_marked_store(directory.path(), runtime_directory.path(), min_free_bytes)
    };
    let marks = Marks {
        epoch: 4,
        watermark_ms: 2000,
    };
    open_store(0).write_marks(marks).unwrap();
    let segment = list_segments(directory.path()).remove(0);
    drop(open_store(u64::MAX));
    assert_eq!(segment.metadata().unwrap().len(), HEADER_BYTES as u64);

    let store = open_store(0);
    assert_eq!(store.get_marks(), marks);
    assert_ne!(store.get_evidence().state, DiskState::Altered);
}

#[test]
fn spare_capacity_follows_the_index_size_and_the_free_space() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = |min_spare_disk_bytes| {
        let options = DiskOptions {
            max_index_bytes: 100_000,
            min_spare_disk_bytes,
            ..DiskOptions::default()
        };
        DiskStore::open(directory.path(), options, drop).unwrap()
    };
    let mut store = open_store(0);
    assert!(store.has_spare_capacity());
    for second in 1..=20 {
        let keys = (0..1000).map(|number| create_key(second * 1000, number));
        store.append(&create_proposal(1, keys)).unwrap();
    }
    assert!(!store.has_spare_capacity());
    drop(store);

    let mut store = open_store(0);
    assert!(!store.has_spare_capacity());
    let marks = Marks {
        epoch: 1,
        watermark_ms: 19_000,
    };
    store.write_marks(marks).unwrap();
    assert!(store.has_spare_capacity());
    drop(store);
    assert!(!open_store(u64::MAX).has_spare_capacity());
}
