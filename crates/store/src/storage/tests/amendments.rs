//! Amendments beside the store's other changes of a report.

use nilhaven_crypto::Token;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::operations::{Operation, Outcome};
use crate::state::transaction::Transaction;
use crate::test_data::{create_entry, create_report};
use crate::types::config::StoreOptions;
use crate::types::report::SaveOutcome::{Conflict, Duplicate};

#[tokio::test]
async fn retokenization_of_an_earlier_revision_does_not_undo_an_amendment_which_needs_an_erasure() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let (saved, mut amended) = (create_report("case-1", &[1]), create_report("case-1", &[2]));
    amended.content.revision = 2;
    let commands = [
        vec![
            Operation::Save(saved.clone()),
            Operation::Amend(amended.clone()),
        ],
        vec![Operation::Retokenize(saved)],
    ];
    for (index, operations) in (0..).zip(commands) {
        apply_entries(
            &mut storage.machine,
            vec![create_entry(index, Some(7), operations)],
        )
        .await
        .unwrap();
        let state = storage.machine.get_current().state;
        let record = state.read_report("case-1".to_owned()).unwrap().unwrap();
        assert_eq!(record.report.as_ref(), Some(&amended));
        assert_eq!(state.index.get(&Token([1; 16])), None);
        assert_eq!(state.erasure.lock().pending_since_ms, Some(7));
    }
}

#[tokio::test]
async fn late_retry_of_a_replaced_amendment_needs_another_erasure() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let create_amendment = |revision: u8| {
        let mut report = create_report("case-1", &[revision]);
        report.content.revision = revision.into();
        Operation::Amend(report)
    };
    let operations = vec![
        Operation::Save(create_report("case-1", &[1])),
        create_amendment(2),
        create_amendment(3),
        Operation::Compact,
    ];
    let entries = vec![
        create_entry(0, Some(7), operations),
        create_entry(1, Some(8), vec![create_amendment(2)]),
    ];
    apply_entries(&mut storage.machine, entries).await.unwrap();
    let state = storage.machine.get_current().state;
    assert_eq!(state.index.get(&Token([2; 16])), None);
    assert_eq!(state.erasure.lock().pending_since_ms, Some(8));
}

#[tokio::test]
async fn save_is_a_duplicate_only_with_the_original_or_the_current_level() {
    for (amended_token, expected) in [
        (1, [Duplicate, Duplicate, Conflict]),
        (2, [Duplicate, Conflict, Conflict]),
    ] {
        let directory = TempDir::new().unwrap();
        let storage = open_storage(directory.path(), &StoreOptions::default())
            .await
            .unwrap();
        let create_revision = |token, revision, level| {
            let mut report = create_report("case-1", &[token]);
            (report.content.revision, report.content.level) = (revision, Some(level));
            report
        };
        let writes = vec![
            Operation::Save(create_revision(1, 1, 1)),
            Operation::Amend(create_revision(amended_token, 2, 2)),
        ];
        let retries = [1, 2, 4].map(|level| Operation::Save(create_revision(1, 1, level)));
        let entries = vec![
            create_entry(0, Some(7), writes),
            create_entry(1, Some(7), retries.into()),
        ];
        let current = storage.machine.get_current();
        let mut transaction = Transaction::new(&current.state, current.progress).unwrap();
        let outcomes = transaction.apply_entries(&entries).unwrap();
        assert_eq!(outcomes[1], expected.map(Outcome::Save));
    }
}
