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

#[derive(Default)]
struct Writes {
    /// Of the writes in progress, in ascending order.
    start_times: Vec<Instant>,
    slow_write_ended_at: Option<Instant>,
}

impl Writes {
    fn has_write_older_than(&self, age: Duration) -> bool {
        (self.start_times.first()).is_some_and(|started_at| started_at.elapsed() >= age)
    }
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

    pub(crate) fn is_stalled(&self) -> bool {
        self.0.lock().has_write_older_than(STALL_DURATION)
    }

    /// A stalled disk is always slow.
    pub(crate) fn is_slow(&self) -> bool {
        let writes = self.0.lock();
        writes.has_write_older_than(SLOW_WRITE_DURATION)
            || (writes.slow_write_ended_at).is_some_and(|time| time.elapsed() < SLOW_DISK_DURATION)
    }
}

impl Drop for WriteTimer<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.0.lock();
        if let Some(index) = writes.start_times.iter().position(|&time| time == self.1) {
            writes.start_times.remove(index);
        }
        if self.1.elapsed() >= SLOW_WRITE_DURATION {
            writes.slow_write_ended_at = Some(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
