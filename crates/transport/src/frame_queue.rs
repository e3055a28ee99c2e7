//! Frames that wait for an injected delay to pass, or for other frames to share a write with.

use std::collections::VecDeque;
use std::task::Waker;

use bytes::Bytes;

use crate::wake_timer::{Tick, WakeTimer};

struct QueuedFrame {
    payload: Bytes,
    /// When the injected delay ends. It never decreases along the queue.
    due_tick: Tick,
    /// The least time from the previous release to one that this frame causes.
    interval: Tick,
}

impl QueuedFrame {
    fn get_release_tick(&self, previous_release: Tick) -> Tick {
        self.due_tick.max(previous_release + self.interval)
    }
}

/// Frames in order. A release starts when one frame demands it, and takes every frame that is due.
pub(crate) struct FrameQueue {
    frames: VecDeque<QueuedFrame>,
    payload_bytes: usize,
    previous_release: Tick,
    /// `Tick::MAX` while the queue is empty.
    next_release: Tick,
    /// The task that calls [`Self::release_frames`].
    waker: Waker,
}

impl FrameQueue {
    pub(crate) fn new(waker: Waker) -> Self {
        Self {
            frames: VecDeque::new(),
            payload_bytes: 0,
            previous_release: 0,
            next_release: Tick::MAX,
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

    /// Appends a frame, and wakes the task at the next release if the frame makes that earlier.
    pub(crate) fn push_frame(
        &mut self,
        payload: Bytes,
        due_tick: Tick,
        interval: Tick,
        timer: &WakeTimer,
    ) {
        self.payload_bytes += payload.len();
        let last_due_tick = self.frames.back().map_or(0, |frame| frame.due_tick);
        let frame = self.frames.push_back_mut(QueuedFrame {
            payload,
            due_tick: due_tick.max(last_due_tick),
            interval,
        });
        let release_tick = frame.get_release_tick(self.previous_release);
        if release_tick < self.next_release {
            self.next_release = release_tick;
            timer.schedule_wake(release_tick, &self.waker);
        }
    }

    /// If a release is due, passes the due frames to `consume` for as long as it returns true.
    pub(crate) fn release_frames(
        &mut self,
        timer: &WakeTimer,
        mut consume: impl FnMut(Bytes) -> bool,
    ) {
        if self.is_empty() {
            return;
        }
        let now = timer.get_current_tick();
        if now < self.next_release {
            return;
        }
        self.previous_release = now;
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.due_tick <= now) {
            self.payload_bytes -= frame.payload.len();
            if !consume(frame.payload) && !self.is_empty() {
                // The release goes on at the next call.
                return self.waker.wake_by_ref();
            }
        }
        self.next_release = Tick::MAX;
        for frame in &self.frames {
            if frame.due_tick >= self.next_release {
                break;
            }
            self.next_release = self.next_release.min(frame.get_release_tick(now));
        }
        if !self.is_empty() {
            timer.schedule_wake(self.next_release, &self.waker);
        }
    }
}
