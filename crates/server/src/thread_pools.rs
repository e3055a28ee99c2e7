//! Threads for curve arithmetic. They start on demand, and end when they have been idle.

mod cpu_quota;
mod quota_pacing;

use std::sync::LazyLock;

use rustix::process::setpriority_process;
use tokio::runtime::{Builder, Runtime};

use crate::process::{INITIAL_NICENESS, request_query_niceness};

const MAX_THREAD_COUNT: usize = 8;
/// With fewer cores to choose from, a thread waits for a busy one.
const CORES_PER_THREAD: usize = 4;
const BULK_NICENESS: i32 = 10;

static LIVE_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("live", 0, None));
static BULK_POOL: LazyLock<Runtime> =
    LazyLock::new(|| create_pool("bulk", BULK_NICENESS, cpu_quota::read_cpu_quota()));

/// Only the runtime's blocking threads are used. Unlike Rayon's, they do not spin while idle.
/// With `quota_cores`, they leave most of that CPU quota to the process's other threads on demand.
fn create_pool(name: &str, niceness: i32, quota_cores: Option<f64>) -> Runtime {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.min(MAX_THREAD_COUNT);
    Builder::new_current_thread()
        .max_blocking_threads(thread_count)
        .thread_name(name)
        .on_thread_start(move || {
            crate::scheduling::join_compute_pool(
                (core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT),
            );
            // On Linux this applies to the calling thread alone.
            if niceness == 0 {
                request_query_niceness();
            } else if let Err(error) = setpriority_process(None, *INITIAL_NICENESS + niceness) {
                tracing::warn!(%error, "cannot lower the priority of a thread");
            }
            if let Some(cores) = quota_cores
                && let Err(error) = quota_pacing::pace_thread(cores, thread_count)
            {
                tracing::warn!(%error, "cannot keep a thread within the CPU quota");
            }
        })
        .build()
        .expect("a runtime without drivers needs no system resource")
}

/// Runs `work`, for which queries wait.
pub fn spawn_live_work(work: impl FnOnce() + Send + 'static) {
    LIVE_POOL.spawn_blocking(work);
}

/// Runs `compute` on a thread that yields to queries, and passes its output to `deliver`.
///
/// Under a CPU quota the thread pauses anywhere in `compute`, which must therefore take no lock that a
/// query or a write waits for. It never pauses in `deliver`, or while it has the pool's queue locked.
pub fn spawn_bulk_work<T>(
    compute: impl FnOnce() -> T + Send + 'static,
    deliver: impl FnOnce(T) + Send + 'static,
) {
    BULK_POOL.spawn_blocking(|| deliver(quota_pacing::run_pausable(compute)));
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    const QUOTA_CORES: f64 = 0.25;
    const JOB_CPU_TIME: Duration = Duration::from_millis(100);

    fn run_on_paced_thread<T: Send + 'static>(job: fn() -> T) -> T {
        let pool = create_pool("paced", BULK_NICENESS, Some(QUOTA_CORES));
        pool.block_on(pool.spawn_blocking(job)).unwrap()
    }

    /// Spins until the thread has used [`JOB_CPU_TIME`], and returns the elapsed wall time.
    fn consume_cpu_time() -> Duration {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let started_at = Instant::now();
        while read_cpu_time().unwrap() < JOB_CPU_TIME {}
        started_at.elapsed()
    }

    /// Returns how often the calling thread has slept or blocked. Preemptions do not count.
    fn count_voluntary_switches() -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let mut lines = status.lines();
        let count = lines.find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    }

    #[test]
    fn a_long_job_stays_within_the_cpu_quota() {
        let elapsed = run_on_paced_thread(|| quota_pacing::run_pausable(consume_cpu_time));
        assert!(elapsed > JOB_CPU_TIME.div_f64(QUOTA_CORES), "{elapsed:?}");
    }

    #[test]
    fn a_paced_thread_does_not_pause_after_its_computation() {
        let switch_count = run_on_paced_thread(|| {
            quota_pacing::run_pausable(|| ());
            let initial_count = count_voluntary_switches();
            consume_cpu_time();
            count_voluntary_switches() - initial_count
        });
        // Pacing would pause at least 10 times, even with a 100 Hz tick. A page fault can block too.
        assert!(switch_count < 5, "{switch_count} voluntary switches");
    }
}
