//! Frames that wait for the socket, or for an injected delay to pass.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;

use crate::wake_timer::{Tick, WakeTimer};

/// The size of the frames with a deadline above which a queue drops the expired ones. Less than this
/// delays no later frame by much, so a link that is only briefly blocked loses nothing.
pub const MAX_EXPIRED_BYTES: usize = 64 << 10;

struct QueuedFrame {
    payload: Bytes,
    /// When the injected delay ends, or 0 if there is none.
    due_tick: Tick,
    deadline: Option<Instant>,
}

/// Frames in order. While there are any, a wake is scheduled for the first one's due tick.
pub(crate) struct FrameQueue {
    frames: VecDeque<QueuedFrame>,
    payload_bytes: usize,
    /// The part of `payload_bytes` that has a deadline.
    expiring_bytes: usize,
    /// The task that calls [`Self::release_frames`].
    waker: Waker,
}

impl FrameQueue {
    pub(crate) fn new(waker: Waker) -> Self {
        Self {
            frames: VecDeque::new(),
            payload_bytes: 0,
            expiring_bytes: 0,
            waker,
        }
    }

    /// Counts the queue's own entries too, so that empty frames are bounded.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.payload_bytes + self.frames.len() * size_of::<QueuedFrame>()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(crate) fn push_frame(
        &mut self,
        payload: Bytes,
        due_tick: Tick,
        deadline: Option<Instant>,
        timer: &WakeTimer,
    ) {
        if self.is_empty() {
            timer.schedule_wake(due_tick, &self.waker);
        }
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
    pub(crate) fn drop_expired_frames(&mut self, timer: &WakeTimer) {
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
            self.schedule_wake(timer);
        }
    }

    fn schedule_wake(&self, timer: &WakeTimer) {
        if let Some(frame) = self.frames.front() {
            timer.schedule_wake(frame.due_tick, &self.waker);
        }
    }

    /// Passes the due frames to `consume` for as long as it returns true.
    pub(crate) fn release_frames(
        &mut self,
        timer: &WakeTimer,
        mut consume: impl FnMut(Bytes) -> bool,
    ) {
        let initial_count = self.frames.len();
        while let Some(frame) = self
            .frames
            .pop_front_if(|frame| timer.is_due(frame.due_tick))
        {
            self.payload_bytes -= frame.payload.len();
            self.expiring_bytes -= frame.deadline.map_or(0, |_| frame.payload.len());
            if !consume(frame.payload) {
                break;
            }
        }
        if self.frames.len() < initial_count {
            self.schedule_wake(timer);
        }
    }
}
