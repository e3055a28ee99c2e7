//! The tasks of the data path: one per established connection, and one for delayed frames.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};

use crate::capture::Direction;
use crate::delay_queue::Tick;
use crate::endpoint::{Event, Shared};
use crate::error::ConnectionError;
use crate::framing::decode_frame;
use crate::link::{DelayedFrame, Link, MAX_QUEUED_BYTES, get_queued_size};
use crate::stream::{CHUNK_BYTES, TlsStream};

const STREAM_IS_PRESENT: &str = "only the end of a `Connection` takes the link's stream";

/// Reads a link's frames, and writes those that senders left queued.
pub(crate) struct Connection<'a> {
    shared: &'a Shared,
    link: &'a Arc<Link>,
    /// Decrypted bytes that are not yet decoded.
    plaintext: BytesMut,
    last_due_tick: Tick,
}

impl<'a> Connection<'a> {
    pub(crate) fn new(shared: &'a Shared, link: &'a Arc<Link>, stream: TlsStream) -> Self {
        link.state.lock().stream = Some(stream);
        Self {
            shared,
            link,
            plaintext: BytesMut::new(),
            last_due_tick: 0,
        }
    }

    /// Transfers frames until the connection ends. Returns the reason, and the stream, which is
    /// still open. No frame is delivered afterwards.
    pub(crate) async fn transfer_frames(mut self) -> (ConnectionError, TlsStream) {
        // The handshake's last read may have included frames.
        let result = (self.link.state.lock().stream.as_mut())
            .expect(STREAM_IS_PRESENT)
            .decrypt_records(&mut self.plaintext);
        let reason = match result {
            Err(error) => error,
            Ok(()) => {
                std::future::poll_fn(|context| match self.make_progress(context) {
                    Ok(()) => Poll::Pending,
                    Err(error) => Poll::Ready(error),
                })
                .await
            }
        };
        self.link.close(ConnectionError::ClosedLocally);
        // Waits for a delayed frame that another thread is delivering.
        drop(self.link.delayed_inbound_bytes.lock());
        let stream = self.link.state.lock().stream.take();
        (reason, stream.expect(STREAM_IS_PRESENT))
    }

    fn make_progress(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        let result = self.transfer_bytes(context);
        // Frames that arrived before an error are still delivered.
        self.decode_frames()?;
        if self.link.has_read_eof.load(Relaxed) && *self.link.delayed_inbound_bytes.lock() == 0 {
            return result.and(Err(ConnectionError::ClosedByPeer));
        }
        result
    }

    fn transfer_bytes(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        let (shared, link) = (self.shared, self.link);
        let may_read = !shared.is_inbound_partitioned(link.peer)
            && *link.delayed_inbound_bytes.lock() < MAX_QUEUED_BYTES;
        let mut state = link.state.lock();
        if let Some(reason) = state.close_reason.take() {
            return Err(reason);
        }
        if may_read {
            self.read_socket(state.stream.as_mut().expect(STREAM_IS_PRESENT), context)?;
        }
        if state.write_chunk(shared, link.peer)? {
            let stream = state.stream.as_ref().expect(STREAM_IS_PRESENT);
            if stream.poll_write_ready(context)?.is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(())
    }

    fn read_socket(
        &mut self,
        stream: &mut TlsStream,
        context: &mut Context<'_>,
    ) -> Result<(), ConnectionError> {
        let counters = self.shared.get_counters(self.link.peer);
        let mut total_bytes = 0;
        while !self.link.has_read_eof.load(Relaxed)
            && let Some(byte_count) = stream.read_socket(context, &mut self.plaintext, counters)?
        {
            self.link.has_read_eof.store(byte_count == 0, Relaxed);
            self.link.record_activity();
            total_bytes += byte_count;
            if total_bytes >= CHUNK_BYTES {
                // Yield, so that a bulk transfer does not delay the other connections.
                context.waker().wake_by_ref();
                break;
            }
        }
        Ok(())
    }

    fn decode_frames(&mut self) -> Result<(), ConnectionError> {
        let (shared, link) = (self.shared, self.link);
        while let Some(frame) = decode_frame(&mut self.plaintext)? {
            if frame.len() > CHUNK_BYTES {
                // Detach from the large allocation, which later small frames would keep alive.
                self.plaintext = BytesMut::from(&self.plaintext[..]);
            }
            let delay = (shared.faults.as_ref()).map_or(Duration::ZERO, |faults| {
                faults.sample_delay(&link.inbound_delay)
            });
            let mut delayed_bytes = link.delayed_inbound_bytes.lock();
            if delay.is_zero() && *delayed_bytes == 0 {
                deliver_frame(shared, link, frame);
            } else {
                *delayed_bytes += get_queued_size(&frame);
                let delayed = DelayedFrame {
                    link: link.clone(),
                    direction: Direction::Received,
                    frame,
                };
                self.last_due_tick =
                    shared
                        .delay_queue
                        .push_item(delayed, delay, self.last_due_tick);
            }
        }
        Ok(())
    }
}

impl Drop for Connection<'_> {
    /// Closes the socket if the runtime ends first, since the link can outlive it.
    fn drop(&mut self) {
        self.link.close(ConnectionError::ClosedLocally);
        self.link.state.lock().stream = None;
    }
}

fn deliver_frame(shared: &Shared, link: &Link, frame: Bytes) {
    // The handler may have disconnected the peer while handling the previous frame.
    if !link.is_open() {
        return;
    }
    if let Some(faults) = &shared.faults {
        faults.capture_frame(Direction::Received, link.peer, shared.protocol, &frame);
    }
    shared
        .get_counters(link.peer)
        .frames_received
        .fetch_add(1, Relaxed);
    shared.handler.handle_event(Event::Frame(link.peer, frame));
}

/// Writes or delivers each delayed frame when it is due, until the runtime shuts down.
pub(crate) async fn release_delayed_frames(shared: Arc<Shared>) {
    let mut links_to_write = Vec::new();
    while let Ok(frames) = shared.delay_queue.take_due_items().await {
        for DelayedFrame {
            link,
            direction,
            frame,
        } in frames
        {
            match direction {
                Direction::Received => deliver_delayed_frame(&shared, &link, frame),
                Direction::Sent => {
                    link.release_frame(frame);
                    links_to_write.push(link);
                }
            }
        }
        for link in links_to_write.drain(..) {
            link.write_due_frames(&shared);
        }
    }
}

fn deliver_delayed_frame(shared: &Shared, link: &Link, frame: Bytes) {
    let mut delayed_bytes = link.delayed_inbound_bytes.lock();
    let is_task_waiting = *delayed_bytes >= MAX_QUEUED_BYTES || link.has_read_eof.load(Relaxed);
    *delayed_bytes -= get_queued_size(&frame);
    deliver_frame(shared, link, frame);
    if is_task_waiting {
        link.wake_task();
    }
}
