//! A run from several machines.
//!
//! Each shard sends the requests of some members, and may run the nodes of its host. The collector gives the shards a
//! common clock and start time, observes the nodes, and receives the shards' records after the run. Only records and
//! times cross the connection: a shard takes its workload and its cluster from its own files.

mod collector;
mod messages;
mod shard;

use std::collections::BTreeSet;

use nilhaven_cluster::{ClusterFile, PreparedCluster};

use crate::workload::{Disk, EventKind, Workload};
use crate::{BenchError, Deployment, HistoryParameters, Rules};

/// Returns whether a shard that runs nodes applies `kind`. The other faults need a route or a copy of a disk that
/// only a local cluster has.
fn is_applied_by_shards(kind: &EventKind) -> bool {
    matches!(
        kind,
        EventKind::MemberDown { .. }
            | EventKind::Stop { .. }
            | EventKind::Pause { .. }
            | EventKind::Kill {
                disk: Disk::Intact,
                ..
            }
    )
}

/// The inputs that the collector and every shard must have in common.
pub struct RemoteRun {
    workload: Workload,
    deployment: Deployment,
    rules: Rules,
    cluster_file: ClusterFile,
}

impl RemoteRun {
    /// Fails unless `cluster` has the consortium and the history of `workload`. The workload's link delays are
    /// not applied.
    pub fn new(workload: Workload, cluster: &PreparedCluster) -> Result<Self, BenchError> {
        let (spec, consortium) = (&cluster.spec, &workload.consortium);
        if (spec.members, spec.nodes_per_member, spec.retention_s)
            != (
                consortium.members,
                consortium.nodes_per_member,
                consortium.retention_s,
            )
        {
            let cause = format!(
                "it has members = {}, nodes_per_member = {} and retention_s = {}, which differ from the workload's",
                spec.members, spec.nodes_per_member, spec.retention_s
            );
            return Err(BenchError::InvalidFile {
                path: spec.directory.clone(),
                cause,
            });
        }
        let parameters =
            HistoryParameters::load_or_create(&spec.directory, workload.seed, &workload.history)?;
        Ok(Self {
            deployment: Deployment::from_cluster_file(&cluster.file)?,
            rules: Rules::from_cluster(cluster, parameters.reference_unix_day),
            cluster_file: cluster.file.clone(),
            workload,
        })
    }

    fn compute_fingerprint(&self) -> [u8; 32] {
        let tokens: Vec<&str> = self
            .deployment
            .iter_nodes()
            .map(|node| node.api_token.as_str())
            .collect();
        let inputs = serde_json::to_vec(&(&self.workload, &self.rules, tokens))
            .expect("the inputs serialize to JSON");
        blake3::derive_key("nilhaven bench shard fingerprint", &inputs)
    }

    /// Returns the hosts that have nodes, in the order of their shards.
    pub fn list_hosts(&self) -> Vec<&str> {
        let hosts = self
            .cluster_file
            .iter_nodes()
            .map(|node| node.host.as_str());
        Vec::from_iter(BTreeSet::from_iter(hosts))
    }
}
