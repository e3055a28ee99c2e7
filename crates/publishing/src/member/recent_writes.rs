//! The first step of a member node's shutdown: it answers queries until no cover can lack its writes.

use super::StandbyMember;
use crate::store::LogPosition;
use crate::timing::{MINIMUM_LEASE, Micros};

/// The writes that this node has registered as its store's leader, before its shutdown started.
#[derive(Default)]
pub(super) struct RecentWrites {
    /// The newest one, until it has an outcome.
    pending_position: Option<LogPosition>,
    /// When the last lease ends that may allow a version without one of them. `None` after that time.
    pub lease_end: Option<Micros>,
    /// Later writes do not delay the shutdown, because siblings may send them indefinitely.
    pub is_stopping: bool,
}

impl RecentWrites {
    pub fn add_write(&mut self, position: LogPosition) {
        if !self.is_stopping {
            self.pending_position = self.pending_position.max(Some(position));
        }
    }
}

impl StandbyMember {
    pub(super) fn advance_recent_writes(&mut self, now: Micros) {
        let position = self.recent_writes.pending_position;
        if position.is_some_and(|position| self.get_write_outcome(position).is_some()) {
            self.recent_writes.pending_position = None;
            self.recent_writes.lease_end = Some(now + MINIMUM_LEASE);
        }
        self.recent_writes.lease_end.take_if(|end| now >= *end);
    }

    /// Returns whether this node may stop answering queries, after [`Self::start_flush`]. Until then, a
    /// coordinator could cover its member with a version that lacks a write which live verdicts have shown.
    pub fn can_drain(&self) -> bool {
        let writes = &self.recent_writes;
        (writes.pending_position.is_none() && writes.lease_end.is_none())
            || !self.context.has_holders()
            || self.inventories.list_peers().next().is_none()
    }
}
