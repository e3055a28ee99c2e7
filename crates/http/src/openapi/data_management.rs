//! The operations and schemas for searching, erasure and API tokens.

use nilhaven_api::ProblemCode::*;
use nilhaven_api::limits::{
    MAX_ID_CHARACTERS, MAX_PAGE_REPORTS, MAX_REPORT_IDENTIFIERS, MAX_TOKEN_NAME_BYTES, MAX_TOKENS,
};
use nilhaven_api::{IdentifierType, Scope, TokenSecret};
use serde_json::{Value, json};

use super::paths::Operation;
use super::reference_schema;
use super::schemas::{
    allow_null, describe_array, describe_count, describe_enum, describe_nonempty_array,
    describe_object, describe_request, describe_timestamp, describe_type,
};

pub(super) fn build_paths() -> Value {
    let search = Operation::new(
        "searchReports",
        "List the member's reports on one identifier",
    )
    .with_scope(Scope::Read)
    .with_field(
        "parameters",
        json!([super::paths::describe_unverified_parameter()]),
    )
    .with_body("ReportSearchRequest")
    .with_json(200, "One page, in ID order.", "ReportPage")
    .with_problems(&[InvalidIdentifier, NotReady]);
    let normalize = Operation::new(
        "normalizeIdentifiers",
        "Show how the node reads identifiers",
    )
    .with_body("NormalizationRequest")
    .with_json(
        200,
        "In request order; null for an invalid identifier.",
        "NormalizationResponse",
    );
    let purge = Operation::new("purgeReports", "Retract one page of expired reports")
        .with_approval()
        .with_scope(Scope::Admin)
        .with_body("PurgeRequest")
        .with_json(200, "Retracted on three nodes.", "PurgeResponse")
        .with_problems(&[NotSaved]);
    let compact = Operation::new(
        "requestCompaction",
        "Remove erased content from the files of every node",
    )
    .with_scope(Scope::Admin)
    .with_body("CompactionRequest")
    .with_json(
        202,
        "Requested; the nodes compact in the background.",
        "CompactionReceipt",
    )
    .with_problems(&[NotSaved]);
    let rescore = Operation::new(
        "requestRescoring",
        "Have the scoring service score every reported identifier again",
    )
    .with_scope(Scope::Admin)
    .with_body("RescoringRequest")
    .with_json(
        202,
        "Requested; levels change in the background.",
        "RescoringReceipt",
    )
    .with_problems(&[NotSaved]);
    let accept_loss = Operation::new(
        "acceptLoss",
        "Start a new history from the contents of a store that is behind",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("LossAcceptanceRequest")
    .with_json(
        200,
        "The store is not behind now, or has another `generation_id`.",
        "LossAcceptanceReceipt",
    )
    .with_problems(&[NotSaved]);
    let finish_restore = Operation::new("finishRestore", "End a restore of batches with `partial`")
        .with_scope(Scope::Admin)
        .with_body("RestoreCompletion")
        .with_json(
            200,
            "The member counts in verdicts again, unless `unfinished_count` other restores have not ended.",
            "RestoreCompletionReceipt",
        )
        .with_problems(&[NotSaved]);
    let confirm_time = Operation::new("confirmTime", "Confirm that the wall clocks are right")
        .with_scope(Scope::Admin)
        .with_body("TimeConfirmationRequest")
        .with_json(
            200,
            "The confirmation is stored.",
            "TimeConfirmationReceipt",
        )
        .with_problems(&[NotSaved]);
    let approve = Operation::new(
        "approveManifest",
        "Approve, on this node, a manifest that weakens the member's privacy",
    )
    .with_scope(Scope::Admin)
    .with_body("ManifestApproval")
    .with_json(200, "The approval is stored.", "ApprovalReceipt")
    .with_problems(&[NotSaved]);
    let create_token = Operation::new("createToken", "Create a named API token")
        .with_approval()
        .with_scope(Scope::Admin)
        .with_body("TokenRequest")
        .with_json(
            201,
            "Created, now or by an identical request.",
            "CreatedToken",
        )
        .with_problems(&[TokenConflict, NotSaved]);
    let list_tokens = Operation::new("listTokens", "List the member's API tokens")
        .with_scope(Scope::Admin)
        .with_json(200, "The tokens, without their secrets.", "TokenList")
        .with_problems(&[NotReady]);
    let revoke_token = Operation::new("revokeToken", "Revoke an API token permanently")
        .with_scope(Scope::Admin)
        .with_json(200, "Revoked, now or before.", "TokenInfo")
        .with_body_problems()
        .with_problems(&[TokenNotFound, TokenConflict, NotSaved]);
    let back_up_tokens = Operation::new("backUpTokens", "Export the member's API tokens")
        .with_field("parameters", json!([describe_backup_version()]))
        .with_scope(Scope::Admin)
        .with_json(
            200,
            "The tokens, with the hashes of their secrets.",
            "TokenBackup",
        )
        .with_problems(&[InvalidRequest, NotReady]);
    let restore_tokens = Operation::new(
        "restoreTokens",
        "Add the tokens and revocations of a backup",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("TokenBackup")
    .with_json(
        200,
        "Restored, unless the backup has another owner.",
        "TokenRestoreReceipt",
    )
    .with_problems(&[NotSaved]);
    json!({
        "/v1/normalizations": {"post": normalize.build()},
        "/v1/report-searches": {"post": search.build()},
        "/v1/report-purges": {"post": purge.build()},
        "/v1/compactions": {"post": compact.build()},
        "/v1/rescorings": {"post": rescore.build()},
        "/v1/restore-completions": {"post": finish_restore.build()},
        "/v1/loss-acceptances": {"post": accept_loss.build()},
        "/v1/time-confirmations": {"post": confirm_time.build()},
        "/v1/manifest-approvals": {"post": approve.build()},
        "/v1/tokens": {"post": create_token.build(), "get": list_tokens.build()},
        "/v1/token-backup": {"get": back_up_tokens.build(), "post": restore_tokens.build()},
        "/v1/tokens/{name}": {
            "parameters": [{
                "name": "name", "in": "path", "required": true,
                "schema": reference_schema("TokenName"),
            }],
            "delete": revoke_token.build(),
        },
    })
}

pub(super) fn build_schemas() -> Value {
    let search = json!({
        "identifier": reference_schema("Identifier"),
        "after": {
            "type": ["string", "null"], "maxLength": MAX_ID_CHARACTERS,
            "description": "The `next_after` of the previous page.",
        },
        "limit": {"type": ["integer", "null"], "minimum": 1, "maximum": MAX_PAGE_REPORTS},
    });
    let unchecked_identifier = json!({
        "type": describe_enum(&IdentifierType::ALL),
        "value": describe_type("string", "Any text."),
        "country": allow_null(describe_type("string", "As in `Identifier`.")),
    });
    let normalization = json!({"identifiers": describe_nonempty_array("UncheckedIdentifier", MAX_REPORT_IDENTIFIERS)});
    let normalized = json!({
        "identifiers": {"type": "array", "items": {"oneOf": [reference_schema("Identifier"), {"type": "null"}]}},
        "errors": super::schemas::describe_array("IdentifierError"),
    });
    let purge = json!({
        "expired_before": describe_timestamp("Only reports with an earlier `expires_at` are purged."),
        "after": allow_null(describe_type("string", "The `next_after` of the previous response.")),
    });
    let purged = json!({
        "purged": describe_count("Reports that this request retracted."),
        "next_after": allow_null(describe_type("string", "Null after the last page.")),
    });
    let compaction = json!({
        "log_index": describe_count("A node has finished once its `store.compacted_index` reaches this."),
    });
    let rescoring = json!({
        "log_index": describe_count("It is complete once `store.rescored_index` reaches this."),
    });
    let name = reference_schema("TokenName");
    let scopes = json!({"type": "array", "minItems": 1, "items": describe_enum(&Scope::ALL)});
    let secret = json!({"type": "string", "pattern": TokenSecret::PATTERN});
    let revoked = describe_type("boolean", "A revocation is permanent.");
    let expiry =
        describe_timestamp("When the token stops working. Without it, the token does not expire.");
    let token_request = json!({
        "name": name, "scopes": scopes, "token": allow_null(secret.clone()),
        "expires_at": allow_null(expiry.clone()),
    });
    let hash = json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}$"});
    let hashed_token = json!({
        "name": name, "scopes": scopes, "revoked": revoked, "hash": hash,
        "expires_at": allow_null(expiry.clone()),
    });
    let token_backup = json!({
        "owner": describe_type("string", "Identifies the member and its consortium."),
        "tokens": {"type": "array", "maxItems": MAX_TOKENS, "items": reference_schema("HashedToken")},
        "history": describe_type("integer", "The number of losses that the member had accepted, or absent for 0."),
    });
    let token_receipt = json!({
        "same_owner": describe_type("boolean", "If false, no token has changed."),
        "active": describe_array("TokenName"),
        "rejected": describe_array("TokenName"),
        "admin_tokens": describe_array("TokenName"),
    });
    let loss_acceptance = json!({
        "generation_id": {
            "type": ["string", "null"],
            "description": "A store with another `store.generation_id` is left unchanged.",
        },
    });
    json!({
        "UncheckedIdentifier": describe_request(unchecked_identifier, &["country"]),
        "NormalizationRequest": describe_request(normalization, &[]),
        "NormalizationResponse": describe_object(normalized, &[]),
        "ReportSearchRequest": describe_request(search, &["after", "limit"]),
        "PurgeRequest": describe_request(purge, &["after"]),
        "PurgeResponse": describe_object(purged, &[]),
        "CompactionRequest": describe_request(json!({}), &[]),
        "CompactionReceipt": describe_object(compaction, &[]),
        "LossAcceptanceRequest": describe_request(loss_acceptance, &["generation_id"]),
        "LossAcceptanceReceipt":
            describe_object(json!({"new_history": describe_type("boolean", "Whether the store was behind, or else has the given `generation_id`.")}), &[]),
        "TimeConfirmationRequest": describe_request(json!({}), &[]),
        "TimeConfirmationReceipt":
            describe_object(json!({"time": describe_timestamp("The time that was confirmed.")}), &[]),
        "RescoringRequest": describe_request(json!({}), &[]),
        "RescoringReceipt": describe_object(rescoring, &[]),
        "ManifestApproval": describe_request(json!({"hash": hash}), &[]),
        "ApprovalReceipt":
            describe_object(json!({"version": describe_count("The version, if it is installed.")}), &["version"]),
        "TokenName": {
            "type": "string", "pattern": "^[A-Za-z0-9][A-Za-z0-9._-]*$",
            "maxLength": MAX_TOKEN_NAME_BYTES,
        },
        "TokenRequest": describe_request(token_request, &["token", "expires_at"]),
        "CreatedToken":
            describe_object(json!({"name": name, "scopes": scopes, "token": secret, "expires_at": expiry}), &["expires_at"]),
        "TokenInfo":
            describe_object(json!({"name": name, "scopes": scopes, "revoked": revoked, "expires_at": expiry}), &["expires_at"]),
        "HashedToken": describe_request(hashed_token, &["expires_at"]),
        "TokenBackup": describe_request(token_backup, &["history"]),
        "TokenRestoreReceipt": describe_object(token_receipt, &[]),
        "TokenList": describe_object(json!({"tokens": describe_array("TokenInfo")}), &[]),
    })
}

pub(super) fn describe_backup_version() -> Value {
    json!({
        "name": "backup_version", "in": "query", "required": true,
        "description": "The version of the backup that the client writes.",
        "schema": {"type": "integer", "enum": [nilhaven_api::BACKUP_VERSION]},
    })
}
