//! Chooses the path to each sibling: its own link, or the two links through another sibling.

use std::collections::{BTreeMap, BTreeSet};

/// A path through another sibling must take under half of the link's round trip, less this. Links
/// that are only busy then keep their traffic.
const DETOUR_MARGIN_MS: u64 = 500;

#[derive(Default)]
struct Link {
    last_round_trip_ms: u64,
    /// When the oldest unanswered ping was sent.
    ping_sent_at_ms: Option<u64>,
    /// The round trips that the sibling has reported for its own links.
    onward_round_trips_ms: BTreeMap<u8, u64>,
}

impl Link {
    fn get_round_trip_ms(&self, now_ms: u64) -> u64 {
        let wait_ms = (self.ping_sent_at_ms).map_or(0, |sent_at| now_ms.saturating_sub(sent_at));
        self.last_round_trip_ms.max(wait_ms)
    }
}

/// The connected links, by the sibling's number. Times are of one monotonic clock.
#[derive(Default)]
pub(super) struct Routes(BTreeMap<u8, Link>);

impl Routes {
    pub fn add_link(&mut self, peer: u8) {
        self.0.insert(peer, Link::default());
    }

    pub fn remove_link(&mut self, peer: u8) {
        self.0.remove(&peer);
    }

    /// Notes a ping on every link, and returns the round trips that it reports.
    pub fn start_pings(&mut self, now_ms: u64) -> BTreeMap<u8, u64> {
        let start_ping = |(&peer, link): (&u8, &mut Link)| {
            link.ping_sent_at_ms.get_or_insert(now_ms);
            (peer, link.get_round_trip_ms(now_ms))
        };
        self.0.iter_mut().map(start_ping).collect()
    }

    pub fn observe_ping(&mut self, peer: u8, round_trips_ms: BTreeMap<u8, u64>) {
        if let Some(link) = self.0.get_mut(&peer) {
            link.onward_round_trips_ms = round_trips_ms;
        }
    }

    pub fn observe_pong(&mut self, peer: u8, sent_at_ms: u64, now_ms: u64) {
        if let Some(link) = self.0.get_mut(&peer) {
            link.last_round_trip_ms = now_ms.saturating_sub(sent_at_ms);
            link.ping_sent_at_ms = None;
        }
    }

    /// Returns the sibling that takes the frames for `peer`, which is usually `peer` itself.
    pub fn find_next_hop(&self, peer: u8, now_ms: u64) -> Option<u8> {
        let get_cost = |(&hop, link): (&u8, &Link)| {
            let round_trip_ms = link.get_round_trip_ms(now_ms);
            if hop == peer {
                return Some((round_trip_ms, hop));
            }
            let total_ms = round_trip_ms.saturating_add(*link.onward_round_trips_ms.get(&peer)?);
            Some((
                total_ms.saturating_mul(2).saturating_add(DETOUR_MARGIN_MS),
                hop,
            ))
        };
        self.0.iter().filter_map(get_cost).min().map(|(_, hop)| hop)
    }

    /// Returns whether every link of the path to `peer` through `hop` is connected.
    pub fn has_path(&self, peer: u8, hop: u8) -> bool {
        (self.0.get(&hop))
            .is_some_and(|link| hop == peer || link.onward_round_trips_ms.contains_key(&peer))
    }

    /// Returns those of `peers` to which there is a path.
    pub fn list_reachable(&self, peers: &BTreeSet<u8>) -> BTreeSet<u8> {
        let is_reachable = |peer: &u8| self.0.keys().any(|&hop| self.has_path(*peer, hop));
        peers.iter().copied().filter(is_reachable).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has links to nodes 1 and 2, which have a link of 10 ms between them.
    fn create_routes() -> Routes {
        let mut routes = Routes::default();
        for (peer, other) in [(1, 2), (2, 1)] {
            routes.add_link(peer);
            routes.observe_ping(peer, BTreeMap::from([(0, 10), (other, 10)]));
        }
        routes
    }

    #[test]
    fn a_silent_or_slow_link_is_avoided_until_it_is_fast_again() {
        let mut routes = create_routes();
        routes.start_pings(0);
        routes.observe_pong(1, 0, 10);
        assert_eq!(routes.find_next_hop(2, 500), Some(2));
        assert_eq!(routes.find_next_hop(2, 600), Some(1));
        routes.observe_pong(2, 0, 3_000);
        assert_eq!(routes.find_next_hop(2, 3_000), Some(1));
        routes.observe_pong(2, 3_000, 3_010);
        assert_eq!(routes.find_next_hop(2, 3_010), Some(2));
    }

    #[test]
    fn a_sibling_whose_links_are_all_slow_keeps_its_own_link() {
        let mut routes = create_routes();
        routes.observe_pong(2, 0, 3_000);
        routes.observe_ping(1, BTreeMap::from([(2, 2_000)]));
        assert_eq!(routes.find_next_hop(2, 3_000), Some(2));
    }

    #[test]
    fn a_sibling_is_reachable_until_its_last_path_ends() {
        let (mut routes, peers) = (create_routes(), BTreeSet::from([1, 2]));
        routes.remove_link(2);
        assert_eq!(routes.find_next_hop(2, 0), Some(1));
        assert_eq!(routes.list_reachable(&peers), peers);
        routes.observe_ping(1, BTreeMap::from([(0, 10)]));
        assert_eq!(routes.find_next_hop(2, 0), None);
        assert_eq!(routes.list_reachable(&peers), BTreeSet::from([1]));
    }
}
