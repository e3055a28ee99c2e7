//! TCP connections between sites: round trips, packet loss, and one finite queue at each node.

use std::collections::BTreeMap;

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_scoring::ScoringInjection;
use rand::RngExt as _;

use crate::costs::Costs;
use crate::frame_weight::FrameWeigher;
use crate::hardware::StolenInterval;
use crate::network::{Channel, Packet};
use crate::{Hardware, Region, SimulationRng, Steal};

/// The round trips from three member sites to five aggregators, in milliseconds.
const MEMBER_SITE_ROUND_TRIPS: [[Micros; 5]; 3] = [
    [12, 33, 25, 40, 18],
    [29, 10, 36, 21, 27],
    [23, 31, 14, 19, 38],
];
/// The same between the aggregators.
const AGGREGATOR_ROUND_TRIPS: [[Micros; 5]; 5] = [
    [0, 24, 17, 35, 28],
    [24, 0, 40, 13, 22],
    [17, 40, 0, 30, 10],
    [35, 13, 30, 0, 32],
    [28, 22, 10, 32, 0],
];
/// The round trip between two nodes of one organization.
const LOCAL_ROUND_TRIP: Micros = 400;
/// The usual time until the next segment of a busy connection, whose acknowledgement reveals a loss.
const SEGMENT_INTERVAL: Micros = 10 * MILLISECOND;
/// The received frames whose acknowledgement is a packet of its own.
const ACKS_PER_FRAME: f64 = 0.5;
/// Linux's least retransmission timeout.
const MIN_RETRANSMISSION_TIMEOUT: Micros = 200 * MILLISECOND;

/// The round-trip times between organizations.
#[derive(Clone, Copy, Debug)]
pub enum RoundTrips {
    /// Each pair draws its own from this inclusive range.
    Uniform([Micros; 2]),
    /// Aggregator 0's links have the first round trip, and all others the second.
    OneNearAggregator([Micros; 2]),
    /// The sites of `journal/measurements/scale-runs.md`: member i is at site i mod 3, and each
    /// aggregator at its own.
    Sites,
    /// Member i and aggregator i are at site i modulo the size of this matrix.
    Matrix(&'static [Vec<Micros>]),
    /// The same, but each committee's aggregators are at the sites of its region.
    Regions(&'static [Vec<Micros>], &'static [Region]),
}

impl RoundTrips {
    /// Returns the node whose round trips `node` shares.
    fn find_representative(self, node: NodeId) -> NodeId {
        match (self, node) {
            (Self::Regions(..), NodeId::Aggregator { .. }) => node,
            _ => get_first_node(node),
        }
    }

