//! Passes queries and tokenizations to the state machine, and converts their results for the API.

use nilhaven_api::limits::MAX_REPORT_IDENTIFIERS;
use nilhaven_api::{IdentifierResult, RefusalCause};
use nilhaven_crypto::Token;
use nilhaven_http::{MemberBackend as _, QueryError, QueryOutcome, ValidQuery};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::member::{Identifier, Outcome, Query};
use nilhaven_protocol::message::{Allowance, Rejection};
use nilhaven_protocol::query::QueryId;
use nilhaven_protocol::tally::Tally;
use nilhaven_protocol::time::Micros;
use tokio::sync::Semaphore;

use crate::clock::{convert_to_micros, read_monotonic};
use crate::member::node::Node;
use crate::member::query_queue::QueuedQuery;
use crate::member::query_threads::create_reply_channel;

/// Counts opened values that no honest members could have produced.
pub const INVALID_VALUE_METRIC: &str = "nilhaven_sums_out_of_range_total";

/// Bounds the work that batches add to one step of the query thread.
static CHUNK_PERMITS: Semaphore = Semaphore::const_new(32);

impl Node {
    /// Returns the verified tokens of reported `identifiers`.
    pub async fn tokenize_identifiers<'a>(
        &self,
        identifiers: impl IntoIterator<Item = &'a NormalizedIdentifier>,
        allowance: Allowance,
    ) -> Result<Vec<Token>, Rejection> {
        let identifiers = Vec::from_iter(identifiers.into_iter().map(convert_identifier));
        let versions = self.manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        let quota = (manifest.get_member(self.member)).map_or(0, |entry| match allowance {
            Allowance::Live | Allowance::Background => entry.quotas.oprf_per_s,
            Allowance::Import => entry.quotas.import_per_s,
        });
        let committee_count = match allowance {
            Allowance::Import => manifest.count_routed_committees().into(),
            _ => (manifest.get_home(self.member, u64::MAX).list_committees()).count(),
        };
        let rate = quota as usize / committee_count;
        let tokenize_chunk = |chunk| self.tokenize_chunk(chunk, allowance);
        (self.chunk_scheduler)
            .tokenize_chunks(&identifiers, rate, tokenize_chunk)
            .await
    }

    async fn tokenize_chunk(
        &self,
        chunk: &[Identifier],
        allowance: Allowance,
    ) -> Result<Vec<Token>, Rejection> {
        // A single report does not queue behind batches.
        let _permit = match chunk.len() {
            0..=MAX_REPORT_IDENTIFIERS => None,
            _ => Some(CHUNK_PERMITS.acquire().await),
        };
        let (driver, waiters, chunk) = (
            self.driver.clone(),
            self.tokenizations.clone(),
            chunk.to_vec(),
        );
        // The caller's thread has a low priority, and would stall queries if preempted with the lock.
        let tokenization = self.query_runtime.spawn(async move {
            driver
                .update_node(|state| {
                    waiters.register_ticket(state.start_tokenization(
                        &chunk,
                        allowance,
                        read_monotonic(),
                    ))
                })
                .await
        });
        tokenization.await.unwrap_or(Err(Rejection::Unavailable))
    }

    /// Returns a provisional refusal.
    pub fn create_refusal(&self, cause: RefusalCause) -> QueryOutcome {
        QueryOutcome::Refusal {
            cause,
            is_final: false,
            min_responders: self.queries.state_copy.get_min_responders(),
        }
    }

    /// Answers `query` by its deadline.
    pub async fn run_query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        let request = Query {
            query_id: QueryId(query.query_id.into_bytes()),
            identifiers: query.identifiers.iter().map(convert_identifier).collect(),
            timeout: query.deadline.map(|timeout| timeout.as_micros() as Micros),
            is_retry_only: query.is_retry_only,
            requires_complete: query.requires_complete,
            is_background: query.is_background,
            needs_former_format: query.needs_former_format,
            lookup: None,
        };
        let had_committee_time = self.has_committee_time();
        let (reply_sender, receiver) = create_reply_channel();
        if self.queries.queue_query(QueuedQuery {
            query: request,
            received_at: convert_to_micros(query.received_at),
            reply_sender,
        }) {
            self.driver.request_step();
        }
        let outcome = receiver
            .await
            .unwrap_or(Outcome::Rejected(Rejection::Unavailable));
        let refuse = |cause| Ok(self.create_refusal(cause));
        match outcome {
            Outcome::Verdict {
                identifiers,
                counts,
                may_include_expired,
                may_use_former_report_age,
                member_count,
                min_responders,
            } => Ok(QueryOutcome::Verdict {
                responders: counts.live,
                members_counted: counts.counted,
                may_include_expired,
                may_use_former_report_age,
                member_count,
                min_responders,
                identifiers: identifiers
                    .iter()
                    .map(|&(tally, verdict)| convert_tally(tally, verdict))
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
            Outcome::Rejected(Rejection::TooFewResponders) => {
                refuse(RefusalCause::TooFewResponders)
            }
            Outcome::Rejected(Rejection::Overloaded) => refuse(RefusalCause::Overloaded),
            Outcome::Rejected(Rejection::QuotaExceeded) => Err(QueryError::QuotaExceeded),
            // This node may have created the ID, from a wrong wall clock.
            Outcome::Rejected(Rejection::Expired) | Outcome::FutureId if !had_committee_time => {
                refuse(RefusalCause::QuorumUnreachable)
            }
            Outcome::Rejected(Rejection::Expired) => Err(QueryError::Expired),
            Outcome::Conflict | Outcome::Rejected(Rejection::NotDecided) => {
                Err(QueryError::Conflict)
            }
            Outcome::FutureId => Err(QueryError::InFuture),
        }
    }
}

fn convert_identifier(identifier: &NormalizedIdentifier) -> Identifier {
    identifier.as_bytes().into()
}

/// Also logs and counts a tampered `tally`.
fn convert_tally(tally: Tally, verdict: nilhaven_manifest::Verdict) -> IdentifierResult {
    let is_tampered = tally.is_tampered(verdict);
    if is_tampered {
        tracing::error!(
            "an opened sum is 0 although it has a flag: a member has falsified its value"
        );
        metrics::counter!(INVALID_VALUE_METRIC).increment(1);
    }
    IdentifierResult {
        verdict,
        score_sum: tally.score_sum,
        flagged_by: tally.flagged_by,
        is_tampered,
    }
}
