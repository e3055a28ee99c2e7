//! The layout of a cluster directory, and the generation of its keys.

use std::path::PathBuf;

use nilhaven_manifest::{NodeId, Policy, Terms};
use nilhaven_setup::local::LocalConsortium;
use nilhaven_transport::certificates::generate_ca;
use rayon::prelude::*;

use crate::files::{remove_path, write_file};
use crate::node_configs::write_http_identity;
use crate::placement::Placement;
use crate::{ClusterError, ClusterSpec};

pub(crate) const CONSORTIUM_DIRECTORY_NAME: &str = "consortium";
pub(crate) const NODES_DIRECTORY_NAME: &str = "nodes";
pub(crate) const LOGS_DIRECTORY_NAME: &str = "logs";
pub(crate) const HTTP_CA_FILE_NAME: &str = "http-ca.pem";

pub(crate) fn get_node_directory(spec: &ClusterSpec, node: &Placement) -> PathBuf {
    spec.directory.join(NODES_DIRECTORY_NAME).join(&node.name)
}

/// Runs the key ceremony, and writes every node's keys and manifest. It first removes what an
/// incomplete earlier attempt left, unless nodes have run in the directory.
pub(crate) fn create_keys(
    spec: &ClusterSpec,
    placements: &[Placement],
) -> Result<LocalConsortium, ClusterError> {
    for name in [NODES_DIRECTORY_NAME, CONSORTIUM_DIRECTORY_NAME] {
        let path = spec.directory.join(name);
        if path.exists() && spec.directory.join(LOGS_DIRECTORY_NAME).exists() {
            return Err(ClusterError::DirectoryNotEmpty {
                directory: spec.directory.clone(),
                entry: name,
            });
        }
        remove_path(&path)?;
    }

    let mut addresses = vec![Vec::new(); spec.aggregators.into()];
    for node in placements {
        if let NodeId::Aggregator { aggregator, .. } = node.node_id {
            addresses[usize::from(aggregator)].push(node.format_link_address());
        }
    }
    let terms = Terms {
        min_responders: spec.min_responders,
        cohort_size: spec.cohort_size,
        policy: Policy::default(),
        retention_s: spec.retention_s,
        quotas: spec.quotas,
    };
    let consortium = LocalConsortium::create(
        &spec.directory.join(CONSORTIUM_DIRECTORY_NAME),
        spec.members,
        &addresses,
        terms,
        &spec.homes,
    )?;
    placements.par_iter().try_for_each(|node| {
        consortium.provision_node(node.node_id, &get_node_directory(spec, node))
    })?;

    if spec.hosts.is_some() {
        let ca = generate_ca("Test cluster HTTP")?;
        write_file(&spec.directory.join(HTTP_CA_FILE_NAME), &ca.certificate_pem)?;
        placements
            .par_iter()
            .try_for_each(|node| write_http_identity(&get_node_directory(spec, node), node, &ca))?;
    }
    Ok(consortium)
}