    fn draw_round_trip(self, pair: [NodeId; 2], rng: &mut SimulationRng) -> Micros {
        use NodeId::{Aggregator, Member};
        let (row, column) = match (self, pair) {
            (Self::Uniform([low, high]), _) => return rng.random_range(low..=high),
            (Self::Matrix(rows), _) => {
                let [row, column] = pair.map(|node| match node {
                    Member { member, .. } => usize::from(member.0) % rows.len(),
                    Aggregator { aggregator, .. } => usize::from(aggregator) % rows.len(),
                });
                return rows[row][column];
            }
            (Self::Regions(rows, regions), _) => {
                let [row, column] = pair.map(|node| match node {
                    Member { member, .. } => usize::from(member.0) % rows.len(),
                    Aggregator {
                        aggregator,
                        committee,
                    } => regions[usize::from(committee)].aggregator_sites[usize::from(aggregator)],
                });
                return rows[row][column];
            }
            (Self::OneNearAggregator([near, far]), _) => {
                let is_near = |node| matches!(node, Aggregator { aggregator: 0, .. });
                return if pair.into_iter().any(is_near) {
                    near
                } else {
                    far
                };
            }
            (
                _,
                [
                    Aggregator {
                        aggregator: row, ..
                    },
                    Aggregator { aggregator, .. },
                ],
            ) => (AGGREGATOR_ROUND_TRIPS[usize::from(row)], aggregator),
            (
                _,
                [Member { member, .. }, Aggregator { aggregator, .. }]
                | [Aggregator { aggregator, .. }, Member { member, .. }],
            ) => (
                MEMBER_SITE_ROUND_TRIPS[usize::from(member.0 % 3)],
                aggregator,
            ),
            (_, [Member { .. }, Member { .. }]) => {
                unreachable!("members have no links to each other")
            }
        };
        row[usize::from(column)] * MILLISECOND
    }
}

/// The delays of a network and its scorers.
#[derive(Clone, Debug)]
pub struct Delays {
    /// The round trips without queues.
    pub round_trips: RoundTrips,
    /// The upper bound of a uniform extra delay of each frame between organizations.
    pub jitter: Micros,
    /// The probability that such a frame is lost, and holds up its connection until it is sent again.
    pub loss_probability: f64,
    /// The scorers. Its `member` and `node` are ignored.
    pub scoring: ScoringInjection,
}

/// One frame on a connection.
pub(crate) struct Segment {
    pub packet: Packet,
    /// The only process of the receiver that may get it.
    pub run: u32,
    sequence: u64,
    loss_count: u32,
    /// Whether it has passed the sender's interface, and next meets the receiver's.
    has_left_sender: bool,
}

/// What follows when a segment reaches an interface.
pub(crate) enum Progress {
    /// It reaches another, or the sender's again, at this time.
    Forwarded(Segment, Micros),
    /// These segments are readable, in order, at this time.
    Received(Vec<Segment>, Micros),
}

/// One direction of a TCP connection.
#[derive(Default)]
struct Stream {
    sent_count: u64,
    received_count: u64,
    /// The segments behind a gap, by sequence number.
    out_of_order: BTreeMap<u64, Segment>,
}

/// Serves frames in order of arrival.
#[derive(Default)]
struct Queue {
    idle_at: f64,
    stolen: StolenInterval,
}

impl Queue {
    /// Returns when work of `duration` that arrives at `now` ends.
    fn add_work(
        &mut self,
        duration: f64,
        steal: Steal,
        now: Micros,
        rng: &mut SimulationRng,
    ) -> Micros {
        let ready_at = self.idle_at.max(now as f64);
        let free_at = self.stolen.find_free_time(ready_at as Micros, steal, rng);
        self.idle_at = ready_at.max(free_at as f64) + duration;
        self.idle_at as Micros
    }
}

/// A machine's network interface.
pub(crate) struct Interface {
    costs: Costs,
    steal: Steal,
    /// It serves both directions, unless there is a [`Hardware::egress_packet_rate`].
    shared: Queue,
    egress: Queue,
}

impl Interface {
    pub fn new(costs: Costs, steal: Steal) -> Self {
        Self {
            costs,
            steal,
            shared: Queue::default(),
            egress: Queue::default(),
        }
    }
}

pub(crate) struct LinkModel {
    delays: Delays,
    hardware: Hardware,
    /// Added to every frame between organizations.
    pub extra_delay: Micros,
    /// Added to the round trip between two nodes, by sender and receiver.
    pub slow_links: HashMap<[NodeId; 2], Micros>,
    /// By pair of organizations, each named by its first node.
    round_trips: HashMap<[NodeId; 2], Micros>,
    pub weigher: FrameWeigher,
    /// By machine index.
    interfaces: Vec<Interface>,
    machine_indices: HashMap<NodeId, usize>,
    streams: HashMap<([NodeId; 2], Channel), Stream>,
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
    /// `nodes` has the index of each node's machine in `interfaces`.
    pub fn new(
        delays: Delays,
        hardware: Hardware,
        interfaces: Vec<Interface>,
        nodes: &[(NodeId, usize)],
        rng: &mut SimulationRng,
    ) -> Self {
        let mut round_trips = HashMap::default();
        for (first, second) in itertools::iproduct!(nodes, nodes) {
            let pair @ [first, second] =
                [first.0, second.0].map(|node| delays.round_trips.find_representative(node));
            let is_linked = matches!(first, NodeId::Aggregator { .. }) && first != second;
            if is_linked && !round_trips.contains_key(&pair) {
                let round_trip = delays.round_trips.draw_round_trip(pair, rng);
                round_trips.extend([(pair, round_trip), ([second, first], round_trip)]);
            }
        }
        Self {
            delays,
            hardware,
            extra_delay: 0,
            slow_links: HashMap::default(),
            round_trips,
            interfaces,
            machine_indices: nodes.iter().copied().collect(),
            weigher: FrameWeigher::new(hardware.scale),
            streams: HashMap::default(),
        }
    }

