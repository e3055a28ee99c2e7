//! The state of one connection that senders share with the endpoint's poller.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::SetOnce;

use crate::error::ConnectionError;
use crate::faults::LinkDelay;
use crate::frame_queue::FrameQueue;
use crate::framing::{MAX_FRAME_BYTES, encode_frame};
use crate::wake_timer::{Tick, TickClock};

/// The capacity of one connection's send queue: a frame of the largest size behind another, and
/// room for small frames besides.
pub const MAX_QUEUED_BYTES: usize = 3 * MAX_FRAME_BYTES;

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
    /// Written while `state` is locked.
    is_closed: AtomicBool,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    outbound: FrameQueue,
    close_reason: Option<ConnectionError>,
}

impl Link {
    /// `waker` makes the poller attend to the connection.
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
            is_closed: AtomicBool::new(false),
            state: Mutex::default(),
            waker,
        }
    }

    /// Queues `frame`, to be written at `due_tick` but not before earlier frames. Returns whether that has
    /// changed when the queue's first frame is due, in which case the poller must attend to the link.
    pub(crate) fn queue_frame(
        &self,
        frame: Bytes,
        due_tick: Tick,
        deadline: Option<Instant>,
    ) -> Result<bool, SendError> {
        let outbound = &mut self.state.lock().outbound;
        if !self.is_open() {
            return Err(SendError::Closed);
        }
        let previous_tick = outbound.get_due_tick();
        outbound.drop_expired_frames();
        if outbound.get_size_bytes() + frame.len() > MAX_QUEUED_BYTES {
            return Err(SendError::QueueFull);
        }
        outbound.push_frame(frame, due_tick, deadline);
        Ok(outbound.get_due_tick() != previous_tick)
    }

    /// Encodes the frames that are to be written now into `output`, until it holds `target_bytes`.
    /// Returns when the next frame is due.
    pub(crate) fn encode_due_frames(
        &self,
        clock: TickClock,
        target_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Option<Tick> {
        let outbound = &mut self.state.lock().outbound;
        outbound.drop_expired_frames();
        while output.len() < target_bytes
            && let Some(frame) = outbound.pop_due_frame(clock)
        {
            encode_frame(&frame, output);
        }
        outbound.get_due_tick()
    }

    /// Returns when the first queued frame is due, with the size of the queue.
    pub(crate) fn peek_queue(&self) -> Option<(Tick, usize)> {
        let outbound = &self.state.lock().outbound;
        Some((outbound.get_due_tick()?, outbound.get_size_bytes()))
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.state.lock().outbound.get_size_bytes()
    }

    /// Refuses further frames and makes the poller end the connection. The first reason is kept.
    pub(crate) fn close(&self, reason: ConnectionError) {
        let mut state = self.state.lock();
        if !self.is_closed.swap(true, Relaxed) {
            *state = LinkState {
                outbound: FrameQueue::default(),
                close_reason: Some(reason),
            };
            self.waker.wake_by_ref();
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.is_closed.load(Relaxed)
    }

    pub(crate) fn take_close_reason(&self) -> Option<ConnectionError> {
        if self.is_open() {
            return None;
        }
        self.state.lock().close_reason.take()
    }

    pub(crate) fn get_waker(&self) -> &Waker {
        &self.waker
    }

    pub(crate) fn wake_poller(&self) {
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
