//! Holds the frames of all of an endpoint's links until their injected delays end.
//!
//! Due times are rounded to the *nearest* tick and fired by a `timerfd`, so the mean error is zero.
//! Tokio's own timer rounds up twice (journal/transport.md).

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The number of whole milliseconds since the queue was created.
pub(crate) type Tick = u64;

const HALF_TICK: Duration = Duration::from_micros(500);
const INITIAL_ITEMS_PER_TICK: usize = 32;

pub(crate) struct DelayQueue<T> {
    origin: Instant,
    timer: AsyncFd<OwnedFd>,
    /// The timer is always armed for the first key.
    items: Mutex<BTreeMap<Tick, Vec<T>>>,
}

impl<T> DelayQueue<T> {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            origin: Instant::now(),
            timer,
            items: Mutex::default(),
        })
    }

    /// Adds `item`, to be due after `delay` but not before `min_tick`. Returns its tick.
    pub(crate) fn push_item(&self, item: T, delay: Duration, min_tick: Tick) -> Tick {
        let tick = min_tick.max((self.origin.elapsed() + delay + HALF_TICK).as_millis() as Tick);
        let mut items = self.items.lock();
        if items.first_key_value().is_none_or(|(&key, _)| tick < key) {
            self.arm_timer(tick);
        }
        items
            .entry(tick)
            .or_insert_with(|| Vec::with_capacity(INITIAL_ITEMS_PER_TICK))
            .push(item);
        tick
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

    /// Waits for the next tick that has items, and returns all due items, ordered by tick and then
    /// by insertion. Fails when the runtime shuts down.
    pub(crate) async fn take_due_items(&self) -> io::Result<impl Iterator<Item = T> + use<T>> {
        // Readiness is edge-triggered and arming resets the expiry count, so no read is needed.
        self.timer.readable().await?.clear_ready();
        let mut items = self.items.lock();
        let later = items.split_off(&(self.origin.elapsed().as_millis() as Tick + 1));
        if let Some((&tick, _)) = later.first_key_value() {
            self.arm_timer(tick);
        }
        Ok(std::mem::replace(&mut *items, later)
            .into_values()
            .flatten())
    }
}
