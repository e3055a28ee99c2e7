//! The client for a member's whole group of nodes.

use std::sync::Arc;

use nilhaven_api::{
    Identifier, PaymentReference, QueryExplanation, QueryRequest, QueryResponse,
    ReportBatchRequest, ReportBatchResponse, ReportPage, ReportReceipt, ReportRecord,
    ReportRequest, Status,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde::de::DeserializeOwned;

use crate::{
    ClientConfig, ClientError, ConfigError, DEFAULT_PROBE_DELAY, NodeClient, RetryPolicy,
    create_query_id,
    failover::{CallOptions, Disposition, NodePool, is_transient_status},
    request::Request,
};

/// Version 0 has 55 bytes, and later ones may add fields. An oversized header would fail the query.
const MAX_TRACEPARENT_BYTES: usize = 512;

/// A client for one member's nodes. Clones share connections and the nodes' health.
#[derive(Clone)]
pub struct Client {
    nodes: Arc<[NodeClient]>,
    pool: Arc<NodePool<NodeClient>>,
    query_policy: RetryPolicy,
    report_policy: RetryPolicy,
    provisional_refusal_retries: u32,
    pub(crate) allows_unverified_export: bool,
    /// Percent-encoded.
    reason: Option<Arc<str>>,
}

impl Client {
    /// Validates `config`. Connections are opened on first use.
    pub fn new(config: ClientConfig) -> Result<Self, ConfigError> {
        let nodes = NodeClient::create_all(&config)?;
        Ok(Self {
            nodes: nodes.as_slice().into(),
            pool: Arc::new(NodePool::new(nodes, config.probe_delay)),
            query_policy: config.query_policy,
            report_policy: config.report_policy,
            provisional_refusal_retries: config.provisional_refusal_retries,
            allows_unverified_export: false,
            reason: None,
        })
    }

    /// Returns a client on the same connections with another [`ClientConfig::report_policy`].
    pub fn with_report_policy(&self, report_policy: RetryPolicy) -> Self {
        Self {
            report_policy,
            ..self.clone()
        }
    }

    /// Returns a client on the same connections, whose calls give `reason` to the member's audit log.
    pub fn with_reason(&self, reason: &str) -> Self {
        let encoded = utf8_percent_encode(reason, NON_ALPHANUMERIC).to_string();
        Self {
            reason: Some(encoded.into()),
            ..self.clone()
        }
    }

    /// Sets whether [`Self::list_reports`] accepts a store that is not known to have every saved report.
    pub fn with_unverified_export(self, is_allowed: bool) -> Self {
        Self {
            allows_unverified_export: is_allowed,
            ..self
        }
    }

    /// Replaces the token of this client and its clones, such as an access token that is about to expire.
    pub fn set_token(&self, token: &str) -> Result<(), ConfigError> {
        self.nodes[0].set_token(token)
    }

    /// Returns a client for each node, in the order of [`ClientConfig::urls`].
    pub fn nodes(&self) -> &[NodeClient] {
        &self.nodes
    }

    /// Returns a client for each node, on the same connections, that retries its calls only there.
    pub fn split_by_node(&self) -> Vec<Self> {
        let create_client = |node: &NodeClient| Self {
            nodes: [node.clone()].into(),
            pool: Arc::new(NodePool::new(vec![node.clone()], DEFAULT_PROBE_DELAY)),
            ..self.clone()
        };
        self.nodes.iter().map(create_client).collect()
    }

    /// Queries `identifiers` under a new query ID.
    pub async fn query_identifiers(
        &self,
        identifiers: Vec<Identifier>,
    ) -> Result<QueryResponse, ClientError> {
        self.query(&QueryRequest {
            identifiers,
            ..QueryRequest::default()
        })
        .await
    }

    /// Returns a verdict or a refusal. If `query` has neither `query_id` nor `payment_id`, one new
    /// query ID is used for all attempts.
    pub async fn query(&self, query: &QueryRequest) -> Result<QueryResponse, ClientError> {
        self.query_with_traceparent(query, None).await
    }

    /// Like [`Self::query`], and sends the W3C header `traceparent`. A malformed value is ignored.
    pub async fn query_with_traceparent(
        &self,
        query: &QueryRequest,
        traceparent: Option<&str>,
    ) -> Result<QueryResponse, ClientError> {
        let mut request = if query.query_id.is_none() && query.payment_id.is_none() {
            let query_id = Some(create_query_id());
            Request::for_query(&QueryRequest {
                query_id,
                ..query.clone()
            })
        } else {
            Request::for_query(query)
        };
        request.traceparent = traceparent.filter(|value| {
            value.len() <= MAX_TRACEPARENT_BYTES
                && value.bytes().all(|byte| byte.is_ascii_graphic())
        });
        let options = CallOptions {
            policy: self.query_policy,
            is_query: true,
            provisional_retries: self.provisional_refusal_retries,
            preferred_node: None,
        };
        self.execute_call(&request, options, classify_answer).await
    }

    /// Saves a report durably. The outcome is `Duplicate` also if an earlier attempt of this call
    /// saved it. Other content under the same ID is the problem `report_id_conflict`.
    pub async fn save_report(&self, report: &ReportRequest) -> Result<ReportReceipt, ClientError> {
        self.execute(Request::for_report(report)).await
    }

    /// Saves a batch of reports. A conflict is the outcome of its report, not an error.
    pub async fn save_reports(
        &self,
        batch: &ReportBatchRequest,
    ) -> Result<Vec<ReportReceipt>, ClientError> {
        let response: ReportBatchResponse = self.execute(Request::for_batch(batch)).await?;
        Ok(response.results)
    }

    /// Reads a report. An unknown ID is the problem `report_not_found`.
    pub async fn get_report(&self, report_id: &str) -> Result<ReportRecord, ClientError> {
        self.execute(Request::for_report_id(Method::GET, report_id)?)
            .await
    }

    /// Like [`Self::get_report`], but a store that is behind answers too, from what it has.
    pub async fn get_report_for_restore(
        &self,
        report_id: &str,
    ) -> Result<ReportRecord, ClientError> {
        let request = Request::for_report_id(Method::GET, report_id)?;
        self.execute(request.with_parameter("restore", true)).await
    }

    /// Reads only a report's state, which the scope `submit` permits. With `is_restore`, a store
    /// that is behind answers too.
    pub async fn get_report_state(
        &self,
        report_id: &str,
        is_restore: bool,
    ) -> Result<nilhaven_api::ReportStateResponse, ClientError> {
        let request =
            Request::new(Method::GET, "v1/report-state").with_parameter("report_id", report_id);
        self.execute(request.with_parameter("restore", is_restore))
            .await
    }

    /// Retracts a report permanently. An unknown ID is the problem `report_not_found`, and
    /// cannot be used afterwards either.
    pub async fn retract_report(&self, report_id: &str) -> Result<ReportReceipt, ClientError> {
        self.execute(Request::for_report_id(Method::DELETE, report_id)?)
            .await
    }

    /// Like [`Self::retract_report`], but a report with another `revision` stays, which is the problem `report_id_conflict`.
    pub async fn retract_revision(
        &self,
        report_id: &str,
        revision: u64,
    ) -> Result<ReportReceipt, ClientError> {
        let request = Request::for_report_id(Method::DELETE, report_id)?;
        self.execute(request.with_parameter("revision", revision))
            .await
    }

    /// Returns up to `limit` reports whose IDs sort after `after`.
    pub async fn list_reports(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<ReportPage, ClientError> {
        self.list_page(Request::new(Method::GET, "v1/reports"), after, limit)
            .await
    }

    /// Like [`Self::list_reports`], with [`ReportPage::token_proofs`].
    pub async fn list_proven_reports(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<ReportPage, ClientError> {
        let request = Request::new(Method::GET, "v1/reports").with_parameter("token_proofs", true);
        self.list_page(request, after, limit).await
    }

    /// Like [`Self::list_reports`], with [`ReportPage::rebuild_details`].
    pub async fn list_reports_for_rebuild(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<ReportPage, ClientError> {
        let request = Request::new(Method::GET, "v1/reports").with_parameter("rebuild", true);
        self.list_page(request, after, limit).await
    }

    async fn list_page(
        &self,
        request: Request<'_>,
        after: Option<&str>,
        limit: usize,
    ) -> Result<ReportPage, ClientError> {
        let mut request = request.with_parameter("limit", limit);
        if let Some(after) = after {
            request = request.with_parameter("after", after);
        }
        if self.allows_unverified_export {
            request = request.with_parameter("unverified", true);
        }
        self.execute(request).await
    }

    /// Returns what the member's nodes remember of a recent query. An unknown ID is the problem `not_found`.
    pub async fn explain_query(
        &self,
        query_id: uuid::Uuid,
    ) -> Result<QueryExplanation, ClientError> {
        let path = format!("v1/queries/{query_id}");
        self.execute(Request::new(Method::GET, &path)).await
    }

    /// Like [`Self::explain_query`], for a query with a `payment_id`. The token needs the scope `query`.
    pub async fn explain_payment(
        &self,
        payment: &PaymentReference,
    ) -> Result<QueryExplanation, ClientError> {
        self.execute(Request::new(Method::POST, "v1/query-searches").with_json(payment))
            .await
    }

    /// Returns the status of any one node.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.execute(Request::new(Method::GET, "v1/status")).await
    }

    pub(crate) async fn execute<T: DeserializeOwned>(
        &self,
        mut request: Request<'_>,
    ) -> Result<T, ClientError> {
        request.reason = self.reason.clone();
        let mut policy = self.report_policy;
        policy.hedge_delay = policy.hedge_delay.max(request.min_hedge_delay);
        let options = CallOptions {
            policy,
            is_query: false,
            provisional_retries: 0,
            preferred_node: None,
        };
        self.execute_call(&request, options, |_| Disposition::Final)
            .await
    }

    async fn execute_call<T: DeserializeOwned>(
        &self,
        request: &Request<'_>,
        options: CallOptions,
        classify_response: fn(&T) -> Disposition,
    ) -> Result<T, ClientError> {
        let call = self.pool.execute_call(options, |_, node| async move {
            let response = node.send_request(request).await;
            let result = response.and_then(|response| node.parse_json(&response));
            let disposition = result
                .as_ref()
                .map_or_else(classify_error, classify_response);
            (result, disposition)
        });
        let timeout = options.policy.timeout;
        call.await
            .result
            .unwrap_or(Err(ClientError::Timeout { timeout }))
    }
}

fn classify_answer(answer: &QueryResponse) -> Disposition {
    match answer {
        QueryResponse::Verdict(_) => Disposition::Final,
        QueryResponse::NotEnoughMembers(refusal) => {
            Disposition::for_refusal(refusal.is_final, refusal.cause)
        }
    }
}

fn classify_error(error: &ClientError) -> Disposition {
    match error {
        _ if !error.is_transient() => Disposition::Final,
        ClientError::Problem { retry_after, .. } => Disposition::Transient {
            retry_after: retry_after.unwrap_or_default(),
        },
        ClientError::UnexpectedResponse { status, .. } if !is_transient_status(*status) => {
            Disposition::Misrouted
        }
        _ => Disposition::NoResponse,
    }
}
