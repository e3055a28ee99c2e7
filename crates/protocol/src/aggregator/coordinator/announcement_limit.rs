//! Limits how often a status goes to every member node.
//!
//! With hundreds of members that costs half as much as a batch. Queues cause false suspicions, whose announcements
//! would lengthen the queues (journal/design/many-members.md).

use crate::time::Micros;
use crate::timing::TokenBucket;

/// About twice the usual rate on noisy machines, so that a failure is rarely announced late.
const ANNOUNCEMENTS_PER_S: f64 = 3.0;
const ANNOUNCEMENT_BURST: f64 = 4.0;

pub(super) struct AnnouncementLimit {
    bucket: TokenBucket,
    has_unannounced_change: bool,
}

impl Default for AnnouncementLimit {
    fn default() -> Self {
        Self {
            bucket: TokenBucket::new(ANNOUNCEMENTS_PER_S, ANNOUNCEMENT_BURST),
            has_unannounced_change: false,
        }
    }
}

impl AnnouncementLimit {
    /// Returns whether the caller must announce its state now. `has_changed` refers to the previous call.
    pub fn is_due(&mut self, has_changed: bool, is_urgent: bool, now: Micros) -> bool {
        self.has_unannounced_change |= has_changed;
        self.bucket.refill(now);
        let is_due = is_urgent || (self.has_unannounced_change && self.bucket.try_spend(1.0));
        self.has_unannounced_change &= !is_due;
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    #[test]
    fn a_change_beyond_the_burst_is_announced_once_later_unless_it_is_urgent() {
        let mut limit = AnnouncementLimit::default();
        let results = [(); 6].map(|()| limit.is_due(true, false, 0));
        assert_eq!(results, [true, true, true, true, false, false]);
        assert!(limit.is_due(true, true, 0));
        assert!(!limit.is_due(true, false, 0));
        assert!(limit.is_due(false, false, SECOND / 2));
        assert!(!limit.is_due(false, false, SECOND));
    }
}
