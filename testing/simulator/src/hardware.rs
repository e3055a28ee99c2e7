//! The machines of a load simulation: their cores, network interfaces, speeds and stolen time.

use std::ops::Range;

use itertools::Itertools as _;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use rand_distr::{Exp1, StandardNormal};

use crate::SimulationRng;

/// The most time that a machine lost in the runs on separate machines.
const MAX_STOLEN_FRACTION: f64 = 0.7;

/// Which cores run the nodes' steps and jobs.
#[derive(Clone, Copy, Debug)]
pub enum Cores {
    /// All nodes share this many, as in a local cluster.
    Shared(usize),
    /// Each node has its own.
    Separate {
        /// The cores of an aggregator node.
        aggregator_count: usize,
        /// The cores of a member node.
        member_count: usize,
    },
}

/// The time that other tenants take from each core and each network interface.
#[derive(Clone, Copy, Debug)]
pub struct Steal {
    /// The fraction of the time, below 1.
    pub fraction: f64,
    /// The mean of the exponentially distributed intervals.
    pub mean_duration: Micros,
}

/// The machines of all nodes.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The cores.
    pub cores: Cores,
    /// Whether a task gets the core that has been idle for the shortest time, so that a thread stays on one core.
    /// Otherwise it meets the stolen time of every core in turn.
    pub has_core_affinity: bool,
    /// The stolen time.
    pub steal: Steal,
    /// The standard deviation of the logarithm of a machine's stolen fraction, whose median is that of `steal`.
    pub steal_sigma: f64,
    /// How many member nodes share the cores and the interface of one of the [`Cores::Separate`] machines.
    pub member_nodes_per_machine: usize,
    /// How many times longer everything takes on the slowest machine than on the fastest.
    pub max_slowdown: f64,
    /// The empty frames per second that the fastest machine's interface carries, sent and received in total.
    pub frame_rate: f64,
    /// The packets per second that the fastest machine sends, if those wait in a queue of their own. They include an
    /// acknowledgement for every second frame that it receives.
    pub egress_packet_rate: Option<f64>,
    /// The same as `frame_rate` for large frames, in Mbit/s. A frame takes the sum of both times.
    pub bandwidth_mbit_s: f64,
    /// The backlog above which an interface drops frames.
    pub max_backlog: Micros,
    /// Whether gateways take many queries in a step, and refuse queries on other worker threads.
    pub has_large_gateways: bool,
    /// How many queries each simulated query stands for. Rates are divided by it, and costs multiplied.
    pub scale: f64,
}

impl Hardware {
    /// A local cluster on a quiet host.
    pub const ONE_MACHINE: Self = Self {
        cores: Cores::Shared(28),
        has_core_affinity: false,
        steal: Steal {
            fraction: 0.0,
            mean_duration: 4 * MILLISECOND,
        },
        steal_sigma: 0.0,
        member_nodes_per_machine: 1,
        max_slowdown: 1.0,
        frame_rate: 10e6,
        egress_packet_rate: None,
        bandwidth_mbit_s: 10_000.0,
        max_backlog: 64 * MILLISECOND,
        has_large_gateways: false,
        scale: 1.0,
    };

    /// Virtual machines on shared hosts, fitted to the runs in
    /// `journal/measurements/scale-runs.md`.
    pub const SEPARATE_MACHINES: Self = Self {
        cores: Cores::Separate {
            aggregator_count: 8,
            member_count: 2,
        },
        steal: Steal {
            fraction: 0.04,
            mean_duration: 3 * MILLISECOND,
        },
        max_slowdown: 2.0,
        frame_rate: 100_000.0,
        bandwidth_mbit_s: 4_500.0,
        ..Self::ONE_MACHINE
    };

    /// Virtual machines on busy hosts, whose packets pass one user-space thread. They are fitted to the runs with 200
    /// members in `journal/measurements/where-the-time-goes.md`.
    pub const BUSY_HOSTS: Self = Self {
        cores: Cores::Separate {
            aggregator_count: 6,
            member_count: 3,
        },
        has_core_affinity: true,
        steal: Steal {
            fraction: 0.02,
            mean_duration: 5 * MILLISECOND,
        },
        steal_sigma: 1.3,
        member_nodes_per_machine: 5,
        max_slowdown: 1.5,
        egress_packet_rate: Some(40_000.0),
        ..Self::SEPARATE_MACHINES
    };

    /// Returns the stolen time of one machine.
    pub(crate) fn draw_steal(&self, rng: &mut SimulationRng) -> Steal {
        if self.steal_sigma == 0.0 {
            return self.steal;
        }
        let factor = (self.steal_sigma * rng.sample::<f64, _>(StandardNormal)).exp();
        Steal {
            fraction: (self.steal.fraction * factor).min(MAX_STOLEN_FRACTION),
            ..self.steal
        }
    }

    /// Returns the index of the machine of each of `nodes`, which lists the aggregators first. A member's nodes
    /// are on different machines, if there are enough.
    pub(crate) fn assign_machines(&self, nodes: &[NodeId]) -> Vec<usize> {
        let aggregator_count =
            nodes.partition_point(|node| matches!(node, NodeId::Aggregator { .. }));
        let member_nodes = &nodes[aggregator_count..];
        let machine_count = member_nodes.len().div_ceil(self.member_nodes_per_machine);
        let mut indices = Vec::from_iter(0..nodes.len());
        if self.member_nodes_per_machine > 1 {
            let get_number = |index: &usize| match nodes[*index] {
                NodeId::Member { node, .. } => node,
                NodeId::Aggregator { .. } => 0,
            };
            let by_number = (aggregator_count..nodes.len()).sorted_by_key(get_number);
            for (position, index) in by_number.enumerate() {
                indices[index] = aggregator_count + position % machine_count;
            }
        }
        indices
    }

    /// Returns the slowdown of each of `nodes`. Each role's values are evenly spaced and in random order,
    /// so that every seed has the same total capacity.
    pub(crate) fn draw_slowdowns(&self, nodes: &[NodeId], rng: &mut SimulationRng) -> Vec<f64> {
        let is_same_role = |first: &NodeId, second: &NodeId| {
            std::mem::discriminant(first) == std::mem::discriminant(second)
        };
        let draw_role = |role: &[NodeId]| {
            let step = 1.0 / (role.len() - 1) as f64;
            let mut slowdowns = Vec::from_iter(
                (0..role.len()).map(|index| self.max_slowdown.powf(index as f64 * step)),
            );
            slowdowns.shuffle(rng);
            slowdowns
        };
        nodes.chunk_by(is_same_role).flat_map(draw_role).collect()
    }
}

/// The current or next stolen interval of one core or interface.
#[derive(Clone, Default)]
pub(crate) struct StolenInterval(Range<Micros>);

impl StolenInterval {
    /// Returns the first time from `time` on that is not stolen. `time` must not decrease between calls.
    pub fn find_free_time(
        &mut self,
        time: Micros,
        steal: Steal,
        rng: &mut SimulationRng,
    ) -> Micros {
        while steal.fraction > 0.0 && self.0.end <= time {
            let mut draw_time = |factor: f64| {
                (rng.sample::<f64, _>(Exp1) * factor * steal.mean_duration as f64) as Micros
            };
            let start = self.0.end + draw_time((1.0 - steal.fraction) / steal.fraction);
            self.0 = start..start + 1 + draw_time(1.0);
        }
        if self.0.contains(&time) {
            self.0.end
        } else {
            time
        }
    }
}
