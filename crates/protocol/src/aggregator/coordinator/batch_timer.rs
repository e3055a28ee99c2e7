//! Decides when a coordinator's pending queries become a batch.

use crate::time::{MILLISECOND, Micros};
use crate::timing::estimators::Margin;
use crate::timing::{MIN_MARGIN, STALL_TIMEOUT, TokenBucket};

/// The extra batches that each slot earns. One costs every member as much as a slot's batch, so without a limit, queues
/// would make submissions late, and late submissions would keep up the queues (journal/design/many-members.md).
const EXTRA_BATCHES_PER_SLOT: f64 = 0.25;
const EXTRA_BATCH_BURST: f64 = 2.0;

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
    extra_batches: TokenBucket,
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
            extra_batches: TokenBucket::new(0.0, EXTRA_BATCH_BURST),
        }
    }

    /// Takes a query with [`Submit::batch_at`](crate::message::Submit::batch_at). Outside the slots, batches
    /// are `batch_interval` apart. `congested_period` is the time between two of this node's slots, if links have
    /// queues. Extra batches are then limited.
    pub fn add_query(
        &mut self,
        batch_at: Option<Micros>,
        batch_interval: Micros,
        congested_period: Option<Micros>,
        now: Micros,
    ) {
        let slot_end = batch_at
            .filter(|&time| time > self.sent_at)
            .map(|time| time.min(now + STALL_TIMEOUT) + self.grace_time.get());
        self.has_punctual_query |= slot_end.is_some();
        self.has_late_query |= batch_at.is_some() && slot_end.is_none();
        let limited_interval = congested_period.filter(|_| !self.extra_batches.has_tokens());
        let extra_interval = limited_interval.unwrap_or(batch_interval);
        // A member may name any time, so slots have a least distance too.
        let due_at = slot_end.map_or(self.sent_at + extra_interval, |time| {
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
            self.extra_batches.earn(EXTRA_BATCHES_PER_SLOT);
        } else {
            self.extra_batches.try_spend(1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_LENGTH: Micros = 14 * MILLISECOND;
    const PERIOD: Micros = 5 * SLOT_LENGTH;

    /// Has one query miss each of 40 slots. Returns the number of extra batches.
    fn count_extra_batches(congested_period: Option<Micros>) -> usize {
        let mut timer = BatchTimer::new(0);
        let slots = (1..=40).map(|number| number * PERIOD);
        let extra_batches = slots.filter(|&slot_at| {
            timer.add_query(Some(slot_at), SLOT_LENGTH, congested_period, slot_at);
            let sent_at = timer.due_at;
            assert!(sent_at <= slot_at + MIN_MARGIN / 2);
            timer.observe_batch(sent_at);
            timer.add_query(Some(slot_at), SLOT_LENGTH, congested_period, sent_at);
            let is_extra = timer.due_at == sent_at + SLOT_LENGTH;
            if is_extra {
                timer.observe_batch(timer.due_at);
            }
            is_extra
        });
        extra_batches.count()
    }

    #[test]
    fn late_queries_get_few_extra_batches_while_links_have_queues() {
        assert_eq!(count_extra_batches(None), 40);
        assert_eq!(count_extra_batches(Some(PERIOD)), 12);
    }
}
