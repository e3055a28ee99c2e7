//! Lost, truncated and reordered engine files, and failed transactions.

use std::fs;
use std::path::{Path, PathBuf};

use openraft::RaftSnapshotBuilder;
use tempfile::TempDir;

use super::formats::assert_corrupt;
use super::{apply_entries, open_storage};
use crate::engine::executor::Failure;
use crate::state::applied::RECORDS;
use crate::state::operations::Operation;
use crate::state::schema::create_report_key;
use crate::storage::Storage;
use crate::test_data::{create_entry, create_report};
use crate::types::config::StoreOptions;

const DATABASES: [&str; 2] = ["log", "state-0/records"];
/// The last bytes of each batch in a journal.
const BATCH_TRAILER: &[u8] = b"FJL\x03";
/// The offset of a batch's sequence number, which has 8 bytes in little-endian order.
const SEQUENCE_NUMBER_OFFSET: usize = 5;

async fn open_default_storage(directory: &TempDir) -> Storage {
    let options = StoreOptions::default();
    open_storage(directory.path(), &options).await.unwrap()
}

pub(super) async fn close_storage(storage: Storage) {
    let log = std::sync::Arc::downgrade(&storage.log.database.rows);
    drop(storage);
    while log.strong_count() > 0 {
        tokio::task::yield_now().await;
    }
}

/// Logs and applies five entries, and flushes both databases after `flushed_count` of them.
async fn create_directory(flushed_count: u8) -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut storage = open_default_storage(&directory).await;
    for index in 0..5 {
        let report = create_report(&format!("case-{index}"), &[index]);
        let entry = create_entry(index.into(), None, vec![Operation::Save(report)]);
        storage.log.append_and_sync(entry.clone()).await.unwrap();
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        if index + 1 == flushed_count {
            let state = storage.machine.get_current().state;
            let log_version = storage.log.database.rows.get_version();
            for version in [log_version, state.database.get_version().unwrap()] {
                for keyspace in &version.keyspaces {
                    keyspace.raw.rotate_memtable_and_wait().unwrap();
                }
            }
        }
    }
    close_storage(storage).await;
    directory
}

fn edit_journal(database: &Path, edit_batches: impl FnOnce(&mut Vec<Vec<u8>>)) {
    let path = database.join("0.jnl");
    let journal = fs::read(&path).unwrap();
    let mut start = 0;
    let mut batches: Vec<_> = memchr::memmem::find_iter(&journal, BATCH_TRAILER)
        .map(|index| index + BATCH_TRAILER.len())
        .map(|end| journal[std::mem::replace(&mut start, end)..end].to_vec())
        .collect();
    assert!(batches.len() >= 5, "{} batches", batches.len());
    edit_batches(&mut batches);
    fs::write(path, batches.concat()).unwrap();
}

/// Returns a table file of the keyspace that was created last.
fn find_table(database: &Path) -> PathBuf {
    let keyspaces = fs::read_dir(database.join("keyspaces")).unwrap();
    let keyspace = keyspaces.map(|entry| entry.unwrap().path()).max().unwrap();
    let tables = fs::read_dir(keyspace.join("tables")).unwrap();
    let paths = tables.map(|entry| entry.unwrap().path());
    paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap()
}

#[tokio::test]
async fn database_without_a_journal_is_corrupt() {
    for database in DATABASES {
        let directory = create_directory(5).await;
        fs::remove_file(directory.path().join(database).join("0.jnl")).unwrap();
        assert_corrupt(directory.path(), database).await;
    }
}

#[tokio::test]
async fn gap_before_the_last_batch_is_corrupt() {
    // Each range counts back from the last batch.
    for (flushed_count, gap) in [(0, 1..2), (0, 1..usize::MAX), (2, 1..3), (2, 1..usize::MAX)] {
        let directory = create_directory(flushed_count).await;
        edit_journal(&directory.path().join(DATABASES[1]), |batches| {
            batches.drain(batches.len().saturating_sub(gap.end)..batches.len() - gap.start);
        });
        assert_corrupt(directory.path(), &format!("{flushed_count} {gap:?}")).await;
    }
}

#[tokio::test]
async fn earlier_journal_of_another_database_is_corrupt() {
    for database in DATABASES {
        let [directory, other] = [create_directory(0).await, create_directory(0).await];
        let mut foreign_batches = Vec::new();
        edit_journal(&other.path().join(database), |batches| {
            foreign_batches = batches[..3].to_vec();
        });
        edit_journal(&directory.path().join(database), |batches| {
            batches.splice(..3, foreign_batches);
        });
        assert_corrupt(directory.path(), database).await;
    }
}

#[tokio::test]
async fn version_whose_completion_cannot_be_read_is_not_deleted() {
    let directory = create_directory(0).await;
    let version_path = directory.path().join("log.1");
    fs::create_dir(&version_path).unwrap();
    // A loop of links makes `stat` fail with another error than a missing file does.
    std::os::unix::fs::symlink("COMPLETE", version_path.join("COMPLETE")).unwrap();
    let result = open_storage(directory.path(), &StoreOptions::default()).await;
    assert!(result.is_err() && version_path.exists());
}

