//! The name, host and ports of every node, as a pure function of the cluster's parameters.
//!
//! With `n` nodes, the first `n` ports are HTTP ports, members first, and the next `n` are link ports.
//! Those of any scoring services follow.

use std::net::{Ipv4Addr, SocketAddr};

use nilhaven_manifest::{MemberId, NodeId};

use crate::{ClusterError, ClusterSpec};

pub(crate) struct Placement {
    pub(crate) node_id: NodeId,
    pub(crate) name: String,
    pub(crate) host: String,
    pub(crate) http_listen: SocketAddr,
    /// The store's listener on a member node, and the query protocol's on an aggregator.
    pub(crate) link_listen: SocketAddr,
}

impl Placement {
    pub(crate) fn format_link_address(&self) -> String {
        format!("{}:{}", self.host, self.link_listen.port())
    }
}

pub(crate) fn format_member_name(member: MemberId) -> String {
    format!("m{:02}", member.0)
}

fn format_node_name(node_id: NodeId) -> String {
    match node_id {
        NodeId::Member { member, node } => format!("{}-{node}", format_member_name(member)),
        NodeId::Aggregator {
            aggregator,
            committee: 0,
        } => format!("a{aggregator}"),
        NodeId::Aggregator {
            aggregator,
            committee,
        } => format!("a{aggregator}-{committee}"),
    }
}

fn count_member_nodes(spec: &ClusterSpec) -> usize {
    usize::from(spec.members) * usize::from(spec.nodes_per_member)
}

fn count_nodes(spec: &ClusterSpec) -> usize {
    count_member_nodes(spec) + usize::from(spec.aggregators) * usize::from(spec.committees)
}

pub(crate) fn count_ports(spec: &ClusterSpec) -> usize {
    2 * count_nodes(spec)
}

/// Places the member nodes by member, then the aggregator nodes by committee. `spec` must be valid.
pub(crate) fn place_nodes(
    spec: &ClusterSpec,
    base_port: u16,
) -> Result<Vec<Placement>, ClusterError> {
    let member_nodes = (0..spec.members).map(MemberId).flat_map(|member| {
        (0..spec.nodes_per_member).map(move |node| NodeId::Member { member, node })
    });
    let aggregator_nodes = (0..spec.committees).flat_map(|committee| {
        (0..spec.aggregators).map(move |aggregator| NodeId::Aggregator {
            aggregator,
            committee,
        })
    });
    let listen_ip = if spec.hosts.is_some() {
        Ipv4Addr::UNSPECIFIED
    } else {
        Ipv4Addr::LOCALHOST
    };
    let get_listen_address =
        |offset: usize| SocketAddr::from((listen_ip, base_port + offset as u16));
    let place_node = |(index, node_id): (usize, NodeId)| {
        let name = format_node_name(node_id);
        let host = spec.hosts.as_ref().map_or(listen_ip.to_string(), |hosts| {
            let (candidates, position) = match index.checked_sub(count_member_nodes(spec)) {
                Some(position) => (&hosts.aggregator_hosts, position),
                None => (&hosts.member_hosts, index),
            };
            hosts
                .nodes
                .get(&name)
                .unwrap_or(&candidates[position % candidates.len()])
                .clone()
        });
        Placement {
            node_id,
            name,
            host,
            http_listen: get_listen_address(index),
            link_listen: get_listen_address(count_nodes(spec) + index),
        }
    };
    let placements: Vec<_> = member_nodes
        .chain(aggregator_nodes)
        .enumerate()
        .map(place_node)
        .collect();

    let mut overridden_names = spec.hosts.iter().flat_map(|hosts| hosts.nodes.keys());
    match overridden_names.find(|&name| placements.iter().all(|node| node.name != *name)) {
        Some(name) => Err(ClusterError::UnknownNode(name.clone())),
        None => Ok(placements),
    }
}
