//! Ordered links with fixed round trips, and scoring delays, as a workload file describes them.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{AggregatorMessage, Message};
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_scoring::ScoringInjection;
use rand::RngExt as _;
use rand_distr::LogNormal;

use crate::{Frame, SimulationRng};

/// The delays of a network and its scorers.
#[derive(Clone, Debug)]
pub struct Delays {
    /// The uniform range from which each pair of organizations draws its round-trip time.
    pub round_trips: [Micros; 2],
    /// The upper bound of a uniform extra delay of each frame.
    pub jitter: Micros,
    /// The scorers. Its `member` and `node` are ignored.
    pub scoring: ScoringInjection,
}

pub(crate) struct LinkModel {
    delays: Delays,
    /// Added to every frame.
    pub extra_delay: Micros,
    /// By pair of organizations, each named by its first node.
    round_trips: BTreeMap<[NodeId; 2], Micros>,
    /// When the last frame from one node to another arrives.
    last_arrivals: BTreeMap<[NodeId; 2], Micros>,
}

fn get_first_node(node: NodeId) -> NodeId {
    match node {
        NodeId::Member { member, .. } => NodeId::Member { member, node: 0 },
        NodeId::Aggregator { aggregator, .. } => NodeId::Aggregator {
            aggregator,
            committee: 0,
        },
    }
}

impl LinkModel {
    pub fn new(delays: Delays, nodes: &[NodeId], rng: &mut SimulationRng) -> Self {
        let [low, high] = delays.round_trips;
        let mut round_trips = BTreeMap::new();
        for (&first, &second) in itertools::iproduct!(nodes, nodes) {
            let [first, second] = [first, second].map(get_first_node);
            if first < second && !round_trips.contains_key(&[first, second]) {
                let round_trip = rng.random_range(low..=high);
                round_trips.extend([([first, second], round_trip), ([second, first], round_trip)]);
            }
        }
        Self {
            delays,
            extra_delay: 0,
            round_trips,
            last_arrivals: BTreeMap::new(),
        }
    }

    /// Returns when the receiver handles `frame`. For a batch, that is when its scorer has finished.
    pub fn draw_delay(&mut self, frame: &Frame, now: Micros, rng: &mut SimulationRng) -> Micros {
        let link = [frame.sender, frame.receiver];
        let Some(round_trip) = self.round_trips.get(&link.map(get_first_node)) else {
            return 0;
        };
        let arrival = self.last_arrivals.entry(link).or_default();
        let jitter = rng.random_range(0..=self.delays.jitter);
        *arrival = (*arrival).max(now + round_trip / 2 + jitter + self.extra_delay);
        let (Message::Aggregator(AggregatorMessage::Batch(_)), NodeId::Member { member, node }) =
            (&frame.message, frame.receiver)
        else {
            return *arrival - now;
        };
        let scoring = ScoringInjection {
            member: member.0,
            node,
            ..self.delays.scoring
        };
        let ratio = LogNormal::new(0.0, scoring.sigma).map_or(1.0, |ratios| rng.sample(ratios));
        let scoring_ms = scoring.compute_stall_wait_ms(*arrival as f64 / MILLISECOND as f64)
            + scoring.median_ms * ratio;
        *arrival - now + (scoring_ms * MILLISECOND as f64) as Micros
    }
}
