//! Transfers the frames of all of an endpoint's connections.
//!
//! Connections have no tasks of their own. The waker of each adds its peer to a list, and wakes the
//! task that owns the [`Poller`]. That task may pass the excess of a large turn to [link threads](crate::link_threads).

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;

use crate::connection::{CHUNK_BYTES, Connection, Workspace};
use crate::endpoint::{Event, Handler, Shared};
use crate::error::ConnectionError;
use crate::link::Link;
use crate::link_threads::{LinkThreads, Task};
use crate::wake_timer::WakeTimer;

/// The work of a turn is counted in socket operations of about 8 µs. This many bytes take as long as one.
const BYTES_PER_OPERATION: usize = 16 << 10;
/// The operations that a turn always does itself. Frames that another thread reads wait for the next turn.
const INLINE_OPERATION_COUNT: usize = 16;
/// The operations that take as long as waking a thread.
const WAKE_OPERATION_COUNT: usize = 4;
/// The least operations for which a thread is woken, unless it is the first of a busy caller.
const OPERATIONS_PER_THREAD: usize = 24;

/// What other tasks and threads have asked of a poller.
#[derive(Default)]
pub(crate) struct WakeList(Mutex<Wakes>);

#[derive(Default)]
struct Wakes {
    /// The peers whose connection may make progress, with repetitions.
    peers: Vec<NodeId>,
    new_connections: Vec<PolledConnection>,
    task_waker: Option<Waker>,
    /// Whether the task has seen `peers` empty, and has not been woken since.
    is_task_waiting: bool,
    is_poller_dropped: bool,
}

struct PeerWaker(Arc<WakeList>, NodeId);

impl Wake for PeerWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.wake_peer(self.1);
    }
}

impl WakeList {
    pub(crate) fn create_waker(self: &Arc<Self>, peer: NodeId) -> Waker {
        Arc::new(PeerWaker(self.clone(), peer)).into()
    }

    /// Makes the poller attend to the connection of `peer`, if it has one.
    pub(crate) fn wake_peer(&self, peer: NodeId) {
        let mut wakes = self.0.lock();
        if wakes.is_poller_dropped {
            return;
        }
        wakes.peers.push(peer);
        if std::mem::take(&mut wakes.is_task_waiting) {
            // A wake may make a system call, so it happens outside the lock.
            let task_waker = wakes.task_waker.clone();
            drop(wakes);
            task_waker.into_iter().for_each(Waker::wake);
        }
    }

    /// Passes `connection` to the poller. Its predecessor must have ended. `end_sender` gets the cause of its end,
    /// after the `Disconnected` event.
    pub(crate) fn add_connection(
        &self,
        connection: Arc<Mutex<Connection>>,
        end_sender: oneshot::Sender<ConnectionError>,
    ) {
        let link = Arc::clone(&connection.lock().link);
        let peer = link.peer;
        let mut wakes = self.0.lock();
        if !wakes.is_poller_dropped {
            wakes.new_connections.push(PolledConnection {
                connection,
                link,
                end_sender,
                turn_number: 0,
                task_count: 0,
            });
        }
        drop(wakes);
        self.wake_peer(peer);
    }

    fn poll_woken(&self, context: &Context<'_>) -> Poll<()> {
        let mut wakes = self.0.lock();
        wakes.is_task_waiting = wakes.peers.is_empty();
        if !wakes.is_task_waiting {
            return Poll::Ready(());
        }
        let task_waker = context.waker();
        (wakes.task_waker.get_or_insert_with(|| task_waker.clone())).clone_from(task_waker);
        Poll::Pending
    }
}

struct PolledConnection {
    connection: Arc<Mutex<Connection>>,
    link: Arc<Link>,
    end_sender: oneshot::Sender<ConnectionError>,
    /// The last turn that has attended to the connection.
    turn_number: u64,
    /// The tasks whose completions the poller has not taken. Until it has, its own reads would overtake theirs.
    task_count: usize,
}

/// A connection that a turn attends to.
#[derive(Clone, Copy)]
struct DuePeer {
    peer: NodeId,
    may_be_readable: bool,
}

/// Reads and writes the connections of one endpoint. Dropping it closes them.
pub struct Poller {
    connections: HashMap<NodeId, PolledConnection>,
    workspace: Workspace,
    timer: WakeTimer,
    threads: LinkThreads,
    thread_limit: usize,
    is_caller_busy: bool,
    /// Empty between calls.
    peers: Vec<NodeId>,
    /// Between calls, the peers with frames for [`Self::flush_frames`].
    due_peers: Vec<DuePeer>,
    /// Counts the calls of [`Self::transfer_frames`].
    turn_number: u64,
}

impl Poller {
    pub(crate) fn new(shared: Arc<Shared>, timer: WakeTimer) -> Self {
        Self {
            connections: HashMap::default(),
            workspace: Workspace::new(shared),
            timer,
            threads: LinkThreads::default(),
            thread_limit: 0,
            is_caller_busy: false,
            peers: Vec::new(),
            due_peers: Vec::new(),
            turn_number: 0,
        }
    }

