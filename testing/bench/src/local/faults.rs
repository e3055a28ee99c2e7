//! Applies a workload's faults to the nodes on this machine.
//!
//! Each affected node has a thread that moves it to the state that the active events call for, so overlapping events
//! compose, and a slow restart of one node delays no other.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use http::Method;
use nilhaven_api::Injection;
use nilhaven_cluster::{LocalCluster, NodeInfo};

use super::disk::{copy_directory, remove_directory};
use crate::client::{HttpVersion, NodeClient, Request};
use crate::decisions::DecisionCollector;
use crate::deployment::convert_to_target;
use crate::workload::{Direction, Disk, EventKind, Interval, PlannedEvent, Target};
use crate::{BenchError, Deployment, RunClock, create_runtime};

/// How long a node may take to accept an injection, which includes its start after a kill.
const INJECTION_TIMEOUT: Duration = Duration::from_secs(60);
const INJECTION_RETRY_DELAY: Duration = Duration::from_millis(20);

/// What the faults did.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct FaultRecord {
    pub downtime: Vec<(Target, Interval)>,
    pub failures: Vec<String>,
}

impl FaultRecord {
    /// Counts each node of `cluster` that has exited by itself as a failure, and starts it again.
    pub fn restart_exited_nodes(&mut self, cluster: &LocalCluster) -> Result<(), BenchError> {
        for (name, status) in cluster.reap_exited_nodes() {
            (self.failures).push(format!("node {name} exited by itself ({status})"));
            cluster.start_node(&name)?;
        }
        Ok(())
    }
}

/// The combined effect of the events that are active on one node.
#[derive(Clone, Debug, Default, PartialEq)]
struct NodeState {
    is_down: bool,
    /// SIGKILL instead of SIGTERM.
    is_killed: bool,
    disk: Disk,
    is_paused: bool,
    injection: Injection,
}

impl NodeState {
    fn from_events(events: &[&PlannedEvent], time_us: u64) -> Self {
        let mut state = Self::default();
        for event in events
            .iter()
            .filter(|event| event.interval.contains(time_us))
        {
            match event.kind {
                EventKind::MemberDown { .. } | EventKind::Stop { .. } => state.is_down = true,
                EventKind::Kill { disk, .. } => {
                    (state.is_down, state.is_killed) = (true, true);
                    state.disk = if disk == Disk::Intact {
                        state.disk
                    } else {
                        disk
                    };
                }
                EventKind::Pause { .. } => state.is_paused = true,
                EventKind::Partition {
                    direction,
                    from_members,
                    ..
                } => {
                    state.extend_partition(from_members.map(|_| event.members.as_slice()));
                    state.injection.partition_inbound |= direction != Direction::Outbound;
                    state.injection.partition_outbound |= direction != Direction::Inbound;
                }
                EventKind::LinkDelay { delay_ms, .. } => {
                    state.injection.link_delay_ms += delay_ms.round() as u32
                }
                EventKind::MemberSlow { delay_ms, .. } => {
                    state.injection.scoring_delay_ms += delay_ms.round() as u32
                }
                EventKind::HotIdentifier { .. }
                | EventKind::QueryBurst { .. }
                | EventKind::ReportBurst { .. } => {}
            }
        }
        state
    }

    /// Adds `members`, or with `None` all nodes, to the peers that the node is cut off from.
    fn extend_partition(&mut self, members: Option<&[u16]>) {
        let injection = &mut self.injection;
        let is_first = !injection.partition_inbound && !injection.partition_outbound;
        let earlier = injection
            .partition_members
            .take()
            .or(is_first.then(Vec::new));
        injection.partition_members = earlier
            .zip(members)
            .map(|(earlier, members)| [&earlier, members].concat());
    }
}

pub(crate) struct FaultDriver<'a> {
    nodes: Vec<NodeDriver<'a>>,
}

struct NodeDriver<'a> {
    cluster: &'a LocalCluster,
    info: &'a NodeInfo,
    client: NodeClient,
    events: Vec<&'a PlannedEvent>,
    /// Holds the disks that are yet to be restored, and those that have been replaced.
    spare_directory: PathBuf,
}

