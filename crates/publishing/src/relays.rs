//! A member node's view of the relays.

use std::collections::BTreeMap;

use crate::assessment::Assessment;
use crate::coverage::{Coverage, HolderCounts, Uncovered};
use crate::message::{Status, VersionSet};
use crate::timing::{Micros, STATUS_TIMEOUT};

struct RelayState {
    reachable: HolderCounts,
    coverage: Coverage,
    expires_at: Micros,
}

pub(crate) struct Relays {
    states: BTreeMap<u8, RelayState>,
    assessments: BTreeMap<u8, Assessment>,
    /// Each relay's last list of outdated versions, with the time at which it expires.
    outdated_lists: BTreeMap<u8, (VersionSet, Micros)>,
    /// Whether, at some time since the start, a majority of the relays has known the minimums, and
    /// no relay has said that this node is catching up.
    pub has_caught_up: bool,
    /// Wins ties, so that one connection's congestion window stays open.
    preferred: u8,
    /// The first choice for the next shard. Shards take turns, because each relay has its own budget.
    next_for_shard: u8,
}

impl Relays {
    pub fn new(preferred: u8) -> Self {
        Self {
            states: BTreeMap::new(),
            assessments: BTreeMap::new(),
            outdated_lists: BTreeMap::new(),
            has_caught_up: false,
            preferred,
            next_for_shard: preferred,
        }
    }

    pub fn handle_status(&mut self, relay: u8, status: &Status, majority: u32, now: Micros) {
        let state = RelayState {
            reachable: status.reachable,
            coverage: status.coverage,
            expires_at: now + STATUS_TIMEOUT,
        };
        self.states.insert(relay, state);
        // A relay that has just restarted or is isolated offers nothing, whatever the siblings hold.
        let informed_relays = (self.list_current(now))
            .filter(|(_, state)| state.coverage != Err(Uncovered::AggregatorsUnavailable));
        self.has_caught_up |= informed_relays.count() >= majority as usize
            && !(self.assessments.values()).any(|latest| latest.is_catching_up);
    }

    pub fn handle_assessment(&mut self, relay: u8, assessment: Assessment) {
        self.assessments.insert(relay, assessment);
    }

    pub fn handle_outdated_versions(&mut self, relay: u8, versions: VersionSet, now: Micros) {
        self.outdated_lists
            .insert(relay, (versions, now + STATUS_TIMEOUT));
    }

    /// Returns the versions that `majority` relays call outdated, so that no single relay can uncover an owner.
    pub fn list_outdated_versions(&self, majority: u32, now: Micros) -> VersionSet {
        let lists = (self.outdated_lists.values())
            .filter_map(|(versions, expires_at)| (now < *expires_at).then_some(versions));
        let has_majority = |version: &_| {
            lists
                .clone()
                .filter(|versions| versions.contains(version))
                .count()
                >= majority as usize
        };
        lists
            .clone()
            .flatten()
            .copied()
            .filter(has_majority)
            .collect()
    }

    pub fn handle_disconnect(&mut self, relay: u8) {
        self.states.remove(&relay);
        self.assessments.remove(&relay);
        self.outdated_lists.remove(&relay);
    }

    fn list_current(&self, now: Micros) -> impl Iterator<Item = (u8, &RelayState)> {
        let states = self.states.iter().map(|(&relay, state)| (relay, state));
        states.filter(move |(_, state)| now < state.expires_at)
    }

    /// Returns whether some relay reaches a table holder and a key holder of this member.
    pub fn can_reach_holders(&self, now: Micros) -> bool {
        (self.list_current(now)).any(|(_, state)| state.reachable.has_both_kinds())
    }

    pub fn count_current(&self, now: Micros) -> usize {
        self.list_current(now).count()
    }

    pub fn is_current(&self, relay: u8, now: Micros) -> bool {
        self.list_current(now).any(|(other, _)| other == relay)
    }

    /// Selects a relay that reaches most holders, other than those in the bitmap `excluded`.
    pub fn select_relay(
        &mut self,
        is_shard: bool,
        excluded: u32,
        now: Micros,
    ) -> Option<(u8, HolderCounts)> {
        let first = [self.preferred, self.next_for_shard][usize::from(is_shard)];
        let (relay, reachable) = (self.list_current(now))
            .filter(|(relay, _)| excluded & 1 << relay == 0)
            .map(|(relay, state)| (relay, state.reachable))
            .max_by_key(|(relay, reachable)| {
                let distance = relay.wrapping_sub(first);
                (reachable.get_redundancy(), std::cmp::Reverse(distance))
            })?;
        if is_shard {
            self.next_for_shard = relay + 1;
        } else {
            self.preferred = relay;
        }
        Some((relay, reachable))
    }

    /// Returns the best coverage that `majority` relays report.
    pub fn get_coverage(&self, majority: u32, now: Micros) -> Coverage {
        let reports = self.list_current(now).map(|(_, state)| state.coverage);
        let mut reports: Vec<Coverage> = reports.collect();
        reports.sort_by_key(|coverage| coverage.ok().map(HolderCounts::get_redundancy));
        let report = reports.into_iter().nth_back(majority as usize - 1);
        report.unwrap_or(Err(Uncovered::AggregatorsUnavailable))
    }
}
