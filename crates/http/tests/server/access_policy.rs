//! The scope and the approval that each route of a member needs, before it has any effect.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use nilhaven_api::ApprovalAction::{self, AcceptLoss, AdminToken, Export, PruneAudit, Purge};
use nilhaven_api::Scope::{self, Admin, Audit, Query, Read, Report, Submit};
use nilhaven_api::{Approval, ApprovalRequest, AuditEntry, Caller, ScopeSet, TimeRange};
use nilhaven_http::ServerOptions;
use serde_json::{Value, json};

use crate::backend::MockBackend;
use crate::client::{Reply, TOKEN, TestNode};

/// The scopes that a request needs, and the approvals of which it needs one.
struct Policy {
    scopes: &'static [Scope],
    approvals: &'static [ApprovalAction],
    /// A method and a path of the OpenAPI document, and any query.
    route: &'static str,
    /// Valid enough to reach the checks.
    body: Value,
}

fn create_report(report_id: &str, device: &str, confirmed_at: &str) -> Value {
    json!({
        "report_id": report_id, "identifiers": [{"type": "device", "value": device}],
        "category": "other", "confirmed_at": confirmed_at,
    })
}

/// With `is_behind`, the policies are those of a store that is behind.
#[rustfmt::skip]
fn list_policies(is_behind: bool) -> Vec<Policy> {
    let mut policies = Vec::new();
    let mut add_routes = |scopes, approvals, routes: &[&'static str], body: Value| {
        policies.extend(routes.iter().map(|route| Policy { scopes, approvals, route, body: body.clone() }));
    };
    add_routes(&[], &[], &[
        "GET /v1/status", "GET /v1/traffic", "GET /v1/manifest", "GET /v1/queries/{query_id}", "POST /v1/normalizations",
    ], json!({}));
    add_routes(&[Query], &[], &["POST /v1/verdicts", "POST /v1/query-searches"], json!({}));
    add_routes(&[Query, Read], &[], &["GET /v1/flagged-queries"], json!({}));
    add_routes(&[Read], &[], &[
        "GET /v1/reports/{report_id}", "POST /v1/report-searches", "GET /v1/statistics",
        "GET /v1/disputes", "GET /v1/disputes/{dispute_id}", "GET /v1/incoming-disputes", "GET /v1/dispute-summary",
    ], json!({}));
    add_routes(&[Submit], &[], &[
        "POST /v1/reports", "POST /v1/reports/batch", "POST /v1/staged-batches", "POST /v1/staged-batches/commit",
        "POST /v1/outcomes", "GET /v1/report-state",
    ], json!({}));
    add_routes(&[Report], &[], &[
        "PUT /v1/reports/{report_id}", "DELETE /v1/reports/{report_id}", "POST /v1/report-levels",
        "PUT /v1/report-levels/{report_id}", "POST /v1/disputes", "PUT /v1/incoming-disputes/{id}/decision",
        "POST /v1/flag-details",
    ], json!({}));
    add_routes(&[Audit], &[], &["GET /v1/audit", "GET /v1/approvals"], json!({}));
    add_routes(&[Admin], &[], &[
        "POST /v1/approvals", "GET /v1/tokens", "DELETE /v1/tokens/{name}", "POST /v1/compactions", "POST /v1/rescorings",
        "POST /v1/time-confirmations", "POST /v1/manifest-approvals", "PUT /v1/manifest", "PUT /v1/attestation",
        "PUT /v1/injection", "PUT /v1/variant", "PUT /v1/trace", "GET /v1/trace", "POST /v1/restore-completions", "POST /v1/backup-checks",
        // These have no report's content, or have it under a key of `POST /v1/backup-keys`.
        "GET /v1/token-backup", "GET /v1/statistics-backup", "GET /v1/dispute-backup",
    ], json!({}));
    add_routes(&[Admin], &[], &["POST /v1/tokens"], json!({"name": "new", "scopes": ["report"]}));
    add_routes(&[Admin], &[AdminToken], &["POST /v1/tokens"], json!({"name": "new", "scopes": ["admin"]}));
    add_routes(&[Admin], &[Purge], &["POST /v1/report-purges"], json!({"expired_before": "2025-01-01T00:00:00Z"}));
    add_routes(&[Admin], &[PruneAudit], &["POST /v1/audit-prunings"], json!({"through": {"sequence": 0, "hash": "0".repeat(64)}}));

    add_routes(&[Report], &[Export], &["GET /v1/reports?order=newest"], json!({}));
    add_routes(&[Admin], &[Export], &["GET /v1/reports", "GET /v1/report-changes", "POST /v1/backup-keys"], json!({}));
    add_routes(&[Admin], &[Export, AcceptLoss], &["POST /v1/backup-keys"], json!({"key_id": "0".repeat(80)}));

    let report = create_report("case-1", "d-1", "2025-01-01T00:00:00Z");
    let mut amended = report.clone();
    amended["revision"] = json!(2);
    let level = json!({"report_id": "case-1", "identifier": report["identifiers"][0], "level": 1});
    for (route, body) in [
        ("POST /v1/loss-acceptances", json!({})),
        ("POST /v1/reports/batch", json!({"restore": true, "reports": [amended]})),
        ("POST /v1/reports/batch", json!({"restore": true, "partial": {"backup_id": "a", "version": 0}, "reports": [report]})),
        ("POST /v1/retraction-restores", json!({"report_ids": ["case-1"]})),
        ("POST /v1/service-level-restores", json!({"levels": [level]})),
        ("POST /v1/dispute-backup", json!({"key_id": "", "ciphertext": ""})),
        ("POST /v1/statistics-backup", json!({"rows": []})),
        ("POST /v1/token-backup", json!({"owner": "", "tokens": []})),
        ("POST /v1/audit-restores", json!({"owner": "", "entries": [create_audit_entry()]})),
    ] {
        add_routes(&[Admin], &[AcceptLoss], &[route], body);
    }
    for (scopes, route, body) in [
        (&[Read], "GET /v1/reports/{report_id}?restore=true", json!({})),
        (&[Report], "DELETE /v1/reports/{report_id}?restore=true", json!({})),
        (&[Submit], "GET /v1/report-state?restore=true&report_id={derived_id}", json!({})),
    ] {
        match is_behind {
            true => add_routes(&[Admin], &[AcceptLoss], &[route], body),
            false => add_routes(scopes, &[], &[route], body),
        }
    }
    if is_behind {
        add_routes(&[Admin], &[AcceptLoss], &["POST /v1/reports/batch"], json!({"restore": true, "reports": [report]}));
    }
    policies
}

