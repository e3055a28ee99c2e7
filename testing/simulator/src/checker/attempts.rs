//! Which coordinators have worked on each query, as the frames show it.

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::NodeBits;
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::value::Ballot;

/// The coordinators of one query, by aggregator number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attempts {
    /// The first one to which a gateway has submitted it.
    pub first_coordinator: Option<u8>,
    /// All those to which a gateway has.
    pub submitted_to: NodeBits,
    /// Whether an aggregator has sent a prepare for it before any gateway submitted it there.
    pub is_taken_over: bool,
    pub(super) highest_ballot: Option<Ballot>,
}

#[derive(Default)]
pub(crate) struct AttemptLog(HashMap<QueryKey, Attempts>);

impl AttemptLog {
    pub fn get_attempts(&self, key: &QueryKey) -> Attempts {
        self.0.get(key).copied().unwrap_or_default()
    }

    pub fn observe_submit(&mut self, key: QueryKey, receiver: NodeId) {
        if let NodeId::Aggregator { aggregator, .. } = receiver {
            let attempts = self.0.entry(key).or_default();
            attempts.first_coordinator.get_or_insert(aggregator);
            attempts.submitted_to |= 1 << aggregator;
        }
    }

    pub fn observe_prepare(&mut self, key: QueryKey, aggregator: u8, ballot: Ballot) {
        if let Some(attempts) = self.0.get_mut(&key) {
            attempts.highest_ballot = attempts.highest_ballot.max(Some(ballot));
            attempts.is_taken_over |= attempts.submitted_to & (1 << aggregator) == 0;
        }
    }
}
