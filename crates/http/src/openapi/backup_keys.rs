//! The operation and the schemas of the keys of backups.

use nilhaven_api::Scope;
use serde_json::{Value, json};

use super::paths::Operation;
use super::schemas::{allow_null, describe_object, describe_request, describe_type};

pub(super) fn build_paths() -> Value {
    let operation = Operation::new(
        "getBackupKey",
        "Get the key of one backup, or a key for a new one",
    )
    .with_scope(Scope::Report)
    .with_body("BackupKeyRequest")
    .with_json(200, "The key.", "BackupKey");
    json!({"/v1/backup-keys": {"post": operation.build()}})
}

pub(super) fn build_schemas() -> Value {
    let key_id = describe_type(
        "string",
        "The public name of the key, in a backup's header.",
    );
    let key = describe_type("string", "The AES-256-GCM-SIV key, in hexadecimal.");
    json!({
        "BackupKeyRequest": describe_request(json!({"key_id": allow_null(key_id.clone())}), &["key_id"]),
        "BackupKey": describe_object(json!({"key_id": key_id, "key": key}), &[]),
    })
}
