//! The gateway: takes each query from its request to its outcome, by its deadline.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use nilhaven_crypto::FingerprintKey;
use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::links::AggregatorAddress;
use super::node::{Context, MemberEvent};
use super::submission::{Outcome, Submission};
use super::tokenizer::{Identifier, Purpose, Tokenizer, Tokens};
use crate::message::{QueryShares, Rejection, SiblingMessage};
use crate::query::{Fingerprint, MAX_FUTURE_MS, PerIdentifier, QueryId, QueryKey};
use crate::time::{Micros, Now};
use crate::timing::QUERY_LIFETIME;

/// Names one query or one tokenization of a member node.
pub type Ticket = u64;

/// A client's query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// The ID, scoped to the local member.
    pub query_id: QueryId,
    /// 1 to [`MAX_IDENTIFIERS`](crate::query::MAX_IDENTIFIERS) identifiers, in request order.
    pub identifiers: PerIdentifier<Identifier>,
    /// How long the client waits, if it says so. The deadline applies in any case.
    pub timeout: Option<Micros>,
    /// See [`Submit::is_retry_only`](crate::message::Submit::is_retry_only).
    pub is_retry_only: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly every query is submitted")]
enum Stage {
    /// Neither this node nor a sibling reaches the committee.
    Blocked,
    Tokenizing,
    Submitted(Submission),
    /// A sibling has the query.
    Forwarded,
}

struct QueryState {
    query: Query,
    /// The sibling that sent the query, with its ticket.
    sibling: Option<(NodeId, Ticket)>,
    /// When the answer must be open, whatever the client's timeout.
    deadline: Micros,
    stage: Stage,
}

/// The queries in flight at one member node.
pub(super) struct Gateway {
    fingerprint_key: FingerprintKey,
    queries: HashMap<Ticket, Box<QueryState>>,
    /// The submitted queries.
    tickets_by_id: HashMap<QueryId, SmallVec<[Ticket; 2]>>,
    /// When each query is refused. It may hold finished queries.
    timeouts: BinaryHeap<Reverse<(Micros, Ticket)>>,
    blocked: Vec<Ticket>,
    /// When the first query of the current outage was blocked.
    blocked_since: Option<Micros>,
}

impl Gateway {
    pub fn new(fingerprint_key: FingerprintKey) -> Self {
        Self {
            fingerprint_key,
            queries: HashMap::default(),
            tickets_by_id: HashMap::default(),
            timeouts: BinaryHeap::new(),
            blocked: Vec::new(),
            blocked_since: None,
        }
    }

    /// Starts `query`. Returns its identifiers if the caller is to request their tokens.
    pub fn start_query(
        &mut self,
        ticket: Ticket,
        sibling: Option<(NodeId, Ticket)>,
        query: Query,
        received_at: Micros,
        context: &mut Context,
        now: Now,
    ) -> Option<&[Identifier]> {
        let deadline = received_at + context.pacer.get_gateway_timeout();
        let timeout_at =
            deadline.min(received_at.saturating_add(query.timeout.unwrap_or(Micros::MAX)));
        let id_check = check_query_id(query.query_id, context, now);
        let state = QueryState {
            query,
            sibling,
            deadline,
            stage: Stage::Blocked,
        };
        self.queries.insert(ticket, Box::new(state));
        self.timeouts.push(Reverse((timeout_at, ticket)));
        if let Err(outcome) = id_check {
            self.finish_query(ticket, outcome, context);
            return None;
        }
        self.route_query(ticket, context, now)
    }

