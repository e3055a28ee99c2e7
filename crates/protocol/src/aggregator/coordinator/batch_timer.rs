//! Decides when a coordinator's pending queries become a batch.

use crate::time::Micros;
use crate::timing::{MIN_MARGIN, STALL_TIMEOUT};

/// How long a batch waits beyond its slot for delayed submissions.
const GRACE_TIME: Micros = MIN_MARGIN / 4;

pub(super) struct BatchTimer {
    /// When the last batch was sent.
    pub sent_at: Micros,
    /// When the next batch is due; [`Micros::MAX`] without a pending query.
    pub due_at: Micros,
}

impl BatchTimer {
    pub fn new(now: Micros) -> Self {
        Self {
            sent_at: now,
            due_at: Micros::MAX,
        }
    }

    /// Takes a query with [`Submit::batch_at`](crate::message::Submit::batch_at). Outside the slots, batches
    /// are `batch_interval` apart.
    pub fn add_query(&mut self, batch_at: Option<Micros>, batch_interval: Micros, now: Micros) {
        let due_at = match batch_at.filter(|&time| time > self.sent_at) {
            // A member may name any time, so slots have a least distance too.
            Some(time) => {
                (time.min(now + STALL_TIMEOUT) + GRACE_TIME).max(self.sent_at + batch_interval / 2)
            }
            None => self.sent_at + batch_interval,
        };
        self.due_at = self.due_at.min(due_at);
    }

    pub fn observe_batch(&mut self, now: Micros) {
        (self.sent_at, self.due_at) = (now, Micros::MAX);
    }
}
