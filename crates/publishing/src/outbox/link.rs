//! The chunks of one connection, and the window that bounds the shard bytes in its socket buffers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::{FrameError, encode_value};
use crate::timing::{Micros, WINDOW_PROBE_INTERVAL};

/// The first byte of a [`LinkMessage`]. In any other frame that byte is a message's variant index.
pub(crate) const LINK_MESSAGE_TAG: u8 = 0x7f;
pub(super) const CHUNK_BYTES: usize = 64 << 10;
/// Unacknowledged chunks of [`Lane::Shard`]. 1 MiB carries 150 Mbit/s over a round trip of 56 ms,
/// and delays another frame by 80 ms on a link of 100 Mbit/s.
const WINDOW_CHUNK_COUNT: u64 = 16;
const CHUNKS_PER_ACK: u64 = WINDOW_CHUNK_COUNT / 4;
/// The transport's limit for a frame that is sent whole.
const MAX_FRAME_BYTES: usize = 16 << 20;
/// Above the size of a version of 65,536 changes, which an owner of up to 2^30 tokens starts with.
const MAX_SMALL_VERSION_BYTES: usize = 512 << 10;

/// A stream of payloads, in descending priority. Every other message precedes all lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    SmallVersion,
    /// Keeps one owner's burst of changes from delaying the other owners' writes.
    LargeVersion,
    Shard,
}

impl Lane {
    pub fn select_for_version(frame_bytes: usize) -> Self {
        if frame_bytes <= MAX_SMALL_VERSION_BYTES {
            Self::SmallVersion
        } else {
            Self::LargeVersion
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub lane: Lane,
    /// Counts the lane's chunks from 1. A gap, from a full send queue, discards the frame.
    pub sequence: u64,
    pub is_first: bool,
    pub is_last: bool,
    pub is_ack_requested: bool,
    pub bytes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LinkMessage {
    Chunk(Chunk),
    /// The sequence number of the last chunk of [`Lane::Shard`] that has arrived.
    Ack(u64),
}

impl LinkMessage {
    pub fn encode_frame(&self) -> Bytes {
        encode_value(&(LINK_MESSAGE_TAG, self))
    }
}

#[derive(Default)]
struct LaneState {
    sent_sequence: u64,
    received_sequence: u64,
    /// `None` between frames, and after a gap.
    partial_frame: Option<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Link {
    /// The bytes of this link's transfers.
    pub queued_bytes: usize,
    /// When the latest shard from the peer started to arrive.
    pub shard_started_at: Micros,
    lanes: [LaneState; 3],
    acknowledged_sequence: u64,
    next_probe_at: Micros,
    unacknowledged_bytes: usize,
}

impl Link {
    fn is_window_full(&self) -> bool {
        let sent_sequence = self.lanes[Lane::Shard as usize].sent_sequence;
        sent_sequence.saturating_sub(self.acknowledged_sequence) >= WINDOW_CHUNK_COUNT
    }

    pub fn can_send_shard(&self, now: Micros) -> bool {
        !self.is_window_full() || now >= self.next_probe_at
    }

    /// Returns what to transmit next of `frame`, and advances `offset` past it.
    pub fn take_chunk(
        &mut self,
        lane: Lane,
        frame: &Bytes,
        offset: &mut usize,
        now: Micros,
    ) -> Bytes {
        // A shard is always in chunks, which tell the relay its lane.
        if lane != Lane::Shard && frame.len() <= CHUNK_BYTES {
            *offset = frame.len();
            return frame.clone();
        }
        let range = *offset..frame.len().min(*offset + CHUNK_BYTES);
        *offset = range.end;
        let is_probe = self.is_window_full();
        self.lanes[lane as usize].sent_sequence += 1;
        let sequence = self.lanes[lane as usize].sent_sequence;
        if lane == Lane::Shard {
            self.next_probe_at = now + WINDOW_PROBE_INTERVAL;
        }
        let chunk = Chunk {
            lane,
            sequence,
            is_first: range.start == 0,
            is_last: range.end == frame.len(),
            is_ack_requested: lane == Lane::Shard
                && (is_probe || sequence.is_multiple_of(CHUNKS_PER_ACK)),
            bytes: frame.slice(range),
        };
        LinkMessage::Chunk(chunk).encode_frame()
    }

    /// Returns the frame that `chunk` completes.
    pub fn handle_chunk(
        &mut self,
        chunk: Chunk,
        now: Micros,
    ) -> Result<Option<Vec<u8>>, FrameError> {
        if chunk.lane == Lane::Shard {
            self.unacknowledged_bytes += chunk.bytes.len();
            if chunk.is_first {
                self.shard_started_at = now;
            }
        }
        let state = &mut self.lanes[chunk.lane as usize];
        let previous_sequence = std::mem::replace(&mut state.received_sequence, chunk.sequence);
        if chunk.is_first || previous_sequence.checked_add(1) != Some(chunk.sequence) {
            state.partial_frame = chunk.is_first.then(Vec::new);
        }
        if let Some(frame) = &mut state.partial_frame {
            if frame.len() + chunk.bytes.len() > MAX_FRAME_BYTES {
                return Err(FrameError::Invalid("chunks exceed the size of a frame"));
            }
            frame.extend_from_slice(&chunk.bytes);
        }
        Ok(state.partial_frame.take_if(|_| chunk.is_last))
    }

    pub fn handle_ack(&mut self, sequence: u64) {
        self.acknowledged_sequence = self.acknowledged_sequence.max(sequence);
    }

    /// Returns an acknowledgement, and the number of bytes that it covers, up to one window.
    pub fn take_ack(&mut self) -> (Bytes, usize) {
        let ack = LinkMessage::Ack(self.lanes[Lane::Shard as usize].received_sequence);
        let byte_count = std::mem::take(&mut self.unacknowledged_bytes);
        let window_bytes = WINDOW_CHUNK_COUNT as usize * CHUNK_BYTES;
        (ack.encode_frame(), byte_count.min(window_bytes))
    }
}
