//! The rows of the audit log. Every replica computes the same hash chain from the log entries.

use std::io;

use jiff::Timestamp;
use nilhaven_api::limits::MAX_PAGE_AUDIT_ENTRIES;
use nilhaven_api::{AuditEntry, AuditHash, AuditPage, AuditPosition, AuditQuery};
use serde::{Deserialize, Serialize};

use crate::state::applied::State;
use crate::state::transaction::Transaction;
use crate::types::codec::{create_corruption_error, deserialize_appended, encode};

const BOUNDS_KEY: &[u8] = b"j";
const REQUEST_PREFIX: &[u8] = b"jq";
/// Bounds the duration of one transaction.
const MAX_PRUNED_ENTRIES: u64 = 10_000;
/// A page ends once it has read about this much, whether or not the entries match.
const MAX_SCANNED_BYTES: usize = 2 << 20;

/// A keyed hash of a report ID.
pub(crate) type ReportTag = [u8; 8];

/// The fields of an [`AuditEntry`] that the receiving node supplies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AuditRecord {
    pub node: u8,
    pub caller: String,
    pub action: String,
    pub detail: Option<String>,
    pub reason: Option<String>,
    pub report_count: u32,
    pub report_tags: Vec<ReportTag>,
}

impl AuditRecord {
    pub(crate) fn estimate_bytes(&self) -> usize {
        let texts = self.detail.iter().chain(&self.reason);
        128 + texts.map(String::len).sum::<usize>() + size_of_val(&*self.report_tags)
    }
}

/// A request to append one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AuditRequest {
    /// Each process of `record.node` counts up from a random number.
    pub request_id: u64,
    /// Whether the entry precedes a write that [write copies](crate::replication::write_copies) keep.
    pub precedes_write: bool,
    /// The latest possible time at the requesting node. Without one, the entry gets the time of its command.
    pub unix_time_ms: Option<i64>,
    pub record: AuditRecord,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AuditRow {
    unix_time_ms: Option<i64>,
    record: AuditRecord,
    previous_hash: [u8; 32],
    pub hash: [u8; 32],
    #[serde(deserialize_with = "deserialize_appended")]
    restored_from: Option<AuditPosition>,
}

impl AuditRow {
    fn to_entry(&self, sequence: u64) -> AuditEntry {
        let record = &self.record;
        AuditEntry {
            sequence,
            time: (self.unix_time_ms).and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok()),
            node: record.node,
            caller: record.caller.clone(),
            action: record.action.clone(),
            detail: record.detail.clone(),
            reason: record.reason.clone(),
            report_count: record.report_count,
            report_tags: hex::encode(record.report_tags.as_flattened()),
            restored_from: self.restored_from,
            previous_hash: AuditHash(self.previous_hash),
            hash: AuditHash(self.hash),
        }
    }
}

/// The log has the entries after `pruned`, up to `head`.
#[derive(Default, Serialize, Deserialize)]
struct Bounds {
    pruned: AuditPosition,
    head: AuditPosition,
}

pub(crate) fn create_entry_key(sequence: u64) -> Vec<u8> {
    [BOUNDS_KEY, &sequence.to_be_bytes()].concat()
}

