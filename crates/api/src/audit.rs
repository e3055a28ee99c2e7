//! Bodies of the `/v1/audit` routes, and the hash chain that links their entries.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::json;
use sha2::{Digest, Sha256};

/// The request header that says why a request is made, in percent-encoded UTF-8.
pub const REASON_HEADER: &str = "nilhaven-reason";

/// The SHA-256 hash of an entry, in hexadecimal in JSON. The first entry of a log follows zeros.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditHash(#[serde(with = "hex")] pub [u8; 32]);

impl std::fmt::Display for AuditHash {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

macro_rules! define_actions {
    ($($variant:ident = $name:literal;)*) => {
        /// What a request asks for. The log stores the names, so the order is free.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum AuditAction {
            $(#[doc = $name] $variant,)*
        }

        impl AuditAction {
            /// Returns the `action` of an entry.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

define_actions! {
    Save = "save";
    Stage = "stage";
    CommitStaged = "commit_staged";
    Restore = "restore";
    Amend = "amend";
    ChangeLevel = "change_level";
    Retract = "retract";
    Read = "read";
    Search = "search";
    Export = "export";
    Purge = "purge";
    Compact = "compact";
    Rescore = "rescore";
    AcceptLoss = "accept_loss";
    CreateToken = "create_token";
    RevokeToken = "revoke_token";
    ExportTokens = "export_tokens";
    RestoreTokens = "restore_tokens";
    OpenDispute = "open_dispute";
    DecideDispute = "decide_dispute";
    FlagDetails = "flag_details";
    IssueBackupKey = "issue_backup_key";
    Approve = "approve";
    PruneAudit = "prune_audit";
    RestoreDisputes = "restore_disputes";
    RecordOutcomes = "record_outcomes";
    RestoreStatistics = "restore_statistics";
    RestoreAudit = "restore_audit";
}

/// One request, as a node hands it to the store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AuditEvent {
    /// The name of the token or the user.
    pub caller: String,
    /// What was requested.
    pub action: AuditAction,
    /// See [`AuditEntry::detail`].
    pub detail: Option<String>,
    /// See [`AuditEntry::reason`].
    pub reason: Option<String>,
    /// See [`AuditEntry::report_count`].
    pub report_count: u32,
    /// The IDs that [`AuditEntry::report_tags`] stands for.
    pub report_ids: Vec<String>,
    /// Whether the caller of a search accepts a store that may be old.
    pub allows_unverified: bool,
}

/// One entry of the audit log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// Starts at 1, and has no gaps.
    pub sequence: u64,
    /// The member's time, unless the store's leader did not know it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<Timestamp>,
    /// The number of the node that received the request.
    pub node: u8,
    /// The name of the token or the user.
    pub caller: String,
    /// The name of an [`AuditAction`].
    pub action: String,
    /// The only report's ID, a token's name and scopes, or another parameter of the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// The value of [`REASON_HEADER`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The number of report IDs in the request, or in the result of a search or an export.
    pub report_count: u32,
    /// A keyed hash of each of those IDs, as 16 hexadecimal digits. It is empty for an export.
    pub report_tags: String,
    /// If the entry was restored from a backup, its position in the log that first recorded it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_from: Option<AuditPosition>,
    /// The `hash` of the preceding entry.
    pub previous_hash: AuditHash,
    /// The result of [`Self::compute_hash`].
    pub hash: AuditHash,
}

impl AuditEntry {
    /// Returns the SHA-256 hash of the RFC 8785 form of the entry's JSON, without `hash`.
    pub fn compute_hash(&self) -> AuditHash {
        let mut fields = json!(self);
        if let Some(fields) = fields.as_object_mut() {
            fields.remove("hash");
            fields.sort_keys();
        }
        AuditHash(Sha256::digest(fields.to_string()).into())
    }

    /// Returns the position of this entry.
    pub fn get_position(&self) -> AuditPosition {
        AuditPosition {
            sequence: self.sequence,
            hash: self.hash,
        }
    }

    /// Checks that the entry has its own hash, and directly follows `previous`.
    pub fn verify_after(&self, previous: AuditPosition) -> Result<(), AuditChainError> {
        if Some(self.sequence) != previous.sequence.checked_add(1) {
            Err(AuditChainError::Gap(previous.sequence, self.sequence))
        } else if self.previous_hash != previous.hash {
            Err(AuditChainError::WrongPredecessor(self.sequence))
        } else if self.hash != self.compute_hash() {
            Err(AuditChainError::WrongHash(self.sequence))
        } else {
            Ok(())
        }
    }
}

/// Why entries are not one unaltered chain. The fields are sequence numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum AuditChainError {
    #[error("entry {0} is followed by entry {1}")]
    Gap(u64, u64),
    #[error("previous_hash of entry {0} is not the hash of the preceding entry")]
    WrongPredecessor(u64),
    #[error("the content of entry {0} does not match its hash")]
    WrongHash(u64),
}

/// Identifies an entry, and with it all earlier ones. The default precedes the first entry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditPosition {
    /// The entry's sequence number.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: AuditHash,
}

