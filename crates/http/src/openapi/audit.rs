//! The operations and schemas of the audit log.

use nilhaven_api::ProblemCode::{InvalidRequest, NotSaved};
use nilhaven_api::Scope;
use nilhaven_api::limits::{MAX_ID_CHARACTERS, MAX_PAGE_AUDIT_ENTRIES};
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::reference_schema;
use super::schemas::{
    allow_null, describe_array, describe_count, describe_nonempty_array, describe_object,
    describe_request, describe_timestamp, describe_type,
};

pub(super) fn build_paths() -> Value {
    let parameters = json!([
        describe_parameter(
            "after",
            "The `next_after` of the previous page.",
            json!({"type": "integer", "minimum": 0, "maximum": u64::MAX})
        ),
        describe_parameter(
            "limit",
            "The most entries in the page.",
            json!({"type": "integer", "minimum": 1, "maximum": MAX_PAGE_AUDIT_ENTRIES})
        ),
        describe_parameter(
            "caller",
            "Only entries of this caller.",
            json!({"type": "string"})
        ),
        describe_parameter(
            "report_id",
            "Only entries that concern this report.",
            json!({"type": "string", "minLength": 1, "maxLength": MAX_ID_CHARACTERS})
        ),
        super::paths::describe_unverified_parameter(),
    ]);
    let list = Operation::new("listAuditEntries", "Read the member's audit log")
        .with_scope(Scope::Audit)
        .with_field("parameters", parameters)
        .with_json(
            200,
            "One page. It can be empty without being the last.",
            "AuditPage",
        )
        .with_problems(&[InvalidRequest]);
    let prune = Operation::new(
        "pruneAuditLog",
        "Delete the oldest entries of the audit log",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("AuditPruning")
    .with_json(
        200,
        "Repeat the request until `pruned` has reached `through`.",
        "AuditPruningReceipt",
    )
    .with_problems(&[NotSaved]);
    let restore = Operation::new(
        "restoreAuditEntries",
        "Append the entries of a backup that the audit log lacks",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("AuditRestore")
    .with_json(
        200,
        "Restored, unless they have another owner.",
        "AuditRestoreReceipt",
    )
    .with_problems(&[NotSaved]);
    json!({
        "/v1/audit": {"get": list.build()},
        "/v1/audit-prunings": {"post": prune.build()},
        "/v1/audit-restores": {"post": restore.build()},
    })
}

pub(super) fn build_schemas() -> Value {
    let hash = json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}$"});
    let position = reference_schema("AuditPosition");
    let sequence = describe_count("Starts at 1, and has no gaps.");
    let entry = json!({
        "sequence": sequence,
        "time": describe_timestamp("Absent if the member did not know the time."),
        "node": describe_count("The node that received the request."),
        "caller": describe_type("string", "The name of the token or the user."),
        "action": describe_type("string", "What was requested, such as `save`, `read` or `export`."),
        "detail": describe_type("string", "The only report's ID, or another parameter of the request."),
        "reason": describe_type("string", "The request's header `Nilhaven-Reason`."),
        "report_count": describe_count("Report IDs in the request or in its result."),
        "report_tags": describe_type("string", "A keyed hash of each ID, as 16 hexadecimal digits."),
        "restored_from": position,
        "previous_hash": hash,
        "hash": hash,
    });
    let restore = json!({
        "owner": describe_type("string", "As in `TokenBackup`."),
        "entries": describe_nonempty_array("AuditEntry", MAX_PAGE_AUDIT_ENTRIES),
    });
    let page = json!({
        "entries": describe_array("AuditEntry"),
        "next_after": allow_null(describe_count("Null after the last page.")),
        "pruned": position,
        "head": position,
    });
    json!({
        "AuditPosition": describe_request(json!({"sequence": sequence, "hash": hash}), &[]),
        "AuditEntry": describe_object(entry, &["time", "detail", "reason", "restored_from"]),
        "AuditRestore": describe_request(restore, &[]),
        "AuditRestoreReceipt":
            describe_object(json!({"restored": describe_type("boolean", "Whether the entries are this member's.")}), &[]),
        "AuditPage": describe_object(page, &[]),
        "AuditPruning": describe_request(json!({"through": position}), &[]),
        "AuditPruningReceipt": describe_object(json!({"pruned": position}), &[]),
    })
}
