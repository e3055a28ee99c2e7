//! Saves, retries, probes and retracts reports.

use std::sync::Arc;

use http::Method;
use nilhaven_api::{Category, Identifier, ReportRequest};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Worker;
use super::queries::Attempt;
use crate::client::{RETRY_AFTER, Request, Response};
use crate::record::{MAX_PROBES_PER_REPORT, PROBE_STREAM, ReportRecord, VISIBILITY_LIMIT_US};
use crate::workload::{Arrival, PlannedReport};
use crate::{QueryIds, SYNTHETIC_CURRENCY};

/// A write that is not acknowledged this long after the measured interval is abandoned.
const WRITE_GRACE_US: u64 = 3_000_000;
const PROBE_INTERVAL_US: u64 = 200_000;
/// Longer, so that probes do not add to an overload.
const REFUSED_PROBE_INTERVAL_US: u64 = 2_000_000;
/// Probes continue past the visibility limit, so that the checker sees a report that misses it.
const PROBE_WINDOW_US: u64 = VISIBILITY_LIMIT_US + 3 * PROBE_INTERVAL_US;
const RETRACTION_PROBE_INDEX: u32 = MAX_PROBES_PER_REPORT - 1;
const _: () = assert!(PROBE_WINDOW_US / PROBE_INTERVAL_US < RETRACTION_PROBE_INDEX as u64);

/// Returns the request for the report at `index` of a run.
pub(super) fn create_report(
    query_ids: QueryIds,
    index: u32,
    planned: &PlannedReport,
    reference_unix_day: u32,
) -> ReportRequest {
    let mut value = String::new();
    planned.identifier.write_value(&mut value);
    let amount_minor = planned.profile.get_amount_minor();
    let confirmed_unix_s = planned.profile.get_confirmed_unix_s(reference_unix_day);
    ReportRequest {
        report_id: format!("bench-{:08x}-{index}", query_ids.nonce),
        identifiers: vec![Identifier::new(planned.identifier.get_type(), value)],
        category: Category::ALL[usize::from(planned.profile.get_category_index())],
        confirmed_at: jiff::Timestamp::from_second(confirmed_unix_s)
            .expect("the reference day is a recent date"),
        amount_minor,
        currency: amount_minor.map(|_| SYNTHETIC_CURRENCY.to_owned()),
        expires_at: None,
        level: None,
        revision: 1,
    }
}

/// One report's requests, which run concurrently.
struct ReportTask<'a> {
    worker: &'a Worker,
    planned: PlannedReport,
    record: Mutex<ReportRecord>,
    /// Notified when the report is acknowledged or abandoned.
    settled: Notify,
}

impl Worker {
    pub(super) async fn schedule_reports(self: Arc<Self>) {
        let reports = self.traffic.reports.iter().zip(0..);
        let owned = reports.filter(|(report, _)| self.assignment.includes_reports(report.member));
        let schedule = owned.map(|(report, index)| (report.time_us, index));
        self.spawn_on_schedule(schedule, |index| self.clone().run_report(index))
            .await;
    }

    async fn run_report(self: Arc<Self>, index: u32) {
        let planned = self.traffic.reports[index as usize];
        let report = create_report(self.query_ids, index, &planned, self.reference_unix_day);
        let body = serde_json::to_vec(&report).expect("a report serializes to JSON");
        let request = Request::new(Method::POST, "/v1/reports", body);
        let record = Mutex::new(ReportRecord {
            index,
            ..Default::default()
        });
        let task = ReportTask {
            worker: &self,
            planned,
            record,
            settled: Notify::new(),
        };
        let send_first = async {
            task.save_report(planned.node, &request).await;
            task.settled.notify_one();
        };
        let send_retry = async {
            if let Some(retry) = planned.retry
                && self
                    .wait_for_follow_up(planned.time_us + retry.delay_us)
                    .await
            {
                task.save_report(retry.node, &request).await;
            }
        };
        let send_follow_ups = async {
            task.settled.notified().await;
            let acknowledged_us = task.record.lock().acknowledged_us;
            if let Some(time_us) = acknowledged_us {
                tokio::join!(
                    task.probe_until_counted(time_us),
                    task.retract_report(time_us, &report.report_id)
                );
            }
        };
        tokio::join!(send_first, send_retry, send_follow_ups);
        self.record.lock().reports.push(task.record.into_inner());
    }
}

