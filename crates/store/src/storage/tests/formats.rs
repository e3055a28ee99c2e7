//! Pins the disk and snapshot formats, and checks their parsers on malformed input.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use nilhaven_crypto::Token;
use nilhaven_scoring::ScorerSettings;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::{RaftLogReader, RaftSnapshotBuilder};
use proptest::prelude::*;
use tempfile::TempDir;

use super::{apply_entries, open_storage, open_with_keys};
use crate::engine::directory::DataDirectory;
use crate::engine::executor::Failure;
use crate::state::applied::RECORDS;
use crate::state::operations::{Entry, Operation, SnapshotMeta};
use crate::state::schema::{ExpiryEntry, Record};
use crate::state::scoring::service_levels::ServiceReply;
use crate::state::standby::shards::BUCKET_COUNT;
use crate::storage::Storage;
use crate::storage::migration::migrate_directory;
use crate::storage::snapshot::{Chunk, Cursor, SnapshotData, SnapshotOffer};
use crate::test_data::{
    convert_to_legacy, create_entry, create_keys, create_plaintext_keys, create_report,
    hash_identifier, mutate_bytes,
};
use crate::types::codec::{decode, encode};
use crate::types::config::StoreOptions;
use crate::types::report::ReportState;

/// A data directory that has logged and applied [`create_fixture_entries`], as a map from each
/// relative path to the file's contents, or to `None` for a directory.
const DIRECTORY_FIXTURE: &[u8] =
    include_bytes!("../../../tests/fixtures/data-directory-v1.postcard");
/// The same in version 2, for [`create_version_2_entries`].
pub(super) const VERSION_2_FIXTURE: &[u8] =
    include_bytes!("../../../tests/fixtures/data-directory-v2.postcard");
/// The chunks of a snapshot of that directory, once it is converted. `UPDATE_FIXTURES=1` rewrites it.
const SNAPSHOT_FIXTURE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/snapshot-v3.postcard"
);
/// A data directory, packed in the same way, whose only entry has opened the fresh window.
const FRESH_WINDOW_FIXTURE: &[u8] =
    include_bytes!("../../../tests/fixtures/fresh-window-v1.postcard");

fn create_fixture_entries() -> Vec<Entry> {
    let save = |report_id, token_numbers| Operation::Save(create_report(report_id, token_numbers));
    vec![
        create_entry(
            0,
            Some(1),
            vec![
                save("case-1", &[1, 2]),
                save("case-2", &[2]),
                save("case-3", &[3]),
            ],
        ),
        create_entry(
            1,
            Some(2),
            vec![Operation::Retract {
                report_id: "case-3".to_owned(),
            }],
        ),
    ]
}

/// Adds a scoring service, a shard, and one of the service's levels.
fn create_version_2_entries() -> Vec<Entry> {
    let identifier = &create_report("probe", &[2]).content.identifiers[0];
    let operations = vec![
        Operation::SetNormalizationVersion(2),
        Operation::SetScorer(ScorerSettings::Service),
        Operation::RaiseEpoch(5),
        Operation::BeginShard {
            id: [7; 8],
            buckets: 0..BUCKET_COUNT,
        },
        Operation::CommitShard {
            id: [7; 8],
            label: vec![9],
        },
        Operation::ApplyServiceReply(ServiceReply {
            read_index: 2,
            levels: vec![(hash_identifier(identifier), vec![(Token([2; 16]), 4)])],
            // The stored entry has 6, a position in the order of the unkeyed hashes.
            swept_hash: None,
        }),
        Operation::Save(create_report("case-4", &[4])),
        Operation::Retract {
            report_id: "case-4".to_owned(),
        },
    ];
    [
        create_fixture_entries(),
        vec![create_entry(2, Some(3), operations)],
    ]
    .concat()
}

