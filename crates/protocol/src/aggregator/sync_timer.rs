//! Measures how long the acceptor's writes wait for the disk.

use crate::decision_store::Sequence;
use crate::time::Micros;

/// After a slow sync, the estimate falls by one part in this many of the elapsed time. It must
/// outlast the interval between a member node's pings.
const DECAY_DIVISOR: Micros = 8;

/// Follows one unsynced write at a time, so it also notices a sync that never ends.
#[derive(Default)]
pub(super) struct SyncTimer {
    /// The write, and when it was first seen unsynced.
    pending: Option<(Sequence, Micros)>,
    observed_at: Micros,
    /// The longest recent wait.
    pub sync_time: Micros,
}

impl SyncTimer {
    pub fn observe_progress(&mut self, written: Sequence, synced: Sequence, now: Micros) {
        self.pending.take_if(|(sequence, _)| *sequence <= synced);
        if written > synced {
            self.pending.get_or_insert((written, now));
        }
        let wait = self
            .pending
            .map_or(0, |(_, since)| now.saturating_sub(since));
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.observed_at, now));
        self.sync_time = wait.max(self.sync_time.saturating_sub(elapsed / DECAY_DIVISOR));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    #[test]
    fn estimate_rises_during_a_slow_sync_and_then_decays() {
        let mut timer = SyncTimer::default();
        let progress = [
            (1, 0, 0),
            (2, 1, 20),
            (3, 1, 420),
            (3, 3, 500),
            (3, 3, 4_000),
        ];
        let estimates_ms = progress.map(|(written, synced, now_ms)| {
            timer.observe_progress(written, synced, now_ms * MILLISECOND);
            timer.sync_time / MILLISECOND
        });
        assert_eq!(estimates_ms, [0, 0, 400, 390, 0]);
    }
}
