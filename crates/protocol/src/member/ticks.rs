//! Holds a gateway's new queries until a *tick*: the last moment at which their tokens still arrive in time for the
//! best slot. They would otherwise wait as long at the coordinator, and now share one OPRF request.

use std::collections::BTreeMap;

use super::gateway::Ticket;
use super::node::Context;
use crate::time::{MILLISECOND, Micros};
use crate::timing::estimators::Margin;
use crate::timing::{MAX_SLACK, MIN_MARGIN};

/// The queries that wait for one tick.
pub(super) struct Group {
    pub tick_at: Micros,
    pub tickets: Vec<Ticket>,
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
            evaluation_margin: Margin::new(MIN_MARGIN, MILLISECOND / 2, 10)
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
        committee: u8,
        context: &Context,
        now: Micros,
    ) -> bool {
        let gap = now - std::mem::replace(&mut self.last_arrival, now);
        self.mean_gap = (7 * self.mean_gap + gap.min(MAX_SLACK)) / 8;
        if let Some(group) = self.groups.get_mut(&committee) {
            group.tickets.push(ticket);
            return true;
        }
        // A query that would stay alone gains nothing by waiting, and may miss its slot.
        if self.mean_gap > MIN_MARGIN {
            return false;
        }
        let tick_at = self.find_tick(committee, context, now, now);
        if tick_at > now {
            let tickets = vec![ticket];
            self.groups.insert(committee, Group { tick_at, tickets });
        }
        tick_at > now
    }

    /// Returns the tick of a query that arrives at `arrival`, which is that time itself if there are no slots.
    fn find_tick(&self, committee: u8, context: &Context, arrival: Micros, now: Micros) -> Micros {
        let ready_at =
            arrival + context.pacing.path.quorum_round_trip + self.evaluation_margin.get();
        let routes = context.links.list_routes(committee, 0, 0, now);
        let selected = super::routes::select_route(routes, 0, ready_at, now);
        let slot = selected.and_then(|(route, link)| route.find_slot(link, ready_at));
        arrival + slot.map_or(0, |slot| slot.wait)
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

    pub fn take_due_group(&mut self, now: Micros) -> Option<Group> {
        let mut due = self.groups.extract_if(.., |_, group| group.tick_at <= now);
        Some(due.next()?.1)
    }

    pub fn get_timeout(&self) -> Micros {
        let ticks = self.groups.values().map(|group| group.tick_at);
        ticks.min().unwrap_or(Micros::MAX)
    }
}
