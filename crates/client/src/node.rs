//! Single attempts against one node.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use nilhaven_api::{
    ApprovalReceipt, Attestation, DecisionRecord, Injection, ManifestApproval, ManifestReceipt,
    Month, Problem, QueryRequest, QueryResponse, ReportReceipt, ReportRequest, ServiceReport,
    Status, TrafficWindow,
};
use reqwest::{
    Method,
    header::{CONTENT_TYPE, RETRY_AFTER},
};
use serde::de::DeserializeOwned;
use url::Url;

use crate::{
    ClientConfig, ClientError, ConfigError, connections::ConnectionPool, failover::Probe,
    request::Request,
};

/// A response with a 2xx status.
pub(crate) struct Success {
    status: u16,
    body: Bytes,
}

/// A client for one member node or aggregator. It never retries. Clones share connections.
#[derive(Clone)]
pub struct NodeClient {
    connections: Arc<ConnectionPool>,
    base_url: Url,
    timeout: Duration,
}

impl NodeClient {
    /// Creates a client with the default settings.
    pub fn new(url: &str, token: &str) -> Result<Self, ConfigError> {
        Ok(Self::create_all(&ClientConfig::new([url], token))?.swap_remove(0))
    }

    /// Returns one client for each of `config.urls`; at least one.
    pub(crate) fn create_all(config: &ClientConfig) -> Result<Vec<Self>, ConfigError> {
        let urls = config.parse_urls()?;
        let settings = config.build_connection_settings(&urls)?;
        let create_node = |base_url| {
            let connections = ConnectionPool::new(settings.clone()).map_err(ConfigError::Http)?;
            Ok(Self {
                connections: Arc::new(connections),
                base_url,
                timeout: config.report_policy.timeout,
            })
        };
        urls.into_iter().map(create_node).collect()
    }

    /// See [`crate::Client::set_token`]. It also applies to the other nodes of that client.
    pub fn set_token(&self, token: &str) -> Result<(), ConfigError> {
        (self.connections).set_authorization(crate::config::create_authorization(token)?);
        Ok(())
    }

    /// Replaces the time limit of each request.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the node's base URL, without a trailing slash.
    pub fn url(&self) -> &str {
        self.base_url.as_str().trim_end_matches('/')
    }

    /// `POST /v1/verdicts`. The node creates the query ID if `query` has none.
    pub async fn query(&self, query: &QueryRequest) -> Result<QueryResponse, ClientError> {
        self.fetch_json(Request::for_query(query)).await
    }

    /// `POST /v1/reports`.
    pub async fn save_report(&self, report: &ReportRequest) -> Result<ReportReceipt, ClientError> {
        self.fetch_json(Request::for_report(report)).await
    }

    /// Succeeds if `GET /healthz` returns 200.
    pub async fn check_health(&self) -> Result<(), ClientError> {
        self.get_bytes("healthz").await.map(drop)
    }

    /// Succeeds if `GET /readyz` returns 200.
    pub async fn check_ready(&self) -> Result<(), ClientError> {
        self.get_bytes("readyz").await.map(drop)
    }

