//! The timer of a state machine.
//!
//! Tokio's timer fires up to 2 ms late, and each move to an earlier time wakes the runtime once more.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};

use nilhaven_protocol::time::Micros;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::clock::{convert_to_boot_time, read_monotonic};

/// A `timerfd` on the protocol's monotonic clock.
pub struct StepTimer {
    timer: AsyncFd<OwnedFd>,
    due_at: Micros,
    /// The time for which `timer` was last armed.
    armed_for: Micros,
}

impl StepTimer {
    /// Creates a timer on the current runtime. It is due.
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            timer,
            due_at: 0,
            armed_for: 0,
        })
    }

    pub fn set_due_time(&mut self, due_at: Micros) {
        self.due_at = due_at;
    }

    pub fn is_due(&self) -> bool {
        self.due_at <= read_monotonic()
    }

    /// Is ready from the due time on.
    pub fn poll_due(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // Readiness is edge-triggered and arming resets the expiry count, so no read is needed.
        while let Poll::Ready(Ok(mut readiness)) = self.timer.poll_read_ready(context) {
            readiness.clear_ready();
        }
        if self.is_due() {
            return Poll::Ready(());
        }
        if std::mem::replace(&mut self.armed_for, self.due_at) != self.due_at {
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: convert_to_boot_time(self.due_at),
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the descriptor is a timerfd and the setting is in range");
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt as _;
    use nilhaven_protocol::time::MILLISECOND;

    use super::*;

    #[tokio::test]
    async fn timer_fires_after_each_move_to_an_earlier_time() {
        let mut timer = StepTimer::new().unwrap();
        for _ in 0..3 {
            timer.set_due_time(Micros::MAX);
            assert_eq!(
                poll_fn(|context| timer.poll_due(context)).now_or_never(),
                None
            );
            let due_at = read_monotonic() + 5 * MILLISECOND;
            timer.set_due_time(due_at);
            poll_fn(|context| timer.poll_due(context)).await;
            assert!(read_monotonic() >= due_at);
        }
    }
}
