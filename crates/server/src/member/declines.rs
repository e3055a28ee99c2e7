//! Shows declined batches in the log, the metrics and the status.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::DeclineCause;
use nilhaven_protocol::time::{Micros, SECOND};

/// The least time between two warnings, and how long the status shows a decline.
const REPORT_INTERVAL: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Declines {
    next_warning_at: Micros,
    latest: Option<(Micros, DeclineCause)>,
}

impl Declines {
    pub fn record_decline(&mut self, coordinator: NodeId, cause: DeclineCause, now: Micros) {
        if now >= self.next_warning_at {
            self.next_warning_at = now + REPORT_INTERVAL;
            tracing::warn!(%coordinator, %cause, "declining a batch");
        }
        let label = if cause == DeclineCause::StaleStore {
            "stale_store"
        } else {
            "invalid_batch"
        };
        metrics::counter!("nilhaven_batches_declined_total", "cause" => label).increment(1);
        self.latest = Some((now, cause));
    }

    /// Returns why a batch was recently declined.
    pub fn get_recent_cause(&self, now: Micros) -> Option<String> {
        let (declined_at, cause) = self.latest?;
        (now < declined_at + REPORT_INTERVAL).then(|| cause.to_string())
    }
}
