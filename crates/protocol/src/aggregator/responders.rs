//! What a coordinator knows of member nodes: which to ask, and how long to wait for each.

use std::collections::VecDeque;

use foldhash::HashMap;
use nilhaven_manifest::{MemberId, NodeId};

use crate::consortium::Consortium;
use crate::hedge_budget::HedgeBudget;
use crate::message::{NodeBits, Ping};
use crate::time::{Micros, select_smallest};
use crate::timing::{Budget, LINK_TIMEOUT, MAX_MARGIN, MIN_MARGIN, STALL_TIMEOUT};

/// How a request, or a node, is doing against the time that members usually take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timeliness {
    OnTime,
    /// Others are asked too, but the response may still arrive in time.
    Late,
    /// Nothing waits for the response.
    Stalled,
}

/// How long a coordinator's batches usually take.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchTimes {
    /// Until k members count.
    pub quorum: Micros,
    /// The budget of the median member's queries.
    pub budget: Budget,
}

/// Tracks two quantiles of the time that responses take beyond their round trip. One estimate serves
/// all members, so timeouts follow a delay that they share, and a slow member is covered, not awaited.
#[derive(Clone, Copy)]
struct ServiceTime {
    median: Micros,
    /// The distance from the median to the seventh octile.
    spread: Micros,
}

impl ServiceTime {
    /// How far one response moves the median.
    const STEP: Micros = MIN_MARGIN / 160;

    /// Only the median takes the responses of nodes that were late already: it alone is robust to many.
    fn add_sample(&mut self, time: Micros, was_on_time: bool) {
        if was_on_time && time > self.median + self.spread {
            self.spread += 7 * Self::STEP / 4;
        } else if was_on_time {
            self.spread = self.spread.saturating_sub(Self::STEP / 4);
        }
        self.median = time.clamp(
            self.median.saturating_sub(Self::STEP),
            self.median + Self::STEP,
        );
    }

    /// For log-normal delays this is beyond the 99th percentile.
    fn get_timeout(self) -> Micros {
        self.median + (4 * self.spread).clamp(MIN_MARGIN, MAX_MARGIN)
    }
}

struct Request {
    batch_id: u64,
    sent_at: Micros,
    /// Whether the node was on time then.
    was_on_time: bool,
}

#[derive(Default)]
struct Responder {
    /// 0 while the node is disconnected.
    linked_until: Micros,
    is_ready: bool,
    manifest_version: u32,
    round_trip: Micros,
    min_round_trip: Micros,
    /// The requests that are newer than every answered one, oldest first.
    outstanding: VecDeque<Request>,
}

impl Responder {
    fn is_available(&self, now: Micros) -> bool {
        self.is_ready && now < self.linked_until
    }

    /// Judges a request of `sent_at`. An older request that is still unanswered makes it late too.
    fn get_timeliness(&self, sent_at: Micros, timeout: Micros, now: Micros) -> Timeliness {
        let oldest = self
            .outstanding
            .front()
            .map_or(sent_at, |request| request.sent_at.min(sent_at));
        match now.saturating_sub(oldest + self.round_trip) {
            _ if !self.is_available(now) => Timeliness::Stalled,
            time if time <= timeout => Timeliness::OnTime,
            time if time <= STALL_TIMEOUT => Timeliness::Late,
            _ => Timeliness::Stalled,
        }
    }
}

/// The nodes of one member.
#[derive(Default)]
struct Replicas {
    /// Indexed by node number.
    nodes: Vec<Responder>,
    /// The node that gets batches first. Staying with it keeps its timeliness current.
    preferred: usize,
    /// When a node last said that it was ready.
    ready_at: Option<Micros>,
    /// The latest sending time among the requests that any node has answered.
    answered_through: Micros,
    /// Whether even that answer came after the stall timeout, so that no node of the member is faster.
    is_slow: bool,
    /// When the member was found to be slow. Its other nodes are tried again a link timeout later.
    slow_since: Micros,
}

/// All member nodes that have pinged this coordinator.
pub(super) struct Responders {
    members: HashMap<MemberId, Replicas>,
    pub hedge_budget: HedgeBudget,
    /// Whether so many connected members are late that the cause is more likely the network. Covering them all
    /// would multiply the traffic.
    pub is_congested: bool,
    service_time: ServiceTime,
    /// When the last response arrived on time.
    on_time_response_at: Micros,
    /// Differs between coordinators, so that they spread over a member's nodes.
    first_preference: usize,
}

impl Responders {
    pub fn new(first_preference: usize) -> Self {
        Self {
            members: HashMap::default(),
            hedge_budget: HedgeBudget::default(),
            is_congested: false,
            service_time: ServiceTime {
                median: MIN_MARGIN / 2,
                spread: MIN_MARGIN / 2,
            },
            on_time_response_at: 0,
            first_preference,
        }
    }