    /// `GET /metrics`, in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        Ok(String::from_utf8_lossy(&self.get_bytes("metrics").await?).into_owned())
    }

    /// `GET /openapi.json`.
    pub async fn get_openapi_document(&self) -> Result<serde_json::Value, ClientError> {
        self.fetch_json(Request::new(Method::GET, "openapi.json"))
            .await
    }

    /// `GET /v1/status`.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.fetch_json(Request::new(Method::GET, "v1/status"))
            .await
    }

    /// `GET /v1/traffic`, on a member node.
    pub async fn get_traffic(&self) -> Result<TrafficWindow, ClientError> {
        self.fetch_json(Request::new(Method::GET, "v1/traffic"))
            .await
    }

    /// `GET /v1/manifest`: the bytes of the newest signed manifest.
    pub async fn get_manifest(&self) -> Result<Bytes, ClientError> {
        self.get_bytes("v1/manifest").await
    }

    /// `POST /v1/manifest-approvals`.
    pub async fn approve_manifest(&self, hash: [u8; 32]) -> Result<ApprovalReceipt, ClientError> {
        let request = Request::new(Method::POST, "v1/manifest-approvals");
        self.fetch_json(request.with_json(&ManifestApproval { hash }))
            .await
    }

    /// `PUT /v1/manifest`, with the bytes of a signed manifest.
    pub async fn submit_manifest(&self, manifest: &[u8]) -> Result<ManifestReceipt, ClientError> {
        let mut request = Request::new(Method::PUT, "v1/manifest");
        request.body = Some(Bytes::copy_from_slice(manifest));
        self.fetch_json(request).await
    }

    /// `PUT /v1/attestation`.
    pub async fn attest_disk(&self, attestation: Attestation) -> Result<Attestation, ClientError> {
        let request = Request::new(Method::PUT, "v1/attestation");
        self.fetch_json(request.with_json(&attestation)).await
    }

    /// `PUT /v1/injection`, on a node of a local cluster.
    pub async fn set_injection(&self, injection: &Injection) -> Result<(), ClientError> {
        let request = Request::new(Method::PUT, "v1/injection").with_json(injection);
        self.fetch_bytes(request).await.map(drop)
    }

    /// `GET /v1/decisions`, on an aggregator. The range is of query ID timestamps, in Unix time.
    pub async fn get_decisions(
        &self,
        from_ms: u64,
        to_ms: u64,
    ) -> Result<Vec<DecisionRecord>, ClientError> {
        let request = Request::new(Method::GET, "v1/decisions")
            .with_parameter("from_ms", from_ms)
            .with_parameter("to_ms", to_ms);
        serde_json::Deserializer::from_slice(&self.fetch_bytes(request).await?)
            .into_iter()
            .collect::<Result<_, _>>()
            .map_err(|_| self.create_unexpected_response(200))
    }

    /// `GET /v1/service-report`, on an aggregator. The default is the current month.
    pub async fn get_service_report(
        &self,
        month: Option<Month>,
    ) -> Result<ServiceReport, ClientError> {
        let mut request = Request::new(Method::GET, "v1/service-report");
        (request.parameters).extend(month.map(|month| ("month", month.to_string())));
        self.fetch_json(request).await
    }

    async fn get_bytes(&self, path: &str) -> Result<Bytes, ClientError> {
        self.fetch_bytes(Request::new(Method::GET, path)).await
    }

    async fn fetch_bytes(&self, request: Request<'_>) -> Result<Bytes, ClientError> {
        Ok(self.fetch_response(request).await?.body)
    }

    async fn fetch_response(&self, request: Request<'_>) -> Result<Success, ClientError> {
        let timeout = self.timeout;
        let result = tokio::time::timeout(timeout, self.send_request(&request)).await;
        result.map_err(|_| {
            self.connections.reset_connections();
            ClientError::Timeout { timeout }
        })?
    }

    async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: Request<'_>,
    ) -> Result<T, ClientError> {
        self.parse_json(&self.fetch_response(request).await?)
    }

    /// The parser's message is dropped because it can quote an identifier.
    pub(crate) fn parse_json<T: DeserializeOwned>(
        &self,
        response: &Success,
    ) -> Result<T, ClientError> {
        serde_json::from_slice(&response.body)
            .map_err(|_| self.create_unexpected_response(response.status))
    }

    /// Has no time limit.
    pub(crate) async fn send_request(&self, request: &Request<'_>) -> Result<Success, ClientError> {
        let mut builder = self
            .connections
            .create_request(request.method.clone(), self.build_url(request));
        if let Some(body) = &request.body {
            builder = builder
                .header(CONTENT_TYPE, "application/json")
                .body(body.clone());
        }
        if let Some(traceparent) = request.traceparent {
            builder = builder.header("traceparent", traceparent);
        }
        if let Some(reason) = &request.reason {
            builder = builder.header(nilhaven_api::REASON_HEADER, &**reason);
        }
        let convert_error = |source: reqwest::Error| {
            if !source.is_connect() {
                self.connections.reset_connections();
            }
            ClientError::Connection {
                url: self.url().to_owned(),
                source: source.without_url(),
            }
        };
        let response = builder.send().await.map_err(convert_error)?;
        let status = response.status();
        let retry_after = (response.headers().get(RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse::<u32>().ok())
            .map(|seconds| Duration::from_secs(seconds.into()));
        let body = response.bytes().await.map_err(convert_error)?;
        if status.is_success() {
            if request.result_count.is_some() && count_results(&body) != request.result_count {
                return Err(self.create_unexpected_response(status.as_u16()));
            }
            let status = status.as_u16();
            return Ok(Success { status, body });
        }
        Err(match serde_json::from_slice::<Box<Problem>>(&body) {
            // API gateways have problem documents of their own, with the same fields.
            Ok(problem) if problem.type_uri.starts_with("urn:nilhaven:problem:") => {
                ClientError::Problem {
                    problem,
                    retry_after,
                }
            }
            _ => self.create_unexpected_response(status.as_u16()),
        })
    }

    fn build_url(&self, request: &Request<'_>) -> Url {
        let mut url = self.base_url.clone();
        url.path_segments_mut()
            .expect("http and https URLs have a path")
            .pop_if_empty()
            .extend(&request.path_segments);
        if !request.parameters.is_empty() {
            url.query_pairs_mut().extend_pairs(&request.parameters);
        }
        url
    }

    fn create_unexpected_response(&self, status: u16) -> ClientError {
        ClientError::UnexpectedResponse {
            url: self.url().to_owned(),
            status,
        }
    }
}

impl Probe for NodeClient {
    const CAN_RESET_CONNECTIONS: bool = true;

    fn reset_connections(&self) {
        self.connections.reset_connections();
    }

    async fn probe_readiness(&self, timeout: Duration) -> Option<u16> {
        match self.clone().with_timeout(timeout).check_ready().await {
            Ok(()) => Some(200),
            Err(ClientError::Problem { problem, .. }) => Some(problem.status),
            Err(ClientError::UnexpectedResponse { status, .. }) => Some(status),
            Err(_) => None,
        }
    }
}

/// Returns the number of results in `body`, if it is a node's answer to a batch.
fn count_results(body: &[u8]) -> Option<usize> {
    match serde_json::from_slice::<nilhaven_api::ReportBatchResponse>(body) {
        Ok(batch) => Some(batch.results.len()),
        Err(_) => Some(
            serde_json::from_slice::<nilhaven_api::OutcomeBatchResponse>(body)
                .ok()?
                .results
                .len(),
        ),
    }
}
