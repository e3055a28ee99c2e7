//! Limits the replication requests that carry nothing but a new commit index.
//!
//! Each costs a wake-up of the follower and one of the leader. The next append or heartbeat carries
//! the same index, so a busy leader omits most of them (journal/store-throughput.md).

use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use tokio::time::Instant;

use crate::raft_types::{LogId, Types};

/// Notices that may be sent in a row, so that occasional reports are visible everywhere at once.
const BURST_COUNT: u32 = 16;
/// The mean time between notices after a burst.
const INTERVAL: Duration = Duration::from_secs(2);

/// Selects the requests of one replication stream that are sent.
pub(super) struct CommitNoticeLimiter {
    /// The commit index of the stream's previous request, if it has had one.
    previous_commit: Option<Option<LogId>>,
    /// When a whole burst is allowed again.
    replenished_at: Instant,
}

impl CommitNoticeLimiter {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            previous_commit: None,
            replenished_at: now,
        }
    }

    /// Returns whether to send `request`.
    pub(super) fn admit_request(
        &mut self,
        request: &AppendEntriesRequest<Types>,
        now: Instant,
    ) -> bool {
        let previous_commit = self.previous_commit.replace(request.leader_commit);
        let is_notice = request.entries.is_empty()
            && previous_commit.is_some_and(|commit| commit != request.leader_commit);
        if !is_notice {
            return true;
        }
        let replenished_at = self.replenished_at.max(now) + INTERVAL;
        let is_admitted = replenished_at <= now + BURST_COUNT * INTERVAL;
        if is_admitted {
            self.replenished_at = replenished_at;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_types::{RaftId, Vote, create_log_id};
    use crate::test_data::create_entry;

    #[test]
    fn only_notices_beyond_the_budget_are_omitted() {
        let (start, leader) = (Instant::now(), RaftId::new(7, 0));
        let mut limiter = CommitNoticeLimiter::new(start);
        let mut admit_request = |commit_index: u32, entry_count, now| {
            let request = AppendEntriesRequest {
                vote: Vote::new_committed(1, leader),
                prev_log_id: None,
                entries: vec![create_entry(0, None, Vec::new()); entry_count],
                leader_commit: Some(create_log_id(1, leader, commit_index.into())),
            };
            limiter.admit_request(&request, now)
        };
        // A stream's first request is a heartbeat or a probe, and uses none of the budget.
        assert!((0..=BURST_COUNT).all(|index| admit_request(index, 0, start)));
        assert!(!admit_request(100, 0, start));
        assert!(admit_request(100, 0, start), "not a new commit index");
        assert!(admit_request(101, 1, start), "has an entry");
        assert!(admit_request(102, 0, start + INTERVAL));
        assert!(!admit_request(103, 0, start + INTERVAL));
    }
}
