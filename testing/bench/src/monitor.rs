//! Samples every node's resource use once a second, through `GET /v1/status`.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::client::{HttpVersion, NodeClient};
use crate::workload::{Interval, Target};
use crate::{BenchError, Deployment, MachineSample, RunClock};

pub(crate) const SAMPLE_INTERVAL_US: u64 = 1_000_000;
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The fields of a node's status that decide whether a run can start.
#[derive(Deserialize)]
struct Readiness {
    ready: bool,
    /// Absent on an aggregator.
    coverage: Option<Coverage>,
}

#[derive(Deserialize)]
struct Coverage {
    covered: bool,
    reason: Option<String>,
}

impl Readiness {
    fn is_ready_and_covered(&self) -> bool {
        let is_settled = |coverage: &Coverage| {
            coverage.covered || coverage.reason.as_deref() == Some("no_holders")
        };
        self.ready && self.coverage.as_ref().is_none_or(is_settled)
    }
}

/// The fields of a node's status that are sampled.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
struct NodeCounters {
    uptime_s: u64,
    cpu_us: u64,
    kernel_cpu_us: u64,
    voluntary_context_switches: u64,
    involuntary_context_switches: u64,
    external_bytes_sent: u64,
    rss_bytes: u64,
    peak_rss_bytes: u64,
}

/// The resource use of all nodes of one role in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleSample {
    /// CPU time.
    pub cpu_us: u64,
    /// The part of it in the kernel.
    pub kernel_cpu_us: u64,
    /// Voluntary context switches. Each is followed by one wake-up.
    pub wake_ups: u64,
    /// Involuntary context switches.
    pub preemptions: u64,
    /// Bytes sent to other organizations.
    pub external_bytes: u64,
    /// Resident memory at the end of the second.
    pub rss_bytes: u64,
    /// Size of the data directories. Known only for a local cluster.
    pub disk_bytes: Option<u64>,
}

/// The resource use of the cluster in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceSample {
    /// Member nodes.
    pub members: RoleSample,
    /// Aggregator nodes.
    pub aggregators: RoleSample,
}

impl ResourceSample {
    pub(crate) fn get_role_mut(&mut self, target: Target) -> &mut RoleSample {
        match target {
            Target::MemberNode { .. } => &mut self.members,
            Target::Aggregator { .. } => &mut self.aggregators,
        }
    }
}

/// What the nodes did in a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// One sample for each second of the measured interval.
    pub samples: Vec<ResourceSample>,
    /// The same for the machine of a local cluster.
    pub machine_samples: Vec<MachineSample>,
    /// Sum over nodes of the largest resident set size.
    pub peak_rss_bytes: u64,
    /// When nodes were not running: exact for a local cluster, and otherwise inferred from unanswered status requests.
    pub downtime: Vec<(Target, Interval)>,
    /// Nodes of a local cluster that exited by themselves, and faults that could not be applied.
    pub failures: Vec<String>,
}

/// Returns the end of each second of `measured`. The last may be shorter.
pub(crate) fn list_sample_times(measured: Interval) -> Vec<u64> {
    let starts = (measured.start_us..measured.end_us).step_by(SAMPLE_INTERVAL_US as usize);
    starts
        .map(|start_us| measured.end_us.min(start_us + SAMPLE_INTERVAL_US))
        .collect()
}

/// Polls the nodes of a deployment.
pub struct Monitor {
    pub(crate) nodes: Vec<(Target, NodeClient)>,
}

impl Monitor {
    /// Does not connect yet.
    pub fn new(deployment: &Deployment) -> Result<Self, BenchError> {
        let nodes = deployment
            .iter_nodes()
            .map(|node| Ok((node.target, NodeClient::new(node, HttpVersion::Http2)?)));
        Ok(Self {
            nodes: nodes.collect::<Result<_, BenchError>>()?,
        })
    }

    /// Waits until every node has once been ready, with its member covered. After `timeout`, it logs the others.
    pub async fn wait_until_covered(&self, timeout: Duration) {
        self.wait_for_nodes(|_| true, timeout).await
    }

