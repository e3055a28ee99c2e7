//! The JSON schemas of the OpenAPI document.

use nilhaven_api::limits::{
    MAX_BATCH_IDENTIFIERS, MAX_BATCH_REPORTS, MAX_DEADLINE_MS, MAX_ID_CHARACTERS,
    MAX_QUERY_IDENTIFIERS, MAX_REPORT_IDENTIFIERS, MAX_VALUE_BYTES,
};
use nilhaven_api::{
    Allowance, Category, IdentifierType, Maintenance, NodeRole, Priority, ProblemCode,
    QueryForecast, RefusalCause, ReportOutcome, ReportState, Role, UncoveredReason, Verdict,
};
use serde::Serialize;
use serde_json::{Value, json};

use super::amendments::{describe_level, describe_revision};
use super::{merge_objects, reference_schema};

pub(super) const UUID_V7_PATTERN: &str =
    "^[0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[89abAB][0-9a-fA-F]{3}-[0-9a-fA-F]{12}$";

pub(super) fn build_schemas() -> Value {
    let mut schemas = merge_objects([
        build_shared_schemas(),
        build_query_schemas(),
        build_report_schemas(),
        super::amendments::build_schemas(),
        super::backup_keys::build_schemas(),
        super::report_changes::build_schemas(),
        super::dispute_backup::build_schemas(),
        super::approvals::build_schemas(),
        super::audit::build_schemas(),
        super::data_management::build_schemas(),
        super::diagnosis::build_schemas(),
        super::diagnosis::build_flagged_schemas(),
        super::disputes::build_schemas(),
        super::flag_details::build_schemas(),
        super::service_report::build_schemas(),
        super::staging::build_schemas(),
        super::statistics::build_schemas(),
        build_status_schemas(),
        build_admin_schemas(),
    ]);
    schemas["ReportedIdentifier"] = schemas["Identifier"].clone();
    schemas["ReportedIdentifier"]["properties"]["role"] = json!({
        "type": ["string", "null"], "enum": [Role::Suspect, Role::Victim, null],
        "description": "A victim's identifier is stored and searchable, and flags nothing.",
    });
    schemas
}

pub(super) fn describe_type(json_type: &str, description: &str) -> Value {
    json!({"type": json_type, "description": description})
}

pub(super) fn describe_count(description: &str) -> Value {
    json!({"type": "integer", "minimum": 0, "description": description})
}

pub(super) fn describe_timestamp(description: &str) -> Value {
    json!({"type": "string", "format": "date-time", "description": description})
}

pub(super) fn describe_enum(values: &[impl Serialize]) -> Value {
    json!({"type": "string", "enum": values})
}

pub(super) fn describe_array(item_schema: &str) -> Value {
    json!({"type": "array", "items": reference_schema(item_schema)})
}

pub(super) fn describe_nonempty_array(item_schema: &str, max_items: usize) -> Value {
    merge_objects([
        describe_array(item_schema),
        json!({"minItems": 1, "maxItems": max_items}),
    ])
}

pub(super) fn allow_null(mut schema: Value) -> Value {
    schema["type"] = json!([schema["type"], "null"]);
    if let Some(Value::Array(values)) = schema.get_mut("enum") {
        values.push(Value::Null);
    }
    schema
}

/// Describes an object in which all `properties` but those in `optional` are required.
pub(super) fn describe_object(properties: Value, optional: &[&str]) -> Value {
    let names = properties
        .as_object()
        .into_iter()
        .flat_map(|members| members.keys());
    let required: Vec<_> = names
        .filter(|name| !optional.contains(&name.as_str()))
        .collect();
    json!({"type": "object", "required": required, "properties": properties})
}

/// Like [`describe_object`], for a request, in which unknown fields are errors.
pub(super) fn describe_request(properties: Value, optional: &[&str]) -> Value {
    merge_objects([
        describe_object(properties, optional),
        json!({"additionalProperties": false}),
    ])
}

fn add_example(schema: Value, example: Value) -> Value {
    merge_objects([schema, json!({"examples": [example]})])
}

