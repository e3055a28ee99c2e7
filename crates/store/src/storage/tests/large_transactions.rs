//! Large transactions read ahead and write behind, which must not change their result.

use fjall::Slice;
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use proptest::prelude::*;
use tempfile::TempDir;

use super::reference::{DAY_MS, generate_operation};
use crate::engine::batch_sequence::SEQUENCE_PREFIX;
use crate::state::applied::{RECORDS, State};
use crate::state::operations::{Entry, Outcome};
use crate::state::transaction::Transaction;
use crate::test_data::{create_entry, create_keys};
use crate::types::config::StoreOptions;

const ENTRY_OPERATIONS: usize = 20;
const LARGE_TRANSACTION_ENTRIES: usize = 25;
const ENTRY_COUNT: usize = 4 * LARGE_TRANSACTION_ENTRIES;

#[derive(Debug, PartialEq)]
struct AppliedResult {
    outcomes: Vec<Vec<Outcome>>,
    index_entries: Vec<Option<Features>>,
    rows: Vec<(Slice, Slice)>,
}

/// There is no runtime, so each transaction starts while the previous one's rows are still deferred.
fn apply_and_reopen(entries: &[Entry], transaction_entries: usize) -> AppliedResult {
    let directory = TempDir::new().unwrap();
    let open_state = || {
        State::open(
            directory.path().to_owned(),
            &StoreOptions::default(),
            &create_keys(),
        )
        .unwrap()
    };
    State::build_empty(directory.path(), &create_keys()).unwrap();
    let (state, mut progress) = open_state();
    let mut outcomes = Vec::new();
    for chunk in entries.chunks(transaction_entries) {
        let mut transaction = Transaction::new(&state, progress).unwrap();
        outcomes.extend(transaction.apply_entries(chunk).unwrap());
        progress = transaction.commit().unwrap();
    }
    drop(state);
    let (state, _) = open_state();
    let version = state.database.get_version().unwrap();
    let rows = version.keyspaces[RECORDS].range(..SEQUENCE_PREFIX);
    AppliedResult {
        outcomes,
        index_entries: Vec::from_iter(
            (0..=u8::MAX).map(|byte| state.index.get(&Token([byte; 16]))),
        ),
        rows: rows.map(|row| row.into_inner().unwrap()).collect(),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(4) })]

    #[test]
    fn large_transactions_give_the_result_of_small_ones(
        operations in prop::collection::vec(generate_operation(1500, u8::MAX), ENTRY_COUNT * ENTRY_OPERATIONS),
    ) {
        let entries = Vec::from_iter(operations.chunks(ENTRY_OPERATIONS).zip(0..).map(|(chunk, index)| {
            // Reports expire only in the second half, because the scan completes a deferred write.
            let day = if index < ENTRY_COUNT as u64 / 2 { -3 } else { index as i64 % 3 };
            create_entry(index, Some(day * DAY_MS), chunk.to_vec())
        }));
        prop_assert!(apply_and_reopen(&entries, 1) == apply_and_reopen(&entries, LARGE_TRANSACTION_ENTRIES));
    }
}
