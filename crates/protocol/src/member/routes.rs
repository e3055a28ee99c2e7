//! Ranks a committee's coordinators by how soon a query through each is expected to finish.

use smallvec::SmallVec;

use super::links::{AggregatorNode, Link};
use crate::message::{MAX_SUCCESSORS, NodeBits, Status, Successors};
use crate::time::{MILLISECOND, Micros};
use crate::tuning::Tuning;

/// The longest expected time for hops 3 to 7 at which a preferred coordinator is used although
/// another is faster. With the OPRF and the slowest member, it still leaves time for a hedge.
const PREFERENCE_LIMIT: Micros = 105 * MILLISECOND;

/// A coordinator, with the times that a query through it is expected to take.
pub(super) struct Route {
    pub coordinator: AggregatorNode,
    pub is_suspect: bool,
    /// The coordinator's newest manifest version.
    pub manifest_version: u32,
    /// Hops 3 to 5.
    pub scoring_time: Micros,
    /// The same until k members count.
    pub quorum_scoring_time: Micros,
    /// Hops 6 and 7.
    pub opening_time: Micros,
    /// The acceptors whose shares arrive first.
    pub share_senders: NodeBits,
    pub successors: Successors,
}

/// Returns the routes through `links`, which belong to one committee, in order of preference.
pub(super) fn rank_routes(
    links: &[Link],
    tuning: &Tuning,
    threshold: usize,
    now: Micros,
) -> Vec<Route> {
    let nodes: SmallVec<[(&Link, &Status); 8]> = links
        .iter()
        .filter_map(|link| Some((link, link.get_live_status(now)?)))
        .collect();
    let create_route = |&(link, status): &(&Link, &Status), failed: Option<AggregatorNode>| {
        let voters = nodes
            .iter()
            .filter(|(link, status)| status.is_voting && Some(link.node) != failed);
        let mut acceptors: SmallVec<[_; 8]> = voters
            .filter_map(|&(acceptor, acceptor_status)| {
                let aggregator = acceptor.node.aggregator;
                let peer_round_trip = (*status.peer_round_trips.get(usize::from(aggregator))?)?;
                let time =
                    (Micros::from(peer_round_trip) + acceptor.round_trip) / 2 + acceptor.queue_time;
                // A slow disk changes only the order. In the opening time, one stall of every
                // disk would move the cut-off and cost responders for seconds.
                let sync_time = Micros::from(acceptor_status.sync_time);
                Some((
                    (acceptor.is_suspect(now), time + sync_time),
                    time,
                    aggregator,
                ))
            })
            .collect();
        acceptors.sort_unstable();
        let quorum_times = acceptors.get(..threshold)?.iter().map(|vote| vote.1);
        let senders = acceptors
            .iter()
            .take(threshold + usize::from(tuning.spare_share_senders));
        Some(Route {
            coordinator: link.node,
            is_suspect: link.is_suspect(now),
            manifest_version: status.manifest_version,
            scoring_time: link.round_trip / 2 + Micros::from(status.scoring_time),
            quorum_scoring_time: link.round_trip / 2 + Micros::from(status.quorum_scoring_time),
            successors: Successors::new(),
            opening_time: quorum_times.max()? + link.queue_time,
            share_senders: senders.map(|acceptor| 1 << acceptor.2).sum(),
        })
    };
    let coordinators = nodes.iter().filter(|(_, status)| status.is_coordinating);
    let mut routes: Vec<Route> = coordinators
        .clone()
        .filter_map(|node| create_route(node, None))
        .collect();
    for route in &mut routes {
        let failed = route.coordinator;
        let peers = coordinators
            .clone()
            .filter(|(link, _)| link.node != failed && !link.is_suspect(now));
        let mut successors: SmallVec<[_; 8]> = peers
            .filter_map(|node @ (link, status)| {
                let rescue = create_route(node, Some(failed))?;
                let notice_time = Micros::from(
                    (*status
                        .peer_round_trips
                        .get(usize::from(failed.aggregator))?)?,
                ) / 2;
                // A takeover starts one hop from the coordinator, and a hedge one hop from the gateway.
                let hedge_time = rescue.quorum_scoring_time + rescue.opening_time;
                let takeover_time = hedge_time - link.round_trip / 2 + notice_time;
                Some((hedge_time + takeover_time, link.node.aggregator))
            })
            .collect();
        successors.sort_unstable();
        successors.truncate(MAX_SUCCESSORS.min(tuning.successor_count.into()));
        route.successors = successors.iter().map(|successor| successor.1).collect();
    }
    // Every gateway prefers the same coordinators: the first healthy ones.
    let healthy = routes.iter().filter(|route| !route.is_suspect);
    let preferred = healthy.take(tuning.preferred_coordinator_count.unwrap_or(u8::MAX).into());
    let last_preferred = preferred.last().map(|route| route.coordinator);
    routes.sort_by_key(|route| {
        let time = route.scoring_time + route.opening_time;
        let is_preferred = time <= PREFERENCE_LIMIT && Some(route.coordinator) <= last_preferred;
        (route.is_suspect, !is_preferred, time)
    });
    routes
}
