//! The operations and schemas of approvals by a second caller.

use nilhaven_api::ProblemCode::NotSaved;
use nilhaven_api::limits::MAX_TOKEN_NAME_BYTES;
use nilhaven_api::{ApprovalAction, Scope};
use serde_json::{Value, json};

use super::paths::Operation;
use super::reference_schema;
use super::schemas::{
    describe_array, describe_enum, describe_object, describe_request, describe_timestamp,
    describe_type,
};

pub(super) fn build_paths() -> Value {
    let set = Operation::new("setApproval", "Grant or withdraw another caller's approval")
        .with_scope(Scope::Admin)
        .with_body("ApprovalRequest")
        .with_json(
            200,
            "It has replaced any approval with the same subject.",
            "Approval",
        )
        .with_problems(&[NotSaved]);
    let list = Operation::new("listApprovals", "List the approvals that have not expired")
        .with_scope(Scope::Audit)
        .with_json(200, "The approvals, oldest first.", "ApprovalList");
    json!({"/v1/approvals": {"post": set.build(), "get": list.build()}})
}

pub(super) fn build_schemas() -> Value {
    let request = json!({
        "caller": {"type": "string", "minLength": 1, "maxLength": MAX_TOKEN_NAME_BYTES, "description": "A token's name, or `oidc:USER`."},
        "action": describe_enum(&ApprovalAction::ALL),
        "token_name": {"oneOf": [reference_schema("TokenName"), {"type": "null"}], "description": "For `admin_token` only."},
        "expires_at": describe_timestamp("The end of the approval. A past time withdraws it."),
    });
    let approval = json!({
        "grant": reference_schema("ApprovalRequest"),
        "approver": describe_type("string", "The token or user that has granted it."),
    });
    let list = json!({
        "required": describe_type("boolean", "Whether this node has `http.require_approval`."),
        "approvals": describe_array("Approval"),
    });
    json!({
        "ApprovalRequest": describe_request(request, &["token_name"]),
        "Approval": describe_object(approval, &[]),
        "ApprovalList": describe_object(list, &[]),
    })
}
