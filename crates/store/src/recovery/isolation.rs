//! Distrusts the history check of a node that has been cut off from every aggregator.
//!
//! Meanwhile its operator may have started a new history on other machines. Only lookups stop,
//! since no batch reaches such a node anyway, and they resume once it has read the witness again.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::clock::get_boot_time_ms;

/// The longest time between two contacts that is not an isolation.
const MAX_CONTACT_INTERVAL_MS: u64 = 3_000;

/// Any thread may read it without a lock. A node without any recorded contact is not isolated.
#[derive(Default)]
pub(crate) struct Isolation {
    /// The boot time of the last contact, or 0.
    contact_ms: AtomicU64,
    /// The isolations that have ended, and how many of them preceded a passed history check.
    ended_count: AtomicU64,
    checked_count: AtomicU64,
}

impl Isolation {
    fn is_ongoing(&self) -> bool {
        let contact_ms = self.contact_ms.load(Ordering::Acquire);
        contact_ms != 0 && get_boot_time_ms() > contact_ms + MAX_CONTACT_INTERVAL_MS
    }

    /// Returns whether this contact ends an isolation.
    pub(crate) fn record_contact(&self) -> bool {
        let was_isolated = self.is_ongoing();
        (self.ended_count).fetch_add(was_isolated.into(), Ordering::AcqRel);
        self.contact_ms.store(get_boot_time_ms(), Ordering::Release);
        was_isolated
    }

    /// Distrusts every check that has started so far, as the end of an isolation does.
    pub(crate) fn invalidate_check(&self) {
        self.ended_count.fetch_add(1, Ordering::AcqRel);
    }

    pub(crate) fn get_ended_count(&self) -> u64 {
        self.ended_count.load(Ordering::Acquire)
    }

    /// Records a passed check that started when [`Self::get_ended_count`] was `ended_count`.
    pub(crate) fn record_check(&self, ended_count: u64) {
        self.checked_count.store(ended_count, Ordering::Release);
    }

    /// Returns whether the node has had contact ever since its last passed check started.
    pub(crate) fn is_check_valid(&self) -> bool {
        !self.is_ongoing() && self.checked_count.load(Ordering::Acquire) == self.get_ended_count()
    }
}
