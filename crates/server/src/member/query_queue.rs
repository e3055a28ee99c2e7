//! Carries queries from their HTTP requests to the steps, and outcomes back.

use std::collections::VecDeque;

use foldhash::HashMap;
use nilhaven_protocol::driver::MAX_QUERIES_PER_STEP;
use nilhaven_protocol::member::{MemberNode, Outcome, Query, Ticket};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::node::Node as _;
use nilhaven_protocol::time::{Micros, Now};
use parking_lot::Mutex;

use super::query_log::QueryLog;
use super::query_threads::{ReplyBatches, ReplySender};
use super::state_copy::StateCopy;

/// A query that no step has taken yet.
pub struct QueuedQuery {
    pub query: Query,
    pub received_at: Micros,
    pub reply_sender: ReplySender,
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
    reply_senders: HashMap<Ticket, ReplySender>,
    replies: ReplyBatches,
    /// The earliest start of the next step, if this one has taken a query from a query thread.
    next_step_at: Option<Micros>,
}

impl QueryTable {
    /// Starts or refuses the queued queries, in their order.
    pub fn start_queries(&mut self, queries: &Queries, state: &mut MemberNode, now: Now) {
        self.backlog.extend(queries.queue.lock().drain(..));
        let Some(newest) = self.backlog.back() else {
            return;
        };
        self.next_step_at = (newest.reply_sender.is_on_query_thread())
            .then(|| now.monotonic + state.get_wake_interval());
        queries.state_copy.copy_state(state, now);
        // Refusals cost a step next to nothing, and must not wait for further steps.
        let mut started_count = 0;
        while started_count < MAX_QUERIES_PER_STEP
            && let Some(queued) = self.backlog.pop_front()
        {
            let (query, received_at) = (queued.query, queued.received_at);
            if query.is_retry_only
                || query.is_background
                || state.admit_query(received_at, now.monotonic)
            {
                let ticket = state.start_query(query, received_at, now);
                self.reply_senders.insert(ticket, queued.reply_sender);
                started_count += 1;
            } else {
                queries.log.record_shed_query(query.query_id, now.monotonic);
                let outcome = Outcome::Rejected(Rejection::Overloaded);
                self.replies.add_reply(queued.reply_sender, outcome);
            }
        }
    }

    /// Returns whether another step is needed at once.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Sends the step's outcomes, and waits out the wake interval if query threads are in use. Their
    /// requests would keep the runtime from going idle, which is where it is otherwise paced.
    pub fn finish_step(&mut self) {
        self.replies.send_replies();
        if let Some(next_step_at) = self.next_step_at.take()
            && !self.has_backlog()
        {
            crate::wake_pacing::sleep_until(next_step_at);
        }
    }

    pub fn finish_query(&mut self, ticket: Ticket, outcome: Outcome) {
        if let Some(sender) = self.reply_senders.remove(&ticket) {
            self.replies.add_reply(sender, outcome);
        }
    }
}
