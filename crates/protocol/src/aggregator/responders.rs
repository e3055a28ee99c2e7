//! What a coordinator knows of member nodes: which to ask, and how long to wait for each.

use std::collections::VecDeque;

use foldhash::HashMap;
use nilhaven_manifest::{MemberId, NodeId};

use crate::consortium::Consortium;
use crate::hedge_budget::HedgeBudget;
use crate::message::{NodeBits, Ping};
use crate::time::{LINK_TIMEOUT, MILLISECOND, Micros, SECOND, select_smallest};

/// When an unanswered request is forgotten, so that its node is tried again.
const REQUEST_LIFETIME: Micros = 2 * SECOND;

/// How far one response moves [`Responders::common_delay`].
const COMMON_DELAY_STEP: Micros = 200;

/// How far a member's lowest response time rises with each update: 12 ms in a minute.
const BEST_TIME_DRIFT: Micros = 20;
/// How much slower than the median a far member is at least.
const FAR_MEMBER_MARGIN: Micros = 5 * MILLISECOND;

/// How long a coordinator's batches usually take.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchTimes {
    /// Until nine members of ten have answered.
    pub usual: Micros,
    /// Until k members count.
    pub quorum: Micros,
    /// The response time from which a member is among the few that decide when a batch closes.
    pub far: Micros,
    /// How much slower than at its recent best the median member answers.
    pub excess: Micros,
}

/// Estimates how long a member takes to score a batch, beyond the round trip.
struct ScoringTimes {
    samples: VecDeque<Micros>,
    median: Micros,
    /// The time after which a request is overdue.
    timeout: Micros,
    last_outlier_at: Micros,
}

impl Default for ScoringTimes {
    fn default() -> Self {
        Self {
            samples: VecDeque::new(),
            median: 5 * MILLISECOND,
            timeout: 30 * MILLISECOND,
            last_outlier_at: 0,
        }
    }
}

impl ScoringTimes {
    const SAMPLE_COUNT: usize = 64;
    const UPDATE_INTERVAL: usize = 8;
    /// The end of a stall releases many late responses at once, and they count as one sample. A
    /// member that has really become slower sends them steadily, and moves the estimate.
    const OUTLIER_INTERVAL: Micros = 25 * MILLISECOND;
    const MARGINS: (Micros, Micros) = (8 * MILLISECOND, 40 * MILLISECOND);

    fn add_sample(&mut self, scoring_time: Micros, now: Micros) {
        if scoring_time > self.timeout {
            if now < self.last_outlier_at + Self::OUTLIER_INTERVAL {
                return;
            }
            self.last_outlier_at = now;
        }
        self.samples.push_back(scoring_time);
        if !self.samples.len().is_multiple_of(Self::UPDATE_INTERVAL) {
            return;
        }
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.median = sorted[sorted.len() / 2];
        // For log-normal delays this is near the 99th percentile, which 64 samples cannot show.
        let margin = 3 * (sorted[sorted.len() * 7 / 8] - self.median);
        self.timeout = self.median + margin.clamp(Self::MARGINS.0, Self::MARGINS.1);
        if self.samples.len() == Self::SAMPLE_COUNT {
            self.samples.drain(..Self::UPDATE_INTERVAL);
        }
    }
}

#[derive(Default)]
struct Responder {
    /// `None` while the node is disconnected.
    heard_at: Option<Micros>,
    is_ready: bool,
    manifest_version: u32,
    round_trip: Micros,
    /// The batch ID and sending time of each unanswered request, oldest first.
    outstanding: VecDeque<(u64, Micros)>,
    /// The latest sending time among answered requests.
    answered_through: Micros,
}

impl Responder {
    fn is_linked(&self, now: Micros) -> bool {
        self.heard_at.is_some_and(|time| now < time + LINK_TIMEOUT)
    }

    fn is_available(&self, now: Micros) -> bool {
        self.is_ready && self.is_linked(now)
    }

    /// A node is stalled if a request is overdue and no later one has been answered.
    fn is_stalled(&self, timeout: Micros, now: Micros) -> bool {
        let mut sending_times = self.outstanding.iter().map(|request| request.1);
        sending_times
            .find(|&sent_at| sent_at > self.answered_through)
            .is_some_and(|sent_at| now > sent_at + self.round_trip + timeout)
    }
}

