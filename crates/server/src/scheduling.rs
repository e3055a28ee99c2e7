//! Tells the kernel's scheduler what each thread is for. None of it needs a privilege, and a refusal
//! only costs speed (journal/timing-model.md).

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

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
