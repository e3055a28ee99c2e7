//! Applies the protocol's [`WakePacer`] to the threads of a runtime.

use std::cell::Cell;
use std::time::Duration;

use nilhaven_protocol::driver::WakePacer;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::timing::ThreadWaits;
use tokio::runtime::Builder;

use crate::clock::read_monotonic;

thread_local! {
    static WAKE_INTERVAL: Cell<Micros> = const { Cell::new(0) };
    /// When the next timer of the thread's node is due.
    static TIMEOUT: Cell<Micros> = const { Cell::new(Micros::MAX) };
    /// Its wake times exclude the time by which a sleep overran.
    static PACER: Cell<WakePacer> = Cell::default();
    /// How long the thread's last run of work took.
    static BUSY_TIME: Cell<Micros> = const { Cell::new(0) };
    /// How much longer than intended the last sleep took.
    static OVERSLEEP: Cell<Micros> = const { Cell::new(0) };
}

/// Sets the interval of the calling thread.
pub fn set_wake_interval(interval: Micros) {
    WAKE_INTERVAL.set(interval);
}

/// Makes the calling thread's sleeps end by `timeout`.
pub fn set_timeout(timeout: Micros) {
    TIMEOUT.set(timeout);
}

/// Blocks the calling thread until `wake_at`. That time does not count as work.
pub fn sleep_until(wake_at: Micros) {
    if let Some(duration) = wake_at.checked_sub(read_monotonic()) {
        std::thread::sleep(Duration::from_micros(duration));
        let mut pacer = PACER.get();
        pacer.observe_wake(WAKE_INTERVAL.get(), wake_at);
        PACER.set(pacer);
    }
}

/// Makes the threads of `builder` wake for inputs about once per interval while they are busy.
pub fn pace_wakes(builder: &mut Builder) {
    builder.on_thread_park(|| {
        let (pacer, now) = (PACER.get(), read_monotonic());
        BUSY_TIME.set(now.saturating_sub(pacer.get_wake_time()));
        let sleep_end = pacer.get_sleep_end(TIMEOUT.get());
        let wake_at = sleep_end.max(now);
        if sleep_end > now {
            std::thread::sleep(Duration::from_micros(sleep_end - now));
        }
        OVERSLEEP.set(read_monotonic().saturating_sub(wake_at));
    });
    builder.on_thread_unpark(|| {
        let (mut pacer, now) = (PACER.get(), read_monotonic());
        let woke_at = now.saturating_sub(OVERSLEEP.get());
        pacer.observe_wake(WAKE_INTERVAL.get(), woke_at);
        PACER.set(pacer);
    });
}

/// Returns the calling runtime thread's waits since the previous call, at `last_call_at`.
pub fn take_waits(last_call_at: Micros, now: Micros) -> ThreadWaits {
    let busy_time = BUSY_TIME
        .take()
        .max(now.saturating_sub(PACER.get().get_wake_time()));
    ThreadWaits {
        input: busy_time.min(now - last_call_at),
        core: crate::scheduling::measure_core_wait(now),
        contention_percent: crate::core_contention::measure_contention_percent(now),
    }
}
