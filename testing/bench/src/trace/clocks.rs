//! Relates the clocks of different machines, without their wall clocks.
//!
//! The fastest message in one direction takes the link's delay plus the clocks' offset, and the fastest in the other
//! direction the delay minus it. Clocks drift by up to 0.2 ms a second, so only the messages of a few seconds count.

use std::collections::HashMap;

use nilhaven_manifest::NodeId;
use nilhaven_transport::LinkDelays;

use super::index::{NodeIndex, Stamp, TraceIndex};

const WINDOW_US: i64 = 2_000_000;
/// The most windows on each side from which a link with few messages takes its samples.
const MAX_WINDOW_RADIUS: i64 = 4;

pub(super) struct Clocks<'a> {
    index: &'a TraceIndex<'a>,
    /// By committee.
    injected_delays: Option<Vec<LinkDelays>>,
    /// By the sender's host, the receiver's host and the window: the least difference of their clocks.
    minimums_us: HashMap<(usize, usize, i64), i64>,
    /// The least one-way delay between two hosts, in both orders.
    delays_us: HashMap<(usize, usize), i64>,
    median_delay_us: i64,
}

impl<'a> Clocks<'a> {
    pub fn new(index: &'a TraceIndex<'a>, injected_delays: Option<Vec<LinkDelays>>) -> Self {
        let mut clocks = Self {
            index,
            injected_delays,
            minimums_us: HashMap::new(),
            delays_us: HashMap::new(),
            median_delay_us: 0,
        };
        for transfer in &index.transfers {
            let [from, to] =
                [transfer.sender, transfer.received.node].map(|node| index.host_indexes[node]);
            if let Some(sent_us) = transfer.sent_us.filter(|_| from != to) {
                let (key, difference_us) = (
                    (from, to, clocks.get_window(transfer.received)),
                    transfer.received.time_us - sent_us,
                );
                let minimum_us = clocks.minimums_us.entry(key).or_insert(difference_us);
                *minimum_us = difference_us.min(*minimum_us);
            }
        }
        let mut delays_us = HashMap::new();
        for &(from, to, window) in clocks.minimums_us.keys() {
            if let Some([forward_us, backward_us]) = clocks.find_minimums_us(from, to, window) {
                let delay_us = (forward_us + backward_us).max(0) / 2;
                for hosts in [(from, to), (to, from)] {
                    let minimum_us = delays_us.entry(hosts).or_insert(delay_us);
                    *minimum_us = delay_us.min(*minimum_us);
                }
            }
        }
        let mut sorted_us = Vec::from_iter(delays_us.values().copied());
        sorted_us.sort_unstable();
        clocks.median_delay_us = sorted_us.get(sorted_us.len() / 2).copied().unwrap_or(0);
        Self {
            delays_us,
            ..clocks
        }
    }

    fn get_window(&self, stamp: Stamp) -> i64 {
        self.index.get_run_time_us(stamp).div_euclid(WINDOW_US)
    }

    /// Returns the least differences of both directions around `window`.
    fn find_minimums_us(&self, from: usize, to: usize, window: i64) -> Option<[i64; 2]> {
        (1..=MAX_WINDOW_RADIUS).find_map(|radius| {
            let find_minimum_us = |from, to| {
                let windows = window - radius..=window + radius;
                windows
                    .filter_map(|window| self.minimums_us.get(&(from, to, window)))
                    .min()
                    .copied()
            };
            Some([find_minimum_us(from, to)?, find_minimum_us(to, from)?])
        })
    }

    /// Returns the milliseconds from `start` to `end`, unless their machines have exchanged too few messages.
    pub fn measure_ms(&self, start: Stamp, end: Stamp) -> Option<f64> {
        let [from, to] = [start, end].map(|stamp| self.index.host_indexes[stamp.node]);
        let mut time_us = end.time_us - start.time_us;
        if from != to {
            let [forward_us, backward_us] =
                self.find_minimums_us(from, to, self.get_window(end))?;
            time_us -= (forward_us - backward_us) / 2;
        }
        Some(time_us as f64 / 1e3)
    }

    /// Returns the least one-way delay between two nodes.
    pub fn get_link_ms(&self, from: NodeIndex, to: NodeIndex) -> f64 {
        if let Some(delays) = &self.injected_delays {
            let ends = [from, to].map(|node| self.index.nodes[node].node_id);
            let committee = ends.iter().find_map(|node| match *node {
                NodeId::Aggregator { committee, .. } => Some(usize::from(committee)),
                NodeId::Member { .. } => None,
            });
            let delays = committee
                .and_then(|number| delays.get(number))
                .unwrap_or(&delays[0]);
            let [from, to] = ends.map(Into::into);
            return delays.get_round_trip(from, to).as_secs_f64() * 1e3 / 2.0;
        }
        match [from, to].map(|node| self.index.host_indexes[node]) {
            [from, to] if from == to => 0.0,
            [from, to] => {
                *self
                    .delays_us
                    .get(&(from, to))
                    .unwrap_or(&self.median_delay_us) as f64
                    / 1e3
            }
        }
    }
}