impl std::fmt::Display for AuditPosition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.sequence, self.hash)
    }
}

/// Body of `POST /v1/audit-prunings`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditPruning {
    /// The last entry to delete.
    pub through: AuditPosition,
}

/// The answer to `POST /v1/audit-prunings`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPruningReceipt {
    /// The last entry that is deleted. While it precedes `through`, the request must be repeated.
    pub pruned: AuditPosition,
}

/// The parameters of `GET /v1/audit`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AuditQuery {
    /// Only entries with a higher sequence number.
    pub after: u64,
    /// The maximum number of entries.
    pub limit: Option<usize>,
    /// Only entries of this caller.
    pub caller: Option<String>,
    /// Only entries that concern this report.
    pub report_id: Option<String>,
}

/// The answer to `GET /v1/audit`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPage {
    /// The matching entries, in ascending order. A page that is not the last can be empty.
    pub entries: Vec<AuditEntry>,
    /// The `after` of the next page, or `None` at the end of the log.
    pub next_after: Option<u64>,
    /// The last entry that was pruned.
    pub pruned: AuditPosition,
    /// The newest entry.
    pub head: AuditPosition,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `hash` is from Python's `hashlib` and `json.dumps` with sorted keys.
    const FIRST_ENTRY: &str = r#"{
        "sequence": 1, "time": "2027-01-09T12:00:00.25Z", "node": 2, "caller": "analyst",
        "action": "retract", "detail": "case-1", "reason": "Prüfung \"7\"", "report_count": 1,
        "report_tags": "00000000000000ff",
        "previous_hash": "0000000000000000000000000000000000000000000000000000000000000000",
        "hash": "017e2ff68df2c8c1cf4ffbe9c74ff279abf0df7c40dd059d04fbb1a07d37b19b"
    }"#;

    #[test]
    fn verification_detects_an_altered_a_missing_and_a_replaced_entry() {
        let first: AuditEntry = serde_json::from_str(FIRST_ENTRY).unwrap();
        let start = AuditPosition::default();
        assert_eq!(first.verify_after(start), Ok(()));
        let mut second = AuditEntry {
            sequence: 2,
            previous_hash: first.hash,
            ..first.clone()
        };
        second.hash = second.compute_hash();
        assert_eq!(second.verify_after(first.get_position()), Ok(()));
        assert_eq!(second.verify_after(start), Err(AuditChainError::Gap(0, 2)));

        let mut altered = AuditEntry {
            reason: None,
            ..first
        };
        assert_eq!(
            altered.verify_after(start),
            Err(AuditChainError::WrongHash(1))
        );
        altered.hash = altered.compute_hash();
        let result = second.verify_after(altered.get_position());
        assert_eq!(result, Err(AuditChainError::WrongPredecessor(2)));
    }
}
