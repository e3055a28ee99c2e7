//! `cluster.json`, which tells clients and test drivers where the nodes are.

use std::fmt;
use std::path::{Path, PathBuf};

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};

use crate::ClusterError;
use crate::files::read_json;

pub(crate) const CLUSTER_FILE_NAME: &str = "cluster.json";
pub(crate) const CLUSTER_FILE_VERSION: u32 = 1;

/// The contents of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The version of this format. New fields do not change it.
    pub format_version: u32,
    /// The smallest responder count of a verdict.
    pub min_responders: u16,
    /// The member names in each cohort.
    pub cohorts: Vec<Vec<String>>,
    /// The members, by index.
    pub members: Vec<MemberInfo>,
    /// The aggregator nodes, by committee and then by organization.
    pub aggregators: Vec<AggregatorInfo>,
    /// The CA of the nodes' HTTPS certificates. A loopback cluster uses plain HTTP and has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
}

/// One member organization.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// The member's name, such as `m07`.
    pub id: String,
    /// The bearer token that all of the member's nodes accept.
    pub api_token: String,
    /// The member's nodes, by node number.
    pub nodes: Vec<NodeInfo>,
}

/// One aggregator node.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct AggregatorInfo {
    /// The process.
    #[serde(flatten)]
    pub node: NodeInfo,
    /// The bearer token of the node's HTTP API.
    pub api_token: String,
}

impl fmt::Debug for MemberInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("MemberInfo")
            .field("id", &self.id)
            .field("nodes", &self.nodes)
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for AggregatorInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("AggregatorInfo")
            .field("node", &self.node)
            .finish_non_exhaustive()
    }
}

/// One process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// `m07-2` for a member node, `a3` for an aggregator of committee 0, `a3-1` for committee 1.
    pub name: String,
    /// The node's identity in the protocol.
    pub node_id: NodeId,
    /// The host that runs the node.
    pub host: String,
    /// The base URL of the HTTP API.
    pub url: String,
    /// The process ID, or `None` if the launcher that wrote the file has not started the node.
    pub pid: Option<u32>,
    /// What a lost disk loses. Keys and configuration are outside it.
    pub data_dir: PathBuf,
    /// The node's configuration file.
    pub config: PathBuf,
    /// The file that receives the node's standard output and error.
    pub log: PathBuf,
    /// The file of decrypted frames, if the cluster captures them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capture_file: Option<PathBuf>,
    /// The argument vector that starts the node from any directory.
    pub command: Vec<String>,
}

impl ClusterFile {
    /// Reads `path`, or `cluster.json` in it if it is a directory.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let path = &if path.is_dir() {
            path.join(CLUSTER_FILE_NAME)
        } else {
            path.to_owned()
        };
        let mut file: Self = read_json(path)?;
        if file.format_version != CLUSTER_FILE_VERSION {
            let cause = format!("unsupported format_version {}", file.format_version);
            return Err(ClusterError::for_format(path)(cause));
        }
        // The CA is beside this file, and the directory may have been copied to another path.
        file.ca_file = file
            .ca_file
            .and_then(|ca_file| Some(path.with_file_name(ca_file.file_name()?)));
        Ok(file)
    }

    /// Iterates over the aggregator nodes, then the member nodes.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        let aggregators = self.aggregators.iter().map(|aggregator| &aggregator.node);
        aggregators.chain(self.members.iter().flat_map(|member| &member.nodes))
    }

    /// Like [`Self::iter_nodes`], for changing the nodes.
    pub fn iter_nodes_mut(&mut self) -> impl Iterator<Item = &mut NodeInfo> {
        let aggregators = self
            .aggregators
            .iter_mut()
            .map(|aggregator| &mut aggregator.node);
        aggregators.chain(self.members.iter_mut().flat_map(|member| &mut member.nodes))
    }

    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Result<&NodeInfo, ClusterError> {
        self.iter_nodes()
            .find(|node| node.name == name)
            .ok_or_else(|| ClusterError::UnknownNode(name.to_owned()))
    }

    /// Returns the bearer token of the node called `name`.
    pub fn get_api_token(&self, name: &str) -> Result<&str, ClusterError> {
        let aggregators = self
            .aggregators
            .iter()
            .map(|entry| (&entry.node, &entry.api_token));
        let member_nodes = self
            .members
            .iter()
            .flat_map(|member| member.nodes.iter().map(|node| (node, &member.api_token)));
        aggregators
            .chain(member_nodes)
            .find_map(|(node, token)| (node.name == name).then_some(token.as_str()))
            .ok_or_else(|| ClusterError::UnknownNode(name.to_owned()))
    }
}
