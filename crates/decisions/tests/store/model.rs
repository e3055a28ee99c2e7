//! The disk store behaves as the in-memory reference does.

use std::collections::BTreeSet;

use nilhaven_protocol::decision_store::{DecisionStore, Marks, MemoryStore};
use nilhaven_protocol::query::QueryKey;
use proptest::prelude::*;

use crate::support::{
    TestStore, assert_stores_equal, create_key, create_metadata, create_proposal,
};

const KEY_COUNT: u64 = 60;

#[derive(Clone, Debug)]
enum Operation {
    /// Stores a copy, a vote, or both.
    Append {
        numbers: BTreeSet<u64>,
        is_copied: bool,
        has_vote: bool,
    },
    WriteMetadata,
    AdvanceMarks {
        epochs: u32,
        elapsed_ms: u64,
    },
    Reopen,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        6 => (prop::collection::btree_set(0..KEY_COUNT, 0..8), 0..4).prop_map(|(numbers, kind)| {
            Operation::Append { numbers, is_copied: kind < 2, has_vote: kind > 0 }
        }),
        1 => Just(Operation::WriteMetadata),
        2 => (0..2_u32, 0..1500_u64).prop_map(|(epochs, elapsed_ms)| Operation::AdvanceMarks { epochs, elapsed_ms }),
        1 => Just(Operation::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn random_operations_match_the_reference(
        operations in prop::collection::vec(generate_operation(), 1..50),
        segment_bytes in 1..3000_u64,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let keys: Vec<_> = (0..KEY_COUNT).map(|number| create_key(number / 2 * 250, number)).collect();
        let mut disk = TestStore::open(directory.path(), segment_bytes);
        let mut reference = MemoryStore::default();
        for (round, operation) in (1..).zip(operations) {
            let marks = reference.get_marks();
            match operation {
                Operation::Append { numbers, is_copied, has_vote } => {
                    let is_live = |key: &QueryKey| key.query_id.get_timestamp_ms() >= marks.watermark_ms;
                    let proposal = create_proposal(round, numbers.iter().map(|number| keys[*number as usize]).filter(is_live));
                    if is_copied {
                        disk.store.append_copy(&proposal).unwrap();
                        reference.append_copy(&proposal).unwrap();
                    }
                    if has_vote && !proposal.entries.is_empty() {
                        disk.store.append(&proposal).unwrap();
                        reference.append(&proposal).unwrap();
                    }
                }
                Operation::WriteMetadata => {
                    disk.store.write_metadata(create_metadata(round as u32)).unwrap();
                    reference.write_metadata(create_metadata(round as u32)).unwrap();
                }
                Operation::AdvanceMarks { epochs, elapsed_ms } => {
                    let marks = Marks { epoch: marks.epoch + epochs, watermark_ms: marks.watermark_ms + elapsed_ms };
                    disk.store.write_marks(marks).unwrap();
                    reference.write_marks(marks).unwrap();
                }
                Operation::Reopen => {
                    drop(disk);
                    disk = TestStore::open(directory.path(), segment_bytes);
                }
            }
            assert_stores_equal(&disk.store, &reference, &keys);
            assert_eq!(disk.store.get_position(), reference.get_position());
        }
    }
}

#[test]
fn large_bucket_with_retries_matches_the_reference() {
    let directory = tempfile::tempdir().unwrap();
    let keys: Vec<_> = (0..20_000).map(|number| create_key(5000, number)).collect();
    let retried_keys: Vec<_> = keys.iter().copied().step_by(37).collect();
    let mut disk = TestStore::open(directory.path(), 100_000);
    let mut reference = MemoryStore::default();
    for (round, keys) in (1..).zip(keys.chunks(10).chain(retried_keys.chunks(3))) {
        let proposal = create_proposal(round, keys.iter().copied());
        assert_eq!(
            disk.store.append(&proposal).unwrap(),
            reference.append(&proposal).unwrap()
        );
    }
    assert_stores_equal(&disk.store, &reference, &keys);
    drop(disk);
    assert_stores_equal(
        &TestStore::open(directory.path(), 100_000).store,
        &reference,
        &keys,
    );
}

#[test]
fn range_reader_returns_each_ballot_of_the_entries_in_range() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = TestStore::open(directory.path(), 200);
    let keys = [999, 1000, 1999, 2000, 9000].map(|timestamp_ms| create_key(timestamp_ms, 0));
    for (round, keys) in [(1, &keys[..2]), (2, &keys[4..]), (3, &keys[1..4])] {
        disk.append_synced(&create_proposal(round, keys.iter().copied()));
    }
    let proposals = disk.store.create_reader().read_range(1000..2000);
    let actual = std::thread::spawn(|| {
        proposals
            .map(|stored| stored.unwrap().proposal)
            .collect::<Vec<_>>()
    })
    .join()
    .unwrap();
    assert_eq!(
        actual,
        [
            create_proposal(1, [keys[1]]),
            create_proposal(3, [keys[1], keys[2]])
        ]
    );
}

#[test]
fn sealed_buckets_with_retries_match_the_reference() {
    let directory = tempfile::tempdir().unwrap();
    // The first second exceeds one run, and the others exceed the limit of unsealed buckets.
    let get_timestamp_ms = |number: u64| number.saturating_sub(60_000) / 300 * 1000;
    let keys: Vec<_> = (0..66_000)
        .map(|number| create_key(get_timestamp_ms(number), number))
        .collect();
    let retried_keys = [&keys[..300], &keys[59_000..]].concat();
    let mut disk = TestStore::open(directory.path(), 100_000);
    let mut reference = MemoryStore::default();
    let groups = keys
        .chunks(20)
        .chain(retried_keys.chunks(7))
        .chain(retried_keys.chunks(11));
    for (round, keys) in (1..).zip(groups) {
        let proposal = create_proposal(round, keys.iter().copied());
        disk.store.append(&proposal).unwrap();
        reference.append(&proposal).unwrap();
    }
    assert_stores_equal(&disk.store, &reference, &keys);
}
