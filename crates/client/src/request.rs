//! The routes of the API, as values that can be sent any number of times.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use nilhaven_api::{QueryRequest, ReportBatchRequest, ReportRequest, validate_report_id};
use reqwest::Method;
use serde::Serialize;

use crate::ClientError;

pub(crate) struct Request<'a> {
    pub method: Method,
    pub path_segments: Vec<&'a str>,
    pub parameters: Vec<(&'static str, String)>,
    pub body: Option<Bytes>,
    pub traceparent: Option<&'a str>,
    /// The percent-encoded reason for the audit log.
    pub reason: Option<Arc<str>>,
    /// The number of `results` in a node's answer to a batch.
    pub result_count: Option<usize>,
    /// The time that a healthy node may take, if that exceeds the usual hedge delay.
    pub min_hedge_delay: Duration,
}

impl<'a> Request<'a> {
    pub fn new(method: Method, path: &'a str) -> Self {
        Self {
            method,
            path_segments: path.split('/').collect(),
            parameters: Vec::new(),
            body: None,
            traceparent: None,
            reason: None,
            result_count: None,
            min_hedge_delay: Duration::ZERO,
        }
    }

    pub fn with_json(mut self, body: &impl Serialize) -> Self {
        let json = serde_json::to_vec(body).expect("API types have only string keys");
        self.body = Some(json.into());
        self
    }

    pub fn with_parameter(mut self, name: &'static str, value: impl ToString) -> Self {
        self.parameters.push((name, value.to_string()));
        self
    }

    pub fn with_result_count(mut self, result_count: usize) -> Self {
        self.result_count = Some(result_count);
        self
    }

    pub fn for_query(query: &QueryRequest) -> Self {
        Self::new(Method::POST, "v1/verdicts").with_json(query)
    }

    pub fn for_report(report: &ReportRequest) -> Self {
        Self::new(Method::POST, "v1/reports").with_json(report)
    }

    pub fn for_batch(batch: &ReportBatchRequest) -> Self {
        Self::new(Method::POST, "v1/reports/batch")
            .with_json(batch)
            .with_result_count(batch.reports.len())
    }

    /// Validates `report_id`, since an empty ID or `..` would address another route.
    pub fn for_report_id(method: Method, report_id: &'a str) -> Result<Self, ClientError> {
        validate_report_id(report_id)?;
        let mut request = Self::new(method, "v1/reports");
        request.path_segments.push(report_id);
        Ok(request)
    }
}
