//! Converts the rows of data directory format 1, which had a store time and a fresh window, to format 2.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use fjall::Slice;
use nilhaven_index::CATEGORY_COUNT;
use openraft::EntryPayload;
use serde::Deserialize;

use crate::state::operations::{Command, Entry, Membership, Operation, StoredMembership};
use crate::state::schema::{ExpiryEntry, Progress, Record};
use crate::types::codec::{decode, encode};
use crate::types::log_ids::LogId;
use crate::types::report::{ReportState, StoredReport};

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

pub(super) fn decode_entry(value: &[u8]) -> io::Result<Entry> {
    let (log_id, payload) = decode(value)?;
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
            rules_version: 0,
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
    Ok(Entry { log_id, payload })
}

/// Returns `None` for a row that format 2 lacks.
pub(super) fn convert_state_row(key: &[u8], value: Slice) -> io::Result<Option<Slice>> {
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
            let record = Record {
                state,
                report: report.map(Cow::Owned),
                is_erased: false,
                purged: None,
                history: 0,
            };
            record.encode()
        }
        Some(b't') => {
            let (category_counts, [amounts, days, _]): TallyV1 = decode(&value)?;
            encode(&(category_counts, amounts, days))
        }
        _ => return Ok(Some(value)),
    };
    Ok(Some(converted.into()))
}
