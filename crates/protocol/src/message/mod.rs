//! The wire format between organizations: one postcard-encoded [`Message`] in each frame.

mod member_link;
mod outbox;
mod packed;
mod peer_link;

use bytes::Bytes;
use nilhaven_manifest::{MAX_MEMBER_NODES, NodeId};
use serde::{Deserialize, Serialize};

pub use member_link::*;
pub use outbox::*;
pub use peer_link::*;

/// The ALPN name of this wire format. Nodes with different names do not connect.
pub const WIRE_PROTOCOL: &str = "nilhaven-query/2";

/// The longest frame to or from a member node, other than a manifest. It holds the shares of the
/// largest accept, at under 100 bytes for each query. Decoding can take 50 times a frame's size.
const MAX_MEMBER_LINK_BYTES: usize = 128 * MAX_BATCH_TOKENS;
/// The first byte of an encoded [`Message::Manifest`].
const MANIFEST_TAG: u8 = 4;

const _: () = assert!(MAX_MEMBER_NODES as u32 <= NodeBits::BITS);

/// Any message, grouped by the roles that may send and receive it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// Spreads signed manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManifestMessage {
    /// Asks for one version.
    Fetch {
        /// The version number.
        version: u32,
    },
    /// A signed manifest file.
    Signed(Bytes),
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
}

impl Message {
    /// Encodes the message as one frame.
    pub fn encode(&self) -> Bytes {
        // `Bytes` takes over a vector without spare capacity with no further allocation.
        encode_with_prefix(self, 0).into()
    }

    /// Decodes `frame`, and checks its limits and that `sender` may send it to `receiver`.
    pub fn decode(sender: NodeId, receiver: NodeId, frame: &[u8]) -> Result<Self, MessageError> {
        let is_member_link = [sender, receiver]
            .iter()
            .any(|node| matches!(node, NodeId::Member { .. }));
        require(
            !is_member_link || frame.len() <= MAX_MEMBER_LINK_BYTES || frame[0] == MANIFEST_TAG,
            "a frame to or from a member node exceeds 1 MiB",
        )?;
        let message: Self = postcard::from_bytes_exact(frame)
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
        }?;
        Ok(message)
    }

    fn is_permitted(&self, sender: NodeId, receiver: NodeId) -> bool {
        use NodeId::{Aggregator, Member};
        match (self, sender, receiver) {
            (Self::Member(_), Member { node, .. }, Aggregator { .. }) => node < MAX_MEMBER_NODES,
            (Self::Aggregator(_), Aggregator { .. }, Member { .. }) | (Self::Manifest(_), ..) => {
                true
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
    Manifest(ManifestMessage)
);
