//! The hosts file, which spreads a cluster over separate machines.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ClusterError;
use crate::files::read_file;

/// The machines of a cluster. A host is a DNS name or an IPv4 address.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    /// Assigned round robin to member nodes, so a member's replicas are on consecutive hosts.
    pub member_hosts: Vec<String>,
    /// Assigned round robin to aggregator nodes, committee by committee.
    pub aggregator_hosts: Vec<String>,
    /// The absolute path under which every host keeps its data directories. The default is `data`
    /// in each node directory.
    pub data_root: Option<PathBuf>,
    /// The hosts of individual nodes by name, overriding the round robin.
    #[serde(default)]
    pub nodes: BTreeMap<String, String>,
}

impl Hosts {
    /// Reads a TOML hosts file.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        toml::from_str(&read_file(path)?).map_err(ClusterError::for_format(path))
    }

    pub(crate) fn iter_hosts(&self) -> impl Iterator<Item = &String> {
        self.member_hosts
            .iter()
            .chain(&self.aggregator_hosts)
            .chain(self.nodes.values())
    }

    pub(crate) fn validate(&self) -> Result<(), ClusterError> {
        let is_host_name = |host: &&String| {
            !host.is_empty()
                && host
                    .chars()
                    .all(|symbol| symbol.is_ascii_alphanumeric() || ".-".contains(symbol))
        };
        let requirement = if self.member_hosts.is_empty() || self.aggregator_hosts.is_empty() {
            "member_hosts and aggregator_hosts must not be empty".to_owned()
        } else if let Some(host) = self.iter_hosts().find(|host| !is_host_name(host)) {
            format!("{host:?} must be a DNS name or an IPv4 address, without a port")
        } else if self
            .data_root
            .as_ref()
            .is_some_and(|path| path.is_relative())
        {
            "data_root must be an absolute path".to_owned()
        } else {
            return Ok(());
        };
        Err(ClusterError::InvalidParameter {
            parameter: "hosts",
            requirement,
        })
    }
}