fn create_audit_entry() -> AuditEntry {
    let hash = "0".repeat(64);
    let entry = json!({
        "sequence": 1, "node": 0, "caller": "a", "action": "save", "report_count": 0, "report_tags": "",
        "previous_hash": hash, "hash": hash,
    });
    let mut entry: AuditEntry = serde_json::from_value(entry).unwrap();
    entry.hash = entry.compute_hash();
    entry
}

/// Starts a node on which each scope's name is a token with that scope.
async fn start_node(requires_approval: bool, is_behind: bool) -> TestNode {
    let backend = MockBackend::default();
    let callers = Scope::ALL.map(|scope| Caller::new(scope.as_str(), &[scope]).unwrap());
    backend.callers.lock().extend(callers);
    backend.is_behind.store(is_behind, Ordering::SeqCst);
    *backend.time_range.lock() = Some(TimeRange::between(0, 0));
    let options = ServerOptions {
        requires_approval,
        ..ServerOptions::new(TOKEN)
    };
    TestNode::start_member_with(backend, None, options).await
}

/// Returns whether the request gets 403. Every effect follows an audit entry, which such a request must lack.
async fn is_forbidden(node: &TestNode, policy: &Policy, token: &str) -> bool {
    let derived_id = format!("{}1", nilhaven_api::DERIVED_ID_PREFIX);
    let route = (policy.route.replace("{derived_id}", &derived_id)).replace(['{', '}'], "");
    node.backend.audit_events.lock().clear();
    let reply = node
        .send_with_token(&route, Some(token), &policy.body.to_string())
        .await;
    assert!(
        ![401, 405].contains(&reply.status),
        "{route}: {}",
        reply.text
    );
    let has_entry = !node.backend.audit_events.lock().is_empty();
    assert!(reply.status != 403 || !has_entry, "{route} has an effect");
    reply.status == 403
}

