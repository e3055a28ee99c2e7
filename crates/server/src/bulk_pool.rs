//! Low-priority threads for the curve arithmetic of imports and report batches.

use std::sync::LazyLock;

use nilhaven_protocol::message::MAX_MERGED_ELEMENTS;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The most OPRF elements that a runtime thread processes itself: any request for queries, which is
/// about a millisecond of work.
pub const INLINE_ELEMENT_LIMIT: usize = MAX_MERGED_ELEMENTS;

const MAX_THREAD_COUNT: usize = 8;
const NICENESS: i32 = 10;

/// Started on first use, since most nodes never import.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name(|index| format!("bulk-{index}"))
        .start_handler(|_| {
            // On Linux this applies to the calling thread alone.
            if let Err(error) = rustix::process::nice(NICENESS) {
                tracing::warn!(%error, "cannot lower the priority of a bulk thread");
            }
        })
        .build()
        .expect("the process can start threads")
});

/// Runs `work` on a thread that yields to live queries.
pub async fn run_in_bulk_pool<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    POOL.spawn_fifo(move || {
        if !sender.is_closed() {
            drop(sender.send(work()));
        }
    });
    receiver
        .await
        .expect("a panic in the pool aborts the process")
}
