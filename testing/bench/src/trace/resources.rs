//! What the coordinators, the links and the machines did in the traced interval.

use std::collections::BTreeMap;

use nilhaven_protocol::hop_trace::{MachineUse, MessageCounts};
use serde::Serialize;

use super::LostQuery;
use super::index::{NodeIndex, TraceIndex};
use crate::latency::{compute_percentiles_ms, divide};

/// The names of [`MachineRow::cpu_percents`].
pub(super) const CPU_STATE_NAMES: [&str; 5] = ["user", "kernel", "disk", "stolen", "idle"];
const STOLEN_INDEX: usize = 3;

/// One aggregator node.
#[derive(Clone, Debug, Serialize)]
pub(super) struct AggregatorRow {
    pub name: String,
    pub host: String,
    pub queries_per_s: f64,
    /// The lost queries that it coordinated, as a fraction of those submitted to it.
    pub lost_fraction: f64,
    pub batches_per_s: f64,
    pub proposals_per_s: f64,
    pub syncs_per_s: f64,
    /// The median, the 99th percentile and the maximum.
    pub sync_ms: [f64; 3],
    pub stolen_percent: Option<f64>,
}

/// One kind of message, over all links.
#[derive(Clone, Debug, Serialize)]
pub(super) struct MessageRow {
    pub kind: String,
    /// The frames that start with this kind.
    pub frames_per_s: f64,
    pub messages_per_s: f64,
    pub bytes_per_query: f64,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct MachineRow {
    pub host: String,
    pub has_aggregator: bool,
    pub core_count: u32,
    /// See [`CPU_STATE_NAMES`].
    pub cpu_percents: [f64; 5],
    pub packets_per_s: f64,
    pub retransmissions_per_s: f64,
    /// Each thread's name, and its percentage of one core.
    pub busiest_threads: Vec<(String, f64)>,
}

impl TraceIndex<'_> {
    fn compute_rate(&self, node: NodeIndex, count: u64) -> f64 {
        let duration_us =
            (self.nodes[node].recording.as_ref()).map_or(0, |recording| recording.duration);
        1e6 * divide(count, duration_us)
    }

    pub fn list_machines(&self) -> Vec<MachineRow> {
        let mut rows = BTreeMap::new();
        for (node, traced) in self.nodes.iter().enumerate() {
            let Some(machine) = traced
                .recording
                .as_ref()
                .and_then(|recording| recording.machine.as_ref())
            else {
                continue;
            };
            let MachineUse {
                cpu_times,
                busiest_threads,
                ..
            } = machine;
            let threads = busiest_threads.iter();
            rows.entry(&traced.host).or_insert_with(|| MachineRow {
                host: traced.host.clone(),
                has_aggregator: (self.aggregators.iter())
                    .any(|&other| self.nodes[other].host == traced.host),
                core_count: machine.core_count,
                cpu_percents: cpu_times.map(|time| 100.0 * divide(time, cpu_times.iter().sum())),
                packets_per_s: self.compute_rate(node, machine.sent_packets),
                retransmissions_per_s: self.compute_rate(node, machine.retransmitted_segments),
                busiest_threads: threads
                    .map(|(name, time_us)| (name.clone(), self.compute_rate(node, *time_us) / 1e4))
                    .collect(),
            });
        }
        rows.into_values().collect()
    }

    pub fn list_aggregators(
        &self,
        losses: &[LostQuery],
        machines: &[MachineRow],
    ) -> Vec<AggregatorRow> {
        let create_row = |&node: &NodeIndex| {
            let (traced, events) = (&self.nodes[node], &self.events[node]);
            let lost_count = losses
                .iter()
                .filter(|loss| loss.coordinator.as_ref() == Some(&traced.name))
                .count();
            let machine = machines.iter().find(|machine| machine.host == traced.host);
            AggregatorRow {
                name: traced.name.clone(),
                host: traced.host.clone(),
                queries_per_s: self.compute_rate(node, events.submission_count),
                lost_fraction: divide(lost_count as u64, events.submission_count),
                batches_per_s: self.compute_rate(node, events.batch_ids.len() as u64),
                proposals_per_s: self.compute_rate(node, events.proposal_count),
                syncs_per_s: self.compute_rate(node, events.sync_times_us.len() as u64),
                sync_ms: compute_percentiles_ms(events.sync_times_us.clone(), [0.5, 0.99, 1.0]),
                stolen_percent: machine.map(|machine| machine.cpu_percents[STOLEN_INDEX]),
            }
        };
        let traced_nodes =
            (self.aggregators.iter()).filter(|&&node| self.nodes[node].recording.is_some());
        traced_nodes.map(create_row).collect()
    }

    /// Returns the kinds by their bytes, in descending order.
    pub fn list_messages(&self, duration_us: u64, query_count: u64) -> Vec<MessageRow> {
        let mut totals = BTreeMap::<&str, MessageCounts>::new();
        let recordings = self.nodes.iter().filter_map(|node| node.recording.as_ref());
        for (kind, &counts) in recordings.flat_map(|recording| &recording.messages) {
            *totals.entry(kind).or_default() += counts;
        }
        let mut rows = Vec::from_iter(totals.into_iter().map(|(kind, counts)| MessageRow {
            kind: kind.to_owned(),
            frames_per_s: 1e6 * divide(counts.frames, duration_us),
            messages_per_s: 1e6 * divide(counts.messages, duration_us),
            bytes_per_query: divide(counts.bytes, query_count),
        }));
        rows.sort_by(|left, right| right.bytes_per_query.total_cmp(&left.bytes_per_query));
        rows
    }
}
