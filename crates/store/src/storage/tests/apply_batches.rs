//! A state that lags far behind the log catches up in bounded memory.

use futures::TryStreamExt;
use openraft::RaftLogReader;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::operations::{Entry, Operation};
use crate::storage::log::MAX_APPLY_BATCH_BYTES;
use crate::test_data::{create_entry, create_report};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;

#[tokio::test]
async fn large_batch_is_loaded_in_part_and_applied_whole() {
    const ENTRY_COUNT: u64 = 400;
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    for index in 0..ENTRY_COUNT {
        let save = Operation::Save(create_report(&format!("{index:0120}"), &[1]));
        let entry = create_entry(index, None, vec![save; 400]);
        storage.log.append_and_sync(entry).await.unwrap();
    }
    let whole_entries = storage.log.try_get_log_entries(..).await.unwrap();
    assert!(encode(&whole_entries).len() > 3 * MAX_APPLY_BATCH_BYTES);

    let batch: Vec<Entry> = storage
        .log
        .entries_stream(..)
        .await
        .try_collect()
        .await
        .unwrap();
    assert!(encode(&batch).len() < MAX_APPLY_BATCH_BYTES * 3 / 2);
    apply_entries(&mut storage.machine, batch).await.unwrap();
    let state = storage.machine.get_current().state;
    let reports = state.read_reports(None, usize::MAX, usize::MAX).unwrap();
    assert_eq!(reports.len() as u64, ENTRY_COUNT);
}
