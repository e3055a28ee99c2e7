//! What a member node knows of the aggregator nodes, and which of them it prefers.

use std::collections::{BTreeMap, VecDeque};

use nilhaven_manifest::NodeId;
use smallvec::SmallVec;

use crate::message::{NodeBits, Status};
use crate::time::{
    LINK_TIMEOUT, MILLISECOND, Micros, Now, RoundTripEstimator, select_median_clock,
    select_smallest,
};

use crate::tuning::Tuning;

/// The longest expected time for hops 3 to 7 at which a preferred coordinator is used although
/// another is faster. With the OPRF and the slowest member, it still leaves time for a hedge.
const PREFERENCE_LIMIT: Micros = 105 * MILLISECOND;

/// The address of an aggregator node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AggregatorNode {
    /// The committee's number.
    pub committee: u8,
    /// The organization's number.
    pub aggregator: u8,
}

impl AggregatorNode {
    /// Returns the address of `node`, if it is an aggregator node.
    pub fn from_node_id(node: NodeId) -> Option<Self> {
        match node {
            NodeId::Aggregator {
                aggregator,
                committee,
            } => Some(Self {
                committee,
                aggregator,
            }),
            NodeId::Member { .. } => None,
        }
    }
}

impl From<AggregatorNode> for NodeId {
    fn from(
        AggregatorNode {
            committee,
            aggregator,
        }: AggregatorNode,
    ) -> Self {
        Self::Aggregator {
            aggregator,
            committee,
        }
    }
}

/// Whether an OPRF server's key share has been checked on the current connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyState {
    /// Not yet: the server is not used.
    #[default]
    Unverified,
    /// The last check passed.
    Verified,
    /// The last check failed: the server is not used.
    Wrong,
}

/// What a member's operator may see of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkHealth {
    /// The round-trip time, if the node has answered a recent ping.
    pub round_trip: Option<Micros>,
    /// Whether the node's acceptor votes.
    pub is_voting: bool,
    /// The state of the node's OPRF key share.
    pub key_state: KeyState,
}

/// One connected aggregator node.
#[derive(Default)]
pub(super) struct Link {
    /// The last status, and the local time of its arrival.
    status: Option<(Status, Micros)>,
    round_trip: RoundTripEstimator,
    /// The node's monotonic clock in recent statuses, less the local one at their arrival.
    clock_differences: VecDeque<i64>,
    pub key_state: KeyState,
    /// Whether a request is overdue and nothing has arrived since.
    pub is_lagging: bool,
    /// The node's last [`Status::queue_time`].
    pub queue_time: Micros,
}

impl Link {
    const CLOCK_SAMPLE_COUNT: usize = 8;

    pub fn get_round_trip(&self) -> Option<Micros> {
        self.round_trip.get()
    }

    /// Returns the status and the round-trip time, if the node has been heard recently.
    fn get_live(&self, now: Micros) -> Option<(&Status, Micros)> {
        let (status, heard_at) = self.status.as_ref()?;
        (now < heard_at + LINK_TIMEOUT).then_some((status, self.round_trip.get()?))
    }

    pub fn handle_status(&mut self, status: Status, now: Micros) {
        if let Some(round_trip) = status.echo.and_then(|echo| now.checked_sub(echo)) {
            self.round_trip.add_sample(round_trip);
        }
        if self.clock_differences.len() == Self::CLOCK_SAMPLE_COUNT {
            self.clock_differences.pop_front();
        }
        self.clock_differences
            .push_back(status.now.monotonic.wrapping_sub(now) as i64);
        self.queue_time = status.queue_time.into();
        self.status = Some((status, now));
    }

    /// Converts a local time to the node's monotonic clock, so that a deadline covers the time that
    /// a request spends in queues. The largest difference comes from the least delayed status.
    pub fn convert_time(&self, local_time: Micros) -> Micros {
        let difference = self
            .clock_differences
            .iter()
            .max()
            .copied()
            .unwrap_or_default();
        (local_time + self.round_trip.get().unwrap_or_default() / 2)
            .saturating_add_signed(difference)
    }

    pub fn get_health(&self, now: Micros) -> LinkHealth {
        let live = self.get_live(now);
        LinkHealth {
            round_trip: live.map(|(_, round_trip)| round_trip),
            is_voting: live.is_some_and(|(status, _)| status.is_voting),
            key_state: self.key_state,
        }
    }
}

