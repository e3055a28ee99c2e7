//! Names the aggregators in the record whose positions a crash cannot outdate.
//!
//! An aggregator is *idle* once this node has not heard a run of it for [`IDLE_DELAY`]. Its shares count again only
//! after a record without that mark is saved, so a saved mark shows that the position is the last one that was used.

use super::{LogCheck, LogRecord};
use crate::member::links::AggregatorAddress;
use crate::time::{Micros, SECOND};

/// The transport's idle timeout. A link that returns sooner needs no save.
const IDLE_DELAY: Micros = 3 * SECOND;

/// What this process knows of its link to one aggregator.
#[derive(Clone, Copy)]
pub(super) enum LinkState {
    /// No run has been heard since this time.
    Unheard(Micros),
    /// A run has been heard, but the saved record may mark the aggregator as idle.
    Unsaved,
    /// A run has been heard since the last step.
    Active,
}

impl LogCheck {
    /// Marks the aggregators that have become idle by `now`.
    pub fn mark_idle_aggregators(&mut self, now: Micros) {
        for (&committee, log) in &mut self.committees {
            for (aggregator, _) in log.continuity.list_runs() {
                let acceptor = AggregatorAddress {
                    committee,
                    aggregator,
                };
                match self.links.entry(acceptor).or_insert(LinkState::Active) {
                    state @ LinkState::Active => *state = LinkState::Unheard(now),
                    LinkState::Unheard(time) if now >= *time + IDLE_DELAY => {
                        self.has_urgent_change |= log.idle_aggregators.insert(aggregator);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Takes a status of a run of `acceptor`.
    pub(super) fn activate_link(&mut self, acceptor: AggregatorAddress) {
        let state = self.links.entry(acceptor).or_insert(LinkState::Active);
        if let Some(log) = self.committees.get_mut(&acceptor.committee)
            && log.idle_aggregators.remove(&acceptor.aggregator)
        {
            log.activation_count += 1;
            (*state, self.has_urgent_change) = (LinkState::Unsaved, true);
        } else if matches!(state, LinkState::Unheard(_)) {
            *state = LinkState::Active;
        }
    }

    /// Activates the links whose marks the synced `record` has removed. Returns whether there are any.
    pub(super) fn activate_saved_links(&mut self, record: &LogRecord) -> bool {
        let mut has_activated = false;
        for (acceptor, state) in &mut self.links {
            let [saved, current] = [&record.committees, &self.committees]
                .map(|logs| Some(logs.get(&acceptor.committee)?.activation_count));
            if matches!(state, LinkState::Unsaved) && saved == current {
                (*state, has_activated) = (LinkState::Active, true);
            }
        }
        has_activated
    }

    /// Returns whether the next process could take `acceptor` for idle.
    pub(super) fn may_be_saved_as_idle(&self, acceptor: AggregatorAddress) -> bool {
        let is_idle = (self.committees.get(&acceptor.committee))
            .is_some_and(|log| log.idle_aggregators.contains(&acceptor.aggregator));
        let is_unsaved = matches!(self.links.get(&acceptor), Some(LinkState::Unsaved));
        (is_idle || is_unsaved) && self.own_ids.is_bounded_by_record()
    }
}
