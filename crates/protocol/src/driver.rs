//! The rules by which a node is driven: which jobs a step runs itself, and when the next step may start.
//!
//! The server applies them to threads and clocks, and the simulator to virtual time.

use crate::node::{Job, JobKind, Node};
use crate::time::{Micros, Now};

/// The most clients' queries that one step takes. Beyond a node's capacity each step would otherwise be longer
/// than the last, and neither timers nor admission would run.
pub const MAX_QUERIES_PER_STEP: usize = 256;
/// The most OPRF elements that a step processes itself. Waking another thread costs more than a few.
const INLINE_ELEMENT_LIMIT: usize = 64;
/// How many elements a server's evaluation counts as. It is slower, and delays every link of an aggregator.
const EVALUATION_WEIGHT: usize = 8;
/// How many tokens of a cover decode in the time of one element.
const COVER_TOKENS_PER_ELEMENT: usize = 4;

/// What a step needs from its environment.
pub trait Executor<T> {
    /// Reads the node's clocks.
    fn read_clocks(&self) -> Now;

    /// Returns whether the step's thread is so busy that no job should run on it.
    fn is_thread_busy(&self) -> bool {
        false
    }

    /// Runs `job` on the step's own thread.
    fn run_job(&mut self, job: Job<T>) -> T {
        (job.run)(self.read_clocks().monotonic)
    }

    /// Passes `job` to another thread. Its result is an input of a later step.
    fn spawn_job(&mut self, job: Job<T>);
}

/// Does the work that the inputs of a step have made due.
pub fn run_step<N: Node>(node: &mut N, executor: &mut impl Executor<N::JobOutput>) {
    let (mut has_input, mut inline_capacity) = (true, INLINE_ELEMENT_LIMIT);
    while std::mem::take(&mut has_input) {
        node.handle_timeout(executor.read_clocks());
        while let Some(job) = node.poll_job() {
            let cost = match job.kind {
                _ if job.is_bulk || executor.is_thread_busy() => usize::MAX,
                JobKind::Vote | JobKind::ReadPage => usize::MAX,
                JobKind::Evaluate { .. } => EVALUATION_WEIGHT * job.item_count,
                JobKind::DecodeCover => job.item_count.div_ceil(COVER_TOKENS_PER_ELEMENT),
                JobKind::Blind | JobKind::Finalize => job.item_count,
            };
            if cost > inline_capacity {
                executor.spawn_job(job);
                continue;
            }
            inline_capacity -= cost;
            let output = executor.run_job(job);
            node.handle_job_output(output, executor.read_clocks());
            has_input = true;
        }
    }
}

/// Limits how often a busy thread wakes, as a network card limits its interrupts.
///
/// A wake-up runs with cold caches and costs several times more than the frame that caused it
/// (journal/measurements/wake-ups.md). A thread that is woken again soon after going idle therefore
/// sleeps until one interval after its last wake-up instead, and then handles all that has arrived.
/// A thread with little traffic is not delayed.
#[derive(Clone, Copy, Debug, Default)]
pub struct WakePacer {
    woke_at: Micros,
    /// The smoothed time for which the thread has waited for an input after its sleep.
    mean_wait: Micros,
}

impl WakePacer {
    /// Takes a wake-up at `now`, which follows a wait of `wait` for an input.
    pub fn observe_wake(&mut self, wait: Micros, interval: Micros, now: Micros) {
        self.mean_wait = (7 * self.mean_wait + wait.min(4 * interval)) / 8;
        self.woke_at = now;
    }

    /// Returns when the thread last woke.
    pub fn get_wake_time(&self) -> Micros {
        self.woke_at
    }

    /// Returns until when the thread ignores inputs and timers, given the node's wake `interval`.
    pub fn get_sleep_end(&self, interval: Micros) -> Micros {
        if self.mean_wait < interval {
            self.woke_at + interval
        } else {
            0
        }
    }
}