/// A coordinator, with the times that a query through it is expected to take.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub coordinator: AggregatorNode,
    pub is_suspect: bool,
    /// Hops 3 to 5.
    pub scoring_time: Micros,
    /// Hops 6 and 7.
    pub opening_time: Micros,
    /// The acceptors whose shares arrive first.
    pub share_senders: NodeBits,
}

/// Every connected aggregator node.
#[derive(Default)]
pub(super) struct Links {
    pub links: BTreeMap<AggregatorNode, Link>,
    pub tuning: Tuning,
    /// The number of members in the manifest version of the last query.
    pub member_count: usize,
}

impl Links {
    fn list_live(
        &self,
        now: Micros,
    ) -> impl Iterator<Item = (AggregatorNode, &Status, Micros)> + Clone {
        self.links.iter().filter_map(move |(&node, link)| {
            let (status, round_trip) = link.get_live(now)?;
            Some((node, status, round_trip))
        })
    }

    /// Returns whether `node` has failed, in its own view or in that of enough of its peers. One
    /// peer alone may only have lost its own link to it.
    pub fn is_suspect(&self, node: AggregatorNode, threshold: usize, now: Micros) -> bool {
        let suspects = |status: &Status, aggregator: u8| status.suspected & (1 << aggregator) != 0;
        let Some((status, _)) = self.links.get(&node).and_then(|link| link.get_live(now)) else {
            return true;
        };
        let committee = AggregatorNode {
            aggregator: 0,
            ..node
        }..=AggregatorNode {
            aggregator: u8::MAX,
            ..node
        };
        let peers = self
            .links
            .range(committee)
            .filter_map(|(_, link)| link.get_live(now));
        let report_count = peers
            .filter(|(peer, _)| suspects(peer, node.aggregator))
            .count();
        suspects(status, node.aggregator) || report_count >= (threshold - 1).clamp(1, 2)
    }

    /// Returns the best verified OPRF server of an organization outside `asked`. `spread` picks
    /// among an organization's nodes.
    pub fn select_oprf_server(
        &self,
        asked: NodeBits,
        spread: u64,
        threshold: usize,
        now: Micros,
    ) -> Option<AggregatorNode> {
        let committee_count = self.links.last_key_value()?.0.committee + 1;
        let first_committee = (spread % u64::from(committee_count)) as u8;
        let servers = self.list_live(now).filter(|(node, ..)| {
            asked & (1 << node.aggregator) == 0 && self.links[node].key_state == KeyState::Verified
        });
        let best = servers.min_by_key(|&(node, _, round_trip)| {
            let link = &self.links[&node];
            let is_doubtful = link.is_lagging || self.is_suspect(node, threshold, now);
            (
                is_doubtful,
                node.committee != first_committee,
                round_trip + link.queue_time,
            )
        });
        best.map(|(node, ..)| node)
    }

    /// Returns the best coordinator of `committee` outside `excluded`.
    pub fn select_route(
        &self,
        committee: u8,
        excluded: NodeBits,
        manifest_version: u32,
        threshold: usize,
        now: Micros,
    ) -> Option<Route> {
        let nodes: SmallVec<[_; 8]> = self
            .list_live(now)
            .filter(|(node, ..)| node.committee == committee)
            .map(|(node, status, round_trip)| {
                (
                    node,
                    status,
                    round_trip,
                    self.is_suspect(node, threshold, now),
                )
            })
            .collect();
        let routes = nodes
            .iter()
            .filter_map(|&(coordinator, status, round_trip, is_suspect)| {
                if excluded & (1 << coordinator.aggregator) != 0
                    || !status.is_coordinating
                    || status.manifest_version < manifest_version
                {
                    return None;
                }
                let voters = nodes.iter().filter(|(_, status, ..)| status.is_voting);
                let mut acceptors: SmallVec<[_; 8]> = voters
                    .filter_map(
                        |&(acceptor, acceptor_status, gateway_round_trip, is_suspect)| {
                            let peer_round_trip = (*status
                                .peer_round_trips
                                .get(usize::from(acceptor.aggregator))?)?;
                            let time = (Micros::from(peer_round_trip) + gateway_round_trip) / 2
                                + self.links[&acceptor].queue_time;
                            // A slow disk changes only the order. In the opening time, one stall of every
                            // disk would move the cut-off and cost responders for seconds.
                            let rank = (is_suspect, time + Micros::from(acceptor_status.sync_time));
                            Some((rank, time, acceptor.aggregator))
                        },
                    )
                    .collect();
                acceptors.sort_unstable();
                let senders = acceptors
                    .iter()
                    .take(threshold + usize::from(self.tuning.spare_share_senders));
                Some(Route {
                    coordinator,
                    is_suspect,
                    scoring_time: round_trip / 2 + Micros::from(status.scoring_time),
                    opening_time: acceptors
                        .get(..threshold)?
                        .iter()
                        .map(|acceptor| acceptor.1)
                        .max()?
                        + self.links[&coordinator].queue_time,
                    share_senders: senders.map(|acceptor| 1 << acceptor.2).sum(),
                })
            });
        // Every gateway prefers the same coordinators: the first healthy ones.
        let healthy = nodes
            .iter()
            .filter(|(_, status, _, is_suspect)| status.is_coordinating && !is_suspect);
        let last_preferred = healthy
            .take(
                self.tuning
                    .get_preferred_coordinator_count(self.member_count),
            )
            .last();
        routes.min_by_key(|route| {
            let time = route.scoring_time + route.opening_time;
            // A hedge takes the fastest route.
            let is_preferred = excluded == 0
                && time <= PREFERENCE_LIMIT
                && last_preferred.is_some_and(|last| route.coordinator <= last.0);
            (route.is_suspect, !is_preferred, time)
        })
    }

