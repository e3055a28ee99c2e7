//! The wire format: one postcard-encoded message in each frame, whose type the two roles determine.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nilhaven_manifest::{MemberId, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::assessment::Assessment;
use crate::coverage::{Coverage, HolderCounts};
use crate::inventory::InventoryChanges;
use crate::minimum::{Session, SignedMinimum, Stamp};
use crate::payload::{PayloadId, SealedPayload};
use crate::relay_epochs::EpochAnnouncement;

/// The ALPN name of the wire format.
pub const WIRE_PROTOCOL: &str = "nilhaven-standby/5";

/// One node of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberNodeId {
    /// The member.
    pub member: MemberId,
    /// The node's number.
    pub node: u8,
}

impl MemberNodeId {
    /// Returns the range of all nodes of `member`.
    pub(crate) fn list_all(member: MemberId) -> std::ops::RangeInclusive<Self> {
        let [first, last] = [0, u8::MAX].map(|node| Self { member, node });
        first..=last
    }
}

impl From<MemberNodeId> for NodeId {
    fn from(MemberNodeId { member, node }: MemberNodeId) -> Self {
        Self::Member { member, node }
    }
}

/// A holder's confirmation of one payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub id: PayloadId,
    /// The shards that the holder lacks to complete the version.
    pub missing_shards: Vec<PayloadId>,
    /// Makes this a refusal: the holder has versions of a higher session, with this epoch, which would evict version `id`.
    pub superseding_epoch: Option<u64>,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
pub(crate) enum MemberMessage {
    InventoryChanges(InventoryChanges),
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
    /// Asks for [`RelayMessage::Planned`].
    CheckPlan,
}

/// Versions, each with its owner.
pub(crate) type VersionSet = BTreeSet<(MemberId, PayloadId)>;

/// From a relay to a member node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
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
    /// A [`Self::Payload`] that the receiver passes to the bitmap `siblings`.
    SharedPayload {
        receipt_node: u8,
        siblings: u16,
        payload: SealedPayload,
    },
    /// The aggregator lacks the inventory that the receiver's changes apply to.
    RequestInventory,
    /// Shards that the receiver published or fetched, and that wait for the relay's budget.
    Queued(Vec<PayloadId>),
    /// Precedes each [`Self::Status`], and is also sent when it changes.
    Assessment(Assessment),
    /// The first message of a connection, repeated after a change and before each reply.
    Epochs(EpochAnnouncement),
    /// The receiver's versions that their owners' minimums do not allow. It replaces the previous list.
    OutdatedVersions(VersionSet),
    /// Whether the sender's cover plan has the receiver as a holder of every owner that it can hold.
    Planned(bool),
    /// The manifest version of the receiver's tables that the sender has chosen. It precedes each
    /// [`Self::Status`], unless that version is 1 or there is none.
    ChosenManifestVersion(u32),
}

/// Between the nodes of one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
pub(crate) enum SiblingMessage {
    Payload(SealedPayload),
    /// Follows the versions of one second. Alone, it keeps the link alive.
    EndOfBatch,
    Fetch {
        owner: MemberId,
        id: PayloadId,
    },
    /// The sender lacks the payload of a [`Self::Fetch`].
    Missing {
        owner: MemberId,
        id: PayloadId,
    },
}

/// Between aggregator nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
pub(crate) enum PeerMessage {
    Read {
        request_id: u64,
        known: BTreeMap<MemberId, Stamp>,
    },
    ReadReply(ReadReply),
    /// Like [`RelayMessage::Epochs`].
    Epochs(EpochAnnouncement),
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

/// Returns the name of the message in `frame`, without decoding it.
pub fn get_message_name(sender: NodeId, receiver: NodeId, frame: &[u8]) -> Option<&'static str> {
    use strum::VariantNames as _;
    let names = match (sender, receiver) {
        (NodeId::Member { .. }, NodeId::Member { .. }) => SiblingMessage::VARIANTS,
        (NodeId::Member { .. }, _) => MemberMessage::VARIANTS,
        (_, NodeId::Member { .. }) => RelayMessage::VARIANTS,
        _ => PeerMessage::VARIANTS,
    };
    match *frame.first()? {
        crate::outbox::LINK_MESSAGE_TAG => Some("ChunkOrAck"),
        tag => names.get(usize::from(tag)).copied(),
    }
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