fn build_shared_schemas() -> Value {
    let identifier = json!({
        "type": describe_enum(&IdentifierType::ALL),
        "value": {
            "type": "string", "minLength": 1, "maxLength": MAX_VALUE_BYTES,
            "description": "Any ordinary spelling. An invalid or ambiguous value is a 422.",
        },
        "country": allow_null(describe_type("string", "ISO 3166-1 code of a national `phone`.")),
    });
    let problem = json!({
        "type": describe_type("string", "`urn:nilhaven:problem:` followed by `code`."),
        "title": describe_type("string", "Summary of `code`."),
        "status": describe_count("The HTTP status."),
        "code": describe_enum(ProblemCode::ALL),
        "detail": describe_type("string", "The cause. It never repeats an identifier."),
        "field": describe_type("string", "Path of the field, such as `identifiers[1].value`."),
        "needs_operator": describe_type("boolean", "True if a retry of this 429 or 503 fails until an operator acts."),
    });
    json!({
        "Identifier": add_example(
            describe_request(identifier, &["country"]),
            json!({"type": "iban", "value": "GB82 WEST 1234 5698 7654 32"}),
        ),
        "Problem": describe_object(problem, &["field", "needs_operator"]),
    })
}

fn build_query_schemas() -> Value {
    let request = json!({
        "query_id": {
            "type": ["string", "null"], "pattern": UUID_V7_PATTERN,
            "description": "A UUIDv7, scoped to the member. Excludes `payment_id`. \
                The node creates one if both are absent.",
        },
        "payment_id": {
            "type": ["string", "null"], "minLength": 1, "maxLength": MAX_ID_CHARACTERS,
            "description": "With `created_at`, derives the same query ID on every node.",
        },
        "created_at": allow_null(describe_timestamp("Required with `payment_id`.")),
        "identifiers": describe_nonempty_array("Identifier", MAX_QUERY_IDENTIFIERS),
        "deadline_ms": {
            "type": ["integer", "null"], "minimum": 1, "maximum": MAX_DEADLINE_MS,
            "description": "Shortens this node's wait; it cannot extend it.",
        },
        "priority": allow_null(describe_enum(&[Priority::Live, Priority::Background])),
        "require_complete": allow_null(describe_type(
            "boolean",
            "Gives a provisional refusal instead of a new verdict that would omit a member.",
        )),
        "skip_invalid": allow_null(describe_type(
            "boolean",
            "Gives an invalid identifier an error entry. The query fails only if none is valid.",
        )),
    });
    let query_id = json!({"type": "string", "format": "uuid"});
    let min_responders = describe_count("The consortium's threshold k.");
    let verdict = json!({
        "status": {"type": "string", "const": "verdict"},
        "query_id": query_id,
        "final": {"type": "boolean", "const": true},
        "verdict": reference_schema("Verdict"),
        "responders": describe_count("Members that answered live; at least `min_responders`."),
        "min_responders": min_responders,
        "members_counted": describe_count("Members whose reports are in the sums, live or covered."),
        "member_count": describe_count("Members in the manifest that are not staged."),
        "complete": describe_type("boolean", "Whether `members_counted` equals `member_count`."),
        "may_include_expired": describe_type(
            "boolean",
            "Present if a member is covered, or its time lags after a power cut: its reports can count after their expiry.",
        ),
        "may_use_former_report_age": describe_type(
            "boolean",
            "Present while the manifest lets members count by an earlier `max_report_age_days`: a report can count although it is too old, or be missing although it is not.",
        ),
        "identifiers": describe_nonempty_array("IdentifierEntry", MAX_QUERY_IDENTIFIERS),
    });
    let refusal = json!({
        "status": {"type": "string", "const": "not_enough_members"},
        "query_id": query_id,
        "final": describe_type("boolean", "If false, a retry with this ID may get a verdict."),
        "cause": describe_enum(&RefusalCause::ALL),
        "min_responders": min_responders,
    });
    let result = json!({
        "verdict": reference_schema("Verdict"),
        "score_sum": describe_count("Sum of the counted members' levels, each 0 to 4."),
        "flagged_by": describe_count("Counted members with a level above 0."),
        "tampered": describe_type("boolean", "Present if a member has falsified the sums. They are then 0, and the verdict is `suspicious`."),
    });
    let error = json!({
        "code": describe_enum(&[ProblemCode::InvalidIdentifier]),
        "field": describe_type("string", "Path of the field, such as `identifiers[1].value`."),
        "detail": describe_type("string", "The cause. It never repeats an identifier."),
    });
    let optional = [
        "query_id",
        "payment_id",
        "created_at",
        "deadline_ms",
        "skip_invalid",
        "require_complete",
        "priority",
    ];
    json!({
        "QueryRequest": add_example(
            describe_request(request, &optional),
            json!({"identifiers": [{"type": "device", "value": "d-17"}]}),
        ),
        "QueryResponse": {
            "oneOf": [reference_schema("VerdictResponse"), reference_schema("RefusalResponse")],
            "discriminator": {
                "propertyName": "status",
                "mapping": {
                    "verdict": reference_schema("VerdictResponse")["$ref"],
                    "not_enough_members": reference_schema("RefusalResponse")["$ref"],
                },
            },
        },
        "VerdictResponse": describe_object(verdict, &["may_include_expired", "may_use_former_report_age"]),
        "RefusalResponse": describe_object(refusal, &[]),
        "IdentifierEntry": {
            "oneOf": [reference_schema("IdentifierResult"), reference_schema("SkippedIdentifier")],
        },
        "SkippedIdentifier": describe_object(json!({"error": reference_schema("IdentifierError")}), &[]),
        "IdentifierError": describe_object(error, &[]),
        "IdentifierResult": describe_object(result, &["tampered"]),
        "Verdict": describe_enum(&[Verdict::Clear, Verdict::Suspicious, Verdict::KnownFraud]),
    })
}

