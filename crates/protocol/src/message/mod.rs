//! The wire format of the query protocol: each frame is a sequence of postcard-encoded [`Message`]s.

mod audit;
mod batch;
mod member_link;
mod outbox;
pub(crate) mod packed;
mod peer_link;
mod sibling_link;

use nilhaven_manifest::{MAX_MEMBER_NODES, NodeId};
use serde::{Deserialize, Serialize};

pub use audit::*;
pub use batch::*;
pub use member_link::*;
pub use outbox::*;
pub use peer_link::*;
pub use sibling_link::*;

/// The ALPN name of the wire format. Nodes with different names refuse each other.
pub const WIRE_PROTOCOL: &str = "nilhaven-query/7";

/// The longest message to or from a member node, other than a manifest. Decoding can take 50 times a
/// message's size.
const MAX_MEMBER_MESSAGE_BYTES: usize = 1 << 20;
/// Holds most frames, so that their buffers do not grow.
const INITIAL_FRAME_CAPACITY: usize = 512;
/// The first byte of an encoded [`Message::Manifest`].
const MANIFEST_TAG: u8 = 4;
/// The second byte of an encoded [`ManifestMessage::Hash`].
const MANIFEST_HASH_TAG: u8 = 2;

const _: () = assert!(
    (nilhaven_standby::HolderKind::Key.get_answer_bytes() + 9) * MAX_BATCH_TOKENS
        < MAX_MEMBER_MESSAGE_BYTES
);
const _: () = assert!(MAX_MEMBER_NODES as u32 <= NodeBits::BITS);

/// Any message, grouped by the roles that may send and receive it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Message {
    /// From a member node to an aggregator node.
    Member(MemberMessage),
    /// From an aggregator node to a member node.
    Aggregator(AggregatorMessage),
    /// To the coordinator of an aggregator node, from its own committee.
    Coordinator(CoordinatorMessage),
    /// To the acceptor of an aggregator node, from its own committee or in a handover.
    Acceptor(AcceptorMessage),
    /// Between any two linked nodes.
    Manifest(ManifestMessage),
    /// Between two nodes of one member.
    Sibling(SiblingMessage),
}

/// Spreads signed manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum ManifestMessage {
    /// Asks for one version.
    Fetch {
        /// The version number.
        version: u32,
    },
    /// A version number, big-endian in 4 bytes, and its signed file as a Zstandard delta against the previous version.
    Signed(bytes::Bytes),
    /// Identifies one version of the sender's chain, and so all earlier ones. It is a frame of its own.
    Hash(ManifestHash),
}

/// A version's number and hash. Two manifests can have one number, if the first was withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestHash {
    /// The version number.
    pub version: u32,
    /// See [`nilhaven_manifest::Manifest::hash`].
    pub hash: [u8; 32],
}

impl ManifestHash {
    /// Decodes `frame` if it consists of a [`ManifestMessage::Hash`].
    pub fn decode_frame(frame: &[u8]) -> Option<Self> {
        postcard::from_bytes_exact(frame.strip_prefix(&[MANIFEST_TAG, MANIFEST_HASH_TAG])?).ok()
    }
}

/// Why a peer's frame was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// The bytes are not a message.
    #[error("frame is not a {WIRE_PROTOCOL} message: {0}")]
    Malformed(String),
    /// The sender's or the receiver's role does not permit the message.
    #[error("the role of {sender} does not permit this message to {receiver}")]
    WrongRole {
        /// The authenticated sender.
        sender: NodeId,
        /// The local node.
        receiver: NodeId,
    },
    /// The message breaks a limit of the protocol.
    #[error("invalid message: {0}")]
    Invalid(&'static str),
    /// A member's nodes flood an aggregator node.
    #[error("member {0} has exceeded the rate limit for messages to this node")]
    RateExceeded(nilhaven_manifest::MemberId),
}

impl Message {
    /// Encodes the message as a frame of its own.
    pub fn encode(&self) -> Vec<u8> {
        encode_with_prefix(self, 0)
    }

    /// Returns whether the message is useless after [`QUERY_LIFETIME`](crate::timing::QUERY_LIFETIME),
    /// because it serves a query or is repeated by then.
    fn is_expiring(&self) -> bool {
        match self {
            Self::Member(MemberMessage::Evaluate(request)) => !request.is_bulk,
            Self::Aggregator(AggregatorMessage::Evaluated {
                result: Ok(elements),
                ..
            }) => elements.len() <= MAX_MERGED_ELEMENTS,
            Self::Member(_) | Self::Aggregator(_) | Self::Coordinator(_) | Self::Sibling(_) => true,
            Self::Acceptor(message) => matches!(
                message,
                AcceptorMessage::Prepare(_)
                    | AcceptorMessage::Accept(_)
                    | AcceptorMessage::Lookup(_)
                    | AcceptorMessage::Release(..)
            ),
            Self::Manifest(_) => false,
        }
    }

