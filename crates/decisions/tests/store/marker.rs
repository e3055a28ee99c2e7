//! The marker attests a log exactly while it holds every synced record.

use std::fs;
use std::path::PathBuf;

use nilhaven_attestation::Marker;
use nilhaven_decisions::format::HEADER_BYTES;
use nilhaven_protocol::decision_store::{
    DecisionStore, DiskEvidence, DiskState, MAX_SAVED_AGES, Marks,
};
use nilhaven_protocol::message::RecoveryEpochs;
use tempfile::{TempDir, tempdir};

use crate::support::{TestStore, create_key, create_metadata, create_proposal, list_segments};

const INTACT: DiskEvidence = DiskEvidence {
    state: DiskState::Intact,
    manifest_version: 4,
    confirmed_epoch: Some(u32::MAX),
};

struct Machine {
    data: TempDir,
    runtime: TempDir,
}

impl Machine {
    /// Returns a stopped node that has written several segments and deleted some.
    fn create() -> Self {
        let machine = Self {
            data: tempdir().unwrap(),
            runtime: tempdir().unwrap(),
        };
        let mut disk = machine.open_store();
        assert_eq!(disk.store.get_evidence(), DiskEvidence::default());
        disk.store.write_evidence(INTACT).unwrap();
        for second in 0..20 {
            if second == 15 {
                let marks = Marks {
                    epoch: 1,
                    watermark_ms: 9000,
                };
                disk.store.write_marks(marks).unwrap();
            }
            disk.append_synced(&create_proposal(1, [create_key(second * 1000, 0)]));
        }
        machine
    }

    fn open_store(&self) -> TestStore {
        TestStore::open_with_marker(self.data.path(), Some(self.runtime.path()), 300)
    }

    fn read_state(&self) -> DiskState {
        self.open_store().store.get_evidence().state
    }

    fn list_segments(&self) -> Vec<PathBuf> {
        list_segments(self.data.path())
    }
}

