//! A simulated member node: a gateway, and a responder with synthetic scores.

use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, MemberSecrets};
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::member::{
    AggregatorNode, Completion, Gateway, OpenedBatch, Outcome, Query, Ticket,
};
use nilhaven_protocol::message::{AggregatorMessage, Batch, MemberMessage, Outbox};
use nilhaven_protocol::time::{GATEWAY_TIMEOUT, Now};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::faults::draw_tuning;
use crate::{Checker, Request, Response, SimulationRng};

/// A running member node.
pub(crate) struct MemberHost {
    member: MemberId,
    pub gateway: Gateway,
    pub requests: BTreeMap<Ticket, Request>,
    /// See [`Response::report_seed`]. Nodes of one member differ, as lagging replicas do.
    pub report_seed: u64,
    rng: StdRng,
}

impl MemberHost {
    pub fn new(
        member: MemberId,
        versions: &Versions<MemberSecrets>,
        rng: &mut SimulationRng,
    ) -> Self {
        let mut gateway = Gateway::new(member, versions.clone(), rng.random());
        gateway.set_tuning(&draw_tuning(rng));
        Self {
            member,
            gateway,
            requests: BTreeMap::new(),
            report_seed: rng.random(),
            rng: StdRng::from_seed(rng.random()),
        }
    }

    /// Submits `request`, or returns the outcome of an ID that is too old or too new.
    pub fn start_query(
        &mut self,
        request: Request,
        now: Now,
        outbox: &mut Outbox,
    ) -> Result<Ticket, Outcome> {
        self.gateway.check_query_id(request.key.query_id, now)?;
        let query = Query {
            query_id: request.key.query_id,
            fingerprint: request.fingerprint,
            tokens: &request.list_tokens(),
            received_at: now.monotonic,
            timeout_at: now.monotonic + GATEWAY_TIMEOUT,
        };
        let ticket = self.gateway.start_query(&query, now.monotonic, outbox);
        self.requests.insert(ticket, request);
        Ok(ticket)
    }

    pub fn handle_message(
        &mut self,
        sender: AggregatorNode,
        message: AggregatorMessage,
        now: Now,
        checker: &mut Checker,
        outbox: &mut Outbox,
    ) {
        match message {
            AggregatorMessage::Batch(batch) => {
                outbox.send(sender.into(), self.score_batch(batch, now, checker))
            }
            message => self
                .gateway
                .handle_message(sender, message, now.monotonic, outbox),
        }
    }

    fn score_batch(&mut self, batch: Batch, now: Now, checker: &mut Checker) -> MemberMessage {
        let batch_id = batch.batch_id;
        let Ok(batch) = OpenedBatch::open(batch, &self.gateway, now) else {
            return MemberMessage::Decline { batch_id };
        };
        let response = Response {
            report_seed: self.report_seed,
            fresh_window: self.gateway.get_fresh_window(now.monotonic),
        };
        let tokens = batch.tokens.clone().into_iter();
        let scores =
            batch.create_scores(tokens.map(|token| response.get_score(token)), &mut self.rng);
        checker.record_response(self.member.0.into(), scores.nonce, response);
        MemberMessage::Scores(scores)
    }

    /// Returns the queries that have ended since the last call.
    pub fn take_outcomes(&mut self) -> Vec<(Request, Outcome)> {
        let completions = self.gateway.completions.drain(..);
        completions
            .map(
                |(ticket, completion)| match (self.requests.remove(&ticket), completion) {
                    (Some(request), Completion::Decided(outcome)) => (request, outcome),
                    _ => unreachable!("each ticket is a query's, and completes once"),
                },
            )
            .collect()
    }
}
