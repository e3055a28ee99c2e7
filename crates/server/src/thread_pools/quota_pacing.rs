//! Keeps bulk threads from using up a CPU quota (journal/design/containers.md).
//!
//! A control group that exceeds its quota is stopped whole for the rest of a 100 ms period, whatever
//! its threads' priorities. One job can last several periods, so pausing between jobs is not enough:
//! a timer on the thread's CPU clock interrupts it, and the signal handler sleeps.
//!
//! A paused thread keeps its locks, so it pauses only inside [`run_pausable`].

use std::cell::{Cell, OnceCell};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The CPU time that a paced thread uses between two checks.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// Paced threads pause while the whole process uses more than this part of the quota.
const MAX_PROCESS_SHARE: f64 = 0.7;
/// The part of the quota that paced threads get in any case, as their niceness gives them without one.
const MIN_PACED_SHARE: f64 = 0.1;

#[derive(Clone, Copy)]
struct Clocks {
    wall: Duration,
    process_cpu: Duration,
}

#[derive(Clone, Copy)]
struct Pacer {
    max_process_cores: f64,
    max_pause: Duration,
    slice_start: Clocks,
}

struct Timer(libc::timer_t);

thread_local! {
    // These two have no destructor and no lazy initialization, so a signal handler may use them.
    static PACER: Cell<Option<Pacer>> = const { Cell::new(None) };
    static IS_PAUSABLE: AtomicBool = const { AtomicBool::new(false) };
    static TIMER: OnceCell<Timer> = const { OnceCell::new() };
}

/// Paces the calling thread, one of at most `thread_count`, until it ends.
pub(super) fn pace_thread(quota_cores: f64, thread_count: usize) -> io::Result<()> {
    let min_cores = quota_cores * MIN_PACED_SHARE / thread_count as f64;
    PACER.set(Some(Pacer {
        max_process_cores: quota_cores * MAX_PROCESS_SHARE,
        max_pause: TIME_SLICE.div_f64(min_cores).saturating_sub(TIME_SLICE),
        slice_start: read_clocks(),
    }));
    let timer = Timer::start()?;
    TIMER.with(|cell| drop(cell.set(timer)));
    Ok(())
}

/// Runs `compute`, in which a paced thread may pause at any instruction.
pub(super) fn run_pausable<T>(compute: impl FnOnce() -> T) -> T {
    IS_PAUSABLE.with(|flag| flag.store(true, SeqCst));
    let output = compute();
    IS_PAUSABLE.with(|flag| flag.store(false, SeqCst));
    output
}

fn read_clocks() -> Clocks {
    let read_clock = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    Clocks {
        wall: read_clock(ClockId::Monotonic),
        process_cpu: read_clock(ClockId::ProcessCPUTime),
    }
}

/// A signal handler. It allocates nothing and takes no lock, and rustix leaves `errno` unchanged.
extern "C" fn pause_while_over_share(_signal: libc::c_int) {
    let is_pausable = IS_PAUSABLE.with(|flag| flag.load(SeqCst));
    let Some(mut pacer) = PACER.get().filter(|_| is_pausable) else {
        return;
    };
    let mut now = read_clocks();
    let latest_end = now.wall + pacer.max_pause;
    loop {
        let used = now
            .process_cpu
            .saturating_sub(pacer.slice_start.process_cpu);
        let end = pacer.slice_start.wall + used.div_f64(pacer.max_process_cores);
        match end
            .min(latest_end)
            .checked_sub(now.wall)
            .map(TryInto::try_into)
        {
            Some(Ok(pause)) => drop(rustix::thread::nanosleep(&pause)),
            _ => break,
        }
        now = read_clocks();
    }
    pacer.slice_start = now;
    PACER.set(Some(pacer));
}

impl Timer {
    /// Signals the calling thread after each [`TIME_SLICE`] of its CPU time.
    fn start() -> io::Result<Self> {
        let check_result = |result| match result {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        let interval = libc::timespec {
            tv_sec: 0,
            tv_nsec: TIME_SLICE.subsec_nanos().into(),
        };
        let schedule = libc::itimerspec {
            it_interval: interval,
            it_value: interval,
        };
        let null = std::ptr::null_mut();
        // SAFETY: All-zero bytes are valid for both structures, every pointer outlives its call, and
        // the handler is async-signal-safe. Nothing else in the process uses SIGRTMIN.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = pause_while_over_share as *const () as libc::sighandler_t;
            action.sa_flags = libc::SA_RESTART;
            check_result(libc::sigaction(libc::SIGRTMIN(), &action, null))?;

            let mut event: libc::sigevent = std::mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = libc::SIGRTMIN();
            event.sigev_notify_thread_id = libc::gettid();
            let mut id = null.cast();
            check_result(libc::timer_create(
                libc::CLOCK_THREAD_CPUTIME_ID,
                &mut event,
                &mut id,
            ))?;
            let timer = Self(id);
            check_result(libc::timer_settime(id, 0, &schedule, null.cast()))?;
            Ok(timer)
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: `timer_create` returned this ID, and only this call deletes it.
        unsafe { libc::timer_delete(self.0) };
    }
}
