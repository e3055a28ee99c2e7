//! The stages of one OPRF request: blinding, evaluation by the servers, and finalization.

use std::sync::Arc;

use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{BlindPool, Blinds, Element, Verification};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::evaluation::{Evaluation, Partials};
use super::{CacheKey, Identifier, LookupId, Purpose, TokenizerOutput};
use crate::member::links::{AggregatorAddress, Links, OprfScope};
use crate::member::node::{Context, MemberEvent};
use crate::message::{Allowance, Evaluate, MAX_MERGED_ELEMENTS, Rejection};
use crate::node::{DroppedWork, Job, JobKind};
use crate::time::{Micros, SECOND};
use crate::timing::GATEWAY_TIMEOUT;

/// How long the servers may take for the identifiers of reports.
const REPORT_TIMEOUT: Micros = 8 * SECOND;

/// The result of a request's job.
pub(super) struct RequestOutput {
    pub request_id: u64,
    /// Lent to the job.
    identifiers: Vec<Identifier>,
    result: JobResult,
}

enum JobResult {
    /// The job has waited too long, and has done nothing.
    Expired,
    Blinded(Blinds, Vec<Element>),
    /// An error names the server whose evaluation is wrong.
    Finalized(Result<Vec<Token>, Option<AggregatorAddress>>),
}

/// A caller that waits for one token of a request.
pub(super) struct Waiter {
    pub lookup_id: LookupId,
    /// The token's index among the caller's.
    pub position: usize,
    /// Its index in the request.
    pub index: usize,
}

#[expect(clippy::large_enum_variant, reason = "every request is evaluated")]
enum Stage {
    Unsent,
    InJob,
    Evaluating(Blinds, Evaluation),
    /// A server's evaluation was invalid.
    Rejected,
    Expired,
    Finished(Result<Vec<Token>, Rejection>),
}

pub(super) enum Progress {
    WaitUntil(Micros),
    /// The caller must call [`Request::restart`].
    MustRestart,
    Finished(Result<Vec<Token>, Rejection>),
}

/// Distinct identifiers that are evaluated together.
pub(super) struct Request {
    request_id: u64,
    pub purpose: Purpose,
    /// Since when its first caller has waited.
    pub started_at: Micros,
    /// The roster whose key shares evaluate the request, and whose public keys are in `pool`.
    roster: u32,
    pool: Arc<BlindPool>,
    identifiers: Vec<Identifier>,
    pub keys: Vec<CacheKey>,
    pub waiters: Vec<Waiter>,
    stage: Stage,
}

impl Request {
    pub fn new(
        request_id: u64,
        purpose: Purpose,
        roster: u32,
        pool: &Arc<BlindPool>,
        started_at: Micros,
    ) -> Self {
        Self {
            request_id,
            purpose,
            started_at,
            roster,
            pool: Arc::clone(pool),
            identifiers: Vec::new(),
            keys: Vec::new(),
            waiters: Vec::new(),
            stage: Stage::Unsent,
        }
    }

    /// Adds an identifier to an unsent request, and returns its index.
    pub fn add_identifier(&mut self, key: CacheKey, identifier: Identifier) -> usize {
        self.identifiers.push(identifier);
        self.keys.push(key);
        self.keys.len() - 1
    }

    /// Makes the request unsent. `request_id` must be new, because a late reply to the previous
    /// attempt would otherwise count as a wrong evaluation of the newly blinded elements.
    pub fn restart(&mut self, request_id: u64) {
        (self.request_id, self.stage) = (request_id, Stage::Unsent);
    }

    /// Takes a server's reply. Returns whether the request must now advance.
    pub fn handle_reply(
        &mut self,
        server: AggregatorAddress,
        result: Result<Vec<Element>, Rejection>,
        links: &Links,
    ) -> bool {
        match &mut self.stage {
            Stage::Evaluating(_, evaluation) => evaluation.handle_reply(server, result, links),
            _ => false,
        }
    }

