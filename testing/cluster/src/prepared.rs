//! A cluster directory: its creation, reuse and locking.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use nilhaven_config::CONFIG_FILE_NAME;
use nilhaven_crypto::oprf::CombinedKey;
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_manifest::{MemberId, NodeId, SignedManifest};
use nilhaven_scoring::ScorerConfig;
use nilhaven_setup::local::LocalConsortium;
use rayon::prelude::*;

use crate::cluster_file::{CLUSTER_FILE_NAME, CLUSTER_FILE_VERSION};
use crate::files::{create_directory, remove_path, write_json};
use crate::keys::{
    CONSORTIUM_DIRECTORY_NAME, HTTP_CA_FILE_NAME, LOGS_DIRECTORY_NAME, NODES_DIRECTORY_NAME,
    create_keys, get_node_directory,
};
use crate::node_configs::{CAPTURE_FILE_NAME, get_data_directory, write_node_config};
use crate::placement::{Placement, count_ports, format_member_name, place_nodes};
use crate::ports::PortReservation;
use crate::{
    AggregatorInfo, ClusterError, ClusterFile, ClusterSpec, LocalCluster, MemberInfo, NodeInfo,
};

const LOCK_FILE_NAME: &str = "cluster.lock";
const DEFAULT_REMOTE_BASE_PORT: u16 = 9000;

/// A cluster whose keys, manifest and configurations are on disk.
pub struct PreparedCluster {
    /// The parameters, with absolute paths and the chosen `base_port`.
    pub spec: ClusterSpec,
    /// The nodes, without process IDs.
    pub file: ClusterFile,
    /// The organizations' own directories, through which a test can sign further manifests.
    pub consortium: LocalConsortium,
    /// The newest signed manifest at the time of preparation.
    pub manifest: SignedManifest,
    /// The scorer of each member, by index.
    pub scorers: Vec<ScorerConfig>,
    _directory_lock: Option<File>,
    _ports: Option<PortReservation>,
}

/// Creates the cluster in `spec.directory`, or reuses the keys and data of the one that is there.
///
/// Configuration files are rewritten only if `spec` has changed, so manual edits persist. The directory
/// stays locked until the result is dropped. With `spec.hosts`, `cluster.json` is written at once.
pub fn prepare(spec: &ClusterSpec) -> Result<PreparedCluster, ClusterError> {
    let mut spec = spec.clone();
    spec.validate()?;
    create_directory(&spec.directory)?;
    resolve_paths(&mut spec)?;
    let directory_lock = lock_directory(&spec.directory)?;

    let saved = ClusterSpec::load_saved(&spec.directory)?;
    if let Some(saved) = &saved {
        spec.base_port = spec.base_port.or(saved.base_port);
        spec.check_compatible(saved)?;
    }
    let ports = match (&spec.hosts, spec.base_port) {
        (Some(_), _) => None,
        (None, Some(base_port)) => Some(PortReservation::reserve_range(
            base_port,
            count_ports(&spec),
        )?),
        (None, None) => Some(PortReservation::choose_range(count_ports(&spec))?),
    };
    let chosen_port = ports
        .as_ref()
        .map_or(DEFAULT_REMOTE_BASE_PORT, |ports| ports.base_port);
    let base_port = *spec.base_port.get_or_insert(chosen_port);
    spec.validate()?;
    let placements = place_nodes(&spec, base_port)?;

    let consortium = match saved {
        Some(_) => open_consortium(&spec)?,
        None => create_keys(&spec, &placements)?,
    };
    // No file depends on the executable.
    if saved
        .map(|saved| ClusterSpec {
            executable: spec.executable.clone(),
            ..saved
        })
        .as_ref()
        != Some(&spec)
    {
        placements.par_iter().try_for_each(|node| {
            let api_token = consortium.get_api_token(node.node_id)?;
            write_node_config(
                &get_node_directory(&spec, node),
                &spec,
                &placements,
                node,
                api_token,
            )
        })?;
        spec.save()?;
    }

    let cluster = PreparedCluster {
        _directory_lock: Some(directory_lock),
        _ports: ports,
        ..describe_cluster(spec, consortium, &placements)?
    };
    let cluster_file_path = cluster.spec.directory.join(CLUSTER_FILE_NAME);
    match cluster.spec.hosts {
        Some(_) => write_json(&cluster_file_path, &cluster.file)?,
        None => remove_path(&cluster_file_path)?,
    }
    Ok(cluster)
}

impl PreparedCluster {
    /// Opens a prepared directory, which may have been copied, without changing or locking it.
    /// Its nodes run with the current executable.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        let mut spec = ClusterSpec::load_saved(directory)?
            .ok_or_else(|| ClusterError::NotPrepared(directory.to_owned()))?;
        spec.executable =
            std::env::current_exe().map_err(ClusterError::for_file(Path::new("/proc/self/exe")))?;
        spec.validate()?;
        resolve_paths(&mut spec)?;
        let placements = place_nodes(&spec, spec.base_port.unwrap_or(DEFAULT_REMOTE_BASE_PORT))?;
        let consortium = open_consortium(&spec)?;
        describe_cluster(spec, consortium, &placements)
    }

    /// Combines the aggregators' key shares. Only a generator of synthetic history may use the result.
    pub fn get_combined_key(&self) -> Result<CombinedKey, ClusterError> {
        let shares = self.consortium.load_key_shares()?;
        Ok(CombinedKey::from_shares(
            &self.manifest.manifest().oprf.public_keys,
            &shares,
        )?)
    }

    /// Reads the keys of one member's data directories.
    pub fn read_storage_keys(&self, member_index: usize) -> Result<StorageKeys, ClusterError> {
        let name = &self.file.members[member_index].id;
        Ok(self
            .consortium
            .open_organization(name)?
            .read_storage_keys()?)
    }

    /// Returns the data directories of one member's nodes, by node number.
    pub fn get_data_directories(&self, member_index: usize) -> Vec<PathBuf> {
        self.file.members[member_index]
            .nodes
            .iter()
            .map(|node| node.data_dir.clone())
            .collect()
    }

    /// Starts every node, without waiting for any to be ready.
    pub fn start(self) -> Result<LocalCluster, ClusterError> {
        self.start_selected(|_| true)
    }

    /// Starts the nodes for which `is_selected` returns true.
    pub fn start_selected(
        self,
        is_selected: impl Fn(&NodeInfo) -> bool,
    ) -> Result<LocalCluster, ClusterError> {
        let selected = self.file.iter_nodes().filter(|node| is_selected(node));
        let names: Vec<String> = selected.map(|node| node.name.clone()).collect();
        let cluster = LocalCluster::new(self);
        names.iter().try_for_each(|name| cluster.start_node(name))?;
        Ok(cluster)
    }
}