async fn assert_version_2_state(storage: &mut Storage) {
    let current = storage.machine.get_current();
    let view = current.state.read_changes(usize::MAX, 0).unwrap();
    assert_eq!(view.position.epoch, 5);
    assert_eq!(view.shards, [(0..BUCKET_COUNT, Some(vec![9]))]);
    assert_eq!(
        view.changes,
        Some(vec![(Token([2; 16]).to_hash(), 1.into(), 4.into())])
    );
    assert_eq!(
        current
            .state
            .index
            .get(&Token([2; 16]))
            .unwrap()
            .service_level(),
        4
    );
    assert_eq!(current.progress.service.sweep, Some((2, 0)));
    assert_eq!(
        current
            .state
            .read_due_jobs(&[0], 0, &Default::default(), 10)
            .unwrap()
            .len(),
        1
    );
    assert_fixture_state(storage).await;
}

fn unpack_directory(path: &Path) {
    unpack_fixture(DIRECTORY_FIXTURE, path);
}

pub(super) fn unpack_fixture(fixture: &[u8], path: &Path) {
    for (name, contents) in decode::<BTreeMap<&str, Option<&[u8]>>>(fixture).unwrap() {
        match contents {
            Some(contents) => fs::write(path.join(name), contents).unwrap(),
            None => fs::create_dir(path.join(name)).unwrap(),
        }
    }
}

async fn assert_fixture_state(storage: &mut Storage) {
    let state = storage.machine.get_current().state;
    let count_reports = |number| {
        state
            .index
            .get(&Token([number; 16]))
            .map(|features| features.report_count())
    };
    assert_eq!([1, 2, 3].map(count_reports), [Some(1), Some(2), None]);
    assert_eq!(
        state
            .read_report("case-1".to_owned())
            .unwrap()
            .unwrap()
            .report,
        Some(create_report("case-1", &[1, 2]))
    );
    assert_eq!(
        state
            .read_report("case-3".to_owned())
            .unwrap()
            .unwrap()
            .state,
        ReportState::Retracted
    );
    let identifier = create_report("probe", &[2]).content.identifiers.remove(0);
    let found = state.search_reports(&identifier, "", 10).unwrap();
    assert!(
        found
            .iter()
            .map(|record| &record.report_id)
            .eq(["case-1", "case-2"])
    );
    assert_eq!(
        state
            .read_report("case-3".to_owned())
            .unwrap()
            .unwrap()
            .report,
        None
    );
    assert!(state.erasure.lock().pending_since_ms.is_some());
    // Expiring the rest reads the stored tally and expiry entries.
    apply_entries(
        &mut storage.machine,
        vec![create_entry(3, Some(i64::MAX), Vec::new())],
    )
    .await
    .unwrap();
    assert!(state.index.is_empty());
}

#[tokio::test]
async fn version_1_data_directory_opens() {
    let directory = TempDir::new().unwrap();
    unpack_directory(directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    storage.prepare_for_run().await.unwrap();
    assert_eq!(
        encode(&storage.log.try_get_log_entries(..).await.unwrap()),
        encode(&convert_to_legacy(create_fixture_entries()))
    );
    assert_fixture_state(&mut storage).await;
}

#[tokio::test]
async fn version_2_data_directory_opens() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(VERSION_2_FIXTURE, directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    assert_eq!(
        encode(&storage.log.try_get_log_entries(..).await.unwrap()),
        encode(&convert_to_legacy(create_version_2_entries()))
    );
    assert_version_2_state(&mut storage).await;
}

/// The conversion takes about 8 s for each million reports, in which the member is omitted.
#[tokio::test]
#[should_panic(expected = "the open has waited for the conversion")]
async fn known_issue_plaintext_directory_opens_before_its_conversion() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(VERSION_2_FIXTURE, directory.path());
    let storage = open_storage(directory.path(), &StoreOptions::default()).await;
    assert_version_2_state(&mut storage.unwrap()).await;
    let has_original = directory.path().join("state-0").exists();
    assert!(has_original, "the open has waited for the conversion");
}

