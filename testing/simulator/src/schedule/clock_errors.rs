//! Bounds the one documented refusal that can outlast [`PROGRESS_TIMEOUT`]: see
//! `journal/bugs/clocks-ahead-during-restart.md`.

use std::collections::{BTreeMap, BTreeSet};

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::member::LogRefusal;
use nilhaven_protocol::time::MILLISECOND;

use super::{MAX_CLIENT_LEAD_MS, PROGRESS_TIMEOUT};

/// The limit in `docs/protocol.md`, from the time at which the clocks went ahead.
const MAX_REFUSAL_MS: u64 = 31_000 + 2 * MAX_CLIENT_LEAD_MS as u64;

/// The injected faults that can cause the refusal.
#[derive(Default)]
pub(super) struct ClockErrors {
    offsets_ms: BTreeMap<NodeId, i64>,
    is_majority_ahead: bool,
    /// The correct Unix time at which most aggregators' clocks last went ahead by over [`PROGRESS_TIMEOUT`].
    ahead_since_ms: Option<u64>,
    crashed_members: BTreeSet<MemberId>,
    has_aggregator_crash: bool,
}

impl ClockErrors {
    pub fn observe_offset(&mut self, node: NodeId, offset_ms: i64, threshold: usize, unix_ms: u64) {
        self.offsets_ms.insert(node, offset_ms);
        let min_offset_ms = (PROGRESS_TIMEOUT / MILLISECOND) as i64;
        let ahead = self.offsets_ms.iter().filter_map(|entry| match entry {
            (NodeId::Aggregator { aggregator, .. }, &ms) if ms > min_offset_ms => Some(aggregator),
            _ => None,
        });
        let is_majority_ahead = BTreeSet::from_iter(ahead).len() >= threshold;
        if is_majority_ahead && !self.is_majority_ahead {
            self.ahead_since_ms = Some(unix_ms);
        }
        self.is_majority_ahead = is_majority_ahead;
    }

    pub fn observe_crash(&mut self, node: NodeId) {
        match node {
            NodeId::Member { member, .. } => drop(self.crashed_members.insert(member)),
            NodeId::Aggregator { .. } => self.has_aggregator_crash = true,
        }
    }

    /// Returns whether `refusal` at a node of `member` has the documented cause and duration.
    pub fn permits_refusal(&self, member: MemberId, refusal: LogRefusal) -> bool {
        !refusal.has_loss
            && self.has_aggregator_crash
            && self.crashed_members.contains(&member)
            && (self.ahead_since_ms).is_some_and(|time| refusal.end_ms <= time + MAX_REFUSAL_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: MemberId = MemberId(1);
    const REFUSAL: LogRefusal = LogRefusal {
        end_ms: 36_000,
        has_loss: false,
    };

    fn create_errors(ahead_count: u8, offset_ms: i64) -> ClockErrors {
        let mut errors = ClockErrors::default();
        let (member, node, committee) = (MEMBER, 0, 0);
        errors.observe_crash(NodeId::Member { member, node });
        for aggregator in 0..ahead_count {
            let node = NodeId::Aggregator {
                aggregator,
                committee,
            };
            errors.observe_crash(node);
            errors.observe_offset(node, offset_ms, 2, 1_000);
        }
        errors
    }

    #[test]
    fn refusal_needs_every_trigger_and_ends_in_the_documented_time() {
        let mut errors = create_errors(2, 60_000);
        assert!(errors.permits_refusal(MEMBER, REFUSAL));
        assert!(!errors.permits_refusal(MemberId(2), REFUSAL));
        for (end_ms, has_loss) in [(36_001, false), (36_000, true)] {
            assert!(!errors.permits_refusal(MEMBER, LogRefusal { end_ms, has_loss }));
        }
        errors.has_aggregator_crash = false;
        assert!(!errors.permits_refusal(MEMBER, REFUSAL));
        for (ahead_count, offset_ms) in [(1, 60_000), (2, 20_000), (2, -60_000)] {
            assert!(!create_errors(ahead_count, offset_ms).permits_refusal(MEMBER, REFUSAL));
        }
    }
}
