//! Bodies of `POST /v1/backup-keys`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Body of `POST /v1/backup-keys`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupKeyRequest {
    /// The ID in the header of a backup. Without one, the node generates a key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_id: Option<String>,
}

/// The key of one backup.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupKey {
    /// The public name from which any node of the member derives `key`.
    pub key_id: String,
    /// The secret, in hexadecimal.
    pub key: String,
}

impl fmt::Debug for BackupKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("BackupKey"))
            .field("key_id", &self.key_id)
            .finish_non_exhaustive()
    }
}
