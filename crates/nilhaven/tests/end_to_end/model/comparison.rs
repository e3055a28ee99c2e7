//! Compares the member's reads and levels with the model.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::member::{Client, Member, PEER_NODE};
use super::requests::{derive_token_secret, encode_device, encode_report};
use super::state::Model;
use super::tenants::Tenant;
use super::write::{DEVICES, Decision, RACE_DEVICE};
use crate::harness::{Api, build_query, wait_until};

/// The start of the reason of every write that the model knows.
pub const REASON_PREFIX: &str = "write";

type Rows = BTreeMap<String, Value>;

/// A read reflects every earlier acknowledgement, so only tokens and levels are waited for.
pub fn compare_all(member: &Member, node: &str, tenants: &[Tenant], model: &Model) {
    for &tenant in tenants {
        compare_reports(member, (tenant, node), model);
        compare_disputes(member, (tenant, node), model);
        compare_outcomes(member, (tenant, node), model);
        compare_audit_log(member, (tenant, node), model);
    }
    compare_approvals(member, (Tenant::Sponsor, node), model);
    compare_tokens(member, node, model);
    compare_levels(member, model);
}

/// Panics with the rows that differ.
#[track_caller]
fn assert_equal_rows(subject: &str, expected: &Rows, actual: &Rows) {
    let keys: BTreeSet<_> = expected.keys().chain(actual.keys()).collect();
    let format_row = |rows: &Rows, key| rows.get(key).map_or("absent".into(), Value::to_string);
    let differences: String = (keys.into_iter())
        .filter(|key| expected.get(*key) != actual.get(*key))
        .map(|key| (key, format_row(expected, key), format_row(actual, key)))
        .map(|(key, left, right)| format!("\n{key}\n  model:  {left}\n  member: {right}"))
        .collect();
    assert!(differences.is_empty(), "{subject} differ:{differences}");
}