    /// Appends `packet` to its connection.
    pub fn create_segment(&mut self, packet: Packet, run: u32) -> Segment {
        let stream = self
            .streams
            .entry((packet.link, packet.channel))
            .or_default();
        stream.sent_count += 1;
        Segment {
            packet,
            run,
            sequence: stream.sent_count - 1,
            loss_count: 0,
            has_left_sender: false,
        }
    }

    /// Passes `segment` through the interface that it has reached at `now`.
    pub fn advance_segment(
        &mut self,
        mut segment: Segment,
        now: Micros,
        rng: &mut SimulationRng,
    ) -> Progress {
        let served_at = self.queue_segment(&segment, now, rng);
        if let Some(served_at) = served_at.filter(|_| segment.has_left_sender) {
            return Progress::Received(self.reassemble_stream(segment), served_at);
        }
        let wide_area = self.round_trips.get(
            &segment
                .packet
                .link
                .map(|node| self.delays.round_trips.find_representative(node)),
        );
        let round_trip = wide_area.map_or(LOCAL_ROUND_TRIP, |time| time + 2 * self.extra_delay)
            + self.slow_links.get(&segment.packet.link).unwrap_or(&0);
        let is_lost = wide_area.is_some() && rng.random_bool(self.delays.loss_probability);
        if let Some(served_at) = served_at.filter(|_| !is_lost) {
            let jitter = wide_area.map_or(0, |_| rng.random_range(0..=self.delays.jitter));
            segment.has_left_sender = true;
            return Progress::Forwarded(segment, served_at + round_trip / 2 + jitter);
        }
        // A fast retransmission after RACK's reordering window, and then timeouts with backoff.
        let delay = match segment.loss_count {
            0 => SEGMENT_INTERVAL + round_trip * 5 / 4,
            count => (MIN_RETRANSMISSION_TIMEOUT + round_trip) << (count - 1),
        };
        (segment.loss_count, segment.has_left_sender) = (segment.loss_count + 1, false);
        Progress::Forwarded(segment, served_at.unwrap_or(now) + delay)
    }

    /// Returns when the next interface has served `segment`, or `None` if its queue is full.
    fn queue_segment(
        &mut self,
        segment: &Segment,
        now: Micros,
        rng: &mut SimulationRng,
    ) -> Option<Micros> {
        let side = usize::from(segment.has_left_sender);
        let interface =
            &mut self.interfaces[*self.machine_indices.get(&segment.packet.link[side])?];
        let (weight, steal) = (segment.packet.weight, interface.steal);
        let mut duration = interface.costs.get_interface_time(weight);
        let queue = match interface.costs.get_egress_time(weight) {
            Some(time) if !segment.has_left_sender => {
                duration += time;
                &mut interface.egress
            }
            Some(time) => {
                interface
                    .egress
                    .add_work(ACKS_PER_FRAME * time, steal, now, rng);
                &mut interface.shared
            }
            None => &mut interface.shared,
        };
        if queue.idle_at > (now + self.hardware.max_backlog) as f64 {
            return None;
        }
        Some(queue.add_work(duration, steal, now, rng))
    }

    /// Returns the segments that the arrival of `segment` makes readable.
    fn reassemble_stream(&mut self, segment: Segment) -> Vec<Segment> {
        let stream = self
            .streams
            .entry((segment.packet.link, segment.packet.channel))
            .or_default();
        if segment.sequence > stream.received_count {
            stream.out_of_order.insert(segment.sequence, segment);
            return Vec::new();
        }
        let get_next = |_: &Segment| {
            stream.received_count += 1;
            stream.out_of_order.remove(&stream.received_count)
        };
        std::iter::successors(Some(segment), get_next).collect()
    }
}
