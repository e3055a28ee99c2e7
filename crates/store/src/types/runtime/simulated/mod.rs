//! Simulated processes, which share one paused runtime and its thread (journal/design/store-simulation.md).

mod coroutine;
mod entropy;
mod raft_runtime;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::Instant;

pub(super) use self::coroutine::{block_coroutine_on, is_coroutine};
pub(crate) use self::raft_runtime::RaftRuntime;

/// The boot time at the start of a simulation.
const INITIAL_BOOT_TIME: Duration = Duration::from_secs(3600);

thread_local! {
    /// The process whose task is running. The test itself is a process too.
    static CURRENT: RefCell<Option<Process>> = const { RefCell::new(None) };
}

/// Runs the result of `create_test` in virtual time, with all randomness derived from `seed`. A panic of
/// any task ends it.
///
/// Tokio also mixes a counter of the whole OS process into its choices. So a seed replays exactly
/// only as the first simulation of its OS process, as under `cargo nextest`.
pub(crate) fn run_simulation<F: Future<Output: Send>>(
    seed: u64,
    create_test: impl FnOnce() -> F + Send,
) -> F::Output {
    let run = move || {
        entropy::seed_thread(seed);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        runtime.block_on(async {
            let (panics, mut first_panic) = tokio::sync::mpsc::unbounded_channel();
            let process = Process::new(Instant::now() - INITIAL_BOOT_TIME, panics, "test");
            CURRENT.set(Some(process));
            tokio::select! {
                biased;
                Some(payload) = first_panic.recv() => std::panic::resume_unwind(payload),
                output = Box::pin(create_test()) => output,
            }
        })
    };
    // A new thread has drawn no random number yet.
    let thread = std::thread::Builder::new().name(format!("seed {seed}"));
    std::thread::scope(|scope| thread.spawn_scoped(scope, run).unwrap().join())
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

struct Task {
    drop_future: Box<dyn FnOnce() + Send>,
    abort_handle: AbortHandle,
}

#[derive(Default)]
struct ProcessState {
    tasks: BTreeMap<u64, Task>,
    spawn_count: u64,
    is_killed: bool,
    /// While the process is paused, the tasks that have been woken.
    paused_tasks: Option<Vec<Waker>>,
    max_operation_delay_ms: u64,
    sync_delay: Duration,
}

type PanicSender = tokio::sync::mpsc::UnboundedSender<Box<dyn std::any::Any + Send>>;

/// A set of tasks that can be paused or killed together.
#[derive(Clone)]
pub(crate) struct Process {
    state: Arc<Mutex<ProcessState>>,
    booted_at: Instant,
    panics: PanicSender,
    span: tracing::Span,
}

impl Process {
    fn new(booted_at: Instant, panics: PanicSender, name: &str) -> Self {
        Self {
            state: Arc::default(),
            booted_at,
            panics,
            span: tracing::error_span!(parent: None, "process", name),
        }
    }

    /// Creates another process of the current simulation. Logs show its `name`.
    pub(crate) fn create(name: &str) -> Self {
        let parent = Self::find_current().expect("the caller runs in a simulation");
        Self::new(parent.booted_at, parent.panics, name)
    }

    /// Returns `None` outside a simulation.
    pub(crate) fn find_current() -> Option<Self> {
        CURRENT.try_with(|current| current.borrow().clone()).ok()?
    }

    pub(crate) fn get_boot_time(&self) -> Duration {
        self.booted_at.elapsed()
    }

    /// Runs `operation` in this process, which so gets the tasks that it starts.
    pub(crate) fn enter<T>(&self, operation: impl FnOnce() -> T) -> T {
        let previous = CURRENT.replace(Some(self.clone()));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            self.span.in_scope(operation)
        }));
        CURRENT.set(previous);
        result.unwrap_or_else(|payload| {
            let text = (payload.downcast_ref::<String>().cloned())
                .or_else(|| payload.downcast_ref::<&str>().map(ToString::to_string));
            let _ = self.panics.send(Box::new(text.unwrap_or_default()));
            std::panic::resume_unwind(payload)
        })
    }

    pub(crate) fn spawn<T: Send + 'static>(&self, future: BoxFuture<'static, T>) -> JoinHandle<T> {
        let future = Arc::new(Mutex::new(Some(future)));
        let mut state = self.state.lock();
        state.spawn_count += 1;
        let (process, task_id, polled) = (self.clone(), state.spawn_count, future.clone());
        let poll = move |context: &mut Context| {
            if let Some(paused_tasks) = &mut process.state.lock().paused_tasks {
                paused_tasks.push(context.waker().clone());
                return Poll::Pending;
            }
            let result = process.enter(|| match polled.lock().as_mut() {
                Some(future) => future.as_mut().poll(context),
                None => Poll::Pending,
            });
            if result.is_ready() {
                let task = process.state.lock().tasks.remove(&task_id);
                drop(task);
            }
            result
        };
        let handle = tokio::spawn(poll_fn(poll));
        let task = Task {
            drop_future: Box::new(move || drop(future.lock().take())),
            abort_handle: handle.abort_handle(),
        };
        if state.is_killed {
            drop(state);
            task.cancel();
        } else {
            state.tasks.insert(task_id, task);
        }
        handle
    }

    /// Runs `operation` on the simulation's thread, between two random delays. A kill can so precede
    /// its effect, or come between that and its result.
    pub(super) fn spawn_inline<T: Send + 'static>(
        &self,
        operation: Box<dyn FnOnce() -> T + Send>,
    ) -> JoinHandle<T> {
        let max_delay_ms = self.state.lock().max_operation_delay_ms;
        let wait = move || async move {
            match rand::random_range(0..=2 * max_delay_ms).checked_sub(max_delay_ms + 1) {
                Some(delay_ms) => tokio::time::sleep(Duration::from_millis(delay_ms + 1)).await,
                None => tokio::task::yield_now().await,
            }
        };
        self.spawn(Box::pin(async move {
            wait().await;
            let result = operation();
            wait().await;
            result
        }))
    }

    /// Runs `operation` on a thread of its own, while the simulation's thread waits.
    pub(super) fn spawn_coroutine<T: Send + 'static>(
        &self,
        operation: Box<dyn FnOnce() -> T + Send>,
    ) -> JoinHandle<T> {
        self.spawn(Box::pin(coroutine::run(self.clone(), operation)))
    }

    pub(crate) fn set_max_operation_delay(&self, delay: Duration) {
        self.state.lock().max_operation_delay_ms = delay.as_millis() as u64;
    }

    /// Sets the time that each sync of the Raft log takes.
    pub(crate) fn set_sync_delay(&self, delay: Duration) {
        self.state.lock().sync_delay = delay;
    }

    pub(crate) fn get_sync_delay(&self) -> Duration {
        self.state.lock().sync_delay
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.state.lock().paused_tasks.is_some()
    }

    pub(crate) fn pause(&self) {
        self.state.lock().paused_tasks.get_or_insert_default();
    }

    pub(crate) fn resume(&self) {
        let paused_tasks = self.state.lock().paused_tasks.take();
        paused_tasks.into_iter().flatten().for_each(Waker::wake);
    }

    /// Drops every task before it returns. The caller must not be one of them.
    pub(crate) fn kill(&self) {
        self.state.lock().is_killed = true;
        let tasks = std::mem::take(&mut self.state.lock().tasks);
        self.enter(|| tasks.into_values().for_each(Task::cancel));
    }
}

