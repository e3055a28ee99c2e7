//! Transfers the frames of all of an endpoint's connections on one task.
//!
//! Connections have no tasks of their own. The waker of each adds its peer to a list, and wakes the
//! task that owns the [`Poller`].

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use tokio::task::coop::unconstrained;

use crate::connection::{Connection, Workspace};
use crate::endpoint::{Event, Handler, Shared};
use crate::error::ConnectionError;
use crate::wake_timer::WakeTimer;

/// What other tasks and threads have asked of a poller.
#[derive(Default)]
pub(crate) struct WakeList(Mutex<Wakes>);

#[derive(Default)]
struct Wakes {
    /// The peers whose connection may make progress, with repetitions.
    peers: Vec<NodeId>,
    new_connections: Vec<Connection>,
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

    /// Passes `connection` to the poller. Its predecessor must have ended.
    pub(crate) fn add_connection(&self, connection: Connection) {
        let peer = connection.link.peer;
        let mut wakes = self.0.lock();
        if !wakes.is_poller_dropped {
            wakes.new_connections.push(connection);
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

/// Reads and writes the connections of one endpoint. Dropping it closes them.
pub struct Poller {
    connections: HashMap<NodeId, Box<Connection>>,
    workspace: Workspace,
    /// Empty between calls.
    peers: Vec<NodeId>,
    /// Counts the calls of [`Self::transfer_frames`].
    turn_number: u64,
}

impl Poller {
    pub(crate) fn new(shared: Arc<Shared>, timer: WakeTimer) -> Self {
        Self {
            connections: HashMap::default(),
            workspace: Workspace::new(shared, timer),
            peers: Vec::new(),
            turn_number: 0,
        }
    }

    /// Is ready if [`Self::transfer_frames`] has work. The task must call this after its last use of the
    /// poller, before it waits.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match self.workspace.shared.wake_list.poll_woken(context) {
            Poll::Pending => self.workspace.timer.poll_due(context),
            ready => ready,
        }
    }

    /// Reads the readable connections and writes the queued frames that are due, without blocking.
    /// `handle_event` runs with no transport lock held, so it may call the endpoint.
    pub fn transfer_frames(&mut self, mut handle_event: impl FnMut(Event<Cow<'_, [u8]>>)) {
        let mut peers = std::mem::take(&mut self.peers);
        let new_connections = {
            let mut wakes = self.workspace.shared.wake_list.0.lock();
            std::mem::swap(&mut peers, &mut wakes.peers);
            std::mem::take(&mut wakes.new_connections)
        };
        self.turn_number += 1;
        let woken_count = peers.len();
        self.workspace.timer.take_due_peers(&mut peers);
        run_unconstrained(|| {
            for mut connection in new_connections {
                let peer = connection.link.peer;
                handle_event(Event::Connected(peer));
                if let Err(reason) = connection.start(&mut self.workspace, &mut handle_event) {
                    connection.link.close(reason);
                }
                self.connections.insert(peer, Box::new(connection));
                self.workspace.shared.wake_list.wake_peer(peer);
            }
            for (index, peer) in peers.drain(..).enumerate() {
                let Some(connection) = self.connections.get_mut(&peer) else {
                    continue;
                };
                // A connection with a backlog wakes itself, so each repetition would recur in every later turn.
                if std::mem::replace(&mut connection.turn_number, self.turn_number)
                    == self.turn_number
                {
                    continue;
                }
                let may_be_readable = index < woken_count;
                let result = connection.make_progress(
                    &mut self.workspace,
                    may_be_readable,
                    &mut handle_event,
                );
                if let Err(reason) = result {
                    self.end_connection(peer, reason, &mut handle_event);
                }
            }
        });
        self.peers = peers;
    }

    fn end_connection(
        &mut self,
        peer: NodeId,
        reason: ConnectionError,
        handle_event: &mut impl FnMut(Event<Cow<'_, [u8]>>),
    ) {
        let connection = self.connections.remove(&peer);
        let connection = connection.expect("the connection has just run");
        connection.link.close(ConnectionError::ClosedLocally);
        handle_event(Event::Disconnected(peer));
        connection.return_socket(reason);
    }

    /// Like [`Endpoint::send_with_deadline`](crate::Endpoint::send_with_deadline), but it writes `frame`
    /// at once, unless the link is congested or delays it.
    pub fn send_frame(&mut self, peer: NodeId, frame: Vec<u8>, deadline: Option<Instant>) -> bool {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return false;
        };
        run_unconstrained(|| connection.send_frame(&mut self.workspace, frame, deadline))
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
