//! The OpenAPI 3.1 document, built from the same limits and codes that the server enforces.

mod amendments;
mod approvals;
mod audit;
mod backup_keys;
mod data_management;
mod diagnosis;
mod dispute_backup;
mod disputes;
mod flag_details;
mod paths;
mod report_changes;
mod schemas;
mod service_report;
mod staging;
mod statistics;

use nilhaven_api::NodeRole;
use serde_json::{Value, json};

/// Returns the description of the routes that a node of type `role` serves.
pub(crate) fn build_document(role: NodeRole) -> Value {
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": format!("Nilhaven {} node", role.as_str()),
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Errors are RFC 9457 problem documents; match on their `code`. \
                Requests with unknown fields are rejected. Responses may gain fields. \
                The optional header `Nilhaven-Reason`, in percent-encoded UTF-8, goes to the audit log.",
            "license": {"name": "Apache-2.0", "identifier": "Apache-2.0"},
        },
        "security": [{"bearer": []}],
        "paths": paths::build_paths(role),
        "components": {
            "securitySchemes": {
                "bearer": {
                    "type": "http",
                    "scheme": "bearer",
                    "description": "A named token, the `api_token` of the node's configuration, or an access token of its OpenID Connect provider.",
                },
            },
            "schemas": schemas::build_schemas(),
        },
    })
}

fn reference_schema(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

/// Returns the union of the members of JSON objects.
fn merge_objects<const N: usize>(objects: [Value; N]) -> Value {
    let members = objects.into_iter().flat_map(|object| match object {
        Value::Object(members) => members,
        other => unreachable!("expected an object literal, found {other}"),
    });
    Value::Object(members.collect())
}
