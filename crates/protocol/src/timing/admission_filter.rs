//! The part of admission that needs no access to the state machine.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

/// Lets as many queries pass as the congestion controller could admit at the end of the last step, so that
/// a refusal neither waits for a step nor causes one.
#[derive(Debug)]
pub struct AdmissionFilter {
    credit: AtomicU32,
    has_refused: AtomicBool,
    has_spare_capacity: AtomicBool,
}

impl AdmissionFilter {
    pub(super) fn new(credit: u32) -> Self {
        Self {
            credit: AtomicU32::new(credit),
            has_refused: AtomicBool::new(false),
            has_spare_capacity: AtomicBool::new(true),
        }
    }

    /// Returns whether optional work, such as redundant requests and background queries, delays no query.
    /// It turns false as soon as a queue stands anywhere on the path, before any query is refused.
    pub fn has_spare_capacity(&self) -> bool {
        self.has_spare_capacity.load(Relaxed)
    }

    pub(super) fn set_spare_capacity(&self, has_spare_capacity: bool) {
        self.has_spare_capacity.store(has_spare_capacity, Relaxed);
    }

    /// Returns whether a new query goes on to the state machine. Otherwise it is refused as overloaded.
    pub fn pass_query(&self) -> bool {
        let take_credit = |credit: u32| credit.checked_sub(1);
        let has_passed = (self.credit.fetch_update(Relaxed, Relaxed, take_credit)).is_ok();
        if !has_passed {
            self.record_refusal();
        }
        has_passed
    }

    pub(super) fn record_refusal(&self) {
        // Most refusals write no shared memory.
        if !self.has_refused.load(Relaxed) {
            self.has_refused.store(true, Relaxed);
        }
    }

    pub(super) fn set_credit(&self, credit: u32) {
        self.credit.store(credit, Relaxed);
    }

    /// Returns whether a query has been refused since the last call.
    pub(super) fn take_refusal(&self) -> bool {
        self.has_refused.swap(false, Relaxed)
    }
}