    /// Like [`Self::wait_until_covered`], for the nodes for which `is_awaited` holds.
    pub(crate) async fn wait_for_nodes(
        &self,
        is_awaited: impl Fn(Target) -> bool,
        timeout: Duration,
    ) {
        let poll_node = async |(target, client): &(Target, NodeClient)| {
            let poll = async {
                while !(client.fetch_json("/v1/status", STATUS_TIMEOUT).await)
                    .is_ok_and(|status: Readiness| status.is_ready_and_covered())
                {
                    tokio::time::sleep(READINESS_POLL_INTERVAL).await;
                }
            };
            let result = tokio::time::timeout(timeout, poll).await;
            result.is_err().then_some(*target)
        };
        let awaited = self.nodes.iter().filter(|node| is_awaited(node.0));
        let results = futures::future::join_all(awaited.map(poll_node)).await;
        let nodes: Vec<Target> = results.into_iter().flatten().collect();
        if !nodes.is_empty() {
            tracing::warn!(
                ?nodes,
                "starting although some nodes are not ready or not covered after {timeout:?}"
            );
        }
    }

    /// Samples all nodes until the end of `measured`.
    pub async fn record_run(&self, clock: RunClock, measured: Interval) -> NodeRecord {
        let times_us = list_sample_times(measured);
        let record = Mutex::new(NodeRecord {
            samples: vec![ResourceSample::default(); times_us.len()],
            ..Default::default()
        });
        let record_node = async |(target, client): &(Target, NodeClient)| {
            // The first sample is the baseline only if the one at the start of the measured interval times out.
            let mut previous = None;
            for time_us in [
                measured.start_us.saturating_sub(SAMPLE_INTERVAL_US),
                measured.start_us,
            ] {
                clock.sleep_until(time_us).await;
                previous = fetch_counters(client).await.or(previous);
            }
            let mut peak_rss_bytes = previous.map_or(0, |counters| counters.peak_rss_bytes);
            for (index, &time_us) in times_us.iter().enumerate() {
                clock.sleep_until(time_us).await;
                let Some(current) = fetch_counters(client).await else {
                    let start_us = time_us.saturating_sub(SAMPLE_INTERVAL_US);
                    record.lock().downtime.push((
                        *target,
                        Interval {
                            start_us,
                            end_us: time_us + SAMPLE_INTERVAL_US,
                        },
                    ));
                    continue;
                };
                let measured_s = index as u64 + 1;
                let baseline = select_baseline(previous, current, measured_s);
                let mut record = record.lock();
                let sample = record.samples[index].get_role_mut(*target);
                let get_increase = |get_value: fn(NodeCounters) -> u64| {
                    get_value(current).saturating_sub(get_value(baseline))
                };
                sample.cpu_us += get_increase(|node| node.cpu_us);
                sample.kernel_cpu_us += get_increase(|node| node.kernel_cpu_us);
                sample.wake_ups += get_increase(|node| node.voluntary_context_switches);
                sample.preemptions += get_increase(|node| node.involuntary_context_switches);
                sample.external_bytes += get_increase(|node| node.external_bytes_sent);
                sample.rss_bytes += current.rss_bytes;
                peak_rss_bytes = peak_rss_bytes.max(current.peak_rss_bytes);
                previous = Some(current);
            }
            record.lock().peak_rss_bytes += peak_rss_bytes;
        };
        futures::future::join_all(self.nodes.iter().map(record_node)).await;
        record.into_inner()
    }
}

async fn fetch_counters(client: &NodeClient) -> Option<NodeCounters> {
    client.fetch_json("/v1/status", STATUS_TIMEOUT).await.ok()
}

/// Returns the counters to subtract from `current`: zero if the process has started since the last sample.
fn select_baseline(
    previous: Option<NodeCounters>,
    current: NodeCounters,
    measured_s: u64,
) -> NodeCounters {
    match previous {
        Some(previous)
            if previous.uptime_s <= current.uptime_s && previous.cpu_us <= current.cpu_us =>
        {
            previous
        }
        None if current.uptime_s > measured_s => current,
        _ => NodeCounters::default(),
    }
}
