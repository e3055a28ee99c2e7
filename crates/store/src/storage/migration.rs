//! Converts a data directory of formats 1 to 3, which are in plaintext, to the current format.
//!
//! The log and the records are rewritten beside the originals, and the index files are linked.
//! Rewriting `FORMAT` is the commit point: a crash before it leaves the earlier format intact, and the
//! next start completes the renames after it.
//!
//! The nodes of a group convert at different log positions. Converting a state and applying converted
//! entries must therefore give the same result as the reverse order.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use fjall::{Database, Slice};
use nilhaven_crypto::storage::{SearchKey, StorageKeys};
use openraft::EntryPayload;

use super::initial::clone_directory;
use super::log_database::LOG_KEYSPACES;
use super::migration_v1;
use crate::engine::batch_sequence::{BatchSequence, SEQUENCE_PREFIX};
use crate::engine::database::{convert_error, open_database, open_keyspace, sync_database};
use crate::engine::directory::{DataDirectory, RECORDS_DIRECTORY, sync_path};
use crate::engine::encryption::EncryptedKeyspace;
use crate::engine::rewritable::{DatabaseVersion, find_current_version, list_versions};
use crate::state::applied::{CHANGES, INDEX_DIRECTORY, RECORDS, STATE_KEYSPACES};
use crate::state::operations::{Entry, Operation};
use crate::state::reports::erasure::Erasure;
use crate::state::reports::search::list_search_keys;
use crate::state::schema::{
    ERASURE_KEY, EXPIRY_PREFIX, ExpiryEntry, PROGRESS_KEY, Progress, QUEUE_PREFIX, REPORT_PREFIX,
    RETOKENIZATION_KEY, Record, SEARCH_PREFIX, create_former_tokens_key, create_report_key,
};
use crate::state::scoring::queue::{create_due_key, create_row_key, parse_key_field};
use crate::state::scoring::queue_row::QueueRow;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::report::ReportState;

const CACHE_BYTES: u64 = 1 << 20;
/// Converted rows are sorted in memory, and written as tables once they have this many bytes.
const CHUNK_BYTES: usize = if cfg!(test) { 256 } else { 64 << 20 };
/// `fjall` delays writes from 20 unmerged runs, so the conversion merges them before that.
const MAX_UNMERGED_TABLES: usize = 12;

/// Brings `directory` to the current format. It blocks.
pub(super) fn migrate_directory(directory: &DataDirectory) -> io::Result<()> {
    if let Some(version) = directory.find_plaintext_version()? {
        tracing::info!(version, "encrypting the data directory");
        let migration = Migration {
            is_version_1: version == 1,
            keys: &directory.keys,
            search_key: directory.keys.derive_search_key(),
        };
        let incoming = directory.create_incoming()?;
        if !list_versions(&directory.get_log_path())?.is_empty() {
            migration.convert_log(&directory.get_log_path(), &incoming.path().join("log"))?;
        }
        if let Some(source) = directory.find_state()? {
            migration.convert_state(&source, &incoming.path().join("state"))?;
        }
        directory.commit_migration(incoming)?;
    }
    directory.finish_migration()
}

type PlainRow = (Slice, Slice);

fn open_source(base_path: &Path) -> io::Result<Database> {
    open_database(&find_current_version(base_path)?.1, CACHE_BYTES)
}

fn read_rows(
    source: &Database,
    keyspace_name: &str,
) -> io::Result<impl Iterator<Item = io::Result<PlainRow>>> {
    let keyspace = open_keyspace(source, keyspace_name)?;
    BatchSequence::read_verified(&keyspace)?;
    let rows = keyspace.range(..SEQUENCE_PREFIX);
    Ok(rows.map(|row| row.into_inner().map_err(convert_error)))
}

/// Before format 4, a key had the text of a report ID.
fn parse_plain_id(bytes: &[u8]) -> io::Result<&str> {
    str::from_utf8(bytes).map_err(|_| create_corruption_error("a stored report ID is not UTF-8"))
}

struct Migration<'a> {
    is_version_1: bool,
    keys: &'a StorageKeys,
    search_key: SearchKey,
}

