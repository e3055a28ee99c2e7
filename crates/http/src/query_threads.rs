//! Moves a busy node's connections to threads of their own, and back
//! (journal/design/gateway-threads.md).
//!
//! One thread takes the least CPU time for each query, so the connections stay on the server's runtime
//! until their queries would take too much of it. A connection moves with all of its state and requests.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::socket_wait::{ArrivalTime, enable_timestamps};

/// The number of queries over which their rate is measured. The backlog after a short pause must not fill it.
const SAMPLE_SIZE: usize = 1_024;
/// The queries per second from which the threads are used. HTTP then takes about a fifth of a core.
const START_RATE: f64 = 5_000.0;
/// Connections return once the rate has stayed below half of that for this long.
const RETURN_DELAY: Duration = Duration::from_secs(2);

thread_local! {
    /// The number of the calling query thread, from 1, or 0 on any other thread.
    static THREAD_NUMBER: Cell<usize> = const { Cell::new(0) };
}

/// The threads to which a member node's server moves its connections.
#[derive(Clone, Copy)]
pub struct QueryThreadOptions {
    /// With 0, connections stay on the server's runtime.
    pub thread_count: usize,
    /// Whether the threads are used at any rate of queries.
    pub is_permanent: bool,
    /// Configures each thread's runtime.
    pub configure_runtime: fn(&mut Builder),
    /// Runs first on each thread, inside its runtime.
    pub prepare_thread: fn(),
}

impl Default for QueryThreadOptions {
    fn default() -> Self {
        Self {
            thread_count: 0,
            is_permanent: false,
            configure_runtime: |_| {},
            prepare_thread: || {},
        }
    }
}

struct QueryThread {
    runtime: Handle,
    /// The thread ends when this is dropped.
    _stop_sender: oneshot::Sender<()>,
}

impl QueryThread {
    fn start(number: usize, options: QueryThreadOptions) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        (options.configure_runtime)(builder.enable_all());
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (runtime_sender, runtime_receiver) = oneshot::channel::<tokio::runtime::Runtime>();
        // The thread starts first, because the caller's task may not drop a runtime.
        let thread = std::thread::Builder::new().name("http-query".into());
        thread.spawn(move || {
            THREAD_NUMBER.set(number);
            if let Ok(runtime) = runtime_receiver.blocking_recv() {
                runtime.block_on(async {
                    (options.prepare_thread)();
                    let _ = stop_receiver.await;
                });
            }
        })?;
        let runtime = builder.build()?;
        let handle = runtime.handle().clone();
        drop(runtime_sender.send(runtime));
        Ok(Self {
            runtime: handle,
            _stop_sender: stop_sender,
        })
    }
}

struct RateSamples {
    last_sample_at: Instant,
    /// When the rate last reached half of [`START_RATE`].
    busy_at: Instant,
}

/// Decides on which runtime each connection of a server runs.
pub(crate) struct QueryThreads {
    options: QueryThreadOptions,
    server_runtime: Handle,
    threads: OnceLock<Vec<QueryThread>>,
    is_active: AtomicBool,
    assignment_count: AtomicUsize,
    query_count: AtomicUsize,
    samples: Mutex<RateSamples>,
}

impl QueryThreads {
    /// Starts no thread yet. The current runtime is the server's.
    pub(crate) fn new(options: QueryThreadOptions) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            options,
            server_runtime: Handle::current(),
            threads: OnceLock::new(),
            is_active: AtomicBool::new(options.is_permanent),
            assignment_count: AtomicUsize::new(0),
            query_count: AtomicUsize::new(1),
            samples: Mutex::new(RateSamples {
                last_sample_at: now,
                busy_at: now,
            }),
        })
    }

    /// Counts a verdict request that arrived at `now`.
    pub(crate) fn observe_query(&self, now: Instant) {
        if self.options.is_permanent
            || !(self.query_count.fetch_add(1, Relaxed)).is_multiple_of(SAMPLE_SIZE)
        {
            return;
        }
        let mut samples = self.samples.lock();
        let elapsed = now - std::mem::replace(&mut samples.last_sample_at, now);
        let rate = SAMPLE_SIZE as f64 / elapsed.as_secs_f64();
        if rate >= START_RATE / 2.0 {
            samples.busy_at = now;
        }
        if rate >= START_RATE {
            self.is_active.store(self.options.thread_count > 0, Relaxed);
        } else if now - samples.busy_at >= RETURN_DELAY {
            self.is_active.store(false, Relaxed);
        }
    }

    /// Returns the threads' runtimes in turn. Idle connections do not move, so they take no turn.
    fn select_thread_runtime(&self) -> &Handle {
        let threads = self.threads.get_or_init(|| {
            let start_thread = |number| {
                QueryThread::start(number, self.options)
                    .inspect_err(|error| tracing::warn!(%error, "cannot start a query thread"))
                    .ok()
            };
            (1..=self.options.thread_count)
                .filter_map(start_thread)
                .collect()
        });
        let index = (self.assignment_count.fetch_add(1, Relaxed)).checked_rem(threads.len());
        index.map_or(&self.server_runtime, |index| &threads[index].runtime)
    }

    /// Runs `connection`, whose socket must be a [`MovableStream`], on the runtime that the rate demands.
    pub(crate) fn spawn_connection(self: &Arc<Self>, mut connection: BoxFuture<'static, ()>) {
        let (threads, was_active) = (self.clone(), self.is_active.load(Relaxed));
        let runtime = match was_active {
            true => self.select_thread_runtime(),
            false => &self.server_runtime,
        };
        runtime.spawn(async move {
            let must_move = std::future::poll_fn(|context| {
                if threads.is_active.load(Relaxed) != was_active {
                    return Poll::Ready(true);
                }
                connection.as_mut().poll(context).map(|()| false)
            });
            if must_move.await {
                threads.spawn_connection(connection);
            }
        });
    }
}

