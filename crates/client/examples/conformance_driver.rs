//! Runs the commands of the conformance suite. `tests/clients/drivers.py` describes them.

use std::time::Duration;

use nilhaven_client::api::ReportPage;
use nilhaven_client::failover::is_transient_status;
use nilhaven_client::{Client, ClientConfig, ClientError, ConfigError, RetryPolicy};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

#[tokio::main]
async fn main() {
    let mut client = None;
    for line in std::io::stdin().lines() {
        let command: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let fields = &command["arguments"];
        let answer = match command["operation"].as_str().unwrap() {
            "connect" => match create_client(fields) {
                Ok(created) => {
                    client = Some(created);
                    json!({"result": null})
                }
                Err(error) => json!({"error": "invalid_argument", "message": error.to_string()}),
            },
            operation => (run_operation(client.as_ref().unwrap(), operation, fields).await)
                .map_or_else(describe_error, |result| json!({"result": result})),
        };
        println!("{answer}");
    }
}

fn parse_value<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn create_client(fields: &Value) -> Result<Client, ConfigError> {
    let get_duration = |name: &str| Duration::from_millis(parse_value(&fields[name]));
    let policy = RetryPolicy {
        timeout: get_duration("timeout_ms"),
        hedge_delay: get_duration("hedge_delay_ms"),
    };
    Client::new(ClientConfig {
        client_identity_pem: None,
        urls: parse_value(&fields["urls"]),
        token: parse_value(&fields["token"]),
        ca_certificates_pem: (fields["ca_file"].as_str()).map(|path| std::fs::read(path).unwrap()),
        query_policy: policy,
        report_policy: policy,
        probe_delay: get_duration("probe_delay_ms"),
        provisional_refusal_retries: parse_value(&fields["provisional_refusal_retries"]),
    })
}

async fn run_operation(
    client: &Client,
    operation: &str,
    fields: &Value,
) -> Result<Value, ClientError> {
    let report_id = fields["report_id"].as_str().unwrap_or_default();
    Ok(match operation {
        "query" => {
            let mut query = fields.clone();
            query.as_object_mut().unwrap().remove("traceparent");
            let (query, traceparent) = (parse_value(&query), fields["traceparent"].as_str());
            json!(client.query_with_traceparent(&query, traceparent).await?)
        }
        "save_report" => json!(client.save_report(&parse_value(fields)).await?.outcome),
        "save_reports" => list_fields(
            json!(client.save_reports(&parse_value(fields)).await?),
            "outcome",
        )
        .into(),
        "amend_report" => json!(client.amend_report(&parse_value(fields)).await?.outcome),
        "change_level" => json!(client.change_level(&parse_value(fields)).await?.outcome),
        "change_levels" => list_fields(
            json!(client.change_levels(&parse_value(fields)).await?),
            "outcome",
        )
        .into(),
        "get_report" => json!(client.get_report(report_id).await?),
        "retract_report" => match fields["revision"].as_u64() {
            Some(revision) => json!(client.retract_revision(report_id, revision).await?.outcome),
            None => json!(client.retract_report(report_id).await?.outcome),
        },
        "list_reports" => list_ids(async |after| client.list_reports(after, 1000).await).await?,
        "list_recent_reports" => {
            list_ids(async |after| client.list_recent_reports(after, 1000).await).await?
        }
        "search_reports" => {
            list_ids(async |after| {
                let search = json!({"identifier": fields, "after": after});
                client.search_reports(&parse_value(&search)).await
            })
            .await?
        }
        "get_flag_details" => json!(client.get_flag_details(parse_value(fields)).await?),
        "open_dispute" => json!(client.open_dispute(&parse_value(fields)).await?),
        "get_dispute" => json!(
            client
                .get_dispute(fields["dispute_id"].as_str().unwrap())
                .await?
        ),
        "list_audit_actions" => {
            let query = nilhaven_client::api::AuditQuery {
                caller: parse_value(&fields["caller"]),
                report_id: parse_value(&fields["report_id"]),
                ..Default::default()
            };
            let entries = client.list_audit_entries(&query).await?.entries;
            Value::from_iter(entries.into_iter().map(|entry| entry.action))
        }
        "list_disputes" => json!(client.list_disputes(None).await?.disputes),
        "list_incoming_disputes" => {
            let page = client.list_incoming_disputes(None, fields["pending"] == true);
            json!(page.await?.disputes)
        }
        "record_outcomes" => json!(
            client
                .record_outcomes(&parse_value(&json!({"outcomes": fields["outcomes"]})))
                .await?
        ),
        "get_false_alarms" => {
            let day = Some(parse_value(&fields["day"]));
            let statistics = client.get_statistics(day, day).await?;
            let percentage = (100.0 * statistics.false_alarm_rate.unwrap()).round() as u64;
            let total = statistics.false_alarms;
            json!([total.count, total.amounts_minor["EUR"], percentage])
        }
        "decide_dispute" => {
            let (id, decision) = (
                fields["id"].as_str().unwrap(),
                parse_value(&fields["decision"]),
            );
            json!(client.decide_dispute(id, decision).await?)
        }
        _ => panic!("unknown operation {operation}"),
    })
}

fn list_fields(items: Value, name: &str) -> Vec<Value> {
    let items = items.as_array().unwrap();
    items.iter().map(|item| item[name].clone()).collect()
}

async fn list_ids(
    fetch_page: impl AsyncFn(Option<&str>) -> Result<ReportPage, ClientError>,
) -> Result<Value, ClientError> {
    let (mut ids, mut after) = (Vec::new(), None::<String>);
    loop {
        let page = fetch_page(after.as_deref()).await?;
        ids.extend(list_fields(json!(page.reports), "report_id"));
        after = page.next_after;
        if after.is_none() {
            return Ok(ids.into());
        }
    }
}

fn describe_error(error: ClientError) -> Value {
    let (kind, field) = match &error {
        ClientError::Problem { problem, .. } if !error.is_transient() => {
            (problem.code.as_str(), problem.field.as_deref())
        }
        ClientError::UnexpectedResponse { status, .. } if !is_transient_status(*status) => {
            ("unexpected_response", None)
        }
        ClientError::InvalidRequest(_) => ("invalid_argument", None),
        _ => ("unavailable", None),
    };
    json!({"error": kind, "field": field, "message": error.to_string()})
}