impl Transaction<'_> {
    /// Appends the entry, unless `request` is among the last 65,536 of its node.
    pub(crate) fn apply_audit_request(&mut self, request: &AuditRequest) -> io::Result<()> {
        let slot = (request.request_id as u16).to_be_bytes();
        let key = [REQUEST_PREFIX, &[request.record.node], &slot].concat();
        if self.read_value(&key)? == Some(request.request_id) {
            return Ok(());
        }
        (self.pending_rows).insert(key, Some(encode(&request.request_id)));
        self.append_audit_row(
            &request.record,
            request.unix_time_ms.or(self.unix_time_ms),
            None,
        )
    }

    pub(crate) fn append_audit_entry(&mut self, record: &AuditRecord) -> io::Result<()> {
        self.append_audit_row(record, self.unix_time_ms, None)
    }

    pub(crate) fn append_audit_row(
        &mut self,
        record: &AuditRecord,
        unix_time_ms: Option<i64>,
        restored_from: Option<AuditPosition>,
    ) -> io::Result<()> {
        let mut bounds: Bounds = self.read_value(BOUNDS_KEY)?.unwrap_or_default();
        let sequence = bounds.head.sequence + 1;
        let mut row = AuditRow {
            unix_time_ms,
            restored_from,
            record: record.clone(),
            previous_hash: bounds.head.hash.0,
            hash: [0; 32],
        };
        let hash = row.to_entry(sequence).compute_hash();
        (row.hash, bounds.head) = (hash.0, AuditPosition { sequence, hash });
        self.pending_rows.extend([
            (create_entry_key(sequence), Some(encode(&row))),
            (BOUNDS_KEY.to_vec(), Some(encode(&bounds))),
        ]);
        Ok(())
    }

    /// Deletes the oldest entries up to `through`. Returns `false` if that entry is not in this log.
    pub(crate) fn prune_audit_entries(&mut self, through: AuditPosition) -> io::Result<bool> {
        let mut bounds: Bounds = self.read_value(BOUNDS_KEY)?.unwrap_or_default();
        if through.sequence < bounds.pruned.sequence || through == bounds.pruned {
            return Ok(true);
        }
        let read_hash = |sequence| {
            let row: Option<AuditRow> = self.read_value(&create_entry_key(sequence))?;
            io::Result::Ok(row.map(|row| AuditHash(row.hash)))
        };
        if read_hash(through.sequence)? != Some(through.hash) {
            return Ok(false);
        }
        let sequence = (through.sequence).min(bounds.pruned.sequence + MAX_PRUNED_ENTRIES);
        let hash = read_hash(sequence)?
            .ok_or_else(|| create_corruption_error("an entry of the audit log is missing"))?;
        let sequences = bounds.pruned.sequence + 1..=sequence;
        (self.pending_rows).extend(sequences.map(|sequence| (create_entry_key(sequence), None)));
        bounds.pruned = AuditPosition { sequence, hash };
        (self.pending_rows).insert(BOUNDS_KEY.to_vec(), Some(encode(&bounds)));
        Ok(true)
    }
}

impl State {
    /// `report_tag` stands for `query.report_id`. A missing row is skipped, so that a verification shows the gap.
    pub(crate) fn read_audit_page(
        &self,
        query: &AuditQuery,
        report_tag: Option<ReportTag>,
    ) -> io::Result<AuditPage> {
        let Bounds { pruned, head } = self.read_value(BOUNDS_KEY)?.unwrap_or_default();
        let limit = query.limit.unwrap_or(MAX_PAGE_AUDIT_ENTRIES);
        let mut sequence = query.after.max(pruned.sequence);
        let (mut entries, mut scanned_bytes) = (Vec::new(), 0);
        while sequence < head.sequence && entries.len() < limit && scanned_bytes < MAX_SCANNED_BYTES
        {
            sequence += 1;
            let Some(row) = self.read_value::<AuditRow>(&create_entry_key(sequence))? else {
                continue;
            };
            scanned_bytes += row.record.estimate_bytes();
            if (query.caller.as_ref()).is_none_or(|caller| *caller == row.record.caller)
                && report_tag.is_none_or(|tag| row.record.report_tags.contains(&tag))
            {
                entries.push(row.to_entry(sequence));
            }
        }
        Ok(AuditPage {
            entries,
            next_after: (sequence < head.sequence).then_some(sequence),
            pruned,
            head,
        })
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_api::{Approval, ApprovalAction};

    use super::*;
    use crate::types::codec::decode;

    #[test]
    fn stored_audit_and_approval_rows_decode() {
        let row = [
            &b"\x01\x0e\x02\x01a\x04read\x01\x01c\x01\x01r\x01\x01ABCDEFGH"[..],
            &[1; 32],
            &[2; 32],
        ]
        .concat();
        let expected = AuditEntry {
            sequence: 5,
            time: Timestamp::from_millisecond(7).ok(),
            node: 2,
            caller: "a".into(),
            action: "read".into(),
            detail: Some("c".into()),
            reason: Some("r".into()),
            report_count: 1,
            report_tags: "4142434445464748".into(),
            restored_from: None,
            previous_hash: AuditHash([1; 32]),
            hash: AuditHash([2; 32]),
        };
        assert_eq!(decode::<AuditRow>(&row).unwrap().to_entry(5), expected);

        let row = [
            &b"\x03\x40"[..],
            &b"01".repeat(32),
            b"\x05\x40",
            &b"02".repeat(32),
        ]
        .concat();
        let bounds: Bounds = decode(&row).unwrap();
        assert_eq!(
            (bounds.pruned.sequence, bounds.head),
            (3, expected.get_position())
        );

        let approvals: Vec<Approval> =
            decode(b"\x01\x01a\x02\x01\x01t\x141970-01-01T00:00:07Z\x01b").unwrap();
        let Approval { grant, approver } = &approvals[0];
        assert!(grant.has_subject("a", ApprovalAction::AdminToken, Some("t")));
        assert_eq!((grant.expires_at.as_second(), &**approver), (7, "b"));
    }
}
