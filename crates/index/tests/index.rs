//! Tests of the index through its public interface.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nilhaven_crypto::Token;
use nilhaven_index::{Features, Index, IndexError, SnapshotReceiver};
use proptest::collection::vec;
use proptest::prelude::*;

fn create_token(number: u32) -> Token {
    Token(u128::from(number).to_be_bytes())
}

fn create_features(value: u32) -> Features {
    Features::from_parts(1, value as u8, 0, value as u16)
}

fn create_entries(numbers: Range<u32>) -> impl Iterator<Item = (Token, Features)> {
    numbers.map(|number| (create_token(number), create_features(number)))
}

fn insert_range(index: &Index, numbers: Range<u32>) {
    index.apply(
        &create_entries(numbers)
            .map(|(token, features)| (token, Some(features)))
            .collect::<Vec<_>>(),
    );
}

fn remove_range(index: &Index, numbers: Range<u32>) {
    index.apply(
        &numbers
            .map(|number| (create_token(number), None))
            .collect::<Vec<_>>(),
    );
}

fn lookup_range(index: &Index, numbers: Range<u32>) -> Vec<Option<Features>> {
    let tokens: Vec<_> = numbers.map(create_token).collect();
    let mut output = vec![Some(create_features(0)); tokens.len()];
    index.lookup_all(&tokens, &mut output);
    output
}

