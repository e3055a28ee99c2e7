//! Spaces out a busy leader's commits.
//!
//! A commit costs a sync and several wake-ups on every node, whatever its size. Concurrent small
//! writes therefore wait for a common start time, at which Raft commits them together. A write that
//! overlaps no other starts at once, so a sequential client never waits.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

struct Schedule {
    /// The start time of the latest writes. It may be in the future.
    start_at: Instant,
    /// Whether more than one write has that start time.
    is_shared: bool,
    active_write_count: usize,
}

pub(crate) struct CommitPacer {
    interval: Duration,
    schedule: Mutex<Schedule>,
}

/// A write that counts as active until it is dropped.
pub(crate) struct PacedWrite<'a> {
    pub start_at: Instant,
    pacer: &'a CommitPacer,
}

impl CommitPacer {
    pub(crate) fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            schedule: Mutex::new(Schedule {
                start_at: now,
                is_shared: false,
                active_write_count: 0,
            }),
        }
    }

    pub(crate) fn schedule_write(&self, now: Instant) -> PacedWrite<'_> {
        let mut schedule = self.schedule.lock();
        if schedule.start_at > now {
            schedule.is_shared = true;
        } else {
            let is_busy =
                std::mem::take(&mut schedule.is_shared) || schedule.active_write_count > 0;
            schedule.start_at = if is_busy {
                now.max(schedule.start_at + self.interval)
            } else {
                now
            };
        }
        schedule.active_write_count += 1;
        PacedWrite {
            start_at: schedule.start_at,
            pacer: self,
        }
    }
}

impl Drop for PacedWrite<'_> {
    fn drop(&mut self) {
        self.pacer.schedule.lock().active_write_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_concurrent_writes_wait() {
        let origin = Instant::now();
        let at_ms = |time_ms| origin + Duration::from_millis(time_ms);
        let pacer = CommitPacer::new(Duration::from_millis(40), origin);
        assert_eq!(pacer.schedule_write(at_ms(1)).start_at, at_ms(1));
        let concurrent = [2, 3, 10].map(|time_ms| pacer.schedule_write(at_ms(time_ms)));
        assert_eq!(
            concurrent.map(|write| write.start_at),
            [2, 42, 42].map(at_ms)
        );
        // The shared commit predicts more load. A commit that was not shared ends the pacing.
        assert_eq!(pacer.schedule_write(at_ms(45)).start_at, at_ms(82));
        assert_eq!(pacer.schedule_write(at_ms(85)).start_at, at_ms(85));
    }
}