impl Migration<'_> {
    fn convert_log(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let source = open_source(source)?;
        let log = DatabaseVersion::create(destination, LOG_KEYSPACES, CACHE_BYTES, self.keys)?;
        log.keyspaces[0].ingest_rows(read_rows(&source, LOG_KEYSPACES[0])?.map(|row| {
            let (key, value) = row?;
            if !key.starts_with(b"e") {
                return Ok((key, value));
            }
            let mut entry = match self.is_version_1 {
                true => migration_v1::decode_entry(&value)?,
                false => decode::<Entry>(&value)?,
            };
            if let EntryPayload::Normal(command) = &mut entry.payload {
                for operation in Arc::make_mut(&mut command.operations) {
                    self.convert_operation(operation);
                }
            }
            Ok((key, encode(&entry).into()))
        }))?;
        sync_database(&log.database)
    }

    /// A sweep follows the order of the hashes, which changes, so only its end remains meaningful.
    fn convert_operation(&self, operation: &mut Operation) {
        let convert_hash = |hash: &mut u64| *hash = self.search_key.compute_hash(*hash);
        match operation {
            Operation::ApplyServiceReply(reply) => {
                (reply.levels.iter_mut()).for_each(|(hash, _)| convert_hash(hash));
                reply.swept_hash.take_if(|hash| *hash < u64::MAX);
            }
            Operation::RecordAnswers(batch) => {
                (batch.answers.iter_mut()).for_each(|answer| convert_hash(&mut answer.hash));
                batch.sweep_position.take_if(|(_, hash)| *hash < u64::MAX);
            }
            Operation::RestoreServiceLevel { hash, .. } => convert_hash(hash),
            _ => {}
        }
    }

    fn convert_state(&self, source_path: &Path, destination: &Path) -> io::Result<()> {
        let index_path = destination.join(INDEX_DIRECTORY);
        fs::create_dir_all(&index_path)?;
        clone_directory(&source_path.join(INDEX_DIRECTORY), &index_path)?;
        let source = open_source(&source_path.join(RECORDS_DIRECTORY))?;
        let path = destination.join(RECORDS_DIRECTORY);
        let state = DatabaseVersion::create(&path, STATE_KEYSPACES, CACHE_BYTES, self.keys)?;
        state.keyspaces[CHANGES].ingest_rows(read_rows(&source, STATE_KEYSPACES[CHANGES])?)?;

        let mut output = RowSorter::new(&state.keyspaces[RECORDS]);
        // Format 1 has no row of erasures, and its log has the content of retracted reports.
        let mut erasure = Erasure::default();
        for row in read_rows(&source, STATE_KEYSPACES[RECORDS])? {
            let (key, value) = row?;
            let value = match self.is_version_1 {
                true => migration_v1::convert_state_row(&key, value)?,
                false => Some(value),
            };
            match (&*key, value) {
                ([EXPIRY_PREFIX | SEARCH_PREFIX, ..], _) | (_, None) => {}
                (ERASURE_KEY, Some(value)) => erasure = decode(&value)?,
                ([REPORT_PREFIX, report_id @ ..], Some(value)) => {
                    let report_id = parse_plain_id(report_id)?;
                    let record = Record::decode(&value, report_id)?;
                    if record.state == ReportState::Retracted {
                        erasure.pending_since_ms = Some(0);
                    }
                    self.convert_record(report_id, record, &mut output)?;
                }
                (key, Some(value)) => self.convert_row(key, &value, &mut output)?,
            }
        }
        output.add_row(ERASURE_KEY, &encode(&erasure))?;
        output.write_chunk()?;
        sync_database(&state.database)?;
        sync_path(destination)
    }

    /// Writes the record, and derives its search and expiry rows again.
    fn convert_record(
        &self,
        report_id: &str,
        mut record: Record,
        output: &mut RowSorter,
    ) -> io::Result<()> {
        if record.state == ReportState::Retracted && record.report.is_some() {
            record = Record::create_tombstone(true);
        }
        if let Some(report) = &record.report {
            let expiry_key = ExpiryEntry::from_report(report).map(|entry| entry.to_key());
            for key in list_search_keys(&self.search_key, report).chain(expiry_key) {
                output.add_row(&key, &[])?;
            }
        }
        output.add_row(&create_report_key(report_id), &record.encode())
    }

    fn convert_row(&self, key: &[u8], value: &[u8], output: &mut RowSorter) -> io::Result<()> {
        if key == PROGRESS_KEY {
            let mut progress: Progress = decode(value)?;
            if let Some((_, next_hash)) = &mut progress.service.sweep {
                *next_hash = 0;
            }
            output.add_row(key, &encode(&progress))
        } else if key.starts_with(&[QUEUE_PREFIX]) {
            let hash = self.search_key.compute_hash(parse_key_field(key, 1)?);
            let row: QueueRow = decode(value)?;
            output.add_row(&create_due_key(row.get_lane(), row.get_due_ms(), hash), &[])?;
            output.add_row(&create_row_key(hash), value)
        } else if let Some(report_id) = key.strip_prefix(RETOKENIZATION_KEY) {
            output.add_row(&create_former_tokens_key(parse_plain_id(report_id)?), value)
        } else {
            output.add_row(key, value)
        }
    }
}

/// Writes rows of any order to a keyspace, in bounded memory.
struct RowSorter<'a> {
    keyspace: &'a EncryptedKeyspace,
    rows: Vec<PlainRow>,
    byte_count: usize,
}

impl<'a> RowSorter<'a> {
    fn new(keyspace: &'a EncryptedKeyspace) -> Self {
        Self {
            keyspace,
            rows: Vec::new(),
            byte_count: 0,
        }
    }

    fn add_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.rows.push((key.into(), value.into()));
        self.byte_count += key.len() + value.len();
        match self.byte_count {
            ..CHUNK_BYTES => Ok(()),
            _ => self.write_chunk(),
        }
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        self.rows.sort_unstable();
        self.rows.dedup_by(|first, second| first.0 == second.0);
        self.keyspace.ingest_rows(self.rows.drain(..).map(Ok))?;
        self.byte_count = 0;
        while self.keyspace.raw.l0_table_count() >= MAX_UNMERGED_TABLES {
            // It does nothing while a worker is merging those tables.
            self.keyspace.raw.compact().map_err(convert_error)?;
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        Ok(())
    }
}
