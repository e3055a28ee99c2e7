//! Tells the kernel's scheduler what each thread is for. None of it needs a privilege, and a refusal
//! only costs speed (journal/design/timing-model.md).

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nilhaven_protocol::time::Micros;
use nilhaven_protocol::timing::REFRESH_INTERVAL;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// On Linux 6.12 and later, a thread with a shorter time slice preempts one with the default of 3 ms.
const STEP_TIME_SLICE_NS: u64 = 500_000;

/// Lets the calling thread, and those that it starts, preempt threads that compute.
pub fn request_low_latency() {
    log_refusal(set_policy(libc::SCHED_OTHER, STEP_TIME_SLICE_NS));
}

/// Makes the calling thread one of a pool whose threads never preempt, and are spread over `set_count`
/// sets of cores.
///
/// A busy machine wakes a thread on the core of its waker. The pool's threads would otherwise queue
/// behind each other there while other cores are idle.
pub fn join_compute_pool(set_count: usize) {
    static STARTED_COUNT: AtomicUsize = AtomicUsize::new(0);
    let number = STARTED_COUNT.fetch_add(1, Relaxed) + std::process::id() as usize;
    log_refusal(set_policy(libc::SCHED_BATCH, 0));
    log_refusal(restrict_cores(number % set_count, set_count));
}

/// Returns how long the calling thread has lately waited in a run queue each time before it ran, or 0 if
/// the kernel does not say.
pub fn measure_core_wait(now: Micros) -> Micros {
    thread_local! {
        /// When the counters were last read, their values then, and the result.
        static LAST: Cell<(Micros, [u64; 2], Micros)> = const { Cell::new((0, [0; 2], 0)) };
        static FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let (read_at, previous, mean_wait) = LAST.get();
    if now < read_at + REFRESH_INTERVAL {
        return mean_wait;
    }
    // The running time and the waiting time in nanoseconds, and the number of time slices.
    let mut buffer = [0; 64];
    let length = FILE.with(|file| file.as_ref()?.read_at(&mut buffer, 0).ok());
    let text = str::from_utf8(&buffer[..length.unwrap_or(0)]).unwrap_or_default();
    let mut fields = text.split_whitespace().skip(1);
    let counters = previous.map(|value| {
        fields
            .next()
            .and_then(|field| field.parse().ok())
            .unwrap_or(value)
    });
    let [wait_ns, slice_count] =
        [0, 1].map(|index| counters[index].saturating_sub(previous[index]));
    let mean_wait = wait_ns / 1000 / slice_count.max(1);
    LAST.set((now, counters, mean_wait));
    mean_wait
}

/// Keeps the calling thread to every `step`-th core of the process, from the one at `first_index`.
fn restrict_cores(first_index: usize, step: usize) -> io::Result<()> {
    let allowed = sched_getaffinity(Some(getpid()))?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut selected = CpuSet::new();
    cores
        .skip(first_index)
        .step_by(step)
        .for_each(|core| selected.set(core));
    Ok(sched_setaffinity(None, &selected)?)
}

fn set_policy(policy: i32, time_slice_ns: u64) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: time_slice_ns,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The call only reads `attributes`, which is initialized and states its own size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn log_refusal(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::debug!(%error, "the kernel refused a scheduling request");
    }
}