fn assert_contains_exactly(index: &Index, numbers: Range<u32>) {
    assert_eq!(index.len(), numbers.len());
    let probed = 0..numbers.end + 1000;
    let expected = probed
        .clone()
        .map(|number| numbers.contains(&number).then(|| create_features(number)));
    assert!(expected.eq(lookup_range(index, probed)));
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

fn count_disk_bytes(directory: &Path) -> u64 {
    list_files(directory)
        .iter()
        .filter_map(|path| Some(path.metadata().ok()?.len()))
        .sum()
}

fn read_snapshot(index: &Index) -> Vec<u8> {
    let mut snapshot = index.open_snapshot().wait().unwrap();
    let bytes = std::iter::from_fn(|| snapshot.read_chunk(777).unwrap())
        .collect::<Vec<_>>()
        .concat();
    assert_eq!(bytes.len() as u64, snapshot.get_byte_count());
    bytes
}

fn install_stream(
    directory: impl AsRef<Path>,
    stream: &[u8],
    chunk_bytes: usize,
) -> Result<(), IndexError> {
    let mut receiver = SnapshotReceiver::open(directory)?;
    stream
        .chunks(chunk_bytes)
        .try_for_each(|chunk| receiver.write_chunk(chunk))?;
    receiver.finish()
}

const FIXTURE: &[u8] = include_bytes!("fixtures/v1.snapshot");

#[derive(Clone, Debug)]
enum Operation {
    Apply(Vec<(u32, Option<u32>)>),
    Checkpoint,
    Reopen,
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn random_operations_match_a_hash_map(operations in vec(prop_oneof![
        4 => vec((0..300_u32, any::<Option<u32>>()), 0..200).prop_map(Operation::Apply),
        1 => Just(Operation::Checkpoint),
        1 => Just(Operation::Reopen),
    ], 1..25)) {
        let directory = tempfile::tempdir().unwrap();
        let mut index = Index::open(&directory).unwrap();
        let mut current = HashMap::new();
        let mut durable = (HashMap::new(), None);
        for (step, operation) in (0_u8..).zip(operations) {
            match operation {
                Operation::Apply(updates) => {
                    let updates: Vec<_> = updates.iter().map(|(number, value)| (create_token(*number), value.map(create_features))).collect();
                    index.apply(&updates);
                    current.extend(updates);
                }
                Operation::Checkpoint => {
                    index.checkpoint(vec![step]);
                    durable = (current.clone(), Some(vec![step]));
                }
                Operation::Reopen => {
                    drop(index);
                    index = Index::open(&directory).unwrap();
                    current.clone_from(&durable.0);
                    prop_assert_eq!(&index.get_durable_marker(), &durable.1);
                }
            }
            let expected: Vec<_> = (0..300).map(|number| current.get(&create_token(number)).copied().flatten()).collect();
            prop_assert_eq!(index.len(), expected.iter().flatten().count());
            prop_assert_eq!(lookup_range(&index, 0..300), expected);
        }
    }

    #[test]
    fn damaged_snapshot_is_refused_and_changes_nothing(position in 0..FIXTURE.len(), mask in 1..=255_u8, damage in 0..3) {
        let mut stream = FIXTURE.to_vec();
        match damage {
            0 => stream[position] ^= mask,
            1 => stream.truncate(position),
            _ => stream.push(mask),
        }
        let directory = tempfile::tempdir().unwrap();
        let index = Index::open(&directory).unwrap();
        insert_range(&index, 100..110);
        index.checkpoint(vec![1]).wait().unwrap();
        drop(index);
        let files = list_files(directory.path());
        let is_refused = matches!(install_stream(&directory, &stream, 50), Err(IndexError::InvalidSnapshot { .. }));
        prop_assert!(is_refused);
        prop_assert_eq!(list_files(directory.path()), files);
        assert_contains_exactly(&Index::open(&directory).unwrap(), 100..110);
    }

    #[test]
    fn merge_is_commutative_and_associative(parts: [(u8, i64, Option<u64>); 3]) {
        let [a, b, c] = parts.map(|(category, confirmed, amount)| Features::from_report(category, confirmed, amount));
        prop_assert_eq!(a.merge(b).merge(c), c.merge(b).merge(a));
        prop_assert_eq!(a.merge(b).merge(c).report_count(), 3);
    }
}

#[test]
fn features_summarize_reports() {
    let first = Features::from_report(0, 20_000 * 86_400 + 86_399, Some(99_999));
    let second = Features::from_report(200, -5, None);
    assert_eq!(
        first.merge(second),
        Features::from_parts(2, 0b100_0001, 5, 20_000)
    );
    let saturated = (0..300)
        .fold(
            Features::from_report(1, i64::MAX, Some(u64::MAX)),
            |sum, _| sum.merge(first),
        )
        .with_service_level(4);
    assert_eq!(
        (
            saturated.report_count(),
            saturated.category_mask(),
            saturated.amount_digits(),
            saturated.confirmed_unix_day(),
            saturated.service_level()
        ),
        (31, 0b11, 15, u16::MAX, 4)
    );
    assert_eq!(format!("{first:?}"), "Features(<redacted>)");
}

#[test]
fn memory_is_at_most_32_bytes_per_entry_while_growing_and_shrinking() {
    const EMPTY_BYTES: usize = 256 << 10;
    let directory = tempfile::tempdir().unwrap();
    let index = Index::open(&directory).unwrap();
    assert_eq!(index.memory_bytes(), EMPTY_BYTES);
    let starts = (0..600_000).step_by(10_000);
    for start in starts.clone() {
        insert_range(&index, start..start + 10_000);
        assert!(index.memory_bytes() <= 32 * index.len() + EMPTY_BYTES);
    }
    assert_contains_exactly(&index, 0..600_000);
    for start in starts.take(59) {
        remove_range(&index, start..start + 10_000);
        assert!(index.memory_bytes() <= 32 * index.len() + EMPTY_BYTES + 4096);
    }
    assert_contains_exactly(&index, 590_000..600_000);
}

#[test]
fn readers_see_every_entry_during_moves_and_resizes() {
    let directory = tempfile::tempdir().unwrap();
    let index = Index::open(&directory).unwrap();
    insert_range(&index, 0..3000);
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for round in 0..300 {
                let added = 10_000 + round * 20_000
                    ..if round % 50 == 0 { 30_000 } else { 17_000 } + round * 20_000;
                insert_range(&index, added.clone());
                remove_range(&index, added);
            }
            is_done.store(true, Ordering::Relaxed);
        });
        let expected: Vec<_> = (0..3100)
            .map(|number| (number < 3000).then(|| create_features(number)))
            .collect();
        while !is_done.load(Ordering::Relaxed) {
            assert!(lookup_range(&index, 0..3100) == expected);
        }
    });
}

