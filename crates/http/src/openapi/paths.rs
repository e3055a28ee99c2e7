//! The operations of the OpenAPI document.

use nilhaven_api::ProblemCode::{self, *};
use nilhaven_api::limits::{MAX_ID_CHARACTERS, MAX_PAGE_REPORTS};
use nilhaven_api::{NodeRole, Scope};
use serde_json::{Value, json};

use super::{merge_objects, reference_schema};

/// Builds one operation object.
pub(super) struct Operation {
    value: Value,
    problem_codes: Vec<ProblemCode>,
}

impl Operation {
    /// Creates an operation that requires the bearer token.
    pub(super) fn new(operation_id: &str, summary: &str) -> Self {
        let value = json!({"operationId": operation_id, "summary": summary, "responses": {}});
        Self {
            value,
            problem_codes: vec![Overloaded, Unauthorized, NotReady],
        }
    }

    /// Creates an operation that requires no token.
    fn new_public(operation_id: &str, summary: &str) -> Self {
        let value = Self::new(operation_id, summary)
            .with_field("security", json!([]))
            .value;
        Self {
            value,
            problem_codes: Vec::new(),
        }
    }

    pub(super) fn with_scope(self, scope: Scope) -> Self {
        let scopes = scope.get_parent().into_iter().chain([scope]);
        let alternatives = scopes.map(|scope| json!({"bearer": [scope]}));
        self.with_field("security", alternatives.collect())
            .with_problems(&[Forbidden])
    }

    pub(super) fn with_approval(self) -> Self {
        self.with_problems(&[ApprovalRequired])
    }

    pub(super) fn with_field(mut self, name: &str, value: Value) -> Self {
        self.value[name] = value;
        self
    }

    pub(super) fn with_body(self, schema: &str) -> Self {
        let content = json!({"application/json": {"schema": reference_schema(schema)}});
        self.with_field("requestBody", json!({"required": true, "content": content}))
            .with_body_problems()
    }

    pub(super) fn with_body_problems(self) -> Self {
        self.with_problems(&[
            MalformedJson,
            IncompleteBody,
            RequestTimeout,
            BodyTooLarge,
            UnsupportedEncoding,
            InvalidRequest,
        ])
    }

    pub(super) fn with_json(self, status: u16, description: &str, schema: &str) -> Self {
        self.with_response(
            status,
            description,
            "application/json",
            reference_schema(schema),
        )
    }

    fn with_text(self, description: &str, media_type: &str) -> Self {
        self.with_response(200, description, media_type, json!({"type": "string"}))
    }

    fn with_response(mut self, status: u16, text: &str, media_type: &str, schema: Value) -> Self {
        self.value["responses"][status.to_string()] =
            json!({"description": text, "content": {media_type: {"schema": schema}}});
        self
    }

    pub(super) fn with_problems(mut self, codes: &[ProblemCode]) -> Self {
        self.problem_codes.extend(codes);
        self
    }

    pub(super) fn build(mut self) -> Value {
        let mut codes = std::mem::take(&mut self.problem_codes);
        codes.sort_by_key(|code| (code.get_status(), code.as_str()));
        codes.dedup();
        for group in codes.chunk_by(|left, right| left.get_status() == right.get_status()) {
            let status = group[0].get_status();
            let lines = group
                .iter()
                .map(|code| format!("`{code}`: {}.", code.get_title()));
            let description = lines.collect::<Vec<_>>().join(" ");
            let schema = reference_schema("Problem");
            self = self.with_response(status, &description, "application/problem+json", schema);
            if matches!(status, 429 | 503) {
                self.value["responses"][status.to_string()]["headers"] = json!({
                    "Retry-After": {
                        "description": "Seconds to wait before repeating the request.",
                        "required": true,
                        "schema": {"type": "integer", "minimum": 0},
                    },
                });
            }
        }
        self.value
    }
}

pub(super) fn build_paths(role: NodeRole) -> Value {
    match role {
        NodeRole::Member => merge_objects([
            build_query_paths(),
            build_report_paths(),
            super::amendments::build_paths(),
            super::backup_keys::build_paths(),
            super::report_changes::build_paths(),
            super::dispute_backup::build_paths(),
            super::approvals::build_paths(),
            super::audit::build_paths(),
            super::data_management::build_paths(),
            super::diagnosis::build_paths(),
            super::disputes::build_paths(),
            super::flag_details::build_paths(),
            super::staging::build_paths(),
            super::statistics::build_paths(),
            build_node_paths(),
        ]),
        NodeRole::Aggregator => merge_objects([build_aggregator_paths(), build_node_paths()]),
    }
}

pub(super) fn describe_parameter(name: &str, description: &str, schema: Value) -> Value {
    json!({"name": name, "in": "query", "description": description, "schema": schema})
}

