//! The oldest manifest version under whose flag keys this node's member still answers.
//!
//! Former holders keep the keys of earlier versions, and would recognize the member's flags under them.
//! Only a cover from tables of such a version needs them.

use std::collections::{BTreeMap, VecDeque};

use crate::timing::{MINIMUM_LEASE, Micros};

/// A coordinator that has not read the minimum of the newer tables uses the older ones for one lease.
/// The second lease is for storing that minimum.
const GRACE_PERIOD: Micros = 2 * MINIMUM_LEASE;

pub(super) struct FlagKeyFloor {
    /// The newest manifest version at this node's start.
    initial_version: u32,
    /// By relay: the highest manifest version of this member's tables that it has chosen.
    chosen_versions: BTreeMap<u8, u32>,
    /// Ascending versions that a majority has chosen, each with the time from which it applies.
    pending: VecDeque<(u32, Micros)>,
    min_version: u32,
}

impl FlagKeyFloor {
    pub fn new(initial_version: u32) -> Self {
        Self {
            initial_version,
            chosen_versions: BTreeMap::new(),
            pending: VecDeque::new(),
            min_version: 0,
        }
    }

    pub fn get_min_version(&self) -> u32 {
        self.min_version
    }

    /// Records that `relay` has chosen tables of `version`. Returns whether the floor has risen. Relays
    /// repeat their choice with each status, so no timer is needed.
    pub fn handle_choice(&mut self, relay: u8, version: u32, majority: u32, now: Micros) -> bool {
        let chosen = self.chosen_versions.entry(relay).or_default();
        *chosen = version.max(*chosen);
        let mut versions = Vec::from_iter(self.chosen_versions.values().copied());
        versions.sort_unstable();
        let previous = self.min_version;
        if let Some(agreed) = versions.into_iter().nth_back(majority as usize - 1)
            && agreed > self.pending.back().map_or(previous, |entry| entry.0)
        {
            // A restart must not give former holders another grace period.
            let is_new = agreed > self.initial_version;
            (self.pending).push_back((agreed, if is_new { now + GRACE_PERIOD } else { now }));
        }
        while let Some((version, _)) = self.pending.pop_front_if(|entry| entry.1 <= now) {
            self.min_version = version;
        }
        self.min_version > previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_needs_a_majority_and_a_grace_period_and_never_falls() {
        let mut floor = FlagKeyFloor::new(1);
        for (relay, version, now, expected) in [
            (0, u32::MAX, 0, 0),
            (0, u32::MAX, GRACE_PERIOD, 0),
            (1, 2, GRACE_PERIOD, 0),
            (2, 3, 2 * GRACE_PERIOD - 1, 0),
            (1, 2, 2 * GRACE_PERIOD, 2),
            (2, 1, 3 * GRACE_PERIOD, 3),
            (1, 1, 4 * GRACE_PERIOD, 3),
        ] {
            floor.handle_choice(relay, version, 2, now);
            assert_eq!(floor.get_min_version(), expected, "now = {now}");
        }
    }

    #[test]
    fn a_node_that_started_with_the_version_has_no_grace_period() {
        let mut floor = FlagKeyFloor::new(2);
        assert!(!floor.handle_choice(0, 2, 2, 0));
        assert!(floor.handle_choice(1, 2, 2, 0));
        assert_eq!(floor.get_min_version(), 2);
    }
}
