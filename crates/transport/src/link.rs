//! The state of one connection that senders share with the connection's task, and its write path.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::SetOnce;

use crate::capture::Direction;
use crate::delay_queue::Tick;
use crate::endpoint::Shared;
use crate::error::ConnectionError;
use crate::faults::LinkDelay;
use crate::framing::MAX_FRAME_BYTES;
use crate::stream::TlsStream;

/// The capacity of one connection's send queue: a frame of the largest size behind another, and
/// room for small frames besides.
pub const MAX_QUEUED_BYTES: usize = 3 * MAX_FRAME_BYTES;

/// Returns what `frame` counts for in a queue. It includes the entry, so that empty frames are bounded.
pub(crate) fn get_queued_size(frame: &Bytes) -> usize {
    frame.len() + size_of::<DelayedFrame>()
}

/// A frame that an injected delay holds.
pub(crate) struct DelayedFrame {
    pub(crate) link: Arc<Link>,
    pub(crate) direction: Direction,
    pub(crate) frame: Bytes,
}

/// Who writes a frame that has no delay.
#[derive(Clone, Copy)]
pub(crate) enum Writer {
    Caller,
    ConnectionTask,
}

pub(crate) struct Link {
    pub(crate) peer: NodeId,
    /// Orders an endpoint's connections by when their sockets were opened.
    pub(crate) sequence: u64,
    pub(crate) certificate: CertificateDer<'static>,
    outbound_delay: LinkDelay,
    pub(crate) inbound_delay: LinkDelay,
    /// The number of idle checks since the last received byte.
    idle_check_count: AtomicU32,
    is_closed: AtomicBool,
    pub(crate) has_read_eof: AtomicBool,
    /// Set after the `Disconnected` event.
    pub(crate) finished: SetOnce<()>,
    waker: Waker,
    /// The size of the received frames in the delay queue. It stays locked while one of them is
    /// delivered, which orders that event with those of the connection's task. Locked before `state`.
    pub(crate) delayed_inbound_bytes: Mutex<usize>,
    pub(crate) state: Mutex<LinkState>,
}

#[derive(Default)]
pub(crate) struct LinkState {
    /// Present while the connection's task transfers frames.
    pub(crate) stream: Option<TlsStream>,
    pub(crate) close_reason: Option<ConnectionError>,
    /// Outbound frames that are due, and not yet encrypted.
    due_frames: VecDeque<Bytes>,
    /// The size of those, and of the outbound frames in the delay queue.
    queued_bytes: usize,
    delayed_frame_count: usize,
    last_due_tick: Tick,
}

impl LinkState {
    /// Writes pending records, and then about one chunk of due frames. Returns whether data remains.
    pub(crate) fn write_chunk(&mut self, shared: &Shared, peer: NodeId) -> io::Result<bool> {
        let Some(stream) = &mut self.stream else {
            return Ok(true);
        };
        if shared.is_outbound_partitioned(peer) {
            // The end of the partition wakes the connection's task.
            return Ok(false);
        }
        let counters = shared.get_counters(peer);
        if stream.flush_records(counters)? && !self.due_frames.is_empty() {
            let frames = std::iter::from_fn(|| self.due_frames.pop_front());
            stream.encrypt_frames(
                frames.inspect(|frame| self.queued_bytes -= get_queued_size(frame)),
            )?;
            stream.flush_records(counters)?;
        }
        Ok(stream.has_pending_records() || !self.due_frames.is_empty())
    }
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
            is_closed: AtomicBool::new(false),
            has_read_eof: AtomicBool::new(false),
            finished: SetOnce::new(),
            waker,
            delayed_inbound_bytes: Mutex::new(0),
            state: Mutex::default(),
        }
    }

    /// Queues `frame`. Returns false if the link is closed or its queue is full.
    pub(crate) fn send_frame(
        self: &Arc<Self>,
        shared: &Shared,
        frame: Bytes,
        writer: Writer,
    ) -> bool {
        let delay = shared.faults.as_ref().map_or(Duration::ZERO, |faults| {
            faults.capture_frame(Direction::Sent, self.peer, shared.protocol, &frame);
            faults.sample_delay(&self.outbound_delay)
        });
        let mut state = self.state.lock();
        if !self.is_open() {
            return false;
        }
        if state.queued_bytes + frame.len() > MAX_QUEUED_BYTES {
            metrics::counter!("nilhaven_transport_dropped_frames_total").increment(1);
            return false;
        }
        shared
            .get_counters(self.peer)
            .frames_sent
            .fetch_add(1, Relaxed);
        state.queued_bytes += get_queued_size(&frame);
        if !delay.is_zero() || state.delayed_frame_count > 0 {
            let delayed = DelayedFrame {
                link: self.clone(),
                direction: Direction::Sent,
                frame,
            };
            state.delayed_frame_count += 1;
            state.last_due_tick = shared
                .delay_queue
                .push_item(delayed, delay, state.last_due_tick);
            return true;
        }
        state.due_frames.push_back(frame);
        match writer {
            Writer::Caller => self.write_or_wake(shared, &mut state),
            Writer::ConnectionTask => self.wake_task(),
        }
        true
    }

    /// Takes an outbound frame back from the delay queue. [`Self::write_due_frames`] must follow.
    pub(crate) fn release_frame(&self, frame: Bytes) {
        let mut state = self.state.lock();
        if self.is_open() {
            state.delayed_frame_count -= 1;
            state.due_frames.push_back(frame);
        }
    }

    pub(crate) fn write_due_frames(&self, shared: &Shared) {
        self.write_or_wake(shared, &mut self.state.lock());
    }

    /// Writes one chunk, and leaves the remainder to the connection's task.
    fn write_or_wake(&self, shared: &Shared, state: &mut LinkState) {
        match state.write_chunk(shared, self.peer) {
            Ok(false) => {}
            Ok(true) => self.wake_task(),
            Err(error) => self.close_locked(state, error.into()),
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    /// Refuses further frames and makes the task end the connection. The first reason is kept.
    pub(crate) fn close(&self, reason: ConnectionError) {
        self.close_locked(&mut self.state.lock(), reason);
    }

    fn close_locked(&self, state: &mut LinkState, reason: ConnectionError) {
        if !self.is_closed.swap(true, Relaxed) {
            state.close_reason = Some(reason);
            state.due_frames = VecDeque::new();
            state.queued_bytes = 0;
            self.wake_task();
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.is_closed.load(Relaxed)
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
