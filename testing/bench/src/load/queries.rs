//! Sends queries and records their responses.

use std::sync::Arc;

use http::Method;
use nilhaven_api::{RefusalCause, Verdict};
use nilhaven_client::failover::Disposition;
use serde::Deserialize;
use smallvec::SmallVec;
use uuid::Uuid;

use super::Worker;
use crate::client::{REQUEST_TIMEOUT, Request, Response};
use crate::record::{MemberCounts, Outcome, QueryRecord, Sums};
use crate::workload::{Arrival, IdentifierKey};

/// Both answers of `POST /v1/verdicts` in one struct. The API's tagged enum buffers its input and is slower to parse.
#[derive(Deserialize)]
struct AnswerBody<'a> {
    query_id: Uuid,
    status: &'a str,
    #[serde(rename = "final")]
    is_final: bool,
    min_responders: u16,
    verdict: Option<Verdict>,
    responders: Option<u16>,
    members_counted: Option<u16>,
    member_count: Option<u16>,
    complete: Option<bool>,
    cause: Option<RefusalCause>,
    #[serde(default)]
    identifiers: SmallVec<[Sums; 8]>,
}

/// Which attempt of a query a request is.
#[derive(Clone, Copy)]
pub(super) enum Attempt {
    First,
    Retry { time_us: u64 },
}

impl Worker {
    pub(super) async fn schedule_queries(self: Arc<Self>, stream: u16) {
        let arrivals = self
            .traffic
            .iter_arrivals(stream)
            .filter(|arrival| self.assignment.includes_query(arrival));
        let schedule = arrivals.map(|arrival| (arrival.time_us, arrival));
        self.spawn_on_schedule(schedule, |arrival| self.clone().run_query(arrival))
            .await;
    }

    async fn run_query(self: Arc<Self>, arrival: Arrival) {
        let query = self.traffic.plan_query(arrival);
        if let Some(retry) = query.retry {
            let (worker, time_us) = (self.clone(), arrival.time_us + retry.delay_us);
            self.tasks.spawn(async move {
                if worker.wait_for_follow_up(time_us).await {
                    worker
                        .send_query(
                            arrival,
                            query.get_identifiers(),
                            retry.node,
                            Attempt::Retry { time_us },
                        )
                        .await;
                }
            });
        }
        self.send_query(arrival, query.get_identifiers(), query.node, Attempt::First)
            .await;
    }

    /// Sends one attempt and records every response. Returns whether a verdict flagged an identifier, or
    /// `None` if there was no verdict.
    pub(super) async fn send_query(
        &self,
        arrival: Arrival,
        identifiers: &[IdentifierKey],
        node: u8,
        attempt: Attempt,
    ) -> Option<bool> {
        let query_id = self.query_ids.encode_id(arrival);
        let request = Request::new(
            Method::POST,
            "/v1/verdicts",
            format_body(query_id, identifiers),
        );
        let (scheduled_us, mut is_first) = match attempt {
            Attempt::First => (arrival.time_us, true),
            Attempt::Retry { time_us } => (time_us, false),
        };
        let lag_us = clamp_to_u32(self.clock.get_time_us().saturating_sub(scheduled_us));
        let mut is_flagged = None;
        let parse_response = |response: Response| {
            let outcome = parse_outcome(&response, query_id);
            let disposition = match outcome {
                Outcome::Refusal { is_final, cause } => Disposition::for_refusal(is_final, cause),
                _ => response.classify_status(),
            };
            ((outcome, crc32fast::hash(&response.body)), disposition)
        };
        let handle_response = |(outcome, body_checksum), first_node| {
            let latency_us = clamp_to_u32(self.clock.get_time_us().saturating_sub(arrival.time_us));
            if let Outcome::Verdict { sums, .. } = &outcome {
                is_flagged = Some(!sums.is_empty());
            }
            let is_first = std::mem::take(&mut is_first);
            self.record.lock().queries.push(QueryRecord {
                arrival,
                is_first,
                first_node,
                latency_us,
                lag_us,
                body_checksum,
                outcome,
            });
        };
        let first_node = self.clients[usize::from(arrival.member)]
            .send_query(node, &request, parse_response, handle_response)
            .await;
        if is_first {
            let (latency_us, outcome) = (REQUEST_TIMEOUT.as_micros() as u32, Outcome::NoResponse);
            self.record.lock().queries.push(QueryRecord {
                arrival,
                is_first,
                first_node,
                latency_us,
                lag_us,
                body_checksum: 0,
                outcome,
            });
        }
        is_flagged
    }
}

fn clamp_to_u32(duration_us: u64) -> u32 {
    duration_us.try_into().unwrap_or(u32::MAX)
}

fn format_body(query_id: Uuid, identifiers: &[IdentifierKey]) -> String {
    let mut body = String::with_capacity(72 + 72 * identifiers.len());
    body.push_str("{\"query_id\":\"");
    body.push_str(
        query_id
            .hyphenated()
            .encode_lower(&mut Uuid::encode_buffer()),
    );
    body.push_str("\",\"identifiers\":[");
    for (index, key) in identifiers.iter().enumerate() {
        body.push_str(if index == 0 {
            "{\"type\":\""
        } else {
            ",{\"type\":\""
        });
        body.push_str(key.get_type().as_str());
        body.push_str("\",\"value\":\"");
        key.write_value(&mut body);
        body.push_str("\"}");
    }
    body.push_str("]}");
    body
}

fn parse_outcome(response: &Response, query_id: Uuid) -> Outcome {
    if response.status != 200 {
        return Outcome::HttpError(response.status);
    }
    let body = serde_json::from_slice::<AnswerBody>(&response.body)
        .ok()
        .filter(|body| body.query_id == query_id);
    match body {
        Some(AnswerBody {
            status: "verdict",
            is_final: true,
            verdict: Some(verdict),
            responders: Some(responders),
            members_counted: Some(members_counted),
            member_count: Some(member_count),
            complete: Some(is_complete),
            min_responders,
            identifiers,
            ..
        }) => Outcome::Verdict {
            verdict,
            counts: MemberCounts {
                responders,
                min_responders,
                members_counted,
                member_count,
                is_complete,
            },
            identifier_count: identifiers.len().try_into().unwrap_or(u8::MAX),
            sums: if identifiers.iter().all(|sums| *sums == Sums::CLEAR) {
                Box::default()
            } else {
                identifiers[..].into()
            },
        },
        Some(AnswerBody {
            status: "not_enough_members",
            is_final,
            cause: Some(cause),
            identifiers,
            ..
        }) if identifiers.is_empty() => Outcome::Refusal { is_final, cause },
        _ => Outcome::Malformed,
    }
}