    /// Takes the result of the request's job. The error is a server that it has shown to be wrong.
    pub fn handle_job_output(
        &mut self,
        output: RequestOutput,
        has_spare_capacity: bool,
        now: Micros,
    ) -> Result<(), AggregatorAddress> {
        self.identifiers = output.identifiers;
        self.stage = match output.result {
            JobResult::Blinded(blinds, elements) => {
                let (allowance, scope, timeout) = match self.purpose {
                    Purpose::Query => (Allowance::Live, OprfScope::Home, GATEWAY_TIMEOUT),
                    Purpose::Background => {
                        (Allowance::Background, OprfScope::Home, GATEWAY_TIMEOUT)
                    }
                    Purpose::Report => (Allowance::Live, OprfScope::HomeFirst, REPORT_TIMEOUT),
                    Purpose::Import => (Allowance::Import, OprfScope::All, REPORT_TIMEOUT),
                };
                let message = Evaluate {
                    request_id: self.request_id,
                    roster: self.roster,
                    allowance,
                    is_bulk: self.purpose == Purpose::Import
                        || (self.purpose == Purpose::Report
                            && elements.len() > MAX_MERGED_ELEMENTS),
                    expires_at: now + timeout,
                    elements,
                };
                let needs_spare = has_spare_capacity && self.purpose == Purpose::Query;
                Stage::Evaluating(blinds, Evaluation::new(message, scope, needs_spare))
            }
            JobResult::Expired => Stage::Expired,
            JobResult::Finalized(Err(Some(server))) => {
                self.stage = Stage::Rejected;
                return Err(server);
            }
            JobResult::Finalized(Err(None)) => Stage::Finished(Err(Rejection::Unavailable)),
            JobResult::Finalized(Ok(tokens)) => Stage::Finished(Ok(tokens)),
        };
        Ok(())
    }

    /// Starts the next stage, if the current one has ended.
    pub fn advance(&mut self, context: &mut Context, now: Micros) -> Progress {
        match std::mem::replace(&mut self.stage, Stage::InJob) {
            Stage::Unsent => self.start_blinding(context, now),
            Stage::InJob => {}
            Stage::Evaluating(blinds, mut evaluation) => {
                let has_spare_capacity = context.congestion.has_spare_capacity();
                match evaluation.poll(
                    &mut context.links,
                    has_spare_capacity,
                    now,
                    &mut context.outbox,
                ) {
                    Some(Ok(partials)) => self.start_finalizing(blinds, partials, context, now),
                    Some(Err(rejection)) => return Progress::Finished(Err(rejection)),
                    None => {
                        let timeout = evaluation.get_timeout();
                        self.stage = Stage::Evaluating(blinds, evaluation);
                        return Progress::WaitUntil(timeout);
                    }
                }
            }
            Stage::Expired => {
                (context.events).push_back(MemberEvent::WorkDropped(DroppedWork::ExpiredCurveJob));
                return Progress::Finished(Err(Rejection::Unavailable));
            }
            Stage::Rejected => return Progress::MustRestart,
            Stage::Finished(result) => return Progress::Finished(result),
        }
        Progress::WaitUntil(Micros::MAX)
    }

    fn start_blinding(&mut self, context: &mut Context, now: Micros) {
        let mut rng = StdRng::from_rng(&mut context.rng);
        let pool = Arc::clone(&self.pool);
        self.start_job(JobKind::Blind, context, now, move |inputs| {
            let (blinds, elements) = pool.blind(inputs, Verification::Checked, &mut rng);
            JobResult::Blinded(blinds, elements)
        });
    }

    fn start_finalizing(
        &mut self,
        blinds: Blinds,
        partials: Partials,
        context: &mut Context,
        now: Micros,
    ) {
        let pool = Arc::clone(&self.pool);
        self.start_job(JobKind::Finalize, context, now, move |inputs| {
            let evaluations = Vec::from_iter(
                (partials.iter()).map(|(server, elements)| (server.aggregator, &elements[..])),
            );
            let result = pool.client().finalize(&blinds, inputs, &evaluations);
            JobResult::Finalized(result.map_err(|error| {
                let mut servers = partials.iter().map(|partial| partial.0);
                servers.find(|server| Some(server.aggregator) == error.faulty_aggregator())
            }))
        });
    }

    fn start_job(
        &mut self,
        kind: JobKind,
        context: &mut Context,
        now: Micros,
        work: impl FnOnce(&[&[u8]]) -> JobResult + Send + 'static,
    ) {
        let (request_id, identifiers) = (self.request_id, std::mem::take(&mut self.identifiers));
        // A report's caller waits for as long as its job does.
        let expires_at = self.purpose.is_query().then_some(now + GATEWAY_TIMEOUT);
        context.jobs.push_back(Job {
            kind,
            item_count: identifiers.len(),
            is_bulk: identifiers.len() >= MAX_MERGED_ELEMENTS,
            run: Box::new(move |started_at| {
                let result = if expires_at.is_some_and(|expires_at| started_at >= expires_at) {
                    JobResult::Expired
                } else {
                    work(&Vec::from_iter(
                        identifiers.iter().map(|identifier| &identifier.0[..]),
                    ))
                };
                TokenizerOutput(RequestOutput {
                    request_id,
                    identifiers,
                    result,
                })
            }),
        });
    }
}
