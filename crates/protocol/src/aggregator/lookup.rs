//! Opens a vote from before a loss of values without a new ballot, which would overwrite it.

use std::io;
use std::sync::Arc;

use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::message::{Accept, VoteLookup};
use crate::value::Proposal;

/// Returns the accept whose shares answer `lookup`, if the acceptor has voted in an epoch below the lookup's.
pub(super) fn create_lookup_accept(
    registers: &Registers<impl DecisionStore>,
    lookup: &VoteLookup,
) -> io::Result<Option<Accept>> {
    let Some(vote) = registers.get_vote(&lookup.key)? else {
        return Ok(None);
    };
    if vote.ballot.epoch >= lookup.end_epoch {
        return Ok(None);
    }
    let (ballot, zero_seed) = lookup.derive_ballot(vote.ballot);
    Ok(Some(Accept {
        roster: lookup.roster,
        proposal: Proposal {
            ballot,
            basis: Arc::clone(&vote.basis),
            entries: vec![vote.entry],
        },
        gateways: vec![1 << lookup.node],
        share_slacks: vec![Default::default()],
        zero_seed,
        proposed_at_ms: lookup.sent_at_ms,
    }))
}