#[tokio::test]
async fn migration_resumes_after_a_crash_at_any_step() {
    let fixtures = [(DIRECTORY_FIXTURE, 2), (VERSION_2_FIXTURE, 3)];
    for ((fixture, entry_count), step_count) in itertools::iproduct!(fixtures, 1..=5) {
        let (converted, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        unpack_fixture(fixture, converted.path());
        migrate_directory(&DataDirectory::open(converted.path(), create_keys()).unwrap()).unwrap();
        unpack_fixture(fixture, directory.path());
        let get_path = |name| directory.path().join(name);
        let take_converted =
            |source, name| fs::rename(converted.path().join(source), get_path(name));
        fs::create_dir(get_path("migrated")).unwrap();
        take_converted("log", "migrated/log").unwrap();
        let steps: [&dyn Fn() -> std::io::Result<()>; 5] = [
            &|| take_converted("state-1", "migrated/state"),
            &|| take_converted("FORMAT", "FORMAT"),
            &|| fs::rename(get_path("migrated/state"), get_path("state-1")),
            &|| fs::remove_dir_all(get_path("log")),
            &|| fs::rename(get_path("migrated/log"), get_path("log")),
        ];
        steps[..step_count].iter().for_each(|step| step().unwrap());
        let mut storage = open_storage(directory.path(), &StoreOptions::default())
            .await
            .unwrap();
        assert_eq!(
            storage.log.try_get_log_entries(..).await.unwrap().len(),
            entry_count
        );
        assert_fixture_state(&mut storage).await;
        assert!(!get_path("migrated").exists() && !get_path("state-0").exists());
    }
}

#[tokio::test]
async fn version_1_fresh_window_is_dropped() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(FRESH_WINDOW_FIXTURE, directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    let expected = create_entry(0, Some(1), Vec::new());
    assert_eq!(encode(&entries), encode(&convert_to_legacy(vec![expected])));
}

async fn write_snapshot_fixture() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(VERSION_2_FIXTURE, directory.path());
    let options = StoreOptions::default();
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let SnapshotData::Local(mut source) = storage.machine.build_snapshot().await.unwrap().snapshot
    else {
        panic!("a built snapshot is local");
    };
    let chunks = Vec::from_iter(source.read_chunks().map(Result::unwrap));
    let offer = source.create_offer(0, SnapshotMeta::default());
    fs::write(SNAPSHOT_FIXTURE_PATH, encode(&(offer, chunks))).unwrap();
}

fn read_snapshot_fixture() -> (SnapshotOffer, Vec<Chunk>) {
    decode(&fs::read(SNAPSHOT_FIXTURE_PATH).unwrap()).unwrap()
}

#[tokio::test]
async fn version_3_snapshot_installs_after_an_interruption_at_any_chunk() {
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        write_snapshot_fixture().await;
    }
    let (offer, chunks) = read_snapshot_fixture();
    for interrupted_count in 0..chunks.len() {
        let (staging, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let open_staging = || DataDirectory::open(staging.path(), create_keys()).unwrap();
        let first_chunks = chunks[..interrupted_count].iter().cloned();
        assert!(
            !open_staging()
                .receive_state(&offer, |_| first_chunks)
                .unwrap()
        );
        let fetch_chunks = |cursor| {
            let mut cursors = vec![Cursor::START];
            for chunk in &chunks {
                cursors.extend(cursors.last().unwrap().advance(chunk));
            }
            let has_index = matches!(cursors[interrupted_count], Cursor::Records { .. });
            let expected_index = if has_index { interrupted_count } else { 0 };
            assert_eq!(cursor, cursors[expected_index]);
            chunks[expected_index..].iter().cloned()
        };
        assert!(open_staging().receive_state(&offer, fetch_chunks).unwrap());
        let incoming = open_staging().take_received_state().unwrap();
        let options = StoreOptions::default();
        let mut storage = open_storage(directory.path(), &options).await.unwrap();
        (storage.machine)
            .install_snapshot(&offer.meta, SnapshotData::Received(incoming))
            .await
            .unwrap();
        assert_version_2_state(&mut storage).await;
    }
}

