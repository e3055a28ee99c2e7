//! The operations and schemas of staged batches.

use nilhaven_api::ProblemCode::{
    InvalidIdentifier, NotSaved, QuotaExceeded, StagedBatchesLost, StagingPaused,
};
use nilhaven_api::Scope;
use nilhaven_api::limits::{MAX_BATCH_REPORTS, MAX_COMMIT_POSITIONS};
use serde_json::{Value, json};

use super::paths::Operation;
use super::schemas::{
    describe_array, describe_count, describe_nonempty_array, describe_object, describe_request,
    describe_type,
};

pub(super) fn build_paths() -> Value {
    let stage = Operation::new("stageBatch", "Stage many reports; none if one is invalid")
        .with_scope(Scope::Submit)
        .with_body("StagedBatchRequest")
        .with_json(
            202,
            "The reports are staged, and not yet acknowledged.",
            "StagedBatchResponse",
        )
        .with_problems(&[InvalidIdentifier, QuotaExceeded, NotSaved, StagingPaused]);
    let commit = Operation::new("commitStagedBatches", "Make staged reports count")
        .with_scope(Scope::Submit)
        .with_body("StagedCommitRequest")
        .with_json(200, "The batches are acknowledged.", "StagedCommitResponse")
        .with_json(
            202,
            "The standby tables are being rebuilt; repeat the request.",
            "StagedCommitResponse",
        )
        .with_problems(&[NotSaved, StagedBatchesLost]);
    json!({
        "/v1/staged-batches": {"post": stage.build()},
        "/v1/staged-batches/commit": {"post": commit.build()},
    })
}

pub(super) fn build_schemas() -> Value {
    let position = json!({
        "log": describe_type("string", "Opaque."),
        "index": describe_count("A position includes the lower indexes of its `log`."),
    });
    let batch = json!({"reports": describe_nonempty_array("ReportRequest", MAX_BATCH_REPORTS)});
    let receipts = json!({
        "results": describe_array("ReportReceipt"),
        "positions": describe_array("StagedPosition"),
    });
    let commit =
        json!({"positions": describe_nonempty_array("StagedPosition", MAX_COMMIT_POSITIONS)});
    let result =
        json!({"committed": describe_type("boolean", "Whether the batches are acknowledged.")});
    json!({
        "StagedPosition": describe_request(position, &[]),
        "StagedBatchRequest": describe_request(batch, &[]),
        "StagedBatchResponse": describe_object(receipts, &[]),
        "StagedCommitRequest": describe_request(commit, &[]),
        "StagedCommitResponse": describe_object(result, &[]),
    })
}
