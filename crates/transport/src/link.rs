//! The state of one connection that senders share with the connection's task.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Waker;

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::SetOnce;

use crate::delay_timer::{DelayTimer, Tick};
use crate::error::ConnectionError;
use crate::faults::LinkDelay;
use crate::framing::{MAX_FRAME_BYTES, encode_frame};

/// The capacity of one connection's send queue: a frame of the largest size behind another, and
/// room for small frames besides.
pub const MAX_QUEUED_BYTES: usize = 3 * MAX_FRAME_BYTES;

/// Frames in order, each with the tick at which it may proceed.
#[derive(Default)]
pub(crate) struct FrameQueue {
    frames: VecDeque<(Tick, Bytes)>,
    payload_bytes: usize,
    /// The last tick for which a wake was scheduled.
    scheduled_tick: Tick,
}

impl FrameQueue {
    /// Counts the queue's own entries too, so that empty frames are bounded.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.payload_bytes + self.frames.len() * size_of::<(Tick, Bytes)>()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(crate) fn push_frame(&mut self, due_tick: Tick, frame: Bytes) {
        self.payload_bytes += frame.len();
        self.frames.push_back((due_tick, frame));
    }

    /// Removes the first frame if it is due. Otherwise schedules `waker` for when it is.
    pub(crate) fn pop_due_frame(
        &mut self,
        timer: Option<&DelayTimer>,
        waker: &Waker,
    ) -> Option<Bytes> {
        let &(due_tick, _) = self.frames.front()?;
        if let Some(timer) = timer
            && due_tick > 0
            && due_tick > timer.get_current_tick()
        {
            self.schedule_wake(timer, due_tick, waker);
            return None;
        }
        let (_, frame) = self.frames.pop_front()?;
        self.payload_bytes -= frame.len();
        Some(frame)
    }

    fn schedule_wake(&mut self, timer: &DelayTimer, due_tick: Tick, waker: &Waker) {
        if self.scheduled_tick != due_tick {
            self.scheduled_tick = due_tick;
            timer.schedule_wake(due_tick, waker.clone());
        }
    }
}

/// Why a frame was not queued.
pub(crate) enum SendError {
    Closed,
    QueueFull,
}

pub(crate) struct Link {
    pub(crate) peer: NodeId,
    /// Orders an endpoint's connections by when their sockets were opened.
    pub(crate) sequence: u64,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) outbound_delay: LinkDelay,
    pub(crate) inbound_delay: LinkDelay,
    /// The number of idle checks since the last received byte.
    idle_check_count: AtomicU32,
    /// Set after the `Disconnected` event.
    pub(crate) finished: SetOnce<()>,
    waker: Waker,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    outbound: FrameQueue,
    is_closed: bool,
    close_reason: Option<ConnectionError>,
}

impl Link {
    /// `waker` wakes the task that drives the connection.
    pub(crate) fn new(
        peer: NodeId,
        sequence: u64,
        certificate: CertificateDer<'static>,
        (outbound_delay, inbound_delay): (LinkDelay, LinkDelay),
        waker: Waker,
    ) -> Self {
        Self {
            peer,
            sequence,
            certificate,
            outbound_delay,
            inbound_delay,
            idle_check_count: AtomicU32::new(0),
            finished: SetOnce::new(),
            waker,
            state: Mutex::default(),
        }
    }

    /// Queues `frame`. Only a frame that becomes the head of the queue needs a wake, and a delayed
    /// one needs it only when it is due.
    pub(crate) fn queue_frame(
        &self,
        frame: Bytes,
        due_tick: Tick,
        timer: Option<&DelayTimer>,
    ) -> Result<(), SendError> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(SendError::Closed);
        }
        let queue = &mut state.outbound;
        if queue.get_size_bytes() + frame.len() > MAX_QUEUED_BYTES {
            return Err(SendError::QueueFull);
        }
        let is_head = queue.is_empty();
        queue.push_frame(due_tick, frame);
        match timer {
            _ if !is_head => {}
            Some(timer) if due_tick > 0 && due_tick > timer.get_current_tick() => {
                queue.schedule_wake(timer, due_tick, &self.waker);
            }
            _ => self.waker.wake_by_ref(),
        }
        Ok(())
    }

    /// Encodes due frames into `output` until it holds `target_bytes`.
    pub(crate) fn encode_due_frames(
        &self,
        timer: Option<&DelayTimer>,
        target_bytes: usize,
        output: &mut Vec<u8>,
    ) {
        let mut state = self.state.lock();
        while output.len() < target_bytes
            && let Some(frame) = state.outbound.pop_due_frame(timer, &self.waker)
        {
            encode_frame(&frame, output);
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.state.lock().outbound.get_size_bytes()
    }

    /// Refuses further frames and makes the task end the connection. The first reason is kept.
    pub(crate) fn close(&self, reason: ConnectionError) {
        let mut state = self.state.lock();
        if !state.is_closed {
            state.is_closed = true;
            state.close_reason = Some(reason);
            state.outbound = FrameQueue::default();
            self.waker.wake_by_ref();
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.state.lock().is_closed
    }

    pub(crate) fn take_close_reason(&self) -> Option<ConnectionError> {
        self.state.lock().close_reason.take()
    }

    pub(crate) fn wake_task(&self) {
        self.waker.wake_by_ref();
    }

    pub(crate) fn record_activity(&self) {
        self.idle_check_count.store(0, Relaxed);
    }

    /// Counts one idle check and returns the number since the last received byte.
    pub(crate) fn count_idle_check(&self) -> u32 {
        self.idle_check_count.fetch_add(1, Relaxed) + 1
    }
}
