//! The operation and the schema of the changes that a backup follows.

use nilhaven_api::{ProblemCode, Scope};
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::reference_schema;
use super::schemas::{describe_array, describe_object, describe_type};

pub(super) fn build_paths() -> Value {
    let after = describe_parameter(
        "after",
        "The `position` of the previous page.",
        json!({"type": "string"}),
    );
    let operation = Operation::new(
        "listReportChanges",
        "Get the reports that have changed after a position",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_field(
        "parameters",
        json!([after, super::data_management::describe_backup_version()]),
    )
    .with_json(200, "One page.", "ReportChanges")
    .with_problems(&[ProblemCode::InvalidRequest, ProblemCode::NotReady]);
    json!({"/v1/report-changes": {"get": operation.build()}})
}

pub(super) fn build_schemas() -> Value {
    let changes = json!({
        "position": describe_type("string", "The `after` of the next request, to any node."),
        "contiguous": describe_type("boolean", "If false, the node cannot continue from `after`, and `position` is the present."),
        "has_more": describe_type("boolean", "Whether there are later changes already."),
        "disputes": describe_array("EncryptedDisputes"),
        "statistics": describe_array("StatisticsRow"),
        "tokens_changed": describe_type("boolean", "Whether an API token may have changed."),
        "page": reference_schema("ReportPage"),
    });
    json!({"ReportChanges": describe_object(changes, &[])})
}