fn build_report_schemas() -> Value {
    let report = json!({
        "report_id": reference_schema("ReportId"),
        "identifiers": describe_nonempty_array("ReportedIdentifier", MAX_REPORT_IDENTIFIERS),
        "category": describe_enum(&Category::ALL),
        "confirmed_at": describe_timestamp("When the fraud was confirmed; 1970 or later, and at most 24 hours in the future."),
        "amount_minor": {
            "type": ["integer", "null"], "minimum": 0, "maximum": u64::MAX,
            "description": "The loss, in minor units. Requires `currency`.",
        },
        "currency": {
            "type": ["string", "null"], "pattern": "^[A-Za-z]{3}$",
            "description": "ISO 4217 code. Requires `amount_minor`.",
        },
        "expires_at": allow_null(describe_timestamp("When the report stops counting.")),
        "level": describe_level(),
        "revision": merge_objects([
            allow_null(describe_revision()),
            json!({"description": "1 in a save, unless it restores a backup. In an amendment, above the saved one."}),
        ]),
    });
    let optional = [
        "amount_minor",
        "currency",
        "expires_at",
        "level",
        "revision",
    ];
    let states = [
        ReportState::Live,
        ReportState::Expired,
        ReportState::Suspended,
    ];
    let record = merge_objects([
        report.clone(),
        json!({
            "state": describe_enum(&states),
            "suspended_identifiers": {
                "type": "array", "items": reference_schema("Identifier"),
                "description": "Those for which the report does not count, because a dispute suspends them.",
            },
            "service_levels": {
                "type": "array", "items": {"type": "integer", "minimum": 0, "maximum": 4},
                "description": "The scoring service's last level for each token, or 0.",
            },
            "tokens": {
                "type": "array", "items": {"type": "string", "pattern": "^[0-9a-f]{32}$"},
                "description": "The token of each identifier, as a scoring service receives it.",
            },
        }),
    ]);
    let batch = json!({
        "reports": merge_objects([
            describe_nonempty_array("ReportRequest", MAX_BATCH_REPORTS),
            json!({"description": format!("At most {MAX_BATCH_IDENTIFIERS} identifiers in all.")}),
        ]),
        "allowance": allow_null(describe_enum(&[Allowance::Live, Allowance::Import])),
        "restore": {"type": ["boolean", "null"], "description": "Also accept identifiers that only an earlier release accepted."},
        "partial": {"oneOf": [reference_schema("BackupVersion"), {"type": "null"}], "description": "With `restore` and the scope `admin`: once a report has changed, verdicts omit the member until `finishRestore` names this backup."},
        "token_proofs": {
            "type": ["array", "null"], "items": {"type": "string"},
            "description": "With `restore`, the export's string for each report. A proven token needs no OPRF.",
        },
    });
    let receipt = json!({
        "report_id": reference_schema("ReportId"),
        "outcome": describe_enum(&ReportOutcome::ALL),
    });
    let page = json!({
        "token_proofs": {
            "type": "array", "items": {"type": "string"},
            "description": "In an export with `token_proofs=true`, one opaque string for each report.",
        },
        "rebuild_details": describe_array("RebuildDetails"),
        "reports": describe_array("ReportRecord"),
        "retracted_ids": describe_array("ReportId"),
        "purges": describe_array("PurgedRevision"),
        "next_after": allow_null(describe_type("string", "Null after the last page.")),
    });
    json!({
        "ReportId": {
            "type": "string", "minLength": 1, "maxLength": MAX_ID_CHARACTERS,
            "description": "Unique within the member. No control characters; not `.` or `..`.",
        },
        "ReportRequest": add_example(describe_request(report, &optional), json!({
            "report_id": "case-2291",
            "identifiers": [{"type": "device", "value": "d-17"}],
            "category": "mule_account",
            "confirmed_at": "2025-01-05T09:30:00Z",
        })),
        "ReportRecord": describe_object(record, &[optional.as_slice(), &["tokens", "service_levels", "suspended_identifiers"]].concat()),
        "ReportReceipt": describe_object(receipt, &[]),
        "ReportBatchRequest": describe_request(batch, &["allowance", "restore", "token_proofs", "partial"]),
        "ReportBatchResponse":
            describe_object(json!({"results": describe_array("ReportReceipt")}), &[]),
        "ReportStateResponse": describe_object(
            json!({"state": allow_null(describe_enum(&["live", "expired", "retracted"]))}),
            &[],
        ),
        "ReportPage": describe_object(page, &["token_proofs", "rebuild_details", "purges"]),
    })
}

