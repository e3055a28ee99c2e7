//! Frames that wait for the socket, or for an injected delay to pass.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;

use crate::wake_timer::{Tick, TickClock};

/// The size of the frames with a deadline above which a queue drops the expired ones. Less than this
/// delays no later frame by much, so a link that is only briefly blocked loses nothing.
pub const MAX_EXPIRED_BYTES: usize = 64 << 10;

struct QueuedFrame {
    payload: Bytes,
    /// When the injected delay ends, or 0 if there is none.
    due_tick: Tick,
    deadline: Option<Instant>,
}

/// Frames in order.
#[derive(Default)]
pub(crate) struct FrameQueue {
    frames: VecDeque<QueuedFrame>,
    payload_bytes: usize,
    /// The part of `payload_bytes` that has a deadline.
    expiring_bytes: usize,
}

impl FrameQueue {
    /// Counts the queue's own entries too, so that empty frames are bounded.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.payload_bytes + self.frames.len() * size_of::<QueuedFrame>()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Returns when the first frame is due.
    pub(crate) fn get_due_tick(&self) -> Option<Tick> {
        Some(self.frames.front()?.due_tick)
    }

    pub(crate) fn push_frame(&mut self, payload: Bytes, due_tick: Tick, deadline: Option<Instant>) {
        self.payload_bytes += payload.len();
        self.expiring_bytes += deadline.map_or(0, |_| payload.len());
        self.frames.push_back(QueuedFrame {
            payload,
            due_tick,
            deadline,
        });
    }

    /// Drops the oldest frames with a deadline while that has passed, if such frames exceed
    /// [`MAX_EXPIRED_BYTES`].
    pub(crate) fn drop_expired_frames(&mut self) {
        if self.expiring_bytes <= MAX_EXPIRED_BYTES {
            return;
        }
        let (now, initial_count, mut index) = (Instant::now(), self.frames.len(), 0);
        while let Some(frame) = self.frames.get(index) {
            match frame.deadline {
                None => index += 1,
                Some(deadline) if now < deadline => break,
                Some(_) => {
                    self.payload_bytes -= frame.payload.len();
                    self.expiring_bytes -= frame.payload.len();
                    self.frames.remove(index);
                }
            }
        }
        if self.frames.len() < initial_count {
            metrics::counter!("nilhaven_transport_expired_frames_total")
                .increment((initial_count - self.frames.len()) as u64);
        }
    }

    /// Removes the first frame if it is due.
    pub(crate) fn pop_due_frame(&mut self, clock: TickClock) -> Option<Bytes> {
        let frame = (self.frames).pop_front_if(|frame| clock.is_due(frame.due_tick))?;
        self.payload_bytes -= frame.payload.len();
        self.expiring_bytes -= frame.deadline.map_or(0, |_| frame.payload.len());
        Some(frame.payload)
    }
}
