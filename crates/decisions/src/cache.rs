//! Keeps recently read proposals decoded.
//!
//! A retry reads its key three times, and a failover retries the keys of a proposal together.

use foldhash::HashMap;

use crate::DecisionError;
use crate::format::{Location, StoredProposal};
use crate::log::{Log, RecordReader};

/// The cache is emptied when it holds this many entries: 1 MB in large proposals, and 10 MB in
/// proposals of one entry and 40 nonces.
const MAX_ENTRY_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct ProposalCache {
    /// By log offset. Records never change.
    proposals: HashMap<u64, StoredProposal>,
    entry_count: usize,
}

impl ProposalCache {
    pub fn read_proposal(
        &mut self,
        log: &Log,
        location: Location,
    ) -> Result<&StoredProposal, DecisionError> {
        let offset = location.offset;
        if !self.proposals.contains_key(&offset) {
            let stored = RecordReader::new(log).read_proposal(location)?;
            if self.entry_count >= MAX_ENTRY_COUNT {
                *self = Self::default();
            }
            self.entry_count += stored.proposal.entries.len();
            self.proposals.insert(offset, stored);
        }
        Ok(&self.proposals[&offset])
    }
}
