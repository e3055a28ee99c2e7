//! Submits a gateway's queries, and routes shares and rejections to them.

use rand::Rng as _;
use smallvec::SmallVec;

use super::{Completion, Gateway, Query, Ticket};
use crate::member::links::AggregatorNode;
use crate::member::submission::{Outcome, Submission};
use crate::message::{Outbox, QueryShares, Rejection, Submit, Successors};
use crate::query::{MAX_FUTURE_MS, QueryId, QueryKey};
use crate::time::{Micros, Now};

impl Gateway {
    pub(super) fn list_tickets(&self, query_id: QueryId) -> SmallVec<[Ticket; 2]> {
        let tickets = self.tickets_by_query.get(&query_id);
        tickets.cloned().unwrap_or_default()
    }

    pub(super) fn handle_rejection(
        &mut self,
        ticket: Ticket,
        sender: AggregatorNode,
        rejection: Rejection,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let submission = self.submissions.get_mut(&ticket);
        if submission
            .and_then(|state| state.coordinator.take_if(|node| *node == sender))
            .is_none()
        {
            return;
        }
        match rejection {
            Rejection::Unavailable => self.update_coordinator(ticket, now, outbox),
            _ => self.finish_query(ticket, Outcome::Rejected(rejection)),
        }
    }

    /// Returns the outcome of a query ID that is too old or too new to submit.
    pub fn check_query_id(&self, query_id: QueryId, now: Now) -> Result<(), Outcome> {
        let unix_ms = self.get_committee_unix_ms(now);
        let retention_ms = u64::from(self.versions.get_newest().manifest.retention_s) * 1000;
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

    /// Seals the tokens of `query` and submits it.
    pub fn start_query(&mut self, query: &Query<'_>, now: Micros, outbox: &mut Outbox) -> Ticket {
        let Query {
            query_id,
            fingerprint,
            tokens,
            ..
        } = *query;

        let version = self.versions.get_active(now);
        let manifest_version = version.consortium.manifest.version;
        self.links.refresh_routes(now);
        let key = QueryKey {
            query_id,
            member: self.member,
        };
        let labels = key.derive_labels(&fingerprint, manifest_version, tokens.len());
        let seal_token = |(label, token)| version.secrets.sealing_key.seal(label, token);
        let submission = Submission {
            message: Submit {
                query_id,
                fingerprint,
                manifest_version,
                sealed_tokens: labels.iter().zip(tokens).map(seal_token).collect(),
                cut_off: 0,
                expires_at: 0,
                failed_coordinators: 0,
                successors: Successors::new(),
                share_senders: 0,
            },
            committee: key.select_committee(&self.versions.get_newest().manifest),
            received_at: query.received_at,
            timeout_at: query.timeout_at,
            coordinator: None,
            tried: 0,
            opening_time: 0,
            shares: Vec::new(),
        };
        let ticket = self.rng.next_u64();
        self.submissions.insert(ticket, submission);
        self.tickets_by_query
            .entry(query_id)
            .or_default()
            .push(ticket);
        self.update_coordinator(ticket, now, outbox);
        ticket
    }

    pub(super) fn update_coordinator(&mut self, ticket: Ticket, now: Micros, outbox: &mut Outbox) {
        if let Some(submission) = self.submissions.get_mut(&ticket)
            && !submission.update_coordinator(&self.links, now, outbox)
        {
            self.finish_query(ticket, Outcome::Rejected(Rejection::Unavailable));
        }
    }

    pub(super) fn finish_query(&mut self, ticket: Ticket, outcome: Outcome) {
        self.cancel_operation(ticket);
        self.completions
            .push((ticket, Completion::Decided(outcome)));
    }

    pub(super) fn handle_shares(
        &mut self,
        sender: AggregatorNode,
        shares: &QueryShares,
        now: Micros,
    ) {
        for ticket in self.list_tickets(shares.query_id) {
            if let Some(submission) = self.submissions.get_mut(&ticket)
                && let Some(outcome) = submission.add_shares(sender, shares, &self.versions)
            {
                if let Some(time) = submission.measure_excess_time(shares, &self.links, now) {
                    self.links.opening_margin.add_sample(time);
                }
                self.finish_query(ticket, outcome);
            }
        }
    }
}
