//! The operations and the schemas of outcomes and statistics.

use nilhaven_api::ProblemCode::{InvalidRequest, NotReady, NotSaved};
use nilhaven_api::ReportOutcome::{Amended, Conflict, Created, Duplicate};
use nilhaven_api::limits::{DEFAULT_STATISTICS_DAYS, MAX_BATCH_OUTCOMES};
use nilhaven_api::{PaymentOutcome, Scope, Verdict};
use serde_json::{Value, json};

use super::amendments::describe_revision;
use super::paths::{Operation, describe_parameter};
use super::schemas::{
    UUID_V7_PATTERN, allow_null, describe_array, describe_count, describe_enum,
    describe_nonempty_array, describe_object, describe_request, describe_type,
};
use super::{merge_objects, reference_schema};

pub(super) fn build_paths() -> Value {
    let results = "The effect of each entry, in order. They are as durable as a save.";
    let record = Operation::new(
        "recordOutcomes",
        "Record what queried payments turned out to be",
    )
    .with_scope(Scope::Submit)
    .with_body("OutcomeBatchRequest")
    .with_json(200, results, "OutcomeBatchResponse")
    .with_problems(&[NotSaved]);
    let date = json!({"type": "string", "format": "date"});
    let from =
        format!("The first UTC day. By default the range has {DEFAULT_STATISTICS_DAYS} days.");
    let range = json!([
        describe_parameter("from", &from, date.clone()),
        describe_parameter("to", "The last UTC day; by default today.", date),
    ]);
    let read = Operation::new(
        "getStatistics",
        "Get the member's hit rate and false alarms",
    )
    .with_scope(Scope::Read)
    .with_field("parameters", range)
    .with_json(
        200,
        "The totals of the queries of those days.",
        "Statistics",
    )
    .with_problems(&[InvalidRequest, NotReady]);
    let after = describe_parameter(
        "after",
        "The `next_after` of the previous page.",
        json!({"type": "string"}),
    );
    let back_up = Operation::new(
        "backUpStatistics",
        "Get one page of the counts and outcomes",
    )
    .with_scope(Scope::Admin)
    .with_field("parameters", json!([after]))
    .with_json(200, "The page.", "StatisticsPage")
    .with_problems(&[InvalidRequest, NotReady]);
    let restore = Operation::new(
        "restoreStatistics",
        "Add the counts and outcomes of a backup",
    )
    .with_approval()
    .with_scope(Scope::Admin)
    .with_body("StatisticsRestore")
    .with_json(200, results, "OutcomeBatchResponse")
    .with_problems(&[NotSaved]);
    json!({
        "/v1/outcomes": {"post": record.build()},
        "/v1/statistics": {"get": read.build()},
        "/v1/statistics-backup": {"get": back_up.build(), "post": restore.build()},
    })
}

fn describe_unsigned(maximum: u64, description: &str) -> Value {
    merge_objects([describe_count(description), json!({"maximum": maximum})])
}

pub(super) fn build_schemas() -> Value {
    let outcome = json!({
        "query_id": {"type": "string", "pattern": UUID_V7_PATTERN, "description": "From the verdict."},
        "verdict": describe_enum(&[Verdict::Clear, Verdict::Suspicious, Verdict::KnownFraud]),
        "outcome": describe_enum(&[PaymentOutcome::Fraud, PaymentOutcome::Legitimate]),
        "amount_minor": allow_null(describe_unsigned(u64::MAX, "The payment's amount. Requires `currency`.")),
        "currency": {"type": ["string", "null"], "pattern": "^[A-Za-z]{3}$", "description": "ISO 4217 code. Requires `amount_minor`."},
        "revision": merge_objects([
            allow_null(describe_revision()),
            json!({"description": "By default 1. Only a higher revision replaces a saved outcome."}),
        ]),
    });
    let counts = json!({
        "verdicts": describe_unsigned(u64::MAX, "Live requests that got a verdict, retries included."),
        "hits": describe_unsigned(u64::MAX, "Those whose verdict was not `clear`."),
        "peer_only_hits": describe_unsigned(u64::MAX, "The hits on identifiers that the member had not reported itself."),
    });
    let total = json!({
        "count": describe_count("The number of outcomes."),
        "amounts_minor": {"type": "object", "additionalProperties": describe_count("The sum in this currency.")},
    });
    let statistics = json!({
        "from": {"type": "string", "format": "date"},
        "to": {"type": "string", "format": "date"},
        "hit_rate": allow_null(describe_type("number", "`hits` divided by `verdicts`.")),
        "confirmed_hits": reference_schema("OutcomeTotal"),
        "false_alarms": reference_schema("OutcomeTotal"),
        "missed_fraud": reference_schema("OutcomeTotal"),
        "confirmed_clear": reference_schema("OutcomeTotal"),
        "false_alarm_rate": allow_null(describe_type("number", "The share of false alarms among the hits with an outcome.")),
    });
    let counts_row = json!({
        "unix_day": describe_unsigned(u32::MAX.into(), "In days since 1970."),
        "process_id": describe_unsigned(u32::MAX.into(), "A random number of the process that counted."),
        "counts": describe_object(counts.clone(), &[]),
    });
    let page = json!({
        "rows": describe_array("StatisticsRow"),
        "next_after": allow_null(describe_type("string", "`null` after the last row.")),
    });
    let results =
        json!({"type": "array", "items": describe_enum(&[Created, Duplicate, Amended, Conflict])});
    json!({
        "OutcomeRecord": describe_request(outcome, &["amount_minor", "currency", "revision"]),
        "OutcomeBatchRequest": describe_request(json!({"outcomes": describe_nonempty_array("OutcomeRecord", MAX_BATCH_OUTCOMES)}), &[]),
        "OutcomeBatchResponse": describe_object(json!({"results": results}), &[]),
        "OutcomeTotal": describe_object(total, &[]),
        "Statistics": describe_object(merge_objects([counts, statistics]), &[]),
        "StatisticsRow": {"oneOf": [
            describe_request(json!({"counts": describe_request(counts_row, &[])}), &[]),
            describe_request(json!({"outcome": reference_schema("OutcomeRecord")}), &[]),
            describe_request(json!({"later_outcome": describe_request(json!({
                "record": reference_schema("OutcomeRecord"),
                "history": describe_type("integer", "The number of losses before the correction."),
            }), &[])}), &[]),
        ]},
        "StatisticsPage": describe_object(page, &[]),
        "StatisticsRestore": describe_request(json!({"rows": describe_nonempty_array("StatisticsRow", MAX_BATCH_OUTCOMES)}), &[]),
    })
}
