//! Takes work off the serial apply of a large transaction (journal/bulk-import.md).

use std::sync::mpsc;
use std::thread::{Builder, Scope};

use openraft::EntryPayload;

use super::schema::create_report_key;
use super::state::{RECORDS, State};
use crate::raft_types::{Entry, Operation};

/// A smaller transaction is not worth starting a thread.
pub(super) const MIN_PARALLEL_ITEMS: usize = 256;
/// Results in one message. The apply waits for the first, so it is short.
const CHUNK_REPORTS: usize = 64;

/// For each save in `entries`, in order, whether `state` is known to have no record of its ID.
/// It may end early.
pub(super) type AbsenceFlags = std::iter::Flatten<mpsc::IntoIter<Vec<bool>>>;

/// Starts to look up the saves' report IDs. `state` must not change until `scope` ends.
pub(super) fn find_absent_reports<'scope>(
    scope: &'scope Scope<'scope, '_>,
    state: &'scope State,
    entries: &'scope [Entry],
) -> Option<AbsenceFlags> {
    let operations = entries.iter().flat_map(|entry| match &entry.payload {
        EntryPayload::Normal(command) => &command.operations[..],
        _ => &[],
    });
    let report_ids = Vec::from_iter(operations.filter_map(|operation| match operation {
        Operation::Save(report) => Some(report.content.report_id.as_str()),
        _ => None,
    }));
    if report_ids.len() < MIN_PARALLEL_ITEMS {
        return None;
    }
    let (sender, receiver) = mpsc::channel();
    let look_up = move || {
        let version = state.database.get_version();
        // After an error, the apply reads the row itself and reports the cause.
        let is_absent = |report_id: &&str| {
            let result = version.keyspaces[RECORDS].contains_key(create_report_key(report_id));
            result.is_ok_and(|is_stored| !is_stored)
        };
        for chunk in report_ids.chunks(CHUNK_REPORTS) {
            let _ = sender.send(chunk.iter().map(is_absent).collect());
        }
    };
    create_helper().spawn_scoped(scope, look_up).ok()?;
    Some(receiver.into_iter().flatten())
}

pub(super) fn create_helper() -> Builder {
    Builder::new().name("store-helper".to_owned())
}
