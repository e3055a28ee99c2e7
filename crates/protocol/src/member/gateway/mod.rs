//! The gateway: a member node's side of OPRF requests and queries.

mod queries;

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::Element;
use nilhaven_manifest::{MemberId, MemberSecrets};
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};
use smallvec::SmallVec;

use super::evaluation::{Evaluation, Partials};
use super::links::{AggregatorNode, KeyState, LinkHealth, Links};
use super::responder::FreshWindow;
use super::submission::{OPENING_MARGINS, Outcome, Submission};
use crate::consortium::Versions;
use crate::message::{
    AggregatorMessage, Allowance, Evaluate, MemberMessage, Outbox, Ping, Rejection,
};
use crate::query::{Fingerprint, QueryId};
use crate::time::{GATEWAY_TIMEOUT, MILLISECOND, Micros, Now, PING_INTERVAL};
use crate::tuning::Tuning;

/// Names one OPRF request or one query of a gateway.
pub type Ticket = u64;

/// The end of the operation with some ticket.
#[derive(Debug)]
pub enum Completion {
    /// The result of [`Gateway::start_evaluation`].
    Evaluated(Result<Partials, Rejection>),
    /// The result of [`Gateway::start_query`].
    Decided(Outcome),
}

/// A query whose tokens are known.
pub struct Query<'a> {
    /// The ID, scoped to the local member.
    pub query_id: QueryId,
    /// The fingerprint of the request.
    pub fingerprint: Fingerprint,
    /// 1 to [`MAX_IDENTIFIERS`](crate::query::MAX_IDENTIFIERS) tokens, in request order.
    pub tokens: &'a [Token],
    /// When the client's request arrived, from which the query deadline runs.
    pub received_at: Micros,
    /// When the gateway stops waiting.
    pub timeout_at: Micros,
}

/// The links and in-flight operations of one member node.
///
/// Each operation ends with exactly one entry in `completions`, unless it is cancelled. Until then
/// its owner calls [`Gateway::handle_timeout`] at the time that [`Gateway::get_timeout`] gives.
pub struct Gateway {
    member: MemberId,
    versions: Versions<MemberSecrets>,
    rng: StdRng,
    links: Links,
    evaluations: HashMap<Ticket, Evaluation>,
    submissions: HashMap<Ticket, Submission>,
    tickets_by_query: HashMap<QueryId, SmallVec<[Ticket; 2]>>,
    is_responder_ready: bool,
    next_ping_at: Micros,
    /// Finished operations, for the owner to drain.
    pub completions: Vec<(Ticket, Completion)>,
}

impl Gateway {
    /// Creates the gateway of a node of `member`. `seed` must be fresh randomness.
    pub fn new(member: MemberId, versions: Versions<MemberSecrets>, seed: [u8; 32]) -> Self {
        let mut gateway = Self {
            member,
            versions: versions.clone(),
            rng: StdRng::from_seed(seed),
            links: Links::default(),
            evaluations: HashMap::default(),
            submissions: HashMap::default(),
            tickets_by_query: HashMap::default(),
            is_responder_ready: false,
            next_ping_at: 0,
            completions: Vec::new(),
        };
        gateway.set_versions(versions);
        gateway
    }

    /// Returns the manifest versions.
    pub fn get_versions(&self) -> &Versions<MemberSecrets> {
        &self.versions
    }

    /// Replaces the manifest versions after a new one was installed.
    pub fn set_versions(&mut self, versions: Versions<MemberSecrets>) {
        self.links.threshold = versions.get_newest().get_threshold();
        self.versions = versions;
        self.next_ping_at = 0;
    }

    /// Returns the committee's wall clock, or the local one while no quorum is heard.
    pub fn get_committee_unix_ms(&self, now: Now) -> u64 {
        self.links.get_view(now.monotonic).get_unix_ms(now)
    }

    /// Returns how long work currently waits at the aggregators that a query needs.
    pub fn get_queue_time(&self, now: Micros) -> Micros {
        self.links.get_queue_time(now)
    }

    /// Replaces the default tuning.
    pub fn set_tuning(&mut self, tuning: &Tuning) {
        self.links.tuning = tuning.clone();
    }

