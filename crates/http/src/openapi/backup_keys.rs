//! The operations and the schemas of the keys of backups, and of their comparison with the member.

use nilhaven_api::{ProblemCode, Scope};
use serde_json::{Value, json};

use super::paths::Operation;
use super::reference_schema;
use super::schemas::{allow_null, describe_object, describe_request, describe_type};

pub(super) fn build_paths() -> Value {
    let operation = Operation::new(
        "getBackupKey",
        "Get the key of one backup, or a key for a new one",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("BackupKeyRequest")
    .with_json(200, "The key.", "BackupKey");
    let check = Operation::new(
        "checkBackup",
        "Ask whether the member has a part of a backup",
    )
    .with_scope(Scope::Admin)
    .with_body("BackupCheck")
    .with_json(200, "The result.", "BackupCheckReceipt")
    .with_problems(&[ProblemCode::NotReady]);
    json!({
        "/v1/backup-keys": {"post": operation.build()},
        "/v1/backup-checks": {"post": check.build()},
    })
}

pub(super) fn build_schemas() -> Value {
    let key_id = describe_type(
        "string",
        "The public name of the key, in a backup's header.",
    );
    let key = describe_type("string", "The AES-256-GCM-SIV key, in hexadecimal.");
    json!({
        "BackupKeyRequest": describe_request(json!({"key_id": allow_null(key_id.clone())}), &["key_id"]),
        "BackupCheck": {"oneOf": [
            describe_request(json!({"disputes": reference_schema("EncryptedDisputes")}), &[]),
            describe_request(json!({"audit_entry": reference_schema("AuditPosition")}), &[]),
        ]},
        "BackupCheckReceipt":
            describe_object(json!({"present": describe_type("boolean", "Whether the member has it.")}), &[]),
        "BackupKey": describe_object(json!({"key_id": key_id, "key": key}), &[]),
    })
}
