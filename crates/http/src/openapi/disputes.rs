//! The operations and schemas of disputes.

use nilhaven_api::ProblemCode::*;
use nilhaven_api::limits::{DEFAULT_REVIEW_PERIOD_S, MAX_PAGE_DISPUTES, MAX_REVIEW_PERIOD_S};
use nilhaven_api::{Decision, DisputeState, Scope};
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::reference_schema;
use super::schemas::{
    allow_null, describe_array, describe_count, describe_enum, describe_object, describe_request,
    describe_timestamp, describe_type,
};

fn describe_page_parameters(after_schema: &str) -> Vec<Value> {
    let after = "The `next_after` of the previous page, or empty for the first.";
    let after_schema =
        json!({"anyOf": [reference_schema(after_schema), {"type": "string", "maxLength": 0}]});
    let limit = json!({"type": "integer", "minimum": 1, "maximum": MAX_PAGE_DISPUTES});
    vec![
        describe_parameter("after", after, after_schema),
        describe_parameter("limit", "Most disputes in the page.", limit),
    ]
}

fn describe_path_id(name: &str, schema: &str) -> Value {
    json!([{"name": name, "in": "path", "required": true, "schema": reference_schema(schema)}])
}

fn describe_page(item_schema: &str) -> Value {
    let next_after = describe_type("string", "The `after` of the next page; null at the end.");
    let page =
        json!({"disputes": describe_array(item_schema), "next_after": allow_null(next_after)});
    describe_object(page, &[])
}

fn reference_nullable(schema: &str) -> Value {
    json!({"oneOf": [reference_schema(schema), {"type": "null"}]})
}

pub(super) fn build_paths() -> Value {
    let open = Operation::new(
        "openDispute",
        "Ask every flagger of an identifier to review it",
    )
    .with_scope(Scope::Report)
    .with_body("DisputeRequest")
    .with_json(200, "It was opened before.", "Dispute")
    .with_json(201, "Saved, and listed by most aggregators.", "Dispute")
    .with_problems(&[InvalidIdentifier, DisputeIdConflict])
    .with_problems(&[QuotaExceeded, NotSaved]);
    let list = Operation::new("listDisputes", "List the member's own disputes")
        .with_scope(Scope::Read)
        .with_field("parameters", describe_page_parameters("ReportId").into())
        .with_json(200, "One page, in the order of the IDs.", "DisputePage")
        .with_problems(&[InvalidRequest]);
    let get = Operation::new("getDispute", "Read the state of an own dispute")
        .with_scope(Scope::Read)
        .with_json(200, "The dispute.", "Dispute")
        .with_problems(&[InvalidRequest, DisputeNotFound]);
    let mut parameters = describe_page_parameters("IncomingDisputeId");
    parameters.push(describe_parameter(
        "pending",
        "Only those that are neither upheld nor retracted.",
        json!({"type": "boolean"}),
    ));
    let list_incoming = Operation::new(
        "listIncomingDisputes",
        "List the disputes about identifiers that the member flags",
    )
    .with_scope(Scope::Read)
    .with_field("parameters", parameters.into())
    .with_json(200, "One page, oldest first.", "IncomingDisputePage")
    .with_problems(&[InvalidRequest]);
    let get_summary = Operation::new(
        "getDisputeSummary",
        "Learn whether a dispute waits for a decision",
    )
    .with_scope(Scope::Read)
    .with_json(200, "The summary; it is not audited.", "DisputeSummary")
    .with_problems(&[InvalidRequest]);
    let decide = Operation::new("decideDispute", "Suspend, uphold or retract the reports")
        .with_scope(Scope::Report)
        .with_body("DecisionRequest")
        .with_json(200, "Applied, now or before.", "IncomingDispute")
        .with_problems(&[DisputeNotFound, DecisionConflict, NotSaved]);
    json!({
        "/v1/disputes": {"get": list.build(), "post": open.build()},
        "/v1/disputes/{dispute_id}": {
            "parameters": describe_path_id("dispute_id", "ReportId"),
            "get": get.build(),
        },
        "/v1/dispute-summary": {"get": get_summary.build()},
        "/v1/incoming-disputes": {"get": list_incoming.build()},
        "/v1/incoming-disputes/{id}/decision": {
            "parameters": describe_path_id("id", "IncomingDisputeId"),
            "put": decide.build(),
        },
    })
}

pub(super) fn build_schemas() -> Value {
    let request = json!({
        "dispute_id": reference_schema("ReportId"),
        "identifier": reference_schema("Identifier"),
        "review_period_s": {
            "type": ["integer", "null"], "minimum": 1, "maximum": MAX_REVIEW_PERIOD_S,
            "default": DEFAULT_REVIEW_PERIOD_S,
            "description": "How long each flagger has for its review, in seconds.",
        },
    });
    let count = json!({
        "flagged_by": describe_count("The members that flagged the identifier on receipt."),
        "reviewed_by": describe_count("Those of them that decided within the review period."),
    });
    let states = [
        DisputeState::Open,
        DisputeState::Closed,
        DisputeState::Cancelled,
        DisputeState::Expired,
    ];
    let dispute = json!({
        "dispute_id": reference_schema("ReportId"),
        "state": describe_enum(&states),
        "opened_at": describe_timestamp("When the member saved the dispute."),
        "review_ends_at": describe_timestamp("The earliest time of the count."),
        "count": reference_nullable("DisputeCount"),
    });
    let incoming = json!({
        "id": reference_schema("IncomingDisputeId"),
        "report_ids": describe_array("ReportId"),
        "report_count": {"type": "integer", "minimum": 0, "description": "It can exceed the length of `report_ids`."},
        "suspended_count": {"type": "integer", "minimum": 0, "description": "The reports in which any dispute suspends the identifier."},
        "later_report_ids": describe_array("ReportId"),
        "identifier": reference_nullable("Identifier"),
        "received_at": describe_timestamp("When the dispute arrived."),
        "review_ends_at": describe_timestamp("A later decision does not count as a review."),
        "decision": allow_null(describe_enum(&Decision::ALL)),
    });
    json!({
        "DisputeRequest": describe_request(request, &["review_period_s"]),
        "DisputeCount": describe_object(count, &[]),
        "Dispute": describe_object(dispute, &[]),
        "DisputeSummary": describe_object(json!({
            "has_pending": describe_type("boolean", "Whether an incoming dispute is neither upheld nor retracted."),
        }), &[]),
        "DisputePage": describe_page("Dispute"),
        "IncomingDisputeId": {"type": "string", "pattern": "^[0-9a-fA-F]{40}$"},
        "IncomingDispute": describe_object(incoming, &[]),
        "IncomingDisputePage": describe_page("IncomingDispute"),
        "DecisionRequest": describe_request(json!({"decision": describe_enum(&Decision::ALL)}), &[]),
    })
}