fn set_approvals(node: &TestNode, caller: &str, actions: impl Iterator<Item = ApprovalAction>) {
    let create_approval = |action| Approval {
        grant: ApprovalRequest {
            caller: caller.to_owned(),
            action,
            token_name: (action == AdminToken).then(|| "new".to_owned()),
            expires_at: jiff::Timestamp::MAX,
        },
        approver: "checker".to_owned(),
    };
    node.backend.approvals.lock().verified = actions.map(create_approval).collect();
}

#[tokio::test]
async fn every_documented_route_has_a_policy() {
    let node = TestNode::start_member().await;
    let document = node
        .send_request("GET /openapi.json", "")
        .await
        .parse_json();
    let mut documented = BTreeSet::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys();
        let methods = methods.filter(|key| *key != "parameters" && path.starts_with("/v1/"));
        documented.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let policies = list_policies(false).into_iter();
    let listed = policies.map(|policy| policy.route.split('?').next().unwrap().to_owned());
    let differences = &documented ^ &listed.collect();
    assert!(differences.is_empty(), "{differences:?}");
}

#[tokio::test]
async fn each_route_needs_exactly_its_scopes() {
    let mut mismatches = Vec::new();
    for is_behind in [false, true] {
        let node = start_node(false, is_behind).await;
        for policy in list_policies(is_behind) {
            for scope in Scope::ALL {
                let scopes = ScopeSet::new(&[scope]);
                let is_permitted = policy.scopes.iter().all(|&scope| scopes.permits(scope));
                if is_forbidden(&node, &policy, scope.as_str()).await == is_permitted {
                    mismatches.push((policy.route, scope, is_behind));
                }
            }
        }
    }
    assert_eq!(mismatches, []);
}

#[tokio::test]
async fn each_route_needs_exactly_its_approval() {
    let mut mismatches = Vec::new();
    for is_behind in [false, true] {
        let node = start_node(true, is_behind).await;
        for policy in list_policies(is_behind) {
            for action in ApprovalAction::ALL.map(Some).into_iter().chain([None]) {
                set_approvals(&node, "admin", action.into_iter());
                let is_permitted = policy.approvals.is_empty()
                    || action.is_some_and(|action| policy.approvals.contains(&action));
                if is_forbidden(&node, &policy, "admin").await == is_permitted {
                    mismatches.push((policy.route, action, is_behind));
                }
            }
        }
    }
    assert_eq!(mismatches, []);
}

#[tokio::test]
async fn approval_does_not_count_for_a_token_that_one_admin_can_create() {
    let node = start_node(true, false).await;
    let restored = Caller::new(nilhaven_api::RECOVERY_TOKEN_NAME, &[Report]).unwrap();
    node.backend.callers.lock().push(restored);
    for token in ["report", &restored.name] {
        set_approvals(&node, token, ApprovalAction::ALL.into_iter());
        for policy in list_policies(false) {
            let is_permitted = !is_forbidden(&node, &policy, token).await;
            assert!(
                policy.approvals.is_empty() || !is_permitted,
                "{token}: {}",
                policy.route
            );
        }
    }
}

#[tokio::test]
async fn approval_that_cannot_be_verified_gives_a_transient_error() {
    let node = start_node(true, false).await;
    set_approvals(&node, "config", [Export].into_iter());
    let approvals = std::mem::take(&mut node.backend.approvals.lock().verified);
    node.backend.approvals.lock().unverified = approvals;
    let reply = node.send_request("GET /v1/reports", "").await;
    reply.assert_problem(503, "not_ready", None);
}