impl Task {
    fn cancel(self) {
        self.abort_handle.abort();
        (self.drop_future)();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tokio::time::sleep;

    use super::*;
    use crate::types::runtime::{block_on, spawn, spawn_thread};

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn pause_and_kill_reach_the_tasks_that_a_task_has_started() {
        run_simulation(0, || async {
            let (process, tick_count) = (Process::create("node"), Arc::new(AtomicU32::new(0)));
            let counter = tick_count.clone();
            let count_ticks = async move {
                loop {
                    counter.fetch_add(1, Ordering::Relaxed);
                    sleep(2 * SECOND).await;
                }
            };
            process.spawn(Box::pin(async { drop(spawn(count_ticks)) }));
            sleep(3 * SECOND).await;
            process.pause();
            sleep(60 * SECOND).await;
            assert_eq!(tick_count.load(Ordering::Relaxed), 2);
            process.resume();
            sleep(SECOND).await;
            assert_eq!(tick_count.load(Ordering::Relaxed), 3);
            process.kill();
            assert_eq!(Arc::strong_count(&tick_count), 1);
        });
    }

    #[test]
    fn time_advances_while_a_thread_waits_for_a_task() {
        run_simulation(0, || async {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let thread = spawn_thread(move || block_on(receiver));
            sleep(3600 * SECOND).await;
            sender.send(7).unwrap();
            assert_eq!(thread.await.unwrap(), Ok(7));
        });
    }

    #[test]
    fn seed_decides_random_numbers_and_the_order_of_hash_sets() {
        let draw = |seed| {
            run_simulation(seed, || async {
                let set = std::collections::HashSet::<u8>::from_iter(0..100);
                (rand::random::<u64>(), Vec::from_iter(set))
            })
        };
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1).0, draw(2).0);
    }

    #[test]
    #[should_panic(expected = "a defect")]
    fn panic_of_a_detached_task_fails_the_test() {
        run_simulation(0, || async {
            drop(spawn(async { panic!("a defect") }));
            sleep(SECOND).await;
        });
    }
}
