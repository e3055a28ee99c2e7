//! Settings that trade latency, CPU time and responders against each other. None affects safety.

use serde::{Deserialize, Serialize};

use crate::message::MAX_SUCCESSORS;
use crate::time::{MILLISECOND, Micros};

/// The most members at which `batch_interval_ms` applies as it is.
const SMALL_CONSORTIUM_SIZE: Micros = 80;
/// The longest batch interval that the number of members can cause.
const MAX_SCALED_INTERVAL: Micros = 30 * MILLISECOND;

/// The `[tuning]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The least time between two batches of one coordinator. Above 80 members it grows in proportion,
    /// up to 30 ms, which bounds the rate of batch frames.
    pub batch_interval_ms: u16,
    /// How many nodes of each member get every batch at once. With 2, a stalled node delays no batch.
    /// It is 1 because that doubles the batch frames; raise it where cores are plentiful and scorers
    /// stall often (journal/tuning.md).
    pub replicas_asked: u8,
    /// Whether a batch waits for every connected member until the cut-off, which adds the members
    /// whose stall ends in time. It is off because one stalled member then delays every query; turn
    /// it on if responders matter more than median latency (journal/tuning.md).
    pub fixed_cut_off: bool,
    /// The most queries that one coordinator works on at a time.
    pub coordinator_query_limit: u32,
    /// The most identifiers whose tokens one gateway caches.
    pub token_cache_capacity: u32,
    /// The least time between two wake-ups of a busy member node's thread; 0 for no limit.
    pub member_wake_interval_us: u16,
    /// The same for an aggregator node's threads.
    pub aggregator_wake_interval_us: u16,
    /// The wait for a thread above which gateways refuse part of their queries as `overloaded`.
    pub queue_target_ms: u16,
    /// How many acceptors beyond a quorum send their shares promptly. The others' shares may wait for
    /// five write intervals, and so does a query that needs one. It is 0 because prompt shares cost
    /// packets; raise it if acceptors are often late and CPU time is plentiful (journal/wake-ups.md).
    pub spare_share_senders: u8,
    /// How many aggregators of a committee coordinate while they are healthy and near enough. With 2,
    /// batches are fewer, but queries are slower and a failure loses more, so by default all coordinate.
    /// Lower it if batch frames exhaust the members' CPU time (journal/failure-detection.md).
    pub preferred_coordinator_count: Option<u8>,
    /// How many other aggregators, at most 2, get a copy of each query, and finish it if its coordinator
    /// fails (journal/takeover.md).
    pub successor_count: u8,
    /// Whether batch and wake intervals grow at a high query rate, and while threads wait for a core.
    pub adaptive_intervals: bool,
    /// The most that a busy aggregator node waits between two writes to one member node, so that
    /// replies share packets. The wait grows with the committee's query rate.
    pub max_write_interval_ms: u8,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_interval_ms: 10,
            replicas_asked: 1,
            fixed_cut_off: false,
            coordinator_query_limit: 16_384,
            token_cache_capacity: 65_536,
            member_wake_interval_us: 1_200,
            aggregator_wake_interval_us: 600,
            queue_target_ms: 12,
            spare_share_senders: 0,
            preferred_coordinator_count: None,
            successor_count: MAX_SUCCESSORS as u8,
            adaptive_intervals: true,
            max_write_interval_ms: 6,
        }
    }
}

impl Tuning {
    /// Returns the least time between two batches in a consortium of `member_count`.
    pub(crate) fn get_batch_interval(&self, member_count: usize) -> Micros {
        let interval = Micros::from(self.batch_interval_ms) * MILLISECOND;
        let scaled = interval * member_count as Micros / SMALL_CONSORTIUM_SIZE;
        interval.max(scaled.min(MAX_SCALED_INTERVAL))
    }
}
