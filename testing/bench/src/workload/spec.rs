//! The tables of a workload file. `docs/workloads.md` is the reference.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use nilhaven_api::Variant;
use nilhaven_transport::Site;
use serde::{Deserialize, Serialize};

use super::{Event, Interval, convert_to_us};

/// A workload file after `extends` and overrides are applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Determines the history, the traffic and the fault targets.
    pub seed: u64,
    /// Traffic before the measured interval. It is checked but not measured.
    pub warmup_s: f64,
    /// Length of the measured interval.
    pub duration_s: f64,
    /// Size of the consortium.
    pub consortium: ConsortiumSpec,
    /// Reports loaded before the run.
    pub history: HistorySpec,
    /// Injected delay between organizations.
    pub network: NetworkSpec,
    /// Injected scoring delay.
    pub scoring: ScoringSpec,
    /// Query traffic.
    pub queries: QuerySpec,
    /// Report traffic.
    pub reports: ReportSpec,
    /// Directs the queries of `[queries]` to one node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<GatewaySpec>,
    /// Bursts and faults.
    #[serde(default)]
    pub events: Vec<Event>,
    /// Copied into every node's configuration.
    #[serde(default)]
    pub tuning: toml::Table,
    /// What the nodes record of the run.
    #[serde(default)]
    pub trace: TraceSpec,
    /// How long one variant lasts.
    #[serde(default = "get_default_variant_period_s")]
    pub variant_period_s: f64,
    /// The time after a change of variants whose queries count for none.
    #[serde(default = "get_default_variant_settle_s")]
    pub variant_settle_s: f64,
    /// Settings that take turns, in the order of their names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub variants: BTreeMap<String, Variant>,
}

fn get_default_variant_period_s() -> f64 {
    4.0
}

fn get_default_variant_settle_s() -> f64 {
    1.0
}

impl Workload {
    /// Returns the part of the measured interval that the nodes trace.
    pub fn get_traced_interval(&self) -> Interval {
        let Interval { start_us, end_us } = self.get_measured_interval();
        Interval {
            start_us: start_us.max(end_us.saturating_sub(convert_to_us(self.trace.max_duration_s))),
            end_us,
        }
    }

    /// Returns the measured interval, in microseconds since the start of warm-up.
    pub fn get_measured_interval(&self) -> Interval {
        Interval {
            start_us: convert_to_us(self.warmup_s),
            end_us: convert_to_us(self.warmup_s + self.duration_s),
        }
    }
}

/// The `[consortium]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsortiumSpec {
    /// Number of members.
    pub members: u16,
    /// Replicas in each member.
    pub nodes_per_member: u8,
    /// Number of aggregator organizations.
    pub aggregators: u8,
    /// The smallest responder count of a verdict.
    pub min_responders: u16,
    /// Members in a cohort.
    #[serde(default = "get_default_cohort_size")]
    pub cohort_size: u16,
    /// Number of aggregator committees.
    #[serde(default = "get_default_committees")]
    pub committees: u8,
    /// Whether members get home committees, as by default. Otherwise a hash of each query ID selects one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub homes: Option<bool>,
    /// The region of each of the first committees.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<RegionSpec>,
    /// How long aggregators keep a decision.
    #[serde(default = "get_default_retention_s")]
    pub retention_s: u32,
}

/// A regional committee. Its sites are names in `network.sites`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionSpec {
    /// The region's name.
    pub name: String,
    /// The sites whose members declare the region.
    pub member_sites: Vec<String>,
    /// The site of each aggregator's node in the committee.
    pub aggregator_sites: Vec<String>,
}

impl NetworkSpec {
    /// Returns the index of the site called `name`.
    pub fn find_site(&self, name: &str) -> Option<usize> {
        self.sites.iter().position(|site| site.name == name)
    }
}

fn get_default_cohort_size() -> u16 {
    2
}

fn get_default_committees() -> u8 {
    1
}

fn get_default_retention_s() -> u32 {
    3600
}

/// The `[history]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistorySpec {
    /// Expected number of flagged (member, identifier) pairs.
    pub identifiers: u64,
    /// Zipf exponent of history size over members.
    pub member_skew: f64,
    /// Fraction of flagged identifiers that 2 to 10 members hold.
    pub overlap: f64,
    /// Stores the history as an import does: individual reports, most of which expire within this many days.
    /// Without it, a few large reports give the same index from less disk and time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lifetime_days: Option<u16>,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSpec {
    /// Range of the round-trip time of a pair of organizations.
    pub rtt_ms: [f64; 2],
    /// Largest extra one-way delay of a message.
    pub jitter_ms: f64,
    /// A matrix of round-trip times, which are added to those from `rtt_ms`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<Site>,
}

/// The `[scoring]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScoringSpec {
    /// Median of the log-normal delay of one scoring request.
    pub median_ms: f64,
    /// Standard deviation of the logarithm of that delay.
    pub sigma: f64,
    /// Fraction of time that one node's scorer is stalled.
    pub node_stall_fraction: f64,
    /// Fraction of time that all of a member's scorers are stalled.
    pub member_stall_fraction: f64,
    /// Range of the length of a stall.
    pub stall_ms: [f64; 2],
}

/// The `[queries]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuerySpec {
    /// Mean arrivals per second.
    pub rate: f64,
    /// Weights of 1, 2, 3, ... identifiers per query.
    pub identifier_count_weights: Vec<f64>,
    /// Zipf exponent of query volume over members.
    pub member_skew: f64,
    /// Number of unflagged identifiers.
    pub population: u64,
    /// Zipf exponent over the unflagged identifiers.
    pub identifier_skew: f64,
    /// Fraction of queried identifiers that come from the history or from new reports.
    pub flagged_fraction: f64,
    /// Fraction of queries that are sent a second time.
    pub retry_fraction: f64,
    /// Range of the time from the first attempt to the retry.
    pub retry_after_ms: [f64; 2],
    /// Time without a response after which the client also tries another node.
    pub client_hedge_ms: f64,
    /// Whether a member's clients send every first attempt to one node, as behind an active/passive
    /// proxy, instead of to a random one. It lets that gateway amortize its wake-ups and frames. It is
    /// off because random nodes are the harder case (journal/measurements/wake-ups.md).
    #[serde(default)]
    pub single_gateway: bool,
}

/// The `[gateway]` table. The gateway is node 0 of member 0, whose clients then know no other node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySpec {
    /// Number of CPUs that a local run reserves for the gateway, and confines it to.
    pub cpus: Option<NonZeroUsize>,
    /// The gateway's `worker_threads` in a local run.
    pub worker_threads: Option<NonZeroUsize>,
}

/// The `[trace]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TraceSpec {
    /// One in this many queries, batches and OPRF requests is followed through its hops. 0 turns the trace off.
    pub sample_period: u32,
    /// Of a longer run, only the end is traced.
    pub max_duration_s: f64,
}

impl Default for TraceSpec {
    fn default() -> Self {
        Self {
            sample_period: 8,
            max_duration_s: 60.0,
        }
    }
}

/// The `[reports]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportSpec {
    /// Mean arrivals per second.
    pub rate: f64,
    /// Fraction of reports that are sent a second time.
    pub retry_fraction: f64,
    /// Range of the time from the first attempt to the retry.
    pub retry_after_ms: [f64; 2],
    /// Fraction of reports that are retracted during the run.
    #[serde(default = "get_default_retract_fraction")]
    pub retract_fraction: f64,
}

fn get_default_retract_fraction() -> f64 {
    0.02
}
