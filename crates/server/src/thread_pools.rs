//! Threads for curve arithmetic. They start on demand, and end when they have been idle.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

const MAX_THREAD_COUNT: usize = 8;
/// With fewer cores to choose from, a thread waits for a busy one.
const CORES_PER_THREAD: usize = 4;
const BULK_NICENESS: i32 = 10;

static LIVE_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("live", 0));
static BULK_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("bulk", BULK_NICENESS));

/// Only the runtime's blocking threads are used. Unlike Rayon's, they do not spin while idle.
fn create_pool(name: &str, niceness: i32) -> Runtime {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_current_thread()
        .max_blocking_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name(name)
        .on_thread_start(move || {
            crate::scheduling::join_compute_pool(
                (core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT),
            );
            // On Linux this applies to the calling thread alone.
            if let Err(error) = rustix::process::nice(niceness) {
                tracing::warn!(%error, "cannot lower the priority of a thread");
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
