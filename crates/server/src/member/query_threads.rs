//! Configures the threads that serve a busy node's HTTP connections, and returns outcomes to them.

use std::cell::Cell;

use nilhaven_http::QueryThreadOptions;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::time::Micros;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::wake_pacing::{pace_wakes, set_wake_interval};

/// They refuse several times what one step thread can serve.
const MAX_THREAD_COUNT: usize = 8;
/// A query waits for it twice, which the client's margin of 4 ms must cover.
const WAKE_INTERVAL: Micros = 500;

thread_local! {
    /// Set on query threads, which run until the process ends.
    static RUNTIME: Cell<Option<&'static Handle>> = const { Cell::new(None) };
}

/// With `worker_threads` of 1, half of the cores get a thread while the rate of queries is high.
pub fn create_thread_options(worker_threads: usize) -> QueryThreadOptions {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    QueryThreadOptions {
        thread_count: match worker_threads {
            1 => (core_count / 2).min(MAX_THREAD_COUNT),
            _ => worker_threads,
        },
        is_permanent: worker_threads > 1,
        configure_runtime: pace_wakes,
        prepare_thread: || {
            set_wake_interval(WAKE_INTERVAL);
            RUNTIME.set(Some(Box::leak(Box::new(Handle::current()))));
        },
    }
}

/// Where the outcome of one query goes.
pub struct ReplySender {
    sender: oneshot::Sender<Outcome>,
    /// `None` on the step's own thread.
    runtime: Option<&'static Handle>,
}

impl ReplySender {
    pub fn is_on_query_thread(&self) -> bool {
        self.runtime.is_some()
    }
}

/// Creates the channel of a query whose request the calling thread serves.
pub fn create_reply_channel() -> (ReplySender, oneshot::Receiver<Outcome>) {
    let (sender, receiver) = oneshot::channel();
    let runtime = RUNTIME.get();
    (ReplySender { sender, runtime }, receiver)
}

type Reply = (oneshot::Sender<Outcome>, Outcome);

/// The outcomes of one step, by thread. Each wake of a task on another thread costs a system call.
#[derive(Default)]
pub struct ReplyBatches(Vec<(&'static Handle, Vec<Reply>)>);

impl ReplyBatches {
    pub fn add_reply(&mut self, ReplySender { sender, runtime }: ReplySender, outcome: Outcome) {
        let Some(runtime) = runtime else {
            return drop(sender.send(outcome));
        };
        match (self.0.iter_mut()).find(|batch| std::ptr::eq(batch.0, runtime)) {
            Some((_, replies)) => replies.push((sender, outcome)),
            None => self.0.push((runtime, vec![(sender, outcome)])),
        }
    }

    pub fn send_replies(&mut self) {
        for (runtime, replies) in self.0.iter_mut().filter(|batch| !batch.1.is_empty()) {
            let replies = std::mem::take(replies);
            runtime.spawn(async move {
                for (sender, outcome) in replies {
                    drop(sender.send(outcome));
                }
            });
        }
    }
}
