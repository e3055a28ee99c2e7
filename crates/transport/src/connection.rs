//! The data path of an established connection.
//!
//! A burst of frames takes one `send` at the sender and one `recv` at the receiver, and is encrypted and
//! decrypted in the buffer of that call.

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::{Buf as _, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::capture::Direction;
use crate::endpoint::{Event, Shared};
use crate::error::ConnectionError;
use crate::frame_queue::FrameQueue;
use crate::framing::{FrameDecoder, encode_header};
use crate::handshake::TlsSession;
use crate::link::{Link, MAX_QUEUED_BYTES};
use crate::records::{MAX_RECORD_BYTES, RecordLayer};
use crate::socket::BURST_BYTES;
use crate::wake_timer::{Tick, WakeTimer};

/// The least capacity of a socket read, and the size at which a write stops gathering frames.
const CHUNK_BYTES: usize = 64 << 10;

/// What all connections of a poller use in turn, so that it stays in the CPU cache.
pub(crate) struct Workspace {
    pub(crate) shared: Arc<Shared>,
    pub(crate) timer: WakeTimer,
    read_buffer: Vec<u8>,
    /// Empty between writes.
    write_buffer: Vec<u8>,
}

impl Workspace {
    pub(crate) fn new(shared: Arc<Shared>, timer: WakeTimer) -> Self {
        Self {
            shared,
            timer,
            read_buffer: vec![0; MAX_RECORD_BYTES + CHUNK_BYTES],
            write_buffer: Vec::new(),
        }
    }
}

pub(crate) struct Connection {
    pub(crate) link: Arc<Link>,
    socket: TcpStream,
    records: RecordLayer,
    /// What the socket has not yet taken. Nothing more is encrypted meanwhile, which bounds it.
    unsent_records: Bytes,
    /// The application data that arrived with the handshake, until [`Self::start`].
    early_plaintext: Vec<u8>,
    decoder: FrameDecoder,
    /// Received frames that an injected delay still holds.
    delayed_inbound: FrameQueue,
    /// The latest wakes that were scheduled for `delayed_inbound` and for the link's queue.
    scheduled_ticks: [Tick; 2],
    has_read_eof: bool,
    end_sender: oneshot::Sender<(ConnectionError, TcpStream)>,
}

impl Connection {
    /// `end_sender` gets the arguments of [`Self::return_socket`].
    pub(crate) fn new(
        link: Arc<Link>,
        socket: TcpStream,
        tls: TlsSession,
        end_sender: oneshot::Sender<(ConnectionError, TcpStream)>,
    ) -> Self {
        Self {
            link,
            socket,
            records: tls.records,
            unsent_records: Bytes::new(),
            early_plaintext: tls.plaintext,
            decoder: FrameDecoder::default(),
            delayed_inbound: FrameQueue::default(),
            scheduled_ticks: [0; 2],
            has_read_eof: false,
            end_sender,
        }
    }

    pub(crate) fn start(
        &mut self,
        workspace: &mut Workspace,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        crate::socket::configure_buffers(&self.socket)?;
        let plaintext = std::mem::take(&mut self.early_plaintext);
        self.decode_frames(&workspace.shared, &plaintext, handle_event)
    }

    pub(crate) fn return_socket(self, reason: ConnectionError) {
        drop(self.end_sender.send((reason, self.socket)));
    }

    /// Delivers and writes what is due. The socket is read only if it `may_be_readable`.
    pub(crate) fn make_progress(
        &mut self,
        workspace: &mut Workspace,
        may_be_readable: bool,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        if let Some(reason) = self.link.take_close_reason() {
            return Err(reason);
        }
        let faults = workspace.shared.faults.as_ref();
        if !faults.is_some_and(|faults| faults.is_inbound_partitioned(self.link.peer)) {
            self.read_frames(workspace, may_be_readable, handle_event)?;
        }
        self.write_queued_frames(workspace)
    }

    fn read_frames(
        &mut self,
        workspace: &mut Workspace,
        mut may_be_readable: bool,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        let shared = &*workspace.shared;
        may_be_readable |= !self.can_read();
        while let Some(frame) = self.delayed_inbound.pop_due_frame(shared.clock) {
            deliver_frame(shared, &self.link, Cow::Owned(frame.into()), handle_event);
        }
        let mut total_bytes = 0;
        while may_be_readable && self.can_read() {
            // Tokio clears readiness after a short read, so the following call makes no system call.
            let offset = self.records.get_read_offset();
            let mut buffer = ReadBuf::new(&mut workspace.read_buffer[offset..]);
            let context = &mut Context::from_waker(self.link.get_waker());
            let poll = Pin::new(&mut self.socket).poll_read(context, &mut buffer)?;
            if poll.is_pending() {
                break;
            }
            let (byte_count, counters) =
                (buffer.filled().len(), shared.get_counters(self.link.peer));
            self.has_read_eof = byte_count == 0;
            self.link.record_activity();
            counters.socket_reads.fetch_add(1, Relaxed);
            (counters.bytes_received).fetch_add(byte_count as u64, Relaxed);
            total_bytes += byte_count;
            let ciphertext = &mut workspace.read_buffer[..offset + byte_count];
            let (plaintext, result) = self.records.decrypt_records(ciphertext);
            self.decode_frames(shared, plaintext, handle_event)?;
            match result {
                Err(ConnectionError::ClosedByPeer) => self.has_read_eof = true,
                result => result?,
            }
            if total_bytes >= BURST_BYTES {
                // A bulk transfer continues in the next turn, after the other connections.
                self.link.wake_poller();
                break;
            }
        }
        if self.has_read_eof && self.delayed_inbound.is_empty() {
            return Err(ConnectionError::ClosedByPeer);
        }
        self.schedule_wake(
            workspace,
            Direction::Received,
            self.delayed_inbound.get_due_tick(),
        );
        Ok(())
    }

    fn can_read(&self) -> bool {
        !self.has_read_eof && self.delayed_inbound.get_size_bytes() < MAX_QUEUED_BYTES
    }

    fn decode_frames(
        &mut self,
        shared: &Shared,
        plaintext: &[u8],
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        let link = &*self.link;
        Ok(self.decoder.decode_chunk(plaintext, |frame| {
            (shared.get_counters(link.peer).frames_received).fetch_add(1, Relaxed);
            let due_tick = shared.compute_inbound_due_tick(link);
            if due_tick == 0 && self.delayed_inbound.is_empty() {
                deliver_frame(shared, link, frame, handle_event);
            } else {
                (self.delayed_inbound).push_frame(frame.into_owned().into(), due_tick, None);
            }
        })?)
    }

    /// Has the poller attend to the connection when the first queued frame of `direction` is due.
    fn schedule_wake(
        &mut self,
        workspace: &mut Workspace,
        direction: Direction,
        tick: Option<Tick>,
    ) {
        let scheduled_tick = &mut self.scheduled_ticks[direction as usize];
        match tick {
            None => {}
            Some(tick) if workspace.shared.clock.is_due(tick) => self.link.wake_poller(),
            Some(tick) if tick == *scheduled_tick => {}
            Some(tick) => {
                *scheduled_tick = tick;
                workspace.timer.schedule_wake(tick, self.link.peer);
            }
        }
    }

    fn is_outbound_partitioned(&self, shared: &Shared) -> bool {
        (shared.faults.as_ref())
            .is_some_and(|faults| faults.is_outbound_partitioned(self.link.peer))
    }

    /// Writes `frame` if nothing precedes or delays it, and otherwise queues it.
    pub(crate) fn send_frame(
        &mut self,
        workspace: &mut Workspace,
        frame: Vec<u8>,
        deadline: Option<Instant>,
    ) -> bool {
        let (shared, link) = (&*workspace.shared, &*self.link);
        let Some(delay) = shared.prepare_frame(link, &frame) else {
            return false;
        };
        let result = if delay.is_zero()
            && link.is_open()
            && link.get_queued_bytes() == 0
            && self.unsent_records.is_empty()
            && !self.is_outbound_partitioned(shared)
        {
            (shared.get_counters(link.peer).frames_sent).fetch_add(1, Relaxed);
            self.append_frame(&frame, &mut workspace.write_buffer);
            self.flush_write_buffer(workspace)
        } else {
            match shared.queue_frame(link, frame.into(), delay, deadline) {
                None => return false,
                Some(false) => Ok(()),
                Some(true) => self.write_queued_frames(workspace),
            }
        };
        result.map_err(|reason| self.link.close(reason)).is_ok()
    }

    fn write_queued_frames(&mut self, workspace: &mut Workspace) -> Result<(), ConnectionError> {
        let shared = &*workspace.shared;
        if self.is_outbound_partitioned(shared) {
            return Ok(());
        }
        if !self.unsent_records.is_empty() {
            let mut records = std::mem::take(&mut self.unsent_records);
            records.advance(self.write_socket(shared, &records)?);
            if !records.is_empty() {
                self.unsent_records = records;
                return Ok(());
            }
        }
        let next_tick = loop {
            let (frame, next_tick) = self.link.pop_due_frame(shared.clock);
            let Some(frame) = frame else { break next_tick };
            self.append_frame(&frame, &mut workspace.write_buffer);
            if next_tick.is_none() || workspace.write_buffer.len() >= CHUNK_BYTES {
                break next_tick;
            }
        };
        self.flush_write_buffer(workspace)?;
        if self.unsent_records.is_empty() {
            self.schedule_wake(workspace, Direction::Sent, next_tick);
        }
        Ok(())
    }

    fn append_frame(&mut self, frame: &[u8], output: &mut Vec<u8>) {
        self.records.append_plaintext(&encode_header(frame), output);
        self.records.append_plaintext(frame, output);
    }

    /// Writes the appended frames, and keeps what the socket does not take.
    fn flush_write_buffer(&mut self, workspace: &mut Workspace) -> Result<(), ConnectionError> {
        let buffer = &mut workspace.write_buffer;
        self.records.finish_record(buffer);
        let result = self.write_socket(&workspace.shared, buffer);
        if let Ok(byte_count) = result
            && byte_count < buffer.len()
        {
            self.unsent_records = Bytes::from(std::mem::take(buffer)).slice(byte_count..);
        }
        buffer.clear();
        buffer.shrink_to(4 * CHUNK_BYTES);
        result.map(drop)
    }

    /// Returns how much of `records` the socket has taken. If that is not all, it wakes the poller later.
    fn write_socket(&mut self, shared: &Shared, records: &[u8]) -> Result<usize, ConnectionError> {
        let context = &mut Context::from_waker(self.link.get_waker());
        let (counters, mut total_bytes) = (shared.get_counters(self.link.peer), 0);
        while total_bytes < records.len()
            && let Poll::Ready(byte_count) =
                Pin::new(&mut self.socket).poll_write(context, &records[total_bytes..])?
        {
            total_bytes += byte_count;
            counters.bytes_sent.fetch_add(byte_count as u64, Relaxed);
            counters.socket_writes.fetch_add(1, Relaxed);
        }
        Ok(total_bytes)
    }
}

fn deliver_frame(
    shared: &Shared,
    link: &Link,
    frame: Cow<'_, [u8]>,
    handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
) {
    // The handler may have disconnected the peer while handling the previous frame.
    if !link.is_open() {
        return;
    }
    if let Some(faults) = &shared.faults {
        faults.capture_frame(Direction::Received, link.peer, shared.protocol, &frame);
    }
    handle_event(Event::Frame(link.peer, frame));
}
