//! Limits how often a busy runtime thread wakes, as a network card limits its interrupts.
//!
//! A wake-up runs with cold caches and costs several times more than the frame that caused it
//! (journal/wake-ups.md). A thread that is woken again soon after going idle therefore sleeps until
//! one interval after its last wake-up instead, and then handles all that has arrived. A thread with little
//! traffic is not delayed.

use std::cell::Cell;
use std::time::Duration;

use nilhaven_protocol::time::Micros;
use tokio::runtime::Builder;

use crate::clock::read_monotonic;

thread_local! {
    /// When the thread last started to wait for events, after any sleep.
    static WAIT_STARTED_AT: Cell<Micros> = const { Cell::new(0) };
    /// When that wait ended.
static WOKEN_AT: Cell<Micros> = const { Cell::new(0) };
/// The smoothed length of those waits.
    static MEAN_WAIT: Cell<Micros> = const { Cell::new(0) };
    /// How much longer than intended the last sleep took.
    static OVERSLEEP: Cell<Micros> = const { Cell::new(0) };
    /// The interval that the last sleep kept, or 0 if the thread did not sleep.
static APPLIED_INTERVAL: Cell<Micros> = const { Cell::new(0) };
/// The smoothed oversleep, which shows how long threads wait for a core.
static MEAN_OVERSLEEP: Cell<Micros> = const { Cell::new(0) };
/// When the thread should have started its current run of work.
    static BUSY_SINCE: Cell<Micros> = const { Cell::new(Micros::MAX) };
}

/// Makes the threads of `builder` wake at most once per `interval` while they are busy.
/// If `is_adaptive`, the interval grows up to threefold while the machine is short of cores.
pub fn pace_wakes(builder: &mut Builder, base_interval: Micros, is_adaptive: bool) {
    let get_interval = move || {
        let extension = if is_adaptive {
            6 * MEAN_OVERSLEEP.get()
        } else {
            0
        };
        base_interval + extension.min(2 * base_interval)
    };
    builder.on_thread_park(move || {
        let (interval, mut wake_at) = (get_interval(), read_monotonic());
        APPLIED_INTERVAL.set(0);
        if MEAN_WAIT.get() < interval {
            APPLIED_INTERVAL.set(interval);
            let duration = (WOKEN_AT.get() + interval).saturating_sub(wake_at);
            wake_at += duration;
            std::thread::sleep(Duration::from_micros(duration));
            let oversleep = read_monotonic()
                .saturating_sub(wake_at)
                .min(4 * base_interval);
            MEAN_OVERSLEEP.set((15 * MEAN_OVERSLEEP.get() + oversleep) / 16);
        }
        WAIT_STARTED_AT.set(read_monotonic());
        OVERSLEEP.set(WAIT_STARTED_AT.get().saturating_sub(wake_at));
    });
    builder.on_thread_unpark(move || {
        let (interval, now) = (get_interval(), read_monotonic());
        BUSY_SINCE.set(now.saturating_sub(OVERSLEEP.get()));
        let wait = (now - WAIT_STARTED_AT.get()).min(4 * interval);
        MEAN_WAIT.set((7 * MEAN_WAIT.get() + wait) / 8);
        WOKEN_AT.set(now);
    });
}

/// Returns how long the calling runtime thread has worked, or waited for a core, without going idle.
/// An event that arrived meanwhile has been queued for up to that long.
pub fn get_busy_time(now: Micros) -> Micros {
    now.saturating_sub(BUSY_SINCE.get())
}

/// Estimates how much later than a client expects the calling thread answers: a request waits in its
/// socket for part of an interval and of the busy time, and the answer for part of an interval.
pub fn estimate_thread_delay(now: Micros) -> Micros {
    APPLIED_INTERVAL.get() + get_busy_time(now) / 2
}