fn build_query_paths() -> Value {
    let query = Operation::new(
        "queryVerdict",
        "Ask the consortium about 1 to 8 identifiers",
    )
    .with_scope(Scope::Query)
    .with_body("QueryRequest")
    .with_json(200, "A verdict or a refusal.", "QueryResponse")
    .with_problems(&[
        InvalidIdentifier,
        QueryIdInFuture,
        QueryIdConflict,
        QueryExpired,
    ])
    .with_problems(&[BackgroundDisabled, QuotaExceeded]);
    let traffic = Operation::new("getTraffic", "Read this node's query statistics").with_json(
        200,
        "Up to the last 120 seconds.",
        "TrafficWindow",
    );
    json!({"/v1/verdicts": {"post": query.build()}, "/v1/traffic": {"get": traffic.build()}})
}

pub(super) fn describe_unverified_parameter() -> Value {
    describe_parameter(
        "unverified",
        "Read even if the node cannot rule out that its data directory is old.",
        json!({"type": "boolean"}),
    )
}

fn build_report_paths() -> Value {
    let mut save = Operation::new("saveReport", "Report confirmed fraud")
        .with_scope(Scope::Submit)
        .with_body("ReportRequest")
        .with_json(201, "Saved on three nodes.", "ReportReceipt")
        .with_json(
            200,
            "Saved before with the same content, or retracted.",
            "ReportReceipt",
        )
        .with_problems(&[InvalidIdentifier, ReportIdConflict, QuotaExceeded, NotSaved])
        .build();
    for operation_id in ["getReport", "retractReport"] {
        save["responses"]["201"]["links"][operation_id] = json!({
            "operationId": operation_id,
            "parameters": {"report_id": "$response.body#/report_id"},
        });
    }
    let save_batch = Operation::new(
        "saveReportBatch",
        "Save many reports; none if one is invalid",
    )
    .with_scope(Scope::Submit)
    .with_body("ReportBatchRequest")
    .with_json(
        200,
        "One receipt per report, in order.",
        "ReportBatchResponse",
    )
    .with_approval()
    .with_problems(&[InvalidIdentifier, QuotaExceeded, NotSaved]);
    let after = json!({"type": "string", "maxLength": MAX_ID_CHARACTERS});
    let limit = json!({
        "type": "integer", "minimum": 1, "maximum": MAX_PAGE_REPORTS, "default": MAX_PAGE_REPORTS,
    });
    let parameters = json!([
        describe_parameter("after", "The `next_after` of the previous page.", after),
        describe_parameter("limit", "Most report IDs in the page.", limit),
        describe_parameter(
            "order",
            "List the latest saves, newest first. That needs only the scope `report`.",
            json!({"type": "string", "enum": ["newest"]}),
        ),
        describe_unverified_parameter(),
        describe_parameter(
            "token_proofs",
            "Also return the strings with which a restore needs no OPRF.",
            json!({"type": "boolean"}),
        ),
        describe_parameter(
            "rebuild",
            "Also return the details that `import --rebuild` needs.",
            json!({"type": "boolean"}),
        ),
    ]);
    let export = Operation::new("exportReports", "List the member's reports in ID order")
        .with_approval()
        .with_scope(Scope::Admin)
        .with_field("parameters", parameters)
        .with_json(200, "One page.", "ReportPage")
        .with_problems(&[InvalidRequest, NotReady]);
    let restore = describe_parameter(
        "restore",
        "Read also from a store that is behind, in order to refill it.",
        json!({"type": "boolean"}),
    );
    let derived_id = json!({
        "name": "report_id", "in": "query", "required": true,
        "schema": {"type": "string", "pattern": r"^import-[^\x00-\x1f\x7f-\x9f]*$", "maxLength": MAX_ID_CHARACTERS},
    });
    let get_state = Operation::new(
        "getReportState",
        "Check whether an import's derived ID is in use",
    )
    .with_field("parameters", json!([derived_id, restore]))
    .with_scope(Scope::Submit)
    .with_json(
        200,
        "The state, or null for an unknown ID.",
        "ReportStateResponse",
    )
    .with_problems(&[InvalidRequest, NotReady]);
    let get = Operation::new("getReport", "Read a report")
        .with_field(
            "parameters",
            json!([describe_unverified_parameter(), restore]),
        )
        .with_scope(Scope::Read)
        .with_json(200, "A live or expired report.", "ReportRecord")
        .with_problems(&[ReportNotFound, ReportRetracted, InvalidRequest, NotReady]);
    let restore = describe_parameter(
        "restore",
        "The retraction is from a backup, so a store that is behind takes it.",
        json!({"type": "boolean"}),
    );
    let revision = describe_parameter(
        "revision",
        "Retract only this revision. It excludes `restore`.",
        json!({"type": "integer", "minimum": 1, "maximum": nilhaven_api::limits::MAX_REVISION}),
    );
    let retract = Operation::new("retractReport", "Retract a report permanently")
        .with_field("parameters", json!([restore, revision]))
        .with_scope(Scope::Report)
        .with_json(200, "Retracted, now or before.", "ReportReceipt")
        .with_body_problems()
        .with_problems(&[ReportNotFound, ReportIdConflict, NotSaved]);
    json!({
        "/v1/reports": {"post": save, "get": export.build()},
        "/v1/report-state": {"get": get_state.build()},
        "/v1/reports/batch": {"post": save_batch.build()},
        "/v1/reports/{report_id}": {
            "parameters": [{
                "name": "report_id", "in": "path", "required": true,
                "schema": reference_schema("ReportId"),
            }],
            "get": get.build(),
            "put": super::amendments::build_amend_operation(),
            "delete": retract.build(),
        },
    })
}

