//! Carries queries from their HTTP requests to the steps, and outcomes back.

use std::collections::VecDeque;

use foldhash::HashMap;
use nilhaven_protocol::driver::MAX_QUERIES_PER_STEP;
use nilhaven_protocol::member::{MemberNode, Outcome, Query, Ticket};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::time::{Micros, Now};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::query_log::QueryLog;
use super::state_copy::StateCopy;

/// A query that no step has taken yet.
pub struct QueuedQuery {
    pub query: Query,
    pub received_at: Micros,
    pub reply_sender: oneshot::Sender<Outcome>,
}

/// What verdict requests share with the state machine's steps.
#[derive(Default)]
pub struct Queries {
    pub state_copy: StateCopy,
    pub log: QueryLog,
    queue: Mutex<Vec<QueuedQuery>>,
}

impl Queries {
    /// Queues `query`, and returns whether the caller must request a step.
    pub fn queue_query(&self, query: QueuedQuery) -> bool {
        let mut queue = self.queue.lock();
        queue.push(query);
        queue.len() == 1
    }
}

/// The queries that the step's task has taken from the queue.
#[derive(Default)]
pub struct QueryTable {
    /// Those that exceeded [`MAX_QUERIES_PER_STEP`].
    backlog: VecDeque<QueuedQuery>,
    reply_senders: HashMap<Ticket, oneshot::Sender<Outcome>>,
}

impl QueryTable {
    /// Starts or refuses the queued queries, in their order.
    pub fn start_queries(&mut self, queries: &Queries, state: &mut MemberNode, now: Now) {
        self.backlog.extend(queries.queue.lock().drain(..));
        if self.backlog.is_empty() {
            return;
        }
        queries.state_copy.copy_state(state, now);
        let query_count = self.backlog.len().min(MAX_QUERIES_PER_STEP);
        for queued in self.backlog.drain(..query_count) {
            let (query, received_at) = (queued.query, queued.received_at);
            if query.is_retry_only
                || query.is_background
                || state.admit_query(received_at, now.monotonic)
            {
                let ticket = state.start_query(query, received_at, now);
                self.reply_senders.insert(ticket, queued.reply_sender);
            } else {
                queries.log.record_shed_query(query.query_id, now.monotonic);
                drop(
                    queued
                        .reply_sender
                        .send(Outcome::Rejected(Rejection::Overloaded)),
                );
            }
        }
    }

    /// Returns whether another step is needed at once.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn finish_query(&mut self, ticket: Ticket, outcome: Outcome) {
        if let Some(sender) = self.reply_senders.remove(&ticket) {
            drop(sender.send(outcome));
        }
    }
}
