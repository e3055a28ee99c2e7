//! Non-blocking reads and writes on a socket whose TLS handshake is complete.
//!
//! It drives rustls directly instead of through `tokio_rustls`, whose 4 KiB reads cost one system
//! call each.

use std::cell::RefCell;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

use crate::counters::Counters;
use crate::error::ConnectionError;
use crate::framing::encode_frame;

/// The size of one socket read, and the plaintext size at which a write stops gathering frames.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;

thread_local! {
    // Shared by all connections of a thread, so that they stay in the CPU cache.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]);
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct TlsStream {
    socket: TcpStream,
    tls: rustls::Connection,
}

impl TlsStream {
    pub(crate) fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        // Callers encrypt more only when rustls's buffer is empty, which bounds it.
        tls.set_buffer_limit(None);
        Self { socket, tls }
    }

    /// Reads once, and appends what it can decrypt to `plaintext`. Returns the number of bytes read,
    /// or `None` if the socket is not readable.
    ///
    /// Tokio clears readiness after a short read, so the following call makes no system call.
    pub(crate) fn read_socket(
        &mut self,
        context: &mut Context<'_>,
        plaintext: &mut BytesMut,
        counters: &Counters,
    ) -> Result<Option<usize>, ConnectionError> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            let poll = Pin::new(&mut self.socket).poll_read(context, &mut buffer)?;
            if poll.is_pending() {
                return Ok(None);
            }
            let mut ciphertext = buffer.filled();
            let byte_count = ciphertext.len();
            counters.socket_reads.fetch_add(1, Relaxed);
            counters
                .bytes_received
                .fetch_add(byte_count as u64, Relaxed);
            while !ciphertext.is_empty() && self.tls.read_tls(&mut ciphertext)? > 0 {
                self.decrypt_records(plaintext)?;
            }
            Ok(Some(byte_count))
        })
    }

    /// Appends the contents of the complete records that were already read to `plaintext`.
    pub(crate) fn decrypt_records(
        &mut self,
        plaintext: &mut BytesMut,
    ) -> Result<(), ConnectionError> {
        let mut remaining_bytes = self.tls.process_new_packets()?.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while remaining_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let chunk_bytes = chunk.len();
            plaintext.extend_from_slice(chunk);
            reader.consume(chunk_bytes);
            remaining_bytes -= chunk_bytes;
        }
        Ok(())
    }

    /// Encrypts items of `frames` until it ends or they reach [`CHUNK_BYTES`].
    pub(crate) fn encrypt_frames(&mut self, frames: impl Iterator<Item = Bytes>) -> io::Result<()> {
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            for frame in frames {
                encode_frame(&frame, buffer);
                if buffer.len() >= CHUNK_BYTES {
                    break;
                }
            }
            let result = self.tls.writer().write_all(buffer);
            buffer.clear();
            buffer.shrink_to(2 * CHUNK_BYTES);
            result
        })
    }

    pub(crate) fn has_pending_records(&self) -> bool {
        self.tls.wants_write()
    }

    /// Writes pending records. Returns false if the socket is full.
    pub(crate) fn flush_records(&mut self, counters: &Counters) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                Ok(byte_count) => counters.bytes_sent.fetch_add(byte_count as u64, Relaxed),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            };
            counters.socket_writes.fetch_add(1, Relaxed);
        }
        Ok(true)
    }

    pub(crate) fn poll_write_ready(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_write_ready(context)
    }
}

struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.0.try_write(buffer)
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        match buffers {
            // `send` skips the file layer that `writev` goes through.
            [buffer] => self.0.try_write(buffer),
            _ => self.0.try_write_vectored(buffers),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