    /// Lets up to `thread_limit` other threads read and write when many connections are due at once. The default is 0.
    /// The caller never waits for them, and must call [`Self::flush_frames`] after it has sent frames.
    pub fn set_thread_limit(&mut self, thread_limit: usize) {
        self.thread_limit = thread_limit;
    }

    /// While `is_busy`, every turn that saves the caller time goes to those threads, and not only a large turn's excess.
    /// That takes more CPU time in total, and received frames wait for the next turn.
    pub fn set_caller_busy(&mut self, is_busy: bool) {
        self.is_caller_busy = is_busy;
    }

    /// Is ready if [`Self::transfer_frames`] has work. The task must call this after its last use of the
    /// poller, before it waits.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.timer.schedule_wakes(self.workspace.wakes.drain(..));
        match self.workspace.shared.wake_list.poll_woken(context) {
            Poll::Pending => self.timer.poll_due(context),
            ready => ready,
        }
    }

    /// Reads the readable connections and writes the queued frames that are due, without blocking.
    /// `handle_event` may call the endpoint.
    pub fn transfer_frames(&mut self, mut handle_event: impl FnMut(Event<Cow<'_, [u8]>>)) {
        self.flush_frames();
        let mut peers = std::mem::take(&mut self.peers);
        let new_connections = {
            let mut wakes = self.workspace.shared.wake_list.0.lock();
            std::mem::swap(&mut peers, &mut wakes.peers);
            std::mem::take(&mut wakes.new_connections)
        };
        self.turn_number += 1;
        self.deliver_completions(&mut peers, &mut handle_event);
        let woken_count = peers.len();
        self.timer.schedule_wakes(self.workspace.wakes.drain(..));
        self.timer.take_due_peers(&mut peers);
        run_unconstrained(|| {
            for connection in new_connections {
                self.start_connection(connection, &mut handle_event);
            }
            for (index, peer) in peers.drain(..).enumerate() {
                // A connection with a backlog wakes itself, so each repetition would recur in every later turn.
                if let Some(polled) = self.connections.get_mut(&peer)
                    && std::mem::replace(&mut polled.turn_number, self.turn_number)
                        != self.turn_number
                {
                    self.due_peers.push(DuePeer {
                        peer,
                        may_be_readable: index < woken_count,
                    });
                }
            }
            self.start_excess_tasks();
            let mut due_peers = std::mem::take(&mut self.due_peers);
            for due in due_peers.drain(..) {
                self.run_connection(due, &mut handle_event);
            }
            self.due_peers = due_peers;
        });
        self.peers = peers;
    }

    /// Delivers the frames that link threads have read, and adds the peers of closed connections to `peers`.
    fn deliver_completions(
        &mut self,
        peers: &mut Vec<NodeId>,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) {
        for completion in self.threads.take_completions() {
            let polled = self.connections.get_mut(&completion.peer);
            let polled = polled.expect("a connection ends after its last task");
            polled.task_count -= 1;
            // The handler may disconnect the peer.
            for frame in (completion.frames.into_iter()).take_while(|_| polled.link.is_open()) {
                handle_event(Event::Frame(completion.peer, Cow::Owned(frame)));
            }
            self.timer.schedule_wakes(completion.wakes);
            if let Some(reason) = completion.error {
                polled.link.close(reason);
            }
            peers.extend((!polled.link.is_open()).then_some(completion.peer));
        }
    }

    /// Moves from `due_peers` to link threads what exceeds this thread's share, and the connections that are there already.
    fn start_excess_tasks(&mut self) {
        if self.thread_limit == 0 {
            return;
        }
        let shared = &self.workspace.shared;
        let operation_counts = Vec::from_iter(self.due_peers.iter().map(|due| {
            let queue =
                (self.connections.get(&due.peer)).and_then(|polled| polled.link.peek_queue());
            let write_count = (queue.filter(|&(tick, _)| shared.clock.is_due(tick)))
                .map_or(0, |(_, byte_count)| {
                    1 + byte_count.min(CHUNK_BYTES) / BYTES_PER_OPERATION
                });
            usize::from(due.may_be_readable) + write_count
        }));
        let total_count: usize = operation_counts.iter().sum();
        let (inline_limit, thread_count) =
            if self.is_caller_busy && total_count > WAKE_OPERATION_COUNT {
                (0, total_count.div_ceil(OPERATIONS_PER_THREAD))
            } else {
                let excess_count = total_count.saturating_sub(INLINE_OPERATION_COUNT);
                (INLINE_OPERATION_COUNT, excess_count / OPERATIONS_PER_THREAD)
            };
        let (mut operation_counts, mut inline_count) = (operation_counts.into_iter(), 0);
        let mut tasks = Vec::new();
        self.due_peers.retain(|due| {
            let operation_count = operation_counts.next().unwrap_or(0);
            let Some(polled) = self.connections.get_mut(&due.peer) else {
                return false;
            };
            if !polled.link.is_open() {
                return polled.task_count == 0;
            }
            let is_excess = thread_count > 0 && operation_count > 0 && inline_count >= inline_limit;
            if polled.task_count == 0 && !is_excess {
                inline_count += operation_count;
                return true;
            }
            polled.task_count += 1;
            tasks.push(Task {
                connection: Arc::clone(&polled.connection),
                may_be_readable: due.may_be_readable,
            });
            false
        });
        if !tasks.is_empty() {
            (self.threads).start_tasks(shared, tasks, thread_count.clamp(1, self.thread_limit));
        }
    }

    fn start_connection(
        &mut self,
        polled: PolledConnection,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) {
        let peer = polled.link.peer;
        handle_event(Event::Connected(peer));
        if let Err(reason) = polled
            .connection
            .lock()
            .start(&mut self.workspace, handle_event)
        {
            polled.link.close(reason);
        }
        self.connections.insert(peer, polled);
        self.workspace.shared.wake_list.wake_peer(peer);
    }

    /// Transfers the frames of one connection on this thread, or ends the connection.
    fn run_connection(
        &mut self,
        due: DuePeer,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) {
        let Some(polled) = self.connections.get(&due.peer) else {
            return;
        };
        let mut connection = polled.connection.lock();
        let result = match polled.link.take_close_reason() {
            Some(reason) => Err(reason),
            None => {
                connection.make_progress(&mut self.workspace, due.may_be_readable, handle_event)
            }
        };
        if let Err(reason) = result {
            polled.link.close(ConnectionError::ClosedLocally);
            handle_event(Event::Disconnected(due.peer));
            drop(connection);
            let polled = self.connections.remove(&due.peer);
            drop(
                polled
                    .expect("the connection has just run")
                    .end_sender
                    .send(reason),
            );
        }
    }

    /// Like [`Endpoint::send_with_deadline`](crate::Endpoint::send_with_deadline), but it writes `frame` at once,
    /// or with a thread limit in [`Self::flush_frames`], unless the link is congested or delays it.
    pub fn send_frame(&mut self, peer: NodeId, frame: Vec<u8>, deadline: Option<Instant>) -> bool {
        let Some(PolledConnection {
            connection, link, ..
        }) = self.connections.get(&peer)
        else {
            return false;
        };
        if self.thread_limit == 0 {
            return run_unconstrained(|| {
                connection
                    .lock()
                    .send_frame(&mut self.workspace, frame, deadline)
            });
        }
        let shared = &self.workspace.shared;
        let result = (shared.prepare_frame(link, &frame))
            .and_then(|delay| shared.queue_frame(link, frame.into(), delay, deadline));
        if result == Some(true)
            && let Some((tick, _)) = link.peek_queue()
        {
            if tick == 0 {
                self.due_peers.push(DuePeer {
                    peer,
                    may_be_readable: false,
                });
            } else {
                self.workspace.wakes.push((tick, peer));
            }
        }
        result.is_some()
    }

    /// Writes the frames that [`Self::send_frame`] has held back, or passes them to link threads.
    pub fn flush_frames(&mut self) {
        self.start_excess_tasks();
        run_unconstrained(|| {
            for due in self.due_peers.drain(..) {
                if let Some(PolledConnection {
                    connection, link, ..
                }) = self.connections.get(&due.peer)
                    && let Err(reason) = connection.lock().write_queued_frames(&mut self.workspace)
                {
                    link.close(reason);
                }
            }
        });
    }

    /// Passes all events to `handler`, until the endpoint has shut down and its connections have ended.
    pub(crate) async fn deliver_events(mut self, handler: Arc<dyn Handler>) {
        std::future::poll_fn(|context| {
            self.transfer_frames(|event| {
                handler.handle_event(event.map_payload(|frame| frame.into_owned().into()))
            });
            if self.poll_ready(context).is_ready() {
                // Other tasks run first, so that a bulk transfer does not delay them.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let shared = &self.workspace.shared;
            if shared.is_shut_down.load(Relaxed) && shared.links.read().is_empty() {
                return Poll::Ready(());
            }
            Poll::Pending
        })
        .await;
    }
}

impl Drop for Poller {
    fn drop(&mut self) {
        let closed = Wakes {
            is_poller_dropped: true,
            ..Wakes::default()
        };
        // The connections are dropped after the lock, because their sockets' wakers may take it.
        let _wakes = std::mem::replace(&mut *self.workspace.shared.wake_list.0.lock(), closed);
    }
}

/// Runs `work` outside Tokio's budget of socket operations for one task, which is less than one
/// operation for each link of an aggregator.
fn run_unconstrained<T>(work: impl FnOnce() -> T) -> T {
    let future = std::pin::pin!(unconstrained(async { work() }));
    match future.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => output,
        Poll::Pending => unreachable!("the future has no await"),
    }
}
