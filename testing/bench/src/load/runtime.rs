//! How a generator thread is scheduled. `journal/design/load-generator.md` has the measurements.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

use crate::BenchError;

/// The resolution of tokio's timers.
const TICK: Duration = Duration::from_millis(1);
/// Gives a generator thread nine times the scheduler weight of a node's query thread.
const NICE_VALUE: i32 = -20;

thread_local! {
    /// Just after the creation of this thread's runtime, from which tokio counts its ticks.
    static FIRST_TICK: Cell<Instant> = Cell::new(Instant::now());
}

/// Returns a runtime that wakes at most once per timer tick, and right after it.
///
/// All responses of a tick then share one wake-up with its requests. tokio by itself waits for whole milliseconds from
/// an arbitrary instant, and so misses a tick by up to another one.
pub(super) fn create_paced_runtime() -> Result<Runtime, BenchError> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_park(sleep_until_next_tick)
        .build()
        .map_err(BenchError::Runtime)?;
    FIRST_TICK.set(Instant::now());
    Ok(runtime)
}

fn sleep_until_next_tick() {
    let since_tick_ns = FIRST_TICK.get().elapsed().as_nanos() % TICK.as_nanos();
    thread::sleep(TICK - Duration::from_nanos(since_tick_ns as u64));
}

/// Lets the calling thread run ahead of the nodes, as clients on their own machines would. It needs `CAP_SYS_NICE`;
/// without that, the generator lags more on a busy machine.
pub(super) fn raise_thread_priority() {
    // On Linux, the nice value belongs to the thread.
    if let Err(error) = rustix::process::setpriority_process(None, NICE_VALUE) {
        tracing::debug!(%error, "cannot set the load generator's nice value to {NICE_VALUE}");
    }
}