    fn list_nodes(&self, member: MemberId) -> &[Responder] {
        self.members
            .get(&member)
            .map_or(&[], |replicas| &replicas.nodes)
    }

    fn get_node_mut(&mut self, member: MemberId, node: u8) -> Option<&mut Responder> {
        self.members
            .get_mut(&member)?
            .nodes
            .get_mut(usize::from(node))
    }

    pub fn handle_ping(&mut self, member: MemberId, node: u8, ping: &Ping, now: Micros) {
        let replicas = self.members.entry(member).or_insert_with(|| Replicas {
            preferred: self.first_preference,
            ..Replicas::default()
        });

        let number = usize::from(node);
        if replicas.nodes.len() <= number {
            replicas.nodes.resize_with(number + 1, Responder::default);
        }
        let node = &mut replicas.nodes[number];
        node.linked_until = now + LINK_TIMEOUT;
        node.is_ready = ping.is_responder_ready && ping.round_trip.is_some();
        node.manifest_version = ping.manifest_version;
        node.round_trip = ping.round_trip.unwrap_or_default().into();
        node.min_round_trip = ping.min_round_trip.into();
        // Forgetting a lost request lets the node be tried again.
        node.outstanding
            .retain(|request| now < request.sent_at + LINK_TIMEOUT);
        replicas.is_slow &= now < replicas.slow_since + LINK_TIMEOUT;
        replicas.ready_at = node.is_ready.then_some(now).or(replicas.ready_at);
    }

    pub fn handle_response(&mut self, member: MemberId, node: u8, batch_id: u64, now: Micros) {
        let Some(node) = self.get_node_mut(member, node) else {
            return;
        };
        let index = node
            .outstanding
            .iter()
            .position(|request| request.batch_id == batch_id);
        let Some(request) = index.and_then(|index| node.outstanding.drain(..=index).next_back())
        else {
            return;
        };
        let time = now.saturating_sub(request.sent_at + node.round_trip);
        let replicas = self.members.entry(member).or_default();
        if request.sent_at > replicas.answered_through {
            if !replicas.is_slow {
                replicas.slow_since = now;
            }
            (replicas.answered_through, replicas.is_slow) = (request.sent_at, time > STALL_TIMEOUT);
        }
        self.service_time.add_sample(time, request.was_on_time);
        if time <= self.service_time.get_timeout() {
            self.on_time_response_at = now;
        }
    }

    /// Stops asking `node` until its next ping says that it is ready.
    pub fn handle_decline(&mut self, member: MemberId, node: u8) {
        if let Some(node) = self.get_node_mut(member, node) {
            node.is_ready = false;
        }
    }

    pub fn handle_disconnect(&mut self, member: MemberId, node: u8) {
        if let Some(node) = self.get_node_mut(member, node) {
            *node = Responder::default();
        }
    }

    /// Picks the most timely available node of `member` among `candidates` that holds `manifest_version`.
    pub fn select_node(
        &self,
        member: MemberId,
        candidates: NodeBits,
        manifest_version: u32,
        now: Micros,
    ) -> Option<(Timeliness, u8)> {
        let replicas = self.members.get(&member)?;
        let (node_count, timeout) = (replicas.nodes.len(), self.service_time.get_timeout());
        let mut best: Option<(Timeliness, u8)> = None;
        for offset in 0..node_count {
            let number = (replicas.preferred + offset) % node_count;
            let node = &replicas.nodes[number];
            if candidates & (1 << number) == 0
                || !node.is_available(now)
                || node.manifest_version < manifest_version
            {
                continue;
            }
            let candidate = (node.get_timeliness(now, timeout, now), number as u8);
            if candidate.0 == Timeliness::OnTime || replicas.is_slow {
                return Some(candidate);
            }
            best = best
                .filter(|best| best.0 <= candidate.0)
                .or(Some(candidate));
        }
        best
    }

    /// Returns whether the latest answer of `member` was far too late, so that the next will probably be too.
    pub fn is_slow(&self, member: MemberId) -> bool {
        self.members
            .get(&member)
            .is_some_and(|replicas| replicas.is_slow)
    }

    /// Makes `node` the first to get the later batches of `member`.
    pub fn prefer_node(&mut self, member: MemberId, node: u8) {
        self.members.entry(member).or_default().preferred = node.into();
    }

    /// Records that `node` has been sent a batch.
    pub fn start_request(&mut self, member: MemberId, node: u8, batch_id: u64, now: Micros) {
        let was_on_time = self.get_timeliness(member, node, now, now) == Timeliness::OnTime;
        if let Some(node) = self.get_node_mut(member, node) {
            node.outstanding.push_back(Request {
                batch_id,
                sent_at: now,
                was_on_time,
            });
        }
    }

