//! The configuration of an aggregator node.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    AggregatorIdentity, AggregatorKeyFiles, ConfigError, HttpSection, InjectionSection,
    files::Document,
    keys::load_tls_identity,
    node::{
        FORMAT_VERSION, get_default_format_version, get_default_manifest_dir, read_toml, write_toml,
    },
    sections::{CommonSettings, resolve_paths},
};

/// The configuration of an aggregator node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregatorConfig {
    /// The version of the file format.
    #[serde(default = "get_default_format_version")]
    pub format_version: u32,
    /// The aggregator's index in the manifest.
    pub aggregator: u8,
    /// The committee that the node belongs to.
    #[serde(default)]
    pub committee: u8,
    /// The local address behind the one that the manifest lists for this node.
    pub listen: SocketAddr,
    /// The directory of everything that a lost disk loses.
    pub data_dir: PathBuf,
    /// A memory-backed directory for attestation markers, instead of the default one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime_dir: Option<PathBuf>,
    /// The manifest chain. The node writes newer versions to it.
    #[serde(default = "get_default_manifest_dir")]
    pub manifest_dir: PathBuf,
    /// The number of threads for sockets and steps. Curve arithmetic and the acceptor have their own.
    pub worker_threads: Option<usize>,
    /// The node's traffic, received and sent, that standby tables may fill up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bandwidth_mbit_s: Option<NonZeroU32>,
    /// Marks a node of a test cluster, which alone may have `[injection]`.
    #[serde(default)]
    pub local_cluster: bool,
    /// The HTTP API.
    pub http: HttpSection,
    /// The key files.
    #[serde(default)]
    pub keys: AggregatorKeyFiles,
    /// Simulated delays and faults.
    pub injection: Option<InjectionSection>,
    /// Protocol parameters, which the node itself interprets.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub tuning: toml::Table,
}

impl AggregatorConfig {
    /// Creates a configuration with the default for every optional setting. Its paths are those of
    /// a node directory.
    pub fn new(
        aggregator: u8,
        committee: u8,
        data_dir: PathBuf,
        http: HttpSection,
        listen: SocketAddr,
    ) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            aggregator,
            committee,
            listen,
            data_dir,
            runtime_dir: None,
            manifest_dir: get_default_manifest_dir(),
            worker_threads: None,
            bandwidth_mbit_s: None,
            local_cluster: false,
            http,
            keys: AggregatorKeyFiles::default(),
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
            &mut config.keys.key_share,
        ];
        config.runtime_dir = config.runtime_dir.map(|path| directory.join(path));
        resolve_paths(&directory, paths, &mut config.http, &mut config.injection);
        config.validate()?;
        Ok(config)
    }

    /// Validates the configuration and writes it to `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        write_toml(path, self)
    }

    /// Returns `worker_threads`, or by default 1.
    pub fn get_worker_threads(&self) -> usize {
        self.worker_threads.unwrap_or(1)
    }

    /// Returns `bandwidth_mbit_s` in bytes. The default of 500 is a third of what a measured machine
    /// carried, from where its delay's tail grew.
    pub fn get_bandwidth_bytes_per_s(&self) -> u64 {
        u64::from(self.bandwidth_mbit_s.map_or(500, NonZeroU32::get)) * 125_000
    }

    /// Returns the node's ID.
    pub fn node_id(&self) -> NodeId {
        NodeId::Aggregator {
            aggregator: self.aggregator,
            committee: self.committee,
        }
    }

    /// Reads the key files. It does not compare the key share with the manifest.
    pub fn load_identity(&self) -> Result<AggregatorIdentity, ConfigError> {
        Ok(AggregatorIdentity {
            tls: load_tls_identity(&self.keys.node_certificate, &self.keys.node_certificate)?,
            encryption_key: Document::read_from(&self.keys.encryption_key)?,
            key_share: Document::read_from(&self.keys.key_share)?,
        })
    }

    /// Checks the settings without reading any file.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let settings = CommonSettings {
            data_dir: &self.data_dir,
            worker_threads: self.get_worker_threads(),
            local_cluster: self.local_cluster,
            http: &self.http,
            injection: self.injection.as_ref(),
            protected_paths: [
                &self.manifest_dir,
                &self.keys.node_certificate,
                &self.keys.encryption_key,
                &self.keys.key_share,
            ],
            is_loopback_only: self.listen.ip().is_loopback() && self.http.listen.ip().is_loopback(),
        };
        settings.validate()
    }
}
