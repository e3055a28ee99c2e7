//! The configuration of a member node.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use nilhaven_manifest::{MAX_MEMBER_NODES, MemberId, NodeId, is_host_and_port};
use nilhaven_scoring::ScorerConfig;
use serde::{Deserialize, Serialize};

use crate::{
    ConfigError, HttpSection, InjectionSection, MemberIdentity, MemberKeyFiles,
    files::Document,
    keys::load_tls_identity,
    node::{
        FORMAT_VERSION, get_default_format_version, get_default_manifest_dir,
        get_default_worker_threads, read_toml, write_toml,
    },
    sections::{CommonSettings, resolve_paths},
    storage_keys::{fetch_storage_keys, read_storage_keys},
};

/// The configuration of a member node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    /// The version of the file format.
    #[serde(default = "get_default_format_version")]
    pub format_version: u32,
    /// The member's ID in the manifest.
    pub member: MemberId,
    /// The node's number within the member.
    pub node: u8,
    /// The directory of everything that a lost disk loses.
    pub data_dir: PathBuf,
    /// A memory-backed directory for attestation markers, instead of the default one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime_dir: Option<PathBuf>,
    /// The manifest chain. The node writes newer versions to it.
    #[serde(default = "get_default_manifest_dir")]
    pub manifest_dir: PathBuf,
    /// The number of threads for verdict requests. With 1, further ones start while the rate of queries is high.
    #[serde(default = "get_default_worker_threads")]
    pub worker_threads: usize,
    /// The most memory for other members' standby tables. Without it, only free memory limits them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby_memory_mib: Option<u32>,
    /// Whether the node serves background queries, such as those of `nilhaven screen`. They are off because their
    /// tokens show other members who this member's customers are. Turn them on to screen a file beside live traffic, if
    /// the member accepts that (`journal/design/background-queries.md`).
    #[serde(default)]
    pub allow_background_queries: bool,
    /// Marks a node of a test cluster, which alone may have `[injection]`.
    #[serde(default)]
    pub local_cluster: bool,
    /// The HTTP API.
    pub http: HttpSection,
    /// The key files.
    #[serde(default)]
    pub keys: MemberKeyFiles,
    /// Replication between the member's nodes.
    pub store: StoreSection,
    /// Maps reports to levels. It must be equal on all of the member's nodes.
    #[serde(default)]
    pub scorer: ScorerConfig,
    /// Simulated delays and faults.
    pub injection: Option<InjectionSection>,
    /// Protocol parameters, which the node itself interprets.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub tuning: toml::Table,
}

/// A shorter `store.token_timeout_s` could expire during an election of the store's leader.
const MIN_TOKEN_TIMEOUT_S: u32 = 10;

/// The `[store]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreSection {
    /// The address on which the node accepts the member's other nodes.
    pub listen: SocketAddr,
    /// How long a node that cannot reach its siblings accepts API tokens for queries. By default an hour,
    /// or unlimited in a group of three.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_timeout_s: Option<u32>,
    /// All of the member's nodes, including this one.
    pub peers: Vec<StorePeer>,
}

/// One of a member's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorePeer {
    /// The node's number.
    pub node: u8,
    /// The `host:port` of its store.
    pub address: String,
}

impl StoreSection {
    /// Numbers `addresses` from 0.
    pub fn new(listen: SocketAddr, addresses: impl IntoIterator<Item = String>) -> Self {
        let peers = (0..=u8::MAX)
            .zip(addresses)
            .map(|(node, address)| StorePeer { node, address });
        Self {
            listen,
            token_timeout_s: None,
            peers: peers.collect(),
        }
    }

    /// Returns each node's number and address.
    pub fn list_peers(&self) -> Vec<(u8, String)> {
        self.peers
            .iter()
            .map(|peer| (peer.node, peer.address.clone()))
            .collect()
    }

