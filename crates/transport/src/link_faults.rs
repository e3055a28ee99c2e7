//! Connection events that show a misconfigured peer if they keep recurring.

use std::fmt::Display;

use nilhaven_manifest::NodeId;

/// The latest event of each kind, described for an operator. A single one also follows a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkFaults {
    /// A handshake has failed, because the peer has another version of the protocol.
    pub wrong_protocol: Option<String>,
    /// A connection has displaced an open one of the same node, or has probably been displaced.
    pub duplicate_node: Option<String>,
}

impl LinkFaults {
    pub(crate) fn record_wrong_protocol(
        &mut self,
        peer: NodeId,
        address: impl Display,
        protocol: &str,
    ) {
        self.wrong_protocol = Some(format!(
            "wrong protocol version: a node at {address} ({peer}) does not support {protocol}; run the same release on every node"
        ));
    }

    pub(crate) fn record_displacement(&mut self, peer: NodeId) {
        self.duplicate_node = Some(format!(
            "two processes run as {peer}, and displace each other's connections; stop one, or give it another node number"
        ));
    }

    /// A displacement at this endpoint takes precedence, because it is certain.
    pub(crate) fn record_short_connection(&mut self, local: NodeId, peer: NodeId) {
        self.duplicate_node.get_or_insert_with(|| {
            format!(
                "{peer} keeps closing new connections, so two processes probably run as {local}; stop one, or give it another node number"
            )
        });
    }
}