    fn append_to(&self, frame: &mut Vec<u8>) {
        // A field that follows a long byte string would double the buffer, and so copy that string again.
        let byte_count = match self {
            Self::Member(MemberMessage::BatchReply { .. } | MemberMessage::Evaluate(_))
            | Self::Aggregator(AggregatorMessage::Batch(_) | AggregatorMessage::Evaluated { .. }) => {
                postcard::serialized_size(self).expect("a message is serializable")
            }
            _ => 0,
        };
        frame.reserve(byte_count.max(INITIAL_FRAME_CAPACITY.saturating_sub(frame.len())));
        postcard::to_extend(self, frame).expect("a message is serializable");
    }

    /// Decodes the messages of `frame`, and checks their limits and that `sender` may send them to
    /// `receiver`. An error is the last item.
    pub fn decode_frame(
        sender: NodeId,
        receiver: NodeId,
        mut frame: &[u8],
    ) -> impl Iterator<Item = Result<Self, MessageError>> {
        let frame_length = frame.len();
        std::iter::from_fn(move || {
            let bytes = Some(std::mem::take(&mut frame)).filter(|bytes| !bytes.is_empty())?;
            Some(
                Self::decode_first(sender, receiver, bytes).map(|(message, length)| {
                    frame = &bytes[length..];
                    crate::hop_trace::record_received(
                        [sender, receiver],
                        &message,
                        length,
                        bytes.len() == frame_length,
                    );
                    message
                }),
            )
        })
    }

    /// Returns the first message of `bytes` with its length.
    fn decode_first(
        sender: NodeId,
        receiver: NodeId,
        bytes: &[u8],
    ) -> Result<(Self, usize), MessageError> {
        let is_member_link = [sender, receiver]
            .iter()
            .any(|node| matches!(node, NodeId::Member { .. }));
        if is_member_link && bytes[0] != MANIFEST_TAG {
            require(
                bytes.len() <= FULL_FRAME_BYTES + MAX_MEMBER_MESSAGE_BYTES,
                "a frame to or from a member node exceeds 1152 KiB",
            )?;
        }
        let (message, rest): (Self, _) = postcard::take_from_bytes(bytes)
            .map_err(|error| MessageError::Malformed(error.to_string()))?;
        if !message.is_permitted(sender, receiver) {
            return Err(MessageError::WrongRole { sender, receiver });
        }
        match &message {
            Self::Member(message) => message.validate(),
            Self::Aggregator(message) => message.validate(),
            Self::Coordinator(message) => message.validate(),
            Self::Acceptor(message) => message.validate(),
            Self::Manifest(_) => Ok(()),
            Self::Sibling(message) => message.validate(),
        }?;
        Ok((message, bytes.len() - rest.len()))
    }

    fn is_permitted(&self, sender: NodeId, receiver: NodeId) -> bool {
        use NodeId::{Aggregator, Member};
        match (self, sender, receiver) {
            (Self::Member(_), Member { node, .. }, Aggregator { .. }) => node < MAX_MEMBER_NODES,
            (Self::Aggregator(_), Aggregator { .. }, Member { .. }) | (Self::Manifest(_), ..) => {
                true
            }
            (Self::Sibling(_), Member { member, .. }, Member { member: local, .. }) => {
                member == local
            }
            (
                _,
                Aggregator { committee, .. },
                Aggregator {
                    committee: local_committee,
                    ..
                },
            ) => match self {
                Self::Coordinator(_) => committee == local_committee,
                Self::Acceptor(message) => message.is_permitted(committee, local_committee),
                _ => false,
            },
            _ => false,
        }
    }
}

/// Returns `prefix_length` zero bytes followed by the encoding of `value`, in one allocation of the
/// exact size.
pub fn encode_with_prefix(value: &impl Serialize, prefix_length: usize) -> Vec<u8> {
    let length = postcard::serialized_size(value).expect("value is serializable");
    let mut bytes = vec![0; prefix_length + length];
    postcard::to_slice(value, &mut bytes[prefix_length..]).expect("the size was just computed");
    bytes
}

fn require(condition: bool, cause: &'static str) -> Result<(), MessageError> {
    condition.then_some(()).ok_or(MessageError::Invalid(cause))
}

macro_rules! wrap_messages {
    ($($variant:ident($inner:ty)),*) => {$(
        impl From<$inner> for Message {
            fn from(message: $inner) -> Self {
                Self::$variant(message)
            }
        }
    )*};
}

wrap_messages!(
    Member(MemberMessage),
    Aggregator(AggregatorMessage),
    Coordinator(CoordinatorMessage),
    Acceptor(AcceptorMessage),
    Manifest(ManifestMessage),
    Sibling(SiblingMessage)
);
