//! The operation and schemas of flag details.

use nilhaven_api::ProblemCode::*;
use nilhaven_api::limits::RECENT_DAYS;
use nilhaven_api::{Category, Scope};
use serde_json::{Value, json};

use super::paths::Operation;
use super::reference_schema;
use super::schemas::{describe_count, describe_object, describe_request};

pub(super) fn build_paths() -> Value {
    let operation = Operation::new(
        "getFlagDetails",
        "Count an identifier's flaggers by category and recency",
    )
    .with_scope(Scope::Report)
    .with_body("FlagDetailsRequest")
    .with_json(200, "The counts over all members.", "FlagDetails")
    .with_problems(&[InvalidIdentifier, DetailsDisabled, DetailsIncomplete])
    .with_problems(&[QuotaExceeded, NotSaved]);
    json!({"/v1/flag-details": {"post": operation.build()}})
}

pub(super) fn build_schemas() -> Value {
    let categories = Category::ALL.map(|category| {
        let count = describe_count("The members with a report of this category.");
        (category.as_str(), count)
    });
    let details = json!({
        "member_count": describe_count("The members that were asked: all but the staged ones."),
        "flagged_by": describe_count("Those with a live report on the identifier."),
        "categories": describe_object(Value::from_iter(categories), &[]),
        "recent": describe_count(&format!("Those with one that was confirmed in the last {RECENT_DAYS} days.")),
        "unspecified": describe_count("Those whose reports all have their own level, and so are in no other count."),
    });
    json!({
        "FlagDetailsRequest": describe_request(json!({"identifier": reference_schema("Identifier")}), &[]),
        "FlagDetails": describe_object(details, &[]),
    })
}
