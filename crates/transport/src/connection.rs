//! The data path of an established connection.
//!
//! It drives rustls directly instead of through `tokio_rustls`, whose 4 KiB reads cost one system
//! call each. A burst of frames takes one `send` at the sender and one `recv` at the receiver.

use std::borrow::Cow;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use nilhaven_manifest::NodeId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::capture::Direction;
use crate::cookies::COOKIE_INTERVAL;
use crate::endpoint::{Event, Shared};
use crate::error::ConnectionError;
use crate::frame_queue::FrameQueue;
use crate::framing::{FrameDecoder, encode_frame, prepend_cookie};
use crate::link::{Link, MAX_QUEUED_BYTES};
use crate::socket::BURST_BYTES;
use crate::wake_timer::Tick;

/// The size of one socket read, and the plaintext size at which a write stops gathering frames.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;

/// What all connections of a thread use in turn, so that it stays in the CPU cache.
pub(crate) struct Workspace {
    pub(crate) shared: Arc<Shared>,
    /// When delayed frames are due, until the poller moves these to its timer.
    pub(crate) wakes: Vec<(Tick, NodeId)>,
    read_buffer: Vec<u8>,
    /// Empty between writes.
    write_buffer: Vec<u8>,
}

impl Workspace {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            wakes: Vec::new(),
            read_buffer: vec![0; CHUNK_BYTES],
            write_buffer: Vec::new(),
        }
    }
}

pub(crate) struct Connection {
    pub(crate) link: Arc<Link>,
    /// Whether a link thread has had an error, which the poller may not know yet.
    pub(crate) has_failed: bool,
    socket: TcpStream,
    tls: rustls::Connection,
    decoder: FrameDecoder,
    /// Received frames that an injected delay still holds.
    delayed_inbound: FrameQueue,
    /// The latest wakes that were scheduled for `delayed_inbound` and for the link's queue.
    scheduled_ticks: [Tick; 2],
    has_read_eof: bool,
    /// Whether data has arrived since the last cookie was sent.
    has_received: bool,
    next_cookie_at: Instant,
}

impl Connection {
    pub(crate) fn new(link: Arc<Link>, socket: TcpStream, mut tls: rustls::Connection) -> Self {
        // More is encrypted only when rustls's buffer is empty, which bounds it.
        tls.set_buffer_limit(None);
        Self {
            link,
            has_failed: false,
            socket,
            tls,
            decoder: FrameDecoder::default(),
            delayed_inbound: FrameQueue::default(),
            scheduled_ticks: [0; 2],
            has_read_eof: false,
            has_received: true,
            next_cookie_at: Instant::now(),
        }
    }

    pub(crate) fn start(
        &mut self,
        workspace: &mut Workspace,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        crate::socket::configure_buffers(&self.socket)?;
        // The handshake's last read may have included frames.
        self.decrypt_records(&workspace.shared, handle_event)
    }

