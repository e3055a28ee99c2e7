//! Limits the staged bytes that a node has in flight. A live write waits behind them, so the limit
//! shrinks while the store is slow to apply them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// As many as in the import queue.
const MAX_BYTES: usize = 768 << 10;
/// A quarter of the request timeout, which leaves room for a merge of the engine's tables.
const TARGET_DURATION: Duration = Duration::from_millis(750);
/// Leaves two batches of `nilhaven import` in flight, in case the links or the syncs cause the delay.
const MAX_WEIGHT: f64 = 4.0;
/// The part by which one batch moves the weight to its own estimate.
const SMOOTHING_FACTOR: f64 = 0.25;

pub(crate) struct StagingWindow {
    permits: Semaphore,
    /// The permits for each byte.
    weight: Mutex<f64>,
}

/// Dropping it ends the measurement of the write.
pub(crate) struct Reservation<'a> {
    window: &'a StagingWindow,
    weight: f64,
    /// The start of the write.
    pub started_at: Instant,
    _permit: SemaphorePermit<'a>,
}

impl StagingWindow {
    pub(crate) fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_BYTES),
            weight: Mutex::new(1.0),
        }
    }

    pub(crate) async fn reserve_bytes(&self, byte_count: usize) -> Reservation<'_> {
        let weight = *self.weight.lock();
        let permit_count = ((byte_count as f64 * weight) as usize).min(MAX_BYTES);
        let permit = self.permits.acquire_many(permit_count as u32).await;
        Reservation {
            window: self,
            weight,
            started_at: Instant::now(),
            _permit: permit.expect("the semaphore is never closed"),
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let estimate = self.weight * self.started_at.elapsed().div_duration_f64(TARGET_DURATION);
        let mut weight = self.window.weight.lock();
        *weight += SMOOTHING_FACTOR * (estimate.clamp(1.0, MAX_WEIGHT) - *weight);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt};

    use super::*;
    use crate::types::config::StoreOptions;

    /// Returns the longest write of the last 100 of 400 batches, of which a store applies one at a time.
    async fn measure_writes(window: &StagingWindow, apply_duration: Duration) -> Duration {
        let store = tokio::sync::Mutex::new(());
        let write = |_| async {
            let reservation = window.reserve_bytes(MAX_BYTES / 8).await;
            let _guard = store.lock().await;
            tokio::time::sleep(apply_duration).await;
            reservation.started_at.elapsed()
        };
        let writes = futures::stream::iter(0..400).map(write).buffered(64);
        let durations: Vec<_> = writes.skip(300).collect().await;
        durations.into_iter().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn window_shrinks_only_while_the_store_is_slow() {
        let window = StagingWindow::new();
        let slow_duration = measure_writes(&window, Duration::from_millis(400)).await;
        assert!(
            slow_duration <= Duration::from_millis(1_300),
            "{slow_duration:?}"
        );
        let fast_duration = measure_writes(&window, Duration::from_millis(10)).await;
        assert!(
            fast_duration >= Duration::from_millis(80),
            "{fast_duration:?}"
        );
    }

    /// A store that is short of CPU time applies a staged batch in 2 s of virtual time.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a save times out behind the staged batches")]
    async fn known_issue_save_during_an_import_into_a_starved_store_does_not_time_out() {
        let apply_duration = Duration::from_secs(2);
        let window = StagingWindow::new();
        measure_writes(&window, apply_duration).await;
        let reservations = Vec::from_iter(std::iter::from_fn(|| {
            window.reserve_bytes(MAX_BYTES / 8).now_or_never()
        }));
        let batch_count = reservations.len() as u32;
        let timeout = Duration::from_millis(StoreOptions::default().request_timeout_ms);
        assert!(
            apply_duration * batch_count < timeout,
            "a save times out behind the staged batches, of which {batch_count} are in flight"
        );
    }
}