    fn validate(&self, local_node: u8) -> Result<(), ConfigError> {
        if let Some(timeout_s @ ..MIN_TOKEN_TIMEOUT_S) = self.token_timeout_s {
            let reason = format!("{timeout_s} is below the minimum of {MIN_TOKEN_TIMEOUT_S}");
            return Err(ConfigError::describe_setting(
                "store.token_timeout_s",
                reason,
            ));
        }
        let refuse = |reason: String| Err(ConfigError::describe_setting("store.peers", reason));
        let mut nodes = BTreeSet::new();
        let mut addresses = BTreeSet::new();
        for StorePeer { node, address } in &self.peers {
            if !is_host_and_port(address) {
                return refuse(format!("{address:?} is not host:port"));
            }
            if *node >= MAX_MEMBER_NODES {
                return refuse(format!("node {node} is not below {MAX_MEMBER_NODES}"));
            }
            if !nodes.insert(*node) || !addresses.insert(address) {
                return refuse(format!(
                    "node {node} or its address {address} is listed twice"
                ));
            }
        }
        if !nodes.contains(&local_node) {
            return refuse(format!("this node, number {local_node}, is not listed"));
        }
        Ok(())
    }

    fn is_loopback_only(&self) -> bool {
        let is_loopback = |address: SocketAddr| address.ip().is_loopback();
        is_loopback(self.listen)
            && self
                .peers
                .iter()
                .all(|peer| peer.address.parse().is_ok_and(is_loopback))
    }
}

impl MemberConfig {
    /// Creates a configuration with the default for every optional setting. Its paths are those of
    /// a node directory.
    pub fn new(
        member: MemberId,
        node: u8,
        data_dir: PathBuf,
        http: HttpSection,
        store: StoreSection,
    ) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            member,
            node,
            data_dir,
            runtime_dir: None,
            manifest_dir: get_default_manifest_dir(),
            worker_threads: get_default_worker_threads(),
            standby_memory_mib: None,
            allow_background_queries: false,
            local_cluster: false,
            http,
            keys: MemberKeyFiles::default(),
            store,
            scorer: ScorerConfig::default(),
            injection: None,
            tuning: toml::Table::new(),
        }
    }

    /// Reads and validates `path`. Every path in the result is absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let (mut config, directory): (Self, _) = read_toml(path)?;
        let paths = [
            &mut config.data_dir,
            &mut config.manifest_dir,
            &mut config.keys.node_certificate,
            &mut config.keys.encryption_key,
            &mut config.keys.fingerprint_key,
        ];
        config.runtime_dir = config.runtime_dir.map(|path| directory.join(path));
        resolve_paths(&directory, paths, &mut config.http, &mut config.injection);
        config.scorer.resolve_paths(&directory);
        let program = config.keys.command.iter_mut().flatten().next();
        if let Some(program) = program.filter(|program| program.contains('/')) {
            *program = directory.join(&*program).display().to_string();
        }
        config.validate()?;
        Ok(config)
    }

    /// Validates the configuration and writes it to `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        write_toml(path, self)
    }

    /// Returns the node's ID.
    pub fn node_id(&self) -> NodeId {
        NodeId::Member {
            member: self.member,
            node: self.node,
        }
    }

    /// Returns `[injection]` if it may enable link faults, frame capture and `PUT /v1/injection`.
    pub fn get_link_injection(&self) -> Option<&InjectionSection> {
        self.injection.as_ref().filter(|_| self.is_loopback_only())
    }

    fn is_loopback_only(&self) -> bool {
        self.store.is_loopback_only() && self.http.listen.ip().is_loopback()
    }

    /// Reads the key files.
    pub fn load_identity(&self) -> Result<MemberIdentity, ConfigError> {
        let storage_keys = match &self.keys.command {
            Some(command) => fetch_storage_keys(command)?,
            None => read_storage_keys(&self.keys.fingerprint_key)?,
        };
        Ok(MemberIdentity {
            tls: load_tls_identity(&self.keys.node_certificate, &self.keys.node_certificate)?,
            encryption_key: Document::read_from(&self.keys.encryption_key)?,
            fingerprint_key: storage_keys.get_fingerprint_key().clone(),
            storage_keys,
        })
    }

    /// Checks the settings without reading any file.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.store.validate(self.node)?;
        (self.scorer.validate()).map_err(|error| ConfigError::describe_setting("scorer", error))?;
        let settings = CommonSettings {
            data_dir: &self.data_dir,
            worker_threads: self.worker_threads,
            local_cluster: self.local_cluster,
            http: &self.http,
            injection: self.injection.as_ref(),
            protected_paths: [
                &self.manifest_dir,
                &self.keys.node_certificate,
                &self.keys.encryption_key,
                &self.keys.fingerprint_key,
            ],
            is_loopback_only: self.is_loopback_only(),
        };
        settings.validate()
    }
}
