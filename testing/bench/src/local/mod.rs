//! Runs on a cluster of processes on this machine.

mod directory;
mod disk;
mod faults;
mod gateway;

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nilhaven_cluster::LocalCluster;

use self::directory::BenchDirectory;
pub(crate) use self::faults::{FaultDriver, FaultRecord};
use crate::decisions::DecisionCollector;
use crate::workload::{Traffic, Workload};
use crate::{
    BenchError, Deployment, LoadOptions, LoadRecord, Monitor, NodeRecord, QueryIds, Rules,
    RunClock, RunContext, RunHistory, create_runtime, read_back_reports, record_machine, run_load,
};

const READY_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a run waits for all members to be covered. It then starts anyway.
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// Time for the threads to start, and for faults that last the whole run to be applied.
const START_DELAY: Duration = Duration::from_millis(300);

/// A running cluster with its history loaded. Dropping it stops the nodes.
pub struct LocalBench {
    cluster: LocalCluster,
    directory: BenchDirectory,
    deployment: Deployment,
    rules: Rules,
    run_count: u32,
}

impl LocalBench {
    /// Starts the cluster of `workload` in `directory`, whose keys and history are reused if they match.
    /// `executable` is the `nilhaven` binary.
    pub fn start(
        workload: &Workload,
        directory: &Path,
        executable: &Path,
    ) -> Result<Self, BenchError> {
        let start = Instant::now();
        let directory = BenchDirectory::open(directory)?;
        let (mut prepared, history) = directory.prepare_cluster(workload, executable)?;
        if let Some(spec) = workload.gateway {
            gateway::configure_gateway(spec, &mut prepared.file)?;
        }
        let deployment = Deployment::from_cluster_file(&prepared.file)?;
        let rules = Rules::from_cluster(&prepared, history.reference_unix_day);
        tracing::info!("keys and history are ready after {:.1?}", start.elapsed());
        let cluster = prepared.start()?;
        cluster.wait_until_ready(READY_TIMEOUT)?;
        tracing::info!("all nodes are ready after {:.1?}", start.elapsed());
        Ok(Self {
            cluster,
            directory,
            deployment,
            rules,
            run_count: 0,
        })
    }

    /// Sends the traffic of `workload` and injects its faults. Every node is ready again when this returns.
    ///
    /// `workload` may differ from that of [`Self::start`] only in its times, traffic and events.
    pub fn run_workload(
        &mut self,
        workload: Workload,
        options: LoadOptions,
    ) -> Result<RunHistory, BenchError> {
        let run_index = self.run_count;
        self.run_count += 1;
        let traffic = Arc::new(Traffic::new(workload.clone(), run_index));
        let faults = FaultDriver::new(
            &self.cluster,
            &self.deployment,
            &Vec::from_iter(&traffic.plan.events),
            Some(self.directory.get_old_disks_path()),
        )?;
        let runtime = create_runtime()?;
        let monitor = Monitor::new(&self.deployment)?;
        runtime.block_on(monitor.wait_until_covered(COVERAGE_TIMEOUT));
        runtime.block_on(monitor.check_variants(&workload))?;
        drop(monitor);
        let (clock, query_ids) = RunClock::start_after(START_DELAY);
        let collector = DecisionCollector::new(&self.deployment.aggregators, query_ids)?;

        let (observed, mut fault_record) = thread::scope(|scope| {
            let fault_thread = scope.spawn(|| faults.apply_plan(clock));
            let observed = runtime.block_on(self.observe_load(
                &traffic,
                (clock, query_ids),
                options,
                &collector,
            ));
            (
                observed,
                fault_thread.join().expect("the fault driver panicked"),
            )
        });
        tracing::debug!(time_us = clock.get_time_us(), "the load has ended");
        faults.collect_replaced_disks(&collector)?;
        faults.remove_replaced_disks()?;
        let (mut load, mut nodes, trace) = observed?;
        fault_record.restart_exited_nodes(&self.cluster)?;
        (nodes.downtime, nodes.failures) = (fault_record.downtime, fault_record.failures);
        if let Err(error) = self.cluster.wait_until_ready(READY_TIMEOUT) {
            nodes.failures.push(format!("after the run: {error}"));
        }

        let read_back = read_back_reports(
            &traffic,
            &self.deployment,
            query_ids,
            self.rules.reference_unix_day,
            &mut load.reports,
        );
        runtime.block_on(read_back)?;
        tracing::debug!(time_us = clock.get_time_us(), "reports are read back");
        let proposals = runtime.block_on(collector.collect_remaining(&load));
        let context = RunContext {
            run_index,
            query_ids,
            rules: self.rules.clone(),
            workload,
        };
        Ok(RunHistory {
            context,
            load,
            proposals,
            nodes,
            trace,
        })
    }

    /// Runs the load generator, and meanwhile samples the nodes and collects the decisions that cannot wait.
    async fn observe_load(
        &self,
        traffic: &Arc<Traffic>,
        (clock, query_ids): (RunClock, QueryIds),
        options: LoadOptions,
        collector: &DecisionCollector,
    ) -> Result<(LoadRecord, NodeRecord, Option<crate::RunTrace>), BenchError> {
        let (monitor, measured) = (
            Monitor::new(&self.deployment)?,
            traffic.workload.get_measured_interval(),
        );
        let generator = tokio::task::spawn_blocking({
            let (traffic, deployment, day) = (
                traffic.clone(),
                self.deployment.clone(),
                self.rules.reference_unix_day,
            );
            move || run_load(&traffic, &deployment, (clock, query_ids), day, options)
        });
        let observe = async {
            tokio::join!(
                generator,
                monitor.record_run(clock, measured),
                disk::record_disk_usage(self.cluster.get_file(), clock, measured),
                tokio::task::spawn_blocking(move || record_machine(clock, measured)),
                monitor.alternate_variants(&traffic.workload, clock),
                monitor.record_trace(
                    &traffic.workload,
                    &self.cluster.get_prepared().file,
                    true,
                    (clock, query_ids)
                ),
            )
        };
        let (load, mut nodes, disk_samples, machine_samples, (), trace) = tokio::select! {
            results = observe => results,
            never = collector.collect_during_run(clock, &traffic.workload, false) => match never {},
        };
        nodes.machine_samples = machine_samples.expect("reading counters does not panic")?;
        for (sample, disk_sample) in nodes.samples.iter_mut().zip(disk_samples) {
            sample.members.disk_bytes = disk_sample.members.disk_bytes;
            sample.aggregators.disk_bytes = disk_sample.aggregators.disk_bytes;
        }
        Ok((load.expect("the load generator panicked")?, nodes, trace))
    }
}