#[test]
fn zero_token_is_not_confused_with_an_empty_slot() {
    let directory = tempfile::tempdir().unwrap();
    let index = Index::open(&directory).unwrap();
    // The other tokens occupy the zero token's bucket first, and then vacate it.
    insert_range(&index, 1..10_000);
    insert_range(&index, 0..1);
    remove_range(&index, 1..10_000);
    remove_range(&index, 0..1);
    assert_contains_exactly(&index, 0..0);
}

#[test]
fn build_merges_repeated_tokens() {
    let directory = tempfile::tempdir().unwrap();
    Index::build(
        &directory,
        create_entries(0..1000).chain(create_entries(5..6)),
        vec![9],
    )
    .unwrap();
    let index = Index::open(&directory).unwrap();
    assert_eq!(
        (index.len(), index.get_durable_marker()),
        (1000, Some(vec![9]))
    );
    assert_eq!(index.get(&create_token(5)).unwrap().report_count(), 2);
    assert_eq!(index.get(&create_token(6)), Some(create_features(6)));
}

#[test]
fn checkpoint_appends_only_the_changes() {
    let directory = tempfile::tempdir().unwrap();
    Index::build(&directory, create_entries(0..10_000), vec![0]).unwrap();
    let index = Index::open(&directory).unwrap();
    let (files, byte_count) = (
        list_files(directory.path()),
        count_disk_bytes(directory.path()),
    );
    insert_range(&index, 10_000..10_100);
    index.checkpoint(vec![1]).wait().unwrap();
    assert!(files.iter().all(|path| path.exists()));
    assert!(count_disk_bytes(directory.path()) - byte_count < 100 * 20 + 16);
}

#[test]
fn failed_checkpoint_is_included_in_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let index = Index::open(&directory).unwrap();
    let obstacle = directory.path().join("catalog.new");
    fs::create_dir(&obstacle).unwrap();
    insert_range(&index, 0..10);
    assert!(matches!(
        index.checkpoint(vec![1]).wait(),
        Err(IndexError::Io { .. })
    ));
    assert_eq!(index.get_durable_marker(), None);
    fs::remove_dir(&obstacle).unwrap();
    insert_range(&index, 10..20);
    index.checkpoint(vec![2]).wait().unwrap();
    drop(index);
    assert_contains_exactly(&Index::open(&directory).unwrap(), 0..20);
}

#[test]
fn compaction_preserves_the_state_when_interrupted_and_frees_the_logs() {
    let directory = tempfile::tempdir().unwrap();
    Index::build(&directory, create_entries(0..80_000), vec![0]).unwrap();
    let mut index = Index::open(&directory).unwrap();
    insert_range(&index, 0..100_000);
    remove_range(&index, 0..60_000);
    // Dropping the index stops a compaction after one step per queued job.
    for end in 100_001..100_004 {
        index.checkpoint(vec![1]);
        insert_range(&index, end - 1..end);
        index.checkpoint(vec![2]);
        drop(index);
        index = Index::open(&directory).unwrap();
        assert_contains_exactly(&index, 60_000..end);
    }
    let mut earlier_snapshot = index.open_snapshot().wait().unwrap();
    remove_range(&index, 60_000..60_001);
    index.checkpoint(vec![3]).wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while count_disk_bytes(directory.path()) > 41_000 * 20 {
        assert!(Instant::now() < deadline, "the compaction did not finish");
        thread::sleep(Duration::from_millis(10));
    }
    drop(index);
    let index = Index::open(&directory).unwrap();
    assert_contains_exactly(&index, 60_001..100_003);

    let stream = earlier_snapshot.read_chunk(usize::MAX).unwrap().unwrap();
    drop(index);
    install_stream(&directory, &stream, 1 << 16).unwrap();
    assert_contains_exactly(&Index::open(&directory).unwrap(), 60_000..100_003);
}

