//! The IDs of the newest reports, in the order of their saves. A ring of rows bounds their size.
//!
//! | key | value |
//! |---|---|
//! | `y` | the number of reports that have been created, which is the next sequence number |
//! | `y`, block number modulo [`BLOCK_COUNT`] | the IDs of up to [`BLOCK_LENGTH`] consecutive sequence numbers |

use std::io;

use nilhaven_api::limits::MAX_RECENT_REPORTS;

use crate::state::applied::State;
use crate::state::operations::{Operation, Outcome};
use crate::state::transaction::Transaction;
use crate::types::codec::encode;
use crate::types::report::{ReportRecord, SaveOutcome};

const COUNT_KEY: &[u8] = b"y";
/// A single save rewrites its block, and an import writes one row for this many reports.
const BLOCK_LENGTH: u64 = 32;
const BLOCK_COUNT: u64 = 512;
// A read is not atomic. The spare blocks take the reports of the entry that is applied meanwhile.
const _: () = assert!(BLOCK_LENGTH * BLOCK_COUNT > MAX_RECENT_REPORTS + 6000);

fn create_block_key(sequence: u64) -> Vec<u8> {
    let slot = (sequence / BLOCK_LENGTH % BLOCK_COUNT) as u16;
    [COUNT_KEY, &slot.to_be_bytes()].concat()
}

impl Transaction<'_> {
    /// Appends the reports that `operations` have created, according to `outcomes`.
    pub(crate) fn record_created_reports(
        &mut self,
        operations: &[Operation],
        outcomes: &[Outcome],
    ) -> io::Result<()> {
        let created_ids = operations
            .iter()
            .zip(outcomes)
            .filter(|(_, outcome)| **outcome == Outcome::Save(SaveOutcome::Created))
            .filter_map(|(operation, _)| operation.get_saved_report())
            .map(|report| report.content.report_id.as_str());
        let created_ids = Vec::from_iter(created_ids);
        if created_ids.is_empty() {
            return Ok(());
        }
        let count: u64 = self.read_value(COUNT_KEY)?.unwrap_or(0);
        let open_block: Vec<String> = match count % BLOCK_LENGTH {
            0 => Vec::new(),
            _ => self
                .read_value(&create_block_key(count))?
                .unwrap_or_default(),
        };
        let end = count + created_ids.len() as u64;
        let ids = Vec::from_iter(open_block.iter().map(String::as_str).chain(created_ids));
        let starts = (count..).step_by(BLOCK_LENGTH as usize);
        for (sequence, block) in starts.zip(ids.chunks(BLOCK_LENGTH as usize)) {
            (self.pending_rows).insert(create_block_key(sequence), Some(encode(block)));
        }
        (self.pending_rows).insert(COUNT_KEY.to_vec(), Some(encode(&end)));
        Ok(())
    }
}

impl State {
    /// Reads up to `limit` of the [`MAX_RECENT_REPORTS`] newest reports whose sequence numbers are below `end`,
    /// newest first and without retracted ones. Also returns the `end` of the next page.
    pub(crate) fn read_recent_reports(
        &self,
        end: Option<u64>,
        limit: usize,
    ) -> io::Result<(Vec<ReportRecord>, Option<u64>)> {
        let count: u64 = self.read_value(COUNT_KEY)?.unwrap_or(0);
        let start = count.saturating_sub(MAX_RECENT_REPORTS);
        let (mut page, mut block) = (Vec::new(), Vec::<String>::new());
        for sequence in (start..end.map_or(count, |end| end.min(count))).rev() {
            if block.is_empty() {
                block = self
                    .read_value(&create_block_key(sequence))?
                    .unwrap_or_default();
                block.truncate((sequence % BLOCK_LENGTH + 1) as usize);
            }
            let record = block.pop().map(|report_id| self.read_report(report_id));
            let record = record.transpose()?.flatten();
            if let Some(record) = record.filter(|record| record.report.is_some()) {
                if page.len() == limit {
                    return Ok((page, Some(sequence + 1)));
                }
                page.push(record);
            }
        }
        Ok((page, None))
    }
}
