//! The output of a state machine.

use bytes::Bytes;
use nilhaven_manifest::NodeId;

use super::Message;

/// How long a frame may wait for others on its link, so that they share one packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Not at all.
    Immediate,
    /// For the node's write interval, which is 0 unless the node is busy.
    Paced,
    /// For several write intervals: the receiver needs it only if another sender is late.
    Spare,
}

impl Urgency {
    /// Returns how many write intervals a frame may wait.
    pub fn get_interval_count(self) -> u64 {
        match self {
            Self::Immediate => 0,
            Self::Paced => 1,
            Self::Spare => 5,
        }
    }
}

/// One encoded message.
#[derive(Debug)]
pub struct OutgoingFrame {
    /// It may be the local node.
    pub destination: NodeId,
    /// See [`Message::encode`].
    pub bytes: Bytes,
    /// How long the frame may wait.
    pub urgency: Urgency,
}

/// The frames that a state machine wants sent.
///
/// Links may lose, delay, reorder and duplicate frames without affecting safety.
#[derive(Debug, Default)]
pub struct Outbox {
    /// In sending order.
    pub frames: Vec<OutgoingFrame>,
}

impl Outbox {
    /// Queues `message` for `destination`.
    pub fn send(&mut self, destination: NodeId, message: impl Into<Message>) {
        self.send_with_urgency(destination, message, Urgency::Immediate);
    }

    /// Queues `message`, which may wait as `urgency` says.
    pub fn send_with_urgency(
        &mut self,
        destination: NodeId,
        message: impl Into<Message>,
        urgency: Urgency,
    ) {
        self.frames.push(OutgoingFrame {
            destination,
            bytes: message.into().encode(),
            urgency,
        });
    }

    /// Queues `message` for each of `destinations`, encoding it once.
    pub fn send_to_all(
        &mut self,
        destinations: impl IntoIterator<Item = NodeId>,
        message: impl Into<Message>,
    ) {
        let bytes = message.into().encode();
        for destination in destinations {
            self.send_encoded(destination, bytes.clone());
        }
    }

    /// Queues the result of [`Message::encode`] for `destination`.
    pub fn send_encoded(&mut self, destination: NodeId, bytes: Bytes) {
        self.frames.push(OutgoingFrame {
            destination,
            bytes,
            urgency: Urgency::Immediate,
        });
    }
}