#[test]
fn corruption_that_a_background_compaction_finds_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    Index::build(&directory, create_entries(0..80_000), vec![0]).unwrap();
    let index = Index::open(&directory).unwrap();
    for path in list_files(directory.path()) {
        if path.extension().is_some() {
            let mut contents = fs::read(&path).unwrap();
            contents.iter_mut().for_each(|byte| *byte ^= 4);
            fs::write(path, contents).unwrap();
        }
    }
    assert_eq!(index.get_corruption(), None);
    insert_range(&index, 80_000..200_000);
    index.checkpoint(vec![1]).wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while index.get_corruption().is_none() {
        assert!(Instant::now() < deadline, "no corruption was reported");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn damage_to_any_file_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    install_stream(&directory, FIXTURE, 100).unwrap();
    for path in list_files(directory.path()) {
        let original = fs::read(&path).unwrap();
        let mut altered = original.clone();
        altered[original.len() / 2] ^= 4;
        for contents in [
            Some(&altered[..]),
            Some(&original[..original.len() - 1]),
            None,
        ] {
            contents
                .map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes))
                .unwrap();
            assert!(
                matches!(Index::open(&directory), Err(IndexError::Corrupt { .. })),
                "{path:?}"
            );
        }
        // Bytes after the committed length of an entry file are a crash's uncommitted tail.
        let tail: &[u8] = if path.extension().is_some() {
            &[0xff; 33]
        } else {
            &[]
        };
        fs::write(&path, [&original, tail].concat()).unwrap();
    }
    assert_contains_exactly(&Index::open(&directory).unwrap(), 2..12);
}

#[test]
fn snapshot_replaces_another_replica_durably() {
    let [source_directory, target_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    Index::build(&source_directory, create_entries(0..500), vec![0]).unwrap();
    let source = Index::open(&source_directory).unwrap();
    remove_range(&source, 0..100);
    source.checkpoint(vec![7]);
    insert_range(&source, 500..600);

    Index::build(&target_directory, create_entries(900..1000), vec![1]).unwrap();
    install_stream(&target_directory, &read_snapshot(&source), 3).unwrap();
    let target = Index::open(&target_directory).unwrap();
    assert_contains_exactly(&target, 100..500);
    assert_eq!(target.get_durable_marker(), Some(vec![7]));
    insert_range(&target, 500..510);
    target.checkpoint(vec![8]);
    drop(target);

    let target = Index::open(&target_directory).unwrap();
    assert_contains_exactly(&target, 100..510);
}

#[test]
fn version_1_fixtures_are_readable() {
    let directory = tempfile::tempdir().unwrap();
    for path in list_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v1")) {
        fs::copy(&path, directory.path().join(path.file_name().unwrap())).unwrap();
    }
    let index = Index::open(&directory).unwrap();
    assert_contains_exactly(&index, 0..2);
    drop(index);
    install_stream(&directory, FIXTURE, 100).unwrap();
    let index = Index::open(&directory).unwrap();
    assert_contains_exactly(&index, 2..12);
    assert_eq!(index.get_durable_marker().unwrap(), b"fixture");
}

#[test]
fn version_2_fixture_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    install_stream(&directory, include_bytes!("fixtures/v2.snapshot"), 100).unwrap();
    assert_eq!(
        Index::open(&directory).unwrap().get(&create_token(1)),
        Some(create_features(1).with_service_level(4))
    );
}

#[test]
fn version_3_fixture_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    let expected = create_features(1).with_staging_generation(40_000);
    install_stream(&directory, include_bytes!("fixtures/v3.snapshot"), 100).unwrap();
    let index = Index::open(&directory).unwrap();
    assert_eq!(index.get(&create_token(1)), Some(expected));
}
