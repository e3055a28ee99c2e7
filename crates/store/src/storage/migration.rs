//! Converts a data directory of format 1 to the current format, which has no store time and no fresh window.
//!
//! The log and the records are rewritten beside the originals, and the index files are linked.
//! Rewriting `FORMAT` is the commit point: a crash before it leaves format 1 intact, and the next
//! start completes the renames after it.

use std::borrow::Cow;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fjall::Slice;
use nilhaven_index::CATEGORY_COUNT;
use openraft::EntryPayload;
use serde::Deserialize;

use super::directory::{DataDirectory, sync_path};
use super::engine::{
    convert_error, create_database, create_keyspace, open_database, open_keyspace, sync_database,
};
use super::initial::clone_directory;
use super::schema::{ExpiryEntry, Progress, Record};
use super::state::{INDEX_DIRECTORY, RECORDS_DIRECTORY};
use crate::codec::{decode, encode};
use crate::raft_types::{Command, Entry, LogId, Membership, Operation, StoredMembership};
use crate::report::{ReportState, StoredReport};

const CACHE_BYTES: u64 = 1 << 20;

/// Returns the new value of the row with a key and a value, or `None` to drop the row.
type RowConverter = fn(&[u8], Slice) -> io::Result<Option<Slice>>;

#[derive(Deserialize)]
enum PayloadV1 {
    Blank,
    Normal {
        _store_time_ms: u64,
        unix_time_ms: Option<i64>,
        operations: Vec<OperationV1>,
    },
    Membership(Membership),
}

#[derive(Deserialize)]
enum OperationV1 {
    Save(StoredReport),
    Retract { report_id: String },
    SetFreshStart { _start_s: Option<u32> },
}

#[derive(Deserialize)]
struct ProgressV1 {
    applied: Option<LogId>,
    membership: StoredMembership,
    _store_time_ms: u64,
    live_report_count: u64,
    expiry_cursor: Option<ExpiryEntry>,
    next_expiry_ms: Option<i64>,
}

/// The state, the save time and the report.
type RecordV1 = (ReportState, u32, Option<StoredReport>);
/// Category counts, then the histograms of amounts, confirmation days and save times.
type TallyV1 = ([u32; CATEGORY_COUNT], [Vec<(u32, u32)>; 3]);

/// Brings `directory` to the current format. It blocks.
pub(super) fn migrate_directory(directory: &DataDirectory) -> io::Result<()> {
    if directory.has_previous_format()? {
        tracing::info!("converting the data directory from format 1");
        let incoming = directory.create_incoming()?;
        let log_path = directory.get_log_path();
        if log_path.try_exists()? {
            let destination = incoming.path().join("log");
            convert_database(&log_path, &destination, &[("log", convert_log_row)])?;
        }
        if let Some(source) = directory.find_state()? {
            convert_state(&source, &incoming.path().join("state"))?;
        }
        directory.commit_migration(incoming)?;
    }
    directory.finish_migration()
}

fn convert_state(source: &Path, destination: &Path) -> io::Result<()> {
    let index_path = destination.join(INDEX_DIRECTORY);
    fs::create_dir_all(&index_path)?;
    clone_directory(&source.join(INDEX_DIRECTORY), &index_path)?;
    convert_database(
        &source.join(RECORDS_DIRECTORY),
        &destination.join(RECORDS_DIRECTORY),
        &[
            ("changes", |_, value| Ok(Some(value))),
            ("records", convert_state_row),
        ],
    )?;
    sync_path(destination)
}

fn convert_database(
    source: &Path,
    destination: &Path,
    keyspaces: &[(&str, RowConverter)],
) -> io::Result<()> {
    let source = open_database(source, CACHE_BYTES)?;
    let destination = create_database(destination, CACHE_BYTES)?;
    for (name, convert_row) in keyspaces {
        let keyspace = create_keyspace(&destination, name)?;
        let mut ingestion = keyspace.start_ingestion().map_err(convert_error)?;
        for row in open_keyspace(&source, name)?.iter() {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            if let Some(value) = convert_row(&key, value)? {
                ingestion.write(key, value).map_err(convert_error)?;
            }
        }
        ingestion.finish().map_err(convert_error)?;
    }
    sync_database(&destination)
}

fn convert_log_row(key: &[u8], value: Slice) -> io::Result<Option<Slice>> {
    if !key.starts_with(b"e") {
        return Ok(Some(value));
    }
    let (log_id, payload) = decode(&value)?;
    let convert_operation = |operation| match operation {
        OperationV1::Save(report) => Some(Operation::Save(report)),
        OperationV1::Retract { report_id } => Some(Operation::Retract { report_id }),
        OperationV1::SetFreshStart { .. } => None,
    };
    let payload = match payload {
        PayloadV1::Blank => EntryPayload::Blank,
        PayloadV1::Normal {
            unix_time_ms,
            operations,
            ..
        } => EntryPayload::Normal(Command {
            is_unloaded: false,
            unix_time_ms,
            operations: Arc::new(
                operations
                    .into_iter()
                    .filter_map(convert_operation)
                    .collect(),
            ),
        }),
        PayloadV1::Membership(membership) => EntryPayload::Membership(membership),
    };
    Ok(Some(encode(&Entry { log_id, payload }).into()))
}

fn convert_state_row(key: &[u8], value: Slice) -> io::Result<Option<Slice>> {
    let converted = match key.first() {
        Some(b'f') => return Ok(None),
        Some(b'p') => {
            let progress: ProgressV1 = decode(&value)?;
            encode(&Progress {
                applied: progress.applied,
                membership: progress.membership,
                live_report_count: progress.live_report_count,
                expiry_cursor: progress.expiry_cursor,
                next_expiry_ms: progress.next_expiry_ms,
                ..Progress::default()
            })
        }
        Some(b'r') => {
            let (state, _, report): RecordV1 = decode(&value)?;
            let report = report.map(Cow::Owned);
            encode(&Record {
                state,
                report,
                is_erased: false,
            })
        }
        Some(b't') => {
            let (category_counts, [amounts, days, _]): TallyV1 = decode(&value)?;
            encode(&(category_counts, amounts, days))
        }
        _ => return Ok(Some(value)),
    };
    Ok(Some(converted.into()))
}
