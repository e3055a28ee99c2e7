//! Measures how long the writes of the log and of the state take, to tell when a disk has stalled.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A write that takes this long is slow.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(1);
/// A disk counts as slow for this long after a slow write.
const SLOW_DISK_DURATION: Duration = Duration::from_secs(10);
/// A write in progress for this long has stalled.
const STALL_DURATION: Duration = Duration::from_secs(2);
/// A longer write was a stall, and does not predict the next one.
pub(crate) const MAX_EXPECTED_WRITE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Writes {
    /// Of the writes in progress, in ascending order.
    start_times: Vec<Instant>,
    /// Its end and its duration.
    last_slow_write: Option<(Instant, Duration)>,
}

#[derive(Clone, Default)]
pub(crate) struct WriteMonitor(Arc<Mutex<Writes>>);

/// Ends the measurement of a write when dropped.
pub(crate) struct WriteTimer<'a>(&'a WriteMonitor, Instant);

impl WriteMonitor {
    pub(crate) fn start_write(&self) -> WriteTimer<'_> {
        let (mut writes, started_at) = (self.0.lock(), Instant::now());
        writes.start_times.push(started_at);
        WriteTimer(self, started_at)
    }

    pub(crate) fn has_write_older_than(&self, age: Duration) -> bool {
        (self.0.lock().start_times.first()).is_some_and(|started_at| started_at.elapsed() >= age)
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.has_write_older_than(STALL_DURATION)
    }

    /// Like [`Self::is_stalled`], but false for a disk that keeps finishing slow writes.
    pub(crate) fn is_write_overdue(&self) -> bool {
        self.has_write_older_than(STALL_DURATION + self.get_expected_duration())
    }

    /// A stalled disk is always slow.
    pub(crate) fn is_slow(&self) -> bool {
        self.has_write_older_than(SLOW_WRITE_DURATION) || !self.get_expected_duration().is_zero()
    }

    /// Returns the duration of a recent slow write, up to [`MAX_EXPECTED_WRITE_DURATION`], or else zero.
    pub(crate) fn get_expected_duration(&self) -> Duration {
        match self.0.lock().last_slow_write {
            Some((ended_at, duration)) if ended_at.elapsed() < SLOW_DISK_DURATION => {
                duration.min(MAX_EXPECTED_WRITE_DURATION)
            }
            _ => Duration::ZERO,
        }
    }
}

impl Drop for WriteTimer<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.0.lock();
        if let Some(index) = writes.start_times.iter().position(|&time| time == self.1) {
            writes.start_times.remove(index);
        }
        if self.1.elapsed() >= SLOW_WRITE_DURATION {
            writes.last_slow_write = Some((Instant::now(), self.1.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_that_is_as_slow_as_the_previous_one_is_not_overdue() {
        let monitor = WriteMonitor::default();
        for (duration_ms, expected) in
            [(2_300, true), (2_300, false), (60_000, true), (5_000, true)]
        {
            let _timer = monitor.start_write();
            tokio::time::advance(Duration::from_millis(duration_ms)).await;
            assert_eq!(monitor.is_write_overdue(), expected, "{duration_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn disk_is_stalled_during_a_long_write_and_slow_for_a_while_after_it() {
        let monitor = WriteMonitor::default();
        let read_flags = || (monitor.is_slow(), monitor.is_stalled());
        let long_write = monitor.start_write();
        assert_eq!(read_flags(), (false, false));
        tokio::time::advance(SLOW_WRITE_DURATION).await;
        drop(monitor.start_write());
        assert_eq!(read_flags(), (true, false));
        tokio::time::advance(STALL_DURATION).await;
        assert_eq!(read_flags(), (true, true));
        drop(long_write);
        assert_eq!(read_flags(), (true, false));
        tokio::time::advance(SLOW_DISK_DURATION).await;
        assert_eq!(read_flags(), (false, false));
    }
}
