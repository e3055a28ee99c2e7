//! Keeps member nodes of release 0.3.0 out of verdicts, because they score from an empty or old disk.
//!
//! That release has the query protocol of 0.4.0, so only a node's standby link identifies it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{BatchReply, MemberMessage, Message, MessageError};
use nilhaven_transport::Endpoint;
use parking_lot::Mutex;

/// An aggregator node's filter for the frames of member nodes that lack query protocol 4.
pub struct ResponderFilter {
    local: NodeId,
    standby_endpoint: Endpoint,
    /// The nodes whose standby link has shown a later release during their current query connection.
    verified_nodes: Mutex<BTreeSet<NodeId>>,
}

impl ResponderFilter {
    pub fn new(local: NodeId, standby_endpoint: Endpoint) -> Self {
        Self {
            local,
            standby_endpoint,
            verified_nodes: Mutex::default(),
        }
    }

    /// Takes the end of the query connection to `peer`.
    pub fn remove_peer(&self, peer: NodeId) {
        self.verified_nodes.lock().remove(&peer);
    }

    /// Unless `sender` is known to run a later release, returns `frame` as a node that is not ready
    /// would send it. Its queries are unchanged.
    pub fn filter_frame<'a>(
        &self,
        sender: NodeId,
        frame: &'a [u8],
    ) -> Result<Cow<'a, [u8]>, MessageError> {
        if self.verify_release(sender) {
            return Ok(frame.into());
        }
        let mut filtered = Vec::new();
        for message in Message::decode_frame(sender, self.local, frame) {
            let mut message = message?;
            match &mut message {
                Message::Member(MemberMessage::Ping(ping)) => ping.is_responder_ready = false,
                Message::Member(MemberMessage::BatchReply { reply, .. }) => {
                    *reply = BatchReply::Decline
                }
                _ => {}
            }
            filtered.extend(message.encode());
        }
        Ok(filtered.into())
    }

    fn verify_release(&self, node: NodeId) -> bool {
        let mut verified_nodes = self.verified_nodes.lock();
        match self.standby_endpoint.get_peer_protocol(node) {
            Some(nilhaven_publishing::WIRE_PROTOCOL) => _ = verified_nodes.remove(&node),
            Some(_) => _ = verified_nodes.insert(node),
            None => {}
        }
        verified_nodes.contains(&node)
    }
}
