//! Keeps a starting node on idle cores (journal/bugs/starting-nodes-delay-queries.md).
//!
//! A start takes about 0.3 s of CPU time on several threads. Whatever their niceness, the kernel counts their cores as
//! busy, and queues the query threads of the machine's other nodes behind each other. It counts a core that runs only
//! `SCHED_IDLE` threads as idle.

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::time::{ClockId, clock_gettime};

/// Covers the handshakes and the loading of a small store.
const MAX_IDLE_TIME: Duration = Duration::from_millis(1_200);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Below this fraction of one core, no core is idle, and the start would take hundreds of times longer.
const MIN_CPU_FRACTION: f64 = 0.05;
const THREAD_DIRECTORY: &str = "/proc/self/task";

/// Gives the calling thread, and those that it starts, `SCHED_IDLE` for up to [`MAX_IDLE_TIME`].
/// Nothing changes if the process could not leave that policy, which needs `CAP_SYS_NICE` or `RLIMIT_NICE`.
pub fn use_idle_cores_during_start() {
    if !can_leave_idle_policy() {
        return;
    }
    let thread_id = rustix::thread::gettid().as_raw_nonzero().get();
    let (sender, receiver) = mpsc::channel();
    // This thread sets the policy, so the restoration always follows that.
    let _ = thread::Builder::new().name("idle-start".into()).spawn(move || {
        let _ = sender.send(set_policy(thread_id, libc::SCHED_IDLE));
        wait_for_idle_time_end();
        // A thread that is being created during one pass is listed by the next.
        for delay in [CHECK_INTERVAL, MAX_IDLE_TIME, Duration::ZERO] {
            if let Err(error) = restore_idle_threads() {
                tracing::warn!(%error, "cannot restore the scheduling policy of the node's threads");
            }
            thread::sleep(delay);
        }
    });
    if let Ok(Err(error)) = receiver.recv() {
        tracing::debug!(%error, "the kernel refused SCHED_IDLE");
    }
}

/// The kernel checks the same permission when a thread lowers its niceness.
fn can_leave_idle_policy() -> bool {
    let try_lower_niceness = || {
        let niceness = rustix::process::getpriority_process(None)?;
        rustix::process::setpriority_process(None, niceness - 1)
    };
    let probe = thread::Builder::new().spawn(try_lower_niceness);
    probe.is_ok_and(|probe| matches!(probe.join(), Ok(Ok(()))))
        && fs::read_dir(THREAD_DIRECTORY).is_ok()
}

fn wait_for_idle_time_end() {
    let read_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (started_at, initial_cpu_time) = (Instant::now(), read_cpu_time());
    loop {
        thread::sleep(CHECK_INTERVAL);
        let (elapsed, cpu_time) = (started_at.elapsed(), read_cpu_time());
        if elapsed >= MAX_IDLE_TIME
            || cpu_time < initial_cpu_time + elapsed.mul_f64(MIN_CPU_FRACTION)
        {
            return;
        }
    }
}

fn restore_idle_threads() -> io::Result<()> {
    for entry in fs::read_dir(THREAD_DIRECTORY)? {
        if let Ok(thread_id) = entry?.file_name().to_string_lossy().parse()
            && get_policy(thread_id) == libc::SCHED_IDLE
            && let Err(error) = set_policy(thread_id, libc::SCHED_OTHER)
            // The thread may have ended.
            && error.raw_os_error() != Some(libc::ESRCH)
        {
            return Err(error);
        }
    }
    Ok(())
}

fn get_policy(thread_id: libc::pid_t) -> i32 {
    // SAFETY: The call takes no pointer.
    unsafe { libc::sched_getscheduler(thread_id) }
}

fn set_policy(thread_id: libc::pid_t, policy: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: The call only reads `parameters`, which is initialized.
    match unsafe { libc::sched_setscheduler(thread_id, policy, &raw const parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLING_THREAD: libc::pid_t = 0;

    fn wait_until_restored() {
        let deadline = Instant::now() + Duration::from_secs(60);
        while get_policy(CALLING_THREAD) != libc::SCHED_OTHER {
            assert!(Instant::now() < deadline, "the thread is still idle");
            thread::sleep(CHECK_INTERVAL / 10);
        }
    }

    #[test]
    fn a_starting_thread_and_its_children_are_idle_only_for_a_while() {
        let start = thread::spawn(|| {
            let started_at = Instant::now();
            use_idle_cores_during_start();
            let is_idle = get_policy(CALLING_THREAD) == libc::SCHED_IDLE;
            let may_be_restored = started_at.elapsed() >= CHECK_INTERVAL;
            assert!(is_idle == can_leave_idle_policy() || may_be_restored);
            thread::spawn(wait_until_restored).join().unwrap();
            wait_until_restored();
        });
        start.join().unwrap();
    }
}
