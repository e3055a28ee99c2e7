//! The open-loop load generator.
//!
//! Each thread has its own runtime and its own connections, so threads share nothing but the schedule.

mod assignment;
mod queries;
mod read_back;
mod reports;
mod runtime;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio_util::task::TaskTracker;

use self::assignment::{Assignment, assign_requests};
pub use self::read_back::read_back_reports;
use crate::client::{HttpVersion, MemberClient};
use crate::workload::Traffic;
use crate::{BenchError, Deployment, LoadRecord, QueryIds, RunClock};

/// Capacity for responses to hedges, retries and probes, relative to the scheduled queries.
const RECORD_CAPACITY_FACTOR: f64 = 1.25;
/// Retries and retractions that would start later than this after the measured interval are not sent.
const FOLLOW_UP_GRACE_US: u64 = 1_000_000;
/// A scheduler that is behind yields after this many requests, so that responses are still read.
const MAX_SPAWNS_PER_YIELD: usize = 64;

/// How the load is generated.
#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    /// The HTTP version.
    pub http_version: HttpVersion,
    /// Number of threads. By default it follows from the peak rate.
    pub thread_count: Option<usize>,
    /// This process sends the requests of one of `shard_count` disjoint groups of members.
    pub shard_index: usize,
    /// Number of processes that share the load.
    pub shard_count: usize,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            http_version: HttpVersion::default(),
            thread_count: None,
            shard_index: 0,
            shard_count: 1,
        }
    }
}

impl LoadOptions {
    /// Returns for each member whether it is in this shard's group.
    pub(crate) fn select_members(&self, traffic: &Traffic) -> Vec<bool> {
        let groups = traffic.partition_members(self.shard_count).into_iter();
        groups
            .map(|group| group == Some(self.shard_index))
            .collect()
    }
}

/// The state that one thread's tasks share.
struct Worker {
    traffic: Arc<Traffic>,
    clock: RunClock,
    query_ids: QueryIds,
    reference_unix_day: u32,
    assignment: Assignment,
    /// Clients of all members, since a probe comes from another member than its report.
    clients: Vec<MemberClient>,
    tasks: TaskTracker,
    record: Mutex<LoadRecord>,
}

/// Sends the traffic of one shard to `deployment`, and returns once every request is answered or has timed out.
///
/// Reports are dated relative to `reference_unix_day`. The first request is due when `clock` starts.
pub fn run_load(
    traffic: &Arc<Traffic>,
    deployment: &Deployment,
    run: (RunClock, QueryIds),
    reference_unix_day: u32,
    options: LoadOptions,
) -> Result<LoadRecord, BenchError> {
    let is_included = options.select_members(traffic);
    run_load_of_members(
        traffic,
        deployment,
        run,
        reference_unix_day,
        options,
        &is_included,
    )
}

/// Like [`run_load`], for the members for which `is_included` holds.
pub(crate) fn run_load_of_members(
    traffic: &Arc<Traffic>,
    deployment: &Deployment,
    (clock, query_ids): (RunClock, QueryIds),
    reference_unix_day: u32,
    options: LoadOptions,
    is_included: &[bool],
) -> Result<LoadRecord, BenchError> {
    if !is_included.contains(&true) {
        clock.block_until(traffic.workload.get_measured_interval().end_us);
        return Ok(LoadRecord::default());
    }
    let mut workers = Vec::new();
    for assignment in assign_requests(traffic, is_included, options.thread_count) {
        workers.push(Arc::new(Worker {
            traffic: traffic.clone(),
            clock,
            query_ids,
            reference_unix_day,
            assignment,
            clients: create_clients(traffic, deployment, options.http_version)?,
            tasks: TaskTracker::new(),
            record: Mutex::default(),
        }));
    }
    let spawn_thread = |worker| {
        let builder = thread::Builder::new().name("load-generator".into());
        builder.spawn(move || run_worker(worker))
    };
    let threads = (workers.into_iter().map(spawn_thread))
        .collect::<Result<Vec<_>, _>>()
        .map_err(BenchError::Runtime)?;
    let mut record = LoadRecord::default();
    for thread in threads {
        record.merge(thread.join().expect("a load generator thread panicked")?);
    }
    Ok(record)
}

fn create_clients(
    traffic: &Traffic,
    deployment: &Deployment,
    version: HttpVersion,
) -> Result<Vec<MemberClient>, BenchError> {
    let hedge_delay = Duration::from_secs_f64(traffic.workload.queries.client_hedge_ms / 1e3);
    let create_client = |(member, nodes): (usize, &Vec<_>)| {
        let is_gateway = member == 0 && traffic.workload.gateway.is_some();
        let node_count = if is_gateway { 1 } else { nodes.len() };
        MemberClient::new(&nodes[..node_count], version, hedge_delay)
    };
    deployment
        .members
        .iter()
        .enumerate()
        .map(create_client)
        .collect()
}

fn run_worker(worker: Arc<Worker>) -> Result<LoadRecord, BenchError> {
    // Growing the records would copy them, which stalls the thread for longer the longer a run is.
    let capacity = (worker.assignment.query_count * RECORD_CAPACITY_FACTOR) as usize;
    worker.record.lock().queries.reserve(capacity);
    runtime::raise_thread_priority();
    runtime::create_paced_runtime()?.block_on(async {
        for stream in 0..worker.traffic.query_streams.len() as u16 {
            worker.tasks.spawn(worker.clone().schedule_queries(stream));
        }
        worker.tasks.spawn(worker.clone().schedule_reports());

        let measured = worker.traffic.workload.get_measured_interval();
        worker.clock.sleep_until(measured.start_us).await;
        let start_cpu_us = read_thread_cpu_us();
        worker.clock.sleep_until(measured.end_us).await;
        worker.record.lock().cpu_us = read_thread_cpu_us() - start_cpu_us;
        worker.tasks.close();
        worker.tasks.wait().await;
    });
    Ok(std::mem::take(&mut *worker.record.lock()))
}

fn read_thread_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

impl Worker {
    /// Spawns `create_task(item)` at each item's time, whether or not earlier tasks have finished.
    async fn spawn_on_schedule<T, F>(
        &self,
        schedule: impl Iterator<Item = (u64, T)>,
        create_task: impl Fn(T) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        for (index, (time_us, item)) in schedule.enumerate() {
            self.clock.sleep_until(time_us).await;
            self.tasks.spawn(create_task(item));
            if (index + 1).is_multiple_of(MAX_SPAWNS_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Sleeps until `time_us` and returns true, unless that is too long after the measured interval.
    async fn wait_for_follow_up(&self, time_us: u64) -> bool {
        let is_in_run =
            time_us <= self.traffic.workload.get_measured_interval().end_us + FOLLOW_UP_GRACE_US;
        if is_in_run {
            self.clock.sleep_until(time_us).await;
        }
        is_in_run
    }
}
