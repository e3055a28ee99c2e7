//! Traffic counters of an endpoint.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The counts of a set of links, in one cache line.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Counters {
    pub(crate) bytes_sent: AtomicU64,
    pub(crate) bytes_received: AtomicU64,
    pub(crate) frames_sent: AtomicU64,
    pub(crate) frames_received: AtomicU64,
    pub(crate) socket_writes: AtomicU64,
    pub(crate) socket_reads: AtomicU64,
}

impl Counters {
    /// Moves the counts of frames and system calls to the metrics recorder.
    pub(crate) fn flush_metrics(&self, protocol: &'static str) {
        for (name, count) in [
            ("nilhaven_transport_sent_frames_total", &self.frames_sent),
            (
                "nilhaven_transport_received_frames_total",
                &self.frames_received,
            ),
            (
                "nilhaven_transport_socket_writes_total",
                &self.socket_writes,
            ),
            ("nilhaven_transport_socket_reads_total", &self.socket_reads),
        ] {
            metrics::counter!(name, "protocol" => protocol).increment(count.swap(0, Relaxed));
        }
    }
}