#[tokio::test]
async fn token_that_may_be_revoked_neither_attests_nor_approves_a_manifest() {
    let options = ServerOptions {
        recovery_token: Some("recovery-secret".into()),
        ..ServerOptions::new(TOKEN)
    };
    let node = TestNode::start_member_with(MockBackend::default(), None, options).await;
    node.backend.lacks_revocations.store(true, Ordering::SeqCst);
    for route in ["PUT /v1/attestation", "POST /v1/manifest-approvals"] {
        let reply = node.send_request(route, "{}").await;
        reply.assert_problem(503, "not_ready", None);
        let reply = node
            .send_with_token(route, Some("recovery-secret"), "{}")
            .await;
        assert_eq!(reply.status, 422, "{route}");
    }
}

#[tokio::test]
async fn submit_token_learns_nothing_from_a_guess_but_the_id_of_a_valid_report() {
    const SAVED_AT: &str = "2025-01-01T00:00:00Z";
    let node = start_node(false, false).await;
    let send_report = async |token, report_id, device, time| -> Reply {
        let report = create_report(report_id, device, time).to_string();
        node.send_with_token("POST /v1/reports", Some(token), &report)
            .await
    };
    assert_eq!(
        send_report("report", "case-1", "d-1", SAVED_AT)
            .await
            .status,
        201
    );
    assert_eq!(
        send_report("submit", "case-1", "d-1", SAVED_AT)
            .await
            .status,
        200
    );
    let invalid_time = "2999-01-01T00:00:00Z";
    let known = send_report("submit", "case-1", "d-1", invalid_time).await;
    let unknown = send_report("submit", "case-2", "d-1", invalid_time).await;
    assert_eq!((known.status, known.text), (422, unknown.text));

    let other_time = "2025-01-02T00:00:00Z";
    let right_guess = send_report("submit", "case-1", "d-1", other_time).await;
    let wrong_guess = send_report("submit", "case-1", "d-2", other_time).await;
    assert_eq!(
        (right_guess.status, right_guess.text),
        (409, wrong_guess.text)
    );
    let reply = send_report("report", "case-1", "d-1", other_time).await;
    reply.assert_problem(409, "report_id_conflict", Some("confirmed_at"));
}

/// Returns a node with the report `import-1`, and without an audit entry.
async fn start_node_with_imported_report() -> TestNode {
    let node = start_node(false, false).await;
    let report = create_report("import-1", "d-1", "2025-01-01T00:00:00Z");
    assert_eq!(
        node.send_request("POST /v1/reports", report).await.status,
        201
    );
    node.backend.audit_events.lock().clear();
    node
}

async fn get_report_state(node: &TestNode, report_id: &str) -> Reply {
    let route = format!("GET /v1/report-state?report_id={report_id}");
    node.send_with_token(&route, Some("submit"), "").await
}

#[tokio::test]
async fn report_state_discloses_a_report_only_with_an_audit_entry() {
    let node = start_node_with_imported_report().await;
    for (report_id, expected_state) in [("import-1", json!("live")), ("import-2", Value::Null)] {
        let reply = get_report_state(&node, report_id).await;
        assert_eq!(reply.parse_json()["state"], expected_state);
    }
    let events = node.backend.audit_events.lock().clone();
    assert_eq!(events.len(), 1);
    assert_eq!(
        (&*events[0].caller, events[0].action.as_str()),
        ("submit", "read")
    );
    assert_eq!(events[0].report_ids, ["import-1"]);
    (node.backend.is_audit_log_unavailable).store(true, Ordering::SeqCst);
    assert_eq!(get_report_state(&node, "import-1").await.status, 503);
}

#[tokio::test]
#[should_panic(expected = "the responses confirm the guess")]
async fn known_issue_submit_token_cannot_confirm_a_guess_of_a_whole_report() {
    let node = start_node_with_imported_report().await;
    let mut responses = Vec::new();
    for (derived_id, device) in [("import-1", "d-1"), ("import-2", "d-2")] {
        let report = create_report("import-1", device, "2025-01-01T00:00:00Z").to_string();
        let save = node.send_with_token("POST /v1/reports", Some("submit"), &report);
        responses.push((
            save.await.status,
            get_report_state(&node, derived_id).await.text,
        ));
    }
    assert!(
        responses[0] == responses[1],
        "the responses confirm the guess: {responses:?}"
    );
}
