//! Low-priority threads for every request but queries and health checks.

use std::sync::LazyLock;

use nilhaven_api::ProblemCode;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::response::{Rejection, Response};

const MAX_THREAD_COUNT: usize = 4;
const NICENESS: i32 = 10;
/// At 200 ms each, this allows 40,000 single reports a second.
const MAX_REQUESTS_IN_PROGRESS: usize = 8192;

static PERMITS: Semaphore = Semaphore::const_new(MAX_REQUESTS_IN_PROGRESS);

pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads((core_count / 2).clamp(1, MAX_THREAD_COUNT))
        .thread_name("http-background")
        .on_thread_start(|| {
            // On Linux this applies to the calling thread alone. It fails only if the thread's
            // priority is already lower.
            let _ = rustix::process::setpriority_process(None, NICENESS);
        })
        .enable_all()
        .build()
        .expect("the process can start threads")
});

/// Runs `task` on the low-priority threads.
pub fn spawn_in_background(task: impl Future<Output = ()> + Send + 'static) {
    RUNTIME.spawn(task);
}

/// Runs `handler` to completion on the background runtime, even if the returned future is dropped.
pub(crate) async fn run_in_background(
    handler: impl Future<Output = Result<Response, Rejection>> + Send + 'static,
) -> Result<Response, Rejection> {
    let permit = PERMITS.try_acquire().map_err(|_| {
        let detail =
            format!("{MAX_REQUESTS_IN_PROGRESS} requests other than queries are in progress");
        Rejection::new(ProblemCode::Overloaded, detail)
    })?;
    let task = RUNTIME.spawn(async move {
        let _permit = permit;
        handler.await
    });
    join_handler(task).await
}

/// Returns the result of `task`, and propagates its panic.
pub(crate) async fn join_handler(
    task: JoinHandle<Result<Response, Rejection>>,
) -> Result<Response, Rejection> {
    task.await.map_err(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(_) => Rejection::new(ProblemCode::InternalError, "the node is shutting down"),
    })?
}
