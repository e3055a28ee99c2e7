//! One timer per endpoint that wakes connections when their queued frames are due.
//!
//! Due times are rounded to the *nearest* tick and fired by a `timerfd`, so the mean error is zero.
//! Tokio's own timer rounds up twice (journal/transport.md).

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The number of whole milliseconds since the timer was created. Tick 0 is always due.
pub(crate) type Tick = u64;

const HALF_TICK: Duration = Duration::from_micros(500);

pub(crate) struct WakeTimer {
    origin: Instant,
    timer: AsyncFd<OwnedFd>,
    /// The timer is always armed for the first key.
    wakers: Mutex<BTreeMap<Tick, Vec<Waker>>>,
}

impl WakeTimer {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            origin: Instant::now(),
            timer,
            wakers: Mutex::default(),
        })
    }

    pub(crate) fn is_due(&self, tick: Tick) -> bool {
        tick == 0 || tick <= self.get_current_tick()
    }

    fn get_current_tick(&self) -> Tick {
        self.origin.elapsed().as_millis() as Tick
    }

    /// Returns the tick nearest to `delay` from now, or 0 if `delay` is zero.
    pub(crate) fn compute_due_tick(&self, delay: Duration) -> Tick {
        if delay.is_zero() {
            return 0;
        }
        (self.origin.elapsed() + delay + HALF_TICK).as_millis() as Tick
    }

    /// Wakes `waker` at `tick`, or at once if that has passed.
    pub(crate) fn schedule_wake(&self, tick: Tick, waker: &Waker) {
        if self.is_due(tick) {
            return waker.wake_by_ref();
        }
        let mut wakers = self.wakers.lock();
        if wakers.first_key_value().is_none_or(|(&key, _)| tick < key) {
            self.arm_timer(tick);
        }
        wakers.entry(tick).or_default().push(waker.clone());
    }

    fn arm_timer(&self, tick: Tick) {
        // A zero value would disarm the timer.
        let remaining = Duration::from_millis(tick)
            .saturating_sub(self.origin.elapsed())
            .max(Duration::from_nanos(1));
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Timespec {
                tv_sec: remaining.as_secs() as i64,
                tv_nsec: remaining.subsec_nanos().into(),
            },
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor is a timerfd and the setting is in range");
    }

    /// Wakes due tasks until the runtime shuts down.
    pub(crate) async fn dispatch_wakes(&self) {
        // Readiness is edge-triggered and arming resets the expiry count, so no read is needed.
        while let Ok(mut readiness) = self.timer.readable().await {
            readiness.clear_ready();
            // A wake may make a system call, so it happens outside the lock.
            self.take_due_wakers()
                .into_values()
                .flatten()
                .for_each(Waker::wake);
        }
    }

    fn take_due_wakers(&self) -> BTreeMap<Tick, Vec<Waker>> {
        let mut wakers = self.wakers.lock();
        let later = wakers.split_off(&(self.get_current_tick() + 1));
        if let Some((&tick, _)) = later.first_key_value() {
            self.arm_timer(tick);
        }
        std::mem::replace(&mut wakers, later)
    }
}
