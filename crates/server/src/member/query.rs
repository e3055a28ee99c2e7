//! Runs one client query through the gateway.

use crate::clock::{convert_to_micros, read_clocks};
use crate::estimate_thread_delay;
use nilhaven_api::{IdentifierResult, RefusalCause};
use nilhaven_http::{QueryError, QueryOutcome, ValidQuery};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::member::{Completion, Outcome, Query};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::query::{Fingerprint, QueryId};
use nilhaven_protocol::time::{GATEWAY_TIMEOUT, MILLISECOND, Micros};

use crate::member::node::Node;

/// Counts opened values that no honest members could have produced.
pub const INVALID_VALUE_METRIC: &str = "nilhaven_sums_out_of_range_total";

/// The most of the deadline that is set aside for delays of this node's own thread.
const MAX_THREAD_DELAY: Micros = 20 * MILLISECOND;

impl Node {
    /// Answers `query` by its deadline.
    pub async fn run_query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        let outcome = self
            .decide_query(&query)
            .await
            .unwrap_or_else(|outcome| outcome);
        let refuse = |cause| {
            let min_responders = self.exchange.read_gateway(|gateway| {
                gateway.get_versions().get_newest().manifest.min_responders
            });
            Ok(QueryOutcome::Refusal {
                cause,
                is_final: false,
                min_responders,
            })
        };
        match outcome {
            Outcome::Verdict {
                identifiers,
                responder_count,
                min_responders,
            } => Ok(QueryOutcome::Verdict {
                responders: responder_count,
                members_counted: responder_count,
                member_count: self.exchange.read_gateway(|gateway| {
                    gateway.get_versions().get_newest().manifest.members.len() as u16
                }),
                min_responders,
                identifiers: identifiers
                    .iter()
                    .map(|&(tally, verdict)| IdentifierResult {
                        verdict,
                        score_sum: tally.score_sum,
                        flagged_by: tally.flagged_by,
                    })
                    .collect(),
            }),
            Outcome::TooFewResponders { min_responders } => Ok(QueryOutcome::Refusal {
                cause: RefusalCause::TooFewResponders,
                is_final: true,
                min_responders,
            }),
            Outcome::InvalidValue => {
                tracing::error!(query_id = %query.query_id, "an opened sum is out of range: a member or an aggregator is faulty");
                metrics::counter!(INVALID_VALUE_METRIC).increment(1);
                refuse(RefusalCause::QuorumUnreachable)
            }
            Outcome::Rejected(Rejection::Unavailable) => refuse(RefusalCause::QuorumUnreachable),
            Outcome::Rejected(Rejection::Overloaded) => refuse(RefusalCause::Overloaded),
            Outcome::Rejected(Rejection::QuotaExceeded) => Err(QueryError::QuotaExceeded),
            Outcome::Rejected(Rejection::Expired) => Err(QueryError::Expired),
            Outcome::Conflict => Err(QueryError::Conflict),
            Outcome::FutureId => Err(QueryError::InFuture),
        }
    }

    /// Returns the outcome, as an error if the query ended before it was submitted.
    async fn decide_query(&self, query: &ValidQuery) -> Result<Outcome, Outcome> {
        let query_id = QueryId(query.query_id.into_bytes());
        self.exchange
            .read_gateway(|gateway| gateway.check_query_id(query_id, read_clocks()))?;

        let parsed_at = convert_to_micros(query.received_at);
        let received_at = parsed_at
            - estimate_thread_delay(parsed_at)
                .min(MAX_THREAD_DELAY)
                .min(parsed_at);
        let aggregator_queue_time = self
            .exchange
            .read_gateway(|gateway| gateway.get_queue_time(received_at));
        let _permit = self
            .admission
            .try_admit(aggregator_queue_time, received_at)
            .ok_or(Outcome::Rejected(Rejection::Overloaded))?;
        let client_timeout = query
            .deadline
            .map_or(Micros::MAX, |deadline| deadline.as_micros() as Micros);
        let timeout_at = received_at + client_timeout.min(GATEWAY_TIMEOUT);
        let tokens = self
            .tokenizer
            .get_query_tokens(&query.identifiers, timeout_at)
            .await
            .map_err(Outcome::Rejected)?;
        let inputs: Vec<&[u8]> = query
            .identifiers
            .iter()
            .map(NormalizedIdentifier::as_bytes)
            .collect();
        let query = Query {
            query_id,
            fingerprint: Fingerprint::compute(&self.fingerprint_key, query_id, &inputs),
            tokens: &tokens,
            received_at,
            timeout_at,
        };
        let completion = self
            .exchange
            .run_operation(|gateway, now, outbox| gateway.start_query(&query, now, outbox));
        let Completion::Decided(outcome) = completion.await else {
            unreachable!("a query's ticket completes as a query");
        };
        Ok(outcome)
    }
}