impl<'a> FaultDriver<'a> {
    /// Drives the running nodes of `cluster`, and copies the disks that `events` restore. Only those that
    /// replace a disk need `spare_root`.
    pub(crate) fn new(
        cluster: &'a LocalCluster,
        deployment: &Deployment,
        events: &[&'a PlannedEvent],
        spare_root: Option<PathBuf>,
    ) -> Result<Self, BenchError> {
        let mut nodes = Vec::new();
        let infos = cluster.get_prepared().file.iter_nodes();
        for info in infos.filter(|info| cluster.get_pid(&info.name).is_some()) {
            let target = convert_to_target(info);
            let events: Vec<_> = events
                .iter()
                .copied()
                .filter(|event| event.kind.is_fault() && event.nodes.contains(&target))
                .collect();
            let Some(endpoint) = deployment
                .iter_nodes()
                .find(|node| node.target == target && !events.is_empty())
            else {
                continue;
            };
            let node = NodeDriver {
                cluster,
                info,
                client: NodeClient::new(endpoint, HttpVersion::Http2)?,
                events,
                spare_directory: spare_root.clone().unwrap_or_default().join(&info.name),
            };
            node.copy_old_disks()?;
            nodes.push(node);
        }
        Ok(Self { nodes })
    }

    /// Returns when every event has ended.
    pub(crate) fn apply_plan(&self, clock: RunClock) -> FaultRecord {
        let mut record = FaultRecord::default();
        thread::scope(|scope| {
            let threads: Vec<_> = self
                .nodes
                .iter()
                .map(|node| scope.spawn(move || node.apply_events(clock)))
                .collect();
            for thread in threads {
                let node_record = thread.join().expect("a fault thread panicked");
                record.downtime.extend(node_record.downtime);
                record.failures.extend(node_record.failures);
            }
        });
        record
    }

    /// Passes the data directories that the plan replaced to `collector`.
    pub(super) fn collect_replaced_disks(
        &self,
        collector: &DecisionCollector,
    ) -> Result<(), BenchError> {
        for node in &self.nodes {
            let times_us = node.list_change_times_us().into_iter();
            let paths = times_us.map(|time_us| node.get_replaced_disk_path(time_us));
            for path in paths.filter(|path| path.exists()) {
                (collector.collect_replaced_disk(convert_to_target(node.info), &path))
                    .map_err(BenchError::for_file("read", &path))?;
            }
        }
        Ok(())
    }

    /// Deletes the data directories that the plan replaced. Call it after the load has ended.
    pub(super) fn remove_replaced_disks(self) -> Result<(), BenchError> {
        let mut directories = self.nodes.iter().map(|node| &node.spare_directory);
        directories.try_for_each(|path| remove_directory(path))
    }
}

impl NodeDriver<'_> {
    fn list_change_times_us(&self) -> BTreeSet<u64> {
        let intervals = self.events.iter().map(|event| event.interval);
        intervals
            .flat_map(|interval| [interval.start_us, interval.end_us])
            .collect()
    }

    fn get_old_disk_path(&self, time_us: u64) -> PathBuf {
        self.spare_directory.join(format!("old-{time_us}"))
    }

    fn get_replaced_disk_path(&self, time_us: u64) -> PathBuf {
        self.spare_directory.join(format!("replaced-{time_us}"))
    }

    /// Makes one copy of the data directory for each time at which it is to be replaced by an old one.
    fn copy_old_disks(&self) -> Result<(), BenchError> {
        let mut disk = Disk::Intact;
        let mut times_us = self.list_change_times_us();
        times_us.retain(|&time_us| {
            let previous = std::mem::replace(
                &mut disk,
                NodeState::from_events(&self.events, time_us).disk,
            );
            disk == Disk::Old && previous != Disk::Old
        });
        if times_us.is_empty() {
            return Ok(());
        }
        // The files of a paused process are what a crash would leave.
        self.cluster.pause_node(&self.info.name)?;
        let result = (times_us.into_iter()).try_for_each(|time_us| {
            copy_directory(&self.info.data_dir, &self.get_old_disk_path(time_us))
        });
        self.cluster.resume_node(&self.info.name)?;
        result?;
        Ok(self.cluster.wait_until_ready(super::READY_TIMEOUT)?)
    }

