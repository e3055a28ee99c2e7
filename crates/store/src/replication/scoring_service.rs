//! This node's instance of the scoring service, which it calls for the leader.

use std::time::Duration;

use nilhaven_scoring::messages::ScoreBatchRequest;
use nilhaven_scoring::{
    CallFailure, Level, ReportedForm, ScorerConfigError, ServiceClient, ServiceConfig,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::replication::node::Node;
use crate::state::scoring::job::ServiceResult;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A leader calls a failed instance again within this time, unless it is a new leader.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The arguments of [`ServiceClient::score_reported_forms`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ServiceCall {
    pub request: ScoreBatchRequest,
    pub forms: Vec<Vec<ReportedForm>>,
}

pub(crate) struct ScoringService {
    client: ServiceClient,
    timeout: Duration,
    pub(crate) sweep_interval_s: Option<u32>,
    /// When and why the latest call failed.
    error: Mutex<Option<(Instant, String)>>,
    next_warning_at: Mutex<Instant>,
}

impl ScoringService {
    pub(crate) fn new(config: &ServiceConfig) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            client: ServiceClient::new(config)?,
            timeout: Duration::from_millis(config.timeout_ms),
            sweep_interval_s: config.sweep_interval_s,
            error: Mutex::default(),
            next_warning_at: Mutex::new(Instant::now()),
        })
    }

    pub(crate) fn get_error(&self) -> Option<String> {
        let (failed_at, error) = self.error.lock().clone()?;
        (failed_at.elapsed() < MAX_RETRY_DELAY + self.timeout).then_some(error)
    }
}

pub(crate) async fn call_instance(node: &Node, call: &ServiceCall) -> ServiceResult {
    let service = node.scoring_service.as_ref().ok_or(CallFailure::Outage)?;
    let result = service
        .client
        .score_reported_forms(&call.request, &call.forms)
        .await;
    let now = Instant::now();
    *service.error.lock() = result.as_ref().err().map(|error| (now, error.to_string()));
    let levels = result.map_err(|error| {
        let mut next_warning_at = service.next_warning_at.lock();
        if *next_warning_at <= now {
            *next_warning_at = now + WARNING_INTERVAL;
            tracing::warn!(%error, "cannot update levels from the scoring service");
        }
        error.to_call_failure()
    })?;
    Ok(levels.into_iter().map(Level::value).collect())
}
