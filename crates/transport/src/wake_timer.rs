//! One timer per endpoint that tells which connections' queued frames are due.
//!
//! Due times are rounded to the *nearest* tick and fired by a `timerfd`, so the mean error is zero.
//! Tokio's own timer rounds up twice (journal/design/transport.md).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use nilhaven_manifest::NodeId;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The number of whole milliseconds since the clock was created. Tick 0 is always due.
pub(crate) type Tick = u64;

const HALF_TICK: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
pub(crate) struct TickClock {
    origin: Instant,
}

impl TickClock {
    pub(crate) fn new() -> Self {
        Self {
            origin: Instant::now(),
        }
    }

    pub(crate) fn is_due(self, tick: Tick) -> bool {
        tick == 0 || tick <= self.get_current_tick()
    }

    fn get_current_tick(self) -> Tick {
        self.origin.elapsed().as_millis() as Tick
    }

    /// Returns the tick nearest to `delay` from now, or 0 if `delay` is zero.
    pub(crate) fn compute_due_tick(self, delay: Duration) -> Tick {
        if delay.is_zero() {
            return 0;
        }
        (self.origin.elapsed() + delay + HALF_TICK).as_millis() as Tick
    }
}

pub(crate) struct WakeTimer {
    clock: TickClock,
    timer: AsyncFd<OwnedFd>,
    wakes: BinaryHeap<Reverse<(Tick, NodeId)>>,
    /// The tick for which `timer` was last armed.
    armed_tick: Option<Tick>,
}

impl WakeTimer {
    pub(crate) fn new(clock: TickClock) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            clock,
            timer,
            wakes: BinaryHeap::new(),
            armed_tick: None,
        })
    }

    /// Makes [`Self::take_due_peers`] return each peer of `wakes` from its tick.
    pub(crate) fn schedule_wakes(&mut self, wakes: impl IntoIterator<Item = (Tick, NodeId)>) {
        self.wakes.extend(wakes.into_iter().map(Reverse));
    }

    /// Moves the peers whose wake is due to `peers`.
    pub(crate) fn take_due_peers(&mut self, peers: &mut Vec<NodeId>) {
        if self.wakes.is_empty() {
            return;
        }
        let current_tick = self.clock.get_current_tick();
        while let Some(&Reverse((tick, peer))) = self.wakes.peek()
            && tick <= current_tick
        {
            self.wakes.pop();
            peers.push(peer);
        }
    }

    /// Is ready while a wake is due.
    pub(crate) fn poll_due(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(&Reverse((tick, _))) = self.wakes.peek() else {
            return Poll::Pending;
        };
        // Readiness is edge-triggered and arming resets the expiry count, so no read is needed.
        while let Poll::Ready(Ok(mut readiness)) = self.timer.poll_read_ready(context) {
            readiness.clear_ready();
        }
        if self.clock.is_due(tick) {
            return Poll::Ready(());
        }
        if self.armed_tick.replace(tick) != Some(tick) {
            self.arm_timer(tick);
        }
        Poll::Pending
    }

    fn arm_timer(&self, tick: Tick) {
        // A zero value would disarm the timer.
        let remaining = Duration::from_millis(tick)
            .saturating_sub(self.clock.origin.elapsed())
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
}
