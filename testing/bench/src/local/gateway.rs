//! Applies a workload's `[gateway]` table to a local cluster.

use nilhaven_cluster::ClusterFile;
use nilhaven_config::MemberConfig;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::BenchError;
use crate::workload::GatewaySpec;

/// With `cpus`, the other nodes, the calling thread and the threads that it starts get the remaining CPUs.
pub(super) fn configure_gateway(
    spec: GatewaySpec,
    cluster: &mut ClusterFile,
) -> Result<(), BenchError> {
    let gateway = &mut cluster.members[0].nodes[0];
    if let Some(thread_count) = spec.worker_threads {
        // A separate file, because a later run in this directory reuses the original.
        let path = gateway.config.with_file_name("gateway.toml");
        let mut config = MemberConfig::load(&gateway.config)?;
        config.worker_threads = thread_count.get();
        config.save(&path)?;
        let argument = gateway
            .command
            .last_mut()
            .expect("a command ends with the configuration's path");
        *argument = path.display().to_string();
        gateway.config = path;
    }
    let Some(cpu_count) = spec.cpus.map(usize::from) else {
        return Ok(());
    };
    let convert_error = |error: rustix::io::Errno| BenchError::Affinity(error.into());
    let mut affinity = sched_getaffinity(None).map_err(convert_error)?;
    let cpus: Vec<usize> = (0..CpuSet::MAX_CPU)
        .filter(|&cpu| affinity.is_set(cpu))
        .collect();
    if cpu_count >= cpus.len() {
        return Err(BenchError::TooFewCpus {
            requested: cpu_count,
            available: cpus.len(),
        });
    }
    let (reserved, remaining) = cpus.split_at(cpu_count);
    let gateway_name = gateway.name.clone();
    for node in cluster.iter_nodes_mut() {
        let cpus = if node.name == gateway_name {
            reserved
        } else {
            remaining
        };
        let list: Vec<String> = cpus.iter().map(usize::to_string).collect();
        node.command
            .splice(..0, ["taskset".into(), "--cpu-list".into(), list.join(",")]);
    }
    reserved.iter().for_each(|&cpu| affinity.unset(cpu));
    sched_setaffinity(None, &affinity).map_err(convert_error)
}
