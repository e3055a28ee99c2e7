//! Sends a write to the member, and checks its receipts.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::member::{Client, Member, PEER_NODE};
use super::store::Receipt;
use super::write::{Content, LevelChange, Write};
use crate::harness::{Response, wait_until};

pub fn encode_device(device: &str) -> Value {
    json!({"type": "device", "value": device})
}

/// Returns the report as a save sends it and as a read returns it.
pub fn encode_report(report_id: &str, content: &Content) -> Value {
    let victim = (content.victim.iter())
        .map(|device| json!({"type": "device", "value": device, "role": "victim"}));
    let suspects = content.suspects.iter().map(|device| encode_device(device));
    json!({
        "report_id": report_id,
        "identifiers": suspects.chain(victim).collect::<Value>(),
        "category": "mule_account",
        "confirmed_at": content.confirmed_at,
        "expires_at": content.expires_at,
        "level": content.level,
        "amount_minor": content.amount_minor,
        "currency": "EUR",
    })
}

fn encode_batch(reports: &[(String, Content)]) -> Value {
    let reports = (reports.iter()).map(|(report_id, content)| encode_report(report_id, content));
    json!({"reports": reports.collect::<Value>()})
}

fn encode_level_change(change: &LevelChange) -> Value {
    json!({"report_id": change.report_id, "revision": change.revision, "level": change.level})
}

fn encode_approval(caller: &str, expires_at: Timestamp) -> Value {
    json!({"caller": caller, "action": "export", "expires_at": expires_at})
}

pub fn derive_token_secret(name: &str) -> String {
    format!("nh_{}", &blake3::hash(name.as_bytes()).to_hex()[..48])
}

fn decode_receipts(response: &Response) -> Vec<Receipt> {
    // The results of `/v1/outcomes` are bare strings.
    let decode_outcome = |result: &Value| match result["outcome"].as_str().or(result.as_str()) {
        None | Some("created" | "amended") => Receipt::Changed,
        Some("duplicate") => Receipt::Duplicate,
        Some("conflict") => Receipt::Conflict,
        Some("retracted") => Receipt::Retracted,
        Some("not_found") => Receipt::NotFound,
        Some(outcome) => panic!("unknown outcome {outcome:?}: {response:?}"),
    };
    match (response.status, response.json["results"].as_array()) {
        (200..300, Some(results)) => results.iter().map(decode_outcome).collect(),
        (200..300, None) => vec![decode_outcome(&response.json)],
        (404, _) => vec![Receipt::NotFound],
        (409, _) => vec![Receipt::Conflict],
        _ => panic!("unexpected response: {response:?}"),
    }
}

/// Asserts that `actual` is what `expected` allows. After a 503, an attempt may have had the effect.
#[track_caller]
pub fn check_receipts(write: &Write, expected: &[Receipt], actual: &[Receipt]) {
    use Receipt::{Changed, Conflict, Duplicate, DuplicateOrConflict, NotFound, Retracted};
    let is_allowed = |(expected, actual): (&Receipt, &Receipt)| match (write, expected, actual) {
        (_, Changed, Duplicate) | (_, DuplicateOrConflict, Duplicate | Conflict) => true,
        (Write::Retract(_) | Write::RetractRevision(..), NotFound, Retracted) => true,
        // The response to a decision has no `outcome`.
        (Write::Decide { .. }, Duplicate, Changed) => true,
        _ => expected == actual,
    };
    assert!(
        expected.len() == actual.len() && expected.iter().zip(actual).all(is_allowed),
        "expected the receipts {expected:?}, got {actual:?}, for {write:?}"
    );
}

