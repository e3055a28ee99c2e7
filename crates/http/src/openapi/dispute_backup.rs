//! The operations and the schemas of the disputes in a backup.

use nilhaven_api::{ProblemCode, Scope};
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::schemas::{allow_null, describe_object, describe_request, describe_type};

pub(super) fn build_paths() -> Value {
    let after = describe_parameter(
        "after",
        "The `next_after` of the previous page.",
        json!({"type": "string"}),
    );
    let back_up = Operation::new("backUpDisputes", "Get one page of the disputes, encrypted")
        .with_scope(Scope::Admin)
        .with_field("parameters", json!([after]))
        .with_json(200, "The page.", "DisputeBackupPage")
        .with_problems(&[ProblemCode::InvalidRequest, ProblemCode::NotReady]);
    let restore = Operation::new(
        "restoreDisputes",
        "Add the disputes of a backup, after its reports",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("EncryptedDisputes")
    .with_json(
        200,
        "Restored, unless another member has written them.",
        "DisputeRestoreReceipt",
    )
    .with_problems(&[ProblemCode::NotSaved]);
    json!({"/v1/dispute-backup": {"get": back_up.build(), "post": restore.build()}})
}

pub(super) fn build_schemas() -> Value {
    let disputes = json!({
        "key_id": describe_type("string", "The public name of the key."),
        "ciphertext": describe_type("string", "In hexadecimal."),
    });
    let page = json!({
        "disputes": allow_null(describe_object(disputes.clone(), &[])),
        "next_after": allow_null(describe_type("string", "`null` after the last dispute.")),
    });
    let restored = describe_type("boolean", "Whether the member could decrypt the disputes.");
    json!({
        "EncryptedDisputes": describe_request(disputes, &[]),
        "DisputeBackupPage": describe_object(page, &[]),
        "DisputeRestoreReceipt": describe_object(json!({"restored": restored}), &[]),
    })
}