    /// Decides whether this node or a sibling serves a blocked query. Returns its identifiers if this
    /// node does.
    fn route_query(
        &mut self,
        ticket: Ticket,
        context: &mut Context,
        now: Now,
    ) -> Option<&[Identifier]> {
        let time = now.monotonic;
        let has_quorums = context.has_quorums(now);
        let is_cut_off = !has_quorums || !context.links.has_oprf_quorum(|link| !link.is_silent);
        let may_forward = is_cut_off && self.queries.get(&ticket)?.sibling.is_none();
        let sibling = may_forward
            .then(|| context.siblings.select_sibling(ticket, time))
            .flatten();
        if !has_quorums && sibling.is_none() {
            // A node that has just started or resumed gets its links within a query's deadline.
            if time < *self.blocked_since.get_or_insert(time) + QUERY_LIFETIME {
                self.blocked.push(ticket);
            } else {
                self.finish_query(ticket, Outcome::Rejected(Rejection::Unavailable), context);
            }
            return None;
        }
        let state = self.queries.get_mut(&ticket)?;
        let Some(sibling) = sibling else {
            state.stage = Stage::Tokenizing;
            return Some(&state.query.identifiers);
        };
        state.stage = Stage::Forwarded;
        context.outbox.send(
            sibling,
            SiblingMessage::Query(ticket, Box::new(state.query.clone())),
        );
        None
    }

    /// Seals the tokens of a query and submits it.
    pub fn handle_tokens(
        &mut self,
        ticket: Ticket,
        tokens: Result<Tokens, Rejection>,
        context: &mut Context,
        now: Micros,
    ) {
        let Some(state) = self.queries.get_mut(&ticket) else {
            return;
        };
        let tokens = match tokens {
            Ok(tokens) => tokens,
            Err(rejection) => return self.fail_query(ticket, rejection, context, now),
        };
        let query_id = state.query.query_id;
        let identifiers: PerIdentifier<&[u8]> = state
            .query
            .identifiers
            .iter()
            .map(|identifier| &identifier.0[..])
            .collect();
        let fingerprint = Fingerprint::compute(&self.fingerprint_key, query_id, &identifiers);
        drop(identifiers);
        let key = QueryKey {
            query_id,
            member: context.member,
        };
        state.stage = Stage::Submitted(Submission::new(
            key,
            fingerprint,
            &tokens,
            state.query.is_retry_only,
            state.deadline,
            &context.versions,
            now,
        ));
        self.tickets_by_id.entry(query_id).or_default().push(ticket);
        self.update_coordinator(ticket, context, now);
    }

    fn get_submission(&mut self, ticket: Ticket) -> Option<&mut Submission> {
        match &mut self.queries.get_mut(&ticket)?.stage {
            Stage::Submitted(submission) => Some(submission),
            _ => None,
        }
    }

    fn list_tickets(&self, query_id: QueryId) -> SmallVec<[Ticket; 2]> {
        self.tickets_by_id
            .get(&query_id)
            .cloned()
            .unwrap_or_default()
    }

    fn update_coordinator(&mut self, ticket: Ticket, context: &mut Context, now: Micros) {
        if let Some(submission) = self.get_submission(ticket)
            && !submission.update_coordinator(&context.links, now, &mut context.outbox)
        {
            self.fail_query(ticket, Rejection::Unavailable, context, now);
        }
    }

    /// Refuses a query, or starts it over if only this node's own links have failed.
    fn fail_query(
        &mut self,
        ticket: Ticket,
        rejection: Rejection,
        context: &mut Context,
        now: Micros,
    ) {
        if rejection != Rejection::Unavailable
            || context.links.has_oprf_quorum(|link| link.is_live(now))
        {
            return self.finish_query(ticket, Outcome::Rejected(rejection), context);
        }
        if let Some(state) = self.queries.get_mut(&ticket) {
            state.stage = Stage::Blocked;
            self.blocked.push(ticket);
        }
    }

    pub fn handle_rejection(
        &mut self,
        sender: AggregatorAddress,
        query_id: QueryId,
        rejection: Rejection,
        context: &mut Context,
        now: Micros,
    ) {
        for ticket in self.list_tickets(query_id) {
            let submission = self.get_submission(ticket);
            match submission.and_then(|state| state.coordinator.take_if(|node| *node == sender)) {
                None => {}
                Some(_) if rejection == Rejection::Unavailable => {
                    self.update_coordinator(ticket, context, now)
                }
                Some(_) => self.finish_query(ticket, Outcome::Rejected(rejection), context),
            }
        }
    }

