//! Metrics of a member node's queries and reports.
//!
//! Handles are registered once, so that recording does no name lookup and every series exists
//! from the start. No metric depends on a verdict or a sum.

use std::time::Duration;

use metrics::{Counter, Histogram, counter, histogram};
use nilhaven_api::{RefusalCause, ReportOutcome};

use crate::QueryOutcome;

pub(crate) const QUERY_DURATION: &str = "nilhaven_query_duration_seconds";
pub(crate) const QUERY_RESPONDERS: &str = "nilhaven_query_responders";

pub(crate) struct RequestMetrics {
    verdicts: Counter,
    incomplete_verdicts: Counter,
    refusals: [Counter; RefusalCause::ALL.len()],
    background_verdicts: Counter,
    background_refusals: [Counter; RefusalCause::ALL.len()],
    query_duration: Histogram,
    responders: Histogram,
    reports: [Counter; ReportOutcome::ALL.len()],
    report_duration: Histogram,
}

impl RequestMetrics {
    pub(crate) fn register() -> Self {
        let register_queries =
            |outcome: &'static str| counter!("nilhaven_queries_total", "outcome" => outcome);
        let register_background = |outcome: &'static str| counter!("nilhaven_background_queries_total", "outcome" => outcome);
        Self {
            verdicts: register_queries("verdict"),
            incomplete_verdicts: counter!("nilhaven_incomplete_verdicts_total"),
            refusals: RefusalCause::ALL.map(|cause| register_queries(cause.as_str())),
            background_verdicts: register_background("verdict"),
            background_refusals: RefusalCause::ALL.map(|cause| register_background(cause.as_str())),
            query_duration: histogram!(QUERY_DURATION),
            responders: histogram!(QUERY_RESPONDERS),
            reports: ReportOutcome::ALL
                .map(|outcome| counter!("nilhaven_reports_total", "outcome" => outcome.as_str())),
            report_duration: histogram!("nilhaven_report_duration_seconds"),
        }
    }

    pub(crate) fn record_query(&self, outcome: &QueryOutcome, latency: Duration) {
        self.query_duration.record(latency);
        match outcome {
            QueryOutcome::Verdict {
                responders,
                members_counted,
                member_count,
                ..
            } => {
                if members_counted < member_count {
                    self.incomplete_verdicts.increment(1);
                }
                self.verdicts.increment(1);
                self.responders.record(*responders);
            }
            QueryOutcome::Refusal { cause, .. } => self.refusals[*cause as usize].increment(1),
        }
    }

    pub(crate) fn record_background_query(&self, outcome: &QueryOutcome) {
        match outcome {
            QueryOutcome::Verdict { .. } => &self.background_verdicts,
            QueryOutcome::Refusal { cause, .. } => &self.background_refusals[*cause as usize],
        }
        .increment(1);
    }

    /// Records one acknowledged write of any number of reports.
    pub(crate) fn record_reports(&self, outcomes: &[ReportOutcome], latency: Duration) {
        self.report_duration.record(latency);
        for outcome in outcomes {
            self.reports[*outcome as usize].increment(1);
        }
    }
}