/// The nodes of one member.
#[derive(Default)]
pub(super) struct Replicas {
    /// Indexed by node number.
    nodes: Vec<Responder>,
    /// The node that answered last. Staying with it keeps its stall state current.
    preferred: usize,
    times: ScoringTimes,
    /// The lowest recent response time.
    best_time: Option<Micros>,
}

impl Replicas {
    pub fn is_available(&self, now: Micros) -> bool {
        self.nodes.iter().any(|node| node.is_available(now))
    }

    pub fn get_linked(&self, now: Micros) -> NodeBits {
        let nodes = self.nodes.iter().enumerate();
        nodes
            .map(|(number, node)| NodeBits::from(node.is_linked(now)) << number)
            .sum()
    }

    /// Returns the usual time from sending a batch to the member's response.
    pub fn get_response_time(&self, now: Micros) -> Option<Micros> {
        let available = self.nodes.iter().filter(|node| node.is_available(now));
        Some(available.map(|node| node.round_trip).min()? + self.times.median)
    }

    /// Returns how far the usual response time is above its recent lowest.
    fn update_excess_time(&mut self, now: Micros) -> Option<Micros> {
        let time = self.get_response_time(now)?;
        let best_time = self
            .best_time
            .map_or(time, |best| time.min(best + BEST_TIME_DRIFT));
        self.best_time = Some(best_time);
        Some(time - best_time)
    }

    /// Picks an available node outside `asked` that holds `manifest_version`. A stalled node is picked
    /// only for a batch's first request, in case its stall ends. `slack` extends the timeout.
    pub fn select_node(
        &self,
        manifest_version: u32,
        asked: NodeBits,
        slack: Micros,
        now: Micros,
    ) -> Option<u8> {
        let node_count = self.nodes.len();
        let mut candidates = (0..node_count)
            .map(|offset| (self.preferred + offset) % node_count)
            .filter(|&number| {
                let node = &self.nodes[number];
                asked & (1 << number) == 0
                    && node.is_available(now)
                    && node.manifest_version >= manifest_version
            });
        let number = candidates
            .clone()
            .find(|&number| !self.nodes[number].is_stalled(self.times.timeout + slack, now))
            .or_else(|| candidates.next().filter(|_| asked == 0))?;
        Some(number as u8)
    }

    /// Records a request to `node`. Later batches go first to the node that this batch went to first.
    pub fn start_request(&mut self, node: u8, batch_id: u64, is_first: bool, now: Micros) {
        if is_first {
            self.preferred = node.into();
        }
        self.nodes[usize::from(node)]
            .outstanding
            .push_back((batch_id, now));
    }

    /// Returns when the response to a request sent to `node` at `sent_at` is expected, or `None` if
    /// it is not worth waiting for.
    pub fn get_expected_time(
        &self,
        node: u8,
        sent_at: Micros,
        slack: Micros,
        now: Micros,
    ) -> Option<Micros> {
        let timeout = self.times.timeout + slack;
        let node = &self.nodes[usize::from(node)];
        let is_on_time = node.is_available(now)
            && now <= sent_at + node.round_trip + timeout
            && !node.is_stalled(timeout, now);
        is_on_time.then_some(sent_at + node.round_trip + self.times.median)
    }

    /// Returns how much later than usual the response is, if it answers a known request.
    fn handle_response(&mut self, node: u8, batch_id: u64, now: Micros) -> Option<Micros> {
        let node = self.nodes.get_mut(usize::from(node))?;
        let index = node
            .outstanding
            .iter()
            .position(|request| request.0 == batch_id)?;
        let (_, sent_at) = node.outstanding.remove(index)?;
        node.answered_through = node.answered_through.max(sent_at);
        let scoring_time = now.saturating_sub(sent_at + node.round_trip);
        let delay = scoring_time.saturating_sub(self.times.median);
        self.times.add_sample(scoring_time, now);
        Some(delay)
    }

