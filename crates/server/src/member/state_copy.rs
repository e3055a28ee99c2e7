//! What HTTP threads know of the state machine without its lock, so that a refusal never waits for a step.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU16, AtomicU64};

use nilhaven_protocol::member::MemberNode;
use nilhaven_protocol::time::{MILLISECOND, Micros, Now};
use nilhaven_protocol::timing::REFRESH_INTERVAL;

/// The values that a refusal needs, as of the last query that reached the state machine.
#[derive(Default)]
pub struct StateCopy {
    min_responders: AtomicU16,
    /// The committee's clock less the monotonic one, modulo 2^64.
    clock_offset_ms: AtomicU64,
    /// Until when that offset is used.
    valid_until: AtomicU64,
}

impl StateCopy {
    /// Copies the current values of `state`.
    pub fn copy_state(&self, state: &MemberNode, now: Now) {
        let manifest = &state.get_versions().get_newest().manifest;
        self.min_responders.store(manifest.min_responders, Relaxed);
        if !state.has_committee_time() {
            return;
        }
        let unix_ms = state.get_committee_unix_ms(now);
        self.clock_offset_ms
            .store(unix_ms.wrapping_sub(now.monotonic / MILLISECOND), Relaxed);
        self.valid_until
            .store(now.monotonic + REFRESH_INTERVAL, Release);
    }

    /// Returns whether the node knew the committee's time at any copy so far.
    pub fn has_committee_time(&self) -> bool {
        self.valid_until.load(Acquire) != 0
    }

    /// Returns k.
    pub fn get_min_responders(&self) -> u16 {
        self.min_responders.load(Relaxed)
    }

    /// Returns the committee's clock, if the copy is recent.
    pub fn get_committee_unix_ms(&self, now: Micros) -> Option<u64> {
        (now < self.valid_until.load(Acquire))
            .then(|| (now / MILLISECOND).wrapping_add(self.clock_offset_ms.load(Relaxed)))
    }
}
