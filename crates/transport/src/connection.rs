//! The data path of an established connection.
//!
//! It drives rustls directly instead of through `tokio_rustls`, whose 4 KiB reads cost one system
//! call each. A burst of frames takes one `send` at the sender and one `recv` at the receiver.

use std::cell::RefCell;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::capture::Direction;
use crate::counters::Counters;
use crate::endpoint::{Event, Shared};
use crate::error::ConnectionError;
use crate::frame_queue::FrameQueue;
use crate::framing::decode_frame;
use crate::link::{Link, MAX_QUEUED_BYTES};

use crate::socket::BURST_BYTES;

/// The size of one socket read, and the plaintext size at which a write stops gathering frames.
const CHUNK_BYTES: usize = 64 << 10;

thread_local! {
    // Shared by all connections of a thread, so that they stay in the CPU cache.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]);
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Connection<'a> {
    shared: &'a Shared,
    link: &'a Link,
    counters: &'a Counters,
    socket: &'a mut TcpStream,
    tls: rustls::Connection,
    /// Decrypted bytes that do not yet form a whole frame.
    plaintext: BytesMut,
    /// Received frames that an injected delay still holds.
    delayed_inbound: FrameQueue,
    has_read_eof: bool,
}

impl<'a> Connection<'a> {
    pub(crate) fn new(
        shared: &'a Shared,
        link: &'a Link,
        socket: &'a mut TcpStream,
        mut tls: rustls::Connection,
    ) -> Self {
        // `write_frames` encrypts more only when rustls's buffer is empty, which bounds it.
        tls.set_buffer_limit(None);
        Self {
            shared,
            link,
            counters: shared.get_counters(link.peer),
            socket,
            tls,
            plaintext: BytesMut::new(),
            delayed_inbound: FrameQueue::new(link.get_waker().clone()),
            has_read_eof: false,
        }
    }

    /// Transfers frames until the connection ends, and returns the reason.
    pub(crate) async fn transfer_frames(&mut self) -> ConnectionError {
        if let Err(error) = crate::socket::configure_buffers(self.socket) {
            return error.into();
        }
        // The handshake's last read may have included frames.
        if let Err(error) = self.decrypt_records().and_then(|()| self.decode_frames()) {
            return error;
        }
        std::future::poll_fn(|context| match self.make_progress(context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await
    }

    fn make_progress(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        if let Some(reason) = self.link.take_close_reason() {
            return Err(reason);
        }
        let faults = self.shared.faults.as_ref();
        if !faults.is_some_and(|faults| faults.is_inbound_partitioned(self.link.peer)) {
            self.read_frames(context)?;
        }
        if !faults.is_some_and(|faults| faults.is_outbound_partitioned(self.link.peer)) {
            self.write_frames(context)?;
        }
        Ok(())
    }

    fn read_frames(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        self.deliver_delayed_frames();
        let mut total_bytes = 0;
        while !self.has_read_eof && self.delayed_inbound.get_size_bytes() < MAX_QUEUED_BYTES {
            let Some(byte_count) = self.read_socket(context)? else {
                break;
            };
            self.has_read_eof = byte_count == 0;
            self.link.record_activity();
            self.counters.socket_reads.fetch_add(1, Relaxed);
            self.counters
                .bytes_received
                .fetch_add(byte_count as u64, Relaxed);
            self.decode_frames()?;
            total_bytes += byte_count;
            if total_bytes >= BURST_BYTES {
                // Yield, so that a bulk transfer does not delay the other connections.
                context.waker().wake_by_ref();
                break;
            }
        }
        if self.has_read_eof && self.delayed_inbound.is_empty() {
            return Err(ConnectionError::ClosedByPeer);
        }
        Ok(())
    }

    /// Reads once and decrypts. Returns the byte count, or `None` if the socket is not readable.
    ///
    /// Tokio clears readiness after a short read, so the following call makes no system call.
    fn read_socket(&mut self, context: &mut Context<'_>) -> Result<Option<usize>, ConnectionError> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            let poll = Pin::new(&mut *self.socket).poll_read(context, &mut buffer)?;
            if poll.is_pending() {
                return Ok(None);
            }
            let mut ciphertext = buffer.filled();
            while !ciphertext.is_empty() && self.tls.read_tls(&mut ciphertext)? > 0 {
                self.decrypt_records()?;
            }
            Ok(Some(buffer.filled().len()))
        })
    }

    fn decrypt_records(&mut self) -> Result<(), ConnectionError> {
        let mut remaining_bytes = self.tls.process_new_packets()?.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while remaining_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let chunk_bytes = chunk.len();
            self.plaintext.extend_from_slice(chunk);
            reader.consume(chunk_bytes);
            remaining_bytes -= chunk_bytes;
        }
        Ok(())
    }

    fn decode_frames(&mut self) -> Result<(), ConnectionError> {
        while let Some(frame) = decode_frame(&mut self.plaintext)? {
            self.counters.frames_received.fetch_add(1, Relaxed);
            let due_tick = self.shared.compute_inbound_due_tick(self.link);
            if frame.len() > CHUNK_BYTES {
                // Detach from the large allocation, which later small frames would keep alive.
                self.plaintext = BytesMut::from(&self.plaintext[..]);
            }
            if due_tick == 0 && self.delayed_inbound.is_empty() {
                deliver_frame(self.shared, self.link, frame);
            } else {
                self.delayed_inbound
                    .push_frame(frame, due_tick, None, &self.shared.wake_timer);
            }
        }
        Ok(())
    }

    fn deliver_delayed_frames(&mut self) {
        let (shared, link) = (self.shared, self.link);
        self.delayed_inbound
            .release_frames(&shared.wake_timer, |frame| {
                deliver_frame(shared, link, frame);
                true
            });
    }

    fn write_frames(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        if !self.flush_records(context)? {
            return Ok(());
        }
        let plaintext_bytes = WRITE_BUFFER.with_borrow_mut(|buffer| {
            let timer = &self.shared.wake_timer;
            self.link.encode_due_frames(timer, CHUNK_BYTES, buffer);
            let result = self.tls.writer().write_all(buffer).map(|()| buffer.len());
            buffer.clear();
            buffer.shrink_to(4 * CHUNK_BYTES);
            result
        })?;
        if self.flush_records(context)? && plaintext_bytes >= CHUNK_BYTES {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Writes pending TLS records. Returns false if the socket is full; it then wakes the task later.
    fn flush_records(&mut self, context: &mut Context<'_>) -> Result<bool, ConnectionError> {
        let mut writer = SocketWriter {
            socket: self.socket,
            context,
        };
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut writer) {
                Ok(byte_count) => self
                    .counters
                    .bytes_sent
                    .fetch_add(byte_count as u64, Relaxed),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            };
            self.counters.socket_writes.fetch_add(1, Relaxed);
        }
        Ok(true)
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
    shared.handler.handle_event(Event::Frame(link.peer, frame));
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