fn resolve_paths(spec: &mut ClusterSpec) -> Result<(), ClusterError> {
    for path in [&mut spec.directory, &mut spec.executable] {
        *path = path.canonicalize().map_err(ClusterError::for_file(path))?;
        if path.to_str().is_none() {
            return Err(ClusterError::for_format(path)("the path is not UTF-8"));
        }
    }
    Ok(())
}

/// Takes the launcher lock. The lock file also marks the directory as this crate's to clean up.
fn lock_directory(directory: &Path) -> Result<File, ClusterError> {
    let path = directory.join(LOCK_FILE_NAME);
    let reserved_names = [
        CONSORTIUM_DIRECTORY_NAME,
        NODES_DIRECTORY_NAME,
        CLUSTER_FILE_NAME,
        HTTP_CA_FILE_NAME,
    ];
    if !path.exists()
        && let Some(entry) = reserved_names
            .into_iter()
            .find(|name| directory.join(name).exists())
    {
        return Err(ClusterError::DirectoryNotEmpty {
            directory: directory.to_owned(),
            entry,
        });
    }
    let file = File::create(&path).map_err(ClusterError::for_file(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(ClusterError::DirectoryInUse(directory.to_owned())),
        Err(TryLockError::Error(cause)) => Err(ClusterError::File { path, cause }),
    }
}

fn open_consortium(spec: &ClusterSpec) -> Result<LocalConsortium, ClusterError> {
    Ok(LocalConsortium::open(
        &spec.directory.join(CONSORTIUM_DIRECTORY_NAME),
    )?)
}

fn describe_node(spec: &ClusterSpec, node: &Placement) -> NodeInfo {
    let directory = get_node_directory(spec, node);
    let config = directory.join(CONFIG_FILE_NAME);
    let subcommand = match node.node_id {
        NodeId::Member { .. } => "member",
        NodeId::Aggregator { .. } => "aggregator",
    };
    let scheme = if spec.hosts.is_some() {
        "https"
    } else {
        "http"
    };
    NodeInfo {
        name: node.name.clone(),
        node_id: node.node_id,
        host: node.host.clone(),
        url: format!("{scheme}://{}:{}", node.host, node.http_listen.port()),
        pid: None,
        data_dir: directory.join(get_data_directory(spec, node)),
        log: spec
            .directory
            .join(LOGS_DIRECTORY_NAME)
            .join(format!("{}.log", node.name)),
        capture_file: spec
            .capture_frames
            .then(|| directory.join(CAPTURE_FILE_NAME)),
        command: vec![
            spec.executable.display().to_string(),
            subcommand.into(),
            "--config".into(),
            config.display().to_string(),
        ],
        config,
    }
}

fn describe_cluster(
    spec: ClusterSpec,
    consortium: LocalConsortium,
    placements: &[Placement],
) -> Result<PreparedCluster, ClusterError> {
    let (mut members, mut aggregators) = (Vec::<MemberInfo>::new(), Vec::new());
    for placement in placements {
        let node = describe_node(&spec, placement);
        let read_token = || {
            consortium
                .get_api_token(placement.node_id)
                .map(|token| token.0)
        };
        match placement.node_id {
            NodeId::Member { member, node: 0 } => {
                members.push(MemberInfo {
                    id: format_member_name(member),
                    api_token: read_token()?,
                    nodes: vec![node],
                });
            }
            NodeId::Member { member, .. } => members[usize::from(member.0)].nodes.push(node),
            NodeId::Aggregator { .. } => aggregators.push(AggregatorInfo {
                node,
                api_token: read_token()?,
            }),
        }
    }
    let manifest = consortium.get_manifest().clone();
    let format_cohort =
        |cohort: &Vec<MemberId>| cohort.iter().copied().map(format_member_name).collect();
    let file = ClusterFile {
        format_version: CLUSTER_FILE_VERSION,
        min_responders: manifest.manifest().min_responders,
        cohorts: manifest
            .manifest()
            .cohorts
            .iter()
            .map(format_cohort)
            .collect(),
        members,
        aggregators,
        ca_file: spec
            .hosts
            .as_ref()
            .map(|_| spec.directory.join(HTTP_CA_FILE_NAME)),
    };
    Ok(PreparedCluster {
        scorers: (0..file.members.len())
            .map(|index| spec.get_scorer(index))
            .collect(),
        spec,
        consortium,
        file,
        manifest,
        _directory_lock: None,
        _ports: None,
    })
}
