//! The operation that explains a query, and the schemas of explanations and faults.

use nilhaven_api::ProblemCode::{InvalidRequest, NotFound};
use nilhaven_api::limits::{MAX_ID_CHARACTERS, MAX_PAGE_FLAGGED_QUERIES};
use nilhaven_api::{FaultCause, Scope};
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::reference_schema;
use super::schemas::{
    allow_null, describe_array, describe_count, describe_enum, describe_object, describe_request,
    describe_timestamp, describe_type,
};

pub(super) fn build_paths() -> Value {
    let explain = Operation::new(
        "explainQuery",
        "Read the path, times and cause of a recent query",
    )
    .with_json(200, "What the member's nodes remember.", "QueryExplanation")
    .with_problems(&[InvalidRequest, NotFound]);
    let parameter = json!({"name": "query_id", "in": "path", "required": true, "schema": {"type": "string", "format": "uuid"}});
    let search = Operation::new("explainPayment", "Explain a recent query by its payment ID")
        .with_scope(Scope::Query)
        .with_body("PaymentReference")
        .with_json(200, "What the member's nodes remember.", "QueryExplanation")
        .with_problems(&[NotFound]);
    let limit = json!({"type": "integer", "minimum": 1, "maximum": MAX_PAGE_FLAGGED_QUERIES});
    let parameters = json!([
        describe_parameter(
            "after",
            "The `next_after` of the previous page.",
            describe_uuid()
        ),
        describe_parameter("limit", "Most queries in the page.", limit),
    ]);
    let list_flagged = Operation::new(
        "listFlaggedQueries",
        "List the member's flagged queries of the last 24 hours",
    )
    .with_scope(Scope::Read)
    .with_field(
        "security",
        json!([{"bearer": ["query", "report"]}, {"bearer": ["query", "read"]}]),
    )
    .with_field("parameters", parameters)
    .with_json(200, "One page, newest first.", "FlaggedQueryPage")
    .with_problems(&[InvalidRequest]);
    json!({
        "/v1/flagged-queries": {"get": list_flagged.build()},
        "/v1/queries/{query_id}": {"parameters": [parameter], "get": explain.build()},
        "/v1/query-searches": {"post": search.build()},
    })
}

fn describe_uuid() -> Value {
    json!({"type": "string", "format": "uuid"})
}

pub(super) fn build_flagged_schemas() -> Value {
    let identifier = json!({
        "identifier": reference_schema("Identifier"),
        "result": reference_schema("IdentifierResult"),
    });
    let query = json!({
        "query_id": describe_uuid(),
        "created_at": describe_timestamp("The time in the query ID."),
        "payment_id": allow_null(describe_type("string", "From the request.")),
        "verdict": reference_schema("Verdict"),
        "identifiers": describe_array("FlaggedIdentifier"),
        "complete": describe_type("boolean", "From the verdict."),
        "may_include_expired": describe_type("boolean", "From the verdict."),
        "may_use_former_report_age": describe_type("boolean", "From the verdict."),
        "outcome": {"oneOf": [reference_schema("OutcomeRecord"), {"type": "null"}]},
    });
    let page = json!({
        "queries": describe_array("FlaggedQuery"),
        "next_after": allow_null(describe_uuid()),
        "missing_until": allow_null(describe_timestamp("Queries up to this time may be missing, because a node has started or has dropped its oldest ones.")),
        "unreachable_nodes": {"type": "array", "items": {"type": "string"}},
    });
    json!({
        "FlaggedIdentifier": describe_object(identifier, &[]),
        "FlaggedQuery": describe_object(query, &[]),
        "FlaggedQueryPage": describe_object(page, &[]),
    })
}

pub(super) fn build_schemas() -> Value {
    let fault = json!({
        "cause": describe_enum(&FaultCause::ALL),
        "member": describe_type("string", "The member that causes the fault; aggregators only."),
        "detail": describe_type("string", "The measurement and its probable cause."),
    });
    let attempt = json!({
        "node": describe_type("string", "The node that received the request."),
        "gateway": describe_type("string", "The node that ran the query."),
        "age_ms": describe_count("Time since the request ended."),
        "outcome": describe_type("string", "`verdict`, the cause of the refusal, or the code of the problem."),
        "detail": describe_type("string", "Why it had this outcome, or which stage made it slow."),
        "coordinator": allow_null(describe_type("string", "The last aggregator node that was given the query.")),
        "coordinator_count": describe_count("The aggregator nodes that were given the query."),
        "evaluation_ms": allow_null(describe_type("number", "Hops 1 and 2.")),
        "collection_ms": allow_null(describe_type("number", "Hops 3 to 5, or 3 to 7 if `opening_ms` is null.")),
        "opening_ms": allow_null(describe_type("number", "Hops 6 and 7.")),
        "total_ms": describe_type("number", "From the request to its outcome."),
        "faults": {"type": "array", "items": describe_enum(&FaultCause::ALL)},
    });
    let explanation = json!({
        "query_id": {"type": "string", "format": "uuid"},
        "attempts": describe_array("QueryAttempt"),
        "unreachable_nodes": {"type": "array", "items": describe_type("string", "A node that could not be asked.")},
    });
    let payment = json!({
        "payment_id": {"type": "string", "minLength": 1, "maxLength": MAX_ID_CHARACTERS},
        "created_at": describe_timestamp("The query's `created_at`, to the millisecond."),
    });
    json!({
        "PaymentReference": describe_request(payment, &[]),
        "Fault": describe_object(fault, &["member"]),
        "QueryAttempt": describe_object(attempt, &[]),
        "QueryExplanation": describe_object(explanation, &[]),
    })
}