    pub fn handle_shares(
        &mut self,
        sender: AggregatorAddress,
        shares: &QueryShares,
        context: &mut Context,
        now: Micros,
    ) {
        for ticket in self.list_tickets(shares.query_id) {
            if let Some(submission) = self.get_submission(ticket)
                && let Some(outcome) = submission.add_shares(sender, shares, &context.versions)
            {
                context.pacer.observe_query(false);
                if let Some(time) = submission.measure_excess_time(shares, &context.links, now) {
                    context.links.opening_margin.add_sample(time);
                }
                self.finish_query(ticket, outcome, context);
            }
        }
    }

    /// Reports the outcome of a query, unless it has already ended.
    pub fn finish_query(&mut self, ticket: Ticket, outcome: Outcome, context: &mut Context) {
        let Some(state) = self.queries.remove(&ticket) else {
            return;
        };
        if let Entry::Occupied(mut tickets) = self.tickets_by_id.entry(state.query.query_id) {
            tickets.get_mut().retain(|other| *other != ticket);
            if tickets.get().is_empty() {
                tickets.remove();
            }
        }
        match state.sibling {
            Some((sibling, ticket)) => context
                .outbox
                .send(sibling, SiblingMessage::Outcome(ticket, outcome)),
            None => context
                .events
                .push_back(MemberEvent::QueryFinished(ticket, outcome)),
        }
    }

    /// Refuses overdue queries, retries blocked ones, and hedges those whose coordinator has failed.
    pub fn handle_timeout(&mut self, tokenizer: &mut Tokenizer, context: &mut Context, now: Now) {
        let time = now.monotonic;
        while let Some(&Reverse((timeout_at, ticket))) = self.timeouts.peek() {
            if let Some(state) = self.queries.get(&ticket) {
                if time < timeout_at {
                    break;
                }
                context.pacer.observe_query(time >= state.deadline);
                if let Stage::Submitted(submission) = &state.stage
                    && time >= state.deadline
                {
                    submission.observe_missed_deadline(&mut context.links, time);
                }
                self.finish_query(ticket, Outcome::Rejected(Rejection::Unavailable), context);
            }
            self.timeouts.pop();
        }
        for ticket in std::mem::take(&mut self.blocked) {
            if let Some(identifiers) = self.route_query(ticket, context, now) {
                tokenizer.request_tokens(ticket, identifiers, Purpose::Query, context);
            }
        }
        self.blocked_since.take_if(|_| context.has_quorums(now));
        if std::mem::take(&mut context.links.has_new_suspect) {
            // In an order that does not depend on the hasher's seed.
            let mut tickets = Vec::from_iter(self.queries.keys().copied());
            tickets.sort_unstable();
            for ticket in tickets {
                self.update_coordinator(ticket, context, time);
            }
        }
    }

    pub fn get_timeout(&self) -> Micros {
        self.timeouts.peek().map_or(Micros::MAX, |entry| entry.0.0)
    }
}

/// Returns the outcome of a query ID that is too old or too new to submit.
fn check_query_id(query_id: QueryId, context: &Context, now: Now) -> Result<(), Outcome> {
    let unix_ms = context.links.clock.get_unix_ms(now);
    let retention_ms = u64::from(context.versions.get_newest().manifest.retention_s) * 1000;
    match query_id.get_timestamp_ms() {
        timestamp_ms if timestamp_ms + retention_ms < unix_ms => {
            Err(Outcome::Rejected(Rejection::Expired))
        }
        timestamp_ms if timestamp_ms > unix_ms.saturating_add(MAX_FUTURE_MS) => {
            Err(Outcome::FutureId)
        }
        _ => Ok(()),
    }
}
