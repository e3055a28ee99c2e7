//! Runs workloads against a scatter-gather cluster, with Nilhaven's launcher and load generator.

mod checker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use anyhow::{bail, ensure};
use nilhaven_bench::workload::{EventKind, EventPlan, History, Traffic, Workload};
use nilhaven_bench::{
    Deployment, LoadOptions, Measurements, Monitor, RunClock, create_cluster_spec, record_machine,
    run_load,
};
use nilhaven_cluster::{LocalCluster, PreparedCluster, prepare};
use nilhaven_config::MemberConfig;
use nilhaven_manifest::NodeId;
use nilhaven_scoring::convert_to_unix_day;
use serde::Serialize;

use self::checker::Checker;
use crate::history::build_indexes;
use crate::topology::{ScatterOptions, Topology};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const START_DELAY: Duration = Duration::from_millis(300);

/// The keys of `nilhaven bench` that apply to a system without reports or recorded decisions.
#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    measurements: Measurements,
    pub violations: u64,
}

/// Runs `workloads`, which differ only in their rates, on one cluster, and prints each summary.
pub fn run_workloads(
    mut workloads: Vec<Workload>,
    options: ScatterOptions,
) -> anyhow::Result<Vec<Summary>> {
    workloads.iter_mut().try_for_each(restrict_workload)?;
    let workload = &workloads[0];
    let directory = tempfile::Builder::new()
        .prefix("nilhaven-baselines-")
        .tempdir()?;
    let mut prepared = prepare(&create_cluster_spec(
        workload,
        directory.path(),
        &std::env::current_exe()?,
        None,
    ))?;
    let reference_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let reference_unix_day = convert_to_unix_day(reference_unix_ms);
    let history = History::new(
        workload.seed,
        workload.consortium.members,
        &workload.history,
    );
    build_indexes(&prepared, &history, reference_unix_day)?;
    write_topology(&mut prepared, options, reference_unix_ms)?;

    let checker = Checker::new(&prepared.scorers, reference_unix_day)?;
    let deployment = Deployment {
        aggregators: Vec::new(),
        ..Deployment::from_cluster_file(&prepared.file)?
    };
    let cluster = prepared.start_selected(|node| matches!(node.node_id, NodeId::Member { .. }))?;
    let mut summaries = Vec::new();
    for (workload, run_index) in workloads.into_iter().zip(0..) {
        cluster.wait_until_ready(READY_TIMEOUT)?;
        let traffic = Arc::new(Traffic::new(workload, run_index));
        let summary = run_traffic(
            &cluster,
            &deployment,
            &traffic,
            &checker,
            reference_unix_day,
        )?;
        println!("{} violations={}", summary.measurements, summary.violations);
        summaries.push(summary);
    }
    Ok(summaries)
}

/// Removes the reports, which the peers do not store, and refuses faults that they cannot inject.
fn restrict_workload(workload: &mut Workload) -> anyhow::Result<()> {
    workload.reports.rate = 0.0;
    for (index, event) in workload.events.iter_mut().enumerate() {
        match &mut event.kind {
            EventKind::HotIdentifier {
                report_rate: rate, ..
            }
            | EventKind::ReportBurst { rate, .. } => *rate = 0.0,
            EventKind::QueryBurst { .. } | EventKind::MemberDown { .. } => {}
            _ => bail!(
                "events[{index}] is not supported: the only fault that the peers inject is member_down"
            ),
        }
    }
    Ok(())
}

/// Writes the topology file and adds it to each node's command. A node serves gRPC on the port
/// that its configuration reserves for store replication.
fn write_topology(
    cluster: &mut PreparedCluster,
    options: ScatterOptions,
    reference_unix_ms: u64,
) -> anyhow::Result<()> {
    let path = cluster.spec.directory.join("topology.json");
    let mut addresses = Vec::new();
    for member in &mut cluster.file.members {
        let mut member_addresses = Vec::new();
        for node in &mut member.nodes {
            member_addresses.push(MemberConfig::load(&node.config)?.store.listen);
            node.command
                .extend(["--topology".into(), path.display().to_string()]);
        }
        addresses.push(member_addresses);
    }
    Ok(fs::write(
        path,
        serde_json::to_vec(&Topology {
            options,
            reference_unix_ms,
            addresses,
        })?,
    )?)
}

fn run_traffic(
    cluster: &LocalCluster,
    deployment: &Deployment,
    traffic: &Arc<Traffic>,
    checker: &Checker,
    reference_unix_day: u32,
) -> anyhow::Result<Summary> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let monitor = Monitor::new(deployment)?;
    let (clock, query_ids) = RunClock::start_after(START_DELAY);
    let (load, nodes) = thread::scope(|scope| {
        let outages = scope.spawn(|| apply_outages(cluster, &traffic.plan, clock));
        let load = scope.spawn(|| {
            run_load(
                traffic,
                deployment,
                (clock, query_ids),
                reference_unix_day,
                LoadOptions::default(),
            )
        });
        let measured = traffic.workload.get_measured_interval();
        let machine = scope.spawn(move || record_machine(clock, measured));
        let mut nodes = runtime.block_on(monitor.record_run(clock, measured));
        nodes.machine_samples = machine.join().expect("reading counters does not panic")?;
        outages.join().expect("the outage thread panicked")?;
        anyhow::Ok((load.join().expect("the load generator panicked")?, nodes))
    })?;
    let exited = cluster.reap_exited_nodes();
    ensure!(exited.is_empty(), "nodes exited during the run: {exited:?}");
    Ok(Summary {
        measurements: Measurements::new(traffic, &load, &nodes),
        violations: load
            .queries
            .iter()
            .filter(|record| !checker.is_consistent(traffic, record))
            .count() as u64,
    })
}

/// Stops and restarts members as the `member_down` events of `plan` require.
fn apply_outages(cluster: &LocalCluster, plan: &EventPlan, clock: RunClock) -> anyhow::Result<()> {
    let outages = || plan.events.iter().filter(|event| event.kind.is_fault());
    let change_times_us: BTreeSet<u64> = outages()
        .flat_map(|event| [event.interval.start_us, event.interval.end_us])
        .collect();
    for time_us in change_times_us {
        clock.block_until(time_us);
        for (member, index) in cluster.get_prepared().file.members.iter().zip(0..) {
            let is_down = outages()
                .any(|event| event.interval.contains(time_us) && event.members.contains(&index));
            for node in &member.nodes {
                match (cluster.get_pid(&node.name), is_down) {
                    (Some(_), true) => cluster.kill_node(&node.name)?,
                    (None, false) => cluster.start_node(&node.name)?,
                    _ => {}
                }
            }
        }
    }
    Ok(())
}
