//! The backup format's version, and the bodies of the routes that only backups and restores use.

use serde::{Deserialize, Serialize};

use crate::{AuditEntry, AuditPosition, EncryptedDisputes};

/// The version of the backup format. A node gives its API tokens only to a client that writes this one,
/// since an earlier one would omit part of the member's data.
pub const BACKUP_VERSION: u32 = 4;

/// Identifies what a restore writes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupVersion {
    /// Any text that no other backup has.
    pub backup_id: String,
    /// For a backup that grows, a number that rises with it. A version contains all lower ones.
    pub version: u64,
}

/// Body of `POST /v1/restore-completions`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreCompletion {
    /// The backups that the caller has restored whole.
    pub backups: Vec<BackupVersion>,
}

/// The answer to `POST /v1/restore-completions`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreCompletionReceipt {
    /// The number of other backups of which the store has a part. Verdicts omit the member unless it is 0.
    pub unfinished_count: u64,
}

/// Body of `POST /v1/audit-restores`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditRestore {
    /// See [`crate::TokenBackup::owner`].
    pub owner: String,
    /// Up to [`crate::limits::MAX_PAGE_AUDIT_ENTRIES`] entries, in the order of their log.
    pub entries: Vec<AuditEntry>,
}

/// The answer to `POST /v1/audit-restores`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRestoreReceipt {
    /// Whether the entries are this member's. If not, none was added.
    pub restored: bool,
}

/// Body of `POST /v1/backup-checks`: a part of a backup that only a node can compare with the member's data.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupCheck {
    /// Disputes, of which the member must have the same decision or a later one.
    Disputes(EncryptedDisputes),
    /// An entry that the member's audit log must have, have restored, or have pruned.
    AuditEntry(AuditPosition),
}

/// The answer to `POST /v1/backup-checks`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupCheckReceipt {
    /// Whether the member has it. It is false for disputes that the node cannot decrypt.
    pub present: bool,
}
