//! Collects the nodes' hop traces, and derives from them where a run's time goes.

mod clocks;
mod display;
mod index;
mod limit;
mod losses;
mod path;
mod resources;
mod table;
#[cfg(test)]
mod tests;

use std::fs;
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::{Duration, Instant};

use http::Method;
use nilhaven_api::TraceRequest;
use nilhaven_cluster::ClusterFile;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::hop_trace::{EVENT_MARGIN, Recording};
use serde::{Deserialize, Serialize};

pub use self::losses::LostQuery;
pub use self::table::TimeTable;
use crate::client::{NodeClient, Request};
use crate::deployment::convert_to_target;
use crate::workload::{Interval, Workload};
use crate::{BenchError, Monitor, RunClock};

const FILE_HEADER: &str = concat!("nilhaven run trace ", env!("CARGO_PKG_VERSION"), "\n");
/// How long before its interval a recording is requested. The nodes then need no request while it lasts.
const REQUEST_LEAD: Duration = Duration::from_secs(4);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(300);

/// The recordings of all nodes in one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunTrace {
    /// The nonce of the run's query IDs.
    nonce: u32,
    /// Whether the links' delays are those of the workload, and not of a real network.
    has_injected_links: bool,
    nodes: Vec<TracedNode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct TracedNode {
    node_id: NodeId,
    name: String,
    host: String,
    /// `None` if the node did not run from the request until it was fetched.
    recording: Option<Recording>,
}

impl RunTrace {
    /// Writes the trace to `path`.
    pub fn write_file(&self, path: &Path) -> Result<(), BenchError> {
        let mut bytes = FILE_HEADER.as_bytes().to_vec();
        postcard::to_extend(self, &mut bytes).expect("a trace serializes to postcard");
        fs::write(path, bytes).map_err(BenchError::for_file("write", path))
    }

    /// Reads a file that [`Self::write_file`] of this release wrote in the run with `query_ids`.
    pub fn read_file(path: &Path, query_ids: crate::QueryIds) -> Result<Self, BenchError> {
        let bytes = fs::read(path).map_err(BenchError::for_file("read", path))?;
        let payload = bytes.strip_prefix(FILE_HEADER.as_bytes());
        let cause = match payload.and_then(|bytes| postcard::from_bytes_exact::<Self>(bytes).ok()) {
            Some(trace) if trace.nonce == query_ids.nonce => return Ok(trace),
            Some(_) => "it is the trace of another run",
            None => "it is not a whole trace file of this release",
        };
        Err(BenchError::InvalidFile {
            path: path.to_owned(),
            cause: cause.to_owned(),
        })
    }
}

impl Monitor {
    /// Makes every node of `cluster` record the workload's traced interval, and fetches the recordings after the
    /// measured interval. Returns `None` if the workload has no trace.
    pub(crate) async fn record_trace(
        &self,
        workload: &Workload,
        cluster: &ClusterFile,
        has_injected_links: bool,
        (clock, query_ids): (RunClock, crate::QueryIds),
    ) -> Option<RunTrace> {
        let sample_period = NonZeroU32::new(workload.trace.sample_period)?;
        let interval = workload.get_traced_interval();
        let trace_node = async |(index, node): (usize, &nilhaven_cluster::NodeInfo)| {
            let target = convert_to_target(node);
            let (_, client) = self.nodes.iter().find(|entry| entry.0 == target)?;
            // Reading `/proc` takes time, so only the first nodes of a host do, enough that one outlasts most faults.
            let earlier_nodes = cluster.iter_nodes().take(index);
            let earlier_count = earlier_nodes
                .filter(|other| other.host == node.host)
                .count();
            let request = TraceRequest {
                sample_period,
                duration_ms: 0,
                delay_ms: 0,
                include_machine: earlier_count == 0 || earlier_count == 4,
            };
            record_at_node(client, request, interval, clock).await
        };
        let recordings =
            futures::future::join_all(cluster.iter_nodes().enumerate().map(trace_node)).await;
        let nodes = (cluster.iter_nodes().zip(recordings)).map(|(node, recording)| TracedNode {
            node_id: node.node_id,
            name: node.name.clone(),
            host: node.host.clone(),
            recording,
        });
        Some(RunTrace {
            nonce: query_ids.nonce,
            has_injected_links,
            nodes: nodes.collect(),
        })
    }
}

/// Returns `None` if the node is not running at the start of `interval`, or restarts before its recording is fetched.
async fn record_at_node(
    client: &NodeClient,
    mut request: TraceRequest,
    interval: Interval,
    clock: RunClock,
) -> Option<Recording> {
    let [start, end] =
        [interval.start_us, interval.end_us].map(|time_us| clock.convert_to_instant(time_us));
    tokio::time::sleep(start.saturating_duration_since(Instant::now() + REQUEST_LEAD)).await;
    let mut start_recording = async || {
        // The delay counts from the request's arrival, which must not wait for a handshake.
        client
            .fetch_body(&Request::new(Method::GET, "/healthz", ""), REQUEST_TIMEOUT)
            .await?;
        let now = Instant::now();
        request.delay_ms = start.saturating_duration_since(now).as_millis() as u32;
        request.duration_ms = end.saturating_duration_since(start.max(now)).as_millis() as u32;
        let body = serde_json::to_vec(&request).expect("a request serializes to JSON");
        client
            .fetch_body(
                &Request::new(Method::PUT, "/v1/trace", body),
                REQUEST_TIMEOUT,
            )
            .await
    };
    while let Err(error) = start_recording().await {
        let is_down = error.kind() == ErrorKind::ConnectionRefused && Instant::now() >= start;
        if is_down || Instant::now() >= end {
            return None;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    clock.sleep_until(interval.end_us + EVENT_MARGIN).await;
    loop {
        tokio::time::sleep(RETRY_DELAY).await;
        let fetch = Request::new(Method::GET, "/v1/trace", "");
        match client.fetch_response(&fetch, FETCH_TIMEOUT).await {
            Ok(response) if response.status == 200 => return Recording::decode(&response.body),
            Ok(response) if response.status == 404 => return None,
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return None,
            _ if end.elapsed() >= FETCH_TIMEOUT => return None,
            _ => {}
        }
    }
}