    /// Stops asking `node` until its next ping says that it is ready.
    pub fn handle_decline(&mut self, node: u8, batch_id: u64) {
        if let Some(node) = self.nodes.get_mut(usize::from(node)) {
            node.is_ready = false;
            node.outstanding.retain(|request| request.0 != batch_id);
        }
    }

    pub fn handle_disconnect(&mut self, node: u8) {
        if let Some(node) = self.nodes.get_mut(usize::from(node)) {
            *node = Responder::default();
        }
    }
}

/// All member nodes that have pinged this coordinator.
pub(super) struct Responders {
    pub members: HashMap<MemberId, Replicas>,
    pub hedge_budget: HedgeBudget,
    /// How much later than usual two thirds of all members' recent responses have been.
    pub common_delay: Micros,
    /// Differs between coordinators, so that they spread over a member's nodes.
    first_preference: usize,
}

impl Responders {
    pub fn new(first_preference: usize) -> Self {
        Self {
            members: HashMap::default(),
            hedge_budget: HedgeBudget::default(),
            common_delay: 0,
            first_preference,
        }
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
        node.heard_at = Some(now);
        node.is_ready = ping.is_responder_ready && ping.round_trip.is_some();
        node.manifest_version = ping.manifest_version;
        node.round_trip = ping.round_trip.unwrap_or_default().into();
        node.outstanding
            .retain(|request| now < request.1 + REQUEST_LIFETIME);
    }

    pub fn handle_response(&mut self, member: MemberId, node: u8, batch_id: u64, now: Micros) {
        let replicas = self.members.get_mut(&member);
        self.common_delay =
            match replicas.and_then(|replicas| replicas.handle_response(node, batch_id, now)) {
                Some(delay) if delay > self.common_delay => self.common_delay + COMMON_DELAY_STEP,
                Some(_) => self.common_delay.saturating_sub(2 * COMMON_DELAY_STEP),
                None => return,
            };
    }

    pub fn is_available(&self, member: MemberId, now: Micros) -> bool {
        let replicas = self.members.get(&member);
        replicas.is_some_and(|replicas| replicas.is_available(now))
    }

    /// Returns the nodes that have pinged recently, in ascending order.
    pub fn list_linked(&self, now: Micros) -> Vec<NodeId> {
        let mut linked = Vec::new();
        for (&member, replicas) in &self.members {
            let nodes = (0..)
                .zip(&replicas.nodes)
                .filter(|(_, node)| node.is_linked(now));
            linked.extend(nodes.map(|(node, _)| NodeId::Member { member, node }));
        }
        linked.sort_unstable();
        linked
    }

    /// Returns the current estimates. [`BEST_TIME_DRIFT`] assumes one call about every 100 ms.
    pub fn estimate_batch_times(&mut self, consortium: &Consortium, now: Micros) -> BatchTimes {
        let excess_times: Vec<Micros> = (self.members.values_mut())
            .filter_map(|replicas| replicas.update_excess_time(now))
            .collect();
        let median_rank = excess_times.len().div_ceil(2);
        let members = &consortium.manifest.members;
        let get_time =
            |&index: &usize| self.members.get(&members[index].id)?.get_response_time(now);
        let (mut member_times, mut counting_times) = (Vec::new(), Vec::new());
        for cohort in &consortium.cohorts {
            let times = cohort.iter().map(get_time);
            member_times.extend(times.clone().flatten());
            if times.clone().all(|time| time.is_some()) {
                counting_times.extend(std::iter::repeat_n(
                    times.flatten().max().unwrap_or_default(),
                    cohort.len(),
                ));
            }
        }
        member_times.sort_unstable();
        let get_percentile = |percent: usize| {
            let time = member_times.get(member_times.len() * percent / 100);
            time.copied().unwrap_or_default()
        };
        let usual = get_percentile(90);
        let quorum = select_smallest(
            counting_times.into_iter(),
            consortium.manifest.min_responders.into(),
        );
        BatchTimes {
            usual,
            quorum: quorum.unwrap_or(usual),
            far: get_percentile(84).max(get_percentile(50) + FAR_MEMBER_MARGIN),
            excess: select_smallest(excess_times.into_iter(), median_rank).unwrap_or_default(),
        }
    }
}