#[tokio::test]
async fn retraction_of_an_unknown_id_schedules_a_compaction() {
    let directory = create_directory(0).await;
    let mut storage = open_default_storage(&directory).await;
    let report_id = "never-committed".to_owned();
    let entry = create_entry(5, Some(7), vec![Operation::Retract { report_id }]);
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    let erasure = *storage.machine.get_current().state.erasure.lock();
    assert_eq!(erasure.pending_since_ms, Some(7));
}

#[tokio::test]
async fn lost_vote_before_later_entries_is_corrupt() {
    use openraft::storage::RaftLogStorage;

    let directory = create_directory(0).await;
    let mut storage = open_default_storage(&directory).await;
    let vote = crate::types::log_ids::Vote::new(9, Default::default());
    storage.log.save_vote(&vote).await.unwrap();
    let entry = create_entry(5, None, Vec::new());
    storage.log.append_and_sync(entry).await.unwrap();
    close_storage(storage).await;
    edit_journal(&directory.path().join("log"), |batches| {
        batches.remove(5);
    });
    assert_corrupt(directory.path(), "lost vote").await;
}

#[tokio::test]
async fn journal_without_its_last_batches_opens_as_an_old_disk() {
    let directory = create_directory(2).await;
    for database in DATABASES {
        edit_journal(&directory.path().join(database), |batches| {
            batches.truncate(batches.len() - 2);
        });
    }
    let mut storage = open_default_storage(&directory).await;
    assert_eq!(storage.machine.get_current().state.index.len(), 3);
    let entry = create_entry(3, None, vec![Operation::Save(create_report("new", &[9]))]);
    storage.log.append_and_sync(entry.clone()).await.unwrap();
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    close_storage(storage).await;
    let storage = open_default_storage(&directory).await;
    assert_eq!(storage.machine.get_current().state.index.len(), 4);
}

#[tokio::test]
async fn journal_whose_tail_is_zeroed_opens_as_an_old_disk() {
    // The offsets cover the headers of the last batch and of its first row.
    for offset in 0..40 {
        let directory = create_directory(0).await;
        edit_journal(&directory.path().join("log"), |batches| {
            batches.last_mut().unwrap()[offset..].fill(0);
        });
        let storage = open_default_storage(&directory).await;
        assert_eq!(storage.log.get_last_log_id().unwrap().index, 3, "{offset}");
    }
}

#[tokio::test]
async fn altered_sequence_number_is_corrupt() {
    for database in DATABASES {
        for (distance, sequence_number) in [(2, 1), (2, 1 << 20), (1, u64::MAX / 2 + 9)] {
            let directory = create_directory(0).await;
            edit_journal(&directory.path().join(database), |batches| {
                let index = batches.len() - distance;
                batches[index][SEQUENCE_NUMBER_OFFSET..][..8]
                    .copy_from_slice(&u64::to_le_bytes(sequence_number));
            });
            assert_corrupt(directory.path(), &format!("{database} {sequence_number}")).await;
        }
    }
}

#[tokio::test]
async fn table_shorter_than_its_trailer_is_corrupt() {
    for database in DATABASES {
        for length in [0, 30] {
            let directory = create_directory(5).await;
            fs::write(
                find_table(&directory.path().join(database)),
                vec![0; length],
            )
            .unwrap();
            assert_corrupt(directory.path(), &format!("{database} {length}")).await;
        }
    }
}

#[tokio::test]
async fn verification_after_a_poisoned_engine_finds_a_corrupt_block() {
    let poisoned = crate::engine::database::convert_error(fjall::Error::Poisoned);
    assert_eq!(Failure::from_error(&poisoned), Failure::Unexplained);

    let directory = TempDir::new().unwrap();
    let mut storage = open_default_storage(&directory).await;
    let saves = (0..2_000).map(|number| create_report(&format!("case-{number}"), &[number as u8]));
    let entry = create_entry(0, None, saves.map(Operation::Save).collect());
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    let state = storage.machine.get_current().state;
    storage.rewrite_state(&state, u64::MAX).await.unwrap();
    storage.verify_tables().await.unwrap();
    drop(state);
    close_storage(storage).await;

    // A rewrite creates `records` first, as keyspace 1.
    let tables = directory
        .path()
        .join("state-0/records.1/keyspaces/1/tables");
    let path = fs::read_dir(tables)
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut table = fs::read(&path).unwrap();
    let index = table.len() / 2;
    table[index] ^= 1;
    fs::write(path, table).unwrap();
    let storage = open_default_storage(&directory).await;
    assert!(storage.verify_tables().await.is_err());
    assert_eq!(storage.disk.get_failure(), Some(Failure::Corrupt));
}

#[tokio::test]
async fn failed_transaction_ends_all_writes_and_checkpoints() {
    let directory = create_directory(0).await;
    let mut storage = open_default_storage(&directory).await;
    let state = storage.machine.get_current().state;
    let undecodable_row = (RECORDS, create_report_key("bad").into(), Some("?".into()));
    state.database.write_rows(vec![undecodable_row]).unwrap();
    let entry = create_entry(5, None, vec![Operation::Save(create_report("bad", &[9]))]);
    assert!(
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .is_err()
    );

    let marker = state.index.get_durable_marker();
    assert!(storage.rewrite_state(&state, u64::MAX).await.is_err());
    assert!(storage.machine.build_snapshot().await.is_err());
    assert!(storage.prepare_for_run().await.is_err());
    assert_eq!(state.index.get_durable_marker(), marker);
}
