//! Holds a busy gateway's new queries until a *tick*, so that they share one OPRF request and one frame of submissions.
//!
//! In a rotation, the tick is the last moment at which their tokens still arrive in time for the best slot. They would
//! otherwise wait as long at the coordinator. Without slots, ticks are as far apart as the coordinator asks.

use std::collections::BTreeMap;

use super::gateway::Ticket;
use super::node::Context;
use super::routes::select_route;
use crate::message::MAX_MERGED_ELEMENTS;
use crate::time::{MILLISECOND, Micros};
use crate::timing::estimators::Margin;
use crate::timing::{MAX_SLACK, MIN_MARGIN};

/// One group in this many may get its tokens too late for its slot. A longer margin would delay all the others by more.
const LATE_GROUP_PERIOD: u64 = 4;
/// The identifiers that fill an OPRF request. They leave room for the further queries of the same step.
const FULL_GROUP_IDENTIFIERS: usize = MAX_MERGED_ELEMENTS * 3 / 4;

/// The queries that wait for one tick.
#[derive(Default)]
struct Group {
    /// The current tick, or the last one if there are no `tickets`.
    tick_at: Micros,
    tickets: Vec<Ticket>,
    identifier_count: usize,
}

impl Group {
    fn get_timeout(&self) -> Micros {
        if self.tickets.is_empty() {
            Micros::MAX
        } else {
            self.tick_at
        }
    }

    /// Adds a query. A group that fills an OPRF request gains nothing from more, so its tick moves to `now`.
    fn add_query(&mut self, ticket: Ticket, identifier_count: usize, now: Micros) {
        self.tickets.push(ticket);
        self.identifier_count += identifier_count;
        if self.identifier_count >= FULL_GROUP_IDENTIFIERS {
            self.tick_at = self.tick_at.min(now);
        }
    }
}

pub(super) struct Ticks {
    /// By committee, since each has its own slots.
    groups: BTreeMap<u8, Group>,
    /// The time from a tick to its tokens, beyond the round trip.
    evaluation_margin: Margin,
    /// The last tick that has given a sample of it.
    sampled_tick: Micros,
    last_arrival: Micros,
    /// The smoothed time between two queries.
    mean_gap: Micros,
}

impl Ticks {
    pub fn new() -> Self {
        Self {
            groups: BTreeMap::new(),
            evaluation_margin: Margin::new(MIN_MARGIN / 2, MILLISECOND / 2, LATE_GROUP_PERIOD)
                .with_bounds(0, MAX_SLACK),
            sampled_tick: 0,
            last_arrival: 0,
            mean_gap: MAX_SLACK,
        }
    }

    /// Adds a query to the group of `committee`. Returns false if it should start at once instead.
    pub fn hold_query(
        &mut self,
        ticket: Ticket,
        identifier_count: usize,
        committee: u8,
        context: &Context,
        now: Micros,
    ) -> bool {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_arrival, now));
        self.mean_gap = (7 * self.mean_gap + gap.min(MAX_SLACK)) / 8;
        let group = self.groups.entry(committee).or_default();
        if group.tickets.is_empty() {
            // A query that would stay alone gains nothing by waiting for a slot, and may miss it.
            if context.pacing.slot_length > 0 && self.mean_gap > MIN_MARGIN {
                return false;
            }
            let margin = self.evaluation_margin.get();
            let Some(tick_at) = find_tick(committee, group.tick_at, margin, context, now) else {
                return false;
            };
            group.tick_at = tick_at;
        }
        group.add_query(ticket, identifier_count, now);
        true
    }

    /// Takes the tokens of a query that was held until `tick_at`.
    pub fn observe_tokens(&mut self, tick_at: Micros, context: &Context, now: Micros) {
        // Earlier tokens are from the cache.
        if let Some(delay) = now.checked_sub(tick_at + context.pacing.path.quorum_round_trip)
            && std::mem::replace(&mut self.sampled_tick, tick_at) != tick_at
        {
            self.evaluation_margin.add_sample(delay);
        }
    }

    /// Removes a group whose tick has come, and returns that tick with its queries.
    pub fn take_due_group(&mut self, now: Micros) -> Option<(Micros, Vec<Ticket>)> {
        let group = (self.groups.values_mut()).find(|group| group.get_timeout() <= now)?;
        group.identifier_count = 0;
        Some((group.tick_at, std::mem::take(&mut group.tickets)))
    }

    pub fn get_timeout(&self) -> Micros {
        let timeouts = self.groups.values().map(Group::get_timeout);
        timeouts.min().unwrap_or(Micros::MAX)
    }
}

/// Returns the tick that follows `last_tick_at`, unless `committee` has none.
fn find_tick(
    committee: u8,
    last_tick_at: Micros,
    evaluation_margin: Micros,
    context: &Context,
    now: Micros,
) -> Option<Micros> {
    let ready_at = now + context.pacing.path.quorum_round_trip + evaluation_margin;
    let routes = context.links.list_routes(committee, 0, 0, now);
    let (route, link) = select_route(routes, 0, ready_at, now)?;
    match route.find_slot(link, ready_at) {
        // Ticks stay a slot apart while slots are skipped. Tokens that miss a later one would have waited twice.
        Some(slot) => Some(now + slot.wait % route.schedule?.slot_length),
        None => (route.tick_interval > 0).then(|| now.max(last_tick_at + route.tick_interval)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_due_at_its_tick_or_once_it_fills_a_request() {
        let mut ticks = Ticks::new();
        ticks.groups.entry(0).or_default().tick_at = 900;
        assert_eq!(ticks.get_timeout(), Micros::MAX);
        let add_query = |ticks: &mut Ticks, ticket, identifier_count| {
            let group = ticks.groups.get_mut(&0).unwrap();
            group.add_query(ticket, identifier_count, 100);
        };
        add_query(&mut ticks, 1, FULL_GROUP_IDENTIFIERS - 1);
        assert_eq!(
            (ticks.take_due_group(899), ticks.get_timeout()),
            (None, 900)
        );
        add_query(&mut ticks, 2, 1);
        assert_eq!(ticks.take_due_group(100), Some((100, vec![1, 2])));
        assert_eq!(ticks.take_due_group(Micros::MAX - 1), None);
    }
}
