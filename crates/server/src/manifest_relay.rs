//! Limits manifest transfers, so that no peer can block a new version or load the node with them.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_transport::Organization;

/// How long a node waits for a requested version before it asks another organization.
const FETCH_INTERVAL: Micros = 700 * MILLISECOND;
/// How long an organization is not asked again after a request that installed nothing.
const FETCH_BACKOFF: Micros = 5 * SECOND;
/// How long a peer must wait before it gets a version that it was already sent, or an older one.
const RESEND_INTERVAL: Micros = FETCH_BACKOFF - SECOND;

struct Request {
    sent_at: Micros,
    /// The node that was asked, until it replies.
    awaited: Option<NodeId>,
}

/// The recent manifest transfers of one node.
#[derive(Default)]
pub(crate) struct RelayLimits {
    /// Each organization's last request since the last installation.
    requests: BTreeMap<Organization, Request>,
    next_fetch_at: Micros,
    /// The last version that each peer was sent, and when.
    replies: BTreeMap<NodeId, (u32, Micros)>,
}

impl RelayLimits {
    /// Returns whether to ask `peer` for the next version, and records the request if so.
    pub fn try_fetch(&mut self, peer: NodeId, now: Micros) -> bool {
        let last_request = self.requests.get(&peer.into());
        if now < self.next_fetch_at
            || last_request.is_some_and(|request| now < request.sent_at + FETCH_BACKOFF)
        {
            return false;
        }
        self.next_fetch_at = now + FETCH_INTERVAL;
        let request = Request {
            sent_at: now,
            awaited: Some(peer),
        };
        self.requests.insert(peer.into(), request);
        true
    }

    /// Returns whether a file from `peer` is the first reply to a request.
    pub fn try_receive(&mut self, peer: NodeId) -> bool {
        let request = self.requests.get_mut(&peer.into());
        request.is_some_and(|request| request.awaited.take_if(|node| *node == peer).is_some())
    }

    /// Allows an immediate request for the following version.
    pub fn handle_installation(&mut self) {
        self.requests.clear();
        self.next_fetch_at = 0;
    }

    /// Returns whether to send `version` to `peer`, and records the reply if so.
    pub fn try_serve(&mut self, peer: NodeId, version: u32, now: Micros) -> bool {
        let is_allowed = self
            .replies
            .get(&peer)
            .is_none_or(|&(last_version, sent_at)| {
                version > last_version || now >= sent_at + RESEND_INTERVAL
            });
        if is_allowed {
            self.replies.insert(peer, (version, now));
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::MemberId;

    use super::*;

    fn create_node(member: u16, node: u8) -> NodeId {
        NodeId::Member {
            member: MemberId(member),
            node,
        }
    }

    #[test]
    fn organization_that_withholds_a_version_does_not_block_others() {
        let mut limits = RelayLimits::default();
        assert!(limits.try_fetch(create_node(0, 0), 0));
        assert!(!limits.try_fetch(create_node(1, 0), FETCH_INTERVAL - 1));
        assert!(!limits.try_fetch(create_node(0, 1), FETCH_INTERVAL));
        assert!(limits.try_fetch(create_node(1, 0), FETCH_INTERVAL));
        limits.handle_installation();
        assert!(limits.try_fetch(create_node(1, 0), FETCH_INTERVAL));
    }

    #[test]
    fn only_one_file_is_received_for_each_request() {
        let mut limits = RelayLimits::default();
        assert!(!limits.try_receive(create_node(0, 0)));
        assert!(limits.try_fetch(create_node(0, 0), 0));
        assert!(!limits.try_receive(create_node(0, 1)));
        assert!(limits.try_receive(create_node(0, 0)));
        assert!(!limits.try_receive(create_node(0, 0)));
    }

    #[test]
    fn chain_is_served_at_once_but_not_repeatedly() {
        let (mut limits, peer) = (RelayLimits::default(), create_node(0, 0));
        assert!((1..=3).all(|version| limits.try_serve(peer, version, 0)));
        assert!((1..=3).all(|version| !limits.try_serve(peer, version, RESEND_INTERVAL - 1)));
        assert!(limits.try_serve(create_node(0, 1), 1, 0));
        assert!(limits.try_serve(peer, 1, RESEND_INTERVAL));
    }
}
