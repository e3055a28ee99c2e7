//! Threads for curve arithmetic. They start on demand, and end when they have been idle.

mod cpu_quota;
mod quota_pacing;

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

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
            if let Err(error) = rustix::process::nice(niceness) {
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

/// Runs `work` on a thread that yields to queries.
pub fn spawn_bulk_work(work: impl FnOnce() + Send + 'static) {
    BULK_POOL.spawn_blocking(work);
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn a_long_job_stays_within_the_cpu_quota() {
        const QUOTA_CORES: f64 = 0.25;
        const JOB_CPU_TIME: Duration = Duration::from_millis(100);
        let pool = create_pool("paced", BULK_NICENESS, Some(QUOTA_CORES));
        let job = pool.spawn_blocking(|| {
            let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
            let started_at = Instant::now();
            while read_cpu_time().unwrap() < JOB_CPU_TIME {}
            started_at.elapsed()
        });
        let elapsed = pool.block_on(job).unwrap();
        assert!(elapsed > JOB_CPU_TIME.div_f64(QUOTA_CORES), "{elapsed:?}");
    }
}
