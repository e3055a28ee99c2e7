//! Limits how often a busy runtime thread wakes, as a network card limits its interrupts.
//!
//! A wake-up runs with cold caches and costs several times more than the frame that caused it
//! (journal/wake-ups.md). A thread that is woken again soon after going idle therefore sleeps until
//! one interval after its last wake-up instead, and then handles all that has arrived. A thread with little
//! traffic is not delayed.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use nilhaven_protocol::load::QueryRate;
use nilhaven_protocol::time::Micros;
use tokio::runtime::Builder;

use crate::clock::read_monotonic;

/// The mean oversleep of a machine that has cores to spare.
const NORMAL_OVERSLEEP: Micros = 350;
/// How many microseconds the interval grows for each one of further oversleep.
const OVERSLEEP_GAIN: Micros = 10;
/// The most that one sleep counts for, so that a single pause does not lengthen the interval for long.
const MAX_OVERSLEEP: Micros = 6_000;
/// The longest interval, as a multiple of the configured one.
const MAX_INTERVAL_FACTOR: Micros = 6;

static QUERY_RATE: AtomicU32 = AtomicU32::new(0);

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

/// Tells every paced thread of the process the committee's current `query_rate`.
pub fn set_query_rate(query_rate: QueryRate) {
    QUERY_RATE.store(query_rate.0, Relaxed);
}

/// Makes the threads of `builder` wake at most once per `base_interval` while they are busy.
/// If `is_adaptive`, the interval grows with the query rate, and while the machine is short of cores.
pub fn pace_wakes(builder: &mut Builder, base_interval: Micros, is_adaptive: bool) {
    let get_interval = move || {
        if !is_adaptive {
            return base_interval;
        }
        let for_rate = QueryRate(QUERY_RATE.load(Relaxed)).get_wake_extension(base_interval);
        let for_cores = OVERSLEEP_GAIN * MEAN_OVERSLEEP.get().saturating_sub(NORMAL_OVERSLEEP);
        (base_interval + for_rate.max(for_cores)).min(MAX_INTERVAL_FACTOR * base_interval)
    };
    builder.on_thread_park(move || {
        let (interval, mut wake_at) = (get_interval(), read_monotonic());
        APPLIED_INTERVAL.set(0);
        if MEAN_WAIT.get() < interval {
            APPLIED_INTERVAL.set(interval);
            let duration = (WOKEN_AT.get() + interval).saturating_sub(wake_at);
            wake_at += duration;
            std::thread::sleep(Duration::from_micros(duration));
            let oversleep = read_monotonic().saturating_sub(wake_at).min(MAX_OVERSLEEP);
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