    fn apply_events(&self, clock: RunClock) -> FaultRecord {
        let (mut record, mut state, mut down_since_us) =
            (FaultRecord::default(), NodeState::default(), None);
        for time_us in self.list_change_times_us() {
            // An event at time 0 is applied at once, so that it is in force for the first request.
            if time_us > 0 {
                clock.block_until(time_us);
            }
            let next = NodeState::from_events(&self.events, time_us);
            let is_running = !next.is_down && !next.is_paused;
            if !is_running {
                down_since_us.get_or_insert(clock.get_time_us());
            }
            if let Err(error) = self.change_state(state, &next, time_us) {
                record.failures.push(format!(
                    "node {} at {:.1} s: {error}",
                    self.info.name,
                    time_us as f64 / 1e6
                ));
            }
            if let Some(start_us) = down_since_us.take_if(|_| is_running) {
                record.downtime.push((
                    convert_to_target(self.info),
                    Interval {
                        start_us,
                        end_us: clock.get_time_us(),
                    },
                ));
            }
            state = next;
        }
        record
    }

    fn change_state(
        &self,
        mut current: NodeState,
        next: &NodeState,
        time_us: u64,
    ) -> Result<(), BenchError> {
        let (cluster, name) = (self.cluster, self.info.name.as_str());
        if next.is_down {
            match (current.is_down, next.is_killed) {
                (false, true) => cluster.kill_node(name)?,
                (false, false) => cluster.stop_node(name)?,
                (true, _) => {}
            }
            return if next.disk == current.disk {
                Ok(())
            } else {
                self.replace_disk(next.disk, time_us)
            };
        }
        if current.is_down {
            cluster.start_node(name)?;
            current = NodeState::default();
        }
        let has_new_injection = next.injection != current.injection;
        // A paused process cannot receive an injection, so it runs for as long as that takes.
        if current.is_paused && (!next.is_paused || has_new_injection) {
            cluster.resume_node(name)?;
        }
        if has_new_injection {
            self.send_injection(&next.injection)?;
        }
        if next.is_paused {
            cluster.pause_node(name)?;
        }
        Ok(())
    }

    /// Only renames directories: copying or deleting one would delay the syncs of all nodes, which share the disk.
    fn replace_disk(&self, disk: Disk, time_us: u64) -> Result<(), BenchError> {
        if disk == Disk::Intact {
            return Ok(());
        }
        let data_path = &self.info.data_dir;
        let replace = || {
            fs::create_dir_all(&self.spare_directory)?;
            fs::rename(data_path, self.get_replaced_disk_path(time_us))?;
            if disk == Disk::Old {
                fs::rename(self.get_old_disk_path(time_us), data_path)
            } else {
                fs::create_dir(data_path)
            }
        };
        replace().map_err(BenchError::for_file("replace", data_path))
    }

    fn send_injection(&self, injection: &Injection) -> Result<(), BenchError> {
        let body = serde_json::to_vec(injection).expect("an injection serializes to JSON");
        let request = Request::new(Method::PUT, "/v1/injection", body);
        let deadline = Instant::now() + INJECTION_TIMEOUT;
        // The connection's task ends with this runtime, so the next call must not reuse it.
        let result = create_runtime()?.block_on(async {
            loop {
                match self.client.fetch_body(&request, INJECTION_TIMEOUT).await {
                    Err(_) if Instant::now() < deadline => {
                        tokio::time::sleep(INJECTION_RETRY_DELAY).await
                    }
                    result => return result,
                }
            }
        });
        self.client.disconnect();
        result.map(drop).map_err(|error| BenchError::Endpoint {
            url: self.info.url.clone(),
            cause: format!("PUT /v1/injection failed: {error}"),
        })
    }
}