    /// Judges an unanswered request that was sent to `node` at `sent_at`.
    pub fn get_timeliness(
        &self,
        member: MemberId,
        node: u8,
        sent_at: Micros,
        now: Micros,
    ) -> Timeliness {
        let node = self.list_nodes(member).get(usize::from(node));
        node.map_or(Timeliness::Stalled, |node| {
            node.get_timeliness(sent_at, self.service_time.get_timeout(), now)
        })
    }

    /// Returns the round trip to the nearest available node of `member`.
    pub fn get_round_trip(&self, member: MemberId, now: Micros) -> Option<Micros> {
        let available = self
            .list_nodes(member)
            .iter()
            .filter(|node| node.is_available(now));
        available.map(|node| node.round_trip).min()
    }

    /// Returns the usual time from sending a batch to the response of `member`, if it is available.
    pub fn get_response_time(&self, member: MemberId, now: Micros) -> Option<Micros> {
        Some(self.get_round_trip(member, now)? + self.service_time.median)
    }

    /// Returns whether `member` is available, and has not fallen silent while others were on time. A
    /// pause of this coordinator makes all members late at once, and so makes none unresponsive.
    pub fn is_responsive(&self, member: MemberId, now: Micros) -> bool {
        let Some(replicas) = self.members.get(&member) else {
            return false;
        };
        let timeout = self.service_time.get_timeout();
        let is_silent = |node: &Responder| {
            node.outstanding
                .front()
                .is_some_and(|request| request.sent_at > replicas.answered_through)
                && (node.get_timeliness(now, timeout, now) == Timeliness::Stalled
                    || node.get_timeliness(now, timeout, self.on_time_response_at)
                        != Timeliness::OnTime)
        };
        let mut available = replicas.nodes.iter().filter(|node| node.is_available(now));
        available.clone().next().is_some() && !available.any(is_silent)
    }

    /// Returns when a node of `member` last said that it was ready.
    pub fn get_ready_time(&self, member: MemberId) -> Option<Micros> {
        self.members.get(&member)?.ready_at
    }

    /// Returns the nodes of `member` that have pinged recently.
    pub fn get_linked(&self, member: MemberId, now: Micros) -> NodeBits {
        let nodes = self.list_nodes(member).iter().enumerate();
        nodes
            .map(|(number, node)| NodeBits::from(now < node.linked_until) << number)
            .sum()
    }

    /// Returns all nodes that have pinged recently, in no fixed order.
    pub fn list_linked(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        self.members.keys().flat_map(move |&member| {
            crate::message::list_nodes(self.get_linked(member, now))
                .map(move |node| NodeId::Member { member, node })
        })
    }

    pub fn estimate_batch_times(&self, consortium: &Consortium, now: Micros) -> BatchTimes {
        let members = &consortium.manifest.members;
        let round_trips = Vec::from_iter(
            members
                .iter()
                .map(|member| self.get_round_trip(member.id, now)),
        );
        let counting_round_trips = consortium.cohort_indices.iter().filter_map(|&cohort| {
            let mut mates = consortium.cohorts[cohort].iter();
            mates.try_fold(0, |longest, &mate| Some(round_trips[mate]?.max(longest)))
        });
        let quorum = select_smallest(
            counting_round_trips,
            consortium.manifest.min_responders.into(),
        );
        let get_percentile = |values: &[Option<Micros>], percent: usize| {
            let values = values.iter().flatten().copied();
            select_smallest(values.clone(), (values.count() * percent).div_ceil(100))
                .unwrap_or_default()
        };
        let min_round_trips = Vec::from_iter(members.iter().map(|member| {
            let available = self
                .list_nodes(member.id)
                .iter()
                .filter(|node| node.is_available(now));
            available.map(|node| node.min_round_trip).min()
        }));
        let (longest, service_time) = (
            get_percentile(&round_trips, 95),
            self.service_time.median + self.service_time.spread,
        );
        BatchTimes {
            quorum: quorum.unwrap_or(longest) + service_time,
            budget: Budget {
                quorum_round_trip: get_percentile(&min_round_trips, 50),
                member_round_trip: get_percentile(&min_round_trips, 95),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    #[test]
    fn the_timeout_follows_a_shared_delay_and_ignores_a_slow_minority() {
        let mut time = Responders::new(0).service_time;
        let mut add_samples = |samples_ms: [Micros; 5]| {
            for sample_ms in samples_ms.repeat(1_000) {
                time.add_sample(sample_ms * MILLISECOND, sample_ms < 300);
            }
            time.get_timeout() / MILLISECOND
        };
        assert!((11..=13).contains(&add_samples([2, 3, 4, 5, 300])));
        assert!((41..=43).contains(&add_samples([32, 33, 34, 35, 300])));
    }
}