fn edit_file(path: &PathBuf, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn log_stays_intact_over_restarts_expiry_and_a_torn_tail() {
    let machine = Machine::create();
    for second in 20..23 {
        edit_file(machine.list_segments().last().unwrap(), |bytes| {
            bytes.extend([0xd3, 0xc1, 0x5e])
        });
        assert_eq!(machine.read_state(), DiskState::Intact);
        let mut disk = machine.open_store();
        assert_eq!(disk.store.get_evidence(), INTACT);
        disk.append_synced(&create_proposal(1, [create_key(second * 1000, 0)]));
    }
    assert!(
        !machine
            .data
            .path()
            .join("00000000000000000000.segment")
            .exists()
    );
}

#[test]
fn sync_that_the_marker_missed_keeps_the_log_intact() {
    let machine = Machine::create();
    let mut disk = machine.open_store();
    let marker = &list_segments(machine.runtime.path())[0];
    let contents = fs::read(marker).unwrap();
    disk.append_synced(&create_proposal(1, [create_key(30_000, 0)]));
    drop(disk);
    fs::write(marker, contents).unwrap();
    assert_eq!(machine.read_state(), DiskState::Intact);
}

#[test]
fn any_loss_of_synced_data_marks_the_log_as_altered() {
    let faults: [fn(&[PathBuf]); 5] = [
        |segments| fs::remove_file(&segments[1]).unwrap(),
        |segments| fs::remove_file(segments.last().unwrap()).unwrap(),
        |segments| edit_file(&segments[1], |bytes| bytes[14] ^= 1),
        |segments| edit_file(&segments[1], |bytes| bytes[HEADER_BYTES + 20] ^= 1),
        |segments| {
            edit_file(segments.last().unwrap(), |bytes| {
                bytes.truncate(HEADER_BYTES + 20)
            })
        },
    ];
    for (index, inject_fault) in faults.iter().enumerate() {
        let machine = Machine::create();
        inject_fault(&machine.list_segments());
        let states = [machine.read_state(), machine.read_state()];
        assert_eq!(states, [DiskState::Altered; 2], "fault {index}");
    }
}

#[test]
fn log_without_a_marker_is_unverified_unless_it_is_visibly_damaged() {
    let mut machine = Machine::create();
    machine.runtime = tempdir().unwrap();
    assert_eq!(machine.read_state(), DiskState::Unverified);
    machine.runtime = tempdir().unwrap();
    edit_file(&machine.list_segments()[1], |bytes| {
        bytes[HEADER_BYTES + 20] ^= 1
    });
    assert_eq!(machine.read_state(), DiskState::Altered);
}

#[test]
fn damage_marks_a_log_as_altered_only_until_a_recovery_has_ended() {
    let mut machine = Machine::create();
    let reboot_machine = |machine: &mut Machine| {
        machine.runtime = tempdir().unwrap();
        machine.read_state()
    };
    let write_metadata = |machine: &Machine, recovery_epoch| {
        let mut disk = machine.open_store();
        (disk.store.write_metadata(create_metadata(recovery_epoch))).unwrap();
    };
    write_metadata(&machine, 1);
    let path = machine.list_segments().remove(1);
    // The second round damages the header of the segment that the first has repaired.
    for (epoch, offset) in [(1, HEADER_BYTES + 20), (2, HEADER_BYTES - 1)] {
        edit_file(&path, |bytes| bytes[offset] ^= 1);
        write_metadata(&machine, epoch);
        assert_eq!(reboot_machine(&mut machine), DiskState::Altered);
        for _ in 0..2 {
            write_metadata(&machine, epoch + 1);
            assert_eq!(reboot_machine(&mut machine), DiskState::Unverified);
        }
    }
}

#[test]
fn corrupt_metadata_gives_the_previous_one_and_marks_the_log_as_altered() {
    let machine = Machine::create();
    for epoch in 1..=3 {
        let mut disk = machine.open_store();
        disk.store.write_metadata(create_metadata(epoch)).unwrap();
    }
    assert_eq!(machine.read_state(), DiskState::Intact);
    edit_file(&machine.data.path().join("metadata-1"), |bytes| {
        bytes[25] ^= 1
    });
    assert_eq!(
        machine.open_store().store.get_metadata(),
        create_metadata(2)
    );
    assert_eq!(machine.read_state(), DiskState::Altered);
}

#[test]
fn damaged_log_without_a_marker_has_the_position_before_its_damage() {
    for (recovery_epoch, has_marker, has_position) in
        [(1, false, true), (2, false, false), (1, true, false)]
    {
        let mut machine = Machine::create();
        let mut disk = machine.open_store();
        (disk.store.write_metadata(create_metadata(recovery_epoch))).unwrap();
        let synced_position = disk.store.get_position();
        drop(disk);
        let mut disk =
            TestStore::open_with_marker(machine.data.path(), Some(machine.runtime.path()), 1 << 20);
        for number in 1..3 {
            disk.append_synced(&create_proposal(1, [create_key(19_000, number)]));
        }
        drop(disk);
        edit_file(machine.list_segments().last().unwrap(), |bytes| {
            bytes[HEADER_BYTES + 20] ^= 1
        });
        if !has_marker {
            machine.runtime = tempdir().unwrap();
        }
        let disk = machine.open_store();
        assert_eq!(disk.store.get_evidence().state, DiskState::Altered);
        // No vote shows that the copies of a recovery in epoch 2 precede the damage.
        let expected = synced_position.filter(|_| has_position);
        assert_eq!(disk.store.get_undamaged_position(), expected);
    }
}

#[test]
fn log_that_has_expired_segments_on_another_host_is_not_altered_on_its_first() {
    let mut machine = Machine::create();
    let first_runtime = std::mem::replace(&mut machine.runtime, tempdir().unwrap());
    let (mut disk, first_segment) = (machine.open_store(), machine.list_segments().remove(0));
    let marks = Marks {
        epoch: 1,
        watermark_ms: 18_000,
    };
    disk.store.write_marks(marks).unwrap();
    disk.append_synced(&create_proposal(1, [create_key(30_000, 0)]));
    drop(disk);
    assert!(!first_segment.exists());
    machine.runtime = first_runtime;
    assert_eq!(machine.read_state(), DiskState::Unverified);
}

#[test]
fn copy_from_before_the_last_reboot_is_altered() {
    for later_epoch in [1, 2] {
        let mut machine = Machine::create();
        let copy = Vec::from_iter(fs::read_dir(machine.data.path()).unwrap().map(|entry| {
            let path = entry.unwrap().path();
            (fs::read(&path).unwrap(), path)
        }));
        machine.runtime = tempdir().unwrap();
        let mut disk = machine.open_store();
        let marks = Marks {
            epoch: later_epoch,
            watermark_ms: 9000,
        };
        disk.store.write_marks(marks).unwrap();
        disk.append_synced(&create_proposal(1, [create_key(30_000, 0)]));
        drop(disk);
        for _ in 0..2 {
            for path in machine.list_segments() {
                fs::remove_file(path).unwrap();
            }
            for (contents, path) in &copy {
                fs::write(path, contents).unwrap();
            }
            assert_eq!(machine.read_state(), DiskState::Altered, "{later_epoch}");
        }
    }
}

#[test]
fn log_that_was_recovered_onto_an_empty_disk_on_another_host_is_not_altered_on_its_first() {
    let mut machine = Machine::create();
    let first_runtime = std::mem::replace(&mut machine.runtime, tempdir().unwrap());
    for path in machine.list_segments() {
        fs::remove_file(path).unwrap();
    }
    let mut disk = machine.open_store();
    let marks = Marks {
        epoch: 2,
        watermark_ms: 18_000,
    };
    disk.store.write_marks(marks).unwrap();
    disk.append_synced(&create_proposal(2, [create_key(30_000, 0)]));
    drop(disk);
    machine.runtime = first_runtime;
    assert_eq!(machine.read_state(), DiskState::Unverified);
}

#[test]
fn log_stays_intact_if_the_deletion_of_a_segment_is_interrupted() {
    for was_deleted in [false, true] {
        let machine = Machine::create();
        let (mut disk, path) = (machine.open_store(), machine.list_segments().remove(0));
        // `unlink` fails on a directory, which leaves the marker as a kill within that call does.
        let contents = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        let segment_count = machine.list_segments().len();
        let marks = Marks {
            epoch: 1,
            watermark_ms: 12_000,
        };
        disk.store.write_marks(marks).unwrap();
        drop(disk);
        assert!(machine.list_segments().len() >= segment_count);
        fs::remove_dir(&path).unwrap();
        if !was_deleted {
            fs::write(&path, contents).unwrap();
        }
        let states = [machine.read_state(), machine.read_state()];
        assert_eq!(states, [DiskState::Intact; 2], "{was_deleted}");
        assert!(!path.exists());
    }
}

#[test]
fn marker_of_release_0_6_0_supplies_the_recovery_epochs_while_it_is_intact() {
    type FormerSummary = (u64, u64, u32, Marks, Option<RecoveryEpochs>, u64);

    for state in [DiskState::Intact, DiskState::Unverified] {
        let machine = Machine::create();
        Marker::<FormerSummary>::open(Some(machine.runtime.path()), machine.data.path(), |_| {})
            .unwrap()
            .update(|recorded_state, summary| {
                (*recorded_state, summary.4) = (state, Some([0, 1, 2, 0, 0, 0, 0, 0, 0]));
            })
            .unwrap();
        let store = machine.open_store().store;
        let expected = DiskEvidence {
            state,
            confirmed_epoch: None,
            ..INTACT
        };
        assert_eq!(store.get_evidence(), expected);
        // The disk's epoch is 1.
        let expected = (state == DiskState::Intact).then_some([0, 1, 1, 0, 0, 0, 0, 0, 0]);
        assert_eq!(store.get_metadata().recovery_epochs, expected);
    }
}

#[test]
fn saved_ages_grow_while_the_store_is_closed_and_end_with_the_marker() {
    const AGE: u64 = 1 << 60;
    let mut machine = Machine::create();
    let ages = [(u64::MAX, AGE); MAX_SAVED_AGES];
    let started_at = std::time::Instant::now();
    machine.open_store().store.write_ages(&ages).unwrap();
    let saved_ages = machine.open_store().store.get_saved_ages().to_vec();
    let max_age = AGE + started_at.elapsed().as_micros() as u64 + 1;
    assert_eq!(saved_ages.len(), MAX_SAVED_AGES);
    for (key, age) in saved_ages {
        assert!(
            key == u64::MAX && age > AGE && age <= max_age,
            "{key}: {age}"
        );
    }
    machine.runtime = tempdir().unwrap();
    assert_eq!(machine.open_store().store.get_saved_ages(), []);
}