    /// Returns which reports belong in the fresh lane, or `None` while no majority is heard.
    pub fn get_fresh_window(&self, now: Micros) -> Option<FreshWindow> {
        let outage = self.links.get_view(now).get_neighbour_outage(now)?;
        Some(FreshWindow::from_outage(outage))
    }

    /// Returns the state of the link to `node`, if it is connected.
    pub fn get_link_health(&self, node: AggregatorNode, now: Micros) -> Option<LinkHealth> {
        Some(self.links.get(node)?.get_health(now))
    }

    /// Returns whether a query would find its OPRF servers and its coordinator.
    pub fn has_quorums(&self, now: Now) -> bool {
        let manifest = &self.versions.get_active(now.monotonic).consortium.manifest;
        let committee_count = manifest.get_committee_count_at(self.get_committee_unix_ms(now));
        let has_route = |committee| {
            let mut routes = self
                .links
                .list_routes(committee, 0, manifest.version, now.monotonic);
            routes.next().is_some()
        };
        let servers = (0..self.links.threshold).try_fold(0, |asked, _| {
            let server = self.links.select_oprf_server(asked, 0, now.monotonic)?;
            Some(asked | (1 << server.node.aggregator))
        });
        servers.is_some() && (0..committee_count).all(has_route)
    }

    /// Records the result of checking the key share of `server`, and returns the previous one.
    pub fn set_key_state(&mut self, server: AggregatorNode, key_state: KeyState) -> KeyState {
        let link = self.links.get_mut(server);
        link.map_or(KeyState::Unverified, |link| {
            std::mem::replace(&mut link.key_state, key_state)
        })
    }

    /// Handles a new connection to `node`.
    pub fn handle_connect(&mut self, node: AggregatorNode, now: Micros, outbox: &mut Outbox) {
        self.links.insert(node, now);
        self.send_ping(node, now, outbox);
    }

    /// Handles the loss of the connection to `node`.
    pub fn handle_disconnect(&mut self, node: AggregatorNode, now: Micros, outbox: &mut Outbox) {
        self.links.remove(node, now);
        self.avoid_failed_nodes(now, outbox);
    }

    /// Pings every link when that is due or the responder's readiness has changed.
    pub fn handle_tick(&mut self, is_store_ready: bool, now: Micros, outbox: &mut Outbox) {
        let is_ready = is_store_ready && self.get_fresh_window(now).is_some();
        if std::mem::replace(&mut self.is_responder_ready, is_ready) != is_ready
            || now >= self.next_ping_at
        {
            // A little early, so that a tick which is due at the same time does not miss it.
            self.next_ping_at = now + PING_INTERVAL - 10 * MILLISECOND;
            for link in self.links.iter() {
                self.send_ping(link.node, now, outbox);
            }
        }
    }

    /// Returns whether coordinators were last told that this node can score batches.
    pub fn is_responder_ready(&self) -> bool {
        self.is_responder_ready
    }

    fn send_ping(&self, node: AggregatorNode, now: Micros, outbox: &mut Outbox) {
        let round_trip = self
            .links
            .get(node)
            .and_then(|link| link.get_measured_round_trip());
        let ping = Ping {
            sent_at: now,
            round_trip: round_trip.and_then(|round_trip| round_trip.try_into().ok()),
            manifest_version: self.versions.get_newest().manifest.version,
            is_responder_ready: self.is_responder_ready,
        };
        outbox.send(node.into(), MemberMessage::Ping(ping));
    }

