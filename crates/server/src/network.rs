//! A node's links of the query protocol.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Context as _;
use nilhaven_api::Injection;
use nilhaven_config::{InjectionSection, TlsIdentity};
use nilhaven_http::InjectionDisabled;
use nilhaven_manifest::{MAX_MEMBER_NODES, Manifest, MemberId, NodeId};
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::message::{
    ManifestHash, ManifestMessage, Message, MessageError, WIRE_PROTOCOL,
};
use nilhaven_transport::{Endpoint, EndpointConfig, Faults, Poller, Trust};
use parking_lot::Mutex;

use crate::manifest_conflicts::ManifestConflicts;

/// What decides which nodes the local node dials.
#[derive(Default)]
struct Dialling {
    /// Every aggregator node of the newest manifest.
    addresses: Vec<(NodeId, String)>,
    /// A member node's siblings.
    siblings: Vec<(NodeId, String)>,
    is_in_handover: bool,
}

impl Dialling {
    /// A member node dials every aggregator node, and its siblings that sort before it. An aggregator node
    /// dials those of its committee
    /// that sort before it and, during a handover, those of older committees.
    fn list_targets(&self, local: NodeId) -> Vec<(NodeId, String)> {
        let mut targets = self.addresses.clone();
        targets.retain(|&(peer, _)| match (local, peer) {
            (NodeId::Aggregator { committee: own, .. }, NodeId::Aggregator { committee, .. }) => {
                (committee == own && peer < local) || (committee < own && self.is_in_handover)
            }
            _ => true,
        });
        targets.extend(
            self.siblings
                .iter()
                .filter(|sibling| sibling.0 < local)
                .cloned(),
        );
        targets
    }
}

pub(crate) fn list_aggregator_addresses(manifest: &Manifest) -> Vec<(NodeId, String)> {
    let mut addresses = Vec::new();
    for (aggregator, entry) in (0..).zip(&manifest.aggregators) {
        for (committee, address) in (0..).zip(&entry.addresses) {
            let peer = NodeId::Aggregator {
                aggregator,
                committee,
            };
            addresses.push((peer, address.clone()));
        }
    }
    addresses
}

pub(crate) fn may_connect(local: NodeId, peer: NodeId) -> bool {
    match (local, peer) {
        (NodeId::Member { member: own, .. }, NodeId::Member { member, .. }) => {
            member == own && peer != local
        }
        (_, NodeId::Member { node, .. }) => node < MAX_MEMBER_NODES,
        _ => peer != local,
    }
}

/// The endpoint of the query protocol, with the rules of who may connect and who dials.
pub struct Network {
    /// The local node.
    pub local: NodeId,
    /// The injected faults, in a local cluster.
    pub faults: Option<Faults>,
    /// Set by [`Self::start`].
    endpoint: OnceLock<Endpoint>,
    dialling: Mutex<Dialling>,
    conflicts: Mutex<ManifestConflicts>,
}

impl Network {
    /// Creates the network of `local`, without opening a socket.
    pub fn new(local: NodeId, injection: Option<&InjectionSection>) -> anyhow::Result<Self> {
        // In a production build, this constant removes the code that creates faults and captures.
        let injection = injection.filter(|_| InjectionSection::IS_SUPPORTED);
        if let Some(offset_ms) = injection.and_then(|injection| injection.clock_offset_ms) {
            crate::clock::set_wall_clock_offset(offset_ms);
        }
        let faults = injection.map(|injection| Faults::new(local, injection.link_delays.clone()));
        if let Some((faults, path)) = faults
            .as_ref()
            .zip(injection.and_then(|i| i.capture_file.as_ref()))
        {
            faults.start_capture(path).with_context(|| {
                format!("cannot open injection.capture_file {}", path.display())
            })?;
        }
        Ok(Self {
            local,
            faults,
            endpoint: OnceLock::new(),
            dialling: Mutex::default(),
            conflicts: Mutex::default(),
        })
    }

    /// Starts the endpoint, and returns its poller. It trusts nobody until [`Self::apply_versions`].
    pub fn start(
        &self,
        identity: TlsIdentity,
        listen: Option<SocketAddr>,
    ) -> anyhow::Result<Poller> {
        let config = EndpointConfig {
            local: self.local,
            certificate_chain: identity.certificate_chain,
            private_key: identity.private_key,
            listen,
            protocol: WIRE_PROTOCOL,
            secondary_protocol: Some(nilhaven_publishing::WIRE_PROTOCOL),
            trust: Trust::default(),
            faults: self.faults.clone(),
        };
        let (endpoint, poller) = Endpoint::start_with_poller(config)?;
        self.endpoint.get_or_init(|| endpoint);
        Ok(poller)
    }

    /// Returns the endpoint.
    ///
    /// # Panics
    /// Before [`Self::start`].
    pub fn get_endpoint(&self) -> &Endpoint {
        self.endpoint
            .get()
            .expect("no event arrives before a manifest is applied")
    }

