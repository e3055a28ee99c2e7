//! Decides when a coordinator's pending queries become a batch.

use crate::time::{MILLISECOND, Micros};
use crate::timing::estimators::Margin;
use crate::timing::{MIN_MARGIN, STALL_TIMEOUT};

pub(super) struct BatchTimer {
    /// When the last batch was sent.
    pub sent_at: Micros,
    /// When the next batch is due; [`Micros::MAX`] without a pending query.
    pub due_at: Micros,
    /// How long a batch waits beyond its slot for delayed submissions, so that few slots need a second batch.
    grace_time: Margin,
    /// Whether a pending query is in time for its slot.
    has_punctual_query: bool,
    /// Whether a query has missed its slot since the last slot's batch.
    has_late_query: bool,
}

impl BatchTimer {
    pub fn new(now: Micros) -> Self {
        Self {
            sent_at: now,
            due_at: Micros::MAX,
            grace_time: Margin::new(MIN_MARGIN / 4, MILLISECOND / 8, 8)
                .with_bounds(0, MIN_MARGIN / 2),
            has_punctual_query: false,
            has_late_query: false,
        }
    }

    /// Takes a query with [`Submit::batch_at`](crate::message::Submit::batch_at). Outside the slots, batches
    /// are `batch_interval` apart.
    pub fn add_query(&mut self, batch_at: Option<Micros>, batch_interval: Micros, now: Micros) {
        let slot_end = batch_at
            .filter(|&time| time > self.sent_at)
            .map(|time| time.min(now + STALL_TIMEOUT) + self.grace_time.get());
        self.has_punctual_query |= slot_end.is_some();
        self.has_late_query |= batch_at.is_some() && slot_end.is_none();
        // A member may name any time, so slots have a least distance too.
        let due_at = slot_end.map_or(self.sent_at + batch_interval, |time| {
            time.max(self.sent_at + batch_interval / 2)
        });
        self.due_at = self.due_at.min(due_at);
    }

    pub fn observe_batch(&mut self, now: Micros) {
        (self.sent_at, self.due_at) = (now, Micros::MAX);
        if std::mem::take(&mut self.has_punctual_query) {
            let was_exceeded = std::mem::take(&mut self.has_late_query);
            self.grace_time
                .add_sample(if was_exceeded { Micros::MAX } else { 0 });
        }
    }
}
