//! The body of `GET /v1/trace`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{EventLog, MessageCounts};
use crate::time::Micros;

/// How long before and after its interval a recording has events, so that it holds whole queries.
pub const EVENT_MARGIN: Micros = 500_000;
/// Starts an encoded recording. Only the same release reads it.
const HEADER: &str = concat!("nilhaven trace ", env!("CARGO_PKG_VERSION"), "\n");

/// One node's finished recording.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    /// The machine's time since its boot, when the node's monotonic clock read 0.
    pub clock_origin: Micros,
    /// The start of the interval, on the node's monotonic clock.
    pub started_at: Micros,
    /// The length of the interval.
    pub duration: Micros,
    /// The events, with [`EVENT_MARGIN`] on both sides.
    pub events: EventLog,
    /// The messages that the node has received in the interval, by kind.
    pub messages: BTreeMap<String, MessageCounts>,
    /// What the node's machine has done in the interval.
    pub machine: Option<MachineUse>,
}

/// The activity of a whole machine, other processes included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineUse {
    /// The number of its CPUs.
    pub core_count: u32,
    /// The time of all CPUs in user mode, in the kernel, idle with disk I/O pending, stolen and idle.
    pub cpu_times: [Micros; 5],
    /// The packets that its busiest interface has sent. A sum would count those of a tunnel several times.
    pub sent_packets: u64,
    /// The TCP segments that it has sent again.
    pub retransmitted_segments: u64,
    /// The threads with the most CPU time, as `PROCESS/THREAD`, with that time.
    pub busiest_threads: Vec<(String, Micros)>,
}

impl Recording {
    /// Returns the header, followed by the recording in postcard.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = crate::message::encode_with_prefix(self, HEADER.len());
        bytes[..HEADER.len()].copy_from_slice(HEADER.as_bytes());
        bytes
    }

    /// Returns `None` unless `bytes` are from [`Self::encode`] of this release.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes_exact(bytes.strip_prefix(HEADER.as_bytes())?).ok()
    }
}