    /// Trusts the organizations of the newest of `versions`, dials its aggregators, and sends its hash to
    /// the peers. It must precede the state machine's use of that version.
    pub fn apply_versions<S>(&self, versions: &Versions<S>) {
        let (local, manifest) = (self.local, &versions.get_newest().manifest);
        {
            let mut conflicts = self.conflicts.lock();
            for peer in conflicts.set_versions(versions) {
                self.send_hash(peer, conflicts.get_newest_hash());
            }
        }
        let trust =
            Trust::from_manifest(manifest).with_role_filter(move |peer| may_connect(local, peer));
        self.get_endpoint().set_trust(trust);
        let mut dialling = self.dialling.lock();
        dialling.addresses = list_aggregator_addresses(manifest);
        self.get_endpoint()
            .set_dial_targets(dialling.list_targets(local));
    }

    fn send_hash(&self, peer: NodeId, hash: Option<ManifestHash>) {
        if let Some(hash) = hash {
            self.send_message(peer, ManifestMessage::Hash(hash));
        }
    }

    /// Takes a new connection, before the state machine sends anything on it.
    pub fn handle_connect(&self, peer: NodeId) {
        let mut conflicts = self.conflicts.lock();
        conflicts.observe_peer(peer, None);
        self.send_hash(peer, conflicts.get_newest_hash());
    }

    /// Takes the end of a connection.
    pub fn handle_disconnect(&self, peer: NodeId) {
        self.conflicts.lock().remove_peer(peer);
    }

    /// Returns whether `frame` is for the state machine. Nothing is, from a peer with another chain of
    /// manifests: its masks would not cancel, and its committees may differ.
    pub fn admit_frame(&self, sender: NodeId, frame: &[u8]) -> bool {
        let mut conflicts = self.conflicts.lock();
        if let Some(hash) = ManifestHash::decode_frame(frame) {
            conflicts.observe_peer(sender, Some(hash));
            return false;
        }
        // The reply shows the conflict to a peer whose chain is shorter, and keeps the link from going idle.
        let conflict = conflicts.get_conflict(sender);
        self.send_hash(sender, conflict);
        conflict.is_none()
    }

    /// Adds any conflict of manifests to the `reasons` of a node that is not ready. It makes no node unready.
    pub fn explain_not_ready_reasons(&self, mut reasons: Vec<String>) -> Vec<String> {
        if !reasons.is_empty() {
            reasons.extend(self.conflicts.lock().describe_conflicts());
        }
        reasons
    }

    /// Opens or closes an aggregator node's links to older committees.
    pub fn set_handover(&self, is_in_handover: bool) {
        let mut dialling = self.dialling.lock();
        dialling.is_in_handover = is_in_handover;
        self.get_endpoint()
            .set_dial_targets(dialling.list_targets(self.local));
    }

    /// Sets the addresses of a member's nodes, before [`Self::apply_versions`].
    pub fn set_siblings(&self, siblings: Vec<(NodeId, String)>) {
        self.dialling.lock().siblings = siblings;
    }

    /// Sends one message, or drops it if the link is down or full.
    pub fn send_message(&self, destination: NodeId, message: impl Into<Message>) {
        self.get_endpoint()
            .send(destination, message.into().encode().into());
    }

    /// Closes the connection of a peer that has sent an invalid frame.
    pub fn reject_frame(&self, sender: NodeId, error: &MessageError) {
        tracing::warn!(peer = %sender, %error, "closing the connection after an invalid frame");
        metrics::counter!("nilhaven_invalid_frames_total").increment(1);
        self.get_endpoint().disconnect(sender);
    }

    /// Applies the link faults of `injection`.
    pub fn set_injection(&self, injection: &Injection) -> Result<(), InjectionDisabled> {
        let faults = self.faults.as_ref().ok_or(InjectionDisabled)?;
        let members = injection.partition_members.as_ref();
        faults
            .set_partition_members(members.map(|ids| ids.iter().copied().map(MemberId).collect()));
        faults.set_partition(injection.partition_inbound, injection.partition_outbound);
        faults.set_extra_delay(Duration::from_millis(injection.link_delay_ms.into()));
        if injection.memory_rollback == Some(true) {
            faults.roll_back_memory();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_connects_only_to_aggregators_and_siblings_and_with_few_nodes() {
        let create_member = |node| NodeId::Member {
            member: MemberId(0),
            node,
        };
        let aggregator = NodeId::Aggregator {
            aggregator: 0,
            committee: 0,
        };
        assert!(may_connect(create_member(0), aggregator));
        assert!(may_connect(aggregator, create_member(MAX_MEMBER_NODES - 1)));
        assert!(!may_connect(aggregator, create_member(MAX_MEMBER_NODES)));
        assert!(may_connect(create_member(0), create_member(1)));
        assert!(!may_connect(create_member(0), create_member(0)));
        let other_member = NodeId::Member {
            member: MemberId(1),
            node: 1,
        };
        assert!(!may_connect(create_member(0), other_member));
        assert!(!may_connect(aggregator, aggregator));
    }
}
