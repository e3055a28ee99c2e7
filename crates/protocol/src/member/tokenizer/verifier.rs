//! Verifies every evaluation for a query shortly after its token was used.
//!
//! Evaluations accumulate in a log. A job turns the log into a challenge of one element, which is
//! appended to the next request for a query. While that verification has failed or is overdue,
//! requests for queries are verified before use instead.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nilhaven_crypto::oprf::{
    BlindPool, Challenge, ChallengeOutcome, Element, EvaluationLog, Verification,
};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::key_check::SUSPENSION_TIME;
use super::{JobOutput, TokenizerOutput};
use crate::member::node::Context;
use crate::node::{Job, JobKind};
use crate::time::{Micros, SECOND};
use crate::timing::GATEWAY_TIMEOUT;

/// The length at which a log is closed. A challenge's fixed cost is then a tenth of the total.
pub(super) const MAX_LOG_LENGTH: usize = 256;
/// The longest that a log stays open.
pub(super) const MAX_LOG_AGE: Micros = SECOND / 2;
/// The longest that a challenge waits for a query's request before it gets its own.
pub(super) const MAX_SEND_DELAY: Micros = SECOND / 2;
/// The time from closing a log until its verification is overdue.
pub(super) const VERIFICATION_TIMEOUT: Micros = 3 * SECOND / 2;

const _: () = assert!(VERIFICATION_TIMEOUT > MAX_SEND_DELAY + 3 * GATEWAY_TIMEOUT);

pub(super) struct PendingChallenge {
    log_number: u64,
    pub challenge: Challenge,
    pub elements: Vec<Element>,
}

#[derive(Default)]
pub(super) struct Verifier {
    /// The open log, and when it is closed.
    log: Option<(EvaluationLog, Micros)>,
    log_count: u64,
    /// The logs up to this number are of an earlier roster.
    abandoned_count: u64,
    /// When each closed and unverified log is overdue, by its number.
    deadlines: BTreeMap<u64, Micros>,
    /// The challenges that are in no request, and when each gets its own.
    unsent: VecDeque<(Arc<PendingChallenge>, Micros)>,
    is_overdue: bool,
    /// An excluded server can reconnect, so a failure's effect lasts for a fixed time.
    checked_until: Micros,
    must_discard_tokens: bool,
}

impl Verifier {
    /// Returns how a new request for a query is verified.
    pub fn get_verification(&self, now: Micros) -> Verification {
        if self.is_overdue || now < self.checked_until {
            Verification::Checked
        } else {
            Verification::Unchecked
        }
    }

    pub fn add_evaluations(&mut self, evaluations: EvaluationLog, now: Micros) {
        if evaluations.is_empty() {
            return;
        }
        let (log, closes_at) = self
            .log
            .get_or_insert_with(|| (EvaluationLog::default(), now + MAX_LOG_AGE));
        log.merge(evaluations);
        if log.len() >= MAX_LOG_LENGTH {
            *closes_at = now;
        }
    }

    /// Stops verifying the evaluations so far, because the servers are about to erase their shares.
    pub fn abandon_logs(&mut self) {
        *self = Self {
            log_count: self.log_count,
            abandoned_count: self.log_count,
            checked_until: self.checked_until,
            ..Self::default()
        };
    }

    /// Closes the log if that is due. Returns whether the unverified tokens must be discarded.
    pub fn handle_timeout(
        &mut self,
        pool: &Arc<BlindPool>,
        context: &mut Context,
        now: Micros,
    ) -> bool {
        if let Some((log, _)) = self.log.take_if(|(_, closes_at)| now >= *closes_at) {
            self.log_count += 1;
            let (log_number, pool) = (self.log_count, Arc::clone(pool));
            self.deadlines
                .insert(log_number, now + VERIFICATION_TIMEOUT);
            let mut rng = StdRng::from_rng(&mut context.rng);
            context.jobs.push_back(Job {
                kind: JobKind::Blind,
                item_count: log.len(),
                is_bulk: false,
                run: Box::new(move |_| {
                    let (challenge, elements) = log.into_challenge(&pool, &mut rng);
                    let challenge = Arc::new(PendingChallenge {
                        log_number,
                        challenge,
                        elements,
                    });
                    let delay = rng.random_range(MAX_SEND_DELAY / 2..MAX_SEND_DELAY);
                    TokenizerOutput(JobOutput::Challenge(challenge, now + delay))
                }),
            });
        }
        let is_overdue = self.get_deadline().is_some_and(|deadline| now >= deadline);
        let was_overdue = std::mem::replace(&mut self.is_overdue, is_overdue);
        std::mem::take(&mut self.must_discard_tokens) || (is_overdue && !was_overdue)
    }

    /// Queues a new or an unanswered challenge.
    pub fn queue_challenge(&mut self, challenge: Arc<PendingChallenge>, send_by: Micros) {
        if challenge.log_number <= self.abandoned_count {
            return;
        }
        let index = self.unsent.partition_point(|entry| entry.1 <= send_by);
        self.unsent.insert(index, (challenge, send_by));
    }

    /// Returns a challenge that must be sent by `time`.
    pub fn take_challenge(&mut self, time: Micros) -> Option<Arc<PendingChallenge>> {
        Some(self.unsent.pop_front_if(|entry| entry.1 <= time)?.0)
    }

    /// Takes the outcome of `pending`. Returns the aggregators that it has shown to be wrong.
    pub fn handle_outcome(
        &mut self,
        pending: &PendingChallenge,
        outcome: ChallengeOutcome,
        now: Micros,
    ) -> Vec<u8> {
        let log_number = pending.log_number;
        self.deadlines.remove(&log_number);
        match outcome {
            ChallengeOutcome::Verified => {}
            ChallengeOutcome::Failed(challenge, elements) => {
                (self.must_discard_tokens, self.checked_until) = (true, now + SUSPENSION_TIME);
                self.queue_challenge(
                    Arc::new(PendingChallenge {
                        log_number,
                        challenge,
                        elements,
                    }),
                    now,
                );
            }
            ChallengeOutcome::Identified(aggregators) => return aggregators,
        }
        Vec::new()
    }

    fn get_deadline(&self) -> Option<Micros> {
        self.deadlines.values().next().copied()
    }

    pub fn get_timeout(&self) -> Micros {
        let times = [
            self.log.as_ref().map(|(_, closes_at)| *closes_at),
            self.unsent.front().map(|(_, send_by)| *send_by),
            self.get_deadline().filter(|_| !self.is_overdue),
        ];
        times.into_iter().flatten().fold(Micros::MAX, Micros::min)
    }
}
