//! What the launcher tells every node, beyond the node's ordinary configuration.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// A temporary file that one executable writes and reads, so it has no format version.
#[derive(Serialize, Deserialize)]
pub struct Topology {
    pub options: ScatterOptions,
    /// The time at which scorers evaluate the history, so that the checker gets the same levels.
    pub reference_unix_ms: u64,
    /// The gRPC address of each node, by member index and node index.
    pub addresses: Vec<Vec<SocketAddr>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ScatterOptions {
    pub mode: Mode,
    pub hedge_margin_ms: u16,
    pub wake_interval_us: u16,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Mode {
    Unary,
    Batched { batch_interval_ms: u16 },
}