impl ReportTask<'_> {
    async fn save_report(&self, node: u8, request: &Request) {
        self.send_write(node, request, |record, status, time_us| {
            record.created_count += u8::from(status == 201);
            record.acknowledged_us.get_or_insert(time_us);
            self.settled.notify_one();
        })
        .await;
    }

    /// Repeats a write until it is acknowledged or rejected, or the run is over.
    async fn send_write(
        &self,
        node: u8,
        request: &Request,
        handle_success: impl Fn(&mut ReportRecord, u16, u64),
    ) {
        let worker = self.worker;
        let deadline_us = worker.traffic.workload.get_measured_interval().end_us + WRITE_GRACE_US;
        loop {
            let mut is_settled = false;
            let handle_response = |Response { status, .. }| {
                match status {
                    200..300 => {
                        handle_success(&mut self.record.lock(), status, worker.clock.get_time_us())
                    }
                    400..500 if status != 429 => self.record.lock().rejection_status = Some(status),
                    _ => return,
                }
                is_settled = true;
            };
            worker.clients[usize::from(self.planned.member)]
                .send_request(node, request, handle_response)
                .await;
            if is_settled || worker.clock.get_time_us() > deadline_us {
                return;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn retract_report(&self, acknowledged_us: u64, report_id: &str) {
        let Some(delay_us) = self.planned.retract_after_us else {
            return;
        };
        if !self
            .worker
            .wait_for_follow_up(acknowledged_us + delay_us)
            .await
        {
            return;
        }
        self.record.lock().retraction_sent_us = Some(self.worker.clock.get_time_us());
        let request = Request::new(Method::DELETE, format!("/v1/reports/{report_id}"), "");
        self.send_write(self.planned.node, &request, |record, _, time_us| {
            record.retraction_acknowledged_us.get_or_insert(time_us);
        })
        .await;
        let retracted_us = self.record.lock().retraction_acknowledged_us;
        if let Some(time_us) = retracted_us
            && self
                .worker
                .wait_for_follow_up(time_us + VISIBILITY_LIMIT_US + PROBE_INTERVAL_US)
                .await
        {
            self.send_probe(RETRACTION_PROBE_INDEX).await;
        }
    }

    async fn probe_until_counted(&self, acknowledged_us: u64) {
        if !self.planned.is_probed {
            return;
        }
        let clock = self.worker.clock;
        for probe_index in 0..RETRACTION_PROBE_INDEX {
            let sent_us = clock.get_time_us();
            let is_retracted = self.record.lock().retraction_sent_us.is_some();
            if is_retracted || sent_us > acknowledged_us + PROBE_WINDOW_US {
                return;
            }
            let interval_us = match self.send_probe(probe_index).await {
                Some(true) => return,
                Some(false) => PROBE_INTERVAL_US,
                None => REFUSED_PROBE_INTERVAL_US,
            };
            clock.sleep_until(sent_us + interval_us).await;
        }
    }

    /// Queries the report's identifier from another member that is up. Returns whether it was flagged, or
    /// `None` if there was no verdict.
    async fn send_probe(&self, probe_index: u32) -> Option<bool> {
        let (traffic, time_us) = (&self.worker.traffic, self.worker.clock.get_time_us());
        let (member_count, report_index) = (
            u32::from(traffic.workload.consortium.members),
            self.record.lock().index,
        );
        let candidates =
            (0..member_count).map(|offset| ((report_index + offset) % member_count) as u16);
        let mut others = candidates.filter(|&member| member != self.planned.member);
        let member = others.find(|&member| traffic.plan.is_member_up(member, time_us))?;
        let sequence = report_index * MAX_PROBES_PER_REPORT + probe_index;
        let arrival = Arrival {
            time_us,
            sequence,
            stream: PROBE_STREAM,
            member,
        };
        self.worker
            .send_query(
                arrival,
                &[self.planned.identifier],
                self.planned.node,
                Attempt::First,
            )
            .await
    }
}
