//! An HTTP client that is independent of the product's own, and can send invalid requests.

use std::io::ErrorKind;

use nilhaven_cluster::ClusterFile;
use serde_json::{Value, json};
use uuid::Uuid;

use super::{TIMEOUT, wait_until};

fn build_identifiers(devices: &[&str]) -> Value {
    devices
        .iter()
        .map(|value| json!({"type": "device", "value": value}))
        .collect()
}

/// Returns a query for `devices` under a new query ID.
pub fn build_query(devices: &[&str]) -> Value {
    json!({"query_id": Uuid::now_v7(), "identifiers": build_identifiers(devices)})
}

/// Returns a report on `devices`. Equal arguments give equal reports.
pub fn build_report(report_id: &str, devices: &[&str]) -> Value {
    json!({
        "report_id": report_id,
        "identifiers": build_identifiers(devices),
        "category": "mule_account",
        "confirmed_at": "2025-01-05T09:30:00Z",
    })
}

/// An HTTP response.
#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub text: String,
    /// `text` parsed, or null if it is not JSON.
    pub json: Value,
}

impl Response {
    /// Asserts that this is a problem document with `status` and `code`.
    #[track_caller]
    pub fn assert_problem(&self, status: u16, code: &str) {
        assert_eq!(
            (self.status, self.json["code"].as_str()),
            (status, Some(code)),
            "{}",
            self.text
        );
    }
}

/// The HTTP APIs of a loopback cluster. Nodes are addressed by name, such as `m00-1` or `a2`.
pub struct Api {
    pub file: ClusterFile,
    agent: ureq::Agent,
}

impl Api {
    pub fn new(file: ClusterFile) -> Self {
        // Without pooling, no request goes to a connection of a node's previous process.
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .max_idle_connections(0)
            .http_status_as_error(false)
            .timeout_global(Some(TIMEOUT));
        Self {
            file,
            agent: config.build().into(),
        }
    }

    /// Sends one request with the bearer token `token`, once the node listens. A node that has just
    /// started can count in verdicts before it does.
    #[track_caller]
    pub fn send_with_token(
        &self,
        node: &str,
        token: &str,
        method: &str,
        path: &str,
        body: &str,
    ) -> Response {
        self.send_with_headers(node, token, None, method, path, body)
    }

