//! Reads every acknowledged report after a run.

use std::time::{Duration, Instant};

use futures::StreamExt;
use http::Method;
use nilhaven_api::{Problem, ProblemCode, ReportRequest, ReportState};

use super::create_clients;
use super::reports::create_report;
use crate::client::{HttpVersion, MemberClient, Request, Response};
use crate::record::{ReadBack, ReportRecord};
use crate::workload::Traffic;
use crate::{BenchError, Deployment, QueryIds};

const CONCURRENCY: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long after the start of reading a member may stay unreachable.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Sets `read_back` in each acknowledged element of `reports`.
pub async fn read_back_reports(
    traffic: &Traffic,
    deployment: &Deployment,
    query_ids: QueryIds,
    reference_unix_day: u32,
    reports: &mut [ReportRecord],
) -> Result<(), BenchError> {
    let clients = &create_clients(traffic, deployment, HttpVersion::Http2)?;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    let acknowledged = reports
        .iter_mut()
        .filter(|record| record.acknowledged_us.is_some());
    let read_one = async |record: &mut ReportRecord| {
        let planned = &traffic.reports[record.index as usize];
        let expected = create_report(query_ids, record.index, planned, reference_unix_day);
        // Not the node that took the write, so that the read also shows that the report was replicated.
        let (client, node) = (&clients[usize::from(planned.member)], planned.node + 1);
        record.read_back = Some(read_report(client, node, &expected, deadline).await);
    };
    futures::stream::iter(acknowledged)
        .for_each_concurrent(CONCURRENCY, read_one)
        .await;
    Ok(())
}

async fn read_report(
    client: &MemberClient,
    node: u8,
    expected: &ReportRequest,
    deadline: Instant,
) -> ReadBack {
    let request = Request::new(
        Method::GET,
        format!("/v1/reports/{}", expected.report_id),
        "",
    );
    loop {
        let mut result = None;
        let handle_response = |response: Response| match response.status {
            200 => result = Some(compare_report(&response.body, expected)),
            404 => {
                let problem = serde_json::from_slice::<Problem>(&response.body);
                let is_retracted =
                    problem.is_ok_and(|problem| problem.code == ProblemCode::ReportRetracted);
                result = Some(if is_retracted {
                    ReadBack::Retracted
                } else {
                    ReadBack::Missing
                });
            }
            _ => {}
        };
        client.send_request(node, &request, handle_response).await;
        match result {
            Some(read_back) => return read_back,
            None if Instant::now() > deadline => return ReadBack::Unreachable,
            None => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}

fn compare_report(body: &[u8], expected: &ReportRequest) -> ReadBack {
    let stored = serde_json::from_slice::<nilhaven_api::ReportRecord>(body).ok();
    match stored
        .filter(|stored| stored.report.validate().ok() == expected.validate().ok())
        .map(|stored| stored.state)
    {
        Some(ReportState::Live) => ReadBack::Live,
        Some(ReportState::Retracted) => ReadBack::Retracted,
        Some(ReportState::Expired | ReportState::Suspended) | None => ReadBack::Altered,
    }
}
