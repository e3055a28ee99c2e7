//! What a disk records of generations that its log has no entry of.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::log_ids::RaftId;

/// A marker lists no more runs, so it could not attest the voters of earlier generations anyway.
const MAX_PREPARED_GENERATIONS: usize = 16;

/// A generation that may have been founded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PreparedGeneration {
    pub generation: u32,
    /// Its first voters. The set is empty if they are unknown, so that any node may be a quorum.
    pub voters: BTreeSet<RaftId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GenerationRecord {
    /// The highest generation that another node may have prepared together with this one.
    pub reserved_generation: u32,
    /// In ascending order.
    pub prepared: Vec<PreparedGeneration>,
}

impl GenerationRecord {
    /// Returns the record with exactly the generations above `log_generation`. Release 0.6.0 prepared
    /// one in the vote alone, so `vote_generation` is added if it is missing.
    pub(crate) fn normalize(mut self, vote_generation: u32, log_generation: u32) -> Self {
        if (self.prepared.last()).is_none_or(|last| last.generation < vote_generation) {
            self.prepared.push(PreparedGeneration {
                generation: vote_generation,
                voters: BTreeSet::new(),
            });
        }
        (self.prepared).retain(|prepared| prepared.generation > log_generation);
        self
    }

    pub(crate) fn reserve_generation(&mut self, generation: u32) {
        self.reserved_generation = self.reserved_generation.max(generation);
    }

    pub(crate) fn prepare_generation(&mut self, prepared: PreparedGeneration) {
        self.prepared.push(prepared);
        if self.prepared.len() > MAX_PREPARED_GENERATIONS {
            self.prepared.remove(0);
            self.prepared[0].voters.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_prepared(generation: u32, voter_count: u8) -> PreparedGeneration {
        let voters = (0..voter_count).map(|node| RaftId::new(1, node)).collect();
        PreparedGeneration { generation, voters }
    }

    #[test]
    fn generation_that_only_the_vote_has_keeps_unknown_voters() {
        let mut record = GenerationRecord::default().normalize(512, 256);
        record.prepare_generation(create_prepared(768, 3));
        let expected = [create_prepared(512, 0), create_prepared(768, 3)];
        assert_eq!(record.clone().normalize(768, 256).prepared, expected);
        assert_eq!(record.normalize(768, 768).prepared, []);
    }

    #[test]
    fn dropped_generations_leave_one_with_unknown_voters() {
        let mut record = GenerationRecord::default();
        (1..=20).for_each(|generation| record.prepare_generation(create_prepared(generation, 3)));
        assert_eq!(record.prepared.len(), MAX_PREPARED_GENERATIONS);
        let expected = [create_prepared(5, 0), create_prepared(6, 3)];
        assert_eq!(record.prepared[..2], expected);
    }
}