    /// Like [`Self::send_with_token`], with `reason` for the audit log.
    #[track_caller]
    pub fn send_with_headers(
        &self,
        node: &str,
        token: &str,
        reason: Option<&str>,
        method: &str,
        path: &str,
        body: &str,
    ) -> Response {
        let result = wait_until(&format!("{node} to listen"), || {
            match self.try_send_with_headers(node, token, reason, method, path, body) {
                Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                    Err(error)
                }
                result => Ok(result),
            }
        });
        result.unwrap_or_else(|error| panic!("{method} {path} at {node}: {error}"))
    }

    /// Sends one request with the node's own token, to a node that may be down.
    pub fn try_send(
        &self,
        node: &str,
        method: &str,
        path: &str,
        body: &str,
    ) -> Result<Response, ureq::Error> {
        let token = self.file.get_api_token(node).unwrap();
        self.try_send_with_headers(node, token, None, method, path, body)
    }

    fn try_send_with_headers(
        &self,
        node: &str,
        token: &str,
        reason: Option<&str>,
        method: &str,
        path: &str,
        body: &str,
    ) -> Result<Response, ureq::Error> {
        let mut request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.file.find_node(node).unwrap().url))
            .header("authorization", format!("Bearer {token}"))
            .header("content-type", "application/json");
        if let Some(reason) = reason {
            request = request.header("nilhaven-reason", reason);
        }
        let mut response = match body {
            "" => self.agent.run(request.body(()).unwrap()),
            _ => self.agent.run(request.body(body).unwrap()),
        }?;
        let text = response.body_mut().read_to_string()?;
        Ok(Response {
            status: response.status().as_u16(),
            json: serde_json::from_str(&text).unwrap_or_default(),
            text,
        })
    }

    /// Sends one request with the node's own token.
    #[track_caller]
    pub fn send(&self, node: &str, method: &str, path: &str, body: &str) -> Response {
        self.send_with_token(
            node,
            self.file.get_api_token(node).unwrap(),
            method,
            path,
            body,
        )
    }

    /// Returns the status and the body of a `GET` whose response need not be text.
    pub fn fetch_bytes(&self, node: &str, path: &str) -> (u16, Vec<u8>) {
        let url = format!("{}{path}", self.file.find_node(node).unwrap().url);
        let authorization = format!("Bearer {}", self.file.get_api_token(node).unwrap());
        let mut response = self
            .agent
            .get(url)
            .header("authorization", authorization)
            .call()
            .unwrap();
        (
            response.status().as_u16(),
            response.body_mut().read_to_vec().unwrap(),
        )
    }

    /// Sends a request until its status is not 503.
    #[track_caller]
    pub fn send_until_available(
        &self,
        node: &str,
        method: &str,
        path: &str,
        body: &str,
    ) -> Response {
        wait_until("a status other than 503", || {
            match self.send(node, method, path, body) {
                response if response.status == 503 => Err(response),
                response => Ok(response),
            }
        })
    }

    /// Saves a report on `devices`, and asserts that it is acknowledged.
    #[track_caller]
    pub fn save_report(&self, node: &str, report_id: &str, devices: &[&str]) {
        let body = build_report(report_id, devices).to_string();
        let response = self.send_until_available(node, "POST", "/v1/reports", &body);
        assert!(matches!(response.status, 200 | 201), "{response:?}");
    }

    /// Waits until `node` reports that its member is covered, and returns that part of its status.
    #[track_caller]
    pub fn wait_for_coverage(&self, node: &str) -> Value {
        wait_until("coverage", || {
            match self.send(node, "GET", "/v1/status", "").json["coverage"].take() {
                coverage if coverage["covered"] == true => Ok(coverage),
                coverage => Err(coverage),
            }
        })
    }

    /// Waits until `expected_count` holders of either kind have a version of the member of `node`.
    #[track_caller]
    pub fn wait_for_holder_count(&self, node: &str, expected_count: u64) {
        wait_until("the expected holder count", || {
            let coverage = self.wait_for_coverage(node);
            let counts =
                ["table_holders", "key_holders"].map(|key| coverage[key].as_u64().unwrap());
            (counts[0] + counts[1] == expected_count)
                .then_some(())
                .ok_or(coverage)
        });
    }

    /// Sends `query` once.
    #[track_caller]
    pub fn query_once(&self, node: &str, query: &Value) -> Response {
        self.send(node, "POST", "/v1/verdicts", &query.to_string())
    }

    /// Repeats `query`, under its own ID, while the answer is provisional.
    #[track_caller]
    pub fn query_until_final(&self, node: &str, query: &Value) -> Response {
        wait_until("a final answer", || match self.query_once(node, query) {
            response if response.json["final"] == false => Err(response),
            response => Ok(response),
        })
    }

    /// Queries `devices` under new IDs until a verdict counts exactly `responder_count` members, and
    /// returns its body. A busy machine can make any member miss any one query.
    #[track_caller]
    pub fn wait_for_responders(&self, node: &str, devices: &[&str], responder_count: u16) -> Value {
        wait_until("a verdict with the expected responder count", || {
            let response = self.query_once(node, &build_query(devices));
            if response.json["responders"] == responder_count {
                Ok(response.json)
            } else {
                Err(response)
            }
        })
    }

    /// Queries `device` under new IDs until a verdict over `responder_count` members has `flagged_by`,
    /// and returns that response. Reports may take 5 s to become visible.
    #[track_caller]
    pub fn wait_for_flags(
        &self,
        node: &str,
        device: &str,
        responder_count: u16,
        flagged_by: u32,
    ) -> Response {
        wait_until("a verdict with the expected flags", || {
            let response = self.query_once(node, &build_query(&[device]));
            let body = &response.json;
            if body["responders"] == responder_count
                && body["identifiers"][0]["flagged_by"] == flagged_by
            {
                Ok(response)
            } else {
                Err(response)
            }
        })
    }
}