fn build_status_schemas() -> Value {
    let status = json!({
        "name": describe_type("string", "The node's name."),
        "role": describe_enum(&[NodeRole::Member, NodeRole::Aggregator]),
        "version": describe_type("string", "Software version."),
        "ready": describe_type("boolean", "Whether `/readyz` returns 200."),
        "not_ready_reasons": {"type": "array", "items": {"type": "string"}},
        "manifest_version": describe_count("Version of the newest installed manifest."),
        "manifest_hash": describe_type("string", "Its hash, in hexadecimal."),
        "member_count": describe_count("Members in that manifest that are not staged."),
        "staged": describe_type("boolean", "Present while the member is staged, so that its reports count in no verdict."),
        "min_responders": describe_count("The threshold k in that manifest."),
        "max_report_age_days": describe_count("For how many days after that of its confirmation a report counts."),
        "recommended_scorer": describe_type("string", "The `[scorer]` that the manifest recommends, as an inline TOML table."),
        "uptime_s": describe_count("Time since the server started."),
        "cpu_us": describe_count("User and system CPU time of the process."),
        "kernel_cpu_us": describe_count("The system part of `cpu_us`."),
        "voluntary_context_switches": describe_count("Times that a thread of the process blocked."),
        "involuntary_context_switches": describe_count("Times that a thread of the process was preempted."),
        "rss_bytes": describe_count("Current resident set size."),
        "peak_rss_bytes": describe_count("Largest resident set size so far."),
        "external_bytes_sent": describe_count("Bytes sent to other organizations."),
        "aggregators": describe_array("AggregatorLink"),
        "store": reference_schema("StoreState"),
        "coverage": reference_schema("Coverage"),
        "import_per_s": describe_count("The member's import quota, in identifiers per second."),
        "token_proof_key": describe_type("string", "The node accepts the `token_proofs` of every node that has had this value."),
        "remaining_import_identifiers": describe_count("An upper bound on the identifiers that the member's import budget still allows."),
        "required_approval": describe_type("string", "How the newest manifest weakens the member's privacy, until it is approved."),
        "decline_cause": describe_type("string", "Why the node did not score its latest batch."),
        "faults": describe_array("Fault"),
        "members": describe_array("MemberHealth"),
        "staged_members": describe_array("StagedMember"),
    });
    let link = json!({
        "name": describe_type("string", "The aggregator organization."),
        "committee": describe_count("Index of the committee."),
        "connected": describe_type("boolean", "Whether the connection is established."),
        "dial_error": describe_type("string", "Why the latest attempt to connect failed."),
        "voting": describe_type("boolean", "Whether the aggregator has finished recovery."),
        "round_trip_ms": allow_null(describe_type("number", "Null until measured.")),
        "key_share_verified": allow_null(describe_type("boolean", "Null until checked.")),
    });
    let store = json!({
        "ready": describe_type("boolean", "Whether the replica is fresh enough to answer."),
        "role": describe_type("string", "Such as `leader`, `follower` or `recovering`."),
        "leader": allow_null(describe_count("Node index of the leader.")),
        "connected_nodes": describe_count("Reachable nodes of the member, this one included."),
        "node_count": describe_count("Nodes of the member."),
        "applied_index": describe_count("Index of the last applied log entry."),
        "compacted_index": describe_count("The files hold nothing erased before this log index."),
        "storage_key": describe_type("string", "ID of the key of the files; during a rotation, the previous one."),
        "scorer_overridden": describe_type("boolean", "The member uses another scorer than this node's."),
        "restore_unfinished": describe_type("boolean", "Verdicts omit the member, because a restore has changed its reports and has not ended."),
        "report_age_pending": describe_type("boolean", "Some reports still expire by an earlier `max_report_age_days`."),
        "scorer_differs_from_recommended": describe_type("boolean", "The member uses another scorer than `recommended_scorer`."),
        "unscored_count": describe_count("Identifiers that await the scoring service."),
        "rescored_index": describe_count("Every identifier has been scored since this log index."),
        "failing_count": describe_count("Identifiers that the scoring service fails on, although it scores others."),
        "sweep_position": describe_type("string", "While the scoring service sweeps all identifiers, an opaque value that changes as that advances."),
        "clock_error": describe_type("string", "Why the time is unknown, or the error of the node's clock."),
        "scoring_error": describe_type("string", "Why the scoring service's levels are not updated."),
        "storage_error": describe_type("string", "Why the node cannot open or compact its files."),
        "history": describe_enum(&nilhaven_api::HistoryState::ALL),
        "history_id": describe_type("string", "Changes only if acknowledged writes may have been lost."),
        "generation_id": describe_type("string", "Changes if restored reports may have been lost."),
        "kept_quarantines": {
            "type": "array", "items": {"type": "string"},
            "description": "Directories that may hold the only copy of a report.",
        },
        "identifier_count": describe_count("Distinct identifiers in the index."),
    });
    let reasons = [&UncoveredReason::ALL.map(Some)[..], &[None]].concat();
    let coverage = json!({
        "covered": describe_type("boolean", "Whether holders of both kinds can answer for the member."),
        "reason": allow_null(describe_enum(&reasons)),
        "table_holders": describe_count("Reachable members that have the current tables."),
        "key_holders": describe_count("Reachable members that have the current keys."),
        "maintenance": describe_enum(&Maintenance::ALL),
    });
    let forecasts = [&QueryForecast::ALL.map(Some)[..], &[None]].concat();
    let member = json!({
        "id": describe_count("The member's ID in the manifest."),
        "name": describe_type("string", "The member's name."),
        "cohort": describe_count("Index of the member's cohort."),
        "connected_nodes": describe_count("The member's nodes that are connected here."),
        "answering": describe_type("boolean", "Whether the member is expected to answer."),
        "covered": describe_type("boolean", "Whether its holders can answer for the member."),
        "queries": allow_null(describe_enum(&forecasts)),
        "members_counted": allow_null(describe_count("The members that the member's own verdicts would count.")),
        "absent_for_ms": allow_null(describe_count("Duration of the ongoing absence.")),
        "query_count": describe_count("The member's queries that this node has counted."),
    });
    let staged_member = json!({
        "id": member["id"],
        "name": member["name"],
        "connected_nodes": member["connected_nodes"],
        "ready": describe_type("boolean", "Whether the member would answer."),
        "covered": member["covered"],
        "query_count": member["query_count"],
    });
    let sample = json!({
        "verdicts": describe_count("Number of verdicts."),
        "refusals": {"type": "object", "additionalProperties": describe_count("Per cause.")},
        "p50_ms": allow_null(describe_count("Median latency, capped at 255.")),
        "p99_ms": allow_null(describe_count("99th percentile of latency, capped at 255.")),
        "mean_responders": allow_null(describe_type("number", "Mean over the verdicts.")),
    });
    let window = json!({
        "seconds": describe_array("TrafficSample"),
        "total": reference_schema("TrafficSample"),
    });
    json!({
        "Status": describe_object(status, &["staged", "staged_members", "max_report_age_days", "recommended_scorer", "store", "coverage", "import_per_s", "remaining_import_identifiers", "token_proof_key", "required_approval", "decline_cause", "members"]),
        "AggregatorLink": describe_object(link, &["dial_error"]),
        "StoreState": describe_object(store, &["sweep_position", "scoring_error", "storage_error", "clock_error", "history", "kept_quarantines"]),
        "Coverage": describe_object(coverage, &[]),
        "StagedMember": describe_object(staged_member, &[]),
        "MemberHealth": describe_object(member, &[]),
        "TrafficSample": describe_object(sample, &[]),
        "TrafficWindow": describe_object(window, &[]),
        "Attestation":
            describe_request(json!({"incarnation": {"type": "string", "pattern": "^[0-9a-fA-F]{16}$"}}), &[]),
    })
}