fn build_rows<'a>(keys: impl IntoIterator<Item = &'a String>, value: &str) -> Rows {
    (keys.into_iter().map(|key| (key.clone(), json!(value)))).collect()
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

/// Removes the tokens, and the fields that a response may omit.
fn normalize_report(mut report: Value) -> Value {
    let fields = report.as_object_mut().unwrap();
    fields.retain(|name, value| name != "tokens" && !value.is_null() && *value != json!([]));
    report
}

fn compare_reports(member: &Member, client: Client, model: &Model) {
    let store = model.stores.get_store(client.0);
    let mut expected = build_rows(&store.retracted_ids, "retracted");
    for (report_id, report) in &store.reports {
        let suspended_devices = store.list_suspended_devices(report_id);
        let mut row = encode_report(report_id, &report.content);
        row["revision"] = json!(report.revision);
        row["state"] = json!(if report.is_expired(model.max_age_days) {
            "expired"
        } else if suspended_devices == report.content.suspects {
            "suspended"
        } else {
            "live"
        });
        row["suspended_identifiers"] = suspended_devices.into_iter().map(encode_device).collect();
        expected.insert(report_id.clone(), normalize_report(row));
    }
    let mut actual = Rows::new();
    for page in member.read_pages(client, "/v1/reports") {
        for report in page["reports"].as_array().unwrap() {
            let row = normalize_report(report.clone());
            actual.insert(get_text(&report["report_id"]), row);
        }
        for report_id in page["retracted_ids"].as_array().unwrap() {
            actual.insert(get_text(report_id), json!("retracted"));
        }
    }
    assert_equal_rows("reports", &expected, &actual);
}

fn compare_disputes(member: &Member, client: Client, model: &Model) {
    let store = model.stores.get_store(client.0);
    let actual = (member.read_list(client, "/v1/disputes", "disputes").iter())
        .map(|dispute| (get_text(&dispute["dispute_id"]), dispute["state"].clone()))
        .collect();
    let expected = build_rows(&store.own_disputes, "open");
    assert_equal_rows("own disputes", &expected, &actual);

    let mut expected = Rows::new();
    for (dispute_id, dispute) in &store.incoming_disputes {
        let present_ids = store.list_report_ids(dispute.device);
        let report_ids = match dispute.decision {
            None | Some(Decision::Uphold) => present_ids,
            Some(Decision::Suspend) => &present_ids & &dispute.decided_report_ids,
            Some(Decision::Retract) => dispute.decided_report_ids.clone(),
        };
        let decision = dispute.decision.map(Decision::get_name);
        expected.insert(dispute_id.clone(), json!([decision, report_ids]));
    }
    let incoming_ids = member.incoming_ids.lock().unwrap();
    let mut actual = Rows::new();
    for dispute in member.read_list(client, "/v1/incoming-disputes", "disputes") {
        let known = incoming_ids.iter().find(|(_, id)| dispute["id"] == **id);
        let (dispute_id, _) = known.unwrap_or_else(|| panic!("unknown dispute: {dispute}"));
        // A dispute that the store has lost arrives again at some time, as undecided.
        if expected.contains_key(dispute_id) || !dispute["decision"].is_null() {
            let report_ids = dispute["report_ids"].as_array().unwrap();
            let report_ids: BTreeSet<_> = report_ids.iter().map(get_text).collect();
            actual.insert(dispute_id.clone(), json!([dispute["decision"], report_ids]));
        }
    }
    assert_equal_rows("incoming disputes", &expected, &actual);
}

fn compare_outcomes(member: &Member, client: Client, model: &Model) {
    let store = model.stores.get_store(client.0);
    let statistics = member.read_json(client, "/v1/statistics");
    for (field, is_fraud) in [("confirmed_hits", true), ("false_alarms", false)] {
        let amounts: Vec<_> = (store.outcomes.values())
            .filter(|outcome| outcome.is_fraud == is_fraud)
            .map(|outcome| outcome.amount_minor)
            .collect();
        let expected = (amounts.len() as u64, amounts.iter().sum());
        let count = statistics[field]["count"].as_u64().unwrap();
        let amount = statistics[field]["amounts_minor"]["EUR"].as_u64();
        let actual = (count, amount.unwrap_or(0));
        assert_eq!(expected, actual, "the count and amount of {field} differ");
    }
}

fn compare_approvals(member: &Member, client: Client, model: &Model) {
    let store = model.stores.get_store(client.0);
    let approvals = member.read_list(client, "/v1/approvals", "approvals");
    let actual = (approvals.iter().map(|approval| &approval["grant"]))
        .map(|grant| (get_text(&grant["caller"]), grant["action"].clone()))
        .collect();
    let expected = build_rows(&store.approved_callers, "export");
    assert_equal_rows("approvals", &expected, &actual);
}

fn compare_audit_log(member: &Member, client: Client, model: &Model) {
    let store = model.stores.get_store(client.0);
    let reasons: BTreeSet<_> = (member.read_list(client, "/v1/audit", "entries").iter())
        .filter_map(|entry| Some(entry["reason"].as_str()?.to_owned()))
        .filter(|reason| reason.starts_with(REASON_PREFIX))
        .collect();
    let [expected, actual] = [&store.audit_reasons, &reasons]
        .map(|reasons| build_rows(reasons.difference(&model.optional_reasons), "present"));
    assert_equal_rows("audit entries", &expected, &actual);
}

fn compare_tokens(member: &Member, node: &str, model: &Model) {
    let deleted_names = Vec::from_iter(model.stores.deleted_tenants.iter().map(Tenant::to_string));
    for name in model.issued_tokens.iter().chain(&deleted_names) {
        // A valid token lacks the route's scope.
        let expected_status = if model.is_token_valid(name) { 403 } else { 401 };
        wait_until(&format!("status {expected_status} for {name}"), || {
            let secret = derive_token_secret(name);
            let response = (member.cluster).send_with_token(node, &secret, "GET", "/v1/tokens", "");
            (response.status == expected_status)
                .then_some(())
                .ok_or(response)
        });
    }
}

fn list_devices() -> Vec<&'static str> {
    [&DEVICES[..], &[RACE_DEVICE]].concat()
}

pub fn list_levels(model: &Model) -> Value {
    (list_devices().iter())
        .map(|device| model.stores.get_level(device, model.max_age_days))
        .collect()
}

/// Returns a response and its sums, which are the member's levels, since no other member has reports.
pub fn query_levels(api: &Api) -> (Value, Value) {
    let verdict = api
        .query_once(PEER_NODE, &build_query(&list_devices()))
        .json;
    let results = verdict["identifiers"].as_array().into_iter().flatten();
    let levels = results.map(|result| result["score_sum"].clone()).collect();
    (verdict, levels)
}

/// Waits for a complete verdict with the model's levels.
pub fn compare_levels(member: &Member, model: &Model) {
    let expected = list_levels(model);
    wait_until(&format!("the levels {expected}"), || {
        let (verdict, actual) = query_levels(&member.cluster);
        let is_expected = verdict["complete"] == true && actual == expected;
        is_expected.then_some(()).ok_or(verdict.to_string())
    });
}
