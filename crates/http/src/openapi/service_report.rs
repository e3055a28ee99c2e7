//! The operation and the schemas of an aggregator's service report.

use nilhaven_api::ProblemCode;
use serde_json::{Value, json};

use super::paths::{Operation, describe_parameter};
use super::schemas::{allow_null, describe_array, describe_count, describe_object, describe_type};

fn describe_month() -> Value {
    json!({"type": "string", "pattern": "^[0-9]{4}-(0[1-9]|1[0-2])$", "examples": ["2027-01"]})
}

pub(super) fn build_operation() -> Value {
    let month = describe_parameter(
        "month",
        "In UTC; by default the current one.",
        describe_month(),
    );
    Operation::new(
        "getServiceReport",
        "Read each member's availability and latency in a month",
    )
    .with_field("parameters", json!([month]))
    .with_json(200, "What this node sampled.", "ServiceReport")
    .with_problems(&[ProblemCode::InvalidRequest])
    .build()
}

pub(super) fn build_schemas() -> Value {
    let report = json!({"month": describe_month(), "members": describe_array("MemberService")});
    let member = json!({
        "name": describe_type("string", "The member's name in the manifest."),
        "live_s": describe_count("Seconds in which it answered in time."),
        "covered_s": describe_count("Other seconds in which its holders could answer for it."),
        "missing_s": describe_count("Seconds in which it was neither live nor covered."),
        "availability": describe_type("number", "`live_s` as a fraction of all three."),
        "response_p50_ms": allow_null(describe_count("The median response time, with the round trip.")),
        "response_p99_ms": allow_null(describe_count("Its 99th percentile.")),
    });
    json!({
        "ServiceReport": describe_object(report, &[]),
        "MemberService": describe_object(member, &[]),
    })
}
