//! Reads the rows that the saves of a large transaction need on other threads, ahead of the serial
//! apply (journal/design/bulk-import.md).

use std::io;
use std::sync::{LazyLock, mpsc};
use std::thread::{Builder, Scope};

use foldhash::HashSet;
use nilhaven_crypto::Token;
use openraft::EntryPayload;

use crate::state::applied::State;
use crate::state::operations::{Entry, Operation};
use crate::state::reports::search::list_search_keys;
use crate::state::schema::Record;
use crate::state::transaction::PendingTally;
use crate::types::report::StoredReport;

/// A smaller transaction is not worth starting a thread.
pub(crate) const MIN_PARALLEL_ITEMS: usize = 256;
/// Results in one message. The apply waits for the first, so it is short.
const CHUNK_REPORTS: usize = 32;
/// Readers contend for `fjall`'s locks and block cache, but in a large store a lookup reads several files.
const MAX_READER_COUNT: usize = 4;
/// The readers leave the other cores to queries.
const CORES_PER_READER: usize = 4;

static READER_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (core_count / CORES_PER_READER).clamp(1, MAX_READER_COUNT)
});

/// What the committed state has for one save, and the keys that it adds.
pub(crate) struct SaveInputs {
    pub record: Option<Record<'static>>,
    pub search_keys: Vec<Vec<u8>>,
    /// The tallies of some of the report's tokens.
    pub tallies: Vec<(Token, PendingTally)>,
}

/// Yields the inputs of each save in order. It ends early if a reader fails, after which the apply
/// reads the rows itself and reports the cause.
pub(crate) type ReadAhead = Box<dyn Iterator<Item = SaveInputs>>;

/// Starts to read the inputs of the saves in `entries`. `state` must not change until `scope` ends.
pub(crate) fn start_read_ahead<'scope>(
    scope: &'scope Scope<'scope, '_>,
    state: &'scope State,
    entries: &'scope [Entry],
) -> Option<ReadAhead> {
    let operations = entries.iter().flat_map(|entry| match &entry.payload {
        EntryPayload::Normal(command) => &command.operations[..],
        _ => &[],
    });
    let reports = Vec::from_iter(operations.filter_map(Operation::get_saved_report));
    if reports.len() < MIN_PARALLEL_ITEMS {
        return None;
    }
    let start_reader = |reader_index| {
        let (sender, receiver) = mpsc::channel();
        let reports = reports.clone();
        let read_chunks = move || {
            let mut read_tokens = HashSet::default();
            let chunks = reports.chunks(CHUNK_REPORTS).skip(reader_index);
            chunks.step_by(*READER_COUNT).try_for_each(|chunk| {
                let inputs = (chunk.iter())
                    .map(|report| read_inputs(state, report, &mut read_tokens))
                    .collect::<io::Result<Vec<_>>>();
                sender.send(inputs.ok()?).ok()
            })
        };
        create_helper().spawn_scoped(scope, read_chunks).ok()?;
        Some(receiver)
    };
    let receivers: Vec<_> = (0..*READER_COUNT)
        .map(start_reader)
        .collect::<Option<_>>()?;
    let chunks = (0..receivers.len())
        .cycle()
        .map_while(move |reader_index| receivers[reader_index].recv().ok());
    // Unfused, the next reader's chunk would be taken for the missing one.
    Some(Box::new(chunks.fuse().flatten()))
}

/// Skips `read_tokens`, whose tallies the transaction has usually loaded by then.
fn read_inputs(
    state: &State,
    report: &StoredReport,
    read_tokens: &mut HashSet<Token>,
) -> io::Result<SaveInputs> {
    let record = state.read_record(&report.content.report_id)?;
    let tallies = (report.tokens.iter())
        .filter(|&&token| record.is_none() && read_tokens.insert(token))
        .map(|&token| Ok((token, PendingTally::read(state, &token)?)))
        .collect::<io::Result<_>>()?;
    Ok(SaveInputs {
        record,
        search_keys: list_search_keys(&state.search_key, report).collect(),
        tallies,
    })
}

pub(crate) fn create_helper() -> Builder {
    Builder::new().name("store-helper".to_owned())
}