impl Member {
    /// Sends `write` until it is acknowledged or refused.
    pub fn send_write(&self, client: Client, write: &Write, reason: &str) -> Vec<Receipt> {
        let send = |method: &str, path: &str, body: Value| {
            let body = (!body.is_null()).then(|| body.to_string());
            self.send_request(
                client,
                Some(reason),
                (method, path),
                body.as_deref().unwrap_or_default(),
            )
        };
        let response = match write {
            Write::Save(id, content) => send("POST", "/v1/reports", encode_report(id, content)),
            Write::SaveBatch(reports) => send("POST", "/v1/reports/batch", encode_batch(reports)),
            Write::StageBatch(reports) => {
                let response = send("POST", "/v1/staged-batches", encode_batch(reports));
                let commit = json!({"positions": response.json["positions"]});
                wait_until("the commit", || {
                    match send("POST", "/v1/staged-batches/commit", commit.clone()) {
                        response if response.status == 200 => Ok(()),
                        response => Err(response),
                    }
                });
                response
            }
            Write::Amend {
                report_id,
                revision,
                content,
            } => {
                let mut body = encode_report(report_id, content);
                body["revision"] = json!(revision);
                send("PUT", &format!("/v1/reports/{report_id}"), body)
            }
            Write::ChangeLevel(change) => {
                let path = format!("/v1/report-levels/{}", change.report_id);
                let body = json!({"revision": change.revision, "level": change.level});
                send("PUT", &path, body)
            }
            Write::ChangeLevels(changes) => {
                let levels: Value = changes.iter().map(encode_level_change).collect();
                send("POST", "/v1/report-levels", json!({"levels": levels}))
            }
            Write::Retract(id) => send("DELETE", &format!("/v1/reports/{id}"), Value::Null),
            Write::RetractRevision(id, revision) => send(
                "DELETE",
                &format!("/v1/reports/{id}?revision={revision}"),
                Value::Null,
            ),
            Write::Purge => {
                let mut body = json!({"expired_before": Timestamp::now()});
                loop {
                    let response = send("POST", "/v1/report-purges", body.clone());
                    match &response.json["next_after"] {
                        Value::Null => break response,
                        after => body["after"] = after.clone(),
                    }
                }
            }
            Write::OpenDispute(id) => {
                let body = json!({"dispute_id": id, "identifier": encode_device("unflagged")});
                send("POST", "/v1/disputes", body)
            }
            Write::ReceiveDispute { dispute_id, device } => {
                self.deliver_dispute(client, dispute_id, device)
            }
            Write::Decide {
                dispute_id,
                decision,
            } => {
                let id = self.incoming_ids.lock().unwrap()[dispute_id].clone();
                let path = format!("/v1/incoming-disputes/{id}/decision");
                send("PUT", &path, json!({"decision": decision.get_name()}))
            }
            Write::RecordOutcome(query_id, outcome) => {
                let entry = json!({
                    "query_id": query_id,
                    "verdict": "suspicious",
                    "outcome": if outcome.is_fraud { "fraud" } else { "legitimate" },
                    "amount_minor": outcome.amount_minor,
                    "currency": "EUR",
                    "revision": outcome.revision,
                });
                send("POST", "/v1/outcomes", json!({"outcomes": [entry]}))
            }
            Write::CreateToken(name) => {
                let secret = derive_token_secret(name);
                let body = json!({"name": name, "scopes": ["read"], "token": secret});
                send("POST", "/v1/tokens", body)
            }
            Write::RevokeToken(name) => send("DELETE", &format!("/v1/tokens/{name}"), Value::Null),
            Write::GrantApproval(caller) => {
                let expires_at = Timestamp::now() + SignedDuration::from_hours(24);
                send("POST", "/v1/approvals", encode_approval(caller, expires_at))
            }
            Write::WithdrawApproval(caller) => {
                let expires_at = Timestamp::now() - SignedDuration::from_hours(24);
                send("POST", "/v1/approvals", encode_approval(caller, expires_at))
            }
            Write::PruneAudit => {
                let body = json!({"through": self.read_json(client, "/v1/audit?limit=1")["head"]});
                send("POST", "/v1/audit-prunings", body)
            }
        };
        decode_receipts(&response)
    }

    /// Opens a dispute at the peer, and waits until `client` lists it.
    fn deliver_dispute(&self, client: Client, dispute_id: &str, device: &str) -> Response {
        let body = json!({"dispute_id": dispute_id, "identifier": encode_device(device)});
        let response = (self.cluster).send_until_available(
            PEER_NODE,
            "POST",
            "/v1/disputes",
            &body.to_string(),
        );
        assert!(response.status < 300, "{response:?}");
        let mut incoming_ids = self.incoming_ids.lock().unwrap();
        let id = wait_until("the incoming dispute", || {
            let disputes = self.read_list(client, "/v1/incoming-disputes", "disputes");
            let mut ids = disputes
                .iter()
                .map(|dispute| dispute["id"].as_str().unwrap());
            let id = ids.find(|id| incoming_ids.values().all(|known| known != id));
            id.map(str::to_owned).ok_or(disputes)
        });
        incoming_ids.insert(dispute_id.to_owned(), id);
        response
    }
}
