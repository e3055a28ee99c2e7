//! The wire format: one postcard-encoded message in each frame, whose type the two roles determine.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_standby::HolderKind;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::coverage::{Coverage, HolderCounts};
use crate::minimum::{Session, SignedMinimum, Stamp};
use crate::payload::{PayloadId, SealedPayload};

/// The ALPN name of the connections that carry these messages.
pub const WIRE_PROTOCOL: &str = "nilhaven-standby/1";

/// One node of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberNodeId {
    /// The member.
    pub member: MemberId,
    /// The node's number.
    pub node: u8,
}

impl From<MemberNodeId> for NodeId {
    fn from(MemberNodeId { member, node }: MemberNodeId) -> Self {
        Self::Member { member, node }
    }
}

/// The complete versions that one node has of one owner, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionList {
    pub kind: HolderKind,
    pub versions: Vec<(Stamp, PayloadId)>,
}

pub(crate) type Inventory = BTreeMap<MemberId, VersionList>;

/// A holder's confirmation of one payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub id: PayloadId,
    /// The shards that the holder lacks to complete the version.
    pub missing_shards: Vec<PayloadId>,
}

/// An aggregator's reply to an inventory, which it mostly omits if nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// The receiver's holders that the aggregator can reach.
    pub reachable: HolderCounts,
    pub coverage: Coverage,
    /// For each owner, a version that the receiver lacks and can fetch through this aggregator.
    pub offers: Vec<(MemberId, PayloadId)>,
}

/// From a member node to an aggregator node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MemberMessage {
    Inventory(Inventory),
    /// For every node of the sender's holders of the payload's kind.
    Publish(SealedPayload),
    Receipt {
        publisher: MemberNodeId,
        receipt: Receipt,
    },
    /// Asks for a payload from any other holder node of the sender's kind.
    Fetch {
        owner: MemberId,
        id: PayloadId,
    },
    FetchReply {
        requester: MemberNodeId,
        payload: SealedPayload,
    },
    StoreMinimum {
        request_id: u64,
        signed: SignedMinimum,
    },
    /// Asks for [`RelayMessage::Superseded`], if it applies.
    CheckSession(Session),
}

/// From a relay to a member node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    Status(Status),
    Payload {
        /// The owner's node that expects a receipt. One node of each holder is asked for it.
        receipt_node: Option<u8>,
        payload: SealedPayload,
    },
    Receipt {
        holder: MemberId,
        receipt: Receipt,
    },
    Fetch {
        requester: MemberNodeId,
        owner: MemberId,
        id: PayloadId,
    },
    /// The requested minimum, or a higher one of the same session, is on the relay's disk.
    MinimumStored {
        request_id: u64,
    },
    /// The relay has this minimum, of a higher session than the one that the receiver uses.
    Superseded(SignedMinimum),
}

/// Between aggregator nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Read {
        request_id: u64,
        known: BTreeMap<MemberId, Stamp>,
    },
    ReadReply(ReadReply),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadReply {
    pub request_id: u64,
    pub is_recovered: bool,
    /// The sender's minimums that are higher than the request's `known`.
    pub minimums: Vec<SignedMinimum>,
}

/// A peer violated the protocol, and its connection should be closed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The frame is not a message of the sender's role.
    #[error("malformed frame: {0}")]
    Malformed(String),
    /// The sender may not send this message.
    #[error("invalid message: {0}")]
    Invalid(&'static str),
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    let encoding = postcard::to_vec(value);
    encoding.expect("postcard encodes every message").into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    postcard::from_bytes_exact(bytes).map_err(|error| FrameError::Malformed(error.to_string()))
}

/// A frame to send. It may be dropped if the connection is down or its queue is full.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The receiver.
    pub destination: NodeId,
    /// The frame.
    pub frame: Bytes,
}

#[derive(Default)]
pub(crate) struct Outbox(VecDeque<Transmit>);

impl Outbox {
    pub fn push_message(&mut self, destination: impl Into<NodeId>, message: &impl Serialize) {
        self.push_frame(destination, encode_value(message));
    }

    pub fn push_frame(&mut self, destination: impl Into<NodeId>, frame: Bytes) {
        let destination = destination.into();
        self.0.push_back(Transmit { destination, frame });
    }

    pub fn pop_transmit(&mut self) -> Option<Transmit> {
        self.0.pop_front()
    }
}