/// Returns whether a file under `path`, of a closed database, contains `text`.
fn contains_text(path: &Path, text: &str) -> bool {
    if path.is_dir() {
        let mut entries = fs::read_dir(path).unwrap();
        return entries.any(|entry| contains_text(&entry.unwrap().path(), text));
    }
    memchr::memmem::find(&fs::read(path).unwrap(), text.as_bytes()).is_some()
}

#[tokio::test]
async fn content_that_version_1_retracted_leaves_the_files() {
    let directory = TempDir::new().unwrap();
    unpack_directory(directory.path());
    for name in ["log", "state-0"] {
        assert!(contains_text(&directory.path().join(name), "device-3"));
    }
    let options = StoreOptions::default();
    let mut storage = open_with_keys(directory.path(), &options, create_plaintext_keys())
        .await
        .unwrap();
    let current = storage.machine.get_current();
    storage
        .rewrite_state(&current.state, u64::MAX)
        .await
        .unwrap();
    storage
        .log
        .purge(current.progress.applied.unwrap())
        .await
        .unwrap();
    storage.rewrite_log().await.unwrap();
    drop((current, storage));
    // The log's writer task closes its database once it runs.
    tokio::task::yield_now().await;
    assert!(contains_text(directory.path(), "device-1"));
    assert!(!contains_text(directory.path(), "device-3"));
}

#[test]
fn malformed_snapshot_is_refused_and_leaves_no_files() {
    let path = TempDir::new().unwrap();
    let directory = DataDirectory::open(path.path(), create_keys()).unwrap();
    let (offer, chunks) = read_snapshot_fixture();
    let mut streams = Vec::new();
    for position in 0..chunks.len() {
        let mut truncated = chunks.clone();
        if let Chunk::Index(bytes) | Chunk::Records { rows: bytes, .. } = &mut truncated[position] {
            bytes.truncate(bytes.len() - 1);
            streams.push(truncated);
        }
        for repeated_chunk in &chunks[..chunks.len() - 1] {
            let mut repeated = chunks.clone();
            repeated.insert(position, repeated_chunk.clone());
            streams.push(repeated);
        }
    }
    for (index, stream) in streams.into_iter().enumerate() {
        let result = directory.receive_state(&offer, |_| stream.into_iter());
        assert!(result.is_err(), "stream {index}");
    }
    assert_eq!(
        fs::read_dir(path.path()).unwrap().count(),
        ["FORMAT", "LOCK", "attestation-1"].len()
    );
}

