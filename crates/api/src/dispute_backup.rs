//! Bodies of `/v1/dispute-backup`.

use serde::{Deserialize, Serialize};

/// Some of a member's disputes, encrypted so that only that member can restore them. It is the body
/// of `POST /v1/dispute-backup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncryptedDisputes {
    /// The public name of the key.
    pub key_id: String,
    /// In hexadecimal.
    pub ciphertext: String,
}

/// The answer to `GET /v1/dispute-backup`. Both fields are `None` after the last dispute.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeBackupPage {
    /// The next disputes.
    pub disputes: Option<EncryptedDisputes>,
    /// The parameter `after` of the next request.
    pub next_after: Option<String>,
}

/// The answer to `POST /v1/dispute-backup`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeRestoreReceipt {
    /// Whether the member could decrypt the disputes. If not, nothing has changed.
    pub restored: bool,
}
