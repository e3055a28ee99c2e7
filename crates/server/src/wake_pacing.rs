//! Limits how often a busy runtime thread wakes, as a network card limits its interrupts.
//!
//! A wake-up runs with cold caches and costs several times more than the frame that caused it
//! (journal/wake-ups.md). A thread that is woken again soon after going idle therefore sleeps until
//! one interval after its last wake-up instead, and then handles all that has arrived. A thread with little
//! traffic is not delayed.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use nilhaven_protocol::time::Micros;
use tokio::runtime::Builder;

use crate::clock::read_monotonic;

static WAKE_INTERVAL: AtomicU64 = AtomicU64::new(0);

/// When the node's next timer is due.
static WAKE_DEADLINE: AtomicU64 = AtomicU64::new(Micros::MAX);

/// Notified when a sleep ends at that time. Tokio's timer would fire up to 2 ms later.
pub static DEADLINE_REACHED: tokio::sync::Notify = tokio::sync::Notify::const_new();

thread_local! {
    /// When the thread last started to wait for events, after any sleep.
    static WAIT_STARTED_AT: Cell<Micros> = const { Cell::new(0) };
    /// When that wait ended, less the time by which the sleep overran.
    static BUSY_SINCE: Cell<Micros> = const { Cell::new(0) };
    /// How long the thread's last run of work took.
    static BUSY_TIME: Cell<Micros> = const { Cell::new(0) };
    /// The smoothed length of those waits.
    static MEAN_WAIT: Cell<Micros> = const { Cell::new(0) };
    /// How much longer than intended the last sleep took.
    static OVERSLEEP: Cell<Micros> = const { Cell::new(0) };
}

/// Sets the interval of every paced thread of the process.
pub fn set_wake_interval(interval: Micros) {
    WAKE_INTERVAL.store(interval, Relaxed);
}

/// Ends every sleep by `deadline`.
pub fn set_wake_deadline(deadline: Micros) {
    WAKE_DEADLINE.store(deadline, Relaxed);
}

/// Makes the threads of `builder` wake at most once per interval while they are busy.
pub fn pace_wakes(builder: &mut Builder) {
    builder.on_thread_park(|| {
        let (interval, mut wake_at) = (WAKE_INTERVAL.load(Relaxed), read_monotonic());
        BUSY_TIME.set(wake_at.saturating_sub(BUSY_SINCE.get()));
        if MEAN_WAIT.get() < interval {
            let duration = (BUSY_SINCE.get() + interval)
                .min(WAKE_DEADLINE.load(Relaxed))
                .saturating_sub(wake_at);
            wake_at += duration;
            std::thread::sleep(Duration::from_micros(duration));
            if wake_at >= WAKE_DEADLINE.load(Relaxed) {
                DEADLINE_REACHED.notify_one();
            }
        }
        WAIT_STARTED_AT.set(read_monotonic());
        OVERSLEEP.set(WAIT_STARTED_AT.get().saturating_sub(wake_at));
    });
    builder.on_thread_unpark(|| {
        let now = read_monotonic();
        BUSY_SINCE.set(now.saturating_sub(OVERSLEEP.get()));
        let wait = (now - WAIT_STARTED_AT.get()).min(4 * WAKE_INTERVAL.load(Relaxed));
        MEAN_WAIT.set((7 * MEAN_WAIT.get() + wait) / 8);
    });
}

/// Returns how long an input may have waited since the previous call, at `last_call_at`, while the calling
/// runtime thread worked or waited for a core.
pub fn take_busy_time(last_call_at: Micros, now: Micros) -> Micros {
    let busy_time = BUSY_TIME.take().max(now.saturating_sub(BUSY_SINCE.get()));
    busy_time.min(now - last_call_at)
}
