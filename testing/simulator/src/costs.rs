//! Rough times of the server's operations on one machine.

use nilhaven_protocol::driver::MAX_QUERIES_PER_STEP;
use nilhaven_protocol::node::JobKind;
use nilhaven_protocol::time::{Micros, SECOND};

use crate::Hardware;
use crate::frame_weight::FrameWeight;

/// A simulated query has one uncached identifier, which is charged as the benchmark's mean number.
const IDENTIFIERS_PER_ELEMENT: f64 = 2.3;
const CPU_TIME_PER_BYTE: f64 = 0.001;
/// The bytes that TLS, TCP, IP and Ethernet add to a frame.
const HEADER_BYTES: f64 = 100.0;
/// Most steps of a small gateway have one query at any scale, so a query costs it only this power of the scale.
const SMALL_GATEWAY_EXPONENT: f64 = 0.4;

/// The costs at one node, in microseconds.
#[derive(Clone, Copy)]
pub(crate) struct Costs {
    hardware: Hardware,
    slowdown: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self::new(Hardware::ONE_MACHINE, 1.0)
    }
}

impl Costs {
    pub fn new(hardware: Hardware, slowdown: f64) -> Self {
        Self { hardware, slowdown }
    }

    fn apply_slowdown(&self, time: f64) -> Micros {
        (time * self.slowdown).round() as Micros
    }

    pub fn get_wake_up_cost(&self) -> Micros {
        self.apply_slowdown(15.0)
    }

    /// Returns the cost of the HTTP request and response of an admitted query.
    pub fn get_query_cost(&self) -> Micros {
        self.apply_slowdown(40.0 * self.get_query_weight())
    }

    /// Returns the same for a query that is refused as overloaded.
    pub fn get_refusal_cost(&self) -> Micros {
        self.apply_slowdown(20.0 * self.get_query_weight())
    }

    /// Returns whether the admission filter runs beside the steps, on further worker threads.
    pub fn has_http_threads(&self) -> bool {
        self.hardware.has_large_gateways
    }

    /// Returns the most simulated queries that one step takes.
    pub fn get_step_query_limit(&self) -> usize {
        (MAX_QUERIES_PER_STEP as f64 / self.get_query_weight()).ceil() as usize
    }

    fn get_query_weight(&self) -> f64 {
        if self.hardware.has_large_gateways {
            self.hardware.scale
        } else {
            self.hardware.scale.powf(SMALL_GATEWAY_EXPONENT)
        }
    }

    pub fn get_send_cost(&self, weight: FrameWeight) -> Micros {
        self.apply_slowdown(10.0 * weight.frame_count + CPU_TIME_PER_BYTE * weight.byte_count)
    }

    pub fn get_receive_cost(&self, weight: FrameWeight) -> Micros {
        self.apply_slowdown(5.0 * weight.frame_count + CPU_TIME_PER_BYTE * weight.byte_count)
    }

    /// Returns how long a frame occupies the network interface, in either direction.
    pub fn get_interface_time(&self, weight: FrameWeight) -> f64 {
        let bit_count = 8.0 * (weight.byte_count + HEADER_BYTES * weight.frame_count);
        self.slowdown
            * (weight.frame_count * SECOND as f64 / self.hardware.frame_rate
                + bit_count / self.hardware.bandwidth_mbit_s)
    }

    /// Returns how much longer sending a frame takes than [`Self::get_interface_time`], if it has a queue of its own.
    pub fn get_egress_time(&self, weight: FrameWeight) -> Option<f64> {
        let Hardware {
            frame_rate,
            egress_packet_rate,
            ..
        } = self.hardware;
        let frame_time = SECOND as f64 * (egress_packet_rate?.recip() - frame_rate.recip());
        Some(self.slowdown * weight.frame_count * frame_time)
    }

    /// Returns the cost of a job within a step. It is not scaled, because a step's limit of elements is not.
    pub fn get_inline_job_cost(&self, kind: JobKind, item_count: usize) -> Micros {
        self.apply_slowdown(get_job_cost(kind, item_count))
    }

    /// Returns the cost of a job on another thread.
    pub fn get_pool_job_cost(&self, kind: JobKind, item_count: usize) -> Micros {
        self.get_wake_up_cost()
            + self.apply_slowdown(get_job_cost(kind, item_count) * self.hardware.scale)
    }
}

/// The cost of a request's check element is its measured marginal one
/// (journal/bugs/faulty-oprf-server-gives-clear.md).
fn get_job_cost(kind: JobKind, item_count: usize) -> f64 {
    let item_count = item_count as f64;
    match kind {
        JobKind::Blind => 19.0 * IDENTIFIERS_PER_ELEMENT * item_count + 14.0,
        JobKind::Finalize => 20.0 * IDENTIFIERS_PER_ELEMENT * item_count + 15.0,
        JobKind::Evaluate { request_count } => {
            let check_count = request_count as f64;
            30.0 * IDENTIFIERS_PER_ELEMENT * (item_count - check_count) + 4.0 * check_count
        }
        JobKind::DecodeCover => 0.6 * IDENTIFIERS_PER_ELEMENT * item_count,
        JobKind::Vote => 4.0 * item_count,
        JobKind::ReadPage => 2_000.0 * item_count,
    }
}
