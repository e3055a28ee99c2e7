//! The machines of a load simulation: their cores, network interfaces, speeds and stolen time.

use std::ops::Range;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use rand_distr::Exp1;

use crate::SimulationRng;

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
    /// The stolen time.
    pub steal: Steal,
    /// How many times longer everything takes on the slowest machine than on the fastest.
    pub max_slowdown: f64,
    /// The empty frames per second that the fastest machine's interface carries, sent and received in total.
    pub frame_rate: f64,
    /// The same for large frames, in Mbit/s. A frame takes the sum of both times.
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
        steal: Steal {
            fraction: 0.0,
            mean_duration: 4 * MILLISECOND,
        },
        max_slowdown: 1.0,
        frame_rate: 10e6,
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
