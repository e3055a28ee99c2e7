//! Runs the acceptor on its own thread, so that disk reads never delay the coordinator.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use nilhaven_decisions::{DecisionReader, DiskOptions, DiskStore};
use nilhaven_node::clock::{read_clocks, read_monotonic};
use nilhaven_protocol::aggregator::{Acceptor, AcceptorState};
use nilhaven_protocol::member::AggregatorNode;
use nilhaven_protocol::message::{AcceptorMessage, Outbox};
use nilhaven_protocol::time::{MILLISECOND, Micros};
use parking_lot::Mutex;

use crate::node::Node;

/// Several seconds of messages at peak. Further ones are dropped, like frames on a full link.
const QUEUE_CAPACITY: usize = 8_192;
const TICK_INTERVAL: Micros = 20 * MILLISECOND;
/// The wait before the store is reopened after a disk error.
const REOPEN_DELAY: Duration = Duration::from_secs(2);

/// What wakes the thread.
pub enum Input {
    /// A message with its sender, and when it was queued.
    Message(AggregatorNode, AcceptorMessage, Micros),
    /// The store's sync thread has a result.
    SyncFinished,
}

/// The node's handle to the acceptor.
pub struct AcceptorThread {
    inputs: SyncSender<Input>,
    /// The acceptor's last state.
    pub state: Mutex<AcceptorState>,
    /// The cause of the last disk error, until the acceptor votes again.
    pub disk_error: Mutex<Option<String>>,
    /// Reads the open store.
    pub reader: Mutex<Option<DecisionReader>>,
}

impl AcceptorThread {
    /// Creates the handle, and the queue to pass to [`Self::spawn`].
    pub fn new() -> (Self, Receiver<Input>) {
        let (inputs, receiver) = sync_channel(QUEUE_CAPACITY);
        let handle = Self {
            inputs,
            state: Mutex::default(),
            disk_error: Mutex::default(),
            reader: Mutex::default(),
        };
        (handle, receiver)
    }

    /// Queues a message from `sender`.
    pub fn push_message(&self, sender: AggregatorNode, message: AcceptorMessage) {
        if self
            .inputs
            .try_send(Input::Message(sender, message, read_monotonic()))
            .is_err()
        {
            metrics::counter!("nilhaven_acceptor_dropped_messages_total").increment(1);
        }
    }

    /// Starts the thread. After a disk error it stops voting, reopens `directory` and recovers.
    pub fn spawn(node: Arc<Node>, directory: PathBuf, inputs: Receiver<Input>) -> io::Result<()> {
        let disk_errors = metrics::counter!("nilhaven_acceptor_disk_errors_total");
        std::thread::Builder::new().name("acceptor".into()).spawn(move || {
            loop {
                let Err(error) = run_acceptor(&node, &directory, &inputs);
                tracing::error!(%error, directory = %directory.display(), "the decision store failed; not voting");
                disk_errors.increment(1);
                *node.acceptor.disk_error.lock() = Some(error.to_string());
                *node.acceptor.reader.lock() = None;
                publish_state(&node, AcceptorState::default());
                std::thread::sleep(REOPEN_DELAY);
            }
        })?;
        Ok(())
    }
}

fn publish_state(node: &Node, state: AcceptorState) {
    let previous = std::mem::replace(&mut *node.acceptor.state.lock(), state);
    if previous != state {
        node.coordinator.lock().set_acceptor_state(state);
    }
    if state.is_in_handover != previous.is_in_handover {
        tracing::info!(
            is_running = state.is_in_handover,
            "handover from older committees"
        );
        node.network.set_handover(state.is_in_handover);
    }
    if state.is_voting && !previous.is_voting {
        *node.acceptor.disk_error.lock() = None;
        tracing::info!(epoch = state.usable_epoch, "the acceptor votes");
    }
}

fn run_acceptor(
    node: &Arc<Node>,
    directory: &Path,
    inputs: &Receiver<Input>,
) -> io::Result<Infallible> {
    // Results bypass the bounded queue, which may be full, and belong to this store alone.
    let (sync_sender, sync_results) = std::sync::mpsc::channel();
    let waker = node.acceptor.inputs.clone();
    let store = DiskStore::open(directory, DiskOptions::default(), move |result| {
        if sync_sender.send(result).is_ok() {
            drop(waker.try_send(Input::SyncFinished));
        }
    })?;
    *node.acceptor.reader.lock() = Some(store.create_reader());
    let versions = node.manifests.get_versions();
    let mut acceptor = Acceptor::new(
        node.position,
        versions,
        store,
        rand::random(),
        read_monotonic(),
    );
    let (mut next_tick, mut wait) = (0, 0);
    loop {
        let mut outbox = Outbox::default();
        let timeout = Duration::from_micros(next_tick - read_monotonic().min(next_tick));
        if let Ok(Input::Message(sender, message, queued_at)) = inputs.recv_timeout(timeout) {
            wait = read_monotonic() - queued_at;
            acceptor.handle_message(sender, message, read_monotonic(), &mut outbox)?;
        }
        for result in sync_results.try_iter() {
            acceptor.handle_synced(result?, &mut outbox);
        }
        let now = read_clocks();
        if now.monotonic >= next_tick {
            next_tick = now.monotonic + TICK_INTERVAL;
            acceptor.set_versions(node.manifests.get_versions());
            node.coordinator
                .lock()
                .observe_acceptor_wait(std::mem::take(&mut wait));
            let committee_unix_ms = node.coordinator.lock().get_committee_unix_ms(now);
            acceptor.handle_tick(now.monotonic, committee_unix_ms, &mut outbox)?;
        }
        publish_state(node, acceptor.get_state());
        node.dispatch_frames(outbox);
    }
}
