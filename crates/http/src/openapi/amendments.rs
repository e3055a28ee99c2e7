//! The operations and schemas that change a saved report.

use nilhaven_api::ProblemCode::*;
use nilhaven_api::limits::{MAX_BATCH_REPORTS, MAX_LEVEL, MAX_REVISION};
use nilhaven_api::{FIRST_REVISION, Scope};
use serde_json::{Value, json};

use super::paths::Operation;
use super::schemas::{describe_nonempty_array, describe_request};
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
    json!({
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
    json!({
        "LevelRequest": describe_request(request, &[]),
        "LevelChange": describe_request(change, &[]),
        "LevelBatchRequest": describe_request(batch, &[]),
    })
}
