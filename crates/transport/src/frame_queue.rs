//! Frames that wait for an injected delay to pass.

use std::collections::VecDeque;
use std::task::Waker;

use bytes::Bytes;

use crate::wake_timer::{Tick, WakeTimer};

struct QueuedFrame {
    payload: Bytes,
    /// When the injected delay ends, or 0 if there is none.
    due_tick: Tick,
}

/// Frames in order. While there are any, a wake is scheduled for the first one's due tick.
pub(crate) struct FrameQueue {
    frames: VecDeque<QueuedFrame>,
    payload_bytes: usize,
    /// The task that calls [`Self::release_frames`].
    waker: Waker,
}

impl FrameQueue {
    pub(crate) fn new(waker: Waker) -> Self {
        Self {
            frames: VecDeque::new(),
            payload_bytes: 0,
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

    pub(crate) fn push_frame(&mut self, payload: Bytes, due_tick: Tick, timer: &WakeTimer) {
        if self.is_empty() {
            timer.schedule_wake(due_tick, &self.waker);
        }
        self.payload_bytes += payload.len();
        self.frames.push_back(QueuedFrame { payload, due_tick });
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
            if !consume(frame.payload) {
                break;
            }
        }
        if self.frames.len() < initial_count
            && let Some(frame) = self.frames.front()
        {
            timer.schedule_wake(frame.due_tick, &self.waker);
        }
    }
}
