//! The operations and schemas that change a saved report or its level.

use nilhaven_api::ProblemCode::*;
use nilhaven_api::limits::{MAX_BATCH_REPORTS, MAX_LEVEL, MAX_REVISION};
use nilhaven_api::{FIRST_REVISION, Scope};
use serde_json::{Value, json};

use super::paths::Operation;
use super::schemas::{
    describe_array, describe_nonempty_array, describe_object, describe_request, describe_type,
};
use super::{merge_objects, reference_schema};

pub(super) fn describe_level() -> Value {
    json!({
        "type": ["integer", "null"], "minimum": 1, "maximum": MAX_LEVEL,
        "description": "The report's own level. Without one, the member's scorer reads the report.",
    })
}

pub(super) fn describe_revision() -> Value {
    json!({
        "type": "integer", "minimum": FIRST_REVISION, "maximum": MAX_REVISION,
        "description": "Only a revision above the saved one changes the report.",
    })
}

pub(super) fn build_amend_operation() -> Value {
    Operation::new("amendReport", "Replace a report with a higher revision")
        .with_scope(Scope::Report)
        .with_body("ReportRequest")
        .with_json(
            200,
            "Amended on three nodes, now or before.",
            "ReportReceipt",
        )
        .with_problems(&[
            InvalidIdentifier,
            ReportNotFound,
            ReportIdConflict,
            QuotaExceeded,
            NotSaved,
        ])
        .build()
}

pub(super) fn build_paths() -> Value {
    let change_level = Operation::new("changeLevel", "Change one report's own level")
        .with_scope(Scope::Report)
        .with_body("LevelRequest")
        .with_json(
            200,
            "Changed on three nodes, now or before.",
            "ReportReceipt",
        )
        .with_problems(&[ReportNotFound, ReportIdConflict, NotSaved]);
    let change_levels = Operation::new(
        "changeLevels",
        "Change many reports' own levels; none if one change is invalid",
    )
    .with_scope(Scope::Report)
    .with_body("LevelBatchRequest")
    .with_json(
        200,
        "One receipt per change, in order.",
        "ReportBatchResponse",
    )
    .with_problems(&[NotSaved]);
    let restore_levels = Operation::new(
        "restoreServiceLevels",
        "Give a store that is behind the scoring service's levels from a backup",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("ServiceLevelRestore")
    .with_json(200, "Restored, or ignored.", "ServiceLevelReceipt")
    .with_problems(&[InvalidIdentifier, NotSaved]);
    let restore_retractions = Operation::new(
        "restoreRetractions",
        "Retract the IDs that a backup lists as retracted, also in a store that is behind",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("RetractionRestore")
    .with_json(200, "Retracted, now or before.", "RetractionRestoreReceipt")
    .with_problems(&[NotSaved]);
    json!({
        "/v1/retraction-restores": {"post": restore_retractions.build()},
        "/v1/service-level-restores": {"post": restore_levels.build()},
        "/v1/report-levels": {"post": change_levels.build()},
        "/v1/report-levels/{report_id}": {
            "parameters": [{
                "name": "report_id", "in": "path", "required": true,
                "schema": reference_schema("ReportId"),
            }],
            "put": change_level.build(),
        },
    })
}

pub(super) fn build_schemas() -> Value {
    let request = json!({"revision": describe_revision(), "level": describe_level()});
    let change = merge_objects([
        json!({"report_id": reference_schema("ReportId")}),
        request.clone(),
    ]);
    let batch = json!({"levels": describe_nonempty_array("LevelChange", MAX_BATCH_REPORTS)});
    let service_level = json!({
        "report_id": reference_schema("ReportId"),
        "identifier": reference_schema("Identifier"),
        "level": {"type": "integer", "minimum": 1, "maximum": MAX_LEVEL},
    });
    let restore = json!({"levels": describe_nonempty_array("ServiceLevel", MAX_BATCH_REPORTS)});
    let receipt = json!({"restored": describe_type("boolean", "Whether the store is behind.")});
    let retractions = json!({
        "report_ids": describe_array("ReportId"),
        "purges": describe_array("PurgedRevision"),
    });
    let purge = json!({
        "report_id": reference_schema("ReportId"),
        "revision": describe_type("integer", "That of the report's last save or amendment. A restore spares a later one. 0 stands for a retraction in a backup of release 0.6.0, which may have been a purge."),
        "expires_at_ms": describe_type("integer", "The expiry of that revision, as a Unix time."),
        "history": describe_type("integer", "The number of losses before the purge. A restore spares a write from after a further one."),
        "content_history": describe_type("integer", "The number of losses before that revision."),
    });
    let provenance = json!({
        "original_checksum": {"type": ["integer", "null"], "description": "Identifies the first revision of an amended report."},
        "history": describe_type("integer", "The number of losses before the revision was written."),
        "content_write": {"type": ["object", "null"], "description": "For a change of the level, the `history` and `revision` of the write whose content it has kept."},
    });
    let rebuild_details = json!({
        "report_id": reference_schema("ReportId"),
        "provenance": describe_object(provenance, &[]),
        "suspensions": {"oneOf": [reference_schema("EncryptedDisputes"), {"type": "null"}]},
    });
    let retracted = json!({
        "retracted": describe_type("integer", "Number of the request's IDs that are retracted."),
        "conflicts": describe_array("ReportId"),
    });
    json!({
        "RetractionRestore": describe_request(retractions, &["purges"]),
        "PurgedRevision": describe_request(purge, &["history", "content_history"]),
        "BackupVersion": describe_request(json!({
            "backup_id": {"type": "string", "description": "Any text that no other backup has."},
            "version": {"type": "integer", "minimum": 0, "description": "A version of the backup contains all lower ones."},
        }), &[]),
        "RestoreCompletion": describe_request(json!({"backups": describe_array("BackupVersion")}), &[]),
        "RestoreCompletionReceipt": describe_object(json!({"unfinished_count": {"type": "integer"}}), &[]),
        "RebuildDetails": describe_object(rebuild_details, &[]),
        "RetractionRestoreReceipt": describe_object(retracted, &["conflicts"]),
        "ServiceLevel": describe_request(service_level, &[]),
        "ServiceLevelRestore": describe_request(restore, &[]),
        "ServiceLevelReceipt": describe_object(receipt, &[]),
        "LevelRequest": describe_request(request, &[]),
        "LevelChange": describe_request(change, &[]),
        "LevelBatchRequest": describe_request(batch, &[]),
    })
}
