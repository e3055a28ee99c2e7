//! A simulated member node: a gateway, and a responder with synthetic scores.

use std::collections::BTreeMap;

use nilhaven_manifest::{MemberId, MemberSecrets};
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::member::{
    AggregatorAddress, Completion, Gateway, OpenedBatch, Outcome, Query, Ticket,
};
use nilhaven_protocol::message::{AggregatorMessage, Allowance, Batch, MemberMessage, Outbox};
use nilhaven_protocol::time::{GATEWAY_TIMEOUT, Micros, Now};
use nilhaven_protocol::tuning::Tuning;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::{Checker, Request, Response, SimulationRng};

/// A running member node.
pub(crate) struct MemberHost {
    member: MemberId,
    pub gateway: Gateway,
    /// The request of each operation, and when it arrived.
    pub requests: BTreeMap<Ticket, (Request, Micros)>,
    /// The operations whose timeout has yet to be scheduled.
    pub new_tickets: Vec<Ticket>,
    /// See [`Response::report_seed`]. Nodes of one member differ, as lagging replicas do.
    pub report_seed: u64,
    rng: StdRng,
}

impl MemberHost {
    pub fn new(
        member: MemberId,
        versions: &Versions<MemberSecrets>,
        tuning: &Tuning,
        rng: &mut SimulationRng,
    ) -> Self {
        let mut gateway = Gateway::new(member, versions.clone(), rng.random());
        gateway.set_tuning(tuning);
        Self {
            member,
            gateway,
            requests: BTreeMap::new(),
            new_tickets: Vec::new(),
            report_seed: rng.random(),
            rng: StdRng::from_seed(rng.random()),
        }
    }

    /// Starts `request`, or returns the outcome of an ID that is too old or too new.
    pub fn start_query(
        &mut self,
        request: Request,
        needs_oprf: bool,
        now: Now,
        outbox: &mut Outbox,
    ) -> Result<(), Outcome> {
        self.gateway.check_query_id(request.key.query_id, now)?;
        let now = now.monotonic;
        let ticket = if needs_oprf {
            let elements = vec![[0; 32]];
            self.gateway.start_evaluation(
                elements,
                Allowance::Live,
                now + GATEWAY_TIMEOUT,
                now,
                outbox,
            )
        } else {
            self.submit_query(request, now, now, outbox)
        };
        self.requests.insert(ticket, (request, now));
        self.new_tickets.push(ticket);
        Ok(())
    }

    fn submit_query(
        &mut self,
        request: Request,
        received_at: Micros,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Ticket {
        let query = Query {
            query_id: request.key.query_id,
            fingerprint: request.fingerprint,
            tokens: &request.list_tokens(),
            received_at,
            timeout_at: received_at + GATEWAY_TIMEOUT,
        };
        self.gateway.start_query(&query, now, outbox)
    }

    pub fn handle_message(
        &mut self,
        sender: AggregatorAddress,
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

    /// Submits the queries whose tokens have arrived, and returns those that have ended.
    pub fn take_outcomes(&mut self, now: Micros, outbox: &mut Outbox) -> Vec<(Request, Outcome)> {
        let mut outcomes = Vec::new();
        while let Some((ticket, completion)) = self.gateway.completions.pop() {
            let (request, received_at) = self
                .requests
                .remove(&ticket)
                .expect("a ticket completes once");
            match completion {
                Completion::Decided(outcome) => outcomes.push((request, outcome)),
                Completion::Evaluated(Err(rejection)) => {
                    outcomes.push((request, Outcome::Rejected(rejection)))
                }
                Completion::Evaluated(Ok(_)) => {
                    let ticket = self.submit_query(request, received_at, now, outbox);
                    self.requests.insert(ticket, (request, received_at));
                    self.new_tickets.push(ticket);
                }
            }
        }
        outcomes
    }
}
