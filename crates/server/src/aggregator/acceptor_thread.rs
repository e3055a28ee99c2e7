//! Runs the acceptor on its own thread, so that disk reads never delay the coordinator.
//!
//! The thread works in *rounds*: it handles all queued messages, and then starts one commit for them.
//! After a round with accepts it takes no message for a few milliseconds, because a wake-up and a
//! commit each cost far more than a query (journal/acceptor-cost.md).

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender, sync_channel};
use std::time::Duration;

use crate::clock::{read_clocks, read_monotonic};
use nilhaven_decisions::{DecisionReader, DiskOptions, DiskStore};
use nilhaven_protocol::aggregator::{Acceptor, AcceptorState, PendingPage};
use nilhaven_protocol::decision_store::Sequence;
use nilhaven_protocol::member::AggregatorNode;
use nilhaven_protocol::message::{AcceptorMessage, Outbox};
use nilhaven_protocol::time::{MILLISECOND, Micros};
use parking_lot::Mutex;

use crate::aggregator::node::Node;

/// Several seconds of messages at peak. Further ones are dropped, like frames on a full link.
const QUEUE_CAPACITY: usize = 8_192;
const TICK_INTERVAL: Micros = 20 * MILLISECOND;
/// The least time from the start of a round with accepts to the next round.
const MIN_ROUND_INTERVAL: Micros = 2 * MILLISECOND;
/// What each accepted query adds to that time. It settles at 2.9 ms for 12,000 queries a second.
const ROUND_INTERVAL_PER_QUERY: Micros = 25;
/// Bounds that time, and how long a round takes messages.
const MAX_ROUND_INTERVAL: Micros = 5 * MILLISECOND;
/// Each recovering node waits for one page at a time. Further ones are dropped and requested again.
const PAGE_QUEUE_CAPACITY: usize = 64;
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

/// Returns the least time between the start of a round that handled `query_count` accepted queries
/// and the next round.
fn get_round_interval(query_count: usize) -> Micros {
    match query_count as Micros {
        0 => 0,
        count => MAX_ROUND_INTERVAL.min(MIN_ROUND_INTERVAL + count * ROUND_INTERVAL_PER_QUERY),
    }
}

fn get_timeout(deadline: Micros) -> Duration {
    Duration::from_micros(deadline.saturating_sub(read_monotonic()))
}

/// Starts a thread that reads and sends recovery pages until the returned queue is dropped.
fn spawn_page_reader(
    node: Arc<Node>,
    disk_results: Sender<io::Result<Sequence>>,
) -> io::Result<SyncSender<PendingPage>> {
    let (sender, pages) = sync_channel::<PendingPage>(PAGE_QUEUE_CAPACITY);
    let thread = std::thread::Builder::new().name("recovery-pages".into());
    thread.spawn(move || {
        for page in pages {
            let mut outbox = Outbox::default();
            match page.read_and_send(&mut outbox) {
                Ok(()) => node.dispatch_frames(outbox),
                Err(error) => drop(disk_results.send(Err(error))),
            }
        }
    })?;
    Ok(sender)
}

fn run_acceptor(
    node: &Arc<Node>,
    directory: &Path,
    inputs: &Receiver<Input>,
) -> io::Result<Infallible> {
    // Results bypass the bounded queue, which may be full, and belong to this store alone.
    let (result_sender, disk_results) = std::sync::mpsc::channel();
    let pages = spawn_page_reader(Arc::clone(node), result_sender.clone())?;
    let waker = node.acceptor.inputs.clone();
    let store = DiskStore::open(directory, DiskOptions::default(), move |result| {
        if result_sender.send(result).is_ok() {
            drop(waker.try_send(Input::SyncFinished));
        }
    })?;
    *node.acceptor.reader.lock() = Some(store.create_reader());
    let mut versions = node.manifests.subscribe();
    let mut acceptor = Acceptor::new(
        node.position,
        versions.borrow_and_update().clone(),
        store,
        rand::random(),
        read_monotonic(),
    );
    let (mut next_tick, mut paused_until, mut wait) = (0, 0, 0);
    loop {
        let first_input = inputs.recv_timeout(get_timeout(next_tick)).ok();
        let started_at = read_monotonic();
        let commit_hold = acceptor.get_store().hold_commits();
        let (mut outbox, mut query_count) = (Outbox::default(), 0);
        for input in first_input.into_iter().chain(inputs.try_iter()) {
            let Input::Message(sender, message, queued_at) = input else {
                continue;
            };
            let now = read_monotonic();
            // Neither a pause nor the merge of a recovery is a sign of overload.
            if acceptor.get_state().is_voting {
                wait = now.saturating_sub(queued_at.max(paused_until));
            }
            if let AcceptorMessage::Accept(accept) = &message {
                query_count += accept.proposal.entries.len();
            }
            if let Some(page) = acceptor.handle_message(sender, message, now, &mut outbox)? {
                drop(pages.try_send(page));
            }
            if now >= started_at + MAX_ROUND_INTERVAL {
                break;
            }
        }
        for result in disk_results.try_iter() {
            acceptor.handle_synced(result?, &mut outbox);
        }
        let now = read_clocks();
        if now.monotonic >= next_tick {
            next_tick = now.monotonic + TICK_INTERVAL;
            if versions.has_changed().unwrap_or(false) {
                acceptor.set_versions(versions.borrow_and_update().clone());
            }
            let committee_unix_ms = {
                let mut coordinator = node.coordinator.lock();
                coordinator.observe_acceptor_wait(std::mem::take(&mut wait));
                coordinator.get_committee_unix_ms(now)
            };
            acceptor.handle_tick(now.monotonic, committee_unix_ms, &mut outbox)?;
        }
        drop(commit_hold);

        let round_ends_at = started_at + get_round_interval(query_count);
        if round_ends_at > now.monotonic {
            paused_until = round_ends_at;
        }
        loop {
            publish_state(node, acceptor.get_state());
            node.dispatch_frames(std::mem::take(&mut outbox));
            let Ok(result) = disk_results.recv_timeout(get_timeout(round_ends_at)) else {
                break;
            };
            acceptor.handle_synced(result?, &mut outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_interval_grows_with_the_queries_up_to_its_limit() {
        let intervals = [0, 1, 40, 100_000].map(get_round_interval);
        assert_eq!(intervals, [0, 2_025, 3_000, 5_000]);
    }
}
