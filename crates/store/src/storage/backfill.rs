//! Converts records of data directory version 1: adds search rows, and erases retracted reports.

use std::io;

use fjall::{Keyspace, Slice};

use super::engine::convert_error;
use super::erasure::{Erasure, list_derived_keys};
use super::schema::{ERASURE_KEY, REPORT_PREFIX, Record};
use super::search::list_search_keys;
use super::state::{RECORDS, State};
use crate::codec::{decode, encode};
use crate::report::ReportState;

/// Rows that are sorted in memory and written as tables, in about 100 MB.
const CHUNK_ROWS: usize = 1 << 20;

impl State {
    /// Writes the row `ERASURE_KEY` last, so an interrupted conversion is repeated.
    pub(super) fn backfill_records(&self) -> io::Result<Erasure> {
        let version = self.database.get_version()?;
        let records = &version.keyspaces[RECORDS];
        let (mut erasure, mut rows) = (Erasure::default(), Vec::new());
        for row in records.prefix([REPORT_PREFIX]) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            let record: Record = decode(&value)?;
            let is_retracted = record.state == ReportState::Retracted;
            if is_retracted {
                erasure.pending_since_ms = Some(0);
            }
            match record.report {
                Some(report) if is_retracted => {
                    rows.extend(list_derived_keys(&report).map(|key| (key.into(), None)));
                    rows.push((
                        Slice::new(&key),
                        Some(encode(&Record::create_tombstone(true)).into()),
                    ));
                }
                Some(report) => rows.extend(
                    list_search_keys(&report).map(|key| (key.into(), Some(Slice::empty()))),
                ),
                None => {}
            }
            if rows.len() >= CHUNK_ROWS {
                tracing::info!(row_count = rows.len(), "indexing stored reports for search");
                ingest_rows(records, &mut rows)?;
            }
        }
        ingest_rows(records, &mut rows)?;
        self.database.write_rows(vec![(
            RECORDS,
            ERASURE_KEY.into(),
            Some(encode(&erasure).into()),
        )])?;
        Ok(erasure)
    }
}

/// Durably writes `rows`, and empties it.
fn ingest_rows(keyspace: &Keyspace, rows: &mut Vec<(Slice, Option<Slice>)>) -> io::Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    rows.sort_unstable();
    rows.dedup();
    let mut ingestion = keyspace.start_ingestion().map_err(convert_error)?;
    for (key, value) in rows.drain(..) {
        match value {
            Some(value) => ingestion.write(key, value),
            None => ingestion.write_tombstone(key),
        }
        .map_err(convert_error)?;
    }
    ingestion.finish().map_err(convert_error)
}
