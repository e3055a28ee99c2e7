//! The state of one connection that senders share with the connection's task.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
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
use crate::wake_timer::{Tick, WakeTimer};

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
    /// The negotiated ALPN name.
    pub(crate) protocol: &'static str,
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

struct LinkState {
    outbound: FrameQueue,
    is_closed: bool,
    close_reason: Option<ConnectionError>,
}

impl Link {
    /// `waker` wakes the task that drives the connection.
    pub(crate) fn new(
        peer: NodeId,
        protocol: &'static str,
        sequence: u64,
        certificate: CertificateDer<'static>,
        (outbound_delay, inbound_delay): (LinkDelay, LinkDelay),
        waker: Waker,
    ) -> Self {
        Self {
            peer,
            protocol,
            sequence,
            certificate,
            outbound_delay,
            inbound_delay,
            idle_check_count: AtomicU32::new(0),
            finished: SetOnce::new(),
            state: Mutex::new(LinkState {
                outbound: FrameQueue::new(waker.clone()),
                is_closed: false,
                close_reason: None,
            }),
            waker,
        }
    }

    /// Queues `frame`, to be written at `due_tick` but not before earlier frames.
    pub(crate) fn queue_frame(
        &self,
        frame: Bytes,
        due_tick: Tick,
        deadline: Option<Instant>,
        timer: &WakeTimer,
    ) -> Result<(), SendError> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(SendError::Closed);
        }
        state.outbound.drop_expired_frames(timer);
        if state.outbound.get_size_bytes() + frame.len() > MAX_QUEUED_BYTES {
            return Err(SendError::QueueFull);
        }
        state.outbound.push_frame(frame, due_tick, deadline, timer);
        Ok(())
    }

    /// Encodes the frames that are to be written now into `output`, until it holds `target_bytes`.
    pub(crate) fn encode_due_frames(
        &self,
        timer: &WakeTimer,
        target_bytes: usize,
        output: &mut Vec<u8>,
    ) {
        let outbound = &mut self.state.lock().outbound;
        outbound.drop_expired_frames(timer);
        outbound.release_frames(timer, |frame| {
            encode_frame(&frame, output);
            output.len() < target_bytes
        });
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
            state.outbound = FrameQueue::new(self.waker.clone());
            self.waker.wake_by_ref();
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.state.lock().is_closed
    }

    pub(crate) fn take_close_reason(&self) -> Option<ConnectionError> {
        self.state.lock().close_reason.take()
    }

    pub(crate) fn get_waker(&self) -> &Waker {
        &self.waker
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
