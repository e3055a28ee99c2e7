//! Rough times of the server's operations on one machine.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::node::JobKind;
use nilhaven_protocol::time::{Micros, SECOND};

use crate::Hardware;

/// A simulated query has one uncached identifier, which is charged as the benchmark's mean number.
const IDENTIFIERS_PER_ELEMENT: f64 = 2.3;
const CPU_TIME_PER_BYTE: f64 = 0.001;
/// The bytes that TLS, TCP, IP and Ethernet add to a frame.
const HEADER_BYTES: f64 = 100.0;
/// The bytes of a frame that do not depend on its number of queries.
const FIXED_BYTES: usize = 40;
/// Queries share frames, so the frames of member nodes grow as this power of the rate (journal/simulator.md).
const FRAME_GROWTH_EXPONENT: f64 = 0.4;

/// How many real frames and bytes one simulated frame stands for.
#[derive(Clone, Copy)]
pub(crate) struct FrameWeight {
    frame_count: f64,
    byte_count: f64,
}

impl FrameWeight {
    /// Returns the weight of a frame whose traffic does not depend on the rate of queries.
    pub fn from_length(length: usize) -> Self {
        Self {
            frame_count: 1.0,
            byte_count: length as f64,
        }
    }
}

/// The costs at one node, in microseconds.
#[derive(Clone, Copy)]
pub(crate) struct Costs {
    hardware: Hardware,
    slowdown: f64,
    member_frame_weight: f64,
    is_aggregator: bool,
}

impl Default for Costs {
    fn default() -> Self {
        Self::new(Hardware::ONE_MACHINE, 1.0, false)
    }
}

impl Costs {
    pub fn new(hardware: Hardware, slowdown: f64, is_aggregator: bool) -> Self {
        Self {
            hardware,
            slowdown,
            member_frame_weight: hardware.scale.powf(FRAME_GROWTH_EXPONENT),
            is_aggregator,
        }
    }

    fn apply_slowdown(&self, time: f64) -> Micros {
        (time * self.slowdown).round() as Micros
    }

    pub fn get_wake_up_cost(&self) -> Micros {
        self.apply_slowdown(15.0)
    }

    /// Returns the cost of the HTTP request and response of an admitted query. Most steps of a small gateway have
    /// one query at any scale, so the full scale would make them far too long.
    pub fn get_query_cost(&self) -> Micros {
        let weight = if self.hardware.has_large_gateways {
            self.hardware.scale
        } else {
            self.member_frame_weight
        };
        self.apply_slowdown(40.0 * weight)
    }

    /// Returns the same for a query that is refused as overloaded.
    pub fn get_refusal_cost(&self) -> Micros {
        self.apply_slowdown(if self.hardware.has_large_gateways {
            0.2 * self.hardware.scale
        } else {
            20.0 * self.member_frame_weight
        })
    }

    /// Returns the weight of a frame of the query protocol to or from `peer`. Timers, not queries, decide the
    /// number of frames between aggregators.
    pub fn weigh_frame(&self, peer: NodeId, length: usize) -> FrameWeight {
        let is_peer_link = self.is_aggregator && matches!(peer, NodeId::Aggregator { .. });
        let frame_count = if is_peer_link {
            1.0
        } else {
            self.member_frame_weight
        };
        let fixed_length = length.min(FIXED_BYTES);
        FrameWeight {
            frame_count,
            byte_count: fixed_length as f64 * frame_count
                + (length - fixed_length) as f64 * self.hardware.scale,
        }
    }

    pub fn get_send_cost(&self, receiver: NodeId, length: usize) -> Micros {
        let weight = self.weigh_frame(receiver, length);
        self.apply_slowdown(10.0 * weight.frame_count + CPU_TIME_PER_BYTE * weight.byte_count)
    }

    pub fn get_receive_cost(&self, sender: NodeId, length: usize) -> Micros {
        let weight = self.weigh_frame(sender, length);
        self.apply_slowdown(5.0 * weight.frame_count + CPU_TIME_PER_BYTE * weight.byte_count)
    }

    /// Returns how long a frame occupies the network interface, in either direction.
    pub fn get_interface_time(&self, weight: FrameWeight) -> f64 {
        let bit_count = 8.0 * (weight.byte_count + HEADER_BYTES * weight.frame_count);
        self.slowdown
            * (weight.frame_count * SECOND as f64 / self.hardware.frame_rate
                + bit_count / self.hardware.bandwidth_mbit_s)
    }

    /// Returns the cost of a job within a step. It is not scaled, because a step's limit of elements is not.
    pub fn get_inline_job_cost(&self, kind: JobKind, item_count: usize) -> Micros {
        self.apply_slowdown(get_item_cost(kind) * item_count as f64)
    }

    /// Returns the cost of a job on another thread.
    pub fn get_pool_job_cost(&self, kind: JobKind, item_count: usize) -> Micros {
        self.get_wake_up_cost()
            + self.apply_slowdown(get_item_cost(kind) * item_count as f64 * self.hardware.scale)
    }
}

fn get_item_cost(kind: JobKind) -> f64 {
    match kind {
        // An identifier passes through two such jobs: its own, and a challenge's.
        JobKind::Blind => 10.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Finalize => 20.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Evaluate => 30.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Vote => 4.0,
        JobKind::ReadPage => 2_000.0,
    }
}
