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
/// The wake-ups that a thread may have in advance. The replies of a quorum arrive together, and only the last completes a hop.
const SAVED_WAKE_COUNT: Micros = 2;
/// In an overload each query has a timer that fires, so those need a limit too.
const TIMER_WAKES_PER_INTERVAL: Micros = 4;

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

/// Limits how often inputs wake a thread, as a network card limits its interrupts.
///
/// A wake-up runs with cold caches and costs several times more than the frame that caused it
/// (journal/measurements/wake-ups.md). A thread therefore earns one wake-up in each interval, and may save
/// [`SAVED_WAKE_COUNT`]. Without one it sleeps, and then handles all that has arrived. A timer ends the sleep, since a
/// query has already waited for it (journal/design/wake-pacing.md).
#[derive(Clone, Copy, Debug, Default)]
pub struct WakePacer {
    woke_at: Micros,
    /// When the thread has earned its next wake-up.
    paced_until: Micros,
    /// When a timer may next wake it.
    timers_paced_until: Micros,
}

impl WakePacer {
    /// Takes a wake-up at `now`, given the node's wake `interval`.
    pub fn observe_wake(&mut self, interval: Micros, now: Micros) {
        let earliest = now.saturating_sub(SAVED_WAKE_COUNT * interval);
        self.paced_until = self.paced_until.clamp(earliest, now) + interval;
        self.timers_paced_until = now + interval / TIMER_WAKES_PER_INTERVAL;
        self.woke_at = now;
    }

    /// Returns when the thread last woke.
    pub fn get_wake_time(&self) -> Micros {
        self.woke_at
    }

    /// Returns until when the thread ignores inputs, if its next timer is due at `timeout`.
    pub fn get_sleep_end(&self, timeout: Micros) -> Micros {
        self.paced_until.min(timeout.max(self.timers_paced_until))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Micros = 1_000;

    #[test]
    fn a_burst_after_an_idle_time_is_not_delayed_but_steady_inputs_are() {
        let (mut pacer, mut now) = (WakePacer::default(), 50_000);
        let wake_times = [(); 6].map(|()| {
            now = pacer.get_sleep_end(Micros::MAX).max(now + 10);
            pacer.observe_wake(INTERVAL, now);
            now
        });
        assert_eq!(wake_times, [50_010, 50_020, 50_030, 51_010, 52_010, 53_010]);
    }

    #[test]
    fn a_timer_ends_a_sleep_and_delays_later_inputs_by_at_most_one_interval() {
        let mut pacer = WakePacer::default();
        (0..10).for_each(|now| pacer.observe_wake(INTERVAL, now));
        assert_eq!(pacer.get_sleep_end(300), 300);
        assert_eq!(pacer.get_sleep_end(20), 9 + INTERVAL / 4);
        assert_eq!(pacer.get_sleep_end(Micros::MAX), 9 + INTERVAL);
    }
}