    /// Delivers and writes what is due. The socket is read only if it `may_be_readable`.
    pub(crate) fn make_progress(
        &mut self,
        workspace: &mut Workspace,
        may_be_readable: bool,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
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
            let mut buffer = ReadBuf::new(&mut workspace.read_buffer);
            let context = &mut Context::from_waker(self.link.get_waker());
            let poll = Pin::new(&mut self.socket).poll_read(context, &mut buffer)?;
            if poll.is_pending() {
                break;
            }
            let (mut ciphertext, counters) = (buffer.filled(), shared.get_counters(self.link.peer));
            self.has_read_eof = ciphertext.is_empty();
            self.link.record_activity();
            counters.socket_reads.fetch_add(1, Relaxed);
            (counters.bytes_received).fetch_add(ciphertext.len() as u64, Relaxed);
            total_bytes += ciphertext.len();
            while !ciphertext.is_empty() && self.tls.read_tls(&mut ciphertext)? > 0 {
                self.decrypt_records(shared, handle_event)?;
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

    fn decrypt_records(
        &mut self,
        shared: &Shared,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) -> Result<(), ConnectionError> {
        let mut remaining_bytes = self.tls.process_new_packets()?.plaintext_bytes_to_read();
        self.has_received |= remaining_bytes > 0;
        let (mut reader, link) = (self.tls.reader(), &*self.link);
        while remaining_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let chunk_bytes = chunk.len();
            self.decoder.decode_chunk(chunk, |frame| {
                (shared.get_counters(link.peer).frames_received).fetch_add(1, Relaxed);
                let due_tick = shared.compute_inbound_due_tick(link);
                if due_tick == 0 && self.delayed_inbound.is_empty() {
                    deliver_frame(shared, link, frame, handle_event);
                } else {
                    (self.delayed_inbound).push_frame(frame.into_owned().into(), due_tick, None);
                }
            })?;
            reader.consume(chunk_bytes);
            remaining_bytes -= chunk_bytes;
        }
        if let Some(cookie) = self.decoder.cookie.take() {
            shared.cookies.store_received(link.peer, cookie);
        }
        Ok(())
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
                workspace.wakes.push((tick, self.link.peer));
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
            && !self.tls.wants_write()
            && !self.is_outbound_partitioned(shared)
        {
            (shared.get_counters(link.peer).frames_sent).fetch_add(1, Relaxed);
            encode_frame(&frame, &mut workspace.write_buffer);
            self.write_plaintext(workspace).map(drop)
        } else {
            match shared.queue_frame(link, frame.into(), delay, deadline) {
                None => return false,
                Some(false) => Ok(()),
                Some(true) => self.write_queued_frames(workspace),
            }
        };
        result.map_err(|reason| self.link.close(reason)).is_ok()
    }

    pub(crate) fn write_queued_frames(
        &mut self,
        workspace: &mut Workspace,
    ) -> Result<(), ConnectionError> {
        let shared = &*workspace.shared;
        if self.is_outbound_partitioned(shared) || !self.flush_records(shared)? {
            return Ok(());
        }
        let due_tick =
            (self.link).encode_due_frames(shared.clock, CHUNK_BYTES, &mut workspace.write_buffer);
        if workspace.write_buffer.is_empty() || self.write_plaintext(workspace)? {
            self.schedule_wake(workspace, Direction::Sent, due_tick);
        }
        Ok(())
    }

    /// Encrypts and empties the write buffer, and returns the result of [`Self::flush_records`].
    fn write_plaintext(&mut self, workspace: &mut Workspace) -> Result<bool, ConnectionError> {
        let buffer = &mut workspace.write_buffer;
        if self.has_received
            && let now = Instant::now()
            && now >= self.next_cookie_at
        {
            (self.has_received, self.next_cookie_at) = (false, now + COOKIE_INTERVAL);
            prepend_cookie(
                workspace.shared.cookies.create_cookie(self.link.peer),
                buffer,
            );
        }
        let result = self.tls.writer().write_all(buffer);
        buffer.clear();
        buffer.shrink_to(4 * CHUNK_BYTES);
        result?;
        self.flush_records(&workspace.shared)
    }

    /// Writes pending TLS records. Returns false if the socket is full; it then wakes the poller later.
    fn flush_records(&mut self, shared: &Shared) -> Result<bool, ConnectionError> {
        let mut writer = SocketWriter {
            socket: &mut self.socket,
            context: &mut Context::from_waker(self.link.get_waker()),
        };
        let counters = shared.get_counters(self.link.peer);
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut writer) {
                Ok(byte_count) => counters.bytes_sent.fetch_add(byte_count as u64, Relaxed),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            };
            counters.socket_writes.fetch_add(1, Relaxed);
        }
        Ok(true)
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

/// Adapts an asynchronous socket to `io::Write`, mapping `Pending` to `WouldBlock`.
struct SocketWriter<'a, 'b> {
    socket: &'a mut TcpStream,
    context: &'a mut Context<'b>,
}

impl Write for SocketWriter<'_, '_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        let socket = Pin::new(&mut *self.socket);
        let poll = match buffers {
            // `send` skips the file layer that `writev` goes through.
            [buffer] => socket.poll_write(self.context, buffer),
            _ => socket.poll_write_vectored(self.context, buffers),
        };
        match poll {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