fn build_aggregator_paths() -> Value {
    let unix_ms = json!({"type": "integer", "minimum": 0, "maximum": u64::MAX});
    let parameters = json!([
        describe_parameter(
            "from_ms",
            "Lowest query ID timestamp, inclusive.",
            unix_ms.clone()
        ),
        describe_parameter("to_ms", "Highest query ID timestamp, exclusive.", unix_ms),
    ]);
    let decisions = Operation::new("exportDecisions", "List the accepted proposals")
        .with_field("parameters", parameters)
        .with_text("One `DecisionRecord` per line.", "application/x-ndjson")
        .with_problems(&[InvalidRequest]);
    json!({
        "/v1/decisions": {"get": decisions.build()},
        "/v1/service-report": {"get": super::service_report::build_operation()},
    })
}

/// Returns the path item in which OPTIONS has the responses of the operation `get`.
fn describe_health_route(get: Operation) -> Value {
    let get = get.build();
    let mut options = get.clone();
    options["operationId"] = format!(
        "{}WithOptions",
        get["operationId"].as_str().unwrap_or_default()
    )
    .into();
    json!({"get": get, "options": options})
}

fn build_node_paths() -> Value {
    let status =
        Operation::new("getStatus", "Read the node's state").with_json(200, "The state.", "Status");
    let get_manifest = Operation::new("getManifest", "Read the newest signed manifest").with_json(
        200,
        "The manifest file.",
        "SignedManifest",
    );
    let submit_manifest = Operation::new("submitManifest", "Install the next signed manifest")
        .with_scope(Scope::Admin)
        .with_body("SignedManifest")
        .with_json(200, "Installed, now or before.", "ManifestReceipt")
        .with_problems(&[InvalidManifest, NotSaved]);
    let attestation = Operation::new(
        "attestDisk",
        "State that the node holds the disk with which it last voted",
    )
    .with_scope(Scope::Admin)
    .with_body("Attestation")
    .with_json(
        200,
        "The node counts as a source of recovery.",
        "Attestation",
    )
    .with_problems(&[AttestationRefused]);
    let injection = Operation::new(
        "setInjection",
        "Replace a local cluster node's injected faults",
    )
    .with_scope(Scope::Admin)
    .with_body("Injection")
    .with_json(200, "The faults now in effect.", "Injection")
    .with_problems(&[NotFound]);
    let variant = Operation::new("setVariant", "Replace a test cluster node's variant")
        .with_scope(Scope::Admin)
        .with_body("Variant")
        .with_json(200, "The variant is in effect.", "VariantReceipt")
        .with_problems(&[NotFound]);
    let start_trace = Operation::new("startTrace", "Schedule a recording of the hop trace")
        .with_scope(Scope::Admin)
        .with_body("TraceRequest")
        .with_json(200, "It replaces any earlier recording.", "TraceRequest");
    let get_trace = Operation::new("getTrace", "Read the finished recording of the hop trace")
        .with_scope(Scope::Admin)
        .with_response(
            200,
            "A format that only this release reads.",
            "application/octet-stream",
            json!({}),
        )
        .with_problems(&[NotFound, NotReady]);
    let health = Operation::new_public("getHealth", "Check that the process runs")
        .with_text("It runs.", "text/plain");
    let readiness = Operation::new_public("getReadiness", "Check that the node can serve")
        .with_text("It has caught up and has its quorums.", "text/plain")
        .with_problems(&[NotReady]);
    let query_readiness =
        Operation::new_public("getQueryReadiness", "Check that the node can serve queries")
            .with_text(
                "It has its quorums; its report store may be waiting.",
                "text/plain",
            )
            .with_problems(&[NotReady]);
    let metrics = Operation::new("getMetrics", "Read the metrics")
        .with_field("security", json!([{}, {"bearer": []}]))
        .with_text(
            "Prometheus text. Series with a `member` label need the token.",
            "text/plain",
        );
    let document = Operation::new_public("getOpenApi", "Read this document").with_response(
        200,
        "This document.",
        "application/json",
        json!({"type": "object"}),
    );
    json!({
        "/v1/status": {"get": status.build()},
        "/v1/manifest": {"get": get_manifest.build(), "put": submit_manifest.build()},
        "/v1/attestation": {"put": attestation.build()},
        "/v1/injection": {"put": injection.build()},
        "/v1/trace": {"get": get_trace.build(), "put": start_trace.build()},
        "/v1/variant": {"put": variant.build()},
        "/healthz": describe_health_route(health),
        "/readyz/queries": describe_health_route(query_readiness),
        "/readyz": describe_health_route(readiness),
        "/metrics": {"get": metrics.build()},
        "/openapi.json": {"get": document.build()},
    })
}