/// A socket that registers with the runtime of the thread that uses it, so that its events wake no other.
pub(crate) struct MovableStream {
    /// `None` after a failed move.
    stream: Option<TcpStream>,
    thread_number: usize,
    arrival: Arc<ArrivalTime>,
}

impl MovableStream {
    /// `stream` must belong to the server's runtime. Each read updates `arrival`.
    pub(crate) fn new(stream: TcpStream, arrival: Arc<ArrivalTime>) -> Self {
        enable_timestamps(&stream);
        Self {
            arrival,
            stream: Some(stream),
            thread_number: 0,
        }
    }

    fn get_local_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let thread_number = THREAD_NUMBER.get();
        if let Some(stream) = self.stream.take_if(|_| self.thread_number != thread_number) {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.thread_number = thread_number;
        }
        let stream = self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        Ok(Pin::new(stream))
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let arrival = self.arrival.clone();
        arrival.poll_read(&*self.get_local_stream()?, context, buffer)
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_local_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_local_stream()?
            .poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_local_stream()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    use tokio::net::TcpListener;

    use super::*;

    /// Opens a connection that answers each byte with the number of its thread.
    async fn open_connection(threads: &Arc<QueryThreads>) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let mut stream = MovableStream::new(listener.accept().await.unwrap().0, Arc::default());
        threads.spawn_connection(Box::pin(async move {
            while stream.read_u8().await.is_ok() {
                // A poll that began before a change of the rate can still read this byte. Only the next one moves.
                tokio::task::yield_now().await;
                stream.write_u8(THREAD_NUMBER.get() as u8).await.unwrap();
            }
        }));
        client.unwrap()
    }

    #[tokio::test]
    async fn open_connections_spread_over_threads_only_while_the_rate_is_high() {
        let threads = QueryThreads::new(QueryThreadOptions {
            thread_count: 2,
            ..QueryThreadOptions::default()
        });
        let mut clients = [
            open_connection(&threads).await,
            open_connection(&threads).await,
        ];
        let mut now = Instant::now();
        for (index, (rate, duration_s, expected_numbers)) in [
            (4_000, 1, [0, 0]),
            (6_000, 1, [1, 2]),
            (3_000, 5, [1, 2]),
            (1_000, 1, [1, 2]),
            (1_000, 2, [0, 0]),
            (50_000, 1, [1, 2]),
        ]
        .into_iter()
        .enumerate()
        {
            for _ in 0..rate * duration_s {
                now += Duration::from_secs(1) / rate;
                threads.observe_query(now);
            }
            let mut numbers = Vec::new();
            for client in &mut clients {
                client.write_u8(0).await.unwrap();
                numbers.push(client.read_u8().await.unwrap());
            }
            numbers.sort_unstable();
            assert_eq!(numbers, expected_numbers, "phase {index}");
            assert_eq!(threads.threads.get().is_some(), index > 0);
        }
    }

    #[tokio::test]
    async fn moved_connection_is_served_while_the_server_runtime_is_blocked() {
        use std::io::{Read as _, Write as _};
        let threads = QueryThreads::new(QueryThreadOptions {
            thread_count: 1,
            is_permanent: true,
            ..QueryThreadOptions::default()
        });
        let mut client = open_connection(&threads).await.into_std().unwrap();
        client.set_nonblocking(false).unwrap();
        (client.set_read_timeout(Some(Duration::from_secs(20)))).unwrap();
        let mut number = [0];
        client.write_all(&number).unwrap();
        client.read_exact(&mut number).unwrap();
        assert_eq!(number, [1]);
    }
}
