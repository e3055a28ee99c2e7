//! Ordered links with fixed round trips, and scoring delays, as a workload file describes them.

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::Micros;
use nilhaven_scoring::ScoringInjection;
use rand::RngExt as _;

use crate::SimulationRng;

/// The bytes that TLS, TCP, IP and Ethernet add to a frame.
const HEADER_BYTES: usize = 100;

/// The delays of a network and its scorers.
#[derive(Clone, Debug)]
pub struct Delays {
    /// The uniform range from which each pair of organizations draws its round-trip time.
    pub round_trips: [Micros; 2],
    /// The upper bound of a uniform extra delay of each frame.
    pub jitter: Micros,
    /// The rate at which each node can send, in Mbit/s.
    pub bandwidth_mbit_s: u64,
    /// The scorers. Its `member` and `node` are ignored.
    pub scoring: ScoringInjection,
}

pub(crate) struct LinkModel {
    delays: Delays,
    /// Added to every frame.
    pub extra_delay: Micros,
    /// By pair of organizations, each named by its first node.
    round_trips: HashMap<[NodeId; 2], Micros>,
    /// When each node's network interface is next idle, in nanoseconds.
    idle_times_ns: HashMap<NodeId, u64>,
}

/// Returns the first node of the organization of `node`.
pub(crate) fn get_first_node(node: NodeId) -> NodeId {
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
        let mut round_trips = HashMap::default();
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
            idle_times_ns: HashMap::default(),
        }
    }

    /// Returns when a packet of `byte_count` bytes that is sent at `sent_at` arrives.
    pub fn draw_arrival(
        &mut self,
        link: [NodeId; 2],
        byte_count: usize,
        sent_at: Micros,
        rng: &mut SimulationRng,
    ) -> Micros {
        let idle_at_ns = self.idle_times_ns.entry(link[0]).or_default();
        *idle_at_ns = (*idle_at_ns).max(sent_at * 1_000)
            + (byte_count + HEADER_BYTES) as u64 * 8_000 / self.delays.bandwidth_mbit_s;
        let round_trip = self.round_trips.get(&link.map(get_first_node));
        *idle_at_ns / 1_000
            + round_trip.map_or(0, |round_trip| {
                round_trip / 2 + rng.random_range(0..=self.delays.jitter) + self.extra_delay
            })
    }
}