fn build_admin_schemas() -> Value {
    let receipt = json!({
        "version": describe_count("Version of the submitted manifest."),
        "installed": describe_type("boolean", "False if the node already had it."),
    });
    let delay = json!({"type": "integer", "minimum": 0, "maximum": u32::MAX, "default": 0});
    let flag = json!({"type": "boolean", "default": false});
    let cover = json!({
        "owner": describe_count("ID of the covered member."),
        "key_holder": describe_count("ID of the key holder whose masked share is in the sums."),
    });
    let decision = json!({
        "ballot": {"type": "array", "items": {"type": "integer"}, "minItems": 3, "maxItems": 3},
        "manifest_version": describe_count("Version under which the batch ran."),
        "digest": allow_null(describe_type("string", "The batch digest; null for a refusal.")),
        "answered": {"type": "array", "items": describe_count("A member ID.")},
        "covered": {"type": "array", "items": describe_object(cover, &[])},
        "copied": describe_type("boolean", "True if a recovery read it from a peer. It is then no vote."),
        "queries": {
            "type": "array",
            "items": {
                "type": "array",
                "prefixItems": [describe_count("A member ID."), {"type": "string", "format": "uuid"}],
            },
        },
    });
    json!({
        "SignedManifest": describe_type("object", "A signed manifest file, unchanged."),
        "ManifestReceipt": describe_object(receipt, &[]),
        "Injection": {
            "type": "object",
            "additionalProperties": false,
            "properties": {
                "partition_inbound": allow_null(flag.clone()),
                "partition_outbound": allow_null(flag.clone()),
                "partition_members": {
                    "type": ["array", "null"],
                    "items": {"type": "integer", "minimum": 0, "maximum": u16::MAX},
                    "description": "Limits both partitions to the members with these IDs.",
                },
                "link_delay_ms": allow_null(delay.clone()),
                "scoring_delay_ms": allow_null(delay.clone()),
                "sync_delay_ms": allow_null(delay.clone()),
                "memory_rollback": allow_null(flag.clone()),
            },
        },
        "TraceRequest": {
            "type": "object",
            "additionalProperties": false,
            "required": ["sample_period", "duration_ms"],
            "properties": {
                "sample_period": {"type": "integer", "minimum": 1, "maximum": u32::MAX},
                "duration_ms": {"type": "integer", "minimum": 0, "maximum": 3_600_000},
                "delay_ms": {"type": ["integer", "null"], "minimum": 0, "maximum": 3_600_000},
                "include_machine": allow_null(flag.clone()),
            },
        },
        "Variant": {
            "type": "object",
            "additionalProperties": false,
            "properties": {
                "switches": {"type": ["object", "null"], "additionalProperties": {"type": "number"}},
                "tuning": {"type": ["object", "null"], "description": "Overrides keys of `[tuning]`."},
                "scoring": {"type": ["object", "null"], "description": "Overrides keys of `[injection.scoring]`."},
            },
        },
        "VariantReceipt": describe_object(json!({"read_switches": {"type": "array", "items": {"type": "string"}}}), &[]),
        "DecisionRecord": describe_object(decision, &[]),
    })
}