/// Opens the fixture with one byte flipped. It may fail, or open at an earlier log position as an
/// old disk would, but what it holds must be the true state at that position.
async fn open_corrupt_directory(
    fixture: &[u8],
    file: prop::sample::Index,
    position: prop::sample::Index,
    mask: u8,
) {
    let directory = TempDir::new().unwrap();
    unpack_fixture(fixture, directory.path());
    let files: BTreeMap<&str, Option<&[u8]>> = decode(fixture).unwrap();
    let files: Vec<_> = files
        .into_iter()
        .filter_map(|(name, contents)| Some((name, contents.filter(|bytes| !bytes.is_empty())?)))
        .collect();
    let (name, contents) = file.get(&files);
    let mut contents = contents.to_vec();
    *position.get_mut(&mut contents) ^= mask;
    fs::write(directory.path().join(name), contents).unwrap();

    let Ok(mut storage) = open_storage(directory.path(), &StoreOptions::default()).await else {
        return;
    };
    let Ok(()) = storage.prepare_for_run().await else {
        return;
    };
    let current = storage.machine.get_current();
    let (token_count, record_count) = match current.progress.applied.map(|log_id| log_id.index) {
        None => (0, 0),
        Some(0) => (3, 3),
        Some(1) => (2, 3),
        Some(_) => (2, 4),
    };
    assert_eq!(current.state.index.len(), token_count, "{name}");
    if let Ok(records) = current.state.read_reports(None, 10, usize::MAX) {
        assert_eq!(records.len(), record_count, "{name}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(std::env::var("PROPTEST_CASES").map_or(32, |count| count.parse().unwrap())))]

    #[test]
    fn corrupt_byte_on_disk_never_yields_a_wrong_state(version in 0..2usize, file: prop::sample::Index, position: prop::sample::Index, mask in 1..=u8::MAX) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(open_corrupt_directory([DIRECTORY_FIXTURE, VERSION_2_FIXTURE][version], file, position, mask));
    }
}

pub(super) async fn assert_corrupt(path: &Path, description: &str) {
    let error = open_storage(path, &StoreOptions::default()).await.err();
    let failure = error.as_ref().map(Failure::from_error);
    assert_eq!(failure, Some(Failure::Corrupt), "{description}: {error:?}");
}

#[tokio::test]
async fn damaged_engine_metadata_is_reported_as_corruption() {
    let files: BTreeMap<&str, Option<&[u8]>> = decode(DIRECTORY_FIXTURE).unwrap();
    let mut case_count = 0;
    for (name, contents) in files {
        let file_name = name.rsplit('/').next().unwrap();
        let is_keyspace = contents.is_none() && file_name.parse::<u64>().is_ok();
        if !is_keyspace && !["current", "version"].contains(&file_name) {
            continue;
        }
        let directory = TempDir::new().unwrap();
        unpack_directory(directory.path());
        fs::rename(
            directory.path().join(name),
            directory.path().join("removed"),
        )
        .unwrap();
        assert_corrupt(directory.path(), &format!("without {name}")).await;
        if file_name == "current" {
            let directory = TempDir::new().unwrap();
            unpack_directory(directory.path());
            let number = u64::from_le_bytes(*contents.unwrap().first_chunk().unwrap());
            let path = directory
                .path()
                .join(name)
                .with_file_name(format!("v{number}"));
            let mut manifest = fs::read(&path).unwrap();
            manifest[0] ^= 1;
            fs::write(path, manifest).unwrap();
            assert_corrupt(directory.path(), &format!("manifest of {name}")).await;
        }
        case_count += 1;
    }
    // Two databases, with five keyspaces including those of `fjall` itself.
    assert_eq!(case_count, 2 + 2 * 5);
}

#[tokio::test]
async fn records_that_are_ahead_of_a_corrupt_journal_are_refused() {
    let directory = TempDir::new().unwrap();
    let options = StoreOptions::default();
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    apply_entries(&mut storage.machine, create_fixture_entries())
        .await
        .unwrap();
    let state = storage.machine.get_current().state;
    state.database.get_version().unwrap().keyspaces[RECORDS]
        .raw
        .rotate_memtable_and_wait()
        .unwrap();

    // The records are flushed, and their index changes are only in the journal.
    let copy = TempDir::new().unwrap();
    drop((state, storage));
    fs::rename(
        directory.path().join("state-0"),
        copy.path().join("state-0"),
    )
    .unwrap();
    let journal_path = copy.path().join("state-0/records/0.jnl");
    let mut journal = fs::read(&journal_path).unwrap();
    journal[0] = u8::MAX;
    fs::write(journal_path, journal).unwrap();
    assert_corrupt(copy.path(), "corrupt journal").await;
}

fn encode_sample_record() -> Vec<u8> {
    let record = Record {
        purged: None,
        history: 0,
        state: ReportState::Live,
        is_erased: false,
        report: Some(std::borrow::Cow::Owned(create_report("case-1", &[1, 2]))),
    };
    record.encode()
}

proptest! {
    #[test]
    fn mutated_record_is_refused_or_round_trips(bytes in mutate_bytes(encode_sample_record())) {
        crate::fuzzing::check_record(&bytes);
    }

    #[test]
    fn expiry_keys_round_trip_in_order(first: (i64, String), second: (i64, String)) {
        let [first, second] = [first, second].map(|(expires_at_ms, report_id)| ExpiryEntry { expires_at_ms, report_id });
        prop_assert_eq!(first.to_key().cmp(&second.to_key()), first.cmp(&second));
        prop_assert_eq!(ExpiryEntry::from_key(&first.to_key()).unwrap(), first);
    }
}