    /// Applies `read` to each live link, its status and that status's age, and returns each organization's largest value.
    fn read_organizations(
        &self,
        now: Micros,
        read: impl Fn(&Link, &Status, Micros) -> u64,
    ) -> impl Iterator<Item = u64> + Clone {
        let mut values = [None; NodeBits::BITS as usize];
        for (node, link) in &self.links {
            if let Some((status, heard_at)) = &link.status
                && now < heard_at + LINK_TIMEOUT
            {
                let value = &mut values[usize::from(node.aggregator)];
                *value = (*value).max(Some(read(link, status, now.saturating_sub(*heard_at))));
            }
        }
        values.into_iter().flatten()
    }

    /// Returns the queueing time that a quorum of organizations stays within.
    pub fn get_queue_time(&self, threshold: usize, now: Micros) -> Micros {
        let queue_times = self.read_organizations(now, |link, _, _| link.queue_time);
        select_smallest(queue_times, threshold).unwrap_or_default()
    }

    /// Returns the median of the aggregators' wall clocks, or the local clock without a quorum.
    pub fn get_committee_unix_ms(&self, threshold: usize, now: Now) -> u64 {
        let readings = self.read_organizations(now.monotonic, |_, status, age| {
            status.now.unix_ms.saturating_add(age / MILLISECOND)
        });
        select_median_clock(readings, threshold).unwrap_or(now.unix_ms)
    }

    /// Returns the bounds that a majority of organizations vouches for on the longest outage of a
    /// neighbour: 0 if there is none, and `None` if no majority is heard.
    pub fn get_neighbour_outage(&self, threshold: usize, now: Micros) -> Option<[Micros; 2]> {
        let select_bound = |is_upper: bool| {
            let outages = self.read_organizations(now, |_, status, age| {
                if is_upper && status.has_unseen_neighbour {
                    return Micros::MAX;
                }
                status
                    .neighbour_outage
                    .map_or(0, |outage| outage.saturating_add(age))
            });
            let rank = (outages.clone().count() + 1).checked_sub(threshold)?;
            select_smallest(outages, rank)
        };
        Some([select_bound(false)?, select_bound(true)?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acceptors_with_slow_disks_are_the_last_to_be_asked_for_shares() {
        let mut links = Links::default();
        links.tuning.spare_share_senders = 1;
        for (aggregator, sync_time) in (0..).zip([400_000, 300_000, 0, 0, 0]) {
            let status = Status {
                echo: Some(0),
                now: Now {
                    monotonic: 0,
                    unix_ms: 0,
                },
                manifest_version: 1,
                is_voting: true,
                is_coordinating: true,
                suspected: 0,
                peer_round_trips: vec![Some(10_000); 5],
                scoring_time: 0,
                queue_time: 0,
                sync_time,
                neighbour_outage: None,
                has_unseen_neighbour: false,
            };
            let node = AggregatorNode {
                committee: 0,
                aggregator,
            };
            links
                .links
                .entry(node)
                .or_default()
                .handle_status(status, 10_000);
        }
        let route = links.select_route(0, 0, 1, 3, 10_000).unwrap();
        assert_eq!(route.share_senders & 0b11101, 0b11100);
        assert_eq!(route.opening_time, 10_000);
    }
}