    /// Handles a message from `sender`. Batches are the responder's, not the gateway's.
    pub fn handle_message(
        &mut self,
        sender: AggregatorNode,
        message: AggregatorMessage,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let Some(link) = self.links.get_mut(sender) else {
            return;
        };
        link.is_lagging = false;
        match message {
            AggregatorMessage::Status(status) => {
                let had_round_trip = link.get_measured_round_trip().is_some();
                let reports_failure = status.suspected != 0;
                self.links.handle_status(sender, status, now);
                if !had_round_trip {
                    self.send_ping(sender, now, outbox);
                }
                if reports_failure {
                    self.avoid_failed_nodes(now, outbox);
                }
            }
            AggregatorMessage::Evaluated {
                request_id,
                result,
                queue_time,
            } => {
                link.queue_time = queue_time.into();
                let evaluation = self.evaluations.get_mut(&request_id);
                if let Some(time) =
                    evaluation.and_then(|state| state.handle_reply(sender, result, now))
                {
                    let excess = time.saturating_sub(link.round_trip);
                    self.links.oprf_margin.add_sample(excess);
                }
                self.poll_evaluation(request_id, now, outbox);
            }
            AggregatorMessage::Shares(all_shares) => {
                for shares in &all_shares {
                    self.handle_shares(sender, shares, now);
                }
            }
            AggregatorMessage::Rejected {
                query_id,
                rejection,
            } => {
                for ticket in self.list_tickets(query_id) {
                    self.handle_rejection(ticket, sender, rejection, now, outbox);
                }
            }
            AggregatorMessage::Batch(_) => {}
        }
    }

    /// Asks t OPRF servers to evaluate `elements`, until `timeout_at`.
    pub fn start_evaluation(
        &mut self,
        elements: Vec<Element>,
        allowance: Allowance,
        timeout_at: Micros,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Ticket {
        let request_id = self.rng.next_u64();
        let message = Evaluate {
            request_id,
            allowance,
            expires_at: timeout_at,
            elements,
        };
        self.evaluations
            .insert(request_id, Evaluation::new(message));
        self.poll_evaluation(request_id, now, outbox);
        request_id
    }

    fn poll_evaluation(&mut self, ticket: Ticket, now: Micros, outbox: &mut Outbox) {
        if let Some(evaluation) = self.evaluations.get_mut(&ticket)
            && let Some(result) = evaluation.poll(&mut self.links, now, outbox)
        {
            self.evaluations.remove(&ticket);
            self.completions
                .push((ticket, Completion::Evaluated(result)));
        }
    }

    /// Hedges every operation that depends on a suspect node.
    fn avoid_failed_nodes(&mut self, now: Micros, outbox: &mut Outbox) {
        for ticket in sort_tickets(&self.evaluations) {
            self.poll_evaluation(ticket, now, outbox);
        }
        for ticket in sort_tickets(&self.submissions) {
            self.update_coordinator(ticket, now, outbox);
        }
    }

    /// Forgets the operation.
    pub fn cancel_operation(&mut self, ticket: Ticket) {
        let Some(submission) = self.submissions.remove(&ticket) else {
            self.evaluations.remove(&ticket);
            return;
        };
        if let Entry::Occupied(mut tickets) =
            self.tickets_by_query.entry(submission.message.query_id)
        {
            tickets.get_mut().retain(|other| *other != ticket);
            if tickets.get().is_empty() {
                tickets.remove();
            }
        }
    }

    /// Returns when [`Self::handle_timeout`] is due for the operation, or `None` if it has ended.
    pub fn get_timeout(&self, ticket: Ticket) -> Option<Micros> {
        let evaluation_timeout = self.evaluations.get(&ticket).map(Evaluation::get_timeout);
        evaluation_timeout.or_else(|| Some(self.submissions.get(&ticket)?.timeout_at))
    }

    /// Hedges or ends the operation.
    pub fn handle_timeout(&mut self, ticket: Ticket, now: Micros, outbox: &mut Outbox) {
        self.poll_evaluation(ticket, now, outbox);
        if let Some(submission) = self.submissions.get(&ticket)
            && now >= submission.timeout_at
        {
            // A client's shorter deadline says nothing about the margin.
            if now >= submission.received_at + GATEWAY_TIMEOUT {
                self.links.opening_margin.add_sample(OPENING_MARGINS.1);
            }
            self.finish_query(ticket, Outcome::Rejected(Rejection::Unavailable));
        }
    }
}

/// Returns the keys of `operations` in ascending order, which does not depend on the hasher's seed.
fn sort_tickets<T>(operations: &HashMap<Ticket, T>) -> Vec<Ticket> {
    let mut tickets = Vec::from_iter(operations.keys().copied());
    tickets.sort_unstable();
    tickets
}
