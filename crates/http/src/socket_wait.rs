//! Measures how long a request has waited in its socket, from the kernel's receive timestamps.
//!
//! A paused or starved process reads its requests late, and no clock of its own shows by how much. The client's
//! deadline has been running meanwhile (journal/bugs/socket-wait-not-counted.md).

use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd as _;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;

/// The waits that count. The gateway's timeout allows for a shorter one. After a longer one no answer can be in time, and
/// the cause may be a step of the wall clock, on which the timestamps are taken.
const COUNTED_WAITS: std::ops::Range<Duration> =
    Duration::from_millis(3)..Duration::from_millis(200);

/// When the request that a connection has just read arrived.
#[derive(Default)]
pub(crate) struct ArrivalTime(Mutex<Times>);

#[derive(Default)]
struct Times {
    /// When the last byte of the last read arrived, if it has waited.
    arrived_at: Option<Instant>,
    /// When the last HTTP/1.1 response was ready.
    answered_at: Option<Instant>,
}

impl ArrivalTime {
    /// Returns when the deadline of a request starts that is parsed at `now`.
    pub(crate) fn get_start_time(&self, now: Instant) -> Instant {
        let times = self.0.lock();
        let arrived_at = times.arrived_at.unwrap_or(now);
        (times.answered_at).map_or(arrived_at, |answered_at| arrived_at.max(answered_at))
    }

    /// Takes the end of an HTTP/1.1 request. The time of a pipelined one starts then.
    pub(crate) fn record_response(&self) {
        self.0.lock().answered_at = Some(Instant::now());
    }

    /// Reads from `stream` like `AsyncRead::poll_read`, and records when those bytes arrived.
    pub(crate) fn poll_read(
        &self,
        stream: &TcpStream,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(stream.poll_read_ready(context))?;
            let (bytes, mut received) = (buffer.initialize_unfilled(), None);
            let result = stream.try_io(Interest::READABLE, || {
                let (length, _) = *received.insert(receive_bytes(stream, bytes)?);
                // A short read has emptied the socket. Clearing its readiness saves a system call, as in Tokio's own read.
                match (1..bytes.len()).contains(&length) {
                    true => Err(io::ErrorKind::WouldBlock.into()),
                    false => Ok(()),
                }
            });
            if let Some((length, wait)) = received {
                buffer.advance(length);
                let wait = wait.filter(|wait| COUNTED_WAITS.contains(wait));
                self.0.lock().arrived_at = wait.and_then(|wait| Instant::now().checked_sub(wait));
                return Poll::Ready(Ok(()));
            }
            if let Err(error) = result
                && error.kind() != io::ErrorKind::WouldBlock
            {
                return Poll::Ready(Err(error));
            }
        }
    }
}

/// Asks the kernel for receive timestamps. Without them, no wait counts.
pub(crate) fn enable_timestamps(stream: &TcpStream) {
    if let Err(error) = setsockopt(stream, sockopt::ReceiveTimestampns, &true) {
        tracing::debug!(%error, "the kernel refused SO_TIMESTAMPNS");
    }
}

/// Returns the number of bytes read into `bytes`, and how long ago the last of them arrived.
fn receive_bytes(stream: &TcpStream, bytes: &mut [u8]) -> io::Result<(usize, Option<Duration>)> {
    /// Holds one `cmsghdr` with a `timespec`.
    #[repr(align(8))]
    struct ControlBuffer([u8; 32]);

    let (mut slices, mut control) = ([IoSliceMut::new(bytes)], ControlBuffer([0; _]));
    let (descriptor, flags) = (stream.as_raw_fd(), MsgFlags::empty());
    let message = recvmsg::<()>(descriptor, &mut slices, Some(&mut control.0), flags)?;
    let wait = (message.cmsgs().into_iter().flatten()).find_map(|entry| match entry {
        ControlMessageOwned::ScmTimestampns(time) => {
            let now = Duration::try_from(clock_gettime(ClockId::Realtime)).ok()?;
            now.checked_sub(time.into())
        }
        _ => None,
    });
    Ok((message.bytes, wait))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt as _;
    use tokio::net::TcpListener;

    use super::*;

    /// Sends a byte, reads it after `wait`, and returns whether it is dated before that wait.
    async fn check_wait(
        [client, server]: &mut [TcpStream; 2],
        arrival: &ArrivalTime,
        wait: Duration,
    ) -> bool {
        client.write_u8(7).await.unwrap();
        server.readable().await.unwrap();
        let readable_at = Instant::now();
        std::thread::sleep(wait);
        let mut bytes = [0; 2];
        let mut buffer = ReadBuf::new(&mut bytes);
        let read = std::future::poll_fn(|context| arrival.poll_read(server, context, &mut buffer));
        read.await.unwrap();
        assert_eq!(buffer.filled(), [7]);
        arrival.get_start_time(Instant::now()) < readable_at + wait / 2
    }

    #[tokio::test]
    async fn a_request_starts_at_its_arrival_unless_it_is_pipelined_or_already_late() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let mut streams = [client.unwrap(), listener.accept().await.unwrap().0];
        enable_timestamps(&streams[1]);
        let arrival = ArrivalTime::default();
        // The kernel starts to take timestamps asynchronously, and a busy machine can prolong a wait beyond the range.
        let timeout_at = Instant::now() + Duration::from_secs(60);
        while !check_wait(&mut streams, &arrival, 2 * COUNTED_WAITS.start).await {
            assert!(Instant::now() < timeout_at, "no wait has counted");
        }

        let answered_at = Instant::now();
        arrival.record_response();
        assert!(arrival.get_start_time(Instant::now()) >= answered_at);

        assert!(!check_wait(&mut streams, &arrival, COUNTED_WAITS.end).await);
    }
}
